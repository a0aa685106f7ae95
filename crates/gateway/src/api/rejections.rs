//! Refuses unknown parameters, and gives every failure the same JSON form.

use std::{collections::HashSet, sync::Arc};

use axum::{
    body::to_bytes,
    extract::{MatchedPath, Request, State},
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::Next,
    response::Response,
};
use bexley_api::{ApiError, ApiResult, ErrorCode};
use serde_json::Value;

const MAX_REJECTION_BYTES: usize = 64 << 10;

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
pub async fn convert_rejection(response: Response) -> ApiResult<Response> {
    let status = response.status();
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|t| t == "application/json");
    if is_json || !status.is_client_error() {
        return Ok(response);
    }
    let code = match status {
        StatusCode::NOT_FOUND => ErrorCode::NotFound,
        StatusCode::METHOD_NOT_ALLOWED => ErrorCode::MethodNotAllowed,
        StatusCode::PAYLOAD_TOO_LARGE => ErrorCode::BodyTooLarge,
        _ => ErrorCode::InvalidArgument,
    };
    Err(match to_bytes(response.into_body(), MAX_REJECTION_BYTES).await {
        Ok(text) if !text.is_empty() => ApiError::new(code, String::from_utf8_lossy(&text)),
        _ => ApiError::new(code, status),
    })
}
