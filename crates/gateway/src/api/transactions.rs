//! Relays ledger transactions, and looks them up by digest.

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use bexley_api::{
    ApiError, ApiResult, ErrorCode, TransactionLookup, TransactionResult, Uint64, get_variant_name,
};
use bexley_client::{ClientError, FinalTransaction};
use bexley_types::{
    BlockHeight, Digest, ExecutedTransaction, IssuerOperation, KeyedCommand, OwnerOperation,
    Sender, SettlementBlock, Transaction, TransactionEffect, TransactionError, TransactionOutcome,
    client_protocol::{AccountSelector, IdRange, Query, Response},
    encode_value,
};
use std::{sync::Arc, time::Duration};

use super::{JsonResult, guard::STORAGE_READ_WEIGHT, relay::SignedBytes};
use crate::{
    admission::wait_for_connection,
    index::{
        TransactionLocation, compute_payment_digest, compute_replaced_key_digest,
        compute_sequence_digest, has_other_form,
    },
    limits::{Priority, SchedulerClient},
    listener::ClientConnection,
    state::{SharedState, describe_unindexed_transactions, query_follower, wait_for_height},
};

const OUTCOME_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The check of each approval hashes the whole proposal, so more than these need as many governors.
const MAX_EXEMPT_APPROVAL_COUNT: usize = 8;

type RelayResult = Result<FinalTransaction, ClientError>;

async fn find_location(
    state: &SharedState,
    digest: Digest,
) -> ApiResult<Option<(TransactionLocation, Option<TransactionOutcome>)>> {
    // It precedes the read, so that a miss is definite.
    let unindexed_height = state.index.get_unindexed_transaction_height();
    match state.read_index(move |index| index.find_transaction(digest)).await? {
        None if unindexed_height.0 > 0 => Err(describe_unindexed_transactions(unindexed_height)),
        entry => Ok(entry),
    }
}

/// Returns the block that executed the transaction, and its entry there.
async fn read_execution(
    state: &SharedState,
    location: TransactionLocation,
) -> ApiResult<(Arc<SettlementBlock>, ExecutedTransaction)> {
    let block = state.read_block(location.height).await?;
    let executed = block.block.get_transactions().get(location.index as usize);
    let describe_error =
        || ApiError::new(ErrorCode::Internal, format!("no transaction at {location:?}"));
    let executed = executed.ok_or_else(describe_error)?.clone();
    Ok((block, executed))
}

/// The outcome of a transaction, with a proof that verifies from the genesis header alone
#[utoipa::path(
    get, path = "/v1/transactions/{digest}", tag = "proofs",
    params(("digest" = String, Path, description = "Hexadecimal")),
    responses((status = OK, body = TransactionLookup))
)]
pub async fn get_transaction(
    State(state): State<SharedState>,
    Path(digest): Path<Digest>,
) -> JsonResult<TransactionLookup> {
    let (location, _) = (state.find_indexed_item(|| find_location(&state, digest)).await?)
        .ok_or_else(|| state.describe_missing(format!("final transaction {digest}")))?;
    let (block, ExecutedTransaction { outcome, .. }) = read_execution(&state, location).await?;
    let header = block.block.get_header();
    let effect = outcome.clone().unwrap_or(TransactionEffect::Applied);
    Ok(Json(TransactionLookup {
        digest: digest.to_string(),
        result: FinalTransaction { height: header.height, effect }.into(),
        time_us: Uint64(header.timestamp.0),
        failure_reason: outcome.as_ref().err().map(get_variant_name),
        proof: hex::encode(encode_value(&(&block.block, &block.proof))),
    }))
}

/// Returns the error that `transaction` gets in every block after the returned height, if the
/// follower's ledger determines one. A used sequence does. So does another key than the owner's
/// at the next nonce, because a change of the key would consume that nonce, unless it is a sub-account's.
async fn find_permanent_error(
    state: &SharedState,
    transaction: &Transaction,
) -> ApiResult<Option<(BlockHeight, TransactionError)>> {
    let (Some((sender, signer_key)), Some(sequence)) =
        (transaction.get_signer(), transaction.get_sender_sequence())
    else {
        return Ok(None);
    };
    let (height, next_sequence) = match sender {
        Sender::Account(id) => {
            let selector = AccountSelector::Id(id);
            let query = Query::GetAccount { selector, min_height: BlockHeight(0) };
            let (height, account) = query_follower!(state, query, Response::Account { height, account } => (height, account));
            if (account.as_ref())
                .is_some_and(|it| it.next_nonce == sequence && it.owner_key != *signer_key)
            {
                let query = Query::GetAccountSettings { account: id, min_height: height };
                let settings = query_follower!(state, query, Response::AccountSettings { settings, .. } => settings);
                let is_permanent = settings.is_some_and(|it| it.parent.is_none());
                return Ok(is_permanent.then_some((height, TransactionError::Unauthorized)));
            }
            (height, account.map(|it| it.next_nonce))
        }
        Sender::Issuer(asset) => {
            let ledger = state.get_ledger().await?;
            let view = ledger.assets.get(usize::from(asset.0));
            (ledger.height, view.map(|view| view.next_deposit_sequence))
        }
        Sender::Guardian => {
            let view = super::settings::read_market_controls(state, IdRange::NONE).await?;
            (view.height, Some(view.next_guardian_nonce))
        }
    };
    let used = next_sequence.filter(|expected| sequence < *expected);
    Ok(used.map(|expected| (height, TransactionError::SequenceUsed { expected })))
}

/// Returns the outcome of `transaction` if the gateway's own verified blocks determine it.
async fn find_known_outcome(state: &SharedState, transaction: &Transaction) -> Option<RelayResult> {
    if let Some(command) = transaction.get_keyed_command() {
        return find_keyed_outcome(state, transaction, command).await.ok()?;
    }
    let (ledger_height, error) = find_permanent_error(state, transaction).await.ok()??;
    let is_indexed = state.index.get_staged_height() >= ledger_height;
    let failure = is_indexed.then_some(Err(ClientError::TransactionFailed { height: None, error }));
    find_indexed_outcome(state, transaction).await.ok()?.or(failure)
}

/// A client that gets a refusal signs the payment again. So if other bytes with the key have executed,
/// perhaps beyond the ledger's retention, the answer is left to the SDK.
async fn find_keyed_outcome(
    state: &SharedState,
    transaction: &Transaction,
    command: &KeyedCommand,
) -> ApiResult<Option<RelayResult>> {
    let ledger = state.get_ledger().await?;
    let expiry = (ledger.timestamp > command.expires_at)
        .then(|| (ledger.height, bexley_types::ErrorCode::TransactionExpired.into()));
    let failure = (find_permanent_error(state, transaction).await?.or(expiry))
        .filter(|(height, _)| state.index.get_staged_height() >= *height);
    if find_location(state, compute_payment_digest(command)).await?.is_some() {
        return find_indexed_outcome(state, transaction).await;
    }
    Ok(failure.map(|(_, error)| Err(ClientError::TransactionFailed { height: None, error })))
}

async fn find_indexed_outcome(
    state: &SharedState,
    transaction: &Transaction,
) -> ApiResult<Option<RelayResult>> {
    let mut entry = find_location(state, transaction.compute_lookup_digest()).await?;
    if entry.is_none()
        && let Some(digest) = transaction.compute_issuer_digest()
    {
        entry = find_location(state, digest).await?;
    }
    let (height, outcome) = match entry {
        None => return Ok(None),
        Some((location, Some(outcome))) => (location.height, outcome),
        Some((location, None)) => {
            (location.height, read_execution(state, location).await?.1.outcome)
        }
    };
    Ok(Some(create_result(height, outcome)))
}

fn create_result(height: BlockHeight, outcome: TransactionOutcome) -> RelayResult {
    let describe_failure = |error| ClientError::TransactionFailed { height: Some(height), error };
    outcome.map(|effect| FinalTransaction { height, effect }).map_err(describe_failure)
}

/// A client takes `SequenceUsed` for another payment. Returns the answer that replaces it, if the
/// transaction that has the sequence may be `transaction` in a form of rules version 4.
async fn find_outcome_by_sequence(
    state: &SharedState,
    transaction: &Transaction,
) -> ApiResult<Option<RelayResult>> {
    let is_identified_by_sequence = match transaction {
        Transaction::Owner { command, .. } => command.expires_at.is_none(),
        other => other.get_keyed_command().is_none(),
    };
    let Some(digest) = compute_sequence_digest(transaction).filter(|_| is_identified_by_sequence)
    else {
        return Ok(None);
    };
    let Some((location, _)) = find_location(state, digest).await? else { return Ok(None) };
    let (_, executed) = read_execution(state, location).await?;
    if !has_other_form(&executed.transaction) {
        return Ok(None);
    }
    Ok(
        match compare_operations(state, transaction, &executed.transaction, location.height).await?
        {
            Some(true) => Some(create_result(location.height, executed.outcome)),
            None if executed.outcome.is_ok() => Some(Err(ClientError::TransactionOutcomeUnknown {
                digest: transaction.compute_digest(),
                from_height: location.height,
                refusal: None,
            })),
            _ => None,
        },
    )
}

/// Returns whether two transactions of one sender are equal payments, or `None` if only it can tell.
/// The block `height` holds `executed`.
async fn compare_operations(
    state: &SharedState,
    transaction: &Transaction,
    executed: &Transaction,
    height: BlockHeight,
) -> ApiResult<Option<bool>> {
    use {IssuerOperation::*, OwnerOperation::*};
    if let Some(((_, own), (_, other))) =
        transaction.get_owner_operation().zip(executed.get_owner_operation())
    {
        return Ok(match (own, other) {
            _ if own == other => Some(true),
            (Lock { asset, amount, .. }, Lock { asset: other_asset, amount: other_amount, .. })
            | (
                Withdraw { asset, amount, .. },
                WithdrawEncrypted { asset: other_asset, amount: other_amount, .. },
            ) if (asset, amount) == (other_asset, other_amount) => None,
            _ => Some(false),
        });
    }
    let (own, other) = (transaction.get_issuer_operation(), executed.get_issuer_operation());
    if let Some((asset, Deposit { owner_key, amount }, reference)) = own
        && let Some((_, DepositToAccount { account, .. }, _)) = other
        && other == Some((asset, DepositToAccount { account, amount }, reference))
    {
        let selector = AccountSelector::OwnerKey(owner_key);
        let query = Query::GetAccount { selector, min_height: BlockHeight(0) };
        let (ledger_height, owner) = query_follower!(state, query, Response::Account { height, account } => (height, account));
        if owner.is_some_and(|it| it.account == account) {
            return Ok(Some(true));
        }
        // The index must have the block that replaced the key.
        wait_for_height(ledger_height, || state.index.get_staged_height()).await?;
        let digest = compute_replaced_key_digest(account, &owner_key);
        return Ok(match find_location(state, digest).await? {
            None => Some(false),
            // A key that was replaced before the deposit may have been restored in time.
            Some((replacement, _)) => (replacement.height >= height).then_some(true),
        });
    }
    Ok(Some(own == other))
}

async fn check_approval_count(state: &SharedState, transaction: &Transaction) -> ApiResult<()> {
    if let Transaction::Governance { approvals, .. } = transaction
        && approvals.len() > MAX_EXEMPT_APPROVAL_COUNT
        && let key_count = state.get_ledger().await?.governance.keys.len()
        && approvals.len() > key_count
    {
        return Err(ApiError::for_argument(format!(
            "the proposal has {} approvals, but the gateway's ledger has {key_count} governance keys",
            approvals.len()
        )));
    }
    Ok(())
}

/// After a lost answer the SDK downloads blocks for each transaction, which a burst makes too slow.
async fn wait_for_indexed_outcome(state: &SharedState, transaction: &Transaction) -> RelayResult {
    loop {
        tokio::time::sleep(OUTCOME_POLL_INTERVAL).await;
        if let Ok(Some(result)) = find_indexed_outcome(state, transaction).await {
            return result;
        }
    }
}

/// Relays a `Transaction` to the validators, and returns once it is final. It is idempotent
#[utoipa::path(
    post, path = "/v1/transactions", tag = "relay", request_body = SignedBytes,
    responses((status = OK, body = TransactionResult))
)]
pub async fn submit_transaction(
    State(state): State<SharedState>,
    Extension(client): Extension<Arc<ClientConnection>>,
    Json(body): Json<SignedBytes>,
) -> JsonResult<TransactionResult> {
    let (transaction, scheduler) =
        (body.decode_value::<Transaction>()?, client.limits.get_scheduler());
    let priority = match transaction.get_signer() {
        Some((Sender::Guardian, _)) => Priority::Cancel,
        _ => Priority::Order,
    };
    let arrival = scheduler.record_arrival(0);
    scheduler.wait_for_permit(&mut SchedulerClient::default(), (arrival, priority), 1).await?;
    let known_outcome = match check_approval_count(&state, &transaction).await {
        Ok(()) => find_known_outcome(&state, &transaction).await,
        // It may have executed under earlier governors.
        Err(error) => Some(find_indexed_outcome(&state, &transaction).await?.ok_or(error)?),
    };
    let mut result = match known_outcome {
        Some(result) => {
            client.limits.submissions.add_weight(STORAGE_READ_WEIGHT);
            result
        }
        None => {
            let _permit = client.limits.acquire_transaction_permit(&state, &transaction).await?;
            wait_for_connection(&*state.backend, arrival.time).await?;
            tokio::select! {
                result = state.backend.submit_transaction(transaction.clone()) => result,
                result = wait_for_indexed_outcome(&state, &transaction) => result,
            }
        }
    };
    if let Err(ClientError::TransactionFailed {
        error: TransactionError::SequenceUsed { .. },
        ..
    }) = result
    {
        result = find_outcome_by_sequence(&state, &transaction).await?.unwrap_or(result);
    }
    if let Ok(FinalTransaction { height, .. })
    | Err(ClientError::TransactionFailed { height: Some(height), .. }) = result
    {
        client.limits.record_transaction_height(height);
    }
    Ok(Json(result?.into()))
}
