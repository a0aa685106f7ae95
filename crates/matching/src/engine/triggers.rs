//! Fires held orders at the end of a block's requests. See `journal/stop-orders.md`.
//!
//! Triggers are public, so no cheap event fires many. Fills count lot for lot toward the orders whose
//! triggers they reach, a count restarts when the price recovers, and the fills of fired orders count for
//! nothing. An order also fires once the reference price, which no fill moves, and the quotes have
//! reached its trigger.

use bexley_types::{ActionError, MarketId, MarketStatus, Side, Trigger, TriggerDirection};

use super::MatchingEngine;
use crate::book::{FiringCause, OrderSlot, TradedVolume};

/// A queue's step costs 1, and 1 for each fill. It is a consensus rule.
const MAX_FIRING_WORK_PER_BLOCK: usize = 1_024;
/// Volume counts toward one of this many first orders of a queue. It is a consensus rule.
const MAX_CANDIDATE_COUNT: usize = 16;

enum Step {
    /// It changed a count or removed a closed order, and the queue's turn continues.
    Continued,
    /// It fired an order, or found nothing due.
    EndedTurn { fill_count: usize },
}

/// Returns the side whose best price is the last to reach a trigger.
fn get_trailing_side(direction: TriggerDirection) -> Side {
    if direction == TriggerDirection::Above { Side::Buy } else { Side::Sell }
}

impl MatchingEngine {
    pub(super) fn check_trigger(
        &self,
        market: MarketId,
        trigger: Trigger,
    ) -> Result<(), ActionError> {
        let max_price_ticks = self.risk.get_market(market).max_price_ticks;
        if !(1..=max_price_ticks).contains(&trigger.price_ticks) {
            return Err(ActionError::InvalidPrice { max_price_ticks });
        }
        let is_reached = |price_ticks: &u64| trigger.is_reached_by(*price_ticks);
        let is_quoted = |_: &u64| {
            let find_best_price = |side| self.risk.find_best_price(&self.books, market, side);
            [Side::Buy, Side::Sell]
                .into_iter()
                .filter_map(find_best_price)
                .all(|it| is_reached(&it))
        };
        // Fills from before the order must not count toward it.
        let volumes =
            self.books.held.due_queues.get(&(market, FiringCause::Fills(trigger.direction)));
        let volumes = volumes.into_iter().flatten().filter(|volume| volume.lots > 0);
        (volumes.map(|volume| volume.price_ticks).find(is_reached))
            .or_else(|| self.risk.get_reference_price(market).filter(is_reached).filter(is_quoted))
            .map_or(Ok(()), |price_ticks| Err(ActionError::TriggerAlreadyReached { price_ticks }))
    }

    /// Precedes the reference prices' step. An order that the band holds pulls it like an unfilled `ioc`.
    pub(super) fn record_triggered_sides(&mut self) {
        self.risk.unfilled_sides.extend(self.books.held.iter_triggered_sides());
    }

    /// Follows the reference prices' step.
    pub(super) fn schedule_trigger_checks(&mut self) {
        if self.books.held.is_empty() {
            return;
        }
        let sides = self.books.held.iter_triggered_sides();
        let mut queues: Vec<_> =
            sides.map(|(market, side)| (market, FiringCause::Band(side))).collect();
        for market in (0..self.risk.ledger.get_markets().len() as u16).map(MarketId) {
            let reference_ticks = self.risk.get_reference_price(market);
            for direction in TriggerDirection::ALL {
                self.record_recovered_quote((market, direction));
                if reference_ticks
                    .is_some_and(|it| self.books.reaches_trigger((market, direction), it))
                {
                    queues.push((market, FiringCause::Quotes(direction)));
                }
            }
        }
        self.books.held.due_queues.extend(queues.into_iter().map(|it| (it, imbl::Vector::new())));
    }

    /// A price can recover without a fill. The side that is the first to reach a trigger shows that.
    fn record_recovered_quote(
        &mut self,
        queue @ (market, direction): (MarketId, TriggerDirection),
    ) {
        let side = get_trailing_side(direction).get_opposite();
        if self.books.held.is_counting(queue)
            && let Some(price_ticks) = self.risk.find_best_price(&self.books, market, side)
            && (self.books.held.due_queues.contains_key(&(market, FiringCause::Fills(direction)))
                || self.books.held.find_recovered_slot(queue, price_ticks).is_some())
        {
            self.books.held.add_traded_volume(queue, TradedVolume { price_ticks, lots: 0 });
        }
    }

    /// Like any order, a held one waits while settlement is behind.
    #[inline]
    pub(super) fn has_due_triggers(&self) -> bool {
        !self.books.held.due_queues.is_empty()
            && Some(self.risk.get_log_time()) <= self.get_backlog_time()
    }

    /// The due queues take turns, from a market that changes with each block, so that one market's
    /// cascade does not delay the others.
    pub(super) fn fire_due_orders(&mut self) {
        let mut budget = MAX_FIRING_WORK_PER_BLOCK;
        while budget > 0 && self.has_due_triggers() {
            let keys = || self.books.held.due_queues.keys().copied();
            let first_index = self.log_height.0 as usize % keys().len();
            let (first_market, _) = keys().nth(first_index).expect("the index is below the count");
            let queues = (keys().skip_while(|key| key.0 < first_market))
                .chain(keys().take_while(|key| key.0 < first_market));
            let queues: Vec<_> = queues.take(budget).collect();
            for queue in queues {
                if budget == 0 || !self.has_due_triggers() {
                    return;
                }
                let mut step = Step::Continued;
                while matches!(step, Step::Continued) && budget > 0 {
                    step = self.advance_queue(queue).unwrap_or_else(|| {
                        self.books.held.due_queues.remove(&queue);
                        Step::EndedTurn { fill_count: 0 }
                    });
                    self.process_events();
                    budget -= 1;
                }
                if let Step::EndedTurn { fill_count } = step {
                    budget = budget.saturating_sub(fill_count);
                }
            }
        }
    }

    /// Returns `None` if nothing is due in the queue.
    fn advance_queue(&mut self, queue @ (market, cause): (MarketId, FiringCause)) -> Option<Step> {
        if self.risk.get_market(market).status != MarketStatus::Open
            || self.risk.phases.find_auction(market).is_some()
        {
            return None;
        }
        let held = &self.books.held;
        let slot = match cause {
            FiringCause::Band(side) => held.find_triggered_slot(market, side)?,
            FiringCause::Fills(direction) => {
                let volume = *held.due_queues[&queue].front()?;
                if let Some(slot) =
                    held.find_recovered_slot((market, direction), volume.price_ticks)
                {
                    let order = *self.books.get_order(slot);
                    self.books.held.set_traded_lots(&order, 0);
                    return Some(Step::Continued);
                }
                let Some(slot) = self.select_filled_slot((market, direction), volume) else {
                    self.books.held.due_queues[&queue].pop_front();
                    return Some(Step::Continued);
                };
                slot
            }
            FiringCause::Quotes(direction) => {
                let side = get_trailing_side(direction);
                held.iter_reached_slots((market, direction), self.risk.get_firm_price(market)?)
                    .next()?;
                let quoted_ticks = self.risk.find_best_price(&self.books, market, side)?;
                held.iter_reached_slots((market, direction), quoted_ticks).next()?
            }
        };
        let order = *self.books.get_order(slot);
        if let Some(reason) = self.books.find_close_reason(&order, &self.risk) {
            self.books.close_order(slot, reason, &mut self.events);
            return Some(Step::Continued);
        }
        let limit_ticks = self.risk.clamp_to_band(&order.terms, held.get_hold(&order).is_owner_key);
        let is_due = match cause {
            FiringCause::Band(side) => {
                let best_ticks =
                    self.risk.find_best_price(&self.books, market, side.get_opposite());
                let limited = order.to_amended(limit_ticks, order.remaining_lots);
                limit_ticks == order.terms.price_ticks
                    || best_ticks.is_some_and(|ticks| limited.accepts_price(ticks))
            }
            FiringCause::Fills(_) if !self.count_traded_lots(queue, slot) => {
                return Some(Step::Continued);
            }
            FiringCause::Fills(_) | FiringCause::Quotes(_) => true,
        };
        self.risk.fill_capacity = self.post_trade.batcher.compute_fill_capacity();
        let Self { books, risk, events, .. } = self;
        is_due.then(|| Step::EndedTurn {
            fill_count: books.fire_order(slot, limit_ticks, risk, events),
        })
    }

    /// Returns the first order that `volume` completes, or else the one that lacks the least. So a large
    /// order does not delay the smaller ones behind it.
    fn select_filled_slot(
        &self,
        queue: (MarketId, TriggerDirection),
        volume: TradedVolume,
    ) -> Option<OrderSlot> {
        let mut nearest: Option<(u64, OrderSlot)> = None;
        for slot in
            self.books.held.iter_reached_slots(queue, volume.price_ticks).take(MAX_CANDIDATE_COUNT)
        {
            let order = self.books.get_order(slot);
            let missing_lots =
                order.remaining_lots.saturating_sub(self.books.held.get_hold(order).traded_lots);
            if missing_lots <= volume.lots {
                return Some(slot);
            } else if nearest.is_none_or(|(least_lots, _)| missing_lots < least_lots) {
                nearest = Some((missing_lots, slot));
            }
        }
        Some(nearest?.1)
    }

    /// Counts the queue's oldest volume toward the order in `slot`, and returns whether that reaches its quantity.
    fn count_traded_lots(&mut self, queue: (MarketId, FiringCause), slot: OrderSlot) -> bool {
        let order = *self.books.get_order(slot);
        let held = &mut self.books.held;
        let traded_lots = held.get_hold(&order).traded_lots;
        let missing_lots = order.remaining_lots.saturating_sub(traded_lots);
        let volumes = &mut held.due_queues[&queue];
        let volume_lots = volumes[0].lots;
        volumes[0].lots = volume_lots.saturating_sub(missing_lots);
        if volumes[0].lots == 0 {
            volumes.pop_front();
        }
        if volume_lots < missing_lots {
            held.set_traded_lots(&order, traded_lots + volume_lots);
        }
        volume_lots >= missing_lots
    }
}
