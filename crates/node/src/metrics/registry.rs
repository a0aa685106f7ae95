//! Creates and registers metrics. Every name is a constant, so a failure is a programming error.

use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntGauge, Registry, TextEncoder,
    core::Collector,
};

/// The R10 preferred numbers: each bucket is about 26% wider than the previous one.
const BUCKET_STEPS_US: [u32; 10] = [100, 125, 160, 200, 250, 315, 400, 500, 630, 800];

/// Adds the `bexley_` prefix to each name, except in `register`.
#[derive(Clone, Default)]
pub(super) struct MetricRegistry(Registry);

impl MetricRegistry {
    pub fn register<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("a metric has a valid name");
        self.0.register(Box::new(metric.clone())).expect("a metric has a unique name");
        metric
    }

    pub fn create_counter(&self, name: &str, help: &str) -> IntCounter {
        self.register(IntCounter::new(prefix_name(name), help))
    }

    pub fn create_gauge(&self, name: &str, help: &str) -> IntGauge {
        self.register(IntGauge::new(prefix_name(name), help))
    }

    pub fn create_histogram(&self, name: &str, help: &str) -> Histogram {
        self.register(Histogram::with_opts(describe_histogram(name, help)))
    }

    pub fn create_histograms(&self, name: &str, help: &str, label: &str) -> HistogramVec {
        self.register(HistogramVec::new(describe_histogram(name, help), &[label]))
    }

    pub fn encode_text(&self) -> String {
        TextEncoder::new().encode_to_string(&self.0.gather()).expect("gathered metrics are valid")
    }
}

pub(super) fn prefix_name(name: &str) -> String {
    format!("bexley_{name}")
}

/// The buckets span 0.1 ms to 10 s.
fn describe_histogram(name: &str, help: &str) -> HistogramOpts {
    let bounds_us = (0..5).flat_map(|power| BUCKET_STEPS_US.map(|step| step * 10u32.pow(power)));
    let buckets = bounds_us.chain([10_000_000]).map(|bound_us| f64::from(bound_us) / 1e6);
    HistogramOpts::new(prefix_name(name), help).buckets(buckets.collect())
}
