//! The operator: rotates the matcher set, closes epochs by force, activates rules, and starts and
//! stops nodes.

mod archives;
mod proposals;
mod validators;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_ledger::fixtures::TestCommittee;
use bexley_replica::Role;
use bexley_types::{
    BlockHeight, Epoch, EpochStatus, GovernanceOperation, GovernanceProposal, Payload,
    RulesVersion, SECOND_US, Tier, compute_fault_limit,
};

use crate::{cluster::NodeId, random::Random, scenario::Scenario, simulation::Simulation};

/// After this long, the operator closes an epoch whose backlog is lost.
const BACKLOG_TIMEOUT_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, Debug)]
enum Step {
    WaitUntil {
        time_us: u64,
    },
    /// The members that are new start only if `is_deployed`.
    ScheduleSet {
        is_deployed: bool,
    },
    /// Continues after a random delay, and stops the scheduled set's new members.
    AbandonSchedule,
    /// Stops more than `f` active members permanently.
    DestroyQuorum,
    InterruptMatcherPower,
    CloseEpoch,
    WaitForProposal,
    WaitForActivation,
    /// Stops the nodes that are in no current set, or leaves them running as standbys.
    RetireNodes,
    /// Schedules the newest rules a few blocks ahead, so that they can start during later steps.
    ScheduleRules,
    WaitForRules,
    SetGuardian,
    /// Gives market 1 short auctions, and a breaker that the traders' prices trip.
    EnableAuctions,
    ScheduleValidators {
        is_deployed: bool,
    },
    WaitForValidators,
    RetireValidators,
    AddArchives(Tier),
    UnlistOldArchives(Tier),
    RetireOldArchives(Tier),
}

pub(crate) struct Operator {
    /// The time at which the last step completed.
    pub progress_at_us: u64,
    /// The `followers` in the configuration of the first order log archive.
    pub archive_followers: BTreeSet<NodeId>,
    /// The archives of genesis, once their replacement has begun.
    pub replaced_archives: BTreeMap<Tier, Vec<NodeId>>,
    steps: VecDeque<Step>,
    /// Their times are relative to the start of that round.
    second_round_steps: VecDeque<Step>,
    proposal: Option<GovernanceProposal>,
    /// Every set that was proposed, with its members' nodes.
    proposed_sets: Vec<(TestCommittee, Vec<NodeId>)>,
    destroyed_nodes: BTreeSet<NodeId>,
    /// The nodes of every validator set that was proposed, and of that of genesis.
    pub validator_sets: Vec<(Epoch, Vec<NodeId>)>,
}

impl Operator {
    pub fn new(scenario: &Scenario, random: &mut Random) -> Self {
        use Step::*;
        let mut steps = VecDeque::new();
        if scenario.has_families && scenario.first_rules_version.get_config().has_guardian {
            steps.extend([SetGuardian, WaitForProposal]);
        }
        let upgrade = scenario.upgrade_at_us.map(|time_us| {
            (random.draw_integer(0..scenario.rotation_count + 1), WaitUntil { time_us })
        });
        if scenario.rotation_count > 0 && upgrade.is_none() && random.draw_bool(50) {
            steps.extend([EnableAuctions, WaitForProposal]);
        }
        for index in 0..=scenario.rotation_count {
            if let Some((_, wait)) = upgrade.filter(|(upgrade_index, _)| *upgrade_index == index) {
                steps.extend([wait, ScheduleRules, WaitForProposal]);
            }
            if index == scenario.rotation_count {
                break;
            }
            // A time that has passed makes two rotations back to back.
            steps.push_back(WaitUntil {
                time_us: random.draw_integer(0..scenario.healing_at_us * 3 / 4),
            });
            let preparations: [(u32, &[Step]); 6] = [
                (10, &[]),
                (2, &[InterruptMatcherPower, CloseEpoch, WaitForProposal]),
                (2, &[ScheduleSet { is_deployed: false }, WaitForProposal, AbandonSchedule]),
                (2, &[ScheduleSet { is_deployed: true }, WaitForProposal, AbandonSchedule]),
                (2, &[DestroyQuorum, CloseEpoch, WaitForProposal]),
                (2, &[CloseEpoch, WaitForProposal]),
            ];
            steps.extend(random.choose_weighted(&preparations));
            steps.extend([
                ScheduleSet { is_deployed: true },
                WaitForProposal,
                WaitForActivation,
                RetireNodes,
            ]);
        }
        steps.extend(upgrade.map(|_| WaitForRules));
        Self::insert_validator_steps(&mut steps, scenario, random);
        Self::insert_archive_steps(&mut steps, scenario, random);
        let mut first_round_end = steps.len();
        if scenario.second_round.is_some() {
            let is_boundary =
                |index: &usize| matches!(steps.get(*index), None | Some(WaitUntil { .. }));
            let boundaries: Vec<_> = (0..=steps.len()).filter(is_boundary).collect();
            first_round_end = random.choose_item(&boundaries);
        }
        let (proposed_sets, destroyed_nodes, archive_followers) = Default::default();
        Self {
            progress_at_us: 0,
            archive_followers,
            replaced_archives: BTreeMap::new(),
            second_round_steps: steps.split_off(first_round_end),
            steps,
            proposal: None,
            proposed_sets,
            destroyed_nodes,
            validator_sets: Vec::new(),
        }
    }

    /// A change begins before or after the other steps, and its last one may overlap with them.
    fn insert_validator_steps(
        steps: &mut VecDeque<Step>,
        scenario: &Scenario,
        random: &mut Random,
    ) {
        use Step::*;
        let mut own_steps = VecDeque::new();
        for _ in 0..scenario.validator_rotation_count {
            own_steps.push_back(WaitUntil {
                time_us: random.draw_integer(0..scenario.healing_at_us * 3 / 4),
            });
            if random.draw_bool(15) {
                own_steps.extend([ScheduleValidators { is_deployed: false }, WaitForProposal]);
            }
            own_steps.extend([
                ScheduleValidators { is_deployed: true },
                WaitForProposal,
                WaitForValidators,
                RetireValidators,
            ]);
        }
        if !own_steps.is_empty() && scenario.upgrade_at_us.is_none() && random.draw_bool(70) {
            let overlapping_steps = own_steps.split_off(own_steps.len() - 2);
            own_steps.append(steps);
            (*steps, own_steps) = (own_steps, overlapping_steps);
        }
        steps.extend(own_steps);
    }

    /// A replacement precedes or follows all other steps.
    fn insert_archive_steps(steps: &mut VecDeque<Step>, scenario: &Scenario, random: &mut Random) {
        use Step::*;
        for &tier in &scenario.archive_changes {
            let own_steps = [
                AddArchives(tier),
                WaitForProposal,
                UnlistOldArchives(tier),
                WaitForProposal,
                RetireOldArchives(tier),
            ];
            steps.extend(own_steps);
            if scenario.upgrade_at_us.is_none() && random.draw_bool(70) {
                steps.rotate_right(own_steps.len());
            }
        }
    }

    pub fn start_second_round(&mut self, start_us: u64) {
        self.steps.extend(self.second_round_steps.drain(..).map(|step| match step {
            Step::WaitUntil { time_us } => Step::WaitUntil { time_us: start_us + time_us },
            _ => step,
        }));
    }

    pub fn record_proposed_set(&mut self, committee: TestCommittee, members: Vec<NodeId>) {
        self.proposed_sets.push((committee, members));
    }

    pub fn iter_proposed_sets(&self) -> impl Iterator<Item = (Epoch, &[NodeId])> {
        self.proposed_sets.iter().map(|(committee, members)| (committee.set.epoch, &members[..]))
    }

    /// Returns the secret keys and the nodes of a set that the ledger holds.
    pub fn get_proposed_set(
        &self,
        set: &bexley_types::MatcherSet,
    ) -> &(TestCommittee, Vec<NodeId>) {
        let proposed = self.proposed_sets.iter().find(|(committee, _)| committee.set == *set);
        proposed.expect("only the operator proposes sets")
    }

    pub fn is_destroyed(&self, node: NodeId) -> bool {
        self.destroyed_nodes.contains(&node)
    }

    pub fn describe_pending_step(&self) -> Option<String> {
        self.steps.front().map(|step| format!("the operator is at {step:?}"))
    }
}

impl Simulation {
    pub fn run_operator(&mut self) {
        // A set that was abandoned too late is active, and must run after all.
        if self.checkers.get_last_epoch().status == EpochStatus::Active {
            self.deploy_members(&self.list_active_members());
        }
        while let Some(step) = self.operator.steps.pop_front() {
            if !self.run_step(step) {
                return self.operator.steps.push_front(step);
            }
            self.operator.progress_at_us = self.get_now_us();
            self.print_trace(format_args!("the operator completes {step:?}"));
        }
    }

    /// After a forced closure, the operator restarts the stopped matchers that hold a block which
    /// the archive lacks, as `docs/governance.md` says. It adds a holder that was in no epoch's set
    /// to the archive's `followers`.
    pub fn restart_block_holders(&mut self) {
        let (tier, archive) = (Tier::OrderLog, self.archives[&Tier::OrderLog][0]);
        let missing_height = self.find_unarchived_height(archive, tier, BlockHeight(u64::MAX));
        let Some(height) = missing_height.filter(|it| self.is_in_closed_generation(*it)) else {
            return;
        };
        let holders = self.list_block_holders(tier, height);
        if holders.is_empty() {
            return self.deploy_members(&self.list_intact_signers(height).unwrap_or_default());
        }
        let is_known = |holder: &&NodeId| {
            let mut sets = self.checkers.ledger.get_epochs().iter().map(|view| &view.matcher_set);
            self.is_archive(**holder)
                || self.operator.archive_followers.contains(holder)
                || sets.any(|set| set.find_member(&self.nodes[**holder].key).is_some())
        };
        let known_holders: Vec<_> = holders.iter().filter(is_known).copied().collect();
        if known_holders.is_empty() {
            self.coverage.record_path("epoch.block_holder_listed");
            self.operator.archive_followers.extend(holders);
            self.retire_node(archive);
            self.deploy_node(archive);
        } else if !known_holders.iter().any(|holder| self.nodes[*holder].is_deployed) {
            self.coverage.record_path("epoch.block_holder_restarted");
            self.deploy_members(&known_holders);
        }
    }

    pub fn list_active_members(&self) -> Vec<NodeId> {
        self.operator.get_proposed_set(&self.checkers.get_last_epoch().matcher_set).1.clone()
    }

    /// Returns whether `node` is in the newest set or takes over from it. Only such a node promises
    /// to sync batch certificates.
    pub fn is_certificate_keeper(&self, node: NodeId) -> bool {
        let last_epoch = self.checkers.get_last_epoch();
        let successor = (self.checkers.ledger.get_scheduled_set())
            .filter(|_| last_epoch.status == EpochStatus::Active);
        let mut members =
            successor.into_iter().chain([&last_epoch.matcher_set]).flat_map(|set| &set.members);
        members.any(|member| member.node_key == self.nodes[node].key)
    }

    fn deploy_members(&mut self, members: &[NodeId]) {
        for member in members {
            if !self.operator.destroyed_nodes.contains(member) {
                let holders = self.nodes_by_key[&self.nodes[*member].key].clone();
                holders.into_iter().for_each(|node| self.deploy_node(node));
            }
        }
    }

    pub fn retire_node(&mut self, member: NodeId) {
        for node in self.nodes_by_key[&self.nodes[member].key].clone() {
            self.nodes[node].is_deployed = false;
            self.stop_node(node, false);
        }
    }

    /// Returns whether `step` is complete.
    fn run_step(&mut self, step: Step) -> bool {
        match step {
            Step::WaitUntil { time_us } => return self.get_now_us() >= time_us,
            Step::ScheduleSet { is_deployed } => self.propose_set(is_deployed),
            Step::AbandonSchedule if self.random.draw_bool(70) => return false,
            Step::AbandonSchedule => {
                self.coverage.record_path("epoch.schedule_replaced");
                self.retire_inactive_nodes();
            }
            Step::DestroyQuorum => self.destroy_quorum(),
            Step::InterruptMatcherPower => self.interrupt_matcher_power(),
            Step::CloseEpoch => self.propose_closure(),
            Step::WaitForProposal => return self.submit_proposal(),
            Step::WaitForActivation if self.is_backlog_lost() => self.close_lost_backlog(),
            Step::WaitForActivation => {
                return self.checkers.ledger.get_scheduled_set().is_none()
                    && self.checkers.get_last_epoch().status == EpochStatus::Active;
            }
            Step::ScheduleValidators { is_deployed } => self.propose_validators(is_deployed),
            Step::WaitForValidators => {
                return self.checkers.ledger.get_view().scheduled_validators.is_none();
            }
            Step::RetireValidators if self.random.draw_bool(30) => {}
            Step::RetireValidators => self.retire_inactive_validators(),
            Step::AddArchives(tier) => self.add_archives(tier),
            Step::UnlistOldArchives(tier) | Step::RetireOldArchives(tier)
                if !self.are_archives_refilled(tier) =>
            {
                if tier == Tier::OrderLog && self.has_destroyed_block_in_sealed_epoch() {
                    // The refill may never end, so the old archives stay.
                    self.operator
                        .steps
                        .retain(|it| !matches!(it, Step::RetireOldArchives(Tier::OrderLog)));
                    return true;
                }
                if self.is_healed() {
                    self.end_archive_outage();
                    self.restart_block_holders();
                }
                return false;
            }
            Step::UnlistOldArchives(tier) => self.unlist_old_archives(tier),
            Step::RetireOldArchives(tier) => self.retire_old_archives(tier),
            Step::EnableAuctions => self.propose_auctions(),
            Step::ScheduleRules => self.propose_rules(),
            Step::SetGuardian => {
                self.set_proposal(self.genesis.create_guardian_operation(4 * SECOND_US))
            }
            Step::WaitForRules
                if self.checkers.ledger.get_rules_version() < RulesVersion::NEWEST =>
            {
                return false;
            }
            Step::WaitForRules => self.coverage.record_path("rules.activated"),
            Step::RetireNodes if self.random.draw_bool(30) => {}
            Step::RetireNodes => self.retire_inactive_nodes(),
        }
        true
    }

    /// Returns whether a closure waits for a sealed batch of which no honest node has a certificate.
    pub fn is_backlog_lost(&self) -> bool {
        let (ledger, last_epoch) = (&self.checkers.ledger, self.checkers.get_last_epoch());
        let next_sequence = ledger.get_replay_position().next_batch_sequence;
        let holders = self.checkers.certificate_holders.get(&next_sequence).into_iter().flatten();
        let mut holders = holders.map(|node| &self.nodes[*node]);
        last_epoch.status == EpochStatus::Closed
            && self.find_backlog_epoch().is_some()
            && !self.operator.destroyed_nodes.is_empty()
            && self.get_now_us()
                > self.operator.progress_at_us.max(self.scenario.healing_at_us) + BACKLOG_TIMEOUT_US
            && !holders.any(|node| node.is_deployed && !node.is_byzantine)
    }

    /// Returns the sealed epoch of the ledger's next batch.
    fn find_backlog_epoch(&self) -> Option<Epoch> {
        let ledger = &self.checkers.ledger;
        let batches = self.checkers.order_log.iter_batches().filter(|batch| {
            ledger.check_batch_header(batch.get_header(), &batch.get_digest()).is_ok()
        });
        batches.map(|batch| batch.get_header().epoch).min()
    }

    pub fn close_lost_backlog(&mut self) {
        self.coverage.record_path("epoch.lost_backlog_closed");
        let epoch = self.find_backlog_epoch().expect("the backlog is lost");
        self.set_proposal(GovernanceOperation::CloseEpoch {
            epoch,
            expected_status: EpochStatus::Sealed,
            drain_period_us: 0,
        });
        for step in [
            Step::WaitForActivation,
            Step::WaitForProposal,
            Step::ScheduleSet { is_deployed: true },
            Step::WaitForProposal,
        ] {
            self.operator.steps.push_front(step);
        }
    }

    fn retire_inactive_nodes(&mut self) {
        let active_members = self.list_active_members();
        for node in self.list_nodes(|node| node.role == Role::Matcher && node.twin_index != Some(1))
        {
            if !active_members.contains(&node) && !self.is_archive(node) {
                self.retire_node(node);
            }
        }
    }

    fn destroy_quorum(&mut self) {
        self.coverage.record_path("epoch.quorum_destroyed");
        let mut members = self.list_active_members();
        let min_count = compute_fault_limit(members.len()) + 1;
        members.retain(|member| !self.is_archive(*member));
        let count = self.random.choose_item(&[min_count, members.len()]);
        for node in self.random.choose_several(members, count) {
            self.destroy_node(node);
        }
    }

    pub fn destroy_node(&mut self, node: NodeId) {
        self.operator.destroyed_nodes.insert(node);
        self.retire_node(node);
    }
}
