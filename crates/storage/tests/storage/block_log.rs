use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use bexley_storage::BlockLogReader;
use bexley_types::{BlockHeight, Tier};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::{TempDir, tempdir};

use crate::fixtures::*;

const TIER: Tier = Tier::Settlement;
/// With its header. The record of height `h` in a segment from 0 starts at `32 + 64 * h`.
const RECORD_BYTES: u64 = 64;

fn create_block(height: u64) -> Vec<u8> {
    create_payload(height, 32)
}

fn append_blocks(node: &TestNode, heights: Range<u64>) {
    for height in heights {
        node.writer.append_block(TIER, BlockHeight(height), create_block(height));
    }
}

fn list_heights(ranges: Vec<Range<BlockHeight>>) -> Vec<u64> {
    assert!(ranges.windows(2).all(|pair| pair[0].end < pair[1].start));
    ranges.into_iter().flat_map(|range| range.start.0..range.end.0).collect()
}

fn list_segments(path: &Path) -> Vec<PathBuf> {
    list_files(&path.join("settlement_blocks"), "blocks")
}

/// A sealed segment with heights 0 to 2, and an open one with 3 to 5.
fn create_log() -> TempDir {
    let directory = tempdir().unwrap();
    append_blocks(&TestNode::open(directory.path()), 0..3);
    append_blocks(&TestNode::open(directory.path()), 3..6);
    directory
}

/// Checks that each block is either intact, or unreadable and then absent from the ranges.
fn list_lost_heights(path: &Path) -> Vec<u64> {
    let reader = BlockLogReader::open(path, TIER).unwrap();
    let (readable, lost): (Vec<u64>, _) = (0..6).partition(|height| {
        let block = reader.read_block(BlockHeight(*height));
        block.inspect(|block| assert_eq!(*block, create_block(*height))).is_some()
    });
    assert_eq!(list_heights(reader.list_ranges()), readable);
    lost
}

#[test]
fn matches_a_model_under_appends_rewinds_gaps_and_restarts() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut node, mut model) = (TestNode::open(directory.path()), BTreeMap::<u64, Vec<u8>>::new());
    for step in 0..600 {
        let end = model.last_key_value().map_or(0, |(height, _)| height + 1);
        let height = match random.random_range(0..30) {
            0 => end + random.random_range(1..5),
            1 | 2 => end.saturating_sub(random.random_range(1..15)),
            _ => end,
        };
        model.split_off(&height);
        model.insert(height, create_payload(step, random.random_range(8..3_000)));
        node.writer.append_block(TIER, BlockHeight(height), model[&height].clone());
        assert!(node.store.get_durable_end(TIER).0 <= height);
        if step % 70 == 69 {
            drop(node);
            node = TestNode::open(directory.path());
            assert_eq!(node.store.get_durable_end(TIER).0, height + 1);
        }
        for height in 0..height + 20 {
            let block = node.store.read_block(TIER, BlockHeight(height));
            assert_eq!(block.as_ref(), model.get(&height), "step {step}, height {height}");
        }
        assert!(list_heights(node.store.list_block_ranges(TIER)).iter().eq(model.keys()));
    }
    assert!(node.store.list_block_ranges(Tier::OrderLog).is_empty());
}

#[test]
fn keeps_blocks_readable_while_their_segment_is_sealed_and_shortened() {
    let directory = tempdir().unwrap();
    let (node, is_finished) = (TestNode::open(directory.path()), AtomicBool::new(false));
    append_blocks(&node, 0..100);
    let store = node.store.clone();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                assert_eq!(store.read_block(TIER, BlockHeight(5)), Some(create_block(5)));
            }
        });
        (50..100).rev().for_each(|height| append_blocks(&node, height..height + 1));
        drop(node);
        is_finished.store(true, Ordering::Relaxed);
    });
}

#[test]
fn rolls_syncs_and_prunes_segments() {
    let directory = tempdir().unwrap();
    let node = TestNode::open(directory.path());
    append_blocks(&node, 0..40_000);
    assert_eq!(node.store.get_durable_end(TIER), BlockHeight(0));
    node.writer.sync_blocks();
    wait_until(|| node.store.get_durable_end(TIER) == BlockHeight(40_000));
    assert_eq!(list_segments(directory.path()).len(), 3);

    node.writer.prune_blocks(TIER, BlockHeight(0)..BlockHeight(20_000));
    assert_eq!(node.store.list_block_ranges(TIER), [BlockHeight(20_000)..BlockHeight(40_000)]);
    drop(node);
    let store = TestNode::open(directory.path()).store;
    assert_eq!(store.list_block_ranges(TIER), [BlockHeight(16_384)..BlockHeight(40_000)]);
    assert_eq!(store.read_block(TIER, BlockHeight(20_000)), Some(create_block(20_000)));
}

#[test]
fn loses_only_the_block_that_holds_a_flipped_bit() {
    let directory = create_log();
    for (segment, first_height) in list_segments(directory.path()).iter().zip([0, 3]) {
        for offset in 0..fs::metadata(segment).unwrap().len() {
            flip_bit(segment, offset);
            let index = offset.checked_sub(32).map(|offset| offset / RECORD_BYTES);
            let expected = index.filter(|index| *index < 3).map(|index| first_height + index);
            assert_eq!(list_lost_heights(directory.path()), expected.as_slice(), "offset {offset}");
            flip_bit(segment, offset);
        }
    }
}

#[test]
fn loses_only_the_blocks_beyond_a_truncation() {
    for (segment_index, first_height) in [(0, 0), (1, 3)] {
        let directory = create_log();
        let segment = &list_segments(directory.path())[segment_index];
        for length in (0..fs::metadata(segment).unwrap().len()).rev() {
            truncate_file(segment, length);
            let intact_count = length.saturating_sub(32) / RECORD_BYTES;
            let expected: Vec<u64> = (first_height + intact_count..first_height + 3).collect();
            assert_eq!(list_lost_heights(directory.path()), expected, "length {length}");
        }
        fs::remove_file(segment).unwrap();
        assert_eq!(list_lost_heights(directory.path()).len(), 3);
    }
}

#[test]
fn refills_from_a_damaged_block() {
    for (segment_index, height) in [(0, 1), (1, 4)] {
        let directory = create_log();
        flip_bit(&list_segments(directory.path())[segment_index], 32 + RECORD_BYTES + 40);
        let node = TestNode::open(directory.path());
        assert_eq!(node.store.read_block(TIER, BlockHeight(height)), None);
        assert_eq!(list_heights(node.store.list_block_ranges(TIER)).len(), 5);
        append_blocks(&node, height..6);
        drop(node);
        assert!(list_lost_heights(directory.path()).is_empty());
    }
}

#[test]
fn reads_beside_a_running_writer() {
    let directory = tempdir().unwrap();
    assert!(BlockLogReader::open(directory.path(), TIER).unwrap().list_ranges().is_empty());
    assert!(BlockLogReader::open(&directory.path().join("absent"), TIER).is_err());
    let node = TestNode::open(directory.path());
    append_blocks(&node, 0..100_000);
    wait_until(|| {
        let reader = BlockLogReader::open(directory.path(), TIER).unwrap();
        let ranges = reader.list_ranges();
        let Some(range) = ranges.last() else { return false };
        assert_eq!((ranges.len(), range.start.0), (1, 0));
        let last_height = range.end.0 - 1;
        assert_eq!(reader.read_block(BlockHeight(last_height)), Some(create_block(last_height)));
        range.end.0 == 100_000
    });
}

fn insert_blocks(node: &TestNode, heights: Range<u64>) {
    let blocks: Vec<_> = heights.clone().map(create_block).collect();
    node.store.insert_blocks(TIER, BlockHeight(heights.start), &blocks);
}

#[test]
fn an_insertion_replaces_lost_blocks_and_survives_a_restart() {
    let directory = create_log();
    let (path, segments) = (directory.path(), list_segments(directory.path()));
    fs::remove_file(&segments[0]).unwrap();
    flip_bit(&segments[1], 32 + RECORD_BYTES + 40);
    assert_eq!(list_lost_heights(path), [0, 1, 2, 4]);
    let node = TestNode::open(path);
    insert_blocks(&node, 4..5);
    insert_blocks(&node, 1..3);
    assert_eq!(node.store.read_block(TIER, BlockHeight(3)), Some(create_block(3)));
    assert_eq!(node.store.read_block(TIER, BlockHeight(4)), Some(create_block(4)));
    drop(node);
    assert_eq!(list_lost_heights(path), [0]);
    flip_bit(&list_files(&path.join("settlement_blocks"), "inserted")[1], 32 + 40);
    assert_eq!(list_lost_heights(path), [0, 1]);
    insert_blocks(&TestNode::open(path), 0..2);
    assert_eq!(list_lost_heights(path), []);
}

#[test]
fn pruning_a_later_run_keeps_an_earlier_one() {
    let directory = create_log();
    let node = TestNode::open(directory.path());
    append_blocks(&node, 20..22);
    append_blocks(&node, 30..32);
    insert_blocks(&node, 18..20);
    node.writer.prune_blocks(TIER, BlockHeight(18)..BlockHeight(22));
    drop(node);
    let ranges = TestNode::open(directory.path()).store.list_block_ranges(TIER);
    assert_eq!(list_heights(ranges), [0, 1, 2, 3, 4, 5, 30, 31]);
}
