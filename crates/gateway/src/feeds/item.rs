//! A stream message in its encoded form.

use bexley_api::{MessageBody, ServerMessage, Topic, TopicName};
use tokio_tungstenite::tungstenite::Utf8Bytes;

/// An encoded message, shared by every connection that sends it.
#[derive(Clone)]
pub struct Item {
    pub text: Utf8Bytes,
    /// Ascends among a topic's messages with a cursor. A subscription at or past it skips the item.
    pub position: u64,
    pub has_cursor: bool,
}

impl Item {
    /// Creates an item that no subscription skips.
    pub fn for_notice(topic: Option<Topic>, body: MessageBody) -> Self {
        Self::new(topic, u64::MAX, None, body)
    }

    /// Creates an item whose cursor is its position: a height of either chain.
    pub fn for_height(topic: Topic, height: u64, body: MessageBody) -> Self {
        Self::new(Some(topic), height, Some(height.to_string()), body)
    }

    pub fn new(
        topic: Option<Topic>,
        position: u64,
        cursor: Option<String>,
        body: MessageBody,
    ) -> Self {
        let has_cursor = cursor.is_some();
        let message = ServerMessage { topic: topic.map(TopicName), cursor, id: None, body };
        // Most messages fit, so the buffer need not grow.
        let mut bytes = Vec::with_capacity(1 << 10);
        serde_json::to_writer(&mut bytes, &message).expect("a message has a JSON form");
        let text = str::from_utf8(&bytes).expect("JSON is UTF-8");
        Self { text: text.into(), position, has_cursor }
    }
}
