//! The activation of the newest rules, and the defaults that depend on the rules version.

use std::fs;

use bexley_types::{
    RulesVersion,
    client_protocol::{CallError, Response},
};

use crate::{
    forging_proxy::ProxiedCluster,
    history_support::get_data_path,
    support::{TestCluster, wait_until},
};

#[test]
fn upgrades_from_version_1_and_keeps_the_book() {
    let test = TestCluster::start("--rules-version 1");
    assert_eq!(test.call("cluster status")["rules_version"], 1);
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    let issuer_key = test.create_key("issuer.key");
    let listing = format!("governance propose list-asset --symbol ETH --issuer-key {issuer_key}");
    let get_expiry = |name: &str| {
        test.call(&format!("{listing} --decimals 6 --output {name}"))["proposal"]["expires_at"]
            .clone()
    };
    assert!(get_expiry("old.json").is_null());
    let bounded = format!("{listing} --decimals 10 --max-supply 200000000 --output bounded.json");
    test.assert_call_failure(&bounded, "needs rules version 2");

    for previous_version in [1, RulesVersion::NEWEST.0] {
        let report = test.call("admin upgrade");
        assert_eq!(report["previous_rules_version"], previous_version);
        assert_eq!(test.call("cluster status")["rules_version"], RulesVersion::NEWEST.0);
    }
    assert!(!get_expiry("new.json").is_null());
    test.call(&bounded);
    test.buy_and_prove();
    test.call("cluster stop");
    test.start_nodes(None);
    test.buy_and_prove();
    assert_eq!(test.call("audit --rematch")["fill_count"], 3);
}

#[test]
fn starts_with_the_newest_rules_and_refuses_unsafe_listings() {
    let test = TestCluster::start("");
    assert_eq!(test.call("cluster status")["rules_version"], RulesVersion::NEWEST.0);
    let issuer_key = test.create_key("issuer.key");
    let asset = format!("list-asset --symbol ETH --issuer-key {issuer_key} --decimals 18");
    let market = "list-market --base-asset 1 --quote-asset 0 --base-atoms-per-lot 1 --maker-ppm 1 \
        --quote-atoms-per-tick-lot 1 --max-price-ticks 1 --max-quantity-lots 1 --taker-ppm 1";
    for (operation, expected_text) in [
        (asset.as_str(), "the supply stops at 18 units"),
        (&format!("{asset} --max-supply 120000000"), "at most --decimals 11"),
        (market, "already listed"),
    ] {
        let command = format!("governance propose {operation} --output proposal.json");
        test.assert_call_failure(&command, expected_text);
    }
}

/// A binary without rules version 3 opens a data directory only if `chain_id` has format version 1.
#[test]
fn older_binaries_refuse_the_data_only_after_the_activation() {
    let test = TestCluster::start("--rules-version 2");
    let has_format_version = |version: u16| {
        test.cluster.manifest.nodes.iter().all(|node| {
            let content = fs::read(get_data_path(&test, &node.name, "chain_id")).unwrap();
            content.starts_with(&version.to_le_bytes())
        })
    };
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    assert!(has_format_version(1));
    test.call("admin upgrade");
    wait_until("each chain_id has the newest format version", || {
        has_format_version(RulesVersion::NEWEST.0)
    });
}

fn answer_like_release_0_4_0(response: &mut Response) {
    if let Response::NewestRulesVersion(_) = response {
        *response = Response::Error(CallError::Malformed { reason: "unknown variant".into() });
    }
}

#[test]
fn activates_rules_only_once_both_committees_have_them() {
    let cluster = ProxiedCluster::start("--rules-version 4");
    let test = &cluster.test;
    test.call("governance propose activate-rules --output upgrade.json");
    for index in 0..2 {
        let key_option = format!("--key net/keys/governance-{index}.key");
        test.call(&format!("governance sign upgrade.json {key_option} --output {index}.json"));
    }
    let commands = ["admin upgrade", "governance submit upgrade.json --approvals 0.json 1.json"];
    let set_outdated_node = |name: &str| {
        cluster.set_forgery(answer_like_release_0_4_0);
        cluster.set_faulty_node(test.cluster.find_node(name).unwrap().get_endpoint().node_key);
    };
    for (name, expected_text) in
        [("validator-1", "3 of 4 validators confirm"), ("matcher-1", "3 of 4 matchers confirm")]
    {
        set_outdated_node(name);
        commands.iter().for_each(|command| test.assert_call_failure(command, expected_text));
    }
    test.call("cluster stop --node matcher-2");
    let commands = commands.map(|command| format!("{command} --allow-outdated-members"));
    commands.iter().for_each(|command| test.assert_call_failure(command, "A quorum is 3"));
    assert_eq!(test.call("cluster status")["rules_version"], 4);

    test.start_nodes(Some("matcher-2"));
    test.call(&commands[1]);
    wait_until("the rules are in force", || {
        test.call("cluster status")["rules_version"] == RulesVersion::NEWEST.0
    });
}

#[test]
fn activates_no_rules_while_an_unconfirmed_set_is_scheduled() {
    let test = TestCluster::start("--rules-version 4 --standby-matchers 4 --standby-validators 4");
    let stop_standbys = |role_name: &str| {
        (4..8).for_each(|index| _ = test.call(&format!("cluster stop --node {role_name}-{index}")))
    };
    stop_standbys("validator");
    test.assert_call_failure("admin rotate-validators --timeout-s 0", "");
    wait_until("the change is scheduled", || {
        !test.call("ledger")["scheduled_validators"].is_null()
    });
    test.assert_call_failure("admin upgrade", "a change of the validators is scheduled");

    let rotation = "admin rotate-matchers --force --timeout-s 0 --drain-period-ms 600000";
    test.assert_call_failure(rotation, "is scheduled");
    stop_standbys("matcher");
    test.assert_call_failure("admin upgrade", "0 of 4 scheduled matchers confirm");
    assert_eq!(test.call("cluster status")["rules_version"], 4);
}

#[test]
fn schedules_only_sets_that_have_the_scheduled_rules() {
    let test = TestCluster::start("--rules-version 4 --standby-matchers 4 --standby-validators 4");
    test.assert_call_failure("admin upgrade --height 1000000000 --timeout-s 0", "is scheduled");
    let sign_proposal = |name: &str, operation: &str| {
        test.call(&format!("governance propose {operation} --output {name}"));
        for index in 0..2 {
            let key_option = format!("--key net/keys/governance-{index}.key");
            test.call(&format!("governance sign {name} {key_option} --output {name}{index}"));
        }
        format!("governance submit {name} --approvals {name}0 {name}1")
    };
    let queued = sign_proposal("queued", "activate-rules --nonce 2");
    test.assert_call_failure(&queued, "submit those first");
    let create_records = |role_name: &str| {
        let create_record = |index| {
            let node = test.cluster.find_node(&format!("{role_name}-{index}")).unwrap();
            let (name, path) = (&node.name, test.cluster.get_config_path(node));
            test.run_json(&format!(
                "admin create-member --config {} --epoch 1 --peer-address {} --client-address {} \
                 --output {name}.json",
                path.display(),
                node.peer_address,
                node.client_address
            ));
            test.call(&format!("cluster stop --node {name}"));
            format!("{name}.json")
        };
        Vec::from_iter((4..8).map(create_record)).join(" ")
    };
    for (role_name, option, expected_text, field) in [
        ("matcher", "--members", "0 of 4 proposed matchers confirm", "scheduled_set"),
        ("validator", "--add", "4 of 8 proposed validators confirm", "scheduled_validators"),
    ] {
        let records = create_records(role_name);
        let operation = format!("schedule-{role_name}s --epoch 1 {option} {records}");
        let command = sign_proposal(role_name, &operation);
        test.assert_call_failure(&command, expected_text);
        assert!(test.call("ledger")[field].is_null());
        (4..8).for_each(|index| test.start_nodes(Some(&format!("{role_name}-{index}"))));
        test.call(&command);
    }
}
