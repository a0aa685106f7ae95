//! The reference matcher's stop orders, pairs, replacements and orders for a quote amount. It has no
//! limit on work.

use std::collections::BTreeMap;

use bexley_types::{client_protocol::OrderStatus, *};

use crate::reference::{Mutation, Reference, ReferenceOrder};

#[derive(Clone, Copy)]
pub struct ReferenceHold {
    /// `None` after it has fired.
    pub trigger: Option<Trigger>,
    traded_lots: u64,
    has_band: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Band(Side),
    Fills(TriggerDirection),
    Quotes(TriggerDirection),
}

/// `Cause::Fills` has the price and the quantity of each run of fills at one price, oldest first.
pub type DueCauses = BTreeMap<(MarketId, Cause), Vec<(u64, u64)>>;

fn is_reached(trigger: Trigger, price_ticks: u64) -> bool {
    match trigger.direction {
        TriggerDirection::Above => trigger.price_ticks <= price_ticks,
        TriggerDirection::Below => price_ticks <= trigger.price_ticks,
    }
}

impl ReferenceOrder {
    fn get_trigger(&self) -> Option<Trigger> {
        self.hold?.trigger
    }

    fn is_triggered(&self) -> bool {
        self.hold.is_some_and(|hold| hold.trigger.is_none())
    }
}

impl Reference {
    pub fn find_sibling(&self, order: &ReferenceOrder) -> Option<usize> {
        self.orders.iter().position(|other| {
            other.pair_id == order.pair_id
                && other.terms.client_order_id != order.terms.client_order_id
        })
    }

    pub fn cancel_sibling(&mut self, order: &ReferenceOrder) {
        if let Some(index) = self.find_sibling(order)
            && self.mutation != Some(Mutation::SiblingSurvives)
        {
            self.orders.remove(index);
        }
    }

    pub fn get_status(&self, order: &ReferenceOrder) -> OrderStatus {
        let oco_with = self.find_sibling(order).map(|it| self.orders[it].terms.client_order_id);
        match order.hold.map(|hold| hold.trigger) {
            None => OrderStatus::Resting,
            Some(None) => OrderStatus::Triggered,
            Some(Some(trigger)) => OrderStatus::Untriggered { trigger, oco_with },
        }
    }

    fn find_best_price(&self, market: MarketId, side: Side) -> Option<u64> {
        Some(self.list_levels(market, side).first()?.price_ticks)
    }

    pub fn place_with_options(
        &mut self,
        account: AccountId,
        mut terms: NewOrder,
        options: OrderOptions,
    ) -> ActionResult {
        use TimeInForce::*;
        let OrderOptions { trigger, oco_with, replaces, max_quote_atoms } = options;
        let NewOrder { market, side, time_in_force, price_ticks, .. } = terms;
        if trigger.is_some() && matches!(time_in_force, Fok | PostOnly)
            || max_quote_atoms.is_some() && (time_in_force != Ioc || trigger.is_some())
            || oco_with.is_some() && trigger.is_none() && matches!(time_in_force, Ioc | Fok)
        {
            return Err(ActionError::InvalidOrderOptions);
        }
        if let Some(Amount(atoms)) = max_quote_atoms {
            self.check_terms(market, price_ticks, 1, false)?;
            let best_ticks = self.find_maker(&terms).map(|it| self.orders[it].terms.price_ticks);
            let first_ticks = best_ticks.unwrap_or(price_ticks);
            let get_value =
                |ticks| ticks * self.find_market(market).unwrap().quote_atoms_per_tick_lot;
            if atoms < get_value(first_ticks) {
                return Err(ActionError::MaxQuoteTooSmall {
                    lot_quote_atoms: Amount(get_value(first_ticks)),
                });
            }
            let lowest_ticks = if side == Side::Buy { first_ticks } else { price_ticks };
            terms.quantity_lots = terms.quantity_lots.min(atoms / get_value(lowest_ticks));
        }
        self.check_terms(market, price_ticks, terms.quantity_lots, false)?;
        trigger.map(|trigger| self.check_trigger(market, trigger)).transpose()?;
        let find_related = |client_order_id| {
            let index = self.find_order(account, client_order_id, market)?;
            let is_same_side = self.orders[index].terms.side == side;
            is_same_side.then_some(index).ok_or(ActionError::SideMismatch { client_order_id })
        };
        let replaced = replaces.map(find_related).transpose()?;
        let sibling = oco_with.map(find_related).transpose()?;
        if let Some(other) = sibling.map(|index| &self.orders[index])
            && (sibling == replaced
                || self.find_sibling(other).is_some_and(|index| Some(index) != replaced)
                || other.get_trigger().is_none() && (other.hold.is_some() || trigger.is_none()))
        {
            return Err(ActionError::InvalidOcoOrder {
                client_order_id: other.terms.client_order_id,
            });
        }
        let mut order = self.create_order(account, terms, trigger.is_some(), replaced.is_some())?;
        order.pair_id = sibling.map_or(order.pair_id, |index| self.orders[index].pair_id);
        order.quote_atoms = max_quote_atoms.map(|amount| amount.0);
        let replaced_filled_lots =
            replaced.map_or(0, |index| self.orders.remove(index).filled_lots);
        let earlier_fill_count = self.fills.get(&market).map_or(0, Vec::len);
        let effect = if trigger.is_some() {
            self.check_order_funds(&order)?;
            order.hold =
                Some(ReferenceHold { trigger, traded_lots: 0, has_band: !self.is_owner_request });
            self.orders.push(order);
            OrderEffect { resting_lots: terms.quantity_lots, ..Default::default() }
        } else {
            self.match_order(order)?.get_order_effect().unwrap()
        };
        let fills = self.fills.get(&market).into_iter().flatten().skip(earlier_fill_count);
        let tick_lots: u64 = fills.map(|fill| fill.price_ticks * fill.quantity_lots).sum();
        Ok(ActionEffect::OrderWithOptions(OptionsEffect {
            order: effect,
            filled_quote: Amount(tick_lots * self.find_market(market)?.quote_atoms_per_tick_lot),
            replaced_filled_lots,
        }))
    }

    fn check_trigger(&self, market: MarketId, trigger: Trigger) -> Result<(), ActionError> {
        self.check_terms(market, trigger.price_ticks, 1, false)?;
        let quotes = [Side::Buy, Side::Sell].map(|side| self.find_best_price(market, side));
        let reference = (self.prices[usize::from(market.0)].price_ticks)
            .filter(|_| quotes.iter().flatten().all(|ticks| is_reached(trigger, *ticks)));
        let fills = self.due_causes.get(&(market, Cause::Fills(trigger.direction)));
        let prices = fills.into_iter().flatten().filter(|fill| fill.1 > 0).map(|fill| fill.0);
        let furthest_ticks = (prices.filter(|ticks| is_reached(trigger, *ticks)))
            .max_by_key(|ticks| ticks.abs_diff(trigger.price_ticks));
        match furthest_ticks.or(reference.filter(|ticks| is_reached(trigger, *ticks))) {
            Some(price_ticks) => Err(ActionError::TriggerAlreadyReached { price_ticks }),
            None => Ok(()),
        }
    }

    /// Returns the indexes of the untriggered orders that `price_ticks` reaches, by trigger and age.
    fn list_reached(
        &self,
        market: MarketId,
        direction: TriggerDirection,
        price_ticks: u64,
    ) -> Vec<usize> {
        let mut orders: Vec<_> =
            (self.orders.iter().enumerate().filter(|(_, order)| order.terms.market == market))
                .filter_map(|(index, order)| Some((index, order.get_trigger()?)))
                .filter(|(_, it)| it.direction == direction && is_reached(*it, price_ticks))
                .collect();
        orders.sort_by_key(|(_, it)| u64::MAX - it.price_ticks.abs_diff(price_ticks));
        orders.into_iter().map(|(index, _)| index).collect()
    }

    pub fn record_fill(&mut self, market: MarketId, (price_ticks, lots): (u64, u64)) {
        for direction in TriggerDirection::ALL {
            let is_reached = !self.list_reached(market, direction, price_ticks).is_empty();
            if is_reached
                || self.due_causes.contains_key(&(market, Cause::Fills(direction)))
                || !self.list_recovered(market, direction, price_ticks).is_empty()
            {
                self.queue_fill(
                    market,
                    direction,
                    (price_ticks, if is_reached { lots } else { 0 }),
                );
            }
        }
    }

    fn queue_fill(&mut self, market: MarketId, direction: TriggerDirection, fill: (u64, u64)) {
        let fills = self.due_causes.entry((market, Cause::Fills(direction))).or_default();
        let earlier_lots = fills.pop_if(|last| last.0 == fill.0).map_or(0, |last| last.1);
        fills.push((fill.0, earlier_lots + fill.1));
    }

    /// Starts a block, whose fills join no earlier one. The entry reaches every trigger, and has no lots.
    pub fn separate_fills(&mut self) {
        for ((_, cause), fills) in &mut self.due_causes {
            match cause {
                Cause::Fills(TriggerDirection::Above) => fills.push((u64::MAX, 0)),
                Cause::Fills(TriggerDirection::Below) => fills.push((0, 0)),
                _ => {}
            }
        }
    }

    /// Returns the indexes of the orders with counted lots whose triggers `price_ticks` does not reach.
    fn list_recovered(
        &self,
        market: MarketId,
        direction: TriggerDirection,
        price_ticks: u64,
    ) -> Vec<usize> {
        let is_recovered = |order: &ReferenceOrder| {
            order.terms.market == market
                && order.hold.is_some_and(|hold| hold.traded_lots > 0)
                && (order.get_trigger())
                    .is_some_and(|it| it.direction == direction && !is_reached(it, price_ticks))
        };
        (0..self.orders.len()).filter(|index| is_recovered(&self.orders[*index])).collect()
    }

    /// Precedes the step of the reference prices.
    pub fn record_pulls(&mut self) {
        for order in self.orders.clone().iter().filter(|it| it.is_triggered()) {
            if self.limit_to_band(order) != order.terms {
                self.prices[usize::from(order.terms.market.0)]
                    .unfilled_sides
                    .push(order.terms.side);
            }
        }
    }

    pub fn schedule_retries(&mut self, market: MarketId) {
        for order in self.orders.iter().filter(|it| it.is_triggered() && it.terms.market == market)
        {
            self.due_causes.insert((market, Cause::Band(order.terms.side)), Vec::new());
        }
    }

    /// Follows the step of the reference prices.
    pub fn schedule_checks(&mut self) {
        for market in (0..self.prices.len() as u16).map(MarketId) {
            for (direction, side) in
                [(TriggerDirection::Above, Side::Sell), (TriggerDirection::Below, Side::Buy)]
            {
                if let Some(price_ticks) = self.find_best_price(market, side)
                    && self.is_trading(market)
                    && (self.due_causes.contains_key(&(market, Cause::Fills(direction)))
                        || !self.list_recovered(market, direction, price_ticks).is_empty())
                {
                    self.queue_fill(market, direction, (price_ticks, 0));
                }
            }
        }
        for order in self.orders.iter().filter(|order| order.hold.is_some()) {
            let NewOrder { market, side, .. } = order.terms;
            let reference = self.prices[usize::from(market.0)].price_ticks;
            let cause = match order.get_trigger() {
                None => Cause::Band(side),
                Some(it) if reference.is_some_and(|ticks| is_reached(it, ticks)) => {
                    Cause::Quotes(it.direction)
                }
                Some(_) => continue,
            };
            self.due_causes.insert((market, cause), Vec::new());
        }
    }

    pub fn fire_orders(&mut self) {
        while !self.due_causes.is_empty() {
            for key in Vec::from_iter(self.due_causes.keys().copied()) {
                match self.find_due_order(key) {
                    Some(index) => self.fire_order(index),
                    None => _ = self.due_causes.remove(&key),
                }
            }
        }
    }

    fn find_due_order(&mut self, key @ (market, cause): (MarketId, Cause)) -> Option<usize> {
        match cause {
            Cause::Band(_) | Cause::Quotes(_) if !self.is_trading(market) => None,
            Cause::Band(side) => {
                let sign = if side == Side::Buy { 1 } else { -1 };
                let is_due = |order: &ReferenceOrder| {
                    let limited = self.limit_to_band(order);
                    limited == order.terms || self.find_maker(&limited).is_some()
                };
                (self.orders.iter().enumerate())
                    .filter(|(_, it)| (it.terms.market, it.terms.side) == (market, side))
                    .filter(|(_, it)| it.is_triggered() && is_due(it))
                    .min_by_key(|(_, it)| sign * it.terms.price_ticks as i64)
                    .map(|(index, _)| index)
            }
            Cause::Fills(direction) => loop {
                let (price_ticks, lots) = *self.due_causes[&key].first()?;
                if self.mutation != Some(Mutation::CountNeverRestarts) {
                    for index in self.list_recovered(market, direction, price_ticks) {
                        self.orders[index].hold.as_mut().unwrap().traded_lots = 0;
                    }
                }
                let count_missing_lots = |index: usize| {
                    let order = &self.orders[index];
                    order.terms.quantity_lots - order.hold.unwrap().traded_lots
                };
                let candidates = self.list_reached(market, direction, price_ticks).into_iter();
                let nearest =
                    candidates.min_by_key(|it| count_missing_lots(*it).saturating_sub(lots));
                let missing_lots = nearest.map(count_missing_lots);
                let fills = self.due_causes.get_mut(&key).unwrap();
                match missing_lots {
                    Some(missing_lots) if missing_lots <= lots => {
                        fills[0].1 -= missing_lots;
                        if fills[0].1 == 0 {
                            fills.remove(0);
                        }
                        break nearest;
                    }
                    _ => fills.remove(0),
                };
                if let Some(index) = nearest {
                    self.orders[index].hold.as_mut().unwrap().traded_lots += lots;
                    if self.mutation == Some(Mutation::AnyFillTriggers) {
                        break nearest;
                    }
                }
            },
            Cause::Quotes(direction) => {
                let side =
                    if direction == TriggerDirection::Above { Side::Buy } else { Side::Sell };
                let reference = self.prices[usize::from(market.0)].get_firm_price(self.log_time)?;
                let index = *self.list_reached(market, direction, reference).first()?;
                let trigger = self.orders[index].get_trigger()?;
                (is_reached(trigger, self.find_best_price(market, side)?)
                    && self.mutation != Some(Mutation::QuotesNeverTrigger))
                .then_some(index)
            }
        }
    }

    fn limit_to_band(&self, ReferenceOrder { terms, hold, .. }: &ReferenceOrder) -> NewOrder {
        let has_band = hold.unwrap().has_band && self.mutation != Some(Mutation::StopIgnoresBand);
        let band_ppm = self.ledger.get_market_limits(terms.market).unwrap().trading_key_band_ppm;
        let reference = self.prices[usize::from(terms.market.0)].price_ticks.filter(|_| has_band);
        let edge_ticks =
            reference.map(|ticks| compute_band_edge(ticks, band_ppm.unwrap(), terms.side));
        let price_ticks = match terms.side {
            Side::Buy => terms.price_ticks.min(edge_ticks.unwrap_or(u64::MAX)),
            Side::Sell => terms.price_ticks.max(edge_ticks.unwrap_or(0)),
        };
        NewOrder { price_ticks, ..*terms }
    }

    fn fire_order(&mut self, index: usize) {
        let mut order = self.orders.remove(index);
        self.cancel_sibling(&order);
        let NewOrder { market, price_ticks, .. } = order.terms;
        if !self.is_trading(market) {
            order.hold.as_mut().unwrap().trigger = None;
            return self.orders.push(order);
        }
        order.terms = self.limit_to_band(&order);
        let (effect, is_open) = self.sweep_book(&mut order).unwrap();
        let awaits_auction = order.terms.time_in_force == TimeInForce::Ioc
            && !self.is_continuous(order.terms.market);
        if is_open && (order.terms.price_ticks != price_ticks || awaits_auction) {
            order.terms.price_ticks = price_ticks;
            order.hold.as_mut().unwrap().trigger = None;
            self.orders.push(order);
        } else if is_open {
            let is_auction_stop = !self.is_continuous(market);
            self.keep_remainder(ReferenceOrder { hold: None, is_auction_stop, ..order }, effect);
        }
    }
}
