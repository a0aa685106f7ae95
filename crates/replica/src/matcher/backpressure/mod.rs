//! Limits the order log's rate to what its consumers can process: the settlement chain, and each
//! matcher's execution.
//!
//! The log runs at the speed of its fastest quorum. Without a limit, a slower matcher's backlog grows, and
//! once a quorum needs that matcher, no fill is certified until it has caught up. A slower settlement chain
//! ends in the lease's expiry. See `journal/backpressure.md`.

mod progress;

use std::collections::BTreeMap;

use bexley_crypto::Committee;
use bexley_types::{
    BlockHeight, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, compute_fault_limit,
};

pub(super) use self::progress::MeanRate;
use self::progress::{Backlog, Consumer, LogProgress, STALL_TIMEOUT_US};
use super::chains::Chains;
use crate::{MatcherMessage, PeerMessage, context::Context};

/// Between two updates of the limit, and two of this matcher's reports.
pub(super) const UPDATE_INTERVAL_US: u64 = 100 * MILLISECOND_US;
/// A matcher limits nothing until it has lagged for this long. A market crash is over by then, and refusing
/// its orders would cost more than the few seconds of lag.
const MIN_LAG_DURATION_US: u64 = 10 * SECOND_US;
/// The time that a slow matcher may need to catch up after that.
const MATCHER_TARGET_US: u64 = 2 * SECOND_US;
/// A matcher that is further behind is faulty. It limits nothing, and gets its batches from histories.
const MAX_MATCHER_LAG_US: u64 = 10 * SECOND_US;
/// A matcher keeps the proposals of this many uncommitted blocks, by the chain's `MAX_PROOF_DISTANCE`.
const MAX_KEPT_BLOCK_COUNT: usize = 512;
/// The limit stays above this part of a matcher's own rate, so one that catches up quickly causes none.
const MIN_MATCHER_RATE_FRACTION: f64 = 0.7;
/// Another matcher causes no limit at which this node's executor would be less busy than this. So one
/// with half of this node's speed keeps up, and a Byzantine one leaves this part of the capacity.
const MIN_UTILIZATION: f64 = 0.4;
/// At a lower rate, views would become shorter, and their fixed cost would slow that matcher further.
const SLOW_BLOCK_INTERVAL_US: u64 = 25 * MILLISECOND_US;
/// A matcher below this part of that rate could not keep up at any permitted limit, so it causes none.
const MIN_HELPED_RATE_FRACTION: f64 = 0.85;
/// A matcher that is further behind does not count as a voter.
const MAX_VOTER_LAG_US: u64 = SECOND_US;
const LOG_INTERVAL_US: u64 = 10 * SECOND_US;
/// The time that the settlement chain may need to catch up is this part of the lease.
const SETTLEMENT_TARGET_PERCENT: u64 = 40;
/// The limit stays above this part of its rate, so the backlog of a stall drains without a refusal.
const MIN_SETTLEMENT_RATE_FRACTION: f64 = 0.85;
/// Half of it exceeds a burst's latency, or a gap after a failed leader.
const MIN_SETTLEMENT_TARGET_US: u64 = 4 * SECOND_US;

/// Both are of the whole log, in units of work a second.
#[derive(Clone, Copy)]
pub(super) struct RateLimit {
    pub max_rate: f64,
    pub current_rate: f64,
}

struct Peer {
    execution: Consumer,
    /// From a lag of `MAX_VOTER_LAG_US`, until one of half of that.
    lagging_since: Option<MonotonicTime>,
    /// These three are of its last report.
    executed_height: BlockHeight,
    is_voting: bool,
    reported_at: MonotonicTime,
}

impl Peer {
    fn has_recent_report(&self, now: MonotonicTime) -> bool {
        now.get_us_since(self.reported_at) <= STALL_TIMEOUT_US
    }
}

#[derive(Default)]
pub(super) struct Backpressure {
    /// See `ReplicaConfig::ignored_slow_matcher_count`.
    ignored_matcher_count: usize,
    log: LogProgress,
    log_rate: MeanRate,
    settlement: Option<Consumer>,
    peers: BTreeMap<NodeKey, Peer>,
    /// Whether a matcher limits the rate, or is about to.
    has_slow_matcher: bool,
    /// The executor's busy microseconds in a second.
    busy_rate: MeanRate,
    /// Since `updated_at`.
    busy_us: u64,
    busy_since: Option<MonotonicTime>,
    updated_at: MonotonicTime,
    /// `LogProgress::total_work` at that time.
    updated_work: u64,
    next_log_at: MonotonicTime,
}

impl Backpressure {
    pub fn new(ignored_matcher_count: usize) -> Self {
        Self { ignored_matcher_count, ..Self::default() }
    }

    pub fn clear_blocks(&mut self, next_batch_sequence: u64) {
        self.log.clear_blocks(next_batch_sequence);
    }

    pub fn record_block(&mut self, now: MonotonicTime, height: BlockHeight, request_work: u64) {
        self.log.record_block(now, height, request_work);
    }

    pub fn record_batch(&mut self, batch_sequence: u64, receipt_count: u32) {
        self.log.record_batch(batch_sequence, receipt_count);
    }

    /// `is_executing` holds until the next call.
    pub fn record_utilization(&mut self, now: MonotonicTime, is_executing: bool) {
        let busy_since = std::mem::replace(&mut self.busy_since, is_executing.then_some(now));
        self.busy_us += busy_since.map_or(0, |since| now.get_us_since(since));
    }

    pub fn record_report(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        executed_height: BlockHeight,
        is_voting: bool,
    ) {
        let previous = self.peers.remove(&sender);
        let lagging_since = previous.as_ref().and_then(|peer| peer.lagging_since);
        let execution = match previous {
            Some(peer)
                if !peer.execution.is_stalled(now) || executed_height <= peer.executed_height =>
            {
                peer.execution
            }
            _ => {
                let backlog = self.log.measure_execution_backlog(now, executed_height);
                Consumer::new(now, backlog, self.log_rate)
            }
        };
        self.peers.insert(
            sender,
            Peer { execution, lagging_since, executed_height, is_voting, reported_at: now },
        );
    }

    /// Returns whether `peer` will need a history for the next block, which would bring its batches again.
    pub fn is_far_behind(&self, now: MonotonicTime, peer: &NodeKey) -> bool {
        self.peers.get(peer).is_some_and(|peer| {
            let Backlog { age_us, block_count, .. } = peer.execution.backlog;
            peer.has_recent_report(now)
                && (age_us > MAX_MATCHER_LAG_US || block_count > MAX_KEPT_BLOCK_COUNT)
        })
    }

    /// The ledger has resolved the batches below `resolved_end`. `lease_us` is `None` under rules without one.
    pub fn update_limit(
        &mut self,
        now: MonotonicTime,
        resolved_end: u64,
        lease_us: Option<u64>,
    ) -> Option<RateLimit> {
        let elapsed_us = now.get_us_since(std::mem::replace(&mut self.updated_at, now));
        let previous_work = std::mem::replace(&mut self.updated_work, self.log.total_work);
        self.log_rate.add_sample(self.log.total_work - previous_work, elapsed_us);
        self.busy_rate.add_sample(std::mem::take(&mut self.busy_us), elapsed_us);
        for peer in self.peers.values_mut() {
            let backlog = self.log.measure_execution_backlog(now, peer.executed_height);
            peer.execution.update_backlog(now, backlog);
            peer.lagging_since = (peer.lagging_since)
                .filter(|_| 2 * backlog.age_us > MAX_VOTER_LAG_US)
                .or((backlog.age_us > MAX_VOTER_LAG_US).then_some(now));
        }
        let backlog = self.log.measure_settlement_backlog(now, resolved_end);
        let settlement = self.settlement.get_or_insert(Consumer::new(now, backlog, self.log_rate));
        let was_stalled = settlement.is_stalled(now);
        settlement.update_backlog(now, backlog);
        if was_stalled {
            settlement.rate = self.log_rate;
        }
        // A stall says nothing about the capacity, and the lease ends a long one.
        let settlement_limit =
            lease_us.filter(|_| !settlement.is_stalled(now)).and_then(|lease_us| {
                let target_us = lease_us / 100 * SETTLEMENT_TARGET_PERCENT;
                let limit =
                    settlement.compute_rate_limit(target_us.max(MIN_SETTLEMENT_TARGET_US))?;
                Some(limit.max(MIN_SETTLEMENT_RATE_FRACTION * settlement.rate.0))
            });
        let matcher_limit = self.compute_matcher_limit(now);
        self.has_slow_matcher = matcher_limit.is_some_and(|limit| limit < 2.0 * self.log_rate.0);
        let limits = settlement_limit.into_iter().chain(matcher_limit);
        let max_rate = limits.reduce(f64::min)?;
        Some(RateLimit { max_rate, current_rate: self.log_rate.0 })
    }

    /// Returns the least time between two of this node's proposals, beyond the configured one.
    pub fn get_block_interval_us(&self) -> u64 {
        if self.has_slow_matcher { SLOW_BLOCK_INTERVAL_US } else { 0 }
    }

    fn compute_matcher_limit(&self, now: MonotonicTime) -> Option<f64> {
        let utilization = self.busy_rate.0.max(1.0) / SECOND_US as f64;
        let min_rate = self.log_rate.0 * MIN_UTILIZATION / utilization;
        let mut limits: Vec<_> = (self.peers.values())
            .filter(|peer| {
                peer.lagging_since.is_some_and(|at| now.get_us_since(at) >= MIN_LAG_DURATION_US)
            })
            .map(|peer| &peer.execution)
            .filter(|it| !it.is_stalled(now) && it.backlog.age_us <= MAX_MATCHER_LAG_US)
            .filter(|it| it.rate.0 >= MIN_HELPED_RATE_FRACTION * min_rate)
            .filter_map(|it| {
                let limit = it.compute_rate_limit(MATCHER_TARGET_US)?;
                Some(limit.max(MIN_MATCHER_RATE_FRACTION * it.rate.0))
            })
            .collect();
        limits.sort_by(f64::total_cmp);
        Some(limits.get(self.ignored_matcher_count)?.max(min_rate))
    }

    /// Returns whether `member` could vote on the next block. Release 0.4.0 sends no report.
    fn is_voter(&self, context: &Context<'_>, member: &NodeKey) -> bool {
        !context.environment.is_link_down(member)
            && self.peers.get(member).is_none_or(|peer| {
                peer.is_voting
                    && peer.has_recent_report(context.now)
                    && peer.execution.backlog.age_us <= MAX_VOTER_LAG_US
            })
    }

    /// Returns whether `update_limit` and `report_progress` are due.
    pub fn is_update_due(&self, context: &mut Context<'_>) -> bool {
        context.is_due(self.updated_at.add_us(UPDATE_INTERVAL_US))
    }

    /// Tells the other members how far this one has executed, and sets the gauges. Both are 0 on a node
    /// that cannot judge the others.
    pub fn report_progress(&mut self, context: &mut Context<'_>, chains: &Chains) {
        let committee = chains.order_log.get_voting_committee();
        self.peers.retain(|key, _| committee.is_some_and(|it| it.find_member(key).is_some()));
        self.log_slowest_peer(context.now);
        let is_voting = chains.order_log.find_voting_obstacle().is_none();
        if let Some(committee) = committee {
            let executed_height = chains.order_log_application.get_view().position.log_height;
            let report = MatcherMessage::Progress { executed_height, is_voting };
            context.send_message(committee.iter_node_keys(), &PeerMessage::Matcher(report));
        }
        let (spare_count, fault_limit) = (committee.filter(|_| is_voting))
            .map(|it| {
                (self.count_spare_voters(context, it), compute_fault_limit(it.get_members().len()))
            })
            .unwrap_or_default();
        context.set_gauge("spare_matchers", spare_count as u64);
        context.set_gauge("matcher_fault_limit", fault_limit as u64);
    }

    fn log_slowest_peer(&mut self, now: MonotonicTime) {
        let reporting = self.peers.iter().filter(|(_, peer)| peer.has_recent_report(now));
        let slowest = reporting.map(|(key, peer)| (peer.execution.backlog.age_us, key)).max();
        if let Some((lag_us, peer)) = slowest
            && lag_us > MAX_VOTER_LAG_US
            && now >= self.next_log_at
        {
            self.next_log_at = now.add_us(LOG_INTERVAL_US);
            tracing::warn!(%peer, lag_ms = lag_us / MILLISECOND_US, "a matcher lags");
        }
    }

    fn count_spare_voters(&self, context: &Context<'_>, committee: &Committee) -> usize {
        let voters = committee.iter_node_keys().filter(|member| self.is_voter(context, member));
        voters.count().saturating_sub(committee.get_quorum_size())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_matcher_that_reports_a_long_lag_gets_no_batches() {
        for (block_interval_us, lag_block_count, report_age_us, expected) in [
            (25_000, 300, 0, false),
            (25_000, 450, 0, true),
            (5_000, 600, 0, true),
            // It may have been restarted with a release that sends no report.
            (25_000, 450, 2 * SECOND_US, false),
        ] {
            let (mut backpressure, mut now) = (Backpressure::default(), MonotonicTime(0));
            for height in 1..=1_000 {
                now = now.add_us(block_interval_us);
                backpressure.record_block(now, BlockHeight(height), 100);
            }
            backpressure.record_report(
                now,
                NodeKey::ZERO,
                BlockHeight(1_000 - lag_block_count),
                true,
            );
            assert_eq!(
                backpressure.is_far_behind(now.add_us(report_age_us), &NodeKey::ZERO),
                expected
            );
        }
    }
}
