//! Changes the validators of a generated cluster. An interrupted command can be repeated.

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use bexley_client::{Client, get_wall_time};
use bexley_crypto::{Committee, NativeCrypto, create_member};
use bexley_node::NodeRole;
use bexley_terminal::{
    files::{read_json, replace_json_file},
    progress::create_spinner,
};
use bexley_types::{Epoch, GovernanceOperation, Member, Tier, ValidatorChange, ValidatorSet};
use clap::Parser;
use serde::{Deserialize, Serialize};

use super::{
    NodeKeys, POLL_INTERVAL, execute_governance,
    rotation::{is_record_expired, remove_record},
};
use crate::{
    Cluster, NodeEntry, hosts::is_local_host, initial_data::install_initial_data, query_statuses,
};

const PENDING_ROTATION_FILE: &str = "pending-validator-rotation.json";
/// How long the command waits for the last new members to vote, once their epoch has begun.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Parser)]
pub struct ValidatorRotationOptions {
    /// The validators that join, or that get a new key [default: those outside the current set]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub add: Vec<String>,
    /// The validators that leave [default: without --add, as many as join, from the first]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub remove: Vec<String>,
    /// Fail if the new set has finalized no block after this time
    #[arg(long, default_value_t = 120)]
    pub timeout_s: u64,
}

impl Default for ValidatorRotationOptions {
    fn default() -> Self {
        Self::parse_from(["rotate-validators"])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidatorRotationReport {
    pub validator_epoch: Epoch,
    pub added: Vec<String>,
    pub removed: Vec<String>,
}

impl ValidatorRotationReport {
    /// Omits the members that only got a new key.
    pub fn list_retired_names(&self) -> Vec<String> {
        self.removed.iter().filter(|name| !self.added.contains(name)).cloned().collect()
    }
}

/// A change whose outcome no command has reported yet.
#[derive(Serialize, Deserialize)]
struct PendingRotation {
    add: Vec<String>,
    remove: Vec<String>,
    members: Vec<Member>,
    report: ValidatorRotationReport,
    /// The wall time of the proposal, or of the command's failure.
    recorded_at_us: u64,
}

impl PendingRotation {
    /// Returns whether `options` repeat this change, and it is in force.
    fn is_completed(&self, options: &ValidatorRotationOptions, current: &Committee) -> bool {
        (&self.add, &self.remove) == (&options.add, &options.remove)
            && (self.report.validator_epoch, &self.members[..])
                == (current.get_epoch(), current.get_members())
            && !is_record_expired(self.recorded_at_us)
    }
}

/// Call it once the user has the report. The same options then start another change.
pub fn finish_validator_rotation(cluster: &Cluster) -> Result<()> {
    remove_record(&cluster.directory.join(PENDING_ROTATION_FILE))
}

/// Returns once the new set has finalized a block. A repetition returns the same report, until
/// `finish_validator_rotation`.
pub async fn rotate_validators(
    cluster: &Cluster,
    options: &ValidatorRotationOptions,
) -> Result<ValidatorRotationReport> {
    let client = cluster.connect_client().await?;
    let current = client.get_verifier().get_validators();
    let path = cluster.directory.join(PENDING_ROTATION_FILE);
    let pending = path.exists().then(|| read_json::<PendingRotation>(&path)).transpose()?;
    if let Some(pending) = pending.filter(|pending| pending.is_completed(options, &current)) {
        return Ok(pending.report);
    }
    let (added, removed) = select_nodes(cluster, &current, options)?;
    let epoch = current.get_epoch().next();
    let change = ValidatorChange {
        epoch,
        removed: removed.iter().map(|node| node.node_key).collect(),
        added: added
            .iter()
            .map(|node| create_record(cluster, epoch, node))
            .collect::<Result<_>>()?,
    };
    let mut set =
        ValidatorSet { epoch: current.get_epoch(), members: current.get_members().into() };
    change.apply_to(&mut set)?;
    let list_names = |nodes: &[&NodeEntry]| nodes.iter().map(|node| node.name.clone()).collect();
    let pending = PendingRotation {
        add: options.add.clone(),
        remove: options.remove.clone(),
        members: set.members,
        report: ValidatorRotationReport {
            validator_epoch: epoch,
            added: list_names(&added),
            removed: list_names(&removed),
        },
        recorded_at_us: get_wall_time().0,
    };
    replace_json_file(&path, &pending)?;
    let timeout = Duration::from_secs(options.timeout_s);
    if let Err(error) = execute_change(cluster, &client, change, &pending.members, timeout).await {
        replace_json_file(
            &path,
            &PendingRotation { recorded_at_us: get_wall_time().0, ..pending },
        )?;
        return Err(error);
    }
    tokio::time::timeout(JOIN_TIMEOUT, wait_for_votes(cluster, added)).await.ok();
    Ok(pending.report)
}

/// Schedules `change`, and returns once `expected_members` are the validators.
async fn execute_change(
    cluster: &Cluster,
    client: &Client,
    change: ValidatorChange,
    expected_members: &[Member],
    timeout: Duration,
) -> Result<()> {
    let epoch = change.epoch;
    let regions = cluster.list_regions(&change.added);
    execute_governance(cluster, client, GovernanceOperation::for_validator_change(change, regions))
        .await?;
    let _spinner = create_spinner(format!("Waiting for validator epoch {epoch}"));
    wait_for_validator_epoch(client, epoch, timeout).await?;
    cluster.open_anchor().store_anchor(client);
    let validators = client.get_verifier().get_validators();
    ensure!(
        validators.get_members() == expected_members,
        "another proposal has replaced the change: validator epoch {} has other members",
        validators.get_epoch()
    );
    Ok(())
}

/// Returns the nodes to add and those to remove.
fn select_nodes<'a>(
    cluster: &'a Cluster,
    current: &Committee,
    options: &ValidatorRotationOptions,
) -> Result<(Vec<&'a NodeEntry>, Vec<&'a NodeEntry>)> {
    if options.add.is_empty() && options.remove.is_empty() {
        let (mut members, mut standbys): (Vec<_>, Vec<_>) = (cluster
            .list_nodes(NodeRole::Validator))
        .partition(|node| current.find_member(&node.node_key).is_some());
        ensure!(
            !standbys.is_empty(),
            "the cluster has no standby validator; see `cluster init --standby-validators`, or set \
             --add and --remove"
        );
        standbys.truncate(members.len());
        members.truncate(standbys.len());
        return Ok((standbys, members));
    }
    let find_validator = |name: &String| {
        let node = cluster.find_node(name)?;
        ensure!(node.role == NodeRole::Validator, "{name} is not a validator");
        Ok(node)
    };
    let find_nodes = |names: &[String]| names.iter().map(find_validator).collect::<Result<_>>();
    Ok((find_nodes(&options.add)?, find_nodes(&options.remove)?))
}

/// A node on this machine gets a new key. One on another host uses the key that `cluster init` prepared.
fn create_record(cluster: &Cluster, epoch: Epoch, node: &NodeEntry) -> Result<Member> {
    let config = cluster.load_node_config(node)?;
    let keys = NodeKeys::for_config(&config);
    let signer = if is_local_host(&node.host) {
        install_initial_data(&cluster.get_config_path(node), &config)?;
        keys.ensure_epoch_key(epoch)?
    } else if let Some(seed) = keys.key_directory.read_epoch_seed(epoch)? {
        bexley_crypto::CryptoProvider::create_bls_signer(&NativeCrypto, &seed)
    } else {
        bail!(
            "{} runs on {}, and has no key for epoch {epoch}; see `cluster init --prepared-epochs`",
            node.name,
            node.host
        );
    };
    let (peer_address, client_address) = (node.peer_address.clone(), node.client_address.clone());
    let chain_id = cluster.genesis.compute_chain_id();
    Ok(create_member(
        &chain_id,
        Tier::Settlement,
        epoch,
        node.node_key,
        &*signer,
        peer_address,
        client_address,
    ))
}

async fn wait_for_validator_epoch(client: &Client, epoch: Epoch, timeout: Duration) -> Result<()> {
    let start_time = Instant::now();
    loop {
        let ledger = client.get_governance_ledger().await?;
        if ledger.validator_epoch >= epoch {
            return Ok(());
        }
        let Some(schedule) = ledger.scheduled_validators else {
            bail!("another proposal has cancelled validator epoch {epoch}");
        };
        ensure!(
            start_time.elapsed() < timeout,
            "validator epoch {epoch} is scheduled, but {} of the {} required members are ready \
             after {timeout:?}; start the others, and it begins by itself",
            schedule.ready_count,
            schedule.required_count
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns once each of `nodes` votes or is down.
async fn wait_for_votes(cluster: &Cluster, mut nodes: Vec<&NodeEntry>) {
    while !nodes.is_empty() {
        let mut statuses = query_statuses(cluster, &nodes).await.into_iter();
        nodes.retain(|_| statuses.next().flatten().is_some_and(|it| !it.settlement.is_voting));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl fmt::Display for ValidatorRotationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator_epoch, added, removed } = self;
        write!(
            formatter,
            "Validator epoch {validator_epoch} has begun: added {added:?}, removed {removed:?}"
        )
    }
}
