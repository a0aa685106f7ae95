//! The recent rate and latency of final fills.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bexley_client::get_wall_time;

use crate::index::FillRecord;

const WINDOW: Duration = Duration::from_secs(10);

/// The fills of one batch.
struct Sample {
    recorded_at: Instant,
    latency_us: u64,
    fill_count: usize,
}

#[derive(Default)]
pub struct Throughput(VecDeque<Sample>);

impl Throughput {
    pub fn record_fills(&mut self, records: &[FillRecord]) {
        let (recorded_at, now) = (Instant::now(), get_wall_time());
        self.remove_old_samples();
        self.0.extend(records.chunk_by(|left, right| left.log_time == right.log_time).map(
            |batch| {
                let latency_us = now.get_us_since(batch[0].log_time);
                Sample { recorded_at, latency_us, fill_count: batch.len() }
            },
        ));
    }

    /// Returns the fills per second, and the latency in milliseconds at each of `percentiles`.
    pub fn summarize_window<const COUNT: usize>(
        &mut self,
        percentiles: [usize; COUNT],
    ) -> (f64, [Option<f64>; COUNT]) {
        self.remove_old_samples();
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
        (total_count as f64 / WINDOW.as_secs_f64(), latencies)
    }

    fn remove_old_samples(&mut self) {
        while self.0.pop_front_if(|sample| sample.recorded_at.elapsed() > WINDOW).is_some() {}
    }
}
