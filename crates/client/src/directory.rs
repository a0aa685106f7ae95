//! What a client knows about the cluster, and failover for single calls.
//!
//! The heights that the client has seen never decrease, and every read carries one as its minimum.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_types::{
    BlockHeight, ChainId, GenesisHeader, MAX_MATCHER_COUNT, MIN_COMMITTEE_SIZE, MatcherSet, Member,
    client_protocol::{CallError, LedgerView, Query, Response},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    ClientError, ClientOptions, NodeConnection, NodeEndpoint, error::match_response,
    options::compute_failover_delay,
};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// The nodes that can serve a call, in order of preference.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NodeGroup {
    Validators,
    Matchers,
    ValidatorsThenMatchers,
    MatchersThenValidators,
}

/// The highest height seen on one chain.
#[derive(Default)]
pub(crate) struct SeenHeight(AtomicU64);

impl SeenHeight {
    pub fn get(&self) -> BlockHeight {
        BlockHeight(self.0.load(Relaxed))
    }

    pub fn raise_to(&self, height: BlockHeight) {
        self.0.fetch_max(height.0, Relaxed);
    }

    /// Records a response's `height`, which a node may not put below the call's `min_height`.
    pub fn record_read(
        &self,
        min_height: BlockHeight,
        height: BlockHeight,
    ) -> Result<(), CallError> {
        self.raise_to(height);
        if height < min_height { Err(CallError::Behind { height }) } else { Ok(()) }
    }
}

pub(crate) struct Directory {
    pub genesis: GenesisHeader,
    pub chain_id: ChainId,
    pub options: ClientOptions,
    pub settlement_height: SeenHeight,
    pub log_height: SeenHeight,
    pub matcher_set: watch::Sender<Arc<MatcherSet>>,
    /// Asks `follow_ledger` to read the ledger now.
    pub refresh_signal: Notify,
    ledger: Mutex<Option<Arc<LedgerView>>>,
    /// Spreads clients over the nodes.
    node_offset: usize,
    /// The current index of each `NodeGroup`.
    cursors: [AtomicUsize; 4],
    connections: Mutex<HashMap<NodeEndpoint, NodeConnection>>,
}

impl Directory {
    pub fn new(genesis: GenesisHeader, options: ClientOptions) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            matcher_set: watch::Sender::new(Arc::new(genesis.matchers.clone())),
            genesis,
            options,
            settlement_height: SeenHeight::default(),
            log_height: SeenHeight::default(),
            refresh_signal: Notify::new(),
            ledger: Mutex::default(),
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
            false => select(&self.genesis.validators, index),
        }
    }

    /// Returns the shared connection for queries.
    pub fn get_connection(&self, endpoint: NodeEndpoint) -> NodeConnection {
        let mut connections = self.connections.lock();
        connections.retain(|_, connection| !connection.is_closed());
        let entry = connections.entry(endpoint);
        entry.or_insert_with_key(|key| NodeConnection::open(key.clone(), self.chain_id)).clone()
    }

    pub fn discard_connection(&self, connection: &NodeConnection) {
        self.connections.lock().remove(connection.get_endpoint());
    }

    /// Moves `group` to its next node.
    pub fn skip_node(&self, group: NodeGroup) {
        let index = self.cursors[group as usize].fetch_add(1, Relaxed);
        self.connections.lock().remove(&self.select_node(group, index));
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
            self.discard_connection(&connection);
            sleep(compute_failover_delay(failure_count)).await;
        }
        Err(ClientError::Unavailable { timeout, last_error: Box::new(last_error) })
    }

    /// Sends `query` to successive nodes until `parse` accepts a response.
    pub async fn query_with_failover<T>(
        &self,
        group: NodeGroup,
        query: Query,
        parse: impl Fn(Response) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (query, parse, timeout) = (&query, &parse, self.options.attempt_timeout);
        self.call_with_failover(group, |node| async move {
            parse(node.run_with_timeout(timeout, node.query(query.clone())).await?)
        })
        .await
    }

    /// Reads the ledger, and adopts its newest matcher set.
    pub async fn read_ledger(&self) -> Result<Arc<LedgerView>, ClientError> {
        let min_height = self.settlement_height.get();
        let query = Query::GetLedger { min_height };
        self.query_with_failover(NodeGroup::ValidatorsThenMatchers, query, |response| {
            let view: Arc<LedgerView> = match_response!(response, Response::Ledger(v) => v.into())?;
            let set = self.get_newest_set(&view)?;
            self.settlement_height.record_read(min_height, view.height)?;
            let mut ledger = self.ledger.lock();
            if ledger.as_ref().is_none_or(|cached| cached.height <= view.height) {
                *ledger = Some(view.clone());
                if *self.get_matcher_set() != *set {
                    self.matcher_set.send_replace(Arc::new(set.clone()));
                }
            }
            Ok(view)
        })
        .await
    }

    fn get_newest_set<'a>(&self, view: &'a LedgerView) -> Result<&'a MatcherSet, ClientError> {
        let sizes = MIN_COMMITTEE_SIZE..=MAX_MATCHER_COUNT;
        (view.epochs.last().map(|epoch| &epoch.matcher_set))
            .filter(|set| sizes.contains(&set.members.len()))
            .filter(|set| set.epoch.0 > 0 || **set == self.genesis.matchers)
            .ok_or(ClientError::UnexpectedResponse { expected: "a ledger with a matcher set" })
    }

    /// Reads the ledger periodically and on `refresh_signal`, forever.
    pub async fn follow_ledger(&self) {
        let mut advanced_at = Instant::now();
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            timeout(MAX_REFRESH_INTERVAL, self.refresh_signal.notified()).await.ok();
            let previous_height = self.get_cached_ledger().height;
            match self.read_ledger().await {
                Ok(view) if view.height > previous_height => advanced_at = Instant::now(),
                // A partitioned node answers, but would hide a rotation.
                Ok(_) if advanced_at.elapsed() > self.options.attempt_timeout => {
                    self.skip_node(NodeGroup::ValidatorsThenMatchers);
                    advanced_at = Instant::now();
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot refresh the matcher set"),
            }
        }
    }
}
