//! Creates the nodes, and configures their replicas.

use std::sync::Arc;

use bexley_ledger::fixtures::{TestCommittee, derive_fixture_seed};
use bexley_replica::{PeerAddress, ReplicaConfig, Role};
use bexley_types::{Epoch, Tier, compute_fault_limit};

use super::{Disk, KeyDirectory, Node, NodeId};
use crate::{
    byzantine::Behavior,
    regions::Region,
    simulation::{Event, Simulation},
};

impl Simulation {
    /// Creates the validators, the matchers of epoch 0 and a follower that archives the order log.
    pub fn create_cluster(&mut self) {
        let validators = self.add_committee(Role::Validator, &self.genesis.validators.clone());
        let matchers = self.add_committee(Role::Matcher, &self.genesis.matchers.clone());
        let follower = self.add_node(Role::Matcher, self.scenario.matcher_count);
        let settlement_archives = validators[..2 + self.random.draw_index(2)].to_vec();
        let mut order_log_archives = vec![follower];
        order_log_archives.extend(self.random.draw_bool(50).then_some(matchers[0]));
        self.archives.insert(Tier::Settlement, settlement_archives);
        self.archives.insert(Tier::OrderLog, order_log_archives);
        self.corrupt_members(&validators[1..], compute_fault_limit(validators.len()));
        self.corrupt_members(&matchers, compute_fault_limit(matchers.len()));
        self.operator.validator_sets.push((Epoch(0), validators));
        self.operator.record_proposed_set(self.genesis.matchers.clone(), matchers);
        (0..self.nodes.len()).for_each(|node| self.deploy_node(node));
    }

    fn add_committee(&mut self, role: Role, committee: &TestCommittee) -> Vec<NodeId> {
        let add_member = |(signer, key_index): (&Arc<_>, u64)| {
            let node = self.add_node(role, key_index);
            self.nodes[node].keys.generate_key(committee.set.epoch, Arc::clone(signer));
            node
        };
        committee.bls_signers.iter().zip(0..).map(add_member).collect()
    }

    pub fn add_node(&mut self, role: Role, key_index: u64) -> NodeId {
        let tier = if role == Role::Validator { Tier::Settlement } else { Tier::OrderLog };
        let seed = derive_fixture_seed(&format!("{tier:?}"), key_index);
        let signer = self.genesis.crypto.create_ed25519_signer(&seed);
        let (key, disk) = (signer.get_public_key(), Disk::new_shared(&self.genesis.chunks));
        // Two honest clocks differ by at most half of the tolerance.
        let max_skew_us =
            if self.latency.is_some() { 1 } else { self.scenario.replica.clock_tolerance_us / 4 };
        let skew_range_us = self.random.choose_item(&[1, max_skew_us]);
        let clock_skew_us =
            self.random.draw_integer(0..2 * skew_range_us) as i64 - skew_range_us as i64;
        self.checkers.chains.record_honest_clock(clock_skew_us);
        self.nodes_by_key.entry(key).or_default().push(self.nodes.len());
        let regions = &self.scenario.validator_regions;
        let region = match role {
            Role::Validator => regions[key_index as usize % regions.len()],
            Role::Matcher => Region::default(),
        };
        self.nodes.push(Node {
            role,
            region,
            key_index,
            key,
            signer,
            keys: Arc::new(KeyDirectory {
                signers: Default::default(),
                erased_epochs: Default::default(),
                disk: disk.clone(),
            }),
            disk,
            backup: None,
            unrecovered_epochs: Default::default(),
            is_byzantine: false,
            twin_index: None,
            is_deployed: false,
            process: None,
            start_count: 0,
            down_until_us: 0,
            paused_until_us: 0,
            clock_skew_us,
            clock_step: (0, 0),
            vote_log_sync_us: Default::default(),
            partition_side: 0,
            chunk_delay_us: None,
            downlink: Default::default(),
            outdated_archives: Default::default(),
            links: Vec::new(),
        });
        let node = self.nodes.len() - 1;
        if role == Role::Matcher && self.scenario.has_prepared_keys {
            for epoch in (1..=2 * self.scenario.rotation_count).map(Epoch) {
                let committee = self.genesis.create_matchers(epoch, key_index..key_index + 1);
                self.nodes[node].keys.generate_key(epoch, committee.bls_signers[0].clone());
            }
        }
        node
    }

    /// Makes up to `max_count` of `candidates` Byzantine, if the scenario has Byzantine members.
    pub fn corrupt_members(&mut self, candidates: &[NodeId], max_count: usize) {
        if self.scenario.behaviors.is_empty() {
            return;
        }
        let fewer_count = self.random.draw_index(max_count + 1);
        let count = self.random.choose_item(&[max_count, fewer_count]);
        for node in self.random.choose_several(candidates.to_vec(), count) {
            self.nodes[node].is_byzantine = true;
            self.print_trace(format_args!("node {node} is Byzantine"));
            self.coverage.record_path("byzantine.member");
            if self.scenario.behaviors.contains(&Behavior::Twins) {
                self.add_twin(node);
            }
        }
    }

    fn add_twin(&mut self, original: NodeId) {
        let twin = self.add_node(self.nodes[original].role, self.nodes[original].key_index);
        for (epoch, signer) in self.nodes[original].keys.lock_signers().iter() {
            self.nodes[twin].keys.generate_key(*epoch, signer.clone());
        }
        self.nodes[twin].is_byzantine = true;
        (self.nodes[original].twin_index, self.nodes[twin].twin_index) = (Some(0), Some(1));
        self.coverage.record_path("byzantine.twin");
    }

    pub fn deploy_node(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.nodes[node].is_deployed, true) {
            let delay_us = self.random.draw_duration(0..100);
            self.events.schedule_after(delay_us, Event::StartNode(node));
        }
    }

    pub fn is_archive(&self, node: NodeId) -> bool {
        self.archives.values().any(|archives| archives.contains(&node))
    }

    pub fn list_nodes(&self, is_selected: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        (0..self.nodes.len()).filter(|node| is_selected(&self.nodes[*node])).collect()
    }

    pub(super) fn create_replica_config(&self, node: NodeId) -> ReplicaConfig {
        let mut config =
            ReplicaConfig { role: self.nodes[node].role, ..self.scenario.replica.clone() };
        let create_address = |peer: &NodeId| PeerAddress {
            node_key: self.nodes[*peer].key,
            address: format!("node-{peer}:1"),
        };
        if node == self.archives[&Tier::OrderLog][0] {
            config.followers.extend(self.operator.archive_followers.iter().map(create_address));
        }
        let chains = [&mut config.settlement, &mut config.order_log];
        for (chain, (tier, archives)) in chains.into_iter().zip(&self.archives) {
            chain.is_archive = archives.contains(&node);
            let configured = self.nodes[node].outdated_archives.get(tier).unwrap_or(archives);
            chain.archives = configured.iter().map(create_address).collect();
            chain.required_archive_count = configured.len();
            chain.snapshot_phase = self.nodes[node].key_index % chain.snapshot_stride;
        }
        // As in a generated cluster, an order log archive stores every snapshot of the log.
        if config.order_log.is_archive {
            (config.order_log.snapshot_stride, config.order_log.snapshot_phase) = (1, 0);
        }
        config
    }
}
