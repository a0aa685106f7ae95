//! Candles and pages against a plain recomputation, across reopenings of the index.

use std::{fs, os::unix::fs::FileExt, thread, time::Duration};

use bexley_gateway::index::*;
use bexley_ledger::fixtures::{TestChain, create_fill};
use bexley_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::harness::create_directory;

const MARKET: MarketId = MarketId(0);
const BLOCK_COUNT: u64 = 600;

/// Each block has one fill. The gaps between them span every resolution.
fn generate_fills() -> Vec<FillRecord> {
    let (mut generator, mut log_time) =
        (StdRng::seed_from_u64(1), Timestamp(1_800_000_123 * SECOND_US));
    let create_record = |sequence| {
        log_time = log_time.add_us(1 << generator.random_range(16..33));
        FillRecord {
            id: FillId {
                book_generation: BookGeneration(0),
                market: MARKET,
                fill_sequence: sequence,
            },
            position: sequence,
            fill: create_fill(
                1,
                2,
                generator.random_range(1..1_000),
                generator.random_range(1..1_000),
            ),
            fee_rates: FeeRates::default(),
            epoch: Epoch(0),
            receipt_sequence: sequence,
            log_time,
            state: FillState::Final {
                height: BlockHeight(sequence),
                outcome: ReceiptOutcome::Settled,
            },
        }
    };
    (1..=BLOCK_COUNT).map(create_record).collect()
}

fn stage_fills(index: &Index, fills: &[FillRecord]) {
    let (height, timestamp) = (index.get_staged_height().next(), fills[0].log_time);
    let block = BlockRecord { height, timestamp, ..BlockRecord::default() };
    let last_receipt_sequences =
        fills.iter().map(|fill| (fill.id.market, fill.receipt_sequence)).collect();
    index.stage_block(BlockEntries {
        block,
        fills: fills.into(),
        last_receipt_sequences,
        ..BlockEntries::default()
    });
}

fn append_fills(index: &Index, fills: &[FillRecord]) {
    for fill in &fills[index.get_height().0 as usize..] {
        stage_fills(index, &[*fill]);
        index.write_staged_block().unwrap();
    }
}

fn compute_candle(start_s: u64, records: &[FillRecord]) -> CandleRecord {
    let prices: Vec<_> = records.iter().map(|record| record.fill.price_ticks).collect();
    let sum_fills = |get_value: fn(Fill) -> u64| {
        records.iter().map(|record| u128::from(get_value(record.fill))).sum()
    };
    CandleRecord {
        start_s,
        open_ticks: prices[0],
        high_ticks: *prices.iter().max().unwrap(),
        low_ticks: *prices.iter().min().unwrap(),
        close_ticks: prices[prices.len() - 1],
        volume_lots: sum_fills(|fill| fill.quantity_lots),
        turnover_tick_lots: sum_fills(|fill| fill.quantity_lots * fill.price_ticks),
        fill_count: prices.len() as u64,
    }
}

#[test]
fn candles_and_the_day_equal_a_recomputation_after_a_resume_from_a_checkpoint() {
    let (directory, fills) = (create_directory(), generate_fills());
    let index = Index::open(directory.path(), 0).unwrap();
    append_fills(&index, &fills[..200]);
    // The next block writes a checkpoint.
    thread::sleep(Duration::from_secs(1));
    append_fills(&index, &fills[..400]);
    drop(index);
    let index = Index::open(directory.path(), 0).unwrap();
    assert!((201..=400).contains(&index.get_height().0));
    append_fills(&index, &fills);
    assert_eq!(index.get_fill_count(), BLOCK_COUNT);

    let get_time_s = |record: &FillRecord| record.log_time.0 / SECOND_US;
    for interval_s in [1, 5, 60, 180, 1_800, 3_600, 14_400, 86_400, 604_800] {
        let get_start_s = |record: &FillRecord| get_time_s(record) / interval_s * interval_s;
        let groups = fills.chunk_by(|left, right| get_start_s(left) == get_start_s(right));
        let mut expected: Vec<_> =
            groups.map(|group| compute_candle(get_start_s(&group[0]), group)).collect();
        for times_s in [0..u64::MAX, get_time_s(&fills[100])..get_time_s(&fills[500])] {
            expected.retain(|candle| times_s.contains(&candle.start_s));
            assert_eq!(index.list_candles(MARKET, interval_s as u32, times_s).unwrap(), expected);
        }
    }
    let last_s = get_time_s(&fills[fills.len() - 1]);
    for now_s in (last_s..last_s + 90_000).step_by(100) {
        let start_s = (now_s - 86_400).next_multiple_of(300);
        let day_fills = &fills[fills.partition_point(|record| get_time_s(record) < start_s)..];
        let day = index.summarize_day(MARKET, now_s).unwrap();
        let expected = (!day_fills.is_empty()).then(|| compute_candle(0, day_fills));
        assert_eq!(day.map(|day| CandleRecord { start_s: 0, ..day }), expected);
    }
}

/// Returns blocks of 10 fills, of 2 markets and 4 accounts.
fn generate_mixed_fills() -> Vec<FillRecord> {
    let (mut generator, mut fill_counts) = (StdRng::seed_from_u64(2), [0; 2]);
    let mut fills = generate_fills()[..60].to_vec();
    for (record, index) in fills.iter_mut().zip(0..) {
        let market_index = generator.random_range(0..fill_counts.len());
        fill_counts[market_index] += 1;
        record.id.market = MarketId(market_index as u16);
        record.id.fill_sequence = fill_counts[market_index];
        record.fill = create_fill(generator.random_range(0..4), generator.random_range(0..4), 1, 1);
        let height = BlockHeight(index / 10 + 1);
        record.state = FillState::Final { height, outcome: ReceiptOutcome::Settled };
    }
    fills
}

fn check_pages(index: &Index, fills: &[FillRecord], scope: FillScope) {
    const LIMIT: usize = 7;
    let select_fills = |fills: &[FillRecord]| -> Vec<_> {
        fills.iter().copied().filter(|record| scope.contains(record)).collect()
    };
    for (cursor_index, &cursor) in fills.iter().enumerate() {
        let later = select_fills(&fills[cursor_index + 1..]);
        let page = index.list_fills(scope, PageRange::After(Some(cursor)), LIMIT).unwrap();
        assert_eq!(page.items, later[..later.len().min(LIMIT)]);
        assert!(later.len() <= LIMIT || page.next_cursor == Some(later[LIMIT - 1].id));
        let earlier = select_fills(&fills[..cursor_index]);
        let page = index.list_fills(scope, PageRange::Before(Some(cursor)), LIMIT).unwrap();
        assert_eq!(page.items, earlier[earlier.len().saturating_sub(LIMIT)..]);
    }
}

#[test]
fn reads_are_the_same_for_staged_and_written_blocks() {
    let (directory, fills) = (create_directory(), generate_mixed_fills());
    let index = Index::open(directory.path(), 0).unwrap();
    fills.chunks(10).for_each(|block| stage_fills(&index, block));
    for written_count in 0..=6 {
        if written_count > 0 {
            index.write_staged_block().unwrap();
        }
        check_pages(&index, &fills, FillScope::Market(MARKET));
        check_pages(&index, &fills, FillScope::Account(AccountId(1), None));
        check_pages(&index, &fills, FillScope::Account(AccountId(2), Some(MARKET)));
        for (record, fill_index) in fills.iter().zip(0..) {
            assert_eq!(index.find_fill(record.id).unwrap(), FillLookup::Final(*record));
            let height = index.find_receipt_height(record.id.market, record.receipt_sequence);
            assert_eq!(height.unwrap(), Some(BlockHeight(fill_index / 10 + 1)));
        }
        let list_heights = |range| -> Vec<_> {
            index.list_blocks(range, 3).unwrap().items.iter().map(|block| block.height.0).collect()
        };
        assert_eq!(list_heights(PageRange::After(Some(BlockHeight(2)))), [3, 4, 5]);
        assert_eq!(list_heights(PageRange::Before(Some(BlockHeight(3)))), [1, 2]);
        assert_eq!(list_heights(PageRange::Before(None)), [4, 5, 6]);
        assert!(list_heights(PageRange::Before(Some(BlockHeight(0)))).is_empty());
        assert!(list_heights(PageRange::After(Some(BlockHeight(u64::MAX)))).is_empty());
    }
}

#[test]
fn pruning_deletes_segments_and_a_damaged_record_is_an_error() {
    let (directory, fills) = (create_directory(), generate_fills());
    let index = Index::open(directory.path(), 2).unwrap();
    append_fills(&index, &fills[..599]);
    // The next block writes a checkpoint, and deletes the pruned segments.
    thread::sleep(Duration::from_secs(1));
    append_fills(&index, &fills);
    drop(index);
    let index = Index::open(directory.path(), 2).unwrap();
    let get_hour = |record: &FillRecord| record.log_time.0 / SECOND_US / 3_600;
    let first_index = fills.partition_point(|record| get_hour(record) + 2 < get_hour(&fills[599]));
    let page = index.list_fills(FillScope::Market(MARKET), PageRange::After(None), 1_000).unwrap();
    assert_eq!(page.items, fills[first_index..]);
    assert_eq!(index.find_fill(fills[first_index - 1].id).unwrap(), FillLookup::Pruned);

    let segments = fs::read_dir(directory.path().join("fills")).unwrap();
    let paths: Vec<_> = segments.map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() <= 4, "{paths:?}");
    let last_path = paths.iter().max().unwrap();
    let mut bytes = fs::read(last_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(last_path, bytes).unwrap();
    assert!(matches!(index.find_fill(fills[599].id), Err(IndexError::Checksum { .. })));
}

#[test]
fn a_stored_candle_with_extreme_values_does_not_overflow() {
    let record = CandleRecord {
        start_s: u64::MAX,
        open_ticks: 1,
        high_ticks: 1,
        low_ticks: 1,
        close_ticks: 1,
        volume_lots: u128::MAX,
        turnover_tick_lots: u128::MAX,
        fill_count: u64::MAX,
    };
    let candle = bexley_api::Candle::from(record.merge_later(record));
    assert_eq!((candle.start_time_us.0, candle.fill_count.0), (u64::MAX, u64::MAX));
}

#[test]
fn refuses_a_checkpoint_that_has_blocks_but_no_segment() {
    let directory = create_directory();
    let database = fjall::Database::builder(directory.path().join("keys")).open().unwrap();
    let metadata = database.keyspace("metadata", Default::default).unwrap();
    // Height 1, and every other field zero or empty.
    metadata.insert("checkpoint", [1, 0, 0, 0, 0, 0, 0]).unwrap();
    drop((metadata, database));
    let error = Index::open(directory.path(), 0).err();
    assert!(matches!(error, Some(IndexError::InvalidCheckpoint { .. })), "{error:?}");
}

#[test]
fn a_damaged_journal_is_reported_at_every_start() {
    let (directory, fills) = (create_directory(), generate_fills());
    append_fills(&Index::open(directory.path(), 0).unwrap(), &fills[..100]);
    // A start syncs the journal.
    drop(Index::open(directory.path(), 0).unwrap());
    let journal = fs::File::options().write(true).open(directory.path().join("keys/0.jnl"));
    journal.unwrap().write_all_at(&[0; 4_096], 4_096).unwrap();
    for _ in 0..2 {
        let error = Index::open(directory.path(), 0).err().unwrap();
        assert!(
            error.to_string().contains("has lost batches") && !error.is_io_failure(),
            "{error}"
        );
    }
}

#[test]
fn an_interrupted_creation_is_repeated() {
    let directory = create_directory();
    let partial_directory = directory.path().join("keys.tmp");
    fs::create_dir(&partial_directory).unwrap();
    fs::write(partial_directory.join("0.jnl"), []).unwrap();
    Index::open(directory.path(), 0).unwrap();
    assert!(!partial_directory.exists());
}

#[test]
fn a_repeated_fill_id_keeps_its_first_outcome() {
    let (directory, fills) = (create_directory(), generate_fills());
    let index = Index::open(directory.path(), 0).unwrap();
    append_fills(&index, &[fills[0], fills[1], FillRecord { id: fills[0].id, ..fills[2] }]);
    for record in &fills[..2] {
        assert_eq!(index.find_fill(record.id).unwrap(), FillLookup::Final(*record));
    }
    stage_fills(&index, &[FillRecord { id: fills[1].id, ..fills[3] }]);
    for scope in [FillScope::Market(MARKET), FillScope::Account(AccountId(1), None)] {
        assert_eq!(index.list_fills(scope, PageRange::After(None), 9).unwrap().items, fills[..2]);
    }
    let chain = TestChain::new(bexley_crypto::FakeCrypto::new_shared(), Default::default());
    let ledger = chain.ledger.get_view().into();
    let mut reader = index.open_statement(AccountId(1), ledger, AccountId(0)).unwrap();
    let blocks = reader.read_changes(1..=3, true, 9).unwrap().blocks;
    assert_eq!(blocks.iter().filter(|(_, changes)| !changes.is_empty()).count(), 3);
}

#[test]
fn a_fill_with_a_future_time_does_not_stop_the_candles() {
    let (directory, fills) = (create_directory(), generate_fills());
    let index = Index::open(directory.path(), 0).unwrap();
    stage_fills(&index, &[fills[0], FillRecord { log_time: Timestamp(u64::MAX), ..fills[1] }]);
    stage_fills(&index, &[fills[599]]);
    (0..2).for_each(|_| index.write_staged_block().unwrap());
    let candles = index.list_candles(MARKET, 1, 0..u64::MAX).unwrap();
    assert_eq!(Vec::from_iter(candles.iter().map(|candle| candle.fill_count)), [2, 1]);
}

#[test]
fn closed_candles_stay_closed_after_a_restart() {
    let (directory, fills) = (create_directory(), generate_fills());
    let index = Index::open(directory.path(), 0).unwrap();
    // The next block writes a checkpoint.
    thread::sleep(Duration::from_secs(1));
    append_fills(&index, &fills[..1]);
    drop(index);
    let closed_time = Index::open(directory.path(), 0).unwrap().get_closed_time();
    assert_eq!(closed_time.0 / SECOND_US, fills[0].log_time.0 / SECOND_US);
}
