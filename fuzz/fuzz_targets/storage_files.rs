//! Damage to a data directory's vote log, block segments and snapshots.
//!
//! An input is a list of edits to a valid directory. Unless an edit repairs the checksums, every
//! read must return what was written, or nothing.
#![no_main]

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use bexley_fuzz::{decode_items, join_items};
use bexley_storage::*;
use bexley_types::*;
use borsh::{BorshDeserialize, BorshSerialize};

const HEADER_BYTES: usize = 32;
const HEIGHTS: [u64; 5] = [1, 2, 3, 7, 8];
const TIER: Tier = Tier::Settlement;
const SNAPSHOT: SnapshotId = SnapshotId { tier: TIER, height: BlockHeight(2) };

static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(create_files);

#[derive(BorshSerialize, BorshDeserialize)]
enum Edit {
    /// The rest of the item is the new content.
    Overwrite {
        offset: u16,
        repairs_checksums: bool,
    },
    Truncate {
        length: u16,
    },
    Delete,
    /// The rest of the item is the new name.
    Rename,
}

fn create_entry(key: u64) -> Vec<u8> {
    vec![key as u8; 20 + key as usize]
}

fn open_directory(path: &Path) -> Result<(DataDirectory, RecoveredVoteLog), StorageError> {
    DataDirectory::open(path, &ChainId::ZERO, &path.join("genesis.snapshot"))
}

fn create_files() -> Vec<(PathBuf, Vec<u8>)> {
    let root = tempfile::tempdir().unwrap();
    write_snapshot_file(&root.path().join("genesis.snapshot"), &mut (0..1).map(create_entry))
        .unwrap();
    register_epoch_key(root.path(), Epoch(0), &bexley_types::BlsPublicKey([1; 96])).unwrap();
    let (directory, _) = open_directory(root.path()).unwrap();
    directory.get_store().write_snapshot(SNAPSHOT, &mut (0..3).map(create_entry));
    let writer = directory.start_writer(Box::new(drop));
    for height in HEIGHTS {
        writer.append_vote_record(create_entry(height));
        writer.append_block(TIER, BlockHeight(height), create_entry(height));
    }
    drop(writer);
    let entries = walkdir::WalkDir::new(&root).sort_by_file_name().into_iter().flatten();
    (entries.map(walkdir::DirEntry::into_path).filter(|path| path.is_file()))
        .map(|path| (path.strip_prefix(&root).unwrap().into(), fs::read(&path).unwrap()))
        .collect()
}

/// Recomputes the checksums of the leading records, in the format of `docs/storage.md`.
fn repair_checksums(content: &mut [u8]) {
    let mut offset = 0;
    while let Some((header, rest)) =
        content.get_mut(offset..).and_then(|tail| tail.split_first_chunk_mut::<HEADER_BYTES>())
        && *header != [0; HEADER_BYTES]
    {
        let payload_bytes = u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize;
        let payload_checksum = crc32fast::hash(&rest[..payload_bytes.min(rest.len())]);
        header[24..28].copy_from_slice(&payload_checksum.to_le_bytes());
        let checksum = crc32fast::hash(&[&offset.to_le_bytes(), &header[..28]].concat());
        header[28..].copy_from_slice(&checksum.to_le_bytes());
        offset += HEADER_BYTES + payload_bytes.next_multiple_of(HEADER_BYTES);
    }
}

/// Returns whether an edit forged a checksum or a name.
fn write_edited_files(root: &Path, input: &[u8]) -> bool {
    let (mut files, mut is_forged) = (FILES.clone(), false);
    for ((file_index, edit), rest) in decode_items::<(u8, Edit)>(input).take(FILES.len()) {
        let index = usize::from(file_index) % files.len();
        let (path, content) = &mut files[index];
        match edit {
            Edit::Overwrite { offset, repairs_checksums } => {
                content.iter_mut().skip(offset.into()).zip(rest).for_each(|(old, new)| *old = *new);
                is_forged |= repairs_checksums;
                repairs_checksums.then(|| repair_checksums(content));
            }
            Edit::Truncate { length } => content.truncate(length.into()),
            Edit::Delete => _ = files.remove(index),
            Edit::Rename => {
                let name = rest.iter().filter(|b| b.is_ascii_alphanumeric() || **b == b'-');
                let stem: String = name.take(64).map(|byte| char::from(*byte)).collect();
                let extension = path.extension().unwrap_or("tmp".as_ref()).display().to_string();
                path.set_file_name(
                    format!("0{stem}.{extension}").split_off((!stem.is_empty()).into()),
                );
                is_forged = true;
            }
        }
    }
    for (path, content) in files {
        fs::create_dir_all(root.join(path.parent().unwrap())).unwrap();
        fs::write(root.join(path), content).unwrap();
    }
    is_forged
}

fn run_input(input: &[u8]) {
    let root = tempfile::tempdir().unwrap();
    let is_forged = write_edited_files(root.path(), input);
    let check_entry = |key, entry: Option<Vec<u8>>| {
        assert!(is_forged || entry.is_none_or(|entry| entry == create_entry(key)));
    };
    if let Ok(reader) = BlockLogReader::open(root.path(), TIER) {
        (0..10).for_each(|height| check_entry(height, reader.read_block(BlockHeight(height))));
    }
    let Ok((directory, vote_log)) = open_directory(root.path()) else { return };
    assert!(is_forged || HEIGHTS.map(create_entry).starts_with(&vote_log.records));
    let store = directory.get_store();
    for key in 0..10 {
        check_entry(key, store.read_block(TIER, BlockHeight(key)));
        check_entry(key, store.read_snapshot_chunk(SNAPSHOT, key as u32));
    }
    let writer = directory.start_writer(Box::new(drop));
    writer.append_vote_record(create_entry(9));
    writer.append_block(TIER, BlockHeight(9), create_entry(9));
    drop(writer);
    assert_eq!(store.read_block(TIER, BlockHeight(9)), Some(create_entry(9)));
}

fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |index: usize, edit: &Edit, rest: &[u8]| {
        join_items([[&encode_value(&(index as u8, edit)), rest].concat()])
    };
    let mut seeds = Vec::new();
    for (index, (path, content)) in FILES.iter().enumerate() {
        seeds.push(create_seed(index, &Edit::Delete, &[]));
        seeds.push(create_seed(index, &Edit::Rename, path.file_stem().unwrap().as_encoded_bytes()));
        for (word, offset) in content.chunks(8).zip((0..640).step_by(8)) {
            seeds.push(create_seed(
                index,
                &Edit::Overwrite { offset, repairs_checksums: true },
                word,
            ));
            seeds.push(create_seed(index, &Edit::Truncate { length: offset }, &[]));
        }
    }
    seeds
}

bexley_fuzz::define_target!(run_input, create_seeds);
