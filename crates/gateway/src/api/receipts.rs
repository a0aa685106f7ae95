//! Receipts and fill proofs, cut from the settlement block that holds them.

use axum::{
    Json,
    extract::{Path, State},
};
use bexley_api::{
    ApiError, ApiResult, Encoded, ErrorCode, FillId, FillStatus, LockedMove, Receipt, Uint64,
    Unlock,
};
use bexley_types::{
    self as types, BatchExtract, BatchRun, BlockExtract, FillProof, MarketId, PROOF_FORMAT_VERSION,
    Payload, ProvenReceipt, ReceiptBody, ReceiptOutcome, SettlementBlock,
    client_protocol::{Query, Response},
};

use super::{JsonResult, fills::find_final_fill};
use crate::{
    index::{BlockEntries, FillState, Index, has_consumed_id},
    state::{SharedState, query_follower, wait_for_height},
};

/// A receipt's location in its block.
struct ReceiptEntry<'a> {
    batch_index: usize,
    receipt_index: u32,
    bytes: &'a [u8],
    outcome: ReceiptOutcome,
    run: &'a BatchRun,
    /// The index of the run's last batch, which its certificate signs.
    certified_index: usize,
}

fn find_receipt(
    block: &SettlementBlock,
    market: MarketId,
    sequence: u64,
) -> ApiResult<ReceiptEntry<'_>> {
    let content = block.block.get_header().as_settlement().expect("it is a settlement block");
    let mut end_index = 0;
    for run in &content.batch_runs {
        let first_index = end_index;
        end_index += run.batch_count as usize;
        for batch_index in first_index..end_index {
            for (bytes, receipt_index) in block.payloads[batch_index].get_body().iter().zip(0..) {
                let outcome = content.get_receipt_outcome(batch_index as u32, receipt_index);
                let id = types::Receipt::decode_id(bytes);
                if id == Some((market, sequence)) && has_consumed_id(outcome) {
                    let certified_index = end_index - 1;
                    return Ok(ReceiptEntry {
                        batch_index,
                        receipt_index,
                        bytes,
                        outcome,
                        run,
                        certified_index,
                    });
                }
            }
        }
    }
    Err(describe_missing_receipt(market, sequence))
}

fn describe_missing_receipt(market: MarketId, sequence: u64) -> ApiError {
    ApiError::for_missing(format!("final receipt {sequence} of market {market}"))
}

async fn describe_receipt(
    state: &SharedState,
    block: &SettlementBlock,
    market: MarketId,
    sequence: u64,
) -> ApiResult<Receipt> {
    let entry = find_receipt(block, market, sequence)?;
    let batch = &block.payloads[entry.batch_index];
    let (status, rejection_reason) = FillStatus::describe_outcome(entry.outcome);
    let mut records = BlockEntries::new(block).fills;
    records.retain(|record| (record.id.market, record.receipt_sequence) == (market, sequence));
    let markets = state.list_fill_markets(&[&records]).await;
    let (unlock, locked_move) = match types::Receipt::decode(entry.bytes)
        .map(|receipt| receipt.body)
    {
        Ok(ReceiptBody::Unlock { account, asset, atoms }) => {
            (Some(Unlock { account: account.0, asset: asset.0, amount: Uint64(atoms) }), None)
        }
        Ok(ReceiptBody::Move { account, recipient, asset, atoms }) => {
            let (account, recipient) = (account.0, recipient.0);
            (None, Some(LockedMove { account, recipient, asset: asset.0, amount: Uint64(atoms) }))
        }
        _ => (None, None),
    };
    Ok(Receipt {
        market: market.0,
        sequence: Uint64(sequence),
        book_generation: batch.get_header().book_generation.0,
        epoch: Uint64(entry.run.epoch.0),
        status,
        rejection_reason,
        height: Uint64(block.block.get_header().height.0),
        batch_sequence: Uint64(batch.get_header().batch_sequence),
        batch_digest: batch.get_digest().to_string(),
        deadline_ledger_us: batch.get_header().deadline.into(),
        deadline_us: Uint64(batch.get_header().deadline.0),
        certified_batch_digest: block.payloads[entry.certified_index].get_digest().to_string(),
        certificate: (&entry.run.certificate).into(),
        fills: records.iter().map(|record| record.describe_fill(&markets)).collect(),
        unlock,
        locked_move,
    })
}

/// Fails unless the ledger has the receipt, and waits until the index has staged its block. The
/// index alone cannot tell a pruned receipt from a future one.
async fn wait_for_final_receipt(
    state: &SharedState,
    market: MarketId,
    sequence: u64,
) -> ApiResult<()> {
    // The check precedes the height, which may be old until the follower is current.
    let freshness = state.check_settlement_current();
    let min_height = state.backend.get_status().settlement.height;
    let query = Query::GetNextReceiptSequence { market, min_height };
    let (height, next_sequence) = query_follower!(state, query, Response::NextReceiptSequence { height, sequence } => (height, sequence));
    if sequence >= next_sequence {
        return freshness.and(Err(describe_missing_receipt(market, sequence)));
    }
    wait_for_height(height, || state.index.get_staged_height()).await
}

/// A final receipt with its certificate and signers
#[utoipa::path(
    get, path = "/v1/receipts/{market}/{sequence}", tag = "fills",
    params(("market" = u16, Path), ("sequence" = Uint64, Path)),
    responses((status = OK, body = Receipt))
)]
pub async fn get_receipt(
    State(state): State<SharedState>,
    Path((market, Uint64(sequence))): Path<(u16, Uint64)>,
) -> JsonResult<Receipt> {
    let market = MarketId(market);
    let find_height =
        || state.read_index(move |index: &Index| index.find_receipt_height(market, sequence));
    let mut height = find_height().await?;
    if height.is_none() {
        wait_for_final_receipt(&state, market, sequence).await?;
        height = find_height().await?;
    }
    let error = match height {
        // Sequences have no gaps, so a later receipt's block means that this one's key is pruned.
        Some(height) => {
            match describe_receipt(&state, &*state.read_block(height).await?, market, sequence)
                .await
            {
                Ok(receipt) => return Ok(Json(receipt)),
                Err(error) => error,
            }
        }
        None => describe_missing_receipt(market, sequence),
    };
    if state.index.get_first_fill_height().0 <= 1 {
        return Err(error);
    }
    let message = format!("receipt {sequence} is older than this gateway's fill_retention_hours");
    Err(ApiError::new(ErrorCode::FillPruned, message))
}

fn extract_receipt(block: &SettlementBlock, entry: &ReceiptEntry<'_>) -> BlockExtract {
    let mut batches: Vec<_> = (block.payloads.iter())
        .map(|batch| BatchExtract { header: *batch.get_header(), receipts: Vec::new() })
        .collect();
    let tree = block.payloads[entry.batch_index].get_body().build_tree();
    let (receipt, path) = (entry.bytes.to_vec(), tree.create_path(entry.receipt_index));
    batches[entry.batch_index].receipts.push(ProvenReceipt { receipt, path });
    BlockExtract { header: block.block.get_header().clone(), proof: block.proof.clone(), batches }
}

/// The `FillProof` of a final fill, which verifies from the genesis header alone
#[utoipa::path(
    get, path = "/v1/fills/{id}/proof", tag = "proofs", params(("id" = FillId, Path)),
    responses((status = OK, body = Encoded))
)]
pub async fn get_fill_proof(
    State(state): State<SharedState>,
    Path(id): Path<FillId>,
) -> JsonResult<Encoded> {
    let record = state.find_indexed_item(|| find_final_fill(&state, id)).await?;
    let Some((FillState::Final { height, .. }, sequence)) =
        record.map(|record| (record.state, record.receipt_sequence))
    else {
        return Err(state.describe_missing(format!("final fill {id}")));
    };
    let (block, ledger) = (state.read_block(height).await?, state.get_ledger().await?);
    let entry = find_receipt(&block, id.0.market, sequence)?;
    let epoch = entry.run.epoch;
    let view = ledger.epochs.iter().find(|view| view.matcher_set.epoch == epoch);
    Ok(Json(Encoded::from_proof(&FillProof {
        protocol_version: PROOF_FORMAT_VERSION,
        fill_id: id.0,
        block: extract_receipt(&block, &entry),
        matcher_set: view
            .ok_or_else(|| ApiError::for_missing(format!("epoch {epoch}")))?
            .matcher_set
            .clone(),
    })))
}
