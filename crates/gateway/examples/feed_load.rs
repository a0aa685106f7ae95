//! Measures the lag of a gateway's WebSocket feeds; `scripts/gateway-benchmark` runs it.
//!
//! Each client is one of the first distinct accounts in a trace, so the busiest are among them. It
//! follows its orders, its fills and the book of its first market. Lag starts at the log time of a
//! message's oldest change, so it includes the matchers' consensus and, for a settled fill, the
//! validators'. One more client follows the busiest market's trades, and never reads.

use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use bexley_client::get_wall_time;
use clap::Parser;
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
const RECORDER_COUNT: usize = 64;
/// The clients stop once the trace has ended, and no message has come for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    address: SocketAddr,
    trace: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    clients: usize,
    /// Messages are not counted for this long after the first fill
    #[arg(long, default_value_t = 5)]
    warmup_seconds: u64,
}

type Socket = WebSocketStream<TcpStream>;
type Recorder = Arc<Mutex<[Histogram<u64>; KINDS.len()]>>;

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

/// Returns only if the gateway ends the connection or a subscription.
async fn record_lags(mut socket: Socket, recorder: Recorder) -> Result<()> {
    loop {
        let Message::Text(text) = socket.next().await.context("disconnected")?? else { continue };
        if let Some(index) = KINDS.iter().position(|(_, marker, _)| text.contains(marker)) {
            let (_, rest) = text.split_once(KINDS[index].2).context("a message has no time")?;
            let time_us: u64 = rest.split('"').next().unwrap_or_default().parse()?;
            recorder.lock()[index].record(get_wall_time().0.saturating_sub(time_us))?;
        } else if text.contains("\"error\"") {
            bail!("{text}");
        }
    }
}

/// Returns the lags since the previous call.
fn take_lags(recorders: &[Recorder]) -> Result<[Histogram<u64>; KINDS.len()]> {
    let mut totals = create_histograms();
    for recorder in recorders {
        for (total, lags) in totals.iter_mut().zip(&mut *recorder.lock()) {
            total.add(&*lags)?;
            lags.reset();
        }
    }
    Ok(totals)
}

fn create_histograms() -> [Histogram<u64>; KINDS.len()] {
    KINDS.map(|_| Histogram::new(2).expect("two digits is a valid precision"))
}

fn count_messages(recorders: &[Recorder]) -> u64 {
    recorders.iter().map(|recorder| recorder.lock().iter().map(Histogram::len).sum::<u64>()).sum()
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let options = Options::parse();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, rustix::process::Rlimit { current: limit.maximum, ..limit })?;
    let recorders: Vec<Recorder> =
        (0..RECORDER_COUNT).map(|_| Arc::new(Mutex::new(create_histograms()))).collect();
    let mut clients = JoinSet::new();
    for ((account, market), recorder) in
        read_clients(&options)?.iter().zip(recorders.iter().cycle())
    {
        let topics =
            [format!("book:{market}"), format!("orders:{account}"), format!("fills:{account}")];
        clients.spawn(record_lags(open_socket(options.address, &topics).await?, recorder.clone()));
    }
    let mut stalled = open_socket(options.address, &["trades:0".to_owned()]).await?;
    println!("{} clients are connected", clients.len());

    while count_messages(&recorders) == 0 {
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
    for ((name, ..), lags) in KINDS.iter().zip(take_lags(&recorders)?) {
        let rate = lags.len() as f64 / (end_time - start_time).as_secs_f64();
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| lags.value_at_quantile(q) as f64 / 1e3);
        println!(
            "{name:>14}: {rate:>7.0}/s, lag p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms"
        );
    }
    let failures: Vec<_> = std::iter::from_fn(|| clients.try_join_next()).collect();
    println!("reading clients dropped: {} {:?}", failures.len(), failures.first());
    let drain = async { while let Some(Ok(_)) = stalled.next().await {} };
    println!("stalled client dropped: {}", timeout(IDLE_TIMEOUT, drain).await.is_ok());
    Ok(())
}
