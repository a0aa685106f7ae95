//! The WebSocket endpoints. A stream never continues past a gap: its connection is closed instead.

mod best_prices;
mod market;
mod polled;
mod user;

use std::time::Duration;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
pub use market::{open_combined_streams, open_raw_streams};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;
pub use user::open_user_stream;

use crate::error::{ApiError, ApiResult, Code};

const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// A client that does not read for this long is disconnected.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

/// A client's message. Malformed JSON becomes a call with an empty `method`.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Call {
    id: Value,
    method: String,
    #[serde(rename = "params")]
    parameters: Value,
}

fn limit_message_size(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    upgrade.max_message_size(MAX_MESSAGE_BYTES).max_frame_size(MAX_MESSAGE_BYTES)
}

/// It is cancel-safe.
async fn receive_call(socket: &mut WebSocket) -> ApiResult<Call> {
    while let Some(Ok(message)) = socket.recv().await {
        if let Message::Text(text) = message {
            return Ok(serde_json::from_str(&text).unwrap_or_default());
        }
    }
    Err(ApiError::new(Code::Disconnected, "The client closed the connection."))
}

async fn send_json(socket: &mut WebSocket, value: Value) -> ApiResult<()> {
    match timeout(SEND_TIMEOUT, socket.send(Message::text(value.to_string()))).await {
        Ok(Ok(())) => Ok(()),
        _ => Err(ApiError::new(Code::Disconnected, "The client does not read its messages.")),
    }
}
