//! The files of deleted snapshots, which later snapshots overwrite.
//!
//! Discarding a gigabyte, and allocating it again on a thinly provisioned disk, both delay the vote
//! log's syncs. See `journal/snapshot-disk-load.md`.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::{
    error::Result,
    files::{DiskFile, get_parent_directory, remove_path, rename_path, sync_directory},
    snapshot_writer::create_temporary_path,
};

/// Deleting a smaller file takes about a millisecond.
const MIN_SPARE_BYTES: u64 = 16 << 20;
/// A checkpoint replaces the previous one and a local snapshot.
const MAX_SPARE_COUNT: usize = 2;

/// A file is created only while there is no spare, so spares do not raise the peak disk usage.
/// They have temporary names, so the next start removes them.
#[derive(Default)]
pub(crate) struct SpareFiles(Mutex<Vec<PathBuf>>);

impl SpareFiles {
    /// Durably removes the name `path`. Its content stays intact for a reader or a hard link, such as
    /// a backup's.
    pub fn delete_file(&self, path: &Path) -> Result<()> {
        let is_large = path.metadata().is_ok_and(|it| it.is_file() && it.len() >= MIN_SPARE_BYTES);
        if !is_large || self.0.lock().len() >= MAX_SPARE_COUNT {
            remove_path(path)?;
            return sync_directory(get_parent_directory(path));
        }
        let spare_path = create_temporary_path(path);
        rename_path(path, &spare_path)?;
        self.0.lock().push(spare_path);
        Ok(())
    }

    /// Returns the temporary path of a file that nothing else refers to.
    pub fn take_file(&self) -> Result<Option<PathBuf>> {
        let Some(path) = self.0.lock().pop() else { return Ok(None) };
        if DiskFile::open_for_reading(&path).is_ok_and(|file| file.is_only_reference()) {
            return Ok(Some(path));
        }
        remove_path(&path).map(|()| None)
    }
}
