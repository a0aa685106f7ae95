//! The result of a run. Counts include the warm-up; percentiles and rates exclude it.

use std::{collections::BTreeMap, fmt};

use bexley_terminal::output::format_table;
use bexley_types::SECOND_US;
use serde::Serialize;

use super::{
    distribution::Percentiles,
    measurements::{Counter, Measurements, SecondRecord},
    node_report::NodeReport,
    transfers::TransferReport,
};

const SLOWEST_SECOND_COUNT: usize = 5;

#[derive(Debug, Serialize)]
pub struct BenchReport {
    pub action_count: u64,
    pub acked_count: u64,
    pub refused_count: u64,
    pub timeout_count: u64,
    pub invalid_count: u64,
    pub final_miss_count: u64,
    pub fill_count: u64,
    pub request_count: u64,
    pub connection_count: u64,
    pub error_counts: BTreeMap<String, u64>,
    pub actions_per_s: f64,
    pub fills_per_s: f64,
    pub max_final_gap_ms: Option<f64>,
    pub ack_ms: Percentiles,
    pub cancel_ack_ms: Percentiles,
    pub final_ms: Percentiles,
    pub send_lag_ms: Percentiles,
    pub ledger_transactions: Option<TransferReport>,
    pub bench_cpu_cores: f64,
    pub warmup_seconds: u64,
    pub timeout_ms: u64,
    pub batch_window_us: Option<u64>,
    pub nodes: Option<NodeReport>,
    pub timeline: Vec<TimelineEntry>,
    /// The input of `--merge`, present with `--shard`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) measurements: Option<Measurements>,
}

#[derive(Debug, Serialize)]
pub struct TimelineEntry {
    pub second: u64,
    pub action_count: u64,
    pub fill_count: u64,
    pub ack_ms: Percentiles,
    pub cancel_ack_ms: Percentiles,
    pub final_ms: Percentiles,
    pub max_send_lag_ms: Option<f64>,
    pub max_final_gap_ms: Option<f64>,
}

impl BenchReport {
    pub(super) fn new(measurements: &Measurements) -> Self {
        let Measurements { settings, seconds, last_action_us, last_fill_us, .. } = measurements;
        let warmup_seconds = settings.warmup_us / SECOND_US;
        let mut measured = SecondRecord::default();
        seconds.range(warmup_seconds..).for_each(|(_, record)| measured.merge(record));
        let compute_rate = |count: u64, end_us: u64| {
            count as f64 * 1e6 / end_us.saturating_sub(settings.warmup_us).max(1) as f64
        };
        let get_count = |counter| measurements.counters.get(&counter).copied().unwrap_or(0);
        let ack_count = measured.order_ack.count_samples() + measured.cancel_ack.count_samples();
        Self {
            action_count: seconds.values().map(|record| record.send_lag.count_samples()).sum(),
            acked_count: get_count(Counter::Acked),
            refused_count: get_count(Counter::Refused),
            timeout_count: get_count(Counter::TimedOut),
            invalid_count: get_count(Counter::Invalid),
            final_miss_count: get_count(Counter::FinalMissed),
            fill_count: seconds.values().map(|record| record.fill_count).sum(),
            request_count: get_count(Counter::Requests),
            connection_count: measurements.connection_count,
            error_counts: measurements.error_counts.clone(),
            actions_per_s: compute_rate(ack_count, *last_action_us),
            fills_per_s: compute_rate(
                measured.fill_count,
                last_fill_us.unwrap_or(0).max(*last_action_us),
            ),
            max_final_gap_ms: measured.get_max_final_gap_ms(),
            ack_ms: measured.order_ack.compute_percentiles(),
            cancel_ack_ms: measured.cancel_ack.compute_percentiles(),
            final_ms: measured.finality.compute_percentiles(),
            send_lag_ms: measured.send_lag.compute_percentiles(),
            ledger_transactions: measurements.transfers.as_ref().map(|transfers| {
                transfers.create_report(last_action_us.saturating_sub(settings.warmup_us))
            }),
            bench_cpu_cores: measurements.cpu_cores,
            warmup_seconds,
            timeout_ms: settings.timeout_us / 1_000,
            batch_window_us: settings.batch_window_us,
            nodes: measurements.nodes.clone(),
            timeline: seconds
                .iter()
                .map(|(second, record)| TimelineEntry::new(*second, record))
                .collect(),
            measurements: None,
        }
    }

    fn format_latencies(&self) -> String {
        let rows = [
            ("ack", self.ack_ms),
            ("cancel ack", self.cancel_ack_ms),
            ("final", self.final_ms),
            ("send lag", self.send_lag_ms),
        ];
        let transactions = self.ledger_transactions.as_ref();
        let transactions = transactions.map(|report| ("ledger transaction", report.final_ms));
        let rows = rows.into_iter().chain(transactions).map(|(name, values)| {
            let [p50, p99, p999, max] = [values.p50, values.p99, values.p999, values.max]
                .map(|value| format_percentile(value, &values));
            [name.to_owned(), p50, p99, p999, max, values.miss_count.to_string()]
        });
        format_table(["latency (ms)", "p50", "p99", "p999", "max", "misses"], rows)
    }

    fn format_slowest_seconds(&self) -> String {
        let get_rank = |entry: &TimelineEntry| {
            (entry.final_ms.miss_count, entry.final_ms.p99.map(f64::to_bits))
        };
        let mut entries: Vec<_> =
            self.timeline.iter().filter(|entry| entry.second >= self.warmup_seconds).collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(get_rank(entry)));
        let rows = entries.into_iter().take(SLOWEST_SECOND_COUNT).map(|entry| {
            let TimelineEntry { ack_ms: ack, final_ms: finality, .. } = entry;
            [
                entry.second.to_string(),
                format_percentile(ack.p99, ack),
                format_percentile(finality.p50, finality),
                format_percentile(finality.p99, finality),
                format_number(entry.max_send_lag_ms),
            ]
        });
        format_table(["slowest seconds", "ack p99", "final p50", "final p99", "max send lag"], rows)
    }
}

impl TimelineEntry {
    fn new(second: u64, record: &SecondRecord) -> Self {
        Self {
            second,
            action_count: record.send_lag.count_samples(),
            fill_count: record.fill_count,
            ack_ms: record.order_ack.compute_percentiles(),
            cancel_ack_ms: record.cancel_ack.compute_percentiles(),
            final_ms: record.finality.compute_percentiles(),
            max_send_lag_ms: record.send_lag.compute_percentiles().max,
            max_final_gap_ms: record.get_max_final_gap_ms(),
        }
    }
}

pub fn format_number(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), |value| ((value * 100.0).round() / 100.0).to_string())
}

fn format_percentile(value: Option<f64>, all: &Percentiles) -> String {
    if value.is_none() && all.miss_count > 0 { "miss".to_owned() } else { format_number(value) }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { action_count, request_count, acked_count, refused_count, timeout_count, .. } =
            self;
        let Self { invalid_count, fill_count, actions_per_s, fills_per_s, bench_cpu_cores, .. } =
            self;
        writeln!(
            formatter,
            "{action_count} actions in {request_count} requests on {} connections: \
             {acked_count} acked, {refused_count} refused, {timeout_count} timed out, {invalid_count} invalid\n\
             {actions_per_s:.0} actions/s; {fills_per_s:.0} fills/s; {fill_count} fills; \
             longest gap between final fills {} ms; bench used {bench_cpu_cores:.2} cores",
            self.connection_count,
            format_number(self.max_final_gap_ms)
        )?;
        self.ledger_transactions.iter().try_for_each(|report| writeln!(formatter, "{report}"))?;
        for (name, count) in &self.error_counts {
            writeln!(formatter, "{count} x {name}")?;
        }
        writeln!(
            formatter,
            "\n{}\n\n{}\n",
            self.format_latencies(),
            self.format_slowest_seconds()
        )?;
        self.nodes.iter().try_for_each(|nodes| nodes.fmt(formatter))
    }
}
