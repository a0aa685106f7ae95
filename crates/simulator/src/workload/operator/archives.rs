//! The operator replaces all archives of one chain, as `docs/governance.md` says.

use bexley_types::{ArchiveNode, GovernanceOperation, Tier};

use crate::{cluster::NodeId, simulation::Simulation};

impl Simulation {
    /// Starts a new archive for each current one, and lists both.
    pub fn add_archives(&mut self, tier: Tier) {
        let old_archives = self.archives[&tier].clone();
        let role = self.nodes[old_archives[0]].role;
        let new_archives: Vec<_> =
            old_archives.iter().map(|_| self.add_node(role, self.nodes.len() as u64)).collect();
        for node in &mut self.nodes {
            node.outdated_archives.insert(tier, old_archives.clone());
        }
        self.deploy_members(&new_archives);
        self.archives.insert(tier, [&old_archives[..], &new_archives].concat());
        self.operator.replaced_archives.insert(tier, old_archives);
        self.propose_archives(tier, self.archives[&tier].clone());
    }

    fn list_new_archives(&self, tier: Tier) -> Vec<NodeId> {
        let mut archives = self.archives[&tier].clone();
        archives.retain(|node| !self.operator.replaced_archives[&tier].contains(node));
        archives
    }

    /// Returns whether each new archive holds the blocks of every honest old one.
    pub fn are_archives_refilled(&self, tier: Tier) -> bool {
        let (old_archives, new_archives) =
            (&self.operator.replaced_archives[&tier], self.list_new_archives(tier));
        let mut honest = old_archives.iter().filter(|old| !self.nodes[**old].is_byzantine);
        honest.all(|old| new_archives.iter().all(|new| self.holds_blocks_of(*new, *old, tier)))
    }

    pub fn unlist_old_archives(&mut self, tier: Tier) {
        self.propose_archives(tier, self.list_new_archives(tier));
    }

    /// Destroys the old archives, or makes them plain members.
    pub fn retire_old_archives(&mut self, tier: Tier) {
        self.coverage.record_path("archives.replaced");
        self.archives.insert(tier, self.list_new_archives(tier));
        let members = [self.list_active_validators(), self.list_active_members()].concat();
        for node in self.operator.replaced_archives[&tier].clone() {
            if members.contains(&node) {
                self.retire_node(node);
                self.deploy_members(&[node]);
            } else {
                self.destroy_node(node);
            }
        }
    }

    /// No peer contacts a standby, so its configuration must list a node that still runs.
    pub fn update_standby_configs(&mut self) {
        let members = [self.list_active_validators(), self.list_active_members()].concat();
        for node in self.list_nodes(|node| node.is_deployed && !node.is_byzantine) {
            if !members.contains(&node) && !self.is_archive(node) {
                self.update_config(node);
            }
        }
    }

    /// Restarts `node` with the current archives in its configuration, unless it has them.
    pub fn update_config(&mut self, node: NodeId) {
        if !std::mem::take(&mut self.nodes[node].outdated_archives).is_empty() {
            self.retire_node(node);
            self.deploy_members(&[node]);
        }
    }

    fn propose_archives(&mut self, tier: Tier, nodes: Vec<NodeId>) {
        let archives = nodes.into_iter().map(|node| ArchiveNode {
            node_key: self.nodes[node].key,
            peer_address: format!("node-{node}:1"),
            client_address: format!("node-{node}:2"),
        });
        self.set_proposal(GovernanceOperation::SetArchives { tier, archives: archives.collect() });
    }
}
