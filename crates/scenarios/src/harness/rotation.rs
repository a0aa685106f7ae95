//! Changes the matcher set through governance.

use anyhow::{Context, Result};
use bexley_cluster::{
    NodeEntry,
    operator::{create_matcher_set, execute_governance, wait_for_epoch},
};
use bexley_node::NodeRole;
use bexley_types::{GovernanceOperation, MAX_LEDGER_LEASE_US, MatcherSet};

use super::{Harness, WAIT_TIMEOUT};

impl Harness {
    pub async fn get_active_set(&self) -> Result<MatcherSet> {
        let ledger = self.get_client().get_ledger().await?;
        Ok(ledger.epochs.last().context("the ledger reports no epoch")?.matcher_set.clone())
    }

    /// Returns the running matchers that are in `set`, and those that are not.
    pub fn split_matchers(&self, set: &MatcherSet) -> (Vec<&NodeEntry>, Vec<&NodeEntry>) {
        let matchers = self.list_nodes(NodeRole::Matcher).into_iter();
        matchers.partition(|node| set.find_member(&node.node_key).is_some())
    }

    pub async fn execute_governance(&self, operation: GovernanceOperation) -> Result<()> {
        execute_governance(self.get_cluster(), self.get_client(), operation).await.map(drop)
    }

    /// Lets orders execute while batches are held back, for up to half of `receipt_ttl_us`.
    pub async fn raise_ledger_lease(&self) -> Result<()> {
        if self.get_client().get_ledger().await?.rules_version.get_config().has_ledger_lease {
            let operation = GovernanceOperation::SetLedgerLease { lease_us: MAX_LEDGER_LEASE_US };
            self.execute_governance(operation).await?;
        }
        Ok(())
    }

    pub async fn schedule_set(&self, nodes: &[&NodeEntry]) -> Result<MatcherSet> {
        let epoch = self.get_client().get_ledger().await?.next_epoch;
        let set = create_matcher_set(self.get_cluster(), epoch, nodes)?;
        self.execute_governance(GovernanceOperation::ScheduleMatchers(set.clone())).await?;
        Ok(set)
    }

    /// Returns once a quorum of `set` accepts requests, and the client has seen its epoch start.
    pub async fn wait_for_set(&self, set: &MatcherSet) -> Result<()> {
        let (members, _) = self.split_matchers(set);
        let result = wait_for_epoch(self.get_cluster(), set.epoch, &members, WAIT_TIMEOUT).await;
        self.check_processes().and(result)?;
        let find_ledger = async || {
            self.get_client().get_ledger().await.ok().filter(|ledger| ledger.next_epoch > set.epoch)
        };
        let height = self.wait_for("the new epoch on the ledger", find_ledger).await?.height;
        self.wait_for_history("the new epoch's block", |history| history.get_height() >= height)
            .await
    }

    pub async fn rotate_matchers(&self, nodes: &[&NodeEntry]) -> Result<MatcherSet> {
        let set = self.schedule_set(nodes).await?;
        self.wait_for_set(&set).await.map(|()| set)
    }

    /// Returns once a batch of `set`, and so every batch before it, is resolved.
    pub async fn wait_for_settlement_of(&self, set: &MatcherSet) -> Result<()> {
        let condition = format!("a batch of epoch {}", set.epoch);
        self.wait_for_history(&condition, |history| {
            history.batches.last().is_some_and(|header| header.epoch >= set.epoch)
        })
        .await
    }
}
