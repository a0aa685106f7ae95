//! Every account's owner key and trading keys. Only a new account or a change of a key writes to
//! it, so a snapshot, a matcher's second ledger and its `KeyDirectory` share nearly all of it.

use bexley_types::{AccountId, Ed25519PublicKey, Timestamp, TradingKey};

use crate::{
    KeyRole, account_record::TradingKeys, owner_keys::OwnerKeys, paged_vector::PagedVector,
};

#[derive(Clone, Default)]
pub(crate) struct KeyTable {
    pub owner_keys: OwnerKeys,
    /// It ends after the last account that has had one, and its pages without any are shared.
    trading_keys: PagedVector<TradingKeys, 127>,
}

impl KeyTable {
    pub fn get_count(&self) -> u32 {
        self.owner_keys.len() as u32
    }

    #[inline]
    pub fn get_owner_key(&self, account: AccountId) -> Option<Ed25519PublicKey> {
        self.owner_keys.get_key(account.0 as usize)
    }

    /// See `OwnerKeys::has_key`.
    #[inline]
    pub fn has_owner_key(&self, account: AccountId, key: &Ed25519PublicKey) -> Option<bool> {
        self.owner_keys.has_key(account.0 as usize, key)
    }

    /// It is empty for an account that does not exist.
    #[inline]
    pub fn get_trading_keys(&self, account: AccountId) -> &TradingKeys {
        static NONE: TradingKeys = TradingKeys::NONE;
        self.trading_keys.get(account.0 as usize).unwrap_or(&NONE)
    }

    #[inline]
    pub fn authorize_key(
        &self,
        account: AccountId,
        public_key: &Ed25519PublicKey,
        log_time: Timestamp,
    ) -> Option<KeyRole> {
        if self.has_owner_key(account, public_key)? {
            return Some(KeyRole::Owner);
        }
        let is_valid = |key: &TradingKey| {
            key.public_key == *public_key && key.expires_at.is_none_or(|time| log_time <= time)
        };
        self.get_trading_keys(account).as_slice().iter().any(is_valid).then_some(KeyRole::Trading)
    }

    /// `account` exists or is the next one. Returns whether anything changed.
    #[inline]
    pub fn set_keys(
        &mut self,
        account: AccountId,
        owner_key: &Ed25519PublicKey,
        trading_keys: &TradingKeys,
    ) -> bool {
        let index = account.0 as usize;
        let has_new_owner_key = self.has_owner_key(account, owner_key) != Some(true);
        if has_new_owner_key {
            self.owner_keys.set_key(index, *owner_key);
        }
        let has_new_trading_keys = self.get_trading_keys(account) != trading_keys;
        if has_new_trading_keys {
            self.trading_keys.grow_to_length(index + 1, TradingKeys::NONE);
            self.trading_keys[index] = trading_keys.clone();
        }
        has_new_owner_key || has_new_trading_keys
    }

    /// The last account has no trading key.
    pub fn remove_last_account(&mut self) {
        let account = AccountId(self.get_count() - 1);
        assert!(self.get_trading_keys(account).as_slice().is_empty(), "a removed account has keys");
        self.owner_keys.remove_last();
    }

    /// Starts loading what `authorize_key` reads first. It accepts any ID.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.owner_keys.prefetch_key(account.0 as usize);
        self.trading_keys.prefetch_element(account.0 as usize);
    }
}
