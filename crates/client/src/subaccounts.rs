//! Automatic locks, sub-accounts and moves of locked funds. They need rules version 4.

use std::time::Duration;

use bexley_types::{
    AccountId, Action, ActionEffect, Amount, AssetId, BlockHeight, MarketId, OwnerOperation,
    TransactionEffect,
    client_protocol::{Query, Response},
};
use tokio::time::{sleep, timeout};

use crate::{Client, ClientError, FinalTransaction, Trader, error::match_response};

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Returns the sub-account with `name` in the family of `account`, as f + 1 validators report it.
    pub async fn find_subaccount(
        &self,
        account: AccountId,
        name: &str,
    ) -> Result<Option<AccountId>, ClientError> {
        let subaccounts = self.get_account_settings(account).await?.subaccounts;
        Ok(subaccounts.into_iter().find(|it| it.name == name).map(|it| it.account))
    }

    /// Waits until f + 1 validators have resolved the receipt of an unlock or a move, and returns a
    /// height that includes it. Only the balances then show whether it has settled: it may have
    /// expired, or a forced closure may have voided it and given its sequence to another receipt.
    pub async fn wait_for_unlock_receipt(
        &self,
        receipt_sequence: u64,
    ) -> Result<BlockHeight, ClientError> {
        let parse = |response| match_response!(response, Response::NextReceiptSequence { height, sequence } => (height, sequence > receipt_sequence));
        let wait = async {
            loop {
                let min_height = self.directory.settlement_height.get();
                let query = Query::GetNextReceiptSequence { market: MarketId::UNLOCK, min_height };
                if self.read_from_validators(query, parse).await.unwrap_or(false) {
                    return self.directory.settlement_height.get();
                }
                sleep(RECEIPT_POLL_INTERVAL).await;
            }
        };
        let duration = self.directory.options.operation_timeout;
        timeout(duration, wait).await.map_err(|_| ClientError::WaitTimeout {
            timeout: duration,
            condition: format!("receipt {receipt_sequence}, which may still settle"),
        })
    }
}

impl Trader {
    /// Locks all available funds and every later incoming payment, with a deadline that renews while
    /// the matchers work, and waits until orders can spend them. `SetLockDeadline` ends that.
    pub async fn enable_automatic_lock(&self) -> Result<FinalTransaction, ClientError> {
        self.execute_pending(OwnerOperation::EnableAutomaticLock, true).await
    }

    /// Returns the sub-account with `name`, which it opens if there is none, once the matchers know
    /// it. Its [`Trader`] takes the same owner key.
    pub async fn create_subaccount(&self, name: &str) -> Result<AccountId, ClientError> {
        let operation = OwnerOperation::CreateSubaccount { name: name.to_owned() };
        let effect = self.execute_pending(operation, true).await?.effect;
        match_response!(effect, TransactionEffect::SubaccountCreated { account } => account)
    }

    /// Moves unreserved locked funds to another account of the family. Returns the sequence of the
    /// receipt, for [`Client::wait_for_unlock_receipt`].
    pub fn move_locked_funds(
        &self,
        recipient: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> impl Future<Output = Result<u64, ClientError>> + use<> {
        let effect = self.submit_action(Action::MoveLocked { recipient, asset, amount });
        async {
            match_response!(effect.await?, ActionEffect::MoveIssued { receipt_sequence } => receipt_sequence)
        }
    }
}
