//! Renders a configuration as commented TOML.

use super::NodeConfig;
use crate::NodeError;

const PREAMBLE: &str = "# A Bexley node. Relative paths start at this file's directory.\n\n";

const KEY_COMMENTS: &[(&str, &str)] = &[
    ("version", "The format of this file."),
    ("name", "Labels the node in logs and metrics."),
    ("role", "\"validator\", \"matcher\" or \"gateway\"."),
    ("genesis_file", "The genesis header, which determines the chain ID."),
    ("genesis_snapshot_file", "The genesis ledger. Its root must equal the header's state_root."),
    ("key_directory", "Holds node.key and epoch-N.key, each with mode 0600."),
    ("data_directory", "Holds the vote log, blocks and snapshots. One process may use it."),
    ("peer_listen_address", "Accepts other nodes."),
    ("client_listen_address", "Accepts SDK clients."),
    ("public_peer_address", "The host:port that other nodes dial, which this node announces."),
    ("public_client_address", "The same for SDK clients."),
    ("metrics_address", "Serves /metrics, /health and /ready. Optional."),
    ("metrics_token_file", "The bearer token for metrics clients that are not on loopback."),
    ("clock_tolerance_us", "How far a proposal's timestamp may be from this node's clock."),
    ("ignored_slow_matcher_count", "This many matchers may fall behind before orders are slowed."),
    ("followers", "Gateways and standby matchers that unknown peers cannot displace."),
    ("format", "\"text\" or \"json\", on stderr."),
    ("level", "\"error\", \"warn\", \"info\", \"debug\" or \"trace\"."),
    ("min_block_interval_us", "The least time between two proposals of this node."),
    ("idle_block_interval_us", "The time after which this node proposes an empty block."),
    ("max_finality_wait_us", "How long a leader waits for its parent block to be final."),
    ("min_view_timeout_us", "The least view timeout. The timeout adapts upward from it."),
    ("is_archive", "Whether this node keeps every block of the chain."),
    ("required_archive_count", "A block is pruned only once this many archives hold it durably."),
    ("scrub_interval_us", "How often an archive reads all its blocks to find and repair damage."),
    ("snapshot_stride", "Above 1, this node stores only one checkpoint in this many."),
    ("snapshot_phase", "Selects the stored checkpoints. It is below snapshot_stride."),
    ("archives", "The nodes that keep every block, each with node_key and address."),
    ("node_key", "That node's public node key."),
    ("address", "That node's peer host:port."),
    ("max_client_connections", "Further connections are closed at once."),
    ("max_client_connections_per_address", "The same limit for one IPv4 address or IPv6 /64."),
    ("max_pending_queries", "Unanswered submissions of all clients. Cancels get 25% more."),
    ("max_pending_queries_per_connection", "The same limit for one connection."),
    ("max_subscriptions", "Subscriptions of all clients. Further ones are refused."),
    ("max_subscriptions_per_connection", "The same limit for one connection."),
    (
        "min_available_disk_bytes",
        "With less free space on a matcher, or on over a third of the validators, only cancels are accepted.",
    ),
    ("client_thread_count", "Threads that serve clients. 0 selects by role and core count."),
    ("signature_thread_count", "Threads that verify signatures. 0 selects by core count."),
    ("directory", "Holds an archive's old blocks. The default is history in data_directory."),
    ("endpoint", "The URL of the S3-compatible server that holds an archive's old blocks."),
    ("region", "The region for which requests are signed."),
    ("bucket", "An existing bucket. Archives may share one."),
    (
        "credentials_file",
        "A TOML file with access_key_id, secret_access_key and optionally session_token.",
    ),
    ("http_address", "Serves the gateway's REST API, WebSocket and web page."),
    (
        "max_weight_per_second",
        "The rate limit of one IP address, for reads and again for submissions.",
    ),
    ("max_http_connections", "Further HTTP connections are closed at once."),
    ("max_websocket_connections", "Further WebSocket upgrades are refused."),
    ("max_connections_per_address", "HTTP and WebSocket connections of one IP address."),
    ("relay_addresses", "The IP addresses of relays. Their reads and topics have no limit."),
    ("trusted_proxies", "Limits count their requests for the client in X-Forwarded-For."),
    ("allowed_origins", "The origins whose web pages may call the REST API."),
    ("fill_retention_hours", "Older fills are deleted from the index. 0 retains every fill."),
    ("max_order_history_bytes", "Beyond this size, the oldest closed orders are deleted."),
    ("demo_key_file", "A secret key that the gateway gives to EVERY visitor. Only for a demo."),
];

impl NodeConfig {
    /// Returns the file that `load` reads, with a comment above each key.
    pub fn render_toml(&self) -> Result<String, NodeError> {
        let plain_text = toml::to_string(self)
            .map_err(|error| NodeError::InvalidConfig { reason: error.to_string() })?;
        let mut text = PREAMBLE.to_owned();
        for line in plain_text.lines() {
            let key = line.split_once(" = ").map(|(key, _)| key);
            if let Some((_, comment)) = KEY_COMMENTS.iter().find(|(name, _)| Some(*name) == key) {
                text.extend(["# ", comment, "\n"]);
            }
            text.extend([line, "\n"]);
        }
        Ok(text)
    }
}
