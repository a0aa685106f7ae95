//! What sessions do to resting orders: a late cancel spares some, and a switch closes some.

use bexley_types::{
    AccountId, ActionEffect, ActionError, MarketId, OwnerOperation, SettlementBlock,
    client_protocol::{OrderPlacementView, SessionOrderView, SessionSwitchView, SessionsView},
};

use super::{
    MatchingEngine,
    sessions::{SessionKey, Sessions},
};
use crate::{
    CloseReason,
    book::{MatchEvent, MatchPolicy, OrderSlot, Placement, Sweep},
};

/// Visiting this many orders costs as much of a block's `expiry_budget` as removing one.
const VISITS_PER_EXPIRY: usize = 16;

impl MatchingEngine {
    /// Returns whether a later request of the executing request's session placed the order.
    pub(super) fn is_newer_order(&self, slot: OrderSlot) -> bool {
        let order = self.books.get_order(slot);
        self.request_session.is_some_and(|session| session.is_before(order))
    }

    /// Executes a late cancel-all that must spare an order.
    /// After `None`, the caller cancels all: none is newer, or before rules version 5, the block's budgets
    /// do not suffice.
    pub(super) fn cancel_older_orders(
        &mut self,
        (account, market): (AccountId, Option<MarketId>),
    ) -> Result<Option<ActionEffect>, ActionError> {
        let Some(session) = self.request_session.filter(|it| it.is_late && !it.is_resuming) else {
            return Ok(None);
        };
        let key = (account, session.key.2);
        let (budget, rules_version) =
            (&self.risk.scan_budget, self.risk.ledger.get_rules_version());
        let is_exact = rules_version.get_config().spares_all_newer_orders;
        let scan_limit = match is_exact && budget.has_cancel_budget(key) {
            true => self.books.count_account_orders(account) as usize,
            false => budget.get_scan_limit(rules_version, account),
        };
        let slots = self.books.iter_account_slots(account, market).take(scan_limit + 1);
        let (newer_slots, slots): (Vec<_>, Vec<_>) = slots.partition(|it| self.is_newer_order(*it));
        let visit_count = newer_slots.len() + slots.len();
        self.events.push(MatchEvent::ScanFailed { account, visit_count });
        self.risk.scan_budget.record_cancel_scan(key, visit_count);
        if is_exact && visit_count > scan_limit {
            return Err(ActionError::ScanLimitExceeded);
        }
        if visit_count > scan_limit
            || newer_slots.is_empty()
            || (!is_exact && slots.len() > self.risk.get_sweep_limit().removal_count)
        {
            return Ok(None);
        }
        self.risk.record_sweep(Sweep { fill_count: 0, removal_count: slots.len() });
        let mut order_count = 0;
        for slot in slots {
            let due_reason = self.find_close_reason(self.books.get_order(slot));
            order_count += u32::from(due_reason.is_none());
            let reason = due_reason.unwrap_or(CloseReason::UserCancel);
            self.books.close_order(slot, reason, &mut self.events);
        }
        let is_open =
            |slot: &&OrderSlot| self.find_close_reason(self.books.get_order(**slot)).is_none();
        let spared_count = newer_slots.iter().filter(is_open).count() as u32;
        Ok(Some(match spared_count > 0 && rules_version.get_config().has_resuming_cancels {
            true => ActionEffect::CancelledOlder { order_count, spared_count },
            false => ActionEffect::Cancelled { order_count },
        }))
    }

    /// Removes up to `budget` orders that the session's switch has closed, and returns the used
    /// budget. The search may visit each order of the account, so a block may exceed it by one search.
    pub(super) fn remove_session_orders(&mut self, key: SessionKey, budget: usize) -> usize {
        let visit_count = self.books.count_account_orders(key.0) as usize;
        let mut slots: Vec<_> = self.iter_switched_slots(key).take(budget + 1).collect();
        let is_finished = slots.len() <= budget;
        slots.truncate(budget);
        for (index, slot) in slots.iter().enumerate() {
            self.books.prefetch_removals(&slots, index);
            let reason = self.find_close_reason(self.books.get_order(*slot));
            self.books.close_order(*slot, reason.expect("the switch closed it"), &mut self.events);
        }
        if is_finished {
            self.risk.sessions.switches.set_fired(key, None);
        }
        budget.min(1 + slots.len() + visit_count / VISITS_PER_EXPIRY)
    }

    /// Yields the resting orders that the session's switch has closed.
    pub(super) fn iter_switched_slots(
        &self,
        (account, session_id, _): SessionKey,
    ) -> impl Iterator<Item = OrderSlot> {
        let (switches, log_time) = (&self.risk.sessions.switches, self.risk.get_log_time());
        self.books.iter_account_slots(account, None).filter(move |slot| {
            let order = self.books.get_order(*slot);
            order.session.session_id == session_id && switches.has_closed_order(order, log_time)
        })
    }

    /// Ends the suspensions of the keys that `settlement` has added again or revoked, and the
    /// switches of the revoked ones.
    pub(super) fn update_key_suspensions(&mut self, settlement: &SettlementBlock) {
        let log_time = self.risk.get_log_time();
        if !self.risk.ledger.get_protocol_config().has_sessions {
            return;
        }
        for executed in settlement.block.get_transactions() {
            let transaction = &executed.transaction;
            let Some((account, operation)) = transaction.get_owner_operation() else { continue };
            if let OwnerOperation::AddTradingKey(key) = operation
                && executed.outcome.is_ok()
            {
                let nonce = transaction.get_sender_sequence().expect("a key change has a nonce");
                self.risk.sessions.suspensions.record_addition(
                    (account, key.public_key),
                    nonce,
                    log_time,
                );
            }
            for account in self.risk.ledger.list_rekeyed_accounts(account, operation) {
                let (ledger, Sessions { switches, suspensions, .. }) =
                    (&self.risk.ledger, &mut self.risk.sessions);
                suspensions.remove_revoked_keys(ledger, account);
                switches.expire_revoked_switches(ledger, account, log_time);
                self.risk.remove_revoked_schedules(account);
            }
            self.risk.mark_account_suspensions(account);
        }
    }

    /// Returns `None` if the account does not exist.
    pub fn get_sessions(&self, account: AccountId) -> Option<SessionsView> {
        let sessions = &self.risk.sessions;
        let (mut orders, mut placements) = (Vec::new(), Vec::new());
        self.books.visit_account_orders(account, |_, order| {
            if self.find_close_reason(order).is_none() {
                let client_order_id = order.terms.client_order_id;
                let session = order.get_session();
                orders.extend(session.map(|session| SessionOrderView { client_order_id, session }));
                placements.extend(order.get_placement().map(|Placement { log_height, index }| {
                    OrderPlacementView { client_order_id, log_height, index }
                }));
            }
        });
        let switches = (sessions.switches.iter_triggers_of(account))
            .filter(|(_, trigger_at)| *trigger_at >= self.risk.get_log_time())
            .map(|((_, session_id, _), trigger_at)| SessionSwitchView { session_id, trigger_at });
        let suspended_keys = sessions.suspensions.iter_keys_of(account).map(|((_, key), _)| key);
        (account.0 < self.risk.ledger.get_account_count()).then(|| SessionsView {
            orders,
            placements,
            switches: switches.collect(),
            suspended_keys: suspended_keys.collect(),
        })
    }
}
