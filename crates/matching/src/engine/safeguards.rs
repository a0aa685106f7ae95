//! Copies scheduled cancels and key suspensions to the ledger, and back after a forced closure. See
//! `journal/safeguards-on-the-ledger.md`.
//!
//! A change only marks its entry, and the end of a block issues a receipt with the current value. So
//! a cancel never fails for lack of settlement capacity, and an outage adds no receipt for a renewal.

use bexley_ledger::ScheduleKey;
use bexley_types::{AccountId, Ed25519PublicKey, Safeguard};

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

    /// Follows a change of the entry `key` of `Sessions::schedules`.
    pub(super) fn mark_schedule(&mut self, key: ScheduleKey) {
        let is_removal = !self.sessions.schedules.contains_key(&key);
        self.sessions.unreported.remove(&SafeguardKey::Schedule { is_removal: !is_removal, key });
        self.mark_safeguard(SafeguardKey::Schedule { is_removal, key });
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
    pub(super) fn mark_all_suspensions(&mut self) {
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

    fn create_safeguard(&self, key: SafeguardKey) -> Option<(AccountId, Safeguard)> {
        match key {
            SafeguardKey::Schedule { key: key @ (account, signer), .. } => {
                let trigger_at_us = self.sessions.schedules.get(&key).map_or(0, |time| time.0);
                let safeguard = match signer {
                    Some(Ed25519PublicKey(public_key)) => {
                        Safeguard::KeySchedule { public_key, trigger_at_us }
                    }
                    None => Safeguard::Schedule { trigger_at_us },
                };
                Some((account, safeguard))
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
            SafeguardKey::Schedule { .. } => {
                Some(self.risk.get_log_time()) <= self.get_backlog_time()
            }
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
