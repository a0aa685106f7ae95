//! An issuer's operations, and the withdrawals that they resolve. Each makes its fallible checks
//! before its first write.

use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, ErrorCode, IssuerOperation, TransactionEffect,
    TransactionError,
};

use super::transactions::Executor;
use crate::{
    account_store::Write,
    error::{Failure, require_argument},
};

impl Executor<'_> {
    pub(super) fn run_issuer_operation(
        &mut self,
        asset: AssetId,
        operation: IssuerOperation,
    ) -> Result<TransactionEffect, Failure> {
        match operation {
            IssuerOperation::Deposit { owner_key, amount } => {
                self.check_supply(asset, amount)?;
                let account = match self.writes.get_accounts().find_account(&owner_key) {
                    Some(account) => account,
                    None => self.open_account(&owner_key)?,
                };
                self.issue_funds(account, asset, amount)?;
                return Ok(TransactionEffect::Deposited { account });
            }
            IssuerOperation::DepositToAccount { account, amount } => {
                self.check_supply(asset, amount)?;
                self.get_lock(account)?;
                self.issue_funds(account, asset, amount)?;
                return Ok(TransactionEffect::Deposited { account });
            }
            IssuerOperation::MarkPaid { payout_sequence } => {
                self.resolve_withdrawal(asset, payout_sequence, None)?;
            }
            IssuerOperation::Refund { payout_sequence, account, amount } => {
                self.check_supply(asset, amount)?;
                self.get_lock(account)?;
                self.resolve_withdrawal(asset, payout_sequence, Some((account, amount)))?;
                self.issue_funds(account, asset, amount)?;
            }
            IssuerOperation::SetEncryptionKey { encryption_key } => {
                if let Some(key) = &encryption_key {
                    self.check_public_key("encryption_key", key)?;
                }
                self.globals.encryption_keys.set(asset, encryption_key);
            }
        }
        Ok(TransactionEffect::Applied)
    }

    /// Burns available funds, which the issuer pays outside the ledger.
    pub(super) fn withdraw_funds(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<TransactionEffect, Failure> {
        let (config, multiplier) =
            (self.globals.get_protocol_config(), self.globals.get_multiplier(account));
        if config.records_open_withdrawals {
            self.globals.open_withdrawals.check_capacity(asset, account, multiplier)?;
        }
        self.debit_available(account, asset, amount)?;
        self.globals.listings.get_asset_mut(asset)?.supply.0 -= amount.0;
        if !config.has_issuer_commands {
            return Ok(TransactionEffect::Applied);
        }
        let payout_sequence = self.globals.extended.payouts.add_withdrawal(asset);
        if config.records_open_withdrawals {
            self.globals.open_withdrawals.add_withdrawal((asset, payout_sequence), account, amount);
        }
        Ok(TransactionEffect::Withdrawn { payout_sequence })
    }

    fn resolve_withdrawal(
        &mut self,
        asset: AssetId,
        sequence: u64,
        refund: Option<(AccountId, Amount)>,
    ) -> Result<(), ErrorCode> {
        let globals = &mut *self.globals;
        let has_record = globals.get_protocol_config().records_open_withdrawals
            && sequence > globals.last_unrecorded_payouts.get(&asset).copied().unwrap_or(0)
            && sequence <= globals.extended.payouts.get_last_sequence(asset);
        if has_record {
            globals.open_withdrawals.resolve_withdrawal((asset, sequence), refund)
        } else {
            globals.extended.payouts.resolve_withdrawal(asset, sequence)
        }
    }

    /// Checks that the supply of `asset` may grow by `amount`.
    fn check_supply(&self, asset: AssetId, amount: Amount) -> Result<(), Failure> {
        let supply = (self.globals.listings.get_asset(asset)?.supply.checked_add(amount))
            .ok_or(TransactionError::SupplyOverflow)?;
        let terms = self.globals.extended.asset_terms.get(&asset);
        if terms.is_some_and(|terms| supply > terms.max_supply) {
            return Err(ErrorCode::MaxSupplyExceeded.into());
        }
        Ok(())
    }

    /// It cannot fail if `account` exists and `check_supply` has passed.
    fn issue_funds(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.globals.listings.get_asset_mut(asset)?.supply.0 += amount.0;
        self.credit_payment(account, asset, amount)
    }

    pub(super) fn open_account(
        &mut self,
        owner_key: &Ed25519PublicKey,
    ) -> Result<AccountId, Failure> {
        self.check_public_key("owner_key", owner_key)?;
        let account = AccountId(self.writes.get_accounts().get_count());
        require_argument(account.0 < u32::MAX, ErrorCode::AccountLimitReached, || {
            format!("{account} accounts are already open")
        })?;
        self.writes.apply_write(Write::OpenAccount { owner_key: Box::new(*owner_key) });
        Ok(account)
    }
}
