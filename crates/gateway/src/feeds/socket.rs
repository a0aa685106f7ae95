//! A WebSocket whose writes have a deadline, and whose buffers stay small.

use std::time::Duration;

use axum::body::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        self, Message,
        protocol::{
            CloseFrame, Role, WebSocketConfig,
            frame::{
                Frame,
                coding::{CloseCode, Data, OpCode},
            },
        },
    },
};

/// Fits a request of 256 orders in hexadecimal.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 32 << 10;
const READ_BUFFER_BYTES: usize = 4 << 10;
/// The write buffer never shrinks, so a longer message is sent in fragments of this size.
const FRAGMENT_BYTES: usize = 32 << 10;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub enum CloseCause {
    Disconnected,
    Refused { reason: &'static str },
}

pub struct Socket(WebSocketStream<TokioIo<Upgraded>>);

impl Socket {
    pub async fn new(stream: Upgraded) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(MAX_CLIENT_MESSAGE_BYTES))
            .max_message_size(Some(MAX_CLIENT_MESSAGE_BYTES))
            .write_buffer_size(FRAGMENT_BYTES);
        Self(
            WebSocketStream::from_raw_socket(TokioIo::new(stream), Role::Server, Some(config))
                .await,
        )
    }

    /// It is cancel-safe.
    pub async fn read_message(&mut self) -> Result<Message, CloseCause> {
        self.0.next().await.and_then(Result::ok).ok_or(CloseCause::Disconnected)
    }

    pub async fn write_messages(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
        deadline: Instant,
    ) -> Result<(), CloseCause> {
        let write = async {
            for message in messages {
                match message {
                    Message::Text(text) => self.feed_fragments(text.into()).await?,
                    control => self.0.feed(control).await?,
                }
            }
            self.0.flush().await
        };
        match timeout_at(deadline, write).await {
            Ok(Ok(())) if Instant::now() < deadline => Ok(()),
            Ok(Err(_)) => Err(CloseCause::Disconnected),
            _ => Err(CloseCause::Refused { reason: "slow_client" }),
        }
    }

    async fn feed_fragments(&mut self, mut text: Bytes) -> tungstenite::Result<()> {
        let mut kind = Data::Text;
        while !text.is_empty() {
            let fragment = text.split_to(text.len().min(FRAGMENT_BYTES));
            let frame = Frame::message(fragment, OpCode::Data(kind), text.is_empty());
            self.0.feed(Message::Frame(frame)).await?;
            kind = Data::Continue;
        }
        Ok(())
    }

    pub async fn close(mut self, reason: &'static str) {
        let frame = CloseFrame { code: CloseCode::Policy, reason: reason.into() };
        let _ = timeout(CLOSE_TIMEOUT, self.0.send(Message::Close(Some(frame)))).await;
    }
}
