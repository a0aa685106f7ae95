//! A table's Bloom filter, of which a lookup reads one page.

use bexley_types::{AccountId, ClientOrderId};

use super::records::Rank;

pub const FILTER_PAGE_BYTES: usize = 512;
/// About 0.1% false positives.
const BITS_PER_KEY: usize = 16;
const PROBE_COUNT: u64 = 7;

/// An account, or those of its orders that have one ID and one rank.
#[derive(Clone, Copy)]
pub struct FilterKey(pub AccountId, pub Option<(ClientOrderId, Rank)>);

/// The finalizer of SplitMix64. Stored filters depend on it.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl FilterKey {
    fn compute_hash(self) -> u64 {
        let (id, tag) = self.1.map_or((0, 0), |(id, rank)| (id.0, rank as u64 + 1));
        mix_bits(mix_bits(tag << 32 | u64::from(self.0.0)) ^ id)
    }

    pub fn get_page_index(self, page_count: usize) -> usize {
        (self.compute_hash() % page_count as u64) as usize
    }

    /// Yields the offset and the mask of each of the key's bits in its page.
    fn iter_bits(self) -> impl Iterator<Item = (usize, u8)> {
        let hash = mix_bits(self.compute_hash());
        (0..PROBE_COUNT).map(move |probe_index| {
            let bit_index = (hash.wrapping_add(probe_index * (hash >> 32 | 1))) as usize;
            (bit_index / 8 % FILTER_PAGE_BYTES, 1 << (bit_index % 8))
        })
    }

    pub fn may_be_in(self, page: &[u8]) -> bool {
        self.iter_bits().all(|(offset, mask)| page[offset] & mask != 0)
    }
}

/// Returns at least one page.
pub fn build_filter(keys: &[FilterKey]) -> Vec<[u8; FILTER_PAGE_BYTES]> {
    let page_count = keys.len() * BITS_PER_KEY / 8 / FILTER_PAGE_BYTES + 1;
    let mut pages = vec![[0; FILTER_PAGE_BYTES]; page_count];
    for key in keys {
        let page = &mut pages[key.get_page_index(page_count)];
        key.iter_bits().for_each(|(offset, mask)| page[offset] |= mask);
    }
    pages
}
