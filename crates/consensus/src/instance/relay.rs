//! The lower two levels of a tree: receiving a broadcast, returning the vote that it asks for,
//! and summing a row's votes.
//!
//! A relay forwards a certificate before it verifies it, and checks no share unless a root rejects
//! its sum. It never waits for a member: each share leaves within the relay delay.

use bexley_types::{MemberIndex, MonotonicTime, Tier, Vote};

use super::{Consensus, get_pool_key};
use crate::{
    Broadcast, Hop, Message, SignedVote, VoteSignature, create_vote_message,
    vote_pool::{Contribution, RelayTask, find_invalid_senders, sum_contributions, verify_total},
};

/// Of the row's present members. A root that receives more sums than these is slower, not faster
/// (journal/latency-under-load.md).
const SUM_THRESHOLD_PERCENTS: [usize; 2] = [70, 85];

impl Consensus {
    pub(super) fn handle_broadcast(&mut self, sender: MemberIndex, hop: Hop, content: Broadcast) {
        let is_routed_correctly = match hop {
            Hop::Direct => true,
            Hop::ToRelay => !self.grid.is_mesh(),
            Hop::FromRelay => self.is_in_own_row(sender) && !self.grid.is_mesh(),
        };
        // In a mesh nothing is forwarded, and a node that lags receives many views at once.
        let is_admitted = self.grid.is_mesh() || self.peers.admit_request(sender, self.now);
        if !is_routed_correctly || !is_admitted || !self.accept_content(sender, hop, &content) {
            return;
        }
        let requested_vote = get_requested_vote(&content).filter(|_| !self.grid.is_mesh());
        if hop == Hop::ToRelay {
            let members = self.list_own_row().into_iter().filter(|member| *member != sender);
            self.send_message(members, Message::Broadcast { hop: Hop::FromRelay, content });
        }
        match requested_vote {
            Some(vote) if hop == Hop::ToRelay => self.start_relay_task(sender, vote),
            Some(vote) => self.register_requester(sender, vote),
            None => {}
        }
    }

    /// Returns whether `content` may be forwarded and answered.
    fn accept_content(&mut self, sender: MemberIndex, hop: Hop, content: &Broadcast) -> bool {
        match content {
            Broadcast::Proposal(proposal) => {
                (hop == Hop::FromRelay || proposal.block.get_header().proposer == sender)
                    && self.handle_proposal(sender, proposal)
                    && (hop != Hop::ToRelay || self.admit_proposal_relay(&proposal.block))
            }
            Broadcast::Certificate(certificate) => {
                self.end_relay_task(sender, &certificate.vote);
                self.queue_certificate(sender, certificate)
            }
            Broadcast::NullifyRequest { view, certificate } => {
                let is_outdated = !self.chain.needs_certificate(&Vote::Nullify(*view));
                if is_outdated && !self.grid.is_mesh() {
                    let certificates = self.chain.list_highest_certificates();
                    self.send_message(
                        [sender],
                        Message::SyncResponse { certificates, header: None },
                    );
                }
                certificate.iter().all(|certificate| self.queue_certificate(sender, certificate))
            }
        }
    }

    fn register_requester(&mut self, requester: MemberIndex, vote: Vote) {
        let own_index = self.config.member_index;
        let Some(pool) = self.open_pool(&vote) else { return };
        pool.requesters.insert(requester);
        if let Some(signed) = pool.votes.get(&own_index).copied() {
            self.send_message([requester], Message::Vote(signed));
        }
    }

    fn start_relay_task(&mut self, root: MemberIndex, vote: Vote) {
        if let Some(pool) = self.open_pool(&vote) {
            let task = RelayTask { vote, sent_count: 0, send_at: MonotonicTime::MAX };
            pool.relay_tasks.insert(root, task);
            self.schedule_sums(&vote);
        }
    }

    /// `root` claims a certificate of `vote`. A task without a sum goes on, because a root replaces a
    /// silent relay.
    fn end_relay_task(&mut self, root: MemberIndex, vote: &Vote) {
        if let Some(pool) = self.pools.get_mut(&get_pool_key(vote)) {
            pool.relay_tasks.retain(|task_root, task| *task_root != root || task.sent_count == 0);
        }
    }

    pub(super) fn handle_vote(&mut self, sender: MemberIndex, signed: SignedVote) {
        match (self.config.committee.get_tier(), signed.signature) {
            (Tier::Settlement, VoteSignature::Bls(_))
            | (Tier::OrderLog, VoteSignature::Ed25519(_)) => {
                self.synchronizer.record_peer_view(sender, signed.vote.get_view());
                self.insert_vote(sender, signed);
            }
            _ => self.peers.ban_member(sender),
        }
    }

    /// Keeps the first vote of `voter` of each kind in each view.
    pub(super) fn insert_vote(&mut self, voter: MemberIndex, signed: SignedVote) {
        self.peers.record_vote(voter, &signed);
        let quorum_size = self.config.committee.get_quorum_size();
        let is_needed = self.chain.needs_certificate(&signed.vote);
        let Some(pool) = self.open_pool(&signed.vote) else { return };
        if pool.votes.contains_key(&voter) {
            return;
        }
        pool.votes.insert(voter, signed);
        if is_needed {
            pool.update_candidate(signed.vote, quorum_size);
        }
        self.schedule_sums(&signed.vote);
    }

    /// A sum is due at once when it passes one of `SUM_THRESHOLD_PERCENTS`, and otherwise after the
    /// relay delay.
    fn schedule_sums(&mut self, vote: &Vote) {
        let pool = self.pools.get_mut(&get_pool_key(vote));
        let Some(pool) = pool.filter(|pool| !pool.relay_tasks.is_empty()) else { return };
        let row = self.grid.get_row(self.config.member_index);
        let has_voted = |member: &&MemberIndex| {
            pool.votes.get(member).is_some_and(|signed| signed.vote == *vote)
        };
        let share_count = row.iter().filter(has_voted).count();
        let tasks = pool.relay_tasks.iter_mut();
        for (root, task) in
            tasks.filter(|(_, task)| task.vote == *vote && task.sent_count < share_count)
        {
            let is_expected =
                |member: &&MemberIndex| *member != root && self.peers.is_present(**member);
            let expected_count = row.iter().filter(is_expected).count();
            let mut thresholds = SUM_THRESHOLD_PERCENTS
                .iter()
                .map(|percent| (expected_count * percent).div_ceil(100));
            let is_due = share_count >= expected_count
                || thresholds.any(|count| (task.sent_count + 1..=share_count).contains(&count));
            let delay_us = if is_due { 0 } else { self.timeouts.get_relay_delay_us() };
            task.send_at = task.send_at.min(self.now.add_us(delay_us));
        }
    }

    pub(super) fn handle_rejected_sum(&mut self, root: MemberIndex, vote: Vote) {
        if self.peers.admit_request(root, self.now)
            && let Some(pool) = self.pools.get_mut(&get_pool_key(&vote))
            && let Some(task) = pool.relay_tasks.get_mut(&root)
        {
            task.send_at = self.now;
            pool.last_audit.get_or_insert((vote, 0));
        }
    }

    /// Returns whether it sent a sum. It stops after the first sum that needed a pairing.
    pub(super) fn send_due_sums(&mut self) -> bool {
        let mut has_sent = false;
        while let Some((root, vote)) = self.take_due_task() {
            has_sent = true;
            let has_audited = self.audit_row_shares(vote);
            let shares = self.list_row_shares(vote);
            let pool = self.pools.entry(get_pool_key(&vote)).or_default();
            pool.relay_tasks.entry(root).and_modify(|task| task.sent_count = shares.len());
            if let Some((signers, sum)) = sum_contributions(&self.config.committee, &shares) {
                self.send_message([root], Message::VoteSum { vote, signers, sum });
            } else if !shares.is_empty() && !has_audited {
                // A share is not on the curve.
                pool.last_audit = Some((vote, 0));
                pool.relay_tasks.entry(root).and_modify(|task| task.send_at = self.now);
            }
            if has_audited {
                break;
            }
        }
        has_sent
    }

    fn take_due_task(&mut self) -> Option<(MemberIndex, Vote)> {
        let mut tasks = self.pools.values_mut().flat_map(|pool| &mut pool.relay_tasks);
        let (root, task) = tasks.find(|(_, task)| task.send_at <= self.now)?;
        task.send_at = MonotonicTime::MAX;
        Some((*root, task.vote))
    }

    fn list_row_shares(&self, vote: Vote) -> Vec<Contribution> {
        let pool = self.pools.get(&get_pool_key(&vote));
        let shares =
            pool.into_iter().flat_map(|pool| pool.list_shares(vote, self.get_member_count()));
        shares.filter(|share| self.is_in_own_row(share.sender)).collect()
    }

    /// After a rejection, drops the row's invalid shares of `vote`. Returns whether it checked.
    fn audit_row_shares(&mut self, vote: Vote) -> bool {
        let key = get_pool_key(&vote);
        let Some(last_audit) = self.pools.get(&key).and_then(|pool| pool.last_audit) else {
            return false;
        };
        let shares = self.list_row_shares(vote);
        if shares.is_empty() || last_audit == (vote, shares.len()) {
            return false;
        }
        let committee = &self.config.committee;
        let message = create_vote_message(committee, &vote);
        let invalid_voters = match verify_total(committee, &message, &shares) {
            Some(_) => Vec::new(),
            None => find_invalid_senders(committee, &message, &shares).voters,
        };
        let valid_count = shares.len() - invalid_voters.len();
        self.pools.entry(key).or_default().last_audit = Some((vote, valid_count));
        self.remove_voters(&invalid_voters);
        true
    }

    /// Bans members that sent an invalid signature, and drops their votes.
    pub(super) fn remove_voters(&mut self, voters: &[MemberIndex]) {
        for voter in voters {
            self.peers.ban_member(*voter);
            for pool in self.pools.values_mut() {
                pool.votes.remove(voter);
            }
        }
    }
}

fn get_requested_vote(content: &Broadcast) -> Option<Vote> {
    match content {
        Broadcast::Proposal(proposal) => Some(Vote::Notarize(proposal.block.get_reference())),
        Broadcast::Certificate(certificate) => match certificate.vote {
            Vote::Notarize(block) => Some(Vote::Finalize(block)),
            Vote::Nullify(_) | Vote::Finalize(_) => None,
        },
        Broadcast::NullifyRequest { view, .. } => Some(Vote::Nullify(*view)),
    }
}
