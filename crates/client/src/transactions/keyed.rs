//! Finds the outcome of a keyed command that the validators have refused or not answered.

use bexley_types::{
    BlockHeight, ErrorCode, IdempotencyKey, IdempotencyRecord, KeyedCommand,
    MAX_SHORT_KEY_RETENTION_US, Sender, Timestamp, Transaction, TransactionError,
    client_protocol::{Query, Response},
};
use tokio::time::timeout;

use super::outcome::{
    Decision, Slot, TransactionRecord, find_decision, find_next_decision, find_record,
    find_slot_user, list_slots,
};
use crate::{Client, ClientError, error::match_response};

impl Client {
    /// Returns the record that f + 1 validators report, under rules version 4 or later. `None` does
    /// not cover a use of the key whose retention has ended.
    pub async fn get_idempotency_record(
        &self,
        sender: Sender,
        idempotency_key: IdempotencyKey,
    ) -> Result<Option<IdempotencyRecord>, ClientError> {
        Ok(self.read_key_record(sender, idempotency_key, Timestamp::MAX).await?.0)
    }

    /// Also returns whether the ledger's timestamp is at most `retain_until`.
    async fn read_key_record(
        &self,
        sender: Sender,
        idempotency_key: IdempotencyKey,
        retain_until: Timestamp,
    ) -> Result<(Option<IdempotencyRecord>, bool), ClientError> {
        let min_height = self.directory.settlement_height.get();
        let query = Query::GetIdempotencyRecord { sender, idempotency_key, min_height };
        self.read_from_validators(query, |response| {
            match_response!(
                response,
                Response::IdempotencyRecord { height, timestamp, record } =>
                    (height, (record, timestamp <= retain_until))
            )
        })
        .await
    }

    /// Returns the transaction of block `height` that used the key or sequence of `transaction`.
    pub(crate) async fn read_slot_user(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Result<TransactionRecord, ClientError> {
        let record = self.read_record(height, |block| find_slot_user(transaction, block)).await?;
        record.ok_or_else(|| ClientError::TransactionOutcomeUnknown {
            digest: transaction.compute_digest(),
            from_height: height,
            refusal: None,
        })
    }

    /// Returns the transaction of block `height` that used `idempotency_key`.
    pub(crate) async fn read_key_user(
        &self,
        sender: Sender,
        idempotency_key: IdempotencyKey,
        height: BlockHeight,
    ) -> Result<TransactionRecord, ClientError> {
        let has_key = |transaction: &Transaction| {
            list_slots(transaction).next() == Some(Slot::Key(sender, idempotency_key))
        };
        let record = self.read_record(height, |block| find_record(block, has_key)).await?;
        let expected = "the block of an idempotency key's record";
        record.ok_or(ClientError::UnexpectedResponse { expected })
    }

    async fn read_record(
        &self,
        height: BlockHeight,
        find: impl Fn(&bexley_types::Block) -> Option<TransactionRecord>,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let cached = self.directory.recent_blocks.get_block(height).and_then(|it| find(&it));
        let record = match cached {
            None => self.search_forward(height.0..height.0.saturating_add(1), &find).await?,
            record => record,
        };
        if self.get_verifier().is_retired_height(height) {
            return Ok(self.search_retired_block(height, find).await);
        }
        Ok(record)
    }

    /// `command` is that of `transaction`. No block before `from_height`, if it is known, holds it.
    pub(super) async fn decide_keyed_command(
        &self,
        (transaction, command): (&Transaction, &KeyedCommand),
        from_height: Option<BlockHeight>,
        refusals: &[TransactionError],
    ) -> Option<Decision> {
        // The record is read second, so it covers every block that could execute the command.
        let end = self.confirm_command_end(transaction, command, refusals).await;
        if end.is_none() && refusals.iter().all(|error| error.get_first_height().is_none()) {
            return None;
        }
        let (sender, key) = (command.get_sender(), command.idempotency_key);
        let (record, is_retained) =
            self.read_key_record(sender, key, command.retain_until).await.ok()?;
        if let Some(record) = record {
            let first = self.read_slot_user(transaction, record.height).await.ok()?;
            let retain_until = first.transaction.get_keyed_command()?.retain_until;
            // After the retention, the record may be of a later use of the key than this command's.
            if (is_retained && end.is_some())
                || first.transaction == *transaction
                || (is_retained && command.expires_at <= retain_until)
            {
                return Some(Decision::new(transaction, first));
            }
        }
        let (height, error) = end?;
        let failure = Decision { height, outcome: Err(error), record: None };
        if is_retained {
            return Some(failure);
        }
        let Some(from_height) = from_height else {
            let find = |block: &_| find_decision(transaction, block);
            let search = self.search_backward(height.next().0, &find);
            let found =
                timeout(self.directory.options.operation_timeout, search).await.ok()?.ok()?;
            return self.confirm_credibility(transaction, found?, BlockHeight(u64::MAX)).await;
        };
        // Another machine can use a caller's key after this command has expired.
        let retention_us = command.retain_until.get_us_since(command.expires_at);
        let is_short_lived = retention_us <= MAX_SHORT_KEY_RETENTION_US;
        let find = |block: &bexley_types::Block| {
            let is_past = is_short_lived && block.get_header().timestamp > command.expires_at;
            find_next_decision(transaction, block).map(Some).or(is_past.then_some(None))
        };
        let found =
            self.search_forward(from_height.0..self.get_next_height().0, &find).await.ok()?;
        Some(found.flatten().unwrap_or(failure))
    }

    /// Returns a height after which `command` cannot execute, and the reason.
    async fn confirm_command_end(
        &self,
        transaction: &Transaction,
        command: &KeyedCommand,
        refusals: &[TransactionError],
    ) -> Option<(BlockHeight, TransactionError)> {
        let may_be_used = |error: &_| {
            matches!(error, TransactionError::SequenceUsed { .. } | TransactionError::Unauthorized)
        };
        if let Some(sequence) = command.sequence
            && refusals.iter().any(may_be_used)
            && self.is_sequence_used(transaction).await.ok()?
        {
            let error = TransactionError::SequenceUsed { expected: sequence.saturating_add(1) };
            return Some((self.directory.settlement_height.get(), error));
        }
        let height = self.wait_for_expiry(command.expires_at, refusals).await?;
        Some((height, ErrorCode::TransactionExpired.into()))
    }
}
