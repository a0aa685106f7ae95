//! Price levels, each a doubly linked FIFO queue of order slots. An indexed level is never empty.
//!
//! A book is never crossed, so a market and a price identify a level. A hash table finds it; the
//! market's `OrderBook` is read only when a level is created or removed.

use bexley_types::{MarketId, NewOrder, Side};

use super::{
    NO_SLOT, Order, OrderSlot,
    order_book::{LevelIndex, OrderBook},
};
use crate::collections::{SegmentedVector, ShardedTable};

/// A market and a price.
pub type LevelKey = (MarketId, u64);

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Level {
    market: MarketId,
    pub price_ticks: u64,
    /// Orders that await expiry are not backed by funds, so the supply cap does not bound this.
    pub total_lots: u128,
    first_slot: OrderSlot,
    last_slot: OrderSlot,
}

#[derive(Clone, Copy, Default)]
struct QueueLink {
    previous: OrderSlot,
    next: OrderSlot,
    level_index: LevelIndex,
}

#[derive(Clone, Default)]
pub struct PriceLevels {
    /// By market.
    books: Vec<OrderBook>,
    /// By market and price.
    level_indexes: ShardedTable<LevelIndex, 64>,
    levels: SegmentedVector<Level>,
    allocated_level_count: u32,
    vacant_level_indexes: Vec<LevelIndex>,
    /// By order slot.
    links: SegmentedVector<QueueLink>,
}

impl PriceLevels {
    pub fn grow_to(&mut self, market_count: usize) {
        self.books.resize_with(market_count.max(self.books.len()), Default::default);
    }

    pub fn iter_levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = &Level> {
        self.get_book(market).iter_levels(side).map(|index| &self.levels[index])
    }

    pub fn iter_queue(&self, level: &Level) -> impl Iterator<Item = OrderSlot> {
        let get_next =
            |slot: &OrderSlot| Some(self.links[*slot].next).filter(|next| *next != NO_SLOT);
        std::iter::successors(Some(level.first_slot), get_next)
    }

    fn get_book(&self, market: MarketId) -> &OrderBook {
        &self.books[usize::from(market.0)]
    }

    pub fn find_best_slot(&self, market: MarketId, side: Side) -> Option<OrderSlot> {
        Some(self.levels[self.get_book(market).find_best_level(side)?].first_slot)
    }

    /// Returns the first order of the lowest level, on either side, at or above `min_price_ticks`.
    pub fn find_lowest_slot(&self, market: MarketId, min_price_ticks: u64) -> Option<OrderSlot> {
        Some(self.levels[self.get_book(market).find_lowest_level(min_price_ticks)?].first_slot)
    }

    /// Returns the resting order that `taker` would match first.
    pub fn find_maker_slot(&self, taker: &NewOrder) -> Option<OrderSlot> {
        Some(self.levels[self.get_book(taker.market).find_maker_level(taker)?].first_slot)
    }

    /// Returns the order that `taker` would match after `maker`, which is in `slot`.
    pub fn find_next_maker_slot(
        &self,
        slot: OrderSlot,
        maker: &NewOrder,
        taker: &NewOrder,
    ) -> Option<OrderSlot> {
        let next = self.links[slot].next;
        if next != NO_SLOT {
            return Some(next);
        }
        Some(
            self.levels[self.get_book(maker.market).find_next_maker_level(maker, taker)?]
                .first_slot,
        )
    }

    pub fn prefetch_index(&self, key: LevelKey) {
        self.level_indexes.prefetch_slot(self.level_indexes.hash_key(key));
    }

    pub fn prefetch_level(&self, key: LevelKey) {
        self.find_probable_index(key).inspect(|index| self.levels.prefetch_element(*index));
    }

    pub fn prefetch_last_link(&self, key: LevelKey) {
        self.find_probable_index(key)
            .inspect(|index| self.prefetch_link(self.levels[*index].last_slot));
    }

    /// Compares only hashes, so it does not wait for the level.
    fn find_probable_index(&self, key: LevelKey) -> Option<LevelIndex> {
        self.level_indexes.find_value(self.level_indexes.hash_key(key), |_| true).copied()
    }

    pub fn prefetch_link(&self, slot: OrderSlot) {
        self.links.prefetch_element(slot);
    }

    pub fn prefetch_neighbors(&self, slot: OrderSlot) {
        let QueueLink { previous, next, level_index } = self.links[slot];
        self.prefetch_link(previous);
        self.prefetch_link(next);
        self.levels.prefetch_element(level_index);
    }

    /// Returns `NO_SLOT` for the first order of its level.
    pub fn get_previous_slot(&self, slot: OrderSlot) -> OrderSlot {
        self.links[slot].previous
    }

    /// Inserts `slot` after `previous`, which may be `NO_SLOT`, or without it at the queue's end.
    /// Returns the level's new total, as `subtract_lots` and `remove_slot` do.
    #[inline]
    pub fn insert_slot(
        &mut self,
        slot: OrderSlot,
        order: &Order,
        previous: Option<OrderSlot>,
    ) -> u128 {
        let level_index = self.find_or_create_level(&order.terms);
        let level = &mut self.levels[level_index];
        let previous = previous.unwrap_or(level.last_slot);
        let next = match previous {
            NO_SLOT => std::mem::replace(&mut level.first_slot, slot),
            _ => std::mem::replace(&mut self.links[previous].next, slot),
        };
        match next {
            NO_SLOT => level.last_slot = slot,
            _ => self.links[next].previous = slot,
        }
        self.links.grow_to(slot as usize + 1);
        self.links[slot] = QueueLink { previous, next, level_index };
        level.total_lots += u128::from(order.remaining_lots);
        level.total_lots
    }

    fn find_or_create_level(&mut self, terms: &NewOrder) -> LevelIndex {
        let NewOrder { market, price_ticks, .. } = *terms;
        let hash = self.level_indexes.hash_key((market, price_ticks));
        let is_match = |index: &LevelIndex| {
            let level = &self.levels[*index];
            (level.market, level.price_ticks) == (market, price_ticks)
        };
        if let Some(index) = self.level_indexes.find_value(hash, is_match) {
            return *index;
        }
        let index = self.vacant_level_indexes.pop().unwrap_or_else(|| {
            self.allocated_level_count += 1;
            self.levels.grow_to(self.allocated_level_count as usize);
            self.allocated_level_count - 1
        });
        self.levels[index] =
            Level { market, price_ticks, total_lots: 0, first_slot: NO_SLOT, last_slot: NO_SLOT };
        self.level_indexes.insert_value(hash, index, |_| true);
        self.books[usize::from(market.0)].insert_level(terms, index);
        index
    }

    fn remove_level(&mut self, index: LevelIndex, terms: &NewOrder) {
        let hash = self.level_indexes.hash_key((terms.market, terms.price_ticks));
        self.level_indexes.remove_value(hash, |indexed| *indexed == index);
        self.vacant_level_indexes.push(index);
        self.books[usize::from(terms.market.0)].remove_level(terms);
    }

    /// Returns the total of the level that holds `slot`.
    pub fn get_level_lots(&self, slot: OrderSlot) -> u128 {
        self.levels[self.links[slot].level_index].total_lots
    }

    pub fn add_lots(&mut self, slot: OrderSlot, quantity_lots: u64) {
        self.levels[self.links[slot].level_index].total_lots += u128::from(quantity_lots);
    }

    pub fn subtract_lots(&mut self, slot: OrderSlot, quantity_lots: u64) -> u128 {
        let level = &mut self.levels[self.links[slot].level_index];
        level.total_lots -= u128::from(quantity_lots);
        level.total_lots
    }

    pub fn remove_slot(&mut self, slot: OrderSlot, order: &Order) -> u128 {
        let QueueLink { previous, next, level_index } = self.links[slot];
        let level = &mut self.levels[level_index];
        match previous {
            NO_SLOT => level.first_slot = next,
            _ => self.links[previous].next = next,
        }
        match next {
            NO_SLOT => level.last_slot = previous,
            _ => self.links[next].previous = previous,
        }
        if level.first_slot == NO_SLOT {
            self.remove_level(level_index, &order.terms);
        }
        self.subtract_lots(slot, order.remaining_lots)
    }
}
