//! Validates and executes one action. An action that returns `Err` has changed no live order and
//! no balance.

use bexley_ledger::KeyRole;
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, ActionResult, Amount, AssetId, ClientOrderId,
    Market, MarketId, MarketStatus, NewOrder, OrderEffect, ReceiptBody, Timestamp,
    client_protocol::OrderStatus,
};

use super::{
    MatchingEngine,
    funds::{BalanceKey, get_paid_asset},
    order_limits::RequestKey,
};
use crate::book::{BookListener, Order, OrderSlot};

impl MatchingEngine {
    pub(super) fn execute_action(
        &mut self,
        account: AccountId,
        key: RequestKey<'_>,
        action: &Action,
    ) -> ActionResult {
        match *action {
            Action::Place(terms) => (self.place_order(account, key, terms))
                .inspect_err(|_| self.record_rejection(account, action)),
            Action::Amend { client_order_id, market, price_ticks, quantity_lots } => {
                self.check_terms(market, price_ticks, quantity_lots)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                self.amend_order(key, slot, price_ticks, quantity_lots)
            }
            Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots } => {
                if !self.clearing.ledger.get_protocol_config().has_reducing_amend {
                    self.check_terms(market, price_ticks, total_quantity_lots)?;
                }
                self.find_market(market)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                let order = self.books.get_order(slot);
                let filled_lots = order.get_filled_lots();
                let price_ticks = resolve_amended_price(order, price_ticks, total_quantity_lots)?;
                if total_quantity_lots > filled_lots {
                    let remaining_lots = total_quantity_lots - filled_lots;
                    self.check_terms(market, price_ticks, remaining_lots)?;
                    return self.amend_order(key, slot, price_ticks, remaining_lots);
                }
                self.books.close_order(slot, OrderStatus::Cancelled, &mut self.clearing);
                Ok(ActionEffect::Order(OrderEffect::default()))
            }
            Action::Cancel { client_order_id, market } => {
                self.find_market(market)?;
                let slot = self.find_slot_in_market((account, client_order_id), market)?;
                self.books.close_order(slot, OrderStatus::Cancelled, &mut self.clearing);
                Ok(ActionEffect::Cancelled { order_count: 1 })
            }
            Action::CancelAll { market } => self.cancel_all_orders(account, market),
            Action::ScheduleCancelAll { trigger_at } => {
                self.check_future_time(trigger_at)?;
                self.clearing.timers.set_trigger(account, trigger_at);
                Ok(ActionEffect::CancelScheduled)
            }
            Action::Unlock { .. } if key.role != KeyRole::Owner => {
                Err(ActionError::OwnerKeyRequired)
            }
            Action::Unlock { asset, amount } => self.issue_unlock(account, asset, amount),
            Action::Session(_)
            | Action::ScheduleSessionCancel { .. }
            | Action::FenceAccount
            | Action::SuspendKey { .. } => unreachable!("check_envelope refuses {action:?}"),
        }
    }

    /// Makes a rejected order visible to `get_order`, unless a resting order has its ID.
    pub(super) fn record_rejection(&mut self, account: AccountId, action: &Action) {
        if let Action::Place(terms) = action
            && self.books.find_slot(account, terms.client_order_id).is_none()
        {
            let order = Order::new(account, *terms, self.clearing.request_expires_at);
            self.clearing.record_status(&order, OrderStatus::Rejected);
        }
    }

    fn place_order(
        &mut self,
        account: AccountId,
        key: RequestKey<'_>,
        terms: NewOrder,
    ) -> ActionResult {
        let NewOrder { client_order_id, market, price_ticks, quantity_lots, .. } = terms;
        self.check_terms(market, price_ticks, quantity_lots)?;
        let order = Order::new(account, terms, self.clearing.request_expires_at);
        self.check_future_time(order.get_expiry())?;
        if self.find_live_slot((account, client_order_id)).is_some() {
            return Err(ActionError::DuplicateClientOrderId { client_order_id });
        }
        let limit = self.clearing.ledger.get_parameters().max_open_orders_per_account;
        self.check_without_closed_orders((account, Some(market)), |engine| {
            match order.can_rest() && engine.books.count_account_orders(account) >= limit {
                true => Err(ActionError::TooManyOpenOrders { limit }),
                false => Ok(()),
            }
        })?;
        let lock = self.check_lock(account)?;
        self.clearing.check_order_limits(key, &order)?;
        self.check_order_funds(&order, 0)?;
        let effect = self.books.place_order(order, &mut self.clearing)?;
        if effect.resting_lots > 0 {
            self.clearing.timers.set_lock(account, Some((lock.deadline, lock.generation)));
        }
        Ok(self.complete_effect(market, effect))
    }

    /// A live order's account is eligible, so an amend needs no lock check.
    fn amend_order(
        &mut self,
        key: RequestKey<'_>,
        slot: OrderSlot,
        price_ticks: u64,
        remaining_lots: u64,
    ) -> ActionResult {
        let current = self.books.get_order(slot);
        let mut amended = current.to_amended(price_ticks, remaining_lots);
        amended.request_expires_at =
            current.request_expires_at.max(self.clearing.request_expires_at);
        let is_reduction =
            price_ticks == current.terms.price_ticks && remaining_lots < current.remaining_lots;
        // A reduction is exempt, as a cancel is.
        if !is_reduction {
            self.clearing.check_order_limits(key, &amended)?;
        }
        let released_atoms = self.clearing.compute_reservation(current, current.remaining_lots);
        self.check_order_funds(&amended, released_atoms)?;
        let effect = self.books.amend_order(slot, amended, &mut self.clearing)?;
        Ok(self.complete_effect(amended.terms.market, effect))
    }

    fn cancel_all_orders(&mut self, account: AccountId, market: Option<MarketId>) -> ActionResult {
        market.map(|market| self.find_market(market)).transpose()?;
        let count = self.close_all_orders((account, market), OrderStatus::Cancelled);
        Ok(ActionEffect::Cancelled { order_count: count as u32 })
    }

    fn issue_unlock(&mut self, account: AccountId, asset: AssetId, amount: Amount) -> ActionResult {
        if amount == Amount::ZERO {
            return Err(ActionError::InvalidAmount);
        }
        self.check_lock(account)?;
        self.check_without_closed_orders((account, None), |engine| {
            engine.check_funds((account, asset), amount, 0)
        })?;
        let clearing = &mut self.clearing;
        clearing.funds.add_pending(((account, asset), amount.0));
        let body = ReceiptBody::Unlock { account, asset, atoms: amount.0 };
        let rules_version = clearing.ledger.get_rules_version();
        let receipt_sequence =
            clearing.batcher.append_unlock((&clearing.template, rules_version), body);
        Ok(ActionEffect::UnlockIssued { receipt_sequence })
    }

    fn complete_effect(&self, market: MarketId, mut effect: OrderEffect) -> ActionEffect {
        if effect.fill_count > 0 {
            let next_fill_sequence = self.clearing.batcher.get_next_fill_sequence(market);
            effect.first_fill_sequence = next_fill_sequence - u64::from(effect.fill_count);
        }
        ActionEffect::Order(effect)
    }

    /// Finds a resting order, and closes it instead if it is due to close.
    fn find_live_slot(&mut self, (account, id): (AccountId, ClientOrderId)) -> Option<OrderSlot> {
        let slot = self.books.find_slot(account, id)?;
        let Some(status) =
            self.books.find_closing_status(self.books.get_order(slot), &self.clearing)
        else {
            return Some(slot);
        };
        self.books.close_order(slot, status, &mut self.clearing);
        None
    }

    fn find_slot_in_market(
        &mut self,
        key: (AccountId, ClientOrderId),
        market: MarketId,
    ) -> Result<OrderSlot, ActionError> {
        (self.find_live_slot(key))
            .filter(|slot| self.books.get_order(*slot).terms.market == market)
            .ok_or(ActionError::OrderNotResting { client_order_id: key.1 })
    }

    pub(super) fn find_market(&self, market: MarketId) -> Result<&Market, ActionError> {
        let markets = self.clearing.ledger.get_markets();
        markets.get(usize::from(market.0)).ok_or(ActionError::UnknownMarket { market })
    }

    fn check_terms(&self, id: MarketId, price_ticks: u64, lots: u64) -> Result<(), ActionError> {
        let market = self.find_market(id)?;
        if market.status != MarketStatus::Open {
            return Err(ActionError::MarketNotOpen { market: id });
        }
        check_market_limits(market, price_ticks, lots)
    }

    fn check_future_time(&self, time: Option<Timestamp>) -> Result<(), ActionError> {
        match time {
            Some(time) if time <= self.clearing.get_log_time() => Err(ActionError::TimeInPast),
            _ => Ok(()),
        }
    }

    fn check_lock(&self, account: AccountId) -> Result<bexley_ledger::LockStatus, ActionError> {
        (self.clearing.ledger.get_lock(account))
            .filter(|lock| !self.clearing.is_lock_too_near(lock.deadline))
            .ok_or(ActionError::LockDeadlineTooNear)
    }

    fn check_order_funds(&mut self, order: &Order, released_atoms: u64) -> Result<(), ActionError> {
        let asset = get_paid_asset(self.clearing.get_market(order.terms.market), order.terms.side);
        let required = Amount(self.clearing.compute_reservation(order, order.remaining_lots));
        self.check_without_closed_orders((order.account, Some(order.terms.market)), |engine| {
            engine.check_funds((order.account, asset), required, released_atoms)
        })
    }

    /// `released_atoms` is the reservation of the order that the action replaces.
    fn check_funds(
        &self,
        (account, asset): BalanceKey,
        required: Amount,
        released_atoms: u64,
    ) -> Result<(), ActionError> {
        if required.0 <= released_atoms {
            return Ok(());
        }
        let claimed_atoms = self.clearing.funds.get_claimed_atoms((account, asset));
        let spendable = (self.clearing.ledger.get_locked(account, asset))
            .saturating_sub(Amount(claimed_atoms - released_atoms));
        if required > spendable {
            return Err(ActionError::InsufficientFunds { asset, required, spendable });
        }
        Ok(())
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

/// After this check, no amount of the order or of a fill at its price overflows.
pub fn check_market_limits(
    market: &Market,
    price_ticks: u64,
    lots: u64,
) -> Result<(), ActionError> {
    let Market { max_price_ticks, max_quantity_lots, .. } = *market;
    if !(1..=max_price_ticks).contains(&price_ticks) {
        return Err(ActionError::InvalidPrice { max_price_ticks });
    }
    if !(1..=max_quantity_lots).contains(&lots) {
        return Err(ActionError::InvalidQuantity { max_quantity_lots });
    }
    let amounts =
        market.compute_base_amount(lots).and(market.compute_quote_amount(price_ticks, lots));
    amounts.map(|_| ()).ok_or(ActionError::InvalidAmount)
}
