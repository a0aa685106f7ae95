//! Drives one replica, and by default runs its jobs at once.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, Mutex},
};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, derive_fixture_seed};
use bexley_replica::*;
use bexley_types::{
    client_protocol::{NodeStatus, Query, Response},
    merkle::hash_leaf,
    *,
};

/// Holds settlement blocks, snapshots, and one segment of the order log.
#[derive(Default)]
pub struct MemoryStore {
    pub blocks: Mutex<BTreeMap<BlockHeight, Vec<u8>>>,
    /// These are listed, but cannot be read.
    pub damaged_heights: Mutex<BTreeSet<BlockHeight>>,
    /// The inserted order log blocks, which are not stored.
    pub inserted_log_blocks: Mutex<Vec<Vec<u8>>>,
    /// Consecutive order log blocks, which `relist_blocks` moves to `listed_log_blocks`.
    pub unlisted_log_blocks: Mutex<Vec<OrderLogBlock>>,
    listed_log_blocks: Mutex<BTreeMap<BlockHeight, Vec<u8>>>,
    snapshots: Mutex<BTreeMap<SnapshotId, Vec<Vec<u8>>>>,
}

impl Store for MemoryStore {
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>> {
        if tier == Tier::OrderLog {
            return self.listed_log_blocks.lock().unwrap().get(&height).cloned();
        }
        let is_damaged = self.damaged_heights.lock().unwrap().contains(&height);
        self.blocks.lock().unwrap().get(&height).cloned().filter(|_| !is_damaged)
    }

    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        if tier == Tier::OrderLog {
            let blocks = self.listed_log_blocks.lock().unwrap();
            let ends = blocks.keys().next().zip(blocks.keys().next_back());
            return ends.map(|(first, last)| *first..last.next()).into_iter().collect();
        }
        let last_height = self.blocks.lock().unwrap().last_key_value().map(|(height, _)| *height);
        last_height.map(|last| BlockHeight(1)..last.next()).into_iter().collect()
    }

    fn has_unlisted_blocks(&self, tier: Tier) -> bool {
        tier == Tier::OrderLog && !self.unlisted_log_blocks.lock().unwrap().is_empty()
    }

    fn relist_blocks(&self, _: Tier) -> bool {
        let blocks = std::mem::take(&mut *self.unlisted_log_blocks.lock().unwrap());
        let entries = blocks.iter().map(|it| (it.block.get_header().height, encode_value(it)));
        self.listed_log_blocks.lock().unwrap().extend(entries);
        !blocks.is_empty()
    }

    fn get_durable_end(&self, tier: Tier) -> BlockHeight {
        self.list_block_ranges(tier).pop().unwrap_or_default().end
    }

    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]) {
        if tier == Tier::OrderLog {
            return self.inserted_log_blocks.lock().unwrap().extend_from_slice(encoded_blocks);
        }
        for (height, block) in (first_height.0..).map(BlockHeight).zip(encoded_blocks) {
            self.damaged_heights.lock().unwrap().remove(&height);
            self.blocks.lock().unwrap().insert(height, block.clone());
        }
    }

    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let ids = Vec::from_iter(self.snapshots.lock().unwrap().keys().copied());
        let is_listed = |id: &&SnapshotId| id.tier == tier && **id != SnapshotId::GENESIS;
        ids.iter().filter(is_listed).map(|id| id.height).collect()
    }

    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>> {
        Some(self.snapshots.lock().unwrap().get(&id)?.iter().map(|it| hash_leaf(it)).collect())
    }

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>> {
        self.snapshots.lock().unwrap().get(&id)?.get(chunk_index as usize).cloned()
    }

    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest> {
        self.snapshots.lock().unwrap().insert(id, chunks.collect());
        self.read_snapshot_manifest(id).unwrap()
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        self.snapshots.lock().unwrap().remove(&id);
    }
}

impl KeySource for MemoryStore {
    fn load_epoch_key(&self, _: Epoch) -> Option<EpochKey> {
        None
    }
}

pub fn create_chain() -> TestChain {
    TestChain::new(FakeCrypto::new_shared(), TestConfig::default())
}

/// Every matcher of the header's epoch signs it.
pub fn finalize_log_header(chain: &TestChain, header: BlockHeader) -> ProvenBlock {
    let (epoch, block) = (header.epoch, Block::new(header, Vec::new()));
    let vote = Vote::Finalize(block.get_reference());
    let message = vote.create_signing_message(&chain.genesis.chain_id, Tier::OrderLog, epoch);
    let node_signers = chain.matchers[&epoch].node_signers.iter();
    let signatures = node_signers.map(|signer| signer.sign_message(&message)).collect();
    let signature = QuorumSignature::List { signers: SignerBitmap(vec![0b1111]), signatures };
    let certificate = VoteCertificate { epoch, vote, signature };
    ProvenBlock { block, proof: FinalityProof { descendants: Vec::new(), certificate } }
}

pub fn start_matcher(chain: &TestChain) -> TestNode {
    TestNode::start(chain, ReplicaConfig::new(Role::Matcher), Default::default())
}

pub fn commit_transaction(chain: &mut TestChain, node: &mut TestNode, transaction: Transaction) {
    let block = chain.commit_block(1, &[transaction], &[]).unwrap();
    assert!(block.block.get_transactions()[0].outcome.is_ok());
    node.announce_block(chain, block);
}

/// Rotates to epoch 1 with a seal that names `last_block`.
pub fn seal_first_epoch(chain: &mut TestChain, node: &mut TestNode, last_block: &Block) {
    let schedule = chain.create_schedule(4..8);
    commit_transaction(chain, node, schedule);
    let (retired, successor) = (&chain.matchers[&Epoch(0)], &chain.matchers[&Epoch(1)].set);
    let seal = EpochSeal {
        final_log_height: last_block.get_header().height,
        final_log_digest: last_block.get_digest(),
        ..retired.create_seal(successor, &[], 0)
    };
    commit_transaction(chain, node, retired.sign_seal(&chain.genesis.chain_id, seal));
}

/// A node that is in no committee.
pub struct TestNode {
    pub replica: Box<dyn Replica>,
    pub store: Arc<MemoryStore>,
    pub now: Now,
    /// Each sent message, once per recipient.
    pub messages: Vec<(NodeKey, PeerMessage)>,
    pub log_blocks: Vec<OrderLogBlock>,
    pub events: Vec<Event>,
    pub stop_reason: Option<String>,
    /// How long a job at the critical priority takes.
    pub critical_job_us: u64,
    /// Each has its end time. They complete in this order.
    pub running_jobs: VecDeque<(MonotonicTime, Job)>,
    response: Option<Response>,
}

impl TestNode {
    pub fn start(chain: &TestChain, config: ReplicaConfig, store: Arc<MemoryStore>) -> Self {
        let genesis = &chain.genesis;
        store.write_snapshot(SnapshotId::GENESIS, &mut genesis.chunks.iter().cloned());
        let setup = ReplicaSetup {
            config,
            genesis: genesis.header.clone(),
            crypto: genesis.crypto.clone(),
            node_signer: genesis.crypto.create_ed25519_signer(&derive_fixture_seed("follower", 0)),
            keys: store.clone(),
            store: store.clone(),
            vote_records: Vec::new(),
            random_seed: [0; 32],
        };
        let now = Now { wall: genesis.header.timestamp, monotonic: MonotonicTime(SECOND_US) };
        let replica = create_replica(setup, now, &mut Vec::new()).unwrap();
        let (messages, log_blocks, events, response, running_jobs) = Default::default();
        Self {
            replica,
            store,
            now,
            messages,
            log_blocks,
            events,
            stop_reason: None,
            critical_job_us: 0,
            running_jobs,
            response,
        }
    }

    pub fn send_query(&mut self, query: Query) -> Response {
        let caller = Caller { connection_id: 0, call_id: 0 };
        self.handle_input(Input::from_call(caller, query));
        self.response.take().expect("no execution job is pending")
    }

    pub fn get_status(&self) -> NodeStatus {
        self.replica.get_status()
    }

    /// Answers the next request for order log history.
    pub fn send_log_history(&mut self, blocks: &[OrderLogBlock], tip: Option<ProvenBlock>) {
        self.messages.clear();
        self.advance_time(5 * SECOND_US);
        let request = self.messages.drain(..).find_map(|(peer, message)| match message {
            PeerMessage::OrderLog(ChainMessage::GetHistory { from_height }) => {
                Some((peer, from_height))
            }
            _ => None,
        });
        let (peer, from_height) = request.expect("a stalled node asks for history");
        let encoded_blocks = blocks.iter().map(encode_value).collect();
        let history = ChainMessage::History { from_height, encoded_blocks, tip };
        self.receive_message(peer, &PeerMessage::OrderLog(history));
    }

    pub fn advance_both_clocks(&mut self, duration_us: u64) {
        self.now.wall = self.now.wall.add_us(duration_us);
        self.advance_time(duration_us);
    }

    /// Polls until the replica is idle.
    pub fn advance_time(&mut self, duration_us: u64) {
        self.now.monotonic = self.now.monotonic.add_us(duration_us);
        while let Some((_, job)) = self.running_jobs.pop_front_if(|it| it.0 <= self.now.monotonic) {
            self.handle_input(Input::JobCompleted(job(&*self.store)));
        }
        while self.replica.get_deadline() <= self.now.monotonic {
            let mut outputs = Vec::new();
            self.replica.poll(self.now, &mut outputs);
            self.apply_outputs(outputs);
        }
    }

    pub fn receive_message(&mut self, sender: NodeKey, message: &PeerMessage) {
        self.handle_input(Input::FrameReceived { sender, frame: encode_value(message).into() });
        self.advance_time(0);
    }

    pub fn announce_block(&mut self, chain: &TestChain, finalized: SettlementBlock) {
        let SettlementBlock { block, proof, payloads } = finalized;
        let (block, sent_at) = (ProvenBlock { block, proof }, self.now.wall);
        let message = ChainMessage::Announcement { block, payloads, sent_at };
        let validator = chain.genesis.header.validators[0].node_key;
        self.receive_message(validator, &PeerMessage::Settlement(message));
    }

    pub fn handle_input(&mut self, input: Input) {
        let mut outputs = Vec::new();
        self.replica.handle_input(self.now, input, &mut outputs);
        self.apply_outputs(outputs);
    }

    fn apply_outputs(&mut self, outputs: Vec<Output>) {
        for output in outputs {
            match output {
                Output::RunJob { job, priority: JobPriority::Critical }
                    if self.critical_job_us > 0 =>
                {
                    let end_time = self.now.monotonic.add_us(self.critical_job_us);
                    self.running_jobs.push_back((end_time, job));
                }
                Output::RunJob { job, .. } => {
                    self.handle_input(Input::JobCompleted(job(&*self.store)))
                }
                Output::SendFrame { recipients, frame } => {
                    let message: PeerMessage = decode_value(&frame).unwrap();
                    self.messages
                        .extend(recipients.into_iter().map(|peer| (peer, message.clone())));
                }
                Output::AppendBlock { tier: Tier::Settlement, height, encoded_block } => {
                    self.store.blocks.lock().unwrap().insert(height, encoded_block);
                }
                Output::AppendBlock { tier: Tier::OrderLog, encoded_block, .. } => {
                    self.log_blocks.push(decode_value(&encoded_block).unwrap());
                }
                Output::Publish(event) => self.events.push(event),
                Output::Stop { reason } => self.stop_reason = Some(reason),
                Output::Respond { response, .. } => self.response = Some(response),
                _ => {}
            }
        }
    }
}
