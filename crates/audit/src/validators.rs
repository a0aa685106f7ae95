//! Compares the validators with the audited chain.
//!
//! A running validator cannot be queried at a past height. Each is therefore asked for its state
//! at or above one common height, and compared at the height that it reports. A state digest
//! hashes its parent's, so equality there implies equality at the common height.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use bexley_client::NodeConnection;
use bexley_cluster::{Cluster, NodeEntry};
use bexley_node::NodeRole;
use bexley_terminal::{block_on, progress::create_spinner};
use bexley_types::{
    BlockHeight, ChainId, Digest, ReceiptBatch,
    client_protocol::{Query, Response},
};
use futures_util::{StreamExt, stream};
use rayon::prelude::*;
use tokio::time::{Instant, sleep, timeout_at};

use super::{AuditReport, Check, Violation};
use crate::history::find_last_stored_block;

const MAX_CONCURRENT_QUERIES: usize = 256;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ValidatorState {
    pub name: String,
    pub height: BlockHeight,
    pub state_digest: Digest,
}

/// Returns the states of the validators that answer. If none does, it reads their disks.
pub fn collect_validator_states(cluster: &Cluster) -> Result<Vec<ValidatorState>> {
    let _spinner = create_spinner("Querying the validators");
    let chain_id = cluster.genesis.compute_chain_id();
    let nodes: Vec<_> = cluster.list_nodes(NodeRole::Validator).collect();
    let states = block_on(async {
        let mut states = query_states(&nodes, chain_id, BlockHeight(0)).await;
        states.sort_by_key(|state| state.height);
        // The median, because one faulty validator could report any height.
        let Some(common_height) = states.get(states.len() / 2).map(|state| state.height) else {
            return Ok(states);
        };
        let is_behind = |state: &ValidatorState| state.height < common_height;
        let names: Vec<_> =
            states.iter().filter(|state| is_behind(state)).map(|state| &state.name).collect();
        let behind_nodes: Vec<_> =
            nodes.iter().copied().filter(|node| names.contains(&&node.name)).collect();
        for newer in query_states(&behind_nodes, chain_id, common_height).await {
            states.retain(|state| state.name != newer.name);
            states.push(newer);
        }
        Ok(states)
    })?;
    if !states.is_empty() {
        return Ok(states);
    }
    Ok(nodes.par_iter().filter_map(|node| read_stored_state(cluster, node)).collect())
}

async fn query_states(
    nodes: &[&NodeEntry],
    chain_id: ChainId,
    min_height: BlockHeight,
) -> Vec<ValidatorState> {
    let queries = stream::iter(nodes).map(|node| query_state(node, chain_id, min_height));
    let results: Vec<_> = queries.buffer_unordered(MAX_CONCURRENT_QUERIES).collect().await;
    results.into_iter().flatten().collect()
}

/// Retries while the validator is syncing or below `min_height`.
async fn query_state(
    node: &NodeEntry,
    chain_id: ChainId,
    min_height: BlockHeight,
) -> Result<ValidatorState> {
    let connection = NodeConnection::open(node.get_endpoint(), chain_id);
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    while Instant::now() < deadline && !connection.is_closed() {
        let result =
            timeout_at(deadline, connection.query(Query::GetLedger { min_height })).await?;
        if let Ok(Response::Ledger(view)) = result {
            let name = node.name.clone();
            return Ok(ValidatorState {
                name,
                height: view.height,
                state_digest: view.state_digest,
            });
        }
        sleep(Duration::from_millis(100)).await;
    }
    bail!("{} did not reach height {min_height}", node.name)
}

fn read_stored_state(cluster: &Cluster, node: &NodeEntry) -> Option<ValidatorState> {
    let block = find_last_stored_block::<ReceiptBatch>(cluster, node)?.block;
    let header = block.get_header();
    let state_digest = header.as_settlement()?.state_digest;
    Some(ValidatorState { name: node.name.clone(), height: header.height, state_digest })
}

/// A validator outside the audited heights is not counted.
pub fn compare_validators(
    states: &[ValidatorState],
    state_digests: &BTreeMap<BlockHeight, Digest>,
    report: &mut AuditReport,
) {
    for ValidatorState { name, height, state_digest } in states {
        let Some(expected) = state_digests.get(height) else { continue };
        report.validator_count += 1;
        if state_digest != expected {
            let message = format!("{name} has state_digest {state_digest}, not {expected}");
            report.add_violations([
                Violation::new(Check::ValidatorState, message).with_height(*height)
            ]);
        }
    }
}
