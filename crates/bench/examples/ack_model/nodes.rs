//! Drives each replica as the node's threads do, on simulated time.

use std::{
    collections::{BTreeMap, VecDeque},
    path::Path,
    sync::Arc,
};

use anyhow::Result;
use bexley_cluster::{Cluster, NodeEntry};
use bexley_crypto::{NativeCrypto, SharedCrypto};
use bexley_node::keys::KeyDirectory;
use bexley_replica::{
    EpochKey, Event as ReplicaEvent, Input, Job, JobPriority, KeySource, Metric, Now, Output,
    Replica, ReplicaSetup, create_replica,
};
use bexley_storage::{DataDirectory, StorageWriter};
use bexley_types::{Epoch, MonotonicTime, NodeKey, Store, client_protocol::ServerFrame};

use crate::{
    Event, MTU_BYTES, Model, Options,
    costs::{CostedCrypto, Machine, Thread, add_cost, draw_exponential, take_cost_us},
};

const MAX_QUERIES_PER_PASS: usize = 256;
const SIGNATURE_THREAD_COUNT: usize = 6;
/// The replica thread's costs.
const PASS_US: f64 = 15.0;
const FRAME_US: f64 = 10.0;
const RECEIVED_BYTE_US: f64 = 0.006;
const SENT_BYTE_US: f64 = 0.0005;
const STORED_BYTE_US: f64 = 0.001;
const CALL_US: f64 = 1.5;
const JOB_US: f64 = 40.0;
const SYNCED_BYTE_US: f64 = 0.002;

struct EpochKeys(KeyDirectory, SharedCrypto);

impl KeySource for EpochKeys {
    fn load_epoch_key(&self, epoch: Epoch) -> Option<EpochKey> {
        let signer = self.1.create_bls_signer(&self.0.read_epoch_seed(epoch).ok()??);
        Some(EpochKey { signer, has_complete_vote_log: true })
    }
}

pub struct Node {
    pub key: NodeKey,
    pub machine: Machine,
    replica: Box<dyn Replica>,
    store: Arc<dyn Store>,
    storage: StorageWriter,
    /// By default only an archive does, to save memory.
    stores_blocks: bool,
    pub is_killed: bool,
    pub received_bytes: usize,
    pub inputs: Vec<Input>,
    pub queries: VecDeque<Input>,
    pass_at_us: u64,
    pub replica_thread: Thread,
    pub execution_thread: Thread,
    /// By `JobPriority`.
    job_threads: BTreeMap<usize, Vec<Thread>>,
    /// With their submission times. A job publishes its result when it runs, so the next one runs only
    /// after the replica has seen the last one's completion.
    execution_jobs: VecDeque<(u64, Job)>,
    is_executing: bool,
    pub has_execution_result: bool,
    vote_log_thread: Thread,
    record_count: u64,
    unsynced_bytes: usize,
    is_syncing: bool,
    is_sync_requested: bool,
    /// Each packet takes this thread's time, in both directions.
    pub network_thread: Thread,
}

impl Node {
    /// Also returns the replica's first outputs.
    pub fn create(
        (cluster, entry): (&Cluster, &NodeEntry),
        directory: &Path,
        options: &Options,
        machine: Machine,
        now: Now,
    ) -> Result<(Self, Vec<Output>)> {
        let node_config = cluster.load_node_config(entry)?;
        let (native, signature_us) = (NativeCrypto::new_shared(), options.signature_us);
        let crypto: SharedCrypto = Arc::new(CostedCrypto { native, signature_us });
        let keys = KeyDirectory::new(&node_config.key_directory);
        let node_signer = crypto.create_ed25519_signer(&keys.read_node_seed()?);
        let (key, mut config) = (node_signer.get_public_key(), node_config.to_replica_config());
        config.apply_default_archives(&cluster.genesis, &key);
        (config.own_addresses, config.min_local_snapshot_bytes) = (None, u64::MAX);
        let is_archive = config.order_log.is_archive || config.settlement.is_archive;
        let (data_directory, _) = DataDirectory::open(
            &directory.join(&entry.name),
            &cluster.genesis.compute_chain_id(),
            &node_config.genesis_snapshot_file,
        )?;
        let (store, mut outputs) = (data_directory.get_store(), Vec::new());
        let setup = ReplicaSetup {
            config,
            genesis: cluster.genesis.clone(),
            node_signer,
            keys: Arc::new(EpochKeys(keys, crypto.clone())),
            crypto,
            store: store.clone(),
            vote_records: Vec::new(),
            random_seed: key.0,
        };
        let signature_threads = vec![Thread::default(); SIGNATURE_THREAD_COUNT];
        let node = Self {
            key,
            machine,
            replica: create_replica(setup, now, &mut outputs)?,
            store,
            storage: data_directory.start_writer(Box::new(|_| {})),
            stores_blocks: is_archive || options.store_blocks,
            is_killed: false,
            received_bytes: 0,
            inputs: Vec::new(),
            queries: VecDeque::new(),
            pass_at_us: u64::MAX,
            replica_thread: Thread::default(),
            execution_thread: Thread::default(),
            job_threads: [(JobPriority::Critical as usize, signature_threads)].into(),
            execution_jobs: VecDeque::new(),
            is_executing: false,
            has_execution_result: false,
            vote_log_thread: Thread::default(),
            record_count: 0,
            unsynced_bytes: 0,
            is_syncing: false,
            is_sync_requested: false,
            network_thread: Thread::default(),
        };
        Ok((node, outputs))
    }
}

impl Model {
    pub fn schedule_pass(&mut self, index: usize, time_us: u64) {
        let node = &mut self.nodes[index];
        let time_us = time_us.max(node.replica_thread.free_at_us);
        if time_us < node.pass_at_us {
            node.pass_at_us = time_us;
            self.schedule_event(time_us, Event::Pass(index));
        }
    }

    /// One pass of the node's `run_loop`.
    pub fn run_pass(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.pass_at_us != self.now_us || node.is_killed {
            return;
        }
        let query_count = node.queries.len().min(MAX_QUERIES_PER_PASS);
        let groups =
            [std::mem::take(&mut node.inputs), node.queries.drain(..query_count).collect()];
        node.is_executing &= !std::mem::take(&mut node.has_execution_result);
        let mut time_us = node.machine.run_work(&mut node.replica_thread, self.now_us, PASS_US);
        for inputs in groups {
            let (now, mut outputs) = (self.get_clocks(time_us), Vec::new());
            for input in inputs {
                add_cost(match &input {
                    Input::FrameReceived { frame, .. } => {
                        self.nodes[index].received_bytes += frame.len();
                        FRAME_US + RECEIVED_BYTE_US * frame.len() as f64
                    }
                    _ => CALL_US,
                });
                self.nodes[index].replica.handle_input(now, input, &mut outputs);
            }
            time_us = self.apply_outputs(index, time_us, outputs);
        }
        let (now, mut outputs) = (self.get_clocks(time_us), Vec::new());
        self.nodes[index].replica.poll(now, &mut outputs);
        time_us = self.apply_outputs(index, time_us, outputs);
        self.start_execution(index);
        let node = &mut self.nodes[index];
        node.pass_at_us = u64::MAX;
        let deadline =
            if node.queries.is_empty() { node.replica.get_deadline() } else { MonotonicTime(0) };
        self.schedule_pass(index, deadline.0.max(time_us));
    }

    /// Returns the time at which the replica thread is free again.
    pub fn apply_outputs(&mut self, index: usize, start_us: u64, outputs: Vec<Output>) -> u64 {
        for output in &outputs {
            add_cost(match output {
                Output::SendFrame { recipients, frame } => {
                    recipients.len() as f64 * (FRAME_US + SENT_BYTE_US * frame.len() as f64)
                }
                Output::AppendVoteRecord(bytes)
                | Output::AppendBlock { encoded_block: bytes, .. } => {
                    STORED_BYTE_US * bytes.len() as f64
                }
                Output::Respond { .. } => CALL_US,
                _ => 0.0,
            });
        }
        let node = &mut self.nodes[index];
        let time_us = node.machine.run_work(&mut node.replica_thread, start_us, take_cost_us());
        let mut responses = vec![Vec::new(); self.clients.len()];
        // The driver writes all of one peer's frames together.
        let mut packets: Vec<(usize, usize, Vec<Input>)> = Vec::new();
        for output in outputs {
            let node = &mut self.nodes[index];
            match output {
                Output::SendFrame { recipients, frame } => {
                    let sender = node.key;
                    for recipient in recipients.iter().filter(|key| **key != sender) {
                        let peer = self.node_indexes[recipient];
                        if !packets.iter().any(|(other, ..)| *other == peer) {
                            packets.push((peer, 0, Vec::new()));
                        }
                        let position = packets.iter().rposition(|(other, ..)| *other == peer);
                        let mut position = position.expect("the peer has a packet");
                        if packets[position].1 + frame.len() > MTU_BYTES && packets[position].1 > 0
                        {
                            position += 1;
                            packets.insert(position, (peer, 0, Vec::new()));
                        }
                        packets[position].1 += frame.len();
                        packets[position]
                            .2
                            .push(Input::FrameReceived { sender, frame: frame.clone() });
                    }
                }
                Output::Respond { caller, response } => responses[caller.connection_id as usize]
                    .push(ServerFrame { call_id: caller.call_id, response }),
                Output::AppendVoteRecord(record) => {
                    node.record_count += 1;
                    node.unsynced_bytes += record.len();
                }
                Output::SyncVoteLog => node.is_sync_requested = true,
                Output::AppendBlock { tier, height, encoded_block } if node.stores_blocks => {
                    node.storage.append_block(tier, height, encoded_block);
                }
                Output::RunJob { priority: JobPriority::Execution, job } => {
                    node.execution_jobs.push_back((time_us, job));
                }
                Output::RunJob { priority, job } => {
                    let input = Input::JobCompleted(job(&*node.store));
                    let threads = node.job_threads.entry(priority as usize);
                    let threads = threads.or_insert_with(|| vec![Thread::default()]).iter_mut();
                    let thread = threads.min_by_key(|it| it.free_at_us).expect("it has a thread");
                    let end_us = node.machine.run_work(thread, time_us, JOB_US + take_cost_us());
                    self.schedule_event(end_us, Event::Input(index, input));
                }
                Output::RecordMetric(Metric::Duration { name, duration_us })
                    if index < self.matcher_count - self.options.slow_matchers =>
                {
                    self.report.record_stage(time_us, name, duration_us);
                }
                Output::RecordMetric(Metric::Counter { name, increment }) if index == 0 => {
                    self.report.add_count(name, increment);
                    if name == "order_log_blocks_total" {
                        let interval_us =
                            time_us - std::mem::replace(&mut self.committed_at_us, time_us);
                        self.report.record_stage(time_us, "stage_view_seconds", interval_us);
                    }
                }
                Output::Publish(ReplicaEvent::SettlementFinalized(block))
                    if index == 0
                        && block
                            .payloads
                            .iter()
                            .any(|batch| batch.get_header().receipt_count > 0) =>
                {
                    self.report.final_fill_times_us.push(time_us);
                }
                Output::Publish(ReplicaEvent::OrderLogExecuted { position, .. })
                    if index == self.matcher_count - 1 =>
                {
                    let lag_us = self.start_time.add_us(time_us).get_us_since(position.log_time);
                    self.report.record_lag(time_us, lag_us);
                }
                Output::Stop { reason } => panic!("node {index} stopped: {reason}"),
                _ => {}
            }
        }
        for (peer, byte_count, inputs) in packets {
            self.send_packet((index, peer), time_us, byte_count, Event::Frames(peer, inputs));
        }
        self.start_sync(index, time_us);
        self.send_responses(index, time_us, responses);
        time_us
    }

    fn start_execution(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some((submitted_us, job)) = node.execution_jobs.pop_front_if(|_| !node.is_executing)
        else {
            return;
        };
        node.is_executing = true;
        let input = Input::JobCompleted(job(&*node.store));
        let cost_us = JOB_US + take_cost_us();
        let end_us = node.machine.run_work(&mut node.execution_thread, submitted_us, cost_us);
        self.schedule_event(end_us.max(self.now_us), Event::Executed(index, input));
    }

    fn start_sync(&mut self, index: usize, time_us: u64) {
        let node = &mut self.nodes[index];
        if !node.is_syncing && std::mem::take(&mut node.is_sync_requested) {
            node.is_syncing = true;
            let sync_us = self.options.sync_us;
            let cost_us = 0.7 * sync_us
                + draw_exponential(&mut node.machine.rng, 0.3 * sync_us)
                + SYNCED_BYTE_US * std::mem::take(&mut node.unsynced_bytes) as f64;
            let end_us = node.machine.run_work(&mut node.vote_log_thread, time_us, cost_us);
            let input = Input::VoteLogSynced { record_count: node.record_count };
            self.schedule_event(end_us, Event::Synced(index, input));
        }
    }

    pub fn finish_sync(&mut self, index: usize) {
        self.nodes[index].is_syncing = false;
        self.start_sync(index, self.now_us);
    }
}
