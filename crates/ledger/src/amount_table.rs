//! An account's amounts as 8-byte words, and a hash table of them for an account with many.
//!
//! The slot of an amount follows from its key and the table's length, so one prefetch finds it, and
//! a read, an insertion and a removal take constant time however many assets the account holds.

use bexley_types::{Amount, AssetId, prefetch_address};
use borsh::BorshSerialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub(crate) enum BalanceKind {
    Available,
    Locked,
}

/// A word holds a key above this many bits of an amount.
const AMOUNT_BITS: u32 = 47;
/// About 1.4 × 10^14. A table with a larger amount has two words per slot.
pub(crate) const MAX_NARROW_AMOUNT: Amount = Amount((1 << AMOUNT_BITS) - 1);
/// Sorts last. Its asset is above every listed one, and its amount is 0.
pub(crate) const EMPTY_WORD: u64 = !MAX_NARROW_AMOUNT.0;
/// A table of up to this many slots, one cache line, may be full.
const MAX_FULL_SLOT_COUNT: usize = 8;

/// A kind and an asset in the high bits of a word. Keys sort as a snapshot lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AmountKey(u64);

impl AmountKey {
    #[inline(always)]
    pub fn new(kind: BalanceKind, asset: AssetId) -> Self {
        Self(((kind as u64) << u16::BITS | u64::from(asset.0)) << AMOUNT_BITS)
    }

    #[inline(always)]
    pub fn from_word(word: u64) -> Self {
        Self(word & EMPTY_WORD)
    }

    /// `amount` is at most `MAX_NARROW_AMOUNT`.
    #[inline(always)]
    pub fn create_word(self, amount: Amount) -> u64 {
        self.0 | amount.0
    }

    #[inline(always)]
    pub fn get_kind(self) -> BalanceKind {
        if self.0 >> 63 == 0 { BalanceKind::Available } else { BalanceKind::Locked }
    }

    #[inline(always)]
    pub fn get_asset(self) -> AssetId {
        AssetId((self.0 >> AMOUNT_BITS) as u16)
    }

    /// Fibonacci hashing spreads consecutive assets almost evenly.
    #[inline(always)]
    fn compute_home_slot(self, slot_count: usize) -> usize {
        let hash = ((self.0 >> AMOUNT_BITS) as u32).wrapping_mul(0x9e37_79b9);
        ((u64::from(hash) * slot_count as u64) >> u32::BITS) as usize
    }
}

pub(crate) type AmountEntry = (AmountKey, Amount);

#[inline(always)]
pub(crate) fn split_word(word: u64) -> AmountEntry {
    (AmountKey::from_word(word), Amount(word & MAX_NARROW_AMOUNT.0))
}

/// Open addressing with linear probing. No amount is 0.
///
/// With an even length, each word is a slot. With an odd one the table is *wide*: a slot is a key's
/// word followed by a whole amount. The row has no space for a flag, and counts the entries.
#[derive(Clone)]
pub(crate) struct AmountTable(Box<[u64]>);

impl AmountTable {
    /// Returns an empty table for `entry_count` entries.
    pub fn with_capacity(entry_count: usize, is_wide: bool) -> Self {
        let slot_count = match entry_count {
            count @ ..=MAX_FULL_SLOT_COUNT => count.max(1),
            count => (count * 5).div_ceil(4),
        };
        let min_length = if is_wide { 2 * slot_count + 1 } else { slot_count };
        // An allocator has four size classes for each doubling, which also amortizes the growth.
        let length = min_length.next_multiple_of((min_length.next_power_of_two() / 8).max(2));
        Self(vec![EMPTY_WORD; length - usize::from(is_wide)].into())
    }

    /// The table lacks the key, and has space for the entry.
    #[inline(always)]
    pub fn insert_entry(&mut self, entry: AmountEntry) {
        let mut slot = entry.0.compute_home_slot(self.count_slots());
        while !self.is_empty_slot(slot) {
            slot = self.get_next_slot(slot);
        }
        self.write_slot(slot, entry);
    }

    /// Returns a table with the same entries, and space for `entry_count`.
    pub fn grow_to_count(&self, entry_count: usize) -> Self {
        let mut table = Self::with_capacity(entry_count, self.get_shift() == 1);
        self.iter_entries().for_each(|entry| table.insert_entry(entry));
        table
    }

    /// Returns 1 for a wide table, and otherwise 0.
    #[inline(always)]
    fn get_shift(&self) -> usize {
        self.0.len() % 2
    }

    #[inline(always)]
    fn count_slots(&self) -> usize {
        self.0.len() >> self.get_shift()
    }

    /// Returns whether the table suits `entry_count` entries.
    #[inline]
    pub fn fits_count(&self, entry_count: usize) -> bool {
        let slot_count = self.count_slots();
        let is_full = entry_count > slot_count.min(MAX_FULL_SLOT_COUNT).max(slot_count * 4 / 5);
        !is_full && entry_count >= slot_count / 4
    }

    #[inline(always)]
    pub fn fits_amount(&self, amount: Amount) -> bool {
        amount <= MAX_NARROW_AMOUNT || self.get_shift() == 1
    }

    #[inline(always)]
    fn get_next_slot(&self, slot: usize) -> usize {
        if slot + 1 == self.count_slots() { 0 } else { slot + 1 }
    }

    /// Returns the slot of `key`, or the one at which to insert it unless the table is full.
    #[inline(always)]
    pub fn find_slot(&self, key: AmountKey) -> Result<usize, usize> {
        let mut slot = key.compute_home_slot(self.count_slots());
        for _ in 0..self.count_slots() {
            match self.0[slot << self.get_shift()] {
                EMPTY_WORD => break,
                word if AmountKey::from_word(word) == key => return Ok(slot),
                _ => slot = self.get_next_slot(slot),
            }
        }
        Err(slot)
    }

    /// `slot` is not empty.
    #[inline(always)]
    pub fn read_slot(&self, slot: usize) -> AmountEntry {
        match self.get_shift() {
            0 => split_word(self.0[slot]),
            _ => (AmountKey::from_word(self.0[2 * slot]), Amount(self.0[2 * slot + 1])),
        }
    }

    /// The amount is not 0, and `fits_amount`.
    #[inline(always)]
    pub fn write_slot(&mut self, slot: usize, (key, amount): AmountEntry) {
        match self.get_shift() {
            0 => self.0[slot] = key.create_word(amount),
            _ => (self.0[2 * slot], self.0[2 * slot + 1]) = (key.0, amount.0),
        }
    }

    #[inline(always)]
    fn is_empty_slot(&self, slot: usize) -> bool {
        self.0[slot << self.get_shift()] == EMPTY_WORD
    }

    /// Moves back each later entry whose probe sequence crosses the emptied slot.
    pub fn clear_slot(&mut self, mut empty_slot: usize) {
        let (slot_count, shift, mut slot) = (self.count_slots(), self.get_shift(), empty_slot);
        self.0[empty_slot << shift] = EMPTY_WORD;
        loop {
            slot = self.get_next_slot(slot);
            if self.is_empty_slot(slot) {
                return;
            }
            let entry = self.read_slot(slot);
            let count_steps_from = |start| (slot + slot_count - start) % slot_count;
            if count_steps_from(entry.0.compute_home_slot(slot_count))
                >= count_steps_from(empty_slot)
            {
                self.write_slot(empty_slot, entry);
                self.0[slot << shift] = EMPTY_WORD;
                empty_slot = slot;
            }
        }
    }

    /// In no particular order.
    #[inline]
    pub fn iter_entries(&self) -> impl Iterator<Item = AmountEntry> {
        (0..self.count_slots())
            .filter(|slot| !self.is_empty_slot(*slot))
            .map(|it| self.read_slot(it))
    }

    /// Starts loading the first slots that `find_slot` reads.
    #[inline(always)]
    pub fn prefetch_key(&self, key: AmountKey) {
        let index = key.compute_home_slot(self.count_slots()) << self.get_shift();
        prefetch_address(self.0.as_ptr().wrapping_add(index));
        prefetch_address(self.0.as_ptr().wrapping_add((index + 7).min(self.0.len() - 1)));
    }

    pub fn prefetch_start(&self) {
        prefetch_address(self.0.as_ptr());
    }
}
