//! Subscribes many clients to one 20-level book and its aggregated trades each, and records their lag.
//!
//! `scripts/relay-benchmark` runs several of these, and controls them through standard input. Lag starts
//! at the log time of a message's oldest change, so it includes consensus, and for trades settlement. A
//! client checks that its cursors ascend. Trades are checked by a sum that the script compares.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{Cursor, stdin},
    net::{Ipv4Addr, SocketAddr},
    rc::Rc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_client::get_wall_time;
use clap::Parser;
use futures_util::{FutureExt, SinkExt};
use rand::Rng;
use rand_distr::Zipf;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::{
    io::AsyncReadExt,
    net::TcpSocket,
    sync::{Semaphore, mpsc::unbounded_channel},
    task::{LocalSet, spawn_local},
};
use tokio_tungstenite::{
    client_async_with_config,
    tungstenite::{
        Message,
        protocol::{
            WebSocketConfig,
            frame::{
                FrameHeader,
                coding::{Data, OpCode},
            },
        },
    },
};

/// Otherwise each write of a relay also wakes this thread, which no remote client costs. It counts as lag.
const POLL_DELAY: Duration = Duration::from_millis(2);
const READ_BUFFER_BYTES: usize = 64 << 10;
const CLIENTS_PER_ADDRESS: usize = 200;
/// Bounds the time for which handshakes delay this process's other clients.
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

#[derive(Parser)]
struct Options {
    /// Loopback addresses. Clients start at the first, and spread over all when their connections end
    #[arg(required = true)]
    relays: Vec<SocketAddr>,
    #[arg(long)]
    clients: usize,
    /// Clients choose among these with a Zipf distribution, as orders do
    #[arg(long)]
    markets: u16,
}

#[derive(Default)]
struct Totals {
    subscribed_count: usize,
    disconnection_count: usize,
    last_error: String,
    byte_count: usize,
    /// For books and for trades: the number of messages by their lag in milliseconds.
    lags: [Vec<u64>; 2],
    /// Each client's market, and the fills that it has counted.
    fill_counts: Vec<(u16, u64)>,
}

struct Load {
    options: Options,
    totals: RefCell<Totals>,
    handshakes: Semaphore,
    buffer: RefCell<Vec<u8>>,
}

/// Returns the number after the next `prefix` in `text`, and advances `text` to it.
fn parse_field<const LENGTH: usize>(text: &mut &[u8], prefix: &[u8; LENGTH]) -> Option<u64> {
    *text = &text[text.windows(LENGTH).position(|window| window == prefix)? + LENGTH..];
    let digits = text.iter().take_while(|byte| byte.is_ascii_digit());
    Some(digits.fold(0, |number, digit| 10 * number + u64::from(digit - b'0')))
}

/// `cursors` are those of the book and of the trades.
async fn follow_relay(
    load: &Load,
    client_index: usize,
    relay: SocketAddr,
    cursors: &mut [Option<u64>; 2],
) -> Result<()> {
    let (permit, socket) = (load.handshakes.acquire().await?, TcpSocket::new_v4()?);
    let source_index =
        std::process::id() % 10_000 * 256 + (client_index / CLIENTS_PER_ADDRESS) as u32;
    socket.bind((Ipv4Addr::from(0x7f01_0000 + source_index), 0).into())?;
    let (url, stream) = (format!("ws://{relay}/v1/stream"), socket.connect(relay).await?);
    let config = WebSocketConfig::default().read_buffer_size(4 << 10);
    let (mut socket, _) = client_async_with_config(url, stream, Some(config)).await?;
    let market = load.totals.borrow().fill_counts[client_index].0;
    let topics = [format!("book:{market}:20"), format!("aggregated_trades:{market}")];
    for (topic, cursor) in topics.iter().zip(*cursors) {
        let after = cursor.map(|cursor| cursor.to_string());
        let request = json!({ "op": "subscribe", "topic": topic, "after": after });
        socket.feed(Message::text(request.to_string())).await?;
    }
    socket.flush().await?;
    drop(permit);
    // The clients share the machine with the relays, so they parse frames in place, in a shared buffer.
    let (mut stream, mut partial_frame) = (socket.into_inner(), Vec::new());
    loop {
        stream.readable().await?;
        let mut buffer = load.buffer.take();
        buffer.clear();
        buffer.append(&mut partial_frame);
        buffer.reserve(READ_BUFFER_BYTES);
        let read = tokio::task::unconstrained(stream.read_buf(&mut buffer)).now_or_never();
        ensure!(read.transpose()? != Some(0), "disconnected");
        let mut input = Cursor::new(&buffer[..]);
        let mut rest = &buffer[..];
        while let Some((header, length)) = FrameHeader::parse(&mut input)?
            && let Some((text, later)) =
                rest[input.position() as usize..].split_at_checked(length as usize)
        {
            if header.opcode == OpCode::Data(Data::Text) {
                record_message(load, client_index, cursors, text)?;
            }
            (rest, input) = (later, Cursor::new(later));
        }
        partial_frame = rest.to_vec();
        load.buffer.replace(buffer);
    }
}

fn record_message(
    load: &Load,
    client_index: usize,
    cursors: &mut [Option<u64>; 2],
    text: &[u8],
) -> Result<()> {
    let (head, totals) = (&mut &text[..text.len().min(220)], &mut *load.totals.borrow_mut());
    let Some(cursor) = parse_field(head, b"\"cursor\":\"") else {
        let text = str::from_utf8(text)?;
        ensure!(text.contains("\"subscribed\""), "{text}");
        totals.subscribed_count += 1;
        return Ok(());
    };
    let kind_index = usize::from(!text.starts_with(b"{\"topic\":\"book"));
    let previous = cursors[kind_index].replace(cursor);
    assert!(previous < Some(cursor + u64::from(kind_index == 0)), "{cursor} after {previous:?}");
    if kind_index == 1 {
        totals.fill_counts[client_index].1 += parse_field(head, b"_count\":").unwrap_or(0);
    }
    totals.byte_count += text.len();
    if let Some(time_us) = parse_field(head, b"first_time_us\":\"") {
        let lag_ms = get_wall_time().0.saturating_sub(time_us).div_ceil(1_000) as usize;
        let lags = &mut totals.lags[kind_index];
        lags.resize(lags.len().max(lag_ms + 1), 0);
        lags[lag_ms] += 1;
    }
    Ok(())
}

async fn run_client(load: Rc<Load>, client_index: usize) {
    // Without a cursor, a disconnection before the first trade would lose some.
    let mut cursors = [None, Some(0)];
    let relays = &load.options.relays;
    let others = relays.iter().cycle().skip(client_index % relays.len());
    for (attempt_index, relay) in relays[..1].iter().chain(others).enumerate() {
        if let Err(error) = follow_relay(&load, client_index, *relay, &mut cursors).await {
            let mut totals = load.totals.borrow_mut();
            (totals.last_error, totals.disconnection_count) =
                (error.to_string(), totals.disconnection_count + 1);
        }
        tokio::time::sleep(Duration::from_millis(100) * attempt_index.min(10) as u32).await;
    }
}

/// Prints one JSON line, and starts the next interval.
fn report_interval(totals: &mut Totals, duration: Duration) {
    let mut fill_counts = BTreeMap::new();
    for &(market, count) in &totals.fill_counts {
        let [min, max] = fill_counts.entry(market).or_insert([count; 2]);
        (*min, *max) = (count.min(*min), count.max(*max));
    }
    let report = json!({
        "seconds": duration.as_secs_f64(),
        "subscribed_count": totals.subscribed_count,
        "disconnection_count": totals.disconnection_count,
        "last_error": totals.last_error,
        "byte_count": std::mem::take(&mut totals.byte_count),
        "lags": std::mem::take(&mut totals.lags),
        "fill_counts": fill_counts,
    });
    println!("{report}");
}

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

fn main() -> Result<()> {
    let (options, limit) = (Options::parse(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let markets = Zipf::new(f64::from(options.markets), 1.0)?;
    let fill_counts = (0..options.clients).map(|_| (rand::rng().sample(markets) as u16 - 1, 0));
    let totals = Totals { fill_counts: fill_counts.collect(), ..Totals::default() }.into();
    let load = Rc::new(Load {
        options,
        totals,
        buffer: RefCell::default(),
        handshakes: Semaphore::new(MAX_CONCURRENT_HANDSHAKES),
    });
    let (sender, mut requests) = unbounded_channel();
    thread::spawn(move || stdin().lines().try_for_each(|_| sender.send(())));
    let run_clients = async {
        (0..load.options.clients)
            .for_each(|index| drop(spawn_local(run_client(load.clone(), index))));
        let mut start_time = Instant::now();
        while requests.recv().await.is_some() {
            report_interval(&mut load.totals.borrow_mut(), start_time.elapsed());
            start_time = Instant::now();
        }
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().on_thread_park(|| thread::sleep(POLL_DELAY)).build()?;
    LocalSet::new().block_on(&runtime, run_clients);
    Ok(())
}
