//! An account with an automatic lock keeps its funds locked, so its payment unlocks what it lacks.
//!
//! That follows the payment's failure in a block, so the repetition of a payment that has succeeded
//! unlocks nothing. The failed key determines the unlock's `request_id`, and a concurrent repetition
//! completes that unlock before it uses the next key. So each failure unlocks once. An interrupted
//! call can leave funds available, and loses none.

use bexley_types::{
    Action, BlockHeight, IdempotencyKey, IdempotencyRecord, KeyedOperation, OwnerOperation,
    Request, SECOND_US, Transaction, TransactionError,
};

use super::PaymentCall;
use crate::{ClientError, sign_request, subaccounts::parse_issued_receipt};

/// Concurrent payments can spend each other's unlocked funds.
pub(super) const MAX_UNLOCK_COUNT: usize = 8;
const REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;
/// The matchers remember an executed `request_id` for at least 60 s.
const MAX_FAILURE_AGE_US: u64 = 30 * SECOND_US;

impl PaymentCall<'_> {
    /// Completes the unlock for another call's recent failure of this payment. `transaction` is this
    /// payment with the key of `record`.
    pub(super) async fn complete_unlock(
        &self,
        transaction: &Transaction,
        record: &IdempotencyRecord,
    ) {
        let (Some(command), Err(error @ TransactionError::InsufficientFunds { .. })) =
            (transaction.get_keyed_command(), &record.outcome)
        else {
            return;
        };
        if command.compute_intent_digest() == record.intent_digest
            && let Ok(failure) = self.client.read_slot_user(transaction, record.height).await
            && failure.ledger_clock.add_us(MAX_FAILURE_AGE_US) >= self.client.get_ledger_time()
        {
            self.unlock_shortfall(command.idempotency_key, record.height, error).await;
        }
    }

    /// Returns whether the payment, whose `key` has failed with `error` in the block `height`, may
    /// succeed if it is signed again.
    pub(super) async fn unlock_shortfall(
        &self,
        key: IdempotencyKey,
        height: BlockHeight,
        error: &TransactionError,
    ) -> bool {
        use OwnerOperation::{Transfer, Withdraw, WithdrawEncrypted};
        let (
            &TransactionError::InsufficientFunds { required, available },
            &KeyedOperation::Owner {
                account,
                operation:
                    Transfer { asset, .. } | Withdraw { asset, .. } | WithdrawEncrypted { asset, .. },
            },
            false,
        ) = (error, &self.payment.operation, self.payment.has_chosen_sequence())
        else {
            return false;
        };
        let client = self.client;
        let unlock = async {
            if !client.get_account_settings(account).await?.has_automatic_lock {
                return Ok(false);
            }
            // The funds may have arrived in the block of the failure.
            client.wait_for_settlement_height(client.directory.settlement_height.get()).await?;
            let book_generation = client.get_book_generation();
            let request = Request {
                book_generation,
                account,
                public_key: self.signer.get_public_key(),
                request_id: u64::from_le_bytes(*key.0.first_chunk().expect("a key is longer")),
                expires_at: client.get_log_time().add_us(REQUEST_LIFETIME_US),
                actions: vec![Action::Unlock { asset, amount: required.saturating_sub(available) }],
            };
            let signed = sign_request(self.signer, client.get_chain_id(), request);
            let ack = client.submit_request(signed).await?;
            let receipt = parse_issued_receipt(&ack, book_generation, height.next())?;
            client.wait_for_unlock_receipt(receipt).await.map(|_| true)
        };
        unlock.await.unwrap_or_else(|error: ClientError| {
            tracing::warn!(%account, %asset, %error, "cannot unlock the funds that the payment lacks");
            false
        })
    }
}
