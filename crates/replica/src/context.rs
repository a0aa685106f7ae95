//! The services that every component of a replica uses: time, peers, the vote log and jobs.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc};

use bexley_crypto::{Committee, Ed25519Signer, SharedCrypto};
use bexley_types::{
    ChainId, GenesisHeader, MonotonicTime, NodeKey, SECOND_US, Store, Tier, Timestamp,
    client_protocol::Response, encode_large_value, encode_value,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Caller, EpochKey, JobPriority, JobResult, KeySource, Metric, Now, Output, PeerMessage, Record,
    ReplicaConfig, ReplicaSetup, Role,
    bundles::BundleStore,
    clock::{TimestampTrend, WallClock},
    completion::Completion,
    disk_latency::DiskLatency,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AddressSource {
    /// The peer's newest address record.
    Announced,
    /// This node's `followers` or `archives`.
    Configured,
    /// The chain.
    Listed,
}

struct Peer {
    addresses: BTreeMap<AddressSource, String>,
    /// That of the address that the driver dials: the last one to change, until it fails.
    dialed_source: AddressSource,
    is_persistent: bool,
    /// A link counts as up until the driver reports otherwise.
    is_down: bool,
}

impl Peer {
    fn create_registration(&self, peer: NodeKey) -> Output {
        let address = self.addresses[&self.dialed_source].clone();
        Output::AddPeer { peer, address, is_persistent: self.is_persistent }
    }

    /// Returns whether the dialed address has changed.
    fn set_address(&mut self, source: AddressSource, address: &str) -> bool {
        if self.addresses.get(&source).is_some_and(|known| known == address) {
            return false;
        }
        let has_change = self.addresses[&self.dialed_source] != address;
        self.addresses.insert(source, address.to_owned());
        self.dialed_source = source;
        has_change
    }

    /// Returns whether there is another address.
    fn select_next_address(&mut self) -> bool {
        let dialed_address = &self.addresses[&self.dialed_source];
        let mut cycle = self.addresses.range(self.dialed_source..).chain(&self.addresses);
        let next = cycle.find(|(_, address)| *address != dialed_address);
        next.map(|(source, _)| self.dialed_source = *source).is_some()
    }
}

/// The budget key of a request. An unregistered peer can make new keys, so its host is the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requester {
    Registered(NodeKey),
    Unregistered(Option<IpAddr>),
}

pub(crate) struct Environment {
    pub config: ReplicaConfig,
    pub genesis: Arc<GenesisHeader>,
    pub chain_id: ChainId,
    pub crypto: SharedCrypto,
    pub node_key: NodeKey,
    pub node_signer: Arc<dyn Ed25519Signer>,
    pub keys: Arc<dyn KeySource>,
    pub store: Arc<dyn Store>,
    pub rng: ChaCha8Rng,
    pub wall_clock: WallClock,
    /// By tier.
    pub timestamp_trends: [TimestampTrend; 2],
    pub appended_record_count: u64,
    pub synced_record_count: u64,
    pub disk_latency: DiskLatency,
    /// The earliest time that a component asked to be polled, since the last poll began.
    pub deadline: MonotonicTime,
    /// The peer that was last asked for handovers. It may answer once, even if it is unregistered.
    pub handover_source: Option<NodeKey>,
    pub bundles: BundleStore,
    /// Whether request batches have arrived that jobs are still decoding.
    pub is_decoding_batches: bool,
    peers: BTreeMap<NodeKey, Peer>,
    /// Of the unregistered peers with an open link.
    sources: BTreeMap<NodeKey, IpAddr>,
}

impl Environment {
    pub fn new(setup: ReplicaSetup, now: Now) -> Self {
        Self {
            config: setup.config,
            chain_id: setup.genesis.compute_chain_id(),
            genesis: setup.genesis,
            crypto: setup.crypto,
            node_key: setup.node_signer.get_public_key(),
            node_signer: setup.node_signer,
            keys: setup.keys,
            store: setup.store,
            rng: ChaCha8Rng::from_seed(setup.random_seed),
            wall_clock: WallClock::new(now),
            timestamp_trends: Default::default(),
            appended_record_count: 0,
            synced_record_count: 0,
            disk_latency: DiskLatency::default(),
            deadline: MonotonicTime(0),
            handover_source: None,
            bundles: BundleStore::default(),
            is_decoding_batches: false,
            peers: BTreeMap::new(),
            sources: BTreeMap::new(),
        }
    }

    pub fn is_registered(&self, peer: &NodeKey) -> bool {
        self.peers.contains_key(peer)
    }

    pub fn is_persistent(&self, peer: &NodeKey) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.is_persistent)
    }

    pub fn is_link_down(&self, peer: &NodeKey) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.is_down)
    }

    pub fn get_requester(&self, peer: &NodeKey) -> Requester {
        match self.is_registered(peer) {
            true => Requester::Registered(*peer),
            false => Requester::Unregistered(self.sources.get(peer).copied()),
        }
    }

    pub fn set_link_state(&mut self, peer: &NodeKey, is_connected: bool, source: Option<IpAddr>) {
        self.sources.remove(peer);
        match self.peers.get_mut(peer) {
            Some(registered) => registered.is_down = !is_connected,
            None => self.sources.extend(source.filter(|_| is_connected).map(|host| (*peer, host))),
        }
    }

    /// Returns a random other node of `candidates`. It prefers a live link, but can return any
    /// node, because an on-demand link is only redialed by a send.
    pub fn choose_peer(&mut self, candidates: &[NodeKey]) -> Option<NodeKey> {
        let mut choice = None;
        for _ in 0..candidates.len().min(1) * 6 {
            let peer = candidates[self.rng.random_range(0..candidates.len())];
            if peer != self.node_key {
                choice = Some(peer);
                if !self.is_link_down(&peer) {
                    break;
                }
            }
        }
        choice
    }
}

pub(crate) struct Context<'a> {
    pub now: MonotonicTime,
    /// From [`WallClock`].
    pub wall_time: Timestamp,
    /// The later of `wall_time` and the system clock, by which data counts as old.
    pub latest_wall_time: Timestamp,
    /// The earlier of `wall_time` and the system clock.
    pub earliest_wall_time: Timestamp,
    pub environment: &'a mut Environment,
    pub outputs: &'a mut Vec<Output>,
}

impl<'a> Context<'a> {
    pub fn new(now: Now, environment: &'a mut Environment, outputs: &'a mut Vec<Output>) -> Self {
        let wall_time = environment.wall_clock.read_time(now);
        let (earliest_wall_time, latest_wall_time) =
            (wall_time.min(now.wall), wall_time.max(now.wall));
        let mut context = Self {
            now: now.monotonic,
            wall_time,
            latest_wall_time,
            earliest_wall_time,
            environment,
            outputs,
        };
        if let Some(step_us) = context.environment.wall_clock.take_step_change_us() {
            tracing::warn!(step_us, "the ignored step of the system clock has changed");
            context.set_gauge("ignored_clock_step_seconds", step_us.div_ceil(SECOND_US));
        }
        context
    }

    pub fn record_final_timestamp(&mut self, tier: Tier, timestamp: Timestamp) {
        let Environment { wall_clock, timestamp_trends, config, .. } = self.environment;
        let is_independent = tier == Tier::Settlement && config.role == Role::Matcher;
        wall_clock.record_final_timestamp(
            self.now,
            timestamp,
            config.clock_tolerance_us,
            is_independent,
        );
        timestamp_trends[tier as usize].record_final_timestamp(self.now, timestamp);
    }

    /// Returns whether a block of `tier` must wait, because its `timestamp` is far ahead of both its
    /// `parent` and a settlement chain that still advances.
    pub fn is_jump_contradicted(
        &mut self,
        tier: Tier,
        parent: Timestamp,
        timestamp: Timestamp,
    ) -> bool {
        let settlement = self.get_timestamp_trend(Tier::Settlement);
        let hold_end = self.get_timestamp_trend(tier).find_hold_end(settlement, parent, timestamp);
        tier == Tier::OrderLog && hold_end.is_some_and(|end| !self.is_due(end))
    }

    pub fn get_timestamp_trend(&self, tier: Tier) -> &TimestampTrend {
        &self.environment.timestamp_trends[tier as usize]
    }

    pub fn schedule_poll(&mut self, deadline: MonotonicTime) {
        self.environment.deadline = self.environment.deadline.min(deadline);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it.
    pub fn is_due(&mut self, deadline: MonotonicTime) -> bool {
        if deadline > self.now {
            self.schedule_poll(deadline);
        }
        deadline <= self.now
    }

    /// Returns whether `deadline` has passed, and if so moves it to `interval_us` from now.
    pub fn take_interval(&mut self, deadline: &mut MonotonicTime, interval_us: u64) -> bool {
        let is_due = *deadline <= self.now;
        if is_due {
            *deadline = self.now.add_us(interval_us);
        }
        self.schedule_poll(*deadline);
        is_due
    }

    /// Returns from half of `interval_us` to 1.5 times it, so that nodes do not synchronize.
    pub fn add_jitter(&mut self, interval_us: u64) -> u64 {
        interval_us / 2 + self.environment.rng.random_range(0..=interval_us)
    }

    pub fn register_peer(&mut self, peer: NodeKey, address: &str, is_persistent: bool) {
        if peer == self.environment.node_key {
            return;
        }
        let is_new = !self.environment.is_registered(&peer);
        let known = self.environment.peers.entry(peer).or_insert_with(|| Peer {
            addresses: BTreeMap::from([(AddressSource::Listed, address.to_owned())]),
            dialed_source: AddressSource::Listed,
            is_persistent,
            is_down: false,
        });
        let becomes_persistent =
            is_persistent && !std::mem::replace(&mut known.is_persistent, true);
        if known.set_address(AddressSource::Listed, address) || is_new || becomes_persistent {
            self.outputs.push(known.create_registration(peer));
        }
    }

    /// Does nothing unless `peer` is registered.
    pub fn set_address(&mut self, peer: NodeKey, source: AddressSource, address: &str) {
        if let Some(known) = self.environment.peers.get_mut(&peer)
            && known.set_address(source, address)
        {
            self.outputs.push(known.create_registration(peer));
        }
    }

    /// Call it before `set_link_state` when a link or a dial fails. From the second consecutive
    /// failure on, the dials rotate through the peer's addresses.
    pub fn rotate_address(&mut self, peer: NodeKey) {
        if let Some(known) = self.environment.peers.get_mut(&peer).filter(|it| it.is_down)
            && known.select_next_address()
        {
            self.outputs.push(known.create_registration(peer));
        }
    }

    /// Stops keeping the link to `peer` open. It stays registered.
    pub fn release_peer(&mut self, peer: NodeKey) {
        if let Some(known) = self.environment.peers.get_mut(&peer).filter(|it| it.is_persistent) {
            known.is_persistent = false;
            self.outputs.push(known.create_registration(peer));
        }
    }

    /// Skips this node itself.
    pub fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = NodeKey>,
        message: &PeerMessage,
    ) {
        let node_key = self.environment.node_key;
        let recipients: Vec<_> = recipients.into_iter().filter(|peer| *peer != node_key).collect();
        if !recipients.is_empty() {
            self.outputs
                .push(Output::SendFrame { recipients, frame: encode_value(message).into() });
        }
    }

    /// Returns this node's BLS key for `committee`, if it is a member and holds that key.
    pub fn load_epoch_key(&self, committee: &Committee) -> Option<EpochKey> {
        let member_index = committee.find_member(&self.environment.node_key)?;
        let member = &committee.get_members()[usize::from(member_index.0)];
        let key = self.environment.keys.load_epoch_key(committee.get_epoch())?;
        (key.signer.get_public_key() == member.bls_key).then_some(key)
    }

    pub fn send_response(&mut self, caller: Caller, response: Response) {
        self.outputs.push(Output::Respond { caller, response });
    }

    pub fn send_responses(&mut self, responses: Vec<(Caller, Response)>) {
        responses.into_iter().for_each(|(caller, response)| self.send_response(caller, response));
    }

    pub fn append_record(&mut self, record: &Record) {
        self.environment.appended_record_count += 1;
        self.outputs.push(Output::AppendVoteRecord(encode_large_value(record)));
    }

    pub fn run_job<T: Into<Completion>>(
        &mut self,
        priority: JobPriority,
        job: impl FnOnce(&dyn Store) -> T + Send + 'static,
    ) {
        let job = Box::new(move |store: &dyn Store| JobResult(Box::new(job(store).into())));
        self.outputs.push(Output::RunJob { priority, job });
    }

    pub fn increment_counter(&mut self, name: &'static str, increment: u64) {
        if increment > 0 {
            self.outputs.push(Output::RecordMetric(Metric::Counter { name, increment }));
        }
    }

    pub fn set_gauge(&mut self, name: &'static str, value: u64) {
        self.outputs.push(Output::RecordMetric(Metric::Gauge { name, value }));
    }

    pub fn record_duration(&mut self, name: &'static str, duration_us: u64) {
        self.outputs.push(Output::RecordMetric(Metric::Duration { name, duration_us }));
    }
}
