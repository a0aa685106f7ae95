//! Finds a height that each chain has reached, without taking an archive's word for it.

use std::{cmp::Reverse, collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bexley_client::{NodeConnection, get_wall_time};
use bexley_cluster::{Cluster, NodeEntry, query_statuses};
use bexley_crypto::ValidatorHistory;
use bexley_node::NodeRole;
use bexley_terminal::block_on;
use bexley_types::{
    BlockHeader, BlockHeight, Epoch, LogPayload, Member, NodeKey, ReceiptBatch, Timestamp,
    client_protocol::{Query, Response},
    compute_fault_limit, compute_quorum_size,
};
use futures_util::{StreamExt, stream};
use rayon::prelude::*;
use tokio::time::timeout;

use super::{
    ChainPayload, ChainReader, VerifiedChain, find_last_stored_block, sources::locate_archives,
    vote_logs::VoteLogs,
};
use crate::crypto::create_crypto;

const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROOFS: usize = 8;

/// Which end of a chain a command accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// One that was current when the command started.
    Current,
    /// The highest that a reachable node has, even if that node is cut off.
    MayBeStale,
}

/// What the nodes and their disks show of the settlement chain's end.
pub(super) struct SettlementEnd {
    /// The chain has reached this height.
    pub height: BlockHeight,
    /// Of the highest block that a running node proves final.
    pub proven_header: Option<BlockHeader>,
    /// Of `Witnesses::check_end`, for the newest validators.
    pub quorum_result: Result<()>,
}

/// The nodes whose heights count toward a chain's end.
pub struct Witnesses {
    node_keys: HashSet<NodeKey>,
    vote_logs: VoteLogs,
}

impl Witnesses {
    fn new(cluster: &Cluster, node_keys: HashSet<NodeKey>, unready_nodes: &[&NodeEntry]) -> Self {
        Self { node_keys, vote_logs: VoteLogs::read(cluster, unready_nodes) }
    }

    /// The other `members` cannot finalize a block without one of a quorum, so a quorum's
    /// `end_height` is current even if the chain has halted.
    pub fn check_end(&self, members: &[Member], end_height: BlockHeight) -> Result<()> {
        self.vote_logs.check_end(members, end_height)?;
        let witness_count =
            members.iter().filter(|it| self.node_keys.contains(&it.node_key)).count();
        let (member_count, quorum_size) = (members.len(), compute_quorum_size(members.len()));
        ensure!(
            witness_count >= quorum_size,
            "only {witness_count} of {member_count} members show their height, and a quorum is \
             {quorum_size}"
        );
        Ok(())
    }
}

/// Recognizes a block that was made after a command started.
pub(crate) struct NewBlockDetector {
    start_time: Timestamp,
    first_height: Option<BlockHeight>,
}

impl NewBlockDetector {
    pub fn start() -> Self {
        Self { start_time: get_wall_time(), first_height: None }
    }

    /// The block must also be above the first one that was passed, because a clock that is behind
    /// makes an old block look new.
    pub fn is_new_block(&mut self, height: BlockHeight, timestamp: Timestamp) -> bool {
        height > *self.first_height.get_or_insert(height) && timestamp >= self.start_time
    }
}

/// Returns the validators of genesis, with the verified handovers of the anchor file. Call it before
/// listing the archives, because another process can advance the file beyond their heights.
pub fn load_anchored_validators(cluster: &Cluster) -> Result<ValidatorHistory> {
    let mut validators = ValidatorHistory::new(create_crypto(), &cluster.genesis)?;
    validators.append_trusted(&cluster.open_anchor().create_verifier()?.get_handovers(), None);
    Ok(validators)
}

/// Returns the highest settlement height that a node proves final, that the disk of a stopped or
/// syncing validator holds, or that the anchor implies. It is `None` if neither a node nor a disk
/// shows a block.
pub(super) fn find_settlement_end(
    cluster: &Cluster,
    freshness: Freshness,
) -> Result<Option<SettlementEnd>> {
    let validators = load_anchored_validators(cluster)?;
    let nodes = [NodeRole::Validator, NodeRole::Matcher].map(|role| cluster.list_nodes(role));
    let nodes: Vec<_> = nodes.into_iter().flatten().collect();
    let statuses = block_on(async { Ok(query_statuses(cluster, &nodes).await) })?;
    let (mut claims, mut unready_nodes) = (Vec::new(), Vec::new());
    for (node, status) in nodes.into_iter().zip(statuses) {
        match status.filter(|status| status.is_ready) {
            Some(status) => claims.push((node, status.settlement.height)),
            None if node.role == NodeRole::Validator => unready_nodes.push(node),
            None => {}
        }
    }
    claims.sort_by_key(|(_, height)| Reverse(*height));
    let mut witness_keys: HashSet<_> = claims.iter().map(|(node, _)| node.node_key).collect();
    let proven = block_on(async {
        let mut proofs = stream::iter(claims)
            .map(async |(node, height)| {
                (node, timeout(PROOF_TIMEOUT, prove_height(node, height, &validators)).await)
            })
            .buffered(MAX_CONCURRENT_PROOFS);
        while let Some((node, result)) = proofs.next().await {
            if let Ok(Ok(proven)) = result {
                return Ok(Some(proven));
            }
            // Its higher claim may be true.
            witness_keys.remove(&node.node_key);
        }
        Ok(None)
    })?;
    let stored_headers: Vec<_> = (unready_nodes.par_iter())
        .filter_map(|node| {
            let block = find_last_stored_block::<ReceiptBatch>(cluster, node)?.block;
            Some((node.node_key, block.get_header().clone()))
        })
        .collect();
    witness_keys.extend(stored_headers.iter().map(|(node_key, _)| *node_key));
    let (proven_header, mut validators) =
        proven.map_or((None, validators), |it| (Some(it.0), it.1));
    let headers = stored_headers.iter().map(|(_, header)| header).chain(&proven_header);
    let Some(header) = headers.max_by_key(|header| header.height) else { return Ok(None) };
    let mut handover_result = Ok(());
    if freshness == Freshness::Current && header.epoch > validators.get_newest().get_epoch() {
        handover_result =
            read_stored_validators(cluster, &validators, header).map(|it| validators = it);
    }
    // A handover is a transaction in the first block of the next epoch.
    let last_handover = validators.get_handovers(Epoch(0)).last();
    let last_end = last_handover.and_then(|handover| handover.proof.header.get_epoch_end());
    let anchored_height = last_end.map(|end| end.last_height.next()).unwrap_or_default();
    let height = header.height.max(anchored_height);
    let committee = validators.get_newest();
    let epoch = committee.get_epoch();
    // Retired validators show nothing about their successors' blocks.
    let quorum_result = if let Err(error) = handover_result {
        Err(anyhow!("the validators after epoch {epoch} are unknown: {error:#}"))
    } else if header.epoch > epoch || (header.epoch == epoch && header.ends_epoch()) {
        Err(anyhow!("the validators after epoch {epoch} are unknown"))
    } else {
        Witnesses::new(cluster, witness_keys, &unready_nodes)
            .check_end(committee.get_members(), height)
    };
    Ok(Some(SettlementEnd { height, proven_header, quorum_result }))
}

/// Returns the validators up to the epoch of `header`, from the handovers in the stored chain, which
/// must agree with those of `known`. Each handover has its own certificate.
fn read_stored_validators(
    cluster: &Cluster,
    known: &ValidatorHistory,
    header: &BlockHeader,
) -> Result<ValidatorHistory> {
    let (archives, _) = locate_archives::<ReceiptBatch>(&Arc::new(cluster.clone()), true)?;
    let blocks = ChainReader::open_range(&archives, BlockHeight(0), header.height)
        .with_progress("Reading the handovers");
    let mut chain = VerifiedChain::new(&cluster.genesis, known.get_handovers(Epoch(0)), blocks)?;
    while chain.get_validators().get_newest().get_epoch() < header.epoch {
        chain.read_block()?.context("the stored chain lacks a handover")?;
    }
    Ok(chain.get_validators().clone())
}

/// Returns the header of the final block `height`, and the validators up to its epoch, if `node`
/// supplies them.
async fn prove_height(
    node: &NodeEntry,
    height: BlockHeight,
    validators: &ValidatorHistory,
) -> Result<(BlockHeader, ValidatorHistory)> {
    let mut validators = validators.clone();
    let chain_id = *validators.get_newest().get_chain_id();
    let connection = NodeConnection::open(node.get_endpoint(), chain_id);
    let mut responses = connection.subscribe(ReceiptBatch::create_subscription(height)).await?;
    let block = ReceiptBatch::extract_block(responses.recv().await?).context("it is no block")?;
    let header = block.block.get_header();
    ensure!(header.height == height, "the block has height {}, not {height}", header.height);
    while validators.get_newest().get_epoch() < header.epoch {
        let first_epoch = validators.get_newest().get_epoch();
        match connection.query(Query::GetHandovers { first_epoch }).await? {
            Response::Handovers(page) if !page.is_empty() => {
                page.into_iter().try_for_each(|handover| validators.verify_handover(handover))?
            }
            _ => bail!("the node lacks the handover of epoch {first_epoch}"),
        }
    }
    validators.verify_finality(header, &block.proof)?;
    Ok((header.clone(), validators))
}

/// Returns the highest order log height that a matcher reports, and the highest that more than f of
/// the answering matchers report, or that the disk of a stopped or syncing matcher holds.
pub(super) fn query_log_heights(
    cluster: &Cluster,
) -> Result<(BlockHeight, BlockHeight, Witnesses)> {
    let matchers: Vec<_> = cluster.list_nodes(NodeRole::Matcher).collect();
    let statuses = block_on(async { Ok(query_statuses(cluster, &matchers).await) })?;
    let (mut witness_keys, mut stored_height) = (HashSet::new(), BlockHeight(0));
    let mut unready_nodes = Vec::new();
    for (node, status) in matchers.into_iter().zip(&statuses) {
        if !status.as_ref().is_some_and(|status| status.is_ready) {
            unready_nodes.push(node);
            let Some(last) = find_last_stored_block::<LogPayload>(cluster, node) else { continue };
            stored_height = stored_height.max(last.block.get_header().height);
        }
        witness_keys.insert(node.node_key);
    }
    let mut heights: Vec<_> =
        statuses.into_iter().filter_map(|status| Some(status?.order_log?.height)).collect();
    heights.sort_by_key(|height| Reverse(*height));
    let get_height = |index: usize| heights.get(index).copied().unwrap_or_default();
    let reported_height = get_height(compute_fault_limit(heights.len()));
    let witnesses = Witnesses::new(cluster, witness_keys, &unready_nodes);
    Ok((get_height(0), reported_height.max(stored_height), witnesses))
}
