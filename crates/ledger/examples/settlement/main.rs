//! Measures restore, apply, clone and snapshot costs and the process's memory under Zipf traffic.
//! Signatures are fake, so they cost nothing.
//!
//! Usage: `cargo run --release -p bexley-ledger --example settlement -- --help`.

mod checkpoint;

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use bexley_crypto::FakeCrypto;
use bexley_ledger::{
    ACCOUNTS_PER_CHUNK, BlockInput, Ledger,
    fixtures::{
        TestChain, TestConfig, TestGenesis, create_fill, create_fills_receipt, derive_fixture_seed,
        set_first_fill_sequence,
    },
};
use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, Fill, MarketId, ReceiptBatch,
    client_protocol::BalanceView, merkle::hash_leaf,
};
use clap::Parser;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

#[derive(Clone, Copy, Parser)]
struct Options {
    /// Each holds three assets, except for the market makers
    #[arg(long, default_value_t = 2_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 300)]
    markets: u16,
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u16).range(1..=512))]
    max_fills_per_receipt: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Measure checkpoints in real time, with scans of this duration
    #[arg(long)]
    scan_ms: Option<u64>,
    /// Open one more account with a sub-account, so that the others' traffic meets both features' lookups
    #[arg(long)]
    family: bool,
}

impl Options {
    /// Scatters the ranks with a prime multiplier, so that busy accounts are not adjacent in memory.
    fn get_account(self, rank: u32) -> u32 {
        (u128::from(rank) * ((1 << 61) - 1) % u128::from(self.accounts)) as u32
    }
}

/// These accounts, the busiest, have every asset locked. The others have the quote asset and two more.
const MARKET_MAKER_COUNT: u32 = 200;
/// At 60,000 fills a second, a batch is 10 ms and a block 100 ms.
const FILLS_PER_BATCH: usize = 600;
const BATCHES_PER_BLOCK: usize = 10;
const BLOCK_COUNT: usize = 300;

fn list_base_assets(rank: u32, market_count: u16) -> Vec<u16> {
    if rank < MARKET_MAKER_COUNT {
        return (1..=market_count).collect();
    }
    [0, 1].map(|offset| 1 + ((rank + offset) % u32::from(market_count)) as u16).to_vec()
}

/// Every account also has an available amount of the quote asset, as in a generated cluster.
fn create_genesis(options: Options) -> TestGenesis {
    let crypto = FakeCrypto::new_shared();
    let config = TestConfig { market_count: options.markets, ..TestConfig::default() };
    let mut builder = config.create_builder(&crypto);
    let mut ranks = vec![0; options.accounts as usize];
    (0..options.accounts).for_each(|rank| ranks[options.get_account(rank) as usize] = rank);
    for (rank, account) in ranks.into_iter().zip(0..) {
        let create_balance = |asset| {
            let available = Amount(if asset == 0 { 1_000_000_000 } else { 0 });
            BalanceView { asset: AssetId(asset), available, locked: Amount(1_000_000_000_000) }
        };
        let assets = list_base_assets(rank, options.markets).into_iter().chain([0]);
        let owner_key = Ed25519PublicKey(derive_fixture_seed("owner", account).0);
        builder.add_account(
            owner_key,
            config.lock_deadline,
            &Vec::from_iter(assets.map(create_balance)),
        );
    }
    TestGenesis::from_builder(crypto, config, builder)
}

struct Workload {
    chain: TestChain,
    random: ChaCha8Rng,
    options: Options,
    next_fill_sequences: Vec<u64>,
    next_sequences: Vec<u64>,
}

impl Workload {
    fn draw_rank(&mut self, count: u32) -> u32 {
        self.random.sample(Zipf::new(f64::from(count), 1.0).expect("count is positive")) as u32 - 1
    }

    /// The seller holds the base asset. A buyer that does not gets a new balance.
    fn draw_fill(&mut self) -> (u32, Fill) {
        let (options, market_count) = (self.options, u32::from(self.options.markets));
        let rank = self.draw_rank(options.accounts - market_count);
        let market = self.draw_rank(market_count);
        let seller =
            if rank < MARKET_MAKER_COUNT { rank } else { rank - rank % market_count + market };
        let quantity_lots = self.random.random_range(1..100);
        let buyer = options.get_account(self.draw_rank(options.accounts));
        (market, create_fill(buyer, options.get_account(seller), 100_000, quantity_lots))
    }

    /// Groups each market's fills into receipts, as the matchers do.
    fn create_batch(&mut self, fill_count: usize) -> ReceiptBatch {
        let mut fills: Vec<_> = (0..fill_count).map(|_| self.draw_fill()).collect();
        fills.sort_by_key(|(market, _)| *market);
        let fee_rates = self.chain.genesis.config.market.fee_rates;
        let receipts: Vec<_> = (fills.chunk_by(|left, right| left.0 == right.0))
            .flat_map(|market_fills| market_fills.chunks(self.options.max_fills_per_receipt.into()))
            .map(|part| {
                let (market, fills) = (part[0].0, part.iter().map(|(_, fill)| *fill).collect());
                let sequence = &mut self.next_sequences[market as usize];
                *sequence += 1;
                let receipt =
                    create_fills_receipt(MarketId(market as u16), *sequence - 1, fee_rates, fills);
                let first_fill_sequence = self.next_fill_sequences[market as usize];
                self.next_fill_sequences[market as usize] += part.len() as u64;
                set_first_fill_sequence(receipt, first_fill_sequence)
            })
            .collect();
        self.chain.create_batch(&receipts)
    }

    fn create_batches(&mut self) -> Vec<ReceiptBatch> {
        (0..BATCHES_PER_BLOCK).map(|_| self.create_batch(FILLS_PER_BATCH)).collect()
    }

    fn apply_block(&mut self) -> f64 {
        let batches = self.create_batches();
        self.apply_batches(&batches)
    }

    /// Returns the nanoseconds per fill of executing and finalizing one block.
    fn apply_batches(&mut self, batches: &[ReceiptBatch]) -> f64 {
        let chain = &mut self.chain;
        let (timestamp, batch_runs) =
            (chain.ledger.get_timestamp().add_us(100_000), &chain.create_runs(batches));
        let input = BlockInput { timestamp, transactions: &[], batch_runs, batches };
        let start = Instant::now();
        let result =
            chain.ledger.execute_block(input, &mut chain.verifier).expect("the block is valid");
        chain.ledger.finalize_block();
        let elapsed = start.elapsed();
        assert_eq!(result.content.receipt_failures, []);
        // Only the last header and the length of the chain are needed, so the bodies are freed.
        let last_batch = chain.batches[chain.batches.len() - 1].clone();
        chain.batches.fill(last_batch);
        elapsed.as_nanos() as f64 / result.fill_count as f64
    }

    fn report_apply_cost(&mut self, label: &str, block_count: usize) {
        let blocks: Vec<_> = (0..block_count).map(|_| self.create_batches()).collect();
        // A profiler can select this thread by its name.
        let mut costs_ns: Vec<_> = thread::scope(|scope| {
            let apply = || blocks.iter().map(|batches| self.apply_batches(batches)).collect();
            let handle = thread::Builder::new().name("apply".into()).spawn_scoped(scope, apply);
            handle.expect("a thread starts").join().expect("the blocks are valid")
        });
        costs_ns.sort_by(f64::total_cmp);
        let (median, maximum) = (costs_ns[block_count / 2], costs_ns[block_count - 1]);
        println!("{label}: ns_per_fill p50={median:.0} max={maximum:.0} {}", format_memory());
    }

    /// Reports what a nearly idle chain costs, with the two heads that a replica creates per step.
    fn report_fixed_costs(&mut self) {
        for (label, deposit_count, fill_count) in [
            ("an empty block", 0, 0),
            ("a block with a deposit", 1, 0),
            ("a pre-executed fill", 0, 1),
        ] {
            let mut durations: Vec<_> =
                (0..101).map(|_| self.time_small_block(deposit_count, fill_count)).collect();
            durations.sort();
            println!("{label}: us={:.1}", durations[50].as_secs_f64() * 1e6);
        }
    }

    fn time_small_block(&mut self, deposit_count: usize, fill_count: usize) -> Duration {
        let batches = &Vec::from_iter((fill_count > 0).then(|| self.create_batch(fill_count)));
        let chain = &mut self.chain;
        let deposits = (0..deposit_count)
            .map(|_| chain.create_deposit(Default::default(), AssetId(1), Amount(1)));
        let (transactions, batch_runs) = (&Vec::from_iter(deposits), &chain.create_runs(batches));
        let (ledger, start) = (&mut chain.ledger, Instant::now());
        let create_heads = |ledger: &Ledger| (ledger.create_head(), ledger.create_finalized_head());
        for batch in batches {
            assert!(ledger.preexecute_batch(batch));
            create_heads(ledger);
        }
        let timestamp = ledger.get_timestamp().add_us(1_000);
        let input = BlockInput { timestamp, transactions, batch_runs, batches };
        let result = ledger.execute_block(input, &mut chain.verifier).expect("the block is valid");
        create_heads(ledger);
        ledger.finalize_block();
        create_heads(ledger);
        assert!(result.outcomes.iter().all(Result::is_ok));
        start.elapsed()
    }

    /// Takes a snapshot over 20 blocks, or 2 s.
    fn report_paced_snapshot(&mut self) {
        let mut chunks = self.chain.ledger.clone_finalized().into_chunks();
        let chunks_per_block = self.options.accounts.div_ceil(ACCOUNTS_PER_CHUNK * 20) as usize;
        while chunks.by_ref().take(chunks_per_block).map(hash_chunk).sum::<usize>() > 0 {
            self.apply_block();
        }
        println!("after a snapshot that took 2 s: {}", format_memory());
    }
}

/// Returns the chunk's length.
fn hash_chunk(chunk: Vec<u8>) -> usize {
    std::hint::black_box(hash_leaf(&chunk));
    chunk.len()
}

fn format_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib: Option<u64> = line.and_then(|line| line.trim_end_matches("kB").trim().parse().ok());
    kib.map_or("rss_mib=unknown".to_owned(), |kib| format!("rss_mib={}", kib / 1_024))
}

fn report_duration<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{label}: ms={:.1} {}", start.elapsed().as_secs_f64() * 1e3, format_memory());
    result
}

/// Restores from a file, as a node does, so that the chunks do not count as memory.
fn restore_chain(options: Options) -> TestChain {
    let mut genesis = create_genesis(options);
    let directory = tempfile::tempdir().expect("a temporary directory is available");
    let paths: Vec<_> =
        (0..genesis.chunks.len()).map(|index| directory.path().join(index.to_string())).collect();
    for (path, chunk) in paths.iter().zip(std::mem::take(&mut genesis.chunks)) {
        fs::write(path, chunk).expect("the directory is writable");
    }
    let chunks = paths.iter().map(|path| fs::read(path).expect("the file was written"));
    let ledger = report_duration("restore", || genesis.restore_ledger(chunks));
    TestChain::from_ledger(genesis, ledger.expect("the genesis ledger is valid"))
}

fn main() {
    let options = Options::parse();
    let mut workload = Workload {
        chain: restore_chain(options),
        random: ChaCha8Rng::seed_from_u64(options.seed),
        options,
        next_fill_sequences: vec![1; options.markets.into()],
        next_sequences: vec![0; options.markets.into()],
    };
    if options.family {
        let (chain, parent) = (&mut workload.chain, AccountId(options.accounts));
        chain
            .commit_transaction(chain.create_deposit(parent, AssetId(0), Amount(1)))
            .expect("it is valid");
        chain.create_subaccount(parent, "a");
        let clone = chain.ledger.clone_finalized();
        report_duration("list the automatic locks", || clone.into_chunks().next());
    }
    workload.report_apply_cost("apply", BLOCK_COUNT);
    workload.report_fixed_costs();
    if let Some(scan_ms) = options.scan_ms {
        return checkpoint::report_checkpoints(&mut workload, Duration::from_millis(scan_ms));
    }

    workload.report_paced_snapshot();
    let clone = report_duration("clone", || workload.chain.ledger.clone_finalized());
    workload.report_apply_cost("apply in the first second after the clone", 10);
    workload.report_apply_cost("apply for 20 s with the snapshot stalled", 200);
    let byte_count: usize = report_duration("encode and hash the snapshot", || {
        clone.into_chunks().map(hash_chunk).sum()
    });
    println!("snapshot_mib={}", byte_count >> 20);

    let receipt_ttl_us = workload.chain.ledger.get_parameters().receipt_ttl_us;
    let remaining_us =
        workload.chain.genesis.config.lock_deadline.get_us_since(workload.chain.ledger.get_clock());
    workload.chain.header.timestamp = workload.chain.ledger.get_timestamp();
    for _ in 0..remaining_us / receipt_ttl_us {
        workload.chain.advance_clock(receipt_ttl_us);
    }
    workload.chain.advance_clock(remaining_us % receipt_ttl_us);
    report_duration("the block in which every lock expires", || workload.chain.advance_clock(1));
    assert_eq!(workload.chain.ledger.get_locked(Default::default(), AssetId(0)), Amount::ZERO);
}
