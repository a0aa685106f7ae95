//! The feed of withdrawals that took effect, for their issuers.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{ApiResult, Encoded, Uint64, Withdrawal, WithdrawalPage};
use bexley_types::{AssetId, BlockHeight, WithdrawalProof};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{check_limit, select_range},
};
use crate::{
    index::{Index, NumberedWithdrawal},
    state::SharedState,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WithdrawalParameters {
    /// Returns only this asset's withdrawals.
    asset: Option<u16>,
    /// Returns the oldest withdrawals after this `withdrawal_sequence`. 0 is the start.
    after: Option<Uint64>,
    /// Returns the newest withdrawals before this `withdrawal_sequence`.
    before: Option<Uint64>,
    /// 1 to 1000; the default is 100.
    limit: Option<u32>,
    /// Waits until the list includes this settlement block.
    min_height: Option<Uint64>,
}

fn describe_withdrawal(numbered: NumberedWithdrawal) -> Withdrawal {
    let NumberedWithdrawal { sequence, record, resolution } = numbered;
    let withdrawal = record.withdrawal;
    let status = withdrawal.get_status(resolution.as_ref().map(|(_, it)| it)).into();
    Withdrawal {
        withdrawal_sequence: Uint64(sequence),
        payout_sequence: withdrawal.payout_sequence.map(Uint64),
        account: withdrawal.account.0,
        asset: withdrawal.asset.0,
        amount: Uint64(withdrawal.amount.0),
        destination: withdrawal.destination,
        digest: record.digest.to_string(),
        height: Uint64(record.height.0),
        time_us: Uint64(record.timestamp.0),
        status,
        resolution_height: resolution.as_ref().map(|(height, _)| Uint64(height.0)),
        reference: resolution.map(|(_, resolution)| resolution.reference),
    }
}

/// The withdrawals that took effect, and whether each is paid or refunded
#[utoipa::path(
    get, path = "/v1/withdrawals", tag = "accounts", params(WithdrawalParameters),
    responses((status = OK, body = WithdrawalPage))
)]
pub async fn list_withdrawals(
    State(state): State<SharedState>,
    Query(parameters): Query<WithdrawalParameters>,
) -> JsonResult<WithdrawalPage> {
    let WithdrawalParameters { asset, after, before, limit, min_height } = parameters;
    let range = select_range(after.map(|it| it.0), before.map(|it| it.0))?;
    let (asset, limit) = (asset.map(AssetId), check_limit(limit)?);
    state.check_settlement_current()?;
    state.wait_for_transactions(BlockHeight(min_height.unwrap_or_default().0)).await?;
    if let Some(asset) = asset
        && usize::from(asset.0) >= state.get_ledger().await?.assets.len()
    {
        return Err(state.describe_missing(format!("asset {asset}")));
    }
    if let Some(Uint64(cursor)) = before {
        state.wait_for_cursor(cursor, Index::count_withdrawals).await?;
    }
    let page = state.read_index(move |index| index.list_withdrawals(asset, range, limit)).await?;
    Ok(Json(WithdrawalPage {
        withdrawals: page.items.into_iter().map(describe_withdrawal).collect(),
        next_cursor: page.next_cursor.map(Uint64),
    }))
}

async fn find_withdrawal(state: &SharedState, sequence: u64) -> ApiResult<NumberedWithdrawal> {
    let read_withdrawal = || async {
        state.wait_for_transactions(BlockHeight(0)).await?;
        state.read_index(move |index| index.find_withdrawal(sequence)).await
    };
    let found = state.find_indexed_item(read_withdrawal).await?;
    found.ok_or_else(|| state.describe_missing(format!("withdrawal {sequence}")))
}

/// One withdrawal, by its `withdrawal_sequence`
#[utoipa::path(
    get, path = "/v1/withdrawals/{sequence}", tag = "accounts", params(("sequence" = Uint64, Path)),
    responses((status = OK, body = Withdrawal))
)]
pub async fn get_withdrawal(
    State(state): State<SharedState>,
    Path(Uint64(sequence)): Path<Uint64>,
) -> JsonResult<Withdrawal> {
    let mut withdrawal = find_withdrawal(&state, sequence).await?;
    if withdrawal.resolution.is_none() {
        state.wait_for_current_index().await?;
        withdrawal = find_withdrawal(&state, sequence).await?;
    }
    Ok(Json(describe_withdrawal(withdrawal)))
}

/// A `WithdrawalProof`, which verifies from the genesis header and the validators' handovers
#[utoipa::path(
    get, path = "/v1/withdrawals/{sequence}/proof", tag = "proofs",
    params(("sequence" = Uint64, Path)),
    responses((status = OK, body = Encoded))
)]
pub async fn get_withdrawal_proof(
    State(state): State<SharedState>,
    Path(Uint64(sequence)): Path<Uint64>,
) -> JsonResult<Encoded> {
    let record = find_withdrawal(&state, sequence).await?.record;
    let block = state.read_block(record.height).await?;
    Ok(Json(Encoded::from_proof(&WithdrawalProof::new(&block, record.transaction_index))))
}
