//! The first stage: decides whether an action may reach a book, and which resting orders may match.
//!
//! The next action's checks depend on this one's events, so this stage shares the books' thread.

mod checks;
pub mod funds;
pub mod order_limits;
pub mod phases;
mod scan_budget;

use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, BatchHeader, LedgerTime, Market, MarketId, NewOrder, PriceRange, ProtocolConfig,
    Timestamp, prefetch_value,
};
pub use checks::check_market_limits;
use funds::{BalanceKey, Funds, compute_payment, get_paid_asset};
use order_limits::{ReferencePrices, UnfilledSides};
use phases::Phases;
use scan_budget::ScanBudget;

use super::{
    WorkLimits, halts::HaltCancels, removals::SweepBudget, sessions::Sessions, timers::Timers,
};
use crate::{
    CloseReason,
    book::{HeldOrders, MatchEvent, MatchPolicy, Order, OrderSlot, OrderSlots, Sweep},
};

#[derive(Clone)]
pub struct PreTradeRisk {
    pub ledger: Ledger,
    /// The header fields that the current log block and the ledger determine.
    pub template: BatchHeader,
    pub funds: Funds,
    pub timers: Timers,
    pub sessions: Sessions,
    pub reference_prices: ReferencePrices,
    pub unfilled_sides: UnfilledSides,
    pub halt_cancels: HaltCancels,
    pub phases: Phases,
    pub work_limits: WorkLimits,
    /// How many fills settlement has capacity for, at the start of the executing action. It is the
    /// only input that this stage takes from post-trade processing.
    pub fill_capacity: usize,
    /// Empty between blocks.
    pub scan_budget: ScanBudget,
    /// Empty between blocks.
    pub sweep_budget: SweepBudget,
}

impl PreTradeRisk {
    pub fn new(ledger: Ledger, template: BatchHeader) -> Self {
        Self {
            ledger,
            template,
            funds: Funds::default(),
            timers: Timers::default(),
            sessions: Sessions::default(),
            reference_prices: ReferencePrices::default(),
            unfilled_sides: UnfilledSides::new(),
            halt_cancels: HaltCancels::default(),
            phases: Phases::default(),
            work_limits: WorkLimits::default(),
            fill_capacity: 0,
            scan_budget: ScanBudget::default(),
            sweep_budget: SweepBudget::default(),
        }
    }

    pub fn get_log_time(&self) -> Timestamp {
        self.template.log_time
    }

    pub fn get_market(&self, market: MarketId) -> &Market {
        &self.ledger.get_markets()[usize::from(market.0)]
    }

    /// Accepts any market.
    #[inline(always)]
    pub fn prefetch_market(&self, market: MarketId) {
        prefetch_value(self.ledger.get_markets().as_ptr().wrapping_add(market.0.into()));
    }

    /// `terms` name a listed market.
    #[inline(always)]
    pub fn prefetch_claim(&self, account: AccountId, terms: &NewOrder) {
        let asset = get_paid_asset(self.get_market(terms.market), terms.side);
        self.funds.prefetch_claim((account, asset));
    }

    /// An account may trade only while a receipt's deadline is at most its `lock_deadline`.
    pub fn is_lock_too_near(&self, lock_deadline: LedgerTime) -> bool {
        lock_deadline < self.template.deadline
    }

    /// Returns why all of the account's resting orders are due to close.
    pub fn find_account_close_reason(&self, account: AccountId) -> Option<CloseReason> {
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
            return Some(CloseReason::LockExpired);
        }
        (timers.cancel_all_trigger_at.is_some_and(|trigger_at| trigger_at < self.get_log_time()))
            .then_some(CloseReason::ScheduledCancel)
    }

    /// Returns the balance from which `quantity_lots` of an admitted order are paid, and the atoms.
    #[inline]
    pub fn compute_reservation(&self, order: &Order, quantity_lots: u64) -> (BalanceKey, u64) {
        let (market, side) = (self.get_market(order.terms.market), order.terms.side);
        let payment = compute_payment(market, side, order.terms.price_ticks, quantity_lots);
        let atoms = payment.expect("admission checked the order's amounts").0;
        ((order.account, get_paid_asset(market, side)), atoms)
    }

    /// Returns the smaller reservation of a one-cancels-other pair, which the pair does not need.
    pub fn compute_shared_reservation(&self, order: &Order, sibling: &Order) -> (BalanceKey, u64) {
        let [own, other] =
            [order, sibling].map(|it| self.compute_reservation(it, it.remaining_lots));
        own.min(other)
    }

    /// Returns what the order in `slot` reserves. A pair's shared part counts for its lower slot.
    #[inline]
    pub fn compute_own_reservation(
        &self,
        (slots, held): (&OrderSlots, &HeldOrders),
        slot: OrderSlot,
    ) -> (BalanceKey, u64) {
        let order = slots.get_order(slot);
        let (key, atoms) = self.compute_reservation(order, order.remaining_lots);
        let sibling = order.has_sibling.then(|| held.find_sibling(slot)).flatten();
        let shared_atoms = (sibling.filter(|sibling| *sibling < slot))
            .map_or(0, |it| self.compute_shared_reservation(order, slots.get_order(it)).1);
        (key, atoms - shared_atoms)
    }

    #[inline]
    fn reserve_funds(&mut self, order: &Order) {
        self.funds.add_claim(self.compute_reservation(order, order.remaining_lots));
    }

    #[inline]
    fn release_funds(&mut self, order: &Order, quantity_lots: u64) {
        self.funds.release_claim(self.compute_reservation(order, quantity_lots));
    }

    #[inline]
    pub fn apply_event(&mut self, event: &MatchEvent) {
        match event {
            MatchEvent::Filled { order, fill, .. } => {
                // The maker's debit equals the reservation of the filled lots, which it replaces.
                let (market, side) = (self.get_market(order.terms.market), fill.taker_side);
                let debit = funds::compute_debit(market, fill, fill.taker_account, side);
                self.funds.add_claim(debit.expect("admission checked both orders"));
                self.seed_reference_price(order.terms.market, fill.price_ticks);
            }
            MatchEvent::Rested { order, .. } | MatchEvent::Held { order, .. } => {
                self.reserve_funds(order)
            }
            MatchEvent::PairingChanged {
                order,
                sibling_id,
                sibling_price_ticks,
                sibling_lots,
                ..
            } => {
                let sibling = order.to_amended(*sibling_price_ticks, *sibling_lots);
                let shared = self.compute_shared_reservation(order, &sibling);
                match sibling_id {
                    Some(_) => self.funds.release_claim(shared),
                    None => self.funds.add_claim(shared),
                }
            }
            MatchEvent::Finished { order, reason: CloseReason::IocRemainder, .. } => {
                self.record_unfilled_order(&order.terms);
            }
            MatchEvent::Reduced { order, released_lots, .. }
            | MatchEvent::Released { order, lots: released_lots } => {
                self.release_funds(order, *released_lots);
            }
            MatchEvent::Detached { order, .. } | MatchEvent::Closed { order, .. } => {
                self.release_funds(order, order.remaining_lots);
            }
            &MatchEvent::ScanFailed { account, visit_count } => {
                self.scan_budget.record_failed_scan(account, visit_count);
            }
            &MatchEvent::Unlocked { account, asset, atoms, .. } => {
                self.funds.add_claim(((account, asset), atoms));
            }
            MatchEvent::Rejected { .. }
            | MatchEvent::TakerFilled { .. }
            | MatchEvent::Finished { .. }
            | MatchEvent::RemovalDeferred { .. } => {}
        }
    }
}

impl MatchPolicy for PreTradeRisk {
    fn get_protocol_config(&self) -> &'static ProtocolConfig {
        self.ledger.get_protocol_config()
    }

    fn is_auction_stop(&self, order: &Order) -> bool {
        (self.phases.find_auction(order.terms.market))
            .is_some_and(|auction| auction.stop_priority == Some(order.priority))
    }

    fn find_close_reason(&self, order: &Order) -> Option<CloseReason> {
        if self.halt_cancels.get(&order.terms.market).is_some_and(|it| it.contains_order(order)) {
            return Some(CloseReason::Halted);
        }
        if order.get_expiry().is_some_and(|expires_at| expires_at < self.get_log_time()) {
            return Some(CloseReason::Expired);
        }
        self.find_account_close_reason(order.account).or_else(|| {
            (self.sessions.switches.has_closed_order(order, self.get_log_time()))
                .then_some(CloseReason::ScheduledCancel)
        })
    }

    #[inline]
    fn is_same_family(&self, maker: AccountId, taker: AccountId) -> bool {
        self.ledger.get_families().is_same_family(maker, taker)
    }

    fn get_scan_limit(&self, account: AccountId) -> usize {
        let limit = self.scan_budget.get_scan_limit(self.ledger.get_rules_version(), account);
        let Sweep { fill_count, removal_count } = self.get_sweep_limit();
        limit.min(fill_count).min(removal_count)
    }

    fn get_sweep_limit(&self) -> Sweep {
        self.sweep_budget.get_sweep_limit(
            self.ledger.get_rules_version(),
            &self.work_limits,
            self.fill_capacity,
        )
    }

    #[inline]
    fn find_fill_prices(&self, market: MarketId) -> Option<PriceRange> {
        if self.phases.is_empty() && !self.ledger.has_auction_rules() {
            return Some(PriceRange::ALL);
        }
        self.compute_phase(market).get_fill_prices()
    }

    fn trip_breaker(&mut self, market: MarketId, price_ticks: u64) {
        self.start_auction(market, Some(price_ticks));
    }

    fn record_sweep(&mut self, sweep: Sweep) {
        self.sweep_budget.record_sweep(sweep, &self.work_limits);
    }
}
