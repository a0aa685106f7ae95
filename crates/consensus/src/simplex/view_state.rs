//! The timer of the current view.

use bexley_types::MonotonicTime;

pub(crate) struct ViewState {
    pub entered_at: MonotonicTime,
    /// When the leader's wait ends. A later proposal counts as part of the round.
    pub proposal_due_at: MonotonicTime,
    pub timeout_at: MonotonicTime,
    /// After a nullified view: when to abandon this one if its leader has not voted in that.
    pub leader_check_at: MonotonicTime,
    /// Whether that check abandoned the view.
    pub has_absent_leader: bool,
    /// The latest time to which repeats of the proposal may move `timeout_at`.
    pub max_timeout_at: MonotonicTime,
    pub has_timed_out: bool,
    pub timed_out_at: Option<MonotonicTime>,
    /// The expiry of a shortened timer does not show that timeouts are too short.
    pub is_shortened: bool,
    /// Set by a timeout, an invalid proposal or a disconnected leader.
    pub is_abandoned: bool,
}

impl ViewState {
    pub fn new(now: MonotonicTime, timeout_us: u64) -> Self {
        Self {
            entered_at: now,
            proposal_due_at: now,
            timeout_at: now.add_us(timeout_us),
            leader_check_at: MonotonicTime::MAX,
            has_absent_leader: false,
            max_timeout_at: MonotonicTime(0),
            has_timed_out: false,
            timed_out_at: None,
            is_shortened: false,
            is_abandoned: false,
        }
    }
}
