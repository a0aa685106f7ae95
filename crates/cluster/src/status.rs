//! Asks nodes for their status over the client protocol, so it works across hosts.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::Result;
use bexley_client::{NodeConnection, get_wall_time};
use bexley_node::NodeRole;
use bexley_terminal::output::format_table;
use bexley_types::{
    BlockHeight, Epoch, RulesVersion,
    client_protocol::{ChainStatus, LedgerView, MAX_BLOCK_AGE_US, NodeStatus, Query, Response},
};
use futures_util::future::join_all;
use rayon::prelude::*;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::{Cluster, NodeEntry, process::NodeProcess, relays::RelayReport};

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the TLS handshakes in flight, so that their own CPU time does not cause timeouts.
pub(crate) const MAX_CONCURRENT_QUERIES: usize = 256;

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The highest that any node reports, or `None` if no node answers.
    pub matcher_epoch: Option<Epoch>,
    /// As of the highest settlement block of a running node, or `None` if there is no such node.
    pub rules_version: Option<RulesVersion>,
    /// As of the same block.
    pub validator_epoch: Option<Epoch>,
    pub nodes: Vec<NodeReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<RelayReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Running,
    /// The node is catching up or has no recent block, or its process is on this machine and does not answer.
    Syncing,
    Down,
}

/// The chain fields describe a matcher's order log and a validator's settlement chain. They are
/// 0 or false for a node that does not answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub name: String,
    pub role: NodeRole,
    pub host: String,
    /// `None` unless `cluster start` started the process on this machine.
    pub pid: Option<u32>,
    pub state: NodeState,
    pub is_leader: bool,
    pub is_voting: bool,
    pub is_archive: bool,
    pub height: BlockHeight,
    pub settlement_height: BlockHeight,
    pub data_directory: PathBuf,
    pub client_address: String,
    pub metrics_address: String,
    /// Set for a gateway.
    pub url: Option<String>,
}

pub async fn get_cluster_status(cluster: &Cluster) -> Result<ClusterStatus> {
    let nodes = &cluster.manifest.nodes;
    let statuses = query_statuses(cluster, &nodes.iter().collect::<Vec<_>>()).await;
    let create_report =
        |(node, status): (_, &Option<_>)| create_node_report(cluster, node, status.as_ref());
    let ledger = query_newest_ledger(cluster, &statuses).await;
    Ok(ClusterStatus {
        relays: cluster
            .manifest
            .relays
            .par_iter()
            .map(|relay| relay.create_report(cluster))
            .collect(),
        validator_epoch: ledger.as_ref().map(|ledger| ledger.validator_epoch),
        rules_version: ledger.map(|ledger| ledger.rules_version),
        matcher_epoch: statuses.iter().flatten().map(|status| status.matcher_epoch).max(),
        nodes: nodes.par_iter().zip(&statuses).map(create_report).collect::<Result<_>>()?,
    })
}

/// `statuses` has one entry for each node of the cluster.
async fn query_newest_ledger(
    cluster: &Cluster,
    statuses: &[Option<NodeStatus>],
) -> Option<Box<LedgerView>> {
    let mut candidates: Vec<_> = (cluster.manifest.nodes.iter().zip(statuses))
        .filter_map(|(node, status)| Some((node, status.as_ref().filter(|it| it.is_ready)?)))
        .collect();
    candidates.sort_by_key(|(_, status)| std::cmp::Reverse(status.settlement.height));
    for (node, _) in candidates {
        let connection =
            NodeConnection::open(node.get_endpoint(), cluster.genesis.compute_chain_id());
        let query = connection.query(Query::GetLedger { min_height: BlockHeight(0) });
        if let Ok(Response::Ledger(ledger)) =
            connection.run_with_timeout(STATUS_TIMEOUT, query).await
        {
            return Some(ledger);
        }
    }
    None
}

/// Returns each node's `get_sync_status` in order, or `None` if it gives none in time.
pub async fn query_statuses(cluster: &Cluster, nodes: &[&NodeEntry]) -> Vec<Option<NodeStatus>> {
    let chain_id = cluster.genesis.compute_chain_id();
    let permits = &Semaphore::new(MAX_CONCURRENT_QUERIES);
    let queries = nodes.iter().map(|node| async move {
        let _permit = permits.acquire().await;
        let connection = NodeConnection::open(node.get_endpoint(), chain_id);
        let mut status = connection.get_sync_status(STATUS_TIMEOUT).await.ok()?;
        if let Some(url) = node.url.clone() {
            let is_ready = tokio::task::spawn_blocking(move || query_gateway_ready(&url)).await;
            status.is_ready &= matches!(is_ready, Ok(Ok(true)));
        }
        Some(status)
    });
    join_all(queries).await
}

/// Returns whether a gateway's index has caught up too, or a relay has its gateways.
pub(crate) fn query_gateway_ready(url: &str) -> Result<bool> {
    let config = ureq::Agent::config_builder().timeout_global(Some(STATUS_TIMEOUT)).proxy(None);
    let mut response = config.build().new_agent().get(format!("{url}/v1/status")).call()?;
    let status: serde_json::Value = serde_json::from_reader(response.body_mut().as_reader())?;
    Ok(status["is_ready"] == true)
}

fn has_recent_block(chain: &ChainStatus) -> bool {
    get_wall_time().get_us_since(chain.timestamp) <= MAX_BLOCK_AGE_US
}

fn create_node_report(
    cluster: &Cluster,
    node: &NodeEntry,
    status: Option<&NodeStatus>,
) -> Result<NodeReport> {
    let pid = NodeProcess::find(&cluster.get_node_directory(node)).map(|process| process.get_pid());
    let chain = status.and_then(|status| match node.role {
        NodeRole::Validator => Some(&status.settlement),
        NodeRole::Matcher | NodeRole::Gateway => status.order_log.as_ref(),
    });
    Ok(NodeReport {
        name: node.name.clone(),
        role: node.role,
        host: node.host.clone(),
        pid,
        state: match (status, pid) {
            (Some(status), _) if status.is_ready && chain.is_some_and(has_recent_block) => {
                NodeState::Running
            }
            (None, None) => NodeState::Down,
            _ => NodeState::Syncing,
        },
        is_leader: chain.is_some_and(|chain| chain.is_leader),
        is_voting: chain.is_some_and(|chain| chain.is_voting),
        is_archive: node.is_archive,
        height: chain.map(|chain| chain.height).unwrap_or_default(),
        settlement_height: status.map(|status| status.settlement.height).unwrap_or_default(),
        data_directory: cluster.load_node_config(node)?.data_directory,
        client_address: node.client_address.clone(),
        metrics_address: node.metrics_address.clone(),
        url: node.url.clone(),
    })
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.nodes.iter().map(|node| {
            let flags = [
                (node.is_voting, "voting"),
                (node.is_leader, "leader"),
                (node.is_archive, "archive"),
            ];
            let flags: Vec<_> = flags.iter().filter(|flag| flag.0).map(|flag| flag.1).collect();
            [
                node.name.clone(),
                format!("{:?}", node.state).to_lowercase(),
                node.pid.map_or("-".into(), |pid| pid.to_string()),
                node.height.to_string(),
                node.url.as_ref().unwrap_or(&node.client_address).clone(),
                flags.join(","),
            ]
        });
        let rows = rows.chain(self.relays.iter().map(|relay| {
            let (state, pid) = (format!("{:?}", relay.state), relay.pid.map(|pid| pid.to_string()));
            let pid = pid.unwrap_or("-".into());
            [
                relay.name.clone(),
                state.to_lowercase(),
                pid,
                "-".into(),
                relay.url.clone(),
                String::new(),
            ]
        }));
        writeln!(
            formatter,
            "{}",
            format_table(["NAME", "STATE", "PID", "HEIGHT", "ADDRESS", "FLAGS"], rows)
        )?;
        let running_count =
            self.nodes.iter().filter(|node| node.state == NodeState::Running).count();
        write!(formatter, "{running_count} of {} nodes are running", self.nodes.len())?;
        self.matcher_epoch.map_or(Ok(()), |epoch| write!(formatter, "; matcher epoch {epoch}"))?;
        self.validator_epoch
            .map_or(Ok(()), |epoch| write!(formatter, "; validator epoch {epoch}"))?;
        self.rules_version.map_or(Ok(()), |version| write!(formatter, "; rules version {version}"))
    }
}
