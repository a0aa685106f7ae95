//! The account writes of one block, in execution order.
//!
//! Execution changes accounts only through this type, so `state_digest` and the undo log cover
//! every change. Writes that were rolled back leave no trace in either.

use bexley_types::{AccountId, Amount, AssetId};
use borsh::BorshSerialize;

use crate::account_store::{AccountStore, BalanceKind, Write};

/// A block often executes before its parent is final, so several undo logs are in use.
const MAX_SPARE_UNDO_LOG_COUNT: usize = 3;

pub(crate) struct WriteSet<'a> {
    accounts: &'a mut AccountStore,
    encoded_writes: &'a mut Vec<u8>,
    undo_log: &'a mut Vec<Write>,
}

/// The buffers that a block's `WriteSet` fills.
pub(crate) struct WriteLog {
    pub encoded_writes: Vec<u8>,
    pub undo_log: Vec<Write>,
}

/// Empty buffers for later blocks, whose pages are already mapped.
#[derive(Clone, Default)]
pub(crate) struct SpareBuffers {
    encoded_writes: Vec<u8>,
    undo_logs: Vec<Vec<Write>>,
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
        Self { accounts, encoded_writes: &mut log.encoded_writes, undo_log: &mut log.undo_log }
    }

    pub fn get_accounts(&self) -> &AccountStore {
        self.accounts
    }

    pub fn apply_write(&mut self, write: Write) {
        write.serialize(self.encoded_writes).expect("writing to a Vec cannot fail");
        self.undo_log.push(self.accounts.apply_write(write));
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
        let (byte_count, write_count) = (self.encoded_writes.len(), self.undo_log.len());
        operation(self).inspect_err(|_| {
            self.encoded_writes.truncate(byte_count);
            for write in self.undo_log.drain(write_count..).rev() {
                self.accounts.apply_write(write);
            }
        })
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
            self.encoded_writes.extend_from_slice(&encode_balance(kind, account, asset, amount));
            self.undo_log.push(Write::Balance { kind, account, asset, amount: old_amount });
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
