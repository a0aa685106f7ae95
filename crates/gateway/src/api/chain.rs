//! Status, rules, genesis, committees and blocks.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{Block, BlockPage, Encoded, MatcherEpoch, Member, ReceiptId, Status, Uint64};
use bexley_types::{BlockHeight, Epoch, GENESIS_FORMAT_VERSION};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{ListParameters, check_limit, select_range},
};
use crate::{
    backend::read_validators, index::PageRange, state::SharedState, state::query_follower,
};

/// The chain ID, the server's time, heights and recent throughput
#[utoipa::path(get, path = "/v1/status", tag = "chain", responses((status = OK, body = Status)))]
pub async fn get_status(State(state): State<SharedState>) -> Json<Status> {
    let (status, staleness) = (state.backend.get_status(), state.backend.get_staleness());
    let (settlement_time, ledger_clock) = state.index.get_block_clocks();
    let now = state.backend.get_current_time();
    let (fills_per_s, [p50_ms, p99_ms]) =
        state.feeds.throughput.lock().summarize_window([50, 99], now);
    Json(Status {
        chain_id: state.chain_id.to_string(),
        protocol_version: GENESIS_FORMAT_VERSION,
        server_time_us: Uint64(now.0),
        is_ready: state.is_ready(),
        is_log_stale: staleness.is_log_stale,
        is_settlement_stale: staleness.is_settlement_stale,
        log_time_us: Uint64(status.log_position.map_or(0, |position| position.log_time.0)),
        settlement_time_us: Uint64(settlement_time.0),
        ledger_clock_us: ledger_clock.into(),
        candles_closed_before_us: Uint64(state.index.get_closed_time().0),
        matcher_epoch: Uint64(status.matcher_epoch.0),
        book_generation: status.book_generation.0,
        height: Uint64(status.settlement.height.0),
        indexed_height: Uint64(state.index.get_height().0),
        first_fill_height: Uint64(state.index.get_first_fill_height().0),
        log_height: Uint64(status.log_position.map_or(0, |position| position.log_height.0)),
        log_settlement_height: Uint64(
            status.log_position.map_or(0, |position| position.settlement_height.0),
        ),
        fill_count: Uint64(state.index.get_fill_count()),
        unresolved_receipt_count: Uint64(status.unresolved_receipt_count),
        fills_per_s,
        match_to_final_p50_ms: p50_ms,
        match_to_final_p99_ms: p99_ms,
    })
}

/// The genesis header. Check its hash against a chain ID from a source that you trust
#[utoipa::path(get, path = "/v1/genesis", tag = "chain", responses((status = OK, body = Encoded)))]
pub async fn get_genesis(State(state): State<SharedState>) -> Json<Encoded> {
    Json(Encoded::new(&*state.backend.get_genesis()))
}

/// The current validators, in member order
#[utoipa::path(
    get, path = "/v1/validators", tag = "chain", params(ListParameters),
    responses((status = OK, body = Vec<Member>))
)]
pub async fn list_validators(
    State(state): State<SharedState>,
    Query(list): Query<ListParameters>,
) -> JsonResult<Vec<Member>> {
    state.check_settlement_current()?;
    let validators = read_validators(&*state.backend).await?;
    Ok(Json(list.select_page(&validators)?.map(Member::from).collect()))
}

/// The next changes of the validator set, each with its proof, from the one that ends `epoch`. The
/// list is empty for the current epoch
#[utoipa::path(
    get, path = "/v1/validators/handovers/{epoch}", tag = "chain", params(("epoch" = Uint64, Path)),
    responses((status = OK, body = Vec<Encoded>))
)]
pub async fn list_validator_handovers(
    State(state): State<SharedState>,
    Path(Uint64(epoch)): Path<Uint64>,
) -> JsonResult<Vec<Encoded>> {
    use bexley_types::client_protocol::{Query, Response};
    let query = Query::GetHandovers { first_epoch: Epoch(epoch) };
    let page = query_follower!(state, query, Response::Handovers(page) => page);
    if page.is_empty() {
        state.check_settlement_current()?;
    }
    Ok(Json(page.iter().map(Encoded::from_proof).collect()))
}

/// Every matcher epoch that has been active, then the scheduled one
#[utoipa::path(
    get, path = "/v1/epochs", tag = "chain", params(ListParameters),
    responses((status = OK, body = Vec<MatcherEpoch>))
)]
pub async fn list_epochs(
    State(state): State<SharedState>,
    Query(list): Query<ListParameters>,
) -> JsonResult<Vec<MatcherEpoch>> {
    state.check_ledger_current()?;
    let ledger = state.get_ledger().await?;
    let scheduled = ledger.scheduled_set.iter().map(MatcherEpoch::from);
    let epochs = ledger.epochs.iter().map(MatcherEpoch::from).chain(scheduled);
    Ok(Json(list.select_page(epochs)?.collect()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BlockParameters {
    /// Returns the oldest blocks above this height.
    after: Option<Uint64>,
    /// Returns the newest blocks below this height.
    before: Option<Uint64>,
    /// 1 to 1000; the default is 100.
    limit: Option<u32>,
}

/// A page of settlement blocks; the newest without a cursor
#[utoipa::path(
    get, path = "/v1/blocks", tag = "chain", params(BlockParameters),
    responses((status = OK, body = BlockPage))
)]
pub async fn list_blocks(
    State(state): State<SharedState>,
    Query(BlockParameters { after, before, limit }): Query<BlockParameters>,
) -> JsonResult<BlockPage> {
    let to_height = |height: Uint64| BlockHeight(height.0);
    let range = select_range(after.map(to_height), before.map(to_height))?;
    let limit = check_limit(limit)?;
    if let PageRange::Before(Some(cursor)) = range {
        state.wait_for_cursor(cursor.0, |index| Ok(index.get_staged_height().0)).await?;
    }
    let page = state.read_index(move |index| index.list_blocks(range, limit)).await?;
    let is_complete = match range {
        PageRange::After(_) => page.next_cursor.is_some(),
        PageRange::Before(cursor) => cursor.is_some(),
    };
    if !is_complete {
        state.check_ledger_current()?;
    }
    Ok(Json(BlockPage {
        blocks: page.items.iter().map(Into::into).collect(),
        next_cursor: page.next_cursor.map(|height| Uint64(height.0)),
    }))
}

/// One settlement block with its certificates, receipt IDs and transactions
#[utoipa::path(
    get, path = "/v1/blocks/{height}", tag = "chain", params(("height" = Uint64, Path)),
    responses((status = OK, body = Block))
)]
pub async fn get_block(
    State(state): State<SharedState>,
    Path(Uint64(height)): Path<Uint64>,
) -> JsonResult<Block> {
    let find_block = || state.read_index(move |index| index.find_block(BlockHeight(height)));
    let record = state.find_indexed_item(find_block).await?;
    let record = record.ok_or_else(|| state.describe_missing(format!("block {height}")))?;
    let finalized = state.read_block(record.height).await?;
    let header = finalized.block.get_header();
    let content = header.as_settlement().expect("a settlement block has settlement content");
    let receipts = finalized.iter_receipts().map(|(_, receipt, _)| ReceiptId {
        market: receipt.market.0,
        sequence: Uint64(receipt.sequence),
    });
    Ok(Json(Block {
        summary: (&record).into(),
        parent_digest: header.parent_digest.to_string(),
        state_digest: content.state_digest.to_string(),
        batch_runs: content.batch_runs.iter().map(Into::into).collect(),
        receipts: receipts.collect(),
        transactions: finalized.block.get_transactions().iter().map(Into::into).collect(),
    }))
}
