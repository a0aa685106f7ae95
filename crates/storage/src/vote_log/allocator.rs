//! Prepares and frees vote log segments, away from the committer.

use std::{
    path::{Path, PathBuf},
    sync::mpsc::{Receiver, Sender, channel},
    thread,
    time::{Duration, Instant},
};

use super::{
    FIRST_SEGMENT_FILE,
    segment::{VoteSegment, get_segment_path},
};
use crate::{
    error::Result,
    files::{DiskFile, remove_path},
    record::write_value_file,
};

/// The unused free segments that survive a compaction, besides those that it frees.
const RETAINED_FREE_SEGMENT_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(crate) enum AllocatorCommand {
    PrepareSegment {
        number: u64,
        capacity_bytes: u64,
        /// The rate at which a new file is filled with zeros.
        fill_bytes_per_second: u64,
    },
    /// Frees the segments below `end_number`.
    FreeSegments { end_number: u64 },
}

pub(crate) struct SegmentAllocator {
    directory: PathBuf,
    first_number: u64,
    /// The numbers, below `first_number`, of the files that wait to be recycled.
    free_numbers: Vec<u64>,
    spare_segments: Sender<VoteSegment>,
}

impl SegmentAllocator {
    pub(super) fn new(directory: &Path, first_number: u64) -> (Self, Receiver<VoteSegment>) {
        let (spare_segments, receiver) = channel();
        let directory = directory.to_owned();
        (Self { directory, first_number, free_numbers: Vec::new(), spare_segments }, receiver)
    }

    pub fn run_commands(mut self, commands: &Receiver<AllocatorCommand>) -> Result<()> {
        for command in commands {
            match command {
                AllocatorCommand::PrepareSegment {
                    number,
                    capacity_bytes,
                    fill_bytes_per_second,
                } => {
                    let segment =
                        self.prepare_segment(number, capacity_bytes, fill_bytes_per_second)?;
                    // At shutdown the committer is gone, and the next start replaces the segment.
                    let _ = self.spare_segments.send(segment);
                }
                AllocatorCommand::FreeSegments { end_number } => self.free_segments(end_number)?,
            }
        }
        self.delete_free_segments(0)
    }

    /// Recycles a free file of about `capacity_bytes`, and deletes those of another size.
    fn prepare_segment(
        &mut self,
        number: u64,
        capacity_bytes: u64,
        fill_bytes_per_second: u64,
    ) -> Result<VoteSegment> {
        while let Some(free_number) = self.free_numbers.pop() {
            let path = get_segment_path(&self.directory, free_number);
            let file = DiskFile::open_for_direct_writing(&path)?;
            if (capacity_bytes / 2..=capacity_bytes * 4).contains(&file.get_length()?) {
                return VoteSegment::recycle_file(&self.directory, number, file);
            }
            remove_path(&path)?;
        }
        let started_at = Instant::now();
        VoteSegment::create_segment(&self.directory, number, capacity_bytes, |offset| {
            let due_after = Duration::from_secs_f64(offset as f64 / fill_bytes_per_second as f64);
            thread::sleep(due_after.saturating_sub(started_at.elapsed()));
        })
    }

    fn free_segments(&mut self, end_number: u64) -> Result<()> {
        if end_number > self.first_number {
            write_value_file(&self.directory.join(FIRST_SEGMENT_FILE), &end_number)?;
            self.delete_free_segments(RETAINED_FREE_SEGMENT_COUNT)?;
            self.free_numbers.extend(self.first_number..end_number);
            self.first_number = end_number;
        }
        Ok(())
    }

    fn delete_free_segments(&mut self, retained_count: usize) -> Result<()> {
        let deleted_count = self.free_numbers.len().saturating_sub(retained_count);
        (self.free_numbers.drain(..deleted_count))
            .try_for_each(|number| remove_path(&get_segment_path(&self.directory, number)))
    }
}
