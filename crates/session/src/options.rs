//! The settings of a `ClientSession`.

use std::time::Duration;

/// The SDK's `ClientOptions` documents each field.
#[derive(Clone, Copy, Debug)]
pub struct SubmissionOptions {
    pub requires_ack_quorum: bool,
    pub permits_cancel_overtaking: bool,
    pub max_burst_duration: Duration,
    pub silence_timeout: Duration,
    pub attempt_timeout: Duration,
}

impl Default for SubmissionOptions {
    fn default() -> Self {
        Self {
            requires_ack_quorum: false,
            permits_cancel_overtaking: true,
            max_burst_duration: Duration::from_secs(4),
            silence_timeout: Duration::from_millis(500),
            attempt_timeout: Duration::from_secs(2),
        }
    }
}

/// Returns `initial_delay` doubled `failure_count` times, but at most `max_delay`.
pub fn compute_backoff(
    initial_delay: Duration,
    failure_count: u32,
    max_delay: Duration,
) -> Duration {
    initial_delay.saturating_mul(1 << failure_count.min(16)).min(max_delay)
}

/// Returns the timeout of an attempt that follows `retry_count` unanswered ones.
pub fn compute_attempt_timeout(initial_timeout: Duration, retry_count: u32) -> Duration {
    compute_backoff(initial_timeout, retry_count, initial_timeout.saturating_mul(8))
}
