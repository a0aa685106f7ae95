//! The REST API.

mod account;
mod amend;
mod candles;
mod fees;
mod kline_grid;
mod listen_key;
mod market_data;
mod new_order;
mod order_lists;
mod rate_limits;
mod read_limit;
mod tickers;
mod trading;

use std::sync::Arc;

use axum::{
    Json, Router,
    middleware::from_fn_with_state,
    routing::{get, post, put},
};
pub use candles::{Statistics, parse_interval_us, read_candles};
pub use market_data::format_aggregate_trade;
pub use rate_limits::add_usage_headers;
pub use read_limit::ReadLimit;
use read_limit::limit_read;
use serde_json::{Value, json};
pub use tickers::format_day_ticker;

use crate::{error::ApiResult, state::SharedState, time::TimeUnit};

type JsonResult = ApiResult<Json<Value>>;

pub fn create_router(read_limit: Arc<ReadLimit>) -> Router<SharedState> {
    Router::new()
        .nest("/api/v3", create_spot_router(read_limit))
        .route("/sapi/v1/asset/tradeFee", get(fees::list_trade_fees))
        .route("/fapi/v1/countdownCancelAll", post(trading::set_cancel_countdown))
}

/// The calls that need no key, and read the gateway.
fn create_market_data_router(read_limit: Arc<ReadLimit>) -> Router<SharedState> {
    Router::new()
        .route("/depth", get(market_data::get_depth))
        .route("/trades", get(market_data::list_trades))
        .route("/historicalTrades", get(market_data::list_trades))
        .route("/aggTrades", get(market_data::list_aggregate_trades))
        .route("/klines", get(candles::list_candles))
        .route("/ticker/24hr", get(tickers::get_day_tickers))
        .route("/ticker/price", get(tickers::get_price_tickers))
        .route("/ticker/bookTicker", get(tickers::get_book_tickers))
        .route("/avgPrice", get(candles::get_average_price))
        .route_layer(from_fn_with_state(read_limit, limit_read))
}

fn create_spot_router(read_limit: Arc<ReadLimit>) -> Router<SharedState> {
    create_market_data_router(read_limit)
        .route("/ping", get(async || Json(json!({}))))
        .route("/time", get(get_server_time))
        .route("/exchangeInfo", get(market_data::get_exchange_info))
        .route("/account", get(account::get_account))
        .route("/myTrades", get(account::list_own_trades))
        .route("/allOrders", get(account::list_all_orders))
        .route("/openOrders", get(account::list_open_orders).delete(trading::cancel_open_orders))
        .route(
            "/order",
            get(account::get_order).post(trading::create_order).delete(trading::cancel_order),
        )
        .route("/referencePrice", get(market_data::get_reference_price))
        .route("/account/commission", get(fees::get_commission))
        .route(
            "/userDataStream",
            post(listen_key::create_key).put(listen_key::renew_key).delete(listen_key::delete_key),
        )
        .route("/order/amend/keepPriority", put(amend::amend_order))
        .route("/order/test", post(trading::test_order))
        .route("/order/cancelReplace", post(trading::replace_order))
        .route("/orderList/oco", post(order_lists::create_list))
        .route("/orderList", get(order_lists::get_list).delete(order_lists::cancel_list))
        .route("/openOrderList", get(order_lists::list_open_lists))
}

async fn get_server_time(unit: TimeUnit) -> Json<Value> {
    Json(json!({ "serverTime": unit.get_current_time() }))
}
