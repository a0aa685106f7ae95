//! Follows the matcher epochs on the ledger: peers, keys, who votes, and the handover.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_consensus::Topology;
use bexley_crypto::Committee;
use bexley_types::{
    Digest, Epoch, EpochStatus, MILLISECOND_US, MatcherSet, MonotonicTime, NodeKey, View,
    client_protocol::EpochStart,
};

use super::{
    application::ActiveEpoch,
    certifier::{EpochCommittee, EpochCommittees},
    chains::Chains,
    handover::{Handover, HandoverInputs},
};
use crate::{
    MatcherMessage, VotingObstacle,
    chain::Holders,
    context::Context,
    role::create_status,
    vote_log_proof::{LogProof, VoteLogProof},
};

/// The operator may create an epoch's key after governance has scheduled the set.
const KEY_RETRY_INTERVAL_US: u64 = 200 * MILLISECOND_US;

struct Schedule {
    set: MatcherSet,
    digest: Digest,
    committee: Arc<Committee>,
    /// `None` if this node holds no key of `set`.
    has_complete_vote_log: Option<bool>,
}

pub(super) struct Membership {
    epochs: EpochCommittees,
    schedule: Option<Schedule>,
    next_key_retry_at: Option<MonotonicTime>,
    /// The members of the recent and scheduled sets.
    matchers: BTreeSet<NodeKey>,
    /// The members of the newest epoch that has been active.
    last_set_keys: Vec<NodeKey>,
    voting_started_at: MonotonicTime,
    /// Why this member has not joined the consensus of the active epoch.
    pub joining_obstacle: Option<VotingObstacle>,
    vote_log_proof: VoteLogProof,
    handover: Handover,
}

impl Membership {
    pub fn new(now: MonotonicTime, proof: Option<LogProof>) -> Self {
        Self {
            epochs: EpochCommittees::new(),
            schedule: None,
            next_key_retry_at: None,
            matchers: BTreeSet::new(),
            last_set_keys: Vec::new(),
            voting_started_at: now,
            joining_obstacle: None,
            vote_log_proof: VoteLogProof::new(proof),
            handover: Handover::default(),
        }
    }

    pub fn get_epochs(&self) -> &EpochCommittees {
        &self.epochs
    }

    pub fn get_last_set_keys(&self) -> &[NodeKey] {
        &self.last_set_keys
    }

    /// Returns the members of the recent and scheduled sets.
    pub fn get_matchers(&self) -> &BTreeSet<NodeKey> {
        &self.matchers
    }

    pub fn get_voting_started_at(&self) -> MonotonicTime {
        self.voting_started_at
    }

    /// Returns the set in which this node resends batches. After a forced closure the last set may be
    /// gone, so the scheduled and the earlier sets deliver an earlier seal's backlog.
    pub fn find_resending_committee(&self, chains: &Chains) -> Option<&Arc<Committee>> {
        let view = chains.settlement_application.get_last_epoch();
        let last = self.epochs.get(&view.matcher_set.epoch).filter(|epoch| epoch.signer.is_some());
        let scheduled = (self.schedule.as_ref())
            .filter(|it| it.has_complete_vote_log.is_some() && view.status != EpochStatus::Active);
        let earlier = (self.epochs.values())
            .rfind(|epoch| epoch.signer.is_some() && view.status != EpochStatus::Active);
        (last.map(|epoch| &epoch.committee))
            .or(scheduled.map(|schedule| &schedule.committee))
            .or(earlier.map(|epoch| &epoch.committee))
    }

    /// `sender` is a member of a recent or scheduled set.
    pub fn handle_handover_message(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        message: &MatcherMessage,
    ) {
        self.handover.handle_message(now, sender, message);
    }

    pub fn handle_view(
        &mut self,
        chains: &Chains,
        sender: NodeKey,
        nonce: Digest,
        view: (Epoch, View),
    ) {
        self.vote_log_proof.handle_view(&chains.settlement_application, sender, nonce, view);
    }

    pub fn reappend_records(&self, context: &mut Context<'_>) {
        self.vote_log_proof.append_record(context);
    }

    /// Brings the order log's trust, voting and handover in line with the ledger.
    pub fn poll(&mut self, context: &mut Context<'_>, chains: &mut Chains, is_all_certified: bool) {
        if self.next_key_retry_at.is_some_and(|deadline| context.is_due(deadline)) {
            self.refresh_epochs(context, chains);
        }
        self.vote_log_proof.poll(context, &chains.settlement_application);
        Self::update_active_epoch(chains);
        Self::compare_log_with_seal(chains);
        self.update_voting(context, chains);
        self.poll_handover(context, chains, is_all_certified);
    }

    /// Rereads the epochs after a change, and while this node lacks a key that it needs.
    pub fn refresh_epochs(&mut self, context: &mut Context<'_>, chains: &mut Chains) {
        let node_key = context.environment.node_key;
        let mut lacks_key = false;
        let head = chains.settlement_application.get_view().finalized.clone();
        for view in head.get_epochs() {
            let set = &view.matcher_set;
            let epoch = self.epochs.entry(set.epoch).or_insert_with(|| EpochCommittee {
                committee: chains.settlement_application.get_matcher_committee(set),
                signer: None,
            });
            if epoch.signer.is_none() {
                epoch.signer = context.load_epoch_key(&epoch.committee).map(|key| key.signer);
            }
            lacks_key |= view.status == EpochStatus::Active
                && epoch.signer.is_none()
                && set.find_member(&node_key).is_some();
            chains.order_log_application.add_committee(epoch.committee.clone());
        }
        self.schedule = head.get_scheduled_set().map(|set| {
            let committee = chains.settlement_application.get_matcher_committee(set);
            let key = context.load_epoch_key(&committee);
            let has_complete_vote_log = key.map(|key| key.has_complete_vote_log);
            lacks_key |= has_complete_vote_log.is_none() && set.find_member(&node_key).is_some();
            Schedule {
                set: set.clone(),
                digest: set.compute_digest(),
                committee,
                has_complete_vote_log,
            }
        });
        self.next_key_retry_at = lacks_key.then(|| context.now.add_us(KEY_RETRY_INTERVAL_US));
        self.next_key_retry_at.inspect(|deadline| context.schedule_poll(*deadline));
        let next_epoch = chains.settlement_application.get_last_epoch().matcher_set.epoch.next();
        self.vote_log_proof.check_key(context, next_epoch);
        self.register_peers(context, chains);
    }

    pub fn register_peers(&mut self, context: &mut Context<'_>, chains: &mut Chains) {
        let Chains { settlement, settlement_application, order_log, .. } = chains;
        let last_set = &settlement_application.get_last_epoch().matcher_set;
        context.set_gauge("matcher_epoch", last_set.epoch.0);
        let current_sets = [Some(last_set), settlement_application.get_scheduled_set()];
        let node_key = context.environment.node_key;
        let is_member =
            current_sets.iter().flatten().any(|set| set.find_member(&node_key).is_some());
        self.matchers.clear();
        for set in settlement_application.list_recent_sets() {
            for member in &set.members {
                let is_persistent = is_member && set.epoch >= last_set.epoch;
                context.register_peer(member.node_key, &member.peer_address, is_persistent);
                self.matchers.insert(member.node_key);
            }
        }
        let mut history_peers = Vec::new();
        if context.environment.config.order_log.is_archive {
            let members = settlement_application
                .get_epochs()
                .iter()
                .flat_map(|view| &view.matcher_set.members);
            let members = members.chain(current_sets[1].iter().flat_map(|set| &set.members));
            // A member's newest address counts.
            let addresses: BTreeMap<_, _> =
                members.map(|it| (it.node_key, &it.peer_address)).collect();
            addresses.iter().for_each(|(key, address)| context.register_peer(*key, address, false));
            history_peers.extend(addresses.into_keys());
        }
        order_log.set_epochs(
            settlement_application.get_epochs().iter().map(|view| view.start).collect(),
            history_peers,
        );
        let validators = settlement_application.get_validators();
        let scheduled = settlement_application
            .get_tracker()
            .get_schedule()
            .into_iter()
            .flat_map(|it| &it.0.change.added);
        let joining = scheduled.filter(|it| validators.find_member(&it.node_key).is_none());
        for validator in validators.get_members().iter().chain(joining).filter(|_| is_member) {
            context.register_peer(validator.node_key, &validator.peer_address, true);
        }
        self.last_set_keys = last_set.members.iter().map(|member| member.node_key).collect();
        settlement.set_fallback_peers(self.last_set_keys.clone());
        let scheduled_members = current_sets[1].iter().flat_map(|set| &set.members);
        let new_members = scheduled_members.map(|member| member.node_key);
        let new_members = new_members.filter(|key| !self.last_set_keys.contains(key));
        order_log.set_proposal_subscribers(new_members.collect());
        // After a forced closure the last set may be gone, and the scheduled set still needs the
        // order log up to the last seal, to deliver its backlog. So the archives are sync peers too.
        let mut sync_peers = self.last_set_keys.clone();
        if settlement_application.get_last_epoch().status != EpochStatus::Active {
            sync_peers.extend(order_log.list_archive_keys());
        }
        order_log.set_sync_peers(sync_peers);
    }

    /// Tells the order log whose snapshots it may load, and whose blocks clients may read.
    fn update_active_epoch(chains: &mut Chains) {
        let view = chains.settlement_application.get_last_epoch();
        let is_active = chains.settlement.is_current() && view.status == EpochStatus::Active;
        let active_epoch = is_active.then(|| ActiveEpoch {
            is_recent: chains.settlement.is_ready(),
            epoch: view.matcher_set.epoch,
            book_generation: create_status(&chains.settlement).book_generation,
            sealed_digest: match view.start {
                EpochStart::Handover { final_log_digest, .. } => Some(final_log_digest),
                EpochStart::EmptyBooks { .. } => None,
            },
        });
        chains.order_log_application.set_active_epoch(active_epoch);
    }

    /// Retired keys can extend the log of a lagging node. Only the seal exposes that.
    fn compare_log_with_seal(chains: &mut Chains) {
        let committed = chains.order_log.get_committed();
        let header = committed.get_header();
        if let Some(successor) =
            chains.settlement_application.get_epochs().get(header.epoch.0 as usize + 1)
            && let EpochStart::Handover { final_log_height, final_log_digest } = successor.start
            && committed.get_digest() != final_log_digest
            && (header.ends_epoch() || header.height >= final_log_height)
        {
            chains.order_log.mark_diverged("the order log differs from the sealed one");
        }
    }

    /// Votes in the active epoch, once the log has reached the state from which the epoch starts, and
    /// a restart could rebuild that state.
    fn update_voting(&mut self, context: &mut Context<'_>, chains: &mut Chains) {
        let view = chains.settlement_application.get_last_epoch();
        let (epoch, is_active) = (view.matcher_set.epoch, view.status == EpochStatus::Active);
        let voting_epoch = chains.order_log.get_voting_committee().map(|set| set.get_epoch());
        if is_active && voting_epoch == Some(epoch) {
            return;
        }
        chains.order_log.stop_voting();
        let committed = chains.order_log.get_committed();
        let mut has_reached_start = committed.get_header().epoch == epoch;
        if let EpochStart::Handover { final_log_digest, .. } = view.start {
            has_reached_start |= committed.get_digest() == final_log_digest;
        }
        has_reached_start &= chains.order_log.has_replay_base();
        let member = self.epochs.get(&epoch).filter(|epoch| epoch.signer.is_some());
        let is_member = view.matcher_set.find_member(&context.environment.node_key).is_some();
        self.joining_obstacle = (is_active && is_member)
            .then(|| member.map_or(VotingObstacle::MissingKey, |_| VotingObstacle::CatchingUp));
        if let Some(EpochCommittee { committee, .. }) =
            member.filter(|_| is_active && has_reached_start && chains.order_log.can_vote_in(epoch))
            && let Some(mut key) = context.load_epoch_key(committee)
        {
            key.has_complete_vote_log |= self.vote_log_proof.covers_epoch(context, epoch);
            let topology = Topology::new(committee.clone());
            chains.order_log.start_voting(
                context,
                &chains.order_log_application,
                &topology,
                key,
                false,
            );
            (self.voting_started_at, self.joining_obstacle) = (context.now, None);
        }
    }

    /// Returns whether this node can vote from the first view of the scheduled epoch, and holds the
    /// order log blocks that would be lost with the active set.
    fn qualify_as_successor(&self, context: &mut Context<'_>, chains: &mut Chains) -> bool {
        let is_active =
            chains.settlement_application.get_last_epoch().status == EpochStatus::Active;
        let can_vote = self.schedule.as_ref().filter(|_| is_active).and_then(|schedule| {
            let is_marked = schedule.has_complete_vote_log?;
            Some(is_marked || self.vote_log_proof.covers_epoch(context, schedule.set.epoch))
        });
        let peers = self.last_set_keys.clone();
        chains.order_log.set_holders(match can_vote {
            Some(_) => Holders::Predecessors(peers),
            None if peers.contains(&context.environment.node_key) => Holders::Members(peers),
            None => Holders::None,
        });
        can_vote == Some(true) && chains.order_log.is_history_retained(context)
    }

    fn poll_handover(
        &mut self,
        context: &mut Context<'_>,
        chains: &mut Chains,
        is_all_certified: bool,
    ) {
        let is_successor = self.qualify_as_successor(context, chains);
        let view = chains.settlement_application.get_last_epoch();
        let active =
            self.epochs.get(&view.matcher_set.epoch).filter(|_| view.status == EpochStatus::Active);
        let may_end_epoch = self.schedule.as_ref().zip(active).is_some_and(|(schedule, active)| {
            let inputs = HandoverInputs {
                chains,
                active,
                schedule: &schedule.set,
                schedule_digest: schedule.digest,
                is_successor,
                is_all_certified,
            };
            self.handover.poll(context, &inputs)
        });
        chains.order_log_application.set_may_end_epoch(may_end_epoch);
    }
}
