//! Executes a payment with the SDK, and persists its state in the journal.

use anyhow::{Error, Result};
use bexley_client::{
    Client, ClientError, FinalPayment, FinalTransaction, Payment, PaymentMismatch, PaymentStore,
    PendingPayment,
};
use bexley_crypto::Ed25519Signer;
use bexley_types::{BlockHeight, Digest, SECOND_US, TransactionEffect, TransactionError};
use serde::{Deserialize, Serialize};

use super::{
    journal::{Journal, Stage},
    transaction::TransactionReport,
};

#[derive(Serialize, Deserialize)]
pub struct PendingTransaction {
    #[serde(flatten)]
    pub payment: PendingPayment,
    claim_token: u64,
}

pub type TransactionStage = Stage<PendingTransaction, (TransactionEffect, Digest)>;

struct JournalStore {
    journal: Journal,
    pending: Option<PendingTransaction>,
    /// Whether another command had claimed the last transaction.
    is_claimed_by_other: bool,
}

impl PaymentStore for JournalStore {
    type Error = Error;

    fn load_pending(&mut self) -> Result<Option<PendingPayment>> {
        Ok(self.pending.as_ref().map(|pending| pending.payment.clone()))
    }

    fn save_pending(&mut self, payment: Option<&PendingPayment>) -> Result<()> {
        let claim_token = self.pending.as_ref().map_or_else(rand::random, |it| it.claim_token);
        let pending = payment.cloned().map(|payment| PendingTransaction { payment, claim_token });
        self.journal
            .write_stage(pending.as_ref().map_or(Stage::<_, ()>::Unsigned, Stage::Pending))?;
        self.pending = pending;
        Ok(())
    }

    fn claim_transaction(&mut self, digest: Digest) -> Result<bool> {
        let token = self.pending.as_ref().expect("a payment is stored first").claim_token;
        self.is_claimed_by_other = !self.journal.claim_digest(digest, token)?;
        Ok(!self.is_claimed_by_other)
    }
}

impl JournalStore {
    fn record_execution(&mut self, success: FinalPayment, failure: Option<String>) -> Result<()> {
        let FinalPayment { transaction: FinalTransaction { height, effect }, digest } = success;
        self.journal.write_execution(height, (effect, digest), failure)
    }

    /// Returns the command's error. Every repetition of a mismatched payment fails too.
    fn record_error(&mut self, payment: &Payment, error: Error) -> Result<Error> {
        let Some(cause) = error.downcast_ref::<ClientError>() else { return Ok(error) };
        let context = match (cause, &self.pending) {
            (&ClientError::PaymentMismatch { payment: success, mismatch }, _) => {
                let message = describe_mismatch(payment, success.digest, mismatch);
                if payment.has_chosen_sequence() {
                    // The transaction may be another command's, and the sequence identifies it.
                    self.save_pending(None)?;
                    return Ok(Error::msg(message)
                        .context("the nonce or deposit_sequence was already used"));
                }
                // A repetition of the pending transaction finds the mismatch again.
                self.record_execution(success, Some(message.clone())).ok();
                return Ok(Error::msg(message));
            }
            (ClientError::TransactionFailed { error: cause, height }, _) => match cause {
                TransactionError::SequenceUsed { .. } => {
                    "the nonce or deposit_sequence was already used by another command".to_owned()
                }
                TransactionError::IdempotencyKeyConflict { .. } => {
                    "--idempotency-key already names another command".to_owned()
                }
                _ if height.is_none() => "nothing was sent".to_owned(),
                _ => return Ok(error),
            },
            (_, Some(PendingTransaction { payment: pending, .. })) => format!(
                "the outcome is unknown; repeat the same command, which cannot pay twice, or run \
                 `bexley transaction show {} --from-height {}`",
                pending.transaction.compute_lookup_digest(),
                if payment.has_chosen_sequence() { BlockHeight(1) } else { pending.from_height }
            ),
            (_, None) => return Ok(error),
        };
        Ok(error.context(context))
    }
}

fn describe_mismatch(payment: &Payment, digest: Digest, mismatch: PaymentMismatch) -> String {
    match mismatch {
        PaymentMismatch::OtherAccount { credited, expected } => format!(
            "deposit {digest} is final, but credited account {credited}, not --account {expected}; \
             this happens if the owner key is replaced while the deposit is pending. Do not deposit \
             again before you have checked account {credited}: its owner key can transfer the amount \
             to account {expected}"
        ),
        PaymentMismatch::ShortLock { .. } => format!(
            "lock {digest} is final, but the deadline was not raised to cover --duration-s; do not \
             lock again, but run `bexley account set-lock-deadline --duration-s {}`, unless `bexley \
             account show` reports that the lock has expired",
            payment.lock_duration_us.unwrap_or_default() / SECOND_US
        ),
    }
}

/// Signs `payment` only if `journal` holds no transaction that may execute or has.
pub async fn execute_payment(
    client: &Client,
    signer: &dyn Ed25519Signer,
    payment: &Payment,
    mut journal: Journal,
) -> Result<TransactionReport> {
    journal.has_fixed_sequence = payment.has_chosen_sequence();
    let check_outcome = |&(effect, digest): &(TransactionEffect, Digest)| {
        let mismatch = payment.find_account_mismatch(effect);
        mismatch.map_or(Ok(()), |it| Err(Error::msg(describe_mismatch(payment, digest, it))))
    };
    let pending = match journal.read_stage(check_outcome)? {
        TransactionStage::Executed { height, outcome: (effect, digest), .. } => {
            return Ok(TransactionReport {
                transaction: FinalTransaction { height, effect },
                digest,
            });
        }
        Stage::Pending(pending) => Some(pending),
        Stage::Unsigned => None,
    };
    let mut store = JournalStore { journal, pending, is_claimed_by_other: false };
    match client.execute_payment(signer, payment, &mut store).await {
        Ok(success @ FinalPayment { transaction, digest }) => {
            if store.is_claimed_by_other && payment.has_chosen_sequence() {
                eprintln!(
                    "An earlier command has this deposit_sequence and reference; they pay once"
                );
            }
            store.record_execution(success, None)?;
            Ok(TransactionReport { transaction, digest })
        }
        Err(error) => Err(store.record_error(payment, error)?),
    }
}
