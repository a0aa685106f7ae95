//! A copy-on-write table with one fixed-size record and one sparse list of amounts per account.
//!
//! A page stores its accounts' amounts in one array, so an account needs no allocation of its
//! own. Each account's amounts are ascending by asset, and none is zero.

use std::sync::Arc;

use bexley_types::{Amount, AssetId};
use borsh::{BorshDeserialize, BorshSerialize};

/// A longer page makes `Clone` cheaper and an insertion dearer; see `journal/lock-model.md`.
const PAGE_LENGTH: usize = 32;
const CACHE_LINE_BYTES: usize = 64;

/// Packed to 10 bytes, from 16.
#[derive(Clone, Copy, BorshDeserialize)]
#[repr(C, packed(2))]
pub(crate) struct AssetAmount {
    pub asset: AssetId,
    pub amount: Amount,
}

impl BorshSerialize for AssetAmount {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.asset, self.amount).serialize(writer)
    }
}

pub(crate) fn find_amount(amounts: &[AssetAmount], asset: AssetId) -> Result<usize, usize> {
    amounts.binary_search_by_key(&asset, |entry| entry.asset)
}

/// Stores `amount` at `position`, a result of [`find_amount`], and omits it if it is zero.
pub(crate) fn store_amount(
    amounts: &mut Vec<AssetAmount>,
    position: Result<usize, usize>,
    asset: AssetId,
    amount: Amount,
) {
    match (position, amount) {
        (Ok(index), Amount::ZERO) => drop(amounts.remove(index)),
        (Ok(index), _) => amounts[index].amount = amount,
        (Err(_), Amount::ZERO) => {}
        (Err(index), _) => {
            if amounts.len() == amounts.capacity() {
                // Doubling would waste up to half of the table's memory.
                amounts.reserve_exact(amounts.len() / 8 + 4);
            }
            amounts.insert(index, AssetAmount { asset, amount });
        }
    }
}

/// `amounts` comes first to share a cache line with the reference counts.
#[derive(Clone)]
#[repr(C)]
struct Page<R> {
    amounts: Vec<AssetAmount>,
    /// Slot `i` owns `amounts[offsets[i]..offsets[i + 1]]`.
    offsets: [u32; PAGE_LENGTH + 1],
    records: [R; PAGE_LENGTH],
}

impl<R> Page<R> {
    fn get_amounts(&self, slot: usize) -> &[AssetAmount] {
        &self.amounts[self.offsets[slot] as usize..self.offsets[slot + 1] as usize]
    }
}

#[derive(Clone, Default)]
pub(crate) struct AccountTable<R> {
    pages: Vec<Arc<Page<R>>>,
    length: usize,
}

impl<R: Clone + Default> AccountTable<R> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get_record(&self, index: usize) -> Option<&R> {
        (index < self.length).then(|| &self.pages[index / PAGE_LENGTH].records[index % PAGE_LENGTH])
    }

    pub fn get_record_mut(&mut self, index: usize) -> &mut R {
        &mut Arc::make_mut(&mut self.pages[index / PAGE_LENGTH]).records[index % PAGE_LENGTH]
    }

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
        let position = find_amount(page.get_amounts(slot), asset)
            .map(|position| start + position)
            .map_err(|position| start + position);
        let old_amount = position.map_or(Amount::ZERO, |position| page.amounts[position].amount);
        let new_amount = update(old_amount)?;
        store_amount(&mut page.amounts, position, asset, new_amount);
        let length_change = i32::from(new_amount.0 != 0) - i32::from(old_amount.0 != 0);
        if length_change != 0 {
            for offset in &mut page.offsets[slot + 1..] {
                *offset = offset.wrapping_add_signed(length_change);
            }
        }
        Some((old_amount, new_amount))
    }

    pub fn push(&mut self, record: R, amounts: &[AssetAmount]) {
        let slot = self.length % PAGE_LENGTH;
        if slot == 0 {
            let records = std::array::from_fn(|_| R::default());
            self.pages.push(Arc::new(Page { amounts: Vec::new(), offsets: [0; _], records }));
        }
        let page = Arc::make_mut(&mut self.pages[self.length / PAGE_LENGTH]);
        page.records[slot] = record;
        page.amounts.extend_from_slice(amounts);
        page.offsets[slot + 1..].fill(page.amounts.len() as u32);
        if slot + 1 == PAGE_LENGTH {
            page.amounts = page.amounts.to_vec();
        }
        self.length += 1;
    }

    /// Removes the last account, which holds no amount.
    pub fn pop(&mut self) -> R {
        self.length -= 1;
        assert!(self.get_amounts(self.length).is_empty(), "account {} holds funds", self.length);
        let record = std::mem::take(self.get_record_mut(self.length));
        self.pages.truncate(self.length.div_ceil(PAGE_LENGTH));
        record
    }

    /// Yields each account, and releases each page after its last account.
    pub fn into_rows(self) -> impl Iterator<Item = (R, Vec<AssetAmount>)> {
        let into_page_rows = |page: Arc<Page<R>>| {
            (0..PAGE_LENGTH)
                .map(move |slot| (page.records[slot].clone(), page.get_amounts(slot).to_vec()))
        };
        self.pages.into_iter().flat_map(into_page_rows).take(self.length)
    }

    /// Starts loading the account's record and the location of its amounts.
    pub fn prefetch_record(&self, index: usize) {
        if let Some(page) = self.pages.get(index / PAGE_LENGTH) {
            // The two reference counts precede the page.
            prefetch_address(Arc::as_ptr(page).cast::<usize>().wrapping_sub(2));
            prefetch_address(&raw const page.offsets[0]);
            prefetch_address(&raw const page.offsets[index % PAGE_LENGTH + 1]);
            prefetch_address(&raw const page.records[index % PAGE_LENGTH]);
        }
    }

    /// Starts loading the account's first amounts. It stalls unless `prefetch_record` ran earlier.
    pub fn prefetch_amounts(&self, index: usize) {
        if index < self.length {
            let start = self.get_amounts(index).as_ptr();
            prefetch_address(start);
            prefetch_address(start.wrapping_byte_add(CACHE_LINE_BYTES));
        }
    }
}

#[inline]
#[allow(unsafe_code, unused_variables)]
fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that cannot fault at any address, and every x86-64 CPU has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}
