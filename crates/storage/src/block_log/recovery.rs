//! Opening a block log.

use std::{path::Path, sync::Arc};

use bexley_types::{BlockHeight, Tier};
use rangemap::RangeSet;

use super::{BlockLog, Insertion, MAX_BLOCKS_PER_SEGMENT, parse_segment_name};
use crate::{
    error::Result,
    files::{
        DiskFile, create_directory, list_file_names, remove_path, rename_path, sync_directory,
    },
    indexed_segment::{LOST_ENTRY_OFFSET, SegmentIndex, SegmentScan, SegmentWriter},
    store::get_tier_name,
};

/// A node renames a segment about once a second at most, so a second attempt usually succeeds.
const MAX_LISTING_ATTEMPTS: usize = 16;

/// Returns the first height of a segment that an earlier start could not read completely.
fn parse_unread_name(name: &str) -> Option<u64> {
    name.strip_suffix(".unread")?.split_once('-')?.0.parse().ok()
}

fn scan_segment(file: DiskFile, first_height: u64) -> Result<SegmentScan> {
    SegmentIndex::rebuild_index(Arc::new(file), first_height, MAX_BLOCKS_PER_SEGMENT)
}

fn scan_unread_segment(path: &Path, first_height: u64) -> Result<SegmentScan> {
    scan_segment(DiskFile::open_for_reading(path)?, first_height)
}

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
        for name in list_file_names(&log.directory)? {
            if let Some(first_height) = parse_unread_name(&name) {
                let path = log.directory.join(name);
                log.state.lock().unread_segments.push((path.clone(), first_height));
                log.copy_unread_segment(scan_unread_segment(&path, first_height)?)?;
            }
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
                let index = scan_segment(file?, first_height)?.index;
                log.add_scanned_heights(&index);
                log.state.lock().open_segment = Some(index);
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

    fn add_scanned_heights(&self, index: &SegmentIndex) {
        let range = index.first_key..index.first_key + index.offsets.len() as u64;
        if !range.is_empty() {
            let mut state = self.state.lock();
            state.heights.insert(range.clone());
            state.remove_lost_heights(range, Some(index));
        }
    }

    fn seal_recovered_segment(&self, first_height: u64) -> Result<()> {
        let path = self.get_open_path(first_height);
        let file = DiskFile::open_for_writing(&path)?;
        // After a failed sync, the kernel caches the pages that it did not write as clean ones.
        file.evict_cached_pages(0)?;
        let SegmentScan { index, encoder, is_partial } = scan_segment(file, first_height)?;
        if is_partial {
            let name = format!("{first_height:020}-{:x}.unread", rand::random::<u64>());
            rename_path(&path, &self.directory.join(name))
        } else if index.offsets.is_empty() {
            remove_path(&path)
        } else {
            self.add_scanned_heights(&index);
            self.seal_segment(SegmentWriter::resume_segment(index, encoder))
        }
    }

    /// Repeats the copies that the start could not complete, and returns whether it inserted a block.
    /// Only a failed write is an error.
    pub fn retry_unread_segments(&self) -> Result<bool> {
        let segments = self.state.lock().unread_segments.clone();
        let mut has_new_blocks = false;
        for (path, first_height) in segments {
            match scan_unread_segment(&path, first_height) {
                Ok(scan) => has_new_blocks |= self.copy_unread_segment(scan)?,
                Err(error) => tracing::warn!(%error, "cannot read an unread segment"),
            }
        }
        if has_new_blocks {
            self.state.lock().extend_durable_end();
        }
        Ok(has_new_blocks)
    }

    /// Inserts the scanned blocks that the log lacks, and returns whether there was one. Deletes the
    /// file only if it was read completely.
    fn copy_unread_segment(&self, scan: SegmentScan) -> Result<bool> {
        let SegmentScan { index, mut is_partial, .. } = scan;
        let (path, mut has_new_blocks) = (&index.file.path, false);
        let missing: RangeSet<u64> = (index.offsets.iter().zip(index.first_key..))
            .filter(|(offset, height)| {
                let state = self.state.lock();
                **offset != LOST_ENTRY_OFFSET
                    && !state.heights.contains(height)
                    && !state.pruned_heights.contains(height)
            })
            .map(|(_, height)| height..height + 1)
            .collect();
        for range in missing {
            let read_block = |height| index.locate_entry(height).ok()?.read_entry().ok();
            let blocks: Vec<_> = range.clone().map_while(read_block).collect();
            is_partial |= range.start + (blocks.len() as u64) < range.end;
            self.insert_blocks(BlockHeight(range.start), &blocks)?;
            has_new_blocks |= !blocks.is_empty();
        }
        if is_partial {
            tracing::warn!(?path, "cannot read the whole segment; it stays for another attempt");
        } else {
            self.state.lock().unread_segments.retain(|(other, _)| other != path);
            remove_path(path)?;
        }
        Ok(has_new_blocks)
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
