//! How much work this matcher may have in the order log's pipeline.
//!
//! Whatever is in the pipeline delays everything behind it, so under overload the window is what
//! keeps the queueing delay near its target. See `journal/overload-control.md`.

use bexley_types::{MILLISECOND_US, MonotonicTime};

/// A burst gets small blocks, so that its cancels stay fast while its orders wait.
const MIN_DELAY_TARGET_US: u64 = 15 * MILLISECOND_US;
/// Near capacity, blocks are large and take this much longer than small ones.
pub(super) const MAX_DELAY_TARGET_US: u64 = 60 * MILLISECOND_US;
/// Between these values of `BacklogClock::backlog_us`, the target rises from the first to the second.
const RISE_START_US: u64 = 500 * MILLISECOND_US;
const RISE_END_US: u64 = 900 * MILLISECOND_US;
const MAX_BACKLOG_US: u64 = 1_500 * MILLISECOND_US;
/// Twelve such windows carry 60,000 actions/s at a latency 100 ms above the target.
pub(super) const MIN_WINDOW_WORK: usize = 512;
/// The least window for a burst, so that jitter holds no order.
pub(super) const MIN_BURST_WORK: usize = 2_048;
/// One block takes all matchers' windows, so in a burst more matchers than this share their least ones.
const FULL_BURST_MATCHER_COUNT: usize = 4;
/// A slow log executes `MIN_BURST_WORK` of every matcher in this time.
const BURST_PERIOD_US: u64 = 100 * MILLISECOND_US;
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

/// Tells a burst from a lasting backlog. The log's throughput grows with the window, and so does every
/// cancel's latency, so only the latter gets a large one. See `journal/burst-window.md`.
#[derive(Default)]
struct BacklogClock {
    /// The time with a backlog, less half of the time without one.
    backlog_us: u64,
    updated_at: MonotonicTime,
    is_backlogged: bool,
}

impl BacklogClock {
    fn record_backlog(&mut self, now: MonotonicTime, is_backlogged: bool) {
        let elapsed_us = now.get_us_since(std::mem::replace(&mut self.updated_at, now));
        self.backlog_us = match std::mem::replace(&mut self.is_backlogged, is_backlogged) {
            true => (self.backlog_us + elapsed_us).min(MAX_BACKLOG_US),
            false => self.backlog_us.saturating_sub(elapsed_us / 2),
        };
    }

    /// Returns `burst_value` in a burst, `lasting_value` for a lasting backlog, or a value between them.
    fn interpolate(&self, burst_value: u64, lasting_value: u64) -> u64 {
        let rise_us = self.backlog_us.clamp(RISE_START_US, RISE_END_US) - RISE_START_US;
        burst_value + (lasting_value - burst_value) * rise_us / (RISE_END_US - RISE_START_US)
    }
}

#[derive(Default)]
pub(super) struct Window {
    pub matcher_count: usize,
    base_latency: BaseLatency,
    backlog_clock: BacklogClock,
    /// The throughput times the target latency. The window exceeds it by `MIN_WINDOW_WORK`, so it
    /// shrinks gradually as the latency passes the target.
    target_work: usize,
    /// How long the log has been stalled since the last result.
    stall_us: u64,
    /// The pipeline's work at the last result.
    last_pipeline_work: usize,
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
        let burst_work = match latency_us / BURST_PERIOD_US {
            0 => {
                let shared_work = MIN_BURST_WORK * FULL_BURST_MATCHER_COUNT
                    / self.matcher_count.max(FULL_BURST_MATCHER_COUNT);
                self.backlog_clock.interpolate(shared_work as u64, MIN_BURST_WORK as u64) as usize
            }
            period_count => (MIN_BURST_WORK * period_count as usize).min(MAX_BURST_WORK),
        };
        self.get_size().max(burst_work)
    }

    /// With `is_backlogged`, requests wait for the window from `now` on.
    pub fn record_backlog(&mut self, now: MonotonicTime, is_backlogged: bool) {
        self.backlog_clock.record_backlog(now, is_backlogged);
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
        let base_us = self.base_latency.estimate_us;
        let delay_us = self.backlog_clock.interpolate(MIN_DELAY_TARGET_US, MAX_DELAY_TARGET_US);
        let target_us = base_us + delay_us.max(base_us / 2);
        // By Little's law, the throughput is `pipeline_work / latency_us`. A batch's weight is its part
        // of the pipeline, so the mean spans one round trip however many results arrive together.
        let (work, pipeline_work) = (work as u64, pipeline_work.max(work).max(1) as u64);
        let sample_work = pipeline_work * target_us / latency_us.max(1);
        let weighted_sum = self.target_work as u64 * (pipeline_work - work) + sample_work * work;
        self.target_work = ((weighted_sum / pipeline_work) as usize).min(super::MAX_PIPELINE_WORK);
    }
}
