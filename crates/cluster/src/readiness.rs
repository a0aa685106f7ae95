//! Waits for started nodes, and reports one that exits meanwhile.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bexley_node::NodeRole;
use bexley_terminal::progress::{create_progress_bar, create_spinner};
use bexley_types::client_protocol::NodeStatus;

use super::{
    Cluster, NodeEntry,
    manifest::LOG_FILE,
    process::{NodeProcess, read_log_tail},
    status::query_statuses,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a cluster that can trade waits for the rest of this machine's nodes to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

/// While it loads, a node reports the genesis block, whose view is 0.
pub fn has_loaded_state(status: &NodeStatus) -> bool {
    status.is_ready || status.order_log.is_some() || status.settlement.view.0 > 0
}

pub struct Startup<'a> {
    cluster: &'a Cluster,
    processes: Vec<(&'a NodeEntry, NodeProcess)>,
    timeout: Duration,
    start_time: Instant,
}

impl<'a> Startup<'a> {
    pub fn new(
        cluster: &'a Cluster,
        processes: Vec<(&'a NodeEntry, NodeProcess)>,
        timeout: Duration,
    ) -> Self {
        Self { cluster, processes, timeout, start_time: Instant::now() }
    }

    /// Returns when each process has loaded its state and answers.
    pub async fn wait_for_answers(&self) -> Result<()> {
        self.wait_for_nodes("Loading state", self.list_nodes(), 0, has_loaded_state).await
    }

    /// Returns when a quorum of validators votes and a quorum of matchers accepts requests.
    pub async fn wait_for_trading(&self) -> Result<()> {
        let validators: Vec<_> = self.cluster.list_nodes(NodeRole::Validator).collect();
        let members = self.cluster.open_anchor().create_verifier()?.get_validators();
        let fault_limit = validators.len().saturating_sub(members.get_quorum_size());
        let is_voting = |status: &NodeStatus| status.is_ready && status.settlement.is_voting;
        self.wait_for_nodes("Waiting for validators to vote", validators, fault_limit, is_voting)
            .await?;
        let spinner = create_spinner("Waiting for matchers to accept requests");
        let matchers: Vec<_> = self.cluster.list_nodes(NodeRole::Matcher).collect();
        // A matcher accepts requests only while its order log advances, which takes a quorum.
        while !query_statuses(self.cluster, &matchers)
            .await
            .iter()
            .flatten()
            .any(|status| status.accepts_requests)
        {
            self.wait_to_poll(|| "no matcher accepts requests".into()).await?;
        }
        drop(spinner);
        let is_ready = |status: &NodeStatus| status.is_ready;
        let catch_up =
            self.wait_for_nodes("Waiting for nodes to catch up", self.list_nodes(), 0, is_ready);
        tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await.unwrap_or_else(|_| {
            eprintln!("warning: some nodes are still syncing; see `bexley cluster status`");
            Ok(())
        })
    }

    fn list_nodes(&self) -> Vec<&'a NodeEntry> {
        self.processes.iter().map(|(node, _)| *node).collect()
    }

    /// Returns when all but `max_pending_count` of `nodes` have met `condition` once.
    async fn wait_for_nodes(
        &self,
        message: &str,
        mut nodes: Vec<&NodeEntry>,
        max_pending_count: usize,
        condition: fn(&NodeStatus) -> bool,
    ) -> Result<()> {
        let node_count = nodes.len();
        let progress = create_progress_bar(message, node_count as u64);
        loop {
            let mut statuses = query_statuses(self.cluster, &nodes).await.into_iter();
            nodes.retain(|_| !statuses.next().flatten().is_some_and(|status| condition(&status)));
            progress.set_position((node_count - nodes.len()) as u64);
            if nodes.len() <= max_pending_count {
                return self.check_processes();
            }
            // Each query is a TLS handshake, which must not starve the nodes of CPU.
            tokio::time::sleep(Duration::from_millis(nodes.len() as u64)).await;
            let describe_nodes = || {
                format!(
                    "{message}: {} nodes are pending, {} among them",
                    nodes.len(),
                    nodes[0].name
                )
            };
            self.wait_to_poll(describe_nodes).await?;
        }
    }

    async fn wait_to_poll(&self, describe_state: impl Fn() -> String) -> Result<()> {
        self.check_processes()?;
        ensure!(
            self.start_time.elapsed() < self.timeout,
            "timeout after {:?} ({}); the nodes keep running, and log to {}/nodes/*/{LOG_FILE}",
            self.timeout,
            describe_state(),
            self.cluster.directory.display()
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }

    pub fn find_exited_node(&self) -> Option<&NodeEntry> {
        self.processes.iter().find(|(_, process)| process.has_exited()).map(|(node, _)| *node)
    }

    fn check_processes(&self) -> Result<()> {
        if let Some(node) = self.find_exited_node() {
            let directory = self.cluster.get_node_directory(node);
            let log_path = directory.join(LOG_FILE);
            bail!(
                "{} exited; {} ends with:\n{}",
                node.name,
                log_path.display(),
                read_log_tail(&directory)
            );
        }
        Ok(())
    }
}
