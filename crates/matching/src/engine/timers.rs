//! The two deadlines that close all of an account's orders: its lock and its scheduled cancel.
//!
//! An account with a resting order has a `lock` that equals the ledger's, unless both are too
//! near to trade. The entry outlives the orders, so that placing an order rarely writes here.

use std::{collections::BTreeSet, ops::Range};

use bexley_types::{AccountId, LedgerTime, OverlayVector, Timestamp, prefetch_address};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::collections::UndoLog;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountTimers {
    /// `lock_deadline` and `lock_generation`.
    pub lock: Option<(LedgerTime, u32)>,
    pub cancel_all_trigger_at: Option<Timestamp>,
}

/// An `AccountTimers` in 24 bytes, from 40.
#[derive(Clone, Copy, Default)]
struct PackedTimers {
    lock_deadline: LedgerTime,
    trigger_at: Timestamp,
    lock_generation: u32,
    has_lock: bool,
    has_trigger: bool,
}

impl From<AccountTimers> for PackedTimers {
    fn from(AccountTimers { lock, cancel_all_trigger_at }: AccountTimers) -> Self {
        let (lock_deadline, lock_generation) = lock.unwrap_or_default();
        Self {
            lock_deadline,
            trigger_at: cancel_all_trigger_at.unwrap_or_default(),
            lock_generation,
            has_lock: lock.is_some(),
            has_trigger: cancel_all_trigger_at.is_some(),
        }
    }
}

impl From<PackedTimers> for AccountTimers {
    fn from(packed: PackedTimers) -> Self {
        Self {
            lock: packed.has_lock.then_some((packed.lock_deadline, packed.lock_generation)),
            cancel_all_trigger_at: packed.has_trigger.then_some(packed.trigger_at),
        }
    }
}

/// The accounts of a group share one entry of `Timers::lock_deadlines`.
const GROUP_LENGTH: usize = 256;

type LockEntry = (LedgerTime, AccountId);

#[derive(Clone, Default)]
pub struct Timers {
    accounts: OverlayVector<PackedTimers, 16_256>,
    /// The lowest entry of each group, so that an account's first order rarely writes to the tree.
    group_minimums: Vec<Option<LockEntry>>,
    /// The entries of `group_minimums`.
    lock_deadlines: BTreeSet<LockEntry>,
    /// The first of them, which each action and each fill reads.
    first_lock_deadline: Option<LockEntry>,
    triggers: BTreeSet<(Timestamp, AccountId)>,
    undo_log: UndoLog<(AccountId, AccountTimers)>,
}

impl Timers {
    pub fn grow_to(&mut self, account_count: usize) {
        (self.accounts.len()..account_count).for_each(|_| self.accounts.push(Default::default()));
        self.group_minimums.resize(self.accounts.len().div_ceil(GROUP_LENGTH), None);
    }

    pub fn get_account(&self, account: AccountId) -> AccountTimers {
        self.accounts.get(account.0 as usize).copied().unwrap_or_default().into()
    }

    fn update_account(&mut self, account: AccountId, update: impl FnOnce(&mut AccountTimers)) {
        let mut timers = self.get_account(account);
        self.undo_log.record_change(|| (account, timers));
        update(&mut timers);
        self.accounts[account.0 as usize] = timers.into();
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for (account, previous) in self.undo_log.finish_recording(reverts) {
            self.set_lock(account, previous.lock);
            self.set_trigger(account, previous.cancel_all_trigger_at);
        }
    }

    pub fn prefetch_account(&self, account: AccountId) {
        self.accounts.prefetch_element(account.0 as usize);
        prefetch_address(
            self.group_minimums.as_ptr().wrapping_add(account.0 as usize / GROUP_LENGTH),
        );
    }

    pub fn get_first_lock_deadline(&self) -> Option<(LedgerTime, AccountId)> {
        self.first_lock_deadline
    }

    pub fn get_first_trigger(&self) -> Option<(Timestamp, AccountId)> {
        self.triggers.first().copied()
    }

    pub fn iter_triggers(&self) -> impl Iterator<Item = (Timestamp, AccountId)> {
        self.triggers.iter().copied()
    }

    /// Yields the accounts whose `cancel_all_trigger_at` is in `times`.
    pub fn iter_triggered_accounts(
        &self,
        times: Range<Timestamp>,
    ) -> impl Iterator<Item = AccountId> {
        let entries = self.triggers.range((times.start, AccountId(0))..(times.end, AccountId(0)));
        entries.map(|(_, account)| *account)
    }

    /// Yields the accounts whose `lock_deadline` is in `deadlines`.
    pub fn iter_locked_accounts(
        &self,
        deadlines: Range<LedgerTime>,
    ) -> impl Iterator<Item = AccountId> {
        (self.lock_deadlines.range(..(deadlines.end, AccountId(0))))
            .flat_map(|(_, account)| self.iter_group_locks(account.0 as usize / GROUP_LENGTH))
            .filter_map(move |(deadline, account)| deadlines.contains(&deadline).then_some(account))
    }

    pub fn set_lock(&mut self, account: AccountId, lock: Option<(LedgerTime, u32)>) {
        if self.get_account(account).lock == lock {
            return;
        }
        self.update_account(account, |timers| timers.lock = lock);
        let group_index = account.0 as usize / GROUP_LENGTH;
        let previous = self.group_minimums[group_index];
        let minimum = if previous.is_some_and(|entry| entry.1 == account) {
            self.iter_group_locks(group_index).min()
        } else {
            previous.into_iter().chain(lock.map(|(deadline, _)| (deadline, account))).min()
        };
        if minimum != previous {
            self.group_minimums[group_index] = minimum;
            replace_entry(&mut self.lock_deadlines, previous, minimum);
            self.first_lock_deadline = self.lock_deadlines.first().copied();
        }
    }

    fn iter_group_locks(&self, group_index: usize) -> impl Iterator<Item = LockEntry> {
        let accounts = (0..GROUP_LENGTH)
            .map(move |offset| AccountId((group_index * GROUP_LENGTH + offset) as u32));
        accounts.filter_map(|account| Some((self.get_account(account).lock?.0, account)))
    }

    pub fn set_trigger(&mut self, account: AccountId, trigger_at: Option<Timestamp>) {
        let previous = self.get_account(account).cancel_all_trigger_at;
        if previous != trigger_at {
            self.update_account(account, |timers| timers.cancel_all_trigger_at = trigger_at);
            let [previous, next] =
                [previous, trigger_at].map(|time| time.map(|time| (time, account)));
            replace_entry(&mut self.triggers, previous, next);
        }
    }

    /// Yields the accounts that have a timer now, in ascending order.
    pub fn capture_accounts(&self) -> impl Iterator<Item = (AccountId, AccountTimers)> + use<> {
        let timers = self.accounts.clone().into_elements().map(AccountTimers::from);
        (0..=u32::MAX).map(AccountId).zip(timers).filter(|entry| entry.1 != Default::default())
    }
}

fn replace_entry<T: Ord>(queue: &mut BTreeSet<T>, previous: Option<T>, next: Option<T>) {
    if let Some(entry) = previous {
        queue.remove(&entry);
    }
    queue.extend(next);
}
