//! Fills an index with Zipf-distributed fills, and times HTTP queries on it while it takes 60,000
//! more a second. Each response is checked against the query.
//!
//! `cargo run --release -p bexley-gateway --example query_load -- --fills 50000000`

#[path = "../tests/gateway/cluster.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod cluster;

use std::{
    fs,
    net::Ipv4Addr,
    num::NonZeroU32,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_client::get_wall_time;
use bexley_gateway::{Gateway, index::*};
use bexley_ledger::fixtures::{TestConfig, create_fill};
use bexley_node::GatewaySettings;
use bexley_types::*;
use clap::Parser;
use hdrhistogram::Histogram;
use rand::{Rng, random_range};
use rand_distr::Zipf;
use serde_json::Value;

const ACCOUNT_COUNT: u32 = 2_000_000;
const MARKET_COUNT: u16 = 300;
const FILLS_PER_BLOCK: u64 = 1_500;
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);
/// The stored fills span two days, so that candles and tickers have their full length.
const HISTORY_US: u64 = 2 * 86_400 * SECOND_US;
const CLIENT_COUNT: usize = 2;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 50_000_000)]
    fills: u64,
    /// The duration of each round of queries
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
}

fn draw_rank(count: u32) -> u32 {
    let ranks = Zipf::new(f64::from(count), 1.0).expect("count is positive");
    (rand::rng().sample(ranks) as u32 - 1).min(count - 1)
}

/// Scatters the ranks, so that busy accounts are not neighbors in the index.
fn draw_account() -> u32 {
    (u64::from(draw_rank(ACCOUNT_COUNT)) * 1_000_003 % u64::from(ACCOUNT_COUNT)) as u32
}

fn generate_block(
    height: BlockHeight,
    log_time: Timestamp,
    fill_counts: &mut [u64],
) -> BlockEntries {
    let create_record = |fill_index| {
        let market = MarketId(draw_rank(MARKET_COUNT.into()) as u16);
        fill_counts[usize::from(market.0)] += 1;
        let fill_sequence = fill_counts[usize::from(market.0)];
        let fill = create_fill(
            draw_account(),
            draw_account(),
            random_range(99_000..101_000),
            random_range(1..100),
        );
        let [maker_client_order_id, taker_client_order_id] =
            rand::random::<[u64; 2]>().map(ClientOrderId);
        FillRecord {
            id: FillId { book_generation: BookGeneration(0), market, fill_sequence },
            position: height.0 << 16 | fill_index,
            fill: Fill { maker_client_order_id, taker_client_order_id, ..fill },
            fee_rates: FeeRates { maker_ppm: 200, taker_ppm: 500 },
            epoch: Epoch(0),
            receipt_sequence: fill_sequence,
            log_time,
            state: FillState::Final { height, outcome: ReceiptOutcome::Settled },
        }
    };
    let fills: Vec<_> = (1..=FILLS_PER_BLOCK).map(create_record).collect();
    let last_receipt_sequences =
        fills.iter().map(|fill| (fill.id.market, fill.receipt_sequence)).collect();
    BlockEntries {
        // Block time may not go back from the first block, which is at the present.
        block: BlockRecord {
            height,
            timestamp: log_time.add_us(HISTORY_US),
            ..BlockRecord::default()
        },
        fills,
        last_receipt_sequences,
        ..BlockEntries::default()
    }
}

fn append_block(index: &Index, entries: BlockEntries) -> Result<()> {
    index.stage_block(entries);
    Ok(index.write_staged_block()?)
}

fn count_disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| count_disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.blocks() * 512),
    }
}

/// Returns each market's fill count.
fn fill_index(index: &Index, fill_count: u64) -> Result<Vec<u64>> {
    let (block_count, mut fill_counts) =
        (fill_count.div_ceil(FILLS_PER_BLOCK), vec![0; MARKET_COUNT.into()]);
    let (first_time, mut write_time) = (Timestamp(get_wall_time().0 - HISTORY_US), Duration::ZERO);
    for block_index in 0..block_count {
        let log_time = first_time.add_us(HISTORY_US / block_count * block_index);
        let entries = generate_block(index.get_height().next(), log_time, &mut fill_counts);
        let start_time = Instant::now();
        append_block(index, entries)?;
        write_time += start_time.elapsed();
    }
    let rate = index.get_fill_count() as f64 / write_time.as_secs_f64();
    println!("indexed {} fills at {rate:.0}/s", index.get_fill_count());
    Ok(fill_counts)
}

const QUERY_NAMES: [&str; 9] = [
    "one fill",
    "newest 100 trades",
    "100 trades at a cursor",
    "100 fills, busy account",
    "100 fills, any account",
    "100 fills, account and market",
    "500 candles",
    "ticker",
    "all 300 tickers",
];

type Check = Box<dyn Fn(&Value) -> bool>;

fn create_query(kind: usize, fill_counts: &[u64]) -> (String, Check) {
    let market = draw_rank(MARKET_COUNT.into());
    let sequence = random_range(1..fill_counts[market as usize] - 100);
    let check_party = |account: u32| -> Check {
        let is_party = move |fill: &Value| {
            fill["maker_account"] == account || fill["taker_account"] == account
        };
        Box::new(move |body| {
            body["fills"].as_array().is_some_and(|fills| fills.iter().all(is_party))
        })
    };
    let check_field = |pointer: &'static str, expected: Value| -> Check {
        Box::new(move |body| body.pointer(pointer) == Some(&expected))
    };
    let format_id = |sequence: u64| format!("0-{market}-{sequence}");
    let account = if kind == 4 { random_range(0..ACCOUNT_COUNT) } else { draw_account() };
    match kind {
        0 => (
            format!("fills/{}", format_id(sequence)),
            check_field("/id", format_id(sequence).into()),
        ),
        1 => (format!("markets/{market}/trades"), check_field("/fills/99/market", market.into())),
        2 => (
            format!("markets/{market}/trades?after={}", format_id(sequence)),
            check_field("/fills/99/id", format_id(sequence + 100).into()),
        ),
        3 | 4 => (format!("accounts/{account}/fills"), check_party(account)),
        5 => (format!("accounts/{account}/markets/{market}/fills"), check_party(account)),
        6 => (
            format!("markets/{market}/candles?interval_s=60&limit=500"),
            Box::new(|body| body[100].is_object()),
        ),
        7 => (format!("markets/{market}/ticker"), check_field("/market", market.into())),
        _ => ("tickers".to_owned(), check_field("/299/market", 299.into())),
    }
}

fn run_queries(
    gateway: &Gateway,
    fill_counts: &[u64],
    duration: Duration,
) -> Result<Vec<Histogram<u64>>> {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let (start_time, mut latencies) = (Instant::now(), vec![Histogram::new(2)?; QUERY_NAMES.len()]);
    while start_time.elapsed() < duration {
        let kind = random_range(0..QUERY_NAMES.len());
        let (path, is_expected) = create_query(kind, fill_counts);
        let call_time = Instant::now();
        let mut response =
            agent.get(format!("http://{}/v1/{path}", gateway.get_address())).call()?;
        let body = response.body_mut().read_to_vec()?;
        latencies[kind].record(call_time.elapsed().as_micros() as u64)?;
        ensure!(is_expected(&serde_json::from_slice(&body)?), "{path} gave a wrong answer");
    }
    Ok(latencies)
}

fn append_at_peak_rate(
    index: &Index,
    mut fill_counts: Vec<u64>,
    is_done: &AtomicBool,
) -> Result<()> {
    let mut due_time = Instant::now();
    while !is_done.load(Relaxed) {
        let entries = generate_block(index.get_height().next(), get_wall_time(), &mut fill_counts);
        append_block(index, entries)?;
        due_time += BLOCK_INTERVAL;
        thread::sleep(due_time.saturating_duration_since(Instant::now()));
    }
    println!("the writer ended {:?} behind", due_time.elapsed());
    Ok(())
}

fn run_round(gateway: &Gateway, fill_counts: &[u64], duration: Duration) -> Result<()> {
    let results: Result<Vec<_>> = thread::scope(|scope| {
        let clients = [(); CLIENT_COUNT]
            .map(|()| scope.spawn(|| run_queries(gateway, fill_counts, duration)));
        clients.into_iter().map(|client| client.join().expect("a client panicked")).collect()
    });
    let results = results?;
    for (kind, name) in QUERY_NAMES.iter().enumerate() {
        let latencies: Histogram<u64> = results.iter().map(|result| result[kind].clone()).sum();
        let [p50, p99] =
            [0.5, 0.99].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e3);
        println!("{name:>30}: {:>6} calls, p50 {p50:.2} ms, p99 {p99:.2} ms", latencies.len());
    }
    Ok(())
}

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

fn main() -> Result<()> {
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let backend = Arc::new(cluster::MockCluster::new(TestConfig {
        market_count: MARKET_COUNT,
        ..TestConfig::default()
    }));
    let mut settings = GatewaySettings::new((Ipv4Addr::LOCALHOST, 0).into());
    settings.max_weight_per_second = NonZeroU32::new(10_000_000).expect("it is positive");
    let events = backend.lock().events.subscribe();
    let gateway = Gateway::start(backend.clone(), events, &settings, directory.path(), |error| {
        panic!("{error}")
    })?;
    backend.lock().commit_block(0, &[]);
    let index = gateway.get_index();
    while index.get_height().0 == 0 {
        thread::sleep(BLOCK_INTERVAL);
    }
    let (fill_counts, is_done) = (fill_index(index, options.fills)?, AtomicBool::new(false));
    println!("the index has {} MiB", count_disk_bytes(directory.path()) >> 20);
    thread::scope(|scope| {
        let writer = scope.spawn(|| append_at_peak_rate(index, fill_counts.clone(), &is_done));
        let duration = Duration::from_secs(options.seconds);
        let result =
            (0..options.rounds).try_for_each(|_| run_round(&gateway, &fill_counts, duration));
        is_done.store(true, Relaxed);
        result.and(writer.join().expect("the writer panicked"))
    })
}
