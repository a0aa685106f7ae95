//! The recent rate and latency of final fills.

use std::collections::VecDeque;

use bexley_types::{SECOND_US, Timestamp};

use crate::index::BlockEntries;

const WINDOW_S: u64 = 10;

/// The fills of one batch.
struct Sample {
    block_time: Timestamp,
    latency_us: u64,
    fill_count: usize,
}

#[derive(Default)]
pub struct Throughput(VecDeque<Sample>);

impl Throughput {
    pub fn record_block(&mut self, entries: &BlockEntries, now: Timestamp) {
        let records = &entries.fills;
        let block_time = entries.block.timestamp.min(now);
        self.remove_old_samples(now);
        self.0.extend(records.chunk_by(|left, right| left.log_time == right.log_time).map(
            |batch| {
                let latency_us = now.get_us_since(batch[0].log_time);
                Sample { block_time, latency_us, fill_count: batch.len() }
            },
        ));
    }

    /// Returns the fills per second, and the latency in milliseconds at each of `percentiles`.
    pub fn summarize_window<const COUNT: usize>(
        &mut self,
        percentiles: [usize; COUNT],
        now: Timestamp,
    ) -> (f64, [Option<f64>; COUNT]) {
        self.remove_old_samples(now);
        let mut samples: Vec<_> = self.0.iter().collect();
        samples.sort_unstable_by_key(|sample| sample.latency_us);
        let total_count: usize = samples.iter().map(|sample| sample.fill_count).sum();
        let latencies = percentiles.map(|percentile| {
            let mut count = 0;
            let sample = samples.iter().find(|sample| {
                count += sample.fill_count;
                count * 100 >= total_count * percentile
            });
            sample.map(|sample| sample.latency_us as f64 / 1_000.0)
        });
        (total_count as f64 / WINDOW_S as f64, latencies)
    }

    fn remove_old_samples(&mut self, now: Timestamp) {
        let is_old =
            |sample: &mut Sample| now.get_us_since(sample.block_time) > WINDOW_S * SECOND_US;
        while self.0.pop_front_if(is_old).is_some() {}
    }
}
