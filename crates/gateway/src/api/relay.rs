//! Relays signed bytes to the cluster, and opens WebSocket connections.

use axum::{
    Extension, Json,
    extract::{State, WebSocketUpgrade},
    response::Response,
};
use bexley_api::{ApiError, ApiResult, ErrorCode, RequestAck};
use bexley_types::decode_value;
use borsh::BorshDeserialize;
use serde::Deserialize;
use utoipa::ToSchema;

use super::{ClientAddress, JsonResult};
use crate::{feeds::serve_connection, state::SharedState};

const MAX_CLIENT_MESSAGE_BYTES: usize = 1 << 10;
const WRITE_BUFFER_BYTES: usize = 32 << 10;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedBytes {
    /// The Borsh encoding in hexadecimal.
    borsh: String,
}

impl SignedBytes {
    pub fn decode_value<T: BorshDeserialize>(&self) -> ApiResult<T> {
        let bytes = hex::decode(&self.borsh).map_err(|error| {
            ApiError::for_argument(format!("borsh is not hexadecimal: {error}"))
        })?;
        decode_value(&bytes).map_err(ApiError::for_argument)
    }
}

/// Relays a `SignedRequest` to the matchers, retrying until its `expires_at`. It is idempotent
#[utoipa::path(
    post, path = "/v1/requests", tag = "relay", request_body = SignedBytes,
    responses((status = OK, body = RequestAck))
)]
pub async fn submit_request(
    State(state): State<SharedState>,
    Json(body): Json<SignedBytes>,
) -> JsonResult<RequestAck> {
    Ok(Json(state.backend.submit_request(body.decode_value()?).await?.into()))
}

/// A WebSocket that takes `ClientMessage` and sends `ServerMessage`, each as one text frame
#[utoipa::path(
    get, path = "/v1/stream", tag = "stream",
    responses((status = SWITCHING_PROTOCOLS, description = "The WebSocket is open"))
)]
pub async fn open_stream(
    State(state): State<SharedState>,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    upgrade: WebSocketUpgrade,
) -> ApiResult<Response> {
    let permit = state.websocket_permits.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(ErrorCode::Unavailable, "the gateway is at max_websocket_connections")
    })?;
    Ok(upgrade
        .read_buffer_size(MAX_CLIENT_MESSAGE_BYTES)
        .max_frame_size(MAX_CLIENT_MESSAGE_BYTES)
        .max_message_size(MAX_CLIENT_MESSAGE_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .on_upgrade(async move |socket| {
            serve_connection(state, address, socket).await;
            drop(permit);
        }))
}
