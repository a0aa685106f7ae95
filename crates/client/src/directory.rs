//! What a client knows about the cluster, and failover for single calls.
//!
//! `evidence.rs` holds the rules by which it changes.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_crypto::AddressBook;
use bexley_types::{
    ChainId, GenesisHeader, MatcherSet, Member, NodeKey, RulesVersion,
    client_protocol::{CallError, LedgerView, Query, Response},
};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    ClientError, ClientOptions, NodeConnection, NodeEndpoint, Verifier,
    heights::{AckedHeights, SeenHeight},
    log_clock::LogClock,
    options::{compute_backoff, compute_failover_delay},
    order_records::OrderLookups,
    transactions::{RecentBlocks, TransactionWindow},
};

/// With more shared connections than this, the unused ones are closed.
const MAX_IDLE_CONNECTION_COUNT: usize = 64;
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(20);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(1);

/// The nodes that can serve a call, in order of preference.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NodeGroup {
    Validators,
    Matchers,
    ValidatorsThenMatchers,
    MatchersThenValidators,
}

pub(crate) struct Directory {
    pub genesis: GenesisHeader,
    pub chain_id: ChainId,
    pub options: ClientOptions,
    pub settlement_height: SeenHeight,
    /// The height of the newest header that proved a `ledger`, whose own height a node can understate.
    pub ledger_header_height: SeenHeight,
    pub log_height: SeenHeight,
    pub acked_heights: AckedHeights,
    pub log_clock: LogClock,
    pub order_lookups: OrderLookups,
    pub verifier: Arc<Verifier>,
    pub addresses: RwLock<AddressBook>,
    pub matcher_set: watch::Sender<Arc<MatcherSet>>,
    /// Asks `follow_ledger` to read the ledger now.
    pub refresh_signal: Notify,
    pub ledger: Mutex<Option<Arc<LedgerView>>>,
    /// The newest timestamp of a header that proved a `ledger`, in microseconds.
    pub ledger_timestamp: AtomicU64,
    pub recent_blocks: RecentBlocks,
    /// The newest rules version that f + 1 validators have reported.
    pub confirmed_rules: Mutex<Option<RulesVersion>>,
    pub transaction_window: TransactionWindow,
    /// The node and the archive that a block subscription dialed last. The next one starts there.
    pub block_node_index: AtomicUsize,
    pub archive_index: AtomicUsize,
    /// Spreads clients over the nodes.
    node_offset: usize,
    /// The current index of each `NodeGroup`.
    cursors: [AtomicUsize; 4],
    connections: Mutex<HashMap<NodeKey, NodeConnection>>,
}

impl Directory {
    pub fn new(genesis: GenesisHeader, options: ClientOptions, verifier: Verifier) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            matcher_set: watch::Sender::new(Arc::new(genesis.matchers.clone())),
            genesis,
            options,
            settlement_height: SeenHeight::default(),
            ledger_header_height: SeenHeight::default(),
            log_height: SeenHeight::default(),
            acked_heights: AckedHeights::default(),
            log_clock: LogClock::default(),
            order_lookups: OrderLookups::default(),
            verifier: Arc::new(verifier),
            ledger_timestamp: AtomicU64::new(0),
            refresh_signal: Notify::new(),
            addresses: RwLock::default(),
            ledger: Mutex::default(),
            recent_blocks: RecentBlocks::default(),
            confirmed_rules: Mutex::default(),
            transaction_window: TransactionWindow::default(),
            block_node_index: AtomicUsize::new(0),
            archive_index: AtomicUsize::new(0),
            node_offset: rand::random::<u16>().into(),
            cursors: Default::default(),
            connections: Mutex::default(),
        }
    }

    pub fn get_matcher_set(&self) -> Arc<MatcherSet> {
        self.matcher_set.borrow().clone()
    }

    pub fn get_cached_ledger(&self) -> Arc<LedgerView> {
        self.ledger.lock().clone().expect("Client::connect reads the ledger")
    }

    /// Successive indexes visit every node of `group`. A mixed group alternates between its tiers.
    pub fn select_node(&self, group: NodeGroup, index: usize) -> NodeEndpoint {
        /// A prime above every committee size. Adjacent members often share a machine.
        const STRIDE: usize = 1_619;
        let select = |members: &[Member], index: usize| {
            (&members[(self.node_offset + index % members.len() * STRIDE) % members.len()]).into()
        };
        let (is_matcher, index) = match group {
            NodeGroup::Validators => (false, index),
            NodeGroup::Matchers => (true, index),
            NodeGroup::ValidatorsThenMatchers => (!index.is_multiple_of(2), index / 2),
            NodeGroup::MatchersThenValidators => (index.is_multiple_of(2), index / 2),
        };
        match is_matcher {
            true => select(&self.get_matcher_set().members, index),
            false => select(self.get_validators().get_members(), index),
        }
    }

    pub fn get_current_node(&self, group: NodeGroup) -> NodeEndpoint {
        self.select_node(group, self.cursors[group as usize].load(Relaxed))
    }

    /// Returns the shared connection for queries.
    pub fn get_connection(&self, endpoint: NodeEndpoint) -> NodeConnection {
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(&endpoint.node_key).filter(|it| !it.is_closed()) {
            return connection.clone();
        }
        let keeps_idle = connections.len() < MAX_IDLE_CONNECTION_COUNT;
        connections.retain(|_, it| !it.is_closed() && (keeps_idle || it.is_shared()));
        let entry = connections.entry(endpoint.node_key);
        entry.insert_entry(self.open_connection(endpoint)).get().clone()
    }

    /// Returns a connection that no other call shares.
    pub fn open_connection(&self, endpoint: NodeEndpoint) -> NodeConnection {
        NodeConnection::open(self.locate_node(endpoint), self.chain_id)
    }

    /// Stops sharing `connection` if `error` is a false proof, or a timeout with no answer to any
    /// call. A refusal shows that the connection works.
    pub fn discard_if_faulty(&self, connection: &NodeConnection, error: &ClientError) {
        let is_faulty = match error {
            ClientError::NodeTimeout { timeout, .. } => connection.is_silent_for(*timeout),
            error => matches!(error, ClientError::Verification(_)),
        };
        let (mut connections, key) = (self.connections.lock(), &connection.get_endpoint().node_key);
        if is_faulty && connections.get(key).is_some_and(|it| it.is_same_connection(connection)) {
            connections.remove(key);
        }
    }

    /// Stops sharing the connections to `members`. Each closes once its calls have ended.
    pub fn release_connections(&self, members: &[Member]) {
        self.connections.lock().retain(|key, _| members.iter().all(|it| it.node_key != *key));
    }

    /// Moves `group` to its next node.
    pub fn skip_node(&self, group: NodeGroup) {
        let index = self.cursors[group as usize].fetch_add(1, Relaxed);
        self.connections.lock().remove(&self.select_node(group, index).node_key);
    }

    /// Runs `attempt` on successive nodes until it succeeds or `operation_timeout` passes.
    pub async fn call_with_failover<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        group: NodeGroup,
        attempt: impl Fn(NodeConnection) -> F,
    ) -> Result<T, ClientError> {
        let (timeout, cursor) = (self.options.operation_timeout, &self.cursors[group as usize]);
        let deadline = Instant::now() + timeout;
        let mut last_error = ClientError::WaitTimeout { timeout, condition: "a response".into() };
        for failure_count in (0..).take_while(|_| Instant::now() < deadline) {
            let index = cursor.load(Relaxed);
            let connection = self.get_connection(self.select_node(group, index));
            match timeout_at(deadline, attempt(connection.clone())).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(error)) => last_error = error,
                Err(_) => break,
            }
            tracing::debug!(address = connection.get_endpoint().address, %last_error, "failover");
            // Concurrent calls that failed on the same node advance the cursor once.
            cursor.compare_exchange(index, index + 1, Relaxed, Relaxed).ok();
            self.discard_if_faulty(&connection, &last_error);
            sleep(compute_retry_delay(&last_error, failure_count)).await;
        }
        Err(ClientError::Unavailable { timeout, last_error: Box::new(last_error) })
    }

    /// Sends `query` to `node`, and waits for at most `attempt_timeout`.
    pub async fn query_node(
        &self,
        node: &NodeConnection,
        query: Query,
    ) -> Result<Response, ClientError> {
        node.run_with_timeout(self.options.attempt_timeout, node.query(query)).await
    }
}

/// Returns the delay before the next attempt. After `Overloaded` it is longer and random, so that
/// the calls that were refused together do not return together.
pub(crate) fn compute_retry_delay(error: &ClientError, failure_count: u32) -> Duration {
    if *error != CallError::Overloaded.into() {
        return compute_failover_delay(failure_count);
    }
    compute_backoff(MIN_OVERLOAD_DELAY, failure_count, MAX_OVERLOAD_DELAY)
        .mul_f64(rand::random_range(0.5..=1.0))
}
