//! The account's allowance as Binance's rate limits, and the headers from which bots pace themselves.

use axum::{
    extract::{Request, State},
    http::{HeaderValue, Method},
    middleware::Next,
    response::Response,
};
use bexley_oms::{catalog::Catalog, time::get_time_us};
use bexley_types::{ALLOWED_WORK_PER_SECOND, MAX_ALLOWANCE_DEFICIT_US, SECOND_US};
use serde_json::{Value, json};

use crate::state::SharedState;

const ORDER_INTERVAL_S: u64 = MAX_ALLOWANCE_DEFICIT_US / SECOND_US;
const ORDER_COUNT_HEADER: &str = "x-mbx-order-count-10m";
const _: () = assert!(ORDER_INTERVAL_S == 10 * 60, "ORDER_COUNT_HEADER names the interval");
const WEIGHT_HEADERS: [&str; 2] = ["x-mbx-used-weight", "x-mbx-used-weight-1m"];

/// Returns the allowance of an account without a multiplier or savings.
pub fn format_rate_limits(catalog: &Catalog) -> Value {
    let limit = json!({
        "rateLimitType": "ORDERS", "interval": "MINUTE", "intervalNum": ORDER_INTERVAL_S / 60,
        "limit": ALLOWED_WORK_PER_SECOND * ORDER_INTERVAL_S,
    });
    Value::from_iter(catalog.rules_version.get_config().has_allowances.then_some(limit))
}

/// No call has a weight, because the adapter limits none.
pub async fn add_usage_headers(
    State(state): State<SharedState>,
    request: Request,
    next: Next,
) -> Response {
    let is_order = request.method() == Method::POST
        && matches!(request.uri().path(), "/api/v3/order" | "/api/v3/order/cancelReplace");
    let mut response = next.run(request).await;
    if is_order && response.status().is_success() {
        let index = get_time_us() / MAX_ALLOWANCE_DEFICIT_US;
        let (counted_index, count) = &mut *state.order_count.lock();
        *count = if std::mem::replace(counted_index, index) == index { *count + 1 } else { 1 };
        response.headers_mut().insert(ORDER_COUNT_HEADER, (*count).into());
    }
    for name in WEIGHT_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static("0"));
    }
    response
}
