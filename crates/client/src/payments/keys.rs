//! Finds what a caller's idempotency key has done. The ledger also records a failure, so one text
//! stands for a series of ledger keys, of which each is used only after its predecessor has failed.

use std::time::Duration;

use bexley_types::{
    BlockHeight, DEFAULT_COMMAND_LIFETIME_US, IdempotencyKey, KeyedCommand, SECOND_US, Timestamp,
    Transaction, TransactionError,
    client_protocol::{Query, Response},
    is_invisible,
};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{PaymentCall, refuse_argument};
use crate::{
    ClientError, TransactionRecord, directory::NodeGroup, error::match_response,
    transactions::refuse_transaction,
};

/// The failed payments that one caller's key can have within its retention.
const MAX_KEY_FAILURE_COUNT: u32 = 64;
/// The records of earlier failures end first, so a success is also sought under every later key.
/// This many are read from f + 1 validators, and the rest from one.
const LOOKAHEAD_KEY_COUNT: usize = 3;
/// Further unfunded attempts are not sent, so that they use no key.
const MAX_UNFUNDED_ATTEMPT_COUNT: usize = 2;
const MIN_COMMAND_LIFETIME_US: u64 = 5 * SECOND_US;
/// Covers the difference between the `retain_until` of two processes' concurrent attempts.
const RETENTION_MARGIN_US: u64 = 600 * SECOND_US;

/// Returns the ledger's key for a caller's `text`, after `failure_count` failed payments with it.
pub fn derive_idempotency_key(text: &str, failure_count: u32) -> IdempotencyKey {
    let input = [&failure_count.to_le_bytes(), text.as_bytes()].concat();
    let hash = blake3::derive_key("bexley idempotency key v1", &input);
    IdempotencyKey(*hash.first_chunk().expect("a hash is longer"))
}

pub(super) fn derive_idempotency_keys(text: &str) -> impl Iterator<Item = IdempotencyKey> {
    (0..MAX_KEY_FAILURE_COUNT).map(|count| derive_idempotency_key(text, count))
}

/// Refuses a `text` that looks like another key, such as one that ends with a carriage return.
pub fn check_idempotency_key(text: &str) -> Result<(), ClientError> {
    if text.is_empty() || text.contains(is_invisible) || text.trim() != text {
        return Err(refuse_argument(&format!(
            "idempotency_key {text:?} is empty, has an invisible character, or starts or ends with \
             whitespace"
        )));
    }
    Ok(())
}

pub(super) enum KeyState {
    /// `key` is the first ledger key without a record. `failures` has those before it, with their heights.
    Unused { key: IdempotencyKey, failures: Vec<(IdempotencyKey, BlockHeight)> },
    /// The transaction has this payment's terms.
    Succeeded(Box<TransactionRecord>),
}

impl PaymentCall<'_> {
    /// Returns the state of the caller's key, and the latest `expires_at` of a new attempt.
    pub(super) async fn select_key(
        &self,
        text: &str,
    ) -> Result<(KeyState, Timestamp), ClientError> {
        let timeout = self.client.directory.options.operation_timeout;
        let started_at = Instant::now();
        while started_at.elapsed() < timeout {
            let state = self.read_key_state(derive_idempotency_keys(text)).await?;
            let KeyState::Unused { failures, .. } = &state else {
                return Ok((state, Timestamp::MAX));
            };
            if failures.len() >= MAX_UNFUNDED_ATTEMPT_COUNT
                && let Err(error) = self.check_funds().await
            {
                // Another attempt with this key may have spent the funds since its record was read.
                return match self.read_key_state(derive_idempotency_keys(text)).await? {
                    KeyState::Unused { .. } => Err(error),
                    state => Ok((state, Timestamp::MAX)),
                };
            }
            if let Some(max_expiry) = self.find_max_expiry(failures).await? {
                return Ok((state, max_expiry));
            }
            sleep(Duration::from_secs(1)).await;
        }
        let condition = "the ledger to remove a failure of the idempotency_key".to_owned();
        Err(ClientError::WaitTimeout { timeout, condition })
    }

    /// Reads the records of `keys` until one is a success, or none of the rest is.
    async fn read_key_state(
        &self,
        keys: impl Iterator<Item = IdempotencyKey>,
    ) -> Result<KeyState, ClientError> {
        let (sender, keys) = (self.payment.operation.get_sender(), Vec::from_iter(keys));
        let (mut failures, mut unused_key, mut next_index) = (Vec::new(), None, 0);
        while next_index < keys.len() {
            // These reads follow that of the unused key, so they cover every command before its end.
            let count = if unused_key.is_some() { LOOKAHEAD_KEY_COUNT } else { 1 };
            let batch = &keys[next_index..keys.len().min(next_index + count)];
            let reads = batch.iter().map(|&key| self.client.get_idempotency_record(sender, key));
            let records = try_join_all(reads).await?;
            if unused_key.is_some() && records.iter().all(Option::is_none) {
                next_index += batch.len();
                let Some(offset) = self.find_claimed_success(&keys[next_index..]).await? else {
                    break;
                };
                next_index += offset;
                continue;
            }
            for (&key, record) in batch.iter().zip(records) {
                match record {
                    Some(record) if record.outcome.is_ok() => {
                        let first = self.client.read_key_user(sender, key, record.height).await?;
                        let first = self.require_same_terms(first).await?;
                        return Ok(KeyState::Succeeded(first.into()));
                    }
                    _ if unused_key.is_some() => {}
                    Some(record) => failures.push((key, record.height)),
                    None => unused_key = Some(key),
                }
            }
            next_index += count;
        }
        unused_key.map(|key| KeyState::Unused { key, failures }).ok_or_else(|| {
            refuse_argument(&format!(
                "{MAX_KEY_FAILURE_COUNT} payments with this idempotency_key have failed within 24 hours"
            ))
        })
    }

    /// Returns the index of the first of `keys` whose success one validator claims.
    async fn find_claimed_success(
        &self,
        keys: &[IdempotencyKey],
    ) -> Result<Option<usize>, ClientError> {
        let (directory, sender) = (&self.client.directory, self.payment.operation.get_sender());
        let min_height = directory.settlement_height.get();
        let attempt = |node| async move {
            let reads = keys.iter().map(|&idempotency_key| {
                let query = Query::GetIdempotencyRecord { sender, idempotency_key, min_height };
                let response = directory.query_node(&node, query);
                async {
                    match_response!(response.await?, Response::IdempotencyRecord { record, .. } => record)
                }
            });
            let records = try_join_all(reads).await?;
            Ok(records.into_iter().position(|it| it.is_some_and(|it| it.outcome.is_ok())))
        };
        directory.call_with_failover(NodeGroup::Validators, attempt).await
    }

    /// Returns the time after which a later key's command must not execute, because another process can
    /// then use a key of `failures` again. It is `None` if that is about to happen.
    async fn find_max_expiry(
        &self,
        failures: &[(IdempotencyKey, BlockHeight)],
    ) -> Result<Option<Timestamp>, ClientError> {
        let (sender, mut max_expiry) = (self.payment.operation.get_sender(), Timestamp::MAX);
        for &(key, height) in failures {
            let failure = self.client.read_key_user(sender, key, height).await?;
            let end = failure.transaction.get_keyed_command().expect("it has a key").retain_until;
            let now = self.client.get_ledger().await?.timestamp;
            if end >= now.add_us(MIN_COMMAND_LIFETIME_US) {
                max_expiry = max_expiry.min(end);
            } else if now <= end.add_us(DEFAULT_COMMAND_LIFETIME_US) {
                return Ok(None);
            }
        }
        Ok(Some(max_expiry))
    }

    /// Returns another call's success with the caller's key, after `failed` failed by block `height`.
    pub(super) async fn find_later_success(
        &self,
        failed: &KeyedCommand,
        height: BlockHeight,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let Some(text) = &self.payment.idempotency_key else { return Ok(None) };
        let now = self.client.get_ledger().await?.timestamp;
        if now.add_us(RETENTION_MARGIN_US) <= failed.retain_until {
            let keys = derive_idempotency_keys(text);
            let state = self.read_key_state(keys.skip_while(|it| *it != failed.idempotency_key));
            return Ok(match state.await? {
                KeyState::Unused { .. } => None,
                KeyState::Succeeded(record) => Some(*record),
            });
        }
        let keys = Vec::from_iter(derive_idempotency_keys(text));
        let has_key = |transaction: &Transaction| {
            transaction.get_keyed_command().is_some_and(|it| {
                it.get_sender() == failed.get_sender() && keys.contains(&it.idempotency_key)
            })
        };
        match self.client.find_successful_record(height, has_key).await? {
            Some(record) => self.require_same_terms(record).await.map(Some),
            None => Ok(None),
        }
    }

    async fn require_same_terms(
        &self,
        record: TransactionRecord,
    ) -> Result<TransactionRecord, ClientError> {
        let conflict = TransactionError::IdempotencyKeyConflict { height: record.height };
        self.has_same_terms(&record).await?.then_some(record).ok_or(refuse_transaction(conflict))
    }

    /// Returns whether `executed`, which has used a slot of this payment, has its idempotency key.
    pub(super) fn has_same_key(&self, executed: &Transaction) -> bool {
        executed.get_keyed_command().is_some_and(|command| match &self.payment.idempotency_key {
            Some(text) => derive_idempotency_keys(text).any(|key| key == command.idempotency_key),
            None => !self.payment.has_chosen_sequence(),
        })
    }
}

/// Returns whether the key of `command` is a caller's, and not one that a client has drawn.
pub(super) fn has_caller_key(command: &KeyedCommand) -> bool {
    command.retain_until.get_us_since(command.expires_at) > bexley_types::MAX_SHORT_KEY_RETENTION_US
}
