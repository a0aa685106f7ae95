//! The scheduled cancels and key suspensions that the matchers have reported in receipts. A forced
//! closure restores them. See `journal/safeguards-on-the-ledger.md`.
//!
//! The matchers may be compromised. So an account has at most one shared schedule, and one schedule
//! and one suspension for each of its keys. Only its owner's transactions end a suspension.

use bexley_types::{AccountId, Ed25519PublicKey, Safeguard, Timestamp};

use crate::{Ledger, tracked_map::TrackedMap};

/// An account, and the key that signed its schedule. `None` is the schedule that any key can replace.
pub type ScheduleKey = (AccountId, Option<Ed25519PublicKey>);

#[derive(Clone, Default)]
pub(crate) struct Safeguards {
    /// A trigger stays after it has fired.
    pub cancel_triggers: TrackedMap<ScheduleKey, Timestamp>,
    pub suspended_keys: TrackedMap<(AccountId, Ed25519PublicKey), ()>,
}

impl Safeguards {
    pub fn is_empty(&self) -> bool {
        self.cancel_triggers.get_entries().is_empty()
            && self.suspended_keys.get_entries().is_empty()
    }

    /// Follows the addition or the revocation of `public_key`.
    pub fn end_suspension(&mut self, account: AccountId, public_key: Ed25519PublicKey) {
        if self.suspended_keys.get(&(account, public_key)).is_some() {
            self.suspended_keys.set((account, public_key), None);
        }
    }

    /// Follows the revocation of `public_key`.
    pub fn remove_schedule(&mut self, account: AccountId, public_key: Ed25519PublicKey) {
        if self.cancel_triggers.get(&(account, Some(public_key))).is_some() {
            self.cancel_triggers.set((account, Some(public_key)), None);
        }
    }

    pub fn flush_writes(&mut self, bytes: &mut Vec<u8>) {
        self.cancel_triggers.flush_writes(bytes);
        self.suspended_keys.flush_writes(bytes);
    }
}

impl Ledger {
    /// It ignores an unknown account or key, and a suspension that precedes a transaction with a nonce,
    /// which may have added the key again. The matchers repeat a suspension that still holds.
    pub(crate) fn record_safeguard(&mut self, account: AccountId, safeguard: Safeguard) {
        let Some(account_nonce) = self.get_next_nonce(account) else { return };
        match safeguard {
            Safeguard::Schedule { trigger_at_us } => {
                self.record_trigger((account, None), trigger_at_us);
            }
            Safeguard::KeySchedule { public_key, trigger_at_us } => {
                let public_key = Ed25519PublicKey(public_key);
                if self.iter_account_keys(account).any(|key| key == public_key) {
                    self.record_trigger((account, Some(public_key)), trigger_at_us);
                }
            }
            Safeguard::Suspension { public_key, next_nonce } => {
                let public_key = Ed25519PublicKey(public_key);
                if next_nonce == account_nonce
                    && self.find_trading_key(account, &public_key).is_some()
                {
                    self.globals.safeguards.suspended_keys.set((account, public_key), Some(()));
                }
            }
        }
    }

    fn record_trigger(&mut self, key: ScheduleKey, trigger_at_us: u64) {
        let trigger_at = (trigger_at_us > 0).then_some(Timestamp(trigger_at_us));
        self.globals.safeguards.cancel_triggers.set(key, trigger_at);
    }

    /// Returns `None` if the account does not exist. It includes speculative blocks.
    pub fn get_next_nonce(&self, account: AccountId) -> Option<u64> {
        Some(self.accounts.get_row(account)?.get_next_nonce())
    }

    pub fn get_recorded_trigger(&self, key: ScheduleKey) -> Option<Timestamp> {
        self.globals.safeguards.cancel_triggers.get(&key).copied()
    }

    pub fn iter_recorded_triggers(&self) -> impl Iterator<Item = (ScheduleKey, Timestamp)> {
        let entries = self.globals.safeguards.cancel_triggers.get_entries();
        entries.iter().map(|(key, trigger_at)| (*key, *trigger_at))
    }

    pub fn has_recorded_suspension(&self, key: (AccountId, Ed25519PublicKey)) -> bool {
        self.globals.safeguards.suspended_keys.get(&key).is_some()
    }

    pub fn iter_recorded_suspensions(&self) -> impl Iterator<Item = (AccountId, Ed25519PublicKey)> {
        self.globals.safeguards.suspended_keys.get_entries().keys().copied()
    }
}
