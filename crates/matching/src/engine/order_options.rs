//! Takes a `PlaceWithOptions` through pre-trade risk. After `Err`, no live order has changed.

use bexley_ledger::KeyRole;
use bexley_types::{
    AccountId, ActionEffect, ActionError, ActionResult, Amount, ClientOrderId, NewOrder,
    OptionsEffect, OrderOptions, Side, TimeInForce, client_protocol::OrderStatus,
};

use super::{MatchingEngine, risk::order_limits::RequestKey};
use crate::book::{CheckedOptions, Hold, MatchEvent, Order, OrderSlot};

fn check_time_in_force(terms: &NewOrder, options: &OrderOptions) -> Result<(), ActionError> {
    use TimeInForce::*;
    let is_valid = match (options.trigger, options.max_quote_atoms) {
        (Some(_), Some(_)) => false,
        (Some(_), None) => !matches!(terms.time_in_force, Fok | PostOnly),
        (None, Some(_)) => terms.time_in_force == Ioc && options.oco_with.is_none(),
        (None, None) => options.oco_with.is_none() || !matches!(terms.time_in_force, Ioc | Fok),
    };
    is_valid.then_some(()).ok_or(ActionError::InvalidOrderOptions)
}

impl MatchingEngine {
    #[inline(never)]
    pub(super) fn place_order_with_options(
        &mut self,
        (account, key): (AccountId, RequestKey<'_>),
        mut terms: NewOrder,
        options: &OrderOptions,
    ) -> ActionResult {
        check_time_in_force(&terms, options)?;
        let max_tick_lots = options
            .max_quote_atoms
            .map(|atoms| self.limit_quantity(&mut terms, atoms))
            .transpose()?;
        self.risk.check_terms(terms.market, terms.price_ticks, terms.quantity_lots)?;
        options.trigger.map(|trigger| self.check_trigger(terms.market, trigger)).transpose()?;
        let order =
            Order { is_held: options.trigger.is_some(), ..self.create_order(account, terms) };
        let replaced = options.replaces.map(|id| self.find_related_slot(&order, id)).transpose()?;
        let sibling =
            options.oco_with.map(|id| self.find_sibling(&order, id, replaced)).transpose()?;
        let lock = self.check_placement(&order, replaced.is_some().into())?;
        self.risk.check_order_limits(key, &order)?;
        let (balance, mut required_atoms) =
            self.risk.compute_reservation(&order, order.remaining_lots);
        if let (Some(max_atoms), Side::Buy) = (options.max_quote_atoms, terms.side) {
            required_atoms = required_atoms.min(max_atoms.0);
        }
        self.check_without_closed_orders((account, Some(terms.market)), |engine| {
            let released_atoms = engine.compute_released_atoms(replaced, sibling);
            engine.risk.check_funds(balance, Amount(required_atoms), released_atoms)
        })?;

        let replaced_filled_lots =
            replaced.map_or(0, |it| self.books.get_order(it).get_filled_lots());
        let is_owner_key = key.role == KeyRole::Owner;
        let hold = order.is_held.then_some(Hold {
            trigger: options.trigger,
            traded_lots: 0,
            is_owner_key,
        });
        let options = CheckedOptions { hold, sibling, replaced, max_tick_lots };
        let Self { books, risk, events, .. } = self;
        let effect = books.place_order_with_options(order, options, risk, events)?;
        if effect.resting_lots > 0 {
            risk.timers.set_lock(account, Some((lock.deadline, lock.generation)));
        }
        let values = events.iter().filter_map(|event| match event {
            MatchEvent::Filled { fill, .. } => (risk.get_market(terms.market))
                .compute_quote_amount(fill.price_ticks, fill.quantity_lots),
            _ => None,
        });
        Ok(ActionEffect::OrderWithOptions(OptionsEffect {
            filled_quote: Amount(values.fold(0, |sum, value| value.0.saturating_add(sum))),
            order: self.complete_effect(terms.market, effect),
            replaced_filled_lots,
        }))
    }

    /// Lowers `quantity_lots` to what `max_quote_atoms` can trade at the lowest possible price, so that
    /// the limits on quantities apply to that. Returns `max_quote_atoms` in ticks times lots.
    fn limit_quantity(
        &mut self,
        terms: &mut NewOrder,
        max_quote_atoms: Amount,
    ) -> Result<u64, ActionError> {
        let NewOrder { market, side, price_ticks, .. } = *terms;
        self.risk.check_terms(market, price_ticks, 1)?;
        let atoms_per_tick_lot = self.risk.get_market(market).quote_atoms_per_tick_lot;
        let max_tick_lots = max_quote_atoms.0 / atoms_per_tick_lot;
        let best_ticks = self.search_best_price(market, side.get_opposite())?;
        let first_ticks = match side {
            Side::Buy => best_ticks.map_or(price_ticks, |ticks| ticks.min(price_ticks)),
            Side::Sell => best_ticks.map_or(price_ticks, |ticks| ticks.max(price_ticks)),
        };
        if max_tick_lots < first_ticks {
            let lot_quote_atoms = Amount(first_ticks.saturating_mul(atoms_per_tick_lot));
            return Err(ActionError::MaxQuoteTooSmall { lot_quote_atoms });
        }
        terms.quantity_lots = terms.quantity_lots.min(max_tick_lots / first_ticks.min(price_ticks));
        Ok(max_tick_lots)
    }

    /// Finds the order that `order` replaces or pairs with.
    fn find_related_slot(
        &mut self,
        order: &Order,
        client_order_id: ClientOrderId,
    ) -> Result<OrderSlot, ActionError> {
        let slot =
            self.find_slot_in_market((order.account, client_order_id), order.terms.market)?;
        let is_same_side = self.books.get_order(slot).terms.side == order.terms.side;
        is_same_side.then_some(slot).ok_or(ActionError::SideMismatch { client_order_id })
    }

    fn find_sibling(
        &mut self,
        order: &Order,
        client_order_id: ClientOrderId,
        replaced: Option<OrderSlot>,
    ) -> Result<OrderSlot, ActionError> {
        let slot = self.find_related_slot(order, client_order_id)?;
        let is_compatible = match self.books.get_open_status(slot) {
            OrderStatus::Untriggered { .. } => true,
            status => status == OrderStatus::Resting && order.is_held,
        };
        // An order that is due to close no longer counts as a sibling.
        if let Some(other) = self.books.held.find_sibling(slot) {
            self.find_live_slot(self.books.get_order(other).get_key());
        }
        let is_single = self.books.held.find_sibling(slot).is_none_or(|it| Some(it) == replaced);
        (is_compatible && is_single && Some(slot) != replaced)
            .then_some(slot)
            .ok_or(ActionError::InvalidOcoOrder { client_order_id })
    }

    /// Returns the part of the account's reservation that the new order can use: all of its sibling's,
    /// and what only the replaced order needs.
    fn compute_released_atoms(
        &self,
        replaced: Option<OrderSlot>,
        sibling: Option<OrderSlot>,
    ) -> u64 {
        let compute_atoms = |slot| {
            let order = self.books.get_order(slot);
            self.risk.compute_reservation(order, order.remaining_lots).1
        };
        let replaced_atoms = replaced.map_or(0, |slot| {
            compute_atoms(slot)
                .saturating_sub(self.books.held.find_sibling(slot).map_or(0, compute_atoms))
        });
        replaced_atoms + sibling.map_or(0, compute_atoms)
    }

    /// A paired or held order can only be cancelled or replaced.
    #[cold]
    pub(super) fn check_amendable(&mut self, slot: OrderSlot) -> Result<(), ActionError> {
        if let Some(sibling) = self.books.held.find_sibling(slot) {
            self.find_live_slot(self.books.get_order(sibling).get_key());
        }
        let order = self.books.get_order(slot);
        match order.is_held || order.has_sibling {
            true => Err(ActionError::OrderNotAmendable { client_order_id: order.get_key().1 }),
            false => Ok(()),
        }
    }
}
