//! Removes the part of a journal that a failed sync never wrote.
//!
//! Once the kernel has evicted such pages, ext4 fails their reads until the next mount, after which
//! they read as zeros. See `journal/bugs/failed-sync-damages-gateway-index.md`.

use std::{
    fs::File,
    io::{self, BufReader, Seek},
    path::Path,
};

use fiemap::{Fiemap, FiemapExtentFlags};

use crate::{DatabaseError, open_newest_journals};

/// The file that fjall locks while a database is open.
const LOCK_FILE: &str = "lock";

/// Truncates the active journal at its first unreadable page, if that page has no data on the disk.
/// Any other read error may be transient and hide synced batches, so it is returned.
pub fn truncate_journal(directory: &Path) -> Result<(), DatabaseError> {
    let Some(mut journal) = open_newest_journals(directory)?.into_iter().next() else {
        return Ok(());
    };
    let reader = &mut BufReader::with_capacity(1 << 20, &journal);
    let Err(error) = io::copy(reader, &mut io::sink()) else { return Ok(()) };
    let offset = journal.stream_position()?;
    let lock = File::open(directory.join(LOCK_FILE))?;
    lock.try_lock().map_err(io::Error::from)?;
    if !is_unwritten(&journal, offset) {
        return Err(error.into());
    }
    journal.set_len(offset)?;
    Ok(journal.sync_all()?)
}

/// Returns `false` also if the file system cannot tell.
fn is_unwritten(file: &File, offset: u64) -> bool {
    Fiemap::new(file).map_while(Result::ok).any(|extent| {
        (extent.fe_logical..extent.fe_logical + extent.fe_length).contains(&offset)
            && extent
                .fe_flags
                .intersects(FiemapExtentFlags::DELALLOC | FiemapExtentFlags::UNWRITTEN)
    })
}
