//! The finalized blocks of one tier.
//!
//! A segment holds consecutive heights. Only the newest can be open; a sealed one is immutable,
//! and its file name gives its heights. Opening a log therefore reads one directory listing and at
//! most one segment. Damage in a sealed segment is found, and reported, when a read reaches it.
//!
//! No I/O happens under the state's lock.

mod insertion;
mod recovery;
mod writer;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bexley_types::{BlockHeight, Tier};
use parking_lot::{Condvar, Mutex, RwLock};
use rangemap::{RangeMap, RangeSet};

use self::insertion::Insertion;
pub(crate) use self::writer::BlockLogWriter;
use crate::{
    StorageError,
    error::{Result, allow_data_loss},
    files::DiskFile,
    indexed_segment::{EntryLocation, LOST_ENTRY_OFFSET, SegmentIndex},
    record::get_record_bytes,
};

/// Keeps a segment's index at 128 KiB.
const MAX_BLOCKS_PER_SEGMENT: usize = 16_384;
/// Bounds the open files and loaded indexes of one log.
const CACHED_SEGMENT_COUNT: usize = 8;
/// About four seconds of the order log at its highest rate.
const MAX_QUEUED_BYTES: usize = 256 << 20;

#[derive(Default)]
struct LogState {
    /// The readable heights, queued ones included.
    heights: RangeSet<u64>,
    /// The heights whose read failed. Their files are kept until they are replaced or pruned.
    lost_heights: RangeSet<u64>,
    /// The path and the first height of each `.unread` file.
    unread_segments: Vec<(PathBuf, u64)>,
    /// The heights that this process has pruned, which it does not copy from those files again.
    pruned_heights: RangeSet<u64>,
    durable_end: u64,
    /// Appended but not yet written, oldest first.
    queued_blocks: VecDeque<(u64, Arc<Vec<u8>>)>,
    queued_bytes: usize,
    /// The end height of each sealed segment, by first height.
    sealed_segments: BTreeMap<u64, u64>,
    open_segment: Option<SegmentIndex>,
    /// In `sequence` order.
    insertions: Vec<Insertion>,
    /// The part of `heights` and `lost_heights` that is read from an insertion.
    inserted_heights: RangeMap<u64, Insertion>,
    /// The most recently used is last.
    cached_segments: Vec<SegmentIndex>,
    /// Changes when stored blocks are discarded, which invalidates the reads in progress.
    generation: u64,
}

enum BlockLocation {
    Queued(Arc<Vec<u8>>),
    Indexed(Result<EntryLocation>),
    /// In a sealed segment whose index is not loaded.
    Sealed(Range<u64>),
    Inserted(Insertion),
}

impl LogState {
    fn locate_block(&mut self, height: u64) -> Option<BlockLocation> {
        if let Some((_, block)) = self.queued_blocks.iter().rfind(|(queued, _)| *queued == height) {
            return Some(BlockLocation::Queued(block.clone()));
        }
        if let Some(insertion) = self.inserted_heights.get(&height) {
            return Some(BlockLocation::Inserted(*insertion));
        }
        if let Some(index) = self.open_segment.as_ref().filter(|index| index.first_key <= height) {
            return Some(BlockLocation::Indexed(index.locate_entry(height)));
        }
        let (&start, &end) =
            self.sealed_segments.range(..=height).next_back().filter(|it| height < *it.1)?;
        let Some(position) = self.cached_segments.iter().position(|it| it.first_key == start)
        else {
            return Some(BlockLocation::Sealed(start..end));
        };
        self.cached_segments[position..].rotate_left(1);
        Some(BlockLocation::Indexed(self.cached_segments.last()?.locate_entry(height)))
    }

    fn remove_heights(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.inserted_heights.remove(range.clone());
            self.lost_heights.remove(range.clone());
            self.heights.remove(range);
        }
    }

    fn add_heights(&mut self, range: Range<u64>) {
        self.lost_heights.remove(range.clone());
        self.heights.insert(range);
    }

    fn mark_lost(&mut self, range: Range<u64>) {
        self.lost_heights.extend(self.heights.intersection(&[range.clone()].into()));
        self.heights.remove(range);
    }

    /// Returns whether every height in `range` was pruned or discarded.
    fn is_deletable(&self, range: &Range<u64>) -> bool {
        !self.heights.overlaps(range) && !self.lost_heights.overlaps(range)
    }

    fn remove_appended_heights(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            let gaps: Vec<_> = self.inserted_heights.gaps(&range).collect();
            gaps.into_iter().for_each(|gap| self.mark_lost(gap));
        }
    }

    /// Removes from `range` the heights that `index` lacks. A queued or inserted block replaces a
    /// lost one.
    fn remove_lost_heights(&mut self, range: Range<u64>, index: Option<&SegmentIndex>) {
        let end = self.get_lowest_queued_height().min(range.end);
        let offsets = index.map_or(&[][..], |index| &index.offsets);
        for (height, offset) in (range.start..end).zip(offsets) {
            if *offset == LOST_ENTRY_OFFSET {
                self.remove_appended_heights(height..height + 1);
            }
        }
        self.remove_appended_heights(range.start.saturating_add(offsets.len() as u64)..end);
    }

    /// An insertion is durable at once, so this includes those that no unsynced block precedes.
    fn extend_durable_end(&mut self) {
        let (start, end) = (self.durable_end, self.heights.last().map_or(0, |range| range.end));
        if start < end
            && !self.inserted_heights.gaps(&(start..end)).any(|gap| self.heights.overlaps(&gap))
        {
            self.durable_end = end;
        }
    }

    fn get_lowest_queued_height(&self) -> u64 {
        self.queued_blocks.iter().map(|(height, _)| *height).min().unwrap_or(u64::MAX)
    }
}

pub(crate) struct BlockLog {
    directory: PathBuf,
    state: Mutex<LogState>,
    queue_has_capacity: Condvar,
    /// Held exclusively while a sealed segment's file name differs from the one in the state.
    rename_lock: RwLock<()>,
    insertion_lock: Mutex<()>,
}

impl BlockLog {
    pub fn list_ranges(&self) -> Vec<Range<BlockHeight>> {
        let state = self.state.lock();
        state.heights.iter().map(|range| BlockHeight(range.start)..BlockHeight(range.end)).collect()
    }

    pub fn list_sealed_ranges(&self) -> Vec<Range<BlockHeight>> {
        let state = self.state.lock();
        let segments = state.sealed_segments.iter().map(|(start, end)| *start..*end);
        let ranges = segments.chain(state.insertions.iter().map(Insertion::get_heights));
        ranges.map(|range| BlockHeight(range.start)..BlockHeight(range.end)).collect()
    }

    pub fn get_durable_end(&self) -> BlockHeight {
        BlockHeight(self.state.lock().durable_end)
    }

    pub fn queue_block(&self, BlockHeight(height): BlockHeight, block: Vec<u8>) {
        let mut state = self.state.lock();
        self.queue_has_capacity
            .wait_while(&mut state, |state| state.queued_bytes >= MAX_QUEUED_BYTES);
        state.remove_heights(height..u64::MAX);
        state.heights.insert(height..height + 1);
        state.durable_end = state.durable_end.min(height);
        state.queued_bytes += get_record_bytes(block.len());
        state.queued_blocks.push_back((height, Arc::new(block)));
    }

    pub fn hide_blocks(&self, heights: &Range<BlockHeight>) {
        let (range, mut state) = (heights.start.0..heights.end.0, self.state.lock());
        state.pruned_heights.extend((!range.is_empty()).then(|| range.clone()));
        state.remove_heights(range);
    }

    pub fn has_unlisted_blocks(&self) -> bool {
        let state = self.state.lock();
        !state.lost_heights.is_empty() || !state.unread_segments.is_empty()
    }

    pub fn read_block(&self, BlockHeight(height): BlockHeight) -> Option<Vec<u8>> {
        self.read_block_in(|state| &state.heights, height)
    }

    /// Reads each run of lost blocks up to its first failure, and lists the intact ones again.
    /// Returns whether there was one.
    pub fn retry_lost_blocks(&self) -> bool {
        let mut state = self.state.lock();
        let runs = state.lost_heights.clone();
        // An index that was rebuilt during a read error lacks intact blocks.
        let evicted: Vec<_> = state.cached_segments.extract_if(.., |_| !runs.is_empty()).collect();
        drop((state, evicted));
        let is_readable = |it: &u64| self.read_block_in(|state| &state.lost_heights, *it).is_some();
        let mut has_new_blocks = false;
        for height in runs.into_iter().flat_map(|run| run.take_while(is_readable)) {
            let mut state = self.state.lock();
            if state.lost_heights.contains(&height) {
                state.add_heights(height..height + 1);
                has_new_blocks = true;
            }
        }
        has_new_blocks
    }

    fn read_block_in(
        &self,
        get_heights: fn(&LogState) -> &RangeSet<u64>,
        height: u64,
    ) -> Option<Vec<u8>> {
        loop {
            let (location, generation) = {
                let mut state = self.state.lock();
                get_heights(&state).get(&height)?;
                (state.locate_block(height)?, state.generation)
            };
            let is_inserted = matches!(location, BlockLocation::Inserted(_));
            let result = match location {
                BlockLocation::Inserted(insertion) => self.locate_inserted_block(insertion, height),
                BlockLocation::Queued(block) => return Some(block.to_vec()),
                BlockLocation::Indexed(location) => location,
                BlockLocation::Sealed(range) => self.load_segment(range, height, generation),
            };
            let error = match result.and_then(|location| location.read_entry()) {
                Ok(block) => return Some(block),
                Err(error) => error,
            };
            let mut state = self.state.lock();
            if state.generation == generation {
                let is_lost = error.is_data_loss() || error.is_device_error();
                if is_lost && is_inserted {
                    state.mark_lost(height..height + 1);
                } else if is_lost {
                    state.remove_lost_heights(height..height + 1, None);
                }
                drop(state);
                tracing::warn!(height, %error, "cannot read a stored block");
                return None;
            }
        }
    }

    /// Caches the index of the sealed segment `range`, and locates `height` in it.
    fn load_segment(
        &self,
        range: Range<u64>,
        height: u64,
        generation: u64,
    ) -> Result<EntryLocation> {
        let _stable_names = self.rename_lock.read();
        let result = read_segment_index(&self.get_sealed_path(&range), range.start);
        // Declared first, so that its file closes after the lock is released.
        let _evicted;
        let mut state = self.state.lock();
        let is_current = state.generation == generation;
        if is_current && result.as_ref().err().is_none_or(StorageError::is_data_loss) {
            state.remove_lost_heights(range, result.as_ref().ok());
        }
        let index = result?;
        let location = index.locate_entry(height);
        if is_current {
            let is_full = state.cached_segments.len() == CACHED_SEGMENT_COUNT;
            _evicted = is_full.then(|| state.cached_segments.remove(0));
            state.cached_segments.push(index);
        }
        location
    }

    fn get_sealed_path(&self, range: &Range<u64>) -> PathBuf {
        self.directory.join(format!("{:020}-{:020}.blocks", range.start, range.end))
    }

    fn get_open_path(&self, first_height: u64) -> PathBuf {
        self.directory.join(format!("{first_height:020}-open.blocks"))
    }
}

/// Returns the first height, and the end height if the segment is sealed.
fn parse_segment_name(name: &str) -> Option<(u64, Option<u64>)> {
    let (start, end) = name.strip_suffix(".blocks")?.split_once('-')?;
    let start = start.parse().ok()?;
    match end {
        "open" => Some((start, None)),
        end => end.parse().ok().filter(|end| *end > start).map(|end| (start, Some(end))),
    }
}

fn read_segment_index(path: &Path, first_height: u64) -> Result<SegmentIndex> {
    let file = Arc::new(DiskFile::open_for_reading(path)?);
    match allow_data_loss(SegmentIndex::load_index(file.clone())) {
        Ok(Some(index)) if index.first_key == first_height => Ok(index),
        Err(error) if !error.is_device_error() => Err(error),
        _ => Ok(SegmentIndex::rebuild_index(file, first_height, MAX_BLOCKS_PER_SEGMENT)?.index),
    }
}

/// Reads the blocks that a data directory held at `open`. It takes no lock and writes nothing, so
/// it works beside a running node.
pub struct BlockLogReader(BlockLog);

impl BlockLogReader {
    pub fn open(data_directory: &Path, tier: Tier) -> Result<Self> {
        BlockLog::open_read_only(data_directory, tier).map(Self)
    }

    /// Returns ascending, disjoint, non-adjacent ranges.
    pub fn list_ranges(&self) -> Vec<Range<BlockHeight>> {
        self.0.list_ranges()
    }

    /// Returns `None` for a block that is absent, damaged, or pruned since `open`.
    pub fn read_block(&self, height: BlockHeight) -> Option<Vec<u8>> {
        self.0.read_block(height)
    }
}
