//! An account with an automatic lock keeps its funds locked, so its payment unlocks what it lacks.
//!
//! That follows the payment's failure in a block, so the repetition of a payment that has succeeded
//! unlocks nothing. An interrupted call can leave funds available, and loses none.

use bexley_types::{
    Action, ActionEffect, KeyedOperation, OwnerOperation, Request, SECOND_US, TransactionError,
};

use super::PaymentCall;
use crate::{ClientError, error::match_response, sign_request};

/// Concurrent payments can spend each other's unlocked funds.
pub(super) const MAX_UNLOCK_COUNT: usize = 8;
const REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;

impl PaymentCall<'_> {
    /// Returns whether the payment, which has failed with `error`, may succeed if it is signed again.
    pub(super) async fn unlock_shortfall(&self, error: &ClientError) -> bool {
        use OwnerOperation::{Transfer, Withdraw, WithdrawEncrypted};
        let (
            &ClientError::TransactionFailed {
                height: Some(_),
                error: TransactionError::InsufficientFunds { required, available },
            },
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
            let request = Request {
                book_generation: client.get_book_generation(),
                account,
                public_key: self.signer.get_public_key(),
                request_id: rand::random(),
                expires_at: client.get_log_time().add_us(REQUEST_LIFETIME_US),
                actions: vec![Action::Unlock { asset, amount: required.saturating_sub(available) }],
            };
            // The funds may have arrived in the block of the failure.
            client.wait_for_settlement_height(client.directory.settlement_height.get()).await?;
            let ack =
                client.submit_request(sign_request(self.signer, client.get_chain_id(), request));
            let effect = match_response!(ack.await?.results[..], [result] => result)??;
            let sequence = match_response!(effect, ActionEffect::UnlockIssued { receipt_sequence } => receipt_sequence)?;
            client.wait_for_unlock_receipt(sequence).await.map(|_| true)
        };
        unlock.await.unwrap_or_else(|error: ClientError| {
            tracing::warn!(%account, %asset, %error, "cannot unlock the funds that the payment lacks");
            false
        })
    }
}
