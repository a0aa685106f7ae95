//! A trader's ledger operations. One that is repeated after an unknown outcome executes once.

use std::time::Duration;

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    AccountId, Amount, AssetId, Digest, Ed25519PublicKey, KeyLimit, KeyedOperation, LedgerTime,
    OwnerCommand, OwnerOperation, SECOND_US, Timestamp, TradingKey, Transaction, TransactionError,
    client_protocol::AccountSelector,
};

use super::{
    has_same_sequence,
    pending_commands::{CommandStore, PENDING_DIGESTS, PendingCommand, PendingCommands},
    refuse_transaction,
    revocation::{is_redundant_revocation, run_alongside},
};
use crate::{
    AccountCredentials, Client, ClientError, FinalTransaction, Payment, PaymentStore,
    PendingPayment, SequenceChoice, Trader, get_wall_time, payments::PaymentCall,
    sign_owner_command,
};

/// A caller computes a new lock deadline, or a key's `expires_at`, for each attempt.
fn remove_times(operation: &OwnerOperation) -> OwnerOperation {
    let mut operation = operation.clone();
    match &mut operation {
        OwnerOperation::Lock { lock_deadline, .. } => *lock_deadline = LedgerTime(0),
        OwnerOperation::AddTradingKey(TradingKey { expires_at: Some(time), .. }) => {
            *time = Timestamp(0);
        }
        _ => {}
    }
    operation
}

/// Returns `false` if `executed` added a key that expires after that of `requested`, or earlier by
/// over 1% of its lifetime.
fn has_key_lifetime(executed: &Transaction, requested: &OwnerOperation) -> bool {
    let get_expiry = |operation: &OwnerOperation| match operation {
        OwnerOperation::AddTradingKey(key) => key.expires_at,
        _ => None,
    };
    let Transaction::Owner { command, .. } = executed else { return true };
    get_expiry(&command.operation).zip(get_expiry(requested)).is_none_or(|(actual, expected)| {
        let tolerance_us = expected.get_us_since(get_wall_time()) / 100;
        (actual..=actual.add_us(tolerance_us)).contains(&expected)
    })
}

impl Client {
    /// Fails unless `signer` has the owner key. One node suffices if it reports `expected`.
    pub(crate) async fn read_owner_credentials(
        &self,
        account: AccountId,
        signer: &dyn Ed25519Signer,
        expected: Option<AccountCredentials>,
    ) -> Result<AccountCredentials, ClientError> {
        let selector = AccountSelector::Id(account);
        let credentials = match expected {
            Some(_) if self.get_account(selector).await?.map(Into::into) == expected => expected,
            _ => self.get_account_credentials(selector).await?,
        };
        let credentials =
            credentials.ok_or_else(|| ClientError::NotFound(format!("account {account}")))?;
        if credentials.owner_key != signer.get_public_key() {
            return Err(refuse_transaction(TransactionError::Unauthorized));
        }
        Ok(credentials)
    }
}

impl Trader {
    pub const DEFAULT_KEY_LIFETIME: Duration = Duration::from_secs(90 * 86_400);
    /// A repeated lock accepts a deadline that is this much earlier than its own.
    pub const LOCK_DEADLINE_TOLERANCE_US: u64 = 10 * SECOND_US;

    /// Signs `operation` with the account's next nonce and an expiry. With `nonce`, it has no expiry,
    /// so that every process signs the same bytes. It sends nothing, so a caller can store the result.
    pub async fn sign_operation(
        &self,
        operation: OwnerOperation,
        nonce: Option<u64>,
    ) -> Result<Transaction, ClientError> {
        if matches!(operation, OwnerOperation::Withdraw { .. }) {
            return self.sign_withdrawal(operation, nonce).await;
        }
        let expires_at = if nonce.is_none() { self.client.compute_expiry().await? } else { None };
        self.sign_command(operation, nonce, expires_at).await
    }

    /// A ciphertext depends on the asset's key and the transaction's form. So if `nonce` has already
    /// made an equal withdrawal, this returns that transaction.
    async fn sign_withdrawal(
        &self,
        operation: OwnerOperation,
        nonce: Option<u64>,
    ) -> Result<Transaction, ClientError> {
        let (client, sequence) =
            (&self.client, nonce.map_or(SequenceChoice::Next, SequenceChoice::Chosen));
        let payment = &self.create_payment(operation, sequence);
        let call = self.create_call(payment);
        let (config, next_nonce) =
            (client.read_protocol_config(true).await?, self.read_credentials().await?.next_nonce);
        let nonce = nonce.unwrap_or(next_nonce);
        let signed = call.sign_with_sequence(config, nonce, nonce < next_nonce).await?;
        if nonce < next_nonce
            && config.has_encryption_keys
            && let Some(record) =
                client.find_matching_transaction(None, |it| has_same_sequence(&signed, it)).await?
            && call.has_same_terms(&record).await?
        {
            return Ok(record.transaction);
        }
        Ok(signed)
    }

    pub(super) async fn sign_command(
        &self,
        operation: OwnerOperation,
        nonce: Option<u64>,
        expires_at: Option<Timestamp>,
    ) -> Result<Transaction, ClientError> {
        let (account, client) = (self.account, &self.client);
        let refuse_argument = |reason| TransactionError::InvalidArgument { reason };
        if let Err(code) = operation.check_arguments(client.get_ledger_time()) {
            client.refuse_unless_used(account, nonce, code.into()).await?;
        }
        match operation {
            OwnerOperation::AddTradingKey(TradingKey { expires_at: Some(time), .. })
                if time < get_wall_time() =>
            {
                let reason = format!("expires_at {time} is a Unix time in the past");
                client.refuse_unless_used(account, nonce, refuse_argument(reason)).await?;
            }
            OwnerOperation::SetCancelAfterClosure { .. }
            | OwnerOperation::EnableAutomaticLock
            | OwnerOperation::CreateSubaccount { .. }
                if !client.read_protocol_config(true).await?.has_idempotency_keys =>
            {
                let reason = "the operation needs rules version 4".to_owned();
                return Err(refuse_transaction(refuse_argument(reason)));
            }
            _ => {}
        }
        let next_nonce = self.read_credentials().await?.next_nonce;
        let command =
            OwnerCommand { account, nonce: nonce.unwrap_or(next_nonce), expires_at, operation };
        Ok(sign_owner_command(self.signer.as_ref(), client.get_chain_id(), command))
    }

    pub(super) async fn read_credentials(&self) -> Result<AccountCredentials, ClientError> {
        let expected = *self.expected_credentials.lock();
        self.client.read_owner_credentials(self.account, &*self.signer, expected).await
    }

    fn record_nonce(&self, nonce: Option<u64>) {
        let (account, owner_key) = (self.account, self.signer.get_public_key());
        *self.expected_credentials.lock() =
            nonce.map(|nonce| AccountCredentials { account, owner_key, next_nonce: nonce + 1 });
    }

    fn create_payment(&self, operation: OwnerOperation, sequence: SequenceChoice) -> Payment {
        Payment {
            sequence,
            ..Payment::new(KeyedOperation::Owner { account: self.account, operation })
        }
    }

    fn create_call<'a>(&'a self, payment: &'a Payment) -> PaymentCall<'a> {
        let expected_credentials = *self.expected_credentials.lock();
        PaymentCall { client: &self.client, signer: &*self.signer, payment, expected_credentials }
    }

    /// Signs `operation` with the account's next nonce, and waits until it is final. If an earlier
    /// call with the same operation ended without an outcome, it resends that transaction instead.
    /// It fails with `AmbiguousPayment` if a lookup in this process has returned that payment's
    /// success, or if the payment has succeeded and the last equal call was over 5 minutes ago.
    /// One that sets state then executes again, if a later command may have overwritten it.
    /// A revocation returns once its key cannot trade.
    pub async fn execute_operation(
        &self,
        operation: OwnerOperation,
    ) -> Result<FinalTransaction, ClientError> {
        let OwnerOperation::RevokeTradingKey { public_key } = operation else {
            return self.execute_pending(operation, false).await;
        };
        let suspension = self.suspend_trading_keys(Some(public_key));
        run_alongside(self.execute_pending(operation, false), suspension).await
    }

    /// Makes the next call with the operation of the transaction `digest` a new payment, although
    /// no repetition has returned its outcome. That transaction may have executed, or still may.
    pub async fn forget_payment(&self, digest: Digest) {
        let PendingCommands(commands) = &mut *self.pending_commands.lock().await;
        commands.retain(|command| command.pending.transaction.compute_digest() != digest);
        PENDING_DIGESTS.remove_digest(digest);
    }

    /// With `awaits_matchers`, the operation stays pending until the matchers have seen it.
    pub(crate) async fn execute_pending(
        &self,
        operation: OwnerOperation,
        awaits_matchers: bool,
    ) -> Result<FinalTransaction, ClientError> {
        let (key, PendingCommands(commands)) =
            (remove_times(&operation), &mut *self.pending_commands.lock().await);
        let mut store = CommandStore { commands, operation: key, earlier_success: None };
        let payment = self.create_payment(operation.clone(), SequenceChoice::Next);
        let result = if !payment.is_supported() {
            self.execute_state_change(&operation, &mut store).await
        } else if let Some(payment) = store.find_reported_success(&self.client).await? {
            return Err(ClientError::AmbiguousPayment { payment });
        } else {
            let result = self.create_call(&payment).execute_once(&mut store).await;
            self.record_nonce(result.as_ref().ok().and_then(|(_, nonce)| *nonce));
            result.map(|(success, _)| success.transaction)
        };
        match (&result, &operation) {
            (
                Ok(success),
                OwnerOperation::RevokeTradingKey { .. } | OwnerOperation::SetOwnerKey { .. },
            ) => {
                self.client.wait_for_revocation(success.height).await?;
            }
            (Ok(success), _) if awaits_matchers => {
                self.client.wait_for_settlement_height(success.height).await?;
            }
            (
                Ok(_)
                | Err(ClientError::TransactionFailed { .. } | ClientError::PaymentMismatch { .. }),
                _,
            ) => {}
            (Err(_), _) => return result,
        }
        store.save_pending(None)?;
        result
    }

    /// A second execution of `operation` moves no funds, and restores what a later command overwrote.
    async fn execute_state_change(
        &self,
        operation: &OwnerOperation,
        store: &mut CommandStore<'_>,
    ) -> Result<FinalTransaction, ClientError> {
        let submit = async |PendingPayment { transaction, from_height, .. }: &PendingPayment| {
            self.client.decide_transaction(transaction, Some(*from_height)).await?.to_result()
        };
        if let Some(PendingCommand { pending, earlier_success, .. }) = store.find_command() {
            self.record_nonce(None);
            // The new key's signature is valid for only one nonce.
            let is_single_use = matches!(operation, OwnerOperation::SetOwnerKey { .. });
            store.earlier_success = match submit(pending).await {
                result if is_single_use => return result,
                Ok(success)
                    if has_key_lifetime(&pending.transaction, operation)
                        && self.is_last_command(&pending.transaction).await =>
                {
                    return Ok(success);
                }
                Ok(success) => Some(success),
                Err(ClientError::TransactionFailed { .. }) => *earlier_success,
                Err(error) => return Err(error),
            };
        }
        let from_height = self.client.get_next_height();
        let transaction = self.sign_operation(operation.clone(), None).await?;
        let pending = PendingPayment::new(transaction, from_height);
        store.save_pending(Some(&pending))?;
        let result = submit(&pending).await;
        let keeps_owner =
            result.is_ok() && !matches!(operation, OwnerOperation::SetOwnerKey { .. });
        self.record_nonce(pending.transaction.get_sender_sequence().filter(|_| keeps_owner));
        result.or_else(|error| {
            store
                .earlier_success
                .filter(|_| is_redundant_revocation(operation, &error))
                .ok_or(error)
        })
    }

    /// Returns whether f + 1 validators confirm that the account has used no later nonce.
    async fn is_last_command(&self, transaction: &Transaction) -> bool {
        let Transaction::Owner { command, .. } = transaction else { return false };
        let result = self.client.get_account_credentials(AccountSelector::Id(self.account)).await;
        matches!(result, Ok(Some(credentials)) if credentials.next_nonce <= command.nonce + 1)
    }

    /// Sets the account's deadline to `lock_deadline`, or returns `None` if it is at least that or
    /// the lock is automatic.
    /// It fails if a concurrent command uses its nonce, and can then be repeated.
    pub async fn raise_lock_deadline(
        &self,
        lock_deadline: LedgerTime,
    ) -> Result<Option<FinalTransaction>, ClientError> {
        // The nonce is read first, so this cannot lower a deadline that is set after the check.
        let operation = OwnerOperation::SetLockDeadline { lock_deadline };
        let extension = self.sign_operation(operation, None).await?;
        if self.client.has_lock_deadline(self.account, lock_deadline).await?
            || self.client.get_account_settings(self.account).await?.has_automatic_lock
        {
            return Ok(None);
        }
        *self.expected_credentials.lock() = None;
        self.client.submit_transaction(extension).await.map(Some)
    }

    /// Makes the books that start after a forced closure schedule a cancel of the account's orders,
    /// `timeout` ahead, so that a scheduled cancel protects the account there too. `None` ends that.
    /// It needs rules version 4.
    pub async fn set_cancel_after_closure(
        &self,
        timeout: Option<Duration>,
    ) -> Result<FinalTransaction, ClientError> {
        let timeout_us = timeout.map(|timeout| timeout.as_micros().try_into().unwrap_or(u64::MAX));
        self.execute_pending(OwnerOperation::SetCancelAfterClosure { timeout_us }, true).await
    }

    /// Locks `amount`, and waits until orders can spend it. After `WaitTimeout` the lock is final,
    /// and repeating the call only waits again.
    pub async fn lock_funds(
        &self,
        asset: AssetId,
        amount: Amount,
        lock_deadline: LedgerTime,
    ) -> Result<FinalTransaction, ClientError> {
        self.execute_pending(OwnerOperation::Lock { asset, amount, lock_deadline }, true).await
    }

    /// Adds a key for [`Self::DEFAULT_KEY_LIFETIME`], and waits until it can trade. Adding it again
    /// renews it.
    pub async fn add_trading_key(
        &self,
        public_key: Ed25519PublicKey,
    ) -> Result<FinalTransaction, ClientError> {
        self.add_limited_trading_key(public_key, Vec::new()).await
    }

    /// Like [`Self::add_trading_key`], for a key that trades only the markets in `limits`.
    pub async fn add_limited_trading_key(
        &self,
        public_key: Ed25519PublicKey,
        limits: Vec<KeyLimit>,
    ) -> Result<FinalTransaction, ClientError> {
        let expires_at =
            Some(self.client.get_log_time().add_us(Self::DEFAULT_KEY_LIFETIME.as_micros() as u64));
        let key = TradingKey { public_key, expires_at, limits };
        self.execute_pending(OwnerOperation::AddTradingKey(key), true).await
    }
}
