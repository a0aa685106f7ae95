//! Lock deadlines, automatic locks and refunds.
//!
//! Every deadline that is written is at least `clock + receipt_ttl_us`, and so at or after that of
//! every receipt certified so far. A period is open only while its deadline is that far ahead.

use bexley_types::{
    AUTOMATIC_LOCK_TTL_COUNT, AccountId, Amount, AssetId, ErrorCode, LedgerTime,
    MAX_AUTOMATIC_LOCK_ASSET_COUNT, ReceiptBatch,
};

use super::transactions::Executor;
use crate::{
    Ledger, LockStatus,
    account_store::Write,
    amount_table::BalanceKind::{self, Available, Locked},
    error::Failure,
    write_set::{WriteLog, WriteSet},
};

fn compute_renewed_deadline(clock: LedgerTime, receipt_ttl_us: u64) -> LedgerTime {
    clock.add_us(receipt_ttl_us.saturating_mul(AUTOMATIC_LOCK_TTL_COUNT))
}

impl Ledger {
    /// Precedes a block's transactions. The period ends once its members can no longer trade.
    pub(super) fn end_lapsed_period(&mut self, log: &mut WriteLog) {
        let receipt_deadline = self.globals.clock.add_us(self.get_parameters().receipt_ttl_us);
        let periods = self.accounts.get_lock_periods();
        if periods.get_open_deadline().is_some_and(|deadline| deadline < receipt_deadline) {
            let write = periods.create_write(None);
            WriteSet::new(&mut self.accounts, log).apply_write(write);
        }
    }

    /// Follows a block's receipts. Anyone can submit an old batch, so an expired one renews nothing.
    /// A renewal adds at least `receipt_ttl_us`, so nodes at different heights agree on an account's view.
    pub(super) fn renew_open_period(&mut self, batches: &[ReceiptBatch], log: &mut WriteLog) {
        let (clock, periods) = (self.globals.clock, self.accounts.get_lock_periods());
        let receipt_ttl_us = self.get_parameters().receipt_ttl_us;
        let deadline = compute_renewed_deadline(clock, receipt_ttl_us);
        if periods.get_open_deadline().is_some_and(|old| old.add_us(receipt_ttl_us) <= deadline)
            && batches.iter().any(|batch| clock <= batch.get_header().deadline)
        {
            let write = periods.create_write(Some(deadline));
            WriteSet::new(&mut self.accounts, log).apply_write(write);
        }
    }
}

impl Executor<'_> {
    /// Moves an expired account's locked funds, in all assets, to `available`.
    pub(super) fn complete_refund(&mut self, account: AccountId) -> Result<(), Failure> {
        if self.get_lock(account)?.is_expired(self.globals.clock) {
            self.move_all_amounts(account, Locked, Available);
        }
        Ok(())
    }

    fn move_all_amounts(&mut self, account: AccountId, source: BalanceKind, target: BalanceKind) {
        let row = self.writes.get_accounts().get_row(account).expect("the account exists");
        for (asset, amount) in row.list_amounts(source).into_iter().rev() {
            self.writes.debit_balance(source, account, asset, amount).expect("it is the balance");
            self.writes.credit_balance(target, account, asset, amount);
        }
    }

    /// Credits a deposit, a refunded withdrawal or a transfer. It cannot fail if `account` exists.
    pub(super) fn credit_payment(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.complete_refund(account)?;
        let is_automatic = self.writes.get_accounts().has_automatic_lock(account);
        let kind = if is_automatic { Locked } else { Available };
        self.writes.credit_balance(kind, account, asset, amount);
        Ok(())
    }

    /// It ends an automatic lock.
    pub(super) fn set_lock_deadline(
        &mut self,
        account: AccountId,
        deadline: LedgerTime,
    ) -> Result<(), Failure> {
        let clock = self.globals.clock;
        let deadline = deadline.max(clock.add_us(self.chain.genesis.parameters.receipt_ttl_us));
        let generation = self.get_lock(account)?.apply_expiry(clock).generation;
        let status = Box::new(LockStatus { deadline, generation });
        self.writes.apply_write(Write::Lock { account, status });
        Ok(())
    }

    /// An automatic lock stays, and ignores `deadline`.
    pub(super) fn lock_funds(
        &mut self,
        account: AccountId,
        (asset, amount): (AssetId, Amount),
        deadline: LedgerTime,
    ) -> Result<(), Failure> {
        self.debit_available(account, asset, amount)?;
        if !self.writes.get_accounts().has_automatic_lock(account) {
            self.set_lock_deadline(account, deadline.max(self.get_lock(account)?.deadline))?;
        }
        self.writes.credit_balance(Locked, account, asset, amount);
        Ok(())
    }

    /// It renews no open period, so no owner can keep the others' funds locked without matchers.
    pub(super) fn enable_automatic_lock(&mut self, account: AccountId) -> Result<(), Failure> {
        let (clock, accounts) = (self.globals.clock, self.writes.get_accounts());
        let generation = self.get_lock(account)?.apply_expiry(clock).generation;
        let row = accounts.get_row(account).expect("it has a lock");
        if row.count_amounts(Available) > MAX_AUTOMATIC_LOCK_ASSET_COUNT {
            return Err(ErrorCode::TooManyAvailableAssets.into());
        }
        if accounts.get_lock_periods().get_open_period().is_none() {
            let deadline =
                compute_renewed_deadline(clock, self.chain.genesis.parameters.receipt_ttl_us);
            self.writes.apply_write(accounts.get_lock_periods().create_write(Some(deadline)));
        }
        let period = self.writes.get_accounts().get_lock_periods().get_open_period();
        let period = period.expect("a period is open");
        self.writes.apply_write(Write::AutomaticLock { account, period, generation });
        self.move_all_amounts(account, Available, Locked);
        Ok(())
    }
}
