//! Replays a trace against a generated cluster's real replicas and the SDK's real `ClientSession`, in one
//! thread and on simulated time, as if each node had a virtual machine of its own.
//!
//! It shows how queues, windows and hops add up to an ack's latency, whatever else runs on this machine.
//! It omits the SDK's processor time, contention for cores, and checkpoints. See `docs/benchmarking.md`.

mod clients;
mod costs;
mod nodes;
mod report;

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
};

use anyhow::Result;
use bexley_cluster::Cluster;
use bexley_replica::{Input, Now};
use bexley_types::{MonotonicTime, NodeKey, SECOND_US, Timestamp, client_protocol::ServerFrame};
use bexley_workload::trace::TraceReader;
use clap::Parser;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::{
    clients::{Client, Load, create_client},
    costs::{Machine, draw_exponential, subscribe_to_execution, take_cost_us},
    nodes::Node,
    report::Report,
};

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

/// The trace starts once the cluster is ready.
const START_US: u64 = 2 * SECOND_US;

const MTU_BYTES: usize = 60_000;

/// The defaults approximate eight-core virtual machines on shared hosts.
#[derive(Parser)]
struct Options {
    /// A cluster that `cluster init --trace` has generated. It is not changed.
    directory: PathBuf,
    trace: PathBuf,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 6)]
    clients: usize,
    /// The time to execute one action
    #[arg(long, default_value_t = 2.3)]
    execution_us: f64,
    /// The time to check one signature in a large group
    #[arg(long, default_value_t = 6.0)]
    signature_us: f64,
    #[arg(long, default_value_t = 1_100.0)]
    sync_us: f64,
    #[arg(long, default_value_t = 3_200.0)]
    round_trip_us: f64,
    /// A machine's network thread takes this long for each packet, sent or received
    #[arg(long, default_value_t = 50.0)]
    packet_us: f64,
    /// The same for each byte
    #[arg(long, default_value_t = 0.004)]
    byte_us: f64,
    /// The part of each thread's time that the host takes
    #[arg(long, default_value_t = 0.03)]
    steal_fraction: f64,
    /// The mean length of an interval that the host takes
    #[arg(long, default_value_t = 2_000.0)]
    stall_us: f64,
    /// The count of matchers that have `--slow-steal-fraction` and `--slowdown`
    #[arg(long, default_value_t = 2)]
    slow_matchers: usize,
    #[arg(long, default_value_t = 0.3)]
    slow_steal_fraction: f64,
    #[arg(long, default_value_t = 1.2)]
    slowdown: f64,
    /// The count of matchers that stop for good at `--kill-second`. They precede the slow ones
    #[arg(long, default_value_t = 0)]
    killed_matchers: usize,
    /// A second of the trace
    #[arg(long, default_value_t = 0)]
    kill_second: u64,
    /// Every node stores its blocks, and not only the archives. A lagging matcher needs them
    #[arg(long)]
    store_blocks: bool,
}

enum Event {
    Pass(usize),
    Send((usize, usize), usize, Box<Event>),
    /// A packet with this processing time reaches a machine.
    Packet(usize, f64, Box<Event>),
    Frames(usize, Vec<Input>),
    Input(usize, Input),
    Executed(usize, Input),
    Synced(usize, Input),
    Queries(usize, Vec<Input>),
    Responses {
        client: usize,
        node: usize,
        frames: Vec<ServerFrame>,
    },
    RunClients,
    KillMatchers,
}

struct Model {
    options: Options,
    start_time: Timestamp,
    now_us: u64,
    /// Of the first matcher's last block.
    committed_at_us: u64,
    /// By time, and then by the order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    rng: ChaCha8Rng,
    /// The matchers come first.
    nodes: Vec<Node>,
    matcher_count: usize,
    node_indexes: HashMap<NodeKey, usize>,
    /// By sender and recipient. The clients' indexes follow the nodes'.
    last_arrivals_us: HashMap<(usize, usize), u64>,
    clients: Vec<Client>,
    load: Load,
    report: Report,
}

impl Model {
    fn get_clocks(&self, time_us: u64) -> Now {
        Now { wall: self.start_time.add_us(time_us), monotonic: MonotonicTime(time_us) }
    }

    fn schedule_event(&mut self, time_us: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((time_us, self.event_count), event);
    }

    fn send_packet(&mut self, link: (usize, usize), time_us: u64, byte_count: usize, event: Event) {
        self.schedule_event(time_us, Event::Send(link, byte_count, event.into()));
    }

    fn transmit_packet(&mut self, link: (usize, usize), byte_count: usize, event: Box<Event>) {
        let time_us = self.now_us;
        let cost_us = self.options.packet_us * byte_count.div_ceil(MTU_BYTES) as f64
            + self.options.byte_us * byte_count as f64;
        let sent_us = (self.nodes.get_mut(link.0)).map_or(time_us, |node| {
            node.machine.run_work(&mut node.network_thread, time_us, cost_us)
        });
        let round_trip_us = self.options.round_trip_us;
        let delay_us = 0.4 * round_trip_us + draw_exponential(&mut self.rng, 0.1 * round_trip_us);
        let last_us = self.last_arrivals_us.entry(link).or_default();
        *last_us = (sent_us + delay_us as u64).max(*last_us);
        let arrival_us = *last_us;
        self.schedule_event(arrival_us, Event::Packet(link.1, cost_us, event));
    }

    fn add_input(&mut self, index: usize, input: Input) {
        if !self.nodes[index].is_killed {
            self.nodes[index].inputs.push(input);
            self.schedule_pass(index, self.now_us);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Pass(index) => self.run_pass(index),
            Event::Send(link, byte_count, event) => self.transmit_packet(link, byte_count, event),
            Event::Packet(index, cost_us, event) => {
                let time_us = self.nodes.get_mut(index).map_or(self.now_us, |node| {
                    node.machine.run_work(&mut node.network_thread, self.now_us, cost_us)
                });
                self.schedule_event(time_us, *event);
            }
            Event::Frames(index, inputs) => {
                inputs.into_iter().for_each(|input| self.add_input(index, input));
            }
            Event::Input(index, input) => self.add_input(index, input),
            Event::Executed(index, input) => {
                self.nodes[index].has_execution_result = true;
                self.add_input(index, input);
            }
            Event::Synced(index, input) => {
                self.finish_sync(index);
                self.add_input(index, input);
            }
            Event::Queries(index, inputs) => {
                self.nodes[index].queries.extend(inputs);
                self.schedule_pass(index, self.now_us);
            }
            Event::Responses { client, node, frames } => {
                self.receive_responses(client, node, frames)
            }
            Event::RunClients => self.run_clients(),
            Event::KillMatchers => self.kill_matchers(),
        }
    }

    fn kill_matchers(&mut self) {
        let end_index = self.matcher_count - self.options.slow_matchers;
        for index in end_index - self.options.killed_matchers..end_index {
            self.nodes[index].is_killed = true;
            let peer = self.nodes[index].key;
            for other in 0..self.nodes.len() {
                self.add_input(
                    other,
                    Input::LinkChanged { peer, is_connected: false, source: None },
                );
            }
            (0..self.clients.len()).for_each(|client| self.close_client_link(client, index));
        }
    }

    fn create_machine(&self, index: usize) -> Machine {
        let Options { seed, steal_fraction, stall_us, slow_matchers, slowdown, .. } = self.options;
        let is_slow = (self.matcher_count - slow_matchers..self.matcher_count).contains(&index);
        Machine {
            rng: ChaCha8Rng::seed_from_u64(seed << 16 | (index as u64 + 1)),
            slowdown: if is_slow { slowdown } else { 1.0 },
            steal_fraction: if is_slow { self.options.slow_steal_fraction } else { steal_fraction },
            mean_stall_us: if is_slow { 3.0 * stall_us } else { stall_us },
        }
    }

    fn start_nodes(&mut self, cluster: &Cluster, directory: &std::path::Path) -> Result<()> {
        let mut first_outputs = Vec::new();
        for (index, entry) in cluster.manifest.nodes.iter().enumerate() {
            let (machine, now) = (self.create_machine(index), self.get_clocks(0));
            let (node, outputs) =
                Node::create((cluster, entry), directory, &self.options, machine, now)?;
            self.node_indexes.insert(node.key, index);
            self.nodes.push(node);
            first_outputs.push(outputs);
        }
        take_cost_us();
        let keys: Vec<_> = self.nodes.iter().map(|node| node.key).collect();
        for (index, outputs) in first_outputs.into_iter().enumerate() {
            self.apply_outputs(index, 0, outputs);
            for &peer in keys.iter().filter(|key| **key != keys[index]) {
                self.add_input(
                    index,
                    Input::LinkChanged { peer, is_connected: true, source: None },
                );
            }
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    subscribe_to_execution(&options);
    let (cluster, directory) = (Cluster::open(&options.directory)?, tempfile::tempdir()?);
    let mut model = Model {
        start_time: cluster.genesis.timestamp,
        now_us: 0,
        committed_at_us: 0,
        events: BTreeMap::new(),
        event_count: 0,
        rng: ChaCha8Rng::seed_from_u64(options.seed << 16),
        nodes: Vec::new(),
        matcher_count: cluster.genesis.matchers.members.len(),
        node_indexes: HashMap::new(),
        last_arrivals_us: HashMap::new(),
        clients: (0..options.clients).map(|_| create_client(&cluster)).collect(),
        load: Load::read_trace(&cluster, TraceReader::open(&options.trace)?)?,
        report: Report::default(),
        options,
    };
    model.start_nodes(&cluster, directory.path())?;
    model.schedule_event(0, Event::RunClients);
    model.schedule_event(START_US + model.options.kill_second * SECOND_US, Event::KillMatchers);
    while !model.is_load_finished() {
        let ((time_us, _), event) = model.events.pop_first().expect("the clients always run again");
        model.now_us = time_us;
        model.handle_event(event);
    }
    model.report.print_report();
    model.report.print_progress(model.now_us);
    let format_load = |node: &Node| {
        let threads = [&node.execution_thread, &node.replica_thread, &node.network_thread];
        threads
            .map(|thread| (100 * thread.busy_us / (model.now_us - START_US)).to_string())
            .join("/")
    };
    let loads: Vec<_> = model.nodes[..model.matcher_count].iter().map(format_load).collect();
    println!("  execution/replica/network %: {}", loads.join(" "));
    let format_bytes = |node: &Node| (node.received_bytes >> 20).to_string();
    let bytes: Vec<_> = model.nodes[..model.matcher_count].iter().map(format_bytes).collect();
    println!("  MiB from peers: {}", bytes.join(" "));
    let mut error_counts = BTreeMap::<_, u64>::new();
    for client in &mut model.clients {
        for (name, count) in std::mem::take(&mut client.get_driver_mut().error_counts) {
            *error_counts.entry(name).or_default() += count;
        }
    }
    println!("  the matchers' errors: {error_counts:?}");
    Ok(())
}
