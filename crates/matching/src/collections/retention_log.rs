//! A map whose entries expire, stored as an append-only log of immutable segments.
//!
//! A record is visible exactly while `now <= retain_until`, whenever its memory is freed, so
//! results and snapshots do not depend on segment boundaries. A record never expires before an
//! older one with the same key. Expiry frees whole segments; the index drops their entries when
//! a shard next resizes. See `journal/retry-record.md`.

use std::{collections::VecDeque, sync::Arc};

use bexley_types::{AccountId, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, de::DeserializeOwned};

use super::{ShardedTable, UndoLog};
use crate::encoding::append_encoding;

const RECORDS_PER_SEGMENT: usize = 2_048;
/// Bounds the deallocation in one block, and exceeds what a block appends at 400,000 records/s.
const MAX_FREED_SEGMENTS_PER_CALL: usize = 32;

pub type RecordKey = (AccountId, u64);

/// A record's form in a snapshot, before its value.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Record {
    id: u64,
    retain_until: Timestamp,
    account: AccountId,
    /// In a segment, the end offset of the value; in a snapshot, its length.
    value_end: u32,
}

#[derive(Clone, Default)]
struct Segment {
    records: Vec<Record>,
    /// Postcard values, concatenated.
    values: Vec<u8>,
    retain_until: Timestamp,
}

impl Segment {
    fn get_value(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.records[previous].value_end);
        &self.values[start as usize..self.records[index].value_end as usize]
    }
}

#[derive(Clone, Default)]
struct Segments {
    /// Each has `RECORDS_PER_SEGMENT` records.
    full: VecDeque<Arc<Segment>>,
    open: Segment,
    /// The sequence of the oldest stored record. Sequences wrap.
    first_sequence: u32,
}

impl Segments {
    fn count_records(&self) -> u32 {
        (self.full.len() * RECORDS_PER_SEGMENT + self.open.records.len()) as u32
    }

    fn contains_sequence(&self, sequence: u32) -> bool {
        sequence.wrapping_sub(self.first_sequence) < self.count_records()
    }

    fn locate_record(&self, sequence: u32) -> (&Segment, usize) {
        let offset = sequence.wrapping_sub(self.first_sequence) as usize;
        let segment = self.full.get(offset / RECORDS_PER_SEGMENT);
        (segment.map_or(&self.open, Arc::as_ref), offset % RECORDS_PER_SEGMENT)
    }

    /// Removes the newest record, and returns it with its sequence.
    fn pop_record(&mut self) -> (Record, u32) {
        if self.open.records.is_empty() {
            self.open = Arc::unwrap_or_clone(self.full.pop_back().expect("a record is stored"));
        }
        let Segment { records, values, .. } = &mut self.open;
        let record = records.pop().expect("a full segment has records");
        values.truncate(records.last().map_or(0, |previous| previous.value_end as usize));
        (record, self.first_sequence.wrapping_add(self.count_records()))
    }

    fn has_key(&self, sequence: u32, key: RecordKey) -> bool {
        self.contains_sequence(sequence) && {
            let (segment, index) = self.locate_record(sequence);
            (segment.records[index].account, segment.records[index].id) == key
        }
    }
}

#[derive(Clone, Default)]
pub struct RetentionLog {
    segments: Segments,
    /// The sequence of each key's newest record. A shard has 70,000 keys at 36 million records.
    index: ShardedTable<u32, 512>,
    /// For each speculative record, the sequence that it replaced in `index`.
    undo_log: UndoLog<Option<u32>>,
}

impl RetentionLog {
    pub fn prefetch_key(&self, key: RecordKey) {
        self.index.prefetch_bucket(self.index.hash_key(key));
    }

    pub fn find_value<V: DeserializeOwned>(&self, key: RecordKey, now: Timestamp) -> Option<V> {
        let is_match = |sequence: &u32| self.segments.has_key(*sequence, key);
        let sequence = self.index.find_value(self.index.hash_key(key), is_match)?;
        let (segment, index) = self.segments.locate_record(*sequence);
        (now <= segment.records[index].retain_until)
            .then(|| postcard::from_bytes(segment.get_value(index)).ok())?
    }

    pub fn insert_value(
        &mut self,
        key: RecordKey,
        retain_until: Timestamp,
        value: &impl Serialize,
    ) {
        append_encoding(&mut self.segments.open.values, value);
        self.append_record(key, retain_until);
    }

    /// Inserts the output of `capture_records`.
    pub fn restore_records(&mut self, records: &[(Record, &[u8])]) {
        for group in records.chunks(32) {
            group.iter().for_each(|(record, _)| self.prefetch_key((record.account, record.id)));
            for (record, value) in group {
                self.segments.open.values.extend_from_slice(value);
                self.append_record((record.account, record.id), record.retain_until);
            }
        }
    }

    /// Appends the record of the last value in the open segment.
    fn append_record(&mut self, key: RecordKey, mut retain_until: Timestamp) {
        let Self { segments, index, undo_log } = self;
        let sequence = segments.first_sequence.wrapping_add(segments.count_records());
        let hash = index.hash_key(key);
        if let Some(indexed) = index.find_value_mut(hash, |older| segments.has_key(*older, key)) {
            let (segment, record_index) = segments.locate_record(*indexed);
            retain_until = retain_until.max(segment.records[record_index].retain_until);
            undo_log.record_change(|| Some(*indexed));
            *indexed = sequence;
        } else {
            undo_log.record_change(|| None);
            index.insert_value(hash, sequence, |older| segments.contains_sequence(*older));
        }
        let open = &mut segments.open;
        let value_end = open.values.len() as u32;
        open.records.push(Record { id: key.1, retain_until, account: key.0, value_end });
        open.retain_until = open.retain_until.max(retain_until);
        if open.records.len() == RECORDS_PER_SEGMENT {
            segments.full.push_back(Arc::new(open.clone()));
            open.records.clear();
            open.values.clear();
            open.retain_until = Timestamp(0);
        }
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for replaced_sequence in self.undo_log.finish_recording(reverts) {
            let (record, sequence) = self.segments.pop_record();
            let hash = self.index.hash_key((record.account, record.id));
            self.index.remove_value(hash, |indexed| *indexed == sequence);
            if let Some(replaced_sequence) = replaced_sequence {
                let is_live = |older: &u32| self.segments.contains_sequence(*older);
                self.index.insert_value(hash, replaced_sequence, is_live);
            }
        }
    }

    /// `now` is final, because no speculation restores a segment.
    pub fn free_expired_segments(&mut self, now: Timestamp) {
        let Segments { full, first_sequence, .. } = &mut self.segments;
        for _ in 0..MAX_FREED_SEGMENTS_PER_CALL {
            if full.pop_front_if(|segment| segment.retain_until < now).is_none() {
                break;
            }
            *first_sequence = first_sequence.wrapping_add(RECORDS_PER_SEGMENT as u32);
        }
    }

    /// Returns about the total length that `capture_records` encodes.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        let full = &self.segments.full;
        let value_bytes = full.back().map_or(0, |segment| segment.values.len());
        (full.len() * (RECORDS_PER_SEGMENT * size_of::<Record>() + value_bytes)) as u64
    }

    /// Returns an encoder that appends the next record that is visible at `now` to its argument,
    /// or returns `false` after the last one.
    pub fn capture_records(&self, now: Timestamp) -> impl FnMut(&mut Vec<u8>) -> bool + use<> {
        let mut segments = self.segments.full.clone();
        segments.push_back(Arc::new(self.segments.open.clone()));
        let mut next_index = 0;
        move |output| {
            while let Some(segment) = segments.front() {
                let index = next_index;
                next_index += 1;
                match segment.records.get(index) {
                    Some(record) if now <= record.retain_until => {
                        record.encode(segment.get_value(index), output);
                        return true;
                    }
                    Some(_) => {}
                    None => (_, next_index) = (segments.pop_front(), 0),
                }
            }
            false
        }
    }
}

impl Record {
    fn encode(self, value: &[u8], output: &mut Vec<u8>) {
        let record = Self { value_end: value.len() as u32, ..self };
        record.serialize(output).expect("a Vec is unbounded");
        output.extend_from_slice(value);
    }

    /// Decodes one record and its value from the start of `input`.
    pub fn decode<'a>(input: &mut &'a [u8]) -> std::io::Result<(Self, &'a [u8])> {
        let record = Self::deserialize(input)?;
        let value = input.split_off(..record.value_end as usize);
        Ok((record, value.ok_or(std::io::ErrorKind::UnexpectedEof)?))
    }
}
