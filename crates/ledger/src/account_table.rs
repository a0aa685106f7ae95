//! A copy-on-write table with one sparse list of amounts per account.
//!
//! A page stores its accounts' amounts in one array, so an account needs no allocation of its
//! own. Each account's amounts are ascending by asset, and none is zero.

use std::{ops::Range, sync::Arc};

use bexley_types::{Amount, AssetId, OverlayVector};
use borsh::{BorshDeserialize, BorshSerialize};

/// A longer page makes an insertion and a copy slower; see `journal/lock-model.md`.
const PAGE_LENGTH: usize = 32;
const COMPACTION_PAGE_COUNT: usize = 256;

/// Packed to 10 bytes, from 16.
#[derive(Clone, Copy, Default, BorshDeserialize)]
#[repr(C, packed(2))]
pub(crate) struct AssetAmount {
    pub asset: AssetId,
    pub amount: Amount,
}

impl AssetAmount {
    #[inline]
    pub fn encode(self) -> [u8; size_of::<Self>()] {
        let bits = u128::from(self.asset.0) | u128::from(self.amount.0) << u16::BITS;
        *bits.to_le_bytes().first_chunk().expect("10 bytes fit in 16")
    }
}

impl BorshSerialize for AssetAmount {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.encode())
    }
}

/// Assets ascend, so an asset's index is at most its ID, and equal if the account holds them all.
fn find_amount(amounts: &[AssetAmount], asset: AssetId) -> Result<usize, usize> {
    let candidates = &amounts[..amounts.len().min(usize::from(asset.0) + 1)];
    match candidates.last() {
        Some(entry) if entry.asset.0 == asset.0 => Ok(candidates.len() - 1),
        _ => candidates.binary_search_by_key(&asset, |entry| entry.asset),
    }
}

/// Slot `i` may use `amounts[offsets[i]..offsets[i + 1]]`, and does use the first `lengths[i]` of
/// them. `amounts` comes first to share a cache line with the reference counts.
#[derive(Clone)]
#[repr(C)]
struct Page {
    amounts: Vec<AssetAmount>,
    lengths: [u16; PAGE_LENGTH],
    offsets: [u32; PAGE_LENGTH + 1],
}

impl Page {
    fn get_range(&self, slot: usize) -> Range<usize> {
        let start = self.offsets[slot] as usize;
        start..start + usize::from(self.lengths[slot])
    }

    fn get_amounts(&self, slot: usize) -> &[AssetAmount] {
        &self.amounts[self.get_range(slot)]
    }

    fn insert_amount(&mut self, slot: usize, position: usize, entry: AssetAmount) {
        let Range { start, end } = self.get_range(slot);
        if end == self.offsets[slot + 1] as usize {
            // Growth moves every later slot, so a large account reserves extra capacity.
            self.grow_slot(slot, 1 + (end - start) / 4);
        }
        self.amounts.copy_within(start + position..end, start + position + 1);
        self.amounts[start + position] = entry;
        self.lengths[slot] += 1;
    }

    fn remove_amount(&mut self, slot: usize, position: usize) {
        let Range { start, end } = self.get_range(slot);
        self.amounts.copy_within(start + position + 1..end, start + position);
        self.lengths[slot] -= 1;
    }

    fn grow_slot(&mut self, slot: usize, entry_count: usize) {
        let (end, page_end) = (self.offsets[slot + 1] as usize, self.amounts.len());
        if page_end + entry_count > self.amounts.capacity() {
            // Doubling would waste up to half of the table's memory.
            self.amounts.reserve_exact(entry_count + page_end / 8);
        }
        self.amounts.resize(page_end + entry_count, AssetAmount::default());
        self.amounts.copy_within(end..page_end, end + entry_count);
        self.offsets[slot + 1..].iter_mut().for_each(|offset| *offset += entry_count as u32);
    }
}

#[derive(Clone, Default)]
pub(crate) struct AccountTable {
    pages: OverlayVector<Arc<Page>, 512>,
    length: usize,
}

impl AccountTable {
    pub fn get_amounts(&self, index: usize) -> &[AssetAmount] {
        self.pages[index / PAGE_LENGTH].get_amounts(index % PAGE_LENGTH)
    }

    pub fn get_amount(&self, index: usize, asset: AssetId) -> Amount {
        let amounts = self.get_amounts(index);
        find_amount(amounts, asset).map_or(Amount::ZERO, |position| amounts[position].amount)
    }

    /// Returns the old and the new amount, or `None`, changing nothing, if `update` does.
    #[inline]
    pub fn update_amount(
        &mut self,
        index: usize,
        asset: AssetId,
        update: impl FnOnce(Amount) -> Option<Amount>,
    ) -> Option<(Amount, Amount)> {
        let (page, slot) =
            (Arc::make_mut(&mut self.pages[index / PAGE_LENGTH]), index % PAGE_LENGTH);
        let start = page.offsets[slot] as usize;
        let position = find_amount(page.get_amounts(slot), asset);
        let old_amount =
            position.map_or(Amount::ZERO, |position| page.amounts[start + position].amount);
        let new_amount = update(old_amount)?;
        match (position, new_amount) {
            (Ok(position), Amount::ZERO) => page.remove_amount(slot, position),
            (Ok(position), amount) => page.amounts[start + position].amount = amount,
            (Err(_), Amount::ZERO) => {}
            (Err(position), amount) => {
                page.insert_amount(slot, position, AssetAmount { asset, amount })
            }
        }
        Some((old_amount, new_amount))
    }

    pub fn push(&mut self, amounts: &[AssetAmount]) {
        let slot = self.length % PAGE_LENGTH;
        if slot == 0 {
            let page = Page { amounts: Vec::new(), lengths: [0; _], offsets: [0; _] };
            self.pages.push(Arc::new(page));
        }
        let page = Arc::make_mut(&mut self.pages[self.length / PAGE_LENGTH]);
        page.lengths[slot] = amounts.len() as u16;
        page.amounts.truncate(page.offsets[slot] as usize);
        page.amounts.extend_from_slice(amounts);
        page.offsets[slot + 1..].fill(page.amounts.len() as u32);
        self.length += 1;
        if self.length.is_multiple_of(COMPACTION_PAGE_COUNT * PAGE_LENGTH) {
            self.compact_last_pages();
        }
    }

    /// Reallocates arrays at their exact size, all before any is freed. They then lie side by side,
    /// so the blocks that they leave when they grow merge into ones that the allocator can reuse.
    fn compact_last_pages(&mut self) {
        let indexes = self.pages.len() - COMPACTION_PAGE_COUNT..self.pages.len();
        let arrays: Vec<_> =
            indexes.clone().map(|index| self.pages[index].amounts.clone()).collect();
        for (index, amounts) in indexes.zip(arrays) {
            Arc::make_mut(&mut self.pages[index]).amounts = amounts;
        }
    }

    /// Removes the last account, which holds no amount.
    pub fn remove_last_account(&mut self) {
        self.length -= 1;
        assert!(self.get_amounts(self.length).is_empty(), "account {} holds funds", self.length);
        if self.length.is_multiple_of(PAGE_LENGTH) {
            self.pages.pop();
        }
    }

    /// See `OverlayVector::release_previous_segment`.
    pub fn release_previous_segment(&mut self, index: usize) {
        self.pages.release_previous_segment(index / PAGE_LENGTH);
    }
}
