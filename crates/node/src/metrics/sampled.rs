//! The metrics that are read at each scrape, so that they cost nothing between scrapes.

use std::{fs, sync::atomic::Ordering::Relaxed, time::UNIX_EPOCH};

use bexley_history::MoverStatistics;
use bexley_types::client_protocol::ChainStatus;
use prometheus::{Counter, Gauge, IntGaugeVec, Opts};
use rustix::time::{ClockId, clock_gettime};

use super::registry::{MetricRegistry, prefix_name};
use crate::context::NodeContext;

pub(super) fn sample_metrics(context: &NodeContext) -> MetricRegistry {
    let registry = MetricRegistry::default();
    let (config, status) = (&context.config, context.status.get_status());
    let info = Opts::new(prefix_name("node_info"), "Always 1; the labels identify the node");
    let role = format!("{:?}", config.role).to_lowercase();
    (registry.register(IntGaugeVec::new(info, &["name", "role", "version"])))
        .with_label_values(&[config.name.as_str(), &role, env!("CARGO_PKG_VERSION")])
        .set(1);
    let add_gauge = |name: &str, help: &str, value: u64| {
        registry.register(Gauge::new(prefix_name(name), help)).set(value as f64);
    };
    let causes = context.status.list_unready_causes();
    let unready =
        Opts::new(prefix_name("unready"), "1 for each cause that makes the node not ready");
    let unready = registry.register(IntGaugeVec::new(unready, &["cause"]));
    causes.iter().for_each(|cause| unready.with_label_values(&[cause]).set(1));
    let obstacles = Opts::new(
        prefix_name("voting_obstacle"),
        "1 for the cause for which a member does not vote",
    );
    let obstacles = registry.register(IntGaugeVec::new(obstacles, &["cause"]));
    if let Some(obstacle) = context.status.get_readiness().voting_obstacle {
        obstacles.with_label_values(&[obstacle.get_cause()]).set(1);
    }
    let start_time = context.status.get_start_time().duration_since(UNIX_EPOCH).unwrap_or_default();
    (registry.register(Gauge::new("process_start_time_seconds", "The Unix time of the start")))
        .set(start_time.as_secs_f64());
    let is_ready = causes.is_empty();
    add_gauge("ready", "Whether the node has caught up, and has recent blocks", is_ready.into());
    add_gauge("accepts_requests", "Whether the node takes orders", status.accepts_requests.into());
    let sync_age_s = context.status.get_pending_sync_age().as_secs();
    add_gauge("vote_log_pending_sync_seconds", "The age of the oldest unfinished sync", sync_age_s);
    let pending_cost = context.router.get_pending_cost() as u64;
    add_gauge("pending_queries", "Weighted queries that await the replica", pending_cost);
    if let Some(byte_count) = crate::disk_space::read_available_bytes(config) {
        add_gauge("disk_available_bytes", "Free space under data_directory", byte_count);
    }
    sample_chain("settlement", &status.settlement, add_gauge);
    if let Some(order_log) = &status.order_log {
        sample_chain("order_log", order_log, add_gauge);
        let receipt_count = status.unresolved_receipt_count;
        add_gauge("unresolved_receipts", "Receipts that no finalized block holds", receipt_count);
    }
    if let Some(history) = &context.history {
        sample_history(&registry, &history.statistics);
    }
    sample_process(&registry);
    registry
}

fn sample_chain(chain: &str, status: &ChainStatus, add_gauge: impl Fn(&str, &str, u64)) {
    for (name, help, value) in [
        ("height", "The height of the last finalized block", status.height.0),
        ("view", "The current consensus view", status.view.0),
        ("voting", "Whether the node votes", status.is_voting.into()),
        ("leader", "Whether the node leads the current view", status.is_leader.into()),
    ] {
        add_gauge(&format!("{chain}_{name}"), help, value);
    }
}

fn sample_history(registry: &MetricRegistry, statistics: &MoverStatistics) {
    for (name, help, value) in [
        ("history_moved_bytes_total", "Blocks that moved to the store", &statistics.moved_bytes),
        ("history_stored_bytes_total", "Their compressed size", &statistics.stored_bytes),
        ("history_checkpoint_bytes_total", "Compressed checkpoints", &statistics.checkpoint_bytes),
        ("history_failures_total", "Failed writes, listings and scrubs", &statistics.failure_count),
    ] {
        registry.register(Counter::new(prefix_name(name), help)).inc_by(value.load(Relaxed) as f64);
    }
    let (name, help) = ("history_damaged_objects", "Absent or wrong objects, until replaced");
    (registry.register(Gauge::new(prefix_name(name), help)))
        .set(statistics.damaged_object_count.load(Relaxed) as f64);
}

fn sample_process(registry: &MetricRegistry) {
    let (name, help) = ("log_lines_dropped_total", "Log lines that a blocked stderr did not take");
    (registry.register(Counter::new(prefix_name(name), help)))
        .inc_by(crate::logging::count_dropped_lines() as f64);
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    (registry.register(Counter::new("process_cpu_seconds_total", "User and system CPU time")))
        .inc_by(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
    if let Some(byte_count) = read_resident_bytes() {
        (registry.register(Gauge::new("process_resident_memory_bytes", "Resident set size")))
            .set(byte_count as f64);
    }
}

pub fn read_resident_bytes() -> Option<usize> {
    let statistics = fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = statistics.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size())
}
