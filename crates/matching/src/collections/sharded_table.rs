//! A keyed hash table that resizes one shard at a time and supports prefetching.
//!
//! A key hashes to a bucket of whole cache lines, and overflows to the next bucket only if that one
//! is full. So one prefetch covers about 19 of 20 lookups. A slot stores 32 hash bits, so a resize
//! reads no key. The caller compares keys, which may be stored outside the table.

use std::hash::{BuildHasher, Hash};

use bexley_types::prefetch_value;
use foldhash::quality::RandomState;
use wide::{CmpEq, i32x4};

const MAX_LOAD_PERCENT: usize = 62;
/// A resized shard's capacity, in percent of its live values. It differs by shard, so that shards do
/// not resize simultaneously.
const CAPACITY_PERCENT: std::ops::Range<usize> = 220..320;
const VACANT_TAG: u32 = 0;

#[derive(Clone, Copy)]
pub struct KeyHash {
    shard_index: u32,
    /// Never `VACANT_TAG`.
    tag: u32,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Bucket<V, const LENGTH: usize> {
    tags: [u32; LENGTH],
    values: [V; LENGTH],
}

impl<V, const LENGTH: usize> Bucket<V, LENGTH> {
    /// Returns a bit for each slot with `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u32) -> u32 {
        const { assert!(4 <= LENGTH && LENGTH <= 8, "two vectors of four cover the tags") };
        let match_four = |start: usize| {
            let get_tag = |offset: usize| self.tags[start + offset].cast_signed();
            let tags = i32x4::new([get_tag(0), get_tag(1), get_tag(2), get_tag(3)]);
            tags.cmp_eq(i32x4::splat(tag.cast_signed())).move_mask().cast_unsigned() << start
        };
        match_four(0) | match_four(LENGTH - 4)
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.match_tag(VACANT_TAG) == 0
    }
}

/// The indexes of a bucket and of one of its slots.
type Position = (usize, usize);

/// Some bucket is not full. Every bucket from a value's home to the one before its own is full.
#[derive(Clone, Default)]
struct Shard<V, const LENGTH: usize> {
    buckets: Box<[Bucket<V, LENGTH>]>,
    /// How many more values fit before a resize.
    spare_count: usize,
}

/// `BUCKET_LENGTH` slots of `4 + size_of::<V>()` bytes should fill one or two cache lines.
#[derive(Clone)]
pub struct ShardedTable<V, const SHARD_COUNT: usize, const BUCKET_LENGTH: usize = 8> {
    hasher: RandomState,
    shards: Box<[Shard<V, BUCKET_LENGTH>]>,
}

impl<V: Copy + Default, const SHARD_COUNT: usize, const LENGTH: usize> Default
    for ShardedTable<V, SHARD_COUNT, LENGTH>
{
    fn default() -> Self {
        Self { hasher: RandomState::default(), shards: vec![Shard::default(); SHARD_COUNT].into() }
    }
}

impl<V: Copy + Default, const SHARD_COUNT: usize, const LENGTH: usize>
    ShardedTable<V, SHARD_COUNT, LENGTH>
{
    #[inline(always)]
    pub fn hash_key(&self, key: impl Hash) -> KeyHash {
        let hash = self.hasher.hash_one(key);
        KeyHash { shard_index: hash as u32 % SHARD_COUNT as u32, tag: (hash >> 32) as u32 | 1 }
    }

    /// Starts loading the first bucket that a lookup probes.
    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        let shard = &self.shards[hash.shard_index as usize];
        prefetch_value(shard.buckets.as_ptr().wrapping_add(shard.get_home_index(hash.tag)));
    }

    #[inline(always)]
    pub fn find_value(&self, hash: KeyHash, is_match: impl Fn(&V) -> bool) -> Option<&V> {
        let shard = &self.shards[hash.shard_index as usize];
        let (bucket_index, slot_index) = shard.find_position(hash.tag, is_match)?;
        Some(&shard.buckets[bucket_index].values[slot_index])
    }

    /// Inserts `value` like `insert_value`, unless one passes `is_match`.
    #[inline(always)]
    pub fn find_or_insert(
        &mut self,
        hash: KeyHash,
        is_match: impl Fn(&V) -> bool,
        value: V,
        is_live: impl Fn(&V) -> bool,
    ) -> &mut V {
        let shard_index = hash.shard_index as usize;
        match self.shards[shard_index].find_position(hash.tag, is_match) {
            Some((bucket_index, slot_index)) => {
                &mut self.shards[shard_index].buckets[bucket_index].values[slot_index]
            }
            None => self.insert_value(hash, value, is_live),
        }
    }

    /// Inserts a value whose key is absent. It replaces a value of its first bucket that fails `is_live`,
    /// and a resize drops the others.
    #[inline(always)]
    pub fn insert_value(
        &mut self,
        hash: KeyHash,
        value: V,
        is_live: impl Fn(&V) -> bool,
    ) -> &mut V {
        let shard_index = hash.shard_index as usize;
        let shard = &mut self.shards[shard_index];
        if let Some((bucket_index, slot_index)) = shard.find_dead_position(hash.tag, &is_live) {
            let bucket = &mut shard.buckets[bucket_index];
            (bucket.tags[slot_index], bucket.values[slot_index]) = (hash.tag, value);
            return &mut bucket.values[slot_index];
        }
        if shard.spare_count == 0 {
            shard.resize(Self::get_capacity_percent(shard_index), 0, is_live);
        }
        shard.insert_slot(hash.tag, value)
    }

    /// Makes room for about `added_count` more values with one resize of each shard.
    pub fn reserve(&mut self, added_count: usize) {
        for (shard_index, shard) in self.shards.iter_mut().enumerate() {
            if shard.spare_count < added_count / SHARD_COUNT {
                let capacity_percent = Self::get_capacity_percent(shard_index) * 4 / 5;
                shard.resize(capacity_percent, added_count / SHARD_COUNT, |_| true);
            }
        }
    }

    fn get_capacity_percent(shard_index: usize) -> usize {
        CAPACITY_PERCENT.start + CAPACITY_PERCENT.len() * shard_index / SHARD_COUNT
    }

    #[inline(always)]
    pub fn remove_value(&mut self, hash: KeyHash, is_match: impl Fn(&V) -> bool) {
        let shard = &mut self.shards[hash.shard_index as usize];
        if let Some(position) = shard.find_position(hash.tag, is_match) {
            shard.remove_slot(position);
        }
    }
}

impl<V: Copy + Default, const LENGTH: usize> Shard<V, LENGTH> {
    #[inline(always)]
    fn get_home_index(&self, tag: u32) -> usize {
        (u64::from(tag).wrapping_mul(self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }

    #[inline(always)]
    fn find_position(&self, tag: u32, is_match: impl Fn(&V) -> bool) -> Option<Position> {
        let mut bucket_index = self.get_home_index(tag);
        loop {
            let bucket = self.buckets.get(bucket_index)?;
            let mut mask = bucket.match_tag(tag);
            while mask != 0 {
                let slot_index = mask.trailing_zeros() as usize;
                if is_match(&bucket.values[slot_index]) {
                    return Some((bucket_index, slot_index));
                }
                mask &= mask - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            bucket_index = self.get_next_index(bucket_index);
        }
    }

    #[inline(always)]
    fn find_dead_position(&self, tag: u32, is_live: impl Fn(&V) -> bool) -> Option<Position> {
        let bucket_index = self.get_home_index(tag);
        let bucket = self.buckets.get(bucket_index)?;
        let dead_mask = (bucket.values.iter().rev())
            .fold(0, |mask, value| mask << 1 | u32::from(!is_live(value)));
        let mask = dead_mask & !bucket.match_tag(VACANT_TAG);
        (mask != 0).then(|| (bucket_index, mask.trailing_zeros() as usize))
    }

    #[inline(always)]
    fn insert_slot(&mut self, tag: u32, value: V) -> &mut V {
        let mut bucket_index = self.get_home_index(tag);
        let slot_index = loop {
            match self.buckets[bucket_index].match_tag(VACANT_TAG) {
                0 => bucket_index = self.get_next_index(bucket_index),
                mask => break mask.trailing_zeros() as usize,
            }
        };
        self.spare_count -= 1;
        let bucket = &mut self.buckets[bucket_index];
        (bucket.tags[slot_index], bucket.values[slot_index]) = (tag, value);
        &mut bucket.values[slot_index]
    }

    #[inline(always)]
    fn remove_slot(&mut self, mut position: Position) {
        if self.buckets[position.0].is_full() {
            position = self.shift_overflow_back(position);
        }
        self.buckets[position.0].tags[position.1] = VACANT_TAG;
        self.spare_count += 1;
    }

    /// Overwrites a slot of a full bucket with a value that has overflowed past it, and so on.
    /// Returns the slot that is left over.
    #[inline(never)]
    fn shift_overflow_back(&mut self, mut vacant: Position) -> Position {
        let mut bucket_index = vacant.0;
        while self.buckets[bucket_index].is_full() {
            bucket_index = self.get_next_index(bucket_index);
            let bucket = self.buckets[bucket_index];
            let has_passed = |tag: &u32| {
                *tag != VACANT_TAG
                    && bucket_index.wrapping_sub(self.get_home_index(*tag))
                        >= bucket_index.wrapping_sub(vacant.0)
            };
            if let Some(slot_index) = bucket.tags.iter().position(has_passed) {
                self.buckets[vacant.0].tags[vacant.1] = bucket.tags[slot_index];
                self.buckets[vacant.0].values[vacant.1] = bucket.values[slot_index];
                vacant = (bucket_index, slot_index);
            }
        }
        vacant
    }

    #[cold]
    fn resize(
        &mut self,
        capacity_percent: usize,
        added_count: usize,
        is_live: impl Fn(&V) -> bool,
    ) {
        let mut live_slots = vec![(VACANT_TAG, V::default()); self.buckets.len() * LENGTH];
        let mut live_count = 0;
        // Branch-free compaction: a filter mispredicts on every other slot.
        for bucket in &std::mem::take(&mut self.buckets) {
            for (tag, value) in bucket.tags.iter().zip(&bucket.values) {
                live_slots[live_count] = (*tag, *value);
                live_count += usize::from((*tag != VACANT_TAG) & is_live(value));
            }
        }
        let bucket_count = 1 + (live_count + added_count) * capacity_percent / 100 / LENGTH;
        let vacant_bucket = Bucket { tags: [VACANT_TAG; LENGTH], values: [V::default(); LENGTH] };
        self.buckets = vec![vacant_bucket; bucket_count].into();
        self.spare_count = bucket_count * LENGTH * MAX_LOAD_PERCENT / 100;
        self.spare_count -= live_count;
        // Matching the tags of a bucket that was just written would wait for that store.
        let mut lengths = vec![0_u8; bucket_count];
        for (tag, value) in &live_slots[..live_count] {
            let mut bucket_index = self.get_home_index(*tag);
            while usize::from(lengths[bucket_index]) == LENGTH {
                bucket_index = self.get_next_index(bucket_index);
            }
            let (bucket, slot_index) =
                (&mut self.buckets[bucket_index], usize::from(lengths[bucket_index]));
            (bucket.tags[slot_index], bucket.values[slot_index]) = (*tag, *value);
            lengths[bucket_index] += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Four slots in a bucket and few distinct tags make long, wrapping overflow runs.
    #[test]
    fn table_equals_a_set_under_collisions() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for key_count in [5, 20, 300] {
            let (mut table, mut expected) = (ShardedTable::<u32, 1, 4>::default(), BTreeSet::new());
            let tags: Vec<u32> = (0..key_count / 5).map(|_| rng.random::<u32>() | 1).collect();
            let hash = |key: u32| KeyHash { shard_index: 0, tag: tags[key as usize % tags.len()] };
            for _ in 0..5_000 {
                let key = rng.random_range(0..key_count);
                if expected.insert(key) {
                    table.insert_value(hash(key), key, |_| true);
                } else if expected.remove(&key) {
                    table.remove_value(hash(key), |value| *value == key);
                }
                let is_found = |key: &u32| table.find_value(hash(*key), |it| it == key).is_some();
                assert!((0..key_count).filter(is_found).eq(expected.iter().copied()));
            }
        }
    }

    #[test]
    fn an_insertion_replaces_only_a_dead_value() {
        let mut table = ShardedTable::<u32, 1>::default();
        let hash = |value: u32| KeyHash { shard_index: 0, tag: 2 * value + 1 };
        (1..=3).for_each(|value| _ = table.insert_value(hash(value), value, |_| true));
        table.insert_value(hash(4), 4, |value| *value % 2 == 1);
        let is_found = |value: &u32| table.find_value(hash(*value), |it| it == value).is_some();
        assert!((1..=4).filter(is_found).eq([1, 3, 4]));
    }
}
