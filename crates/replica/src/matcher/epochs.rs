//! Follows the matcher epochs on the ledger: peers, keys, restarts of the books and who votes.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::Committee;
use bexley_matching::MatchingEngine;
use bexley_types::{Digest, EpochStatus, MILLISECOND_US, MatcherSet, client_protocol::EpochStart};

use super::{
    Matcher, application::ActiveEpoch, certifier::EpochCommittee, handover::HandoverInputs,
};
use crate::{context::Context, role::create_status, settlement::BookStart};

/// The operator may create an epoch's key after governance has scheduled the set.
const KEY_RETRY_INTERVAL_US: u64 = 200 * MILLISECOND_US;

pub(super) struct Schedule {
    set: MatcherSet,
    digest: Digest,
    committee: Arc<Committee>,
    /// `None` if this node holds no key of `set`.
    has_complete_vote_log: Option<bool>,
}

impl Schedule {
    /// Returns the committee if this node holds one of its keys.
    pub fn get_own_committee(&self) -> Option<&Arc<Committee>> {
        self.has_complete_vote_log.map(|_| &self.committee)
    }
}

impl Matcher {
    /// Rereads the epochs after a change, and while this node lacks a key that it needs.
    pub(super) fn refresh_epochs(&mut self, context: &mut Context<'_>) {
        let application = &mut self.settlement.application;
        let has_change = std::mem::take(&mut application.has_epoch_change);
        if !has_change && !self.next_key_retry_at.is_some_and(|deadline| context.is_due(deadline)) {
            return;
        }
        let node_key = context.environment.node_key;
        let mut lacks_key = false;
        let ledger = application.get_view().finalized.clone();
        for view in ledger.get_epochs() {
            let set = &view.matcher_set;
            let epoch = self.epochs.entry(set.epoch).or_insert_with(|| EpochCommittee {
                committee: application.get_matcher_committee(set),
                signer: None,
            });
            if epoch.signer.is_none() {
                epoch.signer = context.load_epoch_key(&epoch.committee).map(|key| key.signer);
            }
            lacks_key |= view.status == EpochStatus::Active
                && epoch.signer.is_none()
                && set.find_member(&node_key).is_some();
            self.order_log.application.committees.insert(set.epoch, epoch.committee.clone());
        }
        self.order_log.epoch_starts =
            application.get_epochs().iter().map(|view| view.start).collect();
        self.schedule = ledger.get_scheduled_set().map(|set| {
            let committee = application.get_matcher_committee(set);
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
        let next_epoch = application.get_last_epoch().matcher_set.epoch.next();
        self.vote_log_proof.check_key(context, next_epoch);
        self.register_peers(context);
    }

    fn register_peers(&mut self, context: &mut Context<'_>) {
        let application = &self.settlement.application;
        let last_set = &application.get_last_epoch().matcher_set;
        context.set_gauge("matcher_epoch", last_set.epoch.0);
        let current_sets = [Some(last_set), application.get_scheduled_set()];
        let node_key = context.environment.node_key;
        let is_member =
            current_sets.iter().flatten().any(|set| set.find_member(&node_key).is_some());
        self.matchers.clear();
        for set in application.list_recent_sets() {
            for member in &set.members {
                let is_persistent = is_member && set.epoch >= last_set.epoch;
                context.register_peer(member.node_key, &member.peer_address, is_persistent);
                self.matchers.insert(member.node_key);
            }
        }
        if context.environment.config.order_log.is_archive {
            let members =
                application.get_epochs().iter().flat_map(|view| &view.matcher_set.members);
            let members = members.chain(current_sets[1].iter().flat_map(|set| &set.members));
            // A member's newest address counts.
            let addresses: BTreeMap<_, _> =
                members.map(|it| (it.node_key, &it.peer_address)).collect();
            addresses.iter().for_each(|(key, address)| context.register_peer(*key, address, false));
            self.order_log.history_peers = addresses.into_keys().collect();
        }
        for validator in application.validators.get_members().iter().filter(|_| is_member) {
            context.register_peer(validator.node_key, &validator.peer_address, true);
        }
        self.last_set_keys = last_set.members.iter().map(|member| member.node_key).collect();
        let scheduled_members = current_sets[1].iter().flat_map(|set| &set.members);
        self.order_log.proposal_subscribers =
            scheduled_members.map(|member| member.node_key).collect();
        self.order_log.proposal_subscribers.retain(|key| !self.last_set_keys.contains(key));
        self.reset_sync_peers();
    }

    /// After a forced closure the last set may be gone, and the scheduled set still needs the
    /// order log up to the last seal, to deliver its backlog. So the archives are sync peers too.
    fn reset_sync_peers(&mut self) {
        self.order_log.sync_peers.clone_from(&self.last_set_keys);
        if self.settlement.application.get_last_epoch().status != EpochStatus::Active {
            self.order_log.sync_peers.extend(self.order_log.list_archive_keys());
        }
    }

    /// Restarts the order log with empty books after a forced closure. An archive fetches the rest
    /// of the closed generation afterwards.
    pub(super) fn restart_books(&mut self, context: &mut Context<'_>) {
        let book_starts = &mut self.settlement.application.book_starts;
        book_starts.retain(|start| start.anchor.height > self.order_log.get_height());
        if let Some(BookStart { anchor, ledger }) = book_starts.pop_back() {
            self.order_log.stop_voting();
            let engine = MatchingEngine::new(ledger, &anchor);
            self.order_log.install_state(context, anchor, engine);
        }
    }

    /// Tells the order log whose snapshots it may load.
    pub(super) fn update_active_epoch(&mut self) {
        let view = self.settlement.application.get_last_epoch();
        let is_active = self.settlement.is_ready() && view.status == EpochStatus::Active;
        self.order_log.application.active_epoch = is_active.then(|| ActiveEpoch {
            epoch: view.matcher_set.epoch,
            book_generation: create_status(&self.settlement).book_generation,
            sealed_digest: match view.start {
                EpochStart::Handover { final_log_digest, .. } => Some(final_log_digest),
                EpochStart::EmptyBooks { .. } => None,
            },
        });
    }

    /// Retired keys can extend the log of a lagging node. Only the seal exposes that.
    pub(super) fn compare_log_with_seal(&mut self) {
        let committed = self.order_log.get_committed();
        let header = committed.get_header();
        if let Some(successor) =
            self.settlement.application.get_epochs().get(header.epoch.0 as usize + 1)
            && let EpochStart::Handover { final_log_height, final_log_digest } = successor.start
            && committed.get_digest() != final_log_digest
            && (header.ends_epoch() || header.height >= final_log_height)
        {
            self.order_log.mark_diverged("the order log differs from the sealed one");
        }
    }

    /// Votes in the active epoch, once the log has reached the state from which the epoch starts.
    pub(super) fn update_voting(&mut self, context: &mut Context<'_>) {
        let view = self.settlement.application.get_last_epoch();
        let (epoch, is_active) = (view.matcher_set.epoch, view.status == EpochStatus::Active);
        let voting_epoch = self.order_log.get_voting_committee().map(|set| set.get_epoch());
        if is_active && voting_epoch == Some(epoch) {
            return;
        }
        self.order_log.stop_voting();
        let committed = self.order_log.get_committed();
        let mut has_reached_start = committed.get_header().epoch == epoch;
        if let EpochStart::Handover { final_log_digest, .. } = view.start {
            has_reached_start |= committed.get_digest() == final_log_digest;
        }
        let member = self.epochs.get(&epoch).filter(|epoch| epoch.signer.is_some());
        if let Some(EpochCommittee { committee, .. }) =
            member.filter(|_| is_active && has_reached_start && self.order_log.can_vote_in(epoch))
            && let Some(mut key) = context.load_epoch_key(committee)
        {
            key.has_complete_vote_log |= self.vote_log_proof.covers_epoch(context, epoch);
            self.order_log.start_voting(context, committee.clone(), key);
            self.voting_started_at = context.now;
        }
    }

    /// Returns whether this node can vote from the first view of the scheduled epoch, and holds the
    /// order log blocks that would be lost with the active set.
    fn qualify_as_successor(&mut self, context: &mut Context<'_>) -> bool {
        let is_active = self.settlement.application.get_last_epoch().status == EpochStatus::Active;
        let can_vote = self.schedule.as_ref().filter(|_| is_active).and_then(|schedule| {
            let is_marked = schedule.has_complete_vote_log?;
            Some(is_marked || self.vote_log_proof.covers_epoch(context, schedule.set.epoch))
        });
        let predecessors = if can_vote.is_some() { &self.last_set_keys[..] } else { &[] };
        self.order_log.retain_unarchived_blocks(context, predecessors) && can_vote == Some(true)
    }

    pub(super) fn poll_handover(&mut self, context: &mut Context<'_>) {
        let is_successor = self.qualify_as_successor(context);
        let view = self.settlement.application.get_last_epoch();
        let active =
            self.epochs.get(&view.matcher_set.epoch).filter(|_| view.status == EpochStatus::Active);
        let may_end_epoch = self.schedule.as_ref().zip(active).is_some_and(|(schedule, active)| {
            let inputs = HandoverInputs {
                settlement: &self.settlement,
                order_log: &self.order_log,
                active,
                schedule: &schedule.set,
                schedule_digest: schedule.digest,
                is_successor,
                is_all_certified: self.certifier.is_all_certified()
                    && self.order_log.application.new_batches.is_none()
                    && self.order_log.application.closed_batches.is_empty(),
            };
            self.handover.poll(context, &inputs)
        });
        self.order_log.application.may_end_epoch = may_end_epoch;
    }
}
