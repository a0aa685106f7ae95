//! The retained idempotency keys, each with its first outcome.
//!
//! A retention is measured on the ledger clock, which advances no faster than the timestamps. So a
//! record outlasts its `retain_until`, and an outage of the validators does not end it.
//!
//! The records are in one stack for each second of their deadlines. An expired or replaced record is
//! invisible, but counts against the limits until its second has passed and a block removes it.
//! Like the accounts, they change in place with an undo log: see `journal/ledger-idempotency-keys.md`.

mod hash_index;

use std::{collections::BTreeMap, io, sync::Arc};

use bexley_types::{
    BlockHeight, ErrorCode, IdempotencyKey, IdempotencyRecord, IntentDigest, LedgerTime,
    MAX_LONG_LIVED_KEY_COUNT, MAX_SHORT_KEY_RETENTION_US, MAX_SHORT_LIVED_KEY_COUNT,
    MAX_TRANSACTIONS_PER_BLOCK, SECOND_US, Sender, TransactionEffect, TransactionError,
    sections::{Bodies, decode_items, encode_items},
};
use borsh::{BorshDeserialize, BorshSerialize};

use self::hash_index::HashIndex;
use crate::{quota::has_shared_capacity, snapshot::Section};

/// More than a block can add, so a backlog drains.
const MAX_REMOVALS_PER_BLOCK: usize = 2 * MAX_TRANSACTIONS_PER_BLOCK;

pub(crate) type RecordId = (Sender, IdempotencyKey);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetainedRecord {
    id: RecordId,
    intent_digest: IntentDigest,
    height: BlockHeight,
    /// The box halves its size.
    outcome: Result<TransactionEffect, Box<TransactionError>>,
    /// It has expired once the clock has passed this.
    pub deadline: LedgerTime,
    is_long_lived: bool,
}

impl RetainedRecord {
    pub fn to_record(&self) -> IdempotencyRecord {
        let outcome = self.outcome.clone().map_err(|error| *error);
        IdempotencyRecord { intent_digest: self.intent_digest, height: self.height, outcome }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Position {
    second: u32,
    offset: u32,
}

#[derive(Clone)]
enum Undo {
    /// `replaced` is what the index had for the key before.
    Added {
        id: RecordId,
        second: u32,
        replaced: Option<Box<(Position, RetainedRecord)>>,
    },
    Removed {
        record: RetainedRecord,
        was_indexed: bool,
    },
}

/// Reverts the changes of one block.
#[derive(Clone, Default)]
pub(crate) struct KeyUndoLog(Vec<Undo>);

#[derive(Clone, Default)]
struct Stacks(BTreeMap<u32, Arc<Vec<RetainedRecord>>>);

impl Stacks {
    fn get_record(&self, Position { second, offset }: Position) -> &RetainedRecord {
        &self.0[&second][offset as usize]
    }
}

#[derive(Clone, Default)]
pub(crate) struct IdempotencyKeys {
    /// None is empty.
    stacks: Stacks,
    /// The current block's. It is empty between blocks.
    undo_log: KeyUndoLog,
    /// Each key's last record.
    index: HashIndex<Position>,
    /// The number of records, by sender and `is_long_lived`.
    counts: HashIndex<((Sender, bool), u32)>,
    /// Indexed by `is_long_lived`.
    total_counts: [u64; 2],
}

fn is_long_lived(retention_us: u64) -> bool {
    retention_us > MAX_SHORT_KEY_RETENTION_US
}

fn get_second(time: LedgerTime) -> u32 {
    u32::try_from(time.0 / SECOND_US).unwrap_or(u32::MAX)
}

impl IdempotencyKeys {
    fn find_position(&self, id: RecordId) -> Option<Position> {
        self.index.find_value(id, |position| self.stacks.get_record(position).id == id)
    }

    pub fn find_record(&self, id: RecordId, clock: LedgerTime) -> Option<&RetainedRecord> {
        Some(self.stacks.get_record(self.find_position(id)?)).filter(|it| clock <= it.deadline)
    }

    /// Like `find_record`, in the state with `clock` that precedes `undo_logs`, which are oldest first.
    pub fn find_earlier_record<'a>(
        &'a self,
        id: RecordId,
        clock: LedgerTime,
        undo_logs: impl Iterator<Item = &'a KeyUndoLog>,
    ) -> Option<&'a RetainedRecord> {
        // The first change of the key has the record that was visible before it.
        let earlier = undo_logs.flat_map(|log| &log.0).find_map(|undo| match undo {
            Undo::Added { id: added, replaced, .. } if *added == id => {
                Some(replaced.as_deref().map(|it| &it.1))
            }
            Undo::Removed { record, was_indexed: true } if record.id == id => Some(Some(record)),
            _ => None,
        });
        earlier
            .map_or_else(|| self.find_record(id, clock), |it| it.filter(|it| clock <= it.deadline))
    }

    /// Deadlines ascend by their second. A key's last item is its current one.
    pub fn iter_deadlines(&self) -> impl Iterator<Item = (RecordId, LedgerTime)> {
        self.stacks.0.values().flat_map(|stack| stack.iter()).map(|it| (it.id, it.deadline))
    }

    pub fn get_count(&self) -> u64 {
        self.total_counts.iter().sum()
    }

    /// Short-lived keys need no shared limit, because the size of a block bounds their number.
    pub fn check_capacity(
        &self,
        sender: Sender,
        multiplier: u64,
        retention_us: u64,
    ) -> Result<(), ErrorCode> {
        let owner = (sender, is_long_lived(retention_us));
        let own_count =
            self.counts.find_value(owner, |it| it.0 == owner).map_or(0, |it| it.1.into());
        let has_capacity = if owner.1 {
            own_count < MAX_LONG_LIVED_KEY_COUNT * multiplier
                && has_shared_capacity(own_count, self.total_counts[1])
        } else {
            own_count < MAX_SHORT_LIVED_KEY_COUNT * multiplier
        };
        has_capacity.then_some(()).ok_or(ErrorCode::IdempotencyKeyLimitReached)
    }

    /// Adds a record of `id`. Any earlier one has an earlier deadline.
    pub fn retain_record(
        &mut self,
        id: RecordId,
        IdempotencyRecord { intent_digest, height, outcome }: IdempotencyRecord,
        clock: LedgerTime,
        retention_us: u64,
    ) {
        let (deadline, is_long_lived) = (clock.add_us(retention_us), is_long_lived(retention_us));
        let outcome = outcome.map_err(Box::new);
        let record = RetainedRecord { id, intent_digest, height, outcome, deadline, is_long_lived };
        let position = self.push_record(record);
        let replaced = self.set_position(id, Some(position));
        let replaced = replaced.map(|it| Box::new((it, self.stacks.get_record(it).clone())));
        self.undo_log.0.push(Undo::Added { id, second: position.second, replaced });
    }

    pub fn remove_expired_records(&mut self, clock: LedgerTime) {
        for _ in 0..MAX_REMOVALS_PER_BLOCK {
            let oldest = self.stacks.0.first_key_value().filter(|it| *it.0 < get_second(clock));
            let Some((&second, stack)) = oldest else { break };
            let position = Position { second, offset: stack.len() as u32 - 1 };
            let id = self.stacks.get_record(position).id;
            let was_indexed = self.index.update_value(id, |it| it == position, |_| None).is_some();
            let record = self.pop_record(second);
            self.undo_log.0.push(Undo::Removed { record, was_indexed });
        }
    }

    /// Appends the current block's new records. The clock determines its removals.
    pub fn append_additions(&self, bytes: &mut Vec<u8>) {
        let mut added_counts = BTreeMap::<u32, usize>::new();
        for undo in &self.undo_log.0 {
            if let Undo::Added { second, .. } = undo {
                *added_counts.entry(*second).or_default() += 1;
            }
        }
        let additions = added_counts.into_iter().map(|(second, count)| {
            let stack = &self.stacks.0[&second];
            &stack[stack.len() - count..]
        });
        Vec::from_iter(additions).serialize(bytes).expect("writing to a Vec cannot fail");
    }

    /// Ends the current block.
    pub fn take_undo_log(&mut self) -> KeyUndoLog {
        std::mem::take(&mut self.undo_log)
    }

    /// `undo_log` is that of the newest block.
    pub fn revert_block(&mut self, undo_log: KeyUndoLog) {
        for undo in undo_log.0.into_iter().rev() {
            match undo {
                Undo::Added { id, second, replaced } => {
                    self.set_position(id, replaced.map(|it| it.0));
                    self.pop_record(second);
                }
                Undo::Removed { record, was_indexed } => {
                    let (id, position) = (record.id, self.push_record(record));
                    if was_indexed {
                        self.set_position(id, Some(position));
                    }
                }
            }
        }
    }

    /// Returns the previous position.
    fn set_position(&mut self, id: RecordId, position: Option<Position>) -> Option<Position> {
        self.index.update_value(id, |it| self.stacks.get_record(it).id == id, |_| position)
    }

    fn push_record(&mut self, record: RetainedRecord) -> Position {
        self.add_to_counts(&record, 1);
        let second = get_second(record.deadline);
        let stack = Arc::make_mut(self.stacks.0.entry(second).or_default());
        if stack.len() == stack.capacity() {
            // Doubling would leave a third of the memory unused.
            stack.reserve_exact(1 + stack.len() / 8);
        }
        stack.push(record);
        Position { second, offset: stack.len() as u32 - 1 }
    }

    fn pop_record(&mut self, second: u32) -> RetainedRecord {
        let stack = Arc::make_mut(self.stacks.0.get_mut(&second).expect("the stack exists"));
        let record = stack.pop().expect("no stack is empty");
        if stack.is_empty() {
            self.stacks.0.remove(&second);
        }
        self.add_to_counts(&record, -1);
        record
    }

    fn add_to_counts(&mut self, record: &RetainedRecord, change: i32) {
        let owner = (record.id.0, record.is_long_lived);
        let total = &mut self.total_counts[usize::from(owner.1)];
        *total = total.strict_add_signed(change.into());
        self.counts.update_value(
            owner,
            |it| it.0 == owner,
            |previous| {
                let count = previous.map_or(0, |it| it.1).strict_add_signed(change);
                (count > 0).then_some((owner, count))
            },
        );
    }
}

impl Section for IdempotencyKeys {
    fn encode_bodies(&self) -> Bodies {
        let stacks = self.stacks.0.clone().into_values();
        encode_items(
            stacks.flat_map(|stack| (0..stack.len()).map(move |index| stack[index].clone())),
        )
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        for body in bodies {
            for record in decode_items(body, RetainedRecord::deserialize)? {
                if self
                    .stacks
                    .0
                    .last_key_value()
                    .is_some_and(|it| *it.0 > get_second(record.deadline))
                {
                    return Err(io::Error::other("the idempotency keys' deadlines do not ascend"));
                }
                let (id, position) = (record.id, self.push_record(record));
                self.set_position(id, Some(position));
            }
        }
        Ok(())
    }
}
