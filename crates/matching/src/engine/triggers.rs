//! Fires held orders at the end of a block's requests. See `journal/stop-orders.md`.
//!
//! Triggers are public, so no cheap event fires many. Fills count lot for lot toward the orders whose
//! triggers they reach, a count restarts when the price recovers, and the fills of fired orders count for
//! nothing. An order also fires once the reference price, which no fill moves, and the quotes have
//! reached its trigger.

use bexley_types::{ActionError, MarketId, MarketStatus, Side, Trigger, TriggerDirection};

use super::MatchingEngine;
use crate::book::{FiringCause, InterruptedTurn, Order, OrderSlot, TradedVolume, TradedVolumes};

enum Step {
    /// It changed a count or removed a closed order, and the queue's turn continues.
    Continued,
    /// It fired an order, or found nothing due.
    EndedTurn { fill_count: usize },
    /// The sweep of the order with this priority has reached a limit.
    Interrupted { order_priority: u64 },
}

/// Returns the side whose best price is the last to reach a trigger.
fn get_trailing_side(direction: TriggerDirection) -> Side {
    if direction == TriggerDirection::Above { Side::Buy } else { Side::Sell }
}

impl MatchingEngine {
    pub(super) fn check_trigger(
        &mut self,
        market: MarketId,
        trigger: Trigger,
    ) -> Result<(), ActionError> {
        let max_price_ticks = self.risk.get_market(market).max_price_ticks;
        if !(1..=max_price_ticks).contains(&trigger.price_ticks) {
            return Err(ActionError::InvalidPrice { max_price_ticks });
        }
        // Fills from before the order must not count toward it.
        if let Some(price_ticks) = self.find_waiting_fill(market, trigger) {
            return Err(ActionError::TriggerAlreadyReached { price_ticks });
        }
        let reference_ticks = self.risk.get_reference_price(market);
        let Some(price_ticks) = reference_ticks.filter(|it| trigger.is_reached_by(*it)) else {
            return Ok(());
        };
        for side in [Side::Buy, Side::Sell] {
            if self.search_best_price(market, side)?.is_some_and(|it| !trigger.is_reached_by(it)) {
                return Ok(());
            }
        }
        Err(ActionError::TriggerAlreadyReached { price_ticks })
    }

    /// Returns the price of a fill that reaches `trigger`, and has not counted yet.
    fn find_waiting_fill(&self, market: MarketId, trigger: Trigger) -> Option<u64> {
        let queue =
            self.books.held.due_queues.get(&(market, FiringCause::Fills(trigger.direction)))?;
        let is_reached = |price_ticks: &u64| trigger.is_reached_by(*price_ticks);
        if !self.risk.ledger.get_protocol_config().counts_every_fill {
            let volumes = queue.get_volumes().iter().filter(|volume| volume.lots > 0);
            return volumes.map(|volume| volume.price_ticks).find(is_reached);
        }
        let (min_ticks, max_ticks) = queue.find_traded_prices()?.into_inner();
        Some(if trigger.direction == TriggerDirection::Above { max_ticks } else { min_ticks })
            .filter(is_reached)
    }

    /// Before rules version 5, it also accepts a closed order.
    fn find_open_order(&self, slots: impl Iterator<Item = OrderSlot>) -> Option<&Order> {
        let skips_closed = self.risk.ledger.get_protocol_config().skips_all_closed_orders;
        (slots.map(|slot| self.books.get_order(slot)))
            .find(|order| !skips_closed || self.find_close_reason(order).is_none())
    }

    /// Yields the most aggressive triggered order of each market, side and band, with `is_owner_key`.
    fn iter_triggered_orders(&self) -> impl Iterator<Item = (&Order, bool)> {
        let held = &self.books.held;
        held.iter_triggered_queues().filter_map(|(market, kind @ (_, is_owner_key))| {
            Some((self.find_open_order(held.iter_triggered_slots(market, kind))?, is_owner_key))
        })
    }

    /// Precedes the reference prices' step. An order that the band holds pulls it like an unfilled `ioc`.
    pub(super) fn record_triggered_sides(&mut self) {
        let needs_band = self.risk.ledger.get_protocol_config().resumes_interrupted_stops;
        let sides: Vec<_> = (self.iter_triggered_orders())
            .filter(|(Order { terms, .. }, is_owner_key)| {
                !needs_band || self.risk.clamp_to_band(terms, *is_owner_key) != terms.price_ticks
            })
            .map(|(order, _)| (order.terms.market, order.terms.side))
            .collect();
        self.risk.unfilled_sides.extend(sides);
    }

    /// Follows the reference prices' step.
    pub(super) fn schedule_trigger_checks(&mut self) {
        if self.books.held.is_empty() {
            return;
        }
        let mut queues: Vec<_> = (self.iter_triggered_orders())
            .map(|(order, _)| (order.terms.market, FiringCause::Band(order.terms.side)))
            .collect();
        for market in (0..self.risk.ledger.get_markets().len() as u16).map(MarketId) {
            for queue @ (_, direction) in TriggerDirection::ALL.map(|it| (market, it)) {
                self.record_recovered_quote(queue);
                if let Some(ticks) = self.risk.get_reference_price(market)
                    && self.books.reaches_trigger(queue, ticks)
                    && self
                        .find_open_order(self.books.held.iter_reached_slots(queue, ticks))
                        .is_some()
                {
                    queues.push((market, FiringCause::Quotes(direction)));
                }
            }
        }
        self.books
            .held
            .due_queues
            .extend(queues.into_iter().map(|it| (it, TradedVolumes::default())));
    }

    /// Follows an auction, so that the orders which wait for it precede those that its fills trigger.
    pub(super) fn schedule_retries(&mut self, market: MarketId) {
        for side in [Side::Buy, Side::Sell] {
            let iter_slots =
                |is_owner_key| self.books.held.iter_triggered_slots(market, (side, is_owner_key));
            if self.find_open_order(iter_slots(false).chain(iter_slots(true))).is_some() {
                self.books.held.due_queues.entry((market, FiringCause::Band(side))).or_default();
            }
        }
    }

    /// A price can recover without a fill. The side that is the first to reach a trigger shows that.
    fn record_recovered_quote(
        &mut self,
        queue @ (market, direction): (MarketId, TriggerDirection),
    ) {
        let side = get_trailing_side(direction).get_opposite();
        let config = self.risk.ledger.get_protocol_config();
        if self.books.held.is_counting(queue)
            && (!config.triggers_stops_without_trading || self.risk.is_trading(market))
            && let Some(price_ticks) = self.risk.find_best_price(&self.books, market, side)
            && (self.books.held.due_queues.contains_key(&(market, FiringCause::Fills(direction)))
                || self.books.held.find_recovered_slot(queue, price_ticks).is_some())
        {
            self.books.held.add_traded_volume(queue, TradedVolume { price_ticks, lots: 0 }, config);
        }
    }

    /// Returns whether an empty block would count a fill or fire a stop. Like any order, a stop waits
    /// while settlement is behind.
    #[inline]
    pub fn has_due_triggers(&self) -> bool {
        !self.books.held.due_queues.is_empty()
            && Some(self.risk.get_log_time()) <= self.get_backlog_time()
    }

    /// The due queues take turns, from a market that changes with each block, so that one market's
    /// cascade does not delay the others.
    pub(super) fn fire_due_orders(&mut self) {
        let (limits, config) = (&self.risk.work_limits, self.risk.ledger.get_protocol_config());
        let mut budget = limits.max_firing_work;
        if config.counts_every_fill {
            budget += limits.firing_work_per_fill * self.post_trade.block_fill_count as usize;
        }
        while budget > 0 && self.has_due_triggers() {
            for queue in self.list_turns(budget) {
                if !self.take_turn(queue, &mut budget) {
                    break;
                }
            }
        }
    }

    #[inline]
    pub(super) fn seal_waiting_fills(&mut self) {
        if !self.books.held.due_queues.is_empty()
            && self.risk.ledger.get_protocol_config().counts_every_fill
        {
            self.books.held.seal_traded_volumes();
        }
    }

    /// Returns one round of the due queues, up to the first that `budget` cannot reach.
    fn list_turns(&self, budget: usize) -> Vec<(MarketId, FiringCause)> {
        let held = &self.books.held;
        let keys = || held.due_queues.keys().copied();
        let first_index = self.log_height.0 as usize % keys().len();
        let (first_market, _) = keys().nth(first_index).expect("the index is below the count");
        (keys().skip_while(|key| key.0 < first_market))
            .chain(keys().take_while(|key| key.0 < first_market))
            .filter(|(market, cause)| {
                held.interrupted_turns.get(market).is_none_or(|it| it.cause <= *cause)
            })
            .take(budget + 1)
            .collect()
    }

    /// Returns `false` if a limit has interrupted the turn, which ends the block's firing.
    fn take_turn(
        &mut self,
        queue @ (market, cause): (MarketId, FiringCause),
        budget: &mut usize,
    ) -> bool {
        let turn = self.books.held.interrupted_turns.remove(&market);
        let mut order_priority = turn.and_then(|turn| turn.order_priority);
        while *budget > 0 && self.has_due_triggers() {
            let step = (order_priority.take().and_then(|it| self.resume_sweep(market, it)))
                .or_else(|| self.advance_queue(queue))
                .unwrap_or_else(|| {
                    self.books.held.due_queues.remove(&queue);
                    Step::EndedTurn { fill_count: 0 }
                });
            self.process_events();
            *budget -= 1;
            match step {
                Step::Continued => {}
                Step::EndedTurn { fill_count } => {
                    *budget = budget.saturating_sub(fill_count);
                    return true;
                }
                Step::Interrupted { order_priority: priority } => {
                    (order_priority, *budget) = (Some(priority), 0);
                }
            }
        }
        if self.risk.ledger.get_protocol_config().resumes_interrupted_stops {
            self.books
                .held
                .interrupted_turns
                .insert(market, InterruptedTurn { cause, order_priority });
        }
        false
    }

    /// Returns `None` if the order can no longer execute.
    fn resume_sweep(&mut self, market: MarketId, priority: u64) -> Option<Step> {
        let slot = self.books.held.find_slot(market, priority)?;
        (self.risk.is_trading(market)
            && self.find_close_reason(self.books.get_order(slot)).is_none())
        .then(|| self.fire_order(slot))
    }

    /// Returns `None` if nothing is due in the queue.
    fn advance_queue(&mut self, (market, cause): (MarketId, FiringCause)) -> Option<Step> {
        let counts_without_trading =
            self.risk.ledger.get_protocol_config().triggers_stops_without_trading
                && self.risk.get_market(market).status != MarketStatus::Halted;
        match cause {
            FiringCause::Fills(direction) if counts_without_trading => {
                self.count_oldest_volume(market, direction)
            }
            _ if !self.risk.is_trading(market) => None,
            FiringCause::Band(side) => self.retry_triggered_order(market, side),
            FiringCause::Fills(direction) => self.count_oldest_volume(market, direction),
            FiringCause::Quotes(direction) => self.fire_quoted_order(market, direction),
        }
    }

    /// The first order of each band shows whether any of that band's is due.
    fn retry_triggered_order(&mut self, market: MarketId, side: Side) -> Option<Step> {
        let mut slots = self.books.held.list_first_triggered_slots(market, side);
        if !self.risk.ledger.get_protocol_config().retries_stops_by_band {
            slots.truncate(1);
        }
        if slots.iter().any(|slot| self.remove_closed_order(*slot))
            || (!slots.is_empty() && self.remove_closed_best_order(market, side.get_opposite()))
        {
            return Some(Step::Continued);
        }
        let slot = slots.into_iter().find(|slot| {
            let order = self.books.get_order(*slot);
            let limit_ticks = self.compute_limit_price(order);
            let limited = order.to_amended(limit_ticks, order.remaining_lots);
            limit_ticks == order.terms.price_ticks
                || (self.risk.find_best_price(&self.books, market, side.get_opposite()))
                    .is_some_and(|ticks| limited.accepts_price(ticks))
        })?;
        Some(self.fire_order(slot))
    }

    /// Restarts one count, or counts the queue's oldest volume toward one order.
    fn count_oldest_volume(
        &mut self,
        market: MarketId,
        direction: TriggerDirection,
    ) -> Option<Step> {
        let (held, queue) = (&self.books.held, (market, FiringCause::Fills(direction)));
        let volume = *held.due_queues[&queue].get_volumes().front()?;
        if let Some(slot) = held.find_recovered_slot((market, direction), volume.price_ticks) {
            let order = *self.books.get_order(slot);
            self.books.held.set_traded_lots(&order, 0);
            return Some(Step::Continued);
        }
        let config = self.risk.ledger.get_protocol_config();
        let Some(slot) = held.select_filled_slot((market, direction), volume, config) else {
            self.books.held.due_queues[&queue].take_oldest_lots(u64::MAX);
            return Some(Step::Continued);
        };
        if self.remove_closed_order(slot) {
            return Some(Step::Continued);
        }
        let (order, held) = (*self.books.get_order(slot), &mut self.books.held);
        let traded_lots = held.get_hold(&order).traded_lots;
        let missing_lots = order.remaining_lots.saturating_sub(traded_lots);
        let counted_lots = held.due_queues[&queue].take_oldest_lots(missing_lots);
        if counted_lots < missing_lots {
            held.set_traded_lots(&order, traded_lots + counted_lots);
            return Some(Step::Continued);
        }
        Some(self.fire_order(slot))
    }

    fn fire_quoted_order(&mut self, market: MarketId, direction: TriggerDirection) -> Option<Step> {
        let (queue, side) = ((market, direction), get_trailing_side(direction));
        self.books.held.iter_reached_slots(queue, self.risk.get_firm_price(market)?).next()?;
        if self.remove_closed_best_order(market, side) {
            return Some(Step::Continued);
        }
        let quoted_ticks = self.risk.find_best_price(&self.books, market, side)?;
        let slot = self.books.held.iter_reached_slots(queue, quoted_ticks).next()?;
        Some(if self.remove_closed_order(slot) { Step::Continued } else { self.fire_order(slot) })
    }

    /// Removes the order in `slot` if it is closed, and returns whether it was.
    fn remove_closed_order(&mut self, slot: OrderSlot) -> bool {
        let reason = self.books.find_close_reason(self.books.get_order(slot), &self.risk);
        reason.inspect(|reason| self.books.close_order(slot, *reason, &mut self.events)).is_some()
    }

    fn compute_limit_price(&self, order: &Order) -> u64 {
        self.risk.clamp_to_band(&order.terms, self.books.held.get_hold(order).is_owner_key)
    }

    /// In a market that does not trade, the order only becomes triggered.
    fn fire_order(&mut self, slot: OrderSlot) -> Step {
        let order = self.books.get_order(slot);
        let market = order.terms.market;
        let limit_ticks = self.risk.is_trading(market).then(|| self.compute_limit_price(order));
        self.risk.fill_capacity = self.post_trade.batcher.compute_fill_capacity();
        let firing = self.books.fire_order(slot, limit_ticks, &mut self.risk, &mut self.events);
        if limit_ticks.is_some() && self.risk.ledger.get_protocol_config().tracks_auction_stops {
            self.risk.phases.set_auction_stop(market, firing.priority);
        }
        match firing.is_interrupted {
            true => Step::Interrupted { order_priority: firing.priority },
            false => Step::EndedTurn { fill_count: firing.fill_count },
        }
    }
}
