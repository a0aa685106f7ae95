//! A gateway's message as a WebSocket frame, with the fields by which a relay orders it.

use std::sync::Arc;

use axum::body::Bytes;
use bexley_api::{FillId, MessageBody, Topic, TopicName, Uint64};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Data, OpCode},
};

use crate::feeds::Item;

/// A `ServerMessage` whose data is not decoded, so that a new type needs no change here.
#[derive(Deserialize)]
pub struct Envelope<'a> {
    pub topic: Option<TopicName>,
    cursor: Option<&'a str>,
    #[serde(rename = "type")]
    pub kind: &'a str,
    #[serde(borrow)]
    pub data: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct FillFields<'a> {
    id: FillId,
    status: &'a str,
    height: Option<Uint64>,
}

#[derive(Clone)]
pub struct Cursor {
    pub text: Arc<str>,
    /// In the topic's chain. Only fills share one.
    pub height: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ItemKind {
    /// It replaces every earlier item.
    Snapshot,
    /// A replay has it, as it has a snapshot.
    Durable,
    Certified(bexley_types::FillId),
    Void,
}

#[derive(Clone)]
pub struct RelayedItem {
    pub frame: Bytes,
    pub cursor: Option<Cursor>,
    pub kind: ItemKind,
}

impl RelayedItem {
    /// `envelope` is that of `text`.
    pub fn new(text: &str, envelope: &Envelope<'_>) -> serde_json::Result<Self> {
        let (mut kind, mut height) = (ItemKind::Durable, None);
        if envelope.kind == "fill" {
            let fill: FillFields<'_> =
                serde_json::from_str(envelope.data.map_or("", RawValue::get))?;
            height = fill.height.map(|height| height.0);
            kind = match fill.status {
                "certified" => ItemKind::Certified(fill.id.0),
                "void" => ItemKind::Void,
                _ => kind,
            };
        } else if envelope.kind.ends_with("_snapshot") {
            kind = ItemKind::Snapshot;
        }
        let create_cursor = |text: &str| {
            let height =
                height.map_or_else(|| text.parse(), Ok).map_err(serde::de::Error::custom)?;
            Ok(Cursor { text: text.into(), height })
        };
        let cursor = envelope.cursor.map(create_cursor).transpose()?;
        Ok(Self { frame: encode_frame(text), cursor, kind })
    }

    /// Returns whether a client that has every item up to `height` has this one.
    pub fn is_covered_by(&self, height: u64) -> bool {
        self.cursor.as_ref().is_some_and(|cursor| cursor.height <= height)
    }
}

/// A server's frames have no mask, so all clients get the same bytes.
pub fn encode_frame(text: &str) -> Bytes {
    let header = FrameHeader { opcode: OpCode::Data(Data::Text), ..FrameHeader::default() };
    let mut frame = Vec::with_capacity(header.len(text.len() as u64) + text.len());
    header.format(text.len() as u64, &mut frame).expect("writing to a Vec cannot fail");
    frame.extend_from_slice(text.as_bytes());
    frame.into()
}

pub fn encode_notice(topic: Option<Topic>, body: MessageBody) -> Bytes {
    encode_frame(&Item::for_notice(topic, body).text)
}
