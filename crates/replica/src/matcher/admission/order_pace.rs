//! Spreads this matcher's orders over time, while `Backpressure` limits the log's rate.
//!
//! Each matcher keeps its recent part of the log, so all slow down by the same factor. Cancels are not paced.

use bexley_types::{MILLISECOND_US, MonotonicTime, SECOND_US};

use crate::matcher::backpressure::{MeanRate, RateLimit};

/// A matcher that has been idle gets this fraction of an equal part.
const MIN_SHARE_DIVISOR: usize = 4;
/// No limit stops trading.
const MIN_WORK_PER_SECOND: f64 = 250.0;
/// What a late poll, or a window that was full, may make up for.
const MAX_CREDIT_US: u64 = 50 * MILLISECOND_US;
/// One poll releases the orders of this time.
const RELEASE_INTERVAL_US: u64 = 2 * MILLISECOND_US;

#[derive(Default)]
pub(super) struct OrderPace {
    max_rate: Option<f64>,
    /// In the past without `max_rate`.
    next_release_at: MonotonicTime,
    release_rate: MeanRate,
    /// Since `updated_at`.
    released_work: u64,
    updated_at: MonotonicTime,
}

impl OrderPace {
    pub fn set_limit(
        &mut self,
        now: MonotonicTime,
        limit: Option<RateLimit>,
        matcher_count: usize,
    ) {
        let elapsed_us = now.get_us_since(std::mem::replace(&mut self.updated_at, now));
        self.release_rate.add_sample(std::mem::take(&mut self.released_work), elapsed_us);
        self.max_rate = limit.map(|RateLimit { max_rate, current_rate }| {
            let min_share = 1.0 / (MIN_SHARE_DIVISOR * matcher_count.max(1)) as f64;
            let share = (self.release_rate.0 / current_rate.max(1.0)).max(min_share);
            (share * max_rate).max(MIN_WORK_PER_SECOND)
        });
        if limit.is_none() {
            self.next_release_at = MonotonicTime(0);
        }
    }

    pub fn has_limit(&self) -> bool {
        self.max_rate.is_some()
    }

    pub fn permits_release(&self, now: MonotonicTime) -> bool {
        now >= self.next_release_at
    }

    /// Returns when to poll for the waiting orders, if there is a limit.
    pub fn find_release_time(&self) -> Option<MonotonicTime> {
        self.max_rate.map(|_| self.next_release_at.add_us(RELEASE_INTERVAL_US))
    }

    pub fn record_release(&mut self, now: MonotonicTime, work: usize) {
        self.released_work += work as u64;
        if let Some(max_rate) = self.max_rate {
            let earliest_at = MonotonicTime(now.0.saturating_sub(MAX_CREDIT_US));
            let duration_us = (work as f64 * SECOND_US as f64 / max_rate) as u64;
            self.next_release_at = self.next_release_at.max(earliest_at).add_us(duration_us);
        }
    }
}
