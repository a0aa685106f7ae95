//! Indexes Zipf-distributed fills as fast as it can, and prints the cost of each tenth of them.
//!
//! The defaults are one hour of `peak`. It needs 15 GB in the temporary directory.

use std::{fs, sync::mpsc::sync_channel, thread, time::Instant};

use anyhow::{Context, Result};
use bexley_gateway::index::*;
use bexley_ledger::fixtures::create_fill;
use bexley_types::*;
use clap::Parser;
use rand::{Rng, random_range};
use rand_distr::Zipf;

const FILLS_PER_BLOCK: u64 = 1_250;
const BLOCK_INTERVAL_US: u64 = 25_000;
const STEP_COUNT: u64 = 10;

#[derive(Clone, Copy, Parser)]
struct Options {
    #[arg(long, default_value_t = 180_000_000)]
    fills: u64,
    #[arg(long, default_value_t = 10_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 10_000)]
    markets: u16,
}

fn generate_blocks(options: Options) -> impl Iterator<Item = BlockEntries> {
    let [accounts, markets] = [options.accounts, options.markets.into()]
        .map(|count| Zipf::new(f64::from(count), 1.0).expect("count is positive"));
    let mut fill_counts = vec![0; usize::from(options.markets) + 1];
    (1..=options.fills / FILLS_PER_BLOCK).map(BlockHeight).map(move |height| {
        let timestamp = Timestamp(1_800_000_000 * SECOND_US + height.0 * BLOCK_INTERVAL_US);
        let draw_account = || {
            (rand::rng().sample(accounts) as u64 * 1_000_003 % u64::from(options.accounts)) as u32
        };
        let create_record = |fill_index| {
            let market = MarketId(rand::rng().sample(markets) as u16);
            fill_counts[usize::from(market.0)] += 1;
            let fill_sequence = fill_counts[usize::from(market.0)];
            FillRecord {
                id: FillId { book_generation: BookGeneration(0), market, fill_sequence },
                position: height.0 << 16 | fill_index,
                fill: create_fill(draw_account(), draw_account(), random_range(900..1_100), 10),
                fee_rates: FeeRates { maker_ppm: 200, taker_ppm: 500 },
                epoch: Epoch(0),
                receipt_sequence: fill_sequence,
                log_time: timestamp,
                state: FillState::Final { height, outcome: ReceiptOutcome::Settled },
            }
        };
        let fills: Vec<_> = (1..=FILLS_PER_BLOCK).map(create_record).collect();
        BlockEntries {
            block: BlockRecord { height, timestamp, ..BlockRecord::default() },
            last_receipt_sequences: fills
                .iter()
                .map(|it| (it.id.market, it.id.fill_sequence))
                .collect(),
            fills,
            ..BlockEntries::default()
        }
    })
}

fn read_number(path: &str, word_index: usize) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    Ok(text.split_whitespace().nth(word_index).context("the file is too short")?.parse()?)
}

/// Returns the CPU nanoseconds of this thread and of fjall's, and the bytes passed to `write`.
fn read_counters() -> Result<[u64; 3]> {
    let mut compaction_ns = 0;
    for task in fs::read_dir("/proc/self/task")? {
        let path = task?.path().display().to_string();
        if fs::read_to_string(format!("{path}/comm")).is_ok_and(|name| name.starts_with("fjall")) {
            compaction_ns += read_number(&format!("{path}/schedstat"), 0)?;
        }
    }
    let writer_ns = read_number("/proc/thread-self/schedstat", 0)?;
    Ok([writer_ns, compaction_ns, read_number("/proc/self/io", 3)?])
}

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

fn main() -> Result<()> {
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let (index, (sender, blocks)) = (Index::open(directory.path(), 0)?, sync_channel(256));
    thread::spawn(move || generate_blocks(options).try_for_each(|block| sender.send(block).ok()));
    let block_count = options.fills / FILLS_PER_BLOCK / STEP_COUNT;
    println!("million fills; fills/s; writer ns, compaction ns and written bytes per fill; MiB");
    for _ in 0..STEP_COUNT {
        let (start_time, start_counters) = (Instant::now(), read_counters()?);
        for block in blocks.iter().take(block_count as usize) {
            index.stage_block(block);
            index.write_staged_block()?;
        }
        let (counters, fill_count) = (read_counters()?, block_count * FILLS_PER_BLOCK);
        let costs = [0, 1, 2].map(|index| (counters[index] - start_counters[index]) / fill_count);
        let rate = fill_count as f64 / start_time.elapsed().as_secs_f64();
        let memory_mib = read_number("/proc/self/statm", 1)? >> 8;
        println!("{}; {rate:.0}; {costs:?}; {memory_mib}", index.get_fill_count() / 1_000_000);
    }
    Ok(())
}
