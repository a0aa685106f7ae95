//! Follows the validator sets: from this node's ledger, and from peers if it is too far behind to
//! verify their blocks.

use std::{collections::BTreeSet, sync::Arc};

use bexley_crypto::{Committee, ValidatorHistory};
use bexley_ledger::ValidatorRegistry;
use bexley_types::{
    BlockHeader, Epoch, HandoverProof, MonotonicTime, NodeKey, SECOND_US, SettlementBlock,
    ValidatorHandover, ValidatorSchedule,
};
use rand::seq::IndexedRandom;

use super::SettlementChain;
use crate::{
    ChainMessage, JobPriority, PeerMessage, Role,
    budget::Budget,
    context::{Context, Requester},
};

/// A page of handovers costs a peer as much as this many other requests.
const REQUESTS_PER_PAGE: usize = 8;
const ANNOUNCEMENT_INTERVAL_US: u64 = 2 * SECOND_US;
/// The joining validators that get each announcement. A leader may have to dial each.
const JOINER_FANOUT: usize = 16;
/// A node that is more blocks behind the end of its epoch catches up with histories.
const MAX_EPOCH_END_DISTANCE: u64 = 16;
const USELESS_PAGES_PER_SECOND: u64 = 2;

pub(crate) enum TrackerCompletion {
    /// `None` if a key of the set does not decode.
    CommitteePrepared {
        governance_nonce: u64,
        committee: Option<Arc<Committee>>,
    },
    HandoversVerified {
        sender: NodeKey,
        history: ValidatorHistory,
    },
}

pub(crate) struct ValidatorTracker {
    history: Arc<ValidatorHistory>,
    /// That of the finalized ledger.
    schedule: Option<Arc<ValidatorSchedule>>,
    /// The committee of `schedule`, which a job decodes in advance.
    scheduled_committee: Option<Arc<Committee>>,
    is_preparation_due: bool,
    /// That of the last committed block that ended an epoch.
    end_proof: Option<HandoverProof>,
    has_change: bool,
    /// The newest committee whose members are registered as peers.
    registered: Arc<Committee>,
    /// The epoch whose members are the chain's fallback peers.
    fallback_epoch: Option<Epoch>,
    is_verifying_page: bool,
    useless_pages: Budget<Requester>,
    next_announcement_at: MonotonicTime,
    next_neighbor_announcement_at: MonotonicTime,
}

impl ValidatorTracker {
    pub fn new(history: ValidatorHistory) -> Self {
        Self {
            registered: history.get_newest().clone(),
            history: Arc::new(history),
            schedule: None,
            scheduled_committee: None,
            is_preparation_due: false,
            end_proof: None,
            has_change: true,
            fallback_epoch: None,
            is_verifying_page: false,
            useless_pages: Budget::new(USELESS_PAGES_PER_SECOND),
            next_announcement_at: MonotonicTime(0),
            next_neighbor_announcement_at: MonotonicTime(0),
        }
    }

    pub fn get_history(&self) -> &Arc<ValidatorHistory> {
        &self.history
    }

    /// Returns `None` until the scheduled set's keys are decoded.
    pub fn get_schedule(&self) -> Option<(&Arc<ValidatorSchedule>, &Arc<Committee>)> {
        self.schedule.as_ref().zip(self.scheduled_committee.as_ref())
    }

    /// Returns whether the newest validators finalized `header`, or start from it.
    pub fn is_current(&self, header: &BlockHeader) -> bool {
        let newest = self.history.get_newest();
        header.epoch == newest.get_epoch()
            || header
                .get_epoch_end()
                .is_some_and(|end| end.next_set_digest == *newest.get_set_digest())
    }

    pub fn record_commit(&mut self, finalized: &SettlementBlock) {
        let header = finalized.block.get_header();
        if header.ends_epoch() {
            self.end_proof = Some(HandoverProof::new(header, &finalized.proof));
        }
    }

    /// `registry` is that of a new finalized state.
    pub fn observe_registry(&mut self, registry: &ValidatorRegistry) {
        let known_count = self.history.get_newest().get_epoch().0 as usize;
        let mut handovers = registry.get_handovers().get(known_count..).map(<[_]>::to_vec);
        // No checkpoint is of an epoch's last block, so this node has committed that block.
        if let Some((handovers, schedule)) = handovers.as_mut().zip(registry.get_schedule())
            && let Some(proof) = self.end_proof.clone().filter(|_| registry.get_end().is_some())
        {
            handovers.push(Arc::new(ValidatorHandover { change: schedule.change.clone(), proof }));
        }
        if let Some(handovers) = handovers.filter(|handovers| !handovers.is_empty()) {
            Arc::make_mut(&mut self.history)
                .append_trusted(&handovers, self.scheduled_committee.take());
            self.has_change = true;
        }
        let newest_epoch = self.history.get_newest().get_epoch();
        let schedule = registry.get_schedule().filter(|it| it.set.epoch > newest_epoch);
        if self.schedule.as_ref() != schedule {
            (self.schedule, self.scheduled_committee) = (schedule.cloned(), None);
            self.is_preparation_due = true;
        }
    }

    /// Returns whether the newest or the scheduled committee has changed since the last call.
    pub fn poll(&mut self, context: &mut Context<'_>, chain: &mut SettlementChain) -> bool {
        if std::mem::take(&mut self.is_preparation_due)
            && let Some(schedule) = self.schedule.clone()
        {
            let current = self.history.get_newest().clone();
            context.run_job(JobPriority::Background, move |_| {
                let committee = current.create_successor(schedule.set.clone());
                let committee = committee.inspect_err(
                    |error| tracing::error!(%error, "the scheduled validators are invalid"),
                );
                let (governance_nonce, committee) = (schedule.governance_nonce, committee.ok());
                TrackerCompletion::CommitteePrepared {
                    governance_nonce,
                    committee: committee.map(Arc::new),
                }
            });
        }
        let committed = chain.get_committed().get_header();
        if let Some(last_height) = self.history.get_last_height(committed.epoch)
            && (committed.height >= last_height) != committed.ends_epoch()
        {
            chain.mark_diverged("retired validators have extended their epoch");
        }
        let has_change = std::mem::take(&mut self.has_change);
        if has_change {
            self.register_peers(context, chain);
            self.finalize_epoch_end(context, chain);
        }
        self.update_fallback_peers(context, chain);
        has_change
    }

    /// A peer's handover can arrive before consensus has reported the finalization in it. The node then
    /// leaves that consensus, and would miss the start of the next epoch until its commits count as stalled.
    fn finalize_epoch_end(&self, context: &mut Context<'_>, chain: &mut SettlementChain) {
        let committed = chain.get_committed().get_header();
        if let [handover] = self.history.get_handovers(committed.epoch)
            && handover.proof.header.height.0 <= committed.height.0 + MAX_EPOCH_END_DISTANCE
        {
            chain.record_finalization(handover.proof.certificate.clone());
            context.schedule_poll(context.now);
        }
    }

    /// A validator that has learned of the newest set ahead of its own chain also asks the previous
    /// set, which may hold the only copies of its last blocks. A matcher asks the other matchers instead.
    fn update_fallback_peers(&mut self, context: &mut Context<'_>, chain: &mut SettlementChain) {
        let is_behind = context.environment.config.role == Role::Validator
            && !self.is_current(chain.get_committed().get_header());
        let previous_epoch = self.history.get_newest().get_epoch().0.checked_sub(1).map(Epoch);
        let epoch = previous_epoch.filter(|_| is_behind);
        if std::mem::replace(&mut self.fallback_epoch, epoch) == epoch {
            return;
        }
        let committee = epoch.and_then(|epoch| self.history.get_committee(epoch));
        let members = committee.as_ref().map_or(&[][..], |committee| committee.get_members());
        // The newest set has the newer addresses of the members that stay.
        let newest = self.history.get_newest();
        let retired = members.iter().filter(|it| newest.find_member(&it.node_key).is_none());
        for member in retired.clone() {
            context.register_peer(member.node_key, &member.peer_address, false);
        }
        chain.set_fallback_peers(retired.map(|member| member.node_key).collect());
    }

    fn register_peers(&mut self, context: &mut Context<'_>, chain: &mut SettlementChain) {
        let newest = self.history.get_newest().clone();
        context.set_gauge("validator_epoch", newest.get_epoch().0);
        for member in newest.get_members() {
            context.register_peer(member.node_key, &member.peer_address, false);
        }
        let mut successors = Vec::new();
        for member in self.schedule.iter().flat_map(|schedule| &schedule.change.added) {
            if newest.find_member(&member.node_key).is_none() {
                context.register_peer(member.node_key, &member.peer_address, false);
                successors.push(member.node_key);
            }
        }
        chain.set_successors(successors);
        let retired = std::mem::replace(&mut self.registered, newest.clone());
        (retired.iter_node_keys().filter(|node_key| newest.find_member(node_key).is_none()))
            .for_each(|node_key| context.release_peer(node_key));
        if chain.get_voting_committee().is_none_or(|it| it.get_epoch() != newest.get_epoch()) {
            chain.set_sync_peers(newest.iter_node_keys().collect());
        }
    }

    /// Takes the messages about handovers, and observes the others.
    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        sender: NodeKey,
        message: &PeerMessage,
    ) {
        let claimed_epoch = match message {
            PeerMessage::Settlement(
                ChainMessage::History { tip: Some(tip), .. }
                | ChainMessage::Announcement { block: tip, .. },
            ) => tip.block.get_header().epoch,
            PeerMessage::ValidatorEpoch(epoch) => *epoch,
            PeerMessage::GetHandovers { first_epoch } => {
                return self.serve_handovers(context, chain, sender, *first_epoch);
            }
            PeerMessage::Handovers(page) => {
                return self.handle_handovers(context, sender, page.clone());
            }
            _ => return,
        };
        if claimed_epoch > self.history.get_newest().get_epoch()
            && chain.admit_requests(context, &sender, REQUESTS_PER_PAGE)
        {
            self.request_handovers(context, sender);
        }
    }

    /// A voter tells its grid neighbors the epoch, and the leader also the archives, its followers,
    /// `matchers` and some joining validators. A node that has missed a change may know only validators that are gone.
    pub fn announce_epoch(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        matchers: impl Iterator<Item = NodeKey>,
    ) {
        let epoch = self.history.get_newest().get_epoch();
        if epoch == Epoch(0) {
            return;
        }
        let mut recipients = BTreeSet::new();
        if context.take_interval(&mut self.next_neighbor_announcement_at, ANNOUNCEMENT_INTERVAL_US)
        {
            recipients.extend(chain.get_sync_peers().iter().copied());
        }
        if chain.is_leader()
            && context.take_interval(&mut self.next_announcement_at, ANNOUNCEMENT_INTERVAL_US)
        {
            recipients.extend(chain.list_archive_keys());
            recipients.extend(matchers);
            recipients.extend(context.environment.config.followers.iter().map(|it| it.node_key));
            // `choose_peer` would prefer the members that have a link, and so need no announcement.
            let added = self.schedule.as_ref().map_or(&[][..], |schedule| &schedule.change.added);
            let sample = added.choose_multiple(&mut context.environment.rng, JOINER_FANOUT);
            recipients.extend(sample.map(|it| it.node_key));
        }
        if !recipients.is_empty() {
            context.send_message(recipients, &PeerMessage::ValidatorEpoch(epoch));
        }
    }

    fn request_handovers(&self, context: &mut Context<'_>, peer: NodeKey) {
        let first_epoch = self.history.get_newest().get_epoch();
        context.environment.handover_source = Some(peer);
        context.send_message([peer], &PeerMessage::GetHandovers { first_epoch });
    }

    fn serve_handovers(
        &self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        peer: NodeKey,
        first_epoch: Epoch,
    ) {
        if !self.history.get_handovers(first_epoch).is_empty()
            && chain.admit_requests(context, &peer, REQUESTS_PER_PAGE)
        {
            let page = self.history.get_handover_page(first_epoch);
            context.send_message([peer], &PeerMessage::Handovers(page));
        }
    }

    fn handle_handovers(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        handovers: Vec<Arc<ValidatorHandover>>,
    ) {
        if self.is_verifying_page
            || !self
                .useless_pages
                .has_allowance(context.now, &context.environment.get_requester(&sender))
        {
            return;
        }
        self.is_verifying_page = true;
        let mut history = ValidatorHistory::clone(&self.history);
        context.run_job(JobPriority::Read, move |_| {
            let known_epoch = history.get_newest().get_epoch();
            let mut new_handovers =
                handovers.into_iter().filter(|it| it.change.epoch > known_epoch);
            if let Err(error) = new_handovers.try_for_each(|it| history.verify_handover(it)) {
                tracing::warn!(%sender, %error, "invalid validator handover");
            }
            TrackerCompletion::HandoversVerified { sender, history }
        });
    }

    pub fn handle_completion(&mut self, context: &mut Context<'_>, completion: TrackerCompletion) {
        match completion {
            TrackerCompletion::CommitteePrepared { governance_nonce, committee } => {
                if self.schedule.as_ref().is_some_and(|it| it.governance_nonce == governance_nonce)
                {
                    (self.scheduled_committee, self.has_change) = (committee, true);
                }
            }
            TrackerCompletion::HandoversVerified { sender, history } => {
                self.is_verifying_page = false;
                if history.get_newest().get_epoch() <= self.history.get_newest().get_epoch() {
                    return self.useless_pages.charge_sender(
                        context.now,
                        context.environment.get_requester(&sender),
                        1,
                    );
                }
                (self.history, self.has_change) = (Arc::new(history), true);
                (self.schedule, self.scheduled_committee) = (None, None);
                self.request_handovers(context, sender);
            }
        }
    }
}
