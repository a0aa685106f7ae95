//! Automatic locks, sub-accounts and moves of locked funds. They need rules version 4.

use bexley_types::{
    AccountId, Action, ActionEffect, Amount, AssetId, BlockHeight, BookGeneration, OwnerOperation,
    RequestAck, TransactionEffect,
};

use crate::{Client, ClientError, FinalTransaction, IssuedReceipt, Trader, error::match_response};

/// `ack` is that of a request with one unlock or move.
pub(crate) fn parse_issued_receipt(
    ack: &RequestAck,
    book_generation: BookGeneration,
    from_height: BlockHeight,
) -> Result<IssuedReceipt, ClientError> {
    use ActionEffect::{MoveIssued, UnlockIssued};
    let effect = match_response!(ack.results[..], [result] => result)??;
    let sequence = match_response!(effect, UnlockIssued { receipt_sequence } | MoveIssued { receipt_sequence } => receipt_sequence)?;
    Ok(IssuedReceipt { book_generation, sequence, from_height })
}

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

    /// Moves unreserved locked funds to another account of the family. Returns the receipt, for
    /// [`Client::wait_for_unlock_receipt`].
    pub fn move_locked_funds(
        &self,
        recipient: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> impl Future<Output = Result<IssuedReceipt, ClientError>> + use<> {
        self.submit_funds_action(Action::MoveLocked { recipient, asset, amount })
    }
}
