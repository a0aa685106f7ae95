//! Decimal values, wide integers and relayed bytes.

use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const WIDE_INTEGER: u64 = (1 << 53) + 1;

#[test]
fn prices_25_2_and_25_20_are_the_same_order() {
    let gateway = TestGateway::start();
    for price in ["25.2", "25.20", "025.2000000000"] {
        let units = gateway.get_json(&format!("/v1/markets/0/units?price={price}&quantity=1.5"));
        assert_eq!(units, json!({ "price_ticks": "25200", "quantity_lots": "1500" }));
    }
    for price in ["25.2001", "", ".", "-1", "1e9", "1.2.3", "18446744073709551.616"] {
        let path = format!("/v1/markets/0/units?price={price}&quantity=1");
        assert_eq!(gateway.call(&path, None, 400)["code"], "invalid_argument");
    }
}

#[test]
fn a_tick_without_a_decimal_form_still_converts_exactly() {
    let gateway = TestGateway::start_with(|config, _| config.market.base_atoms_per_lot = 3_000);
    let market = &gateway.get_json("/v1/markets")[0];
    assert_eq!((&market["tick_size"], &market["lot_size"]), (&Value::Null, &json!("0.003")));
    let units = gateway.get_json("/v1/markets/0/units?price=2&quantity=0.009");
    assert_eq!(units, json!({ "price_ticks": "6000", "quantity_lots": "3" }));
}

#[test]
fn an_amount_and_an_id_of_2_53_plus_1_survive_json_as_strings() {
    let gateway = TestGateway::start();
    let deposit =
        gateway.cluster.lock().chain.create_deposit(AccountId(8), AssetId(0), Amount(WIDE_INTEGER));
    let result = gateway.relay_value("/v1/transactions", &deposit, 200);
    assert_eq!(result["account"], 8);
    let account = gateway
        .get_json(&format!("/v1/accounts/8?min_height={}", result["height"].as_str().unwrap()));
    assert_eq!(account["balances"][0]["available"], "9007199254740993");
    let order = NewOrder {
        client_order_id: ClientOrderId(WIDE_INTEGER),
        ..gateway.create_order(Side::Buy, 1, 1)
    };
    gateway.execute_actions(BUYER, [Action::Place(order)]);
    let lookup = gateway.get_json("/v1/accounts/2/orders/9007199254740993");
    assert_eq!(lookup["order"]["client_order_id"], "9007199254740993");
}

#[test]
fn a_relay_reports_each_action_and_each_kind_of_failure() {
    let gateway = TestGateway::start();
    let place = Action::Place(gateway.create_order(Side::Buy, 100, 5));
    let actions = vec![place, place, Action::CancelAll { market: None }];
    let mut signed = gateway.cluster.lock().create_request(BUYER, actions);
    let ack = gateway.relay_value("/v1/requests", &signed, 200);
    assert_eq!(list_fields(&ack["results"], "type"), ["order", "error", "cancelled"]);
    assert_eq!(ack["results"][1]["reason"], "duplicate_client_order_id");
    assert_eq!(gateway.relay_value("/v1/requests", &signed, 200), ack);

    signed.request.account = AccountId(99);
    let error = gateway.relay_value("/v1/requests", &signed, 422);
    assert_eq!([&error["code"], &error["reason"]], ["request_rejected", "unknown_account"]);
    let transfer = OwnerOperation::Transfer {
        recipient: AccountId(1),
        asset: AssetId(0),
        amount: Amount(WIDE_INTEGER),
    };
    let transaction = gateway.cluster.lock().chain.create_command(AccountId(BUYER), transfer);
    let error = gateway.relay_value("/v1/transactions", &transaction, 422);
    assert_eq!([&error["code"], &error["reason"]], ["transaction_failed", "insufficient_funds"]);
    gateway.settle_fills();
    assert_eq!(
        gateway.get_json("/v1/blocks/2")["transactions"][0]["failure_reason"],
        "insufficient_funds"
    );
}
