//! Looks payments up by their idempotency keys.

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiError, ApiResult, ErrorCode, Payment, PaymentLookup, Uint64, get_variant_name,
};
use bexley_types::{
    AccountId, AssetId, BlockHeight, ExecutedTransaction, IdempotencyKey, Sender,
    client_protocol::{Query as NodeQuery, Response},
};
use futures_util::future::try_join_all;
use serde::Deserialize;
use utoipa::IntoParams;

use super::guard::ExtraWeight;
use crate::state::{SharedState, query_follower};

const MAX_LATER_KEY_COUNT: usize = 63;
const LATER_KEYS_PER_WEIGHT: usize = 4;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentParameters {
    /// Up to 63 keys of the same sender, separated by commas.
    later_keys: Option<String>,
}

type LookupResult = ApiResult<(Extension<ExtraWeight>, Json<PaymentLookup>)>;

async fn find_payments(
    state: &SharedState,
    sender: Sender,
    key: IdempotencyKey,
    PaymentParameters { later_keys }: PaymentParameters,
) -> LookupResult {
    let later_keys = (later_keys.unwrap_or_default().split_terminator(',').map(str::parse))
        .collect::<Result<Vec<IdempotencyKey>, _>>()
        .ok()
        .filter(|keys| keys.len() <= MAX_LATER_KEY_COUNT)
        .ok_or_else(|| {
            let message = format!(
                "later_keys is not up to {MAX_LATER_KEY_COUNT} keys of 32 hexadecimal digits"
            );
            ApiError::new(ErrorCode::InvalidArgument, message)
        })?;
    let mut lookup = find_payment(state, sender, key).await?;
    let reads = later_keys.iter().map(|&idempotency_key| async move {
        let min_height = BlockHeight(0);
        let query = NodeQuery::GetIdempotencyRecord { sender, idempotency_key, min_height };
        let record =
            query_follower!(state, query, Response::IdempotencyRecord { record, .. } => record);
        ApiResult::Ok(record.filter(|it| it.outcome.is_ok()).map(|_| idempotency_key.to_string()))
    });
    lookup.succeeded_keys = try_join_all(reads).await?.into_iter().flatten().collect();
    Ok((Extension(ExtraWeight((later_keys.len() / LATER_KEYS_PER_WEIGHT) as u32)), Json(lookup)))
}

async fn find_payment(
    state: &SharedState,
    sender: Sender,
    idempotency_key: IdempotencyKey,
) -> ApiResult<PaymentLookup> {
    let query =
        NodeQuery::GetIdempotencyRecord { sender, idempotency_key, min_height: BlockHeight(0) };
    let (height, timestamp, record) = query_follower!(
        state, query,
        Response::IdempotencyRecord { height, timestamp, record } => (height, timestamp, record)
    );
    let mut lookup = PaymentLookup {
        height: Uint64(height.0),
        time_us: Uint64(timestamp.0),
        payment: None,
        succeeded_keys: Vec::new(),
    };
    let Some(record) = record else {
        return state.check_settlement_current().map(|()| lookup);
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
    Ok(lookup)
}

/// The first execution of an account's idempotency key, while the ledger retains it
#[utoipa::path(
    get, path = "/v1/accounts/{account}/payments/{key}", tag = "accounts",
    params(("account" = u32, Path), ("key" = String, Path, description = "32 hexadecimal digits"), PaymentParameters),
    responses((status = OK, body = PaymentLookup))
)]
pub async fn get_account_payment(
    State(state): State<SharedState>,
    Path((account, key)): Path<(u32, IdempotencyKey)>,
    Query(parameters): Query<PaymentParameters>,
) -> LookupResult {
    find_payments(&state, Sender::Account(AccountId(account)), key, parameters).await
}

/// The first execution of an issuer's idempotency key, while the ledger retains it
#[utoipa::path(
    get, path = "/v1/assets/{asset}/payments/{key}", tag = "accounts",
    params(("asset" = u16, Path), ("key" = String, Path, description = "32 hexadecimal digits"), PaymentParameters),
    responses((status = OK, body = PaymentLookup))
)]
pub async fn get_issuer_payment(
    State(state): State<SharedState>,
    Path((asset, key)): Path<(u16, IdempotencyKey)>,
    Query(parameters): Query<PaymentParameters>,
) -> LookupResult {
    find_payments(&state, Sender::Issuer(AssetId(asset)), key, parameters).await
}
