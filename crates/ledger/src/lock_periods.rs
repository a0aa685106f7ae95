//! The deadlines of automatic locks. See `journal/automatic-locks.md`.
//!
//! The accounts with an automatic lock are the members of the open *period*. A row stores only the
//! period's index, so one write renews every member. A period that has ended keeps its last
//! deadline, and its members then equal accounts with that fixed deadline. No index is hashed or
//! stored in a snapshot, so a restored ledger may use other indexes.

use std::io;

use bexley_types::{AccountId, LedgerTime};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    LockStatus,
    account_store::{AccountStore, Write},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LockTerm {
    Deadline(LedgerTime),
    Period(u32),
}

/// The lock in an account's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredLock {
    pub term: LockTerm,
    pub generation: u32,
}

impl From<LockStatus> for StoredLock {
    fn from(LockStatus { deadline, generation }: LockStatus) -> Self {
        Self { term: LockTerm::Deadline(deadline), generation }
    }
}

#[derive(Clone, Default)]
pub(crate) struct LockPeriods {
    /// By period.
    deadlines: Vec<LedgerTime>,
    is_last_open: bool,
}

impl LockPeriods {
    #[inline]
    pub fn get_open_period(&self) -> Option<u32> {
        self.is_last_open.then(|| self.deadlines.len() as u32 - 1)
    }

    pub fn get_open_deadline(&self) -> Option<LedgerTime> {
        self.deadlines.last().copied().filter(|_| self.is_last_open)
    }

    #[inline]
    pub fn is_automatic(&self, lock: StoredLock) -> bool {
        matches!(lock.term, LockTerm::Period(period) if Some(period) == self.get_open_period())
    }

    #[inline(always)]
    pub fn resolve_lock(&self, StoredLock { term, generation }: StoredLock) -> LockStatus {
        let deadline = match term {
            LockTerm::Deadline(deadline) => deadline,
            LockTerm::Period(period) => self.deadlines[period as usize],
        };
        LockStatus { deadline, generation }
    }

    /// Returns the write that renews the open period, or opens one. With `None`, it ends the period.
    pub fn create_write(&self, deadline: Option<LedgerTime>) -> Write {
        let mut deadlines = self.deadlines.clone();
        if let Some(deadline) = deadline {
            deadlines.pop_if(|_| self.is_last_open);
            deadlines.push(deadline);
        }
        Write::LockPeriods(Box::new(Self { deadlines, is_last_open: deadline.is_some() }))
    }
}

impl BorshSerialize for LockPeriods {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_open_deadline().serialize(writer)
    }
}

/// The open period in a snapshot. Its members' records hold its deadline too, so a balance proof
/// needs no other chunk.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenPeriod {
    pub deadline: Option<LedgerTime>,
    /// One bit for each account, from the lowest bit. It is empty without `deadline`.
    member_bits: Vec<u64>,
}

impl OpenPeriod {
    pub fn capture_members(accounts: &AccountStore) -> Self {
        let deadline = accounts.get_lock_periods().get_open_deadline();
        let account_count = deadline.map_or(0, |_| accounts.get_count());
        let mut member_bits = vec![0; account_count.div_ceil(u64::BITS) as usize];
        for id in 0..account_count {
            let bit = u64::from(accounts.has_automatic_lock(AccountId(id)));
            member_bits[(id / u64::BITS) as usize] |= bit << (id % u64::BITS);
        }
        Self { deadline, member_bits }
    }

    /// `accounts` have no period. Returns `false` if `capture_members` cannot have returned `self`.
    pub fn restore_members(&self, accounts: &mut AccountStore) -> bool {
        let Some(deadline) = self.deadline else { return self.member_bits.is_empty() };
        accounts.apply_write(LockPeriods::default().create_write(Some(deadline)));
        let ids = (0..=u32::MAX).take(self.member_bits.len() * u64::BITS as usize);
        let mut members = ids
            .filter(|id| self.member_bits[(id / u64::BITS) as usize] >> (id % u64::BITS) & 1 != 0);
        self.member_bits.len() == accounts.get_count().div_ceil(u64::BITS) as usize
            && members.all(|id| {
                let account = AccountId(id);
                let lock = accounts.get_lock(account).filter(|lock| lock.deadline == deadline);
                lock.inspect(|&LockStatus { generation, .. }| {
                    accounts.apply_write(Write::AutomaticLock { account, period: 0, generation });
                })
                .is_some()
            })
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::MAX_SNAPSHOT_CHUNK_BYTES;

    use super::*;
    use crate::snapshot::Section;

    #[test]
    fn the_members_among_a_hundred_million_accounts_span_several_chunks() {
        let member_bits = (0..100_000_000 / 64).collect();
        let period = OpenPeriod { deadline: Some(LedgerTime(1)), member_bits };
        let (bodies, mut restored) =
            (Vec::from_iter(period.encode_bodies()), OpenPeriod::default());
        assert!(bodies.len() > 1 && bodies.iter().all(|it| it.len() < MAX_SNAPSHOT_CHUNK_BYTES));
        restored.restore_bodies(&bodies).unwrap();
        assert!(restored == period);
    }
}
