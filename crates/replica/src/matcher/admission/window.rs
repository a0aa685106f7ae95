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
/// The least window for a burst, so that jitter holds no order. It executes in `BUSY_DELAY_TARGET_US`.
pub(super) const MIN_BURST_WORK: usize = 2_048;
/// Half of the pipeline's limit, which leaves room for cancels.
const MAX_BURST_WORK: usize = super::MAX_PIPELINE_WORK / 2;
const LATENCY_PERIOD_US: u64 = 500 * MILLISECOND_US;
/// More periods with a small window than one stall spans.
const MIN_SMALL_PERIOD_COUNT: u64 = 4;
/// One period raises the base latency by at most a quarter and this.
const BASE_STEP_US: u64 = 5 * MILLISECOND_US;

/// The latency without a queue: the lowest mean of a period.
///
/// It rises only on evidence that the log is slower without load: toward the mean while the matcher
/// uses about the least window, and toward the lowest sample since it kept to a small one. A stall
/// or other matchers' queues look the same for a moment, so it rises in steps.
#[derive(Default)]
struct BaseLatency {
    estimate_us: u64,
    lowest_us: Option<u64>,
    small_period_count: u64,
    period_ends_at: MonotonicTime,
    period_lowest_us: Option<u64>,
    sample_count: usize,
    latency_sum_us: u64,
    window_sum: usize,
}

impl BaseLatency {
    fn record_sample(&mut self, now: MonotonicTime, latency_us: u64, used_window: usize) {
        let period_lowest_us = self.period_lowest_us.unwrap_or(u64::MAX).min(latency_us);
        self.period_lowest_us = Some(period_lowest_us);
        self.sample_count += 1;
        self.latency_sum_us += latency_us;
        self.window_sum += used_window;
        if now < self.period_ends_at {
            return;
        }
        let mean_us = self.latency_sum_us / self.sample_count as u64;
        let mean_window = self.window_sum / self.sample_count;
        let is_small = mean_window <= 2 * MIN_WINDOW_WORK;
        let small_period_count = if is_small { self.small_period_count + 1 } else { 0 };
        let earlier_us = self.lowest_us.filter(|_| small_period_count < MIN_SMALL_PERIOD_COUNT);
        let lowest_us = period_lowest_us.min(earlier_us.unwrap_or(u64::MAX));
        let max_us = match mean_window <= MIN_WINDOW_WORK * 3 / 2 {
            true => mean_us,
            false => lowest_us.max(self.estimate_us).min(mean_us),
        };
        let estimate_us = (self.estimate_us * 5 / 4 + BASE_STEP_US).min(max_us);
        let period_ends_at = now.add_us(LATENCY_PERIOD_US);
        *self = Self {
            estimate_us,
            lowest_us: Some(lowest_us),
            small_period_count,
            period_ends_at,
            ..Self::default()
        };
    }
}

#[derive(Default)]
pub(super) struct Window {
    base_latency: BaseLatency,
    /// The time and the work of each recent result, and their sum.
    completions: VecDeque<(MonotonicTime, usize)>,
    completed_work: usize,
    /// The throughput times the target latency. The window exceeds it by `MIN_WINDOW_WORK`, so it
    /// shrinks gradually as the latency passes the target.
    target_work: usize,
    /// Since the last result, the longest time that a queue has waited during one sync of the vote log.
    sync_stall_us: u64,
}

impl Window {
    pub fn get_size(&self) -> usize {
        self.target_work + MIN_WINDOW_WORK
    }

    /// Returns the window outside a sustained overload, in which a burst need not have had any throughput
    /// before it. A log that is slow without load, as with slow syncs, has time to execute more of it
    /// per block, and a second block would come too late for the rest.
    pub fn get_burst_size(&self) -> usize {
        let latency_us = self.base_latency.estimate_us.max(self.sync_stall_us);
        let delay_count = (latency_us / BUSY_DELAY_TARGET_US).max(1);
        let burst_work = (MIN_BURST_WORK * delay_count as usize).min(MAX_BURST_WORK);
        self.get_size().max(burst_work)
    }

    /// Records that a queue and a sync have both waited since `started_at`. Unlike a slow block, that
    /// cannot come from other matchers' queues, so it counts before the base latency has risen.
    pub fn record_sync_stall(&mut self, now: MonotonicTime, started_at: MonotonicTime) {
        // Results during the sync show that the log does not wait for this disk.
        let started_at = self.completions.back().map_or(started_at, |(at, _)| started_at.max(*at));
        self.sync_stall_us = self.sync_stall_us.max(now.get_us_since(started_at));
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
        self.sync_stall_us = 0;
        let base_us = self.base_latency.estimate_us;
        self.completions.push_back((now, work));
        self.completed_work += work;
        let delay_us = if is_overloaded { OVERLOAD_DELAY_TARGET_US } else { BUSY_DELAY_TARGET_US };
        let target_us = base_us + delay_us.max(base_us / 2);
        // A block's results arrive together. Over a fixed period, one large block would pass for a
        // high throughput, and so cause the next. Below twice the target, that is left as slack.
        let period_us = target_us.max(latency_us / 2);
        while let Some((_, expired_work)) =
            self.completions.pop_front_if(|(at, _)| now.get_us_since(*at) >= period_us)
        {
            self.completed_work -= expired_work;
        }
        self.target_work = (self.completed_work as u64 * target_us / period_us) as usize;
    }
}
