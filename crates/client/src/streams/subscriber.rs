//! Keeps one subscription open on some live node, over a connection of its own.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{
    BlockHeader, BlockHeight,
    client_protocol::{CallError, Response, Subscription},
};
use tokio::time::{Instant, sleep};

use super::{outage::OutageDetector, source_lag::LagMonitor};
use crate::{
    ClientError, NodeConnection, NodeEndpoint, ResponseStream,
    directory::{Directory, NodeGroup},
    options::compute_failover_delay,
};

/// A subscription that is idle this long gets a status probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

pub struct Subscriber {
    directory: Arc<Directory>,
    node_index: usize,
    archive_index: usize,
    /// Whether later subscribers start at the nodes that this one dials.
    shares_indexes: bool,
    /// Heights below this come from an archive, because the preferred node has pruned them.
    pruned_end: BlockHeight,
    failure_count: u32,
    source: Option<Source>,
    /// Whether the node in use, or being dialed, was selected as an archive.
    uses_archive: bool,
    pub outage: OutageDetector,
    lag: LagMonitor,
}

struct Source {
    node: NodeConnection,
    responses: ResponseStream,
}

fn get_from_height(subscription: &Subscription) -> Option<BlockHeight> {
    match *subscription {
        Subscription::Blocks { from_height }
        | Subscription::Transactions { from_height }
        | Subscription::MarketBlocks { from_height, .. } => Some(from_height),
        _ => None,
    }
}

impl Subscriber {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self {
            node_index: directory.block_node_index.load(Relaxed),
            archive_index: directory.archive_index.load(Relaxed),
            shares_indexes: true,
            directory,
            pruned_end: BlockHeight(0),
            failure_count: 0,
            source: None,
            uses_archive: false,
            outage: OutageDetector::default(),
            lag: LagMonitor::default(),
        }
    }

    /// Returns the next response of the open subscription, or opens `subscription`. The caller
    /// then calls `record_progress` or `fail_over`.
    pub async fn receive_response(&mut self, subscription: &Subscription) -> Response {
        loop {
            let result = self.try_receive(subscription).await;
            if let (Err(error), Some(height)) = (&result, get_from_height(subscription))
                && self.source.is_some()
                && *error != CallError::Syncing.into()
                && height < self.directory.settlement_height.get()
            {
                let timeout = self.directory.options.operation_timeout / 2;
                self.outage.record_failure(height, error, timeout);
            }
            match result {
                Ok(Some(response)) => return response,
                Ok(None) => self.unsubscribe(),
                Err(ClientError::Call(CallError::Pruned { first_height }))
                    if !self.uses_archive =>
                {
                    // The bound is above `from_height` even if the node's is not.
                    let from_height = get_from_height(subscription).unwrap_or_default();
                    self.pruned_end =
                        first_height.max(BlockHeight(from_height.0.saturating_add(1)));
                    self.fail_over(&CallError::Pruned { first_height }).await;
                }
                Err(error) => self.fail_over(&error).await,
            }
        }
    }

    /// Returns the node that sent the last response.
    pub fn get_node(&self) -> &NodeConnection {
        &self.source.as_ref().expect("a response was received").node
    }

    /// Selects the node, and the archive, of the next subscription. No later subscriber follows it.
    pub fn set_node_index(&mut self, index: usize) {
        (self.node_index, self.archive_index, self.shares_indexes) = (index, index, false);
    }

    pub fn record_progress(&mut self) {
        self.failure_count = 0;
        self.outage.record_progress();
    }

    /// `header` is that of the last response, and verified.
    pub fn record_verified_block(&mut self, header: &BlockHeader) {
        // A reader with its own node reads old blocks.
        if let Some(source) =
            self.source.as_ref().filter(|_| self.shares_indexes && !self.uses_archive)
        {
            self.lag.record_block(&self.directory, &source.node, header);
        }
    }

    /// Ends the subscription, so that the next one may start at another height.
    pub fn unsubscribe(&mut self) {
        self.source = None;
    }

    pub async fn fail_over(&mut self, reason: &(dyn std::fmt::Display + Sync)) {
        tracing::debug!(%reason, "subscription fails over");
        self.unsubscribe();
        if self.uses_archive {
            self.archive_index =
                (self.archive_index + 1) % self.directory.list_archive_candidates().0.len();
            // If every archive is down, another node may still hold the height.
            if self.archive_index == 0 {
                self.pruned_end = BlockHeight(0);
                // The node that served the ledger may have hidden its list of archives.
                self.directory.skip_node(NodeGroup::ValidatorsThenMatchers);
            }
        } else {
            self.node_index += 1;
        }
        sleep(compute_failover_delay(self.failure_count)).await;
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Returns `None` after it has selected a faster node.
    async fn try_receive(
        &mut self,
        subscription: &Subscription,
    ) -> Result<Option<Response>, ClientError> {
        let from_height = get_from_height(subscription);
        let needs_archive = from_height.is_some_and(|height| height < self.pruned_end);
        let source = match self.source.take() {
            Some(source) if self.uses_archive == needs_archive => source,
            _ => {
                self.uses_archive = needs_archive;
                self.open_source(subscription).await?
            }
        };
        let Source { node, responses } = self.source.insert(source);
        let (directory, started_at) = (&*self.directory, Instant::now());
        let receive = async {
            tokio::select! {
                biased;
                response = responses.recv() => response.map(Some),
                matcher_index = self.lag.wait_for_faster_matcher() => {
                    tracing::debug!(matcher_index, "subscription moves to a faster matcher");
                    // `NodeGroup::MatchersThenValidators` alternates.
                    self.node_index = 2 * matcher_index;
                    Ok(None)
                }
                Err(error) = probe_node(directory, node, from_height.is_none()) => Err(error),
            }
        };
        let result = match from_height {
            // Even an idle chain makes blocks, so a node that sends none is partitioned or faulty.
            Some(_) => node.run_with_timeout(directory.options.attempt_timeout, receive).await,
            None => receive.await,
        };
        self.lag.wait_duration += started_at.elapsed();
        result
    }

    fn select_node(&self, subscription: &Subscription) -> NodeEndpoint {
        let group = match get_from_height(subscription) {
            Some(_) if self.uses_archive => {
                if self.shares_indexes {
                    self.directory.archive_index.store(self.archive_index, Relaxed);
                }
                let (candidates, _) = self.directory.list_archive_candidates();
                return candidates[self.archive_index % candidates.len()].clone();
            }
            Some(_) => {
                if self.shares_indexes {
                    self.directory.block_node_index.store(self.node_index, Relaxed);
                }
                NodeGroup::MatchersThenValidators
            }
            None => NodeGroup::Matchers,
        };
        self.directory.select_node(group, self.node_index)
    }

    async fn open_source(&mut self, subscription: &Subscription) -> Result<Source, ClientError> {
        let node = self.directory.open_connection(self.select_node(subscription));
        let timeout = self.directory.options.attempt_timeout;
        let status = node.run_with_timeout(timeout, node.get_status()).await?;
        if self.uses_archive && !status.settlement.is_archive {
            let (candidates, default_count) = self.directory.list_archive_candidates();
            if self.archive_index >= default_count {
                // This validator is past the last archive, so `fail_over` wraps to the first.
                self.archive_index = candidates.len() - 1;
                return Err(CallError::Pruned { first_height: self.pruned_end }.into());
            }
        }
        Ok(Source { responses: node.subscribe(subscription.clone()).await?, node })
    }
}

/// Fails once `node` is silent, or with `requires_matcher` once it has left the matcher set.
async fn probe_node(
    directory: &Directory,
    node: &NodeConnection,
    requires_matcher: bool,
) -> Result<Infallible, ClientError> {
    loop {
        sleep(PROBE_INTERVAL).await;
        node.run_with_timeout(directory.options.silence_timeout, node.get_status()).await?;
        let node_key = &node.get_endpoint().node_key;
        if requires_matcher && directory.get_matcher_set().find_member(node_key).is_none() {
            return Err(CallError::Unsupported.into());
        }
    }
}
