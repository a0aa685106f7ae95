//! The account writes of one block, in execution order.
//!
//! Execution changes accounts only through this type, so `state_digest` and the undo log cover
//! every change. Writes that were rolled back leave no trace in either.

use bexley_types::{AccountId, Amount, AssetId, encode_value};

use crate::{
    account_store::{AccountStore, Write},
    amount_table::BalanceKind,
    asset_sums::AssetSums,
    chunked_log::{ChunkedLog, Chunks},
};

const ENCODED_BALANCE_BYTES: usize = 16;

pub(crate) struct WriteSet<'a> {
    accounts: &'a mut AccountStore,
    log: &'a mut WriteLog,
}

/// The buffers that a block's `WriteSet` fills. They are empty between two blocks or batches.
#[derive(Clone, Default)]
pub(crate) struct WriteLog {
    pub encoded_writes: ChunkedLog<u8>,
    pub undo_log: ChunkedLog<Write>,
}

/// Writes that have left a `WriteLog`.
#[derive(Clone)]
pub(crate) struct LoggedWrites {
    encoded_writes: Chunks<u8>,
    pub undo_log: Chunks<Write>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LogLength {
    byte_count: usize,
    write_count: usize,
}

impl WriteLog {
    #[inline]
    pub fn get_length(&self) -> LogLength {
        LogLength { byte_count: self.encoded_writes.len(), write_count: self.undo_log.len() }
    }

    /// Rolls back the writes after `length`.
    pub fn revert_to_length(&mut self, accounts: &mut AccountStore, length: LogLength) {
        self.encoded_writes.truncate_with(length.byte_count, drop);
        self.undo_log.truncate_with(length.write_count, |write| _ = accounts.apply_write(write));
    }

    pub fn take_writes(&mut self) -> LoggedWrites {
        let encoded_writes = self.encoded_writes.take_chunks();
        LoggedWrites { encoded_writes, undo_log: self.undo_log.take_chunks() }
    }

    pub fn append_writes(&mut self, writes: LoggedWrites) {
        self.encoded_writes.append_chunks(writes.encoded_writes);
        self.undo_log.append_chunks(writes.undo_log);
    }

    /// Rolls back `writes`, and leaves this log's own.
    pub fn revert_writes(&mut self, accounts: &mut AccountStore, writes: LoggedWrites) {
        let length = self.get_length();
        self.append_writes(writes);
        self.revert_to_length(accounts, length);
    }

    /// Maps `byte_count` for later writes. Encodings get a third: they last until their block has
    /// executed, and the undo log until it is final.
    pub fn map_spare_chunks(&mut self, byte_count: usize) {
        self.encoded_writes.map_spare_chunks(byte_count / 3, &u8::MAX);
        self.undo_log.map_spare_chunks(byte_count / 3 * 2, &Write::RemoveLastAccount);
    }
}

/// Empty buffers for later blocks, whose pages are already mapped.
#[derive(Clone, Default)]
pub(crate) struct SpareBuffers {
    /// A block takes it while it executes.
    pub log: WriteLog,
    /// Accumulates fees. Each user takes all sums before it returns.
    pub fees: AssetSums,
}

impl<'a> WriteSet<'a> {
    pub fn new(accounts: &'a mut AccountStore, log: &'a mut WriteLog) -> Self {
        Self { accounts, log }
    }

    pub fn get_accounts(&self) -> &AccountStore {
        self.accounts
    }

    pub fn apply_write(&mut self, write: Write) {
        let bytes = encode_value(&write);
        self.log.encoded_writes.reserve_space(bytes.len()).extend_from_slice(&bytes);
        self.log.undo_log.reserve_space(1).push(self.accounts.apply_write(write));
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
            (self.log.encoded_writes.reserve_space(ENCODED_BALANCE_BYTES))
                .extend_from_slice(&encode_balance(kind, account, asset, amount));
            (self.log.undo_log.reserve_space(1)).push(Write::Balance {
                kind,
                account,
                asset,
                amount: old_amount,
            });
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
) -> [u8; ENCODED_BALANCE_BYTES] {
    let key = (kind as u64) << 8 | u64::from(account.0) << 16 | u64::from(asset.0) << 48;
    (u128::from(key) | u128::from(amount.0) << 64).to_le_bytes()
}
