//! Spreads the work of the accounts above their allowance over time, and over the matchers.
//!
//! A window alone lets that work grow with the count of matchers, and every block's acks wait for it.
//! Each matcher sees the others' part in the log, and slows down for it. So one matcher alone
//! releases `WORK_PER_SECOND`, each of two a third of that, and 12 together 1.4 times that.

use std::collections::VecDeque;

use bexley_types::{MILLISECOND_US, MonotonicTime, SECOND_US};

/// About a tenth of what the execution thread can do.
const WORK_PER_SECOND: u64 = 30_000;
const FOREIGN_WORK_WEIGHT: u64 = 6;
const FOREIGN_PERIOD_US: u64 = 250 * MILLISECOND_US;
/// What a late poll may make up for.
const MAX_CREDIT_US: u64 = 10 * MILLISECOND_US;

#[derive(Default)]
pub(super) struct ExcessPace {
    next_release_at: MonotonicTime,
    /// What other matchers released in the last `FOREIGN_PERIOD_US`, oldest first, and its sum.
    foreign_entries: VecDeque<(MonotonicTime, u64)>,
    foreign_work: u64,
}

impl ExcessPace {
    pub fn get_next_release_time(&self) -> MonotonicTime {
        self.next_release_at
    }

    pub fn record_foreign_work(&mut self, now: MonotonicTime, work: u64) {
        self.expire_foreign_work(now);
        if work > 0 {
            self.foreign_entries.push_back((now, work));
            self.foreign_work += work;
        }
    }

    fn expire_foreign_work(&mut self, now: MonotonicTime) {
        while let Some((_, work)) =
            self.foreign_entries.pop_front_if(|(at, _)| now.get_us_since(*at) > FOREIGN_PERIOD_US)
        {
            self.foreign_work -= work;
        }
    }

    pub fn record_release(&mut self, now: MonotonicTime, work: usize) {
        self.expire_foreign_work(now);
        // A Byzantine matcher's work must not stop the others' for good.
        let foreign_rate =
            (self.foreign_work * SECOND_US / FOREIGN_PERIOD_US).min(2 * WORK_PER_SECOND);
        let rate = WORK_PER_SECOND.pow(2) / (WORK_PER_SECOND + FOREIGN_WORK_WEIGHT * foreign_rate);
        let earliest_at = MonotonicTime(now.0.saturating_sub(MAX_CREDIT_US));
        self.next_release_at =
            self.next_release_at.max(earliest_at).add_us(work as u64 * SECOND_US / rate);
    }
}
