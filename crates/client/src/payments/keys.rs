//! Finds what a caller's idempotency key has done. The ledger also records a failure, so one text
//! stands for a series of ledger keys, of which each is used only after its predecessor has failed.

use bexley_types::{
    BlockHeight, IdempotencyKey, KeyedCommand, SECOND_US, Transaction, TransactionError,
    is_invisible,
};

use super::{PaymentCall, refuse_argument};
use crate::{ClientError, TransactionRecord, transactions::refuse_transaction};

/// The failed payments that one caller's key can have within its retention.
const MAX_KEY_FAILURE_COUNT: u32 = 64;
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
    /// This ledger key is the first without a record.
    Unused(IdempotencyKey),
    /// The transaction has this payment's terms.
    Succeeded(Box<TransactionRecord>),
}

impl PaymentCall<'_> {
    /// Reads the records of `keys` up to the first that is no failure.
    pub(super) async fn read_key_state(
        &self,
        keys: impl Iterator<Item = IdempotencyKey>,
    ) -> Result<KeyState, ClientError> {
        let sender = self.payment.operation.get_sender();
        for key in keys {
            let height = match self.client.get_idempotency_record(sender, key).await? {
                None => return Ok(KeyState::Unused(key)),
                Some(record) if record.outcome.is_err() => continue,
                Some(record) => record.height,
            };
            let first = self.client.read_key_user(sender, key, height).await?;
            return Ok(KeyState::Succeeded(self.require_same_terms(first).await?.into()));
        }
        Err(refuse_argument(&format!(
            "{MAX_KEY_FAILURE_COUNT} payments with this idempotency_key have failed within 24 hours"
        )))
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
                KeyState::Unused(_) => None,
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
