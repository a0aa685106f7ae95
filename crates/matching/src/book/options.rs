//! Places the orders that have `OrderOptions`, fires held orders, and maintains pairs.
//!
//! At least one order of a pair is untriggered, and neither changes while they are paired. The events
//! are ordered so that an account's claims never exceed what they are before or after the action.

use bexley_types::{
    ActionError, MarketId, OrderEffect, TriggerDirection, client_protocol::OrderStatus,
};

use super::{
    BookChange, MatchEvent, MatchPolicy, Order, OrderBooks, OrderSlot, TradedVolume,
    held_orders::{HeldOrders, Hold},
    slots::OrderSlots,
};
use crate::CloseReason;

/// The `OrderOptions` of an order that has passed pre-trade risk.
#[derive(Clone, Copy)]
pub struct CheckedOptions {
    pub hold: Option<Hold>,
    pub sibling: Option<OrderSlot>,
    pub replaced: Option<OrderSlot>,
    /// The limit on the sum of `price_ticks * quantity_lots` over the fills.
    pub max_tick_lots: Option<u64>,
}

/// What `fire_order` did.
pub struct Firing {
    pub fill_count: usize,
    /// Whether the remainder is held because the sweep has reached its limit.
    pub is_interrupted: bool,
    /// The priority of the remainder, if it stays open.
    pub priority: u64,
}

impl OrderBooks {
    /// Like `place_order`. `order.is_held` is set exactly if `options` has a hold.
    pub(crate) fn place_order_with_options(
        &mut self,
        mut order: Order,
        options: CheckedOptions,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Result<OrderEffect, ActionError> {
        self.check_time_in_force(&order, policy, events)?;
        if let Some(slot) = options.replaced {
            self.close_order(slot, CloseReason::Replaced, events);
        }
        let (start_index, mut effect) = (events.len(), OrderEffect::default());
        let reason = match options.hold {
            Some(_) => None,
            None => {
                self.match_order(&mut order, options.max_tick_lots, &mut effect, policy, events)
            }
        };
        if let Some(sibling) = options.sibling {
            if effect.fill_count > 0 {
                self.close_order(sibling, CloseReason::OcoCancel, events);
                events[start_index..].rotate_right(1);
            } else if reason.is_none() {
                order.has_sibling = true;
                self.set_sibling(sibling, Some(self.slots.get_vacant_slot()));
                events.push(self.create_pairing(sibling, &order, true));
            }
        }
        effect.resting_lots = match options.hold {
            Some(hold) => self.hold_order(order, hold, events),
            None => self.finish_order(order, reason, false, events),
        };
        Ok(effect)
    }

    /// Matches a held order up to `limit_ticks`, or not at all without it. If that is short of the order's
    /// price, or if an `ioc` trips the breaker, the remainder stays held.
    pub(crate) fn fire_order(
        &mut self,
        slot: OrderSlot,
        limit_ticks: Option<u64>,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Firing {
        self.cancel_sibling(slot, policy, events);
        let hold = Hold { trigger: None, ..self.held.get_hold(self.get_order(slot)) };
        let (mut order, level_lots) = self.remove_order(slot);
        events.push(MatchEvent::Detached { order, level_lots });
        let (price_ticks, mut effect) = (order.terms.price_ticks, OrderEffect::default());
        let reason = limit_ticks.and_then(|limit_ticks| {
            order.terms.price_ticks = limit_ticks;
            self.match_order(&mut order, None, &mut effect, policy, events)
        });
        order.terms.price_ticks = price_ticks;
        let is_interrupted = reason == Some(CloseReason::SweepLimit)
            && policy.get_protocol_config().resumes_interrupted_stops;
        let priority = self.slots.get_next_priority();
        let unheld = Order { is_held: false, ..order };
        let awaits_auction =
            !unheld.can_rest() && policy.find_fill_prices(order.terms.market).is_none();
        if is_interrupted
            || (reason.is_none() && (limit_ticks != Some(price_ticks) || awaits_auction))
        {
            self.hold_order(order, hold, events);
        } else {
            // A closed order keeps the flag, so that its record is not that of a repeated `ioc`.
            match reason.or((!unheld.can_rest()).then_some(CloseReason::IocRemainder)) {
                None => self.finish_order(unheld, None, true, events),
                reason => self.finish_order(order, reason, true, events),
            };
        }
        Firing { fill_count: effect.fill_count as usize, is_interrupted, priority }
    }

    /// Returns the held quantity.
    fn hold_order(&mut self, mut order: Order, hold: Hold, events: &mut Vec<MatchEvent>) -> u64 {
        let slot = self.store_order(&mut order);
        self.held.insert_hold(slot, &order, hold);
        hold.trigger.inspect(|it| self.trigger_bounds.add_trigger(order.terms.market, *it));
        events.push(MatchEvent::Held { order, status: self.get_open_status(slot) });
        order.remaining_lots
    }

    /// Returns the status of an order that is not due to close.
    #[inline]
    pub(crate) fn get_open_status(&self, slot: OrderSlot) -> OrderStatus {
        let order = self.get_order(slot);
        if !order.is_held {
            return OrderStatus::Resting;
        }
        self.held.get_hold(order).trigger.map_or(OrderStatus::Triggered, |trigger| {
            let sibling = self.held.find_sibling(slot).map(|slot| self.get_order(slot));
            OrderStatus::Untriggered { trigger, oco_with: sibling.map(|it| it.get_key().1) }
        })
    }

    /// Queues a fill for the triggers that it reaches, and for those whose counts it restarts.
    #[inline(never)]
    pub(super) fn record_traded_volume(
        &mut self,
        market: MarketId,
        volume: TradedVolume,
        policy: &impl MatchPolicy,
    ) {
        let config = policy.get_protocol_config();
        for queue in TriggerDirection::ALL.map(|direction| (market, direction)) {
            if self.reaches_trigger(queue, volume.price_ticks) {
                self.held.add_traded_volume(queue, volume, config);
            } else if self.held.is_counting(queue) {
                self.held.add_traded_volume(queue, TradedVolume { lots: 0, ..volume }, config);
            }
        }
    }

    #[inline]
    pub(crate) fn reaches_trigger(
        &mut self,
        queue: (MarketId, TriggerDirection),
        price_ticks: u64,
    ) -> bool {
        self.trigger_bounds.reaches_trigger(&self.held, queue, price_ticks)
    }

    /// Precedes a fill or a trigger of the order in `slot`.
    #[cold]
    pub(super) fn cancel_sibling(
        &mut self,
        slot: OrderSlot,
        policy: &impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) {
        if let Some(sibling) = self.held.find_sibling(slot) {
            let due_reason = self.find_close_reason(self.get_order(sibling), policy);
            self.close_order(sibling, due_reason.unwrap_or(CloseReason::OcoCancel), events);
        }
    }

    /// Follows the removal of `order` from `slot`. Its sibling continues as a single order.
    #[cold]
    pub(super) fn dissolve_pair(
        &mut self,
        slot: OrderSlot,
        order: &Order,
        events: &mut Vec<MatchEvent>,
    ) {
        let sibling = self.held.siblings.remove(&slot).expect("the order has_sibling");
        self.set_sibling(sibling, None);
        events.push(self.create_pairing(sibling, order, false));
    }

    fn set_sibling(&mut self, slot: OrderSlot, sibling: Option<OrderSlot>) {
        let order = Order { has_sibling: sibling.is_some(), ..*self.get_order(slot) };
        let previous = self.slots.replace_order(slot, order);
        self.undo_log.record_change(|| BookChange::Reduced { slot, previous });
        match sibling {
            Some(sibling) => self.held.siblings.extend([(slot, sibling), (sibling, slot)]),
            None => _ = self.held.siblings.remove(&slot),
        }
    }

    /// `sibling` has no slot at this point.
    fn create_pairing(&self, slot: OrderSlot, sibling: &Order, is_paired: bool) -> MatchEvent {
        let order = *self.get_order(slot);
        MatchEvent::PairingChanged {
            order,
            trigger: order.is_held.then(|| self.held.get_hold(&order).trigger).flatten(),
            sibling_id: is_paired.then_some(sibling.terms.client_order_id),
            sibling_price_ticks: sibling.terms.price_ticks,
            sibling_lots: sibling.remaining_lots,
        }
    }
}

impl OrderSlots {
    /// Takes the items of `HeldOrders::capture_holds` and `capture_pairs`, and sets the orders' flags.
    /// Returns `None` if they contradict the orders.
    pub fn restore_held_orders(
        &mut self,
        mut holds: Vec<(OrderSlot, Hold)>,
        pairs: Vec<(OrderSlot, OrderSlot)>,
    ) -> Option<HeldOrders> {
        let mut held = HeldOrders::default();
        // Neighbors in the tree of triggers then follow each other, which saves its cache misses.
        holds.sort_by_key(|(_, hold)| hold.trigger.map(|trigger| trigger.price_ticks));
        for (slot, hold) in holds {
            let order = *self.find_order(slot).filter(|order| !order.is_held)?;
            self.replace_order(slot, Order { is_held: true, ..order });
            held.insert_hold(slot, &order, hold);
        }
        for (first_slot, second_slot) in pairs {
            let (first, second) = (*self.find_order(first_slot)?, *self.find_order(second_slot)?);
            let get_scope = |order: &Order| (order.account, order.terms.market, order.terms.side);
            if first_slot >= second_slot
                || get_scope(&first) != get_scope(&second)
                || (first.has_sibling || second.has_sibling)
                || !(first.is_held || second.is_held)
            {
                return None;
            }
            self.replace_order(first_slot, Order { has_sibling: true, ..first });
            self.replace_order(second_slot, Order { has_sibling: true, ..second });
            held.siblings.extend([(first_slot, second_slot), (second_slot, first_slot)]);
        }
        Some(held)
    }
}
