//! Generates a trace, replays it on one core through `orderbook-rs`, the bare Bexley books and the
//! whole Bexley engine in turn, and fails unless all three produce the same fills.
//!
//! ```text
//! cargo run --release -- --profile quote-heavy --seed 1 --rate 400000 --seconds 10 \
//!     --accounts 2000000 --markets 300 --output trace.csv
//! ```

mod bare_books;
mod engine;
mod peer;

use std::time::Duration;

use anyhow::{Result, ensure};
use bexley_types::{Fill, MarketId};
use bexley_workload::{
    GenerateArguments, generate_trace,
    trace::{TraceReader, TraceRow},
};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    trace: GenerateArguments,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Omit `orderbook-rs`, which takes most of the time.
    #[arg(long)]
    skip_peer: bool,
    /// Also time a snapshot in the middle of the engine's replay, and a restore at its end.
    #[arg(long)]
    snapshot: bool,
    /// Touch this much heap before the replays, so that they take no page fault. It needs
    /// `MIMALLOC_PURGE_DELAY=-1` in the environment.
    #[arg(long, default_value_t = 0)]
    prefault_mib: usize,
}

pub struct Replay {
    pub elapsed: Duration,
    /// In match order within each market.
    pub fills: Vec<(MarketId, Fill)>,
}

/// Unlike wall time, it excludes the time for which other work has the core.
pub fn get_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a clock is not negative")
}

fn main() -> Result<()> {
    let Arguments { trace, repeats, skip_peer, snapshot, prefault_mib } = Arguments::parse();
    generate_trace(&trace)?;
    let mut reader = TraceReader::open(&trace.output)?;
    let rows: Vec<TraceRow> =
        std::iter::from_fn(|| reader.read_row().transpose()).collect::<Result<_>>()?;
    let rows = bare_books::remove_self_trades(rows, &trace);
    let genesis = engine::create_genesis(&trace)?;
    let log = engine::build_log(&rows, &genesis)?;
    drop(std::hint::black_box(vec![vec![1u8; 4 << 20]; prefault_mib / 4]));
    for _ in 0..repeats {
        let mut replays = vec![
            ("bare books", bare_books::replay_trace(&rows, &trace)),
            ("engine", engine::replay_log(&log, &genesis, snapshot)?),
        ];
        if !skip_peer {
            replays.push(("orderbook-rs", peer::replay_trace(&rows, trace.markets)));
        }
        report_replays(rows.len(), replays)?;
    }
    Ok(())
}

fn report_replays(action_count: usize, mut replays: Vec<(&str, Replay)>) -> Result<()> {
    replays.iter_mut().for_each(|(_, replay)| replay.fills.sort_by_key(|(market, _)| *market));
    let (baseline_name, baseline) = replays.last().expect("there are at least two replays");
    for (name, Replay { elapsed, fills }) in &replays {
        println!(
            "{name:>12}: {:>6.3} M actions/s, {:>5.1}x {baseline_name}, {} fills",
            action_count as f64 / elapsed.as_secs_f64() / 1e6,
            baseline.elapsed.div_duration_f64(*elapsed),
            fills.len(),
        );
    }
    for (name, Replay { fills, .. }) in &replays {
        let difference = fills.iter().zip(&baseline.fills).find(|(left, right)| left != right);
        ensure!(*fills == baseline.fills, "{name} differs from {baseline_name}: {difference:?}");
    }
    Ok(())
}
