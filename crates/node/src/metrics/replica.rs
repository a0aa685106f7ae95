//! Records `Output::RecordMetric`. A name is registered when it first appears.

use std::collections::HashMap;

use bexley_replica::Metric;
use prometheus::{Histogram, IntCounter, IntGauge};

use super::{NodeMetrics, registry::MetricRegistry};

const HELP: &str = "Reported by the replica; see docs/monitoring.md";

/// These start at 0, because Prometheus sees no increase in a series' first sample.
const ALERTING_COUNTERS: [&str; 11] = [
    "region_contradictions_total",
    "damaged_blocks_total",
    "malformed_frames_total",
    "throttled_frames_total",
    "settlement_views_skipped_total",
    "order_log_views_skipped_total",
    "receipts_rejected_total",
    "missing_votes_total",
    "receipts_expired_total",
    "batches_refused_total",
    "requests_refused_total",
];
/// The replica reports these only when they change from 0.
const ALERTING_GAUGES: [&str; 2] = ["distant_region_peers", "ignored_clock_step_seconds"];

pub(crate) struct ReplicaMetrics {
    registry: MetricRegistry,
    counters: HashMap<&'static str, IntCounter>,
    gauges: HashMap<&'static str, IntGauge>,
    histograms: HashMap<&'static str, Histogram>,
}

impl ReplicaMetrics {
    pub fn new(node_metrics: &NodeMetrics) -> Self {
        let registry = node_metrics.registry.clone();
        let counters =
            ALERTING_COUNTERS.map(|name| (name, registry.create_counter(name, HELP))).into();
        let gauges = ALERTING_GAUGES.map(|name| (name, registry.create_gauge(name, HELP))).into();
        Self { registry, counters, gauges, histograms: HashMap::new() }
    }

    pub fn record_metric(&mut self, metric: Metric) {
        let registry = &self.registry;
        match metric {
            Metric::Counter { name, increment } => (self.counters.entry(name))
                .or_insert_with(|| registry.create_counter(name, HELP))
                .inc_by(increment),
            Metric::Gauge { name, value } => (self.gauges.entry(name))
                .or_insert_with(|| registry.create_gauge(name, HELP))
                .set(value.try_into().unwrap_or(i64::MAX)),
            Metric::Duration { name, duration_us } => (self.histograms.entry(name))
                .or_insert_with(|| registry.create_histogram(name, HELP))
                .observe(duration_us as f64 / 1e6),
        }
    }
}
