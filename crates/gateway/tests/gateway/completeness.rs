//! An answer is right for the whole range that it claims, or is refused.

use std::{thread, time::Instant};

use bexley_gateway::Backend;
use bexley_node::Staleness;
use bexley_types::{client_protocol::MAX_BLOCK_AGE_US, *};
use serde_json::json;

use crate::harness::*;

fn commit_withdrawal(gateway: &TestGateway) {
    let (asset, amount) = (AssetId(0), Amount(1));
    let operation = OwnerOperation::Withdraw { asset, amount, destination: "bank".into() };
    let mut cluster = gateway.cluster.lock();
    let transaction = cluster.chain.create_command(AccountId(SELLER), operation);
    cluster.commit_block(0, &[transaction]);
    drop(cluster);
    gateway.settle_fills();
}

#[test]
fn a_stale_settlement_chain_denies_nothing_while_the_log_advances() {
    let gateway = TestGateway::start();
    commit_withdrawal(&gateway);
    gateway.cluster.lock().staleness.is_settlement_stale = true;
    let paths = format!(
        "transactions/{} withdrawals withdrawals/1 withdrawals/2 validators validators/handovers/0 \
         fills/0-0-1 receipts/0/0 blocks/9 accounts/99 accounts/1/statement?to_us={}",
        Digest::ZERO,
        u64::MAX
    );
    for path in paths.split_whitespace() {
        assert_eq!(gateway.call(&format!("/v1/{path}"), None, 503)["reason"], "stale");
    }
    gateway.get_json("/v1/withdrawals/1/proof");
}

#[test]
fn a_backward_page_needs_every_item_before_its_cursor() {
    let gateway = TestGateway::start();
    commit_withdrawal(&gateway);
    for (list, last_number) in [("withdrawals", 1), ("blocks", 3)] {
        gateway.get_json(&format!("/v1/{list}?before={}", last_number + 1));
        let path = format!("/v1/{list}?before={}", last_number + 2);
        assert_eq!(gateway.call(&path, None, 400)["code"], "unknown_cursor");
    }
}

#[test]
fn an_index_that_stays_behind_the_follower_is_not_served() {
    let gateway = TestGateway::start();
    let mut socket = gateway.subscribe("trades:0", None);
    gateway.cluster.lock().is_publishing = false;
    gateway.cluster.lock().commit_block(0, &[]);
    wait_until("it is not ready", || gateway.get_json("/v1/status")["is_ready"] == false);
    assert_eq!(socket.read_typed("error")["data"]["code"], "syncing");
    assert_eq!(gateway.call("/v1/accounts/1/fills", None, 503)["code"], "syncing");
    gateway.cluster.lock().is_publishing = true;
    gateway.settle_fills();
}

#[test]
fn a_gateway_whose_books_stay_behind_the_follower_is_not_ready() {
    let gateway = TestGateway::start();
    gateway.get_json("/v1/markets/0/book");
    gateway.cluster.lock().is_publishing = false;
    gateway.place_order(SELLER, Side::Sell, 100, 1);
    wait_until("it is not ready", || gateway.get_json("/v1/status")["is_ready"] == false);
    gateway.cluster.lock().is_publishing = true;
    gateway.settle_fills();
}

#[test]
fn an_account_read_does_not_wait_for_a_stale_order_log() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().staleness.is_log_stale = true;
    gateway.cluster.lock().publish_block(0, &[], &[]);
    let account = gateway.get_json("/v1/accounts/1?min_height=2");
    assert_eq!(json!([account["height"], account["log_settlement_height"]]), json!(["2", "1"]));
}

#[test]
fn a_statement_refuses_a_period_in_another_unit() {
    let gateway = TestGateway::start();
    let time_us = gateway.cluster.lock().chain.header.timestamp.0;
    for time in [time_us / 1_000_000, time_us / 1_000, time_us * 1_000] {
        for name in ["from_us", "to_us"] {
            gateway.call(&format!("/v1/accounts/1/statement?{name}={time}"), None, 400);
        }
    }
}

#[test]
fn an_unfilled_ioc_does_not_hide_a_filled_order_after_the_retention() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 10);
    let order =
        NewOrder { time_in_force: TimeInForce::Ioc, ..gateway.create_order(Side::Buy, 100, 10) };
    (0..2).for_each(|_| gateway.execute_actions(BUYER, [Action::Place(order)]));
    gateway.settle_fills();
    gateway.settle_fills_after(600 * SECOND_US);
    // It waits until the order feeds have every block.
    gateway.get_json("/v1/markets/0/book");
    assert_eq!(gateway.get_json("/v1/accounts/2/orders/2")["order"]["filled_lots"], "10");
}

#[test]
fn a_transaction_whose_key_the_follower_does_not_know_is_relayed() {
    let gateway = TestGateway::start();
    let (recipient, asset, amount) = (AccountId(BUYER), AssetId(0), Amount(1));
    let operation = OwnerOperation::Transfer { recipient, asset, amount };
    let mut transaction = gateway.cluster.lock().chain.create_command(AccountId(SELLER), operation);
    let Transaction::Owner { command, .. } = &mut transaction else { unreachable!() };
    command.account = AccountId(3);
    gateway.cluster.lock().remote_execution_height = Some(BlockHeight(9));
    // Only the current owner key can use the next nonce.
    assert_eq!(
        gateway.relay_value("/v1/transactions", &transaction, 422)["reason"],
        "unauthorized"
    );
    let Transaction::Owner { command, .. } = &mut transaction else { unreachable!() };
    command.nonce += 1;
    assert_eq!(gateway.relay_value("/v1/transactions", &transaction, 200)["height"], "9");
}

/// The parent's nonce pays for a new owner key, so the sub-account's nonce does not show the change.
#[test]
fn a_subaccounts_transaction_with_an_unknown_key_is_relayed_at_its_next_nonce() {
    let gateway = TestGateway::start();
    let mut cluster = gateway.cluster.lock();
    let account = AccountId(cluster.chain.ledger.get_account_count());
    let operation = OwnerOperation::CreateSubaccount { name: "a".into() };
    let creation = cluster.chain.create_command(AccountId(SELLER), operation);
    cluster.commit_block(1, &[creation]);
    let command = OwnerCommand::new(account, 0, OwnerOperation::EnableAutomaticLock);
    let transaction = cluster.chain.genesis.sign_command(command);
    cluster.remote_execution_height = Some(BlockHeight(9));
    drop(cluster);
    gateway.get_json(&format!("/v1/accounts/{account}/statement"));
    assert_eq!(gateway.relay_value("/v1/transactions", &transaction, 200)["height"], "9");
}

#[test]
fn a_fill_that_is_certified_during_a_rebuild_is_listed_after_it() {
    let mut gateway = TestGateway::start();
    gateway.cluster.lock().is_ready = false;
    gateway.cluster.lock().staleness =
        Staleness { is_settlement_stale: true, is_log_stale: true, ..Default::default() };
    gateway.replace_gateway(true);
    gateway.make_trades(1);
    assert_eq!(gateway.call("/v1/fills/0-0-1", None, 503)["code"], "syncing");
    gateway.cluster.lock().staleness.is_log_stale = false;
    gateway.place_order(SELLER, Side::Sell, 100, 1);
    wait_until("the fill is listed", || gateway.send_call("/v1/fills/0-0-1", None).0 == 200);
}

#[test]
fn a_member_that_is_behind_is_not_listed_as_voting() {
    let gateway = TestGateway::start();
    let mut status = gateway.cluster.get_status();
    status.settlement.is_voting = true;
    gateway.cluster.lock().member_status = Some(status);
    gateway.settle_fills_after(45 * SECOND_US);
    wait_until("there is a report", || !gateway.get_json("/v1/members").is_null());
    assert_eq!(gateway.get_json("/v1/members")["validators"][0]["state"], "syncing");
}

#[test]
fn an_account_lists_an_asset_that_only_the_matchers_view_has() {
    let gateway = TestGateway::start();
    let (cluster, account) = (gateway.cluster.lock(), AccountId(SELLER));
    let mut view = cluster.chain.get_account(account);
    let expected = view.balances.remove(0);
    let trading = cluster.engine.get_trading_account(account);
    let position = cluster.engine.get_position();
    let merged = bexley_api::Account::new((BlockHeight(0), &view), (position, trading.as_ref()));
    let balance = &merged.balances[0];
    assert_eq!((balance.asset, balance.locked.0), (expected.asset.0, expected.locked.0));
}

#[test]
fn an_account_is_served_from_the_ledger_while_a_halted_order_log_is_unreadable() {
    let gateway = TestGateway::start();
    let mut expected = gateway.get_json("/v1/accounts/1");
    gateway.cluster.lock().is_log_readable = false;
    assert_eq!(gateway.call("/v1/accounts/1", None, 503)["code"], "syncing");
    gateway.cluster.lock().staleness.is_log_stale = true;
    wait_until("it is served", || gateway.send_call("/v1/accounts/1", None).0 == 200);
    for name in ["log_height", "log_time_us", "log_settlement_height"] {
        expected[name] = "0".into();
    }
    assert_eq!(gateway.get_json("/v1/accounts/1"), expected);
    assert_eq!(gateway.call("/v1/accounts/1?min_log_height=1", None, 503)["code"], "syncing");
}

#[test]
fn a_proof_has_no_number_that_a_double_rounds() {
    let gateway = TestGateway::start();
    let (asset, amount) = (AssetId(0), Amount(1));
    let withdrawal = OwnerOperation::Withdraw { asset, amount, destination: "bank".into() };
    let deadline = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(u64::MAX) };
    let mut cluster = gateway.cluster.lock();
    let transactions = [(SELLER, withdrawal), (BUYER, deadline)]
        .map(|(account, operation)| cluster.chain.create_command(AccountId(account), operation));
    cluster.commit_block(0, &transactions);
    drop(cluster);
    gateway.settle_fills();
    let mut encoded = gateway.get_json("/v1/withdrawals/1/proof");
    assert!(encoded["json"].to_string().contains(r#"{"uint64":"18446744073709551615"}"#));
    bexley_api::unwrap_wide_integers(&mut encoded["json"]);
    let proof: WithdrawalProof = serde_json::from_value(encoded["json"].take()).unwrap();
    assert_eq!(encoded["borsh"], hex::encode(encode_value(&proof)));
}

#[test]
fn an_account_read_does_not_wait_for_matchers_that_are_cut_off_from_the_validators() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().publish_block(0, &[], &[]);
    wait_until("it is served", || {
        gateway.execute_actions(SELLER, [Action::CancelAll { market: None }]);
        gateway.send_call("/v1/accounts/1?min_height=2", None).0 == 200
    });
}

#[test]
fn an_account_read_waits_for_the_matchers_as_soon_as_their_ledger_advances_again() {
    let gateway = TestGateway::start();
    let [block, _] = [(); 2].map(|()| gateway.cluster.lock().publish_block(0, &[], &[]));
    let path = "/v1/accounts/1?min_height=3";
    wait_until("the stall is detected", || gateway.send_call(path, None).0 == 200);
    let start_time = Instant::now();
    gateway.cluster.lock().execute_log_block(0, LogPayload::Settlement(block));
    let (_, body) = gateway.send_call(path, None);
    // If this thread was descheduled for that long, the next stall has been detected.
    let is_stalled_again = start_time.elapsed().as_micros() > MAX_BLOCK_AGE_US.into();
    assert!(body["code"] == "syncing" || is_stalled_again, "{body}");
}

#[test]
fn an_index_that_is_behind_a_current_follower_denies_nothing() {
    let gateway = TestGateway::start();
    commit_withdrawal(&gateway);
    gateway.cluster.lock().is_publishing = false;
    gateway.make_trades(1);
    let (asset, amount) = (AssetId(0), Amount(1));
    let operation = OwnerOperation::Withdraw { asset, amount, destination: "bank".into() };
    let transaction = gateway.cluster.lock().chain.create_command(AccountId(SELLER), operation);
    let digest = transaction.compute_digest();
    let height = gateway.cluster.lock().commit_block(0, &[transaction]).get_header().height;
    let paths = format!(
        "fills/0-0-1 fills/0-0-1/proof receipts/0/0 transactions/{digest} blocks/{height} \
         headers/{height}/proof withdrawals/2 withdrawals/2/proof withdrawals/1"
    );
    // The calls are concurrent, so that they start before the index counts as stalled.
    let read_codes = || {
        thread::scope(|scope| {
            let gateway = &gateway;
            let read_code =
                move |path| gateway.send_call(&format!("/v1/{path}"), None).1["code"].take();
            let calls: Vec<_> =
                paths.split_whitespace().map(|it| scope.spawn(move || read_code(it))).collect();
            calls.into_iter().map(|call| call.join().unwrap()).collect::<Vec<_>>()
        })
    };
    assert_eq!(read_codes(), ["syncing"; 9]);
    gateway.get_json("/v1/withdrawals/1/proof");
    gateway.cluster.lock().is_publishing = true;
    gateway.settle_fills();
    assert_eq!(json!(read_codes()), json!([(); 9].to_vec()));
}

#[test]
fn an_account_that_the_matchers_lack_has_no_open_orders() {
    let gateway = TestGateway::start();
    let mut cluster = gateway.cluster.lock();
    let account = AccountId(cluster.chain.ledger.get_view().account_count);
    let deposit = cluster.chain.create_deposit(account, AssetId(0), Amount(1));
    cluster.publish_block(0, &[deposit], &[]);
    drop(cluster);
    assert_eq!(gateway.get_json(&format!("/v1/accounts/{account}/orders"))["orders"], json!([]));
    gateway.call(&format!("/v1/accounts/{}/orders", account.0 + 1), None, 404);
}
