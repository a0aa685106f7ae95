use std::{
    collections::HashMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use bexley_storage::{has_complete_vote_log, register_epoch_key};
use bexley_types::{BlockHeight, BlsPublicKey, Epoch, Tier};
use tempfile::{TempDir, tempdir};

use crate::fixtures::*;

const PAGE_BYTES: u64 = 4_096;
const RECORD_BYTES: u64 = 96;
/// The start of each header field, and the start and end of a payload.
const RECORD_OFFSETS: [u64; 9] = [0, 2, 4, 8, 16, 24, 28, 32, RECORD_BYTES - 1];

fn create_records(count: u64) -> Vec<Vec<u8>> {
    (0..count).map(|index| create_payload(index, 64)).collect()
}

/// Commits six records in three groups. Group `n` is page `n + 1` of the last segment.
fn create_log() -> TempDir {
    let directory = tempdir().unwrap();
    register_epoch_key(directory.path(), Epoch(0), &PUBLIC_KEY).unwrap();
    let mut node = TestNode::open(directory.path());
    create_records(6).chunks(2).for_each(|group| node.commit_records(group));
    drop(node);
    directory
}

fn list_segments(path: &Path) -> Vec<PathBuf> {
    list_files(&path.join("vote_log"), "votes")
}

/// Returns the records of a damaged copy of `original`, or `None` if its log is not complete.
fn recover_copy(
    original: &TempDir,
    damage: impl FnOnce(&Path, &[PathBuf]),
) -> Option<Vec<Vec<u8>>> {
    let copy = copy_directory(original.path());
    damage(&copy.path().join("vote_log"), &list_segments(copy.path()));
    let records = TestNode::open(copy.path()).recovered_records;
    let is_complete = has_complete_vote_log(copy.path(), Epoch(0), &PUBLIC_KEY).unwrap();
    assert!(is_complete || records.is_empty());
    is_complete.then_some(records)
}

/// A power loss can lose the unsynced `synced_position`.
fn remove_synced_position(log_directory: &Path) {
    fs::remove_file(log_directory.join("synced_position")).unwrap();
}

#[test]
fn recovers_records_of_every_size_across_segments_and_restarts() {
    let directory = tempdir().unwrap();
    let mut expected = Vec::new();
    for _ in 0..3 {
        let mut node = TestNode::open(directory.path());
        assert!(node.recovered_records == expected);
        for byte_count in [0, 1, 4_032, 4_064, 4_065, 300_000, 9, 3 << 20, 100_000, 100_000] {
            expected.push(vec![expected.len() as u8; byte_count]);
            node.commit_records(&expected[expected.len() - 1..]);
        }
    }
    assert!(TestNode::open(directory.path()).recovered_records == expected);
}

#[test]
fn marks_only_registered_epochs_as_complete() {
    let directory = tempdir().unwrap();
    let mut node = TestNode::open(directory.path());
    node.commit_records(&create_records(1));
    register_epoch_key(directory.path(), Epoch(1), &PUBLIC_KEY).unwrap();
    drop(node);
    assert_eq!(TestNode::open(directory.path()).recovered_records, create_records(1));
    let marks = [0, 1, 2]
        .map(|epoch| has_complete_vote_log(directory.path(), Epoch(epoch), &PUBLIC_KEY).unwrap());
    assert_eq!(marks, [false, true, false]);
}

#[test]
fn binds_a_mark_without_a_key_to_the_first_key() {
    let directory = tempdir().unwrap();
    drop(TestNode::open(directory.path()));
    fs::File::create(directory.path().join("vote_log/complete-0")).unwrap();
    let results = [PUBLIC_KEY, BlsPublicKey([2; 96]), PUBLIC_KEY]
        .map(|key| has_complete_vote_log(directory.path(), Epoch(0), &key).unwrap());
    assert_eq!(results, [true, false, true]);
}

#[test]
fn detects_a_bit_flip_in_any_field_of_any_synced_record() {
    let original = create_log();
    assert_eq!(recover_copy(&original, |_, _| ()), Some(create_records(6)));
    // The segment's start, and then a first record, a second record and the last padding record.
    let record_starts =
        [PAGE_BYTES, 3 * PAGE_BYTES + RECORD_BYTES, 3 * PAGE_BYTES + 2 * RECORD_BYTES];
    let offsets = record_starts.into_iter().flat_map(|start| RECORD_OFFSETS.map(|at| start + at));
    for offset in offsets.chain([0, 8, 16, 32]) {
        let records = recover_copy(&original, |_, segments| flip_bit(&segments[1], offset));
        assert_eq!(records, None, "offset {offset}");
    }
}

#[test]
fn detects_damage_before_a_later_commit_after_a_power_loss() {
    let original = create_log();
    // The first segment holds only its `SegmentEnd`.
    for (segment_index, page_index) in [(0, 1), (1, 1), (1, 2)] {
        let records = recover_copy(&original, |log_directory, segments| {
            remove_synced_position(log_directory);
            overwrite_bytes(&segments[segment_index], page_index * PAGE_BYTES, &[0; 4_096]);
        });
        assert_eq!(records, None, "segment {segment_index}, page {page_index}");
    }
}

#[test]
fn detects_truncated_and_missing_files() {
    let original = create_log();
    for length in [0, 31, PAGE_BYTES, 2 * PAGE_BYTES + RECORD_BYTES, 3 * PAGE_BYTES] {
        let records = recover_copy(&original, |log_directory, segments| {
            remove_synced_position(log_directory);
            truncate_file(&segments[1], length);
        });
        assert_eq!(records, None, "length {length}");
    }
    for index in 0..2 {
        let records = recover_copy(&original, |log_directory, segments| {
            remove_synced_position(log_directory);
            fs::remove_file(&segments[index]).unwrap();
        });
        assert_eq!(records, None, "segment {index}");
    }
    assert_eq!(recover_copy(&original, |log, _| flip_bit(&log.join("first_segment"), 33)), None);
    assert_eq!(recover_copy(&original, |log, _| fs::remove_dir_all(log).unwrap()), None);
}

#[test]
fn ignores_damage_beyond_the_last_record() {
    let records = recover_copy(&create_log(), |log_directory, segments| {
        overwrite_bytes(&segments[1], 4 * PAGE_BYTES, &[0xab; 10_000]);
        flip_bit(&log_directory.join("synced_position"), 40);
    });
    assert_eq!(records, Some(create_records(6)));
}

#[test]
fn cuts_a_torn_commit_and_never_revives_its_remainder() {
    let original = create_log();
    for (offset, record_count) in [(0, 4), (40, 4), (RECORD_BYTES + 8, 5), (2 * RECORD_BYTES, 6)] {
        let copy = copy_directory(original.path());
        remove_synced_position(&copy.path().join("vote_log"));
        flip_bit(&list_segments(copy.path())[1], 3 * PAGE_BYTES + offset);
        let mut expected = create_records(record_count);
        let mut node = TestNode::open(copy.path());
        assert_eq!(node.recovered_records, expected);
        expected.push(create_payload(99, 64));
        node.commit_records(&expected[record_count as usize..]);
        drop(node);
        assert_eq!(TestNode::open(copy.path()).recovered_records, expected);
        assert!(has_complete_vote_log(copy.path(), Epoch(0), &PUBLIC_KEY).unwrap());
    }
}

#[test]
fn recycles_segments_without_reviving_their_records() {
    let directory = create_log();
    let mut node = TestNode::open(directory.path());
    let (mut paths_by_file, mut is_recycled) = (HashMap::new(), false);
    let create_record = |index| create_payload(index, 100_000);
    while !is_recycled {
        assert!(node.record_count < 10_000, "no segment was recycled");
        node.commit_records(&[create_record(node.record_count)]);
        node.writer.compact_vote_log(node.record_count.saturating_sub(3));
        for path in list_segments(directory.path()) {
            // An inode number alone can be reused by a new file.
            let Ok(metadata) = fs::metadata(&path) else { continue };
            let file_id = (metadata.ino(), metadata.created().ok());
            is_recycled |= *paths_by_file.entry(file_id).or_insert(path.clone()) != path;
        }
    }
    let recycled_path = list_segments(directory.path()).pop().unwrap();
    // The allocator prepares a later segment only once the recycled one is in use.
    while list_segments(directory.path()).last() == Some(&recycled_path) {
        node.commit_records(&[create_record(node.record_count)]);
    }
    let record_count = node.record_count;
    drop(node);
    let records = TestNode::open(directory.path()).recovered_records;
    assert!((3..record_count as usize).contains(&records.len()));
    let first_index = record_count - records.len() as u64;
    assert!(records.into_iter().eq((first_index..record_count).map(create_record)));
    assert!(has_complete_vote_log(directory.path(), Epoch(0), &PUBLIC_KEY).unwrap());
}

#[test]
fn syncs_blocks_before_it_deletes_records() {
    let directory = create_log();
    let old_segment = list_segments(directory.path()).pop().unwrap();
    let first_segment_path = directory.path().join("vote_log/first_segment");
    let old_content = fs::read(&first_segment_path).unwrap();
    let mut node = TestNode::open(directory.path());
    node.commit_records(&create_records(1));
    node.writer.append_block(Tier::OrderLog, BlockHeight(1), vec![1; 8 << 20]);
    node.writer.compact_vote_log(0);
    wait_until(|| fs::read(&first_segment_path).unwrap() != old_content);
    assert_eq!(node.store.get_durable_end(Tier::OrderLog), BlockHeight(2));
    drop(node);
    assert!(!old_segment.exists());
    assert_eq!(TestNode::open(directory.path()).recovered_records, create_records(1));
}
