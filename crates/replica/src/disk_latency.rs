//! Detects a congested disk from the durations of the vote log's syncs, so that snapshots yield to
//! votes. See `journal/snapshot-disk-load.md`.

use bexley_types::{MILLISECOND_US, MonotonicTime, SECOND_US};

/// A sample has one part in this many of the moving average.
const SMOOTHING_FACTOR: u64 = 8;
/// The baseline is the lowest average of the current and the previous window.
const BASELINE_WINDOW_US: u64 = 120 * SECOND_US;
/// A congested disk's average exceeds twice the baseline by this much. An order waits for four syncs.
const MAX_ADDED_LATENCY_US: u64 = 2 * MILLISECOND_US;

#[derive(Default)]
pub(crate) struct DiskLatency {
    /// The record count and the time of the one sync request that is being timed.
    request: Option<(u64, MonotonicTime)>,
    average_us: Option<u64>,
    /// Of the previous and the current window.
    min_averages_us: [Option<u64>; 2],
    window_end: MonotonicTime,
}

impl DiskLatency {
    /// The requested sync covers `record_count` records.
    pub fn record_request(&mut self, now: MonotonicTime, record_count: u64) {
        self.request.get_or_insert((record_count, now));
    }

    pub fn record_sync(&mut self, now: MonotonicTime, record_count: u64) {
        let Some((_, requested_at)) = self.request.take_if(|it| it.0 <= record_count) else {
            return;
        };
        let duration_us = now.get_us_since(requested_at);
        let previous_us = self.average_us.unwrap_or(duration_us);
        let average_us = (previous_us * (SMOOTHING_FACTOR - 1) + duration_us) / SMOOTHING_FACTOR;
        self.average_us = Some(average_us);
        if now >= self.window_end {
            self.min_averages_us = [self.min_averages_us[1], None];
            self.window_end = now.add_us(BASELINE_WINDOW_US);
        }
        let min_us = self.min_averages_us[1].get_or_insert(average_us);
        *min_us = average_us.min(*min_us);
    }

    /// It is `false` on a node that has never voted.
    pub fn is_congested(&self) -> bool {
        let baseline_us = self.min_averages_us.into_iter().flatten().min();
        (self.average_us.zip(baseline_us))
            .is_some_and(|(average_us, min_us)| average_us > 2 * min_us + MAX_ADDED_LATENCY_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_congested_while_its_syncs_are_slower_than_they_recently_were() {
        let (mut latency, mut now) = (DiskLatency::default(), MonotonicTime(0));
        for (sync_us, seconds, expected) in
            [(5_000, 10, false), (11_000, 10, false), (13_000, 1, true), (5_000, 1, false)]
                .into_iter()
                .chain([(20_000, 100, true), (20_000, 240, false)])
        {
            for record_count in 0..seconds * SECOND_US / sync_us {
                latency.record_request(now, record_count);
                now = now.add_us(sync_us);
                latency.record_sync(now, record_count);
            }
            assert_eq!(latency.is_congested(), expected, "{sync_us} us for {seconds} s");
        }
    }
}
