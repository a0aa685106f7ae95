use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::MetadataExt,
};

use bexley_storage::{SnapshotFile, StorageError, write_snapshot_file};
use bexley_types::{
    BlockHeight, MAX_SNAPSHOT_CHUNK_BYTES, RulesVersion, SnapshotId, Tier, merkle::hash_leaf,
};
use tempfile::tempdir;

use crate::fixtures::*;

const ID: SnapshotId = SnapshotId { tier: Tier::OrderLog, height: BlockHeight(10) };

fn create_chunks(count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|index| create_payload(index, 32))
}

#[test]
fn writes_replaces_lists_and_deletes_snapshots() {
    let directory = tempdir().unwrap();
    let store = TestNode::open(directory.path()).store;
    store.write_snapshot(ID, &mut create_chunks(5));
    assert_eq!(store.read_snapshot_chunk(ID, 4), create_chunks(5).last());
    let chunks = [Vec::new(), create_payload(1, MAX_SNAPSHOT_CHUNK_BYTES)];
    let manifest = store.write_snapshot(ID, &mut chunks.iter().cloned());
    assert_eq!(manifest, [hash_leaf(&chunks[0]), hash_leaf(&chunks[1])]);
    store.write_snapshot(SnapshotId { height: BlockHeight(9), ..ID }, &mut create_chunks(0));
    let unfinished_path = directory.path().join("snapshots/order_log-11.snapshot.1.tmp");
    fs::write(&unfinished_path, "unfinished").unwrap();

    for store in [store, TestNode::open(directory.path()).store] {
        assert_eq!(store.list_snapshots(Tier::OrderLog), [BlockHeight(9), BlockHeight(10)]);
        assert_eq!(store.read_snapshot_manifest(ID).as_ref(), Some(&manifest));
        assert!((0..).map_while(|index| store.read_snapshot_chunk(ID, index)).eq(chunks.clone()));
    }
    assert!(!unfinished_path.exists());
    let store = TestNode::open(directory.path()).store;
    store.delete_snapshot(ID);
    assert_eq!(store.read_snapshot_manifest(ID), None);
    assert_eq!(list_files(&directory.path().join("snapshots"), "snapshot").len(), 1);
}

#[test]
fn a_writer_shows_its_snapshot_only_when_finished_and_leaves_no_file_if_dropped() {
    let directory = tempdir().unwrap();
    let store = TestNode::open(directory.path()).store;
    // The lengths are unaligned, and make the write buffer grow while it holds a remainder.
    let chunks: Vec<_> =
        (1..40).map(|index| create_payload(index, 18_563 * index as usize)).collect();
    let mut writers = [(); 2].map(|()| store.create_snapshot_writer(ID));
    for chunk in &chunks {
        writers.iter_mut().for_each(|writer| writer.append_chunk(chunk.clone()));
    }
    assert!(store.list_snapshots(ID.tier).is_empty());
    let [finished, dropped] = writers;
    drop(dropped);
    let manifest = finished.finish_snapshot(&*store);
    assert_eq!(store.read_snapshot_manifest(ID), Some(manifest));
    assert!((0..).map_while(|index| store.read_snapshot_chunk(ID, index)).eq(chunks));
    assert_eq!(fs::read_dir(directory.path().join("snapshots")).unwrap().count(), 1);
}

#[test]
fn compresses_snapshots_only_once_older_releases_refuse_the_directory() {
    let directory = tempdir().unwrap();
    let chunks = [vec![7; MAX_SNAPSHOT_CHUNK_BYTES], Vec::new(), vec![1], vec![9; 1_000]];
    for (version, is_compressed) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let store = TestNode::open(directory.path()).store;
        store.record_rules_version(version);
        let manifest = store.write_snapshot(ID, &mut chunks.iter().cloned());
        assert!(manifest.into_iter().eq(chunks.iter().map(|chunk| hash_leaf(chunk))));
        assert!((0..).map_while(|index| store.read_snapshot_chunk(ID, index)).eq(chunks.clone()));
        let path = list_files(&directory.path().join("snapshots"), "snapshot").remove(0);
        assert_eq!(path.metadata().unwrap().len() < 10_000, is_compressed);
        flip_bit(&path, 70);
        assert_eq!(store.read_snapshot_chunk(ID, 0), None);
        assert_eq!(store.read_snapshot_chunk(ID, 3).as_ref(), chunks.last());
    }
}

#[test]
fn overwrites_a_large_deleted_snapshot_unless_it_is_open_or_linked() {
    let directory = tempdir().unwrap();
    let (snapshots, link_path) =
        (directory.path().join("snapshots"), directory.path().join("link"));
    let store = TestNode::open(directory.path()).store;
    let write_snapshot = |height: u64, chunk_count: u64| {
        let id = SnapshotId { height: BlockHeight(height), ..ID };
        let chunks = (0..chunk_count).map(|index| vec![(height + index) as u8; 1 << 20]);
        store.write_snapshot(id, &mut chunks.clone());
        assert!((0..).map_while(|index| store.read_snapshot_chunk(id, index)).eq(chunks));
        assert_eq!(fs::read_dir(&snapshots).unwrap().count(), 1, "no spare file remains");
        (id, list_files(&snapshots, "snapshot").remove(0))
    };

    let (id, path) = write_snapshot(1, 18);
    let inode = path.metadata().unwrap().ino();
    store.delete_snapshot(id);
    assert!(store.list_snapshots(ID.tier).is_empty() && !path.exists());
    assert_eq!(list_files(&snapshots, "tmp").len(), 1);
    let (id, path) = write_snapshot(2, 17);
    assert_eq!(path.metadata().unwrap().ino(), inode);

    let (expected, mut reader) = (fs::read(&path).unwrap(), File::open(&path).unwrap());
    store.delete_snapshot(id);
    let (id, path) = write_snapshot(3, 17);
    let mut content = Vec::new();
    reader.read_to_end(&mut content).unwrap();
    assert!(content == expected, "an open file was overwritten");

    let expected = fs::read(&path).unwrap();
    fs::hard_link(&path, &link_path).unwrap();
    store.delete_snapshot(id);
    write_snapshot(4, 1);
    assert!(fs::read(&link_path).unwrap() == expected, "a linked file was overwritten");
}

#[test]
fn a_short_compressed_snapshot_in_a_large_spare_file_opens_after_a_restart() {
    let directory = tempdir().unwrap();
    let store = TestNode::open(directory.path()).store;
    store.write_snapshot(ID, &mut (0..17).map(|index| vec![index; 1 << 20]));
    store.delete_snapshot(ID);
    store.record_rules_version(RulesVersion::V4);
    let chunks = [vec![1; 5_000], vec![2; 7_000]];
    store.write_snapshot(ID, &mut chunks.iter().cloned());
    assert!(list_files(&directory.path().join("snapshots"), "tmp").is_empty(), "spare is unused");
    let store = TestNode::open(directory.path()).store;
    assert!((0..).map_while(|index| store.read_snapshot_chunk(ID, index)).eq(chunks));
}

#[test]
fn serves_but_never_lists_or_deletes_the_genesis_snapshot() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("genesis.snapshot");
    let manifest = write_snapshot_file(&path, &mut create_chunks(2)).unwrap();
    let store = TestNode::open(directory.path()).store;
    store.delete_snapshot(SnapshotId::GENESIS);
    assert_eq!(store.read_snapshot_manifest(SnapshotId::GENESIS), Some(manifest));
    assert!(store.list_snapshots(Tier::Settlement).is_empty());
}

#[test]
fn never_returns_damaged_data() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("damaged.snapshot");
    let manifest = write_snapshot_file(&path, &mut create_chunks(3)).unwrap();
    let length = fs::metadata(&path).unwrap().len();
    for offset in 0..length {
        flip_bit(&path, offset);
        if let Ok(snapshot) = SnapshotFile::open(&path) {
            assert_eq!(snapshot.get_manifest(), manifest);
            for (index, chunk) in (0..).zip(create_chunks(3)) {
                let is_damaged = offset.wrapping_sub(32 + 64 * u64::from(index)) < 64;
                assert_eq!(snapshot.read_chunk(index).ok(), (!is_damaged).then_some(chunk));
            }
        }
        flip_bit(&path, offset);
    }
    for length in (0..length).rev() {
        truncate_file(&path, length);
        assert!(SnapshotFile::open(&path).is_err(), "length {length}");
    }
}

#[test]
fn refuses_an_oversized_chunk_and_leaves_no_file() {
    let directory = tempdir().unwrap();
    let mut chunks = [vec![0; MAX_SNAPSHOT_CHUNK_BYTES + 1]].into_iter();
    let result = write_snapshot_file(&directory.path().join("large.snapshot"), &mut chunks);
    assert!(matches!(result, Err(StorageError::ChunkTooLarge { .. })));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn refuses_a_long_record_that_ends_beyond_its_file_before_reading_it() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("truncated.snapshot");
    write_snapshot_file(&path, &mut [vec![1; MAX_SNAPSHOT_CHUNK_BYTES]].into_iter()).unwrap();
    let snapshot = SnapshotFile::open(&path).unwrap();
    fs::File::options().write(true).open(&path).unwrap().set_len(4_096).unwrap();
    assert!(matches!(snapshot.read_chunk(0), Err(StorageError::Damaged { .. })));
}

#[test]
fn refuses_a_chunk_with_valid_checksums_that_differs_from_the_manifest() {
    let directory = tempdir().unwrap();
    let [path, other_path] = ["genuine", "other"].map(|name| directory.path().join(name));
    write_snapshot_file(&path, &mut create_chunks(1)).unwrap();
    write_snapshot_file(&other_path, &mut create_chunks(2).skip(1)).unwrap();
    overwrite_bytes(&path, 32, &fs::read(other_path).unwrap()[32..96]);
    let result = SnapshotFile::open(&path).unwrap().read_chunk(0);
    assert!(result.unwrap_err().to_string().contains("differs from its digest"));
}
