//! The account writes of one block, in execution order.
//!
//! Execution changes accounts only through this type, so `state_digest` and the undo log cover
//! every change. Writes that were rolled back leave no trace in either.

use std::ops::{Add, Sub};

use bexley_types::{AccountId, Amount, AssetId};
use borsh::BorshSerialize;

use crate::{
    account_store::{AccountStore, Write},
    amount_table::BalanceKind,
    asset_sums::AssetSums,
};

/// A block often executes before its parent is final, so several undo logs are in use.
const MAX_SPARE_UNDO_LOG_COUNT: usize = 3;

pub(crate) struct WriteSet<'a> {
    accounts: &'a mut AccountStore,
    log: &'a mut WriteLog,
}

/// The buffers that a block's `WriteSet` fills.
#[derive(Clone, Default)]
pub(crate) struct WriteLog {
    pub encoded_writes: Vec<u8>,
    pub undo_log: Vec<Write>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LogLength {
    byte_count: usize,
    pub write_count: usize,
}

impl Add for LogLength {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            byte_count: self.byte_count + other.byte_count,
            write_count: self.write_count + other.write_count,
        }
    }
}

impl Sub for LogLength {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            byte_count: self.byte_count - other.byte_count,
            write_count: self.write_count - other.write_count,
        }
    }
}

impl WriteLog {
    pub fn get_length(&self) -> LogLength {
        LogLength { byte_count: self.encoded_writes.len(), write_count: self.undo_log.len() }
    }

    /// Rolls back the writes after `length`.
    pub fn revert_to_length(&mut self, accounts: &mut AccountStore, length: LogLength) {
        self.encoded_writes.truncate(length.byte_count);
        for write in self.undo_log.drain(length.write_count..).rev() {
            accounts.apply_write(write);
        }
    }

    /// Moves the first `length` of `source` to the end of this log.
    pub fn append_prefix(&mut self, source: &mut Self, length: LogLength) {
        append_prefix(&mut self.encoded_writes, &mut source.encoded_writes, length.byte_count);
        append_prefix(&mut self.undo_log, &mut source.undo_log, length.write_count);
    }
}

/// It swaps the buffers, because `target` is usually empty and the prefix is most of `source`.
fn append_prefix<T>(target: &mut Vec<T>, source: &mut Vec<T>, prefix_length: usize) {
    let final_length = target.len() + prefix_length;
    std::mem::swap(target, source);
    target.splice(..0, source.drain(..));
    source.extend(target.drain(final_length..));
}

/// Empty buffers for later blocks, whose pages are already mapped.
#[derive(Clone, Default)]
pub(crate) struct SpareBuffers {
    encoded_writes: Vec<u8>,
    undo_logs: Vec<Vec<Write>>,
    /// Accumulates fees. Each user takes all sums before it returns.
    pub fees: AssetSums,
}

impl SpareBuffers {
    pub fn take_log(&mut self) -> WriteLog {
        let undo_log = self.undo_logs.pop().unwrap_or_default();
        WriteLog { encoded_writes: std::mem::take(&mut self.encoded_writes), undo_log }
    }

    pub fn recycle_encoded_writes(&mut self, mut encoded_writes: Vec<u8>) {
        encoded_writes.clear();
        self.encoded_writes = encoded_writes;
    }

    pub fn recycle_undo_log(&mut self, mut undo_log: Vec<Write>) {
        if self.undo_logs.len() < MAX_SPARE_UNDO_LOG_COUNT {
            undo_log.clear();
            self.undo_logs.push(undo_log);
        }
    }
}

impl<'a> WriteSet<'a> {
    pub fn new(accounts: &'a mut AccountStore, log: &'a mut WriteLog) -> Self {
        Self { accounts, log }
    }

    pub fn get_accounts(&self) -> &AccountStore {
        self.accounts
    }

    pub fn apply_write(&mut self, write: Write) {
        write.serialize(&mut self.log.encoded_writes).expect("writing to a Vec cannot fail");
        self.log.undo_log.push(self.accounts.apply_write(write));
    }

    /// Returns `None`, changing nothing, if the balance is below `amount`.
    #[must_use]
    #[inline(always)]
    pub fn debit_balance(
        &mut self,
        kind: BalanceKind,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Option<()> {
        self.update_balance(kind, account, asset, |balance| balance.checked_sub(amount))
    }

    /// `amount` was debited or added to the supply, whose cap therefore bounds the sum.
    #[inline(always)]
    pub fn credit_balance(
        &mut self,
        kind: BalanceKind,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) {
        self.update_balance(kind, account, asset, |balance| balance.checked_add(amount))
            .expect("a balance is at most the supply");
    }

    /// Runs `operation`, and rolls its writes back if it fails.
    pub fn run_atomically<T, E>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let length = self.log.get_length();
        operation(self).inspect_err(|_| self.log.revert_to_length(self.accounts, length))
    }

    #[inline(always)]
    fn update_balance(
        &mut self,
        kind: BalanceKind,
        account: AccountId,
        asset: AssetId,
        update: impl FnOnce(Amount) -> Option<Amount>,
    ) -> Option<()> {
        let (old_amount, amount) = self.accounts.update_balance(kind, account, asset, update)?;
        if amount != old_amount {
            self.log
                .encoded_writes
                .extend_from_slice(&encode_balance(kind, account, asset, amount));
            self.log.undo_log.push(Write::Balance { kind, account, asset, amount: old_amount });
        }
        Some(())
    }
}

/// Returns the Borsh encoding of a `Write::Balance`, computed in registers.
#[inline(always)]
fn encode_balance(
    kind: BalanceKind,
    account: AccountId,
    asset: AssetId,
    amount: Amount,
) -> [u8; 16] {
    let key = (kind as u64) << 8 | u64::from(account.0) << 16 | u64::from(asset.0) << 48;
    (u128::from(key) | u128::from(amount.0) << 64).to_le_bytes()
}
