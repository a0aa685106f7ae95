//! Marks that show that a signing key has used no other vote log.
//!
//! The file `complete-EPOCH` holds the public key for which the log was registered. A key that is
//! restored over that one may have signed with another log, so the mark does not cover it.

use std::path::{Path, PathBuf};

use bexley_types::{BlsPublicKey, Epoch};

use super::{get_log_directory, has_log, lock_log_directory, replace_log};
use crate::{
    error::{Result, allow_data_loss},
    files::{DiskFile, create_directory, sync_directory},
    record::{read_value_file, write_value_file},
};

fn get_mark_path(data_directory: &Path, epoch: Epoch) -> PathBuf {
    get_log_directory(data_directory).join(format!("complete-{epoch}"))
}

/// Returns `None` if the mark is missing, empty or damaged.
fn read_mark(path: &Path) -> Result<Option<BlsPublicKey>> {
    allow_data_loss(read_value_file(path))
}

/// Releases up to 0.3.3 wrote marks without a key.
fn is_empty_mark(path: &Path) -> Result<bool> {
    let length = DiskFile::open_for_reading(path).and_then(|file| file.get_length());
    Ok(allow_data_loss(length)? == Some(0))
}

/// Declares that `public_key` was just generated for `epoch`, and so has signed nothing. Creates the
/// vote log if there is none. The node may be running.
pub fn register_epoch_key(
    data_directory: &Path,
    epoch: Epoch,
    public_key: &BlsPublicKey,
) -> Result<()> {
    create_directory(data_directory)?;
    let _lock = lock_log_directory(data_directory)?;
    if !has_log(data_directory) {
        replace_log(data_directory)?;
    }
    let path = get_mark_path(data_directory, epoch);
    // A repetition keeps the file's owner.
    match read_mark(&path)?.as_ref() == Some(public_key) {
        true => sync_directory(&get_log_directory(data_directory)),
        false => write_value_file(&path, public_key),
    }
}

/// Whether the log has been intact since `register_epoch_key` for `epoch` and `public_key`. It
/// reflects damage only after [`DataDirectory::open`](crate::DataDirectory::open).
///
/// The first call binds a mark without a key to `public_key`.
pub fn has_complete_vote_log(
    data_directory: &Path,
    epoch: Epoch,
    public_key: &BlsPublicKey,
) -> Result<bool> {
    let path = get_mark_path(data_directory, epoch);
    if is_empty_mark(&path)? {
        let _lock = lock_log_directory(data_directory)?;
        // A registration may have replaced the mark before the lock was taken.
        if is_empty_mark(&path)? {
            write_value_file(&path, public_key)?;
        }
    }
    Ok(has_log(data_directory) && read_mark(&path)?.as_ref() == Some(public_key))
}
