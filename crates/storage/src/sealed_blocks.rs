//! What a thread needs to move sealed blocks out of a data directory.

use std::{
    ops::Range,
    path::Path,
    sync::{Arc, mpsc::Sender},
};

use bexley_types::{BlockHeight, Tier};

use crate::{
    error::Result,
    files::{DiskFile, create_directory, get_parent_directory, rename_path},
    store::DiskStore,
    writer::{BlockCommand, send_command},
};

/// As for a snapshot, a vote's sync waits behind at most about this many bytes.
const PACED_WRITE_BYTES: usize = 512 << 10;

/// Dropping the `StorageWriter` waits until this is dropped.
pub struct SealedBlocks {
    pub(crate) store: Arc<DiskStore>,
    pub(crate) block_commands: Sender<BlockCommand>,
}

impl SealedBlocks {
    /// Returns the heights of each sealed segment and insertion. They may overlap, and include
    /// pruned or damaged blocks.
    pub fn list_file_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        self.store.get_block_log(tier).list_sealed_ranges()
    }

    /// Reads the blocks whose read failed, and lists the intact ones again. It blocks.
    pub fn retry_lost_blocks(&self, tier: Tier) {
        self.store.get_block_log(tier).retry_lost_blocks();
    }

    /// See `StorageWriter::prune_blocks`.
    pub fn prune_blocks(&self, tier: Tier, heights: Range<BlockHeight>) {
        self.store.get_block_log(tier).hide_blocks(&heights);
        send_command(&self.block_commands, BlockCommand::PruneBlocks(tier, heights.end));
    }
}

/// Replaces `path` with the concatenated `parts` atomically and durably, with little unwritten data
/// at any time. Its directory must have one writer.
pub fn write_paced_file(path: &Path, parts: &[Vec<u8>]) -> Result<()> {
    let directory = get_parent_directory(path);
    create_directory(directory)?;
    // The next write truncates a file that a crash leaves here.
    let file = DiskFile::create_empty(&directory.join("object.tmp"))?;
    let mut offset = 0;
    for part in parts.iter().flat_map(|part| part.chunks(PACED_WRITE_BYTES)) {
        file.write_bytes(offset, part)?;
        file.write_back_range(offset..offset + part.len() as u64)?;
        offset += part.len() as u64;
    }
    file.sync_data()?;
    rename_path(&file.path, path)
}
