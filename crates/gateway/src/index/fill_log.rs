//! Fill records in append-only files: one segment per hour of block time, named by its first height.
//!
//! A record is its Postcard bytes and their CRC-32. Offsets are a function of the chain, so a block
//! that is applied again overwrites its own bytes.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bexley_types::{BlockHeight, SECOND_US, Timestamp};
use serde::{Deserialize, Serialize};

use super::{FillRecord, IndexError};

const HOUR_US: u64 = 3_600 * SECOND_US;
/// Above the size of a record whose every varint has its maximum length.
const MAX_RECORD_BYTES: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Segment {
    hour: u64,
    first_height: BlockHeight,
}

/// The retained segments, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Segments {
    segments: Vec<Segment>,
    /// The length of the last segment.
    end_offset: u64,
}

impl Segments {
    /// Returns whether the segments ascend, and one exists unless `height` is 0.
    pub fn is_valid_at(&self, height: BlockHeight) -> bool {
        self.segments.is_empty() == (height.0 == 0)
            && (self.segments).is_sorted_by(|left, right| {
                left.hour < right.hour && left.first_height < right.first_height
            })
    }

    /// Returns the lowest height whose fills are retained.
    pub fn get_first_height(&self) -> BlockHeight {
        self.segments.first().map_or(BlockHeight(1), |segment| segment.first_height)
    }

    /// Starts a segment if `timestamp` is in a later hour, and then removes those that ended
    /// `retention_hours` earlier. A `retention_hours` of 0 removes none.
    pub fn start_block(&mut self, height: BlockHeight, timestamp: Timestamp, retention_hours: u32) {
        let hour = timestamp.0 / HOUR_US;
        if self.segments.last().is_none_or(|last| last.hour < hour) {
            self.segments.pop_if(|last| last.first_height == height);
            self.segments.push(Segment { hour, first_height: height });
            self.end_offset = 0;
            self.segments.retain(|segment| is_retained(segment.hour, hour, retention_hours));
        }
    }

    /// If the block `height` would be pruned by `newest_time`, prunes it and every earlier block now,
    /// and returns `true`.
    pub fn skip_expired_block(
        &mut self,
        height: BlockHeight,
        [timestamp, newest_time]: [Timestamp; 2],
        retention_hours: u32,
    ) -> bool {
        let is_expired =
            !is_retained(timestamp.0 / HOUR_US, newest_time.0 / HOUR_US, retention_hours);
        if is_expired {
            // The next stored block replaces this empty segment.
            self.segments = vec![Segment { hour: 0, first_height: height.next() }];
        }
        is_expired
    }

    /// Fails if a file lacks synced records of the blocks up to `height`. Only the last segment's
    /// length is stored, so a read detects the truncation of an earlier one.
    pub fn check_files(&self, directory: &Path, height: BlockHeight) -> Result<(), IndexError> {
        let min_lengths = std::iter::once(self.end_offset).chain(std::iter::repeat(0));
        let segments = self.segments.iter().rev().zip(min_lengths);
        for (segment, min_length) in segments.filter(|(it, _)| it.first_height <= height) {
            let path = get_segment_path(directory, segment.first_height);
            if !path.try_exists()? || path.metadata()?.len() < min_length {
                return Err(IndexError::TruncatedSegment { path });
            }
        }
        Ok(())
    }

    /// Returns the first height of the segment that holds `height`, which must be retained.
    fn find_start(&self, height: BlockHeight) -> BlockHeight {
        let end_index = self.segments.partition_point(|segment| segment.first_height <= height);
        self.segments[end_index - 1].first_height
    }
}

fn is_retained(hour: u64, newest_hour: u64, retention_hours: u32) -> bool {
    retention_hours == 0 || newest_hour.saturating_sub(hour) <= retention_hours.into()
}

fn get_segment_path(directory: &Path, first_height: BlockHeight) -> PathBuf {
    directory.join(format!("{:020}", first_height.0))
}

pub struct FillWriter {
    directory: PathBuf,
    /// The open segment and its first height.
    file: Option<(BlockHeight, File)>,
}

impl FillWriter {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        Ok(Self { directory, file: None })
    }

    /// Returns the offset of each of `records`, which are those of the block `height`.
    pub fn append_records(
        &mut self,
        segments: &mut Segments,
        height: BlockHeight,
        records: &[FillRecord],
    ) -> Result<Vec<u64>, IndexError> {
        let (mut bytes, mut offsets) = (Vec::new(), Vec::with_capacity(records.len()));
        let mut buffer = [0; MAX_RECORD_BYTES];
        for record in records {
            offsets.push(segments.end_offset + bytes.len() as u64);
            let encoded = postcard::to_slice(record, &mut buffer)?;
            bytes.extend_from_slice(encoded);
            bytes.extend(crc32fast::hash(encoded).to_le_bytes());
        }
        self.open_segment(segments.find_start(height))?
            .write_all_at(&bytes, segments.end_offset)?;
        segments.end_offset += bytes.len() as u64;
        Ok(offsets)
    }

    fn open_segment(&mut self, first_height: BlockHeight) -> io::Result<&File> {
        if self.file.as_ref().is_none_or(|(height, _)| *height != first_height) {
            self.sync_records()?;
            let path = get_segment_path(&self.directory, first_height);
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            File::open(&self.directory)?.sync_all()?;
            self.file = Some((first_height, file));
        }
        Ok(&self.file.as_ref().expect("the segment is open").1)
    }

    pub fn sync_records(&self) -> io::Result<()> {
        self.file.iter().try_for_each(|(_, file)| file.sync_data())
    }

    pub fn remove_segments_below(&self, first_height: BlockHeight) -> io::Result<()> {
        let first_path = get_segment_path(&self.directory, first_height);
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path < first_path {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// Serves one query, and keeps the last segment that it read open.
pub struct FillReader<'a> {
    directory: &'a Path,
    segments: &'a Segments,
    file: Option<(BlockHeight, File)>,
}

impl<'a> FillReader<'a> {
    pub fn new(directory: &'a Path, segments: &'a Segments) -> Self {
        Self { directory, segments, file: None }
    }

    pub fn read_record(
        &mut self,
        height: BlockHeight,
        offset: u64,
    ) -> Result<FillRecord, IndexError> {
        let first_height = self.segments.find_start(height);
        let file = match self.file.take_if(|(height, _)| *height == first_height) {
            Some((_, file)) => file,
            None => File::open(get_segment_path(self.directory, first_height))?,
        };
        let mut buffer = [0; MAX_RECORD_BYTES];
        let length = file.read_at(&mut buffer, offset)?;
        self.file = Some((first_height, file));
        let (record, rest) = postcard::take_from_bytes(&buffer[..length])?;
        let checksum = crc32fast::hash(&buffer[..length - rest.len()]).to_le_bytes();
        rest.starts_with(&checksum).then_some(record).ok_or(IndexError::Checksum { height, offset })
    }
}
