//! Pages, proofs and the rebuilding of the index.

use bexley_client::Verifier;
use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

/// Follows `next_cursor` from `first_query`, and returns the fills in the order of the pages.
fn collect_pages(
    gateway: &TestGateway,
    path: &str,
    first_query: &str,
    parameter: &str,
) -> Vec<Value> {
    let (mut fills, mut query) = (Vec::new(), first_query.to_owned());
    loop {
        let page = gateway.get_json(&format!("{path}?limit=1{query}"));
        fills.extend_from_slice(page["fills"].as_array().unwrap());
        let Some(cursor) = page["next_cursor"].as_str() else { return fills };
        query = format!("&{parameter}={cursor}");
    }
}

#[test]
fn four_fills_with_one_timestamp_each_come_back_once_in_pages_of_one() {
    let gateway = TestGateway::start();
    gateway.make_trades(4);
    gateway.settle_fills();
    for path in ["/v1/markets/0/trades", "/v1/accounts/1/fills", "/v1/accounts/2/markets/0/fills"] {
        let forward = collect_pages(&gateway, path, "&after=start", "after").into();
        assert_eq!(list_fields(&forward, "id"), list_fill_ids(1..=4));
        assert!(list_fields(&forward, "time_us").windows(2).all(|pair| pair[0] == pair[1]));
        let backward = collect_pages(&gateway, path, "", "before").into();
        assert_eq!(list_fields(&backward, "id"), list_fill_ids((1..=4).rev()));
    }
}

#[test]
fn an_accounts_fills_interleave_markets_in_match_order() {
    let gateway = TestGateway::start();
    for market in [1, 0, 1].map(MarketId) {
        for (account, side) in [(SELLER, Side::Sell), (BUYER, Side::Buy)] {
            let order = NewOrder { market, ..gateway.create_order(side, 100, 1) };
            gateway.execute_actions(account, [Action::Place(order)]);
        }
    }
    gateway.settle_fills();
    let list_ids = |path| list_fields(&gateway.get_json(path)["fills"], "id");
    assert_eq!(list_ids("/v1/accounts/1/fills"), ["0-1-1", "0-0-1", "0-1-2"]);
    assert_eq!(list_ids("/v1/accounts/1/fills?after=0-0-1"), ["0-1-2"]);
    assert_eq!(list_ids("/v1/accounts/1/markets/1/fills"), ["0-1-1", "0-1-2"]);
    assert!(list_ids("/v1/accounts/3/fills").is_empty());
}

#[test]
fn a_fill_proof_verifies_in_both_encodings_after_its_block_is_pruned() {
    let gateway = TestGateway::start();
    gateway.make_trades(2);
    gateway.make_trades(3);
    gateway.settle_fills();
    gateway.cluster.lock().first_local_height = BlockHeight(u64::MAX);
    let genesis = gateway.cluster.lock().chain.genesis.clone();
    let verifier = Verifier::with_crypto(&genesis.header, genesis.crypto).unwrap();
    for fill_sequence in 1..=5 {
        let mut body = gateway.get_json(&format!("/v1/fills/0-0-{fill_sequence}/proof"));
        let proof: FillProof = serde_json::from_value(body["json"].take()).unwrap();
        assert_eq!(body["borsh"], hex::encode(encode_value(&proof)));
        let fill = verifier.verify_fill_proof(&proof).unwrap();
        assert_eq!(
            (fill.fill_id.fill_sequence, fill.outcome),
            (fill_sequence, ReceiptOutcome::Settled)
        );
    }
    let [first, last] =
        [0, 1].map(|sequence| gateway.get_json(&format!("/v1/receipts/0/{sequence}")));
    assert_eq!(first["certified_batch_digest"], last["batch_digest"]);
    assert_eq!(first["certificate"]["signers"].as_array().unwrap().len(), 3);
}

#[test]
fn the_index_is_the_same_after_a_restart_missed_blocks_and_a_rebuild() {
    let mut gateway = TestGateway::start();
    for round in 1..=6 {
        gateway.cluster.lock().is_publishing = round % 3 != 2;
        gateway.make_trades(round);
        gateway.cluster.lock().commit_block(2 * SECOND_US, &[]);
    }
    gateway.settle_fills_after(2 * 3_600 * SECOND_US);
    let read_history = |gateway: &TestGateway| {
        wait_until("the candles are closed", || {
            gateway.settle_fills();
            let status = gateway.get_json("/v1/status");
            status["candles_closed_before_us"] == status["settlement_time_us"]
        });
        let paths = "markets/0/trades accounts/2/fills blocks?before=8 receipts/0/1 \
                     markets/0/candles?interval_s=1&limit=1000 markets/0/candles?interval_s=3600";
        let mut bodies: Vec<_> =
            paths.split_whitespace().map(|path| gateway.get_json(&format!("/v1/{path}"))).collect();
        // Each read follows further blocks, of which a fill page states the height.
        for page in &mut bodies[..2] {
            assert!(page["indexed_height"].take().is_string());
        }
        bodies.push(gateway.get_json("/v1/status")["fill_count"].take());
        bodies
    };
    let expected = read_history(&gateway);
    assert_eq!(list_fields(&expected[0]["fills"], "id"), list_fill_ids(1..=21));
    assert_eq!(list_fields(&expected[4], "volume_lots"), ["1", "2", "3", "4", "5", "6"]);
    gateway.cluster.lock().first_local_height = BlockHeight(5);
    for deletes_index in [false, true] {
        gateway.restart_gateway(deletes_index);
        assert_eq!(read_history(&gateway), expected);
    }
}

#[test]
fn balances_show_reserved_and_pending_funds_until_settlement() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 5);
    gateway.place_order(BUYER, Side::Buy, 100, 2);
    let assert_balance = |locked: &str, pending: &str| {
        let expected = json!({
            "asset": 1, "available": "1000000000", "locked": locked, "reserved": "3000", "pending": pending,
        });
        assert_eq!(gateway.get_json("/v1/accounts/1")["balances"][1], expected);
    };
    assert_balance("1000000000", "2000");
    gateway.settle_fills();
    assert_balance("999998000", "0");
    let ticker = gateway.get_json("/v1/markets/0/ticker");
    assert_eq!(
        (&ticker["best_ask"], &ticker["day"]["turnover_tick_lots"]),
        (&json!(["100", "3"]), &json!("200"))
    );
}

#[test]
fn an_unlock_has_a_receipt() {
    let gateway = TestGateway::start();
    gateway.execute_actions(SELLER, [Action::Unlock { asset: AssetId(1), amount: Amount(7) }]);
    gateway.settle_fills();
    let receipt = gateway.get_json("/v1/receipts/65535/0");
    assert_eq!(receipt["unlock"], json!({ "account": 1, "asset": 1, "amount": "7" }));
}

#[test]
fn a_pruned_fill_is_an_error_and_start_is_the_oldest_retained_fill() {
    let gateway = TestGateway::start_with(|_, settings| settings.fill_retention_hours = 1);
    gateway.make_trades(2);
    gateway.settle_fills();
    gateway.skip_time(2 * 3_600 * SECOND_US);
    gateway.make_trades(1);
    gateway.settle_fills();
    for path in ["/v1/fills/0-0-2", "/v1/accounts/1/fills?after=0-0-1"] {
        assert_eq!(gateway.call(path, None, 410)["code"], "fill_pruned");
    }
    for path in ["/v1/markets/0/trades?after=start", "/v1/accounts/1/fills"] {
        assert_eq!(list_fields(&gateway.get_json(path)["fills"], "id"), ["0-0-3"]);
    }
    assert_eq!(gateway.get_json("/v1/status")["first_fill_height"], "3");
}

#[test]
fn the_current_cursor_of_a_fill_topic_neither_repeats_nor_skips_a_fill() {
    for topic in ["fills:1", "trades:0"] {
        let gateway = TestGateway::start_with(|_, settings| settings.fill_retention_hours = 1);
        let path = format!("/v1/stream/page?topic={topic}");
        let create_path = || {
            gateway.settle_fills();
            format!("{path}&after={}", gateway.get_json(&path)["cursor"].as_str().unwrap())
        };
        let list_ids = |path: &str| list_fields(&gateway.get_json(path)["messages"], "cursor");
        let before_any_fill = create_path();
        gateway.make_trades(1);
        let after_first_fill = create_path();
        gateway.make_trades(1);
        gateway.settle_fills();
        assert_eq!(list_ids(&before_any_fill), ["0-0-1", "0-0-2"]);
        assert_eq!(list_ids(&after_first_fill), ["0-0-2"]);

        gateway.skip_time(2 * 3_600 * SECOND_US);
        let after_pruning = create_path();
        gateway.make_trades(1);
        gateway.settle_fills();
        assert_eq!(gateway.call(&before_any_fill, None, 410)["code"], "fill_pruned");
        assert_eq!(list_ids(&after_pruning), ["0-0-3"]);
        assert_eq!(gateway.call(&format!("{after_pruning}0"), None, 400)["code"], "unknown_cursor");
    }
}

#[test]
fn a_final_receipt_whose_key_the_index_lacks_is_pruned_and_the_next_is_not_found() {
    let mut gateway = TestGateway::start_with(|_, settings| settings.fill_retention_hours = 1);
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.get_json("/v1/receipts/0/0");
    gateway.skip_time(2 * 3_600 * SECOND_US);
    // The next block gets a checkpoint, so the restart does not index the receipt again.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gateway.settle_fills();
    gateway.restart_gateway(false);
    for (receipt, status, code) in
        [("0/0", 410, "fill_pruned"), ("0/1", 404, "not_found"), ("9/0", 404, "not_found")]
    {
        assert_eq!(gateway.call(&format!("/v1/receipts/{receipt}"), None, status)["code"], code);
    }
}

#[test]
fn a_partly_rebuilt_index_answers_syncing() {
    let mut gateway = TestGateway::start();
    for _ in 0..3 {
        gateway.make_trades(1);
        gateway.settle_fills();
    }
    gateway.cluster.lock().first_local_height = BlockHeight(u64::MAX);
    gateway.cluster.lock().archive_end_height = BlockHeight(4);
    gateway.replace_gateway(true);
    gateway.cluster.lock().commit_block(0, &[]);
    wait_until("block 3 is indexed", || gateway.get_json("/v1/status")["indexed_height"] == "3");
    assert_eq!(gateway.get_json("/v1/status")["is_ready"], false);
    for path in ["/v1/fills/0-0-3", "/v1/accounts/1/fills"] {
        assert_eq!(gateway.call(path, None, 503)["code"], "syncing");
    }
}
