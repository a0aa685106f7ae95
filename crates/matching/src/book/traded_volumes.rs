//! The fills of one market that wait to count toward the stops of one direction.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, Vector};

/// Consecutive fills at one price that have not counted toward an order yet. With 0 `lots`, it only
/// restarts the counts of the triggers that the price does not reach.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TradedVolume {
    pub price_ticks: u64,
    pub lots: u64,
}

/// A queue, oldest first. A savepoint clones it in constant time.
#[derive(Clone, Default)]
pub struct TradedVolumes {
    volumes: Vector<TradedVolume>,
    /// How many of `volumes` have lots at each price.
    counts_by_price: OrdMap<u64, usize>,
}

impl TradedVolumes {
    pub fn get_volumes(&self) -> &Vector<TradedVolume> {
        &self.volumes
    }

    /// Returns the lowest and the highest price that has lots.
    pub fn find_traded_prices(&self) -> Option<RangeInclusive<u64>> {
        Some(self.counts_by_price.get_min()?.0..=self.counts_by_price.get_max()?.0)
    }

    pub fn push_volume(&mut self, volume: TradedVolume) {
        if volume.lots > 0 {
            *self.counts_by_price.entry(volume.price_ticks).or_default() += 1;
        }
        self.volumes.push_back(volume);
    }

    pub fn pop_newest_volume(&mut self) -> Option<TradedVolume> {
        self.volumes.pop_back().inspect(|volume| self.unindex_volume(*volume))
    }

    /// Takes up to `max_lots` from the oldest volume, which must exist, and returns how many it took.
    pub fn take_oldest_lots(&mut self, max_lots: u64) -> u64 {
        let volume = self.volumes[0];
        if volume.lots > max_lots {
            self.volumes[0].lots -= max_lots;
            return max_lots;
        }
        self.volumes.pop_front();
        self.unindex_volume(volume);
        volume.lots
    }

    fn unindex_volume(&mut self, TradedVolume { price_ticks, lots }: TradedVolume) {
        if lots > 0
            && let Some(count @ 2..) = self.counts_by_price.remove(&price_ticks)
        {
            self.counts_by_price.insert(price_ticks, count - 1);
        }
    }
}
