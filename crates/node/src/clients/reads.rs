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
    pacer::{Flow, Pacer, Turn},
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
/// Below the counts of active turns and of blocking threads, so that a slow store leaves some free.
const MAX_MOVED_READ_COUNT: usize = 2;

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
    /// Admits the reads of a history store to `reads`. It limits only their count.
    moved_reads: Pacer,
    /// Apart from `reads`, because clients learn of finality from new blocks.
    feeds: Pacer,
    queued_count: AtomicUsize,
}

impl ReadLimits {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            reads: Pacer::new(CPU_SHARE, MAX_READ_BURST),
            moved_reads: Pacer::new(CPU_SHARE, MAX_READ_BURST)
                .with_max_active_count(MAX_MOVED_READ_COUNT),
            feeds: Pacer::new(CPU_SHARE * config.count_client_threads() as f64, MAX_FEED_BURST),
            queued_count: AtomicUsize::new(0),
        }
    }

    pub fn record_trading(&self) {
        self.reads.record_trading();
        self.feeds.record_trading();
    }

    /// Returns the turns of `reads` and of `moved_reads`, for the flows in that order.
    async fn wait_for_turns<'a>(
        &'a self,
        [read_flow, moved_flow]: &'a mut [Flow; 2],
        is_moved: bool,
    ) -> (Turn<'a>, Option<Turn<'a>>) {
        let mut moved_turn = None;
        if is_moved {
            moved_turn.insert(self.moved_reads.wait_for_turn(moved_flow).await).cost = READ_COST;
        }
        (self.reads.wait_for_turn(read_flow).await, moved_turn)
    }
}

/// Sends to one connection, at the pace of the node's limits.
pub(crate) struct PacedSender {
    context: Arc<NodeContext>,
    pub outbox: Arc<Outbox>,
    read_flows: Mutex<[Flow; 2]>,
    feed_flow: Mutex<Flow>,
}

impl PacedSender {
    pub(super) fn new(context: Arc<NodeContext>, outbox: Arc<Outbox>, source: IpAddr) -> Self {
        let read_flows = Mutex::new([source; 2].map(Flow::new));
        Self { context, outbox, read_flows, feed_flow: Mutex::new(Flow::new(source)) }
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
    /// `None`, so does this. `is_moved` if it may wait for the history store.
    pub async fn send_loaded_item(
        &self,
        call_id: u64,
        fixed_cost: Duration,
        is_moved: bool,
        load: impl Future<Output = Option<(usize, Bytes)>>,
    ) -> Option<()> {
        let mut flows = self.read_flows.lock().await;
        self.outbox.wait_for_capacity().await;
        let (mut turn, _moved_turn) =
            self.context.read_limits.wait_for_turns(&mut flows, is_moved).await;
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
            _ if matches!(query, Query::GetOpenOrders { .. }) => {
                Response::Error(CallError::Unsupported)
            }
            Err(error) => Response::Error(error),
            Ok(()) => sender.context.query_replica(query).await,
        };
        let encoded = encode_value(&response);
        Some((encoded.len(), encoded.into()))
    };
    let fixed_cost = if is_proof { BALANCE_PROOF_COST } else { Duration::ZERO };
    sender.send_loaded_item(call_id, fixed_cost, false, load).await;
}

/// Accounts and the ledger stay readable on a halted chain, because cancels and withdrawals need
/// them. So does a book without levels, whose `next_fill_sequence` remains a lower bound.
fn check_freshness(context: &NodeContext, query: &Query) -> Result<(), CallError> {
    let reads_orders = matches!(
        query,
        Query::GetOrder { .. }
            | Query::GetAuctionStatus { .. }
            | Query::GetOrderBook { max_level_count: 1.., .. }
    );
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

/// A proof or a header names its own block, and so stays true. The others describe only the node.
fn reads_current_state(query: &Query) -> bool {
    !matches!(
        query,
        Query::GetBalanceProof { .. }
            | Query::GetFinalHeader { .. }
            | Query::GetStoredHeights { .. }
            | Query::GetLastLedger
            | Query::GetNewestRulesVersion
    )
}

#[cfg(test)]
mod tests {
    use std::{future::pending, net::SocketAddr};

    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::NodeRole;

    #[tokio::test(start_paused = true)]
    async fn reads_of_a_slow_history_store_leave_turns_for_other_reads() {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let config = NodeConfig::new("archive", NodeRole::Validator, address, address);
        let limits = Arc::new(ReadLimits::new(&config));
        let create_flows = || [address.ip(); 2].map(Flow::new);
        for _ in 0..10 {
            let (limits, mut flows) = (Arc::clone(&limits), create_flows());
            tokio::spawn(async move {
                let _turns = limits.wait_for_turns(&mut flows, true).await;
                pending::<()>().await;
            });
        }
        sleep(Duration::from_secs(1)).await;
        let mut flows = create_flows();
        let turns = timeout(Duration::from_millis(1), limits.wait_for_turns(&mut flows, false));
        assert!(turns.await.is_ok());
    }
}
