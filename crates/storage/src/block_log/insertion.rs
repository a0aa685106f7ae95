//! Blocks that are stored below the end of the log: repairs of damage, and fetched history.
//!
//! Each insertion is one sealed segment, which gets its name only when it is durable. It takes
//! precedence over the appended segments and over earlier insertions.

use std::{ops::Range, path::PathBuf};

use bexley_types::BlockHeight;

use super::{BlockLog, LogState, read_segment_index};
use crate::{
    error::Result,
    files::{remove_path, rename_path},
    indexed_segment::{EntryLocation, SegmentWriter},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Insertion {
    sequence: u64,
    start: u64,
    end: u64,
}

impl Insertion {
    pub fn get_heights(&self) -> Range<u64> {
        self.start..self.end
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(".inserted")?.split('-').map(|field| field.parse().ok());
        let (sequence, start, end) = (fields.next()??, fields.next()??, fields.next()??);
        (start < end).then_some(Self { sequence, start, end })
    }
}

impl LogState {
    /// Insertions are added in `sequence` order.
    pub(super) fn add_insertion(&mut self, insertion: Insertion) {
        self.insertions.push(insertion);
        self.inserted_heights.insert(insertion.start..insertion.end, insertion);
        self.add_heights(insertion.get_heights());
    }
}

impl BlockLog {
    fn get_insertion_path(&self, Insertion { sequence, start, end }: Insertion) -> PathBuf {
        self.directory.join(format!("{sequence:020}-{start:020}-{end:020}.inserted"))
    }

    pub fn insert_blocks(&self, BlockHeight(start): BlockHeight, blocks: &[Vec<u8>]) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        let _inserting = self.insertion_lock.lock();
        // The next insertion truncates a file that a crash leaves here.
        let temporary_path = self.directory.join("insertion.tmp");
        let mut segment = SegmentWriter::create_segment(&temporary_path, start, rand::random())?;
        blocks.iter().try_for_each(|block| segment.append_entry(block).map(drop))?;
        segment.seal_segment()?;
        let last_sequence = self.state.lock().insertions.last().map_or(0, |last| last.sequence);
        let insertion =
            Insertion { sequence: last_sequence + 1, start, end: segment.get_end_key() };
        rename_path(&temporary_path, &self.get_insertion_path(insertion))?;
        self.state.lock().add_insertion(insertion);
        Ok(())
    }

    pub(super) fn locate_inserted_block(
        &self,
        insertion: Insertion,
        height: u64,
    ) -> Result<EntryLocation> {
        read_segment_index(&self.get_insertion_path(insertion), insertion.start)?
            .locate_entry(height)
    }

    /// Deletes the insertions below `end_height` whose blocks are all pruned.
    pub(super) fn prune_insertions(&self, end_height: u64) -> Result<()> {
        let _inserting = self.insertion_lock.lock();
        let mut state = self.state.lock();
        let pruned: Vec<_>;
        (pruned, state.insertions) = (std::mem::take(&mut state.insertions).into_iter())
            .partition(|it| it.end <= end_height && state.is_deletable(&it.get_heights()));
        drop(state);
        pruned.into_iter().try_for_each(|it| remove_path(&self.get_insertion_path(it)))
    }
}
