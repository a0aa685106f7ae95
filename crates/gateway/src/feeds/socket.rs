//! A WebSocket whose writes have a deadline, and whose buffers stay small.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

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
use tokio_util::io::InspectReader;

/// Fits a request of 256 orders in hexadecimal.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 32 << 10;
const READ_BUFFER_BYTES: usize = 4 << 10;
/// The write buffer never shrinks, so a longer message is sent in fragments of this size.
const FRAGMENT_BYTES: usize = 32 << 10;
/// No other limit counts the fragments of a message, which can be empty.
const MAX_FRAMING_BYTES: usize = 8 * MAX_CLIENT_MESSAGE_BYTES;
/// Each message excuses twice its length, and this much.
const FRAMING_BYTES_PER_MESSAGE: usize = 64;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub enum CloseCause {
    Disconnected,
    Refused { reason: &'static str },
}

type CountedStream = InspectReader<TokioIo<Upgraded>, Box<dyn FnMut(&[u8]) + Send>>;

pub struct Socket {
    stream: WebSocketStream<CountedStream>,
    /// The bytes that were read, and that no message excuses.
    framing_bytes: Arc<AtomicUsize>,
}

impl Socket {
    pub async fn new(stream: Upgraded) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(MAX_CLIENT_MESSAGE_BYTES))
            .max_message_size(Some(MAX_CLIENT_MESSAGE_BYTES))
            .write_buffer_size(FRAGMENT_BYTES);
        let framing_bytes = Arc::new(AtomicUsize::new(0));
        let counter = framing_bytes.clone();
        let count_bytes = move |bytes: &[u8]| _ = counter.fetch_add(bytes.len(), Relaxed);
        let stream: CountedStream = InspectReader::new(TokioIo::new(stream), Box::new(count_bytes));
        let stream = WebSocketStream::from_raw_socket(stream, Role::Server, Some(config)).await;
        Self { stream, framing_bytes }
    }

    /// It is cancel-safe.
    pub async fn read_message(&mut self) -> Result<Message, CloseCause> {
        poll_fn(|context| {
            let poll = self.stream.poll_next_unpin(context);
            let byte_count = self.framing_bytes.load(Relaxed);
            if byte_count > MAX_FRAMING_BYTES {
                return Poll::Ready(Err(CloseCause::Refused { reason: "rate_limited" }));
            }
            poll.map(|message| {
                let message = message.and_then(Result::ok).ok_or(CloseCause::Disconnected)?;
                let excused_count = 2 * message.len() + FRAMING_BYTES_PER_MESSAGE;
                self.framing_bytes.store(byte_count.saturating_sub(excused_count), Relaxed);
                Ok(message)
            })
        })
        .await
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
                    control => self.stream.feed(control).await?,
                }
            }
            self.stream.flush().await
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
            self.stream.feed(Message::Frame(frame)).await?;
            kind = Data::Continue;
        }
        Ok(())
    }

    pub async fn close(mut self, reason: &'static str) {
        let frame = CloseFrame { code: CloseCode::Policy, reason: reason.into() };
        let _ = timeout(CLOSE_TIMEOUT, self.stream.send(Message::Close(Some(frame)))).await;
    }
}
