//! Opens WebSocket connections, and serves their replays to relays.
//!
//! It does not use Axum's upgrade, whose sockets cannot send a message in fragments.

use std::sync::Arc;

use axum::{
    Extension,
    body::Body,
    extract::{Query, Request, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use bexley_api::{ApiError, ApiResult, ErrorCode, StreamPage, TopicName};
use serde::Deserialize;
use serde_json::json;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use utoipa::IntoParams;

use super::guard::ExtraWeight;
use crate::{
    feeds::{REPLAY_PAGE_WEIGHT, Socket, read_replay_page, serve_connection},
    listener::ClientConnection,
    state::SharedState,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    #[param(value_type = String)]
    topic: TopicName,
    /// As in a subscription. Without it, the page has a snapshot, or only the current cursor.
    after: Option<String>,
}

/// A page of the messages with which a subscription would start
#[utoipa::path(
    get, path = "/v1/stream/page", tag = "stream", params(PageParameters),
    responses((status = OK, body = StreamPage))
)]
pub async fn get_stream_page(
    State(state): State<SharedState>,
    Extension(client): Extension<Arc<ClientConnection>>,
    Query(PageParameters { topic, after }): Query<PageParameters>,
) -> ApiResult<Response> {
    let page = read_replay_page(&state, &client.limits, topic.0, after.as_deref()).await?;
    let height = match page.end_cursor {
        Some(_) => page.min_complete_height.0,
        None => page.min_complete_height.0.max(page.get_end_position()),
    };
    let complete_height = json!(page.next_cursor.is_none().then(|| height.to_string()));
    let cursor = json!(page.next_cursor.or(page.end_cursor).unwrap_or_else(|| height.to_string()));
    // The messages are already encoded.
    let messages = Vec::from_iter(page.items.iter().map(|item| item.text.as_str())).join(",");
    let body = format!(
        r#"{{"messages":[{messages}],"cursor":{cursor},"complete_height":{complete_height}}}"#
    );
    let weight = Extension(ExtraWeight(REPLAY_PAGE_WEIGHT));
    Ok(([(CONTENT_TYPE, "application/json")], weight, body).into_response())
}

/// A WebSocket that takes `ClientMessage` and sends `ServerMessage`, each as one text message
#[utoipa::path(
    get, path = "/v1/stream", tag = "stream",
    responses((status = SWITCHING_PROTOCOLS, description = "The WebSocket is open"))
)]
pub async fn open_stream(
    State(state): State<SharedState>,
    Extension(client): Extension<Arc<ClientConnection>>,
    request: Request,
) -> ApiResult<Response> {
    let response =
        create_response_with_body(&request, Body::empty).map_err(ApiError::for_argument)?;
    let permit = state.websocket_permits.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(ErrorCode::Unavailable, "the gateway is at max_websocket_connections")
    })?;
    state.connection_runtime.clone().spawn(async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            serve_connection(state, client, Socket::new(stream).await).await;
        }
        drop(permit);
    });
    Ok(response)
}
