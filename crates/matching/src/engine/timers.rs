//! The two deadlines that close all of an account's orders: its lock and its scheduled cancel.
//!
//! An account with a resting order has a `lock` that equals the ledger's, unless both are too
//! near to trade. The entry outlives the orders, so that placing an order rarely writes here.

use std::collections::BTreeSet;

use bexley_types::{AccountId, LedgerTime, PagedVector, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountTimers {
    /// `lock_deadline` and `lock_generation`.
    pub lock: Option<(LedgerTime, u32)>,
    pub cancel_all_trigger_at: Option<Timestamp>,
}

#[derive(Clone, Default)]
pub struct Timers {
    accounts: PagedVector<AccountTimers, 512>,
    lock_deadlines: BTreeSet<(LedgerTime, AccountId)>,
    triggers: BTreeSet<(Timestamp, AccountId)>,
}

impl Timers {
    pub fn grow_to(&mut self, account_count: usize) {
        (self.accounts.len()..account_count).for_each(|_| self.accounts.push(Default::default()));
    }

    pub fn get_account(&self, account: AccountId) -> AccountTimers {
        self.accounts.get(account.0 as usize).copied().unwrap_or_default()
    }

    pub fn prefetch_account(&self, account: AccountId) {
        self.accounts.prefetch_element(account.0 as usize);
    }

    pub fn get_first_lock_deadline(&self) -> Option<(LedgerTime, AccountId)> {
        self.lock_deadlines.first().copied()
    }

    pub fn get_first_trigger(&self) -> Option<(Timestamp, AccountId)> {
        self.triggers.first().copied()
    }

    pub fn set_lock(&mut self, account: AccountId, lock: Option<(LedgerTime, u32)>) {
        let previous = self.get_account(account).lock;
        if previous != lock {
            self.accounts[account.0 as usize].lock = lock;
            let [previous, deadline] = [previous, lock].map(|lock| lock.map(|lock| lock.0));
            reschedule_account(&mut self.lock_deadlines, account, previous, deadline);
        }
    }

    pub fn set_trigger(&mut self, account: AccountId, trigger_at: Option<Timestamp>) {
        let previous = self.get_account(account).cancel_all_trigger_at;
        if previous != trigger_at {
            self.accounts[account.0 as usize].cancel_all_trigger_at = trigger_at;
            reschedule_account(&mut self.triggers, account, previous, trigger_at);
        }
    }

    /// Yields the accounts that have a timer now, in ascending order.
    pub fn capture_accounts(&self) -> impl Iterator<Item = (AccountId, AccountTimers)> + use<> {
        let pages = self.accounts.clone().into_pages();
        let timers = pages.flat_map(|(page, length)| (0..length).map(move |index| page[index]));
        (0..=u32::MAX).map(AccountId).zip(timers).filter(|entry| entry.1 != Default::default())
    }
}

fn reschedule_account<T: Ord>(
    queue: &mut BTreeSet<(T, AccountId)>,
    account: AccountId,
    previous: Option<T>,
    next: Option<T>,
) {
    if let Some(time) = previous {
        queue.remove(&(time, account));
    }
    queue.extend(next.map(|time| (time, account)));
}
