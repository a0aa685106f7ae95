//! The sessions' dead-man's switches.
//!
//! An order stops matching once log time passes its session's trigger. The switch then fires in
//! constant time, and its orders leave the books within the blocks' budgets.

use std::{collections::BTreeSet, ops::Range};

use bexley_ledger::Ledger;
use bexley_types::{AccountId, ActionError, MAX_ARMED_SESSIONS_PER_ACCOUNT, SessionId, Timestamp};
use imbl::OrdMap;

use super::{SessionKey, to_unbound_key};
use crate::{
    book::{Order, SignerId},
    collections::UndoLog,
};

#[derive(Clone, Copy)]
enum SwitchChange {
    Trigger(SessionKey, Option<Timestamp>),
    Fired(SessionKey, Option<u64>),
}

#[derive(Clone, Default)]
pub struct Switches {
    triggers: OrdMap<SessionKey, Timestamp>,
    /// The entries of `triggers`.
    trigger_queue: BTreeSet<(Timestamp, SessionKey)>,
    /// Of `triggers`.
    unbound_trigger_count: usize,
    /// The sessions whose orders below this sequence await removal.
    fired: OrdMap<SessionKey, u64>,
    undo_log: UndoLog<SwitchChange>,
}

impl Switches {
    pub fn is_armed(&self, key: SessionKey) -> bool {
        self.triggers.contains_key(&key)
    }

    pub fn iter_triggers_of(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = (SessionKey, Timestamp)> {
        let entries = self.triggers.range(
            (account, SessionId(0), SignerId::UNBOUND)
                ..=(account, SessionId(u64::MAX), SignerId::MAX),
        );
        entries.map(|(key, trigger_at)| (*key, *trigger_at))
    }

    /// Yields the account of each switch whose trigger is in `times`.
    pub fn iter_triggered_accounts(
        &self,
        times: Range<Timestamp>,
    ) -> impl Iterator<Item = AccountId> {
        let keys = (times.start, SessionKey::default())..(times.end, SessionKey::default());
        self.trigger_queue.range(keys).map(|(_, (account, ..))| *account)
    }

    pub fn get_first_trigger(&self) -> Option<(Timestamp, SessionKey)> {
        self.trigger_queue.first().copied()
    }

    #[inline]
    pub fn find_due_switch(&self, log_time: Timestamp) -> Option<SessionKey> {
        self.get_first_trigger().filter(|(time, _)| *time < log_time).map(|(_, key)| key)
    }

    #[inline]
    pub fn find_due_switch_of(
        &self,
        account: AccountId,
        log_time: Timestamp,
    ) -> Option<SessionKey> {
        self.find_due_switch(log_time)?;
        self.iter_triggers_of(account).find(|(_, time)| *time < log_time).map(|(key, _)| key)
    }

    pub fn find_fired_switch(&self) -> Option<SessionKey> {
        self.fired.get_min().map(|(key, _)| *key)
    }

    /// Returns whether a switch has closed a resting order, or is due to. An unbound order is behind
    /// the switch of every key's session with its ID, and precedes all of their requests.
    #[inline]
    pub fn has_closed_order(&self, order: &Order, now: Timestamp) -> bool {
        let Some(session) = order.get_session() else { return false };
        let has_due_switch = self.find_due_switch(now).is_some();
        if self.fired.is_empty() && !has_due_switch {
            return false;
        }
        let key = (order.account, session.session_id, order.signer);
        let last_signer = if key.2 == SignerId::UNBOUND { SignerId::MAX } else { key.2 };
        let keys = key..=(key.0, key.1, last_signer);
        (self.fired.range(keys.clone()))
            .any(|(fired_key, end_sequence)| *fired_key != key || session.sequence < *end_sequence)
            || (has_due_switch
                && self.triggers.range(keys).any(|(_, trigger_at)| *trigger_at < now))
    }

    /// Gives a switch from before rules version 5 to the first key that continues its session.
    #[inline]
    pub fn bind_switch(&mut self, key: SessionKey) {
        let unbound_key = to_unbound_key(key);
        if self.unbound_trigger_count > 0
            && key != unbound_key
            && let Some(&trigger_at) = self.triggers.get(&unbound_key)
        {
            self.set_trigger(unbound_key, None);
            self.set_trigger(key, Some(trigger_at));
        }
    }

    /// Makes the switches of the keys that `account` no longer has fire in the next block.
    pub fn expire_revoked_switches(&mut self, ledger: &Ledger, account: AccountId, now: Timestamp) {
        for (key, trigger_at) in self.iter_triggers_of(account).collect::<Vec<_>>() {
            let mut signers = ledger.iter_account_keys(account).map(|it| SignerId::new(&it));
            if key.2 != SignerId::UNBOUND && !signers.any(|signer| signer == key.2) {
                self.set_trigger(key, Some(trigger_at.min(now)));
            }
        }
    }

    pub fn schedule_switch(
        &mut self,
        key: SessionKey,
        trigger_at: Option<Timestamp>,
    ) -> Result<(), ActionError> {
        let limit = MAX_ARMED_SESSIONS_PER_ACCOUNT;
        if trigger_at.is_some()
            && !self.is_armed(key)
            && self.iter_triggers_of(key.0).filter(|(armed, _)| armed.2 == key.2).count()
                >= limit as usize
        {
            return Err(ActionError::TooManyArmedSessions { limit });
        }
        self.set_trigger(key, trigger_at);
        Ok(())
    }

    pub(super) fn fire_switch(&mut self, key: SessionKey, end_sequence: u64) {
        self.set_trigger(key, None);
        self.set_fired(key, Some(end_sequence));
    }

    pub fn set_trigger(&mut self, key: SessionKey, trigger_at: Option<Timestamp>) {
        let previous = super::replace_value(&mut self.triggers, key, trigger_at);
        self.undo_log.record_change(|| SwitchChange::Trigger(key, previous));
        if key.2 == SignerId::UNBOUND {
            self.unbound_trigger_count += usize::from(trigger_at.is_some());
            self.unbound_trigger_count -= usize::from(previous.is_some());
        }
        if let Some(time) = previous {
            self.trigger_queue.remove(&(time, key));
        }
        self.trigger_queue.extend(trigger_at.map(|time| (time, key)));
    }

    pub fn set_fired(&mut self, key: SessionKey, end_sequence: Option<u64>) {
        let previous = super::replace_value(&mut self.fired, key, end_sequence);
        self.undo_log.record_change(|| SwitchChange::Fired(key, previous));
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for change in self.undo_log.finish_recording(reverts) {
            match change {
                SwitchChange::Trigger(key, previous) => self.set_trigger(key, previous),
                SwitchChange::Fired(key, previous) => self.set_fired(key, previous),
            }
        }
    }

    pub fn capture_triggers(&self) -> OrdMap<SessionKey, Timestamp> {
        self.triggers.clone()
    }

    pub fn capture_fired(&self) -> OrdMap<SessionKey, u64> {
        self.fired.clone()
    }
}
