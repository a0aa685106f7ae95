//! The fixture of the component tests, and the tests of `Budget`. The simulator tests whole
//! replicas; these tests cover the limits that its small workloads do not reach.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_types::{BlockHeight, Digest, Epoch, MonotonicTime, SECOND_US, SnapshotId, Store, Tier};

use crate::{
    EpochKey, KeySource, Now, Output, ReplicaConfig, ReplicaSetup, Role,
    budget::Budget,
    completion::Completion,
    context::{Context, Environment},
};

pub(crate) const START: MonotonicTime = MonotonicTime(SECOND_US);

/// Holds no data and no key.
#[derive(Default)]
pub(crate) struct EmptyStore {
    /// Whether each snapshot is listed. None is readable.
    pub snapshots: Mutex<BTreeMap<BlockHeight, bool>>,
}

impl Store for EmptyStore {
    fn read_block(&self, _: Tier, _: BlockHeight) -> Option<Vec<u8>> {
        None
    }

    fn list_block_ranges(&self, _: Tier) -> Vec<Range<BlockHeight>> {
        Vec::new()
    }

    fn get_durable_end(&self, _: Tier) -> BlockHeight {
        BlockHeight(0)
    }

    fn insert_blocks(&self, _: Tier, _: BlockHeight, _: &[Vec<u8>]) {}

    fn list_snapshots(&self, _: Tier) -> Vec<BlockHeight> {
        Vec::new()
    }

    fn read_snapshot_manifest(&self, _: SnapshotId) -> Option<Vec<Digest>> {
        None
    }

    fn read_snapshot_chunk(&self, _: SnapshotId, _: u32) -> Option<Vec<u8>> {
        None
    }

    fn write_snapshot(&self, _: SnapshotId, _: &mut dyn Iterator<Item = Vec<u8>>) -> Vec<Digest> {
        Vec::new()
    }

    fn unlist_snapshot(&self, id: SnapshotId) {
        self.snapshots.lock().unwrap().insert(id.height, false);
    }

    fn relist_snapshots(&self, _: Tier) -> Vec<BlockHeight> {
        let mut snapshots = self.snapshots.lock().unwrap();
        let relist_snapshot = |(height, is_listed): (&BlockHeight, &mut bool)| {
            (!std::mem::replace(is_listed, true)).then_some(*height)
        };
        snapshots.iter_mut().filter_map(relist_snapshot).collect()
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        self.snapshots.lock().unwrap().remove(&id.height);
    }
}

impl KeySource for EmptyStore {
    fn load_epoch_key(&self, _: Epoch) -> Option<EpochKey> {
        None
    }
}

pub(crate) struct Fixture {
    pub genesis: TestGenesis,
    pub now: MonotonicTime,
    pub outputs: Vec<Output>,
    pub store: Arc<EmptyStore>,
    environment: Environment,
}

impl Fixture {
    pub fn new() -> Self {
        let config = TestConfig { account_count: 32, ..TestConfig::default() };
        let genesis = TestGenesis::new(FakeCrypto::new_shared(), config);
        let store = Arc::<EmptyStore>::default();
        let setup = ReplicaSetup {
            config: ReplicaConfig::new(Role::Validator),
            genesis: genesis.header.clone(),
            crypto: genesis.crypto.clone(),
            node_signer: genesis.validators.node_signers[0].clone(),
            keys: store.clone(),
            store: store.clone(),
            vote_records: Vec::new(),
            random_seed: [0; 32],
        };
        let environment =
            Environment::new(setup, Now { wall: genesis.header.timestamp, monotonic: START });
        Self { genesis, now: START, outputs: Vec::new(), store, environment }
    }

    pub fn create_context(&mut self) -> Context<'_> {
        let wall = self.genesis.header.timestamp.add_us(self.now.get_us_since(START));
        let now = Now { wall, monotonic: self.now };
        Context::new(now, &mut self.environment, &mut self.outputs)
    }

    /// Runs the requested jobs, and drops the other outputs.
    pub fn run_jobs(&mut self) -> Vec<Completion> {
        let run_job = |output| match output {
            Output::RunJob { job, .. } => Some(*job(&*self.store).0),
            _ => None,
        };
        self.outputs.drain(..).filter_map(run_job).collect()
    }
}

#[test]
fn budget_refuses_only_the_sender_over_its_limit_until_its_bucket_drains() {
    let mut budget = Budget::new(10);
    budget.charge_sender(START, 1, 10);
    assert!(budget.has_allowance(START, &1));
    budget.charge_sender(START, 1, 10);
    assert!(!budget.has_allowance(START.add_us(SECOND_US - 1), &1));
    assert!(budget.has_allowance(START, &2));
    assert!(budget.has_allowance(START.add_us(SECOND_US), &1));
}

#[test]
fn budget_refuses_unknown_senders_while_its_table_is_full() {
    let mut budget = Budget::new(1);
    (0..20_000).for_each(|sender| budget.charge_sender(START, sender, 1));
    assert!(budget.has_allowance(START, &0));
    assert!(!budget.has_allowance(START, &20_000));
    assert!(budget.has_allowance(START.add_us(2 * SECOND_US), &20_000));
}
