//! Finds an account by its owner key, in 8 bytes per account.
//!
//! The index stores keyed hashes, not keys, so a lookup yields candidates. It is derived state:
//! its random hash key affects no result. Small sorted shards never need a global rehash.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use bexley_types::{AccountId, Ed25519PublicKey};

/// About 500 accounts per shard at 2 million accounts.
const SHARD_COUNT: usize = 4_096;

#[derive(Clone)]
pub(crate) struct OwnerIndex {
    hasher: RandomState,
    shards: Vec<Arc<Vec<(u32, AccountId)>>>,
}

impl Default for OwnerIndex {
    fn default() -> Self {
        Self { hasher: RandomState::new(), shards: vec![Arc::default(); SHARD_COUNT] }
    }
}

impl OwnerIndex {
    /// Builds the index of `owner_keys`, which are in account order.
    pub fn build<'a>(owner_keys: impl ExactSizeIterator<Item = &'a Ed25519PublicKey>) -> Self {
        let mut index = Self::default();
        let capacity = owner_keys.len() / SHARD_COUNT * 9 / 8;
        let mut shards: Vec<_> = (0..SHARD_COUNT).map(|_| Vec::with_capacity(capacity)).collect();
        for (owner_key, account) in owner_keys.zip(0..) {
            let (shard_index, tag) = index.hash_key(owner_key);
            shards[shard_index].push((tag, AccountId(account)));
        }
        for (shard, mut entries) in index.shards.iter_mut().zip(shards) {
            if !entries.is_empty() {
                entries.sort_unstable();
                *shard = Arc::new(entries);
            }
        }
        index
    }

    /// Ends the sharing of every shard. The index must not be accessed again.
    pub fn release_shards(&mut self) {
        self.shards.clear();
    }

    fn hash_key(&self, owner_key: &Ed25519PublicKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(owner_key);
        (hash as usize % SHARD_COUNT, (hash >> 32) as u32)
    }

    pub fn find_candidates(&self, owner_key: &Ed25519PublicKey) -> impl Iterator<Item = AccountId> {
        let (shard_index, tag) = self.hash_key(owner_key);
        let shard = &self.shards[shard_index];
        let start = shard.partition_point(|entry| entry.0 < tag);
        shard[start..].iter().take_while(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    /// Yields each account whose hash equals that of a lower account.
    pub fn iter_collisions(&self) -> impl Iterator<Item = AccountId> {
        let pairs = self.shards.iter().flat_map(|shard| shard.windows(2));
        pairs.filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1)
    }

    pub fn insert(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, tag) = self.hash_key(owner_key);
        let shard = Arc::make_mut(&mut self.shards[shard_index]);
        shard.insert(shard.partition_point(|entry| *entry < (tag, account)), (tag, account));
    }

    pub fn remove(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, _) = self.hash_key(owner_key);
        Arc::make_mut(&mut self.shards[shard_index]).retain(|entry| entry.1 != account);
    }
}
