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
        assert_eq!(keyspace.len().unwrap(), expected_count, "{:?}", keyspace.name());
    }
}
