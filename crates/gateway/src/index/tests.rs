use bexley_ledger::fixtures::create_fill;
use bexley_types::{Epoch, FeeRates, ReceiptOutcome, SECOND_US, Timestamp};
use tempfile::TempDir;

use super::*;

/// Writes a block with one fill, one hour after the previous block, and then a checkpoint.
fn write_block(index: &Index) {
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
    index.stage_block(Arc::new(BlockEntries {
        block: BlockRecord { height, timestamp, ..BlockRecord::default() },
        fills: vec![record],
        last_receipt_sequences: [(market, height.0)].into(),
        transactions: Vec::new(),
    }));
    index.writer.lock().last_checkpoint_time -= writes::CHECKPOINT_INTERVAL;
    index.write_staged_block().unwrap();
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
    let expected_counts = [
        (&index.fill_runs, 9),
        (&index.fill_heights, 3),
        (&index.receipts, 3),
        (&index.blocks, 10),
    ];
    for (keyspace, expected_count) in expected_counts {
        keyspace.rotate_memtable_and_wait().unwrap();
        keyspace.major_compact().unwrap();
        assert_eq!(count_entries(keyspace), expected_count, "{:?}", keyspace.name());
    }
    drop(index);
    Index::open(directory.path(), 1).unwrap();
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
