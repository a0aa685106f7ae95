//! Kills and restarts nodes. On an existing cluster the operator does that, and the scenario prints
//! the step and confirms its effect.

use std::{fs, time::Duration};

use anyhow::{Context, Result, ensure};
use bexley_client::get_wall_time;
use bexley_cluster::{NodeEntry, has_loaded_state};
use bexley_types::Timestamp;
use futures_util::future::{join_all, try_join_all};

use super::Harness;
use crate::node::control::{FaultCommand, FaultReport, ProcessStart};

const OPERATOR_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A connection to a host that lost power stays silent.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RestartDisk {
    Intact,
    Erased,
}

struct ObservedRestart {
    /// The old process answered a query that was sent at this time.
    old_answer_at: Timestamp,
    process: ProcessStart,
}

impl Harness {
    /// All `nodes` are down at one time. Returns the time of the first start, once each node has
    /// loaded its state.
    pub async fn restart_nodes(
        &self,
        nodes: &[&NodeEntry],
        disk: RestartDisk,
    ) -> Result<Timestamp> {
        if !self.deployment.owns_processes() {
            return self.wait_for_restart(nodes, disk).await;
        }
        self.kill_nodes(nodes)?;
        for node in nodes.iter().filter(|_| disk == RestartDisk::Erased) {
            fs::remove_dir_all(self.get_cluster().load_node_config(node)?.data_directory)?;
        }
        let started_at = get_wall_time();
        self.start_nodes(nodes).await.map(|()| started_at)
    }

    async fn wait_for_restart(&self, nodes: &[&NodeEntry], disk: RestartDisk) -> Result<Timestamp> {
        let read_process = async |node: &&NodeEntry| {
            let send_query = async || {
                let connection = self.open_connection(node);
                let query = connection.query(FaultCommand::GetReport.to_query());
                connection.run_with_timeout(QUERY_TIMEOUT, query).await.ok()
            };
            let response = self.wait_for(&format!("a report of {}", node.name), send_query).await?;
            FaultReport::from_response(response).map(|report| report.process)
        };
        let old_processes = try_join_all(nodes.iter().map(read_process)).await?;
        let targets = match nodes {
            [node] => format!("{} on {}", node.name, node.host),
            _ => format!("all {} nodes", nodes.len()),
        };
        let erasure = if disk == RestartDisk::Erased { " and delete its data" } else { "" };
        self.report.print_step(format_args!("kill {targets}{erasure}, and then start again"));
        let observations =
            nodes.iter().zip(old_processes).map(|(node, old)| self.observe_restart(node, old));
        let restarts = (tokio::time::timeout(OPERATOR_TIMEOUT, join_all(observations)).await)
            .with_context(|| format!("no restart of {targets} within {OPERATOR_TIMEOUT:?}"))?;
        let started_at =
            restarts.iter().map(|it| it.process.started_at).min().context("no nodes")?;
        for (node, restart) in nodes.iter().zip(restarts) {
            let name = &node.name;
            ensure!(restart.old_answer_at < started_at, "{name} still ran after the first start");
            let had_empty_disk = restart.process.had_empty_disk;
            ensure!(
                had_empty_disk == (disk == RestartDisk::Erased),
                "{name} started with had_empty_disk {had_empty_disk}"
            );
        }
        Ok(started_at)
    }

    /// Returns once another process than `old_process` has loaded the node's state.
    async fn observe_restart(
        &self,
        node: &NodeEntry,
        old_process: ProcessStart,
    ) -> ObservedRestart {
        let mut old_answer_at = get_wall_time();
        let mut connection = self.open_connection(node);
        loop {
            let sent_at = get_wall_time();
            let query = connection.query(FaultCommand::GetReport.to_query());
            let response = connection.run_with_timeout(QUERY_TIMEOUT, query).await.ok();
            match response.and_then(|it| FaultReport::from_response(it).ok()) {
                None => connection = self.open_connection(node),
                Some(report) if report.process == old_process => old_answer_at = sent_at,
                Some(FaultReport { process, .. }) => {
                    let status =
                        connection.run_with_timeout(QUERY_TIMEOUT, connection.get_status());
                    if status.await.is_ok_and(|status| has_loaded_state(&status)) {
                        return ObservedRestart { old_answer_at, process };
                    }
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
