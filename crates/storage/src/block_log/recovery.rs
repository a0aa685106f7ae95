//! Opening a block log.

use std::{path::Path, sync::Arc};

use bexley_types::Tier;

use super::{BlockLog, Insertion, MAX_BLOCKS_PER_SEGMENT, parse_segment_name};
use crate::{
    error::{Result, allow_data_loss},
    files::{
        DiskFile, create_directory, list_file_names, remove_path, rename_path, sync_directory,
    },
    indexed_segment::{SegmentIndex, SegmentWriter},
    record::RecordEncoder,
    store::get_tier_name,
};

/// A node renames a segment about once a second at most, so a second attempt usually succeeds.
const MAX_LISTING_ATTEMPTS: usize = 16;

impl BlockLog {
    fn new(data_directory: &Path, tier: Tier) -> Self {
        let directory = data_directory.join(format!("{}_blocks", get_tier_name(tier)));
        Self {
            directory,
            state: Default::default(),
            queue_has_capacity: Default::default(),
            rename_lock: Default::default(),
            insertion_lock: Default::default(),
        }
    }

    /// Seals the open segment, which makes every recovered block durable.
    pub fn recover_log(data_directory: &Path, tier: Tier) -> Result<Self> {
        let log = Self::new(data_directory, tier);
        create_directory(&log.directory)?;
        for first_height in log.add_sealed_segments(&list_file_names(&log.directory)?) {
            log.seal_recovered_segment(first_height)?;
        }
        sync_directory(&log.directory)?;
        let mut state = log.state.lock();
        state.durable_end = state.heights.last().map_or(0, |range| range.end);
        drop(state);
        Ok(log)
    }

    pub(super) fn open_read_only(data_directory: &Path, tier: Tier) -> Result<Self> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let log = Self::new(data_directory, tier);
            // A node creates the log's directory at its first start.
            if data_directory.is_dir() && !log.directory.exists() {
                return Ok(log);
            }
            let names = list_file_names(&log.directory)?;
            let open_file = (log.add_sealed_segments(&names).pop())
                .map(|start| (start, DiskFile::open_for_reading(&log.get_open_path(start))));
            // A listing can miss a file that is renamed meanwhile.
            if attempt_count < MAX_LISTING_ATTEMPTS && names != list_file_names(&log.directory)? {
                continue;
            }
            if let Some((first_height, file)) = open_file {
                let scan = log.scan_open_segment(file?, first_height)?;
                log.state.lock().open_segment = scan.map(|(index, _)| index);
            }
            return Ok(log);
        }
    }

    /// Returns the first heights of the open segments among `names`.
    fn add_sealed_segments(&self, names: &[String]) -> Vec<u64> {
        let mut state = self.state.lock();
        for insertion in names.iter().filter_map(|name| Insertion::parse_name(name)) {
            state.add_insertion(insertion);
        }
        let mut open_heights = Vec::new();
        for (start, end) in names.iter().filter_map(|name| parse_segment_name(name)) {
            match end {
                Some(end) => {
                    state.sealed_segments.insert(start, end);
                    state.heights.insert(start..end);
                }
                None => open_heights.push(start),
            }
        }
        open_heights
    }

    /// Adds the segment's valid blocks to the heights. Returns `None` if it has none.
    fn scan_open_segment(
        &self,
        file: DiskFile,
        first_height: u64,
    ) -> Result<Option<(SegmentIndex, RecordEncoder)>> {
        let scan =
            SegmentIndex::rebuild_index(Arc::new(file), first_height, MAX_BLOCKS_PER_SEGMENT);
        let scan = allow_data_loss(scan)?.filter(|(index, _)| !index.offsets.is_empty());
        if let Some((index, _)) = &scan {
            let range = first_height..first_height + index.offsets.len() as u64;
            let mut state = self.state.lock();
            state.heights.insert(range.clone());
            state.remove_lost_heights(range, Some(index));
        }
        Ok(scan)
    }

    fn seal_recovered_segment(&self, first_height: u64) -> Result<()> {
        let path = self.get_open_path(first_height);
        match self.scan_open_segment(DiskFile::open_for_writing(&path)?, first_height)? {
            Some((index, encoder)) => {
                self.seal_segment(SegmentWriter::resume_segment(index, encoder))
            }
            None => remove_path(&path),
        }
    }

    pub(super) fn seal_segment(&self, mut segment: SegmentWriter) -> Result<()> {
        let range = segment.first_key..segment.get_end_key();
        segment.seal_segment()?;
        rename_path(&segment.file.path, &self.get_sealed_path(&range))?;
        let mut state = self.state.lock();
        state.sealed_segments.insert(range.start, range.end);
        state.open_segment = None;
        Ok(())
    }
}
