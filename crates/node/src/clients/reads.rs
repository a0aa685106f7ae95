//! Everything that a connection reads: views, stored blocks and new blocks.
//!
//! A connection has one view or stored block in progress at a time, and none while its outbox is
//! full. So a client that does not read its answers causes no further work.

use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_types::{
    client_protocol::{CallError, MAX_BOOK_LEVEL_COUNT, Query, Response},
    encode_value,
};
use bytes::Bytes;
use tokio::sync::{Mutex, mpsc};

use super::{
    Outbox,
    pacer::{Flow, Pacer},
};
use crate::{NodeConfig, context::NodeContext};

/// Of one core for views and history, and of each client thread for new blocks.
const CPU_SHARE: f64 = 0.25;
const MAX_READ_BURST: Duration = Duration::from_millis(2);
/// One full block for each of 25 subscribers.
const MAX_FEED_BURST: Duration = Duration::from_millis(50);
const MAX_QUEUED_READS_PER_CONNECTION: usize = 1_024;
/// While this many reads wait on all connections, each connection may queue only one.
const MAX_QUEUED_READ_COUNT: usize = 65_536;

/// The thread switches of a view or a stored block.
const READ_COST: Duration = Duration::from_micros(30);
/// Reading a snapshot's manifest and hashing its tree.
const BALANCE_PROOF_COST: Duration = Duration::from_millis(2);
const FEED_ITEM_COST: Duration = Duration::from_micros(3);
/// Copying a byte from the state and encoding it, or reading it from the store and decoding it.
const LOADED_BYTE_COST_NS: u64 = 3;
/// Encrypting a byte and writing it to a socket.
const SENT_BYTE_COST_NS: u64 = 2;

/// The limits that all connections share.
pub(crate) struct ReadLimits {
    reads: Pacer,
    /// Apart from `reads`, because clients learn of finality from new blocks.
    feeds: Pacer,
    queued_count: AtomicUsize,
}

impl ReadLimits {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            reads: Pacer::new(CPU_SHARE, MAX_READ_BURST),
            feeds: Pacer::new(CPU_SHARE * config.count_client_threads() as f64, MAX_FEED_BURST),
            queued_count: AtomicUsize::new(0),
        }
    }

    pub fn record_trading(&self) {
        self.reads.record_trading();
        self.feeds.record_trading();
    }
}

/// Sends to one connection, at the pace of the node's limits.
pub(crate) struct PacedSender {
    context: Arc<NodeContext>,
    pub outbox: Arc<Outbox>,
    read_flow: Mutex<Flow>,
    feed_flow: Mutex<Flow>,
}

impl PacedSender {
    pub(super) fn new(context: Arc<NodeContext>, outbox: Arc<Outbox>, source: IpAddr) -> Self {
        let [read_flow, feed_flow] = [(); 2].map(|()| Mutex::new(Flow::new(source)));
        Self { context, outbox, read_flow, feed_flow }
    }

    /// Sends an encoded response that all subscribers share.
    pub async fn send_feed_item(&self, call_id: u64, response: Bytes) {
        let mut flow = self.feed_flow.lock().await;
        self.outbox.wait_for_capacity().await;
        let mut turn = self.context.read_limits.feeds.wait_for_turn(&mut flow).await;
        turn.cost = FEED_ITEM_COST + estimate_byte_cost(0, response.len());
        self.outbox.push_encoded(call_id, response);
    }

    /// `load` returns the number of bytes that it read, and an encoded response. If it returns
    /// `None`, so does this.
    pub async fn send_loaded_item(
        &self,
        call_id: u64,
        fixed_cost: Duration,
        load: impl Future<Output = Option<(usize, Bytes)>>,
    ) -> Option<()> {
        let mut flow = self.read_flow.lock().await;
        self.outbox.wait_for_capacity().await;
        let mut turn = self.context.read_limits.reads.wait_for_turn(&mut flow).await;
        turn.cost = READ_COST + fixed_cost;
        let (loaded_bytes, response) = load.await?;
        turn.cost += estimate_byte_cost(loaded_bytes, response.len());
        self.outbox.push_encoded(call_id, response);
        Some(())
    }
}

fn estimate_byte_cost(loaded_bytes: usize, sent_bytes: usize) -> Duration {
    let [loaded_bytes, sent_bytes] = [loaded_bytes, sent_bytes].map(|count| count as u64);
    Duration::from_nanos(loaded_bytes * LOADED_BYTE_COST_NS + sent_bytes * SENT_BYTE_COST_NS)
}

/// Counts in `ReadLimits::queued_count` until it is dropped.
pub(super) struct QueuedRead<'a> {
    call_id: u64,
    query: Query,
    limits: &'a ReadLimits,
}

impl Drop for QueuedRead<'_> {
    fn drop(&mut self) {
        self.limits.queued_count.fetch_sub(1, Relaxed);
    }
}

/// One connection's unanswered reads. They are boxed, so that an empty queue is small.
pub(super) struct ReadQueue<'a> {
    sender: mpsc::Sender<Box<QueuedRead<'a>>>,
    limits: &'a ReadLimits,
}

impl<'a> ReadQueue<'a> {
    /// Also returns the future that answers the reads in order.
    pub fn new(sender: &'a PacedSender) -> (Self, impl Future<Output = ()>) {
        let (queue, mut reads) = mpsc::channel::<Box<QueuedRead>>(MAX_QUEUED_READS_PER_CONNECTION);
        let answer_reads = async move {
            while let Some(read) = reads.recv().await {
                Box::pin(answer_read(sender, read.call_id, read.query.clone())).await;
            }
        };
        (Self { sender: queue, limits: &sender.context.read_limits }, answer_reads)
    }

    /// Returns `false` if the queue is full.
    pub fn push_read(&self, call_id: u64, query: Query) -> bool {
        let is_empty = self.sender.capacity() == self.sender.max_capacity();
        let total_count = self.limits.queued_count.fetch_add(1, Relaxed);
        let read = QueuedRead { call_id, query, limits: self.limits };
        (is_empty || total_count < MAX_QUEUED_READ_COUNT)
            && self.sender.try_send(read.into()).is_ok()
    }
}

async fn answer_read(sender: &PacedSender, call_id: u64, mut query: Query) {
    if let Query::GetOrderBook { max_level_count, .. } = &mut query {
        *max_level_count = MAX_BOOK_LEVEL_COUNT.min(*max_level_count);
    }
    let is_proof = matches!(query, Query::GetBalanceProof { .. });
    let load = async {
        let response = match check_freshness(&sender.context, &query) {
            Err(error) => Response::Error(error),
            Ok(()) => sender.context.query_replica(query).await,
        };
        let encoded = encode_value(&response);
        Some((encoded.len(), encoded.into()))
    };
    let fixed_cost = if is_proof { BALANCE_PROOF_COST } else { Duration::ZERO };
    sender.send_loaded_item(call_id, fixed_cost, load).await;
}

/// Accounts and the ledger stay readable on a halted chain, because cancels and withdrawals need
/// them. So does a book without levels, whose `next_fill_sequence` remains a lower bound.
fn check_freshness(context: &NodeContext, query: &Query) -> Result<(), CallError> {
    let reads_orders =
        matches!(query, Query::GetOrder { .. } | Query::GetOrderBook { max_level_count: 1.., .. });
    if reads_current_state(query) && context.is_cut_off() {
        Err(CallError::Syncing)
    } else if reads_orders && context.status.is_log_stalled() {
        let reason =
            "the matcher has no recent order log block: it is cut off, or trading is halted";
        Err(CallError::Unavailable { reason: reason.into() })
    } else {
        Ok(())
    }
}

/// A proof or a header names its own block, and so stays true.
fn reads_current_state(query: &Query) -> bool {
    !matches!(query, Query::GetBalanceProof { .. } | Query::GetFinalHeader { .. })
}
