//! Opens WebSocket connections.
//!
//! It does not use Axum's upgrade, whose sockets cannot send a message in fragments.

use std::sync::Arc;

use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    response::Response,
};
use bexley_api::{ApiError, ApiResult, ErrorCode};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use crate::{
    feeds::{Socket, serve_connection},
    listener::ClientConnection,
    state::SharedState,
};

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
