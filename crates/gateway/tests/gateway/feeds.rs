//! WebSocket topics, and their resumption.

use std::{collections::BTreeMap, thread};

use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

fn describe_fills(sequences: impl IntoIterator<Item = u64>, status: &str) -> Vec<String> {
    list_fill_ids(sequences).iter().map(|id| format!("{id} {status}")).collect()
}

fn get_cursor(message: &Value) -> Option<&str> {
    Some(message["cursor"].as_str().unwrap())
}

#[test]
fn resuming_at_sequence_10_delivers_exactly_11_to_15() {
    for topic in ["trades:0", "fills:1", "fills:2"] {
        let gateway = TestGateway::start();
        let mut socket = gateway.subscribe(topic, None);
        gateway.make_trades(10);
        gateway.settle_fills();
        assert_eq!(socket.read_fills(10), describe_fills(1..=10, "certified"));
        assert_eq!(socket.read_fills(9), describe_fills(1..=9, "settled"));
        let last_message = socket.read_typed("fill");
        drop(socket);
        gateway.make_trades(5);
        gateway.settle_fills();
        let mut socket = gateway.subscribe(topic, get_cursor(&last_message));
        assert_eq!(socket.read_fills(5), describe_fills(11..=15, "settled"));
        gateway.make_trades(1);
        assert_eq!(socket.read_fills(1), ["0-0-16 certified"]);
    }
}

#[test]
fn a_replay_that_races_new_fills_has_no_gap_or_duplicate() {
    const BLOCK_COUNT: u64 = 40;
    const FILLS_PER_BLOCK: u64 = 100;
    let gateway = TestGateway::start();
    thread::scope(|scope| {
        for block_index in 0..BLOCK_COUNT {
            gateway.make_trades(FILLS_PER_BLOCK);
            gateway.cluster.lock().commit_block(0, &[]);
            if block_index % 8 != 0 {
                continue;
            }
            let mut socket = gateway.subscribe("trades:0", Some("start"));
            scope.spawn(move || {
                let mut last_settled = 0;
                while last_settled < BLOCK_COUNT * FILLS_PER_BLOCK {
                    let fill = &socket.read_unchecked()["data"];
                    let sequence: u64 = fill["fill_sequence"].as_str().unwrap().parse().unwrap();
                    assert!(sequence > last_settled, "{fill} follows its settlement");
                    if fill["status"] == "settled" {
                        assert_eq!(sequence, last_settled + 1);
                        last_settled = sequence;
                    }
                }
            });
        }
    });
}

#[test]
fn a_fill_has_one_id_in_streams_and_polls_before_and_after_settlement() {
    let gateway = TestGateway::start();
    let mut sockets = ["trades:0", "fills:1"].map(|topic| gateway.subscribe(topic, None));
    gateway.make_trades(1);
    for (status, list_name) in [("certified", "certified"), ("settled", "fills")] {
        let [fill, other] =
            sockets.each_mut().map(|socket| socket.read_typed("fill")["data"].take());
        assert_eq!((&fill["id"], &fill["status"]), (&json!("0-0-1"), &json!(status)));
        assert_eq!(other, fill);
        assert_eq!(gateway.get_json("/v1/fills/0-0-1"), fill);
        for path in ["/v1/markets/0/trades", "/v1/accounts/2/fills"] {
            let page = gateway.get_json(path);
            assert_eq!(page[list_name], json!([fill]));
            assert_eq!(
                [&page["fills"], &page["certified"]].map(|list| list_fields(list, "id")).concat(),
                ["0-0-1"]
            );
        }
        gateway.settle_fills();
    }
    assert_eq!(list_fields(&gateway.get_json("/v1/receipts/0/0")["fills"], "id"), ["0-0-1"]);
    let proof = gateway.get_json("/v1/fills/0-0-1/proof");
    assert_eq!(
        proof["json"]["fill_id"],
        json!({ "book_generation": 0, "market": 0, "fill_sequence": 1 })
    );
}

#[test]
fn amending_5_to_3_at_the_same_price_shows_3() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 5);
    let mut socket = gateway.subscribe("book:0", None);
    assert_eq!(socket.read_typed("book_snapshot")["data"]["asks"], json!([["100", "5"]]));
    let (client_order_id, market) = (ClientOrderId(1), MarketId(0));
    let amend = Action::Amend { client_order_id, market, price_ticks: 100, quantity_lots: 3 };
    gateway.execute_actions(SELLER, [amend]);
    assert_eq!(read_book_until(&mut socket, &mut Book::new(), &gateway)[&(1, 100)], 3);
    assert_eq!(gateway.get_json("/v1/markets/0/book")["asks"], json!([["100", "3"]]));
}

/// Side index and price to quantity.
type Book = BTreeMap<(usize, u64), u64>;

fn apply_levels(book: &mut Book, data: &Value) {
    for (side_index, side) in ["bids", "asks"].into_iter().enumerate() {
        for level in data[side].as_array().unwrap() {
            let [price, quantity] =
                [0, 1].map(|index| level[index].as_str().unwrap().parse().unwrap());
            book.insert((side_index, price), quantity);
        }
    }
    book.retain(|_, quantity| *quantity > 0);
}

/// Applies messages until the gateway's current sequence, whose block must change the book.
fn read_book_until<'a>(
    socket: &mut TestSocket,
    book: &'a mut Book,
    gateway: &TestGateway,
) -> &'a Book {
    let last_sequence = gateway.get_json("/v1/status")["log_height"].take();
    loop {
        let message = socket.read_unchecked();
        if message["type"] == "book_snapshot" {
            book.clear();
        }
        apply_levels(book, &message["data"]);
        if message["cursor"] == last_sequence {
            return book;
        }
    }
}

#[test]
fn book_updates_and_a_snapshot_after_lost_events_reproduce_the_book() {
    let gateway = TestGateway::start();
    let (mut socket, mut book) = (gateway.subscribe("book:0", None), Book::new());
    for round in 0..6 {
        gateway.cluster.lock().is_publishing = round != 3;
        for step in 0..20 {
            let (account, side) = [(SELLER, Side::Sell), (BUYER, Side::Buy)][step as usize % 2];
            gateway.place_order(account, side, 100 + (round * 5 + step * 7) % 13, 1 + step % 4);
        }
        gateway.cluster.lock().is_publishing = true;
        gateway.place_order(BUYER, Side::Buy, 1 + round, 1);
        let mut expected = Book::new();
        apply_levels(&mut expected, &gateway.get_json("/v1/markets/0/book"));
        assert_eq!(*read_book_until(&mut socket, &mut book, &gateway), expected);
    }
}

#[test]
fn a_book_resumes_with_updates_or_else_with_a_snapshot() {
    let mut gateway = TestGateway::start();
    let mut observer = gateway.subscribe("book:0", None);
    gateway.place_order(SELLER, Side::Sell, 100, 5);
    read_book_until(&mut observer, &mut Book::new(), &gateway);
    let cursor = gateway.get_json("/v1/markets/0/book")["sequence"].take();
    gateway.place_order(SELLER, Side::Sell, 101, 7);
    let update = observer.read_typed("book_update");
    assert_eq!(
        (&update["data"]["previous_sequence"], &update["data"]["asks"]),
        (&cursor, &json!([["101", "7"]]))
    );
    assert_eq!(gateway.subscribe("book:0", cursor.as_str()).read_typed("book_update"), update);
    gateway.restart_gateway(false);
    let snapshot = gateway.subscribe("book:0", cursor.as_str()).read_typed("book_snapshot");
    assert_eq!(snapshot["data"]["asks"], json!([["100", "5"], ["101", "7"]]));
}

#[test]
fn order_updates_resume_and_a_closed_order_outlives_the_matchers_retention() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 5);
    let mut socket = gateway.subscribe("orders:1", None);
    let snapshot = socket.read_typed("orders_snapshot");
    assert_eq!(list_fields(&snapshot["data"]["orders"], "resting_lots"), ["5"]);
    gateway.place_order(BUYER, Side::Buy, 100, 2);
    // The gateway's first block may reset the subscription.
    while socket.read_unchecked()["data"]["orders"][0]["resting_lots"] != "3" {}
    gateway.place_order(BUYER, Side::Buy, 100, 3);
    let last_update = socket.read_typed("orders_update");
    assert_eq!(list_fields(&last_update["data"]["orders"], "status"), ["filled"]);
    let mut resumed = gateway.subscribe("orders:1", get_cursor(&snapshot));
    assert_eq!(
        list_fields(&resumed.read_typed("orders_update")["data"]["orders"], "resting_lots"),
        ["3"]
    );
    assert_eq!(resumed.read_typed("orders_update"), last_update);
    gateway.settle_fills_after(100 * SECOND_US);
    assert_eq!(gateway.get_json("/v1/accounts/1/orders/1")["order"]["status"], "filled");
    assert_eq!(gateway.get_json("/v1/accounts/1/orders/99")["order"], Value::Null);
}

#[test]
fn blocks_resume_from_a_height_until_unsubscribed() {
    let gateway = TestGateway::start();
    gateway.settle_fills();
    let mut socket = gateway.subscribe("blocks", Some("1"));
    gateway.settle_fills();
    for height in ["2", "3"] {
        assert_eq!(socket.read_typed("block")["cursor"], height);
    }
    socket.send_message(&json!({ "op": "unsubscribe", "topic": "blocks" }));
    socket.read_typed("unsubscribed");
    gateway.settle_fills();
    socket.send_message(&json!({ "op": "subscribe", "topic": "trades:0" }));
    socket.read_typed("subscribed");
}

#[test]
fn a_late_receipt_shows_as_expired_and_makes_no_candle() {
    let gateway = TestGateway::start();
    let mut socket = gateway.subscribe("fills:2", None);
    gateway.make_trades(1);
    gateway.settle_fills_after(3_600 * SECOND_US);
    assert_eq!(socket.read_fills(2), ["0-0-1 certified", "0-0-1 expired"]);
    assert_eq!(gateway.get_json("/v1/markets/0/candles?interval_s=60"), json!([]));
}

#[test]
fn a_forced_rotation_voids_certified_fills_and_empties_the_book() {
    let gateway = TestGateway::start();
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.place_order(SELLER, Side::Sell, 200, 1);
    let mut fills = gateway.subscribe("fills:2", Some("0-0-1"));
    gateway.make_trades(1);
    let (mut book_socket, mut book) = (gateway.subscribe("book:0", None), Book::new());
    assert_eq!(read_book_until(&mut book_socket, &mut book, &gateway).len(), 1);
    gateway.cluster.lock().force_rotation();
    assert!(read_book_until(&mut book_socket, &mut book, &gateway).is_empty());
    assert_eq!(fills.read_fills(2), ["0-0-2 certified", "0-0-2 void"]);
    assert_eq!(fills.read_typed("generation_started")["data"]["book_generation"], 1);
    gateway.make_trades(1);
    gateway.settle_fills();
    assert_eq!(fills.read_fills(2), ["1-0-1 certified", "1-0-1 settled"]);
    let page = gateway.get_json("/v1/markets/0/trades?after=start");
    assert_eq!(list_fields(&page["fills"], "id"), ["0-0-1", "1-0-1"]);
}

#[test]
fn a_settled_fill_that_a_restarted_follower_certifies_again_is_not_void() {
    let mut gateway = TestGateway::start();
    let mut events = gateway.cluster.lock().events.subscribe();
    gateway.make_trades(1);
    // The index writes a checkpoint with the first block of each second.
    thread::sleep(std::time::Duration::from_secs(1));
    gateway.settle_fills();
    gateway.restart_gateway(false);
    let mut socket = gateway.subscribe("fills:2", Some("0-0-1"));
    let certification = std::iter::from_fn(|| events.try_recv().ok())
        .find(|event| matches!(event, bexley_replica::Event::BatchCertified(_)));
    assert!(gateway.cluster.lock().events.send(certification.unwrap()).is_ok());
    gateway.cluster.lock().force_rotation();
    socket.read_typed("generation_started");
}

#[test]
fn a_gateway_that_never_saw_a_certified_fill_reports_that_it_is_void() {
    let mut gateway = TestGateway::start();
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.make_trades(1);
    gateway.cluster.lock().force_rotation();
    gateway.restart_gateway(true);
    for path in ["/v1/fills/0-0-2", "/v1/fills/0-0-2/proof"] {
        assert_eq!(gateway.call(path, None, 410)["code"], "fill_void");
    }
    gateway.call("/v1/fills/1-0-1", None, 404);
    let mut socket = gateway.subscribe("fills:2", Some("0-0-1"));
    assert_eq!(socket.read_typed("generation_started")["data"]["book_generation"], 1);
    gateway.make_trades(1);
    gateway.settle_fills();
    assert_eq!(socket.read_fills(2), ["1-0-1 certified", "1-0-1 settled"]);

    let mut socket = gateway.subscribe("trades:0", Some("start"));
    assert_eq!(socket.read_fills(1), ["0-0-1 settled"]);
    socket.read_typed("generation_started");
    assert_eq!(socket.read_fills(1), ["1-0-1 settled"]);
}

#[test]
fn a_streamed_book_deeper_than_a_snapshot_equals_the_rest_book() {
    let mut gateway = TestGateway::start();
    let place_asks = |gateway: &TestGateway, prices: &[u64]| {
        for prices in prices.chunks(200) {
            let create_ask =
                |price: &u64| Action::Place(gateway.create_order(Side::Sell, *price, 1));
            gateway.execute_actions(SELLER, prices.iter().map(create_ask));
        }
    };
    place_asks(&gateway, &Vec::from_iter(100..5_200));
    gateway.restart_gateway(false);
    let (mut socket, mut book) = (gateway.subscribe("book:0", None), Book::new());
    let mut assert_equal_books = || {
        let mut expected = Book::new();
        apply_levels(&mut expected, &gateway.get_json("/v1/markets/0/book?depth=5000"));
        assert_eq!(expected.len(), 5_000);
        assert!(*read_book_until(&mut socket, &mut book, &gateway) == expected);
    };
    gateway.place_order(BUYER, Side::Buy, 149, 50);
    assert_equal_books();
    place_asks(&gateway, &[10, 11, 9_000]);
    assert_equal_books();
}

#[test]
fn a_rejected_retry_does_not_hide_the_executed_order() {
    let gateway = TestGateway::start();
    gateway.place_order(SELLER, Side::Sell, 100, 5);
    let order = gateway.create_order(Side::Buy, 100, 5);
    gateway.execute_actions(BUYER, [Action::Place(order)]);
    let cursor = gateway.get_json("/v1/markets/0/book")["sequence"].take();
    let mut socket = gateway.subscribe("orders:2", cursor.as_str());
    // The second retry follows the matchers' retention.
    for elapsed_us in [0, 100 * SECOND_US] {
        gateway.settle_fills_after(elapsed_us);
        let mut cluster = gateway.cluster.lock();
        let retry = Action::Place(NewOrder { quantity_lots: u64::MAX, ..order });
        let request = cluster.create_request(BUYER, vec![retry]);
        assert!(cluster.execute_request(request).unwrap().results[0].is_err());
        drop(cluster);
        assert_eq!(gateway.get_json("/v1/accounts/2/orders/2")["order"]["status"], "filled");
    }
    gateway.place_order(BUYER, Side::Buy, 1, 1);
    let update = socket.read_typed("orders_update");
    assert_eq!(list_fields(&update["data"]["orders"], "status"), ["resting"]);
}

#[test]
fn streamed_orders_equal_the_rest_list_while_a_mass_cancel_spans_blocks() {
    let gateway = TestGateway::start();
    for _ in 0..25 {
        let create_ask = |_| Action::Place(gateway.create_order(Side::Sell, 100, 1));
        gateway.execute_actions(SELLER, (0..200).map(create_ask));
    }
    let book = gateway.get_json("/v1/markets/0/book");
    let log_time = Timestamp(book["time_us"].as_str().unwrap().parse().unwrap());
    let mut socket = gateway.subscribe("orders:1", None);
    let mut order_count = socket.read_unchecked()["data"]["orders"].as_array().unwrap().len();
    let trigger_at = Some(log_time.add_us(15 * MILLISECOND_US));
    gateway.execute_actions(SELLER, [Action::ScheduleCancelAll { trigger_at }]);
    gateway.place_order(BUYER, Side::Buy, 1, 1);
    let update = socket.read_unchecked()["data"].take();
    order_count -= update["orders"].as_array().unwrap().len();
    let list = gateway.send_call("/v1/accounts/1/orders", None).1;
    assert_eq!(list["sequence"], update["sequence"]);
    assert_eq!((list["orders"].as_array().unwrap().len(), order_count), (0, 0));
    // The engine still holds 2,952 of the orders.
    let path = format!("/v1/markets/0/book?min_log_height={}", list["sequence"].as_str().unwrap());
    assert_eq!(gateway.get_json(&path)["asks"], json!([]));
}
