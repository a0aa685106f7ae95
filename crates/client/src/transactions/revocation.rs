//! Ends a key's trading: at the matchers at once, and on the ledger for good.

use std::{future::pending, pin::pin, time::Duration};

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    Action, ActionEffect, BlockHeight, Digest, Ed25519PublicKey, ErrorCode, OwnerOperation,
    Transaction, TransactionError,
    client_protocol::{AccountSelector, IdRange, Query, Response},
    create_owner_key_message,
};
use futures_util::{StreamExt, future::join_all};
use tokio::time::sleep;

use crate::{Client, ClientError, FinalTransaction, Trader, error::match_response};

/// Twice a node's default `clock_tolerance_us`.
const CLOCK_MARGIN: Duration = Duration::from_secs(4);

/// Returns whether `operation` is a revocation that a block rejected because its key is absent.
pub(super) fn is_redundant_revocation(operation: &OwnerOperation, error: &ClientError) -> bool {
    let ClientError::TransactionFailed { height: Some(_), error } = error else { return false };
    // Rules version 1 has no error codes.
    matches!(operation, OwnerOperation::RevokeTradingKey { .. })
        && (matches!(error, TransactionError::InvalidArgument { .. })
            || *error == ErrorCode::UnknownTradingKey.into())
}

impl Client {
    /// Waits until no order can execute on a ledger without the final block `height`: a quorum of
    /// matchers has that block, or their lease on any older ledger has ended.
    pub async fn wait_for_revocation(&self, height: BlockHeight) -> Result<(), ClientError> {
        let wait_for_lease = async {
            // The matchers normally have the block within milliseconds.
            let delay = self.directory.options.silence_timeout;
            sleep(delay).await;
            sleep((self.read_longest_lease().await? + CLOCK_MARGIN).saturating_sub(delay)).await;
            Some(())
        };
        tokio::select! {
            result = self.wait_for_settlement_height(height) => result.map_err(|_| {
                let timeout = self.directory.options.operation_timeout;
                let condition = format!(
                    "the matchers to confirm the revocation, which is final at height {height}; \
                     the key may still trade, so repeat the call"
                );
                ClientError::WaitTimeout { timeout, condition }
            }),
            Some(()) = wait_for_lease => Ok(()),
        }
    }

    /// A matcher that lacks recent blocks may have an earlier lease, or none.
    async fn read_longest_lease(&self) -> Option<Duration> {
        self.read_protocol_config(true).await.ok()?.has_ledger_lease.then_some(())?;
        let mut lease_us =
            self.get_ledger_settings_page(IdRange::NONE).await.ok()??.ledger_lease_us?;
        let (directory, matchers) = (&self.directory, self.get_matcher_set());
        let reads = matchers.members.iter().map(|member| async move {
            let query =
                Query::GetLedgerSettings { assets: IdRange::NONE, min_height: BlockHeight(0) };
            directory.query_node(&directory.get_connection(member.into()), query).await
        });
        for response in join_all(reads).await {
            if let Ok(Response::LedgerSettings(view)) = response {
                lease_us = lease_us.max(view.ledger_lease_us?);
            }
        }
        Some(Duration::from_micros(lease_us.min(self.get_genesis().parameters.receipt_ttl_us / 2)))
    }
}

impl Trader {
    /// Revokes a trading key, and returns once it cannot trade. After `WaitTimeout` the revocation
    /// is final, and repeating the call only waits again.
    pub async fn revoke_trading_key(
        &self,
        public_key: Ed25519PublicKey,
    ) -> Result<FinalTransaction, ClientError> {
        self.execute_operation(OwnerOperation::RevokeTradingKey { public_key }).await
    }

    /// Makes the matchers refuse the trading key `selected_key`, or with `None` each, until it is
    /// added again or a forced closure discards the books. It needs no validator. Returns the number
    /// of suspended keys, which is 0 before rules version 4.
    pub async fn suspend_trading_keys(
        &self,
        selected_key: Option<Ed25519PublicKey>,
    ) -> Result<usize, ClientError> {
        if !self.client.directory.get_cached_ledger().rules_version.get_config().has_sessions {
            return Ok(0);
        }
        let view = self.client.get_account(AccountSelector::Id(self.account)).await?;
        let Some(view) = view else { return Ok(0) };
        let actions: Vec<_> = (view.trading_keys.iter().map(|key| key.public_key))
            .filter(|key| selected_key.is_none_or(|selected| selected == *key))
            .map(|public_key| Action::SuspendKey { public_key, next_nonce: view.next_nonce })
            .collect();
        if actions.is_empty() {
            return Ok(0);
        }
        let results = self.submit_actions(actions).await?.results;
        let key_count = results.iter().filter(|it| **it == Ok(ActionEffect::KeySuspended)).count();
        tracing::info!(account = %self.account, key_count, "the matchers have suspended trading keys");
        Ok(key_count)
    }

    /// Makes `new_owner` the owner key, also of its sub-accounts, revokes their trading keys, and returns
    /// once no earlier key can trade. This trader cannot sign afterward, but a repeated call returns the first outcome.
    pub async fn replace_owner_key(
        &self,
        new_owner: &dyn Ed25519Signer,
    ) -> Result<FinalTransaction, ClientError> {
        let new_key = new_owner.get_public_key();
        let suspension = async {
            // Otherwise the ledger refuses the key, and the trading keys remain.
            if self.client.is_owner_key_unused(new_key).await {
                self.suspend_family_keys().await;
            }
        };
        let replacement = async {
            let success = match self.submit_owner_key(new_owner).await {
                Err(error @ ClientError::TransactionFailed { .. }) => {
                    self.find_owner_key_change(new_key).await?.ok_or(error)?
                }
                result => result?,
            };
            self.client.wait_for_revocation(success.height).await.and(Ok(success))
        };
        run_alongside(replacement, suspension).await
    }

    /// Does nothing for a sub-account, whose owner key cannot be replaced.
    async fn suspend_family_keys(&self) {
        let directory = &self.client.directory;
        if !directory.get_cached_ledger().rules_version.get_config().has_sessions {
            return;
        }
        let (account, min_height) = (self.account, directory.settlement_height.get());
        let parse = |response| match_response!(response, Response::AccountSettings { height, settings } => (height, settings));
        let query = Query::GetAccountSettings { account, min_height };
        let settings = self.client.read_from_either_committee(query, parse).await;
        let settings = settings.flatten().unwrap_or_default();
        if settings.parent.is_none() {
            let accounts = settings.subaccounts.iter().map(|it| it.account).chain([self.account]);
            join_all(accounts.map(async |account| {
                let trader = Self::new(self.client.clone(), account, self.signer.clone());
                trader.suspend_trading_keys(None).await
            }))
            .await;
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
        let credentials = self.read_credentials().await?;
        let message =
            create_owner_key_message(client.get_chain_id(), account, credentials.next_nonce);
        let (owner_key, signature) = (new_owner.get_public_key(), new_owner.sign_message(&message));
        let operation = OwnerOperation::SetOwnerKey { owner_key, signature };
        let (nonce, expires_at) = (Some(credentials.next_nonce), client.compute_expiry().await?);
        client.submit_transaction(self.sign_command(operation, nonce, expires_at).await?).await
    }
}

/// Returns the result of `main`, and runs `side` until then.
pub(super) async fn run_alongside<T>(main: impl Future<Output = T>, side: impl Future) -> T {
    tokio::select! {
        result = main => result,
        result = async { side.await; pending().await } => result,
    }
}
