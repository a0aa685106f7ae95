//! The REST API. Each handler's annotation and types generate its part of `/openapi.json`.

mod accounts;
mod candles;
mod chain;
mod fills;
mod guard;
mod headers;
mod markets;
mod members;
mod orders;
mod paging;
mod payments;
mod receipts;
mod rejections;
mod relay;
pub mod settings;
mod statements;
mod stream;
mod transactions;
mod withdrawals;

use std::{sync::Arc, time::Duration};

pub use accounts::check_account;
use axum::{
    Json, Router,
    extract::DefaultBodyLimit,
    http::{
        Method,
        header::{CONTENT_TYPE, RETRY_AFTER},
    },
    middleware::from_fn_with_state,
    routing::get,
};
use bexley_api::{ApiError, ApiResult, ClientMessage, FillId, ServerMessage, Uint64};
use bexley_node::{AllowedOrigin, create_probe_router};
use bexley_types::client_protocol::MAX_CLIENT_FRAME_BYTES;
pub use fills::resolve_fill_cursor;
pub use guard::get_submission_weight;
pub use members::MemberProbes;
pub use relay::SignedBytes;
use serde_json::{Map, Value, json};
pub use statements::read_current_state;
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{state::SharedState, web::create_web_router};

/// Hexadecimal doubles the largest frame that a node accepts.
const MAX_BODY_BYTES: usize = 2 * MAX_CLIENT_FRAME_BYTES;
/// The longest that Chromium caches the answer to a preflight request.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(2 * 3_600);

type JsonResult<T> = ApiResult<Json<T>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Bexley gateway",
        description = "Market data, history, proofs and relay. Integers wider than 32 bits are \
                       decimal strings. A `LedgerTime` is on the ledger clock, and every \
                       other time is in Unix microseconds. The gateway is untrusted: verify proofs against your own \
                       copy of the genesis header."
    ),
    components(schemas(ApiError, ClientMessage, ServerMessage, FillId, Uint64))
)]
struct ApiDocument;

fn create_api() -> OpenApiRouter<SharedState> {
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(chain::get_status))
        .routes(routes!(settings::get_rules))
        .routes(routes!(settings::get_market_controls))
        .routes(routes!(chain::get_genesis))
        .routes(routes!(chain::list_validators))
        .routes(routes!(chain::list_validator_handovers))
        .routes(routes!(chain::list_epochs))
        .routes(routes!(members::get_member_report))
        .routes(routes!(chain::list_blocks))
        .routes(routes!(chain::get_block))
        .routes(routes!(headers::get_time_proof))
        .routes(routes!(headers::get_header_range))
        .routes(routes!(headers::get_block_range))
        .routes(routes!(markets::list_assets))
        .routes(routes!(markets::list_markets))
        .routes(routes!(markets::convert_units))
        .routes(routes!(markets::get_price_bands))
        .routes(routes!(markets::get_auction))
        .routes(routes!(markets::get_book))
        .routes(routes!(candles::list_candles))
        .routes(routes!(markets::get_ticker))
        .routes(routes!(markets::list_tickers))
        .routes(routes!(fills::list_trades))
        .routes(routes!(fills::list_market_runs))
        .routes(routes!(fills::list_account_fills))
        .routes(routes!(fills::list_account_market_fills))
        .routes(routes!(fills::get_fill))
        .routes(routes!(receipts::get_receipt))
        .routes(routes!(receipts::get_fill_proof))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_account_by_owner))
        .routes(routes!(accounts::list_open_orders))
        .routes(routes!(orders::get_order))
        .routes(routes!(orders::list_order_history))
        .routes(routes!(orders::list_sessions))
        .routes(routes!(orders::get_request_status))
        .routes(routes!(accounts::get_balance_proof))
        .routes(routes!(accounts::get_demo_key))
        .routes(routes!(settings::get_account_settings))
        .routes(routes!(payments::get_account_payment))
        .routes(routes!(payments::get_issuer_payment))
        .routes(routes!(statements::get_statement))
        .routes(routes!(withdrawals::list_withdrawals))
        .routes(routes!(withdrawals::get_withdrawal))
        .routes(routes!(withdrawals::get_withdrawal_proof))
        .routes(routes!(relay::submit_request))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(stream::open_stream))
        .routes(routes!(stream::get_stream_page))
}

pub fn create_openapi_document() -> Value {
    let text = create_api().into_openapi().to_json().expect("the document has a JSON form");
    // The generator misspells the registered formats `uint8` to `uint64`.
    let mut document: Value = text.replace("\"u-int", "\"uint").parse().expect("it is JSON");
    let paths = document["paths"].as_object_mut().into_iter().flat_map(Map::values_mut);
    for operation in paths.filter_map(Value::as_object_mut).flat_map(Map::values_mut) {
        let responses = &mut operation["responses"];
        if let Some(success) = responses.get_mut("200") {
            success["description"] = "Success".into();
        }
        let schema = json!({ "$ref": "#/components/schemas/ApiError" });
        let content = json!({ "application/json": { "schema": schema } });
        responses["default"] = json!({ "description": "Failure", "content": content });
    }
    document
}

/// The API takes no cookie, so a page of an allowed origin can do only what any program can.
fn create_cors_layer(origins: Vec<AllowedOrigin>) -> CorsLayer {
    let is_allowed = AllowOrigin::predicate(move |origin, _| {
        origins.iter().any(|allowed| allowed.matches(origin.as_bytes()))
    });
    CorsLayer::new()
        .allow_origin(is_allowed)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([CONTENT_TYPE])
        .expose_headers([RETRY_AFTER])
        .max_age(PREFLIGHT_MAX_AGE)
}

pub fn create_router(state: SharedState, allowed_origins: &[AllowedOrigin]) -> Router {
    let document = Json(create_openapi_document());
    let routes = Arc::new(rejections::list_routes_without_query(&document));
    let api = Router::from(create_api().with_state(state.clone()))
        .route_layer(from_fn_with_state(routes, rejections::refuse_unexpected_query))
        .route("/openapi.json", get(async move || document))
        .merge(create_web_router())
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(state.clone(), guard::guard_request))
        .layer(create_cors_layer(allowed_origins.into()));
    // The second router's fallback prevails.
    create_probe_router(move || state.is_ready()).merge(api)
}
