//! Each key's `ScheduleCancelAll`. See `journal/a-schedule-for-each-key.md`.
//!
//! With `binds_schedules_to_keys`, an account's `cancel_all_trigger_at` is the minimum of its entries
//! in `Sessions::schedules`. Without it, that map is empty.

use bexley_ledger::{KeyRole, ScheduleKey};
use bexley_types::{AccountId, Ed25519PublicKey, Timestamp};

use super::{
    risk::{PreTradeRisk, order_limits::RequestKey},
    sessions::replace_value,
};

/// Identifies the entry of a `SetCancelAfterClosure` timeout. It has small order, so it is no
/// trading key, and only the owner key replaces that entry.
const CLOSURE_TIMEOUT_KEY: Ed25519PublicKey = Ed25519PublicKey([0; 32]);

impl PreTradeRisk {
    fn has_key_schedules(&self) -> bool {
        self.ledger.get_protocol_config().binds_schedules_to_keys
    }

    fn iter_schedules(&self, account: AccountId) -> impl Iterator<Item = (ScheduleKey, Timestamp)> {
        let keys = (account, None)..=(account, Some(Ed25519PublicKey([u8::MAX; 32])));
        self.sessions.schedules.range(keys).map(|(key, trigger_at)| (*key, *trigger_at))
    }

    /// Returns the account's first trigger that is not due, or else a due one that awaits its removal.
    pub(super) fn find_next_trigger(&self, account: AccountId) -> Option<Timestamp> {
        let triggers = self.iter_schedules(account).map(|(_, trigger_at)| trigger_at);
        (triggers.filter(|trigger_at| *trigger_at >= self.get_log_time()).min())
            .or(self.timers.get_account(account).cancel_all_trigger_at)
    }

    /// Updates the account's timer, but marks no safeguard. Returns the entry's previous trigger.
    fn store_schedule(
        &mut self,
        key @ (account, _): ScheduleKey,
        trigger_at: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let previous = replace_value(&mut self.sessions.schedules, key, trigger_at);
        let first_trigger_at = self.iter_schedules(account).map(|(_, time)| time).min();
        self.timers.set_trigger(account, first_trigger_at);
        previous
    }

    fn set_schedule(&mut self, key: ScheduleKey, trigger_at: Option<Timestamp>) {
        if self.store_schedule(key, trigger_at) != trigger_at
            || self.ledger.get_recorded_trigger(key) != trigger_at
        {
            self.mark_schedule(key);
        }
    }

    /// Executes a `ScheduleCancelAll`. It replaces the signer's entry and the shared one, and with the
    /// owner key every entry.
    pub(super) fn schedule_cancel(
        &mut self,
        account: AccountId,
        signer: RequestKey<'_>,
        trigger_at: Option<Timestamp>,
    ) {
        if !self.has_key_schedules() {
            return self.timers.set_trigger(account, trigger_at);
        }
        let signer_key = (account, Some(*signer.public_key));
        let replaced_keys = (self.iter_schedules(account).map(|(key, _)| key))
            .filter(|key| *key != signer_key && (key.1.is_none() || signer.role == KeyRole::Owner));
        for key in Vec::from_iter(replaced_keys) {
            self.set_schedule(key, None);
        }
        self.set_schedule(signer_key, trigger_at);
    }

    /// Follows the closing of the account's orders.
    pub(super) fn remove_due_schedules(&mut self, account: AccountId) {
        let log_time = self.get_log_time();
        if self.timers.get_account(account).cancel_all_trigger_at.is_some_and(|it| it < log_time) {
            self.timers.set_trigger(account, None);
            for (key, _) in
                Vec::from_iter(self.iter_schedules(account).filter(|it| it.1 < log_time))
            {
                self.store_schedule(key, None);
            }
        }
    }

    /// Follows a transaction that may have changed the keys of `account`. A due schedule still fires.
    /// The others get a receipt if the ledger's entry differs, as after a revocation and an addition
    /// in one block.
    pub(super) fn remove_revoked_schedules(&mut self, account: AccountId) {
        let log_time = self.get_log_time();
        for (key, trigger_at) in Vec::from_iter(self.iter_schedules(account)) {
            if let (_, Some(public_key)) = key
                && public_key != CLOSURE_TIMEOUT_KEY
                && trigger_at >= log_time
            {
                let is_listed = self.ledger.iter_account_keys(account).any(|it| it == public_key);
                self.set_schedule(key, is_listed.then_some(trigger_at));
            }
        }
    }

    /// Follows the activation of `binds_schedules_to_keys`. The earlier schedules have no signer.
    pub(super) fn share_unbound_schedules(&mut self) {
        for (trigger_at, account) in Vec::from_iter(self.timers.iter_triggers()) {
            self.set_schedule((account, None), Some(trigger_at));
        }
    }

    /// Starts a generation's first block. Each recorded trigger that has not passed returns to its key.
    /// A `SetCancelAfterClosure` timeout substitutes for any key's lost schedule, so it has its own entry.
    pub(super) fn restore_scheduled_cancels(&mut self) {
        let log_time = self.get_log_time();
        let recorded = self.ledger.iter_recorded_triggers().filter(|it| it.1 >= log_time);
        let requested = (self.ledger.iter_closure_cancels()).map(|(account, timeout_us)| {
            ((account, Some(CLOSURE_TIMEOUT_KEY)), log_time.add_us(timeout_us))
        });
        for (key, trigger_at) in Vec::from_iter(recorded.chain(requested)) {
            if !self.has_key_schedules() {
                self.timers.set_trigger(key.0, Some(trigger_at));
            } else {
                self.store_schedule(key, Some(trigger_at));
            }
        }
    }
}
