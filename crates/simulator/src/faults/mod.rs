//! Injects the faults that need no Byzantine member, and heals them.
//!
//! Any number of nodes may crash, pause or be partitioned.

mod archive_outage;
mod disks;
mod power_loss;
mod second_round;

use std::collections::BTreeSet;

use bexley_consensus::Topology;
use bexley_replica::{ChainMessage, MatcherMessage, PeerMessage, Role};
use bexley_types::{MAX_ACTIONS_PER_REQUEST, NodeKey, Tier, Transaction};

use crate::{
    byzantine::find_proposal,
    cluster::{Bottleneck, NodeId},
    random::Random,
    regions::Region,
    simulation::{Event, Simulation},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Loss,
    Delay,
    Reordering,
    Partition,
    /// Receipt batches do not reach the validators, so that a backlog builds up or expires.
    HeldReceipts,
    ClockStep,
    SlowDisks,
    SlowJobs,
    Pause,
    Crash,
    TotalPowerLoss,
    /// A crash when a message of one step of the next handover is sent.
    HandoverCrash,
    EmptyDisk,
    DamagedDisk,
    RolledBackDisk,
    /// Every node crashes just after the next proposal leaves, before its leader's sync.
    ProposalCrash,
    /// Every validator pauses, and every matcher crashes during the pause.
    MatcherCrashInPause,
    /// A bandwidth limit on the frames to some nodes.
    SlowLink,
    /// Reads of intact blocks and snapshots fail.
    ReadErrors,
    HistoryStoreOutage,
    /// It lasts beyond the healing.
    ArchiveOutage,
    /// The clock of an order log archive that never votes is up to an hour fast. It may last
    /// beyond the healing.
    FastFollowerClock,
    /// Each vote log sync of some or all matchers takes up to 3.5 s.
    SlowOrderLogSyncs,
    /// A committee loses power member by member, and only a bare quorum returns before the last goal.
    StaggeredPowerLoss,
    /// A bandwidth limit on what some nodes send, or on what leaves the matchers' region.
    SlowUplink,
    /// Up to 8,192 fills at once.
    FillBurst,
}

impl Fault {
    pub const BASIC: [Self; 17] = [
        Self::Loss,
        Self::Delay,
        Self::Reordering,
        Self::Partition,
        Self::HeldReceipts,
        Self::ClockStep,
        Self::SlowDisks,
        Self::SlowJobs,
        Self::Pause,
        Self::Crash,
        Self::TotalPowerLoss,
        Self::HandoverCrash,
        Self::EmptyDisk,
        Self::DamagedDisk,
        Self::RolledBackDisk,
        Self::ProposalCrash,
        Self::MatcherCrashInPause,
    ];
    /// They obstruct a node's catch-up. Half of the seeds enable each.
    pub const CATCH_UP: [Self; 4] =
        [Self::SlowLink, Self::ReadErrors, Self::HistoryStoreOutage, Self::ArchiveOutage];
    /// They make a current node seem stale. A quarter of the seeds enable each.
    pub const FALSE_STALENESS: [Self; 2] = [Self::FastFollowerClock, Self::SlowOrderLogSyncs];
}

/// The coverage paths of the crashes at the four steps of a handover.
const HANDOVER_STEPS: [&str; 4] = [
    "fault.crash_at_caught_up",
    "fault.crash_at_ready_for_seal",
    "fault.crash_at_seal_share",
    "fault.crash_at_seal_submission",
];

/// A severity that applies until a time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Condition {
    pub severity: u64,
    pub until_us: u64,
}

impl Condition {
    /// Returns a value below the severity, or 0 if the condition has ended.
    pub fn draw_value(self, now_us: u64, random: &mut Random) -> u64 {
        if now_us < self.until_us { random.draw_integer(0..self.severity) } else { 0 }
    }

    /// The severity is a percentage.
    pub fn draw_bool(self, now_us: u64, random: &mut Random) -> bool {
        now_us < self.until_us && random.draw_bool(self.severity)
    }
}

#[derive(Default)]
pub(crate) struct Conditions {
    pub loss_percent: Condition,
    pub reordering_percent: Condition,
    pub delay_us: Condition,
    /// Every frame between two matchers takes the whole severity longer.
    pub matcher_latency_us: Condition,
    /// The validators' frames to a paused node arrive this far apart after it resumes.
    pub backlog_interval_us: u64,
    pub disk_delay_us: Condition,
    pub job_delay_us: Condition,
    pub partition_until_us: u64,
    /// A side then still receives from the sides above it.
    pub is_partition_one_way: bool,
    /// With a value, links retransmit as TCP does, also across a partition. It is the number of packets
    /// in a million that are lost between regions.
    pub packet_loss_ppm: Option<u64>,
    pub receipts_held_until_us: u64,
    /// Its batches reach the leader, but no relay.
    pub withholding_matcher: Option<NodeId>,
    /// The validators in the matchers' region receive no message for which it returns `true`.
    pub near_validator_filter: Option<fn(&PeerMessage) -> bool>,
    /// Added to their `JobPriority::Execution` jobs, as on saturated cores.
    pub near_execution_delay_us: u64,
    /// No chunk of a settlement snapshot arrives until then.
    pub chunks_held_until_us: u64,
    /// The same for each settlement history that has a block, and for the recipient's later ones.
    pub histories_held_until_us: u64,
    held_history_recipients: Vec<NodeKey>,
    /// An index into `HANDOVER_STEPS`.
    crashing_handover_step: Option<usize>,
    crashes_at_proposal: bool,
    /// No vote log is compacted, so no compaction syncs the block logs.
    pub skips_compactions: bool,
    /// Archives or members that do not start until `end_archive_outage`, or until a quorum needs them.
    pub stopped_archives: BTreeSet<NodeId>,
    round_start_us: u64,
}

impl Simulation {
    pub fn schedule_fault(&mut self) {
        let gap_us = self.random.draw_integer(0..2 * self.scenario.mean_fault_gap_us);
        if !self.scenario.faults.is_empty() {
            self.events.schedule_after(gap_us, Event::InjectFault);
        }
    }

    fn draw_fault_end(&mut self) -> u64 {
        let max_duration_ms = self.random.choose_weighted(&[(3, 300), (5, 2_000), (2, 9_000)]);
        let until_us = self.get_now_us() + self.random.draw_duration(1..max_duration_ms);
        until_us.min(self.scenario.healing_at_us)
    }

    fn is_in_fault_round(&self) -> bool {
        self.get_now_us() >= self.conditions.round_start_us && !self.is_healed()
    }

    pub fn inject_fault(&mut self) {
        if !self.is_in_fault_round() {
            return;
        }
        self.schedule_fault();
        let (fault, until_us) =
            (self.random.choose_item(&self.scenario.faults), self.draw_fault_end());
        self.print_trace(format_args!("fault {fault:?} until_us={until_us}"));
        let mut path = self.apply_fault(fault, until_us);
        // The first injection precedes the healing, so every run has a fault.
        if path.is_none() && self.coverage.get_count("fault.any") == 0 {
            path = self.apply_fault(Fault::Crash, until_us);
        }
        if let Some(path) = path {
            self.coverage.record_path(path);
            self.coverage.record_path("fault.any");
        }
    }

    /// Returns the coverage path, or `None` if the fault had no effect.
    fn apply_fault(&mut self, fault: Fault, until_us: u64) -> Option<&'static str> {
        let (conditions, random) = (&mut self.conditions, &mut self.random);
        let (condition, severity_range, path) = match fault {
            Fault::Loss => (&mut conditions.loss_percent, 1..50, "fault.loss"),
            Fault::Delay => (&mut conditions.delay_us, 20_000..700_000, "fault.delay"),
            Fault::Reordering => (&mut conditions.reordering_percent, 5..60, "fault.reordering"),
            Fault::SlowDisks => {
                (&mut conditions.disk_delay_us, 20_000..500_000, "fault.slow_disks")
            }
            Fault::SlowJobs => (&mut conditions.job_delay_us, 10_000..400_000, "fault.slow_jobs"),
            Fault::HeldReceipts => return Some(self.hold_receipts(until_us)),
            Fault::HandoverCrash => {
                conditions.crashing_handover_step = Some(random.draw_index(HANDOVER_STEPS.len()));
                return None;
            }
            Fault::ProposalCrash => {
                conditions.crashes_at_proposal = true;
                return None;
            }
            Fault::Partition => return Some(self.partition_network(until_us)),
            Fault::ClockStep => return Some(self.step_clocks(until_us)),
            Fault::FastFollowerClock => return self.advance_follower_clock(until_us),
            Fault::SlowOrderLogSyncs => return Some(self.delay_order_log_syncs(until_us)),
            Fault::SlowLink => return Some(self.limit_bandwidth(until_us)),
            Fault::SlowUplink => return Some(self.limit_uplinks(until_us)),
            Fault::FillBurst => return Some(self.start_fill_burst()),
            Fault::ReadErrors => return Some(self.inject_read_errors(until_us)),
            Fault::HistoryStoreOutage => return Some(self.stop_history_stores(until_us)),
            Fault::ArchiveOutage => return Some(self.stop_archives()),
            Fault::StaggeredPowerLoss => return Some(self.stagger_power_loss()),
            Fault::Pause => {
                let targets = self.choose_target_nodes();
                self.pause_nodes(&targets, until_us);
                return Some("fault.pause");
            }
            Fault::Crash => {
                let targets = self.choose_target_nodes();
                self.crash_nodes(&targets);
                return Some("fault.crash");
            }
            Fault::MatcherCrashInPause => {
                self.pause_nodes(&self.list_nodes(|node| node.role == Role::Validator), until_us);
                let matchers = self.list_nodes(|node| node.role == Role::Matcher);
                let crash_at_us = self.random.draw_integer(self.get_now_us()..until_us + 1);
                self.events.schedule_at(crash_at_us, Event::CrashNodes(matchers));
                return Some("fault.matcher_crash_in_pause");
            }
            Fault::TotalPowerLoss => {
                (0..self.nodes.len()).for_each(|node| self.crash_node(node, true, until_us));
                return Some("fault.total_power_loss");
            }
            Fault::EmptyDisk | Fault::DamagedDisk | Fault::RolledBackDisk => {
                if fault == Fault::DamagedDisk {
                    self.damage_archived_block();
                }
                let targets = self.choose_target_nodes().into_iter();
                return targets.filter_map(|node| self.fail_disk(node, fault, until_us)).max();
            }
        };
        *condition = Condition { severity: random.draw_integer(severity_range), until_us };
        Some(path)
    }

    fn hold_receipts(&mut self, until_us: u64) -> &'static str {
        let last_us =
            if self.random.draw_bool(30) { self.scenario.healing_at_us } else { until_us };
        self.conditions.receipts_held_until_us =
            self.conditions.receipts_held_until_us.max(last_us);
        "fault.held_receipts"
    }

    fn limit_bandwidth(&mut self, until_us: u64) -> &'static str {
        let severity = 1 << self.random.draw_integer(11..18);
        for node in self.choose_target_nodes() {
            self.nodes[node].downlink.temporary_limit = Condition { severity, until_us };
        }
        "fault.slow_link"
    }

    fn limit_uplinks(&mut self, until_us: u64) -> &'static str {
        let bottlenecks = match self.scenario.has_regions() && self.random.draw_bool(50) {
            true => vec![Bottleneck::RegionUplink(Region::default())],
            false => self.choose_target_nodes().into_iter().map(Bottleneck::NodeUplink).collect(),
        };
        let bytes_per_second = 1 << self.random.draw_integer(14..21);
        for bottleneck in bottlenecks {
            self.set_bandwidth(bottleneck, Some(bytes_per_second));
            self.events.schedule_at(until_us, Event::RemoveBandwidthLimit(bottleneck));
        }
        "fault.slow_uplink"
    }

    fn start_fill_burst(&mut self) -> &'static str {
        let request_count = self.random.draw_integer(4..33);
        (0..request_count).for_each(|_| self.send_burst_sales());
        let fill_count = request_count * MAX_ACTIONS_PER_REQUEST as u64;
        let delay_us = self.random.draw_duration(0..1_000);
        self.events.schedule_after(delay_us, Event::SendFillBurst { fill_count });
        "fault.fill_burst"
    }

    pub fn pause_nodes(&mut self, nodes: &[NodeId], until_us: u64) {
        for &node in nodes {
            self.nodes[node].paused_until_us = until_us.max(self.nodes[node].paused_until_us);
        }
    }

    pub fn list_leaders(&self) -> Vec<NodeId> {
        self.list_nodes(|node| {
            let status = node.process.as_ref().map(|process| process.replica.get_status());
            status.is_some_and(|status| status.order_log.unwrap_or(status.settlement).is_leader)
        })
    }

    /// Returns one node, the leaders, some nodes of one role, a whole role, or a line of the grid.
    fn choose_target_nodes(&mut self) -> Vec<NodeId> {
        let role = self.random.choose_item(&[Role::Validator, Role::Matcher]);
        let nodes = self.list_nodes(|node| node.role == role && node.is_deployed);
        let targets = match self.random.draw_index(10) {
            0..4 => self.random.choose_several(nodes, 1),
            4..6 => {
                let leaders = self.list_leaders().into_iter();
                leaders.filter(|node| self.nodes[*node].role == role).collect()
            }
            6 if role == Role::Validator => self.choose_grid_line(),
            6..9 => self.random.choose_subset(&nodes),
            _ => nodes,
        };
        self.print_trace(format_args!("targets {targets:?}"));
        targets
    }

    fn choose_grid_line(&mut self) -> Vec<NodeId> {
        let (validators, head) =
            (self.checkers.get_validators(), self.checkers.ledger.create_head());
        let regions = head.get_epoch_regions(validators.get_epoch()).cloned().unwrap_or_default();
        let topology = Topology::with_regions(validators, &regions);
        let grid = &topology.grid;
        let member = self.random.choose_item(&grid.list_rows().concat());
        let is_row = self.random.draw_bool(50);
        let line = if is_row { grid.get_row(member).to_vec() } else { grid.list_column(member) };
        let nodes = self.list_active_validators();
        line.into_iter().map(|member| nodes[usize::from(member.0)]).collect()
    }

    fn partition_network(&mut self, until_us: u64) -> &'static str {
        let side_count = self.random.choose_item(&[1, 1, 1, 2, 2, 3]);
        for node in &mut self.nodes {
            node.partition_side = self.random.draw_index(side_count) as u8 + 1;
        }
        if side_count == 1 {
            let side = self.random.choose_item(&[0, 2]);
            self.choose_target_nodes()
                .into_iter()
                .for_each(|node| self.nodes[node].partition_side = side);
        }
        self.conditions.partition_until_us = until_us;
        self.conditions.is_partition_one_way = self.random.draw_bool(25);
        let sides: Vec<_> = self.nodes.iter().map(|node| node.partition_side).collect();
        let is_one_way = self.conditions.is_partition_one_way;
        self.print_trace(format_args!("sides {sides:?} is_one_way={is_one_way}"));
        let detection_delay_us = self.random.draw_duration(0..3_000);
        self.events.schedule_after(detection_delay_us, Event::RefreshLinks(None));
        let redial_at_us = until_us + self.random.draw_duration(0..500);
        self.events.schedule_at(redial_at_us, Event::RefreshLinks(None));
        if is_one_way { "fault.one_way_partition" } else { "fault.partition" }
    }

    fn step_clocks(&mut self, until_us: u64) -> &'static str {
        let step_us = self.random.draw_duration(0..12_000) as i64 - 6_000_000;
        self.print_trace(format_args!("step_us={step_us}"));
        let targets = self.choose_target_nodes();
        self.step_node_clocks(&targets, step_us, until_us);
        "fault.clock_step"
    }

    /// The check `Timestamps` does not count that clock, since it must not affect a block.
    fn advance_follower_clock(&mut self, until_us: u64) -> Option<&'static str> {
        // An archive is a member of a later set only if it is one of the first.
        let mut followers = self.archives[&Tier::OrderLog].clone();
        followers
            .retain(|it| self.genesis.matchers.set.find_member(&self.nodes[*it].key).is_none());
        let node = self.random.choose_optional(&followers)?;
        let max_lead_ms = self.random.choose_item(&[30_000, 3_500_000]);
        let lead_us = self.random.draw_duration(5_000..max_lead_ms);
        self.print_trace(format_args!("node {node} lead_us={lead_us}"));
        self.nodes[node].clock_step =
            (lead_us as i64, self.random.choose_item(&[until_us, u64::MAX]));
        // A start adopts the clock at once.
        if self.random.draw_bool(50) {
            self.crash_nodes(&[node]);
        }
        Some("fault.fast_follower_clock")
    }

    fn delay_order_log_syncs(&mut self, until_us: u64) -> &'static str {
        let until_us = self.random.choose_item(&[until_us, self.scenario.healing_at_us]);
        let severity = self.random.draw_duration(300..3_500);
        let mut targets = self.list_nodes(|node| node.role == Role::Matcher);
        if self.random.draw_bool(50) {
            targets = self.random.choose_subset(&targets);
        }
        self.print_trace(format_args!(
            "targets {targets:?} sync_us={severity} until_us={until_us}"
        ));
        for node in targets {
            self.nodes[node].vote_log_sync_us = Condition { severity, until_us };
        }
        "fault.slow_order_log_syncs"
    }

    pub fn step_node_clocks(&mut self, nodes: &[NodeId], step_us: i64, until_us: u64) {
        for &node in nodes {
            self.nodes[node].clock_step = (step_us, until_us);
            self.checkers.chains.record_honest_clock(self.nodes[node].clock_skew_us + step_us);
        }
    }

    pub fn crash_nodes(&mut self, nodes: &[NodeId]) {
        let (is_power_loss, until_us) = (self.random.draw_bool(50), self.draw_fault_end());
        if !self.is_healed() {
            nodes.iter().for_each(|node| self.crash_node(*node, is_power_loss, until_us));
        }
    }

    /// At the start of its epoch, a member has reported its readiness, and no peer holds a vote that
    /// would show it that its log is incomplete.
    pub fn erase_disk_at_handover(&mut self) {
        let members = self.list_active_validators();
        let node = self.random.choose_item(&members);
        let until_us = self.draw_fault_end();
        if !self.is_healed() && self.fail_disk(node, Fault::EmptyDisk, until_us).is_some() {
            self.coverage.record_path("fault.empty_disk_at_validator_handover");
        }
    }

    pub fn crash_node(&mut self, node: NodeId, is_power_loss: bool, until_us: u64) {
        self.stop_node(node, is_power_loss);
        self.nodes[node].down_until_us = until_us;
        let start_at_us = until_us + self.random.draw_duration(0..200);
        self.events.schedule_at(start_at_us, Event::StartNode(node));
    }

    /// Returns whether `message` is transmitted.
    pub fn apply_message_faults(
        &mut self,
        sender: NodeId,
        recipients: &[NodeKey],
        message: &PeerMessage,
    ) -> bool {
        if find_proposal(message).is_some()
            && std::mem::take(&mut self.conditions.crashes_at_proposal)
            && !self.is_healed()
        {
            self.coverage.record_path("fault.crash_at_proposal");
            self.events.schedule_after(0, Event::CrashNodes(self.list_nodes(|_| true)));
        }
        let step = match message {
            PeerMessage::Settlement(ChainMessage::Consensus { epoch, .. })
                if *epoch > self.checkers.chains.get_tip(Tier::Settlement).epoch
                    && self.conditions.crashing_handover_step.take().is_some()
                    && !self.is_healed() =>
            {
                self.coverage.record_path("fault.crash_at_validator_handover");
                let (targets, delay_us) =
                    (self.choose_target_nodes(), self.random.draw_duration(0..50));
                self.events.schedule_after(delay_us, Event::CrashNodes(targets));
                if self.scenario.faults.contains(&Fault::EmptyDisk) {
                    self.events.schedule_after(0, Event::EraseValidatorDisk);
                }
                return true;
            }
            PeerMessage::Settlement(ChainMessage::Chunks { .. }) => {
                return self.get_now_us() >= self.conditions.chunks_held_until_us;
            }
            PeerMessage::Settlement(ChainMessage::History { encoded_blocks, .. }) => {
                if self.get_now_us() >= self.conditions.histories_held_until_us {
                    return true;
                }
                let held = &mut self.conditions.held_history_recipients;
                held.extend(recipients.iter().filter(|_| !encoded_blocks.is_empty()));
                return !recipients.iter().any(|recipient| held.contains(recipient));
            }
            PeerMessage::ReceiptBatch(delivery) => {
                let is_withheld =
                    delivery.should_relay && self.conditions.withholding_matcher == Some(sender);
                return !is_withheld && self.get_now_us() >= self.conditions.receipts_held_until_us;
            }
            PeerMessage::Matcher(MatcherMessage::CaughtUp { .. }) => 0,
            PeerMessage::Matcher(MatcherMessage::ReadyForSeal { .. }) => 1,
            PeerMessage::Matcher(MatcherMessage::SealShare { .. }) => 2,
            PeerMessage::Transactions(list) if matches!(list[..], [Transaction::Seal { .. }]) => 3,
            _ => return true,
        };
        if self.conditions.crashing_handover_step.take_if(|chosen| *chosen == step).is_some()
            && !self.is_healed()
        {
            self.coverage.record_path(HANDOVER_STEPS[step]);
            let targets = match self.random.draw_index(4) {
                0 => vec![sender],
                1 => self.choose_target_nodes(),
                2 => self.list_nodes(|node| node.role == Role::Matcher),
                _ => self.list_nodes(|_| true),
            };
            let delay_us = self.random.draw_integer(0..8 * self.scenario.latency_us + 20_000);
            self.events.schedule_after(delay_us, Event::CrashNodes(targets));
        }
        true
    }

    pub fn end_due_faults(&mut self) {
        self.restart_required_archives();
        for node in &self.nodes {
            node.disk.lock_contents().end_read_faults(self.get_now_us());
        }
    }

    /// Every other fault ends by its own timer. Byzantine members stay so, and stopped archives too.
    pub fn heal_faults(&mut self) {
        self.print_trace(format_args!("healing"));
        self.events.schedule_after(0, Event::RefreshLinks(None));
    }
}
