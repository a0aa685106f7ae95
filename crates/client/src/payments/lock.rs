//! A lock's deadline is signed once, so it can be too early for the call that gets its outcome.

use bexley_types::{KeyedOperation, OwnerCommand, OwnerOperation, SECOND_US, TransactionError};

use super::{PaymentCall, PaymentMismatch};
use crate::{ClientError, Trader, TransactionRecord, sign_owner_command};

/// Bounds the time from reading the ledger clock to a lock's execution: two `operation_timeout`s.
const MAX_LOCK_DELAY_US: u64 = 60 * SECOND_US;

impl PaymentCall<'_> {
    /// Raises the deadline of the successful `record`, if it is a lock that ends too early. That
    /// takes the nonce after the lock's, so it fails instead of undoing a later command.
    pub(super) async fn complete_lock(
        &self,
        record: &TransactionRecord,
    ) -> Result<Option<PaymentMismatch>, ClientError> {
        use OwnerOperation::{Lock, SetLockDeadline};
        let (Self { client, payment, .. }, executed) =
            (self, record.transaction.get_owner_operation());
        let KeyedOperation::Owner { account, operation: Lock { lock_deadline, .. } } =
            payment.operation
        else {
            return Ok(None);
        };
        let Some((_, &Lock { lock_deadline: first_deadline, .. })) = executed else {
            return Ok(None);
        };
        let tolerance_us = match first_deadline == lock_deadline {
            true => MAX_LOCK_DELAY_US,
            false => Trader::LOCK_DEADLINE_TOLERANCE_US,
        };
        let lock_deadline =
            payment.lock_duration_us.map_or(lock_deadline, |us| record.ledger_clock.add_us(us));
        let min_deadline = bexley_types::LedgerTime(lock_deadline.0.saturating_sub(tolerance_us));
        if first_deadline.max(record.ledger_clock) >= min_deadline
            || client.has_lock_deadline(account, min_deadline).await?
            || client.get_account_settings(account).await?.has_automatic_lock
        {
            return Ok(None);
        }
        // The caller may have assigned the nonce after a chosen one. An expired lock stays expired.
        if let Some(nonce) = record.transaction.get_sender_sequence().map(|nonce| nonce + 1)
            && !payment.has_chosen_sequence()
            && client
                .has_lock_deadline(account, client.get_ledger_time().add_us(MAX_LOCK_DELAY_US))
                .await?
            && (self.read_account_credentials(account).await?).next_nonce == nonce
        {
            let (expires_at, operation) =
                (client.compute_expiry().await?, SetLockDeadline { lock_deadline });
            let command = OwnerCommand { account, nonce, expires_at, operation };
            let extension = sign_owner_command(self.signer, client.get_chain_id(), command);
            match client.submit_transaction(extension).await {
                // The command that took the nonce may be an earlier call's extension.
                Ok(_)
                | Err(ClientError::TransactionFailed {
                    error: TransactionError::SequenceUsed { .. },
                    ..
                }) => {}
                Err(error) => return Err(error),
            }
        }
        let has_deadline = client.has_lock_deadline(account, min_deadline).await?;
        Ok((!has_deadline).then_some(PaymentMismatch::ShortLock { min_deadline }))
    }
}
