//! Takes one action through pre-trade risk to its book. An action that returns `Err` has changed no
//! live order and no balance.

use bexley_ledger::{KeyRole, LockStatus};
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, ActionResult, Amount, ClientOrderId, MarketId,
    NewOrder, OrderEffect,
};

use super::{
    MatchingEngine,
    risk::{PreTradeRisk, order_limits::RequestKey},
    sessions::RequestSession,
};
use crate::{
    CloseReason,
    book::{MatchEvent, Order, OrderSlot, Placement},
};

impl MatchingEngine {
    pub(super) fn execute_action(
        &mut self,
        account: AccountId,
        key: RequestKey<'_>,
        action: &Action,
    ) -> ActionResult {
        match *action {
            Action::Place(terms) => (self.place_order(account, key, terms))
                .inspect_err(|error| self.record_rejection(account, action, *error)),
            Action::PlaceWithOptions { order, ref options } => {
                (self.place_order_with_options((account, key), order, options))
                    .inspect_err(|error| self.record_rejection(account, action, *error))
            }
            Action::Amend { client_order_id, market, price_ticks, quantity_lots } => {
                self.risk.check_amend_terms(market, price_ticks, quantity_lots)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                self.amend_order(key, slot, price_ticks, quantity_lots)
            }
            Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots } => {
                if !self.risk.ledger.get_protocol_config().has_reducing_amend {
                    self.risk.check_terms(market, price_ticks, total_quantity_lots)?;
                }
                self.risk.find_market(market)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                let order = self.books.get_order(slot);
                let filled_lots = order.get_filled_lots();
                let price_ticks = resolve_amended_price(order, price_ticks, total_quantity_lots)?;
                if total_quantity_lots > filled_lots {
                    let remaining_lots = total_quantity_lots - filled_lots;
                    self.risk.check_amend_terms(market, price_ticks, remaining_lots)?;
                    return self.amend_order(key, slot, price_ticks, remaining_lots);
                }
                self.books.close_order(slot, CloseReason::UserCancel, &mut self.events);
                Ok(ActionEffect::Order(OrderEffect::default()))
            }
            Action::Cancel { client_order_id, market }
            | Action::CancelUnfilled { client_order_id, market } => {
                self.risk.find_market(market)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                if matches!(action, Action::CancelUnfilled { .. })
                    && let filled_lots @ 1.. = self.books.get_order(slot).get_filled_lots()
                {
                    return Err(ActionError::OrderHasFills { filled_lots });
                }
                self.books.close_order(slot, CloseReason::UserCancel, &mut self.events);
                Ok(ActionEffect::Cancelled { order_count: 1 })
            }
            Action::CancelAll { market } => self.cancel_all_orders(account, market),
            Action::ScheduleCancelAll { trigger_at } => {
                self.risk.check_future_time(trigger_at)?;
                self.risk.schedule_cancel(account, key, trigger_at);
                Ok(ActionEffect::CancelScheduled)
            }
            Action::Unlock { .. } | Action::MoveLocked { .. } | Action::SuspendKey { .. }
                if key.role != KeyRole::Owner =>
            {
                Err(ActionError::OwnerKeyRequired)
            }
            Action::Unlock { asset, amount } => self.issue_unlock(account, asset, amount),
            Action::MoveLocked { recipient, asset, amount } => {
                self.issue_move((account, recipient), asset, amount)
            }
            Action::SuspendKey { public_key, next_nonce } => {
                let PreTradeRisk { ledger, sessions, template, .. } = &mut self.risk;
                let key = (account, public_key);
                let was_suspended = sessions.suspensions.is_suspended(key);
                sessions.suspensions.suspend_key(ledger, key, next_nonce, template.log_time)?;
                if !was_suspended {
                    self.risk.mark_suspension(key);
                }
                Ok(ActionEffect::KeySuspended)
            }
            Action::ScheduleSessionCancel { trigger_at } => {
                let session = self.request_session.ok_or(ActionError::SessionRequired)?;
                self.risk.check_future_time(trigger_at)?;
                self.risk.sessions.switches.schedule_switch(session.key, trigger_at)?;
                Ok(ActionEffect::CancelScheduled)
            }
            Action::FenceAccount => {
                self.request_session.ok_or(ActionError::SessionRequired)?;
                self.cancel_all_orders(account, None)
            }
            Action::Session(_) => unreachable!("check_envelope refuses a header among the actions"),
        }
    }

    pub(super) fn record_rejection(
        &mut self,
        account: AccountId,
        action: &Action,
        error: ActionError,
    ) {
        if let Some(terms) = action.get_new_order() {
            let order = self.create_order(account, *terms);
            let is_duplicate = self.books.find_slot(account, terms.client_order_id).is_some();
            self.events.push(MatchEvent::Rejected { order, error, is_duplicate });
        }
    }

    pub(super) fn create_order(&self, account: AccountId, terms: NewOrder) -> Order {
        let session = self.request_session.map(RequestSession::to_order_session);
        let stores_id = self.risk.ledger.get_protocol_config().stores_order_ids;
        Order {
            session: session.unwrap_or_default(),
            signer: self.request_session.map(|session| session.key.2).unwrap_or_default(),
            placement: if stores_id { self.placement } else { Placement::default() },
            ..Order::new(account, terms, self.request_expires_at)
        }
    }

    fn place_order(
        &mut self,
        account: AccountId,
        key: RequestKey<'_>,
        terms: NewOrder,
    ) -> ActionResult {
        let NewOrder { market, price_ticks, quantity_lots, .. } = terms;
        self.risk.check_terms(market, price_ticks, quantity_lots)?;
        let order = self.create_order(account, terms);
        let lock = self.check_placement(&order, 0)?;
        self.risk.check_order_limits(key, &order)?;
        self.check_order_funds(&order, 0)?;
        let effect = self.books.place_order(order, &mut self.risk, &mut self.events)?;
        if effect.resting_lots > 0 {
            self.risk.timers.set_lock(account, Some((lock.deadline, lock.generation)));
        }
        Ok(ActionEffect::Order(self.complete_effect(market, effect)))
    }

    /// Checks that the account can have `order` in place of `replaced_count` others, and returns its lock.
    #[inline(always)]
    pub(super) fn check_placement(
        &mut self,
        order: &Order,
        replaced_count: u32,
    ) -> Result<LockStatus, ActionError> {
        let ((account, client_order_id), market) = (order.get_key(), order.terms.market);
        if let Some(session) = self.request_session
            && session.header.requires_switch
            && order.can_rest()
            && !self.risk.sessions.switches.is_armed(session.key)
        {
            return Err(ActionError::SwitchNotArmed);
        }
        self.risk.check_future_time(order.get_expiry())?;
        self.risk.check_auction(order)?;
        if self.find_live_slot((account, client_order_id)).is_some() {
            return Err(ActionError::DuplicateClientOrderId { client_order_id });
        }
        let limit = self.risk.ledger.get_parameters().max_open_orders_per_account;
        self.check_without_closed_orders((account, Some(market)), |engine| {
            match order.can_rest()
                && engine.books.count_account_orders(account) - replaced_count >= limit
            {
                true => Err(ActionError::TooManyOpenOrders { limit }),
                false => Ok(()),
            }
        })?;
        self.risk.check_lock(account)
    }

    /// A live order's account is eligible, so an amend needs no lock check.
    fn amend_order(
        &mut self,
        key: RequestKey<'_>,
        slot: OrderSlot,
        price_ticks: u64,
        remaining_lots: u64,
    ) -> ActionResult {
        if let Order { is_held: true, .. } | Order { has_sibling: true, .. } =
            self.books.get_order(slot)
        {
            self.check_amendable(slot)?;
        }
        let current = self.books.get_order(slot);
        let mut amended = current.to_amended(price_ticks, remaining_lots);
        amended.request_expires_at = current.request_expires_at.max(self.request_expires_at);
        let is_reduction =
            price_ticks == current.terms.price_ticks && remaining_lots < current.remaining_lots;
        // A reduction is exempt, as a cancel is.
        if !is_reduction {
            self.risk.check_market_open(amended.terms.market)?;
            self.risk.check_auction(&amended)?;
            self.risk.check_order_limits(key, &amended)?;
        }
        let (_, released_atoms) = self.risk.compute_reservation(current, current.remaining_lots);
        self.check_order_funds(&amended, released_atoms)?;
        let effect = self.books.amend_order(slot, amended, &mut self.risk, &mut self.events)?;
        Ok(ActionEffect::Order(self.complete_effect(amended.terms.market, effect)))
    }

    fn cancel_all_orders(&mut self, account: AccountId, market: Option<MarketId>) -> ActionResult {
        market.map(|market| self.risk.find_market(market)).transpose()?;
        Ok(self.cancel_older_orders((account, market))?.unwrap_or_else(|| {
            let count = self.cancel_open_orders((account, market));
            ActionEffect::Cancelled { order_count: count as u32 }
        }))
    }

    /// Precedes the processing of the action's fills.
    pub(super) fn complete_effect(&self, market: MarketId, mut effect: OrderEffect) -> OrderEffect {
        if effect.fill_count > 0 {
            effect.first_fill_sequence = self.post_trade.batcher.get_next_fill_sequence(market);
        }
        effect
    }

    /// Finds a resting order, and closes it instead if it is due to close.
    pub(super) fn find_live_slot(
        &mut self,
        (account, id): (AccountId, ClientOrderId),
    ) -> Option<OrderSlot> {
        let slot = self.books.find_slot(account, id)?;
        let order = self.books.get_order(slot);
        let includes_halts = !self.halted_markets.is_empty()
            && self.risk.ledger.get_protocol_config().frees_all_closed_orders;
        let reason = match includes_halts {
            true => self.find_close_reason(order),
            false => self.books.find_close_reason(order, &self.risk),
        };
        let Some(reason) = reason else { return Some(slot) };
        self.books.close_order(slot, reason, &mut self.events);
        None
    }

    pub(super) fn find_slot_in_market(
        &mut self,
        key: (AccountId, ClientOrderId),
        market: MarketId,
    ) -> Result<OrderSlot, ActionError> {
        (self.find_live_slot(key))
            .filter(|slot| self.books.get_order(*slot).terms.market == market)
            .filter(|slot| !self.is_newer_order(*slot))
            .ok_or(ActionError::OrderNotResting { client_order_id: key.1 })
    }

    fn check_order_funds(&mut self, order: &Order, released_atoms: u64) -> Result<(), ActionError> {
        let (key, required_atoms) = self.risk.compute_reservation(order, order.remaining_lots);
        self.check_without_closed_orders((order.account, Some(order.terms.market)), |engine| {
            engine.risk.check_funds(key, Amount(required_atoms), released_atoms)
        })
    }
}

/// Under rules version 2, `check_terms` has already rejected `KEEP_PRICE_TICKS`.
fn resolve_amended_price(
    order: &Order,
    price_ticks: u64,
    total_quantity_lots: u64,
) -> Result<u64, ActionError> {
    let max_quantity_lots = order.terms.quantity_lots - 1;
    match price_ticks {
        Action::KEEP_PRICE_TICKS if total_quantity_lots > max_quantity_lots => {
            Err(ActionError::InvalidQuantity { max_quantity_lots })
        }
        Action::KEEP_PRICE_TICKS => Ok(order.terms.price_ticks),
        _ => Ok(price_ticks),
    }
}
