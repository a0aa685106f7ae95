//! An account with an automatic lock keeps its funds locked, so its payment first unlocks its amount
//! (journal/payment-outcome-model.md).
//!
//! A payment leaves available funds to the concurrent payment that has unlocked them, and takes only
//! idle ones. Its ledger key and the owner key determine the unlock's `request_id`, so repetitions
//! share one unlock, and no trading key can take that ID.

use std::time::Duration;

use bexley_types::{
    AccountId, Action, Amount, AssetId, BlockHeight, KeyedCommand, KeyedOperation, OwnerOperation,
    Request, SECOND_US, TransactionError,
    client_protocol::{AccountSelector, Query, Response},
};
use tokio::time::{sleep, timeout};

use super::{PaymentCall, PendingPayment, derive_idempotency_key};
use crate::{
    ClientError, DestinationSalt, SecretDestination, directory::NodeGroup, error::match_response,
    sign_request, subaccounts::parse_issued_receipt, transactions::refuse_transaction,
};

/// Other clients, such as those of release 0.4.0, can spend the funds that a payment has unlocked.
pub(super) const MAX_UNLOCK_COUNT: usize = 8;
const REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;
/// Available funds are idle if this many further samples are equal.
const IDLE_SAMPLE_COUNT: usize = 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
struct Debit {
    account: AccountId,
    asset: AssetId,
    amount: Amount,
}

impl PaymentCall<'_> {
    /// Returns `None` unless the payment may unlock funds.
    fn get_debit(&self) -> Option<Debit> {
        use OwnerOperation::{Transfer, Withdraw, WithdrawEncrypted};
        match self.payment.operation {
            KeyedOperation::Owner {
                account,
                operation:
                    Transfer { asset, amount, .. }
                    | Withdraw { asset, amount, .. }
                    | WithdrawEncrypted { asset, amount, .. },
            } if !self.payment.has_chosen_sequence() => Some(Debit { account, asset, amount }),
            _ => None,
        }
    }

    /// Fails if the account lacks the funds, even with those that the payment could unlock.
    pub(super) async fn check_funds(&self) -> Result<(), ClientError> {
        use OwnerOperation::{Lock, Transfer, Withdraw};
        let KeyedOperation::Owner {
            account,
            operation:
                Transfer { asset, amount, .. }
                | Withdraw { asset, amount, .. }
                | Lock { asset, amount, .. },
        } = self.payment.operation
        else {
            return Ok(());
        };
        let is_automatic = self.client.get_account_settings(account).await?.has_automatic_lock;
        let [available, locked] = self.read_balance(account, asset).await?;
        let available = Amount(available.0.saturating_add(if is_automatic { locked.0 } else { 0 }));
        let error = TransactionError::InsufficientFunds { required: amount, available };
        (available >= amount).then_some(()).ok_or(refuse_transaction(error))
    }

    /// Returns whether f + 1 validators report an automatic lock, under which the payment unlocks.
    pub(super) async fn may_unlock(&self) -> bool {
        let Some(Debit { account, .. }) = self.get_debit() else { return false };
        self.client.get_account_settings(account).await.is_ok_and(|it| it.has_automatic_lock)
    }

    /// Asks one node, so that the payments of other accounts need no read of f + 1 validators.
    async fn has_claimed_automatic_lock(&self, account: AccountId) -> bool {
        let directory = &self.client.directory;
        let min_height = directory.settlement_height.get();
        let attempt = |node| async move {
            let query = Query::GetAccountSettings { account, min_height };
            let response = directory.query_node(&node, query).await?;
            match_response!(response, Response::AccountSettings { settings, .. } => settings)
        };
        let read = directory.call_with_failover(NodeGroup::Validators, attempt);
        let result = timeout(directory.options.attempt_timeout, read).await;
        matches!(result, Ok(Ok(Some(settings))) if settings.has_automatic_lock)
    }

    /// Unlocks what `pending` needs. `is_retry` means that this call has submitted an earlier attempt.
    /// Returns `false` if the funds that the payment lacks could not be unlocked.
    pub(super) async fn unlock_funds(&self, pending: &PendingPayment, is_retry: bool) -> bool {
        let (Some(debit), Some(command)) =
            (self.get_debit(), pending.transaction.get_keyed_command())
        else {
            return true;
        };
        let Debit { account, asset, amount } = debit;
        if !((is_retry || self.has_claimed_automatic_lock(account).await)
            && self.can_execute(command).await
            && self.may_unlock().await)
        {
            return true;
        }
        // The available funds of a later attempt may be those that an earlier one has unlocked.
        let is_first_attempt = !is_retry
            && (self.payment.idempotency_key.as_ref())
                .is_none_or(|text| derive_idempotency_key(text, 0) == command.idempotency_key);
        let Ok([available, _]) = self.read_balance(account, asset).await else { return true };
        let is_usable = !is_first_attempt || self.is_idle(debit, available).await;
        let amount = if is_usable { amount.saturating_sub(available) } else { amount };
        if amount.0 == 0 || !self.can_execute(command).await {
            return true;
        }
        let result = self.submit_unlock(Debit { amount, ..debit }, command, pending.from_height);
        let Err(error) = result.await else { return true };
        tracing::warn!(%account, %asset, %error, "cannot unlock the funds that the payment lacks");
        !is_usable
    }

    async fn can_execute(&self, command: &KeyedCommand) -> bool {
        let (sender, key) = (command.get_sender(), command.idempotency_key);
        self.client.get_idempotency_record(sender, key).await == Ok(None)
            && (self.client.get_ledger().await).is_ok_and(|it| it.timestamp <= command.expires_at)
    }

    /// Returns the available and the locked amount.
    async fn read_balance(
        &self,
        account: AccountId,
        asset: AssetId,
    ) -> Result<[Amount; 2], ClientError> {
        let account = self.client.get_account(AccountSelector::Id(account)).await?;
        let balance = account.into_iter().flat_map(|it| it.balances).find(|it| it.asset == asset);
        Ok(balance.map_or([Amount(0); 2], |it| [it.available, it.locked]))
    }

    /// A concurrent payment spends the funds that it has unlocked within these samples.
    async fn is_idle(&self, debit: Debit, available: Amount) -> bool {
        for _ in (0..IDLE_SAMPLE_COUNT).filter(|_| available.0 > 0) {
            sleep(SAMPLE_INTERVAL).await;
            if self.read_balance(debit.account, debit.asset).await.map(|it| it[0]) != Ok(available)
            {
                return false;
            }
        }
        true
    }

    /// Returns once the unlock is final, or `command` needs it no longer.
    async fn submit_unlock(
        &self,
        Debit { account, asset, amount }: Debit,
        command: &KeyedCommand,
        from_height: BlockHeight,
    ) -> Result<(), ClientError> {
        let (client, chain_id) = (self.client, self.client.get_chain_id());
        // The funds may have arrived in the newest block.
        client.wait_for_settlement_height(client.directory.settlement_height.get()).await?;
        // No withdrawal has an empty destination, so no block shows this commitment.
        let salt = DestinationSalt::Key(command.idempotency_key);
        let secret = SecretDestination::new(self.signer, chain_id, (account, asset), salt, "");
        let id_bytes = *secret.compute_commitment().0.first_chunk().expect("a digest is longer");
        let book_generation = client.get_book_generation();
        let request = Request {
            book_generation,
            account,
            public_key: self.signer.get_public_key(),
            request_id: u64::from_le_bytes(id_bytes),
            expires_at: client.get_log_time().add_us(REQUEST_LIFETIME_US),
            actions: vec![Action::Unlock { asset, amount }],
        };
        let ack = client.submit_request(sign_request(self.signer, chain_id, request)).await?;
        let receipt = parse_issued_receipt(&ack, book_generation, from_height)?;
        // The ack of a concurrent repetition's unlock can name a receipt before `from_height`.
        let wait_for_repetition = async {
            loop {
                sleep(client.directory.options.attempt_timeout).await;
                if !self.can_execute(command).await {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            result = client.wait_for_unlock_receipt(receipt) => result.map(drop),
            result = wait_for_repetition => result,
        }
    }
}
