//! One account's stored state, and the lazy refund that its view shows.
//!
//! A lock has expired once `clock > deadline`. Nothing is written at that moment: readers treat
//! locked funds as available and `generation` as one higher. The account's next transaction moves
//! the funds, and the renewal of its deadline stores the higher generation.

use std::{io, sync::Arc};

use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, LedgerTime, MAX_TRADING_KEYS_PER_ACCOUNT,
    TradingKey,
    client_protocol::{AccountView, BalanceView},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::amount_table::{AmountEntry, AmountKey, BalanceKind};

/// That of an account without trading keys and amounts.
pub(crate) const EMPTY_RECORD_BYTES: usize = 61;
/// An `AssetId` and an `Amount`.
pub(crate) const AMOUNT_BYTES: usize = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockStatus {
    pub deadline: LedgerTime,
    /// Counts the lock's expiries. An order of an older generation must not match.
    pub generation: u32,
}

impl LockStatus {
    /// Each expiry takes a transaction and `receipt_ttl_us`, so no chain has reached it.
    pub(crate) const MAX_GENERATION: u32 = u32::MAX >> 1;

    pub fn is_expired(self, clock: LedgerTime) -> bool {
        clock > self.deadline
    }

    /// Converts a stored status to the one that holds at `clock`.
    pub(crate) fn apply_expiry(self, clock: LedgerTime) -> Self {
        let generation = self.generation.wrapping_add(self.is_expired(clock).into());
        Self { generation: generation & Self::MAX_GENERATION, ..self }
    }
}

/// One pointer wide, because most accounts have none. `None` is the only form of an empty list.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TradingKeys(Option<Arc<Vec<TradingKey>>>);

impl TradingKeys {
    pub const NONE: Self = Self(None);

    pub fn new(keys: Vec<TradingKey>) -> Self {
        Self((!keys.is_empty()).then(|| Arc::new(keys)))
    }

    pub fn as_slice(&self) -> &[TradingKey] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

/// The fields that authorize an account's transactions and requests.
#[derive(Clone, BorshSerialize)]
pub(crate) struct Credentials {
    pub owner_key: Ed25519PublicKey,
    pub next_nonce: u64,
    pub trading_keys: TradingKeys,
}

impl Default for Credentials {
    fn default() -> Self {
        Self { owner_key: Ed25519PublicKey::ZERO, next_nonce: 0, trading_keys: TradingKeys::NONE }
    }
}

/// An account as a snapshot chunk encodes it: the Borsh encoding of its credentials, its lock, and
/// its lists of available and of locked amounts. A scan reuses one record, and so allocates nothing.
#[derive(Clone, Default)]
pub(crate) struct AccountRecord {
    pub credentials: Credentials,
    pub lock: LockStatus,
    /// The available amounts precede the locked ones.
    pub entries: Vec<AmountEntry>,
}

#[inline(always)]
fn read_array<const LENGTH: usize>(bytes: &mut &[u8]) -> io::Result<[u8; LENGTH]> {
    let (array, rest) = bytes.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    *bytes = rest;
    Ok(*array)
}

impl AccountRecord {
    /// Constant-length copies make this and `read_encoding` several times faster than derived code.
    #[inline]
    pub fn append_encoding(&self, output: &mut Vec<u8>) {
        let Credentials { owner_key, next_nonce, trading_keys } = &self.credentials;
        output.extend_from_slice(&owner_key.0);
        output.extend_from_slice(&next_nonce.to_le_bytes());
        match trading_keys.0 {
            None => output.push(0),
            Some(_) => trading_keys.serialize(output).expect("writing to a Vec cannot fail"),
        }
        output.extend_from_slice(&self.lock.deadline.0.to_le_bytes());
        output.extend_from_slice(&self.lock.generation.to_le_bytes());
        let available =
            self.entries.iter().take_while(|it| it.0.get_kind() == BalanceKind::Available);
        for entries in <[_; 2]>::from(self.entries.split_at(available.count())) {
            output.extend_from_slice(&(entries.len() as u32).to_le_bytes());
            for (key, amount) in entries {
                let bits = u128::from(key.get_asset().0) | u128::from(amount.0) << u16::BITS;
                output.extend_from_slice(&bits.to_le_bytes()[..AMOUNT_BYTES]);
            }
        }
    }

    /// Replaces this record with the one at the start of `bytes`, and advances them.
    #[inline]
    pub fn read_encoding(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        self.credentials.owner_key = Ed25519PublicKey(read_array(bytes)?);
        self.credentials.next_nonce = u64::from_le_bytes(read_array(bytes)?);
        self.credentials.trading_keys = match bytes.first() {
            Some(0) => read_array::<1>(bytes).map(|_| TradingKeys::NONE)?,
            _ => TradingKeys::deserialize(bytes)?,
        };
        self.lock.deadline = LedgerTime(u64::from_le_bytes(read_array(bytes)?));
        self.lock.generation = u32::from_le_bytes(read_array(bytes)?);
        self.entries.clear();
        for kind in [BalanceKind::Available, BalanceKind::Locked] {
            for _ in 0..u32::from_le_bytes(read_array(bytes)?) {
                let key = AmountKey::new(kind, AssetId(u16::from_le_bytes(read_array(bytes)?)));
                self.entries.push((key, Amount(u64::from_le_bytes(read_array(bytes)?))));
            }
        }
        Ok(())
    }

    #[inline]
    pub fn is_well_formed(&self, asset_count: usize) -> bool {
        let trading_keys = self.credentials.trading_keys.as_slice();
        self.entries.is_sorted_by(|left, right| left.0 < right.0)
            && (self.entries.iter())
                .all(|(key, amount)| amount.0 != 0 && usize::from(key.get_asset().0) < asset_count)
            && self.lock.generation <= LockStatus::MAX_GENERATION
            && trading_keys.len() <= MAX_TRADING_KEYS_PER_ACCOUNT
            && trading_keys.iter().all(|key| key.check_limits().is_ok())
    }

    pub fn into_view(mut self, account: AccountId, clock: LedgerTime) -> AccountView {
        self.entries.sort_by_key(|(key, _)| key.get_asset());
        let create_balance = |entries: &[AmountEntry]| {
            let (asset, available, locked) = (entries[0].0.get_asset(), Amount::ZERO, Amount::ZERO);
            let mut balance = BalanceView { asset, available, locked };
            for (key, amount) in entries {
                let is_locked =
                    key.get_kind() == BalanceKind::Locked && !self.lock.is_expired(clock);
                let total = if is_locked { &mut balance.locked } else { &mut balance.available };
                // The supply cap bounds the sum, except in the chunk of a forged proof.
                total.0 = total.0.saturating_add(amount.0);
            }
            balance
        };
        let asset_entries =
            self.entries.chunk_by(|left, right| left.0.get_asset() == right.0.get_asset());
        AccountView {
            account,
            owner_key: self.credentials.owner_key,
            next_nonce: self.credentials.next_nonce,
            lock_deadline: self.lock.deadline,
            lock_generation: self.lock.apply_expiry(clock).generation,
            trading_keys: self.credentials.trading_keys.as_slice().to_vec(),
            balances: asset_entries.map(create_balance).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{
        KeyLimit, MAX_LIMITS_PER_KEY, MAX_SNAPSHOT_CHUNK_BYTES, MarketId, RulesVersion, Timestamp,
        encode_value,
    };

    use super::*;
    use crate::ACCOUNTS_PER_CHUNK;

    #[test]
    fn the_largest_accounts_have_their_borsh_encoding_and_fit_a_chunk() {
        let owner_key = Ed25519PublicKey([3; 32]);
        let limits =
            vec![KeyLimit { market: MarketId(0), max_quantity_lots: 1 }; MAX_LIMITS_PER_KEY];
        let key = TradingKey { public_key: owner_key, expires_at: Some(Timestamp(1)), limits };
        let trading_keys = TradingKeys::new(vec![key; MAX_TRADING_KEYS_PER_ACCOUNT]);
        let credentials = Credentials { owner_key, next_nonce: 5, trading_keys };
        let lock = LockStatus { deadline: LedgerTime(7), generation: 9 };
        // One more record stands for the chunk's header.
        for (version, record_count) in
            [(RulesVersion::V1, ACCOUNTS_PER_CHUNK as usize + 1), (RulesVersion::NEWEST, 2)]
        {
            let assets = (0..version.get_config().max_asset_count as u16).map(AssetId);
            let amounts: Vec<_> =
                assets.map(|it| (it, Amount(u64::MAX - u64::from(it.0)))).collect();
            let entries =
                [BalanceKind::Available, BalanceKind::Locked].into_iter().flat_map(|kind| {
                    amounts
                        .iter()
                        .map(move |(asset, amount)| (AmountKey::new(kind, *asset), *amount))
                });
            let record = AccountRecord {
                credentials: credentials.clone(),
                lock,
                entries: entries.collect(),
            };
            let mut bytes = Vec::new();
            record.append_encoding(&mut bytes);
            assert!(bytes == encode_value(&(&credentials, lock, &amounts, &amounts)));
            assert!(bytes.len() * record_count <= MAX_SNAPSHOT_CHUNK_BYTES);
        }
    }
}
