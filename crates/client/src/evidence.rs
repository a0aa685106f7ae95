//! Adopts heights, matcher sets and the book generation, each only on a finality proof.
//!
//! A node that reports a new height must prove it with its newest final header, or its answer is
//! discarded. A proof can still be old. The wall clock serves only to decide when to ask another node.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{
    BlockHeader, BlockHeight, SECOND_US, SettlementContent, Tier,
    client_protocol::{CallError, LedgerView, Query, Response},
    compute_fault_limit, hash_matcher_sets,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ClientError, NodeConnection, VerificationError,
    blocking::run_blocking,
    directory::{Directory, NodeGroup},
    error::match_response,
    get_wall_time,
};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// A header that is older than this may hide a rotation.
const MAX_HEADER_AGE_US: u64 = 5 * SECOND_US;
/// The validators in a sample. They exceed f up to n = 48. Beyond that,
/// all are Byzantine with odds below 3^-16.
pub(crate) const SAMPLE_SIZE: usize = 16;

/// A node may not answer below the call's `min_height`.
pub(crate) fn check_min_height(
    height: BlockHeight,
    min_height: BlockHeight,
) -> Result<(), CallError> {
    if height < min_height { Err(CallError::Behind { height }) } else { Ok(()) }
}

impl Directory {
    /// Returns `node`'s newest header of `tier`, verified and at or above `claimed`.
    pub async fn fetch_final_header(
        &self,
        node: &NodeConnection,
        tier: Tier,
        claimed: BlockHeight,
    ) -> Result<BlockHeader, ClientError> {
        let response = self.query_node(node, Query::GetFinalHeader { tier }).await?;
        let tip = match_response!(response, Response::FinalHeader(tip) => tip)?;
        let (proven, set) = (tip.header.height, self.get_matcher_set());
        if proven < claimed {
            return Err(VerificationError::UnprovenHeight { claimed, proven }.into());
        }
        if tier == Tier::OrderLog && tip.header.epoch > set.epoch {
            self.refresh_signal.notify_one();
        }
        if tier == Tier::Settlement {
            self.follow_validators(node, tip.header.epoch).await?;
        }
        let verifier = self.verifier.clone();
        // Only the newest set counts, because retired keys can sign any height.
        let verify = move || match tier {
            Tier::Settlement => verifier.verify_settlement_header(&tip).and(Ok(tip.header)),
            Tier::OrderLog => verifier.verify_order_log_header(&tip, &set).and(Ok(tip.header)),
        };
        Ok(run_blocking(verify).await?)
    }

    /// Makes `height`, which `node` reported, the minimum of later reads once `node` proves it.
    pub async fn confirm_height(
        &self,
        node: &NodeConnection,
        tier: Tier,
        height: BlockHeight,
    ) -> Result<(), ClientError> {
        let seen_height = match tier {
            Tier::Settlement => &self.settlement_height,
            Tier::OrderLog => &self.log_height,
        };
        if height <= seen_height.get() {
            return Ok(());
        }
        let _guard =
            node.run_with_timeout(self.options.attempt_timeout, node.lock_header()).await?;
        if height > seen_height.get() {
            self.fetch_final_header(node, tier, height).await?;
            seen_height.raise_to(height);
        }
        Ok(())
    }

    /// Reads the ledger, and adopts its matcher sets and its book generation.
    pub async fn read_ledger(&self) -> Result<Arc<LedgerView>, ClientError> {
        let min_height = self.settlement_height.get();
        let attempt = |node| self.read_node_ledger(node, min_height);
        self.call_with_failover(NodeGroup::ValidatorsThenMatchers, attempt).await
    }

    /// Reads ledgers until headers have proven the epochs and the book generation of `agreed`.
    pub async fn follow_epochs(&self, agreed: &LedgerView) -> Result<(), ClientError> {
        let check_epochs = || {
            let cached = self.get_cached_ledger();
            let is_current = self.get_validators().get_epoch() >= agreed.validator_epoch
                && cached.epochs.len() >= agreed.epochs.len()
                && cached.book_generation >= agreed.book_generation;
            is_current.then_some(()).ok_or(CallError::Behind { height: cached.height })
        };
        if check_epochs().is_ok() {
            return Ok(());
        }
        let attempt = |node| async move {
            self.read_node_ledger(node, agreed.height).await?;
            Ok(check_epochs()?)
        };
        self.call_with_failover(NodeGroup::ValidatorsThenMatchers, attempt).await
    }

    async fn read_node_ledger(
        &self,
        node: NodeConnection,
        min_height: BlockHeight,
    ) -> Result<Arc<LedgerView>, ClientError> {
        let response = match self.query_node(&node, Query::GetLedger { min_height }).await {
            Err(ClientError::Call(CallError::Syncing)) if self.options.accepts_stale_ledger => {
                self.query_node(&node, Query::GetLastLedger).await?
            }
            result => result?,
        };
        let view = match_response!(response, Response::Ledger(view) => *view)?;
        check_min_height(view.height, min_height)?;
        let header = match view.height {
            BlockHeight(0) => BlockHeader::from_genesis(&self.genesis),
            height => self.fetch_final_header(&node, Tier::Settlement, height).await?,
        };
        if header.epoch < self.get_validators().get_epoch() {
            // Retired validators could sign any state for their last heights.
            return Err(CallError::Behind { height: view.height }.into());
        }
        let ledger_clock = check_ledger_view(&view, &header)?.ledger_clock;
        // Lock deadlines are computed from these two, so they are the header's.
        let view = Arc::new(LedgerView { timestamp: header.timestamp, ledger_clock, ..view });
        self.ledger_timestamp.fetch_max(header.timestamp.0, Relaxed);
        self.ledger_header_height.raise_to(header.height);
        self.adopt_ledger(&view);
        Ok(view)
    }

    fn adopt_ledger(&self, view: &Arc<LedgerView>) {
        // The sets are those of a header that may be above `height`, so they rank first.
        let get_rank = |view: &LedgerView| (view.epochs.len(), view.book_generation, view.height);
        let mut ledger = self.ledger.lock();
        self.settlement_height.raise_to(view.height);
        if ledger.as_ref().is_some_and(|cached| get_rank(cached) > get_rank(view)) {
            return;
        }
        let previous = ledger.replace(view.clone());
        if previous.is_some_and(|previous| previous.book_generation != view.book_generation) {
            // The closed epoch's keys may have been compromised.
            self.log_height.reset();
        }
        let set = &view.epochs.last().expect("a header commits to epoch 0").matcher_set;
        if *self.get_matcher_set() != *set {
            self.acked_heights.reset_members();
            self.matcher_set.send_replace(Arc::new(set.clone()));
        }
    }

    pub fn is_ledger_recent(&self) -> bool {
        // A local clock that is behind cannot tell either.
        get_wall_time().0.abs_diff(self.ledger_timestamp.load(Relaxed)) <= MAX_HEADER_AGE_US
    }

    /// While the newest header is old, reads the ledger of a random sample of nodes at once.
    async fn sample_ledgers(&self) {
        self.sample_ledgers_until(|| self.is_ledger_recent()).await;
    }

    pub async fn sample_ledgers_until(&self, is_sufficient: impl Fn() -> bool) {
        let matchers = &self.get_matcher_set().members;
        let validators = self.get_validators();
        let validators = validators.get_members().choose_multiple(&mut rand::rng(), SAMPLE_SIZE);
        let matcher_count = compute_fault_limit(matchers.len()) + 1;
        let sample = validators.chain(matchers.choose_multiple(&mut rand::rng(), matcher_count));
        let mut reads: FuturesUnordered<_> = sample
            .map(|member| async {
                let node = self.open_connection(member.into());
                self.read_node_ledger(node, BlockHeight(0)).await
            })
            .collect();
        let read_all = async { while !is_sufficient() && reads.next().await.is_some() {} };
        timeout(self.options.attempt_timeout, read_all).await.ok();
    }

    /// Reads the ledger, from several nodes if the first one's is old.
    pub async fn read_initial_ledger(&self) -> Result<(), ClientError> {
        self.read_ledger().await?;
        self.refresh_addresses().await;
        self.sample_ledgers().await;
        self.refresh_log_clock().await;
        Ok(())
    }

    /// Returns once a node's status, which is far cheaper than its ledger, claims a new epoch or
    /// book generation. An idle client has no other sign of a forced rotation. It also returns once
    /// the node ceases to be ready, since the other nodes may then have later blocks.
    async fn wait_for_epoch_claim(&self, was_ready: &mut bool) {
        loop {
            sleep(self.options.status_interval).await;
            let node =
                self.get_connection(self.get_current_node(NodeGroup::ValidatorsThenMatchers));
            let known = (self.get_matcher_set().epoch, self.get_cached_ledger().book_generation);
            match node.run_with_timeout(self.options.attempt_timeout, node.get_status()).await {
                Ok(status) if (status.matcher_epoch, status.book_generation) <= known => {
                    if std::mem::replace(was_ready, status.is_ready) && !status.is_ready {
                        return;
                    }
                }
                _ => return,
            }
        }
    }

    /// Reads the ledger periodically, on `refresh_signal` and after an epoch claim, forever.
    pub async fn follow_ledger(&self) {
        let (mut advanced_at, mut was_ready) = (Instant::now(), true);
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            let was_ready_before_wait = was_ready;
            tokio::select! {
                () = sleep(self.options.ledger_refresh_interval) => {}
                () = self.refresh_signal.notified() => {}
                () = self.wait_for_epoch_claim(&mut was_ready) => {}
            }
            let has_stalled = was_ready_before_wait && !was_ready;
            let previous_height = self.get_cached_ledger().height;
            match self.read_ledger().await {
                Ok(view)
                    if !has_stalled && view.height > previous_height && self.is_ledger_recent() =>
                {
                    self.refresh_addresses().await;
                    advanced_at = Instant::now();
                }
                // A node that is partitioned, or that replays old headers, would hide a rotation.
                Ok(_) if has_stalled || advanced_at.elapsed() > self.options.attempt_timeout => {
                    self.skip_node(NodeGroup::ValidatorsThenMatchers);
                    self.sample_ledgers().await;
                    advanced_at = Instant::now();
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot refresh the matcher set"),
            }
            if let Some(observe_anchor) = &self.options.anchor_observer {
                observe_anchor(self.get_anchor());
            }
            self.refresh_log_clock().await;
        }
    }
}

/// If the sets changed between the view and the header, the read is repeated.
fn check_ledger_view<'a>(
    view: &LedgerView,
    header: &'a BlockHeader,
) -> Result<&'a SettlementContent, VerificationError> {
    let sets_digest = hash_matcher_sets(view.epochs.iter().map(|epoch| &epoch.matcher_set));
    let content = header.as_settlement().filter(|content| {
        content.matcher_sets_digest == sets_digest
            && content.book_generation == view.book_generation
    });
    content.ok_or(VerificationError::LedgerViewMismatch { height: header.height })
}
