//! A seeded cluster on simulated time. Each node has its own core, on which only pairings cost
//! time. Node `i` runs member `i`; twins follow.

mod checker;
mod crypto;
mod node;
#[path = "../../../../simulator/src/regions.rs"]
mod regions;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bexley_consensus::{Consensus, Input, Message, Topology, count_failed_views};
use bexley_crypto::{FakeCrypto, SharedCrypto};
use bexley_types::{EpochRegions, MemberIndex, SECOND_US, Tier, View};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

pub use self::{
    checker::Checker,
    crypto::TestCommittee,
    node::{Disk, Node},
};

/// Sees the sender, the recipient and each message, which it may change. `false` drops it.
pub type Filter = Box<dyn FnMut(MemberIndex, MemberIndex, &mut Message) -> bool>;

enum Event {
    Input(Box<Input>),
    Wake,
}

pub struct Cluster {
    pub keys: TestCommittee,
    pub topology: Arc<Topology>,
    pub nodes: Vec<Node>,
    pub checker: Checker,
    pub random: ChaCha8Rng,
    pub now_us: u64,
    /// One way. Messages overtake each other.
    pub latency_us: Range<u64>,
    /// The time that a link between members that are not neighbors takes to open.
    pub dial_delay_us: u64,
    /// Returns the one-way delay between two members' regions, which adds to the latency.
    get_region_delay_us: Box<dyn Fn(usize, usize) -> u64>,
    pub loss_probability: f64,
    pub sync_delay_us: u64,
    /// For the nodes that start from now on.
    pub restart_survivor_count: Option<usize>,
    /// Tells each node that a record is durable as soon as it is appended.
    pub reports_sync_early: bool,
    pub build_delay_us: u64,
    /// Replaces the tier's default, for the nodes that start from now on.
    pub min_block_interval_us: Option<u64>,
    /// The duration of a certificate check for which a vote waits.
    pub urgent_check_us: u64,
    /// The duration of a certificate check that is not urgent.
    pub deferred_check_us: u64,
    /// No leader builds a block in a later view.
    pub last_proposal_view: View,
    pub verification_delay_us: Range<u64>,
    /// The nodes whose verifications never end.
    pub stalled_verifiers: Vec<usize>,
    /// Makes each leader wait as long as it may, and propose an empty block.
    pub is_idle: bool,
    /// The member whose blocks fail verification.
    pub invalid_proposer: Option<MemberIndex>,
    /// The nodes at which the blocks of `invalid_proposer` fail, unless it is empty.
    pub refusing_nodes: Vec<usize>,
    /// Fails the verification of each block that keeps the lead in a region, as an omission does.
    pub refuses_near_blocks: bool,
    /// Replaces the last field of `consensus_data` in every block.
    pub forced_absent_mask: Option<u32>,
    pub filter: Filter,
    pub message_count: u64,
    /// The pairs of members that exchanged a message without a persistent link, and when their link
    /// opened.
    pub dialed_links: BTreeMap<(MemberIndex, MemberIndex), u64>,
    neighbors: Vec<Vec<MemberIndex>>,
    seed: u64,
    /// By time and sequence number: the node's index, its start count, and the event.
    events: BTreeMap<(u64, u64), (usize, u32, Event)>,
    event_count: u64,
}

impl Cluster {
    /// Starts no node.
    pub fn new(crypto: SharedCrypto, tier: Tier, member_count: usize, seed: u64) -> Self {
        let keys = TestCommittee::new(crypto, tier, member_count, seed);
        let topology = Topology::new(keys.committee.clone());
        let members = (0..member_count as u16).map(MemberIndex);
        Self {
            nodes: members.clone().map(Node::new).collect(),
            neighbors: members.map(|member| topology.grid.list_neighbors(member)).collect(),
            keys,
            topology,
            checker: Checker::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            now_us: 0,
            latency_us: 800..1_200,
            dial_delay_us: 0,
            get_region_delay_us: Box::new(|_, _| 0),
            loss_probability: 0.0,
            sync_delay_us: 500,
            restart_survivor_count: None,
            reports_sync_early: false,
            build_delay_us: 200,
            min_block_interval_us: None,
            urgent_check_us: 1_600,
            deferred_check_us: 1_600,
            last_proposal_view: View(u64::MAX),
            verification_delay_us: 100..101,
            stalled_verifiers: Vec::new(),
            is_idle: false,
            invalid_proposer: None,
            refusing_nodes: Vec::new(),
            refuses_near_blocks: false,
            forced_absent_mask: None,
            filter: Box::new(|_, _, _| true),
            message_count: 0,
            dialed_links: BTreeMap::new(),
            seed,
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Uses fake signatures, and starts no node.
    pub fn create_stopped(tier: Tier, member_count: usize, seed: u64) -> Self {
        Self::new(FakeCrypto::new_shared(), tier, member_count, seed)
    }

    /// Returns a cluster in which every node votes and has finalized 10 blocks.
    pub fn create_running(tier: Tier, member_count: usize, seed: u64) -> Self {
        let mut cluster = Self::create_stopped(tier, member_count, seed);
        cluster.start_stopped_nodes();
        cluster.wait_for_blocks(10);
        cluster.wait_for_voters();
        cluster
    }

    /// Member `i` is in region `i % 3`. `delays_us` apply within a region, between adjacent ones, and
    /// between the outer two.
    pub fn set_three_regions(&mut self, delays_us: [u64; 3]) {
        self.get_region_delay_us =
            Box::new(move |sender, recipient| delays_us[(sender % 3).abs_diff(recipient % 3)]);
    }

    /// Uses the simulator's delay matrix and shares, and declares each member's region. No node has
    /// started yet.
    pub fn set_five_regions(&mut self) {
        let regions = regions::assign_regions(self.neighbors.len(), self.seed);
        let names = regions.iter().map(|region| region.get_name());
        self.declare_regions(&EpochRegions {
            validators: self.keys.committee.iter_node_keys().zip(names).collect(),
            matcher_region: Some(regions::Region::default().get_name()),
        });
        self.get_region_delay_us =
            Box::new(move |sender, recipient| regions[sender].get_delay_us(regions[recipient]));
    }

    /// Replaces the topology, and leaves the delays as they are. No node has started yet.
    pub fn declare_regions(&mut self, declared: &EpochRegions) {
        self.topology = Topology::with_regions(self.keys.committee.clone(), declared);
        self.checker.lookahead = self.topology.lookahead;
        for (neighbors, index) in self.neighbors.iter_mut().zip(0..) {
            *neighbors = self.topology.grid.list_neighbors(MemberIndex(index));
        }
    }

    pub fn start_stopped_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].consensus.is_none() {
                self.start_node(index);
            }
        }
    }

    /// Adds a stopped node with the key and the disk of node `index`. Returns its index.
    pub fn add_twin(&mut self, index: usize) -> usize {
        self.nodes[index].is_byzantine = true;
        let mut twin = Node::new(self.nodes[index].member);
        (twin.disk, twin.is_byzantine) = (self.nodes[index].disk.clone(), true);
        self.nodes.push(twin);
        self.nodes.len() - 1
    }

    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        self.nodes[index].is_paused = is_paused;
        self.wake_node(index, self.now_us);
    }

    pub fn select_members(&mut self, count: usize) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.neighbors.len()).collect();
        indexes.shuffle(&mut self.random);
        indexes.truncate(count);
        indexes
    }

    fn iter_active_nodes(&self) -> impl Iterator<Item = (&Node, &Consensus)> {
        let active = self.nodes.iter().filter(|node| !node.is_paused && !node.is_byzantine);
        active.filter_map(|node| Some((node, node.consensus.as_ref()?)))
    }

    /// Returns the leader according to the node in the highest view.
    pub fn find_leader(&self) -> usize {
        let instances = self.iter_active_nodes().map(|(_, consensus)| consensus);
        instances.max_by_key(|consensus| consensus.get_view()).unwrap().get_leader().0.into()
    }

    pub fn get_height(&self) -> usize {
        self.checker.chain.len()
    }

    /// Returns the number of nullifications between the finalized blocks, after `height`.
    pub fn count_lost_views(&self, height: usize) -> u64 {
        let headers = self.checker.chain[height..].iter().map(|(header, _)| header);
        headers.map(count_failed_views).sum()
    }

    /// Returns the longest time between two finalizations, from that of `height` on.
    pub fn find_longest_gap_us(&self, height: usize) -> u64 {
        self.checker.chain[height - 1..].windows(2).map(|pair| pair[1].1 - pair[0].1).max().unwrap()
    }

    /// Returns the median time from building a block to its first finalization, after `height`.
    pub fn find_median_latency_us(&self, height: usize) -> u64 {
        let blocks = self.checker.chain[height..].iter();
        let mut latencies: Vec<_> =
            blocks.map(|(header, time_us)| time_us - header.timestamp.0).collect();
        latencies.sort_unstable();
        latencies[latencies.len() / 2]
    }

    pub fn run_for_us(&mut self, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_us) {
            let ((time_us, _), (index, start_count, event)) = entry.remove_entry();
            self.now_us = time_us;
            if self.nodes[index].start_count == start_count && self.nodes[index].consensus.is_some()
            {
                self.dispatch_event(index, event);
            }
        }
        self.now_us = end_us;
    }

    fn dispatch_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Wake if self.nodes[index].wake_at_us == self.now_us => self.step_node(index),
            Event::Wake => {}
            Event::Input(input) => {
                if let Input::RecordsSynced { record_count } = *input {
                    self.complete_sync(index, record_count);
                }
                self.deliver_input(index, *input);
            }
        }
    }

    pub fn deliver_input(&mut self, index: usize, input: Input) {
        self.nodes[index].inbox.push_back(input);
        self.wake_node(index, self.now_us);
    }

    /// Panics after 300 simulated seconds.
    #[track_caller]
    pub fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline_us = self.now_us + 300 * SECOND_US;
        while !is_done(self) {
            let states = || -> Vec<_> {
                let nodes = self.iter_active_nodes().take(32);
                nodes
                    .map(|(node, consensus)| {
                        (consensus.get_view().0, node.is_voting(), node.disk.committed_height)
                    })
                    .collect()
            };
            assert!(
                self.now_us < deadline_us,
                "seed {}: no progress; (view, is_voting, height): {:?}",
                self.seed,
                states()
            );
            self.run_for_us(1_000);
        }
    }

    /// Waits until every running, honest node has finalized `count` new blocks.
    #[track_caller]
    pub fn wait_for_blocks(&mut self, count: usize) {
        let height = self.get_height() + count;
        self.wait_until(|cluster| {
            cluster.iter_active_nodes().all(|(node, _)| node.disk.committed_height >= height)
        });
    }

    #[track_caller]
    pub fn wait_for_voters(&mut self) {
        self.wait_until(|cluster| cluster.iter_active_nodes().all(|(node, _)| node.is_voting()));
    }

    fn schedule_event(&mut self, time_us: u64, index: usize, event: Event) {
        self.event_count += 1;
        let key = (time_us.max(self.now_us), self.event_count);
        self.events.insert(key, (index, self.nodes[index].start_count, event));
    }

    fn wake_node(&mut self, index: usize, time_us: u64) {
        let node = &mut self.nodes[index];
        let time_us = time_us.max(node.busy_until_us).max(self.now_us);
        if time_us < node.wake_at_us {
            node.wake_at_us = time_us;
            self.schedule_event(time_us, index, Event::Wake);
        }
    }

    fn report_link(&mut self, index: usize, is_connected: bool) {
        let member = self.nodes[index].member;
        let dialed = self.dialed_links.keys().filter_map(|(low, high)| {
            (*low == member).then_some(*high).or((*high == member).then_some(*low))
        });
        for peer in dialed.chain(self.neighbors[usize::from(member.0)].clone()).collect::<Vec<_>>()
        {
            let input = Box::new(Input::LinkChanged { member, is_connected });
            self.schedule_event(
                self.now_us + self.latency_us.start,
                peer.0.into(),
                Event::Input(input),
            );
        }
    }

    fn send_message(&mut self, index: usize, recipient: MemberIndex, mut message: Message) {
        let sender = self.nodes[index].member;
        assert_ne!(sender, recipient, "a node sent {message:?} to itself");
        self.message_count += 1;
        let mut sent_at_us = self.nodes[index].busy_until_us;
        if self.neighbors[usize::from(sender.0)].binary_search(&recipient).is_err() {
            let link = self.dialed_links.entry((sender.min(recipient), sender.max(recipient)));
            sent_at_us = sent_at_us.max(*link.or_insert(sent_at_us + self.dial_delay_us));
        }
        if !(self.filter)(sender, recipient, &mut message)
            || self.random.random_bool(self.loss_probability)
        {
            return;
        }
        let time_us = sent_at_us
            + (self.get_region_delay_us)(sender.0.into(), recipient.0.into())
            + self.random.random_range(self.latency_us.clone());
        let twins = self.neighbors.len()..self.nodes.len();
        for target in twins.chain([recipient.0.into()]) {
            let node = &self.nodes[target];
            if node.member == recipient && node.partition == self.nodes[index].partition {
                let input = Input::MessageReceived { sender, message: message.clone() };
                self.schedule_event(time_us, target, Event::Input(Box::new(input)));
            }
        }
    }
}
