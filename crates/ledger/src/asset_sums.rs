//! One sum per asset, with the set of assets whose sum was written. Work that follows only that set
//! costs nothing for an idle asset.

use bexley_types::AssetId;

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone, Default)]
pub(crate) struct AssetSums {
    /// Indexed by asset. An asset past its end has the sum 0.
    sums: Vec<u128>,
    /// One bit for each element of `sums`.
    written_bits: Vec<u64>,
}

impl AssetSums {
    pub fn get_sum(&self, asset: AssetId) -> u128 {
        self.sums.get(usize::from(asset.0)).copied().unwrap_or(0)
    }

    /// Marks `asset` as written.
    #[inline(always)]
    pub fn get_sum_mut(&mut self, asset: AssetId) -> &mut u128 {
        let index = usize::from(asset.0);
        if index >= self.sums.len() {
            self.grow_to_index(index);
        }
        self.written_bits[index / WORD_BITS] |= 1 << (index % WORD_BITS);
        &mut self.sums[index]
    }

    #[cold]
    fn grow_to_index(&mut self, index: usize) {
        self.sums.resize(index + 1, 0);
        self.written_bits.resize(index / WORD_BITS + 1, 0);
    }

    /// Returns, in ascending order, the assets that were written since the last call.
    pub fn take_written_assets(&mut self) -> Vec<AssetId> {
        let mut assets = Vec::new();
        for (word_index, word) in self.written_bits.iter_mut().enumerate() {
            while *word != 0 {
                assets
                    .push(AssetId((word_index * WORD_BITS) as u16 + word.trailing_zeros() as u16));
                *word &= *word - 1;
            }
        }
        assets
    }

    /// Resets the written sums to 0, and returns those that were not, by ascending asset.
    pub fn take_written_sums(&mut self) -> Vec<(AssetId, u128)> {
        (self.take_written_assets().into_iter())
            .map(|asset| (asset, std::mem::take(&mut self.sums[usize::from(asset.0)])))
            .filter(|(_, sum)| *sum != 0)
            .collect()
    }

    pub fn add_sums(&mut self, sums: &[(AssetId, u128)]) {
        sums.iter().for_each(|&(asset, sum)| *self.get_sum_mut(asset) += sum);
    }
}
