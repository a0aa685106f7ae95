//! Makes the orders in memory durable: a snapshot of the open ones, and a journal of later records.
//!
//! A journal file is named by the height that it follows, and has one frame per block: the previous
//! height, the block's position, and the records that it changed. The snapshot's frames are the
//! `Checkpoint` with the number of non-empty shards, and then each one's records.

use std::{
    fs::{self, File},
    io::{self, BufReader, Seek},
    path::Path,
    sync::Arc,
};

use bexley_types::{BlockHeight, encode_value};
use borsh::BorshDeserialize;

use super::{
    codec::Codec,
    decode_stored_value,
    files::{FileBuilder, create_path, describe_damage, list_files, read_next_frame, sync_parent},
    records::{Checkpoint, Position},
    state::{HistoryState, Shard},
};
use crate::index::IndexError;

const JOURNAL_EXTENSION: &str = "journal";
const SNAPSHOT_FILE: &str = "open-orders";

/// Returns the start of the frame of the block at `position`.
pub fn encode_block_header(previous_height: BlockHeight, position: Position) -> Vec<u8> {
    encode_value(&(previous_height, position))
}

/// Opens the file that follows `height`. It continues one that a previous process left empty.
pub fn open_journal(directory: &Path, height: BlockHeight) -> io::Result<File> {
    let path = create_path(directory, height.0, JOURNAL_EXTENSION);
    let file = File::options().append(true).create(true).open(&path)?;
    sync_parent(&path).map(|()| file)
}

/// Replaces the snapshot, and deletes the journal files before it. The orders that closed up to
/// `checkpoint` must be in tables. Returns its length.
pub fn write_snapshot(
    directory: &Path,
    (checkpoint, mut shards): (Checkpoint, Vec<Arc<Shard>>),
) -> io::Result<u64> {
    let mut builder = FileBuilder::new(directory.join(SNAPSHOT_FILE))?;
    shards.retain(|shard| !shard.is_empty());
    builder.write_frame(&encode_value(&(&checkpoint, shards.len())))?;
    for shard in shards {
        let (mut codec, mut page) = (Codec::default(), Vec::new());
        shard.values().for_each(|record| codec.encode_record(&record.unpack(), &mut page));
        drop(shard);
        builder.write_frame(&page)?;
    }
    let byte_count = builder.finish_file()?;
    delete_journals_before(directory, checkpoint.position.0).map(|()| byte_count)
}

fn delete_journals_before(directory: &Path, height: BlockHeight) -> io::Result<()> {
    let first_path = create_path(directory, height.0, JOURNAL_EXTENSION);
    let paths = list_files(directory, JOURNAL_EXTENSION)?;
    paths.iter().filter(|path| **path < first_path).try_for_each(fs::remove_file)
}

/// Loads the snapshot, if one exists, into `state`. Returns its length.
pub fn load_snapshot(directory: &Path, state: &mut HistoryState) -> Result<u64, IndexError> {
    let path = directory.join(SNAPSHOT_FILE);
    if !path.try_exists()? {
        return Ok(0);
    }
    let mut input = BufReader::new(File::open(&path)?);
    let mut read_frame = || read_next_frame(&mut input)?.ok_or_else(|| describe_damage(&path));
    let (checkpoint, shard_count): (Checkpoint, usize) = decode_stored_value(&read_frame()?)?;
    state.checkpoint = checkpoint;
    for _ in 0..shard_count {
        Codec::default().decode_records(&read_frame()?, |record| state.insert_record(&record))?;
    }
    delete_journals_before(directory, state.checkpoint.position.0)?;
    Ok(path.metadata()?.len())
}

/// Applies the journal to `state`, up to the first frame that is invalid or does not follow the previous
/// one, and returns the length of that part. A power loss causes such a frame. The rest is deleted, and
/// its blocks are recorded again or become a gap.
pub fn replay_journal(directory: &Path, state: &mut HistoryState) -> Result<u64, IndexError> {
    let (mut byte_count, mut invalid_files) = (0, Vec::new());
    for path in list_files(directory, JOURNAL_EXTENSION)? {
        let file = File::options().read(true).write(true).open(&path)?;
        let (mut input, mut valid_length) = (BufReader::new(&file), 0);
        while let Some(frame) = read_next_frame(&mut input)? {
            let mut records = &frame[..];
            let header = <(BlockHeight, Position)>::deserialize(&mut records);
            let (previous_height, position) = header.map_err(|_| describe_damage(&path))?;
            if previous_height != state.checkpoint.position.0 {
                break;
            }
            state.checkpoint.advance_position(position);
            Codec::default().decode_records(records, |it| state.replay_record(&it))?;
            state.finish_block();
            valid_length = input.stream_position()?;
        }
        byte_count += valid_length;
        file.sync_data()?;
        if valid_length < file.metadata()?.len() {
            invalid_files.push((path, file, valid_length));
        }
    }
    // The journal is synced before a table is written.
    if state.checkpoint.position.0 < state.sealed_position.0 {
        let (height, expected) = (state.checkpoint.position.0, state.sealed_position.0);
        let message =
            format!("the journal ends at height {height}, before the table at {expected}");
        return Err(IndexError::OrderHistory(message));
    }
    for (path, file, valid_length) in invalid_files {
        tracing::warn!(path = %path.display(), valid_length, "truncating an order history journal");
        if valid_length == 0 {
            fs::remove_file(&path)?;
        } else {
            file.set_len(valid_length)?;
            file.sync_all()?;
        }
        sync_parent(&path)?;
    }
    Ok(byte_count)
}
