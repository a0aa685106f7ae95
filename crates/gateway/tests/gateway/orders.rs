//! The order history, and the lookups of orders, sessions and requests.

use std::{fs, num::NonZeroU64};

use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::{BUYER, SELLER, TestGateway, list_fields, wait_until};

/// Longer than the follower retains a closed order.
const FORGET_US: u64 = 120 * SECOND_US;

fn read_history(gateway: &TestGateway, account: u32, query: &str) -> Value {
    gateway.get_json(&format!("/v1/accounts/{account}/order-history?{query}"))
}

/// Returns `CLIENT_ORDER_ID STATUS CLOSE_REASON FILLED_LOTS` for each order.
fn describe_orders(page: &Value) -> Vec<String> {
    let describe_order = |order: &Value| {
        let names = ["client_order_id", "status", "close_reason", "filled_lots"];
        names.map(|name| order[name].to_string()).join(" ").replace('"', "")
    };
    page["orders"].as_array().unwrap().iter().map(describe_order).collect()
}

fn read_all_pages(gateway: &TestGateway, parameter: &str, first_query: &str) -> Vec<Vec<String>> {
    let (mut pages, mut query) = (Vec::new(), first_query.to_owned());
    loop {
        let page = read_history(gateway, SELLER, &format!("limit=2&{query}"));
        pages.push(list_fields(&page["orders"], "client_order_id"));
        let Some(cursor) = page["next_cursor"].as_str() else { return pages };
        query = format!("{parameter}={cursor}");
    }
}

fn create_cancel(id: u64) -> Action {
    Action::Cancel { client_order_id: ClientOrderId(id), market: MarketId(0) }
}

fn create_ioc(gateway: &TestGateway, id: u64) -> Action {
    let (client_order_id, time_in_force) = (ClientOrderId(id), TimeInForce::Ioc);
    let order = gateway.create_order(Side::Buy, 100, 10);
    Action::Place(NewOrder { client_order_id, time_in_force, ..order })
}

fn execute_rejected(gateway: &TestGateway, account: u32, order: NewOrder) {
    let mut cluster = gateway.cluster.lock();
    let request = cluster.create_request(account, vec![Action::Place(order)]);
    assert!(cluster.execute_request(request).unwrap().results[0].is_err());
}

fn miss_blocks(gateway: &TestGateway, execute_blocks: impl FnOnce()) {
    gateway.cluster.lock().is_publishing = false;
    execute_blocks();
    gateway.cluster.lock().is_publishing = true;
    gateway.settle_fills();
}

fn wait_for_orders(gateway: &TestGateway, account: u32, expected: &[&str]) -> Value {
    wait_until("every open order is checked", || {
        gateway.settle_fills();
        let page = read_history(gateway, account, "");
        let orders = describe_orders(&page);
        orders.len() >= expected.len() && !orders.iter().any(|order| order.contains("null null"))
    });
    let page = read_history(gateway, account, "");
    assert_eq!(describe_orders(&page), expected);
    page
}

#[test]
fn the_history_has_each_orders_outcome_after_a_restart() {
    let mut gateway = TestGateway::start();
    for price_ticks in [100, 101, 105, 106] {
        gateway.place_order(SELLER, Side::Sell, price_ticks, 4);
    }
    gateway.place_order(BUYER, Side::Buy, 101, 6);
    gateway.execute_actions(SELLER, [create_cancel(2)]);
    let repeat = gateway.create_order(Side::Sell, 110, 1);
    execute_rejected(&gateway, SELLER, NewOrder { client_order_id: ClientOrderId(4), ..repeat });
    gateway.place_order(SELLER, Side::Buy, 105, 1);
    let page = read_history(&gateway, SELLER, "");
    let expected = [
        "1 filled filled 4",
        "2 cancelled user_cancel 2",
        "3 cancelled self_trade 0",
        "4 resting null 0",
        "4 rejected rejected 0",
        "7 resting null 0",
    ];
    assert_eq!(describe_orders(&page), expected);
    assert_eq!((&page["orders"][4]["is_repeat"], &page["gaps"]), (&json!(true), &json!([])));
    let get_quote = |order: &Value| order["filled_quote"].as_str().unwrap().parse::<u64>().unwrap();
    let [first, second] = [0, 1].map(|index| get_quote(&page["orders"][index]));
    assert!(first > 0 && first * 202 == second * 400);
    assert_eq!(get_quote(&read_history(&gateway, BUYER, "")["orders"][0]), first + second);

    gateway.restart_gateway(false);
    let restarted = read_history(&gateway, SELLER, "");
    assert_eq!((&restarted["orders"], &restarted["gaps"]), (&page["orders"], &json!([])));
    assert_eq!(
        describe_orders(&read_history(&gateway, SELLER, "client_order_id=4")),
        expected[3..5]
    );
    gateway.call("/v1/accounts/99999/order-history", None, 404);
    for query in ["after=7", "after=start&before=1-0", "updated_after=0&after=start", "limit=0"] {
        gateway.call(&format!("/v1/accounts/1/order-history?{query}"), None, 400);
    }
}

#[test]
fn pages_list_each_order_once_in_each_direction() {
    let gateway = TestGateway::start();
    (0..5).for_each(|_| gateway.place_order(SELLER, Side::Sell, 100, 1));
    // The cancels are then in another batch than the orders.
    read_history(&gateway, SELLER, "");
    [4, 1].into_iter().for_each(|id| gateway.execute_actions(SELLER, [create_cancel(id)]));
    let read_pages = |parameter, query| read_all_pages(&gateway, parameter, query);
    assert_eq!(read_pages("after", "after=start"), [&["1", "2"][..], &["3", "4"], &["5"]]);
    assert_eq!(read_pages("before", ""), [&["4", "5"][..], &["2", "3"], &["1"]]);
    let changed = read_pages("updated_after", "updated_after=0");
    assert_eq!(changed, [&["2", "3"][..], &["5", "4"], &["1"]]);
}

#[test]
fn a_filled_order_stays_filled_after_a_restart_and_an_unfilled_repeat() {
    let mut gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 10);
    gateway.execute_actions(BUYER, [create_ioc(&gateway, 42)]);
    read_history(&gateway, BUYER, "");
    gateway.restart_gateway(false);
    let check_lookup = |gateway: &TestGateway| {
        let lookup = gateway.get_json("/v1/accounts/2/orders/42");
        assert_eq!(lookup["order"]["filled_lots"], "10", "{lookup}");
    };
    gateway.skip_time(FORGET_US);
    check_lookup(&gateway);
    gateway.execute_actions(BUYER, [create_ioc(&gateway, 42)]);
    check_lookup(&gateway);
    gateway.skip_time(FORGET_US);
    check_lookup(&gateway);
    let absent = gateway.get_json("/v1/accounts/2/orders/43");
    assert_eq!((&absent["order"], &absent["absent_after_us"]), (&Value::Null, &json!("0")));
}

#[test]
fn a_gap_is_reported_and_its_changes_are_recovered_or_unknown() {
    let gateway = TestGateway::start();
    for price_ticks in [100, 101, 102, 103, 104] {
        gateway.place_order(SELLER, Side::Sell, price_ticks, 4);
    }
    miss_blocks(&gateway, || {
        gateway.execute_actions(SELLER, [create_cancel(5)]);
        gateway.cluster.lock().commit_block(FORGET_US, &[]);
        gateway.cluster.lock().commit_block(0, &[]);
        gateway.place_order(BUYER, Side::Buy, 101, 5);
        // Another order takes the ID of the fourth.
        let order = gateway.create_order(Side::Buy, 90, 3);
        let order = NewOrder { client_order_id: ClientOrderId(4), ..order };
        gateway.execute_actions(SELLER, [create_cancel(4), Action::Place(order)]);
    });
    let mut expected = vec![
        "1 null unknown 0",
        "2 resting null 1",
        "3 resting null 0",
        "4 null unknown 0",
        "5 null unknown 0",
        "4 resting null 0",
    ];
    let page = wait_for_orders(&gateway, SELLER, &expected);
    let quotes = [0, 1, 2].map(|index| page["orders"][index]["filled_quote"].clone());
    assert_eq!(quotes, [Value::Null, Value::Null, json!("0")]);
    let [gap] = &page["gaps"].as_array().unwrap()[..] else { panic!("{page}") };

    gateway.execute_actions(SELLER, [create_cancel(4)]);
    expected[5] = "4 cancelled user_cancel 0";
    assert!(wait_for_orders(&gateway, SELLER, &expected)["orders"][5]["created_us"].is_null());
    gateway.skip_time(FORGET_US);
    let lookup = gateway.get_json("/v1/accounts/1/orders/5");
    assert_eq!((&lookup["order"], &lookup["absent_after_us"]), (&Value::Null, &gap["to_us"]));
}

#[test]
fn a_forced_closure_closes_the_open_orders() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 4);
    gateway.cluster.lock().force_rotation();
    wait_for_orders(&gateway, SELLER, &["1 null forced_closure 0"]);
    let lookup = gateway.get_json("/v1/accounts/1/orders/1");
    let gap = &read_history(&gateway, SELLER, "")["gaps"][0];
    assert_eq!((&lookup["order"], &lookup["absent_after_us"]), (&Value::Null, &gap["to_us"]));
}

fn create_ask(gateway: &TestGateway, id: u64, price_ticks: u64, lots: u64) -> NewOrder {
    let order = gateway.create_order(Side::Sell, price_ticks, lots);
    NewOrder { client_order_id: ClientOrderId(id), ..order }
}

fn place_ask_in_session(gateway: &TestGateway, id: u64, price_ticks: u64, session_id: u64) {
    let order = Action::Place(create_ask(gateway, id, price_ticks, 4));
    let mut cluster = gateway.cluster.lock();
    let mut signed = cluster.create_request(SELLER, vec![order]);
    let (session_id, sequence) = (SessionId(session_id), signed.request.expires_at.0 - SECOND_US);
    let header = SessionHeader { session_id, sequence, floor: 0, requires_switch: false };
    signed.request.set_session(header);
    assert!(cluster.execute_request(signed).unwrap().results[0].is_ok());
}

#[test]
fn an_order_keeps_its_identity_across_a_gap_only_if_the_engine_proves_it() {
    let gateway = TestGateway::start();
    let place_ask = |id, price_ticks| {
        gateway.execute_actions(SELLER, [Action::Place(create_ask(&gateway, id, price_ticks, 4))]);
    };
    [1, 2].into_iter().for_each(|id| place_ask_in_session(&gateway, id, 100, 7));
    [3, 4].into_iter().for_each(|id| place_ask(id, 100));
    place_ask_in_session(&gateway, 5, 105, 7);
    read_history(&gateway, SELLER, "");
    miss_blocks(&gateway, || {
        gateway.place_order(BUYER, Side::Buy, 100, 16);
        [1, 2].into_iter().for_each(|id| place_ask_in_session(&gateway, id, 100, 8));
        [3, 4].into_iter().for_each(|id| place_ask(id, 100));
        gateway.execute_actions(SELLER, [create_cancel(2)]);
        // The first block after the gap has an event of the fourth order, before any lookup.
        gateway.cluster.lock().is_publishing = true;
        gateway.execute_actions(SELLER, [create_cancel(4)]);
    });
    let expected = [
        "1 null unknown 0",
        "2 null unknown 0",
        "3 null unknown 0",
        "4 null unknown 0",
        "5 resting null 0",
        "1 resting null 0",
        "3 resting null 0",
        "4 cancelled user_cancel 0",
    ];
    let page = wait_for_orders(&gateway, SELLER, &expected);
    let has_origin = [4, 7].map(|index| !page["orders"][index]["created_us"].is_null());
    assert_eq!(has_origin, [true, false]);
    let (gap, order_id) = (&page["gaps"][0], page["orders"][7]["order_id"].as_str().unwrap());
    assert_eq!(
        order_id,
        format!("{}-0", gap["to_sequence"].as_str().unwrap().parse::<u64>().unwrap() - 1)
    );
}

#[test]
fn a_lookup_returns_no_order_that_one_in_a_gap_may_have_replaced() {
    let gateway = TestGateway::start();
    let create_place = |id| Action::Place(create_ask(&gateway, id, 100, 4));
    gateway.execute_actions(SELLER, [create_place(1), create_cancel(1)]);
    read_history(&gateway, SELLER, "");
    miss_blocks(&gateway, || {
        gateway.execute_actions(SELLER, [create_place(1), create_place(2)]);
        gateway.place_order(BUYER, Side::Buy, 100, 8);
    });
    execute_rejected(&gateway, SELLER, create_ask(&gateway, 2, 100, u64::MAX));
    gateway.skip_time(FORGET_US);
    let gap = &read_history(&gateway, SELLER, "")["gaps"][0];
    let parse_time = |value: &Value| value.as_str().unwrap().parse::<u64>().unwrap();
    for id in [1, 2] {
        let lookup = gateway.get_json(&format!("/v1/accounts/1/orders/{id}"));
        assert!(lookup["order"].is_null(), "{lookup}");
        assert!(parse_time(&lookup["absent_after_us"]) >= parse_time(&gap["to_us"]), "{lookup}");
    }
}

#[test]
fn an_order_from_a_gap_precedes_its_replacement_in_one_block() {
    let gateway = TestGateway::start();
    let create_place = |price_ticks| Action::Place(create_ask(&gateway, 1, price_ticks, 4));
    miss_blocks(&gateway, || gateway.execute_actions(SELLER, [create_place(100)]));
    gateway.execute_actions(SELLER, [create_cancel(1), create_place(101)]);
    for query in ["", "updated_after=0&skip_gaps=true"] {
        let orders = describe_orders(&read_history(&gateway, SELLER, query));
        assert_eq!(orders, ["1 cancelled user_cancel 0", "1 resting null 0"]);
    }
}

/// The seller's ID 1 is reused within one receipt batch, and its second order has fills of both kinds.
#[test]
fn a_forced_closure_removes_void_fills_from_the_history() {
    let mut gateway = TestGateway::start();
    let place_ask = |id, price_ticks, lots| {
        gateway
            .execute_actions(SELLER, [Action::Place(create_ask(&gateway, id, price_ticks, lots))]);
    };
    let buy_lots = |lots| gateway.place_order(BUYER, Side::Buy, 200, lots);
    place_ask(1, 100, 2);
    buy_lots(2);
    place_ask(1, 100, 10);
    buy_lots(1);
    buy_lots(2);
    gateway.settle_fills();
    place_ask(2, 101, 1);
    place_ask(3, 102, 5);
    buy_lots(9);
    read_history(&gateway, SELLER, "");
    gateway.cluster.lock().force_rotation();
    for _ in 0..2 {
        let closed =
            ["1 null forced_closure 3", "2 null forced_closure 0", "3 null forced_closure 0"];
        let page =
            wait_for_orders(&gateway, SELLER, &[&["1 filled filled 2"], &closed[..]].concat());
        let quotes = list_fields(&page["orders"], "filled_quote");
        let lot_quote = quotes[0].parse::<u64>().unwrap() / 2;
        assert_eq!(quotes[1..], [3 * lot_quote, 0, 0].map(|atoms| atoms.to_string()));
        let page = read_history(&gateway, BUYER, "updated_after=0&skip_gaps=true");
        assert_eq!(list_fields(&page["orders"], "filled_lots"), ["2", "1", "2", "0"]);
        gateway.restart_gateway(false);
    }
}

/// Each order fills 4 of its 10 lots in a gap. The last one has fills from before the gap too.
#[test]
fn a_forced_closure_keeps_the_final_fills_of_a_gap() {
    for (is_placed_in_gap, final_lots, void_lots, expected) in [
        (true, 6, 0, "1 filled filled 10"),
        (true, 0, 0, "1 null forced_closure 4"),
        (true, 0, 6, "1 null forced_closure 4"),
        (true, 1, 2, "1 null forced_closure 5"),
        (false, 1, 2, "1 null forced_closure 5"),
    ] {
        let mut gateway = TestGateway::start();
        let buy_lots = |lots| (0..lots).for_each(|_| gateway.place_order(BUYER, Side::Buy, 100, 1));
        let place_ask = || {
            gateway.execute_actions(SELLER, [Action::Place(create_ask(&gateway, 1, 100, 10))]);
            buy_lots(1);
        };
        if !is_placed_in_gap {
            place_ask();
        }
        miss_blocks(&gateway, || {
            if is_placed_in_gap {
                place_ask();
            }
            buy_lots(3);
        });
        wait_for_orders(&gateway, SELLER, &["1 resting null 4"]);
        buy_lots(final_lots);
        gateway.skip_time(SECOND_US);
        gateway.settle_fills();
        buy_lots(void_lots);
        read_history(&gateway, SELLER, "");
        gateway.cluster.lock().force_rotation();
        wait_for_orders(&gateway, SELLER, &[expected]);
        gateway.restart_gateway(false);
        wait_for_orders(&gateway, SELLER, &[expected]);
    }
}

/// A known issue: the index does not show which order with a `client_order_id` had a fill.
#[test]
#[should_panic(expected = "1 null forced_closure 0")]
fn a_forced_closure_keeps_the_final_fills_of_a_gap_that_also_has_void_ones() {
    let gateway = TestGateway::start();
    miss_blocks(&gateway, || {
        gateway.place_order(SELLER, Side::Sell, 100, 10);
        gateway.place_order(BUYER, Side::Buy, 100, 4);
        gateway.cluster.lock().commit_block(0, &[]);
        gateway.place_order(BUYER, Side::Buy, 100, 2);
        gateway.cluster.lock().is_publishing = true;
        wait_until("the order is listed", || {
            gateway.execute_actions(BUYER, [Action::CancelAll { market: None }]);
            describe_orders(&read_history(&gateway, SELLER, "")) == ["1 resting null 6"]
        });
        gateway.cluster.lock().force_rotation();
    });
    wait_for_orders(&gateway, SELLER, &["1 null forced_closure 4"]);
}

#[test]
fn a_new_history_lists_the_orders_that_rest_at_its_start() {
    let mut gateway = TestGateway::start();
    place_ask_in_session(&gateway, 1, 100, 7);
    gateway.place_order(BUYER, Side::Buy, 100, 1);
    let original = read_history(&gateway, SELLER, "");
    gateway.restart_gateway(true);
    for _ in 0..2 {
        let page = wait_for_orders(&gateway, SELLER, &["1 resting null 1"]);
        for name in ["order_id", "session_id"] {
            assert_eq!(page["orders"][0][name], original["orders"][0][name]);
        }
        gateway.restart_gateway(false);
    }
}

#[test]
fn a_cursor_does_not_pass_a_gap_unnoticed() {
    let gateway = TestGateway::start();
    gateway.execute_actions(SELLER, [Action::Place(create_ask(&gateway, 1, 100, 4))]);
    let get_cursor = || read_history(&gateway, SELLER, "")["sequence"].as_str().unwrap().to_owned();
    let path = format!("/v1/accounts/1/order-history?updated_after={}", get_cursor());
    gateway.get_json(&path);
    miss_blocks(&gateway, || gateway.execute_actions(SELLER, [create_cancel(1)]));
    assert_eq!(gateway.call(&path, None, 410)["code"], "history_gap");
    read_history(&gateway, SELLER, &format!("updated_after={}", get_cursor()));
}

#[test]
fn a_backward_page_from_a_later_block_is_refused() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 4);
    let error = gateway.call("/v1/accounts/1/order-history?before=1000-0", None, 400);
    assert_eq!(error["code"], "unknown_cursor");
}

#[test]
fn the_size_limit_deletes_the_oldest_closed_orders_and_no_open_one() {
    let mut gateway = TestGateway::start_with(|_, settings| {
        settings.max_order_history_bytes = NonZeroU64::new(4_000).unwrap();
    });
    gateway.place_order(SELLER, Side::Sell, 200, 4);
    for _ in 0..12 {
        gateway.make_trades(10);
        read_history(&gateway, SELLER, "");
    }
    gateway.restart_gateway(false);
    let page = read_history(&gateway, SELLER, "limit=1000");
    let (orders, gaps) = (describe_orders(&page), page["gaps"].as_array().unwrap());
    assert_eq!((orders[0].as_str(), gaps.len()), ("1 resting null 0", 1));
    let parse_height = |value: &Value| value.as_str().unwrap().parse::<u64>().unwrap();
    let missed_height = parse_height(&gaps[0]["to_sequence"]);
    // Every trade has two blocks, after those of the start and of the first order.
    let retained_count = (2 + 2 * 12 - missed_height).div_ceil(2) as usize;
    assert!((3..=8).contains(&retained_count), "{page}");
    assert_eq!(orders.len(), 1 + 10 * retained_count);
}

#[test]
fn a_damaged_history_restarts_with_a_gap() {
    let mut gateway = TestGateway::start();
    gateway.make_trades(1);
    gateway.restart_gateway(false);
    let directory = gateway.stop_gateway().join("order-history-v1");
    fs::write(directory.join("open-orders"), "damaged").unwrap();
    gateway.restart_gateway(false);
    let page = read_history(&gateway, SELLER, "");
    assert_eq!((&page["orders"], &page["gaps"][0]["after_sequence"]), (&json!([]), &json!("0")));
    assert!(directory.with_extension("damaged").exists());
}

#[test]
fn the_order_stream_resumes_after_a_restart() {
    let mut gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 4);
    let cursor = read_history(&gateway, SELLER, "")["sequence"].as_str().unwrap().to_owned();
    gateway.place_order(BUYER, Side::Buy, 100, 4);
    gateway.place_order(SELLER, Side::Sell, 101, 4);
    let repeat = gateway.create_order(Side::Sell, 101, u64::MAX);
    execute_rejected(&gateway, SELLER, NewOrder { client_order_id: ClientOrderId(1), ..repeat });
    read_history(&gateway, SELLER, "");
    gateway.restart_gateway(false);
    let mut socket = gateway.subscribe("orders:1", Some(&cursor));
    let mut read_update = || describe_orders(&socket.read_typed("orders_update")["data"]);
    assert_eq!(read_update(), ["1 filled filled 4", "3 resting null 0"]);
    gateway.execute_actions(SELLER, [create_cancel(3)]);
    assert_eq!(read_update(), ["3 cancelled user_cancel 0"]);
}

#[test]
fn a_session_and_its_request_can_be_looked_up() {
    let gateway = TestGateway::start();
    let order = Action::Place(gateway.create_order(Side::Sell, 100, 4));
    let mut signed = gateway.cluster.lock().create_request(SELLER, vec![order]);
    let Request { request_id, expires_at, .. } = signed.request;
    let (session_id, sequence) = (SessionId(7), expires_at.0 - SECOND_US);
    let header = SessionHeader { session_id, sequence, floor: 0, requires_switch: false };
    signed.request.set_session(header);
    let get_status = |request_id: u64| {
        let query = format!("book_generation=0&expires_at_us={}", expires_at.0);
        gateway.get_json(&format!("/v1/accounts/1/requests/{request_id}?{query}"))
    };
    assert_eq!(get_status(request_id)["status"], "pending");
    let ack = gateway.relay_value("/v1/requests", &signed, 200);
    assert_eq!(get_status(request_id)["ack"], ack);
    let expected =
        json!([{ "client_order_id": "1", "session_id": "7", "sequence": sequence.to_string() }]);
    assert_eq!(gateway.get_json("/v1/accounts/1/sessions")["orders"], expected);
    assert_eq!(read_history(&gateway, SELLER, "")["orders"][0]["session_id"], "7");
    gateway.skip_time(11 * SECOND_US);
    assert_eq!(get_status(request_id + 1)["status"], "never_executed");
    gateway.skip_time(FORGET_US);
    assert_eq!(get_status(request_id + 1)["status"], "unknown");
}
