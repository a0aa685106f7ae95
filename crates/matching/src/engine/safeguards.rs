//! Copies scheduled cancels and key suspensions to the ledger, and back after a forced closure. See
//! `journal/safeguards-on-the-ledger.md`.
//!
//! A change only marks its entry, and the end of a block issues a receipt with the current value. So
//! a cancel never fails for lack of settlement capacity, and an outage adds no receipt for a renewal.

use bexley_types::{AccountId, Safeguard, Timestamp};

use super::{
    MatchingEngine,
    risk::PreTradeRisk,
    sessions::{SafeguardKey, SuspendedKey},
};

/// A few milliseconds of work. It is a consensus rule.
const MAX_SAFEGUARD_RECEIPTS_PER_BLOCK: usize = 16_384;

impl PreTradeRisk {
    fn mark_safeguard(&mut self, key: SafeguardKey) {
        if self.ledger.get_protocol_config().records_safeguards {
            self.sessions.unreported.insert(key);
        }
    }

    /// Executes a `ScheduleCancelAll`.
    pub(super) fn schedule_cancel(&mut self, account: AccountId, trigger_at: Option<Timestamp>) {
        if self.timers.get_account(account).cancel_all_trigger_at != trigger_at
            || self.ledger.get_recorded_trigger(account) != trigger_at
        {
            self.mark_safeguard(SafeguardKey::Schedule(account));
        }
        self.timers.set_trigger(account, trigger_at);
    }

    fn is_suspension_unrecorded(&self, key @ (account, public_key): SuspendedKey) -> bool {
        self.sessions.suspensions.is_suspended(key)
            && self.ledger.find_trading_key(account, &public_key).is_some()
            && !self.ledger.has_recorded_suspension(key)
    }

    pub(super) fn mark_suspension(&mut self, key: SuspendedKey) {
        if self.is_suspension_unrecorded(key) {
            self.mark_safeguard(SafeguardKey::Suspension(key));
        }
    }

    /// Follows a transaction of `account`, which may have added a suspended key, or outdated the nonce
    /// of an unresolved receipt.
    pub(super) fn mark_account_suspensions(&mut self, account: AccountId) {
        for (key, _) in Vec::from_iter(self.sessions.suspensions.iter_keys_of(account)) {
            self.mark_suspension(key);
        }
    }

    /// Follows the activation of `records_safeguards`.
    pub(super) fn mark_all_safeguards(&mut self) {
        let times = self.get_log_time()..Timestamp::MAX;
        for account in Vec::from_iter(self.timers.iter_triggered_accounts(times)) {
            self.mark_safeguard(SafeguardKey::Schedule(account));
        }
        for (key, _) in self.sessions.suspensions.get_suspended_keys() {
            self.mark_suspension(key);
        }
    }

    /// Precedes a generation's first admission. Any later addition of a key ends its suspension.
    pub(super) fn restore_suspensions(&mut self) {
        for key in self.ledger.iter_recorded_suspensions() {
            self.sessions.suspensions.set_suspension(key, self.ledger.get_next_nonce(key.0));
        }
    }

    /// Starts a generation's first block. An account gets the earlier of its recorded trigger, unless
    /// that has passed, and the end of its `SetCancelAfterClosure` timeout.
    pub(super) fn restore_scheduled_cancels(&mut self) {
        let Self { ledger, timers, template, .. } = self;
        let recorded = ledger.iter_recorded_triggers().filter(|it| it.1 >= template.log_time);
        let requested = (ledger.iter_closure_cancels())
            .map(|(account, timeout_us)| (account, template.log_time.add_us(timeout_us)));
        for (account, trigger_at) in recorded.chain(requested) {
            if timers.get_account(account).cancel_all_trigger_at.is_none_or(|it| trigger_at < it) {
                timers.set_trigger(account, Some(trigger_at));
            }
        }
    }

    fn create_safeguard(&self, key: SafeguardKey) -> Option<(AccountId, Safeguard)> {
        match key {
            SafeguardKey::Schedule(account) => {
                let trigger_at = self.timers.get_account(account).cancel_all_trigger_at;
                let trigger_at_us = trigger_at.map_or(0, |time| time.0);
                Some((account, Safeguard::Schedule { trigger_at_us }))
            }
            SafeguardKey::Suspension(key @ (account, public_key)) => {
                let next_nonce = self.ledger.get_next_nonce(account)?;
                let safeguard = Safeguard::Suspension { public_key: public_key.0, next_nonce };
                self.is_suspension_unrecorded(key).then_some((account, safeguard))
            }
        }
    }
}

impl MatchingEngine {
    /// Returns the entry whose receipt is next, unless it must wait for settlement. Renewals have no
    /// limit, so a schedule waits whenever an order would.
    pub(super) fn find_due_safeguard(&self) -> Option<SafeguardKey> {
        let key = *self.risk.sessions.unreported.get_min()?;
        match key {
            SafeguardKey::Suspension(_) => self.post_trade.batcher.compute_fill_capacity() > 0,
            SafeguardKey::Schedule(_) => Some(self.risk.get_log_time()) <= self.get_backlog_time(),
        }
        .then_some(key)
    }

    pub(super) fn issue_safeguard_receipts(&mut self) {
        for _ in 0..MAX_SAFEGUARD_RECEIPTS_PER_BLOCK {
            let Some(key) = self.find_due_safeguard() else { break };
            let Self { risk, post_trade, .. } = self;
            risk.sessions.unreported.remove(&key);
            if let Some((account, safeguard)) = risk.create_safeguard(key) {
                let context = (&risk.template, risk.ledger.get_rules_version());
                post_trade.batcher.append_safeguard(context, account, safeguard);
            }
        }
    }
}
