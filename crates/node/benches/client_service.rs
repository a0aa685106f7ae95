//! Measures the client service alone: open-loop requests over loopback TLS to a replica that
//! answers at once. Latency runs from each request's actual send.
//!
//! `cargo bench -p bexley-node -- CONNECTION_COUNT REQUESTS_PER_SECOND`
//!
//! Both ends are in this process, so each connection takes two file descriptors.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/node/fixtures.rs"]
mod fixtures;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/node/harness.rs"]
mod harness;

use std::{
    convert::Infallible,
    fs,
    time::{Duration, Instant},
};

use bexley_network::{FrameReader, FrameWriter};
use bexley_node::{NodeOptions, NodeRole, start_node};
use bexley_replica::{Input, Now, Output, Replica};
use bexley_types::{client_protocol::*, *};

const RUN_DURATION: Duration = Duration::from_secs(5);

struct EchoReplica;

impl Replica for EchoReplica {
    fn handle_input(&mut self, _: Now, input: Input, outputs: &mut Vec<Output>) {
        if let Input::RequestReceived { caller, .. } | Input::QueryReceived { caller, .. } = input {
            outputs.push(Output::Respond { caller, response: Response::BatchAccepted });
        }
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Output>) {}

    fn get_deadline(&self) -> MonotonicTime {
        MonotonicTime::MAX
    }

    fn get_status(&self) -> NodeStatus {
        harness::create_ready_status()
    }
}

/// Each `call_id` is its request's send time, in microseconds since `start`.
async fn send_requests(
    mut writer: FrameWriter,
    start: Instant,
    offset: Duration,
    interval: Duration,
    request_count: u32,
) -> FrameWriter {
    for index in 0..request_count {
        let send_time = start + offset + interval * index;
        if send_time > Instant::now() {
            writer.flush().await.unwrap();
            tokio::time::sleep_until(send_time.into()).await;
        }
        let call = Call::Query(fixtures::create_request(0, false));
        writer.queue_frame(&encode_value(&ClientFrame {
            call_id: start.elapsed().as_micros() as u64,
            call,
        }));
    }
    writer.flush().await.unwrap();
    writer
}

/// Omits refused requests.
async fn collect_latencies(
    mut reader: FrameReader,
    start: Instant,
    request_count: u32,
) -> Vec<u64> {
    let mut latencies_us = Vec::new();
    for _ in 0..request_count {
        let frame: ServerFrame =
            decode_value(&reader.read_frame().await.unwrap().unwrap()).unwrap();
        if frame.response == Response::BatchAccepted {
            latencies_us.push(start.elapsed().as_micros() as u64 - frame.call_id);
        }
    }
    latencies_us
}

/// Returns the CPU time of the threads named `thread_name`, in seconds.
fn read_cpu_seconds(thread_name: &str) -> f64 {
    let read_nanoseconds = |task: fs::DirEntry| {
        let read_file = |name| fs::read_to_string(task.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim() == thread_name)?;
        read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_nanoseconds).sum::<f64>()
        / 1e9
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<u32>().ok());
    let (connection_count, rate) =
        (arguments.next().unwrap_or(1_000), arguments.next().unwrap_or(60_000));
    let files = harness::NodeFiles::create(NodeRole::Matcher);
    let options =
        NodeOptions::new(|_, _, _| Ok::<Box<dyn Replica>, Infallible>(Box::new(EchoReplica)));
    let node = start_node(files.config.clone(), options).unwrap();
    harness::wait_until(async || node.get_status().is_ready).await;
    let mut connections = Vec::new();
    for _ in 0..connection_count {
        connections.push(harness::connect_client(&node, &files.node_key).await.unwrap());
    }

    let sample_cpu = || ["client", "replica"].map(read_cpu_seconds);
    let (start, cpu_before) = (Instant::now(), sample_cpu());
    let request_count = RUN_DURATION.as_secs() as u32 * rate / connection_count;
    let interval = RUN_DURATION / request_count;
    let mut tasks = tokio::task::JoinSet::new();
    for ((reader, writer), index) in connections.into_iter().zip(0..) {
        let offset = interval * index / connection_count;
        let sending = send_requests(writer, start, offset, interval, request_count);
        tasks.spawn(async move {
            tokio::join!(sending, collect_latencies(reader, start, request_count))
        });
    }
    let (_writers, latencies_us): (Vec<_>, Vec<_>) = tasks.join_all().await.into_iter().unzip();
    let (seconds, cpu_after) = (start.elapsed().as_secs_f64(), sample_cpu());
    let mut latencies_us = latencies_us.concat();
    latencies_us.sort_unstable();
    let refused_count = (request_count * connection_count) as usize - latencies_us.len();
    let [p50_us, p99_us] = [50, 99].map(|rank| latencies_us[latencies_us.len() * rank / 100]);
    let [client_cores, replica_cores] =
        [0, 1].map(|index| (cpu_after[index] - cpu_before[index]) / seconds);
    println!(
        "connections={connection_count} requests_per_s={:.0} p50_us={p50_us} p99_us={p99_us} \
         refused_count={refused_count} client_cores={client_cores:.2} replica_cores={replica_cores:.2}",
        latencies_us.len() as f64 / seconds
    );
    node.stop();
    node.wait().unwrap();
}
