//! Looks payments up by their idempotency keys.

use axum::{
    Json,
    extract::{Path, State},
};
use bexley_api::{ApiError, ErrorCode, Payment, PaymentLookup, Uint64, get_variant_name};
use bexley_types::{
    AccountId, AssetId, BlockHeight, ExecutedTransaction, IdempotencyKey, Sender,
    client_protocol::{Query, Response},
};

use super::JsonResult;
use crate::state::{SharedState, query_follower};

async fn find_payment(
    state: &SharedState,
    sender: Sender,
    idempotency_key: IdempotencyKey,
) -> JsonResult<PaymentLookup> {
    let query = Query::GetIdempotencyRecord { sender, idempotency_key, min_height: BlockHeight(0) };
    let (height, timestamp, record) = query_follower!(
        state, query,
        Response::IdempotencyRecord { height, timestamp, record } => (height, timestamp, record)
    );
    let mut lookup =
        PaymentLookup { height: Uint64(height.0), time_us: Uint64(timestamp.0), payment: None };
    let Some(record) = record else {
        return state.check_settlement_current().map(|()| Json(lookup));
    };
    let block = state.read_block(record.height).await?;
    let is_first = |executed: &&ExecutedTransaction| {
        executed.is_recorded()
            && (executed.transaction.get_keyed_command()).is_some_and(|it| {
                (it.get_sender(), it.idempotency_key) == (sender, idempotency_key)
            })
    };
    let executed = block.block.get_transactions().iter().find(is_first).ok_or_else(|| {
        let message = format!("block {} lacks idempotency key {idempotency_key}", record.height);
        ApiError::new(ErrorCode::Internal, message)
    })?;
    lookup.payment = Some(Payment {
        digest: executed.transaction.compute_digest().to_string(),
        height: Uint64(record.height.0),
        intent_digest: record.intent_digest.to_string(),
        failure_reason: record.outcome.as_ref().err().map(get_variant_name),
    });
    Ok(Json(lookup))
}

/// The first execution of an account's idempotency key, while the ledger retains it
#[utoipa::path(
    get, path = "/v1/accounts/{account}/payments/{key}", tag = "accounts",
    params(("account" = u32, Path), ("key" = String, Path, description = "32 hexadecimal digits")),
    responses((status = OK, body = PaymentLookup))
)]
pub async fn get_account_payment(
    State(state): State<SharedState>,
    Path((account, key)): Path<(u32, IdempotencyKey)>,
) -> JsonResult<PaymentLookup> {
    find_payment(&state, Sender::Account(AccountId(account)), key).await
}

/// The first execution of an issuer's idempotency key, while the ledger retains it
#[utoipa::path(
    get, path = "/v1/assets/{asset}/payments/{key}", tag = "accounts",
    params(("asset" = u16, Path), ("key" = String, Path, description = "32 hexadecimal digits")),
    responses((status = OK, body = PaymentLookup))
)]
pub async fn get_issuer_payment(
    State(state): State<SharedState>,
    Path((asset, key)): Path<(u16, IdempotencyKey)>,
) -> JsonResult<PaymentLookup> {
    find_payment(&state, Sender::Issuer(AssetId(asset)), key).await
}
