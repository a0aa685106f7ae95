//! Timeouts that follow the observed duration of a vote round.
//!
//! A nullified view multiplies the view timeout by 1.5 and the widening delay by 1.2, so the
//! timeout eventually outlasts every widening step. A round undoes the backoff that it did not
//! need, and three fast rounds undo slow ones, so no timeout outlasts its cause. A leader can slow
//! its own rounds, so the samples of one term at most double the timeout, and are discarded if the
//! term ends in a timeout.
//!
//! In a wide-area committee, a round is mostly propagation, which does not vary, so the margins are
//! smaller. A distant voter receives a proposal shortly before its notarization, so a sample is at least
//! half of the time from a proposal to its finalization. See `journal/wide-area-failover.md`.

use bexley_types::{BlockHeader, MILLISECOND_US, SECOND_US};

use crate::ConsensusConfig;

/// A leader that keeps repeating its proposal gets at most this many view timeouts for its votes.
pub(super) const MAX_TIMEOUTS_PER_ROUND: u64 = 3;
const SAMPLE_COUNT: usize = 8;
const MAX_TIMEOUT_US: u64 = 30 * SECOND_US;
const MAX_WIDENING_DELAY_US: u64 = SECOND_US;
/// An absent leader says little about timeouts, but a Byzantine root can make one look absent.
const ABSENT_LEADERS_PER_LEVEL: u32 = 4;
const MAX_BACKOFF_LEVEL: u32 = 12;
/// No estimate exceeds twice the slowest of this many newest samples.
const RECENT_SAMPLE_COUNT: usize = 3;
/// Before any sample: 1,000 members that share a machine take about half a second per round.
const INITIAL_ROUND_US_PER_MEMBER: u64 = 500;

/// How soon the leader of a view must propose. It follows from the certified chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    /// The previous view was nullified.
    Immediate,
    /// The parent has a payload, so more is likely to be waiting.
    Busy,
    Idle,
}

impl Pace {
    /// Returns the pace of the view after that of `parent`.
    pub fn after_block(parent: Option<&BlockHeader>) -> Self {
        if parent.is_some_and(|it| !it.payload_digests.is_empty()) {
            Self::Busy
        } else {
            Self::Idle
        }
    }
}

pub(crate) struct Timeouts {
    min_block_interval_us: u64,
    block_interval_us: u64,
    min_timeout_us: u64,
    /// Across regions, a nullification and the next proposal can each cross an ocean.
    min_absent_leader_timeout_us: u64,
    rounds_per_timeout: u64,
    /// The least wait for a proposal, in median rounds.
    rounds_per_wait: u64,
    /// Twice the first view timeout.
    max_stall_timeout_us: u64,
    samples_us: [u64; SAMPLE_COUNT],
    median_round_us: u64,
    /// The second-largest sample, so that one pause of this process changes nothing.
    slow_round_us: u64,
    /// The limit on the samples of the current term.
    max_sample_us: u64,
    samples_before_term_us: [u64; SAMPLE_COUNT],
    backoff_level: u32,
    /// The last round, until a later measurement shows that it was not short by chance.
    unconfirmed_round_us: Option<u64>,
    /// Since the last round.
    absent_leader_count: u32,
    /// Of any kind of vote, and without a limit.
    last_round_us: u64,
}

impl Timeouts {
    pub fn new(config: &ConsensusConfig) -> Self {
        let round_us =
            config.topology.committee.get_members().len() as u64 * INITIAL_ROUND_US_PER_MEMBER;
        let min_timeout_us = config.min_view_timeout_us.clamp(5 * MILLISECOND_US, MAX_TIMEOUT_US);
        let (rounds_per_timeout, rounds_per_wait, min_absent_leader_timeout_us) =
            if config.topology.regions.is_wide_area() { (3, 1, min_timeout_us) } else { (4, 2, 0) };
        Self {
            min_block_interval_us: config.min_block_interval_us,
            block_interval_us: config.idle_block_interval_us.max(config.min_block_interval_us),
            min_timeout_us,
            min_absent_leader_timeout_us,
            rounds_per_timeout,
            rounds_per_wait,
            max_stall_timeout_us: 2 * min_timeout_us.max(rounds_per_timeout * round_us),
            samples_us: [round_us; SAMPLE_COUNT],
            median_round_us: round_us,
            slow_round_us: round_us,
            max_sample_us: MAX_TIMEOUT_US / 4,
            samples_before_term_us: [round_us; SAMPLE_COUNT],
            backoff_level: 0,
            unconfirmed_round_us: None,
            absent_leader_count: 0,
            last_round_us: 0,
        }
    }

    pub fn record_term_start(&mut self) {
        self.samples_before_term_us = self.samples_us;
        self.max_sample_us = (self.get_base_timeout_us() / 2).min(MAX_TIMEOUT_US / 4);
    }

    /// Records the time from a proposal to its notarization.
    pub fn record_round(&mut self, round_us: u64) {
        self.absent_leader_count = 0;
        self.samples_us.rotate_left(1);
        self.samples_us[SAMPLE_COUNT - 1] = round_us.min(self.max_sample_us);
        self.update_round_estimates();
        if let Some(previous_us) = self.unconfirmed_round_us.replace(round_us) {
            self.reduce_backoff(previous_us.max(round_us));
        }
        // Samples that this term has replaced do not return if it ends in a timeout.
        let limit_us = self.compute_estimate_limit_us();
        self.samples_before_term_us = self.samples_before_term_us.map(|us| us.min(limit_us));
    }

    /// Records the time from the last notarization to its finalization, if that is the longer round.
    /// A member that is far from the leader receives a proposal together with its votes, and sees the
    /// distance only here.
    pub fn record_finalize_round(&mut self, round_us: u64) {
        let sample_us = &mut self.samples_us[SAMPLE_COUNT - 1];
        *sample_us = round_us.min(self.max_sample_us).max(*sample_us);
        self.update_round_estimates();
        if let Some(previous_us) = self.unconfirmed_round_us.take() {
            self.reduce_backoff(previous_us.max(round_us));
        }
    }

    /// Undoes the backoff that a round of `round_us` does not need.
    fn reduce_backoff(&mut self, round_us: u64) {
        let (base_us, required_us) =
            (self.get_base_timeout_us(), self.rounds_per_timeout.saturating_mul(round_us));
        self.backoff_level = (0..self.backoff_level)
            .find(|level| apply_backoff(base_us, *level, 2) >= required_us)
            .unwrap_or(self.backoff_level);
    }

    fn compute_estimate_limit_us(&self) -> u64 {
        let recent_us = &self.samples_us[SAMPLE_COUNT - RECENT_SAMPLE_COUNT..];
        2 * recent_us.iter().fold(0, |max_us, sample_us| max_us.max(*sample_us))
    }

    fn update_round_estimates(&mut self) {
        let limit_us = self.compute_estimate_limit_us();
        let mut sorted_us = self.samples_us.map(|sample_us| sample_us.min(limit_us));
        sorted_us.sort_unstable();
        self.median_round_us = sorted_us[SAMPLE_COUNT / 2];
        self.slow_round_us = sorted_us[SAMPLE_COUNT - 2];
    }

    pub fn record_timeout(&mut self) {
        self.unconfirmed_round_us = None;
        self.samples_us = self.samples_before_term_us;
        self.update_round_estimates();
        self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
    }

    pub fn record_last_round(&mut self, round_us: u64) {
        self.last_round_us = round_us;
    }

    /// The least wait for the notarization of a proposal. It follows a sudden slowdown at once, and gives
    /// a Byzantine leader no more time than its repeats would.
    pub fn get_min_vote_timeout_us(&self) -> u64 {
        (self.last_round_us * 3 / 2).min(MAX_TIMEOUTS_PER_ROUND * self.get_view_timeout_us())
    }

    pub fn record_absent_leader(&mut self) {
        self.absent_leader_count += 1;
        if self.absent_leader_count.is_multiple_of(ABSENT_LEADERS_PER_LEVEL) {
            self.record_timeout();
        }
    }

    /// The wait for the proposal of a leader that did not help to nullify the previous view.
    pub fn get_absent_leader_timeout_us(&self) -> u64 {
        (self.get_view_timeout_us() / 6).max(self.min_absent_leader_timeout_us)
    }

    fn get_base_timeout_us(&self) -> u64 {
        self.min_timeout_us.max(self.rounds_per_timeout * self.slow_round_us)
    }

    /// The time allowed for a view, beyond the block interval.
    pub fn get_view_timeout_us(&self) -> u64 {
        apply_backoff(self.get_base_timeout_us(), self.backoff_level, 2).min(MAX_TIMEOUT_US)
    }

    /// The longest time that a leader waits before it builds a block. The rounds leave it room to
    /// slow the chain when the machines are short of CPU.
    pub fn get_proposal_wait_us(&self, pace: Pace) -> u64 {
        match pace {
            Pace::Immediate => 0,
            _ => {
                self.get_min_proposal_wait_us(pace).max(self.rounds_per_wait * self.median_round_us)
            }
        }
    }

    /// The part of that wait on which all members agree. A distant voter measures much shorter rounds than
    /// the leader.
    pub fn get_min_proposal_wait_us(&self, pace: Pace) -> u64 {
        match pace {
            Pace::Immediate => 0,
            Pace::Busy => self.min_block_interval_us.max(self.block_interval_us / 2),
            Pace::Idle => self.block_interval_us,
        }
    }

    /// The time from entering a view until this node abandons it for lack of a proposal.
    pub fn get_proposal_timeout_us(&self, pace: Pace) -> u64 {
        let timeout_us = self.get_view_timeout_us();
        let delivery_us = if pace == Pace::Busy { timeout_us * 2 / 3 } else { timeout_us };
        self.get_proposal_wait_us(pace).saturating_add(delivery_us)
    }

    /// The longest time that a view without a proposal lasts before this node abandons it.
    pub fn get_view_duration_us(&self) -> u64 {
        self.get_proposal_timeout_us(Pace::Idle)
    }

    /// The view duration by which a recovering node detects that views stall. It has a low cap,
    /// because Byzantine members can slow each round for as long as this node does not vote.
    pub fn get_stall_duration_us(&self) -> u64 {
        let timeout_us = self.get_view_timeout_us().min(self.max_stall_timeout_us);
        self.block_interval_us.saturating_add(timeout_us)
    }

    /// The time after which a root that lacks a quorum tries further relays.
    pub fn get_widening_delay_us(&self) -> u64 {
        let delay_us = (self.min_timeout_us / 5).max(2 * self.median_round_us);
        apply_backoff(delay_us, self.backoff_level, 5).min(MAX_WIDENING_DELAY_US)
    }

    /// The shortest of the recent rounds.
    pub fn get_fast_round_us(&self) -> u64 {
        self.samples_us.into_iter().min().unwrap_or_default()
    }

    pub fn get_slow_round_us(&self) -> u64 {
        self.slow_round_us
    }

    pub fn get_median_round_us(&self) -> u64 {
        self.median_round_us
    }

    /// The longest time that a relay holds a share.
    pub fn get_relay_delay_us(&self) -> u64 {
        (self.median_round_us / 3).max(MILLISECOND_US)
    }
}

fn apply_backoff(duration_us: u64, level: u32, growth_divisor: u64) -> u64 {
    (0..level).fold(duration_us, |duration_us, _| duration_us + duration_us / growth_divisor)
}
