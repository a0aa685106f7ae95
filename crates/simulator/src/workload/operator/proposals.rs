//! Chooses and submits the operator's governance proposals. One is pending at a time.

use bexley_replica::Role;
use bexley_types::{
    AuctionRules, BlockHeight, Breaker, Epoch, EpochStatus, GovernanceOperation,
    GovernanceProposal, MarketId, MemberRegion, RulesActivation, RulesVersion, SECOND_US,
    client_protocol::Query, compute_fault_limit,
};

use crate::{checkers::RecordSummary, cluster::NodeId, simulation::Simulation};

impl Simulation {
    pub fn set_proposal(&mut self, operation: GovernanceOperation) {
        let nonce = self.checkers.ledger.get_view().next_governance_nonce;
        self.operator.proposal = Some(GovernanceProposal::new(nonce, operation));
    }

    /// Returns no entry unless the scenario and the rules in force have regions.
    pub fn list_declared_regions(&self, members: &[NodeId]) -> Vec<MemberRegion> {
        if !(self.scenario.has_regions() && self.checkers.ledger.get_protocol_config().has_regions)
        {
            return Vec::new();
        }
        let nodes = members.iter().map(|member| &self.nodes[*member]);
        nodes.map(|it| MemberRegion { node_key: it.key, region: it.region.get_name() }).collect()
    }

    /// Returns whether the proposal has executed.
    pub fn submit_proposal(&mut self) -> bool {
        let next_nonce = self.checkers.ledger.get_view().next_governance_nonce;
        self.operator.proposal.take_if(|proposal| proposal.nonce < next_nonce);
        let Some(proposal) = self.operator.proposal.clone() else { return true };
        self.send_query(Query::SubmitTransaction(Box::new(self.genesis.sign_proposal(proposal))));
        false
    }

    pub fn propose_rules(&mut self) {
        let height =
            BlockHeight(self.checkers.ledger.get_height().0 + self.random.draw_integer(0..40));
        let activation = RulesActivation { version: RulesVersion::NEWEST, height };
        self.set_proposal(GovernanceOperation::ActivateRules(activation));
    }

    pub(super) fn propose_auctions(&mut self) {
        let breaker = Some(Breaker { move_ppm: 2_000, window_us: SECOND_US });
        let rules =
            Some(AuctionRules { duration_us: self.random.draw_duration(1..1_500), breaker });
        if self.checkers.ledger.get_rules_version() >= RulesVersion::V4 {
            self.set_proposal(GovernanceOperation::SetAuctionRules {
                market: Some(MarketId(1)),
                rules,
            });
        }
    }

    /// Closes the active epoch, or else the sealed one before it, which voids the active one.
    pub(super) fn propose_closure(&mut self) {
        let epochs = self.checkers.ledger.get_epochs();
        let previous = epochs.iter().nth_back(1).filter(|view| view.status == EpochStatus::Sealed);
        let view = previous
            .filter(|_| self.random.draw_bool(40))
            .unwrap_or(self.checkers.get_last_epoch());
        let (epoch, expected_status) = (view.matcher_set.epoch, view.status);
        let max_drain_us =
            self.random.choose_item(&[0, self.genesis.header.parameters.receipt_ttl_us / 2]);
        let drain_period_us = self.random.draw_integer(0..max_drain_us + 1);
        self.coverage.record_path(match expected_status {
            EpochStatus::Sealed => "epoch.sealed_epoch_closed",
            _ => "epoch.active_epoch_closed",
        });
        self.set_proposal(GovernanceOperation::CloseEpoch {
            epoch,
            expected_status,
            drain_period_us,
        });
    }

    pub(super) fn propose_set(&mut self, is_deployed: bool) {
        let epoch = self.checkers.get_last_epoch().matcher_set.epoch.next();
        let members = self.choose_members(epoch, is_deployed);
        self.propose_members(members, is_deployed);
    }

    pub fn propose_members(&mut self, members: Vec<NodeId>, is_deployed: bool) {
        let epoch = self.checkers.get_last_epoch().matcher_set.epoch.next();
        let mut committee = self.genesis.create_matchers(epoch, 0..0);
        for member in &members {
            let (key, key_index) = (self.nodes[*member].key, self.nodes[*member].key_index);
            let single = self.genesis.create_matchers(epoch, key_index..key_index + 1);
            for holder in &self.nodes_by_key[&key] {
                self.nodes[*holder].keys.generate_key(epoch, single.bls_signers[0].clone());
            }
            committee.set.members.extend(single.set.members);
            committee.node_signers.extend(single.node_signers);
            committee.bls_signers.extend(single.bls_signers);
        }
        self.print_trace(format_args!("the operator proposes {members:?} for epoch {epoch}"));
        match is_deployed {
            true => self.deploy_members(&members),
            false => self.coverage.record_path("epoch.set_never_started"),
        }
        let regions = self.list_declared_regions(&members);
        self.set_proposal(GovernanceOperation::for_matcher_set(committee.set.clone(), regions));
        self.operator.record_proposed_set(committee, members);
    }

    /// Returns whether an honest member has durably proven that its vote log predates `epoch`.
    pub fn has_requalified_key(&self, member: NodeId, epoch: Epoch) -> bool {
        let contents = self.nodes[member].disk.lock_contents();
        self.scenario.behaviors.is_empty()
            && contents.iter_durable_records().any(
                |record| matches!(record, RecordSummary::LogPrecedesEnd(proven) if *proven < epoch),
            )
    }

    /// Keeps none, some or all of the active members, within `f` faulty ones, and adds new nodes.
    fn choose_members(&mut self, epoch: Epoch, may_overlap: bool) -> Vec<NodeId> {
        let mut active_members = self.list_active_members();
        let other_size = 4 + self.random.draw_index(4);
        let size = self.random.choose_weighted(&[(3, active_members.len()), (1, other_size)]);
        if size != active_members.len() {
            self.coverage.record_path("epoch.other_size");
        }
        active_members
            .retain(|member| may_overlap && !self.operator.destroyed_nodes.contains(member));
        let kept_count = self.random.choose_item(&[0, 1, size / 2, size - 1, size]);
        let mut members = self.random.choose_several(active_members, kept_count);
        let mut spare_fault_count = compute_fault_limit(size);
        // While the old log runs, any number of members can requalify a key after a disk loss.
        let may_requalify = self.scenario.behaviors.is_empty()
            && self.checkers.ledger.get_scheduled_set().is_none()
            && self.checkers.get_last_epoch().status == EpochStatus::Active;
        members.retain(|member| {
            let remainder = spare_fault_count.checked_sub(self.is_faulty(*member, epoch).into());
            remainder.map(|remainder| spare_fault_count = remainder).is_some()
                || may_requalify
                || self.has_requalified_key(*member, epoch)
        });
        self.coverage.record_path(if members.is_empty() {
            "epoch.disjoint_set"
        } else {
            "epoch.overlapping_set"
        });
        let add_matcher = |_| self.add_node(Role::Matcher, self.nodes.len() as u64);
        let new_members: Vec<_> = (members.len()..size).map(add_matcher).collect();
        self.corrupt_members(&new_members, spare_fault_count);
        members.extend(new_members);
        self.random.choose_several(members, size)
    }
}
