//! Group commit: one write and one `fdatasync` for all the requests that arrived during the last.
//!
//! A segment's `SegmentEnd` is part of its last commit, and the next segment already exists, so
//! changing segments costs no extra I/O. If the next one is not ready, the current one grows.

use std::{
    collections::VecDeque,
    path::Path,
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

use super::{
    AllocatorCommand, SYNCED_POSITION_FILE, VoteQueue,
    queue::CommitGroup,
    segment::{MIN_SEGMENT_BYTES, VoteSegment},
};
use crate::{
    error::Result,
    files::{DiskFile, PAGE_BYTES},
    record::encode_value_file,
};

/// Half a second of a matcher's highest rate.
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// Segments are sized to last about this long at the current rate.
const TARGET_SEGMENT_DURATION: Duration = Duration::from_secs(4);
/// A rise in load makes all nodes create segments at once. At this multiple of the log's own rate,
/// one of twice the size is ready just in time, and its zeros are no burst that syncs wait behind.
const FILL_RATE_FACTOR: f64 = 3.0;
/// Covers a rise in load that the rate does not show yet.
const MIN_FILL_BYTES_PER_SECOND: u64 = 4 << 20;
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Committer {
    segment: VoteSegment,
    segment_start_time: Instant,
    is_spare_requested: bool,
    spare_segments: Receiver<VoteSegment>,
    /// The number of each full segment that is not yet freed, and `record_count` at its end.
    full_segments: VecDeque<(u64, u64)>,
    record_count: u64,
    position_file: DiskFile,
    buffer: Vec<u8>,
}

impl Committer {
    pub(super) fn new(
        directory: &Path,
        segment: VoteSegment,
        spare_segments: Receiver<VoteSegment>,
    ) -> Result<Self> {
        Ok(Self {
            segment,
            segment_start_time: Instant::now(),
            is_spare_requested: false,
            spare_segments,
            full_segments: VecDeque::new(),
            record_count: 0,
            position_file: DiskFile::open_for_writing(&directory.join(SYNCED_POSITION_FILE))?,
            buffer: Vec::new(),
        })
    }

    /// Returns when `queue` is closed.
    pub fn run_commits(
        mut self,
        queue: &VoteQueue,
        on_synced: &dyn Fn(u64),
        send_command: &dyn Fn(AllocatorCommand),
    ) -> Result<()> {
        loop {
            let group = queue.wait_for_group();
            self.commit_group(&group, on_synced)?;
            if let Some(record_count) = group.compacted_record_count {
                let end_number = self.release_segments(record_count);
                send_command(AllocatorCommand::FreeSegments { end_number });
            }
            if group.is_last {
                return self.position_file.sync_data();
            }
            if let Some(command) = self.request_spare_segment() {
                send_command(command);
            }
        }
    }

    fn commit_group(&mut self, group: &CommitGroup, on_synced: &dyn Fn(u64)) -> Result<()> {
        // The segment ends here if a second group of this size would not fit.
        let required_bytes = 2 * (group.record_bytes + PAGE_BYTES) as u64;
        let is_full = self.segment.get_offset() + required_bytes > self.segment.capacity_bytes;
        let next_segment = is_full.then(|| self.spare_segments.try_recv().ok()).flatten();
        self.segment.write_records(&group.records, next_segment.is_some(), &mut self.buffer)?;
        self.record_count += group.records.len() as u64;
        if group.needs_sync || next_segment.is_some() {
            self.segment.sync_segment()?;
            on_synced(self.record_count);
            // Not synced. Unless power fails first, it tells recovery that this commit is not torn.
            let position = (self.segment.number, self.segment.get_offset());
            self.position_file.write_bytes(0, &encode_value_file(&position))?;
        }
        if let Some(next_segment) = next_segment {
            self.full_segments.push_back((self.segment.number, self.record_count));
            self.segment = next_segment;
            (self.segment_start_time, self.is_spare_requested) = (Instant::now(), false);
        }
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        Ok(())
    }

    /// Returns the number of the oldest segment with a record beyond the first `record_count`.
    fn release_segments(&mut self, record_count: u64) -> u64 {
        self.full_segments.retain(|(_, end_count)| *end_count > record_count);
        self.full_segments.front().map_or(self.segment.number, |(number, _)| *number)
    }

    /// Requests the next segment once a quarter of the current one has shown the write rate.
    fn request_spare_segment(&mut self) -> Option<AllocatorCommand> {
        let used_bytes = self.segment.get_offset();
        if self.is_spare_requested || used_bytes < self.segment.capacity_bytes / 4 {
            return None;
        }
        self.is_spare_requested = true;
        let bytes_per_second = used_bytes as f64 / self.segment_start_time.elapsed().as_secs_f64();
        // Growth is gradual, so that one burst does not allocate the largest size.
        let max_bytes = (2 * self.segment.capacity_bytes.max(used_bytes)).min(MAX_SEGMENT_BYTES);
        let target_bytes = (bytes_per_second * TARGET_SEGMENT_DURATION.as_secs_f64()) as u64;
        let capacity_bytes = target_bytes.clamp(MIN_SEGMENT_BYTES, max_bytes).next_power_of_two();
        let fill_bytes_per_second =
            ((FILL_RATE_FACTOR * bytes_per_second) as u64).max(MIN_FILL_BYTES_PER_SECOND);
        let number = self.segment.number + 1;
        Some(AllocatorCommand::PrepareSegment { number, capacity_bytes, fill_bytes_per_second })
    }
}
