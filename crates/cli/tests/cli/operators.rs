//! A network set up from public records, and governed with 2 of 3 keys, as in `docs/launch.md`.

use std::{
    fs,
    process::{Child, Command, Stdio},
};

use bexley_client::{NodeConnection, NodeEndpoint};
use bexley_cluster::{PortReservation, operator::NodeKeys, reserve_ports};
use bexley_node::{NodeConfig, read_genesis};
use bexley_terminal::{
    block_on,
    files::{read_json, read_versioned_file},
};
use bexley_types::{Epoch, Member, Tier, create_possession_message};
use serde_json::{Value, json};

use crate::support::{Workspace, wait_until};

/// The last is not in genesis.
const NODE_NAMES: [&str; 9] = ["v0", "v1", "v2", "v3", "m0", "m1", "m2", "m3", "m4"];

struct Network {
    nodes: Vec<Child>,
    workspace: Workspace,
    ports: PortReservation,
    assemble_command: String,
}

impl Network {
    fn create_records() -> Self {
        let (workspace, ports) = (Workspace::new(), reserve_ports(NODE_NAMES.len()).unwrap());
        let [first, second, third, fee_key] =
            ["g0.key", "g1.key", "g2.key", "fee.key"].map(|name| workspace.create_key(name));
        let assemble_command = format!(
            "admin assemble-genesis --directory . --chain-name test --fee-account-key {fee_key} \
             --governance-keys {first} {second} {third} --governance-threshold 2 \
             --validators v0.json v1.json v2.json v3.json --matchers m0.json m1.json m2.json m3.json"
        );
        let network = Self { nodes: Vec::new(), workspace, ports, assemble_command };
        for (index, name) in NODE_NAMES.iter().enumerate() {
            let role = if index < 4 { "validator" } else { "matcher" };
            let [peer, client] = network.get_addresses(index);
            network.workspace.run_json(&format!(
                "admin init-node --directory {name} --name {name} --role {role} \
                 --peer-listen-address {peer} --client-listen-address {client}"
            ));
            network.create_member(index, &format!("--chain-name test --output {name}.json"));
        }
        network
    }

    fn get_addresses(&self, index: usize) -> [String; 2] {
        [0, 1].map(|offset| {
            format!("127.0.0.1:{}", usize::from(self.ports.base_port) + 2 * index + offset)
        })
    }

    fn create_member(&self, index: usize, options: &str) {
        let (name, [peer, client]) = (NODE_NAMES[index], self.get_addresses(index));
        self.workspace.run_json(&format!(
            "admin create-member --config {name}/config.toml --peer-address {peer} --client-address {client} {options}"
        ));
    }

    fn start_nodes(&mut self) {
        self.workspace.run_json(&self.assemble_command);
        NODE_NAMES[..8].iter().for_each(|name| self.start_node(name, ""));
    }

    fn start_node(&mut self, name: &str, options: &str) {
        for file in ["genesis.json", "genesis.snapshot"] {
            fs::copy(self.workspace.get_path(file), self.workspace.get_path(name).join(file))
                .unwrap();
        }
        let mut command = self.workspace.create_command(&format!(
            "node --config {name}/config.toml --exit-on-stdin-close{options}"
        ));
        self.nodes.push(command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    }

    fn call(&self, arguments: &str) -> Value {
        self.workspace.run_json(&format!("{arguments} --genesis genesis.json"))
    }

    /// Returns the command that submits the signed proposal.
    fn sign_proposal(&self, nonce: u64, operation: &str) -> String {
        let digest = &self
            .call(&format!("governance propose {operation} --nonce {nonce} --output p{nonce}"))["digest"];
        for key in ["g0", "g2"] {
            let report = self
                .call(&format!("governance sign p{nonce} --key {key}.key --output p{nonce}.{key}"));
            assert_eq!(&report["digest"], digest);
        }
        format!("governance submit p{nonce} --approvals p{nonce}.g0 p{nonce}.g2")
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            let _ = node.kill().and_then(|()| node.wait());
        }
    }
}

#[test]
fn executes_every_governance_operation() {
    let mut network = Network::create_records();
    network.start_nodes();
    let issuer_key = network.workspace.create_key("issuer.key");
    (4..8)
        .for_each(|index| network.create_member(index, &format!("--epoch 1 --output next{index}")));
    let operations = [
        &format!("list-asset --symbol USD --decimals 6 --issuer-key {issuer_key}"),
        &format!("list-asset --symbol GOLD --decimals 3 --issuer-key {issuer_key}"),
        "list-market --base-asset 1 --quote-asset 0 --base-atoms-per-lot 10 --quote-atoms-per-tick-lot 1 \
         --max-price-ticks 1000 --max-quantity-lots 1000 --maker-ppm 1 --taker-ppm 2",
        "set-fee-rates --market 0 --maker-ppm 3 --taker-ppm 4",
        "set-market-status --market 0 --status cancel-only",
        "schedule-matchers --epoch 1 --members next4 next5 next6 next7",
    ];
    for (nonce, operation) in (0..).zip(operations) {
        network.call(&network.sign_proposal(nonce, operation));
    }
    wait_until("epoch 1 is active", || network.call("ledger")["epochs"][1]["status"] == "active");
    network.call(&network.sign_proposal(6, "close-epoch --epoch 1 --drain-period-ms 0"));
    wait_until("epoch 1 is closed", || network.call("ledger")["epochs"][1]["status"] == "closed");
    let market = &network.call("ledger")["markets"][0];
    assert_eq!(
        (&market["status"], &market["fee_rates"]["taker_ppm"]),
        (&json!("cancel_only"), &json!(4))
    );
    let replay = "governance submit p3 --approvals p3.g0 p3.g2 --genesis genesis.json";
    network.workspace.assert_failure(replay, "already used");
    network.sign_proposal(7, "set-market-status --market 0 --status open");
    let repeated = "governance submit p7 --approvals p7.g0 p7.g0 --genesis genesis.json";
    network.workspace.assert_failure(repeated, "from 2 different governors, but has 1");
}

#[test]
fn an_omitted_market_limit_keeps_its_value() {
    let mut network = Network::create_records();
    network.assemble_command += " --ledger-lease-ms 30000";
    network.start_nodes();
    let genesis = network.workspace.run_json("admin verify-genesis --directory .");
    assert_eq!(genesis["ledger"]["ledger_lease_us"], 30_000_000);
    let issuer_key = network.workspace.create_key("issuer.key");
    let operations = [
        &format!("list-asset --symbol USD --decimals 6 --issuer-key {issuer_key}"),
        &format!("list-asset --symbol GOLD --decimals 3 --issuer-key {issuer_key}"),
        "list-market --base-asset 1 --quote-asset 0 --base-atoms-per-lot 10 --quote-atoms-per-tick-lot 1 \
         --max-price-ticks 1000 --max-quantity-lots 1000 --maker-ppm 1 --taker-ppm 2",
        "set-ledger-lease --lease-ms 20000",
        "set-market-limits --market 0 --owner-key-band-ppm 7 --no-trading-key-band --drift-ppm-per-second 9",
        "set-market-limits --market 0 --min-notional 5",
    ];
    for (nonce, operation) in (0..).zip(operations) {
        network.call(&network.sign_proposal(nonce, operation));
    }
    let mut expected = json!({
        "min_notional": "5", "trading_key_band_ppm": null, "owner_key_band_ppm": 7, "drift_ppm_per_second": 9,
    });
    assert_eq!(network.call("ledger")["market_limits"][0], expected);

    let propose = "governance propose set-market-limits --market 0 --no-owner-key-band";
    let report = network.call(&format!("{propose} --output removal"));
    expected["owner_key_band_ppm"] = Value::Null;
    assert_eq!(report["proposal"]["operation"]["set_market_limits"]["limits"], expected);
    assert!(report["summary"][1].as_str().unwrap().starts_with("Replaces the bands"), "{report}");
    let queued = format!("{propose} --nonce 7 --output queued");
    network
        .workspace
        .assert_failure(&format!("{queued} --genesis genesis.json"), "is not the next");
    network.call(&format!(
        "{queued} --min-notional 0 --trading-key-band-ppm 1 --drift-ppm-per-second 1"
    ));
}

#[test]
fn replaces_the_issuer_an_owner_the_fee_account_and_the_governors() {
    let mut network = Network::create_records();
    network.start_nodes();
    let workspace = &network.workspace;
    let assert_failure = |command: &str, expected_text| {
        workspace.assert_failure(&format!("{command} --genesis genesis.json"), expected_text)
    };
    let [old_issuer, issuer, old_owner, _, seller, governor] =
        ["old-issuer", "issuer", "old-owner", "owner", "seller", "g3"]
            .map(|name| workspace.create_key(&format!("{name}.key")));
    let pass_proposal =
        |nonce, operation: &str| network.call(&network.sign_proposal(nonce, operation));
    pass_proposal(0, &format!("list-asset --symbol USD --decimals 6 --issuer-key {old_issuer}"));
    pass_proposal(1, &format!("list-asset --symbol GOLD --decimals 3 --issuer-key {issuer}"));
    pass_proposal(
        2,
        "list-market --base-asset 1 --quote-asset 0 --base-atoms-per-lot 100 --max-price-ticks 500 \
         --quote-atoms-per-tick-lot 1000 --max-quantity-lots 90 --maker-ppm 250 --taker-ppm 10000",
    );
    let summary = json!([
        "Tick and lot: 0.01 USD per GOLD, 0.1 GOLD",
        "Maximum price and quantity: 5 USD per GOLD, 9 GOLD",
        "Fees: maker 0.025%, taker 1%",
        "Expires: in 168 h",
    ]);
    assert_eq!(network.call("governance show p2 --online")["summary"], summary);

    let deposit =
        format!("account deposit --asset 0 --amount 9000 --owner {old_owner} --issuer-key");
    pass_proposal(3, "freeze-issuer --asset 0");
    assert_failure(&format!("{deposit} old-issuer.key"), "not authorized");
    pass_proposal(4, &format!("set-issuer --asset 0 --issuer-key {issuer}"));
    network.call(&format!("{deposit} issuer.key"));
    network.call(&format!(
        "account deposit --asset 1 --amount 900 --owner {seller} --issuer-key issuer.key"
    ));
    network.call("account set-owner-key --key old-owner.key --new-key owner.key");
    assert_failure(
        "account lock --asset 0 --amount 1 --account 1 --key old-owner.key",
        "not authorized",
    );

    pass_proposal(5, "set-fee-account --account 2");
    pass_proposal(6, "set-limits --max-open-orders-per-account 1 --max-unresolved-receipts 1000");
    network.call("account lock --asset 0 --amount 9000 --key owner.key");
    network.call("account lock --asset 1 --amount 900 --key seller.key");
    let order = "order place --market 0 --price-ticks 1 --quantity-lots";
    network.call(&format!("{order} 2 --side sell --key seller.key"));
    assert_failure(&format!("{order} 1 --side sell --key seller.key"), "open orders");
    network.call(&format!("{order} 1 --side buy --key owner.key"));
    wait_until("the new fee account has the taker's fee", || {
        network.call("account show --account 2")["account"]["balances"][1]["available"] == "1"
    });
    pass_proposal(7, "delist-market --market 0");

    let submit =
        network.sign_proposal(8, &format!("set-governors --keys {governor} --threshold 1"));
    let expected = format!("this proposal executed at height {}", network.call(&submit)["height"]);
    assert_failure(&submit, &expected);
    let nonce = network.call("ledger")["next_governance_nonce"].as_u64().unwrap();
    assert_failure(
        &network.sign_proposal(nonce, "set-fee-account --account 0"),
        "not a governance key",
    );
    network.call(&format!("governance sign p{nonce} --key g3.key --output approval"));
    network.call(&format!("governance submit p{nonce} --approvals approval"));
    let ledger = network.call("ledger");
    assert_eq!(
        (&ledger["governance"]["keys"], &ledger["delisted_markets"]),
        (&json!([governor]), &json!([0]))
    );
    assert_eq!(network.call("audit --rematch")["fill_count"], 1);
}

#[test]
fn audits_from_an_archive_on_the_ledger_after_the_genesis_matchers_stop() {
    let mut network = Network::create_records();
    network.start_nodes();
    let path = network.workspace.get_path("m4/config.toml");
    let config = fs::read_to_string(&path).unwrap();
    let (head, order_log) = config.split_once("[order_log]").unwrap();
    let order_log = order_log.replacen("is_archive = false", "is_archive = true", 1);
    fs::write(&path, format!("{head}[order_log]{order_log}")).unwrap();
    let operation = "set-archives --chain order-log --members m4.json";
    let repeated = format!(
        "governance propose {operation} m4.json --nonce 0 --output p --genesis genesis.json"
    );
    network.workspace.assert_failure(&repeated, "repeat a node_key");
    network.call(&network.sign_proposal(0, operation));
    network.start_node("m4", "");
    let genesis = read_genesis(network.workspace.get_path("genesis.json")).unwrap();
    let member: Member = read_versioned_file(&network.workspace.get_path("m4.json")).unwrap();
    wait_until("the new archive follows the order log", || {
        let connect = || NodeConnection::open((&member).into(), genesis.compute_chain_id());
        let status = block_on(async { Ok(connect().get_status().await?) });
        status.is_ok_and(|it| it.is_ready && it.order_log.is_some_and(|log| log.height.0 > 1))
    });
    network.nodes[4..8].iter_mut().for_each(|node| node.kill().unwrap());
    assert_eq!(network.call("audit --rematch")["passed"], true);
}

#[test]
fn restarts_after_one_validator_loses_its_disk_and_another_restores_a_backup() {
    let mut network = Network::create_records();
    network.start_nodes();
    let issuer_key = network.workspace.create_key("issuer.key");
    let list_asset = |network: &Network, nonce| {
        let operation =
            format!("list-asset --symbol A{nonce} --decimals 2 --issuer-key {issuer_key}");
        network.call(&network.sign_proposal(nonce, &operation));
    };
    let stop_node = |node: &mut Child| node.kill().and_then(|()| node.wait()).unwrap();
    let [lost, restored, backup] =
        ["v0/data", "v1/data", "backup"].map(|name| network.workspace.get_path(name));
    list_asset(&network, 0);
    stop_node(&mut network.nodes[1]);
    assert!(Command::new("cp").arg("-a").args([&restored, &backup]).status().unwrap().success());
    fs::remove_dir_all(backup.join("vote_log")).unwrap();
    network.start_node("v1", "");
    list_asset(&network, 1);
    for index in [0, 8] {
        stop_node(&mut network.nodes[index]);
    }
    [&lost, &restored].into_iter().try_for_each(fs::remove_dir_all).unwrap();
    fs::rename(backup, restored).unwrap();
    for name in ["v0", "v1"] {
        network.start_node(name, " --restart-with-survivors 2");
    }
    list_asset(&network, 2);
    assert_eq!(network.call("ledger")["assets"].as_array().unwrap().len(), 3);
    assert_eq!(network.call("audit --rematch")["passed"], true);
}

#[test]
fn makes_the_first_members_archives_by_default() {
    let mut network = Network::create_records();
    network.start_nodes();
    let genesis = read_genesis(network.workspace.get_path("genesis.json")).unwrap();
    let get_archive_flags = |member: &Member| {
        block_on(async {
            let endpoint = NodeEndpoint::from(member);
            let status =
                NodeConnection::open(endpoint, genesis.compute_chain_id()).get_status().await?;
            Ok((status.settlement.is_archive, status.order_log.map(|chain| chain.is_archive)))
        })
        .ok()
    };
    let matchers = &genesis.matchers.members;
    for (member, expected) in [
        (&genesis.validators[3], (true, None)),
        (&matchers[2], (false, Some(true))),
        (&matchers[3], (false, Some(false))),
    ] {
        wait_until("the node has its default role", || get_archive_flags(member) == Some(expected));
    }
}

#[test]
fn refuses_bad_records_and_approvals_offline() {
    let network = Network::create_records();
    let workspace = &network.workspace;
    for (old_text, new_text, expected_text) in [
        ("--chain-name test", "--chain-name other", "proof_of_possession"),
        ("v3.json", "m0.json", "member 3"),
        ("v3.json", "v0.json", "repeats"),
        ("threshold 2", "threshold 0", "threshold 0"),
    ] {
        workspace
            .assert_failure(&network.assemble_command.replace(old_text, new_text), expected_text);
    }
    workspace.run_json(&network.assemble_command);
    network.sign_proposal(0, "set-market-status --market 0 --status halted");
    network.sign_proposal(1, "set-market-status --market 0 --status open");
    for (command, expected_text) in [
        ("submit p0 --approvals p0.g0 p1.g2", "not a signature of this proposal"),
        (
            "propose schedule-matchers --epoch 1 --members m0.json m1.json m2.json m3.json --nonce 2 --output p2",
            "invalid for epoch 1",
        ),
    ] {
        workspace
            .assert_failure(&format!("governance {command} --genesis genesis.json"), expected_text);
    }
    let text = fs::read_to_string(workspace.get_path("p0")).unwrap();
    let text = text.replace("\"protocol_version\": 1", "\"protocol_version\": 9");
    fs::write(workspace.get_path("p9"), text).unwrap();
    workspace.assert_failure("governance show p9 --genesis genesis.json", "protocol_version 9");
    network.sign_proposal(
        2,
        &format!("set-issuer --asset 0 --issuer-key {}", workspace.create_key("new.key")),
    );
    let text = fs::read_to_string(workspace.get_path("p2")).unwrap();
    fs::write(workspace.get_path("p8"), text.replace("issuer_key", "issuer-key")).unwrap();
    workspace.assert_failure("governance show p8 --genesis genesis.json", "issuer-key");
    fs::write(workspace.get_path("p7"), text.replace("\"asset\": 0", "\"asset\": null")).unwrap();
    workspace.assert_failure("governance show p7 --genesis genesis.json", "set_issuer.asset");
    let text = fs::read_to_string(workspace.get_path("genesis.json")).unwrap();
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    fs::write(workspace.get_path("edited.json"), text).unwrap();
    workspace.run_text("governance show p0 --genesis edited.json");
    workspace.run_json("cluster init --directory other");
    workspace.assert_failure("governance show p0 --directory other", "is for chain");
    workspace.assert_failure("key create --output g0.key", "exists");
}

#[test]
fn refuses_an_invalid_symbol_before_it_is_signed() {
    let network = Network::create_records();
    let workspace = &network.workspace;
    workspace.run_json(&network.assemble_command);
    let operation =
        format!("list-asset --decimals 6 --issuer-key {}", workspace.create_key("new.key"));
    for terms in ["", "--max-supply 9"] {
        let options = "--symbol usd --nonce 0 --output p0 --genesis genesis.json";
        let command = format!("governance propose {operation} {terms} {options}");
        workspace.assert_failure(&command, "ASCII capitals");
    }
    network.sign_proposal(0, &format!("{operation} --symbol USD"));
    let text = fs::read_to_string(workspace.get_path("p0")).unwrap();
    fs::write(workspace.get_path("p0"), text.replace("USD", "USD ")).unwrap();
    let command = "governance sign p0 --key g0.key --output approval --genesis genesis.json";
    workspace.assert_failure(command, "ASCII capitals");
}

#[test]
fn a_command_that_failed_at_its_second_file_can_be_repeated() {
    let network = Network::create_records();
    let workspace = &network.workspace;
    for (command, name) in [
        (network.assemble_command.as_str(), "genesis.json"),
        ("admin init-node --directory . --name new --role validator", "keys"),
    ] {
        std::os::unix::fs::symlink("absent", workspace.get_path(name)).unwrap();
        workspace.assert_failure(command, name);
        fs::remove_file(workspace.get_path(name)).unwrap();
        workspace.run_json(command);
    }
}

#[test]
fn every_command_refuses_a_genesis_with_an_unproven_key() {
    let workspace = Workspace::new();
    let ports = reserve_ports(10).unwrap();
    workspace.run_json(&format!(
        "cluster init --directory net --matchers 4 --validators 4 --base-port {}",
        ports.base_port
    ));
    assert_eq!(workspace.run_json("admin verify-genesis --directory net")["validator_count"], 4);
    let path = workspace.get_path("net/genesis.json");
    let valid: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let mut genesis = valid.clone();
    genesis["state_root"] = json!("00".repeat(32));
    fs::write(&path, genesis.to_string()).unwrap();
    workspace.assert_failure("admin verify-genesis --directory net", "state_root");
    // A node that accepted the header would now fail with another error, instead of running.
    fs::remove_file(workspace.get_path("net/genesis.snapshot")).unwrap();
    genesis = valid;
    genesis["validators"][3]["bls_key"] = genesis["matchers"]["members"][0]["bls_key"].clone();
    fs::write(&path, genesis.to_string()).unwrap();
    for command in [
        "admin verify-genesis --directory net",
        "admin verify-genesis --genesis net/genesis.json",
        "node --config net/nodes/validator-0/config.toml",
        "audit --directory net",
        "ledger --genesis net/genesis.json",
        "proof verify proof.json --genesis net/genesis.json",
    ] {
        workspace.assert_failure(command, "member 3 has an invalid bls_key or proof_of_possession");
    }
}

#[test]
fn a_record_replaces_a_validator_only_with_its_node_signature() {
    let network = Network::create_records();
    let workspace = &network.workspace;
    workspace.run_json(&network.assemble_command);
    let [own, mut forged] = [0, 1].map(|index| {
        let path = workspace.get_path(&format!("v{index}/genesis.json"));
        fs::copy(workspace.get_path("genesis.json"), path).unwrap();
        network.create_member(index, &format!("--epoch 1 --output next{index}"));
        read_json::<Value>(&workspace.get_path(&format!("next{index}"))).unwrap()
    });
    let chain_id = read_genesis(workspace.get_path("genesis.json")).unwrap().compute_chain_id();
    let config = NodeConfig::load(workspace.get_path("v1/config.toml")).unwrap();
    let signer = NodeKeys::for_config(&config).ensure_epoch_key(Epoch(1)).unwrap();
    let node_key = serde_json::from_value(own["node_key"].clone()).unwrap();
    let bls_key = signer.get_public_key();
    let message =
        create_possession_message(&chain_id, Tier::Settlement, Epoch(1), &node_key, &bls_key);
    forged["node_key"] = json!(node_key);
    forged["proof_of_possession"] = json!(signer.prove_possession(&message));
    let mut unsigned = forged.clone();
    unsigned.as_object_mut().unwrap().remove("node_signature");
    let command = "governance propose schedule-validators --epoch 1 --nonce 0 --output p --add";
    for record in [forged, unsigned] {
        fs::write(workspace.get_path("forged"), record.to_string()).unwrap();
        let arguments = format!("{command} forged --genesis genesis.json");
        workspace.assert_failure(&arguments, "no valid node_signature");
    }
    network.call(&format!("{command} next0"));
}

#[test]
fn refuses_a_record_whose_address_was_edited_into_an_invalid_one() {
    let network = Network::create_records();
    let workspace = &network.workspace;
    let commands = [
        &network.assemble_command.replace("m3.json", "edited"),
        "governance propose set-archives --chain order-log --members edited --nonce 0 --output p \
         --genesis genesis.json",
    ];
    for command in commands {
        for (name, address) in [("peer_address", ""), ("client_address", "http://host:1")] {
            let mut record: Value = read_json(&workspace.get_path("m3.json")).unwrap();
            record[name] = json!(address);
            fs::write(workspace.get_path("edited"), record.to_string()).unwrap();
            workspace.assert_failure(command, &format!("edited: {name} is {address:?}"));
        }
        fs::copy(workspace.get_path("m3.json"), workspace.get_path("edited")).unwrap();
        workspace.run_json(command);
    }
}

#[test]
fn a_validator_change_that_cannot_execute_uses_no_nonce() {
    let mut network = Network::create_records();
    network.start_nodes();
    let workspace = &network.workspace;
    let [validator, matcher] = ["v3.json", "m0.json"]
        .map(|name| read_versioned_file::<Member>(&workspace.get_path(name)).unwrap().node_key);
    for (options, expected_text) in [
        (format!("--epoch 2 --remove {validator}"), "the next validator epoch is 1"),
        (format!("--epoch 1 --remove {matcher}"), "must be a validator's"),
    ] {
        let operation = format!("schedule-validators {options}");
        let propose = format!("governance propose {operation} --output p");
        for command in [propose, network.sign_proposal(0, &operation)] {
            workspace.assert_failure(&format!("{command} --genesis genesis.json"), expected_text);
        }
        ["p0", "p0.g0", "p0.g2"]
            .iter()
            .for_each(|it| fs::remove_file(workspace.get_path(it)).unwrap());
    }
    let unused_ports = reserve_ports(2).unwrap();
    // The added validators never start, so the change stays scheduled.
    for index in 0..2 {
        workspace.run_json(&format!(
            "admin init-node --directory n{index} --name n{index} --role validator"
        ));
        fs::copy(
            workspace.get_path("genesis.json"),
            workspace.get_path(&format!("n{index}/genesis.json")),
        )
        .unwrap();
        let [peer, client] = [0, 1]
            .map(|offset| format!("127.0.0.1:{}", unused_ports.base_port + 2 * index + offset));
        workspace.run_json(&format!(
            "admin create-member --config n{index}/config.toml --epoch 1 --peer-address {peer} \
             --client-address {client} --output n{index}.json"
        ));
    }
    network.call(&network.sign_proposal(0, "schedule-validators --epoch 1 --add n0.json n1.json"));
    let propose =
        format!("governance propose schedule-validators --epoch 2 --remove {validator} --output p");
    wait_until("a proposal can follow the scheduled change", || {
        let command = format!("{propose} --genesis genesis.json");
        workspace.create_command(&command).output().unwrap().status.success()
    });
}

#[test]
fn regions_come_from_member_records_and_change_without_new_keys() {
    let mut network = Network::create_records();
    for (index, region) in ["east", "east", "west", "west", "east"].iter().enumerate() {
        let file = format!("{}.json", NODE_NAMES[index]);
        fs::remove_file(network.workspace.get_path(&file)).unwrap();
        network
            .create_member(index, &format!("--chain-name test --region {region} --output {file}"));
    }
    let old_rules = format!("{} --rules-version 3", network.assemble_command);
    network.workspace.assert_failure(&old_rules, "region needs rules version 4");
    network.start_nodes();
    let [validator, matcher] = ["v3.json", "m0.json"].map(|name| {
        read_json::<Value>(&network.workspace.get_path(name)).unwrap()["node_key"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    let get_region = |tier: &str, key: &str| network.call("ledger")["regions"][tier][key].clone();
    wait_until("the genesis regions are read", || get_region("validators", &validator) == "west");

    let operation = format!("schedule-validators --epoch 1 --regions {validator}=east");
    let submission = network.sign_proposal(0, &operation);
    assert_eq!(
        network.call("governance show p0 --online")["summary"][0],
        "Largest region: east, with 3 of 4 validators; its loss stops them"
    );
    network.call(&submission);
    wait_until("the new region is in force", || get_region("validators", &validator) == "east");
    assert_eq!(network.call("ledger")["validator_epoch"], 1);

    for (index, region) in (4..8).zip(["a", "b", "c", "d"]) {
        network.create_member(index, &format!("--epoch 1 --region {region} --output next{index}"));
    }
    let operation = "schedule-matchers --epoch 1 --members next4 next5 next6 next7";
    let submission = network.sign_proposal(1, operation);
    assert_eq!(
        network.call("governance show p1")["summary"][0],
        "Largest region: d, with 1 of 4 matchers; its loss leaves a quorum"
    );
    network.call(&submission);
    wait_until("epoch 1 is active", || network.call("ledger")["epochs"][1]["status"] == "active");
    assert_eq!(get_region("matchers", &matcher), "a");
}
