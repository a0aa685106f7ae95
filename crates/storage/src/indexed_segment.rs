//! Append-only files of entries with consecutive keys: block log segments and snapshots.
//!
//! The layout is `SegmentStart`, the entries, and, once sealed, `Index` and `SegmentEnd`. The key
//! of `SegmentEnd` is the offset of `Index`. The index is redundant, and a scan can rebuild it.

use std::{ops::Range, path::Path, sync::Arc};

use bexley_types::{MAX_SNAPSHOT_CHUNK_BYTES, encode_value};

use crate::{
    StorageError,
    error::Result,
    files::{DiskFile, PAGE_BYTES},
    record::{
        HEADER_BYTES, RecordEncoder, RecordKind, find_last_salt, read_header, read_record,
        read_record_of_kinds, read_value, scan_records,
    },
};

/// The dirty bytes after which a writer starts writeback.
const WRITEBACK_BYTES: u64 = 1 << 20;
const FIRST_ENTRY_OFFSET: u64 = HEADER_BYTES as u64;
/// The offset in an index of an entry that is lost.
pub(crate) const LOST_ENTRY_OFFSET: u64 = 0;

pub(crate) struct SegmentWriter {
    pub file: Arc<DiskFile>,
    pub first_key: u64,
    encoder: RecordEncoder,
    offsets: Vec<u64>,
    /// The range whose writeback starts once it is written.
    writeback_range: Range<u64>,
    buffer: Vec<u8>,
}

impl SegmentWriter {
    pub fn create_segment(path: &Path, first_key: u64, salt: u64) -> Result<Self> {
        let file = Arc::new(DiskFile::create_empty(path)?);
        let index = SegmentIndex { file, first_key, offsets: Vec::new() };
        let mut writer = Self::resume_segment(index, RecordEncoder { salt, offset: 0 });
        writer.write_record(RecordKind::SegmentStart, first_key, &[])?;
        Ok(writer)
    }

    pub fn resume_segment(index: SegmentIndex, encoder: RecordEncoder) -> Self {
        let SegmentIndex { file, first_key, offsets } = index;
        // Every node stores the same blocks. The random salt keeps their writebacks from coinciding,
        // which would delay the vote syncs of a whole quorum.
        let first_bytes = (encoder.salt % WRITEBACK_BYTES + 1).next_multiple_of(PAGE_BYTES as u64);
        Self {
            file,
            first_key,
            encoder,
            offsets,
            writeback_range: 0..first_bytes,
            buffer: Vec::new(),
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.offsets.len()
    }

    pub fn get_end_key(&self) -> u64 {
        self.first_key + self.offsets.len() as u64
    }

    pub fn get_length(&self) -> u64 {
        self.encoder.offset
    }

    /// Returns the entry's offset.
    pub fn append_entry(&mut self, payload: &[u8]) -> Result<u64> {
        let offset = self.write_record(RecordKind::Entry, self.get_end_key(), payload)?;
        self.offsets.push(offset);
        while self.encoder.offset >= self.writeback_range.end {
            let end = self.writeback_range.end;
            let range = std::mem::replace(&mut self.writeback_range, end..end + WRITEBACK_BYTES);
            self.file.write_back_range(range)?;
        }
        Ok(offset)
    }

    /// Writes the index, and syncs the file.
    pub fn seal_segment(&mut self) -> Result<()> {
        let index = encode_value(&self.offsets);
        let index_offset = self.write_record(RecordKind::Index, self.first_key, &index)?;
        self.write_record(RecordKind::SegmentEnd, index_offset, &[])?;
        self.file.set_length(self.encoder.offset)?;
        self.file.sync_data()
    }

    fn write_record(&mut self, kind: RecordKind, key: u64, payload: &[u8]) -> Result<u64> {
        let offset = self.encoder.offset;
        self.buffer.clear();
        self.encoder.append_record(&mut self.buffer, kind, key, payload);
        self.file.write_bytes(offset, &self.buffer).map(|()| offset)
    }
}

/// An open segment, and the offsets of its entries.
pub(crate) struct SegmentIndex {
    pub file: Arc<DiskFile>,
    pub first_key: u64,
    pub offsets: Vec<u64>,
}

pub(crate) struct SegmentScan {
    pub index: SegmentIndex,
    /// Positioned after the last valid entry.
    pub encoder: RecordEncoder,
    /// The file may hold intact entries that `index` lacks.
    pub is_partial: bool,
}

impl SegmentIndex {
    /// Reads the index of a sealed segment.
    pub fn load_index(file: Arc<DiskFile>) -> Result<Self> {
        let end_offset = file.get_length()?.saturating_sub(HEADER_BYTES as u64);
        let index_offset = read_record(&file, end_offset, RecordKind::SegmentEnd)?.0.key;
        let (header, offsets) = read_value(&file, index_offset, RecordKind::Index)?;
        Ok(Self { file, first_key: header.key, offsets })
    }

    /// Reads the whole file.
    pub fn rebuild_index(
        file: Arc<DiskFile>,
        first_key: u64,
        max_entry_count: usize,
    ) -> Result<SegmentScan> {
        // Only this writer's own records can be at these two offsets.
        let header = [0, FIRST_ENTRY_OFFSET]
            .into_iter()
            .map(|offset| read_header(&file, offset))
            .find(|it| !it.as_ref().is_err_and(|it| it.is_data_loss() || it.is_device_error()))
            .transpose()?;
        let (content, has_read_error) = file.read_available_content()?;
        let salt = header.map(|header| header.salt).or_else(|| find_last_salt(&content));
        let is_partial = has_read_error
            || (salt.is_none() && content.iter().skip(HEADER_BYTES).any(|it| *it != 0));
        let mut encoder = RecordEncoder { salt: salt.unwrap_or(0), offset: FIRST_ENTRY_OFFSET };
        let mut offsets = Vec::new();
        for record in salt.into_iter().flat_map(|salt| scan_records(&content, salt)) {
            let entry_index = record.header.key.wrapping_sub(first_key) as usize;
            let is_next = (offsets.len()..max_entry_count).contains(&entry_index);
            if record.header.has_kind(RecordKind::Entry) && is_next {
                offsets.resize(entry_index, LOST_ENTRY_OFFSET);
                offsets.push(record.offset);
                encoder.offset = record.offset + record.header.get_record_bytes();
            }
        }
        Ok(SegmentScan { index: Self { file, first_key, offsets }, encoder, is_partial })
    }

    pub fn locate_entry(&self, key: u64) -> Result<EntryLocation> {
        let index = key.wrapping_sub(self.first_key);
        match self.offsets.get(index as usize) {
            Some(&offset) if offset != LOST_ENTRY_OFFSET => {
                Ok(EntryLocation { file: self.file.clone(), offset, key })
            }
            _ => Err(StorageError::MissingEntry { path: self.file.path.clone(), index }),
        }
    }
}

/// Lets a caller read an entry without holding the lock that guards the index.
pub(crate) struct EntryLocation {
    file: Arc<DiskFile>,
    offset: u64,
    key: u64,
}

impl EntryLocation {
    pub fn read_entry(&self) -> Result<Vec<u8>> {
        let kinds = [RecordKind::Entry, RecordKind::CompressedEntry];
        let (header, payload) = read_record_of_kinds(&self.file, self.offset, &kinds)?;
        let entry = match header.has_kind(RecordKind::Entry) {
            true => Some(payload),
            false => decompress_chunk(&payload),
        };
        let error = || StorageError::for_damage(&self.file.path, self.offset);
        entry.filter(|_| header.key == self.key).ok_or_else(error)
    }
}

fn decompress_chunk(frame: &[u8]) -> Option<Vec<u8>> {
    let byte_count = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    zstd::bulk::decompress(frame, byte_count.min(MAX_SNAPSHOT_CHUNK_BYTES as u64) as usize).ok()
}
