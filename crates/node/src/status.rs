//! The replica's latest status, for the other threads.

use std::time::{Duration, Instant, SystemTime};

use bexley_replica::{Readiness, VotingObstacle};
use bexley_types::{
    BlockHeader, BookGeneration, Epoch, GenesisHeader, SECOND_US, Timestamp,
    client_protocol::{ChainStatus, MAX_BLOCK_AGE_US, NodeStatus},
};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{ChainSettings, NodeConfig, NodeRole};

/// The replica thread reports at least once a second, unless it is blocked or has stopped.
const MAX_STATUS_AGE: Duration = Duration::from_secs(10);
/// Every vote waits for a sync of the vote log, so a node whose sync takes longer does not vote.
const MAX_SYNC_AGE: Duration = Duration::from_secs(10);
/// Every start and every change of epoch passes through an obstacle for a moment.
const FIRST_OBSTACLE_LOG_DELAY: Duration = Duration::from_secs(5);
const OBSTACLE_LOG_INTERVAL: Duration = Duration::from_secs(30);

/// The chains of which the node has no recent block: it is cut off or behind, or they are halted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Staleness {
    pub is_settlement_stale: bool,
    /// Always false on a validator, and true on another node until it has loaded its order log.
    pub is_log_stale: bool,
    /// Settlement is stale but not halted: its recent blocks came only from matchers.
    #[serde(skip)]
    pub is_settlement_indirect: bool,
}

impl Staleness {
    pub fn is_any_stale(self) -> bool {
        self.is_settlement_stale || self.is_log_stale
    }
}

/// When a chain's height last changed on this node.
struct ChainProgress {
    advanced_at: Instant,
    /// The first change only reports the block that the node has loaded.
    change_count: u64,
    max_block_age: Duration,
}

impl ChainProgress {
    fn new(settings: &ChainSettings) -> Self {
        // A chain whose idle blocks are over a second apart needs that interval as a margin.
        let margin_us = Some(settings.idle_block_interval_us).filter(|us| *us > SECOND_US);
        let max_age_us = MAX_BLOCK_AGE_US.saturating_add(margin_us.unwrap_or(0));
        Self {
            advanced_at: Instant::now(),
            change_count: 0,
            max_block_age: Duration::from_micros(max_age_us),
        }
    }

    /// The block's timestamp detects a node that advances far behind the chain. `advanced_at`
    /// detects a stall after a block whose timestamp is in the future.
    fn is_stale(&self, block_time: Timestamp) -> bool {
        let produced_at = SystemTime::UNIX_EPOCH + Duration::from_micros(block_time.0);
        let block_age = produced_at.elapsed().unwrap_or_default();
        block_age > self.max_block_age || self.is_stalled()
    }

    fn record_change(&mut self, now: Instant) {
        (self.advanced_at, self.change_count) = (now, self.change_count + 1);
    }

    /// Once a block has arrived, the result does not depend on the system clock.
    fn is_advancing(&self, block_time: Timestamp) -> bool {
        !if self.change_count > 1 { self.is_stalled() } else { self.is_stale(block_time) }
    }

    fn is_stalled(&self) -> bool {
        self.advanced_at.elapsed() > self.max_block_age
    }
}

struct StatusReport {
    status: NodeStatus,
    readiness: Readiness,
    /// Why the service that runs on this node, such as a gateway, is not ready.
    service_causes: Vec<&'static str>,
    /// The node has an order log, and its replica has not reported yet.
    is_log_loading: bool,
    started_at: SystemTime,
    updated_at: Instant,
    /// When the oldest unfinished sync of the vote log was requested.
    sync_requested_at: Option<Instant>,
    /// `None` without a `Readiness::voting_obstacle`.
    next_obstacle_log_at: Option<Instant>,
    settlement: ChainProgress,
    /// Like `settlement`, but without the blocks that came from matchers.
    direct_settlement: ChainProgress,
    /// Whether settlement has been direct at any time since the start.
    has_reached_validator: bool,
    order_log: ChainProgress,
}

impl StatusReport {
    /// Returns `obstacle` if a log line about it is due.
    fn take_due_obstacle(
        &mut self,
        now: Instant,
        obstacle: Option<VotingObstacle>,
    ) -> Option<VotingObstacle> {
        let log_at = self.next_obstacle_log_at.unwrap_or(now + FIRST_OBSTACLE_LOG_DELAY);
        let is_due = now >= log_at;
        self.next_obstacle_log_at =
            obstacle.map(|_| if is_due { now + OBSTACLE_LOG_INTERVAL } else { log_at });
        obstacle.filter(|_| is_due)
    }
}

pub(crate) struct SharedStatus(Mutex<StatusReport>);

impl SharedStatus {
    /// Starts as a node that is syncing from the genesis block.
    pub fn new(genesis: &GenesisHeader, config: &NodeConfig) -> Self {
        let header = BlockHeader::from_genesis(genesis);
        let settlement = ChainStatus {
            height: header.height,
            block_digest: header.compute_digest(),
            timestamp: header.timestamp,
            view: header.view,
            is_voting: false,
            is_leader: false,
            is_archive: config.settlement.is_archive,
        };
        let status = NodeStatus {
            is_ready: false,
            matcher_epoch: Epoch(0),
            book_generation: BookGeneration(0),
            settlement,
            order_log: None,
            log_position: None,
            accepts_requests: false,
            unresolved_receipt_count: 0,
        };
        Self(Mutex::new(StatusReport {
            status,
            readiness: Readiness::default(),
            service_causes: Vec::new(),
            is_log_loading: config.role != NodeRole::Validator,
            started_at: SystemTime::now(),
            updated_at: Instant::now(),
            sync_requested_at: None,
            next_obstacle_log_at: None,
            settlement: ChainProgress::new(&config.settlement),
            direct_settlement: ChainProgress::new(&config.settlement),
            has_reached_validator: false,
            order_log: ChainProgress::new(&config.order_log),
        }))
    }

    pub fn set_status(
        &self,
        mut status: NodeStatus,
        mut readiness: Readiness,
        sync_requested_at: Option<Instant>,
    ) {
        let (now, mut report) = (Instant::now(), self.0.lock());
        if sync_requested_at.is_some_and(|requested_at| now - requested_at > MAX_SYNC_AGE) {
            let chains = [&mut status.settlement].into_iter().chain(&mut status.order_log);
            for chain in chains.filter(|chain| chain.is_voting) {
                chain.is_voting = false;
                readiness.voting_obstacle = Some(VotingObstacle::VoteLogHung);
            }
        }
        let logged_obstacle = report.take_due_obstacle(now, readiness.voting_obstacle);
        (report.sync_requested_at, report.is_log_loading) = (sync_requested_at, false);
        let previous = std::mem::replace(&mut report.status, status.clone());
        (report.readiness, report.updated_at) = (readiness, now);
        report.has_reached_validator |= !readiness.is_settlement_indirect;
        if previous.settlement.height != status.settlement.height {
            report.settlement.record_change(now);
            if !readiness.is_settlement_indirect {
                report.direct_settlement.record_change(now);
            }
        }
        if previous.log_position != status.log_position {
            report.order_log.record_change(now);
        }
        drop(report);
        if let Some(obstacle) = logged_obstacle {
            let cause = obstacle.get_cause();
            tracing::warn!(cause, "this member cannot vote: {}", obstacle.get_description());
        }
        if (previous.is_ready, previous.matcher_epoch) != (status.is_ready, status.matcher_epoch) {
            let (height, matcher_epoch) = (status.settlement.height.0, status.matcher_epoch.0);
            tracing::info!(is_ready = status.is_ready, height, matcher_epoch, "status changed");
        }
    }

    pub fn get_start_time(&self) -> SystemTime {
        self.0.lock().started_at
    }

    pub fn get_pending_sync_age(&self) -> Duration {
        self.0
            .lock()
            .sync_requested_at
            .map_or(Duration::ZERO, |requested_at| requested_at.elapsed())
    }

    pub fn set_unready_causes(&self, causes: Vec<&'static str>) {
        self.0.lock().service_causes = causes;
    }

    /// The node is ready if the list is empty.
    pub fn list_unready_causes(&self) -> Vec<&'static str> {
        let staleness = self.get_staleness();
        let causes = [
            ("syncing", !self.get_status().is_ready),
            ("settlement_stale", staleness.is_settlement_stale),
            ("order_log_stale", staleness.is_log_stale),
        ];
        let causes = causes.into_iter().filter_map(|(cause, is_true)| is_true.then_some(cause));
        causes.chain(self.0.lock().service_causes.iter().copied()).collect()
    }

    pub fn mark_stopped(&self) {
        let mut report = self.0.lock();
        (report.status.is_ready, report.readiness) = (false, Readiness::default());
    }

    pub fn get_readiness(&self) -> Readiness {
        let report = self.0.lock();
        if report.updated_at.elapsed() < MAX_STATUS_AGE {
            report.readiness
        } else {
            Readiness::default()
        }
    }

    /// A node whose replica thread does not report is not ready.
    pub fn get_status(&self) -> NodeStatus {
        let report = self.0.lock();
        let is_ready = report.status.is_ready && report.updated_at.elapsed() < MAX_STATUS_AGE;
        NodeStatus { is_ready, ..report.status.clone() }
    }

    /// Clears `status.is_ready` for the client port, unless each of the node's chains advances.
    pub fn clear_ready_if_stalled(&self, status: &mut NodeStatus) {
        let report = self.0.lock();
        status.is_ready &= report.settlement.is_advancing(status.settlement.timestamp)
            && status.log_position.is_none_or(|it| report.order_log.is_advancing(it.log_time));
    }

    /// Unlike `Staleness::is_log_stale`, it does not depend on the system clock.
    pub fn is_log_stalled(&self) -> bool {
        let report = self.0.lock();
        report.status.log_position.is_some() && report.order_log.is_stalled()
    }

    pub fn get_staleness(&self) -> Staleness {
        let report = self.0.lock();
        // The blocks' times as this node's clock would show them.
        let Readiness { settlement_clock_lead_us, log_clock_lead_us, .. } = report.readiness;
        let log_time = report.status.log_position.map(|it| it.log_time.add_us(log_clock_lead_us));
        let block_time = report.status.settlement.timestamp.add_us(settlement_clock_lead_us);
        // A node that reaches no validator cannot relay a transaction.
        let is_settlement_stale = report.direct_settlement.is_stale(block_time)
            || (report.readiness.is_settlement_indirect && !report.has_reached_validator);
        Staleness {
            is_settlement_stale,
            is_settlement_indirect: is_settlement_stale && !report.settlement.is_stale(block_time),
            is_log_stale: log_time
                .map_or(report.is_log_loading, |time| report.order_log.is_stale(time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_crypto::NativeCrypto;
    use bexley_ledger::fixtures::{TestConfig, TestGenesis};

    use super::*;

    #[test]
    fn a_node_with_a_hung_sync_does_not_vote() {
        let genesis = TestGenesis::new(NativeCrypto::new_shared(), TestConfig::default());
        let address = "127.0.0.1:0".parse().unwrap();
        let config = NodeConfig::new("v", NodeRole::Validator, address, address);
        let shared = SharedStatus::new(&genesis.header, &config);
        let mut status = shared.get_status();
        status.settlement.is_voting = true;
        for (requested_at, is_expected) in
            [(Some(Instant::now() - 2 * MAX_SYNC_AGE), false), (None, true)]
        {
            shared.set_status(status.clone(), Readiness::default(), requested_at);
            assert_eq!(shared.get_status().settlement.is_voting, is_expected);
            assert_eq!(shared.get_pending_sync_age() < MAX_SYNC_AGE, is_expected);
        }
    }

    #[test]
    fn an_order_log_that_is_not_loaded_yet_is_stale() {
        let genesis = TestGenesis::new(NativeCrypto::new_shared(), TestConfig::default());
        let address = "127.0.0.1:0".parse().unwrap();
        for (role, is_expected) in [(NodeRole::Gateway, true), (NodeRole::Validator, false)] {
            let config = NodeConfig::new("node", role, address, address);
            let shared = SharedStatus::new(&genesis.header, &config);
            assert_eq!(shared.get_staleness().is_log_stale, is_expected, "{role:?}");
        }
    }

    #[test]
    fn settlement_is_stale_after_a_start_until_a_validator_supplies_a_block() {
        let genesis = TestGenesis::new(NativeCrypto::new_shared(), TestConfig::default());
        let address = "127.0.0.1:0".parse().unwrap();
        let mut config = NodeConfig::new("gateway", NodeRole::Gateway, address, address);
        config.settlement.idle_block_interval_us = 3_600 * SECOND_US;
        let shared = SharedStatus::new(&genesis.header, &config);
        let mut status = shared.get_status();
        status.settlement.timestamp = Timestamp(u64::MAX / 2);
        let commit_block = |is_settlement_indirect| {
            status.settlement.height = status.settlement.height.next();
            let readiness = Readiness { is_settlement_indirect, ..Readiness::default() };
            shared.set_status(status.clone(), readiness, None);
            shared.get_staleness().is_settlement_stale
        };
        assert_eq!([true, true, false, true].map(commit_block), [true, true, false, false]);
    }

    #[test]
    fn a_chain_advances_whatever_the_system_clock_shows() {
        let (advanced_at, max_block_age) = (Instant::now(), Duration::from_secs(3_600));
        let mut progress = ChainProgress { advanced_at, change_count: 0, max_block_age };
        for is_expected in [false, true] {
            progress.record_change(advanced_at);
            assert_eq!(progress.is_advancing(Timestamp(0)), is_expected);
        }
    }
}
