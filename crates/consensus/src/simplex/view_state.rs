//! The timer and the progress of the current view.

use bexley_types::{BlockReference, MonotonicTime};

pub(crate) struct ViewState {
    pub entered_at: MonotonicTime,
    pub timeout_at: MonotonicTime,
    pub has_timed_out: bool,
    /// The expiry of a shortened timer does not show that timeouts are too short.
    pub is_shortened: bool,
    /// Set by a timeout, an invalid proposal or a disconnected leader.
    pub is_abandoned: bool,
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
            reviewed_block: None,
            has_requested_block: false,
        }
    }
}
