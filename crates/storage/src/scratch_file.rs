//! A file without a name, for data that a start derives again. It is never synced.

use std::{ops::Range, path::Path};

use bexley_types::{SCRATCH_BLOCK_BYTES, ScratchFile};
use parking_lot::RwLock;

use crate::{
    StorageError,
    error::{Result, exit_on_error},
    files::{DiskFile, remove_path},
    snapshot_writer::create_temporary_path,
};

pub(crate) struct DiskScratchFile {
    file: DiskFile,
    /// Of each block. They stay in memory, so that a lost write is detected too.
    checksums: RwLock<Vec<u32>>,
}

impl DiskScratchFile {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = DiskFile::create_empty(&create_temporary_path(&directory.join("scratch")))?;
        remove_path(&file.path)?;
        Ok(Self { file, checksums: RwLock::default() })
    }

    fn read_checked_bytes(&self, range: Range<usize>) -> Result<Vec<u8>> {
        let blocks = range.start / SCRATCH_BLOCK_BYTES..range.end.div_ceil(SCRATCH_BLOCK_BYTES);
        let offset = blocks.start * SCRATCH_BLOCK_BYTES;
        let bytes = self.file.read_bytes(offset as u64, blocks.len() * SCRATCH_BLOCK_BYTES)?;
        let checksums = bytes.chunks(SCRATCH_BLOCK_BYTES).map(crc32fast::hash);
        if !checksums.eq(self.checksums.read()[blocks].iter().copied()) {
            return Err(StorageError::for_damage(&self.file.path, offset as u64));
        }
        Ok(bytes[range.start - offset..range.end - offset].to_vec())
    }
}

impl ScratchFile for DiskScratchFile {
    fn append_bytes(&self, offset: usize, bytes: &[u8]) -> bool {
        let mut checksums = self.checksums.write();
        let is_written = offset == checksums.len() * SCRATCH_BLOCK_BYTES
            && (self.file.write_bytes(offset as u64, bytes))
                .inspect_err(|error| tracing::warn!(%error, "cannot extend a scratch file"))
                .is_ok();
        if is_written {
            checksums.extend(bytes.chunks(SCRATCH_BLOCK_BYTES).map(crc32fast::hash));
        }
        is_written
    }

    fn read_bytes(&self, range: Range<usize>) -> Vec<u8> {
        exit_on_error(self.read_checked_bytes(range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_returns_the_appended_bytes_or_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let scratch = DiskScratchFile::create(directory.path()).unwrap();
        let bytes = Vec::from_iter((0..4 * SCRATCH_BLOCK_BYTES).map(|index| (index % 251) as u8));
        let (first, second) = bytes.split_at(SCRATCH_BLOCK_BYTES);
        assert!(scratch.append_bytes(0, first) && !scratch.append_bytes(0, second));
        assert!(scratch.append_bytes(first.len(), second));
        assert_eq!(scratch.read_bytes(1_000..3_000), bytes[1_000..3_000]);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);

        scratch.file.write_bytes(2_040, &[255]).unwrap();
        scratch.file.set_length(3_500).unwrap();
        let is_readable = |start: usize| scratch.read_checked_bytes(start..start + 32).is_ok();
        assert_eq!([0, 1_024, 2_048, 3_072].map(is_readable), [true, false, true, false]);
    }
}
