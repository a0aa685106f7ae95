//! Replays a stopped validator's blocks on several ledgers in turn, which evict each other from the
//! caches as validators on one core do. Each block's result is compared with its header.
//!
//! Usage: `cargo run --release -p bexley-ledger --example block_replay -- --help`.

use std::{error::Error, fs, path::PathBuf, sync::Arc, time::Duration};

use bexley_crypto::NativeCrypto;
use bexley_ledger::{Ledger, LedgerRestorer};
use bexley_storage::{BlockLogReader, SnapshotFile};
use bexley_types::{BlockHeight, ReceiptBatch, SettlementBlock, Tier, decode_value, encode_value};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

#[derive(Parser)]
struct Options {
    /// Holds genesis.json and genesis.snapshot
    cluster_directory: PathBuf,
    /// Holds the blocks from height 1 on
    data_directory: PathBuf,
    #[arg(long, default_value_t = 4)]
    ledgers: usize,
}

fn restore_genesis_ledger(options: &Options) -> Result<Ledger, Box<dyn Error>> {
    let header = fs::read(options.cluster_directory.join("genesis.json"))?;
    let snapshot = SnapshotFile::open(&options.cluster_directory.join("genesis.snapshot"))?;
    let mut restorer =
        LedgerRestorer::new(Arc::new(serde_json::from_slice(&header)?), NativeCrypto::new_shared());
    for chunk_index in 0..snapshot.get_manifest().len() as u32 {
        restorer.add_chunk(&snapshot.read_chunk(chunk_index)?)?;
    }
    Ok(restorer.finish()?)
}

/// Adds the CPU time of `operation` to `total`.
fn measure_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = operation();
    *total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap_or_default();
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let ledgers = (0..options.ledgers).map(|_| restore_genesis_ledger(&options));
    let mut ledgers = ledgers.collect::<Result<Vec<_>, _>>()?;
    // As a validator does once it has loaded its state.
    ledgers.iter_mut().for_each(Ledger::map_write_buffers);
    rustix::thread::disable_transparent_huge_pages(true)?;
    let log = BlockLogReader::open(&options.data_directory, Tier::Settlement)?;
    let [mut decoding, mut preexecution, mut completion] = [Duration::ZERO; _];
    let mut fill_count = 0;
    for bytes in (1..).map_while(|height| log.read_block(BlockHeight(height))) {
        let block: SettlementBlock = decode_value(&bytes)?;
        for frame in block.payloads.iter().map(encode_value) {
            for ledger in &mut ledgers {
                let batch: ReceiptBatch = measure_cpu_time(&mut decoding, || decode_value(&frame))?;
                measure_cpu_time(&mut preexecution, || ledger.preexecute_batch(&batch));
            }
        }
        for ledger in &mut ledgers {
            fill_count +=
                measure_cpu_time(&mut completion, || ledger.apply_finalized_block(&block))?;
        }
    }
    let [decoding, preexecution, completion] =
        [decoding, preexecution, completion].map(|it| it.as_nanos() as f64 / fill_count as f64);
    println!(
        "fills={fill_count} ns per fill: decode={decoding:.0} preexecute={preexecution:.0} \
         complete={completion:.0} total={:.0}",
        decoding + preexecution + completion
    );
    Ok(())
}
