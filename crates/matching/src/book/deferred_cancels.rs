//! Closes all of an account's orders in a market in constant time, and removes them later.
//!
//! Priorities only grow, so one priority separates a list's closed orders from its later ones. A
//! closed order keeps its price level and its reservation until its removal, and never matches.

use std::ops::RangeInclusive;

use bexley_types::{AccountId, MarketId, Timestamp, client_protocol::OrderStatus};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BookChange, MatchEvent, MatchPolicy, NO_SLOT, Order, OrderBooks, OrderSlot};
use crate::CloseReason;

pub(crate) type DeferredCancelKey = (AccountId, MarketId);
/// A deferred cancel, and the first priority that lacks the status.
pub(crate) type StatusKey = (DeferredCancelKey, u64);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeferredCancel {
    status: OrderStatus,
    /// The `expires_at` of the closing request, or 0.
    request_expires_at: Timestamp,
    first_open_priority: u64,
    /// The closed orders that await removal; above 0.
    order_count: u32,
    newest_slot: OrderSlot,
}

/// A deferred cancel stores only a status, for which this returns one of the possible reasons. The feed has
/// the exact one from `MatchEvent::RemovalDeferred`.
fn get_generic_reason(status: OrderStatus) -> CloseReason {
    if status == OrderStatus::Expired { CloseReason::Expired } else { CloseReason::UserCancel }
}

/// `None` selects every market.
fn get_key_range(
    account: AccountId,
    market: Option<MarketId>,
) -> RangeInclusive<DeferredCancelKey> {
    (account, market.unwrap_or(MarketId(0)))..=(account, market.unwrap_or(MarketId(u16::MAX)))
}

impl OrderBooks {
    /// Yields the orders that `mark_orders_closed` would close, in the order of `iter_account_slots`.
    pub(crate) fn iter_open_slots(
        &self,
        (account, market): (AccountId, Option<MarketId>),
    ) -> impl Iterator<Item = OrderSlot> {
        self.accounts.iter_lists(account, market).flat_map(move |list| {
            let open_count = list.order_count - self.count_closed_orders((account, list.market));
            self.iter_account_slots(account, Some(list.market)).take(open_count as usize)
        })
    }

    /// Precedes `mark_orders_closed`, so that only the orders which that call closes get `status`.
    pub(crate) fn retain_closed_statuses(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        status: OrderStatus,
    ) {
        if self.deferred_cancels.range(get_key_range(account, market)).next().is_none() {
            return;
        }
        for list in self.accounts.list_heads(account, market) {
            if let Some(&cancel) = self.deferred_cancels.get(&(account, list.market))
                && cancel.status != status
                && cancel.order_count < list.order_count
            {
                self.set_earlier_status(
                    ((account, list.market), cancel.first_open_priority),
                    Some(cancel.status),
                );
                self.set_deferred_cancel(
                    (account, list.market),
                    Some(DeferredCancel { status, ..cancel }),
                );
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
        for list in self.accounts.list_heads(account, market) {
            let (newest_slot, order_count) = (list.newest_slot, list.order_count);
            let mut cancel = DeferredCancel {
                status,
                request_expires_at,
                first_open_priority,
                order_count,
                newest_slot,
            };
            let previous = self.deferred_cancels.get(&(account, list.market));
            closed_count += order_count - previous.map_or(0, |previous| previous.order_count);
            if let Some(previous) = previous {
                cancel.request_expires_at = request_expires_at.max(previous.request_expires_at);
                // An order whose cancel was acked must not become `Expired`, and a call that closes
                // no order changes no status.
                if previous.status == OrderStatus::Cancelled || previous.order_count == order_count
                {
                    cancel.status = previous.status;
                }
            }
            self.set_deferred_cancel((account, list.market), Some(cancel));
        }
        closed_count as usize
    }

    fn get_closed_status(&self, order: &Order, cancel: &DeferredCancel) -> OrderStatus {
        let key = (order.account, order.terms.market);
        self.find_earlier_status(key, order.priority + 1)
            .map_or(cancel.status, |(_, status)| status)
    }

    fn find_earlier_status(
        &self,
        key: DeferredCancelKey,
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
        match self.find_deferred_cancel(order) {
            Some(cancel) => Some(get_generic_reason(self.get_closed_status(order, cancel))),
            None => policy.find_close_reason(order),
        }
    }

    #[inline]
    fn find_deferred_cancel(&self, order: &Order) -> Option<&DeferredCancel> {
        (self.deferred_cancels.get(&(order.account, order.terms.market)))
            .filter(|cancel| order.priority < cancel.first_open_priority)
    }

    pub(crate) fn count_closed_orders(&self, key: DeferredCancelKey) -> u32 {
        self.deferred_cancels.get(&key).map_or(0, |cancel| cancel.order_count)
    }

    pub(crate) fn has_closed_orders(&self, market: MarketId) -> bool {
        self.deferred_cancels.keys().any(|key| key.1 == market)
    }

    /// Returns an account with a closed order.
    pub(crate) fn find_closed_account(&self) -> Option<AccountId> {
        self.deferred_cancels.first_key_value().map(|((account, _), _)| *account)
    }

    /// Removes up to `max_count` closed orders, in the order of `iter_account_slots`, and returns
    /// their count.
    pub(crate) fn remove_closed_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        max_count: usize,
        events: &mut Vec<MatchEvent>,
    ) -> usize {
        let iter_closed_slots = |(_, cancel): (_, &DeferredCancel)| {
            let get_older = |slot: &OrderSlot| {
                Some(self.accounts.get_older_slot(*slot)).filter(|it| *it != NO_SLOT)
            };
            std::iter::successors(Some(cancel.newest_slot), get_older)
        };
        let slots =
            self.deferred_cancels.range(get_key_range(account, market)).flat_map(iter_closed_slots);
        let slots: Vec<_> = slots.take(max_count).collect();
        // Each order's deferred cancel replaces the reason.
        self.close_orders(&slots, CloseReason::UserCancel, events);
        slots.len()
    }

    /// Precedes the removal of `slot`. If its order is closed, returns a reason with its status and the
    /// deferred cancel's `request_expires_at`.
    #[inline]
    pub(super) fn detach_from_deferred_cancel(
        &mut self,
        slot: OrderSlot,
    ) -> Option<(CloseReason, Timestamp)> {
        let order = self.get_order(slot);
        let (key, mut cancel) =
            ((order.account, order.terms.market), *self.find_deferred_cancel(order)?);
        let status = self.get_closed_status(order, &cancel);
        cancel.order_count -= 1;
        if cancel.newest_slot == slot {
            cancel.newest_slot = self.accounts.get_older_slot(slot);
        }
        self.set_deferred_cancel(key, (cancel.order_count > 0).then_some(cancel));
        while cancel.order_count == 0
            && let Some((status_key, _)) = self.find_earlier_status(key, 0)
        {
            self.set_earlier_status(status_key, None);
        }
        Some((get_generic_reason(status), cancel.request_expires_at))
    }

    pub(super) fn set_deferred_cancel(
        &mut self,
        key: DeferredCancelKey,
        cancel: Option<DeferredCancel>,
    ) {
        let previous = match cancel {
            Some(cancel) => self.deferred_cancels.insert(key, cancel),
            None => self.deferred_cancels.remove(&key),
        };
        self.undo_log.record_change(|| BookChange::DeferredCancelChanged { key, previous });
    }

    pub(crate) fn capture_deferred_cancels(
        &self,
    ) -> impl Iterator<Item = (DeferredCancelKey, DeferredCancel)> + use<> {
        self.deferred_cancels.clone().into_iter()
    }

    /// Adds an item of `capture_deferred_cancels`. Returns `false` if it contradicts the restored orders.
    pub(crate) fn restore_deferred_cancel(
        &mut self,
        key: DeferredCancelKey,
        cancel: DeferredCancel,
    ) -> bool {
        self.deferred_cancels.insert(key, cancel);
        let mut slots = (self.iter_account_slots(key.0, Some(key.1)))
            .filter(|slot| self.find_deferred_cancel(self.get_order(*slot)).is_some());
        matches!(cancel.status, OrderStatus::Cancelled | OrderStatus::Expired)
            && cancel.first_open_priority <= self.slots.get_next_priority()
            && slots.next() == Some(cancel.newest_slot)
            && slots.count() + 1 == cancel.order_count as usize
    }
}
