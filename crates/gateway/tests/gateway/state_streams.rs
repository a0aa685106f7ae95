//! The topics `book_orders`, `balances` and `markets`, from a gateway and through a relay.

use bexley_types::*;
use serde_json::{Value, json};

use crate::{
    harness::{BUYER, SELLER, TestGateway, TestSocket},
    relay::{start_relay, subscribe},
};

/// Runs `test` with a subscription at the gateway, and again with one at a relay.
fn test_topic(topic: &str, test: impl Fn(&TestGateway, &mut TestSocket)) {
    for uses_relay in [false, true] {
        let gateway = TestGateway::start();
        gateway.place_order(SELLER, Side::Sell, 100, 4);
        let relay = uses_relay.then(|| start_relay(&[gateway.get_address()]));
        let address = relay.as_ref().map_or(gateway.get_address(), |it| it.get_address());
        test(&gateway, &mut subscribe(address, topic, None));
    }
}

/// A relay's gateway may repeat a snapshot when the relay subscribes.
fn read_update(socket: &mut TestSocket, kind: &str) -> Value {
    loop {
        let message = socket.read_checked();
        if message["type"] == format!("{kind}_update") {
            return message["data"].clone();
        }
        assert_eq!(message["type"], format!("{kind}_snapshot"));
    }
}

fn compute_term(priority: u64, price_ticks: u64, lots: u64) -> u64 {
    (2 * priority + 1) * (2 * price_ticks + 1) * (2 * lots + 1)
}

#[test]
fn the_order_level_feed_has_each_change_of_a_queue() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 4);
    let mut socket = gateway.subscribe("book_orders:0", None);
    let snapshot = socket.read_typed("book_orders_snapshot")["data"].clone();
    let first: u64 =
        snapshot["asks"][0]["orders"][0]["priority"].as_str().unwrap().parse().unwrap();
    let format_priority = |offset: u64| (first + offset).to_string();
    let order = json!({ "priority": format_priority(0), "account": 1, "client_order_id": "1", "lots": "4" });
    assert_eq!(snapshot["asks"], json!([{ "price_ticks": "100", "orders": [order] }]));
    assert_eq!(snapshot["checksum"], compute_term(first, 100, 4).to_string());

    let (client_order_id, market) = (ClientOrderId(1), MarketId(0));
    let amend = Action::Amend { client_order_id, market, price_ticks: 100, quantity_lots: 9 };
    gateway
        .execute_actions(SELLER, [Action::Place(gateway.create_order(Side::Sell, 100, 5)), amend]);
    let describe_add = |offset, id: &str, lots: &str| {
        json!({
            "type": "add", "side": "sell", "price_ticks": "100", "priority": format_priority(offset),
            "account": 1, "client_order_id": id, "lots": lots,
        })
    };
    let describe_removal =
        |offset| json!({ "type": "remove", "priority": format_priority(offset) });
    assert_eq!(
        read_update(&mut socket, "book_orders")["changes"],
        json!([describe_add(1, "2", "5"), describe_removal(0), describe_add(2, "1", "9")])
    );

    gateway.place_order(BUYER, Side::Buy, 100, 7);
    let update = read_update(&mut socket, "book_orders");
    let reduction = json!({ "type": "reduce", "priority": format_priority(2), "lots": "7" });
    assert_eq!(update["changes"], json!([describe_removal(1), reduction]));
    assert_eq!(update["checksum"], compute_term(first + 2, 100, 7).to_string());
}

#[test]
fn the_order_level_feed_reaches_each_new_checksum() {
    test_topic("book_orders:0", |gateway, socket| {
        let first_checksum = socket.read_typed("book_orders_snapshot")["data"]["checksum"].clone();
        assert_ne!(first_checksum, "0");
        gateway.place_order(BUYER, Side::Buy, 100, 4);
        while socket.read_checked()["data"]["checksum"] != "0" {}
    });
}

#[test]
fn a_missed_block_gives_a_new_snapshot_of_the_orders() {
    let gateway = TestGateway::start();
    let mut socket = gateway.subscribe("book_orders:0", None);
    assert_eq!(socket.read_typed("book_orders_snapshot")["data"]["asks"], json!([]));
    // The feed's first block also causes a snapshot, which precedes this order's message or is that.
    gateway.place_order(BUYER, Side::Buy, 90, 1);
    while !socket.read_checked().to_string().contains(r#""90""#) {}
    gateway.cluster.lock().is_publishing = false;
    gateway.place_order(SELLER, Side::Sell, 100, 4);
    gateway.cluster.lock().is_publishing = true;
    gateway.settle_fills();
    let snapshot = socket.read_typed("book_orders_snapshot");
    assert_eq!(snapshot["data"]["asks"][0]["orders"][0]["lots"], "4");
}

/// `expected` is the seller's `available`, `locked`, `reserved` and `pending` of the base asset.
fn wait_for_base_balance(socket: &mut TestSocket, expected: [u64; 4]) {
    let expected = expected.map(|atoms| json!(atoms.to_string()));
    loop {
        let message = socket.read_typed("balances_snapshot");
        let balances = message["data"]["balances"].as_array().unwrap();
        let balance = balances.iter().find(|balance| balance["asset"] == 1).unwrap();
        if ["available", "locked", "reserved", "pending"].map(|it| balance[it].clone()) == expected
        {
            return;
        }
    }
}

#[test]
fn balances_follow_orders_fills_unlocks_payments_and_the_end_of_the_lock() {
    const FUNDS: u64 = 1_000_000_000;
    test_topic("balances:1", |gateway, socket| {
        wait_for_base_balance(socket, [FUNDS, FUNDS, 4_000, 0]);
        gateway.place_order(BUYER, Side::Buy, 100, 4);
        wait_for_base_balance(socket, [FUNDS, FUNDS, 0, 4_000]);
        gateway.settle_fills();
        wait_for_base_balance(socket, [FUNDS, FUNDS - 4_000, 0, 0]);

        let (asset, amount) = (AssetId(1), Amount(7));
        gateway.execute_actions(SELLER, [Action::Unlock { asset, amount }]);
        wait_for_base_balance(socket, [FUNDS, FUNDS - 4_000, 0, 7]);
        gateway.settle_fills();
        wait_for_base_balance(socket, [FUNDS + 7, FUNDS - 4_007, 0, 0]);

        let transfer = OwnerOperation::Transfer { recipient: AccountId(SELLER), asset, amount };
        let transfer = gateway.cluster.lock().chain.create_command(AccountId(BUYER), transfer);
        gateway.cluster.lock().commit_block(0, &[transfer]);
        wait_for_base_balance(socket, [FUNDS + 14, FUNDS - 4_007, 0, 0]);

        gateway.settle_fills_after(2 * 86_400 * SECOND_US);
        wait_for_base_balance(socket, [2 * FUNDS - 3_993, 0, 0, 0]);
    });
}

#[test]
fn the_balances_of_an_unknown_account_are_not_found() {
    let gateway = TestGateway::start();
    assert_eq!(gateway.call("/v1/stream/page?topic=balances:99", None, 404)["code"], "not_found");
}

#[test]
fn the_markets_topic_announces_a_halt() {
    test_topic("markets", |gateway, socket| {
        let describe_market = |market, status| json!({ "market": market, "status": status });
        let markets = socket.read_typed("markets_snapshot")["data"]["markets"].clone();
        assert_eq!(markets, json!([describe_market(0, "open"), describe_market(1, "open")]));
        let halt = GovernanceOperation::SetMarketStatus {
            market: MarketId(1),
            status: MarketStatus::Halted,
        };
        let halt = gateway.cluster.lock().chain.create_proposal(halt);
        gateway.cluster.lock().commit_block(0, &[halt]);
        loop {
            let markets = socket.read_checked()["data"]["markets"].clone();
            if markets.as_array().unwrap().last() == Some(&describe_market(1, "halted")) {
                break;
            }
        }
    });
}

#[test]
fn a_fill_states_the_fees_that_the_ledger_takes() {
    let mut gateway = TestGateway::start();
    let mut socket = gateway.subscribe("fills:1", None);
    gateway.place_order(SELLER, Side::Sell, 7_001, 3);
    gateway.place_order(BUYER, Side::Buy, 7_001, 3);
    gateway.settle_fills();
    let streamed = socket.read_typed("fill")["data"].clone();
    gateway.restart_gateway(false);
    // The maker receives 21,003 quote atoms at 0.1%, and the taker 3,000 base atoms at 0.2%.
    let stored = gateway.get_json(&format!("/v1/fills/{}", streamed["id"].as_str().unwrap()));
    for fill in [streamed, stored] {
        let names = ["maker_fee", "maker_fee_asset", "taker_fee", "taker_fee_asset"];
        assert_eq!(json!(names.map(|name| &fill[name])), json!(["22", 0, "6", 1]));
    }
    let seller = gateway.get_json("/v1/accounts/1");
    assert_eq!(seller["balances"][0]["locked"], (1_000_000_000 + 21_003 - 22).to_string());
}
