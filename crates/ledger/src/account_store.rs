//! All accounts: their rows, their keys, and the index of their owner keys.
//!
//! Fills and payments write to the rows alone, so a snapshot under load duplicates only rows.
//! `asset_totals` follows every amount that is stored, whatever the rule that stored it, which makes
//! it an independent check of each asset's supply.

use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, OverlayVector, client_protocol::IdRange,
};
use borsh::BorshSerialize;

use crate::{
    LockStatus,
    account_record::{AccountRecord, Credentials, TradingKeys},
    account_row::AccountRow,
    amount_table::{AmountKey, BalanceKind},
    asset_sums::AssetSums,
    key_table::KeyTable,
    lock_periods::{LockPeriods, LockTerm, StoredLock},
    owner_index::OwnerIndex,
    owner_keys::OwnerKeys,
};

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
    AutomaticLock {
        account: AccountId,
        #[borsh(skip)]
        period: u32,
        generation: u32,
    },
    LockPeriods(Box<LockPeriods>),
}

impl Write {
    /// Returns the existing account that it modifies.
    pub fn get_account(&self) -> Option<AccountId> {
        match *self {
            Self::Balance { account, .. }
            | Self::Lock { account, .. }
            | Self::AutomaticLock { account, .. }
            | Self::Credentials { account, .. } => Some(account),
            Self::OpenAccount { .. } | Self::RemoveLastAccount | Self::LockPeriods(_) => None,
        }
    }

    fn get_lock(&self) -> Option<StoredLock> {
        match *self {
            Self::Lock { ref status, .. } => Some((**status).into()),
            Self::AutomaticLock { period, generation, .. } => {
                Some(StoredLock { term: LockTerm::Period(period), generation })
            }
            _ => None,
        }
    }
}

const _: () = assert!(size_of::<Write>() == 16);

/// 512 KiB of rows, the largest size class of the allocator. A larger block would waste 7%.
const SEGMENT_LENGTH: usize = 10_922;

#[derive(Clone, Default)]
pub(crate) struct AccountStore {
    keys: KeyTable,
    rows: OverlayVector<AccountRow, SEGMENT_LENGTH>,
    owner_index: OwnerIndex,
    asset_totals: AssetSums,
    lock_periods: LockPeriods,
    /// The stored amounts, available and locked.
    amount_count: u64,
}

impl AccountStore {
    pub fn get_amount_count(&self) -> u64 {
        self.amount_count
    }

    pub fn get_count(&self) -> u32 {
        self.rows.len() as u32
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

    #[inline]
    pub fn get_keys(&self) -> &KeyTable {
        &self.keys
    }

    pub fn get_owner_keys_mut(&mut self) -> &mut OwnerKeys {
        &mut self.keys.owner_keys
    }

    pub fn unshare_rows(&mut self) {
        self.rows.unshare_segments();
    }

    #[inline]
    pub fn get_row(&self, account: AccountId) -> Option<&AccountRow> {
        self.rows.get(account.0 as usize)
    }

    #[inline]
    pub fn get_credentials(&self, account: AccountId) -> Option<Credentials> {
        Some(Credentials {
            owner_key: self.keys.get_owner_key(account)?,
            next_nonce: self.get_row(account)?.get_next_nonce(),
            trading_keys: self.keys.get_trading_keys(account).clone(),
        })
    }

    /// Returns the stored status, without the effect of an expiry.
    #[inline]
    pub fn get_lock(&self, account: AccountId) -> Option<LockStatus> {
        Some(self.lock_periods.resolve_lock(self.get_row(account)?.get_lock()))
    }

    pub fn get_lock_periods(&self) -> &LockPeriods {
        &self.lock_periods
    }

    /// It accepts any ID.
    #[inline]
    pub fn has_automatic_lock(&self, account: AccountId) -> bool {
        self.lock_periods.get_open_period().is_some()
            && self.get_row(account).is_some_and(|it| self.lock_periods.is_automatic(it.get_lock()))
    }

    /// Returns the lock that `account` would have after `writes`, and whether it would be automatic.
    pub fn compute_lock<'a>(
        &'a self,
        account: AccountId,
        writes: impl Iterator<Item = &'a Write>,
    ) -> Option<(LockStatus, bool)> {
        let (mut lock, mut periods) = (self.get_row(account)?.get_lock(), &self.lock_periods);
        for write in writes {
            match write {
                Write::LockPeriods(written) => periods = written,
                _ if write.get_account() == Some(account) => {
                    lock = write.get_lock().unwrap_or(lock)
                }
                _ => {}
            }
        }
        Some((periods.resolve_lock(lock), periods.is_automatic(lock)))
    }

    /// `account` must exist, here and in the other methods that return no `Option`.
    #[inline]
    pub fn get_balance(&self, kind: BalanceKind, account: AccountId, asset: AssetId) -> Amount {
        self.rows[account.0 as usize].get_amount(AmountKey::new(kind, asset))
    }

    /// Replaces `record` with that of `account`, which has `owner_key`.
    #[inline]
    pub fn copy_record(
        &self,
        account: AccountId,
        owner_key: Ed25519PublicKey,
        record: &mut AccountRecord,
    ) {
        let row = &self.rows[account.0 as usize];
        let trading_keys = self.keys.get_trading_keys(account).clone();
        record.credentials =
            Credentials { owner_key, next_nonce: row.get_next_nonce(), trading_keys };
        record.lock = self.lock_periods.resolve_lock(row.get_lock());
        row.copy_entries(&mut record.entries);
    }

    /// Returns the record that `account` would have after those of `writes` that name it, with
    /// only the amounts of `assets`.
    pub fn compute_record<'a>(
        &'a self,
        account: AccountId,
        assets: IdRange,
        writes: impl Iterator<Item = &'a Write>,
    ) -> Option<AccountRecord> {
        let mut credentials = self.get_credentials(account)?;
        let mut row = self.get_row(account)?.select_assets(assets);
        let writes: Vec<_> =
            writes.filter(|it| it.get_account().is_none_or(|id| id == account)).collect();
        let (lock, _) = self.compute_lock(account, writes.iter().copied())?;
        for write in writes {
            match write {
                &Write::Balance { kind, asset, amount, .. } if assets.contains_id(asset.0) => {
                    row.update_amount(AmountKey::new(kind, asset), |_| Some(amount));
                }
                Write::Credentials { credentials: written, .. } => {
                    credentials = (**written).clone()
                }
                _ => {}
            }
        }
        Some(AccountRecord { credentials, lock, entries: row.list_entries() })
    }

    /// A family has one key, and this returns its parent.
    pub fn find_account(&self, owner_key: &Ed25519PublicKey) -> Option<AccountId> {
        self.owner_index.find_account(owner_key, &self.keys)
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
        let (old_amount, new_amount) =
            self.rows[account.0 as usize].update_amount(AmountKey::new(kind, asset), update)?;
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
            Write::Lock { account, .. } | Write::AutomaticLock { account, .. } => {
                let row = &mut self.rows[account.0 as usize];
                let StoredLock { term, generation } = row.get_lock();
                row.set_lock_and_nonce(write.get_lock().expect("it has one"), row.get_next_nonce());
                match term {
                    LockTerm::Deadline(deadline) => Write::Lock {
                        account,
                        status: Box::new(LockStatus { deadline, generation }),
                    },
                    LockTerm::Period(period) => {
                        Write::AutomaticLock { account, period, generation }
                    }
                }
            }
            Write::LockPeriods(mut periods) => {
                std::mem::swap(&mut self.lock_periods, &mut periods);
                Write::LockPeriods(periods)
            }
            Write::Credentials { account, mut credentials } => {
                let previous = self.get_credentials(account).expect("the account exists");
                let Credentials { owner_key, next_nonce, trading_keys } =
                    std::mem::replace(&mut *credentials, previous);
                let row = &mut self.rows[account.0 as usize];
                row.set_lock_and_nonce(row.get_lock(), next_nonce);
                self.keys.set_keys(account, &owner_key, &trading_keys);
                if owner_key != credentials.owner_key {
                    self.owner_index.remove(&credentials.owner_key, account);
                    self.owner_index.insert(&owner_key, account);
                }
                Write::Credentials { account, credentials }
            }
            Write::OpenAccount { owner_key } => {
                let account = AccountId(self.get_count());
                self.owner_index.insert(&owner_key, account);
                self.keys.set_keys(account, &owner_key, &TradingKeys::NONE);
                self.rows.push(AccountRow::default());
                Write::RemoveLastAccount
            }
            Write::RemoveLastAccount => {
                assert!(self.rows.pop().list_entries().is_empty(), "a removed account holds funds");
                let account = AccountId(self.get_count());
                let owner_key = Box::new(self.keys.get_owner_key(account).expect("it has a key"));
                self.keys.remove_last_account();
                self.owner_index.remove(&owner_key, account);
                Write::OpenAccount { owner_key }
            }
        }
    }

    /// Appends a well-formed account without its keys; `install_keys` follows the last.
    #[inline]
    pub fn push_row(&mut self, AccountRecord { credentials, lock, entries }: &AccountRecord) {
        for (key, amount) in entries {
            *self.asset_totals.get_sum_mut(key.get_asset()) += u128::from(amount.0);
        }
        self.amount_count += entries.len() as u64;
        self.rows.push(AccountRow::new((*lock).into(), credentials.next_nonce, entries));
    }

    pub fn install_keys(&mut self, keys: KeyTable, owner_index: OwnerIndex) {
        assert_eq!(keys.get_count(), self.get_count(), "the keys and the rows differ in number");
        (self.keys, self.owner_index) = (keys, owner_index);
    }

    /// For a snapshot that has encoded every account below `account`, and calls this per chunk.
    pub fn release_encoded_accounts(&mut self, account: AccountId) {
        self.owner_index.release_shards();
        self.rows.release_previous_segment(account.0 as usize);
    }

    #[inline]
    pub fn prefetch_row(&self, account: AccountId) {
        self.rows.prefetch_element(account.0 as usize);
    }

    /// Goes between the other two stages. It has an effect only while a snapshot shares the row.
    #[inline]
    pub fn prefetch_overlay_row(&self, account: AccountId) {
        self.rows.prefetch_overlay_element(account.0 as usize);
    }

    /// It stalls unless `prefetch_row` ran earlier.
    #[inline]
    pub fn prefetch_locked_amounts(&self, account: AccountId, assets: [AssetId; 2]) {
        if let Some(row) = self.get_row(account) {
            row.prefetch_locked_amounts(assets);
        }
    }
}
