//! A trader's ledger operations. A payment that is repeated after an unknown outcome executes once.

use std::{pin::pin, time::Duration};

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    Amount, AssetId, BlockHeight, Digest, Ed25519PublicKey, ErrorCode, KeyLimit, LedgerTime,
    OwnerCommand, OwnerOperation, SECOND_US, Timestamp, TradingKey, Transaction, TransactionError,
    client_protocol::AccountSelector, create_owner_key_message,
};
use futures_util::StreamExt;

use crate::{
    AccountCredentials, ClientError, FinalTransaction, Trader, get_wall_time, sign_owner_command,
};

const COMMAND_LIFETIME_US: u64 = 3_600 * SECOND_US;

/// The commands that may have executed, each with the first height that can hold it, and with the
/// success of an earlier execution of its operation, which no call has returned.
#[derive(Default)]
pub struct PendingCommands(
    Vec<(OwnerOperation, Transaction, BlockHeight, Option<FinalTransaction>)>,
);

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

/// Returns whether a later command can overwrite the effect, and a second execution moves no funds.
/// `SetOwnerKey` is valid for only one nonce, which its signature covers.
fn is_state_change(operation: &OwnerOperation) -> bool {
    use OwnerOperation::{AddTradingKey, RevokeTradingKey, SetLockDeadline};
    matches!(operation, SetLockDeadline { .. } | AddTradingKey(_) | RevokeTradingKey { .. })
}

/// Returns whether `operation` is a revocation that a block rejected because its key is absent.
fn is_redundant_revocation(operation: &OwnerOperation, error: &ClientError) -> bool {
    let ClientError::TransactionFailed { height: Some(_), error } = error else { return false };
    // Rules version 1 has no error codes.
    matches!(operation, OwnerOperation::RevokeTradingKey { .. })
        && (matches!(error, TransactionError::InvalidArgument { .. })
            || *error == ErrorCode::UnknownTradingKey.into())
}

impl Trader {
    pub const DEFAULT_KEY_LIFETIME: Duration = Duration::from_secs(90 * 86_400);
    /// A repeated lock accepts a deadline that is this much earlier than its own. It bounds the time
    /// from reading the ledger clock to a lock's execution, which spans two `operation_timeout`s.
    pub const LOCK_DEADLINE_TOLERANCE_US: u64 = 60 * SECOND_US;

    /// Signs `operation` with the account's next nonce and an expiry. With `nonce`, it has no expiry,
    /// so that every process signs the same bytes. It sends nothing, so a caller can store the result.
    pub async fn sign_operation(
        &self,
        operation: OwnerOperation,
        nonce: Option<u64>,
    ) -> Result<Transaction, ClientError> {
        let expires_at = if nonce.is_none() { self.compute_expiry().await? } else { None };
        self.sign_command(operation, nonce, expires_at).await
    }

    /// Its random part keeps two payments apart that have an equal operation and nonce.
    async fn compute_expiry(&self) -> Result<Option<Timestamp>, ClientError> {
        let ledger = self.client.directory.get_cached_ledger();
        let lifetime_us = COMMAND_LIFETIME_US + rand::random_range(0..SECOND_US);
        // A chain whose time is ahead must not block withdrawals.
        let expires_at = get_wall_time().max(ledger.timestamp).add_us(lifetime_us);
        Ok(self.client.has_rule(|config| config.has_command_expiry).await?.then_some(expires_at))
    }

    async fn sign_command(
        &self,
        operation: OwnerOperation,
        nonce: Option<u64>,
        expires_at: Option<Timestamp>,
    ) -> Result<Transaction, ClientError> {
        let (account, client) = (self.account, &self.client);
        let refuse = |error| ClientError::TransactionFailed { height: None, error };
        if let Err(code) = operation.check_arguments(client.get_ledger_time()) {
            client.refuse_unless_used(account, nonce, code.into()).await?;
        }
        if let OwnerOperation::AddTradingKey(TradingKey { expires_at: Some(time), .. }) = operation
            && time < get_wall_time()
        {
            let reason = format!("expires_at {time} is a Unix time in the past");
            client
                .refuse_unless_used(account, nonce, TransactionError::InvalidArgument { reason })
                .await?;
        }
        let credentials = (self.read_credentials().await?)
            .ok_or_else(|| ClientError::NotFound(format!("account {account}")))?;
        if credentials.owner_key != self.signer.get_public_key() {
            return Err(refuse(TransactionError::Unauthorized));
        }
        let command = OwnerCommand {
            account,
            nonce: nonce.unwrap_or(credentials.next_nonce),
            expires_at,
            operation,
        };
        let transaction = sign_owner_command(self.signer.as_ref(), client.get_chain_id(), command);
        if let Err(code) = transaction.check_text() {
            client.refuse_unless_used(account, nonce, code.into()).await?;
        }
        Ok(transaction)
    }

    /// Makes `new_owner` the owner key, and revokes every trading key. This trader cannot sign
    /// afterward, but a repeated call returns the first outcome.
    pub async fn replace_owner_key(
        &self,
        new_owner: &dyn Ed25519Signer,
    ) -> Result<FinalTransaction, ClientError> {
        match self.submit_owner_key(new_owner).await {
            Err(error @ ClientError::TransactionFailed { .. }) => {
                self.find_owner_key_change(new_owner.get_public_key()).await?.ok_or(error)
            }
            result => result,
        }
    }

    /// Returns the transaction by which this trader's key made `new_key` the current owner key.
    async fn find_owner_key_change(
        &self,
        new_key: Ed25519PublicKey,
    ) -> Result<Option<FinalTransaction>, ClientError> {
        let (account, old_key) = (self.account, self.signer.get_public_key());
        let credentials = self.client.get_account_credentials(AccountSelector::Id(account)).await?;
        if new_key == old_key
            || credentials.is_none_or(|it| it.owner_key != new_key || it.next_nonce == 0)
        {
            return Ok(None);
        }
        let is_change = |transaction: &Transaction| match transaction {
            Transaction::Owner { command, owner_key, .. } => {
                (command.account, *owner_key) == (account, old_key)
                    && matches!(command.operation, OwnerOperation::SetOwnerKey { owner_key, .. } if owner_key == new_key)
            }
            _ => false,
        };
        self.client.find_success(is_change).await
    }

    /// If the revocation `operation` failed with `error` because its key was absent, returns the
    /// newest earlier one that succeeded. For a key that was never added, it reads every block.
    pub async fn find_earlier_revocation(
        &self,
        operation: &OwnerOperation,
        error: &ClientError,
    ) -> Option<(Digest, FinalTransaction)> {
        let ClientError::TransactionFailed { height: Some(failure_height), .. } = error else {
            return None;
        };
        if !is_redundant_revocation(operation, error) {
            return None;
        }
        let is_revocation = |transaction: &Transaction| {
            matches!(transaction, Transaction::Owner { command, .. }
                if command.account == self.account && command.operation == *operation)
        };
        let start_height = self.client.find_success(is_revocation).await.ok()??.height;
        // That search returns the oldest match in its window of blocks.
        let mut blocks = pin!(self.client.stream_block_range(start_height..failure_height.next()));
        let mut newest = None;
        while let Some(finalized) = blocks.next().await {
            let height = finalized.block.get_header().height;
            for executed in finalized.block.get_transactions() {
                if is_revocation(&executed.transaction)
                    && let Ok(effect) = executed.outcome.clone()
                {
                    let digest = executed.transaction.compute_digest();
                    newest = Some((digest, FinalTransaction { height, effect }));
                }
            }
        }
        newest
    }

    async fn submit_owner_key(
        &self,
        new_owner: &dyn Ed25519Signer,
    ) -> Result<FinalTransaction, ClientError> {
        let (account, client) = (self.account, &self.client);
        let credentials = (self.read_credentials().await?)
            .ok_or_else(|| ClientError::NotFound(format!("account {account}")))?;
        let message =
            create_owner_key_message(client.get_chain_id(), account, credentials.next_nonce);
        let (owner_key, signature) = (new_owner.get_public_key(), new_owner.sign_message(&message));
        let operation = OwnerOperation::SetOwnerKey { owner_key, signature };
        let (nonce, expires_at) = (Some(credentials.next_nonce), self.compute_expiry().await?);
        client.submit_transaction(self.sign_command(operation, nonce, expires_at).await?).await
    }

    /// One node suffices if it reports the credentials that this trader expects.
    async fn read_credentials(&self) -> Result<Option<AccountCredentials>, ClientError> {
        let (selector, expected) =
            (AccountSelector::Id(self.account), *self.expected_credentials.lock());
        if expected.is_some()
            && self.client.get_account(selector).await?.map(Into::into) == expected
        {
            return Ok(expected);
        }
        self.client.get_account_credentials(selector).await
    }

    /// Signs `operation` with the account's next nonce, and waits until it is final. If an earlier
    /// call with the same operation ended without an outcome, it resends that transaction instead.
    /// One that sets state then executes again, if a later command may have overwritten it.
    pub async fn execute_operation(
        &self,
        operation: OwnerOperation,
    ) -> Result<FinalTransaction, ClientError> {
        self.execute_pending(operation, false).await
    }

    /// With `awaits_matchers`, the operation stays pending until the matchers have seen it.
    async fn execute_pending(
        &self,
        operation: OwnerOperation,
        awaits_matchers: bool,
    ) -> Result<FinalTransaction, ClientError> {
        let (key, PendingCommands(pending)) =
            (remove_times(&operation), &mut *self.pending_commands.lock().await);
        let pending_digests = &self.client.pending_digests;
        pending.retain(|entry| pending_digests.lock().contains(&entry.1.compute_digest()));
        let mut outdated_success = None;
        if is_state_change(&operation)
            && let Some(index) = pending.iter().position(|entry| entry.0 == key)
        {
            let (_, transaction, from_height, earlier_success) = &pending[index];
            let digest = transaction.compute_digest();
            *self.expected_credentials.lock() = None;
            match self.client.resolve_transaction(transaction.clone(), *from_height).await {
                Ok(success)
                    if has_key_lifetime(transaction, &operation)
                        && self.is_last_command(transaction).await =>
                {
                    if awaits_matchers {
                        self.client.wait_for_settlement_height(success.height).await?;
                    }
                    pending_digests.lock().remove(&digest);
                    return Ok(success);
                }
                Ok(success) => outdated_success = Some(success),
                Err(ClientError::TransactionFailed { .. }) => outdated_success = *earlier_success,
                Err(error) => return Err(error),
            }
            pending_digests.lock().remove(&digest);
            pending.remove(index);
        }
        if !pending.iter().any(|entry| entry.0 == key) {
            let from_height = self.client.get_next_height();
            let transaction = self.sign_operation(operation.clone(), None).await?;
            pending_digests.lock().insert(transaction.compute_digest());
            pending.push((key.clone(), transaction, from_height, outdated_success));
        }
        let (_, transaction, from_height, _) =
            pending.iter().find(|entry| entry.0 == key).expect("the entry was added above");
        let result = self.client.resolve_transaction(transaction.clone(), *from_height).await;
        if let (Ok(_), Transaction::Owner { command, owner_key, .. }) = (&result, transaction) {
            let (account, owner_key, next_nonce) = (self.account, *owner_key, command.nonce + 1);
            *self.expected_credentials.lock() =
                Some(AccountCredentials { account, owner_key, next_nonce });
        }
        if let Ok(FinalTransaction { height, .. }) = result {
            // Any other error would tell the caller to lock again.
            let create_error = |_| ClientError::TransactionOutcomeUnknown {
                digest: transaction.compute_digest(),
                from_height: *from_height,
                refusal: None,
            };
            let extension = self.extend_resent_lock(transaction, &operation).await;
            let height = extension.map_err(create_error)?.map_or(height, |it| it.height);
            if awaits_matchers {
                self.client.wait_for_settlement_height(height).await?;
            }
        }
        if let Ok(_) | Err(ClientError::TransactionFailed { .. }) = result {
            pending_digests.lock().remove(&transaction.compute_digest());
        }
        result.or_else(|error| {
            outdated_success.filter(|_| is_redundant_revocation(&operation, &error)).ok_or(error)
        })
    }

    /// Returns whether f + 1 validators confirm that the account has used no later nonce.
    async fn is_last_command(&self, transaction: &Transaction) -> bool {
        let Transaction::Owner { command, .. } = transaction else { return false };
        let result = self.client.get_account_credentials(AccountSelector::Id(self.account)).await;
        matches!(result, Ok(Some(credentials)) if credentials.next_nonce <= command.nonce + 1)
    }

    /// Raises the account's deadline to that of `requested`, if `executed` had an earlier one.
    async fn extend_resent_lock(
        &self,
        executed: &Transaction,
        requested: &OwnerOperation,
    ) -> Result<Option<FinalTransaction>, ClientError> {
        if let Transaction::Owner { command, .. } = executed
            && let OwnerOperation::Lock { lock_deadline: first_deadline, .. } = command.operation
            && let OwnerOperation::Lock { lock_deadline, .. } = *requested
            && lock_deadline > first_deadline.add_us(Self::LOCK_DEADLINE_TOLERANCE_US)
        {
            return self.raise_lock_deadline(lock_deadline).await;
        }
        Ok(None)
    }

    /// Sets the account's deadline to `lock_deadline`, or returns `None` if it is at least that.
    /// It fails if a concurrent command uses its nonce, and can then be repeated.
    pub async fn raise_lock_deadline(
        &self,
        lock_deadline: LedgerTime,
    ) -> Result<Option<FinalTransaction>, ClientError> {
        // The nonce is read first, so this cannot lower a deadline that is set after the check.
        let operation = OwnerOperation::SetLockDeadline { lock_deadline };
        let extension = self.sign_operation(operation, None).await?;
        if self.client.has_lock_deadline(self.account, lock_deadline).await? {
            return Ok(None);
        }
        *self.expected_credentials.lock() = None;
        self.client.submit_transaction(extension).await.map(Some)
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
