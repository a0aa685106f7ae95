//! The task that moves frames over one TLS connection.
//!
//! Frames are written in queue order, with one flush for all that are queued. Reading and writing
//! never wait for each other. The last item that a channel delivers is its error.

use std::convert::Infallible;

use bexley_network::{FrameReader, FrameWriter, connect_to_node};
use bexley_types::{
    ArchiveNode, ChainId, Member, NodeKey,
    client_protocol::{ClientFrame, ServerFrame},
    decode_value,
};
use borsh::BorshSerialize;
use futures_util::future::select_ok;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::ClientError;

const MAX_FRAMES_PER_FLUSH: usize = 512;

/// A node's client address, and the key that its TLS identity must have.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NodeEndpoint {
    pub address: String,
    pub node_key: NodeKey,
    /// From the node's address record. It is dialed together with `address`.
    pub announced_address: Option<String>,
}

impl NodeEndpoint {
    pub fn new(address: String, node_key: NodeKey) -> Self {
        Self { address, node_key, announced_address: None }
    }
}

impl From<&Member> for NodeEndpoint {
    fn from(member: &Member) -> Self {
        Self::new(member.client_address.clone(), member.node_key)
    }
}

impl From<&ArchiveNode> for NodeEndpoint {
    fn from(archive: &ArchiveNode) -> Self {
        Self::new(archive.client_address.clone(), archive.node_key)
    }
}

/// A frame or the final error, with the tag of its channel.
pub(crate) type ChannelEvent<Tag> = (Tag, Result<ServerFrame, ClientError>);
type ChannelError = Box<dyn std::error::Error + Send + Sync>;

/// Dropping it closes the connection.
pub(crate) struct FrameChannel {
    pub outgoing: mpsc::Sender<ClientFrame>,
    _task: AbortOnDropHandle<()>,
}

impl FrameChannel {
    /// Dials in the background. Up to `capacity` frames wait in `outgoing`.
    pub fn open<Tag: Copy + Send + Sync + 'static>(
        endpoint: NodeEndpoint,
        chain_id: ChainId,
        capacity: usize,
        tag: Tag,
        incoming: mpsc::Sender<ChannelEvent<Tag>>,
    ) -> Self {
        let (outgoing, frames) = mpsc::channel(capacity);
        let task = tokio::spawn(async move {
            let Err(error) = run_channel(&endpoint, &chain_id, frames, tag, &incoming).await;
            let (address, reason) = (endpoint.address, error.to_string());
            incoming.send((tag, Err(ClientError::Connection { address, reason }))).await.ok();
        });
        Self { outgoing, _task: AbortOnDropHandle::new(task) }
    }
}

async fn run_channel<Tag: Copy>(
    endpoint: &NodeEndpoint,
    chain_id: &ChainId,
    frames: mpsc::Receiver<ClientFrame>,
    tag: Tag,
    incoming: &mpsc::Sender<ChannelEvent<Tag>>,
) -> Result<Infallible, ChannelError> {
    let announced = endpoint.announced_address.iter().filter(|it| **it != endpoint.address);
    let dials = (announced.chain([&endpoint.address]))
        .map(|address| Box::pin(connect_to_node(address, &endpoint.node_key, chain_id)));
    let (reader, writer) = select_ok(dials.collect::<Vec<_>>()).await?.0;
    let wire_version = reader.get_wire_version();
    tokio::select! {
        result = read_frames(reader, tag, incoming) => result,
        result = write_frames(writer, frames, wire_version) => result,
    }
}

async fn read_frames<Tag: Copy>(
    mut reader: FrameReader,
    tag: Tag,
    incoming: &mpsc::Sender<ChannelEvent<Tag>>,
) -> Result<Infallible, ChannelError> {
    loop {
        let frame = decode_value(&reader.read_frame().await?.ok_or("closed by the node")?)?;
        incoming.send((tag, Ok(frame))).await.map_err(|_| "closed by the client")?;
    }
}

async fn write_frames(
    mut writer: FrameWriter,
    mut frames: mpsc::Receiver<ClientFrame>,
    wire_version: u16,
) -> Result<Infallible, ChannelError> {
    let (mut queued_frames, mut encoded) = (Vec::new(), Vec::new());
    while frames.recv_many(&mut queued_frames, MAX_FRAMES_PER_FLUSH).await > 0 {
        for mut frame in queued_frames.drain(..) {
            if wire_version == 2
                && let Some(substitute) = frame.call.to_wire_version_2()
            {
                frame.call = substitute;
            }
            encoded.clear();
            frame.serialize(&mut encoded)?;
            writer.queue_frame(&encoded);
        }
        writer.flush().await?;
    }
    Err("closed by the client".into())
}
