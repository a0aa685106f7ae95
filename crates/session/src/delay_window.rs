//! Limits a link's unanswered orders to what its matcher acks within a target latency.
//!
//! The rest of an overload then waits in the client, where a refusal costs no round trip and no resend
//! of the account's later requests. See `journal/overload-control.md`.

use std::time::Duration;

use bexley_types::MonotonicTime;

/// The window of an idle link, and what the window exceeds its product of rate and latency by.
const MIN_REQUEST_COUNT: usize = 1_024;
/// The same in an overload. The minimums of many clients would otherwise overflow the matcher's queue.
const MIN_OVERLOADED_REQUEST_COUNT: usize = 128;
const OVERLOAD_MEMORY: Duration = Duration::from_secs(3);
/// Above the queueing delay of a busy order log, so that a matcher's own queue does not run empty.
const DELAY_TARGET: Duration = Duration::from_millis(120);

#[derive(Default)]
pub struct DelayWindow {
    min_latency: Option<Duration>,
    /// It decays over the target latency, so it tends to the rate of acks times that latency.
    ack_count: usize,
    decayed_at: MonotonicTime,
    overloaded_until: MonotonicTime,
}

impl DelayWindow {
    pub fn get_size(&self) -> usize {
        let is_overloaded = self.decayed_at < self.overloaded_until;
        self.ack_count
            + if is_overloaded { MIN_OVERLOADED_REQUEST_COUNT } else { MIN_REQUEST_COUNT }
    }

    /// The matcher or the link's backlog has refused an order.
    pub fn record_overload(&mut self, now: MonotonicTime) {
        self.overloaded_until = now + OVERLOAD_MEMORY;
    }

    pub fn record_ack(&mut self, latency: Duration) {
        self.min_latency = Some(self.min_latency.unwrap_or(latency).min(latency));
        self.ack_count += 1;
    }

    pub fn decay_acks(&mut self, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
        let target = self.min_latency.unwrap_or_default() + DELAY_TARGET;
        self.ack_count =
            (self.ack_count as f64 * target.div_duration_f64(target + elapsed)) as usize;
    }
}
