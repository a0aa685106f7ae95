//! The retained idempotency keys, each with its first outcome.
//!
//! A retention is measured on the ledger clock, which advances no faster than the timestamps. So a
//! record outlasts its `retain_until`, and an outage of the validators does not end it.

use std::io;

use bexley_types::{
    ErrorCode, IdempotencyKey, IdempotencyRecord, LedgerTime, MAX_LONG_LIVED_KEY_COUNT,
    MAX_SHORT_KEY_RETENTION_US, MAX_SHORT_LIVED_KEY_COUNT, MAX_TRANSACTIONS_PER_BLOCK, Sender,
    sections::Bodies,
};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdSet;

use crate::{
    quota::{Counts, has_shared_capacity},
    snapshot::Section,
    tracked_map::TrackedMap,
};

/// More than a block can add, so a backlog drains.
const MAX_REMOVALS_PER_BLOCK: usize = 2 * MAX_TRANSACTIONS_PER_BLOCK;

pub(crate) type RecordId = (Sender, IdempotencyKey);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetainedRecord {
    pub record: IdempotencyRecord,
    /// It is removed some time after the clock has passed this.
    pub deadline: LedgerTime,
    is_long_lived: bool,
}

#[derive(Clone, Default)]
pub(crate) struct IdempotencyKeys {
    records: TrackedMap<RecordId, RetainedRecord>,
    // The other fields are derived.
    deadlines: OrdSet<(LedgerTime, RecordId)>,
    /// By sender and `is_long_lived`.
    counts: Counts<(Sender, bool)>,
    long_lived_count: u64,
}

fn is_long_lived(retention_us: u64) -> bool {
    retention_us > MAX_SHORT_KEY_RETENTION_US
}

impl IdempotencyKeys {
    pub fn get_record(&self, id: &RecordId) -> Option<&RetainedRecord> {
        self.records.get(id)
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = (RecordId, LedgerTime)> {
        self.deadlines.iter().map(|(deadline, id)| (*id, *deadline))
    }

    pub fn get_count(&self) -> usize {
        self.records.get_entries().len()
    }

    /// Short-lived keys need no shared limit, because the size of a block bounds their number.
    pub fn check_capacity(
        &self,
        sender: Sender,
        multiplier: u64,
        retention_us: u64,
    ) -> Result<(), ErrorCode> {
        let own_count = self.counts.get_count(&(sender, is_long_lived(retention_us)));
        let has_capacity = if is_long_lived(retention_us) {
            own_count < MAX_LONG_LIVED_KEY_COUNT * multiplier
                && has_shared_capacity(own_count, self.long_lived_count)
        } else {
            own_count < MAX_SHORT_LIVED_KEY_COUNT * multiplier
        };
        has_capacity.then_some(()).ok_or(ErrorCode::IdempotencyKeyLimitReached)
    }

    /// Adds or replaces the record of `id`.
    pub fn retain_record(
        &mut self,
        id: RecordId,
        record: IdempotencyRecord,
        clock: LedgerTime,
        retention_us: u64,
    ) {
        let (deadline, is_long_lived) = (clock.add_us(retention_us), is_long_lived(retention_us));
        self.set_record(id, Some(RetainedRecord { record, deadline, is_long_lived }));
        self.add_to_indexes(id, deadline, is_long_lived);
    }

    pub fn remove_expired_records(&mut self, clock: LedgerTime) {
        for _ in 0..MAX_REMOVALS_PER_BLOCK {
            match self.deadlines.get_min() {
                Some(&(deadline, id)) if deadline < clock => self.set_record(id, None),
                _ => break,
            }
        }
    }

    /// Removes the previous record of `id` from the indexes.
    fn set_record(&mut self, id: RecordId, record: Option<RetainedRecord>) {
        if let Some(RetainedRecord { deadline, is_long_lived, .. }) = self.records.set(id, record) {
            self.deadlines.remove(&(deadline, id));
            self.counts.decrement(&(id.0, is_long_lived));
            self.long_lived_count -= u64::from(is_long_lived);
        }
    }

    fn add_to_indexes(&mut self, id: RecordId, deadline: LedgerTime, is_long_lived: bool) {
        self.deadlines.insert((deadline, id));
        self.counts.increment((id.0, is_long_lived));
        self.long_lived_count += u64::from(is_long_lived);
    }

    pub fn flush_writes(&mut self, bytes: &mut Vec<u8>) {
        self.records.flush_writes(bytes);
    }
}

impl Section for IdempotencyKeys {
    fn encode_bodies(&self) -> Bodies {
        self.records.encode_bodies()
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        self.records.restore_bodies(bodies)?;
        for (id, retained) in &self.records.get_entries().clone() {
            self.add_to_indexes(*id, retained.deadline, retained.is_long_lived);
        }
        Ok(())
    }
}
