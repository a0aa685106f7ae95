//! Every running node follows a change of the validators.

use bexley_replica::Role;
use bexley_types::{GovernanceOperation, RulesVersion, SECOND_US, ValidatorChange};

use super::run_script;
use crate::{cluster::NodeId, simulation::Simulation};

impl Simulation {
    /// Activates a set of four new validators.
    fn replace_validators(&mut self) -> Vec<NodeId> {
        let epoch = self.checkers.get_validators().get_epoch().next();
        let removed = self.checkers.get_validators().iter_node_keys().collect();
        let members: Vec<_> =
            (0..4).map(|_| self.add_node(Role::Validator, self.nodes.len() as u64)).collect();
        let added = members.iter().map(|node| self.create_record(*node, epoch)).collect();
        members.iter().for_each(|node| self.deploy_node(*node));
        self.operator.validator_sets.push((epoch, members.clone()));
        let change = ValidatorChange { epoch, removed, added };
        self.set_proposal(GovernanceOperation::ScheduleValidators(change));
        self.wait_until(Self::submit_proposal);
        self.wait_until(|it| it.checkers.get_validators().get_epoch() == epoch);
        members
    }
}

#[test]
fn a_validator_whose_peers_retired_during_its_pause_catches_up_from_the_archives() {
    run_script(false, |simulation| {
        simulation.advance_time(SECOND_US);
        if simulation.scenario.first_rules_version < RulesVersion::NEWEST {
            simulation.propose_rules();
            simulation.wait_until(Simulation::submit_proposal);
            simulation
                .wait_until(|it| it.checkers.ledger.get_rules_version() == RulesVersion::NEWEST);
        }
        let members = simulation.replace_validators();
        simulation.advance_time(5 * SECOND_US);
        simulation.pause_nodes(&members[..1], simulation.get_now_us() + 30 * SECOND_US);
        simulation.advance_time(10 * SECOND_US);
        simulation.replace_validators();
        simulation.advance_time(3 * SECOND_US);
        simulation.destroy_nodes(&members[1..]);
        simulation.advance_time(20 * SECOND_US);
    });
}
