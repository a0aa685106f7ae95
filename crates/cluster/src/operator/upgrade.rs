//! Activates this build's newest rules on a generated cluster.

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_terminal::progress::create_spinner;
use bexley_types::{
    BlockHeight, GovernanceOperation, RulesActivation, RulesVersion, compute_fault_limit,
};
use clap::Parser;
use serde::Serialize;

use super::{POLL_INTERVAL, RulesSupportOptions, execute_governance};
use crate::{Cluster, query_statuses};

/// After this time, up to f matchers that are still behind count as faulty.
const LAGGING_MATCHER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Parser)]
pub struct UpgradeOptions {
    /// The first block under the new rules [default: the one after the proposal's]
    #[arg(long)]
    pub height: Option<BlockHeight>,
    /// Fail if the new rules are not in force after this time
    #[arg(long, default_value_t = 120)]
    pub timeout_s: u64,
    #[command(flatten)]
    pub support: RulesSupportOptions,
}

impl Default for UpgradeOptions {
    fn default() -> Self {
        Self::parse_from(["upgrade"])
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct UpgradeReport {
    pub previous_rules_version: RulesVersion,
    pub rules_version: RulesVersion,
}

/// Returns once the ledger, and the order log of each matcher that accepts requests, execute
/// under the newest rules, apart from f faulty matchers. It can be repeated.
pub async fn upgrade_rules(cluster: &Cluster, options: &UpgradeOptions) -> Result<UpgradeReport> {
    let client = cluster.connect_client().await?;
    let ledger = client.get_governance_ledger().await?;
    let (version, previous_rules_version) = (RulesVersion::NEWEST, ledger.rules_version);
    options.support.check_committees(&client, &ledger, version).await?;
    let mut min_height = BlockHeight(0);
    if previous_rules_version < version {
        let activation = RulesActivation { version, height: options.height.unwrap_or_default() };
        let operation = GovernanceOperation::ActivateRules(activation);
        let proposal_height = execute_governance(cluster, &client, operation).await?.height;
        min_height = activation.height.max(proposal_height.next());
    }
    let _spinner = create_spinner(format!("Waiting for rules version {version}"));
    let (start_time, timeout) = (Instant::now(), Duration::from_secs(options.timeout_s));
    let wait_for_next_poll = async || {
        ensure!(
            start_time.elapsed() < timeout,
            "rules version {version} is scheduled, but not in force on every matcher after {timeout:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    };
    let mut ledger = client.get_governance_ledger().await?;
    while ledger.rules_version < version {
        wait_for_next_poll().await?;
        ledger = client.get_governance_ledger().await?;
    }
    let fault_limit = compute_fault_limit(client.get_matcher_set().members.len());
    let lag_deadline = (start_time.elapsed() + LAGGING_MATCHER_TIMEOUT).min(timeout / 2);
    let get_tolerated_count = || if start_time.elapsed() < lag_deadline { 0 } else { fault_limit };
    while count_matchers_below_height(cluster, min_height.max(ledger.height)).await
        > get_tolerated_count()
    {
        wait_for_next_poll().await?;
    }
    Ok(UpgradeReport { previous_rules_version, rules_version: ledger.rules_version })
}

async fn count_matchers_below_height(cluster: &Cluster, settlement_height: BlockHeight) -> usize {
    let matchers: Vec<_> = cluster.list_nodes(bexley_node::NodeRole::Matcher).collect();
    (query_statuses(cluster, &matchers).await.into_iter().flatten())
        .filter_map(|status| status.log_position.filter(|_| status.accepts_requests))
        .filter(|position| position.settlement_height < settlement_height)
        .count()
}

impl fmt::Display for UpgradeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { previous_rules_version, rules_version } = self;
        let adverb = if previous_rules_version == rules_version { "already" } else { "now" };
        write!(formatter, "Rules version {rules_version} is {adverb} in force")
    }
}
