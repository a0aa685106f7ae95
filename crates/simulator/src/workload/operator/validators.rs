//! The operator's changes of the validator set: members join, leave and get new keys.

use bexley_ledger::fixtures::TestCommittee;
use bexley_replica::Role;
use bexley_types::{
    Epoch, GovernanceOperation, MIN_COMMITTEE_SIZE, Tier, ValidatorChange,
    compute_readiness_threshold,
};

use crate::{cluster::NodeId, simulation::Simulation};

impl Simulation {
    /// Returns the first node of each member of the newest validator set, in member order.
    pub fn list_active_validators(&self) -> Vec<NodeId> {
        let validators = self.checkers.get_validators();
        validators.iter_node_keys().map(|node_key| self.nodes_by_key[&node_key][0]).collect()
    }

    /// The new members start only if `is_deployed`.
    pub(super) fn propose_validators(&mut self, is_deployed: bool) {
        let (epoch, active) =
            (self.checkers.get_validators().get_epoch().next(), self.list_active_validators());
        let other_size = (active.len() + self.random.draw_index(7)).saturating_sub(3);
        let size = self.random.choose_item(&[active.len(), other_size.max(MIN_COMMITTEE_SIZE)]);
        let kept_count = self.random.choose_item(&[0, 1, size / 2, size - 1, size]);
        let mut members =
            self.random.choose_several(active.clone(), if is_deployed { kept_count } else { 1 });
        // More faulty members than this could withhold the reports that the set needs.
        let mut spare_fault_count = size - compute_readiness_threshold(size);
        members.retain(|member| {
            let remainder = spare_fault_count.checked_sub(self.is_faulty(*member, epoch).into());
            remainder.map(|remainder| spare_fault_count = remainder).is_some()
        });
        self.coverage.record_path(match members.len() {
            _ if size != active.len() => "validators.other_size",
            0 => "validators.disjoint_set",
            _ => "validators.overlapping_set",
        });
        let removed = active.iter().filter(|member| !members.contains(member));
        let removed = removed.map(|member| self.nodes[*member].key).collect();
        let rekeyed_count =
            self.random.draw_index(members.len() + 1) + usize::from(members.len() == size);
        let rekeyed = self.random.choose_several(members.clone(), rekeyed_count);
        let add_validator = |_| self.add_node(Role::Validator, self.nodes.len() as u64);
        let new_members: Vec<_> = (members.len()..size).map(add_validator).collect();
        self.corrupt_members(&new_members, spare_fault_count);
        let added = rekeyed.iter().chain(&new_members).map(|node| self.create_record(*node, epoch));
        let change = ValidatorChange { epoch, removed, added: added.collect() };
        members.extend(&new_members);
        self.print_trace(format_args!(
            "the operator proposes validators {members:?} for epoch {epoch}"
        ));
        match is_deployed {
            true => self.deploy_members(&members),
            false => self.coverage.record_path("validators.set_never_started"),
        }
        let regions = self.list_declared_regions(&members);
        self.operator.validator_sets.push((epoch, members));
        self.set_proposal(GovernanceOperation::for_validator_change(change, regions));
    }

    pub fn create_record(&self, node: NodeId, epoch: Epoch) -> bexley_types::Member {
        let (genesis, index) = (&self.genesis, self.nodes[node].key_index);
        let mut single = TestCommittee::new(
            &genesis.crypto,
            &genesis.chain_id,
            Tier::Settlement,
            epoch,
            index..index + 1,
        );
        for holder in &self.nodes_by_key[&self.nodes[node].key] {
            self.nodes[*holder].keys.generate_key(epoch, single.bls_signers[0].clone());
        }
        single.set.members.remove(0)
    }

    pub(super) fn retire_inactive_validators(&mut self) {
        let active = self.list_active_validators();
        for node in
            self.list_nodes(|node| node.role == Role::Validator && node.twin_index != Some(1))
        {
            if !active.contains(&node) && !self.is_archive(node) {
                self.retire_node(node);
            }
        }
    }
}
