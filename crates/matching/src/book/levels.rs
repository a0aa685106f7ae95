//! Price levels, each a doubly linked FIFO queue of order slots, in one tree for each side of each
//! market. A level is never empty.
//!
//! All markets share the arenas of levels and of tree nodes, so an empty book allocates nothing.

use bexley_types::{MarketId, NewOrder, Side, prefetch_value};

use super::{NO_SLOT, Order, OrderSlot};
use crate::collections::{Arena, Forest, SearchStep, SegmentedVector, Tree};

pub type LevelIndex = u32;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Level {
    pub price_ticks: u64,
    /// Orders that await expiry are not backed by funds, so the supply cap does not bound this.
    pub total_lots: u128,
    pub(super) first_slot: OrderSlot,
    pub(super) last_slot: OrderSlot,
}

#[derive(Clone, Copy, Default)]
pub(super) struct QueueLink {
    pub previous: OrderSlot,
    pub next: OrderSlot,
    pub level_index: LevelIndex,
}

#[derive(Clone, Copy, Default)]
struct BookSide {
    /// By `compute_sort_key`.
    tree: Tree,
    /// The first entry of `tree`.
    best: Option<(u64, LevelIndex)>,
}

/// By `Side`.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct OrderBook([BookSide; 2]);

/// A search for a level, which advances by one tree node at a time.
#[derive(Clone, Copy)]
pub(super) struct LevelSearch {
    tree: Tree,
    sort_key: u64,
}

impl LevelSearch {
    pub fn is_at_leaf(&self) -> bool {
        self.tree.is_leaf()
    }
}

#[derive(Clone, Default)]
pub struct PriceLevels {
    /// By market.
    books: Vec<OrderBook>,
    forest: Forest,
    pub(super) levels: Arena<Level>,
    /// By order slot.
    pub(super) links: SegmentedVector<QueueLink>,
}

/// The best price has the lowest key on both sides. The function is its own inverse.
#[inline(always)]
fn compute_sort_key(side: Side, price_ticks: u64) -> u64 {
    match side {
        Side::Buy => !price_ticks,
        Side::Sell => price_ticks,
    }
}

#[inline(always)]
fn is_crossed(maker_sort_key: u64, taker: &NewOrder) -> bool {
    maker_sort_key <= compute_sort_key(taker.side.get_opposite(), taker.price_ticks)
}

impl PriceLevels {
    pub fn grow_to(&mut self, market_count: usize) {
        self.books.resize(market_count.max(self.books.len()), OrderBook::default());
    }

    #[inline(always)]
    fn get_side(&self, market: MarketId, side: Side) -> &BookSide {
        &self.books[usize::from(market.0)].0[side as usize]
    }

    /// Yields the best price first.
    pub fn iter_levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = &Level> {
        let BookSide { tree, best } = *self.get_side(market, side);
        let find_next =
            move |(key, _): &(u64, _)| self.forest.find_ceiling(tree, key.checked_add(1)?);
        std::iter::successors(best, find_next).map(|(_, index)| &self.levels[index])
    }

    pub fn iter_queue(&self, level: &Level) -> impl Iterator<Item = OrderSlot> {
        let get_next =
            |slot: &OrderSlot| Some(self.links[*slot].next).filter(|next| *next != NO_SLOT);
        std::iter::successors(Some(level.first_slot), get_next)
    }

    /// It reads no level.
    #[inline]
    pub fn find_best_price(&self, market: MarketId, side: Side) -> Option<u64> {
        Some(compute_sort_key(side, self.get_side(market, side).best?.0))
    }

    pub(super) fn find_best_level(&self, market: MarketId, side: Side) -> Option<LevelIndex> {
        Some(self.get_side(market, side).best?.1)
    }

    /// Yields the first order of each side at the lowest price of at least `min_price_ticks`.
    pub fn iter_lowest_slots(
        &self,
        market: MarketId,
        min_price_ticks: u64,
    ) -> impl Iterator<Item = OrderSlot> + use<> {
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| self.get_side(market, side).tree);
        let levels = [
            self.forest.find_floor(bids, !min_price_ticks),
            self.forest.find_ceiling(asks, min_price_ticks),
        ]
        .map(|entry| Some(self.levels[entry?.1]));
        let lowest_ticks = levels.iter().flatten().map(|level| level.price_ticks).min();
        (levels.into_iter().flatten().filter(move |level| Some(level.price_ticks) == lowest_ticks))
            .map(|level| level.first_slot)
    }

    /// Returns the level that `taker` would match first.
    #[inline(always)]
    pub(super) fn find_maker_level(&self, taker: &NewOrder) -> Option<LevelIndex> {
        let (sort_key, index) = self.get_side(taker.market, taker.side.get_opposite()).best?;
        is_crossed(sort_key, taker).then_some(index)
    }

    /// Returns the resting order that `taker` would match first.
    #[inline]
    pub fn find_maker_slot(&self, taker: &NewOrder) -> Option<OrderSlot> {
        Some(self.levels[self.find_maker_level(taker)?].first_slot)
    }

    /// Returns the level that `taker` would match after the one at `maker_price_ticks`.
    pub(super) fn find_next_maker_level(
        &self,
        maker_price_ticks: u64,
        taker: &NewOrder,
    ) -> Option<LevelIndex> {
        let side = taker.side.get_opposite();
        let min_key = compute_sort_key(side, maker_price_ticks).checked_add(1)?;
        let (sort_key, index) =
            self.forest.find_ceiling(self.get_side(taker.market, side).tree, min_key)?;
        is_crossed(sort_key, taker).then_some(index)
    }

    /// Accepts any market.
    #[inline(always)]
    pub(super) fn prefetch_book(&self, market: MarketId) {
        prefetch_value(self.books.as_ptr().wrapping_add(market.0.into()));
    }

    /// Starts loading the search's first node. Returns `None` if the side is empty.
    #[inline(always)]
    pub(super) fn start_search(
        &self,
        market: MarketId,
        side: Side,
        price_ticks: u64,
    ) -> Option<LevelSearch> {
        let tree = Some(self.get_side(market, side).tree).filter(|tree| !tree.is_empty())?;
        self.forest.prefetch_root(tree);
        Some(LevelSearch { tree, sort_key: compute_sort_key(side, price_ticks) })
    }

    /// Reads one node, and starts loading the next.
    #[inline(always)]
    pub(super) fn advance_search(&self, search: &mut LevelSearch) -> SearchStep {
        let step = self.forest.advance_search(search.tree, search.sort_key);
        if let SearchStep::Continue(child) = step {
            search.tree = child;
            self.forest.prefetch_root(child);
        }
        step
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

    #[inline]
    fn find_or_create_level(&mut self, terms: &NewOrder) -> LevelIndex {
        let NewOrder { market, side, price_ticks, .. } = *terms;
        let BookSide { tree, best } = &mut self.books[usize::from(market.0)].0[side as usize];
        let sort_key = compute_sort_key(side, price_ticks);
        self.forest.find_or_insert(tree, sort_key, || {
            let level =
                Level { price_ticks, total_lots: 0, first_slot: NO_SLOT, last_slot: NO_SLOT };
            let entry = (sort_key, self.levels.insert_value(level));
            *best = Some(best.map_or(entry, |best| best.min(entry)));
            entry.1
        })
    }

    fn remove_level(&mut self, index: LevelIndex, terms: &NewOrder) {
        let NewOrder { market, side, price_ticks, .. } = *terms;
        let BookSide { tree, best } = &mut self.books[usize::from(market.0)].0[side as usize];
        self.forest.remove_key(tree, compute_sort_key(side, price_ticks));
        self.levels.remove_value(index);
        if best.is_some_and(|best| best.1 == index) {
            *best = self.forest.find_ceiling(*tree, 0);
        }
    }

    /// Returns the total of the level that holds `slot`.
    pub fn get_level_lots(&self, slot: OrderSlot) -> u128 {
        self.levels[self.links[slot].level_index].total_lots
    }

    pub fn add_lots(&mut self, slot: OrderSlot, quantity_lots: u64) {
        self.levels[self.links[slot].level_index].total_lots += u128::from(quantity_lots);
    }

    #[inline]
    pub fn subtract_lots(&mut self, slot: OrderSlot, quantity_lots: u64) -> u128 {
        let level = &mut self.levels[self.links[slot].level_index];
        level.total_lots -= u128::from(quantity_lots);
        level.total_lots
    }

    #[inline]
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
        level.total_lots -= u128::from(order.remaining_lots);
        let total_lots = level.total_lots;
        if level.first_slot == NO_SLOT {
            self.remove_level(level_index, &order.terms);
        }
        total_lots
    }
}
