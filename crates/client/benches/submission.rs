//! Measures the client's CPU time per request, against mock matchers on other threads.
//!
//! The figure covers the caller, the submission task, TLS and the sockets. Linux only.

#[expect(dead_code, reason = "the benchmark uses part of the tests' mock")]
#[path = "../tests/client/mock/mod.rs"]
mod mock;

use std::{
    fs,
    time::{Duration, Instant},
};

use bexley_client::{Client, Delivery, Session, get_wall_time};
use bexley_types::{
    Action, ClientOrderId, MarketId, NewOrder, SelfTradeMode, Side, SignedRequest, TimeInForce,
};
use tokio::{runtime::Builder, sync::mpsc};

const DURATION: Duration = Duration::from_secs(3);
const SERVER_THREAD_NAME: &str = "server";
const ACCOUNT_COUNT: u64 = 2_000_000;

/// Sums the CPU time of every thread except the servers'.
fn get_client_cpu_time() -> Duration {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let client_threads = threads.filter(|path| {
        fs::read_to_string(path.join("comm")).is_ok_and(|name| name.trim() != SERVER_THREAD_NAME)
    });
    let statistics = client_threads.flat_map(|path| fs::read_to_string(path.join("schedstat")));
    let times_ns = statistics.map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap());
    Duration::from_nanos(times_ns.sum())
}

/// Half of the requests are orders, and half cancel-alls. No signature is computed.
fn create_request(session: &mut Session, request_id: u64) -> SignedRequest {
    let mut signed = mock::create_request((request_id * 7_919 % ACCOUNT_COUNT) as u32, request_id);
    if request_id.is_multiple_of(2) {
        signed.request.actions[0] = Action::Place(NewOrder {
            client_order_id: ClientOrderId(request_id),
            market: MarketId(0),
            side: Side::Buy,
            time_in_force: TimeInForce::Gtc,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: 1,
            quantity_lots: 1,
        });
    }
    session.add_header(&mut signed.request, false, get_wall_time());
    signed
}

async fn measure_rate(client: &Client, rate_per_s: u64) {
    let mut session = Session::new(client.get_session_id(), Delivery::Presigned);
    let (sender, mut failures) = mpsc::unbounded_channel();
    let (started_at, initial_cpu_time) = (Instant::now(), get_client_cpu_time());
    let mut request_count = 0;
    while started_at.elapsed() < DURATION {
        let due_count = started_at.elapsed().as_micros() as u64 * rate_per_s / 1_000_000;
        for request_id in request_count..due_count {
            let sender = sender.clone();
            client.enqueue_request(create_request(&mut session, request_id), move |outcome| {
                outcome.err().into_iter().for_each(|error| sender.send(error).unwrap());
            });
        }
        request_count = due_count;
        tokio::time::sleep(Duration::from_micros(1)).await;
    }
    drop(sender);
    let mut failure_count = 0;
    while failures.recv().await.is_some() {
        failure_count += 1;
    }
    let cpu_s = (get_client_cpu_time() - initial_cpu_time).as_secs_f64();
    let (cost_us, elapsed_s) =
        (cpu_s * 1e6 / request_count as f64, started_at.elapsed().as_secs_f64());
    println!(
        "{rate_per_s}/s: {cost_us:.2} us per request, {:.2} core, {elapsed_s:.2} s, {failure_count} without an ack",
        cpu_s / elapsed_s
    );
}

fn main() {
    let create_runtime = |name| {
        Builder::new_multi_thread()
            .worker_threads(4)
            .thread_name(name)
            .enable_all()
            .build()
            .unwrap()
    };
    let servers = create_runtime(SERVER_THREAD_NAME);
    let cluster = servers.block_on(mock::MockCluster::start());
    create_runtime("client").block_on(async {
        let client = cluster.connect().await;
        for rate_per_s in [60_000, 400_000].repeat(3) {
            measure_rate(&client, rate_per_s).await;
        }
    });
}
