//! A map whose entries expire, stored as an append-only log of immutable segments.
//!
//! A record is visible exactly while `now <= retain_until`, whenever its memory is freed. A record
//! never expires before an older one with the same key. Expiry frees whole segments; the index drops
//! their entries when a shard next resizes. See `journal/retry-record.md`.
//!
//! From rules version 4, the boundaries of new segments are replicated state, and a snapshot has each
//! segment with a visible record as one chunk. Of the other segments, it lists the visible records.

mod segment;

use std::{collections::VecDeque, io, sync::Arc};

use bexley_types::{Timestamp, sections::Bodies};
use segment::{MAX_RECORD_COUNT, Segment};
pub use segment::{RecordHeader, RecordKey};

use super::{ShardedTable, UndoLog};

/// Bounds the deallocation in one block, and exceeds what a block appends at 1,000,000 records/s.
const MAX_FREED_SEGMENTS_PER_CALL: usize = 32;
const PREFETCH_RECORD_COUNT: usize = 64;

/// It takes a header and a value.
type RecordVisitor<'a> = dyn FnMut(RecordHeader, &[u8]) + 'a;

/// Each segment takes `MAX_RECORD_COUNT` sequences, which wrap.
#[derive(Clone, Default)]
struct Segments {
    sealed: VecDeque<Arc<Segment>>,
    /// It is not full.
    open: Segment,
    first_sequence: u32,
    sealed_byte_count: usize,
}

impl Segments {
    #[inline(always)]
    fn get_next_sequence(&self) -> u32 {
        let offset = self.sealed.len() * MAX_RECORD_COUNT + self.open.count_records();
        self.first_sequence.wrapping_add(offset as u32)
    }

    #[inline(always)]
    fn contains_sequence(&self, sequence: u32) -> bool {
        let first_sequence = self.first_sequence;
        sequence.wrapping_sub(first_sequence)
            < self.get_next_sequence().wrapping_sub(first_sequence)
    }

    fn locate_record(&self, sequence: u32) -> (&Segment, usize) {
        let offset = sequence.wrapping_sub(self.first_sequence) as usize;
        let segment = self.sealed.get(offset / MAX_RECORD_COUNT);
        (segment.map_or(&self.open, Arc::as_ref), offset % MAX_RECORD_COUNT)
    }

    fn get_record(&self, sequence: u32) -> (RecordHeader, &[u8]) {
        let (segment, index) = self.locate_record(sequence);
        segment.get_record(index).expect("the index names a well-formed record")
    }

    #[inline(never)]
    fn has_key(&self, sequence: u32, key: RecordKey) -> bool {
        self.contains_sequence(sequence) && {
            let (segment, index) = self.locate_record(sequence);
            segment.get_key(index) == Some(key)
        }
    }

    fn push_sealed_segment(&mut self, segment: Segment) {
        self.sealed_byte_count += segment.count_bytes();
        self.sealed.push_back(Arc::new(segment));
    }

    #[cold]
    fn seal_open_segment(&mut self) {
        if self.open.count_records() > 0 {
            let segment = self.open.take_records();
            self.push_sealed_segment(segment);
        }
    }

    fn reopen_last_segment(&mut self) {
        self.open = Arc::unwrap_or_clone(self.sealed.pop_back().expect("a segment is sealed"));
        self.sealed_byte_count -= self.open.count_bytes();
    }

    /// Returns the segments that have a visible record.
    fn list_visible(&self, is_replicated: bool, now: Timestamp) -> Vec<Arc<Segment>> {
        let is_listed = |it: &Segment| it.is_replicated == is_replicated && now <= it.retain_until;
        let open = (self.open.count_records() > 0 && is_listed(&self.open))
            .then(|| Arc::new(self.open.clone()));
        self.sealed.iter().filter(|it| is_listed(it)).cloned().chain(open).collect()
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
    #[inline(always)]
    pub fn prefetch_key(&self, key: RecordKey) {
        self.index.prefetch_bucket(self.index.hash_key(key));
    }

    /// Returns the header and the value.
    #[inline]
    pub fn find_record(&self, key: RecordKey, now: Timestamp) -> Option<(RecordHeader, &[u8])> {
        let is_match = |sequence: &u32| self.segments.has_key(*sequence, key);
        let sequence = self.index.find_value(self.index.hash_key(key), is_match)?;
        Some(self.segments.get_record(*sequence)).filter(|(header, _)| now <= header.retain_until)
    }

    /// `header.retain_until` is not in the past, so it does not matter whether an expired record
    /// with the same key has been freed.
    #[inline(always)]
    pub fn insert_record(
        &mut self,
        mut header: RecordHeader,
        append_value: impl FnOnce(&mut Vec<u8>),
    ) {
        let replaced_sequence = self.index_record(header.key, self.segments.get_next_sequence());
        self.undo_log.record_change(|| replaced_sequence);
        if let Some(sequence) = replaced_sequence {
            let (older, _) = self.segments.get_record(sequence);
            header.retain_until = header.retain_until.max(older.retain_until);
        }
        self.segments.open.push_record(header, append_value);
        if self.segments.open.is_full() {
            self.segments.seal_open_segment();
        }
    }

    /// Returns the sequence that `key` had.
    #[inline]
    fn index_record(&mut self, key: RecordKey, sequence: u32) -> Option<u32> {
        let Self { segments, index, .. } = self;
        let is_match = |older: &u32| segments.has_key(*older, key);
        let is_live = |older: &u32| segments.contains_sequence(*older);
        let indexed = index.find_or_insert(index.hash_key(key), is_match, sequence, is_live);
        Some(std::mem::replace(indexed, sequence)).filter(|replaced| *replaced != sequence)
    }

    /// Sets whether the boundaries of the following segments are replicated state.
    pub fn set_replication(&mut self, is_replicated: bool) {
        if self.segments.open.is_replicated != is_replicated {
            self.segments.seal_open_segment();
            self.segments.open.is_replicated = is_replicated;
        }
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        let Self { segments, index, undo_log } = self;
        for replaced_sequence in undo_log.finish_recording(reverts) {
            if segments.open.count_records() == 0 {
                segments.reopen_last_segment();
            }
            let hash = index.hash_key(segments.open.pop_record());
            index.remove_value(hash, |indexed| *indexed == segments.get_next_sequence());
            if let Some(sequence) = replaced_sequence {
                index.insert_value(hash, sequence, |older| segments.contains_sequence(*older));
            }
        }
        if reverts {
            segments.open.update_retain_until();
        }
    }

    /// `now` is the previous block's time, which is final: no speculation restores a segment.
    pub fn free_expired_segments(&mut self, now: Timestamp) {
        // That block's snapshot omits it, so a restored log starts a new segment too.
        if self.segments.open.retain_until < now {
            self.segments.seal_open_segment();
        }
        let Segments { sealed, first_sequence, sealed_byte_count, .. } = &mut self.segments;
        for _ in 0..MAX_FREED_SEGMENTS_PER_CALL {
            let Some(segment) = sealed.pop_front_if(|it| it.retain_until < now) else { break };
            *first_sequence = first_sequence.wrapping_add(MAX_RECORD_COUNT as u32);
            *sealed_byte_count -= segment.count_bytes();
        }
    }

    /// Returns about the total length of `capture_segments`.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        self.segments.sealed_byte_count as u64
    }

    /// Encodes each replicated segment with a record that is visible at `now`.
    pub fn capture_segments(&self, now: Timestamp) -> Bodies {
        Box::new(self.segments.list_visible(true, now).into_iter().map(|it| it.encode()))
    }

    /// Returns a function that passes the next visible record of the other segments to its
    /// argument, or returns `false` after the last one.
    pub fn capture_records(
        &self,
        now: Timestamp,
    ) -> impl FnMut(&mut RecordVisitor<'_>) -> bool + use<> {
        let mut segments = VecDeque::from(self.segments.list_visible(false, now));
        let mut next_index = 0;
        move |visit_record| {
            while let Some(segment) = segments.front() {
                next_index += 1;
                match segment.get_record(next_index - 1) {
                    Some((header, value)) if now <= header.retain_until => {
                        visit_record(header, value);
                        return true;
                    }
                    Some(_) => {}
                    None => (_, next_index) = (segments.pop_front(), 0),
                }
            }
            false
        }
    }

    /// Appends a body of `capture_segments`. `finish_restore` follows the last.
    pub fn restore_segment(&mut self, body: &[u8]) -> io::Result<()> {
        self.segments.seal_open_segment();
        self.segments.push_sealed_segment(Segment::decode(body)?);
        Ok(())
    }

    /// Indexes the segments of `restore_segment`, whose count is known only now.
    pub fn finish_restore(&mut self, is_replicated: bool) {
        self.set_replication(is_replicated);
        let segments = (self.segments.sealed.clone().into_iter().enumerate())
            .filter(|(_, segment)| segment.is_replicated);
        self.index.reserve(segments.clone().map(|(_, segment)| segment.count_records()).sum());
        for (segment_index, segment) in segments {
            let keys: Vec<_> = (0..).map_while(|index| segment.get_key(index)).collect();
            let mut sequences = (segment_index * MAX_RECORD_COUNT) as u32..;
            for group in keys.chunks(PREFETCH_RECORD_COUNT) {
                group.iter().for_each(|key| self.prefetch_key(*key));
                for (key, sequence) in group.iter().zip(&mut sequences) {
                    self.index_record(*key, sequence);
                }
            }
        }
        if self.segments.sealed.back().is_some_and(|last| last.is_replicated && !last.is_full()) {
            self.segments.reopen_last_segment();
        }
    }
}
