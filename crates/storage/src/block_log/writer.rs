//! Writing a block log, on the block thread.
//!
//! Discarding blocks only deletes and renames files, and is durable before their replacements are
//! written. A discarded block therefore never reappears beside a later one.

use std::{ops::Range, sync::Arc};

use super::{BlockLog, MAX_BLOCKS_PER_SEGMENT};
use crate::{
    error::Result,
    files::{remove_path, rename_path, sync_directory},
    indexed_segment::{SegmentIndex, SegmentWriter},
    record::get_record_bytes,
};

/// Bounds the scan at start.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// Pruning seals an open segment of this size, so that the next pruning can delete it.
const MIN_SEGMENT_BYTES: u64 = 1 << 20;

pub(crate) struct BlockLogWriter {
    log: Arc<BlockLog>,
    segment: Option<SegmentWriter>,
    /// The height after the last block written.
    end_height: u64,
    has_unsynced_blocks: bool,
}

impl BlockLogWriter {
    pub fn new(log: Arc<BlockLog>) -> Self {
        let end_height = log.state.lock().sealed_segments.values().copied().max().unwrap_or(0);
        Self { log, segment: None, end_height, has_unsynced_blocks: false }
    }

    pub fn write_queued_block(&mut self) -> Result<()> {
        let front = self.log.state.lock().queued_blocks.front().cloned();
        let (height, block) = front.expect("each write command has a queued block");
        let offset = self.select_segment(height)?.append_entry(&block)?;
        (self.end_height, self.has_unsynced_blocks) = (height + 1, true);

        let mut state = self.log.state.lock();
        state.open_segment.as_mut().expect("a segment is open").offsets.push(offset);
        state.queued_blocks.pop_front();
        state.queued_bytes -= get_record_bytes(block.len());
        self.log.queue_has_capacity.notify_all();
        Ok(())
    }

    /// Returns the segment whose next height is `height`.
    fn select_segment(&mut self, height: u64) -> Result<&mut SegmentWriter> {
        self.seal_segment_if(|segment| {
            segment.get_end_key() != height
                || segment.get_length() >= MAX_SEGMENT_BYTES
                || segment.get_entry_count() >= MAX_BLOCKS_PER_SEGMENT
        })?;
        if height < self.end_height {
            self.discard_segments(height)?;
        }
        let segment = match self.segment.take() {
            Some(segment) => segment,
            None => self.create_segment(height)?,
        };
        Ok(self.segment.insert(segment))
    }

    fn create_segment(&self, first_key: u64) -> Result<SegmentWriter> {
        let path = self.log.get_open_path(first_key);
        let segment = SegmentWriter::create_segment(&path, first_key, rand::random())?;
        sync_directory(&self.log.directory)?;
        let index = SegmentIndex { file: segment.file.clone(), first_key, offsets: Vec::new() };
        self.log.state.lock().open_segment = Some(index);
        Ok(segment)
    }

    fn seal_segment_if(
        &mut self,
        predicate: impl FnOnce(&mut SegmentWriter) -> bool,
    ) -> Result<()> {
        self.segment.take_if(predicate).map_or(Ok(()), |segment| self.log.seal_segment(segment))
    }

    /// Discards the sealed blocks at or above `height`.
    fn discard_segments(&self, height: u64) -> Result<()> {
        let ranges = self.list_segments(|range| range.end > height);
        for range in ranges.iter().rev() {
            if range.start >= height {
                self.delete_segment(range)?;
            } else {
                self.shorten_segment(range, height)?;
            }
        }
        sync_directory(&self.log.directory)
    }

    fn shorten_segment(&self, range: &Range<u64>, end_height: u64) -> Result<()> {
        let (old_path, new_path) =
            (self.log.get_sealed_path(range), self.log.get_sealed_path(&(range.start..end_height)));
        let _renaming = self.log.rename_lock.write();
        // The file may already be lost.
        if old_path.exists() {
            rename_path(&old_path, &new_path)?;
        }
        let mut state = self.log.state.lock();
        state.sealed_segments.insert(range.start, end_height);
        state.generation += 1;
        Ok(())
    }

    /// Deletes the segments below `end_height` whose blocks are all pruned.
    pub fn prune_segments(&mut self, end_height: u64) -> Result<()> {
        self.seal_segment_if(|segment| {
            segment.first_key < end_height && segment.get_length() >= MIN_SEGMENT_BYTES
        })?;
        let mut ranges = self.list_segments(|range| range.end <= end_height);
        ranges.retain(|range| self.log.state.lock().is_deletable(range));
        self.log.prune_insertions(end_height)?;
        ranges.iter().try_for_each(|range| self.delete_segment(range))?;
        if ranges.is_empty() { Ok(()) } else { sync_directory(&self.log.directory) }
    }

    fn list_segments(&self, predicate: impl Fn(&Range<u64>) -> bool) -> Vec<Range<u64>> {
        let state = self.log.state.lock();
        state.sealed_segments.iter().map(|(start, end)| *start..*end).filter(predicate).collect()
    }

    fn delete_segment(&self, range: &Range<u64>) -> Result<()> {
        let mut state = self.log.state.lock();
        state.sealed_segments.remove(&range.start);
        state.generation += 1;
        let cached_segments = std::mem::take(&mut state.cached_segments);
        drop(state);
        drop(cached_segments);
        remove_path(&self.log.get_sealed_path(range))
    }

    pub fn sync_blocks(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_unsynced_blocks) {
            self.segment.as_ref().map_or(Ok(()), |segment| segment.file.sync_data())?;
            let mut state = self.log.state.lock();
            state.durable_end = self.end_height.min(state.get_lowest_queued_height());
            state.extend_durable_end();
        }
        Ok(())
    }
}
