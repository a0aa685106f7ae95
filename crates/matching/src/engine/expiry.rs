//! Removes orders that are due to close: by their own expiry, their account's lock or scheduled
//! cancel, their session's switch, or a market halt.
//!
//! Removal is spread over blocks. A due order never matches in the meantime, because the books
//! consult `find_close_reason` and a halted market admits no order.

use bexley_types::{AccountId, LedgerTime, MarketId, Timestamp};

use super::{MatchingEngine, risk::PreTradeRisk, sessions::SessionKey};
use crate::CloseReason;

enum DueWork {
    Account(AccountId),
    Order(crate::book::OrderSlot),
    Market(MarketId),
    HaltCancel(MarketId),
    DueSwitch(SessionKey),
    FiredSwitch(SessionKey),
}

impl MatchingEngine {
    /// Returns the earliest log time at which an empty block would close the open batch, close or
    /// fire an order, or advance an auction. It may be in the past.
    pub fn get_next_due_time(&self) -> Option<Timestamp> {
        let expiry = self.books.get_first_expiry().map(|(time, _)| time.add_us(1));
        let trigger = self.risk.timers.get_first_trigger().map(|(time, _)| time.add_us(1));
        let switch =
            self.risk.sessions.switches.get_first_trigger().map(|(time, _)| time.add_us(1));
        let backlog = (self.has_deferred_work()
            || self.has_due_triggers()
            || self.find_due_safeguard().is_some())
        .then(|| self.risk.get_log_time());
        [self.get_batch_close_time(), expiry, trigger, switch, backlog, self.get_auction_due_time()]
            .into_iter()
            .flatten()
            .min()
    }

    /// `false` implies that every resting order can match.
    pub(super) fn has_deferred_work(&self) -> bool {
        self.has_due_work() || self.books.find_closed_account().is_some()
    }

    pub(super) fn has_due_work(&self) -> bool {
        self.find_due_work().is_some()
    }

    fn find_due_work(&self) -> Option<DueWork> {
        let (timers, log_time) = (&self.risk.timers, self.risk.get_log_time());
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
            && self.risk.is_lock_too_near(deadline)
        {
            return Some(DueWork::Account(account));
        }
        let switches = &self.risk.sessions.switches;
        let has_order = |market: &MarketId| self.books.has_orders(*market);
        (self.halted_markets.iter().copied().find(has_order).map(DueWork::Market))
            .or_else(|| self.risk.halt_cancels.keys().next().copied().map(DueWork::HaltCancel))
            .or_else(|| switches.find_due_switch(log_time).map(DueWork::DueSwitch))
            .or_else(|| switches.find_fired_switch().map(DueWork::FiredSwitch))
    }

    pub(super) fn close_due_orders(&mut self) {
        while self.expiry_budget > 0
            && let Some(work) = self.find_due_work()
        {
            let budget = self.expiry_budget;
            self.expiry_budget -= match work {
                DueWork::Account(account) => self.close_due_account(account, budget).max(1),
                DueWork::Market(market) => self.close_market_orders(market, budget),
                DueWork::HaltCancel(market) => {
                    self.advance_halt_cancel(market);
                    1
                }
                DueWork::DueSwitch(key) => {
                    // Among a block's requests, a switch is due only if the budget is used up.
                    let sequencer = self.sequencer.as_mut().expect("no request is in progress");
                    let PreTradeRisk { sessions, template, .. } = &mut self.risk;
                    sequencer.sessions.fire_switch(&mut sessions.switches, key, template.log_time);
                    let used_budget = self.remove_session_orders(key, budget);
                    if self.post_trade.feed.is_some() && used_budget == budget {
                        self.report_closed_orders(self.iter_switched_slots(key).collect());
                    }
                    used_budget
                }
                DueWork::FiredSwitch(key) => self.remove_session_orders(key, budget),
                DueWork::Order(slot) => {
                    self.books.close_order(slot, CloseReason::Expired, &mut self.events);
                    1
                }
            };
        }
        self.process_events();
    }

    /// Closes up to `max_count` orders if one of the account's timers is due, and clears the due
    /// timers once no order remains. Returns the number of closed orders.
    fn close_due_account(&mut self, account: AccountId, max_count: usize) -> usize {
        let Some(reason) = self.risk.find_account_close_reason(account) else { return 0 };
        let count =
            self.books.close_account_orders((account, None), max_count, reason, &mut self.events);
        if self.books.count_account_orders(account) == 0 {
            self.clear_due_timers(account);
        }
        count
    }

    /// Precedes the account's request, which could otherwise revive its due orders.
    pub(super) fn close_all_due_orders(&mut self, account: AccountId) {
        if let Some(reason) = self.risk.find_account_close_reason(account) {
            self.close_all_orders((account, None), reason);
            self.clear_due_timers(account);
            self.process_events();
        }
    }

    /// The account has no open order. It keeps its lock timer while a closed one awaits removal.
    fn clear_due_timers(&mut self, account: AccountId) {
        let risk = &mut self.risk;
        risk.remove_due_schedules(account);
        if self.books.count_account_orders(account) == 0 {
            risk.timers.set_lock(account, None);
        }
    }

    pub(super) fn close_market_orders(&mut self, market: MarketId, max_count: usize) -> usize {
        let slots: Vec<_> = self.books.iter_market_slots(market).take(max_count).collect();
        self.books.close_orders(&slots, CloseReason::Halted, &mut self.events);
        slots.len()
    }

    /// Follows the end of a period of automatic locks, and gives its members' timers their deadline.
    /// It visits every account, but only a matcher outage of about a day ends a period.
    pub(super) fn expire_automatic_locks(&mut self) {
        let PreTradeRisk { ledger, timers, .. } = &mut self.risk;
        for account in (0..ledger.get_account_count()).map(AccountId) {
            if let Some((LedgerTime::MAX, generation)) = timers.get_account(account).lock {
                let lock = ledger.get_trading_lock(account).expect("the account exists");
                timers.set_lock(account, Some((lock.deadline, generation)));
            }
        }
    }

    /// Follows an owner's transaction, the only other event that moves a timer's deadline. A renewal
    /// revives no order: neither one from before a refund, nor one that was already due to close
    /// under `previous_receipt_deadline`.
    pub(super) fn refresh_lock(
        &mut self,
        account: AccountId,
        previous_receipt_deadline: LedgerTime,
    ) {
        let risk = &self.risk;
        let Some((deadline, generation)) = risk.timers.get_account(account).lock else {
            return;
        };
        let Some(lock) = risk.ledger.get_trading_lock(account) else { return };
        if lock.generation != generation || deadline < previous_receipt_deadline {
            self.close_all_orders((account, None), CloseReason::LockExpired);
        }
        self.risk.timers.set_lock(account, Some((lock.deadline, lock.generation)));
    }
}
