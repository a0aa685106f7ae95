use bexley_ledger::fixtures::create_fill;
use bexley_types::{AccountId, Epoch, FeeRates, FillId, ReceiptOutcome, SECOND_US, Timestamp};
use tempfile::TempDir;

use super::*;

/// Writes a block and then a checkpoint.
fn write_block(index: &Index) {
    stage_block(index);
    index.writer.lock().last_checkpoint_time -= writes::CHECKPOINT_INTERVAL;
    index.write_staged_block().unwrap();
}

/// Stages a block with one fill, one hour after the previous block.
fn stage_block(index: &Index) {
    let height = index.get_height().next();
    let (market, timestamp) = (MarketId(0), Timestamp(height.0 * 3_600 * SECOND_US));
    let record = FillRecord {
        id: FillId { book_generation: BookGeneration(0), market, fill_sequence: height.0 },
        position: height.0,
        fill: create_fill(1, 2, 100, 1),
        fee_rates: FeeRates::default(),
        epoch: Epoch(0),
        receipt_sequence: height.0,
        log_time: timestamp,
        state: FillState::Final { height, outcome: ReceiptOutcome::Settled },
    };
    index.stage_block(BlockEntries {
        block: BlockRecord { height, timestamp, ..BlockRecord::default() },
        fills: vec![record],
        last_receipt_sequences: [(market, height.0)].into(),
        ..BlockEntries::default()
    });
}

fn count_entries(keyspace: &Keyspace) -> usize {
    keyspace.range(..bexley_database::MARKER_PREFIX).count()
}

#[test]
fn compaction_removes_only_the_keys_of_pruned_blocks() {
    let directory = TempDir::new().unwrap();
    let index = Index::open(directory.path(), 1).unwrap();
    (0..10).for_each(|_| write_block(&index));
    // Blocks 9 and 10 are retained, and the deletion of block 8 waits for the next checkpoint.
    let expected_counts = [(&index.fill_runs, 12), (&index.blocks, 10)];
    for (keyspace, expected_count) in expected_counts {
        keyspace.rotate_memtable_and_wait().unwrap();
        keyspace.major_compact().unwrap();
        assert_eq!(count_entries(keyspace), expected_count, "{:?}", keyspace.name());
    }
    drop(index);
    Index::open(directory.path(), 1).unwrap();
}

#[test]
fn the_memtables_of_all_keyspaces_share_one_limit() {
    let directory = TempDir::new().unwrap();
    let index = Index::open(directory.path(), 0).unwrap();
    let keyspaces = KEYSPACE_NAMES.map(|it| index.database.keyspace(it, Default::default).unwrap());
    let value = vec![0; writes::MAX_MEMTABLE_BYTES as usize / 2];
    for _ in 0..3 {
        for keyspace in [&index.candles, &index.transactions, &index.metadata] {
            keyspace.insert([0], &value).unwrap();
        }
        write_block(&index);
        while keyspaces.iter().any(|keyspace| keyspace.sealed_memtable_count() > 0) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let unflushed = keyspaces.iter().filter(|keyspace| keyspace.rotate_memtable().unwrap());
        assert_eq!(unflushed.count(), 0);
    }
    drop((keyspaces, index));
    assert_eq!(Index::open(directory.path(), 0).unwrap().get_height(), BlockHeight(3));
}

#[test]
fn a_rebuild_stores_no_fill_that_it_would_prune() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [expected, rebuilt] = directories.each_ref().map(|it| Index::open(it.path(), 1).unwrap());
    rebuilt.set_newest_time(Timestamp(10 * 3_600 * SECOND_US));
    (0..8).for_each(|_| write_block(&rebuilt));
    assert_eq!(count_entries(&rebuilt.fill_runs), 0);
    drop(rebuilt);
    let rebuilt = Index::open(directories[1].path(), 1).unwrap();
    (0..2).for_each(|_| write_block(&rebuilt));
    (0..10).for_each(|_| write_block(&expected));
    let read_history = |index: &Index| {
        let (book_generation, market) = (BookGeneration(0), MarketId(0));
        let find_fill = |fill_sequence| {
            index.find_fill(FillId { book_generation, market, fill_sequence }).unwrap()
        };
        let candles = index.list_candles(market, 3_600, 0..u64::MAX).unwrap();
        (Vec::from_iter((1..12).map(find_fill)), candles.len(), index.get_first_fill_height())
    };
    assert_eq!(read_history(&rebuilt), read_history(&expected));
}

#[test]
fn a_truncated_or_absent_fill_log_is_reported_at_the_start() {
    let directory = TempDir::new().unwrap();
    let index = Index::open(directory.path(), 0).unwrap();
    (0..2).for_each(|_| write_block(&index));
    drop(index);
    let [first_path, last_path] =
        [1, 2].map(|height| directory.path().join(format!("fills/{height:020}")));
    let is_reported =
        || matches!(Index::open(directory.path(), 0), Err(IndexError::TruncatedSegment { .. }));
    let content = std::fs::read(&last_path).unwrap();
    std::fs::write(&last_path, &content[..content.len() - 1]).unwrap();
    assert!(is_reported());
    std::fs::write(&last_path, content).unwrap();
    assert!(!is_reported());
    std::fs::remove_file(first_path).unwrap();
    assert!(is_reported());
}

fn write_unmerged_checkpoint(index: &Index, height: BlockHeight) {
    let written = Checkpoint::clone(&index.get_state().written);
    let checkpoint: checkpoint::UnmergedCheckpoint = (
        height,
        written.book_generation,
        written.fill_count,
        written.open_candles.0.into_iter().map(|(market, candles)| (market, *candles)).collect(),
        written.segments,
        written.last_fill_sequences.into_iter().collect(),
    );
    let value = writes::encode_value(&checkpoint);
    index.metadata.insert(checkpoint::UNMERGED_CHECKPOINT_KEY, value).unwrap();
}

/// Checks each read of a fill or a receipt, after `block_count` calls of `stage_block`.
fn check_reads(index: &Index, block_count: u64) {
    let scope = FillScope::Account(AccountId(1), None);
    let fills = index.list_fills(scope, PageRange::After(None), 999).unwrap().items;
    assert!(fills.iter().map(|record| record.position).eq(1..=block_count));
    for (fill_index, &record) in fills.iter().enumerate() {
        let list_fills = |range| index.list_fills(scope, range, 999).unwrap().items;
        assert_eq!(list_fills(PageRange::After(Some(record))), fills[fill_index + 1..]);
        assert_eq!(list_fills(PageRange::Before(Some(record))), fills[..fill_index]);
        assert_eq!(index.find_fill(record.id).unwrap(), FillLookup::Final(record));
        let height = index.find_receipt_height(MarketId(0), record.receipt_sequence).unwrap();
        assert_eq!(height, Some(BlockHeight(record.position)));
    }
    let candles = index.list_candles(MarketId(0), 3_600, 0..u64::MAX).unwrap();
    assert_eq!(candles.len() as u64, block_count);
}

/// Writes `block_count` blocks, and no checkpoint.
fn write_recent_blocks(index: &Index, block_count: usize) {
    for _ in 0..block_count {
        stage_block(index);
        index.writer.lock().last_checkpoint_time =
            Instant::now() + writes::CHECKPOINT_INTERVAL * 99;
        index.write_staged_block().unwrap();
    }
    index.writer.lock().last_checkpoint_time = Instant::now();
}

#[test]
fn reads_span_unmerged_merged_overlapping_and_recent_runs() {
    let directory = TempDir::new().unwrap();
    let open_index = || Index::open(directory.path(), 0).unwrap();
    // The keys of release 0.3.3. Each block has its own segment, so its offset is 0.
    let index = open_index();
    write_recent_blocks(&index, 3);
    for height in 1..=3u64 {
        for prefix in [1, 2, 1 << 32] {
            index.fill_runs.insert(create_key::<13>(prefix, height), [1, 0, 0]).unwrap();
        }
        index.receipts.insert(create_receipt_key(MarketId(0), height), [height as u8]).unwrap();
    }
    write_unmerged_checkpoint(&index, BlockHeight(3));
    drop(index);

    // The runs of blocks 4 to 9 reach the disk, and their checkpoint does not.
    let index = open_index();
    check_reads(&index, 3);
    write_recent_blocks(&index, 6);
    let mut batch = index.database.batch();
    index.insert_runs(&mut batch, RecentRuns::clone(&index.get_state().recent_runs));
    index.batches.commit_batch(batch).unwrap();
    drop(index);

    let index = open_index();
    for block_count in [2, 4, 270] {
        write_recent_blocks(&index, block_count);
        check_reads(&index, index.get_height().0);
        write_block(&index);
    }
    drop(index);
    check_reads(&open_index(), 282);
}

#[test]
fn blocks_that_an_earlier_release_wrote_after_a_rollback_are_indexed_again() {
    let directory = TempDir::new().unwrap();
    let open_index = || Index::open(directory.path(), 0).unwrap();
    write_block(&open_index());
    let index = open_index();
    assert_eq!(index.get_unindexed_transaction_height(), BlockHeight(0));
    // The earlier release advances the checkpoint, and leaves the keys that it does not know.
    let height = BlockHeight(5);
    write_unmerged_checkpoint(&index, height);
    drop(index);
    for _ in 0..2 {
        let index = open_index();
        assert_eq!(index.get_unindexed_transaction_height(), height);
        write_block(&index);
    }
    open_index().backfill_transactions(&[], BlockHeight(0)).unwrap();
    assert_eq!(open_index().get_unindexed_transaction_height(), BlockHeight(0));
}
