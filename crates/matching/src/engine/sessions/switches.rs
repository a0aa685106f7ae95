//! The sessions' dead-man's switches.
//!
//! An order stops matching once log time passes its session's trigger. The switch then fires in
//! constant time, and its orders leave the books within the blocks' budgets.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bexley_types::{
    AccountId, ActionError, MAX_ARMED_SESSIONS_PER_ACCOUNT, OrderSession, SessionId, Timestamp,
};

use super::SessionKey;
use crate::collections::UndoLog;

#[derive(Clone, Copy)]
enum SwitchChange {
    Trigger(SessionKey, Option<Timestamp>),
    Fired(SessionKey, Option<u64>),
}

#[derive(Clone, Default)]
pub struct Switches {
    triggers: BTreeMap<SessionKey, Timestamp>,
    /// The entries of `triggers`.
    trigger_queue: BTreeSet<(Timestamp, SessionKey)>,
    /// The sessions whose orders below this sequence await removal.
    fired: BTreeMap<SessionKey, u64>,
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
        let entries = self.triggers.range((account, SessionId(0))..=(account, SessionId(u64::MAX)));
        entries.map(|(key, trigger_at)| (*key, *trigger_at))
    }

    /// Yields the account of each switch whose trigger is in `times`.
    pub fn iter_triggered_accounts(
        &self,
        times: Range<Timestamp>,
    ) -> impl Iterator<Item = AccountId> {
        let keys = (times.start, SessionKey::default())..(times.end, SessionKey::default());
        self.trigger_queue.range(keys).map(|(_, (account, _))| *account)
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
        self.fired.keys().next().copied()
    }

    /// Returns whether a switch has closed a resting order of `account`, or is due to.
    #[inline]
    pub fn has_closed_order(
        &self,
        account: AccountId,
        order: OrderSession,
        now: Timestamp,
    ) -> bool {
        let key = (account, order.session_id);
        self.fired.get(&key).is_some_and(|end_sequence| order.sequence < *end_sequence)
            || (self.find_due_switch(now).is_some()
                && self.triggers.get(&key).is_some_and(|trigger_at| *trigger_at < now))
    }

    pub fn schedule_switch(
        &mut self,
        key: SessionKey,
        trigger_at: Option<Timestamp>,
    ) -> Result<(), ActionError> {
        let limit = MAX_ARMED_SESSIONS_PER_ACCOUNT;
        if trigger_at.is_some()
            && !self.is_armed(key)
            && self.iter_triggers_of(key.0).count() >= limit as usize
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

    pub fn capture_triggers(&self) -> BTreeMap<SessionKey, Timestamp> {
        self.triggers.clone()
    }

    pub fn capture_fired(&self) -> BTreeMap<SessionKey, u64> {
        self.fired.clone()
    }
}
