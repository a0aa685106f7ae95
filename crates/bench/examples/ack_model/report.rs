//! The latencies of one run.

use std::collections::BTreeMap;

use bexley_types::SECOND_US;

use crate::START_US;

const MEASURED_FROM_US: u64 = START_US + SECOND_US;

pub struct Outcome {
    pub scheduled_us: u64,
    /// Of the first attempt.
    pub sent_us: u64,
    pub ended_us: u64,
    pub is_cancel: bool,
    pub is_acked: bool,
}

#[derive(Default)]
pub struct Report {
    pub outcomes: Vec<Outcome>,
    stages_us: BTreeMap<&'static str, Vec<u64>>,
    counts: BTreeMap<&'static str, u64>,
    /// When the first matcher got each final block with a fill.
    pub final_fill_times_us: Vec<u64>,
    /// By second, the age of the last block that the last matcher executed.
    lags_us: BTreeMap<u64, u64>,
}

/// Returns each of `percents` in ms, with slashes.
fn format_percentiles(samples_us: impl Iterator<Item = u64>, percents: &[usize]) -> String {
    let mut samples_us: Vec<_> = samples_us.collect();
    samples_us.sort_unstable();
    let format_percentile = |percent| match samples_us.get(samples_us.len() * percent / 100) {
        Some(&u64::MAX) => "miss".into(),
        sample_us => format!("{:.0}", sample_us.map_or(0.0, |it| *it as f64 / 1e3)),
    };
    percents.iter().map(format_percentile).collect::<Vec<_>>().join("/")
}

impl Outcome {
    fn get_latency_us(&self) -> u64 {
        if self.is_acked { self.ended_us - self.scheduled_us } else { u64::MAX }
    }
}

impl Report {
    pub fn record_stage(&mut self, time_us: u64, name: &'static str, duration_us: u64) {
        if time_us >= MEASURED_FROM_US {
            self.stages_us.entry(name).or_default().push(duration_us);
        }
    }

    pub fn add_count(&mut self, name: &'static str, increment: u64) {
        *self.counts.entry(name).or_default() += increment;
    }

    pub fn record_lag(&mut self, time_us: u64, lag_us: u64) {
        self.lags_us.insert(time_us / SECOND_US, lag_us);
    }

    pub fn print_progress(&self, end_us: u64) {
        let times_us = &self.final_fill_times_us;
        let next_times_us = times_us.iter().skip(1).chain([&end_us]);
        let gaps_us = times_us.iter().zip(next_times_us).map(|(at, next)| next.saturating_sub(*at));
        println!("  longest gap between final fills: {} ms", gaps_us.max().unwrap_or(0) / 1_000);
        let lags: Vec<_> = self.lags_us.values().map(|it| (it / 1_000).to_string()).collect();
        println!("  the last matcher's lag by second, ms: {}", lags.join(" "));
    }

    pub fn print_report(&self) {
        let measured = self.outcomes.iter().filter(|it| it.scheduled_us >= MEASURED_FROM_US);
        let cancels = measured.clone().filter(|it| it.is_cancel);
        let orders = measured.filter(|it| !it.is_cancel);
        let percents = &[50, 90, 99];
        println!(
            "p50/p90/p99 ms: cancels {} (in the SDK {}), orders {}; {} of {} refused",
            format_percentiles(cancels.clone().map(Outcome::get_latency_us), percents),
            format_percentiles(cancels.clone().map(|it| it.sent_us - it.scheduled_us), percents),
            format_percentiles(orders.map(Outcome::get_latency_us), percents),
            self.outcomes.iter().filter(|it| !it.is_acked).count(),
            self.outcomes.len(),
        );
        let get_second = |time_us| (time_us - START_US) / SECOND_US;
        let second_count = self.outcomes.last().map_or(0, |it| get_second(it.ended_us) + 1);
        let format_second = |second| {
            let cancels = cancels.clone().filter(|it| get_second(it.scheduled_us) == second);
            let acks =
                self.outcomes.iter().filter(|it| it.is_acked && get_second(it.ended_us) == second);
            let p99 = format_percentiles(cancels.map(Outcome::get_latency_us), &[99]);
            format!("{p99} ({}k)", acks.count() / 1_000)
        };
        let seconds: Vec<_> = (1..second_count).map(format_second).collect();
        println!("  cancel p99 (acks) by second: {}", seconds.join(", "));
        let format_stage = |name| {
            let samples_us =
                self.stages_us.get(&*format!("stage_{name}_seconds")).into_iter().flatten();
            format!("{name} {}", format_percentiles(samples_us.copied(), percents))
        };
        let stages = ["view", "ingress", "order_log", "match"].map(format_stage).join(", ");
        let counts = ["attempts", "order_log_blocks_total", "order_log_views_skipped_total"]
            .map(|name| format!("{name} {}", self.counts.get(name).unwrap_or(&0)));
        println!("  {stages}; {}", counts.join(", "));
    }
}
