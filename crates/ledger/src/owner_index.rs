//! Finds an account by its owner key, in 5 bytes per account.
//!
//! The index stores 20 bits of a keyed hash, not keys, so a lookup yields candidates: about ten at
//! 10 million accounts. It is derived state: its random hash key affects no result. Small sorted
//! shards never need a global rehash.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use bexley_types::{AccountId, Ed25519PublicKey};

use crate::key_table::KeyTable;

const SHARD_COUNT: usize = 4_096;

/// A shard is sorted by `tag`.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Entry {
    tag: u8,
    account: AccountId,
}

#[derive(Clone)]
pub(crate) struct OwnerIndex {
    hasher: RandomState,
    shards: Vec<Arc<Vec<Entry>>>,
}

impl Default for OwnerIndex {
    fn default() -> Self {
        Self { hasher: RandomState::new(), shards: vec![Arc::default(); SHARD_COUNT] }
    }
}

fn get_tag(hash: u32) -> u8 {
    hash.to_be_bytes()[0]
}

/// Indexes the accounts of a snapshot. It keeps 44 bits of each hash, to find duplicates.
pub(crate) struct OwnerIndexBuilder {
    index: OwnerIndex,
    /// Each word has 32 bits of the hash above the account.
    shards: Vec<Vec<u64>>,
}

impl OwnerIndexBuilder {
    /// `account_count` only sizes the first allocations.
    pub fn new(account_count: u32) -> Self {
        let capacity = account_count.min(1 << 24) as usize / SHARD_COUNT * 9 / 8;
        let shards = (0..SHARD_COUNT).map(|_| Vec::with_capacity(capacity)).collect();
        Self { index: OwnerIndex::default(), shards }
    }

    #[inline]
    pub fn add_account(&mut self, account: AccountId, owner_key: &Ed25519PublicKey) {
        let (shard_index, hash) = self.index.hash_key(owner_key);
        self.shards[shard_index].push(u64::from(hash) << u32::BITS | u64::from(account.0));
    }

    /// Fails with the lowest account that has the owner key of an earlier one.
    pub fn build(self, keys: &KeyTable) -> Result<OwnerIndex, AccountId> {
        let Self { mut index, shards } = self;
        let split = |word: &u64| ((word >> u32::BITS) as u32, AccountId(*word as u32));
        let mut duplicates = Vec::new();
        for (shard, mut words) in index.shards.iter_mut().zip(shards).filter(|it| !it.1.is_empty())
        {
            words.sort_unstable();
            for run in words.chunk_by(|left, right| split(left).0 == split(right).0) {
                let get_key = |word| keys.get_owner_key(split(word).1);
                let is_duplicate =
                    |it: &usize| run[..*it].iter().any(|word| get_key(word) == get_key(&run[*it]));
                duplicates.extend((1..run.len()).find(is_duplicate).map(|it| split(&run[it]).1));
            }
            let entries = words
                .iter()
                .map(split)
                .map(|(hash, account)| Entry { tag: get_tag(hash), account });
            *shard = Arc::new(entries.collect());
        }
        duplicates.into_iter().min().map_or(Ok(index), Err)
    }
}

impl OwnerIndex {
    /// Ends the sharing of every shard. The index must not be accessed again.
    pub fn release_shards(&mut self) {
        self.shards.clear();
    }

    /// Returns the shard's index, and 32 other bits.
    fn hash_key(&self, owner_key: &Ed25519PublicKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(owner_key);
        (hash as usize % SHARD_COUNT, (hash >> 32) as u32)
    }

    /// `keys` are those that the index covers.
    pub fn find_account(&self, owner_key: &Ed25519PublicKey, keys: &KeyTable) -> Option<AccountId> {
        let (shard_index, hash) = self.hash_key(owner_key);
        let (shard, tag) = (&self.shards[shard_index], get_tag(hash));
        let start = shard.partition_point(|entry| entry.tag < tag);
        let mut candidates =
            shard[start..].iter().take_while(|it| it.tag == tag).map(|it| it.account);
        candidates.clone().for_each(|account| keys.prefetch_account(account));
        candidates.find(|account| keys.get_owner_key(*account) == Some(owner_key))
    }

    pub fn insert(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, hash) = self.hash_key(owner_key);
        let (shard, tag) = (Arc::make_mut(&mut self.shards[shard_index]), get_tag(hash));
        if shard.len() == shard.capacity() {
            // Doubling would leave a third of the memory unused.
            shard.reserve_exact(1 + shard.len() / 8);
        }
        shard.insert(shard.partition_point(|entry| entry.tag <= tag), Entry { tag, account });
    }

    pub fn remove(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, _) = self.hash_key(owner_key);
        Arc::make_mut(&mut self.shards[shard_index]).retain(|entry| { entry.account } != account);
    }
}
