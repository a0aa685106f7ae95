//! A hash table in shards, which its clones share until one writes. The caller compares keys, which
//! may be stored outside the table. Nothing iterates over it, so its random seed affects no result.

use std::{
    hash::{BuildHasher, Hash},
    sync::Arc,
};

use foldhash::quality::RandomState;
use hashbrown::HashTable;

const SHARD_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct HashIndex<T> {
    hasher: RandomState,
    /// A value is stored with 32 bits of its key's hash, so a resize reads no key.
    shards: Vec<Arc<HashTable<(u32, T)>>>,
}

impl<T> Default for HashIndex<T> {
    fn default() -> Self {
        let empty = Arc::new(HashTable::new());
        Self { hasher: RandomState::default(), shards: vec![empty; SHARD_COUNT] }
    }
}

/// `HashTable` reads both ends of a hash.
fn widen_tag(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl<T: Copy> HashIndex<T> {
    /// Returns the shard's index and the tag.
    fn hash_key(&self, key: impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        (hash as usize % SHARD_COUNT, (hash >> 32) as u32)
    }

    pub fn find_value(&self, key: impl Hash, is_match: impl Fn(T) -> bool) -> Option<T> {
        let (index, tag) = self.hash_key(key);
        let entry = self.shards[index].find(widen_tag(tag), |it| it.0 == tag && is_match(it.1));
        entry.map(|(_, value)| *value)
    }

    /// Replaces the value of `key` with the result of `update`, and returns the previous one.
    pub fn update_value(
        &mut self,
        key: impl Hash,
        is_match: impl Fn(T) -> bool,
        update: impl FnOnce(Option<T>) -> Option<T>,
    ) -> Option<T> {
        let (index, tag) = self.hash_key(key);
        let shard = Arc::make_mut(&mut self.shards[index]);
        let entry = shard.find_entry(widen_tag(tag), |it| it.0 == tag && is_match(it.1));
        let previous = entry.ok().map(|entry| entry.remove().0.1);
        if let Some(value) = update(previous) {
            shard.insert_unique(widen_tag(tag), (tag, value), |it| widen_tag(it.0));
        }
        previous
    }
}
