//! Measures the lag of a gateway's WebSocket feeds; `scripts/gateway-benchmark` runs it.
//!
//! Each client is one of the first distinct accounts in a trace, so the busiest are among them. It
//! follows its orders, its fills and the book of its first market. One more client follows the
//! busiest market's trades, and never reads.
//!
//! End-to-end lag starts at the log time of a message's oldest change. The gateway's own lag starts
//! when a voting node first delivers the final block: the settlement block of a settled fill, and
//! otherwise the order log block. For a certified fill it therefore includes certification.

mod finality;

use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::get_wall_time;
use clap::Parser;
use finality::{FinalityTimes, observe_chains};
use futures_util::{SinkExt, StreamExt};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

/// Each kind's name, the text that identifies it, and the text before its time.
const KINDS: [(&str, &str, &str); 4] = [
    ("book update", "\"book_update\"", "\"first_time_us\":\""),
    ("order update", "\"orders_update\"", "\"time_us\":\""),
    ("certified fill", "\"certified\"", "\"time_us\":\""),
    ("settled fill", "\"settled\"", "\"time_us\":\""),
];
const SETTLED_KIND_INDEX: usize = 3;
const MEASURES: [&str; 2] = ["own lag", "end to end"];
const RECORDER_COUNT: usize = 64;
/// The clients stop once the trace has ended, and no message has come for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    address: SocketAddr,
    genesis: PathBuf,
    trace: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    clients: usize,
    /// Messages are not counted for this long after the first fill
    #[arg(long, default_value_t = 5)]
    warmup_seconds: u64,
    /// The run fails if no message arrives for this long after the clients have connected
    #[arg(long, default_value_t = 300)]
    start_timeout_seconds: u64,
}

type Socket = WebSocketStream<TcpStream>;
type Lags = [[Histogram<u64>; MEASURES.len()]; KINDS.len()];
type Recorder = Arc<Mutex<Lags>>;

fn read_clients(options: &Options) -> Result<HashMap<String, String>> {
    let mut markets = HashMap::new();
    for line in BufReader::new(File::open(&options.trace)?).lines().skip(1) {
        let line = line?;
        let [_, account, _, _, market, ..] = line.split(',').collect::<Vec<_>>()[..] else {
            bail!("trace line {line:?} has fewer than five fields");
        };
        markets.entry(account.to_owned()).or_insert_with(|| market.to_owned());
        if markets.len() == options.clients {
            return Ok(markets);
        }
    }
    bail!("the trace has fewer than {} accounts", options.clients)
}

async fn open_socket(address: SocketAddr, topics: &[String]) -> Result<Socket> {
    let (url, stream) = (format!("ws://{address}/v1/stream"), TcpStream::connect(address).await?);
    let config = WebSocketConfig::default().read_buffer_size(8 << 10);
    let (mut socket, _) = client_async_with_config(url, stream, Some(config)).await?;
    for topic in topics {
        socket.feed(Message::text(format!(r#"{{"op":"subscribe","topic":"{topic}"}}"#))).await?;
    }
    socket.flush().await?;
    Ok(socket)
}

fn parse_field(text: &str, prefix: &str) -> Result<u64> {
    let (_, rest) = text.split_once(prefix).with_context(|| format!("{text} has no {prefix}"))?;
    Ok(rest.split('"').next().unwrap_or_default().parse()?)
}

/// Returns only if the gateway ends the connection or a subscription.
async fn record_lags(
    mut socket: Socket,
    recorder: Recorder,
    finality: Arc<FinalityTimes>,
) -> Result<()> {
    loop {
        let Message::Text(text) = socket.next().await.context("disconnected")?? else { continue };
        let Some(index) = KINDS.iter().position(|(_, marker, _)| text.contains(marker)) else {
            ensure!(!text.contains("\"error\""), "{text}");
            continue;
        };
        let log_time_us = parse_field(&text, KINDS[index].2)?;
        let (table, key) = if index == SETTLED_KIND_INDEX {
            (&finality.by_settlement_height, parse_field(&text, "\"height\":\"")?)
        } else {
            (&finality.by_log_time, log_time_us)
        };
        let now_us = get_wall_time().0;
        // The lag is 0 if no voting node has delivered this block or a later one yet.
        let final_us = table.read().range(key..).next().map_or(now_us, |(_, time_us)| *time_us);
        for (lags, start_us) in recorder.lock()[index].iter_mut().zip([final_us, log_time_us]) {
            lags.record(now_us.saturating_sub(start_us))?;
        }
    }
}

/// Returns the lags since the previous call.
fn take_lags(recorders: &[Recorder]) -> Result<Lags> {
    let mut totals = create_histograms();
    for recorder in recorders {
        for (total, lags) in totals.iter_mut().flatten().zip(recorder.lock().iter_mut().flatten()) {
            total.add(&*lags)?;
            lags.reset();
        }
    }
    Ok(totals)
}

fn create_histograms() -> Lags {
    KINDS.map(|_| MEASURES.map(|_| Histogram::new(2).expect("two digits is a valid precision")))
}

fn count_messages(recorders: &[Recorder]) -> u64 {
    let count_lags = |lags: &Lags| lags.iter().map(|measures| measures[0].len()).sum::<u64>();
    recorders.iter().map(|recorder| count_lags(&recorder.lock())).sum()
}

fn print_lags(lags: Lags, duration: Duration) {
    for ((name, ..), measures) in KINDS.iter().zip(lags) {
        print!("{name:>14}: {:>7.0}/s", measures[0].len() as f64 / duration.as_secs_f64());
        for (measure, lags) in MEASURES.iter().zip(measures) {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| lags.value_at_quantile(q) / 1_000);
            print!("; {measure} p50 {p50}, p99 {p99}, max {max} ms");
        }
        println!();
    }
}

fn spawn_observer(genesis: &Path, times: Arc<FinalityTimes>) -> Result<JoinHandle<Result<()>>> {
    let genesis = serde_json::from_reader(BufReader::new(File::open(genesis)?))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(thread::spawn(move || runtime.block_on(observe_chains(&genesis, times))))
}

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let options = Options::parse();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, rustix::process::Rlimit { current: limit.maximum, ..limit })?;
    let recorders: Vec<Recorder> =
        (0..RECORDER_COUNT).map(|_| Arc::new(Mutex::new(create_histograms()))).collect();
    let (mut clients, finality) = (JoinSet::new(), Arc::new(FinalityTimes::default()));
    let observer = spawn_observer(&options.genesis, finality.clone())?;
    for ((account, market), recorder) in
        read_clients(&options)?.iter().zip(recorders.iter().cycle())
    {
        let topics =
            [format!("book:{market}"), format!("orders:{account}"), format!("fills:{account}")];
        let socket = open_socket(options.address, &topics).await?;
        clients.spawn(record_lags(socket, recorder.clone(), finality.clone()));
    }
    let mut stalled = open_socket(options.address, &["trades:0".to_owned()]).await?;
    println!("{} clients are connected", clients.len());

    let deadline = Instant::now() + Duration::from_secs(options.start_timeout_seconds);
    while count_messages(&recorders) == 0 {
        if let Some(result) = clients.try_join_next() {
            result?.context("a client failed before the first message")?;
        }
        ensure!(Instant::now() < deadline, "no message arrived within --start-timeout-seconds");
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(options.warmup_seconds)).await;
    take_lags(&recorders)?;
    let (start_time, mut end_time, mut message_count) = (Instant::now(), Instant::now(), 0);
    while end_time.elapsed() < IDLE_TIMEOUT {
        sleep(Duration::from_millis(100)).await;
        if std::mem::replace(&mut message_count, count_messages(&recorders)) != message_count {
            end_time = Instant::now();
        }
    }
    ensure!(!observer.is_finished(), "the finality observer failed: {:?}", observer.join());
    print_lags(take_lags(&recorders)?, end_time - start_time);
    let failures: Vec<_> = std::iter::from_fn(|| clients.try_join_next()).collect();
    println!("reading clients dropped: {} {:?}", failures.len(), failures.first());
    let drain = async { while let Some(Ok(_)) = stalled.next().await {} };
    println!("stalled client dropped: {}", timeout(IDLE_TIMEOUT, drain).await.is_ok());
    Ok(())
}
