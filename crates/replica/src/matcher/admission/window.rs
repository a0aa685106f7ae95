//! How much work this matcher may have in the order log's pipeline.
//!
//! Whatever is in the pipeline delays everything behind it, so under overload the window is what
//! keeps the queueing delay near its target. See `journal/matcher-capacity.md`.

use std::collections::VecDeque;

use bexley_types::{MILLISECOND_US, MonotonicTime};

/// Near capacity, blocks are large and take this much longer than small ones.
const BUSY_DELAY_TARGET_US: u64 = 100 * MILLISECOND_US;
/// In a sustained overload, orders are refused anyway, so throughput yields to the cancels' latency.
const OVERLOAD_DELAY_TARGET_US: u64 = 25 * MILLISECOND_US;
/// Twelve such windows carry 60,000 actions/s at a latency 100 ms above the target.
pub(super) const MIN_WINDOW_WORK: usize = 512;
const LATENCY_PERIOD_US: u64 = 500 * MILLISECOND_US;

/// The latency without a queue of this matcher's making: the lowest mean of any period since the
/// last one in which the matcher used about the least window.
#[derive(Default)]
struct BaseLatency {
    estimate_us: u64,
    period_ends_at: MonotonicTime,
    sample_count: usize,
    latency_sum_us: u64,
    window_sum: usize,
}

impl BaseLatency {
    fn record_sample(&mut self, now: MonotonicTime, latency_us: u64, used_window: usize) {
        self.sample_count += 1;
        self.latency_sum_us += latency_us;
        self.window_sum += used_window;
        if now >= self.period_ends_at {
            let mean_us = self.latency_sum_us / self.sample_count as u64;
            let is_minimal = self.window_sum / self.sample_count <= MIN_WINDOW_WORK * 2;
            let estimate_us = if is_minimal { mean_us } else { mean_us.min(self.estimate_us) };
            let period_ends_at = now.add_us(LATENCY_PERIOD_US);
            *self = Self { estimate_us, period_ends_at, ..Self::default() };
        }
    }
}

#[derive(Default)]
pub(super) struct Window {
    base_latency: BaseLatency,
    /// The time and the work of each recent result. Their sum is the throughput times the
    /// target latency. The window exceeds it by `MIN_WINDOW_WORK`, so it shrinks gradually as the
    /// latency passes the target.
    completions: VecDeque<(MonotonicTime, usize)>,
    completed_work: usize,
}

impl Window {
    pub fn get_size(&self) -> usize {
        self.completed_work + MIN_WINDOW_WORK
    }

    /// Adapts to a batch of `work` that executed `latency_us` after its release.
    pub fn record_batch(
        &mut self,
        now: MonotonicTime,
        latency_us: u64,
        work: usize,
        pipeline_work: usize,
        is_overloaded: bool,
    ) {
        self.base_latency.record_sample(now, latency_us, self.get_size().min(pipeline_work));
        let base_us = self.base_latency.estimate_us;
        self.completions.push_back((now, work));
        self.completed_work += work;
        let delay_us = if is_overloaded { OVERLOAD_DELAY_TARGET_US } else { BUSY_DELAY_TARGET_US };
        let target_us = base_us + delay_us.max(base_us / 2);
        while let Some((_, expired_work)) =
            self.completions.pop_front_if(|(at, _)| now.get_us_since(*at) > target_us)
        {
            self.completed_work -= expired_work;
        }
    }
}
