//! The order books of all markets, with price-time priority and no knowledge of funds.
//!
//! A book is never crossed. Only `slots`, `closures` and `earlier_statuses` are part of a snapshot;
//! every index is derived from them.

mod account_index;
mod closures;
mod levels;
mod matching;
mod order;
mod prefetch;
mod slots;
mod undo;

use std::collections::BTreeMap;

use account_index::AccountIndex;
use bexley_types::{
    AccountId, ClientOrderId, MarketId, NewOrder, Side, Timestamp,
    client_protocol::{OrderStatus, PriceLevelView},
};
pub(crate) use closures::StatusKey;
use closures::{Closure, ClosureKey};
use levels::PriceLevels;
pub use order::{BookListener, Order, Sweep};
pub(crate) use prefetch::{MakerSearch, OrderHint};
use slots::OrderSlots;
pub(crate) use slots::{SlotCursor, SlotEntry};
use undo::BookChange;

use crate::collections::{ShardedTable, UndoLog};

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
    closures: BTreeMap<ClosureKey, Closure>,
    /// The status of a closure's orders below a priority, where the later ones have another.
    pub(crate) earlier_statuses: BTreeMap<StatusKey, OrderStatus>,
    undo_log: UndoLog<BookChange>,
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

    /// Returns how many orders of `iter_account_slots` are not closed.
    pub(crate) fn count_open_orders(&self, account: AccountId, market: Option<MarketId>) -> u32 {
        let lists = self.accounts.iter_lists(account, market);
        lists.map(|list| list.order_count - self.count_closed_orders(list.key)).sum()
    }

    /// Yields the best price first.
    pub fn iter_levels(
        &self,
        market: MarketId,
        side: Side,
    ) -> impl Iterator<Item = PriceLevelView> {
        self.levels.iter_levels(market, side).map(|level| level.to_view())
    }

    /// Yields in match order.
    pub(crate) fn iter_orders(&self, market: MarketId, side: Side) -> impl Iterator<Item = &Order> {
        (self.levels.iter_levels(market, side))
            .flat_map(|level| self.levels.iter_queue(level))
            .map(|slot| self.get_order(slot))
    }

    /// See `PriceLevels::find_lowest_slot`.
    pub(crate) fn find_lowest_slot(
        &self,
        market: MarketId,
        min_price_ticks: u64,
    ) -> Option<OrderSlot> {
        self.levels.find_lowest_slot(market, min_price_ticks)
    }

    /// Removes a resting order and reports it to `listener` with `status`, or with that of its
    /// closure.
    pub fn close_order(
        &mut self,
        slot: OrderSlot,
        status: OrderStatus,
        listener: &mut impl BookListener,
    ) {
        let (status, expires_at) = self.detach_from_closure(slot).unwrap_or((status, Timestamp(0)));
        let mut order = self.remove_order(slot, listener);
        order.request_expires_at = order.request_expires_at.max(expires_at);
        listener.record_status(&order, status);
    }

    /// Closes up to `max_count` orders in the order of `iter_account_slots`; returns their count.
    pub fn close_account_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        max_count: usize,
        status: OrderStatus,
        listener: &mut impl BookListener,
    ) -> usize {
        let slots: Vec<_> = self.iter_account_slots(account, market).take(max_count).collect();
        slots.iter().for_each(|slot| self.close_order(*slot, status, listener));
        slots.len()
    }

    /// Returns the best bid, or the best ask if there is no bid.
    pub(crate) fn find_market_slot(&self, market: MarketId) -> Option<OrderSlot> {
        let find_best = |side| self.levels.find_best_slot(market, side);
        find_best(Side::Buy).or_else(|| find_best(Side::Sell))
    }

    /// Returns the resting order that an order with `terms` would match first.
    pub(crate) fn find_maker_slot(&self, terms: &NewOrder) -> Option<OrderSlot> {
        self.levels.find_maker_slot(terms)
    }

    pub(crate) fn get_first_expiry(&self) -> Option<(Timestamp, OrderSlot)> {
        self.expiries.first_key_value().map(|((expires_at, _), slot)| (*expires_at, *slot))
    }

    /// Appends `order` to its price level without matching it. It must not cross the book, and its
    /// key must not be in use.
    pub(crate) fn insert_order(&mut self, mut order: Order, listener: &mut impl BookListener) {
        let is_new_slot = !self.slots.has_vacant_slot();
        let slot = self.slots.insert_order(&mut order);
        self.undo_log.record_change(|| BookChange::Inserted { slot, is_new_slot });
        self.index_order(slot, order, listener);
    }

    /// `order` is in `slot`, and has a later priority than every indexed order.
    #[inline]
    pub(crate) fn index_order(
        &mut self,
        slot: OrderSlot,
        order: Order,
        listener: &mut impl BookListener,
    ) {
        self.index_keys(slot, &order);
        self.accounts.insert_slot(slot, order.account, order.terms.market, NO_SLOT);
        let level = self.levels.insert_slot(slot, &order, None);
        listener.record_resting_change(&order, 0, level);
    }

    #[inline]
    fn index_keys(&mut self, slot: OrderSlot, order: &Order) {
        self.slots_by_id.insert_value(self.slots_by_id.hash_key(order.get_key()), slot, |_| true);
        if let Some(expires_at) = order.get_expiry() {
            self.expiries.insert((expires_at, order.priority), slot);
        }
    }

    #[inline]
    fn unindex_order(&mut self, slot: OrderSlot, order: &Order) -> PriceLevelView {
        let hash = self.slots_by_id.hash_key(order.get_key());
        self.slots_by_id.remove_value(hash, |indexed| *indexed == slot);
        self.accounts.remove_slot(slot, order.account, order.terms.market);
        if let Some(expires_at) = order.get_expiry() {
            self.expiries.remove(&(expires_at, order.priority));
        }
        self.levels.remove_slot(slot, order)
    }

    fn remove_order(&mut self, slot: OrderSlot, listener: &mut impl BookListener) -> Order {
        self.remove_filled_order(slot, 0, listener)
    }

    /// `filled_lots` of the order have just filled, here and in `reduce_order`.
    fn remove_filled_order(
        &mut self,
        slot: OrderSlot,
        filled_lots: u64,
        listener: &mut impl BookListener,
    ) -> Order {
        let order = self.slots.remove_order(slot);
        self.undo_log.record_change(|| BookChange::Removed {
            slot,
            order,
            previous_in_level: self.levels.get_previous_slot(slot),
            newer_in_account: self.accounts.get_newer_slot(slot),
        });
        let level = self.unindex_order(slot, &order);
        let removed = Order { remaining_lots: 0, ..order };
        listener.record_resting_change(&removed, order.remaining_lots - filled_lots, level);
        order
    }

    /// Overwrites a resting order with one of fewer `remaining_lots`, and keeps its priority.
    fn reduce_order(
        &mut self,
        slot: OrderSlot,
        order: Order,
        filled_lots: u64,
        listener: &mut impl BookListener,
    ) {
        let previous = self.slots.replace_order(slot, order);
        self.undo_log.record_change(|| BookChange::Reduced { slot, previous });
        let previous_lots = previous.remaining_lots;
        let level = self.levels.subtract_lots(slot, previous_lots - order.remaining_lots);
        listener.record_resting_change(&order, previous_lots - filled_lots, level);
        listener.record_status(&order, OrderStatus::Resting);
    }
}
