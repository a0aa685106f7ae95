//! A mock cluster. Every address that a client can learn belongs to a listener of this module.

mod forgery;
mod server;
mod state;

use std::{ops::Range, sync::Arc, time::Duration};

use bexley_client::{Client, ClientOptions, get_wall_time};
use bexley_crypto::NativeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_types::{
    AccountId, Action, BookGeneration, Ed25519PublicKey, Ed25519Signature, GovernanceOperation,
    HandoverProof, Member, Request, SECOND_US, SignedRequest, Tier, Timestamp, Transaction,
};
use parking_lot::Mutex;
pub use state::*;
use tokio::{net::TcpListener, sync::watch};

/// Nodes are numbered: the matchers of epoch 0, the standby matchers, then the validators.
pub const MATCHERS: Range<usize> = 0..4;
pub const STANDBY_MATCHERS: Range<usize> = 4..8;
pub const VALIDATORS: Range<usize> = 8..12;
pub const ALL_NODES: Range<usize> = 0..12;
/// Reached only by a failing test.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct MockCluster {
    state: Arc<Mutex<ClusterState>>,
    changes: watch::Sender<()>,
    pub addresses: Vec<String>,
}

fn assign_addresses(members: &mut [Member], addresses: &[String]) {
    for (member, address) in members.iter_mut().zip(addresses) {
        (member.peer_address, member.client_address) = (address.clone(), address.clone());
    }
}

impl MockCluster {
    pub async fn start() -> Self {
        Self::start_with_rules(TestConfig::default().rules_version).await
    }

    pub async fn start_with_rules(rules_version: bexley_types::RulesVersion) -> Self {
        let mut listeners = Vec::new();
        for _ in ALL_NODES {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let addresses: Vec<_> =
            listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        // In the past, so that clients sign by their own clock.
        let config = TestConfig {
            timestamp: Timestamp(1_700_000_000 * SECOND_US),
            rules_version,
            ..TestConfig::default()
        };
        let mut genesis = TestGenesis::new(NativeCrypto::new_shared(), config);
        assign_addresses(&mut genesis.matchers.set.members, &addresses[MATCHERS]);
        assign_addresses(&mut genesis.validators.set.members, &addresses[VALIDATORS]);
        let header = Arc::make_mut(&mut genesis.header);
        header.matchers = genesis.matchers.set.clone();
        header.validators = genesis.validators.set.members.clone();
        genesis.chain_id = header.compute_chain_id();
        let state = Arc::new(Mutex::new(ClusterState::new(TestChain::from_genesis(genesis))));
        let cluster = Self { state, changes: watch::Sender::new(()), addresses };
        for (node, listener) in listeners.into_iter().enumerate() {
            let (tier, index) = match node.checked_sub(VALIDATORS.start) {
                Some(index) => (Tier::Settlement, index),
                None => (Tier::OrderLog, node),
            };
            tokio::spawn(server::accept_clients(cluster.clone(), node, tier, index, listener));
        }
        cluster
    }

    pub async fn connect(&self) -> Client {
        self.connect_with(ClientOptions::default()).await
    }

    pub async fn connect_with(&self, options: ClientOptions) -> Client {
        let genesis = self.read(|state| (*state.chain.genesis.header).clone());
        Client::connect_with_options(genesis, ClientOptions { anchor_directory: None, ..options })
            .await
            .unwrap()
    }

    pub fn read<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        read(&self.state.lock())
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut ClusterState) -> T) -> T {
        let result = update(&mut self.state.lock());
        self.changes.send_replace(());
        result
    }

    pub async fn wait_until(&self, condition: impl Fn(&ClusterState) -> bool) {
        let poll_state = async {
            while !self.read(&condition) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        limit_time(poll_state).await;
    }

    pub fn set_fault(&self, nodes: impl IntoIterator<Item = usize>, fault: Fault) {
        self.update(|state| nodes.into_iter().for_each(|node| state.faults[node] = fault));
    }

    /// Schedules the standby matchers as the next epoch.
    pub fn schedule_standby_matchers(&self) {
        self.update(|state| {
            let epoch = state.chain.ledger.get_view().next_epoch;
            let node_indexes = STANDBY_MATCHERS.start as u64..STANDBY_MATCHERS.end as u64;
            let mut matchers = state.chain.genesis.create_matchers(epoch, node_indexes);
            assign_addresses(&mut matchers.set.members, &self.addresses[STANDBY_MATCHERS]);
            let operation = GovernanceOperation::ScheduleMatchers(matchers.set.clone());
            state.chain.matchers.insert(epoch, matchers);
            state.commit_transaction(state.chain.create_proposal(operation)).unwrap();
        });
    }

    /// Replaces the first validator by one that completes no handshake.
    pub fn rotate_validators(&self) {
        self.update(|state| {
            let (mut change, mut next) = state.chain.create_validator_change(4..5);
            assign_addresses(&mut change.added, &self.addresses[STANDBY_MATCHERS]);
            next.set = state.chain.validators.set.clone();
            change.apply_to(&mut next.set).unwrap();
            let schedule = GovernanceOperation::ScheduleValidators(change);
            state.commit_transaction(state.chain.create_proposal(schedule)).unwrap();
            let reports: Vec<_> = (0..VALIDATORS.len())
                .map(|index| state.chain.create_readiness_report(&next, index))
                .collect();
            let last = state.chain.commit_block(1, &reports, &[]).unwrap();
            let proof = HandoverProof::new(last.block.get_header(), &last.proof);
            state.blocks.push(last.into());
            state.chain.validators = next;
            state.commit_transaction(Transaction::Handover(proof.into())).unwrap();
            state.handovers =
                state.chain.ledger.create_head().get_validators().get_handovers().to_vec();
        });
    }

    /// Runs `future`, while each node with `ThrottlesBlocks` sends a block every 50 ms.
    pub async fn run_throttled<T>(&self, future: impl Future<Output = T>) -> T {
        let send_blocks = async {
            loop {
                tokio::time::sleep(Duration::from_millis(50)).await;
                self.update(|state| state.block_permit_count += 1);
            }
        };
        tokio::select! {
            result = limit_time(future) => result,
            result = send_blocks => result,
        }
    }

    pub fn rotate_matchers(&self) {
        self.schedule_standby_matchers();
        self.update(|state| state.commit_transaction(state.chain.create_seal(0)).unwrap());
    }
}

pub async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

/// The mock matchers check no signature.
pub fn create_request(account: u32, request_id: u64) -> SignedRequest {
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(account),
        public_key: Ed25519PublicKey::ZERO,
        request_id,
        expires_at: get_wall_time().add_us(50 * SECOND_US),
        actions: vec![Action::CancelAll { market: None }],
    };
    SignedRequest { request, signature: Ed25519Signature::ZERO }
}
