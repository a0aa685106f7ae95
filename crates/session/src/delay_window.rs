//! Limits a link's unanswered orders to what its matcher acks within a target latency.
//!
//! The rest of an overload then waits in the client, where a refusal costs no round trip and no resend
//! of the account's later requests. See `journal/overload-control.md`.

use std::time::Duration;

use bexley_types::{BlockHeight, MonotonicTime};

/// The window of an idle link, and what the window exceeds its product of rate and latency by.
const MIN_REQUEST_COUNT: usize = 1_024;
/// The same in an overload. The minimums of many clients would otherwise overflow the matcher's queue.
const MIN_OVERLOADED_REQUEST_COUNT: usize = 128;
const OVERLOAD_MEMORY: Duration = Duration::from_secs(3);
/// Above the queueing delay of a busy order log, so that a matcher's own queue does not run empty.
const DELAY_TARGET: Duration = Duration::from_millis(120);
/// A request spends about three block intervals in the log, so a slow log needs a longer target. With
/// six, the clients of an overloaded fast log overflowed the matchers' queues.
const TARGET_BLOCK_COUNT: u32 = 4;
/// Well below the time for which a matcher queues a request.
const MAX_DELAY_TARGET: Duration = Duration::from_millis(600);
/// The block interval is a mean over at least this long.
const BLOCK_SAMPLE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct DelayWindow {
    min_latency: Option<Duration>,
    /// It decays over the target latency, so it tends to the rate of acks times that latency.
    ack_count: usize,
    decayed_at: MonotonicTime,
    overloaded_until: MonotonicTime,
    block_interval: Duration,
    /// The height and the time of the ack that began the current sample of `block_interval`.
    sample_start: Option<(BlockHeight, MonotonicTime)>,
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

    /// An idle log makes no blocks, so the ack's `latency` limits the estimate.
    pub fn record_height(&mut self, height: BlockHeight, latency: Duration, now: MonotonicTime) {
        let (start_height, started_at) = *self.sample_start.get_or_insert((height, now));
        if now - started_at >= BLOCK_SAMPLE_PERIOD && height != start_height {
            let block_count = height.0.saturating_sub(start_height.0).max(1);
            self.block_interval = (now - started_at).div_f64(block_count as f64).min(latency / 2);
            self.sample_start = Some((height, now));
        }
    }

    pub fn decay_acks(&mut self, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
        let delay =
            (self.block_interval * TARGET_BLOCK_COUNT).clamp(DELAY_TARGET, MAX_DELAY_TARGET);
        let target = self.min_latency.unwrap_or_default() + delay;
        self.ack_count =
            (self.ack_count as f64 * target.div_duration_f64(target + elapsed)) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after 5 s with one ack in each ms.
    fn simulate_window(block_interval_ms: u64, latency_ms: u64) -> usize {
        let (mut window, latency) = (DelayWindow::default(), Duration::from_millis(latency_ms));
        window.record_ack(Duration::ZERO);
        for time_ms in 0..5_000 {
            let now = MonotonicTime(1_000 * time_ms);
            window.record_ack(latency);
            window.record_height(BlockHeight(time_ms / block_interval_ms), latency, now);
            if time_ms % 20 == 0 {
                window.decay_acks(now);
            }
        }
        window.decay_acks(MonotonicTime(5_000_000));
        window.get_size() - MIN_REQUEST_COUNT
    }

    #[test]
    fn the_target_follows_slow_blocks_and_not_a_queue_or_an_idle_log() {
        for (block_interval_ms, latency_ms, expected_count) in
            [(10, 900, 120), (50, 150, 200), (250, 750, 600), (1_000, 10, 120)]
        {
            let count = simulate_window(block_interval_ms, latency_ms);
            assert!(
                count.abs_diff(expected_count) < expected_count / 8,
                "{count} at {latency_ms} ms"
            );
        }
    }
}
