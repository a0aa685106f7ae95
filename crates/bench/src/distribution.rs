//! A sparse latency histogram in which a miss ranks above every sample.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Samples are rounded up to this precision, so by less than 0.8%.
const SIGNIFICANT_BIT_COUNT: u32 = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Distribution {
    /// Keyed by the bucket's upper bound.
    counts: BTreeMap<u32, u64>,
    max_us: u32,
    miss_count: u64,
}

/// Milliseconds. A value is `None` if there is no sample or the percentile is a miss.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub sample_count: u64,
    pub miss_count: u64,
}

impl Distribution {
    /// `None` is a miss.
    pub fn record_latency(&mut self, latency_us: Option<u64>) {
        let Some(latency_us) = latency_us else { return self.miss_count += 1 };
        let latency_us = u32::try_from(latency_us).unwrap_or(u32::MAX);
        let low_bits = u32::MAX.unbounded_shr(latency_us.leading_zeros() + SIGNIFICANT_BIT_COUNT);
        *self.counts.entry(latency_us | low_bits).or_default() += 1;
        self.max_us = self.max_us.max(latency_us);
    }

    pub fn merge(&mut self, other: &Self) {
        for (bound_us, count) in &other.counts {
            *self.counts.entry(*bound_us).or_default() += count;
        }
        self.max_us = self.max_us.max(other.max_us);
        self.miss_count += other.miss_count;
    }

    pub fn count_samples(&self) -> u64 {
        self.counts.values().sum()
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let (sample_count, miss_count) = (self.count_samples(), self.miss_count);
        let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|per_mille| {
            let rank = ((sample_count + miss_count) * per_mille).div_ceil(1_000);
            let mut cumulative_count = 0;
            let (bound_us, _) = self.counts.iter().find(|(_, count)| {
                cumulative_count += **count;
                cumulative_count >= rank
            })?;
            Some(f64::from(self.max_us.min(*bound_us)) / 1e3)
        });
        Percentiles { p50, p99, p999, max, sample_count, miss_count }
    }
}
