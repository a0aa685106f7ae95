//! A keyed hash table that resizes one shard at a time and supports prefetching.
//!
//! Each shard uses linear probing and always has a vacant slot. A slot stores 32 hash bits, so a
//! resize reads no key. The caller compares keys, which may be stored outside the table.

use std::hash::{BuildHasher, Hash};

use bexley_types::prefetch_address;
use foldhash::quality::RandomState;

const MIN_SHARD_CAPACITY: usize = 8;
const MAX_LOAD_PERCENT: usize = 70;

#[derive(Clone, Copy)]
pub struct KeyHash {
    shard_index: usize,
    /// Never 0, which marks a vacant slot.
    tag: u32,
}

#[derive(Clone, Copy, Default)]
struct Slot<V> {
    tag: u32,
    value: V,
}

#[derive(Clone, Default)]
struct Shard<V> {
    slots: Box<[Slot<V>]>,
    occupied_count: usize,
}

#[derive(Clone)]
pub struct ShardedTable<V, const SHARD_COUNT: usize> {
    hasher: RandomState,
    shards: Box<[Shard<V>]>,
}

impl<V: Copy + Default, const SHARD_COUNT: usize> Default for ShardedTable<V, SHARD_COUNT> {
    fn default() -> Self {
        Self { hasher: RandomState::default(), shards: vec![Shard::default(); SHARD_COUNT].into() }
    }
}

impl<V: Copy + Default, const SHARD_COUNT: usize> ShardedTable<V, SHARD_COUNT> {
    pub fn hash_key(&self, key: impl Hash) -> KeyHash {
        let hash = self.hasher.hash_one(key);
        KeyHash { shard_index: hash as usize % SHARD_COUNT, tag: (hash >> 32) as u32 | 1 }
    }

    /// Starts loading the first two slots that a lookup probes.
    pub fn prefetch_slot(&self, hash: KeyHash) {
        let shard = &self.shards[hash.shard_index];
        let slot = shard.slots.as_ptr().wrapping_add(shard.get_home_index(hash.tag));
        prefetch_address(slot);
        prefetch_address(slot.wrapping_add(2).wrapping_byte_sub(1));
    }

    pub fn find_value(&self, hash: KeyHash, is_match: impl Fn(&V) -> bool) -> Option<&V> {
        let shard = &self.shards[hash.shard_index];
        shard.find_index(hash.tag, is_match).map(|index| &shard.slots[index].value)
    }

    pub fn find_value_mut(
        &mut self,
        hash: KeyHash,
        is_match: impl Fn(&V) -> bool,
    ) -> Option<&mut V> {
        let shard = &mut self.shards[hash.shard_index];
        shard.find_index(hash.tag, is_match).map(|index| &mut shard.slots[index].value)
    }

    /// Inserts `value` like `insert_value`, unless one passes `is_match`.
    pub fn find_or_insert(
        &mut self,
        hash: KeyHash,
        is_match: impl Fn(&V) -> bool,
        value: V,
        is_live: impl Fn(&V) -> bool,
    ) -> &mut V {
        match self.shards[hash.shard_index].find_index(hash.tag, is_match) {
            Some(index) => &mut self.shards[hash.shard_index].slots[index].value,
            None => self.insert_value(hash, value, is_live),
        }
    }

    /// Inserts a value whose key is absent. A resize drops the values that fail `is_live`.
    pub fn insert_value(
        &mut self,
        hash: KeyHash,
        value: V,
        is_live: impl Fn(&V) -> bool,
    ) -> &mut V {
        let shard = &mut self.shards[hash.shard_index];
        if shard.occupied_count * 100 >= shard.slots.len() * MAX_LOAD_PERCENT {
            // The growth factor differs by shard, so that shards do not resize simultaneously.
            shard.resize(200 + 100 * hash.shard_index / SHARD_COUNT, is_live);
        }
        shard.insert_slot(Slot { tag: hash.tag, value })
    }

    /// The order differs between processes.
    pub fn iter_values(&self) -> impl Iterator<Item = &V> {
        let slots = self.shards.iter().flat_map(|shard| &shard.slots);
        slots.filter(|slot| slot.tag != 0).map(|slot| &slot.value)
    }

    pub fn remove_value(&mut self, hash: KeyHash, is_match: impl Fn(&V) -> bool) {
        let shard = &mut self.shards[hash.shard_index];
        if let Some(index) = shard.find_index(hash.tag, is_match) {
            shard.remove_slot(index);
        }
    }
}

impl<V: Copy + Default> Shard<V> {
    fn get_home_index(&self, tag: u32) -> usize {
        (u64::from(tag).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() { 0 } else { index + 1 }
    }

    fn find_index(&self, tag: u32, is_match: impl Fn(&V) -> bool) -> Option<usize> {
        let mut index = self.get_home_index(tag);
        loop {
            let slot = self.slots.get(index).filter(|slot| slot.tag != 0)?;
            if slot.tag == tag && is_match(&slot.value) {
                return Some(index);
            }
            index = self.get_next_index(index);
        }
    }

    fn insert_slot(&mut self, slot: Slot<V>) -> &mut V {
        let mut index = self.get_home_index(slot.tag);
        while self.slots[index].tag != 0 {
            index = self.get_next_index(index);
        }
        self.slots[index] = slot;
        self.occupied_count += 1;
        &mut self.slots[index].value
    }

    /// Backward-shift deletion, which leaves no tombstone.
    fn remove_slot(&mut self, mut vacant_index: usize) {
        let mut index = self.get_next_index(vacant_index);
        while self.slots[index].tag != 0 {
            let home_index = self.get_home_index(self.slots[index].tag);
            if index.wrapping_sub(home_index) >= index.wrapping_sub(vacant_index) {
                self.slots[vacant_index] = self.slots[index];
                vacant_index = index;
            }
            index = self.get_next_index(index);
        }
        self.slots[vacant_index].tag = 0;
        self.occupied_count -= 1;
    }

    #[cold]
    fn resize(&mut self, capacity_percent: usize, is_live: impl Fn(&V) -> bool) {
        let mut live_slots = std::mem::take(self).slots.into_vec();
        let mut live_count = 0;
        // Branch-free compaction: `retain` mispredicts on every other slot.
        for index in 0..live_slots.len() {
            let slot = live_slots[index];
            live_slots[live_count] = slot;
            live_count += usize::from((slot.tag != 0) & is_live(&slot.value));
        }
        let capacity = MIN_SHARD_CAPACITY + live_count * capacity_percent / 100;
        self.slots = vec![Slot::default(); capacity].into();
        live_slots[..live_count].iter().for_each(|slot| _ = self.insert_slot(*slot));
    }
}
