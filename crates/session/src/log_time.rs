//! Estimates the order log's time from the matchers' statuses, without the local wall clock.

use bexley_types::{MonotonicTime, Timestamp, compute_fault_limit};

/// By link index, the last reported log time, and when it arrived.
pub struct LogTimeSamples(Vec<Option<(Timestamp, MonotonicTime)>>);

impl LogTimeSamples {
    pub fn new(link_count: usize) -> Self {
        Self(vec![None; link_count])
    }

    pub fn record_sample(&mut self, link_index: usize, log_time: Timestamp, now: MonotonicTime) {
        self.0[link_index] = Some((log_time, now));
    }

    /// Returns the estimate of rank f + 1, which is at most an honest matcher's.
    pub fn estimate_log_time(&self, now: MonotonicTime) -> Option<Timestamp> {
        let mut estimates: Vec<_> = (self.0.iter().flatten())
            .map(|(log_time, read_at)| log_time.add_us((now - *read_at).as_micros() as u64))
            .collect();
        estimates.sort_unstable();
        estimates.into_iter().nth_back(compute_fault_limit(self.0.len()))
    }
}
