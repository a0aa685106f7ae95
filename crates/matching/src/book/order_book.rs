//! One market's book: its price levels on each side, sorted by price.
//!
//! Levels and orders are stored in arenas that all markets share, so an empty book allocates nothing.

use std::{collections::BTreeMap, ops::Bound};

use bexley_types::{NewOrder, Side};

/// Identifies a level in `PriceLevels`.
pub type LevelIndex = u32;

#[derive(Clone, Default)]
struct BookSide {
    /// By `compute_sort_key`.
    levels: BTreeMap<u64, LevelIndex>,
    /// The first entry of `levels`.
    best: Option<(u64, LevelIndex)>,
}

#[derive(Clone, Default)]
pub struct OrderBook {
    /// By `Side`.
    sides: [BookSide; 2],
}

/// The best price has the lowest key on both sides.
fn compute_sort_key(terms: &NewOrder) -> u64 {
    match terms.side {
        Side::Buy => !terms.price_ticks,
        Side::Sell => terms.price_ticks,
    }
}

/// The two sides' sort keys are complements.
fn is_crossed(maker_sort_key: u64, taker: &NewOrder) -> bool {
    maker_sort_key <= !compute_sort_key(taker)
}

impl OrderBook {
    /// Yields the best price first.
    pub fn iter_levels(&self, side: Side) -> impl Iterator<Item = LevelIndex> {
        self.sides[side as usize].levels.values().copied()
    }

    pub fn find_best_level(&self, side: Side) -> Option<LevelIndex> {
        self.sides[side as usize].best.map(|(_, index)| index)
    }

    /// Returns the lowest level, on either side, at or above `min_price_ticks`.
    pub fn find_lowest_level(&self, min_price_ticks: u64) -> Option<LevelIndex> {
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| &self.sides[side as usize].levels);
        (bids.range(..=!min_price_ticks).next_back())
            .or_else(|| asks.range(min_price_ticks..).next())
            .map(|(_, index)| *index)
    }

    /// Returns the level that `taker` would match first.
    pub fn find_maker_level(&self, taker: &NewOrder) -> Option<LevelIndex> {
        let (sort_key, index) = self.sides[taker.side.get_opposite() as usize].best?;
        is_crossed(sort_key, taker).then_some(index)
    }

    /// Returns the level that `taker` would match after that of `maker`.
    pub fn find_next_maker_level(&self, maker: &NewOrder, taker: &NewOrder) -> Option<LevelIndex> {
        let keys = (Bound::Excluded(compute_sort_key(maker)), Bound::Unbounded);
        let (sort_key, index) = self.sides[maker.side as usize].levels.range(keys).next()?;
        is_crossed(*sort_key, taker).then_some(*index)
    }

    /// Adds a level at the side and price of `terms`.
    pub fn insert_level(&mut self, terms: &NewOrder, index: LevelIndex) {
        let (side, entry) =
            (&mut self.sides[terms.side as usize], (compute_sort_key(terms), index));
        side.levels.insert(entry.0, index);
        side.best = Some(side.best.map_or(entry, |best| best.min(entry)));
    }

    /// Removes the level at the side and price of `terms`.
    pub fn remove_level(&mut self, terms: &NewOrder) {
        let (side, sort_key) = (&mut self.sides[terms.side as usize], compute_sort_key(terms));
        side.levels.remove(&sort_key);
        if side.best.is_some_and(|best| best.0 == sort_key) {
            side.best = side.levels.first_key_value().map(|(key, index)| (*key, *index));
        }
    }
}
