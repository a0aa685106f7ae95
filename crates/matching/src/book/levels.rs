//! Price levels, each a doubly linked FIFO queue of order slots. An indexed level is never empty.

use std::collections::BTreeMap;

use bexley_types::{MarketId, Side, client_protocol::PriceLevelView};

use super::{NO_SLOT, Order, OrderSlot};
use crate::collections::SegmentedVector;

#[derive(Clone, Copy, Default)]
pub struct Level {
    pub price_ticks: u64,
    /// Orders that await expiry are not backed by funds, so the supply cap does not bound this.
    pub total_lots: u128,
    first_slot: OrderSlot,
    last_slot: OrderSlot,
}

impl Level {
    pub fn to_view(self) -> PriceLevelView {
        let quantity_lots = u64::try_from(self.total_lots).unwrap_or(u64::MAX);
        PriceLevelView { price_ticks: self.price_ticks, quantity_lots }
    }
}

#[derive(Clone, Copy, Default)]
struct QueueLink {
    previous: OrderSlot,
    next: OrderSlot,
    level_index: u32,
}

#[derive(Clone, Default)]
pub struct PriceLevels {
    /// By market and side: level indexes by `compute_sort_key`.
    sides: Vec<[BTreeMap<u64, u32>; 2]>,
    levels: SegmentedVector<Level>,
    allocated_level_count: u32,
    vacant_level_indexes: Vec<u32>,
    /// By order slot.
    links: SegmentedVector<QueueLink>,
}

/// The best price has the lowest key on both sides.
fn compute_sort_key(order: &Order) -> u64 {
    match order.terms.side {
        Side::Buy => !order.terms.price_ticks,
        Side::Sell => order.terms.price_ticks,
    }
}

impl PriceLevels {
    pub fn grow_to(&mut self, market_count: usize) {
        self.sides.resize_with(market_count.max(self.sides.len()), Default::default);
    }

    pub fn iter_levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = &Level> {
        self.sides[usize::from(market.0)][side as usize].values().map(|index| &self.levels[*index])
    }

    pub fn iter_queue(&self, level: &Level) -> impl Iterator<Item = OrderSlot> {
        let get_next =
            |slot: &OrderSlot| Some(self.links[*slot].next).filter(|next| *next != NO_SLOT);
        std::iter::successors(Some(level.first_slot), get_next)
    }

    pub fn find_best_slot(&self, market: MarketId, side: Side) -> Option<OrderSlot> {
        self.find_best_level(market, side).map(|level| level.first_slot)
    }

    /// Returns the resting order that `taker` would match first.
    pub fn find_maker_slot(&self, taker: &Order) -> Option<OrderSlot> {
        let level = self.find_best_level(taker.terms.market, taker.terms.side.get_opposite())?;
        taker.accepts_price(level.price_ticks).then_some(level.first_slot)
    }

    fn find_best_level(&self, market: MarketId, side: Side) -> Option<&Level> {
        let (_, index) = self.sides[usize::from(market.0)][side as usize].first_key_value()?;
        Some(&self.levels[*index])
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

    pub fn append_slot(&mut self, slot: OrderSlot, order: &Order) -> PriceLevelView {
        let level_index = self.find_or_create_level(order);
        let level = &mut self.levels[level_index];
        let previous = std::mem::replace(&mut level.last_slot, slot);
        match previous {
            NO_SLOT => level.first_slot = slot,
            _ => self.links[previous].next = slot,
        }
        self.links.grow_to(slot as usize + 1);
        self.links[slot] = QueueLink { previous, next: NO_SLOT, level_index };
        level.total_lots += u128::from(order.remaining_lots);
        level.to_view()
    }

    fn find_or_create_level(&mut self, order: &Order) -> u32 {
        let side = &mut self.sides[usize::from(order.terms.market.0)][order.terms.side as usize];
        *side.entry(compute_sort_key(order)).or_insert_with(|| {
            let index = self.vacant_level_indexes.pop().unwrap_or_else(|| {
                self.allocated_level_count += 1;
                self.levels.grow_to(self.allocated_level_count as usize);
                self.allocated_level_count - 1
            });
            let price_ticks = order.terms.price_ticks;
            self.levels[index] =
                Level { price_ticks, total_lots: 0, first_slot: NO_SLOT, last_slot: NO_SLOT };
            index
        })
    }

    pub fn subtract_lots(&mut self, slot: OrderSlot, quantity_lots: u64) -> PriceLevelView {
        let level = &mut self.levels[self.links[slot].level_index];
        level.total_lots -= u128::from(quantity_lots);
        level.to_view()
    }

    pub fn remove_slot(&mut self, slot: OrderSlot, order: &Order) -> PriceLevelView {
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
            let sides = &mut self.sides[usize::from(order.terms.market.0)];
            sides[order.terms.side as usize].remove(&compute_sort_key(order));
            self.vacant_level_indexes.push(level_index);
        }
        self.subtract_lots(slot, order.remaining_lots)
    }
}
