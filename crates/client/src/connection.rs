//! One pipelined connection to one node, with no retry and no verification.
//!
//! Every queue is bounded. A subscription that is not read therefore stops the whole connection,
//! so give a long subscription a connection of its own.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bexley_types::{
    BlockHeight, ChainId,
    client_protocol::{
        Call, CallError, ClientFrame, NodeStatus, Query, Response, ServerFrame, Subscription,
    },
};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use crate::{
    ClientError, NodeEndpoint,
    channel::{ChannelEvent, FrameChannel},
    error::match_response,
};

const OUTGOING_FRAME_CAPACITY: usize = 1_024;
/// The limit on decoded responses, in the connection's queue and in each subscription's.
const RESPONSE_CAPACITY: usize = 8;

/// Cloning is cheap. The connection closes when its last clone and last stream are dropped.
#[derive(Clone)]
pub struct NodeConnection(Arc<ConnectionParts>);

struct ConnectionParts {
    endpoint: NodeEndpoint,
    channel: FrameChannel,
    calls: Arc<Mutex<CallTable>>,
    header_lock: tokio::sync::Mutex<()>,
    status_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct CallTable {
    next_call_id: u64,
    sinks: HashMap<u64, mpsc::Sender<Response>>,
    error: Option<ClientError>,
    answered_at: Option<Instant>,
    /// The highest that the node has claimed, in a status or a transaction's outcome.
    settlement_height: Option<BlockHeight>,
}

/// The responses to one call. Dropping it ends a subscription.
pub struct ResponseStream {
    connection: NodeConnection,
    call_id: u64,
    is_subscription: bool,
    responses: mpsc::Receiver<Response>,
}

impl NodeConnection {
    /// Dials in the background; calls report a failure. It must run inside a Tokio runtime.
    pub fn open(endpoint: NodeEndpoint, chain_id: ChainId) -> Self {
        let (sender, events) = mpsc::channel(RESPONSE_CAPACITY);
        let channel =
            FrameChannel::open(endpoint.clone(), chain_id, OUTGOING_FRAME_CAPACITY, (), sender);
        let calls = Arc::default();
        tokio::spawn(route_responses(events, Arc::clone(&calls)));
        let (header_lock, status_lock) = Default::default();
        Self(Arc::new(ConnectionParts { endpoint, channel, calls, header_lock, status_lock }))
    }

    pub fn get_endpoint(&self) -> &NodeEndpoint {
        &self.0.endpoint
    }

    pub fn is_closed(&self) -> bool {
        self.0.calls.lock().error.is_some()
    }

    pub(crate) fn is_same_connection(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Returns whether another clone or a stream exists.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn is_silent_for(&self, duration: Duration) -> bool {
        self.0.calls.lock().answered_at.is_none_or(|time| time.elapsed() >= duration)
    }

    /// Returns the highest settlement height that the node has claimed on this connection. Only if
    /// that is absent or below `min_height` does it read a status, which concurrent calls share.
    pub(crate) async fn read_claimed_height(
        &self,
        min_height: BlockHeight,
    ) -> Result<BlockHeight, ClientError> {
        let find_height = || self.0.calls.lock().settlement_height.filter(|it| *it >= min_height);
        if let Some(height) = find_height() {
            return Ok(height);
        }
        let _guard = self.0.status_lock.lock().await;
        match find_height() {
            Some(height) => Ok(height),
            None => Ok(self.get_status().await?.settlement.height),
        }
    }

    /// Waits without a timeout. `Response::Error` becomes `ClientError::Call`.
    pub async fn query(&self, query: Query) -> Result<Response, ClientError> {
        self.start_call(Call::Query(query)).await?.recv().await
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        match_response!(self.query(Query::GetStatus).await?, Response::Status(status) => *status)
    }

    /// Like [`Self::get_status`], but `is_ready` stays true on a node that has synced and is now cut
    /// off or on a halted chain. Such a node serves its blocks. `timeout` applies to each of two calls.
    pub async fn get_sync_status(&self, timeout: Duration) -> Result<NodeStatus, ClientError> {
        let status = self.run_with_timeout(timeout, self.get_status()).await?;
        let subscription = match &status.order_log {
            Some(log) => Subscription::OrderLog { from_height: log.height },
            None => Subscription::Blocks { from_height: status.settlement.height },
        };
        let read_block = async { self.subscribe(subscription).await?.recv().await };
        let is_ready = status.is_ready
            || match self.run_with_timeout(timeout, read_block).await {
                Err(ClientError::Call(error)) => error != CallError::Syncing,
                result => result.is_ok(),
            };
        Ok(NodeStatus { is_ready, ..status })
    }

    pub async fn subscribe(
        &self,
        subscription: Subscription,
    ) -> Result<ResponseStream, ClientError> {
        self.start_call(Call::Subscribe(subscription)).await
    }

    /// Runs `call`, and fails with `NodeTimeout` after `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        tokio::time::timeout(timeout, call).await.unwrap_or_else(|_| {
            Err(ClientError::NodeTimeout { address: self.0.endpoint.address.clone(), timeout })
        })
    }

    /// Lets concurrent calls share one verification of this node's final header.
    pub(crate) async fn lock_header(&self) -> Result<impl Sized, ClientError> {
        Ok(self.0.header_lock.lock().await)
    }

    async fn start_call(&self, call: Call) -> Result<ResponseStream, ClientError> {
        let (sink, responses) = mpsc::channel(RESPONSE_CAPACITY);
        let call_id = self.0.calls.lock().register_sink(sink)?;
        let is_subscription = matches!(call, Call::Subscribe(_));
        let stream =
            ResponseStream { connection: self.clone(), call_id, is_subscription, responses };
        // If the channel has failed, `stream` reports its error.
        self.0.channel.outgoing.send(ClientFrame { call_id, call }).await.ok();
        Ok(stream)
    }
}

impl CallTable {
    fn register_sink(&mut self, sink: mpsc::Sender<Response>) -> Result<u64, ClientError> {
        self.error.clone().map_or(Ok(()), Err)?;
        self.next_call_id += 1;
        self.sinks.insert(self.next_call_id, sink);
        Ok(self.next_call_id)
    }

    /// Returns the sink of the frame's call.
    fn record_frame(&mut self, frame: &ServerFrame) -> Option<mpsc::Sender<Response>> {
        let height = match &frame.response {
            Response::Status(status) => Some(status.settlement.height),
            Response::Transaction { height, .. } => *height,
            _ => None,
        };
        self.settlement_height = self.settlement_height.max(height);
        self.answered_at = Some(Instant::now());
        self.sinks.get(&frame.call_id).cloned()
    }
}

async fn route_responses(
    mut events: mpsc::Receiver<ChannelEvent<()>>,
    calls: Arc<Mutex<CallTable>>,
) {
    while let Some(((), event)) = events.recv().await {
        match event {
            Ok(frame) => {
                let sink = calls.lock().record_frame(&frame);
                if let Some(sink) = sink {
                    sink.send(frame.response).await.ok();
                }
            }
            Err(error) => *calls.lock() = CallTable { error: Some(error), ..CallTable::default() },
        }
    }
}

impl ResponseStream {
    /// Cancel-safe. An error ends the subscription.
    pub async fn recv(&mut self) -> Result<Response, ClientError> {
        match self.responses.recv().await {
            Some(Response::Error(error)) => Err(error.into()),
            Some(response) => Ok(response),
            None => {
                let error = self.connection.0.calls.lock().error.clone();
                Err(error.expect("a live stream's sink is dropped only after an error"))
            }
        }
    }
}

impl Drop for ResponseStream {
    fn drop(&mut self) {
        let ConnectionParts { channel, calls, .. } = &*self.connection.0;
        calls.lock().sinks.remove(&self.call_id);
        if self.is_subscription {
            // If the queue is full, the subscription's responses are discarded on arrival.
            let frame = ClientFrame { call_id: self.call_id, call: Call::Unsubscribe };
            channel.outgoing.try_send(frame).ok();
        }
    }
}
