//! Applies the rate limit and the timeout, and gives every failure the same JSON form.

use std::{net::IpAddr, time::Duration};

use axum::{
    Extension,
    body::to_bytes,
    extract::{MatchedPath, Request, State},
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::Next,
    response::Response,
};
use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_node::GatewaySettings;

use crate::state::SharedState;

/// Above a request's longest lifetime, so it normally ends only a body that never arrives.
const CALL_TIMEOUT: Duration = Duration::from_secs(70);
const MAX_REJECTION_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

/// These calls read a whole block, a snapshot chunk or every market.
fn get_weight(route: &str) -> u32 {
    let is_expensive = route.ends_with("/proof")
        || route.starts_with("/v1/receipts/")
        || matches!(route, "/v1/blocks/{height}" | "/v1/tickers" | "/v1/genesis");
    if is_expensive { GatewaySettings::MAX_CALL_WEIGHT } else { 1 }
}

pub async fn guard_request(
    State(state): State<SharedState>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    state.check_rate_limit(address, get_weight(route))?;
    let response = tokio::time::timeout(CALL_TIMEOUT, next.run(request)).await.map_err(|_| {
        ApiError::new(ErrorCode::OutcomeUnknown, format!("the call exceeded {CALL_TIMEOUT:?}"))
    })?;
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|t| t == "application/json");
    if is_json || !response.status().is_client_error() {
        return Ok(response);
    }
    Err(convert_rejection(response).await)
}

/// Converts a plain-text refusal of the router or of an extractor.
async fn convert_rejection(response: Response) -> ApiError {
    let status = response.status();
    let code = match status {
        StatusCode::NOT_FOUND => ErrorCode::NotFound,
        StatusCode::METHOD_NOT_ALLOWED => ErrorCode::MethodNotAllowed,
        StatusCode::PAYLOAD_TOO_LARGE => ErrorCode::BodyTooLarge,
        _ => ErrorCode::InvalidArgument,
    };
    match to_bytes(response.into_body(), MAX_REJECTION_BYTES).await {
        Ok(text) if !text.is_empty() => ApiError::new(code, String::from_utf8_lossy(&text)),
        _ => ApiError::new(code, status),
    }
}
