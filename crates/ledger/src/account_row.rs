//! An account's lock, nonce and amounts in 48 bytes. See `journal/compact-accounts.md`.
//!
//! A row is inline if its values are small enough, and otherwise has an `AmountTable`. No result
//! depends on which.

use std::num::NonZeroU64;

use bexley_types::{Amount, AssetId, LedgerTime, MAX_ASSET_COUNT, client_protocol::IdRange};

use crate::{
    LockStatus,
    amount_table::{
        AmountEntry, AmountKey, AmountTable, BalanceKind, EMPTY_WORD, MAX_NARROW_AMOUNT, split_word,
    },
    lock_periods::{LockTerm, StoredLock},
};

const INLINE_AMOUNT_COUNT: usize = 5;
/// 35 years of ledger time.
const DEADLINE_BITS: u32 = 50;
/// In the header, a deadline of this value plus `n` stands for `LockTerm::Period(n)`.
const FIRST_PERIOD_CODE: u64 = (1 << DEADLINE_BITS) - (1 << u32::BITS);
/// In a spilled row's `generation`, it marks `term` as the index of a period.
const PERIOD_FLAG: u32 = LockStatus::MAX_GENERATION + 1;
const GENERATION_BITS: u32 = 5;
const NONCE_SHIFT: u32 = DEADLINE_BITS + GENERATION_BITS;
/// The header stores it plus 1, and is then never 0.
const MAX_INLINE_NONCE: u64 = (u64::MAX >> NONCE_SHIFT) - 1;

#[derive(Clone)]
pub(crate) enum AccountRow {
    /// The words ascend. `EMPTY_WORD` fills the unused ones.
    Inline { header: NonZeroU64, words: [u64; INLINE_AMOUNT_COUNT] },
    /// `counts` is indexed by `BalanceKind`.
    Spilled { term: u64, generation: u32, counts: [u16; 2], next_nonce: u64, table: AmountTable },
}

const _: () = assert!(size_of::<AccountRow>() == 48);

#[inline]
fn pack_header(StoredLock { term, generation }: StoredLock, next_nonce: u64) -> Option<NonZeroU64> {
    let code = match term {
        LockTerm::Deadline(deadline) => Some(deadline.0).filter(|it| *it < FIRST_PERIOD_CODE)?,
        LockTerm::Period(period) => FIRST_PERIOD_CODE + u64::from(period),
    };
    let generation = u64::from(generation);
    if generation >> GENERATION_BITS != 0 || next_nonce > MAX_INLINE_NONCE {
        return None;
    }
    NonZeroU64::new((next_nonce + 1) << NONCE_SHIFT | generation << DEADLINE_BITS | code)
}

/// Returns the `term` and the `generation` of a spilled row.
fn spill_lock(StoredLock { term, generation }: StoredLock) -> (u64, u32) {
    match term {
        LockTerm::Deadline(deadline) => (deadline.0, generation),
        LockTerm::Period(period) => (period.into(), generation | PERIOD_FLAG),
    }
}

/// Returns the index of `key`, or the index at which to insert it.
#[inline(always)]
fn find_word(words: &[u64; INLINE_AMOUNT_COUNT], key: AmountKey) -> Result<usize, usize> {
    let mut index = 0;
    for word in words {
        index += usize::from(*word < key.create_word(Amount::ZERO));
    }
    let is_held = words.get(index).is_some_and(|word| AmountKey::from_word(*word) == key);
    if is_held { Ok(index) } else { Err(index) }
}

impl Default for AccountRow {
    fn default() -> Self {
        Self::new(LockStatus::default().into(), 0, &[])
    }
}

impl AccountRow {
    /// The keys of `entries` are distinct and of listed assets, and no amount is 0.
    #[inline]
    pub fn new(lock: StoredLock, next_nonce: u64, entries: &[AmountEntry]) -> Self {
        let is_wide = entries.iter().any(|(_, amount)| *amount > MAX_NARROW_AMOUNT);
        if entries.len() <= INLINE_AMOUNT_COUNT
            && !is_wide
            && let Some(header) = pack_header(lock, next_nonce)
        {
            let create_word = |(key, amount): &AmountEntry| key.create_word(*amount);
            let mut words =
                std::array::from_fn(|it| entries.get(it).map_or(EMPTY_WORD, create_word));
            words.sort_unstable();
            return Self::Inline { header, words };
        }
        let (mut counts, mut table) = ([0; 2], AmountTable::with_capacity(entries.len(), is_wide));
        for &entry in entries {
            counts[entry.0.get_kind() as usize] += 1;
            table.insert_entry(entry);
        }
        let (term, generation) = spill_lock(lock);
        Self::Spilled { term, generation, counts, next_nonce, table }
    }

    #[inline(always)]
    pub fn get_lock(&self) -> StoredLock {
        let (value, generation, is_period) = match *self {
            Self::Inline { header, .. } => {
                let code = header.get() % (1 << DEADLINE_BITS);
                let generation = (header.get() >> DEADLINE_BITS) as u32 % (1 << GENERATION_BITS);
                (code, generation, code >= FIRST_PERIOD_CODE)
            }
            Self::Spilled { term, generation, .. } => {
                (term, generation & !PERIOD_FLAG, generation & PERIOD_FLAG != 0)
            }
        };
        let term = match is_period {
            // The low 32 bits of `FIRST_PERIOD_CODE` are 0.
            true => LockTerm::Period(value as u32),
            false => LockTerm::Deadline(LedgerTime(value)),
        };
        StoredLock { term, generation }
    }

    #[inline]
    pub fn get_next_nonce(&self) -> u64 {
        match *self {
            Self::Inline { header, .. } => (header.get() >> NONCE_SHIFT) - 1,
            Self::Spilled { next_nonce, .. } => next_nonce,
        }
    }

    pub fn set_lock_and_nonce(&mut self, lock: StoredLock, nonce: u64) {
        match (&mut *self, pack_header(lock, nonce)) {
            (Self::Inline { header, .. }, Some(packed)) => *header = packed,
            (Self::Inline { .. }, None) => *self = Self::new(lock, nonce, &self.list_entries()),
            (Self::Spilled { term, generation, next_nonce, .. }, _) => {
                ((*term, *generation), *next_nonce) = (spill_lock(lock), nonce);
            }
        }
    }

    #[inline]
    pub fn count_amounts(&self, kind: BalanceKind) -> usize {
        match self {
            Self::Inline { words, .. } => (words.iter())
                .filter(|it| **it != EMPTY_WORD && split_word(**it).0.get_kind() == kind)
                .count(),
            Self::Spilled { counts, .. } => counts[kind as usize].into(),
        }
    }

    /// By ascending asset.
    pub fn list_amounts(&self, kind: BalanceKind) -> Vec<(AssetId, Amount)> {
        let is_selected = |(key, _): &AmountEntry| key.get_kind() == kind;
        let mut entries: Vec<_> = match self {
            _ if self.count_amounts(kind) == 0 => Vec::new(),
            Self::Inline { .. } => self.list_entries().into_iter().filter(is_selected).collect(),
            Self::Spilled { table, .. } => table.iter_entries().filter(is_selected).collect(),
        };
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries.into_iter().map(|(key, amount)| (key.get_asset(), amount)).collect()
    }

    /// Replaces `entries` with the row's, by ascending key.
    #[inline]
    pub fn copy_entries(&self, entries: &mut Vec<AmountEntry>) {
        entries.clear();
        match self {
            Self::Inline { words, .. } => {
                entries.extend(
                    words.iter().take_while(|it| **it != EMPTY_WORD).map(|it| split_word(*it)),
                );
            }
            Self::Spilled { table, .. } => {
                entries.extend(table.iter_entries());
                entries.sort_unstable_by_key(|(key, _)| *key);
            }
        }
    }

    /// Returns a copy with only the amounts of `assets`. It visits those or the row's, whichever are fewer.
    pub fn select_assets(&self, assets: IdRange) -> Self {
        let entries: Vec<_> = match self {
            Self::Spilled { counts, .. } if assets.count < counts[0].max(counts[1]) => {
                let ids = assets.clamp_to_length(MAX_ASSET_COUNT).map(|it| AssetId(it as u16));
                ids.flat_map(|id| {
                    [BalanceKind::Available, BalanceKind::Locked].map(|it| AmountKey::new(it, id))
                })
                .map(|key| (key, self.get_amount(key)))
                .filter(|(_, amount)| *amount != Amount::ZERO)
                .collect()
            }
            _ if assets == IdRange::ALL => return self.clone(),
            _ => (self.list_entries().into_iter())
                .filter(|(key, _)| assets.contains_id(key.get_asset().0))
                .collect(),
        };
        Self::new(self.get_lock(), self.get_next_nonce(), &entries)
    }

    /// By ascending key.
    pub fn list_entries(&self) -> Vec<AmountEntry> {
        let mut entries = Vec::new();
        self.copy_entries(&mut entries);
        entries
    }

    #[inline]
    pub fn get_amount(&self, key: AmountKey) -> Amount {
        match self {
            Self::Inline { words, .. } => find_word(words, key).map(|it| split_word(words[it]).1),
            Self::Spilled { table, .. } => table.find_slot(key).map(|it| table.read_slot(it).1),
        }
        .unwrap_or(Amount::ZERO)
    }

    /// Returns the old and the new amount, or `None`, changing nothing, if `update` does. The asset
    /// of `key` is listed.
    #[inline(always)]
    pub fn update_amount(
        &mut self,
        key: AmountKey,
        update: impl FnOnce(Amount) -> Option<Amount>,
    ) -> Option<(Amount, Amount)> {
        let (old_amount, amount);
        match self {
            Self::Inline { words, .. } => {
                let position = find_word(words, key);
                old_amount = if let Ok(index) = position {
                    split_word(words[index]).1
                } else {
                    Amount::ZERO
                };
                amount = update(old_amount)?;
                match position {
                    Ok(index) if (1..=MAX_NARROW_AMOUNT.0).contains(&amount.0) => {
                        words[index] = key.create_word(amount);
                    }
                    _ => self.replace_entry(position, (key, amount)),
                }
            }
            Self::Spilled { table, .. } => {
                let position = table.find_slot(key);
                old_amount =
                    if let Ok(slot) = position { table.read_slot(slot).1 } else { Amount::ZERO };
                amount = update(old_amount)?;
                match position {
                    Ok(slot) if amount != Amount::ZERO && table.fits_amount(amount) => {
                        table.write_slot(slot, (key, amount));
                    }
                    _ => self.replace_entry(position, (key, amount)),
                }
            }
        }
        Some((old_amount, amount))
    }

    /// Inserts, removes or widens the entry whose search returned `position`.
    fn replace_entry(&mut self, position: Result<usize, usize>, (key, amount): AmountEntry) {
        const LAST: usize = INLINE_AMOUNT_COUNT - 1;
        let (kind, count_all) =
            (key.get_kind() as usize, |it: &[u16; 2]| it.map(usize::from).iter().sum::<usize>());
        match (&mut *self, position, amount) {
            (_, Err(_), Amount::ZERO) => {}
            (Self::Inline { words, .. }, Ok(index), Amount::ZERO) => {
                words.copy_within(index + 1.., index);
                words[LAST] = EMPTY_WORD;
            }
            (Self::Inline { words, .. }, Err(index), _)
                if words[LAST] == EMPTY_WORD && amount <= MAX_NARROW_AMOUNT =>
            {
                words.copy_within(index..LAST, index + 1);
                words[index] = key.create_word(amount);
            }
            (Self::Spilled { table, counts, .. }, Ok(slot), Amount::ZERO)
                if table.fits_count(count_all(counts) - 1) =>
            {
                table.clear_slot(slot);
                counts[kind] -= 1;
            }
            (Self::Spilled { table, counts, .. }, Err(_), _) if table.fits_amount(amount) => {
                if !table.fits_count(count_all(counts) + 1) {
                    *table = table.grow_to_count(count_all(counts) + 1);
                }
                table.insert_entry((key, amount));
                counts[kind] += 1;
            }
            (row, ..) => {
                let mut entries = Vec::with_capacity(INLINE_AMOUNT_COUNT + 1);
                row.copy_entries(&mut entries);
                entries.retain(|entry| entry.0 != key);
                entries.extend((amount != Amount::ZERO).then_some((key, amount)));
                *row = Self::new(row.get_lock(), row.get_next_nonce(), &entries);
            }
        }
    }

    /// Starts loading the locked amounts of `assets`, if they are outside the row.
    #[inline]
    pub fn prefetch_locked_amounts(&self, assets: [AssetId; 2]) {
        if let Self::Spilled { table, .. } = self {
            assets
                .into_iter()
                .for_each(|it| table.prefetch_key(AmountKey::new(BalanceKind::Locked, it)));
        }
    }

    #[inline]
    pub fn prefetch_available_amount(&self, asset: AssetId) {
        if let Self::Spilled { table, .. } = self {
            table.prefetch_key(AmountKey::new(BalanceKind::Available, asset));
        }
    }

    #[inline]
    pub fn prefetch_table(&self) {
        if let Self::Spilled { table, .. } = self {
            table.prefetch_start();
        }
    }
}
