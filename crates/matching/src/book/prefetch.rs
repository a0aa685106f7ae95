//! Loads the parts of the books that a group of upcoming actions will touch. No result depends on it.
//!
//! Each action needs chains of dependent loads. Every list of `BookPrefetcher` holds the chains at one
//! link, whose memory the previous round started to load. A round advances all chains by one link, so
//! their misses overlap.

use bexley_types::{AccountId, ClientOrderId, MarketId, NewOrder, Side};

use super::{
    NO_SLOT, Order, OrderBooks, OrderSlot,
    levels::{LevelIndex, LevelSearch, QueueLink},
};
use crate::collections::SearchStep;

/// Bounds the work for an order that is then rejected, and keeps the loaded lines in the cache.
const MAX_MAKERS_PER_TAKER: usize = 16;
const GROUP_ORDER_COUNT: usize = 64;

/// Why a resting order will probably change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OrderUse {
    Cancel,
    Amend { price_ticks: u64 },
    Fill,
}

#[derive(Clone, Copy)]
enum MakerPosition {
    Level(LevelIndex),
    Order(OrderSlot),
}

/// The makers that a group's takers on one side of one market have yet to reach.
struct MakerCursor {
    /// With the most aggressive price and the sum of the quantities.
    taker: NewOrder,
    position: MakerPosition,
    remaining_maker_count: usize,
}

#[derive(Default)]
pub struct BookPrefetcher {
    makers: Vec<MakerCursor>,
    orders: Vec<(OrderSlot, OrderUse)>,
    /// The account lists whose summary is loading.
    lists: Vec<(AccountId, MarketId)>,
    spilled_lists: Vec<(AccountId, MarketId)>,
    /// For the levels to which an order is appended.
    insertion_searches: Vec<LevelSearch>,
    /// For the levels that become empty.
    removal_searches: Vec<LevelSearch>,
    appended_levels: Vec<LevelIndex>,
}

impl OrderBooks {
    /// Precedes `add_new_order` and `add_named_order` by some time. It accepts any arguments.
    #[inline(always)]
    pub(crate) fn prefetch_keys(&self, key: (AccountId, ClientOrderId), market: MarketId) {
        self.prefetch_id(key);
        self.accounts.prefetch_summary(key.0);
        self.levels.prefetch_book(market);
    }

    #[inline(always)]
    fn prefetch_id(&self, key: (AccountId, ClientOrderId)) {
        self.slots_by_id.prefetch_bucket(self.slots_by_id.hash_key(key));
    }

    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, slot: OrderSlot) {
        self.slots.prefetch_order(slot);
        self.levels.links.prefetch_element(slot);
        self.accounts.prefetch_link(slot);
    }

    /// Visits the orders of `iter_account_slots` in every market.
    pub(crate) fn visit_account_orders(
        &self,
        account: AccountId,
        mut visit_order: impl FnMut(OrderSlot, &Order),
    ) {
        for slots in self.accounts.list_slots(account).chunks(GROUP_ORDER_COUNT) {
            slots.iter().for_each(|slot| self.slots.prefetch_order(*slot));
            slots.iter().for_each(|slot| self.slots.prefetch_overlay_order(*slot));
            slots.iter().for_each(|slot| visit_order(*slot, self.get_order(*slot)));
        }
    }

    /// Precedes the removal of `slots[index]`, in a loop that removes all of `slots`.
    pub(crate) fn prefetch_removals(&self, slots: &[OrderSlot], index: usize) {
        if !index.is_multiple_of(GROUP_ORDER_COUNT) || slots.len() - index < 2 {
            return;
        }
        let mut prefetcher = BookPrefetcher::default();
        for slot in slots[index..].iter().take(GROUP_ORDER_COUNT) {
            self.prefetch_slot(*slot);
            prefetcher.orders.push((*slot, OrderUse::Cancel));
        }
        self.finish_prefetching(&mut prefetcher, |order, _| {
            self.prefetch_keys(order.get_key(), order.terms.market);
        });
    }

    /// Starts loading the first order of each side of `markets`.
    pub(crate) fn prefetch_best_orders(&self, markets: &[MarketId]) {
        let sides = markets.iter().flat_map(|market| [(*market, Side::Buy), (*market, Side::Sell)]);
        let indexes = sides.filter_map(|(market, side)| self.levels.find_best_level(market, side));
        let levels = &self.levels.levels;
        indexes.clone().for_each(|index| levels.prefetch_value(index));
        indexes.for_each(|index| self.slots.prefetch_order(levels[index].first_slot));
    }

    /// `terms` name a listed market. Returns whether the order crosses the book.
    #[inline(always)]
    pub(crate) fn add_new_order(
        &self,
        prefetcher: &mut BookPrefetcher,
        account: AccountId,
        terms: &NewOrder,
    ) -> bool {
        let NewOrder { market, side, price_ticks, .. } = *terms;
        let Some(level_index) = self.levels.find_maker_level(terms) else {
            prefetcher.lists.push((account, market));
            prefetcher.insertion_searches.extend(self.levels.start_search(
                market,
                side,
                price_ticks,
            ));
            return false;
        };
        let is_same_side =
            |it: &&mut MakerCursor| (it.taker.market, it.taker.side) == (market, side);
        if let Some(cursor) = prefetcher.makers.iter_mut().find(is_same_side) {
            let taker = &mut cursor.taker;
            taker.quantity_lots = taker.quantity_lots.saturating_add(terms.quantity_lots);
            taker.price_ticks = match side {
                Side::Buy => taker.price_ticks.max(price_ticks),
                Side::Sell => taker.price_ticks.min(price_ticks),
            };
            cursor.remaining_maker_count += MAX_MAKERS_PER_TAKER;
            return true;
        }
        self.levels.levels.prefetch_value(level_index);
        // It loads the tree's first leaf, in which the next levels are.
        let best_price_ticks = if side == Side::Buy { 0 } else { u64::MAX };
        let search = self.levels.start_search(market, side.get_opposite(), best_price_ticks);
        prefetcher.removal_searches.extend(search);
        prefetcher.makers.push(MakerCursor {
            taker: *terms,
            position: MakerPosition::Level(level_index),
            remaining_maker_count: MAX_MAKERS_PER_TAKER,
        });
        true
    }

    /// Returns the order's probable slot. It compares only hashes, so it does not wait for the order.
    #[inline(always)]
    pub(crate) fn prefetch_named_order(
        &self,
        key: (AccountId, ClientOrderId),
    ) -> Option<OrderSlot> {
        let slot = self.slots_by_id.find_value(self.slots_by_id.hash_key(key), |_| true);
        slot.copied().inspect(|slot| self.prefetch_slot(*slot))
    }

    #[inline(always)]
    pub(crate) fn add_named_order(
        &self,
        prefetcher: &mut BookPrefetcher,
        key: (AccountId, ClientOrderId),
        order_use: OrderUse,
    ) {
        prefetcher.orders.extend(self.prefetch_named_order(key).map(|slot| (slot, order_use)));
    }

    /// Runs rounds until every chain has ended, and calls `visit_order` for each order that will
    /// probably change.
    #[inline(always)]
    pub(crate) fn finish_prefetching(
        &self,
        prefetcher: &mut BookPrefetcher,
        mut visit_order: impl FnMut(&Order, OrderUse),
    ) {
        // The last links come first, so that a chain advances once in a round.
        loop {
            self.advance_levels(prefetcher);
            self.advance_lists(prefetcher);
            self.advance_orders(prefetcher, &mut visit_order);
            self.advance_makers(prefetcher);
            let pending_count = prefetcher.makers.len()
                + prefetcher.orders.len()
                + prefetcher.lists.len()
                + prefetcher.spilled_lists.len()
                + prefetcher.insertion_searches.len()
                + prefetcher.removal_searches.len()
                + prefetcher.appended_levels.len();
            if pending_count == 0 {
                return;
            }
        }
    }

    fn advance_levels(&self, prefetcher: &mut BookPrefetcher) {
        let BookPrefetcher { insertion_searches, removal_searches, appended_levels, .. } =
            prefetcher;
        let levels = &self.levels;
        for index in appended_levels.drain(..) {
            levels.links.prefetch_element(levels.levels[index].last_slot);
        }
        insertion_searches.retain_mut(|search| match levels.advance_search(search) {
            SearchStep::Continue(_) => true,
            SearchStep::Found(index) => {
                levels.levels.prefetch_value(index);
                appended_levels.push(index);
                false
            }
            SearchStep::Absent => false,
        });
        removal_searches.retain_mut(|search| {
            !search.is_at_leaf() && matches!(levels.advance_search(search), SearchStep::Continue(_))
        });
    }

    fn advance_lists(&self, BookPrefetcher { lists, spilled_lists, .. }: &mut BookPrefetcher) {
        for (account, market) in spilled_lists.drain(..) {
            self.accounts.prefetch_spilled_list(account, market);
        }
        for (account, market) in lists.drain(..) {
            if self.accounts.prefetch_head(account, market) {
                spilled_lists.push((account, market));
            }
        }
    }

    #[inline(always)]
    fn advance_orders(
        &self,
        prefetcher: &mut BookPrefetcher,
        visit_order: &mut impl FnMut(&Order, OrderUse),
    ) {
        let BookPrefetcher { orders, lists, insertion_searches, removal_searches, .. } = prefetcher;
        let levels = &self.levels;
        orders.iter().for_each(|(slot, _)| self.slots.prefetch_overlay_order(*slot));
        for (slot, order_use) in orders.drain(..) {
            let order = self.get_order(slot);
            let NewOrder { market, side, price_ticks, .. } = order.terms;
            self.accounts.prefetch_neighbors(slot);
            lists.push((order.account, market));
            visit_order(order, order_use);
            if order_use == OrderUse::Fill || order.is_held {
                self.accounts.prefetch_summary(order.account);
                self.prefetch_id(order.get_key());
                continue;
            }
            let QueueLink { previous, next, level_index } = levels.links[slot];
            levels.links.prefetch_element(previous);
            levels.links.prefetch_element(next);
            levels.levels.prefetch_value(level_index);
            if previous & next == NO_SLOT {
                removal_searches.extend(levels.start_search(market, side, price_ticks));
            }
            if let OrderUse::Amend { price_ticks } = order_use {
                insertion_searches.extend(levels.start_search(market, side, price_ticks));
            }
        }
    }

    fn advance_makers(&self, BookPrefetcher { makers, orders, .. }: &mut BookPrefetcher) {
        let levels = &self.levels;
        makers.retain_mut(|MakerCursor { taker, position, remaining_maker_count }| {
            let next_slot = match *position {
                MakerPosition::Level(index) => levels.levels[index].first_slot,
                MakerPosition::Order(slot) => {
                    let (maker, next_slot) = (self.get_order(slot), levels.links[slot].next);
                    orders.push((slot, OrderUse::Fill));
                    *remaining_maker_count -= 1;
                    if taker.quantity_lots < maker.remaining_lots || *remaining_maker_count == 0 {
                        return false;
                    }
                    taker.quantity_lots -= maker.remaining_lots;
                    if next_slot == NO_SLOT {
                        let index = levels.find_next_maker_level(maker.terms.price_ticks, taker);
                        index.inspect(|index| levels.levels.prefetch_value(*index));
                        return index.map(|it| *position = MakerPosition::Level(it)).is_some();
                    }
                    next_slot
                }
            };
            self.prefetch_slot(next_slot);
            *position = MakerPosition::Order(next_slot);
            true
        });
    }
}
