//! Entering a view, and giving up on it.
//!
//! In a grid, one root at a time asks for the nullify votes: first the next leader, then the
//! other members in an order that depends on the view alone.

use bexley_types::{BlockReference, MILLISECOND_US, MonotonicTime, Vote};

use super::Consensus;
use crate::Broadcast;

/// This many roots follow the next leader quickly. The later ones serve a long outage.
const EARLY_ROOT_COUNT: u64 = 4;
/// The time between two early roots, in widening delays.
const EARLY_ROOT_SPACING: u64 = 2;
/// A root may dial hundreds of members, so an outage has few roots.
const LATE_ROOT_SPACING_US: u64 = 1_500 * MILLISECOND_US;

pub(super) struct ViewState {
    pub entered_at: MonotonicTime,
    pub timeout_at: MonotonicTime,
    pub has_timed_out: bool,
    /// The expiry of a shortened timer does not show that timeouts are too short.
    pub is_shortened: bool,
    /// Set by a timeout, an invalid proposal or a disconnected leader.
    pub is_abandoned: bool,
    /// When this node next asks for nullify votes as a root.
    nullify_request_at: MonotonicTime,
    /// The child of the tip that was passed on for verification.
    pub reviewed_block: Option<BlockReference>,
    /// Whether a child of the tip was requested.
    pub has_requested_block: bool,
}

impl ViewState {
    pub fn new(now: MonotonicTime, timeout_us: u64) -> Self {
        Self {
            entered_at: now,
            timeout_at: now.add_us(timeout_us),
            has_timed_out: false,
            is_shortened: false,
            is_abandoned: false,
            nullify_request_at: MonotonicTime::MAX,
            reviewed_block: None,
            has_requested_block: false,
        }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.timeout_at.min(self.nullify_request_at)
    }
}

impl Consensus {
    pub(super) fn get_block_interval_us(&self) -> u64 {
        self.config.idle_block_interval_us.max(self.config.min_block_interval_us)
    }

    /// Returns the longest time that a view lasts before this node abandons it.
    pub(super) fn get_view_duration_us(&self) -> u64 {
        self.get_block_interval_us().saturating_add(self.timeouts.get_view_timeout_us())
    }

    /// Starts the current view, or restarts its timer when this node begins to vote.
    pub(super) fn enter_view(&mut self) {
        self.view_state = ViewState::new(self.now, self.get_view_duration_us());
        self.peers.record_view_entry();
        self.recovery.request_review();
        self.update_term();
        if self.term.is_first_block() {
            self.timeouts.record_term_start();
        }
    }

    /// The previous view timed out, and then turned out to be notarized. A leader that fails during
    /// a broadcast causes that, and would otherwise cost two whole timeouts.
    pub(super) fn shorten_view_of_late_leader(&mut self) {
        if !self.grid.is_mesh()
            && self.chain.get_missing_tip().is_none()
            && !self.term.is_first_block()
        {
            self.view_state.timeout_at = self.now.add_us(self.timeouts.get_view_timeout_us() / 2);
            self.view_state.is_shortened = true;
        }
    }

    pub(super) fn update_term(&mut self) {
        if self.chain.get_missing_tip().is_none() {
            self.term = self.schedule.compute_term(self.chain.get_tip_header(), self.get_view());
        }
    }

    pub(super) fn poll_view_timer(&mut self) {
        if self.now >= self.view_state.timeout_at {
            self.view_state.timeout_at = MonotonicTime::MAX;
            self.view_state.has_timed_out = true;
            self.abandon_view();
        }
        if self.now >= self.view_state.nullify_request_at {
            let cycle_us = LATE_ROOT_SPACING_US * self.get_member_count() as u64;
            self.view_state.nullify_request_at = self.now.add_us(cycle_us);
            let view = self.get_view();
            let certificate = self.chain.get_highest_certificate().cloned();
            let content = Broadcast::NullifyRequest { view, certificate };
            self.relay_table.reset_routes();
            self.start_collection(Vote::Nullify(view), content, Vec::new());
        }
    }

    pub(super) fn abandon_view(&mut self) {
        let was_abandoned = std::mem::replace(&mut self.view_state.is_abandoned, true);
        // While a cluster starts nobody votes, so a root would dial every member for nothing.
        if was_abandoned || self.grid.is_mesh() || !self.is_voting() {
            return;
        }
        let rank = self.compute_nullify_rank();
        let early_count = rank.min(EARLY_ROOT_COUNT);
        let early_us = early_count * EARLY_ROOT_SPACING * self.timeouts.get_widening_delay_us();
        let late_us = (rank - early_count) * LATE_ROOT_SPACING_US;
        self.view_state.nullify_request_at = self.now.add_us(early_us + late_us);
    }

    /// Returns the number of roots that ask for the current view's nullify votes before this node.
    fn compute_nullify_rank(&self) -> u64 {
        let next_term = (self.chain.get_missing_tip().is_none()).then(|| {
            self.schedule.compute_term(self.chain.get_tip_header(), self.get_view().next())
        });
        if next_term.is_some_and(|term| self.schedule.get_leader(&term) == self.config.member_index)
        {
            return 0;
        }
        1 + self.schedule.compute_rank(self.config.member_index, self.get_view())
    }

    pub(super) fn cast_nullify_vote(&mut self) {
        let view = self.get_view();
        // Only in a mesh does a whole quorum see the leader's link close.
        if self.grid.is_mesh()
            && !self.peers.is_reachable(self.get_leader())
            && self.chain.can_extend_tip(view)
            && self.view_state.reviewed_block.is_none()
        {
            self.view_state.is_abandoned = true;
        }
        if self.view_state.is_abandoned {
            self.cast_vote(Vote::Nullify(view), None);
        }
    }
}
