//! Closes all of an account's orders in a market in constant time, and removes them later.
//!
//! Priorities only grow, so one priority separates a list's closed orders from its later ones. A
//! closed order keeps its price level and its reservation until its removal, and never matches.

use bexley_types::{AccountId, MarketId, Timestamp, client_protocol::OrderStatus};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BookChange, MatchEvent, MatchPolicy, Order, OrderBooks, OrderSlot};
use crate::CloseReason;

pub(crate) type ClosureKey = (AccountId, MarketId);
/// A closure, and the first priority that lacks the status.
pub(crate) type StatusKey = (ClosureKey, u64);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Closure {
    status: OrderStatus,
    /// The `expires_at` of the closing request, or 0.
    request_expires_at: Timestamp,
    first_open_priority: u64,
    /// The closed orders that await removal; above 0.
    order_count: u32,
    newest_slot: OrderSlot,
}

/// A closure stores only a status, for which this returns one of the possible reasons. The feed has
/// the exact one from `MatchEvent::RemovalDeferred`.
fn get_generic_reason(status: OrderStatus) -> CloseReason {
    if status == OrderStatus::Expired { CloseReason::Expired } else { CloseReason::UserCancel }
}

impl OrderBooks {
    /// Yields the orders that `mark_orders_closed` would close, in the order of `iter_account_slots`.
    pub(crate) fn iter_unmarked_slots(
        &self,
        (account, market): (AccountId, Option<MarketId>),
    ) -> impl Iterator<Item = OrderSlot> {
        self.accounts.iter_lists(account, market).flat_map(move |list| {
            let open_count = list.order_count - self.count_closed_orders(list.key);
            self.iter_account_slots(account, Some(list.key.1)).take(open_count as usize)
        })
    }

    /// Precedes `mark_orders_closed`, so that only the orders which that call closes get `status`.
    pub(crate) fn retain_closed_statuses(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        status: OrderStatus,
    ) {
        for list in self.accounts.iter_lists(account, market).collect::<Vec<_>>() {
            if let Some(&closure) = self.closures.get(&list.key)
                && closure.status != status
                && closure.order_count < list.order_count
            {
                self.set_earlier_status(
                    (list.key, closure.first_open_priority),
                    Some(closure.status),
                );
                self.set_closure(list.key, Some(Closure { status, ..closure }));
            }
        }
    }

    /// Closes the account's open orders in `market`, or in all, and returns their count.
    pub(crate) fn mark_orders_closed(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        status: OrderStatus,
        request_expires_at: Timestamp,
    ) -> usize {
        let first_open_priority = self.slots.get_next_priority();
        let mut closed_count = 0;
        for list in self.accounts.iter_lists(account, market).collect::<Vec<_>>() {
            let (newest_slot, order_count) = (list.newest_slot, list.order_count);
            let mut closure = Closure {
                status,
                request_expires_at,
                first_open_priority,
                order_count,
                newest_slot,
            };
            let previous = self.closures.get(&list.key);
            closed_count += order_count - previous.map_or(0, |previous| previous.order_count);
            if let Some(previous) = previous {
                closure.request_expires_at = request_expires_at.max(previous.request_expires_at);
                // An order whose cancel was acked must not become `Expired`, and a call that closes
                // no order changes no status.
                if previous.status == OrderStatus::Cancelled || previous.order_count == order_count
                {
                    closure.status = previous.status;
                }
            }
            self.set_closure(list.key, Some(closure));
        }
        closed_count as usize
    }

    fn get_closed_status(&self, order: &Order, closure: &Closure) -> OrderStatus {
        let key = (order.account, order.terms.market);
        self.find_earlier_status(key, order.priority + 1)
            .map_or(closure.status, |(_, status)| status)
    }

    fn find_earlier_status(
        &self,
        key: ClosureKey,
        min_priority: u64,
    ) -> Option<(StatusKey, OrderStatus)> {
        let mut entries = self.earlier_statuses.range((key, min_priority)..=(key, u64::MAX));
        entries.next().map(|(key, status)| (*key, *status))
    }

    pub(super) fn set_earlier_status(&mut self, key: StatusKey, status: Option<OrderStatus>) {
        let previous = match status {
            Some(status) => self.earlier_statuses.insert(key, status),
            None => self.earlier_statuses.remove(&key),
        };
        self.undo_log.record_change(|| BookChange::EarlierStatusChanged { key, previous });
    }

    /// Returns why a resting order must no longer match.
    #[inline]
    pub(crate) fn find_close_reason(
        &self,
        order: &Order,
        policy: &impl MatchPolicy,
    ) -> Option<CloseReason> {
        match self.find_closure(order) {
            Some(closure) => Some(get_generic_reason(self.get_closed_status(order, closure))),
            None => policy.find_close_reason(order),
        }
    }

    #[inline]
    fn find_closure(&self, order: &Order) -> Option<&Closure> {
        (self.closures.get(&(order.account, order.terms.market)))
            .filter(|closure| order.priority < closure.first_open_priority)
    }

    pub(crate) fn count_closed_orders(&self, key: ClosureKey) -> u32 {
        self.closures.get(&key).map_or(0, |closure| closure.order_count)
    }

    pub(crate) fn has_closed_orders(&self, market: MarketId) -> bool {
        self.closures.keys().any(|key| key.1 == market)
    }

    /// Returns an account with a closed order.
    pub(crate) fn find_closed_account(&self) -> Option<AccountId> {
        self.closures.first_key_value().map(|((account, _), _)| *account)
    }

    /// Removes up to `max_count` closed orders, in the order of `iter_account_slots`, and returns
    /// their count.
    pub(crate) fn remove_closed_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        max_count: usize,
        events: &mut Vec<MatchEvent>,
    ) -> usize {
        let [first, last] = [0, u16::MAX].map(|id| (account, market.unwrap_or(MarketId(id))));
        let mut count = 0;
        while count < max_count
            && let Some((_, &closure)) = self.closures.range(first..=last).next()
        {
            self.close_order(closure.newest_slot, get_generic_reason(closure.status), events);
            count += 1;
        }
        count
    }

    /// Precedes the removal of `slot`. If its order is closed, returns a reason with its status and the
    /// closure's `request_expires_at`.
    #[inline]
    pub(super) fn detach_from_closure(
        &mut self,
        slot: OrderSlot,
    ) -> Option<(CloseReason, Timestamp)> {
        let order = self.get_order(slot);
        let (key, mut closure) = ((order.account, order.terms.market), *self.find_closure(order)?);
        let status = self.get_closed_status(order, &closure);
        closure.order_count -= 1;
        if closure.newest_slot == slot {
            closure.newest_slot = self.accounts.get_older_slot(slot);
        }
        self.set_closure(key, (closure.order_count > 0).then_some(closure));
        while closure.order_count == 0
            && let Some((status_key, _)) = self.find_earlier_status(key, 0)
        {
            self.set_earlier_status(status_key, None);
        }
        Some((get_generic_reason(status), closure.request_expires_at))
    }

    pub(super) fn set_closure(&mut self, key: ClosureKey, closure: Option<Closure>) {
        let previous = match closure {
            Some(closure) => self.closures.insert(key, closure),
            None => self.closures.remove(&key),
        };
        self.undo_log.record_change(|| BookChange::ClosureChanged { key, previous });
    }

    pub(crate) fn capture_closures(&self) -> impl Iterator<Item = (ClosureKey, Closure)> + use<> {
        self.closures.clone().into_iter()
    }

    /// Adds an item of `capture_closures`. Returns `false` if it contradicts the restored orders.
    pub(crate) fn restore_closure(&mut self, key: ClosureKey, closure: Closure) -> bool {
        self.closures.insert(key, closure);
        let mut slots = (self.iter_account_slots(key.0, Some(key.1)))
            .filter(|slot| self.find_closure(self.get_order(*slot)).is_some());
        matches!(closure.status, OrderStatus::Cancelled | OrderStatus::Expired)
            && closure.first_open_priority <= self.slots.get_next_priority()
            && slots.next() == Some(closure.newest_slot)
            && slots.count() + 1 == closure.order_count as usize
    }
}
