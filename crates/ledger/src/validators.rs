//! The life cycle of validator epochs.
//!
//! 1. Governance schedules a change. It can replace or cancel the schedule until step 3.
//! 2. The members of the scheduled set report that they are ready.
//! 3. The block that reaches `compute_readiness_threshold` ends the epoch. From rules version 3, it
//!    discards the reports instead if the first one is old, and the members that still run repeat
//!    step 2.
//! 4. The next block, the first of the new set, opens with the proof of that end. So the state
//!    holds every handover, and any node can lead a client from genesis to the current set.
//!
//! The ledger checks no proof of possession of a validator, because 1,000 of them would stall a
//! block. Each reporter has checked them, and more than `f` members report.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::check_member_list;
use bexley_types::{
    BlockHeight, Epoch, EpochEnd, ErrorCode, GenesisHeader, HandoverProof, LedgerTime,
    MILLISECOND_US, NodeKey, ReadinessReport, SECOND_US, Tier, ValidatorChange, ValidatorHandover,
    ValidatorSchedule, ValidatorSet, client_protocol::ValidatorScheduleView,
    compute_readiness_threshold,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::extended_state::append_change;

/// The `vote_log_nonce` of each member that has reported.
type Reports = Arc<BTreeMap<NodeKey, u64>>;

const MIN_REPORT_LIFETIME_US: u64 = 10 * SECOND_US;
/// A large set spreads its reports over time.
const REPORT_LIFETIME_US_PER_MEMBER: u64 = 10 * MILLISECOND_US;
/// However slow the blocks are, the members have this many in which to report.
const MIN_REPORT_LIFETIME_BLOCKS: u64 = 10;

/// One attempt to collect the reports for a schedule.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReportRound {
    index: u32,
    first_report_at: Option<LedgerTime>,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorRegistry {
    /// Entry `e` ends epoch `e`.
    pub(crate) handovers: Arc<Vec<Arc<ValidatorHandover>>>,
    /// The reports with which the current epoch began.
    pub(crate) active_reports: Reports,
    pub(crate) schedule: Option<Arc<ValidatorSchedule>>,
    pub(crate) scheduled_reports: Reports,
    /// Set by the epoch's last block.
    pub(crate) end: Option<EpochEnd>,
    /// The default before rules version 3.
    pub(crate) report_round: ReportRound,
}

impl ValidatorRegistry {
    /// Returns the epoch of the newest block.
    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.handovers.len() as u64)
    }

    pub fn get_handovers(&self) -> &[Arc<ValidatorHandover>] {
        &self.handovers
    }

    pub fn get_schedule(&self) -> Option<&Arc<ValidatorSchedule>> {
        self.schedule.as_ref()
    }

    /// Returns `None` unless the newest block is the last of its epoch.
    pub fn get_end(&self) -> Option<EpochEnd> {
        self.end
    }

    pub(crate) fn create_schedule_view(&self) -> Option<ValidatorScheduleView> {
        let member_count = self.schedule.as_ref()?.set.members.len();
        Some(ValidatorScheduleView {
            member_count: member_count as u32,
            ready_count: self.scheduled_reports.len() as u32,
            required_count: compute_readiness_threshold(member_count) as u32,
        })
    }

    /// Returns the `governance_nonce` that a report must state. It differs in each round, so nobody
    /// can replay the discarded report of a member that has stopped.
    pub fn get_report_nonce(&self) -> Option<u64> {
        let round_offset = u64::from(self.report_round.index) << u32::BITS;
        Some(self.schedule.as_ref()?.governance_nonce.wrapping_add(round_offset))
    }

    /// `epoch` is the current or the scheduled one.
    pub fn find_vote_log_nonce(&self, epoch: Epoch, node_key: &NodeKey) -> Option<u64> {
        let is_active = epoch == self.get_epoch();
        let reports = if is_active { &self.active_reports } else { &self.scheduled_reports };
        reports.get(node_key).copied().filter(|_| is_active || epoch == self.get_epoch().next())
    }

    pub(crate) fn schedule_change(
        &mut self,
        genesis: &GenesisHeader,
        change: &ValidatorChange,
        governance_nonce: u64,
    ) -> Result<(), ErrorCode> {
        let mut set = ValidatorSet { epoch: Epoch(0), members: genesis.validators.clone() };
        let earlier_changes = self.handovers.iter().map(|handover| &handover.change);
        earlier_changes.chain([change]).try_for_each(|change| change.apply_to(&mut set))?;
        check_member_list(Tier::Settlement, &set.members)
            .map_err(|_| ErrorCode::InvalidValidatorSet)?;
        let schedule = ValidatorSchedule { change: change.clone(), set, governance_nonce };
        self.schedule = Some(Arc::new(schedule));
        (self.scheduled_reports, self.report_round) = Default::default();
        Ok(())
    }

    pub(crate) fn check_report(&self, report: &ReadinessReport) -> Result<(), ErrorCode> {
        let is_expected = self.schedule.as_ref().is_some_and(|schedule| {
            self.get_report_nonce() == Some(report.governance_nonce)
                && !self.scheduled_reports.contains_key(&report.node_key)
                && schedule.set.find_member(&report.node_key).is_some()
        });
        is_expected.then_some(()).ok_or(ErrorCode::UnexpectedReport)
    }

    /// `report` has passed `check_report`.
    pub(crate) fn record_report(&mut self, report: &ReadinessReport) {
        Arc::make_mut(&mut self.scheduled_reports).insert(report.node_key, report.vote_log_nonce);
    }

    fn find_ready_set(&self) -> Option<&ValidatorSet> {
        let ready_count = self.scheduled_reports.len();
        (self.schedule.as_ref().map(|schedule| &schedule.set))
            .filter(|set| ready_count >= compute_readiness_threshold(set.members.len()))
    }

    /// Precedes `finish_block` from rules version 3. Reports expire only when they would end the
    /// epoch, or after an outage, so a change that is pending for days causes no traffic. They expire
    /// together, so that their replacements arrive together. `paused_us` is the time before this
    /// block that `clock` omits.
    pub(crate) fn expire_reports(
        &mut self,
        clock: LedgerTime,
        paused_us: u64,
        max_clock_step_us: u64,
    ) {
        if self.scheduled_reports.is_empty() {
            return;
        }
        let first_report_at = *self.report_round.first_report_at.get_or_insert(clock);
        let Some(set) = self.schedule.as_ref().map(|schedule| &schedule.set) else { return };
        let lifetime_us = (MIN_REPORT_LIFETIME_US
            + REPORT_LIFETIME_US_PER_MEMBER * set.members.len() as u64)
            .max(max_clock_step_us.saturating_mul(MIN_REPORT_LIFETIME_BLOCKS));
        // It doubles in each round, so that slow blocks do not count as outages forever.
        let max_paused_us =
            lifetime_us.saturating_mul(2u64.saturating_pow(self.report_round.index));
        let is_old = clock.get_us_since(first_report_at) > lifetime_us;
        if (is_old && self.find_ready_set().is_some()) || paused_us > max_paused_us {
            self.start_report_round();
        }
    }

    /// Runs when rules version 3 starts, because the age of earlier reports is unknown.
    pub(crate) fn discard_undated_reports(&mut self) {
        if self.end.is_none() && !self.scheduled_reports.is_empty() {
            self.start_report_round();
        }
    }

    fn start_report_round(&mut self) {
        let index = self.report_round.index.wrapping_add(1);
        self.report_round = ReportRound { index, first_report_at: None };
        self.scheduled_reports = Reports::default();
    }

    /// Runs after the block's transactions.
    pub(crate) fn finish_block(&mut self, height: BlockHeight) {
        self.end = (self.find_ready_set())
            .map(|set| EpochEnd { last_height: height, next_set_digest: set.compute_digest() });
    }

    /// It checks no signature.
    pub(crate) fn check_handover(&self, proof: &HandoverProof) -> Result<(), ErrorCode> {
        let header = &proof.header;
        let is_expected = self.end.is_some()
            && (header.epoch, header.get_epoch_end()) == (self.get_epoch(), self.end);
        is_expected.then_some(()).ok_or(ErrorCode::UnexpectedHandover)
    }

    /// `proof` has passed `check_handover`.
    pub(crate) fn apply_handover(&mut self, proof: &HandoverProof) {
        let change = self.schedule.take().expect("the epoch has ended").change.clone();
        let handover = ValidatorHandover { change, proof: proof.clone() };
        Arc::make_mut(&mut self.handovers).push(Arc::new(handover));
        (self.active_reports, self.end) = (std::mem::take(&mut self.scheduled_reports), None);
    }

    /// See `ExtendedState::append_changes`.
    pub(crate) fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let Self { handovers, active_reports, schedule, scheduled_reports, end, report_round: _ } =
            self;
        append_change(&handovers.last(), &parent.handovers.last(), bytes);
        append_change(active_reports, &parent.active_reports, bytes);
        append_change(schedule, &parent.schedule, bytes);
        append_change(scheduled_reports, &parent.scheduled_reports, bytes);
        append_change(end, &parent.end, bytes);
    }
}
