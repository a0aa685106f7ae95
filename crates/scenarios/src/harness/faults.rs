//! Kills nodes, holds batches back and submits batches.

use anyhow::{Context, Result};
use bexley_client::{ClientError, NodeConnection};
use bexley_cluster::{NodeEntry, read_log_tail};
use bexley_node::NodeRole;
use bexley_types::{
    CertifiedBatch,
    client_protocol::{CallError, Query, Response},
};
use futures_util::future::try_join_all;

use super::Harness;
use crate::node::{
    HandoverStep,
    control::{FaultCommand, FaultReport},
};

/// In a larger cluster, clients' submissions and metric scrapes go to a sample of this size.
const MAX_TARGET_VALIDATOR_COUNT: usize = 16;

impl Harness {
    fn mark_stopped(&self, nodes: &[&NodeEntry]) {
        self.stopped_names.borrow_mut().extend(nodes.iter().map(|node| node.name.clone()));
    }

    pub fn kill_nodes(&self, nodes: &[&NodeEntry]) -> Result<()> {
        self.mark_stopped(nodes);
        self.deployment.kill_nodes(nodes)
    }

    pub async fn start_nodes(&self, nodes: &[&NodeEntry]) -> Result<()> {
        self.start_nodes_with(nodes, &[]).await
    }

    /// `options` are those of `bexley node`.
    pub async fn start_nodes_with(&self, nodes: &[&NodeEntry], options: &[String]) -> Result<()> {
        self.deployment.start_nodes(nodes, options).await?;
        nodes.iter().for_each(|node| _ = self.stopped_names.borrow_mut().remove(&node.name));
        Ok(())
    }

    /// Makes each of `nodes` kill itself right after it performs `step` in the next handover.
    pub async fn arm_crash(&self, nodes: &[&NodeEntry], step: HandoverStep) -> Result<()> {
        let epoch = self.get_active_set().await?.epoch;
        self.mark_stopped(nodes);
        self.send_command(nodes, FaultCommand::CrashAfter(step, epoch)).await.map(drop)
    }

    /// Waits for the first of the armed `nodes` to crash, and kills the others.
    pub async fn complete_crash(&self, nodes: &[&NodeEntry]) -> Result<()> {
        let find_crashed = async || nodes.iter().find(|node| self.deployment.has_exited(node));
        self.wait_for("a node to reach its crash step", find_crashed).await?;
        self.kill_nodes(nodes)
    }

    /// Retries while the node is syncing or overloaded.
    pub async fn send_query(
        &self,
        connection: &NodeConnection,
        query: Query,
    ) -> Result<Result<Response, ClientError>> {
        let condition = format!("an answer from {}", connection.get_endpoint().address);
        self.wait_for(&condition, async || match connection.query(query.clone()).await {
            Err(ClientError::Call(CallError::Syncing | CallError::Overloaded)) => None,
            result => Some(result),
        })
        .await
    }

    pub async fn send_command(
        &self,
        nodes: &[&NodeEntry],
        command: FaultCommand,
    ) -> Result<Vec<FaultReport>> {
        let send_to = async |node: &&NodeEntry| {
            let response = self.send_query(&self.open_connection(node), command.to_query()).await?;
            FaultReport::from_response(response.with_context(|| {
                let log_tail = read_log_tail(&self.get_cluster().get_node_directory(node));
                format!("{} refused a fault command; its log ends with:\n{log_tail}", node.name)
            })?)
        };
        try_join_all(nodes.iter().map(send_to)).await
    }

    /// Sets the first held `batch_sequence` on every running matcher, and returns the sequence
    /// after every batch that is certified.
    pub async fn set_hold(&self, hold_from: Option<u64>) -> Result<u64> {
        let matchers = self.list_nodes(NodeRole::Matcher);
        let reports = self.send_command(&matchers, FaultCommand::HoldFrom(hold_from)).await?;
        reports.iter().map(|report| report.certified_end).max().context("no matcher is running")
    }

    /// Holds back every batch that is not yet certified, and returns the first one's sequence once
    /// the ledger has reached it.
    pub async fn hold_batches(&self) -> Result<u64> {
        let hold_from = self.set_hold(Some(0)).await?;
        self.set_hold(Some(hold_from)).await?;
        self.wait_for_batch(hold_from).await.map(|()| hold_from)
    }

    /// Returns once the held batches are resolved.
    pub async fn release_batches(&self) -> Result<()> {
        self.wait_for_batch(self.set_hold(None).await?).await
    }

    /// Returns the held batch that the ledger needs next, with its genuine certificate.
    pub async fn get_held_batch(&self) -> Result<CertifiedBatch> {
        let matchers = self.list_nodes(NodeRole::Matcher);
        self.wait_for("a held batch", async || {
            let reports = self.send_command(&matchers, FaultCommand::GetReport).await.ok()?;
            let sequence = self.lock_history().get_next_batch_sequence();
            let mut batches = reports.into_iter().filter_map(|report| report.oldest_unresolved);
            batches.find(|certified| certified.batch.get_header().batch_sequence == sequence)
        })
        .await
    }

    pub fn sample_validators(&self) -> Vec<&NodeEntry> {
        let validators = self.list_nodes(NodeRole::Validator);
        let step = validators.len().div_ceil(MAX_TARGET_VALIDATOR_COUNT);
        validators.into_iter().step_by(step).collect()
    }

    /// Connects to the sample of the validators, each of which has reached the history's height.
    pub async fn connect_validators(&self) -> Result<Vec<NodeConnection>> {
        let (validators, min_height) = (self.sample_validators(), self.lock_history().get_height());
        let connect_node = async |node: &&NodeEntry| {
            let query_ledger = async |connection: &NodeConnection| {
                Ok(connection.query(Query::GetLedger { min_height }).await?)
            };
            let condition = format!("reach block {min_height}");
            Ok(self.wait_for_node(node, &condition, query_ledger).await?.1)
        };
        try_join_all(validators.iter().map(connect_node)).await
    }

    /// Submits `certified` as a client. Returns each validator's reason to refuse it, or `None` if
    /// one accepted it.
    pub async fn submit_batch(
        &self,
        validators: &[NodeConnection],
        certified: &CertifiedBatch,
    ) -> Result<Option<Vec<String>>> {
        let submit_to = async |connection| match self
            .send_query(connection, Query::SubmitBatch(certified.clone()))
            .await?
        {
            Err(ClientError::Call(CallError::BatchRefused { reason })) => Ok(Some(reason)),
            result => result.map(|_| None).context("SubmitBatch failed"),
        };
        Ok(try_join_all(validators.iter().map(submit_to)).await?.into_iter().collect())
    }
}
