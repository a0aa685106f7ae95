//! Writing one vote log segment.
//!
//! A segment is fully written and synced before its first use, so a later sync changes no file
//! system metadata. Each write is padded to whole pages, so it never touches a synced page.

use std::path::{Path, PathBuf};

use bexley_types::encode_value;

use crate::{
    error::Result,
    files::{DiskFile, PAGE_BYTES, align_buffer, rename_path},
    record::{HEADER_BYTES, RecordEncoder, RecordKind, get_record_bytes},
};

/// 64 syncs of one page each. It is all that an idle node allocates.
pub(super) const MIN_SEGMENT_BYTES: u64 = 256 << 10;
/// Short enough that a concurrent sync does not wait long behind it.
const ZERO_FILL_BYTES: usize = 256 << 10;

pub(super) fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:020}.votes"))
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".votes")?.parse().ok()
}

pub(super) struct VoteSegment {
    pub number: u64,
    /// The preallocated length. A write may extend the file beyond it.
    pub capacity_bytes: u64,
    file: DiskFile,
    encoder: RecordEncoder,
    /// The key of each new record, from which recovery learns that earlier records were synced.
    synced_offset: u64,
}

impl VoteSegment {
    /// Calls `wait_before_write` with the offset of each write of zeros.
    pub fn create_segment(
        directory: &Path,
        number: u64,
        capacity_bytes: u64,
        wait_before_write: impl Fn(u64),
    ) -> Result<Self> {
        let path = directory.join("segment.tmp");
        DiskFile::create_empty(&path)?;
        let file = DiskFile::open_for_direct_writing(&path)?;
        let mut zeros = Vec::new();
        let start = align_buffer(&mut zeros, ZERO_FILL_BYTES);
        zeros.resize(start + ZERO_FILL_BYTES, 0);
        for offset in (0..capacity_bytes).step_by(ZERO_FILL_BYTES) {
            wait_before_write(offset);
            let byte_count = ZERO_FILL_BYTES.min((capacity_bytes - offset) as usize);
            file.write_bytes(offset, &zeros[start..][..byte_count])?;
        }
        Self::recycle_file(directory, number, file)
    }

    /// Gives `file` a new salt, which invalidates its records, and only then a live name.
    pub fn recycle_file(directory: &Path, number: u64, file: DiskFile) -> Result<Self> {
        let capacity_bytes = file.get_length()?;
        let encoder = RecordEncoder { salt: rand::random(), offset: 0 };
        let mut segment = Self { number, capacity_bytes, file, encoder, synced_offset: 0 };
        let mut buffer = Vec::new();
        let start = align_buffer(&mut buffer, PAGE_BYTES);
        let payload = encode_value(&capacity_bytes);
        segment.encoder.append_record(&mut buffer, RecordKind::SegmentStart, number, &payload);
        segment.write_pages(&mut buffer, start)?;
        segment.sync_segment()?;
        let path = get_segment_path(directory, number);
        rename_path(&segment.file.path, &path)?;
        segment.file.path = path;
        Ok(segment)
    }

    pub fn get_offset(&self) -> u64 {
        self.encoder.offset
    }

    /// Writes `records`, and `SegmentEnd` if `is_last`, with one system call.
    pub fn write_records(
        &mut self,
        records: &[Vec<u8>],
        is_last: bool,
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        let record_bytes: usize = records.iter().map(|record| get_record_bytes(record.len())).sum();
        let start = align_buffer(buffer, record_bytes + HEADER_BYTES + PAGE_BYTES);
        for record in records {
            self.encoder.append_record(buffer, RecordKind::Entry, self.synced_offset, record);
        }
        if is_last {
            self.encoder.append_record(buffer, RecordKind::SegmentEnd, self.synced_offset, &[]);
        }
        self.write_pages(buffer, start)
    }

    /// Pads and writes the records in `buffer[start..]`.
    fn write_pages(&mut self, buffer: &mut Vec<u8>, start: usize) -> Result<()> {
        let gap_bytes = (buffer.len() - start).wrapping_neg() % PAGE_BYTES;
        if let Some(payload_bytes) = gap_bytes.checked_sub(HEADER_BYTES) {
            let padding = &[0; PAGE_BYTES][..payload_bytes];
            self.encoder.append_record(buffer, RecordKind::Padding, self.synced_offset, padding);
        }
        let pages = &buffer[start..];
        self.file.write_bytes(self.encoder.offset - pages.len() as u64, pages)
    }

    pub fn sync_segment(&mut self) -> Result<()> {
        if self.synced_offset < self.encoder.offset {
            self.file.sync_data()?;
            self.synced_offset = self.encoder.offset;
        }
        Ok(())
    }
}
