//! Rotates the matchers of a generated cluster, whose directory holds the governance keys.
//!
//! The replicas do the handover once the schedule is final. An interrupted command can be
//! repeated: it reuses the keys that it generated, and only waits for a set that it has scheduled.

use std::{
    fmt, fs,
    io::ErrorKind,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::{Client, FinalTransaction, get_wall_time};
use bexley_node::NodeRole;
use bexley_terminal::{
    files::{read_json, replace_json_file},
    progress::create_spinner,
};
use bexley_types::{
    BookGeneration, Epoch, EpochStatus, GovernanceOperation, GovernanceProposal, MILLISECOND_US,
    MatcherSet, Member, SECOND_US, Tier, client_protocol::LedgerView, compute_quorum_size,
};
use clap::Parser;
use serde::{Deserialize, Serialize};

use super::{NodeKeys, POLL_INTERVAL, RulesSupportOptions};
use crate::{
    Cluster, NodeEntry,
    hosts::is_local_host,
    initial_data::install_initial_data,
    keys::load_signer,
    manifest::get_governance_key_path,
    operator::{ProposalFile, check_matcher_set},
    query_statuses,
};

const PENDING_ROTATION_FILE: &str = "pending-rotation.json";
const TRADING_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time, a command with the recorded options may be meant as a new rotation.
const RECORD_LIFETIME_US: u64 = 600 * SECOND_US;

#[derive(Clone, Debug, Parser)]
pub struct RotationOptions {
    /// The matchers of the new set [default: those outside the current set, then current ones up
    /// to the genesis size]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub members: Vec<String>,
    /// Close the current epoch first, for a set that cannot hand over. This discards the books
    #[arg(long)]
    pub force: bool,
    /// With --force: how long the closed epoch's receipts can still settle, up to the receipt TTL.
    /// The fills of the others become void. Use 0 for compromised keys
    #[arg(long, default_value_t = 60_000, requires = "force")]
    pub drain_period_ms: u32,
    /// Fail if the new epoch does not trade after this time
    #[arg(long, default_value_t = 120)]
    pub timeout_s: u64,
}

impl Default for RotationOptions {
    fn default() -> Self {
        Self::parse_from(["rotate-matchers"])
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct RotationReport {
    pub matcher_epoch: Epoch,
    pub book_generation: BookGeneration,
    pub members: Vec<String>,
    /// The previous members that are not in `members`.
    #[serde(skip)]
    pub retired_names: Vec<String>,
}

/// A rotation whose outcome no command has reported yet.
#[derive(Serialize, Deserialize)]
struct PendingRotation {
    members: Vec<String>,
    force: bool,
    /// Of the closure, if `force` is set. A record of release 0.4.0 has none.
    #[serde(default)]
    drain_period_ms: Option<u32>,
    set: MatcherSet,
    /// The last command's wait failed. A repetition then replaces the set, unless it trades.
    #[serde(default)]
    has_failed: bool,
    /// The wall time of the schedule, or of the last failed wait.
    #[serde(default)]
    recorded_at_us: u64,
}

impl PendingRotation {
    fn is_resumable(&self, options: &RotationOptions, ledger: &LedgerView) -> bool {
        let active_set = (ledger.epochs.last())
            .filter(|epoch| epoch.status == EpochStatus::Active)
            .map(|epoch| &epoch.matcher_set);
        (&self.members, self.force) == (&options.members, options.force)
            && ledger.scheduled_set.as_ref().or(active_set) == Some(&self.set)
    }

    fn has_other_drain_period(&self, options: &RotationOptions) -> bool {
        self.drain_period_ms.is_some_and(|period_ms| period_ms != options.drain_period_ms)
    }
}

/// Changes nothing on the ledger unless the new set is valid and a quorum of it answers. A repetition
/// returns the same report, until `finish_matcher_rotation`.
pub async fn rotate_matchers(
    cluster: &Cluster,
    options: &RotationOptions,
) -> Result<RotationReport> {
    let client = cluster.connect_client().await?;
    let ledger = client.get_governance_ledger().await?;
    let path = cluster.directory.join(PENDING_ROTATION_FILE);
    let pending = path.exists().then(|| read_json::<PendingRotation>(&path)).transpose()?;
    check_drain_period(options, &ledger, pending.as_ref())?;
    let pending = match pending.filter(|pending| pending.is_resumable(options, &ledger)) {
        Some(pending)
            if is_record_expired(pending.recorded_at_us)
                || pending.has_other_drain_period(options) =>
        {
            // A repetition must not discard the books, and a new request must not be skipped.
            if options.force && is_trading(cluster, &pending.set).await {
                remove_record(&path)?;
                bail!(
                    "nothing was changed: an earlier forced rotation has completed, and epoch {} \
                     trades; to close it and discard its books, run this command again",
                    pending.set.epoch
                );
            }
            schedule_rotation(cluster, &client, &ledger, options, &path).await?
        }
        Some(pending) if !pending.has_failed || is_trading(cluster, &pending.set).await => pending,
        _ => schedule_rotation(cluster, &client, &ledger, options, &path).await?,
    };
    let report = wait_for_rotation(cluster, &client, &pending.set, options).await;
    let (has_failed, recorded_at_us) = (report.is_err(), get_wall_time().0);
    replace_json_file(&path, &PendingRotation { has_failed, recorded_at_us, ..pending })?;
    report
}

/// Call it once the user has the report. The same options then start another rotation.
pub fn finish_matcher_rotation(cluster: &Cluster) -> Result<()> {
    remove_record(&cluster.directory.join(PENDING_ROTATION_FILE))
}

/// Fails if an epoch already drains, unless `pending` closed it with the period of `options`. The
/// ledger can neither shorten nor extend a drain period.
fn check_drain_period(
    options: &RotationOptions,
    ledger: &LedgerView,
    pending: Option<&PendingRotation>,
) -> Result<()> {
    let draining = ledger.epochs.iter().find(|epoch| epoch.status == EpochStatus::Draining);
    let Some(draining) = draining.filter(|_| options.force) else { return Ok(()) };
    let own_closure = pending.filter(|it| it.force && it.set.epoch == ledger.next_epoch);
    ensure!(
        own_closure.is_some_and(|pending| !pending.has_other_drain_period(options)),
        "nothing was changed: --drain-period-ms {} cannot apply, because epoch {} is already \
         closed, and its receipts can settle until that closure's drain period ends; to schedule \
         or await the new set, omit --force",
        options.drain_period_ms,
        draining.matcher_set.epoch
    );
    Ok(())
}

pub(super) fn is_record_expired(recorded_at_us: u64) -> bool {
    get_wall_time().0.abs_diff(recorded_at_us) > RECORD_LIFETIME_US
}

/// An overlapping run of the same command may have removed it.
pub(super) fn remove_record(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Returns them in the order of `set`.
fn list_member_nodes<'a>(cluster: &'a Cluster, set: &MatcherSet) -> Vec<&'a NodeEntry> {
    let mut nodes: Vec<_> = (cluster.list_nodes(NodeRole::Matcher))
        .filter(|node| set.find_member(&node.node_key).is_some())
        .collect();
    nodes.sort_by_key(|node| set.find_member(&node.node_key));
    nodes
}

async fn is_trading(cluster: &Cluster, set: &MatcherSet) -> bool {
    let nodes = list_member_nodes(cluster, set);
    wait_for_epoch(cluster, set.epoch, &nodes, TRADING_CHECK_TIMEOUT).await.is_ok()
}

/// The rotation commands have no `--allow-outdated-members`, so a quorum suffices.
const RULES_SUPPORT: RulesSupportOptions = RulesSupportOptions { allow_outdated_members: true };

async fn schedule_rotation(
    cluster: &Cluster,
    client: &Client,
    ledger: &LedgerView,
    options: &RotationOptions,
    pending_path: &Path,
) -> Result<PendingRotation> {
    let current = ledger.epochs.last().context("the ledger reports no epoch")?;
    let nodes = match options.members.as_slice() {
        [] => select_members(cluster, &current.matcher_set),
        names => names.iter().map(|name| cluster.find_node(name)).collect::<Result<_>>()?,
    };
    check_quorum_answers(cluster, &nodes).await?;
    let set = create_matcher_set(cluster, ledger.next_epoch, &nodes)?;
    let mut pending = PendingRotation {
        members: options.members.clone(),
        force: options.force,
        drain_period_ms: options.force.then_some(options.drain_period_ms),
        set: set.clone(),
        has_failed: true,
        recorded_at_us: get_wall_time().0,
    };
    let regions = cluster.list_regions(&set.members);
    let schedule = GovernanceOperation::for_matcher_set(set, regions);
    if options.force && current.status == EpochStatus::Active {
        // A closure cannot be undone if the schedule is then refused.
        RULES_SUPPORT.check_new_members(client, ledger, &schedule).await?;
        // A repetition needs the drain period, even if this command ends before the schedule.
        replace_json_file(pending_path, &pending)?;
        let drain_period_us = u64::from(options.drain_period_ms) * MILLISECOND_US;
        let operation = GovernanceOperation::CloseEpoch {
            epoch: current.matcher_set.epoch,
            expected_status: EpochStatus::Active,
            drain_period_us: drain_period_us.min(cluster.genesis.parameters.receipt_ttl_us),
        };
        execute_governance(cluster, client, operation).await?;
    }
    pending.has_failed = false;
    replace_json_file(pending_path, &pending)?;
    execute_governance(cluster, client, schedule).await?;
    Ok(pending)
}

async fn wait_for_rotation(
    cluster: &Cluster,
    client: &Client,
    set: &MatcherSet,
    options: &RotationOptions,
) -> Result<RotationReport> {
    let nodes = list_member_nodes(cluster, set);
    let timeout = Duration::from_secs(options.timeout_s);
    wait_for_epoch(cluster, set.epoch, &nodes, timeout).await?;
    let ledger = tokio::time::timeout(timeout, compare_matcher_set(client, set))
        .await
        .with_context(|| format!("no validator reports epoch {}", set.epoch))??;
    cluster.open_anchor().store_anchor(client);
    let previous = ledger.epochs[..set.epoch.0 as usize].last();
    let mut retired_nodes =
        previous.map_or(Vec::new(), |it| list_member_nodes(cluster, &it.matcher_set));
    retired_nodes.retain(|node| set.find_member(&node.node_key).is_none());
    Ok(RotationReport {
        matcher_epoch: set.epoch,
        book_generation: ledger.book_generation,
        retired_names: retired_nodes.iter().map(|node| node.name.clone()).collect(),
        members: nodes.iter().map(|node| node.name.clone()).collect(),
    })
}

/// Waits until the ledger has activated the epoch of `expected`, and fails if it has another set.
/// Returns that ledger.
async fn compare_matcher_set(client: &Client, expected: &MatcherSet) -> Result<LedgerView> {
    let epoch = expected.epoch;
    loop {
        let ledger = client.get_governance_ledger().await?;
        if let Some(view) = ledger.epochs.get(epoch.0 as usize) {
            ensure!(
                view.matcher_set == *expected,
                "another proposal has replaced the change: epoch {epoch} has other members"
            );
            return Ok(ledger);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn select_members<'a>(cluster: &'a Cluster, current_set: &MatcherSet) -> Vec<&'a NodeEntry> {
    let mut nodes: Vec<_> = cluster.list_nodes(NodeRole::Matcher).collect();
    // `None` sorts first, so the standbys come first.
    nodes.sort_by_key(|node| current_set.find_member(&node.node_key));
    nodes.truncate(cluster.genesis.matchers.members.len());
    nodes
}

async fn check_quorum_answers(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let statuses = query_statuses(cluster, nodes).await;
    let silent_names: Vec<_> = (nodes.iter().zip(statuses))
        .filter(|(_, status)| status.is_none())
        .map(|(node, _)| &node.name)
        .collect();
    let quorum_size = compute_quorum_size(nodes.len());
    ensure!(
        nodes.len() - silent_names.len() >= quorum_size,
        "the new set needs {quorum_size} running matchers, but {silent_names:?} do not answer"
    );
    Ok(())
}

/// Generates the key of `epoch` for each node that lacks it, and verifies the set.
pub fn create_matcher_set(
    cluster: &Cluster,
    epoch: Epoch,
    nodes: &[&NodeEntry],
) -> Result<MatcherSet> {
    let members = nodes.iter().map(|node| create_member(cluster, epoch, node));
    let set = MatcherSet { epoch, members: members.collect::<Result<_>>()? };
    check_matcher_set(&cluster.genesis.compute_chain_id(), &set)?;
    Ok(set)
}

fn create_member(cluster: &Cluster, epoch: Epoch, node: &NodeEntry) -> Result<Member> {
    let NodeEntry { name, host, .. } = node;
    ensure!(node.role == NodeRole::Matcher, "{name} is not a matcher");
    let config = cluster.load_node_config(node)?;
    let keys = NodeKeys::for_config(&config);
    if !keys.key_directory.get_epoch_key_path(epoch).exists() {
        ensure!(
            is_local_host(host),
            "{name} runs on {host} and has no prepared key for epoch {epoch}; run `admin \
             create-member` there, and `governance propose schedule-matchers`"
        );
        install_initial_data(&cluster.get_config_path(node), &config)?;
    }
    let addresses = (node.peer_address.clone(), node.client_address.clone());
    keys.create_member(&cluster.genesis.compute_chain_id(), Tier::OrderLog, epoch, addresses)
}

/// Signs `operation` with the cluster's governance keys, and returns once it is final.
pub async fn execute_governance(
    cluster: &Cluster,
    client: &Client,
    operation: GovernanceOperation,
) -> Result<FinalTransaction> {
    let genesis = &cluster.genesis;
    let ledger = client.get_governance_ledger().await?;
    RULES_SUPPORT.check_new_members(client, &ledger, &operation).await?;
    let proposal = GovernanceProposal::new(ledger.next_governance_nonce, operation);
    let file = ProposalFile::new(genesis, proposal)?;
    let create_approval = |index| {
        Ok(file
            .create_approval(&*load_signer(&get_governance_key_path(&cluster.directory, index))?))
    };
    let approvals: Vec<_> =
        (0..genesis.governance.threshold.into()).map(create_approval).collect::<Result<_>>()?;
    Ok(client.submit_transaction(file.create_transaction(&ledger, approvals)?).await?)
}

/// Returns once a quorum of `nodes` accepts requests in `epoch`.
pub async fn wait_for_epoch(
    cluster: &Cluster,
    epoch: Epoch,
    nodes: &[&NodeEntry],
    timeout: Duration,
) -> Result<()> {
    let (_spinner, start_time) =
        (create_spinner(format!("Waiting for epoch {epoch}")), Instant::now());
    loop {
        let statuses: Vec<_> = (query_statuses(cluster, nodes).await.into_iter().flatten())
            .filter(|status| status.matcher_epoch >= epoch && status.accepts_requests)
            .collect();
        if statuses.len() >= compute_quorum_size(nodes.len()).max(1) {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < timeout,
            "epoch {epoch} is scheduled, but only {} of its {} matchers accept requests after \
             {timeout:?}; if the old set has lost its quorum, use --force",
            statuses.len(),
            nodes.len()
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl fmt::Display for RotationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { matcher_epoch, book_generation, members, .. } = self;
        write!(
            formatter,
            "Epoch {matcher_epoch} trades in book generation {book_generation} on {}",
            members.join(", ")
        )
    }
}
