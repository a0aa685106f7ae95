//! Commands while one node gives false answers, and while the validators are down.

use std::{fs, process::Stdio, thread, time::Duration};

use bexley_client::{NodeConnection, RefusalReason, SubmitError, Trader};
use bexley_cluster::{NodeProcess, Signal};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_node::NodeRole;
use bexley_terminal::block_on;
use bexley_types::{
    AccountId, Action, ActionError, Amount, AssetId, BlockHeight, ClientOrderId, Epoch,
    EpochStatus, MarketId, NewOrder, RequestError, RulesVersion, SECOND_US, Side, SignedRequest,
    TimeInForce,
    client_protocol::{CallError, Query, Response, Subscription, compute_unacked_attempt_marker},
    encode_value,
};
use serde_json::Value;

use crate::{
    forging_proxy::ProxiedCluster,
    gateway::{call_gateway, wait_for_json},
    support::{TIMEOUT, TestCluster, Workspace, wait_until},
};

fn forge_ledger(response: &mut Response) {
    if let Response::Ledger(view) = response {
        view.markets.clear();
        view.assets[0].asset.symbol = "FORGED".into();
        view.next_governance_nonce += 5;
        view.next_epoch = Epoch(9);
        view.epochs.last_mut().unwrap().status = EpochStatus::Closed;
        (view.rules_version, view.scheduled_validators) = (RulesVersion::NEWEST, None);
    }
}

fn forge_book(response: &mut Response) {
    if let Response::OrderBook { book: Some(book), .. } = response {
        book.asks.clear();
        book.next_fill_sequence = 1;
    }
}

#[test]
fn market_commands_ignore_one_false_ledger() {
    let cluster = ProxiedCluster::start("");
    cluster.test.place_order(0, "sell", 1);
    cluster.set_forgery(forge_ledger).place_order(1, "buy", 1);
    let command = "market fills --market 0 --from-sequence 1 --count 1 --directory net";
    assert!(cluster.set_forgery(forge_ledger).run_text(command).contains("settled"));
    let key = cluster.test.create_key("issuer.key");
    let command = format!("governance propose set-issuer --asset 0 --issuer-key {key} --output p");
    assert_eq!(cluster.set_forgery(forge_ledger).call(&command)["proposal"]["nonce"], 0);
    let report = cluster.set_forgery(forge_ledger).call("governance show p --online");
    assert!(!report.to_string().contains("FORGED"), "{report}");
}

#[test]
fn market_commands_ignore_one_false_book() {
    let cluster = ProxiedCluster::start("");
    cluster.test.place_order(0, "sell", 10_000);
    cluster.test.buy_and_prove();
    let book = cluster.set_forgery(forge_book).call("market book --market 0");
    assert_eq!(book["asks"][0]["price_ticks"], 100);
    let test = cluster.set_forgery(forge_book);
    let mut command =
        test.create_command("market fills --market 0 --count 1 --directory net --json");
    let process = command.stdout(Stdio::piped()).spawn().unwrap();
    let output = thread::spawn(|| process.wait_with_output().unwrap().stdout);
    wait_until("the command prints a fill", || {
        test.place_order(1, "buy", 1);
        output.is_finished()
    });
    let text = String::from_utf8(output.join().unwrap()).unwrap();
    let event: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    assert!(event["fill_id"]["fill_sequence"].as_u64().unwrap() > 1);
}

#[test]
fn upgrade_ignores_one_false_ledger_or_status() {
    let cluster = ProxiedCluster::start("--rules-version 2");
    let report = cluster.set_forgery(forge_ledger).call("admin upgrade");
    assert_eq!(report["previous_rules_version"], 2);
    let test = cluster.set_forgery(|response| {
        if let Response::Status(status) = response
            && let Some(position) = &mut status.log_position
        {
            position.settlement_height.0 = 0;
        }
    });
    assert_eq!(test.call("admin upgrade")["previous_rules_version"], RulesVersion::NEWEST.0);
}

#[test]
fn rotations_ignore_one_false_ledger() {
    let cluster = ProxiedCluster::start("--standby-validators 1");
    let report = cluster
        .set_forgery(forge_ledger)
        .call("admin rotate-matchers --force --drain-period-ms 2000");
    assert_eq!([&report["matcher_epoch"], &report["book_generation"]], [1, 1]);
    let report = cluster.set_forgery(forge_ledger).call("admin rotate-validators");
    assert_eq!(report["validator_epoch"], 1);
}

#[test]
fn reads_and_proposes_without_validators() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 2);
    test.buy_and_prove();
    for index in 0..4 {
        test.call(&format!("cluster stop --node validator-{index}"));
    }
    assert_eq!(test.call("market book --market 0")["next_fill_sequence"], 2);
    test.run_text("market fills --market 0 --count 0 --directory net");
    assert_eq!(test.call("order cancel-all --account 0")["order_count"], 1);
    let command = "governance propose set-market-status --market 0 --status halted --output p";
    assert_eq!(test.call(command)["proposal"]["nonce"], 0);
}

#[test]
fn a_new_client_cancels_without_validators_and_genesis_matchers() {
    let test = TestCluster::start("--standby-matchers 4 --archive-matchers 8 --gateways 1");
    test.place_order(0, "sell", 2);
    test.call("admin rotate-matchers");
    assert!(!test.cluster.open_anchor().path.exists(), "a rotation must start no expiry");
    test.buy_and_prove();
    wait_for_json(&test, "status", |status| status["fill_count"] == "1");
    let sign_cancel = || {
        let seed = derive_test_seed(test.cluster.manifest.account_seed, AccountId(0));
        let signer = NativeCrypto.create_ed25519_signer(&seed);
        block_on(async {
            let trader = Trader::new(test.cluster.connect_client().await?, AccountId(0), signer);
            Ok(encode_value(&trader.sign_actions(vec![Action::CancelAll { market: None }])))
        })
    };
    for index in 0..4 {
        test.call(&format!("cluster stop --node validator-{index} --node matcher-{index}"));
    }
    assert_eq!(test.call("order cancel-all --account 0")["order_count"], 1);
    test.call("cluster stop --node gateway-0");
    test.start_nodes(Some("gateway-0"));
    wait_until("the restarted gateway relays a cancel", || {
        call_gateway(&test, "requests", Some(sign_cancel().unwrap()))["results"].is_array()
    });
}

fn stop_all_but_one_archive_after_a_fill() -> TestCluster {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 2);
    test.buy_and_prove();
    let get_height = |name: &str| test.get_node_status(name)["settlement_height"].as_u64().unwrap();
    let height = (0..4).map(|index| get_height(&format!("validator-{index}"))).max().unwrap();
    wait_until("the archive has the fill", || get_height("validator-0") >= height);
    for node in test.cluster.manifest.nodes.iter().filter(|node| node.name != "validator-0") {
        test.call(&format!("cluster stop --node {}", node.name));
    }
    test
}

const PROVE_OLD_FILL: &str =
    "proof fill --market 0 --fill-sequence 1 --book-generation 0 --output old.json";

#[test]
fn proves_an_old_fill_from_an_archive_that_is_stale_and_has_no_peer() {
    let test = stop_all_but_one_archive_after_a_fill();
    let endpoint = test.cluster.find_node("validator-0").unwrap().get_endpoint();
    let wait_until_stale = async {
        let node = NodeConnection::open(endpoint, test.cluster.genesis.compute_chain_id());
        while node.query(Query::GetLedger { min_height: BlockHeight(0) }).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    block_on(async { tokio::time::timeout(TIMEOUT, wait_until_stale).await? }).unwrap();
    assert!(test.is_call_successful(PROVE_OLD_FILL), "the isolated archive supplied no proof");
    let command =
        "market fills --market 0 --from-sequence 1 --book-generation 0 --count 1 --directory net";
    assert!(test.run_text(command).contains("settled"));
}

#[test]
fn proves_an_old_fill_from_an_archive_that_restarted_without_a_peer() {
    let test = stop_all_but_one_archive_after_a_fill();
    test.call("cluster stop --node validator-0");
    // An archive with a recent last block is ready at once.
    thread::sleep(Duration::from_secs(6));
    test.call("cluster start --node validator-0");
    let endpoint = test.cluster.find_node("validator-0").unwrap().get_endpoint();
    let read_to_the_end = async {
        let node = NodeConnection::open(endpoint, test.cluster.genesis.compute_chain_id());
        while node.query(Query::GetLastLedger).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let (market, from_height) = (MarketId(0), BlockHeight(1));
        let subscription = Subscription::MarketBlocks { market, from_height };
        let (mut responses, mut block_count) = (node.subscribe(subscription).await?, 0);
        let error = loop {
            match responses.recv().await {
                Ok(_) => block_count += 1,
                Err(error) => break error,
            }
        };
        assert_eq!(error, CallError::Syncing.into());
        assert_eq!(block_count, node.get_status().await?.settlement.height.0);
        assert!(node.query(Query::GetLedger { min_height: BlockHeight(0) }).await.is_err());
        Ok(())
    };
    block_on(async { tokio::time::timeout(TIMEOUT, read_to_the_end).await? }).unwrap();
    assert!(test.is_call_successful(PROVE_OLD_FILL), "the restarted archive supplied no proof");
    let command =
        "market fills --market 0 --from-sequence 1 --book-generation 0 --count 1 --directory net";
    assert!(test.run_text(command).contains("settled"));
}

#[test]
fn unwritable_matchers_cause_no_warning_about_the_anchor() {
    let test = TestCluster::start("--standby-matchers 4");
    let path = test.cluster.open_anchor().path.with_extension("matchers.json");
    std::fs::create_dir(path).unwrap();
    test.call("admin rotate-matchers");
    let output = test.create_command("ledger --directory net").output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn reads_old_fills_from_a_single_archive() {
    let test = stop_all_but_one_archive_after_a_fill();
    test.call(PROVE_OLD_FILL);
    let command =
        "market fills --market 0 --from-sequence 1 --book-generation 0 --count 1 --directory net";
    assert!(test.run_text(command).contains("settled"));
}

#[test]
fn cancels_in_a_settlement_stall_behind_an_order_that_a_paused_matcher_holds() {
    check_cancel_in_settlement_stall(3, |error| error == ActionError::SettlementBacklog);
}

#[test]
fn a_sessions_cancel_in_a_settlement_stall_ends_an_order_that_a_paused_matcher_holds() {
    // Either request can reach the log first.
    check_cancel_in_settlement_stall(4, |error| {
        matches!(error, ActionError::Superseded { .. } | ActionError::SettlementBacklog)
    });
}

fn check_cancel_in_settlement_stall(rules_version: u16, is_expected: fn(ActionError) -> bool) {
    let test =
        TestCluster::start(&format!("--receipt-ttl-ms 5000 --rules-version {rules_version}"));
    let account = AccountId(0);
    let seed = derive_test_seed(test.cluster.manifest.account_seed, account);
    for index in 0..4 {
        test.call(&format!("cluster stop --node validator-{index}"));
    }
    let check_cancel = async {
        let client = test.cluster.connect_client().await?;
        let create_trader = |lifetime_s| {
            Trader::new(client.clone(), account, NativeCrypto.create_ed25519_signer(&seed))
                .with_request_lifetime(Duration::from_secs(lifetime_s))
        };
        let place_order = |lifetime_s| {
            create_trader(lifetime_s).place_market_order(
                ClientOrderId(1),
                MarketId(0),
                Side::Buy,
                100,
                1,
            )
        };
        let refusal = SubmitError::Refused(RefusalReason::Request(RequestError::SettlementBacklog));
        while place_order(2).await != Err(refusal.clone().into()) {}
        let directory = test.cluster.get_node_directory(test.cluster.find_node("matcher-0")?);
        NodeProcess::find(&directory).unwrap().send_signal(Signal::STOP)?;
        let order = place_order(58);
        create_trader(30).cancel_all_orders(None).await?;
        let outcome = order.await;
        assert!(
            matches!(outcome, Err(bexley_client::ClientError::Action(error)) if is_expected(error)),
            "{outcome:?}"
        );
        Ok(())
    };
    block_on(async { tokio::time::timeout(TIMEOUT, check_cancel).await? }).unwrap();
}

/// Sends `actions` of account 0 until the matchers answer with an error that passes `is_expected`.
fn check_cancel_behind_unacked_attempt(
    test: &TestCluster,
    actions: &[Action],
    is_expected: fn(RequestError) -> bool,
) {
    let account = AccountId(0);
    let seed = derive_test_seed(test.cluster.manifest.account_seed, account);
    let check_cancel = async {
        let client = test.cluster.connect_client().await?;
        let create_trader = |lifetime_s| {
            Trader::new(client.clone(), account, NativeCrypto.create_ed25519_signer(&seed))
                .with_request_lifetime(Duration::from_secs(lifetime_s))
        };
        while !matches!(
            create_trader(2).submit_actions(actions.to_vec()).await,
            Err(SubmitError::Refused(RefusalReason::Request(error))) if is_expected(error)
        ) {}
        let directory = test.cluster.get_node_directory(test.cluster.find_node("matcher-0")?);
        NodeProcess::find(&directory).unwrap().send_signal(Signal::STOP)?;
        let order = create_trader(58).submit_actions(vec![Action::Place(NewOrder {
            client_order_id: ClientOrderId(1),
            market: MarketId(0),
            side: Side::Buy,
            time_in_force: TimeInForce::Gtc,
            self_trade_mode: Default::default(),
            price_ticks: 100,
            quantity_lots: 1,
        })]);
        create_trader(30).cancel_all_orders(None).await?;
        assert!(matches!(order.await, Ok(_) | Err(SubmitError::Refused(_))));
        let (_, view) = client.get_order(account, ClientOrderId(1)).await?;
        assert!(view.is_none_or(|view| view.resting_lots == 0), "{view:?}");
        Ok(())
    };
    block_on(async { tokio::time::timeout(TIMEOUT, check_cancel).await? }).unwrap();
}

const UNLOCK: Action = Action::Unlock { asset: AssetId(0), amount: Amount(0) };

#[test]
fn cancels_above_the_allowance_behind_an_order_that_a_paused_matcher_holds() {
    let test = TestCluster::start("--allowance-multiplier 1");
    test.place_order(0, "buy", 1);
    check_cancel_behind_unacked_attempt(
        &test,
        &[UNLOCK; 256],
        |error| matches!(error, RequestError::AllowanceExceeded { retry_after_us } if retry_after_us > SECOND_US),
    );
}

fn start_with_low_disk_space(roles: &[NodeRole]) -> TestCluster {
    let test = TestCluster::generate(Workspace::new(), "");
    for node in test.cluster.manifest.nodes.iter().filter(|node| roles.contains(&node.role)) {
        let path = test.cluster.get_node_directory(node).join("config.toml");
        let mut config = test.cluster.load_node_config(node).unwrap();
        config.limits.min_available_disk_bytes = 1 << 62;
        fs::write(path, config.render_toml().unwrap()).unwrap();
    }
    test.start_nodes(None);
    test
}

#[test]
fn cancels_with_low_disk_space_behind_an_order_that_a_paused_matcher_holds() {
    let test = start_with_low_disk_space(&[NodeRole::Matcher, NodeRole::Validator]);
    check_cancel_behind_unacked_attempt(&test, &[UNLOCK], |error| {
        error == RequestError::DiskSpaceLow
    });
}

#[test]
fn only_valid_requests_count_toward_the_limit_on_unacked_attempts() {
    for role in [NodeRole::Matcher, NodeRole::Validator] {
        let test = start_with_low_disk_space(&[role]);
        test.call("order cancel-all --account 0");
        let seed = derive_test_seed(test.cluster.manifest.account_seed, AccountId(0));
        let check_limit = async {
            let client = test.cluster.connect_client().await?;
            let endpoint = test.cluster.find_node("matcher-0")?.get_endpoint();
            let node = NodeConnection::open(endpoint, *client.get_chain_id());
            let trader =
                Trader::new(client, AccountId(0), NativeCrypto.create_ed25519_signer(&seed))
                    .with_request_lifetime(Duration::from_secs(50));
            let find_refusal = async |signed: SignedRequest, has_marker: bool| loop {
                let marker =
                    has_marker.then_some(compute_unacked_attempt_marker(signed.request.request_id));
                let (signed, predecessor_ids) = (signed.clone(), Vec::from_iter(marker));
                match node.query(Query::SubmitRequestAfter { signed, predecessor_ids }).await {
                    Ok(Response::Request(Err(RequestError::Syncing | RequestError::NoQuorum)))
                    | Err(_) => {}
                    Ok(Response::Request(result)) => break result.err(),
                    Ok(response) => panic!("unexpected {response:?}"),
                }
            };
            let sign_unlocks = |action_count| trader.sign_actions(vec![UNLOCK; action_count]);
            let disk_refusal = Some(RequestError::DiskSpaceLow);
            // The limit itself also causes `DiskSpaceLow`, for a few seconds.
            let find_lasting_refusal = async |action_count, is_forged| loop {
                while find_refusal(sign_unlocks(1), false).await != disk_refusal {}
                let mut signed = sign_unlocks(action_count);
                signed.request.request_id ^= u64::from(is_forged);
                match find_refusal(signed, true).await {
                    Some(RequestError::DiskSpaceLow) => {}
                    refusal => break refusal,
                }
            };
            let error = RequestError::InvalidActionCount { action_count: 16_000 };
            assert_eq!(find_lasting_refusal(16_000, true).await, Some(error));
            assert_eq!(find_lasting_refusal(256, true).await, Some(RequestError::InvalidSignature));
            assert_eq!(find_lasting_refusal(1, false).await, None);
            while find_refusal(sign_unlocks(256), true).await != disk_refusal {}
            Ok(())
        };
        block_on(async { tokio::time::timeout(TIMEOUT, check_limit).await? }).unwrap();
    }
}
