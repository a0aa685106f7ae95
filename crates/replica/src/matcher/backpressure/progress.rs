//! The work that the order log has executed, and how far a consumer of the log has processed it.
//!
//! Work is what the requests cost their allowances, and one more unit for each receipt.

use std::collections::VecDeque;

use bexley_types::{BlockHeight, MonotonicTime, SECOND_US};

/// About a minute at the shortest block interval.
const MAX_BLOCK_COUNT: usize = 16_384;
/// A smaller backlog is old because of a stall or a slow disk, and says nothing about a capacity.
const MIN_BACKLOG_WORK: u64 = 16_384;
const RATE_PERIOD_US: u64 = SECOND_US;
/// A consumer that has not advanced for this long is stalled, which says nothing about its rate.
pub(super) const STALL_TIMEOUT_US: u64 = SECOND_US;

/// An amount per second, as a moving average over `RATE_PERIOD_US`.
#[derive(Clone, Copy, Default)]
pub(in crate::matcher) struct MeanRate(pub f64);

impl MeanRate {
    pub fn add_sample(&mut self, amount: u64, elapsed_us: u64) {
        let sum = self.0 * RATE_PERIOD_US as f64 + amount as f64 * SECOND_US as f64;
        self.0 = sum / (RATE_PERIOD_US + elapsed_us) as f64;
    }
}

struct ExecutedBlock {
    height: BlockHeight,
    executed_at: MonotonicTime,
    /// The work of all earlier blocks.
    start_work: u64,
    next_batch_sequence: u64,
}

/// What a consumer has yet to process.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    /// The work that precedes it.
    start_work: u64,
    work: u64,
    pub block_count: usize,
    /// Since this node executed its first block.
    pub age_us: u64,
}

#[derive(Default)]
pub(super) struct LogProgress {
    /// Oldest first.
    blocks: VecDeque<ExecutedBlock>,
    next_batch_sequence: u64,
    pub total_work: u64,
}

impl LogProgress {
    /// The engine has been replaced, so its heights and batches need not continue the recorded ones.
    pub fn clear_blocks(&mut self, next_batch_sequence: u64) {
        self.blocks.clear();
        self.next_batch_sequence = next_batch_sequence;
    }

    pub fn record_block(&mut self, now: MonotonicTime, height: BlockHeight, request_work: u64) {
        if self.blocks.len() == MAX_BLOCK_COUNT {
            self.blocks.pop_front();
        }
        self.blocks.push_back(ExecutedBlock {
            height,
            executed_at: now,
            start_work: self.total_work,
            next_batch_sequence: self.next_batch_sequence,
        });
        self.total_work += request_work;
    }

    /// The last recorded block has closed this batch.
    pub fn record_batch(&mut self, batch_sequence: u64, receipt_count: u32) {
        self.next_batch_sequence = batch_sequence + 1;
        self.total_work += u64::from(receipt_count);
        if let Some(block) = self.blocks.back_mut() {
            block.next_batch_sequence = self.next_batch_sequence;
        }
    }

    /// Returns the backlog of a matcher that has executed the blocks up to `height`.
    pub fn measure_execution_backlog(&self, now: MonotonicTime, height: BlockHeight) -> Backlog {
        self.measure_backlog(now, |block| block.height <= height)
    }

    /// Returns the backlog of a ledger that has resolved the batches below `resolved_end`.
    pub fn measure_settlement_backlog(&self, now: MonotonicTime, resolved_end: u64) -> Backlog {
        self.measure_backlog(now, |block| block.next_batch_sequence <= resolved_end)
    }

    fn measure_backlog(
        &self,
        now: MonotonicTime,
        is_processed: impl Fn(&ExecutedBlock) -> bool,
    ) -> Backlog {
        let index = self.blocks.partition_point(is_processed);
        let first = self.blocks.get(index);
        let (start_work, executed_at) =
            first.map_or((self.total_work, now), |it| (it.start_work, it.executed_at));
        let (work, age_us) = (self.total_work - start_work, now.get_us_since(executed_at));
        Backlog { start_work, work, block_count: self.blocks.len() - index, age_us }
    }
}

/// Another matcher's execution, or the settlement chain.
pub(super) struct Consumer {
    pub backlog: Backlog,
    /// Of the processed work. While there is a backlog, it is the consumer's capacity.
    pub rate: MeanRate,
    advanced_at: MonotonicTime,
}

impl Consumer {
    /// Until its own rate is known, it is assumed to keep up with `log_rate`.
    pub fn new(now: MonotonicTime, backlog: Backlog, log_rate: MeanRate) -> Self {
        Self { backlog, rate: log_rate, advanced_at: now }
    }

    pub fn update_backlog(&mut self, now: MonotonicTime, backlog: Backlog) {
        let work = backlog.start_work.saturating_sub(self.backlog.start_work);
        if work > 0 || backlog.work == 0 {
            let elapsed_us = now.get_us_since(std::mem::replace(&mut self.advanced_at, now));
            self.rate.add_sample(work, elapsed_us.min(STALL_TIMEOUT_US));
        }
        self.backlog = backlog;
    }

    pub fn is_stalled(&self, now: MonotonicTime) -> bool {
        now.get_us_since(self.advanced_at) > STALL_TIMEOUT_US
    }

    /// Returns the rate of work at which the time to process the backlog tends to `target_us`.
    ///
    /// That time reacts to a lower rate at once, whereas the age does so only once the consumer gets there.
    /// But `rate` is below the capacity when a burst begins, so a young backlog permits its own rate.
    pub fn compute_rate_limit(&self, target_us: u64) -> Option<f64> {
        let Backlog { work, age_us, .. } = self.backlog;
        let limit_rate = |rate: f64, ratio: f64| rate * ratio * ratio;
        let convert_to_seconds = |duration_us| duration_us as f64 / SECOND_US as f64;
        let (target_s, age_s) = (convert_to_seconds(target_us), convert_to_seconds(age_us));
        (work >= MIN_BACKLOG_WORK && 2 * age_us >= target_us).then(|| {
            let by_work = limit_rate(self.rate.0, target_s * self.rate.0 / work as f64);
            by_work.max(limit_rate(work as f64 / age_s, target_s / 2.0 / age_s))
        })
    }
}
