//! Applies the rate limit and the timeout, and gives every failure the same JSON form.

use std::{collections::HashSet, net::IpAddr, sync::Arc, time::Duration};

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
use serde_json::Value;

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
        || route.starts_with("/v1/transactions/")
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

/// Returns the routes for which the OpenAPI `document` has no query parameter.
pub fn list_routes_without_query(document: &Value) -> HashSet<String> {
    let has_query = |path: &Value| {
        let mut parameters = path["get"]["parameters"].as_array().into_iter().flatten();
        parameters.any(|parameter| parameter["in"] == "query")
    };
    let paths = document["paths"].as_object().into_iter().flatten();
    paths.filter(|(_, path)| !has_query(path)).map(|(route, _)| route.clone()).collect()
}

/// The extractor of every other route refuses the parameters that it does not know.
pub async fn refuse_unexpected_query(
    State(routes_without_query): State<Arc<HashSet<String>>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (route, query) = (route.as_str(), request.uri().query().unwrap_or_default());
    if !query.is_empty() && routes_without_query.contains(route) {
        let message = format!("{route} takes no query parameter, but got {query:?}");
        return Err(ApiError::for_argument(message));
    }
    Ok(next.run(request).await)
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
