//! Order-to-final latency in windows of wall time.
//!
//! A load order's `client_order_id` is its scheduled send time, so a final fill gives its latency.

use std::{fmt, ops::Range};

use bexley_types::Timestamp;

use super::{History, INJECTED_ORDER_ID};

const MAX_P99_RATIO: f64 = 1.2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WindowStatistics {
    /// Infinite without a fill.
    pub p99_ms: f64,
    pub fills_per_second: f64,
    pub skipped_view_count: u64,
}

impl History {
    /// Covers the orders scheduled in `window`. `origin` is the time of `client_order_id` 0.
    pub fn measure_window(&self, origin: Timestamp, window: &Range<Timestamp>) -> WindowStatistics {
        let mut latencies_us: Vec<_> = (self.iter_fills().map(|(_, found)| found))
            .filter(|found| found.fill.taker_client_order_id != INJECTED_ORDER_ID)
            .map(|found| (origin.add_us(found.fill.taker_client_order_id.0), found.height))
            .filter(|(scheduled_at, _)| window.contains(scheduled_at))
            .map(|(scheduled_at, height)| {
                self.get_block(height).received_at.get_us_since(scheduled_at)
            })
            .collect();
        latencies_us.sort_unstable();
        let p99_us = latencies_us.get(latencies_us.len() * 99 / 100);
        let blocks = self.blocks.iter().filter(|block| window.contains(&block.received_at));
        WindowStatistics {
            p99_ms: p99_us.map_or(f64::INFINITY, |p99_us| *p99_us as f64 / 1e3),
            fills_per_second: latencies_us.len() as f64 * 1e6
                / window.end.get_us_since(window.start) as f64,
            skipped_view_count: blocks.map(|block| block.skipped_view_count).sum(),
        }
    }
}

/// Compares the medians of the windows' p99, so that one stall of the machine decides nothing.
pub struct LatencyComparison {
    pub baseline: Vec<WindowStatistics>,
    pub faulty: Vec<WindowStatistics>,
}

fn compute_median_p99_ms(windows: &[WindowStatistics]) -> f64 {
    let mut values: Vec<_> = windows.iter().map(|window| window.p99_ms).collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

impl LatencyComparison {
    fn compute_ratio(&self) -> f64 {
        compute_median_p99_ms(&self.faulty) / compute_median_p99_ms(&self.baseline)
    }

    pub fn is_within_limit(&self) -> bool {
        compute_median_p99_ms(&self.baseline).is_finite() && self.compute_ratio() <= MAX_P99_RATIO
    }

    pub fn compute_fill_rate(&self) -> f64 {
        self.faulty.iter().map(|window| window.fills_per_second).sum::<f64>()
            / self.faulty.len() as f64
    }
}

impl fmt::Display for LatencyComparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [baseline, faulty] = [&self.baseline, &self.faulty]
            .map(|windows| windows.iter().map(|window| window.p99_ms).collect::<Vec<_>>());
        write!(
            formatter,
            "final p99 is {:.2} times the baseline (limit {MAX_P99_RATIO}) at {:.0} fills/s: \
             {faulty:.0?} ms against {baseline:.0?} ms",
            self.compute_ratio(),
            self.compute_fill_rate()
        )
    }
}
