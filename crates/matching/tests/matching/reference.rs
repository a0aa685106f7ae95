//! A reference matcher, written for clarity: one list of orders, linear searches, eager expiry,
//! and balances recomputed on each use. It shares no code with the engine.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{client_protocol::*, *};

use crate::reference_auctions::ReferencePhase;
use crate::reference_keys::ReferenceKeys;
use crate::reference_options::{DueCauses, ReferenceHold};
use crate::reference_prices::ReferencePrice;
use crate::reference_sessions::{ReferenceSessions, bind_session_id};

/// A deliberate deviation from the rules, which the comparison must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    NewestFirst,
    AmendKeepsPriority,
    FillAtTakerPrice,
    PendingIsSpendable,
    LockNeverExpires,
    RemainderIsIgnored,
    NothingIsSuperseded,
    LateCancelSparesNothing,
    SwitchCancelsAll,
    SuspensionIsIgnored,
    SuspensionNeverEnds,
    AnyFillTriggers,
    CountNeverRestarts,
    StopsCascade,
    QuotesNeverTrigger,
    StopIgnoresBand,
    SiblingSurvives,
    PairReservesTwice,
    BreakerNeverTrips,
    AuctionIgnoresReference,
    FamilyTrades,
}

#[derive(Clone)]
pub struct ReferenceOrder {
    pub account: AccountId,
    /// `quantity_lots` is the remaining quantity.
    pub terms: NewOrder,
    pub filled_lots: u64,
    pub lock_generation: u32,
    pub header: Option<SessionHeader>,
    pub hold: Option<ReferenceHold>,
    /// Only the two orders of a pair share one.
    pub pair_id: u64,
    /// What remains of its `max_quote_atoms`.
    pub quote_atoms: Option<u64>,
    /// Whether it is the stop that started its market's latest auction.
    pub is_auction_stop: bool,
}

#[derive(Clone)]
struct Debit {
    /// The market and the fill sequence, or `MarketId::UNLOCK` and the receipt sequence.
    source: (MarketId, u64),
    account: AccountId,
    asset: AssetId,
    atoms: u64,
}

#[derive(Clone)]
pub struct Reference {
    pub mutation: Option<Mutation>,
    pub ledger: Ledger,
    pub log_time: Timestamp,
    /// Oldest first.
    pub orders: Vec<ReferenceOrder>,
    pub fills: BTreeMap<MarketId, Vec<Fill>>,
    pub triggers: BTreeMap<(AccountId, Ed25519PublicKey), Timestamp>,
    pub prices: Vec<ReferencePrice>,
    debits: Vec<Debit>,
    pub unlock_count: u64,
    sessions: ReferenceSessions,
    keys: ReferenceKeys,
    /// That of the executing request.
    header: Option<SessionHeader>,
    pub is_owner_request: bool,
    signer_key: Ed25519PublicKey,
    pub due_causes: DueCauses,
    pub phases: Vec<ReferencePhase>,
    order_count: u64,
}

impl Reference {
    pub fn new(ledger: Ledger, mutation: Option<Mutation>) -> Self {
        let (log_time, orders, fills, triggers, debits, unlock_count) = Default::default();
        let prices = vec![ReferencePrice::default(); ledger.get_markets().len()];
        let (sessions, keys, header) = Default::default();
        Self {
            phases: vec![ReferencePhase::default(); prices.len()],
            mutation,
            ledger,
            log_time,
            orders,
            fills,
            triggers,
            prices,
            debits,
            unlock_count,
            sessions,
            keys,
            header,
            is_owner_request: false,
            signer_key: Ed25519PublicKey([0; 32]),
            due_causes: DueCauses::new(),
            order_count: 0,
        }
    }

    pub fn advance_time(&mut self, log_time: Timestamp, is_backlogged: bool) {
        let is_new_second = log_time.0 / SECOND_US != self.log_time.0 / SECOND_US;
        self.separate_fills();
        let elapsed_us = log_time.0 - self.log_time.0;
        let counted_us = if is_backlogged { 0 } else { elapsed_us.min(SECOND_US) };
        for phase in &mut self.phases {
            phase.auction_end = phase.auction_end.map(|it| it.add_us(elapsed_us - counted_us));
        }
        self.log_time = log_time;
        for market in (0..self.prices.len() as u16).map(MarketId).filter(|_| is_new_second) {
            self.advance_breaker(market);
        }
        self.orders.retain(|order| match order.terms.time_in_force {
            TimeInForce::GoodTillTime { expires_at } => log_time <= expires_at,
            _ => true,
        });
        for ((account, _), _) in self.triggers.extract_if(.., |_, time| *time < log_time) {
            self.orders.retain(|order| order.account != account);
        }
        for (account, session_id) in self.sessions.fire_switches(log_time) {
            self.orders.retain(|order| {
                let is_own = order.header.is_some_and(|header| header.session_id == session_id);
                order.account != account
                    || !(is_own || self.mutation == Some(Mutation::SwitchCancelsAll))
            });
        }
        if is_new_second {
            self.record_pulls();
        }
        for index in (0..self.prices.len()).filter(|_| is_new_second) {
            let market = MarketId(index as u16);
            let best_prices = [Side::Buy, Side::Sell]
                .map(|side| Some(self.list_levels(market, side).first()?.price_ticks));
            let best_prices =
                if self.is_trading(market) && !is_backlogged { best_prices } else { [None; 2] };
            let limits = self.ledger.get_market_limits(market).unwrap();
            self.prices[index].advance_second(best_prices, limits, log_time);
        }
        if is_new_second {
            self.schedule_checks();
        }
    }

    pub fn apply_settlement(&mut self, block: &SettlementBlock) {
        self.ledger.apply_finalized_block(block).unwrap();
        self.sessions.expire_revoked_switches(&self.ledger, self.log_time);
        self.triggers.retain(|(account, public_key), _| {
            self.ledger.iter_account_keys(*account).any(|key| key == *public_key)
        });
        for executed in block.block.get_transactions() {
            if self.mutation != Some(Mutation::SuspensionNeverEnds) {
                self.keys.record_transaction(executed, self.log_time);
            }
            if let Transaction::Governance { proposal, .. } = &executed.transaction
                && let GovernanceOperation::SetReferencePrice { market, price_ticks } =
                    proposal.operation
            {
                self.prices[usize::from(market.0)].set_stated_price(price_ticks);
                self.apply_rules(market);
            }
            if let Transaction::Governance { proposal, .. } = &executed.transaction
                && let GovernanceOperation::SetAuctionRules { market, .. } = proposal.operation
            {
                let markets = (0..self.phases.len() as u16).map(MarketId);
                markets
                    .filter(|id| market.is_none_or(|it| it == *id))
                    .for_each(|id| self.apply_rules(id));
            }
        }
        for (_, receipt, _) in block.iter_receipts() {
            let mut sequences: Vec<_> =
                receipt.iter_fills().map(|(sequence, _)| sequence).collect();
            if receipt.market == MarketId::UNLOCK {
                sequences.push(receipt.sequence);
            }
            self.debits.retain(|debit| {
                debit.source.0 != receipt.market || !sequences.contains(&debit.source.1)
            });
        }
        let mut orders = std::mem::take(&mut self.orders);
        orders.retain(|order| {
            let is_backed = self.check_lock(order.account) == Ok(order.lock_generation);
            (is_backed || self.mutation == Some(Mutation::LockNeverExpires))
                && self.find_market(order.terms.market).unwrap().status != MarketStatus::Halted
        });
        self.orders = orders;
        (0..self.phases.len() as u16).for_each(|index| self.follow_status(MarketId(index)));
    }

    fn is_owner_key(&self, account: AccountId, public_key: Ed25519PublicKey) -> bool {
        self.ledger.get_account_view(AccountSelector::Id(account)).unwrap().owner_key == public_key
    }

    pub fn has_same_owner(&self, left: AccountId, right: AccountId) -> bool {
        self.is_owner_key(
            left,
            self.ledger.get_account_view(AccountSelector::Id(right)).unwrap().owner_key,
        )
    }

    pub fn check_key(
        &self,
        &Request { account, public_key, .. }: &Request,
    ) -> Result<(), RequestError> {
        let is_suspended = self.keys.is_suspended((account, public_key))
            && self.mutation != Some(Mutation::SuspensionIsIgnored);
        let is_listed = self.ledger.find_trading_key(account, &public_key).is_some();
        let is_authorized = self.is_owner_key(account, public_key) || (is_listed && !is_suspended);
        is_authorized.then_some(()).ok_or(RequestError::UnauthorizedKey { account })
    }

    /// Executes a request of one action. It works on a copy, so that an error changes no order.
    /// `Superseded` has the `floor` 0. `refusal` is the engine's, for a limit that the reference lacks.
    pub fn execute_request(
        &mut self,
        request: &Request,
        refusal: Option<ActionError>,
    ) -> ActionResult {
        let (account, action) = (request.account, request.actions[0]);
        self.header = request.get_session().map(|header| SessionHeader {
            session_id: bind_session_id(header.session_id, request.public_key),
            ..*header
        });
        self.signer_key = request.public_key;
        self.is_owner_request = self.is_owner_key(account, request.public_key);
        if let Some(header) = self.header
            && self.sessions.record_action(account, header, action, self.log_time)
            && self.mutation != Some(Mutation::NothingIsSuperseded)
        {
            return Err(ActionError::Superseded { floor: 0 });
        }
        refusal.map_or(Ok(()), Err)?;
        if matches!(
            action,
            Action::Unlock { .. } | Action::MoveLocked { .. } | Action::SuspendKey { .. }
        ) && !self.is_owner_key(account, request.public_key)
        {
            return Err(ActionError::OwnerKeyRequired);
        }
        let mut next = self.clone();
        let effect = next.apply_action(account, action)?;
        *self = next;
        Ok(effect)
    }

    /// Returns whether a later request of the executing request's session placed `order`.
    fn is_newer(&self, order: &ReferenceOrder) -> bool {
        self.mutation != Some(Mutation::LateCancelSparesNothing)
            && self.header.zip(order.header).is_some_and(|(own, other)| {
                own.session_id == other.session_id
                    && own.sequence < other.sequence
                    && own.floor != SessionHeader::RESUMING_FLOOR
            })
    }

    fn apply_action(&mut self, account: AccountId, action: Action) -> ActionResult {
        match action {
            Action::Place(terms) => {
                self.check_terms(terms.market, terms.price_ticks, terms.quantity_lots, false)?;
                let order = self.create_order(account, terms, false, false)?;
                self.match_order(order)
            }
            Action::PlaceWithOptions { order, options } => {
                self.place_with_options(account, order, options)
            }
            Action::Amend { client_order_id, market, price_ticks, quantity_lots } => {
                self.check_terms(market, price_ticks, quantity_lots, true)?;
                let index = self.find_order(account, client_order_id, market)?;
                self.amend_order(index, price_ticks, quantity_lots)
            }
            Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots } => {
                self.find_market(market)?;
                let index = self.find_order(account, client_order_id, market)?;
                match total_quantity_lots.saturating_sub(self.orders[index].filled_lots) {
                    0 => {
                        self.orders.remove(index);
                        Ok(ActionEffect::Order(OrderEffect::default()))
                    }
                    remaining_lots if price_ticks == Action::KEEP_PRICE_TICKS => {
                        let ReferenceOrder { terms, filled_lots, .. } = self.orders[index];
                        if remaining_lots >= terms.quantity_lots {
                            let max_quantity_lots = filled_lots + terms.quantity_lots - 1;
                            return Err(ActionError::InvalidQuantity { max_quantity_lots });
                        }
                        self.check_terms(market, terms.price_ticks, remaining_lots, true)?;
                        self.amend_order(index, terms.price_ticks, remaining_lots)
                    }
                    remaining_lots => {
                        self.check_terms(market, price_ticks, remaining_lots, true)?;
                        self.amend_order(index, price_ticks, remaining_lots)
                    }
                }
            }
            Action::Cancel { client_order_id, market } => {
                self.find_market(market)?;
                self.orders.remove(self.find_order(account, client_order_id, market)?);
                Ok(ActionEffect::Cancelled { order_count: 1 })
            }
            Action::CancelUnfilled { client_order_id, market } => {
                self.find_market(market)?;
                let index = self.find_order(account, client_order_id, market)?;
                match self.orders[index].filled_lots {
                    0 => _ = self.orders.remove(index),
                    filled_lots => return Err(ActionError::OrderHasFills { filled_lots }),
                }
                Ok(ActionEffect::Cancelled { order_count: 1 })
            }
            Action::CancelAll { market } => {
                self.find_market(market.unwrap_or_default())?;
                let is_covered = |order: &ReferenceOrder| {
                    order.account == account && market.is_none_or(|id| id == order.terms.market)
                };
                let (cancelled, kept): (Vec<_>, Vec<_>) = (self.orders.iter().cloned())
                    .partition(|order| is_covered(order) && !self.is_newer(order));
                let (order_count, spared_count) = (
                    cancelled.len() as u32,
                    kept.iter().filter(|it| is_covered(it)).count() as u32,
                );
                self.orders = kept;
                Ok(match spared_count {
                    0 => ActionEffect::Cancelled { order_count },
                    _ => ActionEffect::CancelledOlder { order_count, spared_count },
                })
            }
            Action::FenceAccount => {
                self.header.ok_or(ActionError::SessionRequired)?;
                self.apply_action(account, Action::CancelAll { market: None })
            }
            Action::ScheduleSessionCancel { trigger_at } => {
                let key = (account, self.header.ok_or(ActionError::SessionRequired)?.session_id);
                match trigger_at {
                    Some(time) if time <= self.log_time => return Err(ActionError::TimeInPast),
                    Some(time) => self.sessions.triggers.insert(key, time),
                    None => self.sessions.triggers.remove(&key),
                };
                Ok(ActionEffect::CancelScheduled)
            }
            Action::ScheduleCancelAll { trigger_at } => {
                match trigger_at {
                    Some(time) if time <= self.log_time => return Err(ActionError::TimeInPast),
                    Some(time) => self.triggers.insert((account, self.signer_key), time),
                    None => self.triggers.remove(&(account, self.signer_key)),
                };
                if self.is_owner_request {
                    self.triggers.retain(|key, _| key.0 != account || key.1 == self.signer_key);
                }
                Ok(ActionEffect::CancelScheduled)
            }
            Action::Unlock { amount: Amount::ZERO, .. } => Err(ActionError::InvalidAmount),
            Action::Unlock { asset, amount } => {
                self.check_lock(account)?;
                self.check_funds(account, (asset, amount.0))?;
                let receipt_sequence = self.unlock_count;
                self.unlock_count += 1;
                let source = (MarketId::UNLOCK, receipt_sequence);
                self.debits.push(Debit { source, account, asset, atoms: amount.0 });
                Ok(ActionEffect::UnlockIssued { receipt_sequence })
            }
            Action::MoveLocked { recipient, asset, amount } => {
                if recipient == account || !self.has_same_owner(account, recipient) {
                    return Err(ActionError::RecipientNotInFamily { recipient });
                }
                self.check_lock(recipient).or(Err(ActionError::RecipientLockDeadlineTooNear))?;
                self.apply_action(account, Action::Unlock { asset, amount })?;
                Ok(ActionEffect::MoveIssued { receipt_sequence: self.unlock_count - 1 })
            }
            Action::SuspendKey { public_key, .. } if self.is_owner_key(account, public_key) => {
                Err(ActionError::OwnerKeyNotSuspendable)
            }
            Action::SuspendKey { public_key, next_nonce } => {
                self.keys.suspend_key((account, public_key), next_nonce, self.log_time)
            }
            Action::Session(_) => unreachable!("a session header is never the first action"),
        }
    }

    pub fn create_order(
        &mut self,
        account: AccountId,
        terms: NewOrder,
        has_trigger: bool,
        is_replacement: bool,
    ) -> Result<ReferenceOrder, ActionError> {
        let stays_open = has_trigger || !is_immediate(&terms);
        if let Some(SessionHeader { session_id, requires_switch: true, .. }) = self.header
            && stays_open
            && !self.sessions.triggers.contains_key(&(account, session_id))
        {
            return Err(ActionError::SwitchNotArmed);
        }
        if let TimeInForce::GoodTillTime { expires_at } = terms.time_in_force
            && expires_at <= self.log_time
        {
            return Err(ActionError::TimeInPast);
        }
        if !has_trigger {
            self.check_auction(&terms)?;
        }
        let own_orders: Vec<_> =
            self.orders.iter().filter(|order| order.account == account).collect();
        let client_order_id = terms.client_order_id;
        if own_orders.iter().any(|order| order.terms.client_order_id == client_order_id) {
            return Err(ActionError::DuplicateClientOrderId { client_order_id });
        }
        let limit = self.ledger.get_parameters().max_open_orders_per_account;
        if own_orders.len() >= limit as usize && stays_open && !is_replacement {
            return Err(ActionError::TooManyOpenOrders { limit });
        }
        let lock_generation = self.check_lock(account)?;
        self.order_count += 1;
        Ok(ReferenceOrder {
            hold: None,
            pair_id: self.order_count,
            quote_atoms: None,
            is_auction_stop: false,
            account,
            terms,
            filled_lots: 0,
            lock_generation,
            header: self.header,
        })
    }

    fn amend_order(&mut self, index: usize, price_ticks: u64, quantity_lots: u64) -> ActionResult {
        let mut order = self.orders.remove(index);
        if order.hold.is_some() || self.find_sibling(&order).is_some() {
            return Err(ActionError::OrderNotAmendable {
                client_order_id: order.terms.client_order_id,
            });
        }
        let keeps_priority = price_ticks == order.terms.price_ticks
            && (quantity_lots < order.terms.quantity_lots
                || self.mutation == Some(Mutation::AmendKeepsPriority));
        order.terms = NewOrder { price_ticks, quantity_lots, ..order.terms };
        if !keeps_priority {
            self.check_terms(order.terms.market, price_ticks, quantity_lots, false)?;
            self.check_auction(&order.terms)?;
            return self.match_order(ReferenceOrder { is_auction_stop: false, ..order });
        }
        self.check_funds(order.account, self.compute_payment(&order.terms))?;
        self.orders.insert(index, order);
        Ok(ActionEffect::Order(OrderEffect { resting_lots: quantity_lots, ..Default::default() }))
    }

    pub fn match_order(&mut self, mut taker: ReferenceOrder) -> ActionResult {
        self.check_order_funds(&taker)?;
        let (effect, is_open) = self.sweep_book(&mut taker)?;
        Ok(ActionEffect::Order(if is_open { self.keep_remainder(taker, effect) } else { effect }))
    }

    /// `order` is not in `orders`, and may use its sibling's reservation.
    pub fn check_order_funds(&self, order: &ReferenceOrder) -> Result<(), ActionError> {
        let (asset, atoms) = self.compute_payment(&order.terms);
        let max_atoms = order.quote_atoms.filter(|_| order.terms.side == Side::Buy);
        let mut without_sibling = self.clone();
        without_sibling.orders.retain(|other| other.pair_id != order.pair_id);
        without_sibling.check_funds(order.account, (asset, atoms.min(max_atoms.unwrap_or(atoms))))
    }

    /// Also returns whether `taker` has a remainder that crosses no order.
    pub fn sweep_book(
        &mut self,
        taker: &mut ReferenceOrder,
    ) -> Result<(OrderEffect, bool), ActionError> {
        let mut effect = OrderEffect::default();
        let (mut is_cancelled, market) = (false, taker.terms.market);
        let breaker_prices = self
            .find_breaker_prices(market)
            .filter(|_| self.mutation != Some(Mutation::BreakerNeverTrips));
        while let Some(index) = self.find_maker(&taker.terms) {
            if taker.terms.quantity_lots == 0 || is_cancelled {
                break;
            } else if taker.terms.time_in_force == TimeInForce::PostOnly {
                return Err(ActionError::PostOnlyWouldCross);
            } else if !self.is_continuous(market) {
                break;
            } else if !self.has_same_owner(self.orders[index].account, taker.account)
                || (self.mutation == Some(Mutation::FamilyTrades)
                    && self.orders[index].account != taker.account)
            {
                let maker = self.orders[index].terms;
                let (_, lot_atoms) =
                    self.compute_payment(&NewOrder { side: Side::Buy, quantity_lots: 1, ..maker });
                if breaker_prices
                    .is_some_and(|[min, max]| maker.price_ticks < min || maker.price_ticks > max)
                    && taker.quote_atoms.is_none_or(|atoms| atoms >= lot_atoms)
                {
                    self.start_auction(market, Some(maker.price_ticks));
                    break;
                }
                self.fill_order(index, taker, maker.price_ticks, &mut effect);
                continue;
            }
            match taker.terms.self_trade_mode {
                _ if self.orders[index].account != taker.account => match taker.hold {
                    Some(_) => _ = self.orders.remove(index),
                    None => is_cancelled = true,
                },
                SelfTradeMode::CancelMaker => _ = self.orders.remove(index),
                SelfTradeMode::CancelTaker => is_cancelled = true,
                SelfTradeMode::CancelBoth => (_, is_cancelled) = (self.orders.remove(index), true),
            }
        }
        if effect.fill_count > 0 {
            self.cancel_sibling(taker);
        }
        if taker.terms.quantity_lots > 0 && taker.terms.time_in_force == TimeInForce::Fok {
            return Err(ActionError::FokNotFillable);
        }
        Ok((effect, taker.terms.quantity_lots > 0 && !is_cancelled))
    }

    pub fn keep_remainder(
        &mut self,
        taker: ReferenceOrder,
        mut effect: OrderEffect,
    ) -> OrderEffect {
        if !is_immediate(&taker.terms) {
            effect.resting_lots = taker.terms.quantity_lots;
            self.orders.push(taker);
        } else if self.mutation != Some(Mutation::RemainderIsIgnored) {
            self.prices[usize::from(taker.terms.market.0)].record_remainder(&taker.terms);
        }
        effect
    }

    pub fn find_maker(&self, taker: &NewOrder) -> Option<usize> {
        let sign = if taker.side == Side::Buy { 1 } else { -1 };
        let age_sign = if self.mutation == Some(Mutation::NewestFirst) { -1 } else { 1 };
        (self.orders.iter().enumerate().filter(|(_, order)| order.hold.is_none()))
            .map(|(index, order)| (index, order.terms))
            .filter(|(_, maker)| maker.market == taker.market && maker.side != taker.side)
            .filter(|(_, maker)| sign * maker.price_ticks as i64 <= sign * taker.price_ticks as i64)
            .min_by_key(|(index, maker)| {
                (sign * maker.price_ticks as i64, age_sign * *index as i64)
            })
            .map(|(index, _)| index)
    }

    pub fn fill_order(
        &mut self,
        index: usize,
        taker: &mut ReferenceOrder,
        price_ticks: u64,
        effect: &mut OrderEffect,
    ) {
        let maker = self.orders[index].clone();
        let (_, lot_atoms) =
            self.compute_payment(&NewOrder { side: Side::Buy, quantity_lots: 1, ..maker.terms });
        let affordable_lots = taker.quote_atoms.map_or(u64::MAX, |atoms| atoms / lot_atoms);
        let quantity_lots =
            maker.terms.quantity_lots.min(taker.terms.quantity_lots).min(affordable_lots);
        taker.quote_atoms = taker.quote_atoms.map(|atoms| atoms - quantity_lots * lot_atoms);
        if taker.quote_atoms.is_some_and(|atoms| atoms < lot_atoms) {
            taker.terms.quantity_lots = quantity_lots;
        }
        if quantity_lots == 0 {
            if effect.fill_count == 0 {
                self.prices[usize::from(taker.terms.market.0)].record_remainder(&taker.terms);
            }
            return;
        }
        let is_mutated = self.mutation == Some(Mutation::FillAtTakerPrice);
        let price_ticks = if is_mutated { taker.terms.price_ticks } else { price_ticks };
        self.prices[usize::from(taker.terms.market.0)].seed_price(price_ticks, self.log_time);
        let fills = self.fills.entry(taker.terms.market).or_default();
        fills.push(Fill {
            maker_account: maker.account,
            maker_client_order_id: maker.terms.client_order_id,
            taker_account: taker.account,
            taker_client_order_id: taker.terms.client_order_id,
            taker_side: taker.terms.side,
            price_ticks,
            quantity_lots,
        });
        let source = (taker.terms.market, fills.len() as u64);
        for order in [&maker, taker] {
            let (asset, atoms) =
                self.compute_payment(&NewOrder { price_ticks, quantity_lots, ..order.terms });
            self.debits.push(Debit { source, account: order.account, asset, atoms });
        }
        if effect.fill_count == 0 {
            effect.first_fill_sequence = source.1;
        }
        effect.fill_count += 1;
        effect.filled_lots += quantity_lots;
        taker.terms.quantity_lots -= quantity_lots;
        taker.filled_lots += quantity_lots;
        self.orders[index].terms.quantity_lots -= quantity_lots;
        self.orders[index].filled_lots += quantity_lots;
        self.orders.retain(|order| order.terms.quantity_lots > 0);
        self.cancel_sibling(&maker);
        let has_auction_stop = (maker.is_auction_stop || taker.is_auction_stop)
            && !self.is_continuous(taker.terms.market);
        if (taker.hold.is_none() && !has_auction_stop)
            || self.mutation == Some(Mutation::StopsCascade)
        {
            self.record_fill(taker.terms.market, (price_ticks, quantity_lots));
        }
    }

    pub fn find_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
        market: MarketId,
    ) -> Result<usize, ActionError> {
        let is_match = |order: &ReferenceOrder| {
            (order.account, order.terms.client_order_id, order.terms.market)
                == (account, client_order_id, market)
                && !self.is_newer(order)
        };
        self.orders
            .iter()
            .position(is_match)
            .ok_or(ActionError::OrderNotResting { client_order_id })
    }

    pub fn find_market(&self, market: MarketId) -> Result<Market, ActionError> {
        let listing = self.ledger.get_markets().get(usize::from(market.0));
        listing.copied().ok_or(ActionError::UnknownMarket { market })
    }

    pub fn check_terms(
        &self,
        market: MarketId,
        price_ticks: u64,
        lots: u64,
        may_reduce: bool,
    ) -> Result<(), ActionError> {
        let Market { status, max_price_ticks, max_quantity_lots, .. } = self.find_market(market)?;
        if status == MarketStatus::Halted || (status == MarketStatus::CancelOnly && !may_reduce) {
            Err(ActionError::MarketNotOpen { market })
        } else if price_ticks == 0 || price_ticks > max_price_ticks {
            Err(ActionError::InvalidPrice { max_price_ticks })
        } else if lots == 0 || lots > max_quantity_lots {
            Err(ActionError::InvalidQuantity { max_quantity_lots })
        } else {
            Ok(())
        }
    }

    /// Returns the lock generation.
    fn check_lock(&self, account: AccountId) -> Result<u32, ActionError> {
        let lock = self.ledger.get_lock(account).unwrap();
        if self.ledger.get_clock().0 + self.ledger.get_parameters().receipt_ttl_us > lock.deadline.0
        {
            return Err(ActionError::LockDeadlineTooNear);
        }
        Ok(lock.generation)
    }

    fn compute_payment(&self, terms: &NewOrder) -> (AssetId, u64) {
        let (market, lots) = (self.find_market(terms.market).unwrap(), terms.quantity_lots);
        match terms.side {
            Side::Buy => {
                (market.quote_asset, lots * terms.price_ticks * market.quote_atoms_per_tick_lot)
            }
            Side::Sell => (market.base_asset, lots * market.base_atoms_per_lot),
        }
    }

    /// Returns `(reserved, pending)`.
    pub fn compute_claims(&self, account: AccountId, asset: AssetId) -> (u64, u64) {
        let orders = self.orders.iter().filter(|order| order.account == account);
        let (mut pair_atoms, mut reserved) = (BTreeMap::new(), 0);
        for order in orders.filter(|order| self.compute_payment(&order.terms).0 == asset) {
            let atoms = self.compute_payment(&order.terms).1;
            let sibling_atoms = pair_atoms.insert(order.pair_id, atoms);
            let is_shared = self.mutation != Some(Mutation::PairReservesTwice);
            reserved += atoms.saturating_sub(sibling_atoms.filter(|_| is_shared).unwrap_or(0));
        }
        let debits =
            self.debits.iter().filter(|debit| (debit.account, debit.asset) == (account, asset));
        (reserved, debits.map(|debit| debit.atoms).sum())
    }

    fn check_funds(
        &self,
        account: AccountId,
        (asset, atoms): (AssetId, u64),
    ) -> Result<(), ActionError> {
        let (reserved, pending) = self.compute_claims(account, asset);
        let pending = if self.mutation == Some(Mutation::PendingIsSpendable) { 0 } else { pending };
        let spendable =
            Amount(self.ledger.get_locked(account, asset).0.saturating_sub(reserved + pending));
        if atoms > spendable.0 {
            return Err(ActionError::InsufficientFunds {
                asset,
                required: Amount(atoms),
                spendable,
            });
        }
        Ok(())
    }

    /// Best price first.
    pub fn list_levels(&self, market: MarketId, side: Side) -> Vec<PriceLevelView> {
        let mut totals = BTreeMap::new();
        for terms in
            self.orders.iter().filter(|order| order.hold.is_none()).map(|order| order.terms)
        {
            if (terms.market, terms.side) == (market, side) {
                *totals.entry(terms.price_ticks).or_default() += terms.quantity_lots;
            }
        }
        let mut levels: Vec<_> = (totals.into_iter())
            .map(|(price_ticks, quantity_lots)| PriceLevelView { price_ticks, quantity_lots })
            .collect();
        if side == Side::Buy {
            levels.reverse();
        }
        levels
    }
}

fn is_immediate(terms: &NewOrder) -> bool {
    matches!(terms.time_in_force, TimeInForce::Ioc | TimeInForce::Fok)
}
