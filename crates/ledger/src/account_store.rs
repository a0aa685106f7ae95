//! All accounts, in three tables.
//!
//! Fills write to the lock table alone, apart from the fee account, so a snapshot under load
//! duplicates at most that table. `asset_totals` follows every amount that is stored, whatever the
//! rule that stored it, which makes it an independent check of each asset's supply.

use bexley_types::{AccountId, Amount, AssetId, Ed25519PublicKey, OverlayVector};
use borsh::BorshSerialize;

use crate::{
    LockStatus,
    account_record::{AccountRecord, BorrowedRecord, Credentials},
    account_table::{AccountTable, AssetAmount},
    asset_sums::AssetSums,
    lock_row::LockRow,
    owner_index::OwnerIndex,
};

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum BalanceKind {
    Available,
    Locked,
}

/// A change to the accounts. `state_digest` hashes its encoding; the undo log holds its inverse.
/// The rare variants are boxed, which keeps it at 16 bytes.
#[derive(Clone, BorshSerialize)]
pub(crate) enum Write {
    Balance {
        kind: BalanceKind,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    },
    Lock {
        account: AccountId,
        status: Box<LockStatus>,
    },
    Credentials {
        account: AccountId,
        credentials: Box<Credentials>,
    },
    OpenAccount {
        owner_key: Box<Ed25519PublicKey>,
    },
    /// Occurs only in the undo log.
    RemoveLastAccount,
}

impl Write {
    /// Returns the existing account that it modifies.
    pub fn get_account(&self) -> Option<AccountId> {
        match *self {
            Self::Balance { account, .. }
            | Self::Lock { account, .. }
            | Self::Credentials { account, .. } => Some(account),
            Self::OpenAccount { .. } | Self::RemoveLastAccount => None,
        }
    }
}

/// With 64-byte elements, just under 1 MiB, which leaves space for the allocator's header.
const SEGMENT_LENGTH: usize = 16_256;

pub(crate) type CredentialTable = OverlayVector<Credentials, SEGMENT_LENGTH>;

#[derive(Clone)]
pub(crate) struct AccountStore {
    credentials: CredentialTable,
    available: AccountTable,
    /// Lock status with locked amounts.
    locks: OverlayVector<LockRow, SEGMENT_LENGTH>,
    owner_index: OwnerIndex,
    asset_totals: AssetSums,
    /// The stored amounts, available and locked.
    amount_count: u64,
}

impl AccountStore {
    pub fn new() -> Self {
        Self {
            credentials: OverlayVector::default(),
            available: AccountTable::default(),
            locks: OverlayVector::default(),
            owner_index: OwnerIndex::default(),
            asset_totals: AssetSums::default(),
            amount_count: 0,
        }
    }

    pub fn get_amount_count(&self) -> u64 {
        self.amount_count
    }

    pub fn get_count(&self) -> u32 {
        self.locks.len() as u32
    }

    pub fn get_asset_total(&self, asset: AssetId) -> u128 {
        self.asset_totals.get_sum(asset)
    }

    /// Returns the assets of which an amount was stored since the last call.
    pub fn take_written_assets(&mut self) -> Vec<AssetId> {
        self.asset_totals.take_written_assets()
    }

    pub fn mark_asset_written(&mut self, asset: AssetId) {
        self.asset_totals.get_sum_mut(asset);
    }

    pub fn clone_credentials(&self) -> CredentialTable {
        self.credentials.clone()
    }

    pub fn unshare_locks(&mut self) {
        self.locks.unshare_segments();
    }

    pub fn get_credentials(&self, account: AccountId) -> Option<&Credentials> {
        self.credentials.get(account.0 as usize)
    }

    /// Returns the stored status, without the effect of an expiry.
    #[inline]
    pub fn get_lock(&self, account: AccountId) -> Option<LockStatus> {
        self.locks.get(account.0 as usize).map(LockRow::get_lock)
    }

    fn get_lock_row(&self, account: AccountId) -> &LockRow {
        self.locks.get(account.0 as usize).expect("the account exists")
    }

    /// `account` must exist, here and in the other methods that return no `Option`.
    pub fn get_balance(&self, kind: BalanceKind, account: AccountId, asset: AssetId) -> Amount {
        match kind {
            BalanceKind::Available => self.available.get_amount(account.0 as usize, asset),
            BalanceKind::Locked => self.get_lock_row(account).get_amount(asset),
        }
    }

    pub fn get_locked_amounts(&self, account: AccountId) -> &[AssetAmount] {
        self.get_lock_row(account).get_amounts()
    }

    pub fn get_record(&self, account: AccountId) -> Option<BorrowedRecord<'_>> {
        let row = self.locks.get(account.0 as usize)?;
        Some(BorrowedRecord {
            credentials: self.get_credentials(account)?,
            lock: row.get_lock(),
            available: self.available.get_amounts(account.0 as usize),
            locked: row.get_amounts(),
        })
    }

    pub fn find_account(&self, owner_key: &Ed25519PublicKey) -> Option<AccountId> {
        self.owner_index.find_candidates(owner_key).find(|id| self.get_owner_key(*id) == owner_key)
    }

    fn get_owner_key(&self, account: AccountId) -> &Ed25519PublicKey {
        &self.get_credentials(account).expect("the account exists").owner_key
    }

    /// Returns the old and the new amount, or `None`, changing nothing, if `update` does.
    #[inline(always)]
    pub fn update_balance(
        &mut self,
        kind: BalanceKind,
        account: AccountId,
        asset: AssetId,
        update: impl FnOnce(Amount) -> Option<Amount>,
    ) -> Option<(Amount, Amount)> {
        let (old_amount, new_amount) = match kind {
            BalanceKind::Available => {
                self.available.update_amount(account.0 as usize, asset, update)
            }
            BalanceKind::Locked => self.locks[account.0 as usize].update_amount(asset, update),
        }?;
        let total = self.asset_totals.get_sum_mut(asset);
        *total = *total + u128::from(new_amount.0) - u128::from(old_amount.0);
        self.amount_count =
            self.amount_count + u64::from(new_amount.0 != 0) - u64::from(old_amount.0 != 0);
        Some((old_amount, new_amount))
    }

    /// Returns the write that undoes `write`.
    pub fn apply_write(&mut self, write: Write) -> Write {
        match write {
            Write::Balance { kind, account, asset, amount } => {
                let change = self.update_balance(kind, account, asset, |_| Some(amount));
                Write::Balance { kind, account, asset, amount: change.expect("update is Some").0 }
            }
            Write::Lock { account, mut status } => {
                let row = &mut self.locks[account.0 as usize];
                row.set_lock(std::mem::replace(&mut status, row.get_lock()));
                Write::Lock { account, status }
            }
            Write::Credentials { account, mut credentials } => {
                std::mem::swap(&mut self.credentials[account.0 as usize], &mut credentials);
                let owner_key = *self.get_owner_key(account);
                if owner_key != credentials.owner_key {
                    self.owner_index.remove(&credentials.owner_key, account);
                    self.owner_index.insert(&owner_key, account);
                }
                Write::Credentials { account, credentials }
            }
            Write::OpenAccount { owner_key } => {
                self.owner_index.insert(&owner_key, AccountId(self.get_count()));
                self.credentials.push(Credentials::new(*owner_key));
                self.available.push(&[]);
                self.locks.push(LockRow::default());
                Write::RemoveLastAccount
            }
            Write::RemoveLastAccount => {
                assert!(self.locks.pop().get_amounts().is_empty(), "a removed account holds funds");
                self.available.remove_last_account();
                let owner_key = Box::new(self.credentials.pop().owner_key);
                self.owner_index.remove(&owner_key, AccountId(self.get_count()));
                Write::OpenAccount { owner_key }
            }
        }
    }

    /// Appends a well-formed account without indexing it; `build_owner_index` follows the last.
    pub fn push_record(&mut self, record: AccountRecord) {
        for entry in record.available.iter().chain(&record.locked) {
            *self.asset_totals.get_sum_mut(entry.asset) += u128::from(entry.amount.0);
        }
        self.amount_count += (record.available.len() + record.locked.len()) as u64;
        self.credentials.push(record.credentials);
        self.available.push(&record.available);
        self.locks.push(LockRow::new(record.lock, &record.locked));
    }

    /// Fails with the lowest account that has the owner key of an earlier one.
    pub fn build_owner_index(&mut self) -> Result<(), AccountId> {
        let owner_keys = (0..self.get_count()).map(|id| self.get_owner_key(AccountId(id)));
        self.owner_index = OwnerIndex::build(owner_keys);
        let is_duplicate = |id: &AccountId| self.find_account(self.get_owner_key(*id)) != Some(*id);
        self.owner_index.iter_collisions().filter(is_duplicate).min().map_or(Ok(()), Err)
    }

    /// For a snapshot that has encoded every account below `account`, and calls this per chunk.
    pub fn release_encoded_accounts(&mut self, account: AccountId) {
        self.owner_index.release_shards();
        self.credentials.release_previous_segment(account.0 as usize);
        self.available.release_previous_segment(account.0 as usize);
        self.locks.release_previous_segment(account.0 as usize);
    }

    #[inline]
    pub fn prefetch_credentials(&self, account: AccountId) {
        self.credentials.prefetch_element(account.0 as usize);
    }

    #[inline]
    pub fn prefetch_lock(&self, account: AccountId) {
        self.locks.prefetch_element(account.0 as usize);
    }

    /// Goes between the other two stages. It has an effect only while a snapshot shares the row.
    #[inline]
    pub fn prefetch_overlay_lock(&self, account: AccountId) {
        self.locks.prefetch_overlay_element(account.0 as usize);
    }

    /// It stalls unless `prefetch_lock` ran earlier.
    #[inline]
    pub fn prefetch_locked_amounts(&self, account: AccountId, assets: [AssetId; 2]) {
        if let Some(row) = self.locks.get(account.0 as usize) {
            row.prefetch_amounts(assets);
        }
    }
}
