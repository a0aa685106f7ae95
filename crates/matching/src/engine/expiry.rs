//! Removes orders that are due to close: by their own expiry, their account's lock or scheduled
//! cancel, or a market halt.
//!
//! Removal is spread over blocks. A due order never matches in the meantime, because the books
//! consult `find_closing_status` and a halted market admits no order.

use bexley_types::{AccountId, LedgerTime, MarketId, Timestamp, client_protocol::OrderStatus};

use super::MatchingEngine;

/// One to two milliseconds of work. It is a consensus rule: every node must use the same value.
pub const MAX_EXPIRIES_PER_BLOCK: usize = 2_048;

enum DueWork {
    Account(AccountId),
    Order(crate::book::OrderSlot),
    Market(MarketId),
    HaltClosure(MarketId),
}

impl MatchingEngine {
    /// Returns the earliest log time at which an empty block would close the open batch or an
    /// order. It may be in the past.
    pub fn get_next_due_time(&self) -> Option<Timestamp> {
        let expiry = self.books.get_first_expiry().map(|(time, _)| time.add_us(1));
        let trigger = self.clearing.timers.get_first_trigger().map(|(time, _)| time.add_us(1));
        let has_backlog =
            self.find_due_work().is_some() || self.books.find_closed_account().is_some();
        let backlog = has_backlog.then(|| self.clearing.get_log_time());
        [self.get_batch_close_time(), expiry, trigger, backlog].into_iter().flatten().min()
    }

    fn find_due_work(&self) -> Option<DueWork> {
        let (timers, log_time) = (&self.clearing.timers, self.clearing.get_log_time());
        if let Some((trigger_at, account)) = timers.get_first_trigger()
            && trigger_at < log_time
        {
            return Some(DueWork::Account(account));
        }
        if let Some((expires_at, slot)) = self.books.get_first_expiry()
            && expires_at < log_time
        {
            return Some(DueWork::Order(slot));
        }
        if let Some((deadline, account)) = timers.get_first_lock_deadline()
            && self.clearing.is_lock_too_near(deadline)
        {
            return Some(DueWork::Account(account));
        }
        let has_order = |market: &MarketId| self.books.find_market_slot(*market).is_some();
        (self.halted_markets.iter().copied().find(has_order).map(DueWork::Market)).or_else(|| {
            self.clearing.halt_closures.keys().next().copied().map(DueWork::HaltClosure)
        })
    }

    pub(super) fn close_due_orders(&mut self) {
        while self.expiry_budget > 0
            && let Some(work) = self.find_due_work()
        {
            let budget = self.expiry_budget;
            self.expiry_budget -= match work {
                DueWork::Account(account) => self.close_due_account(account, budget).max(1),
                DueWork::Market(market) => self.close_market_orders(market, budget),
                DueWork::HaltClosure(market) => {
                    self.advance_halt_closure(market);
                    1
                }
                DueWork::Order(slot) => {
                    self.books.close_order(slot, OrderStatus::Expired, &mut self.clearing);
                    1
                }
            };
        }
    }

    /// Closes up to `max_count` orders if one of the account's timers is due, and clears the due
    /// timers once no order remains. Returns the number of closed orders.
    fn close_due_account(&mut self, account: AccountId, max_count: usize) -> usize {
        let clearing = &mut self.clearing;
        let Some(status) = clearing.find_account_closing_status(account) else { return 0 };
        let count = self.books.close_account_orders((account, None), max_count, status, clearing);
        if self.books.count_account_orders(account) == 0 {
            self.clear_due_timers(account);
        }
        count
    }

    /// Precedes the account's request, which could otherwise revive its due orders.
    pub(super) fn close_all_due_orders(&mut self, account: AccountId) {
        if let Some(status) = self.clearing.find_account_closing_status(account) {
            self.close_all_orders((account, None), status);
            self.clear_due_timers(account);
        }
    }

    /// The account has no open order. It keeps its lock timer while a closed one awaits removal.
    fn clear_due_timers(&mut self, account: AccountId) {
        let clearing = &mut self.clearing;
        let trigger_at = clearing.timers.get_account(account).cancel_all_trigger_at;
        let future_trigger_at = trigger_at.filter(|time| *time >= clearing.get_log_time());
        clearing.timers.set_trigger(account, future_trigger_at);
        if self.books.count_account_orders(account) == 0 {
            clearing.timers.set_lock(account, None);
        }
    }

    pub(super) fn close_market_orders(&mut self, market: MarketId, max_count: usize) -> usize {
        let mut count = 0;
        while count < max_count
            && let Some(slot) = self.books.find_market_slot(market)
        {
            self.books.close_order(slot, OrderStatus::Cancelled, &mut self.clearing);
            count += 1;
        }
        count
    }

    /// Follows an owner's transaction, the only event that moves a `lock_deadline`. A renewal
    /// revives no order: neither one from before a refund, nor one that was already due to close
    /// under `previous_receipt_deadline`.
    pub(super) fn refresh_lock(
        &mut self,
        account: AccountId,
        previous_receipt_deadline: LedgerTime,
    ) {
        let clearing = &self.clearing;
        let Some((deadline, generation)) = clearing.timers.get_account(account).lock else {
            return;
        };
        let Some(lock) = clearing.ledger.get_lock(account) else { return };
        if lock.generation != generation || deadline < previous_receipt_deadline {
            self.close_all_orders((account, None), OrderStatus::Expired);
        }
        self.clearing.timers.set_lock(account, Some((lock.deadline, lock.generation)));
    }
}
