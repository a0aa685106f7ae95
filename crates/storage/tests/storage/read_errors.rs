//! A read that fails deletes and replaces nothing.

use std::{
    fs,
    ops::Range,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use bexley_storage::DataDirectory;
use bexley_types::{BlockHeight, SnapshotId, Tier};
use tempfile::{TempDir, tempdir};

use crate::fixtures::*;

const TIER: Tier = Tier::Settlement;

/// Makes each read of a file fail with `EIO`, also after a rename of the file.
struct ReadFault(TempDir);

impl ReadFault {
    fn start_fault(path: &Path) -> Self {
        let directory = tempdir().unwrap();
        fs::rename(path, directory.path().join("content")).unwrap();
        // The lowest addresses of this process are never mapped.
        symlink("/proc/self/mem", directory.path().join("target")).unwrap();
        symlink(directory.path().join("target"), path).unwrap();
        Self(directory)
    }

    fn end_fault(&self) {
        fs::rename(self.0.path().join("content"), self.0.path().join("target")).unwrap();
    }
}

/// Returns the path of the open segment that holds `heights`.
fn write_segment(path: &Path, heights: Range<u64>) -> PathBuf {
    let node = TestNode::open(path);
    heights.for_each(|it| node.writer.append_block(TIER, BlockHeight(it), create_payload(it, 992)));
    drop(node);
    list_files(&path.join("settlement_blocks"), "blocks").pop().unwrap()
}

fn list_readable_heights(node: &TestNode) -> Vec<u64> {
    let read_block = |height| node.store.read_block(TIER, BlockHeight(height));
    (0..10).filter(|height| read_block(*height) == Some(create_payload(*height, 992))).collect()
}

#[test]
fn the_next_start_recovers_an_open_segment_that_was_unreadable() {
    let directory = tempdir().unwrap();
    let fault = ReadFault::start_fault(&write_segment(directory.path(), 0..4));
    write_segment(directory.path(), 0..2);
    fault.end_fault();
    for _ in 0..2 {
        assert_eq!(list_readable_heights(&TestNode::open(directory.path())), [0, 1, 2, 3]);
        assert!(list_files(&directory.path().join("settlement_blocks"), "unread").is_empty());
    }
}

#[test]
fn a_running_node_recovers_an_open_segment_that_was_unreadable() {
    let directory = tempdir().unwrap();
    let fault = ReadFault::start_fault(&write_segment(directory.path(), 0..6));
    let node = TestNode::open(directory.path());
    let append_block =
        |it| node.writer.append_block(TIER, BlockHeight(it), create_payload(it, 992));
    let sync_blocks = |end_height| {
        node.writer.sync_blocks();
        wait_until(|| node.store.get_durable_end(TIER) == BlockHeight(end_height));
    };
    (0..3).for_each(append_block);
    sync_blocks(3);
    node.writer.prune_blocks(TIER, BlockHeight(0)..BlockHeight(1));
    assert!(!node.store.relist_blocks(TIER));
    assert!(node.store.has_unlisted_blocks(TIER));
    fault.end_fault();
    assert!(node.store.relist_blocks(TIER));
    assert!(!node.store.has_unlisted_blocks(TIER));
    assert_eq!(list_readable_heights(&node), [1, 2, 3, 4, 5]);
    assert_eq!(node.store.get_durable_end(TIER), BlockHeight(6));
    assert!(list_files(&directory.path().join("settlement_blocks"), "unread").is_empty());
    append_block(6);
    sync_blocks(7);
    drop(node);
    assert_eq!(list_readable_heights(&TestNode::open(directory.path())), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn recovered_blocks_count_as_durable_only_after_the_appended_ones_below_them() {
    let directory = tempdir().unwrap();
    let fault = ReadFault::start_fault(&write_segment(directory.path(), 0..4));
    let node = TestNode::open(directory.path());
    node.writer.append_block(TIER, BlockHeight(0), create_payload(0, 992));
    fault.end_fault();
    assert!(node.store.relist_blocks(TIER));
    assert_eq!(node.store.get_durable_end(TIER), BlockHeight(0));
    node.writer.sync_blocks();
    wait_until(|| node.store.get_durable_end(TIER) == BlockHeight(4));
}

#[test]
fn a_running_node_relists_a_sealed_block_whose_read_failed() {
    let directory = tempdir().unwrap();
    write_segment(directory.path(), 0..2);
    let node = TestNode::open(directory.path());
    let segments = list_files(&directory.path().join("settlement_blocks"), "blocks");
    let fault = ReadFault::start_fault(&segments[0]);
    assert_eq!(list_readable_heights(&node), []);
    assert!(!node.store.relist_blocks(TIER));
    assert!(node.store.has_unlisted_blocks(TIER));
    fault.end_fault();
    assert!(node.store.relist_blocks(TIER));
    assert!(!node.store.has_unlisted_blocks(TIER));
    assert_eq!(list_readable_heights(&node), [0, 1]);
}

#[test]
fn a_damaged_first_sector_loses_only_its_own_block() {
    let directory = tempdir().unwrap();
    overwrite_bytes(&write_segment(directory.path(), 0..4), 0, &[0; 512]);
    assert_eq!(list_readable_heights(&TestNode::open(directory.path())), [1, 2, 3]);
}

#[test]
fn pruning_keeps_a_segment_whose_read_failed() {
    let directory = tempdir().unwrap();
    write_segment(directory.path(), 0..2);
    write_segment(directory.path(), 2..4);
    let node = TestNode::open(directory.path());
    let segments = list_files(&directory.path().join("settlement_blocks"), "blocks");
    let fault = ReadFault::start_fault(&segments[0]);
    assert_eq!(list_readable_heights(&node), [2, 3]);
    node.writer.prune_blocks(TIER, BlockHeight(2)..BlockHeight(4));
    wait_until(|| !segments[1].exists());
    fault.end_fault();
    node.writer.get_sealed_blocks().retry_lost_blocks(TIER);
    assert_eq!(list_readable_heights(&node), [0, 1]);
}

#[test]
fn a_read_error_in_the_vote_log_or_the_chain_id_fails_the_start() {
    for name in ["chain_id", "vote_log/first_segment", "vote_log/00000000000000000001.votes"] {
        let (directory, records) = (tempdir().unwrap(), [create_payload(1, 32)]);
        let path = directory.path();
        TestNode::open(path).commit_records(&records);
        let fault = ReadFault::start_fault(&path.join(name));
        let error = DataDirectory::open(path, &CHAIN_ID, path).err().expect(name);
        assert!(error.to_string().contains(name), "{error}");
        fault.end_fault();
        assert_eq!(TestNode::open(path).recovered_records, records);
    }
}

#[test]
fn an_unlisted_snapshot_stays_until_a_later_one_is_deleted() {
    let directory = tempdir().unwrap();
    let [older, newer] = [1, 2].map(|it| SnapshotId { tier: TIER, height: BlockHeight(it) });
    let open_store = || TestNode::open(directory.path()).store;
    let store = open_store();
    for id in [older, newer] {
        store.write_snapshot(id, &mut std::iter::empty());
    }
    store.unlist_snapshot(older);
    assert_eq!(store.list_snapshots(TIER), [newer.height]);
    assert_eq!(open_store().list_snapshots(TIER), [older.height, newer.height]);
    store.delete_snapshot(newer);
    assert_eq!(open_store().list_snapshots(TIER), []);
}

#[test]
fn a_relisted_snapshot_is_readable() {
    let directory = tempdir().unwrap();
    let id = SnapshotId { tier: Tier::Settlement, height: BlockHeight(1) };
    let store = TestNode::open(directory.path()).store;
    store.write_snapshot(id, &mut std::iter::once(vec![7]));
    store.unlist_snapshot(id);
    assert_eq!(store.relist_snapshots(Tier::OrderLog), []);
    assert_eq!(store.read_snapshot_chunk(id, 0), None);
    assert_eq!(store.relist_snapshots(id.tier), [id.height]);
    assert_eq!(store.read_snapshot_chunk(id, 0), Some(vec![7]));
    assert_eq!(store.relist_snapshots(id.tier), []);
}
