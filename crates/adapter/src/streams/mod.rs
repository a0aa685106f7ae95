//! The WebSocket endpoints. A stream never continues past a gap: its connection is closed instead.

mod best_prices;
mod calls;
mod market;
mod polled;
#[cfg(test)]
mod tests;
mod user;

use std::time::Duration;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use bexley_oms::time::get_time_us;
use futures_util::SinkExt;
pub use market::{open_combined_streams, open_raw_streams};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, timeout, timeout_at};
pub use user::open_user_stream;

use crate::error::{ApiError, ApiResult, Code};

const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// A client that does not read for this long is disconnected.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);
/// As on Binance. Some clients close a connection that sends no ping.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// As on Binance, a client has a minute to answer a ping.
const MAX_UNANSWERED_PING_COUNT: u32 = 3;

/// A client's message.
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

struct ClientSocket {
    socket: WebSocket,
    next_ping_at: Instant,
    unanswered_ping_count: u32,
}

impl ClientSocket {
    fn new(socket: WebSocket) -> Self {
        Self { socket, next_ping_at: Instant::now() + PING_INTERVAL, unanswered_ping_count: 0 }
    }

    /// Sends the pings that become due meanwhile. It is cancel-safe. The inner error is a malformed message's.
    async fn receive_call(&mut self) -> ApiResult<serde_json::Result<Call>> {
        loop {
            match timeout_at(self.next_ping_at, self.socket.recv()).await {
                Ok(Some(Ok(Message::Text(text)))) => {
                    return Ok(serde_json::from_str(&text));
                }
                Ok(Some(Ok(Message::Pong(_)))) => self.unanswered_ping_count = 0,
                // The library queues a pong for each ping, even if the client does not read.
                Ok(Some(Ok(Message::Ping(_)))) => finish_write(self.socket.flush()).await?,
                Ok(Some(Ok(_))) => {}
                Ok(_) => {
                    return Err(ApiError::new(
                        Code::Disconnected,
                        "The client closed the connection.",
                    ));
                }
                Err(_) => self.send_due_ping().await?,
            }
        }
    }

    async fn send_json(&mut self, value: Value) -> ApiResult<()> {
        self.send_due_ping().await?;
        self.send_message(Message::text(value.to_string())).await
    }

    async fn send_due_ping(&mut self) -> ApiResult<()> {
        if Instant::now() >= self.next_ping_at {
            if self.unanswered_ping_count == MAX_UNANSWERED_PING_COUNT {
                return Err(ApiError::new(Code::Disconnected, "The client sent no pong for 60 s."));
            }
            self.send_message(Message::Ping(get_time_us().to_string().into())).await?;
            self.next_ping_at = Instant::now() + PING_INTERVAL;
            self.unanswered_ping_count += 1;
        }
        Ok(())
    }

    async fn send_message(&mut self, message: Message) -> ApiResult<()> {
        finish_write(self.socket.send(message)).await
    }
}

async fn finish_write(write: impl Future<Output = Result<(), axum::Error>>) -> ApiResult<()> {
    match timeout(SEND_TIMEOUT, write).await {
        Ok(Ok(())) => Ok(()),
        _ => Err(ApiError::new(Code::Disconnected, "The client does not read its messages.")),
    }
}
