//! Checks responses and messages against the OpenAPI document. The harness does so for each one.

use std::{collections::BTreeSet, sync::LazyLock};

use bexley_gateway::create_openapi_document;
use serde_json::{Value, json};

use crate::harness::{BUYER, SELLER, TestGateway};

static DOCUMENT: LazyLock<Value> = LazyLock::new(create_openapi_document);

fn check_value(schema: &Value, value: &Value) -> Result<(), String> {
    let root = json!({ "allOf": [schema], "components": DOCUMENT["components"] });
    let validator = jsonschema::draft202012::new(&root).unwrap();
    validator.validate(value).map_err(|error| format!("{value} violates {schema}: {error}"))
}

pub fn check_component(name: &str, value: &Value) -> Result<(), String> {
    check_value(&json!({ "$ref": format!("#/components/schemas/{name}") }), value)
}

fn find_route(path: &str) -> Option<&'static String> {
    let segments: Vec<_> = path.split('?').next()?.split('/').collect();
    DOCUMENT["paths"].as_object()?.keys().find(|route| {
        let patterns: Vec<_> = route.split('/').collect();
        let is_match =
            |(pattern, segment): (&&str, &&str)| pattern == segment || pattern.starts_with('{');
        patterns.len() == segments.len() && patterns.iter().zip(&segments).all(is_match)
    })
}

pub fn check_response(method: &str, path: &str, status: u16, body: &Value) -> Result<(), String> {
    if status != 200 {
        return check_component("ApiError", body);
    }
    let operation =
        &DOCUMENT["paths"][find_route(path).ok_or("the path is not documented")?][method];
    operation["responses"]["200"]["description"]
        .as_str()
        .ok_or("OpenAPI requires a description")?;
    check_value(&operation["responses"]["200"]["content"]["application/json"]["schema"], body)
}

#[test]
fn every_documented_route_answers_by_its_schema_and_refuses_an_unknown_parameter() {
    let gateway = TestGateway::start();
    gateway.make_trades(2);
    gateway.settle_fills();
    let owner_key = gateway.get_json("/v1/accounts/1")["owner_key"].as_str().unwrap().to_owned();
    let paths = format!(
        "status rules genesis validators validators/handovers/0 epochs members blocks blocks/2 assets markets tickers demo-key \
         markets/0/units?price=1&quantity=1 markets/0/book markets/0/candles?interval_s=60 \
         markets/0/auction markets/0/price-bands markets/0/ticker markets/0/trades markets/0/runs fills/0-0-1 fills/0-0-1/proof receipts/0/0 \
         accounts/{BUYER} accounts/{SELLER}/orders accounts/{BUYER}/orders/1 owners/{owner_key} \
         accounts/{BUYER}/fills accounts/{BUYER}/markets/0/fills accounts/{BUYER}/statement \
         accounts/1/order-history accounts/1/sessions accounts/1/requests/1?book_generation=0&expires_at_us=0 \
         market-controls accounts/1/settings accounts/1/payments/{key} assets/0/payments/{key} \
         withdrawals stream/page?topic=trades:0&after=start time/proof headers/1/proof \
         blocks/1/proof",
        key = "0".repeat(32)
    );
    let mut untested: BTreeSet<_> = DOCUMENT["paths"].as_object().unwrap().keys().collect();
    for path in paths.split_whitespace().map(|path| format!("/v1/{path}")) {
        gateway.get_json(&path);
        let separator = if path.contains('?') { '&' } else { '?' };
        gateway.call(&format!("{path}{separator}height=1"), None, 400);
        untested.remove(find_route(&path).unwrap());
    }
    // A balance proof needs a real node's snapshot. Other tests call the rest.
    let expected = [
        "/v1/accounts/{account}/proof",
        "/v1/requests",
        "/v1/stream",
        "/v1/transactions",
        "/v1/transactions/{digest}",
        "/v1/withdrawals/{sequence}",
        "/v1/withdrawals/{sequence}/proof",
    ];
    assert_eq!(Vec::from_iter(untested), expected);
    assert_eq!(gateway.send_call("/openapi.json", None), (200, DOCUMENT.clone()));
}

#[test]
fn the_checker_refuses_a_number_and_a_missing_field() {
    let path = "/v1/markets/0/units";
    let check_body = |body| check_response("get", path, 200, &body);
    assert_eq!(check_body(json!({ "price_ticks": "1", "quantity_lots": "1" })), Ok(()));
    assert!(check_body(json!({ "price_ticks": 1, "quantity_lots": "1" })).is_err());
    assert!(check_body(json!({ "price_ticks": "1" })).is_err());
    let message = json!({ "topic": "blocks", "cursor": null, "type": "block", "data": {} });
    assert!(check_component("ServerMessage", &message).is_err());
}

#[test]
fn no_json_number_is_wider_than_32_bits() {
    let text = DOCUMENT.to_string();
    let has_format = |name| text.contains(&format!(r#""format":"{name}""#));
    assert!(has_format("uint32") && !has_format("uint64") && !has_format("int64"));
}

#[test]
fn the_manual_lists_every_route_and_error_code() {
    let manual = include_str!("../../../../docs/gateway.md");
    for route in DOCUMENT["paths"].as_object().unwrap().keys() {
        let route = route.strip_prefix("/v1").unwrap();
        assert!(["`", "?"].iter().any(|end| manual.contains(&format!("{route}{end}"))), "{route}");
    }
    for code in DOCUMENT["components"]["schemas"]["ErrorCode"]["enum"].as_array().unwrap() {
        assert!(manual.contains(&format!("\n| `{}` |", code.as_str().unwrap())), "{code}");
    }
}
