//! Turns changes to the books into reservations, receipts, order records and events.

use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, BatchHeader, Fill, FillId, LedgerTime, Market, MarketId, Side, Timestamp,
    client_protocol::{OrderStatus, OrderView, PriceLevelView},
};

use super::{
    batcher::Batcher,
    funds::{Funds, compute_fill_debits, compute_payment, get_paid_asset},
    halts::HaltClosures,
    order_limits::ReferencePrices,
    removals::SweepBudget,
    scan_budget::ScanBudget,
    timers::Timers,
    usage::PayloadUsage,
};
use crate::{
    book::{BookListener, Order, Sweep},
    collections::RetentionLog,
};

/// One change to the books, for market data feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookEvent {
    /// `quantity_lots` is the level's new total; 0 removes the level.
    LevelChanged {
        market: MarketId,
        side: Side,
        price_ticks: u64,
        quantity_lots: u64,
    },
    OrderChanged {
        account: AccountId,
        order: OrderView,
    },
    Filled {
        fill_id: FillId,
        fill: Fill,
    },
}

#[derive(Clone)]
pub struct Clearing {
    pub ledger: Ledger,
    pub funds: Funds,
    pub timers: Timers,
    pub reference_prices: ReferencePrices,
    pub halt_closures: HaltClosures,
    pub batcher: Batcher,
    /// The last `OrderView` of closed and rejected orders, by account and client order ID.
    pub closed_orders: RetentionLog,
    /// The header fields that the current log block and the ledger determine.
    pub template: BatchHeader,
    /// The `expires_at` of the executing request; 0 between requests.
    pub request_expires_at: Timestamp,
    /// `None` while recording is off.
    pub events: Option<Vec<BookEvent>>,
    pub block_fill_count: u64,
    /// Empty between blocks.
    pub scan_budget: ScanBudget,
    /// Empty between blocks.
    pub sweep_budget: SweepBudget,
    /// Empty between payloads.
    pub usage: PayloadUsage,
}

impl Clearing {
    pub fn get_log_time(&self) -> Timestamp {
        self.template.log_time
    }

    /// An account may trade only while a receipt's deadline is at most its `lock_deadline`.
    pub fn is_lock_too_near(&self, lock_deadline: LedgerTime) -> bool {
        lock_deadline < self.template.deadline
    }

    /// Returns the status with which all of the account's resting orders are due to close.
    pub fn find_account_closing_status(&self, account: AccountId) -> Option<OrderStatus> {
        // Usually no account is due, and the two earliest timers are in the cache.
        if !self
            .timers
            .get_first_lock_deadline()
            .is_some_and(|(time, _)| self.is_lock_too_near(time))
            && self.timers.get_first_trigger().is_none_or(|(time, _)| time >= self.get_log_time())
        {
            return None;
        }
        let timers = self.timers.get_account(account);
        if timers.lock.is_some_and(|(deadline, _)| self.is_lock_too_near(deadline)) {
            return Some(OrderStatus::Expired);
        }
        (timers.cancel_all_trigger_at.is_some_and(|trigger_at| trigger_at < self.get_log_time()))
            .then_some(OrderStatus::Cancelled)
    }

    pub fn get_market(&self, market: MarketId) -> &Market {
        &self.ledger.get_markets()[usize::from(market.0)]
    }

    /// Returns the atoms that `resting_lots` of an admitted order reserve.
    pub fn compute_reservation(&self, order: &Order, resting_lots: u64) -> u64 {
        let market = self.get_market(order.terms.market);
        let payment =
            compute_payment(market, order.terms.side, order.terms.price_ticks, resting_lots);
        payment.expect("admission checked the order's amounts").0
    }

    /// Returns the retained order that `closed` must not replace. A lookup by client order ID is
    /// how a client recovers a lost ack, so a repeat that did nothing must not hide the original.
    fn find_hidden_order(&self, order: &Order, closed: &OrderView) -> Option<OrderView> {
        let is_rejected = closed.status == OrderStatus::Rejected;
        let is_unfilled_taker = !order.can_rest() && closed.filled_lots == 0;
        if !(is_rejected || is_unfilled_taker)
            || !self.ledger.get_protocol_config().keeps_original_closed_order
        {
            return None;
        }
        let key = (order.account, order.terms.client_order_id.0);
        let earlier: OrderView = self.closed_orders.find_value(key, self.get_log_time())?;
        (earlier.filled_lots > 0 || (is_rejected && earlier.status != OrderStatus::Rejected))
            .then_some(earlier)
    }

    fn record_event(&mut self, event: BookEvent) {
        if let Some(events) = &mut self.events {
            events.push(event);
        }
    }
}

impl BookListener for Clearing {
    fn find_closing_status(&self, order: &Order) -> Option<OrderStatus> {
        if self.halt_closures.get(&order.terms.market).is_some_and(|it| it.contains_order(order)) {
            return Some(OrderStatus::Cancelled);
        }
        if order.get_expiry().is_some_and(|expires_at| expires_at < self.get_log_time()) {
            return Some(OrderStatus::Expired);
        }
        self.find_account_closing_status(order.account)
    }

    fn get_scan_limit(&self, account: AccountId) -> usize {
        let limit = self.scan_budget.get_scan_limit(self.ledger.get_rules_version(), account);
        let Sweep { fill_count, removal_count } = self.get_sweep_limit();
        limit.min(fill_count).min(removal_count)
    }

    fn get_sweep_limit(&self) -> Sweep {
        let max_fill_count = self.batcher.compute_fill_capacity(&self.ledger);
        self.sweep_budget.get_sweep_limit(self.ledger.get_rules_version(), max_fill_count)
    }

    fn record_sweep(&mut self, sweep: Sweep) {
        self.sweep_budget.record_sweep(sweep);
    }

    fn record_failed_scan(&mut self, account: AccountId, visit_count: usize) {
        self.scan_budget.record_failed_scan(account, visit_count);
        self.usage.record_failed_scan(account, visit_count);
    }

    fn record_fill(&mut self, market: MarketId, fill: Fill) {
        let listing = *self.get_market(market);
        // The maker's debit equals the reservation of the filled lots, which it replaces.
        let [taker_debit, _] =
            compute_fill_debits(&listing, &fill).expect("admission checked both orders");
        self.funds.add_pending(taker_debit);
        let fee_rates = self.ledger.get_fee_tiers().select_fill_rates(listing.fee_rates, &fill);
        let rules_version = self.ledger.get_rules_version();
        let fill_sequence =
            self.batcher.append_fill((&self.template, rules_version), market, fee_rates, fill);
        self.seed_reference_price(market, fill.price_ticks);
        self.block_fill_count += 1;
        self.usage.record_fill(&self.ledger, &listing, fee_rates, &fill);
        let fill_id =
            FillId { book_generation: self.template.book_generation, market, fill_sequence };
        self.record_event(BookEvent::Filled { fill_id, fill });
    }

    fn record_resting_change(&mut self, order: &Order, previous_lots: u64, level: PriceLevelView) {
        let (market, side) = (order.terms.market, order.terms.side);
        if previous_lots != order.remaining_lots {
            let released = self.compute_reservation(order, previous_lots);
            let reserved = self.compute_reservation(order, order.remaining_lots);
            let key = (order.account, get_paid_asset(self.get_market(market), side));
            self.funds.update_claim(key, |claimed| (claimed - released).saturating_add(reserved));
        }
        let PriceLevelView { price_ticks, quantity_lots } = level;
        self.record_event(BookEvent::LevelChanged { market, side, price_ticks, quantity_lots });
    }

    fn record_status(&mut self, order: &Order, status: OrderStatus) {
        let view = order.to_view(status);
        if status != OrderStatus::Resting {
            // The record outlives the results of the requests that placed and closed the order.
            let expires_at = order.request_expires_at.max(self.request_expires_at);
            let retention_us = self.ledger.get_parameters().result_retention_us;
            let retain_until = expires_at.max(self.get_log_time()).add_us(retention_us);
            let key = (order.account, order.terms.client_order_id.0);
            let hidden = self.find_hidden_order(order, &view);
            self.closed_orders.insert_value(key, retain_until, &hidden.unwrap_or(view));
            if hidden.is_some() && status == OrderStatus::Rejected {
                return;
            }
        }
        self.record_event(BookEvent::OrderChanged { account: order.account, order: view });
    }
}
