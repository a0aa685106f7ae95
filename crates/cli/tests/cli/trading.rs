//! The trader's commands, from a new key to an offline proof.

use std::fs;

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};

fn get_balances(test: &TestCluster) -> Value {
    test.call("account show --key alice.key")["account"]["balances"].clone()
}

fn open_account(test: &TestCluster) {
    test.create_key("alice.key");
    test.assert_call_failure("account show --key alice.key", "owns no account");
    let deposit =
        "account deposit --key alice.key --asset 0 --amount 9007199254740993 --deposit-sequence 0";
    assert_eq!(test.call(deposit)["effect"]["deposited"]["account"], 5);
    test.assert_call_failure(deposit, "already used");
    test.call("account lock --key alice.key --asset 0 --amount 5000");
}

/// Requires that a copy of the proof in `path` fails once `modify` has changed it at `pointer`.
fn assert_tampering_fails(
    test: &TestCluster,
    path: &str,
    pointer: &str,
    modify: fn(&Value) -> Value,
) {
    let mut proof: Value = serde_json::from_slice(&fs::read(test.get_path(path)).unwrap()).unwrap();
    let field = proof.pointer_mut(pointer).unwrap_or_else(|| panic!("{pointer} is missing"));
    *field = modify(field);
    fs::write(test.get_path("tampered.json"), proof.to_string()).unwrap();
    test.assert_failure(
        "proof verify tampered.json --genesis net/genesis.json",
        "the proof is invalid",
    );
}

fn increment_integer(value: &Value) -> Value {
    json!(value.as_u64().unwrap() + 1)
}

fn change_last_hex_digit(value: &Value) -> Value {
    let mut text = value.as_str().unwrap().to_owned();
    let digit = if text.pop() == Some('1') { '2' } else { '1' };
    json!(format!("{text}{digit}"))
}

#[test]
fn proves_a_fill_and_a_balance_offline() {
    let test = TestCluster::start("--checkpoint-interval-ms 2000");
    open_account(&test);
    test.place_order(0, "sell", 25);
    let ack = test.call("order place --key alice.key --market 0 --side buy --price-ticks 110 --quantity-lots 10 --time-in-force ioc");
    assert_eq!((&ack["filled_lots"], &ack["first_fill_sequence"]), (&json!(10), &json!(1)));
    let events =
        test.run_text("market fills --market 0 --from-sequence 1 --count 1 --directory net");
    assert!(events.lines().last().unwrap().starts_with("settled"), "{events}");
    test.call("proof fill --market 0 --fill-sequence 1 --output fill.json");
    // 10 lots of 1,000 atoms, less the taker's 500 ppm.
    let expected_balances = json!([
        { "asset": 0, "available": "9007199254735993", "locked": "4000" },
        { "asset": 1, "available": "0", "locked": "9995" },
    ]);
    wait_until("the balances show the fill", || get_balances(&test) == expected_balances);
    wait_until("a checkpoint has the fill", || {
        let _ = fs::remove_file(test.get_path("balance.json"));
        test.call("proof balance --key alice.key --output balance.json")["account"]["balances"]
            == expected_balances
    });
    test.call("cluster stop");

    let proof = test.run_json("proof verify fill.json --genesis net/genesis.json");
    assert_eq!(
        (&proof["outcome"], &proof["fill"]["price_ticks"]),
        (&json!("settled"), &json!(100))
    );
    let proof = test.run_json("proof verify balance.json --genesis net/genesis.json");
    assert_eq!(proof["account"]["balances"], expected_balances);
    assert_tampering_fails(&test, "fill.json", "/fill/fill_id/fill_sequence", increment_integer);
    assert_tampering_fails(&test, "fill.json", "/fill/block/header/timestamp", increment_integer);
    // The proof lists every batch of the block, but only the fill's receipt.
    let file: Value =
        serde_json::from_slice(&fs::read(test.get_path("fill.json")).unwrap()).unwrap();
    let batches = file["fill"]["block"]["batches"].as_array().unwrap();
    let batch_index = batches.iter().position(|batch| batch["receipts"][0].is_object()).unwrap();
    assert_tampering_fails(
        &test,
        "fill.json",
        &format!("/fill/block/batches/{batch_index}/receipts/0/receipt"),
        change_last_hex_digit,
    );
    assert_tampering_fails(&test, "balance.json", "/balance/chunk", change_last_hex_digit);
    test.run_json("cluster init --directory other");
    test.assert_failure(
        "proof verify fill.json --genesis other/genesis.json",
        "the proof is invalid",
    );
}

#[test]
fn manages_orders_keys_and_funds() {
    let test = TestCluster::start("");
    open_account(&test);
    let bot_key = test.create_key("bot.key");
    let place = "order place --key bot.key --account 5 --market 0 --side buy --price-ticks 100 --quantity-lots 5";
    test.assert_call_failure(place, "neither the owner key nor a valid trading key");
    test.call(&format!("account add-key --key alice.key --public-key {bot_key}"));
    test.call(&format!("{place} --client-order-id 1"));
    test.call(&format!("{place} --client-order-id 2 --lifetime-s 3600"));
    test.call("order amend --key alice.key --market 0 --client-order-id 1 --price-ticks 100 --quantity-lots 4");
    test.call("order amend --key alice.key --market 0 --client-order-id 1 --price-ticks 100 --total-quantity-lots 3");
    wait_until("the book shows the amend", || {
        test.call("market book --market 0")["bids"]
            == json!([{ "price_ticks": 100, "quantity_lots": 8 }])
    });
    test.call("order cancel --key alice.key --market 0 --client-order-id 1");
    wait_until("the order is cancelled", || {
        test.call("order show --account 5 --client-order-id 1")["status"] == "cancelled"
    });
    assert_eq!(test.call("order cancel-all --key alice.key")["order_count"], 1);

    let withdraw = "account withdraw --asset 0 --amount 9007199254735000 --destination bank";
    test.assert_call_failure(&format!("{withdraw} --key bot.key --account 5"), "not authorized");
    let revoke = "account revoke-key --key alice.key --public-key";
    test.call(&format!("{revoke} {bot_key}"));
    test.call(&format!("account add-key --key alice.key --public-key {bot_key}"));
    let revocation = test.call(&format!("{revoke} {bot_key}"));
    assert_eq!(test.call(&format!("{revoke} {bot_key}")), revocation);
    test.assert_call_failure(&format!("{revoke} {}", "11".repeat(32)), "not a trading key");
    for command in [
        withdraw,
        "account transfer --asset 0 --amount 900 --recipient 0",
        "account unlock --asset 0 --amount 2000",
        "account set-lock-deadline --duration-s 1000",
    ] {
        test.call(&format!("{command} --key alice.key"));
    }
    let expected_balances = json!([{ "asset": 0, "available": "2093", "locked": "3000" }]);
    wait_until("the balances are final", || get_balances(&test) == expected_balances);
    let account = &test.call("account show --key alice.key")["account"];
    assert_eq!(account["trading_keys"], json!([]));
    assert!(account["lock_deadline"].as_u64().unwrap() < 86_400_000_000);
}

#[test]
fn refunds_after_the_deadline_with_every_matcher_down() {
    let test = TestCluster::start("--receipt-ttl-ms 2000");
    open_account(&test);
    test.call("cluster stop --kill --node matcher-0,matcher-1,matcher-2,matcher-3");
    test.call("account set-lock-deadline --key alice.key --duration-s 0");
    wait_until("the lock is refunded", || get_balances(&test)[0]["locked"] == "0");
    test.call(
        "account withdraw --key alice.key --asset 0 --amount 9007199254740993 --destination bank",
    );
    assert_eq!(get_balances(&test), json!([]));
}

#[test]
fn buys_for_a_quote_amount_with_a_stop_and_a_take_profit() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 25);
    let place = |options: &str| test.call(&format!("order place --market 0 {options}"));
    let buy = place("--account 2 --side buy --price-ticks 110 --max-quote-atoms 1099");
    assert_eq!((&buy["filled_lots"], &buy["filled_quote"]), (&json!(10), &json!("1000")));

    let sell = "--account 0 --side sell --quantity-lots 5 --client-order-id";
    let stop = "--price-ticks 80 --time-in-force ioc --trigger below --trigger-price-ticks";
    let reached_stop = format!("order place --market 0 {sell} 1 {stop} 101");
    test.assert_call_failure(&reached_stop, "has already reached the trigger");
    place(&format!("{sell} 1 {stop} 92"));
    place(&format!("{sell} 2 --price-ticks 120 --oco-with 1"));
    assert_eq!(
        place(&format!("{sell} 3 {stop} 95 --replaces 1 --oco-with 2"))["replaced_filled_lots"],
        0
    );
    let show = |id: u64| format!("order show --account 0 --client-order-id {id}");
    let text = test.run_text(&format!("{} --directory net", show(3)));
    assert!(text.contains("untriggered (below 95, oco with 2)"), "{text}");

    place("--account 2 --side buy --price-ticks 90 --quantity-lots 10");
    place("--account 0 --side sell --price-ticks 90 --quantity-lots 5");
    let statuses = [1, 2, 3].map(|id| test.call(&show(id))["status"].clone());
    assert_eq!(statuses, ["cancelled", "cancelled", "filled"]);
}

#[test]
fn json_has_no_order_id_that_a_double_rounds() {
    let test = TestCluster::start("");
    let id = ((1_u64 << 62) + 1).to_string();
    let order = format!("--account 0 --client-order-id {id}");
    let terms = "--market 0 --side buy --price-ticks 100 --quantity-lots 1";
    assert_eq!(test.call(&format!("order place {order} {terms}"))["client_order_id"], id);
    assert_eq!(test.call(&format!("order show {order}"))["order"]["client_order_id"], id);
    wait_until("the account lists the order", || {
        let account = test.call("account show --account 0");
        account["trading"]["open_orders"][0]["order"]["client_order_id"] == id
    });
}
