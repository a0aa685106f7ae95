//! Snapshot files: an indexed segment whose entries are the chunks, and then the manifest.
//!
//! A file gets its final name only when it is complete and durable.
//! Equal chunks give equal files, unless they are compressed.

use std::{path::Path, sync::Arc};

use bexley_types::{Digest, decode_value, merkle::hash_leaf};

use crate::{
    StorageError, files::DiskFile, indexed_segment::SegmentIndex,
    snapshot_writer::SnapshotFileWriter,
};

/// Writes `chunks` to `path` atomically and durably, and returns `hash_leaf` of each.
pub fn write_snapshot_file(
    path: &Path,
    chunks: &mut dyn Iterator<Item = Vec<u8>>,
) -> Result<Vec<Digest>, StorageError> {
    let mut writer = SnapshotFileWriter::create(path, None)?;
    for chunk in chunks {
        writer.append_chunk(&chunk)?;
    }
    writer.finish_file()
}

pub struct SnapshotFile {
    index: SegmentIndex,
    manifest: Vec<Digest>,
}

impl SnapshotFile {
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let mut index = SegmentIndex::load_index(Arc::new(DiskFile::open_for_reading(path)?))?;
        let chunk_count = index.offsets.len().saturating_sub(1);
        let encoded_manifest = index.locate_entry(chunk_count as u64)?.read_entry()?;
        let manifest_offset = index.offsets.pop().unwrap_or_default();
        let manifest = (decode_value::<Vec<Digest>>(&encoded_manifest).ok())
            .filter(|manifest| manifest.len() == chunk_count)
            .ok_or_else(|| StorageError::for_damage(path, manifest_offset))?;
        Ok(Self { index, manifest })
    }

    /// Returns `hash_leaf` of each chunk.
    pub fn get_manifest(&self) -> &[Digest] {
        &self.manifest
    }

    /// Checks the chunk against its digest in the manifest.
    pub fn read_chunk(&self, chunk_index: u32) -> Result<Vec<u8>, StorageError> {
        let chunk = self.index.locate_entry(chunk_index.into())?.read_entry()?;
        if hash_leaf(&chunk) != self.manifest[chunk_index as usize] {
            let path = self.index.file.path.clone();
            return Err(StorageError::ChunkMismatch { path, chunk_index });
        }
        Ok(chunk)
    }
}
