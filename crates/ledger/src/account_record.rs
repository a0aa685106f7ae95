//! One account's stored state, and the lazy refund that its view shows.
//!
//! A lock has expired once `clock > deadline`. Nothing is written at that moment: readers treat
//! locked funds as available and `generation` as one higher. The account's next transaction moves
//! the funds, and the renewal of its deadline stores the higher generation.

use std::{collections::BTreeMap, sync::Arc};

use bexley_types::{
    AccountId, Amount, Ed25519PublicKey, LedgerTime, MAX_TRADING_KEYS_PER_ACCOUNT, Timestamp,
    TradingKey,
    client_protocol::{AccountView, BalanceView},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    KeyRole,
    account_store::{BalanceKind, Write},
    account_table::AssetAmount,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockStatus {
    pub deadline: LedgerTime,
    /// Counts the lock's expiries. An order of an older generation must not match.
    pub generation: u32,
}

impl LockStatus {
    pub fn is_expired(self, clock: LedgerTime) -> bool {
        clock > self.deadline
    }

    /// Converts a stored status to the one that holds at `clock`.
    pub(crate) fn apply_expiry(self, clock: LedgerTime) -> Self {
        Self { generation: self.generation.wrapping_add(self.is_expired(clock).into()), ..self }
    }
}

/// One pointer wide, because most accounts have none. `None` is the only form of an empty list.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TradingKeys(Option<Arc<Vec<TradingKey>>>);

impl TradingKeys {
    pub fn new(keys: Vec<TradingKey>) -> Self {
        Self((!keys.is_empty()).then(|| Arc::new(keys)))
    }

    pub fn as_slice(&self) -> &[TradingKey] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

/// The fields that authorize an account's transactions and requests.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Credentials {
    pub owner_key: Ed25519PublicKey,
    pub next_nonce: u64,
    pub trading_keys: TradingKeys,
}

impl Credentials {
    pub fn new(owner_key: Ed25519PublicKey) -> Self {
        Self { owner_key, next_nonce: 0, trading_keys: TradingKeys::default() }
    }

    #[inline]
    pub fn authorize_key(
        &self,
        public_key: &Ed25519PublicKey,
        log_time: Timestamp,
    ) -> Option<KeyRole> {
        if self.owner_key == *public_key {
            return Some(KeyRole::Owner);
        }
        let is_valid = |key: &TradingKey| {
            key.public_key == *public_key && key.expires_at.is_none_or(|time| log_time <= time)
        };
        self.trading_keys.as_slice().iter().any(is_valid).then_some(KeyRole::Trading)
    }
}

/// An account as a snapshot chunk encodes it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountRecord {
    pub credentials: Credentials,
    pub lock: LockStatus,
    pub available: Vec<AssetAmount>,
    pub locked: Vec<AssetAmount>,
}

pub(crate) struct BorrowedRecord<'a> {
    pub credentials: &'a Credentials,
    pub lock: LockStatus,
    pub available: &'a [AssetAmount],
    pub locked: &'a [AssetAmount],
}

/// That of an account without trading keys and amounts.
pub(crate) const EMPTY_RECORD_BYTES: usize = 61;

impl BorrowedRecord<'_> {
    /// Returns the length of what `append_encoding` appends.
    #[inline]
    pub fn count_bytes(&self) -> usize {
        let count_key_bytes = |keys| borsh::object_length(keys).expect("it has an encoding");
        EMPTY_RECORD_BYTES
            + self.credentials.trading_keys.0.as_ref().map_or(0, count_key_bytes)
            + size_of_val(self.available)
            + size_of_val(self.locked)
    }

    /// Appends the Borsh encoding of an `AccountRecord`. Constant-length copies make it several
    /// times faster than the derived code.
    #[inline]
    pub fn append_encoding(&self, output: &mut Vec<u8>) {
        let Credentials { owner_key, next_nonce, trading_keys } = self.credentials;
        output.extend_from_slice(&owner_key.0);
        output.extend_from_slice(&next_nonce.to_le_bytes());
        match trading_keys.0 {
            None => output.push(0),
            Some(_) => trading_keys.serialize(output).expect("writing to a Vec cannot fail"),
        }
        output.extend_from_slice(&self.lock.deadline.0.to_le_bytes());
        output.extend_from_slice(&self.lock.generation.to_le_bytes());
        for amounts in [self.available, self.locked] {
            output.extend_from_slice(&(amounts.len() as u32).to_le_bytes());
            amounts.iter().for_each(|entry| output.extend_from_slice(&entry.encode()));
        }
    }
}

impl From<BorrowedRecord<'_>> for AccountRecord {
    fn from(BorrowedRecord { credentials, lock, available, locked }: BorrowedRecord<'_>) -> Self {
        let credentials = credentials.clone();
        Self { credentials, lock, available: available.to_vec(), locked: locked.to_vec() }
    }
}

impl AccountRecord {
    pub fn as_borrowed(&self) -> BorrowedRecord<'_> {
        let Self { credentials, lock, available, locked } = self;
        BorrowedRecord { credentials, lock: *lock, available, locked }
    }

    pub fn is_well_formed(&self, asset_count: usize) -> bool {
        let is_canonical = |amounts: &[AssetAmount]| {
            amounts.is_sorted_by(|left, right| left.asset.0 < right.asset.0)
                && (amounts.iter())
                    .all(|entry| entry.amount.0 != 0 && usize::from(entry.asset.0) < asset_count)
        };
        is_canonical(&self.available)
            && is_canonical(&self.locked)
            && self.credentials.trading_keys.as_slice().len() <= MAX_TRADING_KEYS_PER_ACCOUNT
            && self.credentials.trading_keys.as_slice().iter().all(|key| key.check_limits().is_ok())
    }

    /// Applies a write that names this account. The amounts may lose their order.
    pub fn apply_write(&mut self, write: &Write) {
        match *write {
            Write::Balance { kind, asset, amount, .. } => {
                let amounts = match kind {
                    BalanceKind::Available => &mut self.available,
                    BalanceKind::Locked => &mut self.locked,
                };
                amounts.retain(|entry| entry.asset.0 != asset.0);
                amounts.extend((amount.0 != 0).then_some(AssetAmount { asset, amount }));
            }
            Write::Lock { ref status, .. } => self.lock = **status,
            Write::Credentials { ref credentials, .. } => {
                self.credentials = (**credentials).clone()
            }
            Write::OpenAccount { .. } | Write::RemoveLastAccount => {}
        }
    }

    pub fn into_view(self, account: AccountId, clock: LedgerTime) -> AccountView {
        let mut balances = BTreeMap::new();
        let available = self.available.iter().map(|entry| (*entry, false));
        let locked = self.locked.iter().map(|entry| (*entry, !self.lock.is_expired(clock)));
        for (AssetAmount { asset, amount }, is_locked) in available.chain(locked) {
            let empty = BalanceView { asset, available: Amount::ZERO, locked: Amount::ZERO };
            let balance = balances.entry(asset).or_insert(empty);
            let total = if is_locked { &mut balance.locked } else { &mut balance.available };
            // The supply cap bounds the sum, except in the chunk of a forged proof.
            total.0 = total.0.saturating_add(amount.0);
        }
        AccountView {
            account,
            owner_key: self.credentials.owner_key,
            next_nonce: self.credentials.next_nonce,
            lock_deadline: self.lock.deadline,
            lock_generation: self.lock.apply_expiry(clock).generation,
            trading_keys: self.credentials.trading_keys.as_slice().to_vec(),
            balances: balances.into_values().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{
        AssetId, KeyLimit, MAX_LIMITS_PER_KEY, MAX_SNAPSHOT_CHUNK_BYTES, MarketId, RulesVersion,
    };

    use super::*;
    use crate::ACCOUNTS_PER_CHUNK;

    #[test]
    fn a_chunk_of_the_largest_accounts_fits_its_limit() {
        let public_key = Ed25519PublicKey([0; 32]);
        let limits =
            vec![KeyLimit { market: MarketId(0), max_quantity_lots: 1 }; MAX_LIMITS_PER_KEY];
        let key = TradingKey { public_key, expires_at: Some(Timestamp(1)), limits };
        let trading_keys = TradingKeys::new(vec![key; MAX_TRADING_KEYS_PER_ACCOUNT]);
        // One more record stands for the chunk's header.
        for (version, record_count) in
            [(RulesVersion::V1, ACCOUNTS_PER_CHUNK as usize + 1), (RulesVersion::NEWEST, 2)]
        {
            let entry = AssetAmount { asset: AssetId(0), amount: Amount(1) };
            let amounts = vec![entry; version.get_config().max_asset_count];
            let trading_keys = trading_keys.clone();
            let record = AccountRecord {
                credentials: Credentials { trading_keys, ..Credentials::new(public_key) },
                lock: LockStatus::default(),
                available: amounts.clone(),
                locked: amounts,
            };
            let byte_count = borsh::object_length(&record).unwrap();
            assert_eq!(record.as_borrowed().count_bytes(), byte_count);
            assert!(byte_count * record_count <= MAX_SNAPSHOT_CHUNK_BYTES);
        }
    }
}
