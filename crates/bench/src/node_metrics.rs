//! Reads the nodes' Prometheus metrics, and computes their change between two scrapes.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use rayon::prelude::*;

use bexley_cluster::{Cluster, NodeEntry};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const SCRAPE_THREAD_COUNT: usize = 16;
pub const CPU_SECONDS: &str = "process_cpu_seconds_total";

pub struct Scrape {
    pub time: Instant,
    pub text: String,
}

/// Returns one entry per node: `None` if it did not answer.
pub fn scrape_nodes(cluster: &Cluster, nodes: &[NodeEntry]) -> Vec<Option<Scrape>> {
    let token = cluster.read_metrics_token().unwrap_or_else(|error| {
        eprintln!("warning: only nodes on loopback report metrics: {error:#}");
        String::new()
    });
    let config = ureq::Agent::config_builder().timeout_global(Some(SCRAPE_TIMEOUT)).proxy(None);
    let agent = config.max_idle_connections(0).build().new_agent();
    let scrape_node = |node: &NodeEntry| {
        let request = agent.get(format!("http://{}/metrics", node.metrics_address));
        let mut response =
            request.header("Authorization", format!("Bearer {token}")).call().ok()?;
        Some(Scrape { text: response.body_mut().read_to_string().ok()?, time: Instant::now() })
    };
    // The global pool signs requests, so it must not wait for the network.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(SCRAPE_THREAD_COUNT).build();
    pool.map(|pool| pool.install(|| nodes.par_iter().map(scrape_node).collect()))
        .unwrap_or_default()
}

/// Series are named as in the text format, with their labels and without `bexley_`.
pub struct MetricChange {
    duration: Duration,
    /// The first and the second value.
    values: HashMap<String, (f64, f64)>,
}

impl MetricChange {
    /// Returns `None` if the node's counters restarted.
    pub fn new(before: &Scrape, after: &Scrape) -> Option<Self> {
        let first_values: HashMap<_, _> = parse_series(&before.text).collect();
        let values = parse_series(&after.text).map(|(name, value)| {
            (name.to_owned(), (*first_values.get(name).unwrap_or(&0.0), value))
        });
        let change = Self { duration: after.time - before.time, values: values.collect() };
        (change.get_increase(CPU_SECONDS) >= 0.0).then_some(change)
    }

    pub fn list_series(&self) -> impl Iterator<Item = &str> {
        self.values.keys().map(String::as_str)
    }

    pub fn get_last_value(&self, name: &str) -> f64 {
        self.values.get(name).map_or(0.0, |(_, last)| *last)
    }

    pub fn get_increase(&self, name: &str) -> f64 {
        self.values.get(name).map_or(0.0, |(first, last)| last - first)
    }

    pub fn compute_rate(&self, name: &str) -> f64 {
        self.get_increase(name) / self.duration.as_secs_f64()
    }
}

fn parse_series(text: &str) -> impl Iterator<Item = (&str, f64)> {
    text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
        let (name, value) = line.trim_start_matches("bexley_").rsplit_once(' ')?;
        Some((name, value.parse().ok()?))
    })
}

/// Returns the upper bound of the bucket that holds `quantile` of the new samples of `changes`.
/// It is infinite above the last bucket, and `None` without a sample.
pub fn compute_quantile_ms(
    changes: &[&MetricChange],
    histogram: &str,
    quantile: f64,
) -> Option<f64> {
    let prefix = format!("{histogram}_bucket{{le=\"");
    // Positive floats order as their bits do.
    let mut cumulative_counts = BTreeMap::new();
    for (name, (first, last)) in changes.iter().flat_map(|change| &change.values) {
        if let Some(bound) = name.strip_prefix(&prefix).and_then(|rest| rest.strip_suffix("\"}")) {
            *cumulative_counts.entry(bound.parse::<f64>().ok()?.to_bits()).or_insert(0.0) +=
                last - first;
        }
    }
    let total = *cumulative_counts.values().next_back().filter(|total| **total > 0.0)?;
    let (bound, _) = cumulative_counts.iter().find(|(_, count)| **count >= total * quantile)?;
    Some((f64::from_bits(*bound) * 1e6).round() / 1e3)
}
