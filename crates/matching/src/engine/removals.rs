//! From rules version 2, bounds the orders that one block's actions take out of the books.
//!
//! See `journal/bounded-removals.md`.

use bexley_types::{AccountId, ActionError, MarketId, RulesVersion, Side};

use super::{MatchingEngine, WorkLimits};
use crate::{
    CloseReason,
    book::{MatchEvent, MatchPolicy, Sweep},
};

/// What the current block's actions swept beyond `WorkLimits::free_sweep_count` each.
#[derive(Clone, Default)]
pub struct SweepBudget(Sweep);

impl SweepBudget {
    /// `max_fill_count` is what settlement has capacity for.
    pub fn get_sweep_limit(
        &self,
        rules_version: RulesVersion,
        limits: &WorkLimits,
        max_fill_count: usize,
    ) -> Sweep {
        if !rules_version.get_config().bounds_block_removals {
            return Sweep::UNLIMITED;
        }
        let compute_limit =
            |max_count: usize, count| limits.free_sweep_count + max_count.saturating_sub(count);
        Sweep {
            fill_count: compute_limit(limits.max_block_sweep.fill_count, self.0.fill_count)
                .min(max_fill_count.max(limits.free_sweep_count)),
            removal_count: compute_limit(
                limits.max_block_sweep.removal_count,
                self.0.removal_count,
            ),
        }
    }

    pub fn record_sweep(&mut self, sweep: Sweep, limits: &WorkLimits) {
        self.0.fill_count += sweep.fill_count.saturating_sub(limits.free_sweep_count);
        self.0.removal_count += sweep.removal_count.saturating_sub(limits.free_sweep_count);
    }
}

impl MatchingEngine {
    /// Closes the account's orders in `market`, or in all, and returns their count. Those beyond the
    /// block's `expiry_budget` leave the books later.
    pub(super) fn close_all_orders(
        &mut self,
        scope @ (account, _): (AccountId, Option<MarketId>),
        reason: CloseReason,
    ) -> usize {
        let (books, config) = (&mut self.books, self.risk.ledger.get_protocol_config());
        let max_free_count = self.risk.work_limits.free_sweep_count;
        let is_small = books.count_account_orders(account) as usize <= max_free_count
            && books.find_closed_account().is_none();
        if is_small || !config.bounds_block_removals {
            return books.close_account_orders(scope, usize::MAX, reason, &mut self.events);
        }
        self.report_mass_close(scope, reason);
        let Self { books, events, expiry_budget, request_expires_at, .. } = self;
        let status = reason.get_status();
        if config.isolates_closed_orders {
            books.retain_closed_statuses(scope, status);
        }
        let closed_count = books.mark_orders_closed(scope, status, *request_expires_at);
        let free_count = if closed_count <= max_free_count { max_free_count } else { 0 };
        let removed_count = books.remove_closed_orders(scope, free_count + *expiry_budget, events);
        *expiry_budget -= removed_count.saturating_sub(free_count);
        closed_count
    }

    /// Ends a block's requests. Nobody waits for these removals, and the block's acks do, so they
    /// are few.
    pub(super) fn remove_deferred_orders(&mut self) {
        let mut budget = self.expiry_budget.min(self.risk.work_limits.max_deferred_removal_count);
        while budget > 0
            && let Some(account) = self.books.find_closed_account()
        {
            let count = self.books.remove_closed_orders((account, None), budget, &mut self.events);
            (budget, self.expiry_budget) = (budget - count, self.expiry_budget - count);
        }
        self.process_events();
    }

    /// Repeats a failing `check` after removing each of the account's closed orders, which still count
    /// as open and reserve funds. Those in `market` go first.
    pub(super) fn check_without_closed_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
        check: impl Fn(&Self) -> Result<(), ActionError>,
    ) -> Result<(), ActionError> {
        self.adopt_halted_orders(account);
        self.process_events();
        let (mut result, mut removed_count) = (check(self), 0);
        if result.is_ok() {
            return result;
        }
        self.adopt_orders_of_halted_markets(account);
        let max_count = self.risk.get_sweep_limit().removal_count;
        while result.is_err()
            && removed_count < max_count
            && [market, None].into_iter().any(|market| {
                self.books.remove_closed_orders((account, market), 1, &mut self.events) > 0
            })
        {
            self.process_events();
            (result, removed_count) = (check(self), removed_count + 1);
        }
        if result.is_err()
            && self.may_store_expired_orders()
            && self.risk.scan_budget.has_account_budget(account)
        {
            let visit_count = self.books.count_account_orders(account) as usize;
            self.events.push(MatchEvent::ScanFailed { account, visit_count });
            let max_count = max_count - removed_count;
            removed_count += self.remove_expired_orders((account, None), max_count).min(max_count);
            self.process_events();
            result = check(self);
        }
        self.risk.record_sweep(Sweep { fill_count: 0, removal_count: removed_count });
        result
    }

    /// Executes a cancel-all, and returns the count of the orders that were open.
    pub(super) fn cancel_open_orders(
        &mut self,
        scope @ (account, _): (AccountId, Option<MarketId>),
    ) -> usize {
        if !self.risk.ledger.get_protocol_config().frees_all_closed_orders {
            return self.close_all_orders(scope, CloseReason::UserCancel);
        }
        self.adopt_halted_orders(account);
        self.adopt_orders_of_halted_markets(account);
        let mut remaining_count = 0;
        if self.may_store_expired_orders() {
            let max_count = self.risk.get_sweep_limit().removal_count;
            let expired_count = self.remove_expired_orders(scope, max_count);
            remaining_count = expired_count.saturating_sub(max_count);
            self.risk.record_sweep(Sweep {
                fill_count: 0,
                removal_count: expired_count - remaining_count,
            });
        }
        self.close_all_orders(scope, CloseReason::UserCancel) - remaining_count
    }

    /// Returns whether an expiry or a switch may have closed orders that only a search can find.
    fn may_store_expired_orders(&self) -> bool {
        let (switches, log_time) = (&self.risk.sessions.switches, self.risk.get_log_time());
        self.risk.ledger.get_protocol_config().frees_all_closed_orders
            && (self.books.get_first_expiry().is_some_and(|(time, _)| time < log_time)
                || switches.find_due_switch(log_time).is_some()
                || switches.find_fired_switch().is_some())
    }

    /// Removes up to `max_count` of the closed orders that no deferred cancel holds, and returns the count
    /// of all.
    fn remove_expired_orders(
        &mut self,
        scope: (AccountId, Option<MarketId>),
        max_count: usize,
    ) -> usize {
        let find_reason = |slot| Some((slot, self.find_close_reason(self.books.get_order(slot))?));
        let orders: Vec<_> = self.books.iter_open_slots(scope).filter_map(find_reason).collect();
        for &(slot, reason) in orders.iter().take(max_count) {
            self.books.close_order(slot, reason, &mut self.events);
        }
        orders.len()
    }

    /// From rules version 5, removes the first order of `side` if it is closed. Returns whether it did.
    pub(super) fn remove_closed_best_order(&mut self, market: MarketId, side: Side) -> bool {
        self.risk.ledger.get_protocol_config().skips_all_closed_orders
            && self.books.remove_closed_best_order((market, side), &self.risk, &mut self.events)
    }

    /// Returns the best price for an action, which fails if it may not remove the closed orders in front.
    pub(super) fn search_best_price(
        &mut self,
        market: MarketId,
        side: Side,
    ) -> Result<Option<u64>, ActionError> {
        let (max_count, mut removal_count) = (self.risk.get_sweep_limit().removal_count, 0);
        while removal_count < max_count && self.remove_closed_best_order(market, side) {
            removal_count += 1;
        }
        self.risk.record_sweep(Sweep { fill_count: 0, removal_count });
        (removal_count < max_count)
            .then(|| self.risk.find_best_price(&self.books, market, side))
            .ok_or(ActionError::ScanLimitExceeded)
    }
}
