//! Finds the nodes whose disks may hold the only copy of a block.
//!
//! A rotation cannot copy a block that only stopped members hold, and does not wait for them. A disk is
//! therefore dispensable only on evidence: the chain advances without it, and archives that stay have
//! supplied every block that it may hold.

use std::{
    fmt,
    ops::Range,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use bexley_client::NodeConnection;
use bexley_cluster::{Cluster, NodeEntry, query_statuses};
use bexley_history::MAX_FRAME_AGE;
use bexley_node::NodeRole;
use bexley_terminal::{block_on, progress::create_spinner};
use bexley_types::{
    BlockHeight, BookGeneration, LogPayload, Member, ReceiptBatch, Tier,
    client_protocol::{Query, Response},
    compute_quorum_size,
};
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::history::{Archive, ChainPayload, NewBlockDetector, query_chain_status};

/// A running archive syncs the newest blocks within this time.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// For the ledger, and then for a new block.
const TIP_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_QUERIES: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize)]
pub struct DiskReport {
    /// The other archives hold every block of these nodes.
    pub dispensable_disks: Vec<String>,
    pub required_disks: Vec<RequiredDisk>,
    /// Why the check could not finish. The disks that it has not cleared are then required.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check_error: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RequiredDisk {
    pub name: String,
    /// If false, the node may hold any block.
    pub has_answered: bool,
    /// The first and the last height of each run that it may hold and no archive has supplied. `None`
    /// if those heights are unknown.
    pub unarchived_heights: Option<Vec<(BlockHeight, BlockHeight)>>,
}

struct StoredHeights {
    heights: RangeSet<BlockHeight>,
    durable_end: BlockHeight,
}

/// Fails unless every disk of `names` is dispensable, all together. Call it outside an async runtime.
pub fn check_disks(cluster: &Cluster, names: &[String]) -> Result<DiskReport> {
    let nodes: Vec<_> = names.iter().map(|name| cluster.find_node(name)).collect::<Result<_>>()?;
    let role = nodes.first().map_or(NodeRole::Validator, |node| node.role);
    ensure!(
        role != NodeRole::Gateway && nodes.iter().all(|node| node.role == role),
        "expected only matchers or only validators, but got {names:?}"
    );
    let report = inspect_disks(cluster, &nodes, Duration::MAX)?;
    ensure!(report.required_disks.is_empty(), "{report}");
    Ok(report)
}

/// `nodes` have one role, and none of them counts as an archive. It reads blocks for at most
/// `read_timeout`, and ignores those that become final later. Call it outside an async runtime.
pub fn inspect_disks(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    read_timeout: Duration,
) -> Result<DiskReport> {
    match nodes.first().map(|node| node.role) {
        None => Ok(DiskReport::default()),
        Some(NodeRole::Matcher) => inspect_chain::<LogPayload>(cluster, nodes, read_timeout),
        Some(_) => inspect_chain::<ReceiptBatch>(cluster, nodes, read_timeout),
    }
}

fn inspect_chain<P: ChainPayload>(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    read_timeout: Duration,
) -> Result<DiskReport> {
    let _spinner = create_spinner("Checking the disks");
    let mut remaining_nodes: Vec<_> = cluster.list_nodes(P::ARCHIVE_ROLE).collect();
    remaining_nodes.retain(|it| nodes.iter().all(|node| node.node_key != it.node_key));
    let tip_height = block_on(wait_for_new_block(cluster, P::TIER, &remaining_nodes));
    let answers = query_stored_heights(cluster, P::TIER, nodes)?;
    let bound_heights = |answer: &Option<StoredHeights>| {
        list_possible_heights(answer.as_ref().map(|it| &it.heights), *tip_height.as_ref().ok()?)
    };
    let possible_heights: Vec<_> = answers.iter().map(bound_heights).collect();
    let mut unread: RangeSet<_> = possible_heights.iter().flatten().cloned().flatten().collect();
    remaining_nodes.retain(|node| node.is_archive);
    let read_result = read_heights::<P>(cluster, &remaining_nodes, &mut unread, read_timeout);
    let check_error = tip_height.err().or(read_result.err()).map(|error| format!("{error:#}"));
    let mut report = DiskReport { check_error, ..DiskReport::default() };
    for ((node, answer), heights) in nodes.iter().zip(answers).zip(possible_heights) {
        let unarchived_heights = heights.map(|heights| {
            let runs = heights.intersection(&unread);
            runs.map(|run| (run.start, BlockHeight(run.end.0 - 1))).collect::<Vec<_>>()
        });
        let (name, has_answered) = (node.name.clone(), answer.is_some());
        match unarchived_heights.as_deref() {
            Some([]) => report.dispensable_disks.push(name),
            _ => {
                report.required_disks.push(RequiredDisk { name, has_answered, unarchived_heights })
            }
        }
    }
    Ok(report)
}

/// Returns the height of a new block, once a quorum of the members is among `remaining_nodes` and
/// votes. The chain then needs no other node's vote log, and has no earlier final block above it.
async fn wait_for_new_block(
    cluster: &Cluster,
    tier: Tier,
    remaining_nodes: &[&NodeEntry],
) -> Result<BlockHeight> {
    let mut detector = NewBlockDetector::start();
    let members = (timeout(TIP_TIMEOUT, read_members(cluster, tier)).await)
        .unwrap_or_else(|_| Err(anyhow!("too few validators are current")))
        .context("cannot read the members from the ledger")?;
    let mut voters = remaining_nodes.to_vec();
    voters.retain(|node| members.iter().any(|member| member.node_key == node.node_key));
    let (quorum_size, start_time) = (compute_quorum_size(members.len()), Instant::now());
    loop {
        let statuses = query_statuses(cluster, &voters).await.into_iter().flatten();
        let chains: Vec<_> = (statuses.map(|status| status.order_log.unwrap_or(status.settlement)))
            .filter(|chain| chain.is_voting)
            .collect();
        let new_tip = (chains.iter().max_by_key(|chain| chain.height))
            .filter(|tip| detector.is_new_block(tip.height, tip.timestamp));
        let error = match new_tip {
            _ if chains.len() < quorum_size => anyhow!(
                "the chain may need their vote logs: {} other members vote, and a quorum is \
                 {quorum_size}",
                chains.len()
            ),
            Some(tip) => return Ok(tip.height),
            None => {
                anyhow!("the chain's end is unknown: no block was made after the check started")
            }
        };
        ensure!(voters.len() >= quorum_size && start_time.elapsed() < TIP_TIMEOUT, error);
        sleep(RETRY_INTERVAL).await;
    }
}

async fn read_members(cluster: &Cluster, tier: Tier) -> Result<Vec<Member>> {
    let client = cluster.connect_client().await?;
    let mut ledger = client.get_governance_ledger().await?;
    Ok(match tier {
        Tier::Settlement => client.get_verifier().get_validators().get_members().to_vec(),
        Tier::OrderLog => ledger.epochs.pop().context("it has no epoch")?.matcher_set.members,
    })
}

/// Returns the heights up to `tip_height` that a node with the blocks `listed` may hold, or `None`
/// if they are unknown. Its vote log may hold any block after the listed ones.
fn list_possible_heights(
    listed: Option<&RangeSet<BlockHeight>>,
    tip_height: BlockHeight,
) -> Option<RangeSet<BlockHeight>> {
    let listed_end = listed.and_then(RangeSet::last).map_or(BlockHeight(1), |run| run.end);
    // No chain records where a closed generation of the order log has ended.
    if BookGeneration::from_log_height(listed_end) < BookGeneration::from_log_height(tip_height) {
        return None;
    }
    let runs = listed.into_iter().flat_map(RangeSet::iter).cloned();
    Some(list_heights(runs.chain([listed_end..tip_height.next()]), tip_height.next()))
}

/// Removes from `unread` the blocks that one of `archives` lists as durable, and then supplies. A
/// list alone shows nothing, because an archive finds a lost or damaged block only by reading it.
fn read_heights<P: ChainPayload>(
    cluster: &Cluster,
    archives: &[&NodeEntry],
    unread: &mut RangeSet<BlockHeight>,
    read_timeout: Duration,
) -> Result<()> {
    let (cluster, chain_id) = (Arc::new(cluster.clone()), cluster.genesis.compute_chain_id());
    let (mut start_time, mut progress_time) = (Instant::now(), Instant::now());
    let cache_expiry_time = start_time + MAX_FRAME_AGE;
    while !unread.is_empty() {
        let is_last_round = progress_time.elapsed() >= ARCHIVE_TIMEOUT;
        let answers = query_stored_heights(&cluster, P::TIER, archives)?;
        let previously_unread = unread.clone();
        for (node, answer) in archives.iter().zip(&answers) {
            let Some(StoredHeights { heights, durable_end }) = answer else { continue };
            let durable = list_heights(heights.iter().cloned(), *durable_end);
            let runs: Vec<_> = durable.intersection(unread).collect();
            if runs.is_empty() {
                continue;
            }
            let status = block_on(query_chain_status(node, chain_id, P::TIER));
            let archive = Archive::for_node(&cluster, node, P::TIER, status);
            let Some(archive) = archive.ok().filter(|it| it.is_serving) else { continue };
            if !archive.is_stored_locally(P::TIER, &runs) {
                // Until then, the node may answer with a frame that it cached before the check.
                let delay = cache_expiry_time.saturating_duration_since(Instant::now());
                thread::sleep(delay);
                start_time += delay;
            }
            for mut run in runs {
                // The block at which a read fails stays in `unread`, for another archive.
                let _ = archive.read_blocks::<P>(run.start, &mut |block| {
                    ensure!(block.block.get_header().height == run.start, "a block is missing");
                    unread.remove(run.start..run.start.next());
                    run.start = run.start.next();
                    Ok(!run.is_empty() && start_time.elapsed() < read_timeout)
                });
                ensure!(
                    unread.is_empty() || start_time.elapsed() < read_timeout,
                    "the blocks were not all read within {read_timeout:?}"
                );
            }
        }
        if *unread != previously_unread {
            progress_time = Instant::now();
        } else if is_last_round || answers.iter().all(Option::is_none) {
            break;
        } else {
            thread::sleep(RETRY_INTERVAL);
        }
    }
    Ok(())
}

/// Returns the heights of `runs` below `end_height`.
fn list_heights(
    runs: impl IntoIterator<Item = Range<BlockHeight>>,
    end_height: BlockHeight,
) -> RangeSet<BlockHeight> {
    let runs = runs.into_iter().map(|run| run.start..run.end.min(end_height));
    runs.filter(|run| !run.is_empty()).collect()
}

/// Returns each node's heights in order, or `None` if it lists none in time.
fn query_stored_heights(
    cluster: &Cluster,
    tier: Tier,
    nodes: &[&NodeEntry],
) -> Result<Vec<Option<StoredHeights>>> {
    let chain_id = cluster.genesis.compute_chain_id();
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_endpoint()).collect();
    let queries = stream::iter(endpoints).map(|endpoint| async move {
        let connection = NodeConnection::open(endpoint, chain_id);
        let query = connection.query(Query::GetStoredHeights { tier });
        match connection.run_with_timeout(QUERY_TIMEOUT, query).await {
            Ok(Response::StoredHeights { runs, durable_end }) => {
                let runs = runs.into_iter().map(|(start, end)| start..end);
                Some(StoredHeights {
                    heights: list_heights(runs, BlockHeight(u64::MAX)),
                    durable_end,
                })
            }
            _ => None,
        }
    });
    block_on(async { Ok(queries.buffered(MAX_CONCURRENT_QUERIES).collect().await) })
}

impl fmt::Display for DiskReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for RequiredDisk { name, has_answered, unarchived_heights } in &self.required_disks {
            write!(formatter, "Keep the disk of {name}: ")?;
            if !has_answered {
                write!(formatter, "it has not listed its blocks, and ")?;
            }
            let Some(runs) = unarchived_heights else {
                writeln!(formatter, "the heights that it may hold are unknown")?;
                continue;
            };
            let runs: Vec<_> =
                runs.iter().map(|(first, last)| format!("{first} to {last}")).collect();
            writeln!(
                formatter,
                "no other running archive has supplied heights {}",
                runs.join(", ")
            )?;
        }
        if let Some(error) = &self.check_error {
            writeln!(formatter, "The check is incomplete: {error}")?;
        }
        if !self.required_disks.is_empty() {
            writeln!(
                formatter,
                "Run those nodes and the archives until `admin check-disks` succeeds"
            )?;
        }
        if !self.dispensable_disks.is_empty() {
            let names = self.dispensable_disks.join(", ");
            writeln!(formatter, "Other archives hold every block of {names}")?;
        }
        Ok(())
    }
}
