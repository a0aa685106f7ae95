//! Writes a snapshot file in the layout of an indexed segment.
//!
//! Writes bypass the page cache, from one reused buffer. Each is short and complete before the
//! next starts, so a vote log sync queues behind at most one, and no fresh memory is touched.

use std::path::{Path, PathBuf};

use bexley_types::{Digest, MAX_SNAPSHOT_CHUNK_BYTES, encode_value, merkle::hash_leaf};
use zstd::bulk::Compressor;

use crate::{
    StorageError,
    error::Result,
    files::{DiskFile, PAGE_BYTES, align_buffer, remove_path, rename_path},
    record::{RecordEncoder, RecordKind, get_record_bytes},
};

/// A snapshot is never scanned or recycled, so its salt can be constant.
const SNAPSHOT_SALT: u64 = u64::from_le_bytes(*b"SNAPSHOT");
const WRITE_BYTES: usize = 256 << 10;
/// Accounts shrink to 40% at about 770 MB/s. See `journal/snapshot-disk-load.md`.
const COMPRESSION_LEVEL: i32 = -1;

/// Dropping an unfinished writer removes its temporary file.
pub(crate) struct SnapshotFileWriter {
    path: PathBuf,
    file: DiskFile,
    encoder: RecordEncoder,
    compressor: Option<Compressor<'static>>,
    offsets: Vec<u64>,
    manifest: Vec<Digest>,
    /// `buffer[start..]` is page-aligned, and holds the bytes from `written_bytes` on.
    buffer: Vec<u8>,
    start: usize,
    written_bytes: u64,
}

pub(crate) fn create_temporary_path(path: &Path) -> PathBuf {
    path.with_added_extension(format!("{:x}.tmp", rand::random::<u64>()))
}

impl SnapshotFileWriter {
    /// Overwrites the file at `spare_path`, if any, instead of creating one.
    pub fn create(path: &Path, spare_path: Option<PathBuf>) -> Result<Self> {
        let temporary_path = spare_path.unwrap_or_else(|| create_temporary_path(path));
        let mut buffer = Vec::new();
        let mut writer = Self {
            path: path.to_owned(),
            file: DiskFile::open_for_direct_writing(&temporary_path)?,
            encoder: RecordEncoder { salt: SNAPSHOT_SALT, offset: 0 },
            compressor: None,
            offsets: Vec::new(),
            manifest: Vec::new(),
            start: align_buffer(&mut buffer, PAGE_BYTES),
            buffer,
            written_bytes: 0,
        };
        writer.append_record(RecordKind::SegmentStart, 0, &[])?;
        Ok(writer)
    }

    pub fn enable_compression(&mut self) {
        self.compressor = Some(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    }

    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        let (chunk_bytes, limit_bytes) = (chunk.len(), MAX_SNAPSHOT_CHUNK_BYTES);
        if chunk_bytes > limit_bytes {
            return Err(StorageError::ChunkTooLarge { chunk_bytes, limit_bytes });
        }
        self.manifest.push(hash_leaf(chunk));
        let frame =
            (self.compressor.as_mut()).map(|it| it.compress(chunk).expect("any bytes compress"));
        match frame.filter(|frame| frame.len() < chunk_bytes) {
            Some(frame) => self.append_entry(RecordKind::CompressedEntry, &frame),
            None => self.append_entry(RecordKind::Entry, chunk),
        }
    }

    /// Makes the file durable under its final name, and returns `hash_leaf` of each chunk.
    pub fn finish_file(mut self) -> Result<Vec<Digest>> {
        self.append_entry(RecordKind::Entry, &encode_value(&self.manifest))?;
        let index_offset = self.encoder.offset;
        self.append_record(RecordKind::Index, 0, &encode_value(&self.offsets))?;
        self.append_record(RecordKind::SegmentEnd, index_offset, &[])?;
        let padded_bytes = (self.buffer.len() - self.start).next_multiple_of(PAGE_BYTES);
        self.buffer.resize(self.start + padded_bytes, 0);
        self.write_pages()?;
        self.file.set_length(self.encoder.offset)?;
        self.file.sync_data()?;
        rename_path(&self.file.path, &self.path)?;
        Ok(std::mem::take(&mut self.manifest))
    }

    fn append_entry(&mut self, kind: RecordKind, payload: &[u8]) -> Result<()> {
        self.offsets.push(self.encoder.offset);
        self.append_record(kind, self.offsets.len() as u64 - 1, payload)
    }

    fn append_record(&mut self, kind: RecordKind, key: u64, payload: &[u8]) -> Result<()> {
        // The extra page is for the padding of the last write.
        let required_bytes = self.buffer.len() + get_record_bytes(payload.len()) + PAGE_BYTES;
        if required_bytes > self.buffer.capacity() {
            let (previous, previous_start) = (std::mem::take(&mut self.buffer), self.start);
            self.start = align_buffer(&mut self.buffer, 2 * required_bytes);
            self.buffer.extend_from_slice(&previous[previous_start..]);
        }
        self.encoder.append_record(&mut self.buffer, kind, key, payload);
        if self.buffer.len() - self.start >= WRITE_BYTES { self.write_pages() } else { Ok(()) }
    }

    /// Writes the buffer's whole pages, and keeps the remainder.
    fn write_pages(&mut self) -> Result<()> {
        let end = self.buffer.len() - (self.buffer.len() - self.start) % PAGE_BYTES;
        for pages in self.buffer[self.start..end].chunks(2 * WRITE_BYTES) {
            self.file.write_bytes(self.written_bytes, pages)?;
            self.written_bytes += pages.len() as u64;
        }
        self.buffer.drain(self.start..end);
        Ok(())
    }
}

impl Drop for SnapshotFileWriter {
    fn drop(&mut self) {
        // The next start removes a temporary file that remains.
        let _ = remove_path(&self.file.path);
    }
}
