//! Candles against a plain recomputation, across reopenings of the index.

use std::{thread, time::Duration};

use bexley_gateway::index::*;
use bexley_ledger::fixtures::create_fill;
use bexley_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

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

fn append_fills(index: &Index, fills: &[FillRecord]) {
    for fill in &fills[index.get_height().0 as usize..] {
        let block = BlockRecord { height: BlockHeight(fill.position), ..BlockRecord::default() };
        index
            .append_block(&BlockEntries {
                block,
                fills: vec![*fill],
                last_receipt_sequences: [].into(),
            })
            .unwrap();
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
    let (directory, fills) = (TempDir::new().unwrap(), generate_fills());
    let index = Index::open(directory.path()).unwrap();
    append_fills(&index, &fills[..200]);
    // The next block writes a checkpoint.
    thread::sleep(Duration::from_secs(1));
    append_fills(&index, &fills[..400]);
    drop(index);
    let index = Index::open(directory.path()).unwrap();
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
