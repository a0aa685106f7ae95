//! From rules version 2, bounds the orders that one block's actions take out of the books.
//!
//! The constants are consensus rules. See `journal/bounded-removals.md`.

use bexley_types::{AccountId, ActionError, MarketId, RulesVersion};

use super::MatchingEngine;
use crate::{
    CloseReason,
    book::{MatchPolicy, Sweep},
};

/// Any action may fill this many orders and remove as many, whatever the block's other actions did.
const FREE_REMOVAL_COUNT: usize = 64;
/// What a block's actions may sweep in addition. The removals cost about as much as a full block.
/// Fills are what a trader asks and pays for, so only a sweep that takes about half a second ends.
const MAX_BLOCK_SWEEP: Sweep = Sweep { fill_count: 262_144, removal_count: 32_768 };
const MAX_DEFERRED_REMOVALS_PER_BLOCK: usize = 512;

/// What the current block's actions swept beyond `FREE_REMOVAL_COUNT` each.
#[derive(Clone, Default)]
pub struct SweepBudget(Sweep);

impl SweepBudget {
    /// `max_fill_count` is what settlement has capacity for.
    pub fn get_sweep_limit(&self, rules_version: RulesVersion, max_fill_count: usize) -> Sweep {
        if !rules_version.get_config().bounds_block_removals {
            return Sweep::UNLIMITED;
        }
        let compute_limit =
            |max_count: usize, count| FREE_REMOVAL_COUNT + max_count.saturating_sub(count);
        Sweep {
            fill_count: compute_limit(MAX_BLOCK_SWEEP.fill_count, self.0.fill_count)
                .min(max_fill_count.max(FREE_REMOVAL_COUNT)),
            removal_count: compute_limit(MAX_BLOCK_SWEEP.removal_count, self.0.removal_count),
        }
    }

    pub fn record_sweep(&mut self, sweep: Sweep) {
        self.0.fill_count += sweep.fill_count.saturating_sub(FREE_REMOVAL_COUNT);
        self.0.removal_count += sweep.removal_count.saturating_sub(FREE_REMOVAL_COUNT);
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
        let is_small = books.count_account_orders(account) as usize <= FREE_REMOVAL_COUNT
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
        let free_count = if closed_count <= FREE_REMOVAL_COUNT { FREE_REMOVAL_COUNT } else { 0 };
        let removed_count = books.remove_closed_orders(scope, free_count + *expiry_budget, events);
        *expiry_budget -= removed_count.saturating_sub(free_count);
        closed_count
    }

    /// Ends a block's requests. Nobody waits for these removals, and the block's acks do, so they
    /// are few.
    pub(super) fn remove_deferred_orders(&mut self) {
        let mut budget = self.expiry_budget.min(MAX_DEFERRED_REMOVALS_PER_BLOCK);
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
        while result.is_err()
            && removed_count < self.risk.get_sweep_limit().removal_count
            && [market, None].into_iter().any(|market| {
                self.books.remove_closed_orders((account, market), 1, &mut self.events) > 0
            })
        {
            self.process_events();
            (result, removed_count) = (check(self), removed_count + 1);
        }
        self.risk.record_sweep(Sweep { fill_count: 0, removal_count: removed_count });
        result
    }
}
