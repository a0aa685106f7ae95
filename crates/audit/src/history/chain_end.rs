//! Finds a height that each chain has reached, without taking an archive's word for it.

use std::{cmp::Reverse, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::NodeConnection;
use bexley_cluster::{Cluster, NodeEntry, query_statuses};
use bexley_crypto::ValidatorHistory;
use bexley_node::NodeRole;
use bexley_terminal::block_on;
use bexley_types::{
    BlockHeight, Epoch, LogPayload, ReceiptBatch,
    client_protocol::{Query, Response},
    compute_fault_limit,
};
use futures_util::{StreamExt, stream};
use rayon::prelude::*;
use tokio::time::timeout;

use super::{ChainPayload, find_last_stored_block};
use crate::crypto::create_crypto;

const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROOFS: usize = 8;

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
pub fn find_settlement_height(cluster: &Cluster) -> Result<Option<BlockHeight>> {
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
    let proven_height = block_on(async {
        let mut proofs = stream::iter(claims)
            .map(|(node, height)| timeout(PROOF_TIMEOUT, prove_height(node, height, &validators)))
            .buffered(MAX_CONCURRENT_PROOFS);
        while let Some(result) = proofs.next().await {
            if let Ok(Ok(height)) = result {
                return Ok(Some(height));
            }
        }
        Ok(None)
    })?;
    let stored_height = (unready_nodes.par_iter())
        .filter_map(|node| find_last_stored_block::<ReceiptBatch>(cluster, node))
        .map(|block| block.block.get_header().height)
        .max();
    // A handover is a transaction in the first block of the next epoch.
    let last_handover = validators.get_handovers(Epoch(0)).last();
    let last_end = last_handover.and_then(|handover| handover.proof.header.get_epoch_end());
    let anchored_height = last_end.map(|end| end.last_height.next()).unwrap_or_default();
    Ok(proven_height.max(stored_height).map(|height| height.max(anchored_height)))
}

/// Returns `height` if `node` supplies the final block of that height.
async fn prove_height(
    node: &NodeEntry,
    height: BlockHeight,
    validators: &ValidatorHistory,
) -> Result<BlockHeight> {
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
    Ok(height)
}

/// Returns the highest order log height that a matcher reports, and the highest that more than f of
/// the answering matchers report, or that the disk of a stopped or syncing matcher holds.
pub fn query_log_heights(cluster: &Cluster) -> Result<(BlockHeight, BlockHeight)> {
    let matchers: Vec<_> = cluster.list_nodes(NodeRole::Matcher).collect();
    let statuses = block_on(async { Ok(query_statuses(cluster, &matchers).await) })?;
    let stored_height = (matchers.par_iter().zip(&statuses))
        .filter(|(_, status)| !status.as_ref().is_some_and(|status| status.is_ready))
        .filter_map(|(node, _)| find_last_stored_block::<LogPayload>(cluster, node))
        .map(|block| block.block.get_header().height)
        .max();
    let mut heights: Vec<_> =
        statuses.into_iter().filter_map(|status| Some(status?.order_log?.height)).collect();
    heights.sort_by_key(|height| Reverse(*height));
    let get_height = |index: usize| heights.get(index).copied().unwrap_or_default();
    let reported_height = get_height(compute_fault_limit(heights.len()));
    Ok((get_height(0), reported_height.max(stored_height.unwrap_or_default())))
}
