//! Summarizes the nodes' metrics over the measured part of a run.

use std::{collections::BTreeSet, fmt};

use bexley_cluster::NodeEntry;
use bexley_node::NodeRole;
use bexley_terminal::output::format_table;
use serde::{Deserialize, Serialize};

use super::{
    node_metrics::{CPU_SECONDS, MetricChange, Scrape, compute_quantile_ms},
    report::format_number,
};

const MAX_APPLY_LAG_MS: f64 = 500.0;
/// The order in which stages are listed. Any other follows them.
const STAGE_ORDER: [&str; 8] = [
    "ingress",
    "order_log",
    "match",
    "certify",
    "disseminate",
    "proposal_wait",
    "finalize",
    "deliver",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// The nodes that missed a scrape or restarted between the two.
    pub omitted_node_count: usize,
    pub roles: Vec<RoleUsage>,
    pub stages: Vec<StageDuration>,
    pub settlement_blocks_per_s: Option<f64>,
    pub order_log_blocks_per_s: Option<f64>,
    /// The mean of the validators.
    pub pairing_checks_per_block: Option<f64>,
    pub settlement_skipped_view_count: Option<f64>,
    pub order_log_skipped_view_count: Option<f64>,
    pub slowest_apply_lag_p99_ms: Option<f64>,
    pub median_apply_lag_p99_ms: Option<f64>,
    /// The validators whose p99 exceeds `MAX_APPLY_LAG_MS`.
    pub lagging_validator_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleUsage {
    pub role: NodeRole,
    pub node_count: usize,
    /// The sum over the nodes, at the end.
    pub client_connection_count: u64,
    pub cpu_cores: Spread,
    pub memory_mib: Spread,
    pub download_mb_per_s: Spread,
    pub upload_mb_per_s: Spread,
}

/// Over the nodes of one role.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spread {
    pub mean: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageDuration {
    pub name: String,
    pub mean_ms: Option<f64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

impl NodeReport {
    /// `before` and `after` have one entry per node.
    pub fn new(
        nodes: &[NodeEntry],
        before: Vec<Option<Scrape>>,
        after: Vec<Option<Scrape>>,
    ) -> Self {
        let changes: Vec<_> = (nodes.iter().zip(before.into_iter().zip(after)))
            .filter_map(|(node, (before, after))| {
                Some((node.role, MetricChange::new(&before?, &after?)?))
            })
            .collect();
        let select_role = |role| -> Vec<_> {
            changes.iter().filter(|entry| entry.0 == role).map(|(_, change)| change).collect()
        };
        let validators = select_role(NodeRole::Validator);
        let all: Vec<_> = changes.iter().map(|(_, change)| change).collect();
        let get_max_increase = |name| compute_spread(&all, |change| change.get_increase(name)).max;
        let get_max_rate = |name| compute_spread(&all, |change| change.compute_rate(name)).max;
        let mut apply_lags: Vec<_> = (validators.iter())
            .filter_map(|change| compute_quantile_ms(&[change], "apply_lag_seconds", 0.99))
            .collect();
        apply_lags.sort_by(f64::total_cmp);
        Self {
            omitted_node_count: nodes.len() - changes.len(),
            roles: [NodeRole::Matcher, NodeRole::Validator, NodeRole::Gateway]
                .map(|role| summarize_role(role, &select_role(role)))
                .into_iter()
                .filter(|usage| usage.role != NodeRole::Gateway || usage.node_count > 0)
                .collect(),
            stages: summarize_stages(&all),
            settlement_blocks_per_s: get_max_rate("settlement_blocks_total"),
            order_log_blocks_per_s: get_max_rate("order_log_blocks_total"),
            pairing_checks_per_block: divide_increases(
                &validators,
                "pairing_checks_total",
                "settlement_blocks_total",
            ),
            settlement_skipped_view_count: get_max_increase("settlement_views_skipped_total"),
            order_log_skipped_view_count: get_max_increase("order_log_views_skipped_total"),
            slowest_apply_lag_p99_ms: apply_lags.last().copied(),
            median_apply_lag_p99_ms: apply_lags.get(apply_lags.len() / 2).copied(),
            lagging_validator_count: apply_lags
                .iter()
                .filter(|lag_ms| **lag_ms > MAX_APPLY_LAG_MS)
                .count(),
        }
    }
}

fn compute_spread(changes: &[&MetricChange], get_value: impl Fn(&MetricChange) -> f64) -> Spread {
    let values = changes.iter().map(|change| get_value(change));
    let mean =
        values.clone().reduce(|sum, value| sum + value).map(|sum| sum / changes.len() as f64);
    Spread { mean, max: values.reduce(f64::max) }
}

fn divide_increases(changes: &[&MetricChange], dividend: &str, divisor: &str) -> Option<f64> {
    let sum_increases = |name| changes.iter().map(|change| change.get_increase(name)).sum::<f64>();
    Some(sum_increases(dividend) / sum_increases(divisor)).filter(|ratio| ratio.is_finite())
}

fn summarize_role(role: NodeRole, changes: &[&MetricChange]) -> RoleUsage {
    let compute_bandwidth = |direction: &str| {
        let names = ["peer", "client"].map(|source| format!("{source}_{direction}_bytes_total"));
        compute_spread(changes, |change| {
            names.iter().map(|name| change.compute_rate(name) / 1e6).sum()
        })
    };
    RoleUsage {
        role,
        node_count: changes.len(),
        client_connection_count: (changes.iter())
            .map(|change| change.get_last_value("client_connections") as u64)
            .sum(),
        cpu_cores: compute_spread(changes, |change| change.compute_rate(CPU_SECONDS)),
        memory_mib: compute_spread(changes, |change| {
            change.get_last_value("process_resident_memory_bytes") / f64::from(1 << 20)
        }),
        download_mb_per_s: compute_bandwidth("received"),
        upload_mb_per_s: compute_bandwidth("sent"),
    }
}

fn summarize_stages(changes: &[&MetricChange]) -> Vec<StageDuration> {
    let names: BTreeSet<_> = (changes.iter().flat_map(|change| change.list_series()))
        .filter_map(|series| series.strip_prefix("stage_")?.strip_suffix("_seconds_count"))
        .map(|name| (STAGE_ORDER.iter().take_while(|known| **known != name).count(), name))
        .collect();
    let summarize_stage = |(_, name): (usize, &str)| {
        let histogram = format!("stage_{name}_seconds");
        let mean =
            divide_increases(changes, &format!("{histogram}_sum"), &format!("{histogram}_count"));
        let [p50_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| compute_quantile_ms(changes, &histogram, quantile));
        StageDuration {
            name: name.to_owned(),
            mean_ms: mean.map(|seconds| seconds * 1e3),
            p50_ms,
            p99_ms,
        }
    };
    names.into_iter().map(summarize_stage).collect()
}

impl fmt::Display for Spread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} / {}", format_number(self.mean), format_number(self.max))
    }
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stages = self.stages.iter().map(|stage| {
            let [mean, p50, p99] = [stage.mean_ms, stage.p50_ms, stage.p99_ms].map(format_number);
            [stage.name.clone(), mean, p50, p99]
        });
        writeln!(formatter, "{}\n", format_table(["stage (ms)", "mean", "p50", "p99"], stages))?;
        let roles = self.roles.iter().map(|usage| {
            let [cpu, memory, download, upload] =
                [usage.cpu_cores, usage.memory_mib, usage.download_mb_per_s, usage.upload_mb_per_s]
                    .map(|spread| spread.to_string());
            [format!("{} x {:?}", usage.node_count, usage.role), cpu, memory, download, upload]
        });
        let headings = ["mean / max", "CPU cores", "memory MiB", "download MB/s", "upload MB/s"];
        writeln!(formatter, "{}\n", format_table(headings, roles))?;
        [
            ("settlement blocks/s", self.settlement_blocks_per_s),
            ("order log blocks/s", self.order_log_blocks_per_s),
            ("pairing checks per block", self.pairing_checks_per_block),
            ("skipped settlement views", self.settlement_skipped_view_count),
            ("skipped order log views", self.order_log_skipped_view_count),
            ("slowest apply lag p99 (ms)", self.slowest_apply_lag_p99_ms),
            ("median apply lag p99 (ms)", self.median_apply_lag_p99_ms),
            ("lagging validators", Some(self.lagging_validator_count as f64)),
            ("nodes without metrics", Some(self.omitted_node_count as f64)),
        ]
        .iter()
        .try_for_each(|(name, value)| writeln!(formatter, "{name:28}{}", format_number(*value)))
    }
}
