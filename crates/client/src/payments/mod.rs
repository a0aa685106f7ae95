//! Executes a payment once, however often its call is repeated (journal/payment-outcome-model.md).
//!
//! A payment is signed, stored and then sent. A repetition sends the stored bytes. The payment is
//! signed anew only once verified blocks show that those bytes have not executed, and never can.

mod keys;
mod lock;
mod shortfall;
mod signing;
mod terms;

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    BlockHeight, Digest, ErrorCode, IdempotencyKey, IssuerOperation, KeyedOperation, SECOND_US,
    Transaction, TransactionEffect, TransactionError,
};
pub use keys::{check_idempotency_key, derive_idempotency_key};
use serde::{Deserialize, Serialize};
pub use terms::get_replaced_owner_key;

use crate::{
    AccountCredentials, Client, ClientError, FinalPayment, PaymentMismatch, TransactionRecord,
    transactions::{Decision, refuse_transaction},
};

/// How long an owner's payment without a chosen sequence can execute.
pub(crate) const PAYMENT_LIFETIME_US: u64 = 3_600 * SECOND_US;
/// A payment is signed again for each concurrent one that takes its sequence.
const MAX_SIGNING_COUNT: usize = 1_024;

/// A transfer, a withdrawal, a lock, or an issuer's operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// A `Withdraw` holds the plain destination. A deposit without a reference gets a unique one,
    /// unless its sequence is chosen.
    pub operation: KeyedOperation,
    /// From rules version 4 on, the ledger executes it once within 24 hours of its first use, for
    /// all processes. A failed payment leaves it free.
    pub idempotency_key: Option<String>,
    pub sequence: SequenceChoice,
    /// If set, a lock must last this long from its execution, whatever its `lock_deadline`.
    pub lock_duration_us: Option<u64>,
}

/// The nonce or `deposit_sequence` that a payment consumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequenceChoice {
    /// None, so that a sender's payments run concurrently. A lock, a setting and any payment before
    /// rules version 4 take the next one.
    Any,
    Next,
    /// The payment never expires, and an equal one with this sequence is the same payment. Equal
    /// deposits also need a reference or an idempotency key, or the later one is an `AmbiguousDeposit`.
    Chosen(u64),
}

impl Payment {
    pub fn new(operation: KeyedOperation) -> Self {
        let sequence = SequenceChoice::Any;
        Self { operation, idempotency_key: None, sequence, lock_duration_us: None }
    }

    pub fn has_chosen_sequence(&self) -> bool {
        matches!(self.sequence, SequenceChoice::Chosen(_))
    }
}

/// A signed payment that may have executed. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingPayment {
    pub transaction: Transaction,
    /// No earlier block holds `transaction`, unless its sequence is chosen.
    pub from_height: BlockHeight,
    /// Earlier transactions with the same `deposit_sequence`, which name a replaced key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<Transaction>,
    /// The first ledger key of the caller's key, if `transaction` has no key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<IdempotencyKey>,
}

impl PendingPayment {
    pub fn new(transaction: Transaction, from_height: BlockHeight) -> Self {
        Self { transaction, from_height, replaced: Vec::new(), idempotency_key: None }
    }
}

/// Holds one payment's [`PendingPayment`] between calls.
pub trait PaymentStore {
    type Error: From<ClientError>;

    fn load_pending(&mut self) -> Result<Option<PendingPayment>, Self::Error>;

    /// To survive a crash, it returns only once `pending` is durable. `None` means that no
    /// transaction of the payment has succeeded, or still can.
    fn save_pending(&mut self, pending: Option<&PendingPayment>) -> Result<(), Self::Error>;

    /// Returns whether the transaction `digest` belongs to no other payment that the caller knows.
    /// Two equal payments with one sequence and no expiry are the same transaction.
    fn claim_transaction(&mut self, _digest: Digest) -> Result<bool, Self::Error> {
        Ok(true)
    }
}

impl PaymentStore for Option<PendingPayment> {
    type Error = ClientError;

    fn load_pending(&mut self) -> Result<Self, ClientError> {
        Ok(self.clone())
    }

    fn save_pending(&mut self, pending: Option<&PendingPayment>) -> Result<(), ClientError> {
        *self = pending.cloned();
        Ok(())
    }
}

/// One call of [`Client::execute_payment`].
pub(crate) struct PaymentCall<'a> {
    pub client: &'a Client,
    pub signer: &'a dyn Ed25519Signer,
    pub payment: &'a Payment,
    /// As of the caller's last transaction, so that the first signing needs no read.
    pub expected_credentials: Option<AccountCredentials>,
}

impl Client {
    /// Executes `payment` and waits until it is final. Calls with the same `store` pay once, and
    /// return the same success. After `TransactionFailed`, nothing was paid and `store` is empty.
    /// After `PaymentMismatch`, the funds have moved. After any other error, repeat the call.
    /// Under an automatic lock it unlocks the funds that it lacks, unless its sequence is chosen.
    pub async fn execute_payment<S: PaymentStore>(
        &self,
        signer: &dyn Ed25519Signer,
        payment: &Payment,
        store: &mut S,
    ) -> Result<FinalPayment, S::Error> {
        let call = PaymentCall { client: self, signer, payment, expected_credentials: None };
        Ok(call.execute_once(store).await?.0)
    }
}

impl PaymentCall<'_> {
    /// Also returns the sequence that the payment consumed.
    pub async fn execute_once<S: PaymentStore>(
        mut self,
        store: &mut S,
    ) -> Result<(FinalPayment, Option<u64>), S::Error> {
        let (mut stored, mut signing_count, mut shortfall_count) = (store.load_pending()?, 0, 0);
        loop {
            let is_resumed = stored.is_some();
            let pending = self.prepare_pending(stored.take(), store).await?;
            store.claim_transaction(pending.transaction.compute_digest())?;
            let is_unlocked = self.unlock_funds(&pending, signing_count > 0).await;
            let error = match self.find_outcome(&pending).await? {
                Ok(record) => match self.accept_record(&record, store).await? {
                    Ok(success) => return Ok((success, record.transaction.get_sender_sequence())),
                    Err(error) => error,
                },
                Err(error) => error,
            };
            store.save_pending(None)?;
            (signing_count, self.expected_credentials) = (signing_count + 1, None);
            let is_shortfall = matches!(
                error,
                ClientError::TransactionFailed {
                    error: TransactionError::InsufficientFunds { .. },
                    ..
                }
            );
            shortfall_count += usize::from(is_shortfall);
            // A failure leaves a key free, so a call does the same with and without a stored one.
            let may_continue = (is_resumed && self.payment.idempotency_key.is_some())
                || self.may_sign_again(&pending, &error)
                || (is_shortfall
                    && is_unlocked
                    && shortfall_count <= shortfall::MAX_UNLOCK_COUNT
                    && self.may_unlock().await);
            if signing_count == MAX_SIGNING_COUNT || !may_continue {
                return Err(error.into());
            }
        }
    }

    async fn prepare_pending<S: PaymentStore>(
        &self,
        stored: Option<PendingPayment>,
        store: &mut S,
    ) -> Result<PendingPayment, S::Error> {
        let pending = match stored {
            None => self.sign_payment().await?,
            Some(pending) if !self.is_stored_in(&pending) => {
                return Err(ClientError::OtherPendingPayment.into());
            }
            Some(pending) => match self.replace_keys(&pending).await {
                Some(replacement) => replacement,
                None => return Ok(pending),
            },
        };
        store.save_pending(Some(&pending))?;
        Ok(pending)
    }

    /// Submits `pending`. Returns the payment's success, or the failure of `pending` if no attempt
    /// has succeeded. The outer error leaves the outcome unknown.
    async fn find_outcome(
        &self,
        pending: &PendingPayment,
    ) -> Result<Result<TransactionRecord, ClientError>, ClientError> {
        let error = match self.submit_pending(pending).await {
            Ok(Ok(record)) => match record.to_result() {
                Ok(_) => return Ok(Ok(record)),
                Err(error) => error,
            },
            Ok(Err(error)) | Err(error @ ClientError::TransactionFailed { .. }) => error,
            Err(error) => return Err(error),
        };
        let (Some(command), ClientError::TransactionFailed { height: Some(_), .. }) =
            (pending.transaction.get_keyed_command(), &error)
        else {
            return Ok(Err(error));
        };
        let (digest, from_height) = (pending.transaction.compute_digest(), pending.from_height);
        match self.find_later_success(command, from_height).await {
            Ok(record) => Ok(record.ok_or(error)),
            // The key has made another payment, or is exhausted. Its next signing reports that.
            Err(ClientError::TransactionFailed { .. }) => Ok(Err(error)),
            Err(error @ ClientError::IncomparableWithdrawal { .. }) => Err(error),
            Err(_) => {
                Err(ClientError::TransactionOutcomeUnknown { digest, from_height, refusal: None })
            }
        }
    }

    /// Returns the record of this payment, or the failure of `pending` if no block holds one.
    async fn submit_pending(
        &self,
        PendingPayment { transaction, from_height, replaced, .. }: &PendingPayment,
    ) -> Result<Result<TransactionRecord, ClientError>, ClientError> {
        let mut result = self.client.decide_transaction(transaction, Some(*from_height)).await;
        // Another machine may have sent it at any height.
        if let Err(ClientError::TransactionOutcomeUnknown { from_height, .. }) = &mut result
            && self.payment.has_chosen_sequence()
        {
            *from_height = BlockHeight(1);
        }
        let Decision { height, outcome, record } = result?;
        if let Some(record) = record {
            // The caller has named the slot, so any transaction there with equal terms is this payment.
            let is_named =
                self.payment.has_chosen_sequence() || transaction.get_keyed_command().is_some();
            if record.outcome == outcome
                || replaced.contains(&record.transaction)
                || (is_named && self.has_same_terms(&record).await?)
            {
                return Ok(Ok(record));
            }
        }
        let error = outcome.expect_err("only a transaction's own record is a success");
        Ok(Err(ClientError::TransactionFailed { height: Some(height), error }))
    }

    /// `record` is a success. The inner error means that it is another payment's.
    async fn accept_record<S: PaymentStore>(
        &self,
        record: &TransactionRecord,
        store: &mut S,
    ) -> Result<Result<FinalPayment, ClientError>, S::Error> {
        let payment @ FinalPayment { transaction, digest } = record.to_payment()?;
        let create_error = |mismatch| ClientError::PaymentMismatch { payment, mismatch };
        if let Some(mismatch) = self.payment.find_account_mismatch(transaction.effect) {
            return Err(create_error(mismatch).into());
        }
        // Any other error could tell the caller to lock again.
        let from_height = record.height;
        let unknown = ClientError::TransactionOutcomeUnknown { digest, from_height, refusal: None };
        if let Some(mismatch) = self.complete_lock(record).await.or(Err(unknown))? {
            return Err(create_error(mismatch).into());
        }
        if !store.claim_transaction(digest)? && !self.is_identified_by(&record.transaction) {
            let expected = record.transaction.get_sender_sequence().map_or(0, |it| it + 1);
            let (height, error) =
                (Some(record.height), TransactionError::SequenceUsed { expected });
            return Ok(Err(ClientError::TransactionFailed { height, error }));
        }
        Ok(Ok(payment))
    }

    /// Returns whether `executed` holds an ID of this payment, which no other payment has.
    fn is_identified_by(&self, executed: &Transaction) -> bool {
        let has_reference =
            executed.get_issuer_operation().is_some_and(|(.., reference)| !reference.is_empty());
        self.has_same_key(executed) || (self.payment.has_chosen_sequence() && has_reference)
    }

    /// Returns whether `error` concerns only the signed bytes, and not the payment.
    fn may_sign_again(&self, pending: &PendingPayment, error: &ClientError) -> bool {
        use {ErrorCode::*, TransactionError::*};
        let ledger_time = self.client.directory.get_cached_ledger().timestamp;
        let command = pending.transaction.get_keyed_command();
        match error {
            _ if self.payment.has_chosen_sequence() && command.is_none() => false,
            ClientError::TransactionFailed { height: Some(_), error } => match error {
                // The next signing tells a key's failed use from a conflict.
                SequenceUsed { .. } | IdempotencyKeyConflict { .. } => true,
                Rejected { code: EncryptionKeyMismatch } => true,
                // An issuer's operation records what has happened outside the ledger, so it stays due.
                Rejected { code: TransactionExpired } => command.is_some_and(|it| {
                    matches!(it.operation, KeyedOperation::Issuer { .. })
                        || self.payment.has_chosen_sequence()
                        || it.expires_at.add_us(PAYMENT_LIFETIME_US) > ledger_time
                }),
                _ => false,
            },
            _ => false,
        }
    }
}

impl Payment {
    /// An owner's setting can be overwritten, so its repetition follows other rules.
    pub(crate) fn is_supported(&self) -> bool {
        use bexley_types::OwnerOperation::Lock;
        !self.operation.requires_sequence()
            || matches!(
                self.operation,
                KeyedOperation::Issuer { .. }
                    | KeyedOperation::Owner { operation: Lock { .. }, .. }
            )
    }

    /// Returns the mismatch, if this is a deposit to an account and `effect` credited another.
    pub fn find_account_mismatch(&self, effect: TransactionEffect) -> Option<PaymentMismatch> {
        let KeyedOperation::Issuer { operation, .. } = self.operation else { return None };
        match (operation, effect) {
            (
                IssuerOperation::DepositToAccount { account: expected, .. },
                TransactionEffect::Deposited { account: credited },
            ) if credited != expected => Some(PaymentMismatch::OtherAccount { credited, expected }),
            _ => None,
        }
    }
}

fn refuse_argument(reason: &str) -> ClientError {
    refuse_transaction(TransactionError::InvalidArgument { reason: reason.into() })
}
