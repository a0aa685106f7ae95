//! How much work this matcher may have in the order log's pipeline.
//!
//! Whatever is in the pipeline delays everything behind it, so under overload the window is what
//! keeps the queueing delay near its target. See `journal/overload-control.md`.

use bexley_types::{MILLISECOND_US, MonotonicTime};

use super::delay_target::DelayTarget;

/// Twelve such windows carry 60,000 actions/s at a latency 100 ms above the target.
pub(super) const MIN_WINDOW_WORK: usize = 512;
/// The least window for a burst, so that jitter holds no order.
pub(super) const MIN_BURST_WORK: usize = 2_048;
/// A slow log executes `MIN_BURST_WORK` of every matcher in this time.
const BURST_PERIOD_US: u64 = 100 * MILLISECOND_US;
/// Half of the pipeline's limit, which leaves room for cancels.
const MAX_BURST_WORK: usize = super::MAX_PIPELINE_WORK / 2;
/// A burst may use this multiple of the pipeline's mean work over about `USAGE_PERIOD_US`.
const MAX_USAGE_FACTOR: u64 = 4;
const USAGE_PERIOD_US: u64 = 2_000 * MILLISECOND_US;
/// After a calm period, all matchers together may use this much, because one block takes it all.
const CALM_TOTAL_WORK: usize = 4 * MIN_BURST_WORK;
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
    pub matcher_count: usize,
    pub delay_target: DelayTarget,
    base_latency: BaseLatency,
    /// The throughput times the target latency. The window exceeds it by `MIN_WINDOW_WORK`, so it
    /// shrinks gradually as the latency passes the target.
    target_work: usize,
    /// How long the log has been stalled since the last result.
    stall_us: u64,
    /// The pipeline's work at the last result.
    last_pipeline_work: usize,
    /// The sum of each batch's work times its latency, which decays over `USAGE_PERIOD_US`.
    usage_work_us: u64,
    last_result_at: MonotonicTime,
}

impl Window {
    pub fn get_size(&self) -> usize {
        self.target_work + MIN_WINDOW_WORK
    }

    /// Returns the window outside a sustained overload, in which a burst need not have had any throughput
    /// before it. A log that is slow without load, as with slow syncs, has time to execute more of it
    /// per block, and a second block would come too late for the rest.
    pub fn get_burst_size(&self) -> usize {
        let latency_us = self.base_latency.estimate_us.max(self.stall_us);
        let delay_count = (latency_us / BURST_PERIOD_US).max(1);
        let burst_work = (MIN_BURST_WORK * delay_count as usize).min(MAX_BURST_WORK);
        self.get_size().max(burst_work)
    }

    /// Returns the burst size for orders. A sudden burst gets small blocks, so that its cancels stay fast
    /// while its orders wait. A steady load never meets that limit. See `journal/burst-window.md`.
    pub fn get_order_burst_size(&self) -> usize {
        if self.base_latency.estimate_us.max(self.stall_us) >= BURST_PERIOD_US
            || self.delay_target.is_backlog_lasting()
        {
            return self.get_burst_size();
        }
        let usage_limit = (MAX_USAGE_FACTOR * self.usage_work_us / USAGE_PERIOD_US) as usize;
        self.get_burst_size().min(usage_limit.max(CALM_TOTAL_WORK / self.matcher_count.max(1)))
    }

    /// A large pipeline may itself cause the wait, which must then not make the next one larger.
    pub fn record_stall(&mut self, stall_us: u64) {
        if self.last_pipeline_work <= 2 * MIN_BURST_WORK {
            self.stall_us = stall_us;
        }
    }

    /// Adapts to a batch of `work` that executed `latency_us` after its release.
    pub fn record_batch(
        &mut self,
        now: MonotonicTime,
        latency_us: u64,
        work: usize,
        pipeline_work: usize,
    ) {
        self.base_latency.record_sample(now, latency_us, self.get_size().min(pipeline_work));
        (self.stall_us, self.last_pipeline_work) = (0, pipeline_work);
        let elapsed_us = now.get_us_since(std::mem::replace(&mut self.last_result_at, now));
        self.usage_work_us -= self.usage_work_us / MILLISECOND_US * elapsed_us.min(USAGE_PERIOD_US)
            / (USAGE_PERIOD_US / MILLISECOND_US);
        self.usage_work_us += work as u64 * latency_us.min(USAGE_PERIOD_US);
        let base_us = self.base_latency.estimate_us;
        let target_us = base_us + self.delay_target.get_delay_us().max(base_us / 2);
        // By Little's law, the throughput is `pipeline_work / latency_us`. A batch's weight is its part
        // of the pipeline, so the mean spans one round trip however many results arrive together.
        let (work, pipeline_work) = (work as u64, pipeline_work.max(work).max(1) as u64);
        let sample_work = pipeline_work * target_us / latency_us.max(1);
        let weighted_sum = self.target_work as u64 * (pipeline_work - work) + sample_work * work;
        self.target_work = ((weighted_sum / pipeline_work) as usize).min(super::MAX_PIPELINE_WORK);
    }
}
