//! Headers with their finality proofs, for clients that do not speak the nodes' protocol.

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use bexley_api::{ApiResult, Encoded, Uint64};
use bexley_types::{
    Block, BlockHeader, BlockHeight, Digest, FinalHeader, FinalityProof, MatcherSet, Tier,
    client_protocol::{Query, Response},
};
use borsh::BorshSerialize;
use serde::Serialize;

use super::{JsonResult, guard::ExtraWeight};
use crate::state::{SharedState, query_follower};

const MAX_HEADER_COUNT: u64 = 256;
/// A page of blocks ends with the block that reaches this.
const MAX_TRANSACTION_COUNT: usize = 4_096;
const TRANSACTIONS_PER_WEIGHT: usize = 16;
/// A page ends early rather than exceed a client's timeout.
const MAX_READ_DURATION: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(Serialize, BorshSerialize)]
struct TimeProof {
    settlement: FinalHeader,
    matcher_set_digests: Vec<Digest>,
    matcher_set: MatcherSet,
    order_log: Option<FinalHeader>,
}

#[derive(Serialize, BorshSerialize)]
struct HeaderRange {
    headers: Vec<BlockHeader>,
    proof: FinalityProof,
}

#[derive(Serialize, BorshSerialize)]
struct BlockRange {
    #[serde(skip)]
    blocks: Vec<Block>,
    proof: FinalityProof,
}

type RangeResult = ApiResult<(Extension<ExtraWeight>, Json<Encoded>)>;

async fn read_final_header(state: &SharedState, tier: Tier) -> ApiResult<FinalHeader> {
    Ok(query_follower!(state, Query::GetFinalHeader { tier }, Response::FinalHeader(tip) => *tip))
}

/// The newest header of each chain: `(FinalHeader, Vec<Digest>, MatcherSet, Option<FinalHeader>)`.
/// The digests are those of `matcher_sets_digest`, and the set is the last of them
#[utoipa::path(
    get, path = "/v1/time/proof", tag = "proofs", responses((status = OK, body = Encoded))
)]
pub async fn get_time_proof(State(state): State<SharedState>) -> JsonResult<Encoded> {
    let ledger = state.get_ledger().await?;
    let matcher_set_digests =
        ledger.epochs.iter().map(|it| it.matcher_set.compute_digest()).collect();
    let matcher_set = ledger.epochs.last().expect("genesis starts an epoch").matcher_set.clone();
    let settlement = read_final_header(&state, Tier::Settlement).await?;
    let order_log = read_final_header(&state, Tier::OrderLog).await.ok();
    Ok(Json(Encoded::from_proof(&TimeProof {
        settlement,
        matcher_set_digests,
        matcher_set,
        order_log,
    })))
}

/// Up to 256 consecutive settlement headers from `height` on, and the proof of the last:
/// `(Vec<BlockHeader>, FinalityProof)`
#[utoipa::path(
    get, path = "/v1/headers/{height}/proof", tag = "proofs", params(("height" = Uint64, Path)),
    responses((status = OK, body = Encoded))
)]
pub async fn get_header_range(
    State(state): State<SharedState>,
    Path(Uint64(height)): Path<Uint64>,
) -> RangeResult {
    let mut headers = Vec::new();
    let add_block = |block: &Block| {
        headers.push(block.get_header().clone());
        true
    };
    let proof = read_block_range(&state, height, add_block).await?;
    let weight = Extension(ExtraWeight(headers.len() as u32));
    Ok((weight, Json(Encoded::from_proof(&HeaderRange { headers, proof }))))
}

/// Up to 256 consecutive settlement blocks from `height` on, without their receipts, and the proof of
/// the last: `(Vec<Block>, FinalityProof)`. They can prove that a transaction has not executed.
/// `json` omits the blocks
#[utoipa::path(
    get, path = "/v1/blocks/{height}/proof", tag = "proofs", params(("height" = Uint64, Path)),
    responses((status = OK, body = Encoded))
)]
pub async fn get_block_range(
    State(state): State<SharedState>,
    Path(Uint64(height)): Path<Uint64>,
) -> RangeResult {
    let (mut blocks, mut transaction_count) = (Vec::new(), 0);
    let add_block = |block: &Block| {
        blocks.push(block.clone());
        transaction_count += block.get_transactions().len();
        transaction_count < MAX_TRANSACTION_COUNT
    };
    let proof = read_block_range(&state, height, add_block).await?;
    let weight = ExtraWeight((blocks.len() + transaction_count / TRANSACTIONS_PER_WEIGHT) as u32);
    Ok((Extension(weight), Json(Encoded::from_proof(&BlockRange { blocks, proof }))))
}

/// `add_block` returns whether the page can take another block. Returns the proof of the last one.
async fn read_block_range(
    state: &SharedState,
    height: u64,
    mut add_block: impl FnMut(&Block) -> bool,
) -> ApiResult<FinalityProof> {
    let is_staged = || (1..=state.index.get_staged_height().0).contains(&height);
    if state.find_indexed_item(|| async { Ok(is_staged().then_some(())) }).await?.is_none() {
        return Err(state.describe_missing(format!("block {height}")));
    }
    let (newest_height, started_at) =
        (state.index.get_height().0.max(height), std::time::Instant::now());
    let last_height = newest_height.min(height + MAX_HEADER_COUNT - 1);
    let (mut block_height, mut archived_blocks) = (height, None);
    loop {
        let finalized =
            state.read_next_block(BlockHeight(block_height), &mut archived_blocks).await?;
        if !add_block(&finalized.block)
            || block_height == last_height
            || started_at.elapsed() > MAX_READ_DURATION
        {
            return Ok(finalized.proof.clone());
        }
        block_height += 1;
    }
}
