//! Prometheus metrics, and the HTTP endpoints `/metrics` and `/health`.

mod registry;
mod replica;
mod sampled;
mod server;
#[cfg(test)]
mod tests;

use bexley_network::PeerStatistics;
use prometheus::{Counter, Histogram, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts};
pub(crate) use replica::ReplicaMetrics;
pub use sampled::read_resident_bytes;
pub use server::create_probe_router;
pub(crate) use server::serve_metrics;

use self::registry::{MetricRegistry, prefix_name};

/// The driver's own metrics. Byte counts are of frames, without TLS and TCP overhead.
pub(crate) struct NodeMetrics {
    registry: MetricRegistry,
    peer_received_bytes: IntCounter,
    peer_sent_bytes: IntCounter,
    pub peer_connections: IntGauge,
    pub client_received_bytes: IntCounter,
    pub client_sent_bytes: IntCounter,
    pub client_connections: IntGauge,
    dropped_clients: IntCounterVec,
    pub queries_overloaded: IntCounter,
    pub vote_log_sync_duration: Histogram,
    pub loop_busy_time: Counter,
    pub loop_iteration_duration: Histogram,
    pub job_duration: HistogramVec,
}

impl NodeMetrics {
    pub fn new() -> Self {
        let registry = MetricRegistry::default();
        let create_counter = |name, help| registry.create_counter(name, help);
        let dropped_clients = Opts::new(
            prefix_name("client_connections_dropped_total"),
            "Connections that the node closed",
        );
        let dropped_clients = registry.register(IntCounterVec::new(dropped_clients, &["reason"]));
        // An alert's rate misses the drops that create a series.
        for reason in ["connection_limit", "handshake", "frame_too_large", "slow_reader", "flood"] {
            dropped_clients.with_label_values(&[reason]);
        }
        let loop_busy_time =
            Opts::new(prefix_name("loop_busy_seconds_total"), "Working time of the replica thread");
        Self {
            peer_received_bytes: create_counter("peer_received_bytes_total", "Bytes from peers"),
            peer_sent_bytes: create_counter("peer_sent_bytes_total", "Bytes to peers"),
            peer_connections: registry.create_gauge("peer_connections", "Connected peers"),
            client_received_bytes: create_counter(
                "client_received_bytes_total",
                "Bytes from clients",
            ),
            client_sent_bytes: create_counter("client_sent_bytes_total", "Bytes to clients"),
            client_connections: registry.create_gauge("client_connections", "Connected clients"),
            dropped_clients,
            queries_overloaded: create_counter("queries_overloaded_total", "Queries over a limit"),
            vote_log_sync_duration: registry
                .create_histogram("vote_log_sync_seconds", "From a sync request to durability"),
            loop_busy_time: registry.register(Counter::with_opts(loop_busy_time)),
            loop_iteration_duration: registry
                .create_histogram("loop_iteration_seconds", "One pass of the replica thread"),
            job_duration: registry.create_histograms(
                "job_seconds",
                "From a job's submission to its result",
                "priority",
            ),
            registry,
        }
    }

    pub fn record_peer_statistics(&self, statistics: PeerStatistics) {
        self.peer_received_bytes.inc_by(statistics.received_bytes - self.peer_received_bytes.get());
        self.peer_sent_bytes.inc_by(statistics.sent_bytes - self.peer_sent_bytes.get());
        self.peer_connections.set(statistics.link_count as i64);
    }

    pub fn record_dropped_client(&self, reason: &str) {
        self.dropped_clients.with_label_values(&[reason]).inc();
    }
}
