//! Finds an account by its owner key, in 5 bytes per account.
//!
//! The index stores 20 bits of a keyed hash, not keys, so a lookup yields candidates: about ten at
//! 10 million accounts. It is derived state: its random hash key affects no result. Small sorted
//! shards never need a global rehash.

use std::{
    hash::{BuildHasher, RandomState},
    iter::once,
    sync::Arc,
    thread,
};

use bexley_types::{AccountId, Ed25519PublicKey};

use crate::key_table::KeyTable;

const SHARD_COUNT: usize = 4_096;

/// A shard is sorted by `tag` and then by `account`, so a parent precedes its sub-accounts.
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

/// Indexes the accounts of a snapshot, in no more memory than the index then takes.
pub(crate) struct OwnerIndexBuilder {
    index: OwnerIndex,
    shards: Vec<Vec<Entry>>,
    declared_count: u32,
}

impl OwnerIndexBuilder {
    /// `declared_count` is untrusted. It sizes the shards once a sixteenth of that many accounts
    /// have been added, so the memory is proportional to the input.
    pub fn new(declared_count: u32) -> Self {
        Self { index: OwnerIndex::default(), shards: vec![Vec::new(); SHARD_COUNT], declared_count }
    }

    #[cold]
    fn reserve_declared_count(&mut self) {
        let capacity = self.declared_count as usize / SHARD_COUNT * 17 / 16;
        for shard in &mut self.shards {
            shard.reserve_exact(capacity.saturating_sub(shard.len()));
        }
    }

    #[inline]
    pub fn add_account(&mut self, account: AccountId, owner_key: &Ed25519PublicKey) {
        if account.0 == self.declared_count / 16 {
            self.reserve_declared_count();
        }
        let (shard_index, tag) = self.index.hash_key(owner_key);
        reserve_entry(&mut self.shards[shard_index]).push(Entry { tag, account });
    }

    /// Also returns the accounts that have the owner key of an earlier one, ascending.
    pub fn build(self, keys: &KeyTable, thread_count: usize) -> (OwnerIndex, Vec<AccountId>) {
        let Self { mut index, mut shards, .. } = self;
        let mut groups = shards.chunks_mut(SHARD_COUNT.div_ceil(thread_count));
        let sort_group = |group: &mut [Vec<Entry>]| {
            Vec::from_iter(group.iter_mut().flat_map(|entries| sort_shard(entries, keys)))
        };
        #[expect(clippy::disallowed_methods, reason = "the result does not depend on timing")]
        let mut duplicates: Vec<_> = thread::scope(|scope| {
            let own_group = groups.next().expect("SHARD_COUNT is not 0");
            let threads = Vec::from_iter(groups.map(|it| scope.spawn(move || sort_group(it))));
            let results = threads.into_iter().map(|it| it.join().expect("a sort has panicked"));
            once(sort_group(own_group)).chain(results).flatten().collect()
        });
        for (shard, entries) in index.shards.iter_mut().zip(shards).filter(|it| !it.1.is_empty()) {
            *shard = Arc::new(entries);
        }
        duplicates.sort_unstable();
        (index, duplicates)
    }
}

/// Returns the accounts that have the owner key of an earlier one.
fn sort_shard(entries: &mut [Entry], keys: &KeyTable) -> Vec<AccountId> {
    let get_key = |entry: &Entry| keys.get_owner_key(entry.account).expect("it is indexed");
    // The accounts of one tag stay in ascending order.
    entries.sort_by_key(|entry| entry.tag);
    // A loop of independent loads overlaps their cache misses.
    let prefixes = Vec::from_iter(entries.iter().map(|entry| {
        u64::from_le_bytes(*get_key(entry).0.first_chunk().expect("it has 32 bytes"))
    }));
    let mut run_start = 0;
    let duplicates = entries.iter().enumerate().filter(|&(position, entry)| {
        if entries[run_start].tag != entry.tag {
            run_start = position;
        }
        (run_start..position)
            .any(|it| prefixes[it] == prefixes[position] && get_key(&entries[it]) == get_key(entry))
    });
    duplicates.map(|(_, entry)| entry.account).collect()
}

#[inline]
fn reserve_entry(shard: &mut Vec<Entry>) -> &mut Vec<Entry> {
    if shard.len() == shard.capacity() {
        // Doubling would leave a third of the memory unused.
        shard.reserve_exact(1 + shard.len() / 8);
    }
    shard
}

impl OwnerIndex {
    /// Ends the sharing of every shard. The index must not be accessed again.
    pub fn release_shards(&mut self) {
        self.shards.clear();
    }

    /// Returns the shard's index, and the tag.
    fn hash_key(&self, owner_key: &Ed25519PublicKey) -> (usize, u8) {
        let hash = self.hasher.hash_one(owner_key);
        (hash as usize % SHARD_COUNT, (hash >> 32) as u8)
    }

    /// Returns the lowest account with `owner_key`. `keys` are those that the index covers.
    pub fn find_account(&self, owner_key: &Ed25519PublicKey, keys: &KeyTable) -> Option<AccountId> {
        let (shard_index, tag) = self.hash_key(owner_key);
        let shard = &self.shards[shard_index];
        let start = shard.partition_point(|entry| entry.tag < tag);
        let mut candidates =
            shard[start..].iter().take_while(|it| it.tag == tag).map(|it| it.account);
        candidates.clone().for_each(|account| keys.prefetch_account(account));
        candidates.find(|account| keys.has_owner_key(*account, owner_key) == Some(true))
    }

    pub fn insert(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, tag) = self.hash_key(owner_key);
        let shard = reserve_entry(Arc::make_mut(&mut self.shards[shard_index]));
        let position = shard.partition_point(|entry| (entry.tag, entry.account) < (tag, account));
        shard.insert(position, Entry { tag, account });
    }

    pub fn remove(&mut self, owner_key: &Ed25519PublicKey, account: AccountId) {
        let (shard_index, _) = self.hash_key(owner_key);
        Arc::make_mut(&mut self.shards[shard_index]).retain(|entry| { entry.account } != account);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_thread_count_finds_every_account_and_duplicate() {
        let create_key =
            |index: u32| Ed25519PublicKey(std::array::from_fn(|it| (index >> (it % 4 * 8)) as u8));
        for (account_count, thread_count) in [(500, 1), (500, 3), (900, 1), (900, 3)] {
            let (mut builder, mut keys) = (OwnerIndexBuilder::new(0), KeyTable::default());
            for account in (0..account_count).map(AccountId) {
                let key = create_key(account.0 % 500);
                keys.set_keys(account, &key, &crate::account_record::TradingKeys::NONE);
                builder.add_account(account, &key);
            }
            let (index, duplicates) = builder.build(&keys, thread_count);
            assert_eq!(duplicates, Vec::from_iter((500..account_count).map(AccountId)));
            for account in (0..500).map(AccountId) {
                assert_eq!(index.find_account(&create_key(account.0), &keys), Some(account));
            }
        }
    }

    #[test]
    fn a_false_account_count_reserves_no_memory() {
        let mut builder = OwnerIndexBuilder::new(u32::MAX);
        builder.add_account(AccountId(0), &Ed25519PublicKey([1; 32]));
        assert_eq!(builder.shards.iter().map(Vec::capacity).sum::<usize>(), 1);
    }
}
