//! The engine's second stage: an order book for each market, with price-time priority and no
//! knowledge of funds. It reports each change as a [`MatchEvent`].
//!
//! A book is crossed only by an auction. Only `slots`, `held`, `deferred_cancels` and `earlier_statuses` are part of a
//! snapshot; every index is derived from them.

mod account_index;
mod deferred_cancels;
mod events;
mod held_orders;
mod levels;
mod matching;
mod options;
mod order;
mod prefetch;
mod restore;
mod slots;
mod traded_volumes;
mod uncross;
mod undo;

use std::{collections::BTreeMap, ops::Range};

use account_index::AccountIndex;
use bexley_types::{
    AccountId, ClientOrderId, MarketId, Side, Timestamp,
    client_protocol::{OrderStatus, PriceLevelView},
};
pub(crate) use deferred_cancels::StatusKey;
use deferred_cancels::{DeferredCancel, DeferredCancelKey};
pub use events::MatchEvent;
use held_orders::TriggerBounds;
pub(crate) use held_orders::{FiringCause, HeldOrders, Hold, InterruptedTurn};
use levels::PriceLevels;
pub(crate) use options::CheckedOptions;
pub use order::{MatchPolicy, Order, Sweep};
pub(crate) use order::{Placement, SignerId};
pub(crate) use prefetch::{BookPrefetcher, OrderUse};
pub(crate) use slots::{OrderSlots, SlotCursor, SlotEntry};
pub(crate) use traded_volumes::{TradedVolume, TradedVolumes};
pub(crate) use uncross::Clearing;
use undo::BookChange;

use crate::{
    CloseReason,
    collections::{ShardedTable, UndoLog},
};

/// Identifies a resting order until it leaves the book.
pub type OrderSlot = u32;

/// Ends a linked list.
const NO_SLOT: OrderSlot = OrderSlot::MAX;

#[derive(Clone, Default)]
pub struct OrderBooks {
    pub(crate) slots: OrderSlots,
    /// By account and client order ID.
    slots_by_id: ShardedTable<OrderSlot, 256>,
    levels: PriceLevels,
    accounts: AccountIndex,
    /// Good-till-time orders by `(expires_at, priority)`.
    expiries: BTreeMap<(Timestamp, u64), OrderSlot>,
    deferred_cancels: BTreeMap<DeferredCancelKey, DeferredCancel>,
    /// The status of a deferred cancel's orders below a priority, where the later ones have another.
    pub(crate) earlier_statuses: BTreeMap<StatusKey, OrderStatus>,
    pub(crate) held: HeldOrders,
    trigger_bounds: TriggerBounds,
    undo_log: UndoLog<BookChange>,
    /// `held` before the speculative block.
    held_savepoint: Option<HeldOrders>,
}

impl OrderBooks {
    /// Every order must name a market below `market_count` and an account below `account_count`.
    pub fn grow_to(&mut self, market_count: usize, account_count: usize) {
        self.levels.grow_to(market_count);
        self.accounts.grow_to(market_count, account_count);
    }

    pub fn get_order(&self, slot: OrderSlot) -> &Order {
        self.slots.get_order(slot)
    }

    pub fn find_slot(&self, account: AccountId, id: ClientOrderId) -> Option<OrderSlot> {
        let is_match = |slot: &OrderSlot| self.get_order(*slot).get_key() == (account, id);
        self.slots_by_id.find_value(self.slots_by_id.hash_key((account, id)), is_match).copied()
    }

    pub fn count_account_orders(&self, account: AccountId) -> u32 {
        self.accounts.count_orders(account)
    }

    /// Yields by ascending market, newest first. `None` selects every market.
    pub fn iter_account_slots(
        &self,
        account: AccountId,
        market: Option<MarketId>,
    ) -> impl Iterator<Item = OrderSlot> {
        self.accounts.iter_slots(account, market)
    }

    /// Yields the markets in which the account has an order, in ascending order.
    pub(crate) fn iter_account_markets(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = MarketId> {
        self.accounts.iter_lists(account, None).map(|list| list.market)
    }

    /// Returns whether an order of `iter_account_slots` is not closed.
    pub(crate) fn has_open_orders(&self, account: AccountId, market: Option<MarketId>) -> bool {
        (self.accounts.iter_lists(account, market))
            .any(|list| list.order_count > self.count_closed_orders((account, list.market)))
    }

    /// Yields the best price first.
    pub fn iter_levels(
        &self,
        market: MarketId,
        side: Side,
    ) -> impl Iterator<Item = PriceLevelView> {
        (self.levels.iter_levels(market, side))
            .map(|level| create_level_view(level.price_ticks, level.total_lots))
    }

    /// Like `iter_levels`, with only the orders that `is_open` accepts. It visits each order.
    pub(crate) fn iter_open_levels(
        &self,
        (market, side): (MarketId, Side),
        is_open: impl Fn(&Order) -> bool,
    ) -> impl Iterator<Item = PriceLevelView> {
        self.levels.iter_levels(market, side).filter_map(move |level| {
            let orders = self.levels.iter_queue(level).map(|slot| self.get_order(slot));
            let open_orders = orders.filter(|order| is_open(order));
            let open_lots = open_orders.map(|order| u128::from(order.remaining_lots)).sum();
            (open_lots > 0).then(|| create_level_view(level.price_ticks, open_lots))
        })
    }

    /// Yields in match order.
    pub(crate) fn iter_slots(
        &self,
        market: MarketId,
        side: Side,
    ) -> impl Iterator<Item = OrderSlot> {
        self.levels.iter_levels(market, side).flat_map(|level| self.levels.iter_queue(level))
    }

    /// See `PriceLevels::iter_lowest_slots`.
    pub(crate) fn iter_lowest_slots(
        &self,
        market: MarketId,
        min_price_ticks: u64,
    ) -> impl Iterator<Item = OrderSlot> + use<> {
        self.levels.iter_lowest_slots(market, min_price_ticks)
    }

    /// Removes a resting order. If a deferred cancel holds it, that one's status replaces `reason`.
    pub fn close_order(
        &mut self,
        slot: OrderSlot,
        reason: CloseReason,
        events: &mut Vec<MatchEvent>,
    ) {
        let (reason, expires_at) =
            self.detach_from_deferred_cancel(slot).unwrap_or((reason, Timestamp(0)));
        let (mut order, level_lots) = self.remove_order(slot);
        order.request_expires_at = order.request_expires_at.max(expires_at);
        events.push(MatchEvent::Closed { order, reason, level_lots });
        if order.has_sibling {
            self.dissolve_pair(slot, &order, events);
        }
    }

    /// Closes up to `max_count` orders in the order of `iter_account_slots`; returns their count.
    pub fn close_account_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        max_count: usize,
        reason: CloseReason,
        events: &mut Vec<MatchEvent>,
    ) -> usize {
        let slots: Vec<_> = self.iter_account_slots(account, market).take(max_count).collect();
        self.close_orders(&slots, reason, events);
        slots.len()
    }

    pub(crate) fn close_orders(
        &mut self,
        slots: &[OrderSlot],
        reason: CloseReason,
        events: &mut Vec<MatchEvent>,
    ) {
        for (index, slot) in slots.iter().enumerate() {
            self.prefetch_removals(slots, index);
            self.close_order(*slot, reason, events);
        }
    }

    pub(crate) fn create_deferral(&self, slot: OrderSlot, reason: CloseReason) -> MatchEvent {
        let order = *self.get_order(slot);
        let level_lots = if order.is_held { 0 } else { self.levels.get_level_lots(slot) };
        MatchEvent::RemovalDeferred { order, reason, level_lots }
    }

    /// It includes the orders that await removal.
    #[inline]
    pub(crate) fn find_best_price(&self, market: MarketId, side: Side) -> Option<u64> {
        self.levels.find_best_price(market, side)
    }

    /// Removes the first order of `side` if it is closed, and returns whether it was.
    pub(crate) fn remove_closed_best_order(
        &mut self,
        (market, side): (MarketId, Side),
        policy: &impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> bool {
        let Some(slot) = self.iter_slots(market, side).next() else { return false };
        let reason = self.find_close_reason(self.get_order(slot), policy);
        reason.inspect(|reason| self.close_order(slot, *reason, events)).is_some()
    }

    /// It includes held orders.
    #[inline]
    pub(crate) fn has_orders(&self, market: MarketId) -> bool {
        self.find_best_price(market, Side::Buy)
            .or(self.find_best_price(market, Side::Sell))
            .is_some()
            || (!self.held.is_empty() && self.held.iter_market_slots(market).next().is_some())
    }

    /// Yields the bids and then the asks, each in match order, and then the held orders.
    pub(crate) fn iter_market_slots(&self, market: MarketId) -> impl Iterator<Item = OrderSlot> {
        ([Side::Buy, Side::Sell].into_iter().flat_map(move |side| self.iter_slots(market, side)))
            .chain(self.held.iter_market_slots(market))
    }

    pub(crate) fn get_first_expiry(&self) -> Option<(Timestamp, OrderSlot)> {
        self.expiries.first_key_value().map(|((expires_at, _), slot)| (*expires_at, *slot))
    }

    /// Yields the orders whose `expires_at` is in `times`.
    pub(crate) fn iter_expiring_slots(
        &self,
        times: Range<Timestamp>,
    ) -> impl Iterator<Item = OrderSlot> {
        self.expiries.range((times.start, 0)..(times.end, 0)).map(|(_, slot)| *slot)
    }

    /// Gives `order` a priority and appends it to its price level, whose total it returns. Its key
    /// must not be in use.
    fn insert_order(&mut self, order: &mut Order) -> u128 {
        let slot = self.store_order(order);
        self.levels.insert_slot(slot, order, None)
    }

    /// Gives `order` a priority and a slot, and adds it to every index but the price levels.
    #[inline(always)]
    fn store_order(&mut self, order: &mut Order) -> OrderSlot {
        let is_new_slot = !self.slots.has_vacant_slot();
        let slot = self.slots.insert_order(order);
        self.prefetch_slot(self.slots.get_vacant_slot());
        self.undo_log.record_change(|| BookChange::Inserted { slot, is_new_slot });
        self.index_keys(slot, order);
        self.accounts.insert_slot(slot, order.account, order.terms.market, NO_SLOT);
        slot
    }

    #[inline]
    fn index_keys(&mut self, slot: OrderSlot, order: &Order) {
        self.slots_by_id.insert_value(self.slots_by_id.hash_key(order.get_key()), slot, |_| true);
        if let Some(expires_at) = order.get_expiry() {
            self.expiries.insert((expires_at, order.priority), slot);
        }
    }

    #[inline]
    fn unindex_order(&mut self, slot: OrderSlot, order: &Order) -> u128 {
        let hash = self.slots_by_id.hash_key(order.get_key());
        self.slots_by_id.remove_value(hash, |indexed| *indexed == slot);
        self.accounts.remove_slot(slot, order.account, order.terms.market);
        if let Some(expires_at) = order.get_expiry() {
            self.expiries.remove(&(expires_at, order.priority));
        }
        if order.is_held { 0 } else { self.levels.remove_slot(slot, order) }
    }

    /// Returns the order and its level's new total.
    fn remove_order(&mut self, slot: OrderSlot) -> (Order, u128) {
        let order = self.slots.remove_order(slot);
        self.undo_log.record_change(|| BookChange::Removed {
            slot,
            order,
            previous_in_level: if order.is_held {
                NO_SLOT
            } else {
                self.levels.get_previous_slot(slot)
            },
            newer_in_account: self.accounts.get_newer_slot(slot),
        });
        if order.is_held {
            self.held.remove_hold(&order);
        }
        let level_lots = self.unindex_order(slot, &order);
        (order, level_lots)
    }

    /// Overwrites a resting order with one of fewer `remaining_lots`, and keeps its priority. Returns
    /// its level's new total.
    fn reduce_order(&mut self, slot: OrderSlot, order: Order) -> u128 {
        let previous = self.slots.replace_order(slot, order);
        self.undo_log.record_change(|| BookChange::Reduced { slot, previous });
        self.levels.subtract_lots(slot, previous.remaining_lots - order.remaining_lots)
    }
}

fn create_level_view(price_ticks: u64, total_lots: u128) -> PriceLevelView {
    PriceLevelView { price_ticks, quantity_lots: u64::try_from(total_lots).unwrap_or(u64::MAX) }
}
