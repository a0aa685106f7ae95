//! Replays a trace through the matching engine as a matcher's execution thread runs it, and prints
//! that thread's CPU time per action.
//!
//! Each request has a session, each block is speculative first, the log embeds the settlement of its
//! own fills, and another thread scans a snapshot at intervals. No signature is checked.
//!
//! ```text
//! MIMALLOC_PURGE_DELAY=-1 cargo run --release -p bexley-workload --example engine_replay -- \
//!     trace.csv --accounts 10000000 --markets 10000
//! ```

mod inputs;

use std::{
    path::PathBuf,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_ledger::fixtures::{TestChain, TestGenesis};
use bexley_matching::{EngineRestorer, MatchingEngine};
use bexley_types::*;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

const BLOCKS_PER_SETTLEMENT: usize = 3;
const BLOCKS_PER_REPORT: usize = 1_000;
/// A snapshot is captured at half of this period, and scanned over `BLOCKS_PER_SCAN`.
const BLOCKS_PER_SNAPSHOT: usize = 2 * BLOCKS_PER_REPORT;
const BLOCKS_PER_SCAN: u64 = 600;

#[derive(Parser)]
struct Arguments {
    trace: PathBuf,
    #[arg(long)]
    accounts: u32,
    #[arg(long)]
    markets: u16,
    /// Map this much heap before the replay, as a matcher's prefault thread does.
    #[arg(long, default_value_t = 2_048)]
    prefault_mib: usize,
    /// Also time the encoding and the restore of the last state.
    #[arg(long)]
    restore: bool,
    /// Also time the reads and the `cancel_all` of accounts of several sizes.
    #[arg(long)]
    cancel_all: bool,
}

fn get_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a clock is not negative")
}

#[derive(Default)]
struct Totals {
    action_count: u32,
    fill_count: u64,
    request_time: Duration,
    settlement_time: Duration,
    capture_time: Duration,
    block_times: Vec<Duration>,
}

impl Totals {
    fn print_row(&mut self, label: &str) {
        if self.action_count == 0 {
            return;
        }
        self.block_times.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|rank| self.block_times[(self.block_times.len() - 1) * rank / 100]);
        let [requests, settlement] =
            [self.request_time, self.settlement_time].map(|it| (it / self.action_count).as_nanos());
        println!(
            "{label:>6}: {:>8} actions, {:>8} fills; ns per action {:>4} = requests {requests:>4} + \
             settlement {settlement:>4}; block p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}; capture \
             {:.1?}",
            self.action_count,
            self.fill_count,
            requests + settlement,
            self.capture_time,
        );
    }
}

/// Each message lets the scan advance by one block's share.
fn start_scan(engine: &MatchingEngine) -> SyncSender<()> {
    let (mut chunks, (sender, receiver)) = (engine.capture_snapshot(), sync_channel(1));
    let slice_bytes = engine.estimate_snapshot_bytes() / BLOCKS_PER_SCAN;
    thread::spawn(move || {
        let mut scanned_bytes = 0;
        for (slice_count, ()) in (1..).zip(receiver) {
            while scanned_bytes < slice_count * slice_bytes {
                let Some(chunk) = chunks.next() else { return };
                scanned_bytes += chunk.len() as u64;
            }
        }
    });
    sender
}

fn main() -> Result<()> {
    let Arguments { trace, accounts, markets, prefault_mib, restore, cancel_all } =
        Arguments::parse();
    let mut genesis = inputs::create_genesis(&trace, accounts, markets)?;
    let ledger = genesis.create_ledger();
    genesis.chunks = Vec::new();
    let mut header =
        BlockHeader::create_order_log_anchor(&BlockHeader::from_genesis(&genesis.header), Epoch(0));
    let mut engine = MatchingEngine::new(ledger.clone(), &header);
    drop(std::hint::black_box(vec![vec![1_u8; 4 << 20]; prefault_mib / 4]));
    let (proposals, settlement_blocks) =
        inputs::start_validators(TestChain::from_ledger(genesis.clone(), ledger))?;
    let blocks = inputs::start_clients(&trace, accounts, header.timestamp)?;
    println!("replaying");

    let [mut interval, mut whole, mut in_scan, mut outside_scan] =
        [(); 4].map(|()| Totals::default());
    let (mut batches, mut digest, mut scan) = (Vec::new(), Digest::ZERO, None);
    for (index, (timestamp, mut payloads)) in blocks.into_iter().enumerate() {
        if index.is_multiple_of(BLOCKS_PER_SETTLEMENT) {
            payloads.extend((index > 0).then(|| settlement_blocks.recv()).transpose()?);
            proposals.send((timestamp, std::mem::take(&mut batches)))?;
        }
        (header.height, header.timestamp) = (header.height.next(), timestamp);
        let block = Block::new(header.clone(), Vec::new());

        let started_at = get_thread_time();
        if index % BLOCKS_PER_SNAPSHOT == BLOCKS_PER_SNAPSHOT / 2 {
            scan = Some(start_scan(&engine));
        }
        let captured_at = get_thread_time();
        let result = engine.speculate_block_requests(&block, &payloads);
        engine.confirm_speculation();
        let matched_at = get_thread_time();
        engine.apply_block_settlement(&payloads)?;
        std::hint::black_box((engine.get_next_due_time(), engine.get_admission_rule()));
        let finished_at = get_thread_time();

        let phase = if scan.is_some() { &mut in_scan } else { &mut outside_scan };
        for totals in [&mut interval, &mut whole, phase] {
            totals.action_count += payloads.iter().flat_map(|it| it.get_requests()).count() as u32;
            totals.fill_count += result.fill_count;
            totals.capture_time = totals.capture_time.max(captured_at - started_at);
            totals.request_time += matched_at - captured_at;
            totals.settlement_time += finished_at - matched_at;
            totals.block_times.push(finished_at - started_at);
        }
        let batch_digests: Vec<_> = result.closed_batches.iter().map(Payload::get_digest).collect();
        digest =
            hash_value(HashDomain::StateDigest, &(digest, result.list_results(), batch_digests));
        batches.extend(result.closed_batches);
        scan.take_if(|scan| scan.send(()).is_err());
        if (index + 1).is_multiple_of(BLOCKS_PER_REPORT) {
            std::mem::take(&mut interval).print_row(&format!("{} s", (index + 1) / 100));
        }
    }
    in_scan.print_row("scans");
    outside_scan.print_row("others");
    whole.print_row("all");
    println!("digest of the results and batches: {digest}");
    drop((proposals, scan));
    if restore {
        engine = measure_restore(engine, &genesis)?;
    }
    if cancel_all {
        measure_accounts(&mut engine, header, accounts);
    }
    Ok(())
}

fn measure_restore(engine: MatchingEngine, genesis: &TestGenesis) -> Result<MatchingEngine> {
    let started_at = Instant::now();
    let chunks: Vec<_> = engine.capture_snapshot().collect();
    println!("encoded in {:.2?}", started_at.elapsed());
    drop(engine);
    // A sectioned chunk starts with a magic and a tag.
    let get_section = |chunk: &[u8]| chunk.strip_prefix(b"engine/2").map(|rest| rest[0]);
    for section in chunks.chunk_by(|left, right| get_section(left) == get_section(right)) {
        let name = get_section(&section[0]).map_or("ledger".to_owned(), |tag| tag.to_string());
        println!("section {name}: {} MB", section.iter().map(Vec::len).sum::<usize>() / 1_000_000);
    }
    let mut restorer = EngineRestorer::new(genesis.header.clone(), genesis.crypto.clone());
    let started_at = Instant::now();
    chunks.iter().try_for_each(|chunk| restorer.add_chunk(chunk))?;
    let restored = restorer.finish()?;
    println!("restored in {:.2?}", started_at.elapsed());
    ensure!(restored.capture_snapshot().eq(chunks), "the restored engine's chunks differ");
    Ok(restored)
}

/// Times the reads and the `cancel_all` of the account with the most orders, and of one with few.
fn measure_accounts(engine: &mut MatchingEngine, mut header: BlockHeader, account_count: u32) {
    let count_orders = |engine: &MatchingEngine, account| {
        engine.get_trading_account(account).map_or(0, |view| view.open_orders.len())
    };
    let counts = (0..account_count).map(AccountId).map(|id| (count_orders(engine, id), id));
    let mut counts: Vec<_> = counts.filter(|(order_count, _)| *order_count > 0).collect();
    counts.sort_unstable();
    for limit in [1, 100, 10_000, usize::MAX] {
        let end_index = counts.partition_point(|(order_count, _)| *order_count <= limit);
        let Some(&(order_count, account)) = counts[..end_index].last() else { continue };
        let started_at = get_thread_time();
        count_orders(engine, account);
        let read_time = get_thread_time() - started_at;
        let request = inputs::create_cancel_all(account, header.timestamp);
        let mut payloads = vec![LogPayload::Requests(RequestBatch::new(0, vec![request]))];
        let mut block_times = Vec::new();
        while block_times.is_empty() || engine.get_next_due_time() == Some(header.timestamp) {
            header.height = header.height.next();
            let (block, started_at) = (Block::new(header.clone(), Vec::new()), get_thread_time());
            engine.execute_block_requests(&block, &std::mem::take(&mut payloads));
            block_times.push(get_thread_time() - started_at);
        }
        println!(
            "account with {order_count} orders: read {read_time:.1?}; cancel_all {:.1?}, and {:.1?} \
             in {} later blocks",
            block_times[0],
            block_times[1..].iter().sum::<Duration>(),
            block_times.len() - 1,
        );
    }
}
