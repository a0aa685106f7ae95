//! Reports an order as closed in the block from which it can no longer match, although the block's
//! budget defers its removal. No replicated state depends on it.
//!
//! After each block, the feed has reported exactly the resting orders that `find_close_reason`
//! selects, so a restored engine can rebuild that set. Each way to close orders in bulk therefore
//! reports them here. Only an engine that records events does this work, once per order.

use std::{collections::BTreeSet, ops::Range};

use bexley_types::{
    AccountId, LedgerTime, MarketId, MarketStatus, SettlementBlock, Timestamp, Transaction,
};

use super::{MatchingEngine, post_trade::Feed};
use crate::{
    CloseReason,
    book::{Order, OrderSlot},
};

impl MatchingEngine {
    /// Recording is off by default, and after a restore, because only gateways read events.
    pub fn set_event_recording(&mut self, is_enabled: bool) {
        self.post_trade.closed_orders.set_synchronous(is_enabled);
        self.post_trade.feed = is_enabled.then(|| self.create_feed());
    }

    fn create_feed(&self) -> Feed {
        let mut feed = Feed::default();
        for (_, order) in self.books.slots.iter_orders() {
            if self.find_close_reason(order).is_some() {
                feed.insert_closed_order(order);
            } else if !order.is_held {
                feed.update_checksum(order, 0);
            }
        }
        feed
    }

    /// Returns why a resting order can no longer match.
    pub(super) fn find_close_reason(&self, order: &Order) -> Option<CloseReason> {
        let is_halted = self.risk.get_market(order.terms.market).status == MarketStatus::Halted;
        (self.books.find_close_reason(order, &self.risk))
            .or(is_halted.then_some(CloseReason::Halted))
    }

    /// Precedes `mark_orders_closed`, because a closure does not store `reason`.
    pub(super) fn report_mass_close(
        &mut self,
        scope: (AccountId, Option<MarketId>),
        reason: CloseReason,
    ) {
        if self.post_trade.feed.is_some() {
            let slots = self.books.iter_open_slots(scope);
            self.events.extend(slots.map(|slot| self.books.create_deferral(slot, reason)));
        }
    }

    /// Follows the block's first `close_due_orders`, and reports the remaining orders whose timers
    /// are in `elapsed`.
    pub(super) fn report_elapsed_timers(&mut self, elapsed: Range<Timestamp>) {
        if self.post_trade.feed.is_some() && self.has_deferred_work() {
            let accounts = self.risk.timers.iter_triggered_accounts(elapsed.clone());
            let accounts = accounts
                .chain(self.risk.sessions.switches.iter_triggered_accounts(elapsed.clone()));
            let slots = accounts.flat_map(|account| self.books.iter_account_slots(account, None));
            let slots = slots.chain(self.books.iter_expiring_slots(elapsed));
            self.report_closed_orders(slots.collect());
        }
    }

    /// Follows the `close_due_orders` after `settlement`, and reports the remaining orders that its
    /// transactions or its clock closed.
    pub(super) fn report_settlement_closes(
        &mut self,
        settlement: &SettlementBlock,
        previous_receipt_deadline: LedgerTime,
    ) {
        if self.post_trade.feed.is_none() || !self.has_deferred_work() {
            return;
        }
        let deadlines = previous_receipt_deadline..self.risk.template.deadline;
        let mut accounts: BTreeSet<_> = self.risk.timers.iter_locked_accounts(deadlines).collect();
        let mut markets = BTreeSet::new();
        for executed in settlement.block.get_transactions() {
            accounts.extend(executed.transaction.get_owner_operation().map(|(account, _)| account));
            if let Transaction::Governance { .. } = executed.transaction {
                markets.extend(self.halted_markets.iter().chain(self.risk.halt_cancels.keys()));
            }
        }
        accounts.retain(|account| self.risk.find_account_close_reason(*account).is_some());
        let slots = (accounts.into_iter())
            .flat_map(|account| self.books.iter_account_slots(account, None))
            .chain(markets.into_iter().flat_map(|market| self.books.iter_market_slots(market)));
        self.report_closed_orders(slots.collect());
    }

    /// Skips the orders in `slots` that are open or already reported.
    pub(super) fn report_closed_orders(&mut self, slots: Vec<OrderSlot>) {
        for slot in slots {
            if let Some(reason) = self.find_close_reason(self.books.get_order(slot)) {
                self.events.push(self.books.create_deferral(slot, reason));
                self.process_events();
            }
        }
    }
}
