//! Writes a downloaded snapshot to the store as its chunks arrive, so that it is never in memory
//! as a whole. The store shows nothing until the last job finishes the writer.

use std::collections::BTreeMap;

use bexley_types::{Checkpoint, SnapshotId, SnapshotWriter, Store, Tier};

/// No chunk this far above the written ones is requested. It is about 30 MB of a ledger.
const WINDOW_CHUNK_COUNT: u32 = 1_024;

/// What a job borrows: the writer, and the next chunks.
pub(crate) struct SpoolJob {
    checkpoint: Checkpoint,
    writer: Option<Box<dyn SnapshotWriter>>,
    chunks: Vec<Vec<u8>>,
    /// The index after the last of `chunks`.
    end_index: u32,
}

impl SpoolJob {
    pub fn append_chunks(mut self, store: &dyn Store, tier: Tier) -> Self {
        let id = SnapshotId { tier, height: self.checkpoint.height };
        let writer = self.writer.get_or_insert_with(|| store.create_snapshot_writer(id));
        self.chunks.drain(..).for_each(|chunk| writer.append_chunk(chunk));
        self
    }

    pub fn finish_snapshot(self, store: &dyn Store, tier: Tier) {
        let writer = self.append_chunks(store, tier).writer;
        writer.expect("append_chunks creates the writer").finish_snapshot(store);
    }
}

pub(in crate::chain) struct ChunkSpool {
    checkpoint: Checkpoint,
    /// The verified chunks from `next_index` on.
    chunks: BTreeMap<u32, Vec<u8>>,
    next_index: u32,
    writer: Option<Box<dyn SnapshotWriter>>,
    is_writing: bool,
}

impl ChunkSpool {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, chunks: BTreeMap::new(), next_index: 0, writer: None, is_writing: false }
    }

    /// Each `index` is inserted once.
    pub fn insert_chunk(&mut self, index: u32, chunk: Vec<u8>) {
        self.chunks.insert(index, chunk);
    }

    pub fn is_in_window(&self, index: u32) -> bool {
        index.saturating_sub(self.next_index) < WINDOW_CHUNK_COUNT
    }

    /// Returns a job once `min_bytes` or half the window are consecutive, and whether it has the
    /// last of `chunk_count` chunks. That one is returned whatever its length.
    pub fn take_job(&mut self, chunk_count: usize, min_bytes: u64) -> Option<(SpoolJob, bool)> {
        let run = self.chunks.iter().zip(self.next_index..).take_while(|(entry, i)| entry.0 == i);
        let (run_count, run_bytes) =
            run.fold((0, 0), |(count, bytes), (entry, _)| (count + 1, bytes + entry.1.len()));
        let end_index = self.next_index + run_count;
        let is_last = end_index as usize == chunk_count;
        let is_long = run_bytes as u64 >= min_bytes || run_count >= WINDOW_CHUNK_COUNT / 2;
        if self.is_writing || chunk_count == 0 || !(is_last || is_long) {
            return None;
        }
        let later_chunks = self.chunks.split_off(&end_index);
        let chunks = std::mem::replace(&mut self.chunks, later_chunks).into_values().collect();
        (self.next_index, self.is_writing) = (end_index, true);
        let (checkpoint, writer) = (self.checkpoint, self.writer.take());
        Some((SpoolJob { checkpoint, writer, chunks, end_index }, is_last))
    }

    /// Ignores the job of an abandoned download, unless its writer holds the same chunks.
    pub fn return_job(&mut self, job: SpoolJob) {
        if self.is_writing && (job.checkpoint, job.end_index) == (self.checkpoint, self.next_index)
        {
            (self.writer, self.is_writing) = (job.writer, false);
        }
    }
}
