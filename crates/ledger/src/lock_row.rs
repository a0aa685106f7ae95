//! Everything that a fill reads or writes in one account, in one cache line if it has few assets.
//!
//! The amounts are ascending by asset, and none is zero.

use bexley_types::{Amount, AssetId, LedgerTime, prefetch_address};

use crate::{LockStatus, account_table::AssetAmount};

const INLINE_AMOUNT_COUNT: usize = 5;

/// A `LockStatus` in 12 bytes, from 16.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
pub(crate) struct PackedLock(LedgerTime, u32);

/// Which of the lowest 256 assets an account holds. It replaces a search by a population count.
#[derive(Clone, Default)]
pub(crate) struct AssetBitmap([u64; 4]);

impl AssetBitmap {
    fn toggle_asset(&mut self, asset: AssetId) {
        if let Some(word) = self.0.get_mut(usize::from(asset.0 / 64)) {
            *word ^= 1 << (asset.0 % 64);
        }
    }

    /// Returns the number of set bits below `asset`, and its own bit if it has one.
    #[inline(always)]
    fn rank_asset(&self, asset: AssetId) -> (usize, Option<bool>) {
        let (word_index, bit) = (usize::from(asset.0 / 64), 1 << (asset.0 % 64));
        let mut rank = 0;
        for (index, word) in self.0.into_iter().enumerate() {
            if index == word_index {
                return (rank + (word & (bit - 1)).count_ones() as usize, Some(word & bit != 0));
            }
            rank += word.count_ones() as usize;
        }
        (rank, None)
    }
}

#[derive(Clone)]
#[repr(u8, align(64))]
pub(crate) enum LockRow {
    Inline { lock: PackedLock, amounts: [AssetAmount; INLINE_AMOUNT_COUNT] },
    Spilled { lock: PackedLock, amounts: Box<[AssetAmount]>, bitmap: AssetBitmap },
}

const _: () = assert!(size_of::<LockRow>() == 64);

/// Fills the unused end of an inline list. Its asset is above every listed one.
const PADDING: AssetAmount = AssetAmount { asset: AssetId(u16::MAX), amount: Amount::ZERO };

impl Default for LockRow {
    fn default() -> Self {
        Self::new(LockStatus::default(), &[])
    }
}

impl LockRow {
    pub fn new(status: LockStatus, entries: &[AssetAmount]) -> Self {
        let lock = PackedLock(status.deadline, status.generation);
        if entries.len() <= INLINE_AMOUNT_COUNT {
            let amounts = std::array::from_fn(|index| *entries.get(index).unwrap_or(&PADDING));
            return Self::Inline { lock, amounts };
        }
        Self::create_spilled(lock, entries.into())
    }

    fn create_spilled(lock: PackedLock, amounts: Box<[AssetAmount]>) -> Self {
        let mut bitmap = AssetBitmap::default();
        amounts.iter().for_each(|entry| bitmap.toggle_asset(entry.asset));
        Self::Spilled { lock, amounts, bitmap }
    }

    #[inline]
    pub fn get_lock(&self) -> LockStatus {
        let (Self::Inline { lock, .. } | Self::Spilled { lock, .. }) = self;
        LockStatus { deadline: lock.0, generation: lock.1 }
    }

    pub fn set_lock(&mut self, status: LockStatus) {
        let (Self::Inline { lock, .. } | Self::Spilled { lock, .. }) = self;
        *lock = PackedLock(status.deadline, status.generation);
    }

    #[inline]
    pub fn get_amounts(&self) -> &[AssetAmount] {
        match self {
            Self::Inline { amounts, .. } => &amounts[..count_lower_assets(amounts, PADDING.asset)],
            Self::Spilled { amounts, .. } => amounts,
        }
    }

    /// Returns the index of `asset`, or the index at which to insert it.
    #[inline(always)]
    fn find_asset(&self, asset: AssetId) -> Result<usize, usize> {
        let (index, is_held) = match self {
            Self::Inline { amounts, .. } => {
                let index = count_lower_assets(amounts, asset);
                (index, amounts.get(index).is_some_and(|entry| entry.asset.0 == asset.0))
            }
            Self::Spilled { amounts, bitmap, .. } => match bitmap.rank_asset(asset) {
                (index, Some(is_held)) => (index, is_held),
                (start, None) => {
                    let found = amounts[start..].binary_search_by_key(&asset, |entry| entry.asset);
                    (start + found.unwrap_or_else(|index| index), found.is_ok())
                }
            },
        };
        if is_held { Ok(index) } else { Err(index) }
    }

    /// Includes the padding.
    #[inline]
    fn get_entries(&self) -> &[AssetAmount] {
        match self {
            Self::Inline { amounts, .. } => amounts,
            Self::Spilled { amounts, .. } => amounts,
        }
    }

    #[inline]
    pub fn get_amount(&self, asset: AssetId) -> Amount {
        self.find_asset(asset).map_or(Amount::ZERO, |index| self.get_entries()[index].amount)
    }

    /// Returns the old and the new amount, or `None`, changing nothing, if `update` does. `asset`
    /// is listed.
    #[inline(always)]
    pub fn update_amount(
        &mut self,
        asset: AssetId,
        update: impl FnOnce(Amount) -> Option<Amount>,
    ) -> Option<(Amount, Amount)> {
        let position = self.find_asset(asset);
        let entries = match self {
            Self::Inline { amounts, .. } => amounts.as_mut_slice(),
            Self::Spilled { amounts, .. } => amounts,
        };
        let old_amount = position.map_or(Amount::ZERO, |index| entries[index].amount);
        let amount = update(old_amount)?;
        match (position, amount) {
            (Ok(index), Amount::ZERO) => self.remove_entry(index),
            (Ok(index), _) => entries[index].amount = amount,
            (Err(_), Amount::ZERO) => {}
            (Err(index), _) => self.insert_entry(index, AssetAmount { asset, amount }),
        }
        Some((old_amount, amount))
    }

    fn insert_entry(&mut self, index: usize, entry: AssetAmount) {
        match self {
            Self::Inline { amounts, .. } if amounts[INLINE_AMOUNT_COUNT - 1].amount.0 == 0 => {
                amounts.copy_within(index..INLINE_AMOUNT_COUNT - 1, index + 1);
                amounts[index] = entry;
            }
            Self::Inline { lock, amounts } => {
                let entries = [&amounts[..index], &[entry], &amounts[index..]].concat();
                *self = Self::create_spilled(*lock, entries.into());
            }
            Self::Spilled { amounts, bitmap, .. } => {
                bitmap.toggle_asset(entry.asset);
                // The allocator's size classes let most of these reallocations stay in place.
                let mut entries = std::mem::take(amounts).into_vec();
                entries.reserve_exact(1);
                entries.insert(index, entry);
                *amounts = entries.into();
            }
        }
    }

    fn remove_entry(&mut self, index: usize) {
        match self {
            Self::Inline { amounts, .. } => {
                amounts.copy_within(index + 1.., index);
                amounts[INLINE_AMOUNT_COUNT - 1] = PADDING;
            }
            Self::Spilled { amounts, bitmap, .. } => {
                let mut entries = std::mem::take(amounts).into_vec();
                bitmap.toggle_asset(entries.remove(index).asset);
                *amounts = entries.into();
            }
        }
    }

    /// Starts loading the amounts of `assets`, if they are outside the row.
    #[inline]
    pub fn prefetch_amounts(&self, assets: [AssetId; 2]) {
        if let Self::Spilled { amounts, bitmap, .. } = self {
            for asset in assets {
                prefetch_address(amounts.as_ptr().wrapping_add(bitmap.rank_asset(asset).0));
            }
        }
    }
}

#[inline(always)]
fn count_lower_assets(amounts: &[AssetAmount; INLINE_AMOUNT_COUNT], asset: AssetId) -> usize {
    let mut count = 0;
    for entry in amounts {
        count += usize::from(entry.asset.0 < asset.0);
    }
    count
}
