//! Runs production replicas on one thread, with a virtual clock and a network without delay.
//!
//! A run is deterministic, so a frame that one run recorded is valid at the same point of the next.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use bexley_crypto::{BlsSigner, Ed25519Signer};
use bexley_ledger::fixtures::{TestCommittee, TestGenesis};
use bexley_replica::*;
use bexley_types::{client_protocol::Query, *};
use bytes::Bytes;

use crate::store::{MemoryStore, StoreContent};

const TICK_US: u64 = 20 * MILLISECOND_US;

struct EpochKeys {
    signers: Vec<(Epoch, Arc<dyn BlsSigner>)>,
    has_complete_vote_log: bool,
}

impl KeySource for EpochKeys {
    fn load_epoch_key(&self, epoch: Epoch) -> Option<EpochKey> {
        let (_, signer) = self.signers.iter().find(|entry| entry.0 == epoch)?;
        Some(EpochKey { signer: signer.clone(), has_complete_vote_log: self.has_complete_vote_log })
    }
}

#[derive(Clone)]
pub struct NodeDisk {
    content: StoreContent,
    pub vote_records: Vec<Vec<u8>>,
}

struct Node {
    role: Role,
    signer: Arc<dyn Ed25519Signer>,
    bls_signers: Vec<(Epoch, Arc<dyn BlsSigner>)>,
    store: Arc<MemoryStore>,
    vote_records: Vec<Vec<u8>>,
    replica: Option<Box<dyn Replica>>,
    /// The results of jobs and syncs, which the replica has not received yet.
    completions: VecDeque<Input>,
}

pub struct SentFrame {
    pub sender: usize,
    pub recipients: Vec<usize>,
    pub frame: Bytes,
}

/// The validators come first, and then the matchers of all epochs.
pub struct Cluster {
    genesis: TestGenesis,
    nodes: Vec<Node>,
    pub node_keys: Vec<NodeKey>,
    pub sent_frames: VecDeque<SentFrame>,
    pub tick: u8,
    call_count: u64,
}

impl Cluster {
    /// No node runs until `start_node`.
    pub fn new(genesis: &TestGenesis, next_matchers: &TestCommittee) -> Self {
        let (mut nodes, mut node_keys) = (Vec::new(), Vec::new());
        let roles = [Role::Validator, Role::Matcher, Role::Matcher].into_iter();
        for (role, committee) in roles.zip([&genesis.validators, &genesis.matchers, next_matchers])
        {
            for (signer, bls_signer) in committee.node_signers.iter().zip(&committee.bls_signers) {
                if !node_keys.contains(&signer.get_public_key()) {
                    node_keys.push(signer.get_public_key());
                    nodes.push(Node::new(genesis, role, signer.clone()));
                }
                let index = node_keys.iter().position(|key| *key == signer.get_public_key());
                nodes[index.unwrap()].bls_signers.push((committee.set.epoch, bls_signer.clone()));
            }
        }
        let (genesis, sent_frames) = (genesis.clone(), VecDeque::new());
        Self { genesis, nodes, node_keys, sent_frames, tick: 0, call_count: 0 }
    }

    pub fn get_now(&self) -> Now {
        let elapsed_us = u64::from(self.tick) * TICK_US;
        let wall = self.genesis.config.timestamp.add_us(elapsed_us);
        Now { wall, monotonic: MonotonicTime(elapsed_us) }
    }

    pub fn copy_disk(&self, index: usize) -> NodeDisk {
        let Node { store, vote_records, .. } = &self.nodes[index];
        NodeDisk { content: store.0.lock().unwrap().clone(), vote_records: vote_records.clone() }
    }

    pub fn replace_disk(&mut self, index: usize, disk: NodeDisk) {
        *self.nodes[index].store.0.lock().unwrap() = disk.content;
        self.nodes[index].vote_records = disk.vote_records;
    }

    pub fn start_node(
        &mut self,
        index: usize,
        has_complete_vote_log: bool,
    ) -> Result<(), StartError> {
        let (now, node) = (self.get_now(), &mut self.nodes[index]);
        let setup = ReplicaSetup {
            config: create_config(node.role),
            genesis: self.genesis.header.clone(),
            crypto: self.genesis.crypto.clone(),
            node_signer: node.signer.clone(),
            keys: Arc::new(EpochKeys { signers: node.bls_signers.clone(), has_complete_vote_log }),
            store: node.store.clone(),
            vote_records: std::mem::take(&mut node.vote_records),
            random_seed: [index as u8; 32],
        };
        let mut outputs = Vec::new();
        node.replica = Some(create_replica(setup, now, &mut outputs)?);
        self.run_node(index, None, outputs);
        Ok(())
    }

    pub fn get_status(&self, index: usize) -> Option<client_protocol::NodeStatus> {
        self.nodes[index].replica.as_ref().map(|replica| replica.get_status())
    }

    pub fn poll_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.run_node(index, None, Vec::new()));
    }

    pub fn deliver_frame(&mut self, sender: NodeKey, recipient: usize, frame: Bytes) {
        if sender != self.node_keys[recipient] {
            self.run_node(recipient, Some(Input::FrameReceived { sender, frame }), Vec::new());
        }
    }

    pub fn submit_query(&mut self, recipient: usize, query: Query) {
        self.call_count += 1;
        let caller = Caller { connection_id: 1, call_id: self.call_count };
        self.run_node(recipient, Some(Input::from_call(caller, query)), Vec::new());
    }

    /// Delivers each node's oldest completions, including those that they cause.
    pub fn deliver_completions(&mut self, max_count: usize) {
        for index in 0..self.nodes.len() {
            for _ in 0..max_count {
                let Some(completion) = self.nodes[index].completions.pop_front() else { break };
                self.run_node(index, Some(completion), Vec::new());
            }
        }
    }

    /// Runs the node until it has no work that is due, apart from its completions.
    fn run_node(&mut self, index: usize, mut input: Option<Input>, mut outputs: Vec<Output>) {
        let now = self.get_now();
        loop {
            for output in outputs.drain(..) {
                let completion = self.apply_output(index, output);
                self.nodes[index].completions.extend(completion);
            }
            let Some(replica) = &mut self.nodes[index].replica else { return };
            match input.take() {
                Some(input) => replica.handle_input(now, input, &mut outputs),
                None if replica.get_deadline() <= now.monotonic => replica.poll(now, &mut outputs),
                None => return,
            }
        }
    }

    fn apply_output(&mut self, index: usize, output: Output) -> Option<Input> {
        let Node { store, vote_records, .. } = &mut self.nodes[index];
        match output {
            Output::SendFrame { recipients, frame } => {
                let find_node = |key| self.node_keys.iter().position(|other| other == key);
                let recipients = recipients.iter().filter_map(find_node).collect();
                self.sent_frames.push_back(SentFrame { sender: index, recipients, frame });
            }
            Output::AppendVoteRecord(record) => vote_records.push(record),
            Output::SyncVoteLog => {
                return Some(Input::VoteLogSynced { record_count: vote_records.len() as u64 });
            }
            Output::AppendBlock { tier, height, encoded_block } => {
                store.remove_blocks(tier, height..BlockHeight(u64::MAX));
                store.0.lock().unwrap().blocks.insert((tier, height), encoded_block);
            }
            Output::PruneBlocks { tier, heights } => store.remove_blocks(tier, heights),
            Output::RunJob { job, .. } => return Some(Input::JobCompleted(job(&**store))),
            Output::Stop { reason } => panic!("node {index} stopped: {reason}"),
            _ => {}
        }
        None
    }
}

impl Node {
    fn new(genesis: &TestGenesis, role: Role, signer: Arc<dyn Ed25519Signer>) -> Self {
        let snapshots = [(SnapshotId::GENESIS, genesis.chunks.clone())].into();
        let content = StoreContent { snapshots, ..StoreContent::default() };
        let store = Arc::new(MemoryStore(Mutex::new(content)));
        Self {
            role,
            signer,
            bls_signers: Vec::new(),
            store,
            vote_records: Vec::new(),
            replica: None,
            completions: VecDeque::new(),
        }
    }
}

fn create_config(role: Role) -> ReplicaConfig {
    let chain = ChainConfig {
        min_block_interval_us: TICK_US,
        idle_block_interval_us: 2 * TICK_US,
        min_view_timeout_us: 2 * TICK_US,
        required_archive_count: 0,
        ..ChainConfig::for_settlement()
    };
    ReplicaConfig { settlement: chain.clone(), order_log: chain, ..ReplicaConfig::new(role) }
}
