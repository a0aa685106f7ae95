//! Verifying received certificates and acting on them.

use bexley_types::{
    BlockHeader, FinalityProof, MemberIndex, MonotonicTime, QuorumSignature, View, Vote,
    VoteCertificate,
};

use super::Consensus;
use crate::{Broadcast, Hop, Message, Output, VotingRules, chain::Chain};

/// The limits on delegated checks in progress.
const MAX_URGENT_CHECK_COUNT: usize = 2;
const MAX_DEFERRED_CHECK_COUNT: usize = 1;
/// A finalization further above the finalized view is urgent, so that a node that is short of CPU
/// does not vote on new blocks ahead of applying final ones.
const MAX_DEFERRED_VIEW_COUNT: u64 = 2;

pub(super) struct CertificateCheck {
    sender: MemberIndex,
    certificate: VoteCertificate,
    is_urgent: bool,
}

/// Returns whether `certificate` advances the chain, or proves that the vote log is old.
fn is_needed(
    chain: &Chain,
    rules: &VotingRules,
    own_index: MemberIndex,
    certificate: &VoteCertificate,
) -> bool {
    chain.needs_certificate(&certificate.vote) || shows_missing_vote(rules, own_index, certificate)
}

fn shows_missing_vote(
    rules: &VotingRules,
    own_index: MemberIndex,
    certificate: &VoteCertificate,
) -> bool {
    let vote = &certificate.vote;
    certificate.signature.get_signers().contains(own_index)
        && rules.is_vote_missing(vote.into(), vote.get_view())
}

impl Consensus {
    /// Returns `false`, and bans `sender`, if `certificate` is malformed.
    pub(super) fn queue_certificate(
        &mut self,
        sender: MemberIndex,
        certificate: &VoteCertificate,
    ) -> bool {
        if !self.is_well_formed(certificate) {
            self.peers.ban_member(sender);
            return false;
        }
        if is_needed(&self.chain, &self.rules, self.config.member_index, certificate) {
            self.certificate_queue.push(sender, certificate.clone());
        }
        true
    }

    fn is_well_formed(&self, certificate: &VoteCertificate) -> bool {
        let has_signature_count = match &certificate.signature {
            QuorumSignature::Aggregate(_) => true,
            QuorumSignature::List { signers, signatures } => {
                self.grid.is_mesh() && signatures.len() == signers.count_signers()
            }
        };
        has_signature_count
            && self.config.committee.check_signers(certificate.signature.get_signers()).is_ok()
    }

    fn has_check_capacity(&self, is_urgent: bool) -> bool {
        let limit = if is_urgent { MAX_URGENT_CHECK_COUNT } else { MAX_DEFERRED_CHECK_COUNT };
        self.certificate_checks.iter().filter(|check| check.is_urgent == is_urgent).count() < limit
    }

    /// Returns whether a delegated check may prove that the vote log is old.
    pub(super) fn is_checking_own_signature(&self) -> bool {
        let mut certificates = self.certificate_checks.iter().map(|check| &check.certificate);
        certificates.any(|certificate| {
            shows_missing_vote(&self.rules, self.config.member_index, certificate)
        })
    }

    pub(super) fn get_certificate_deadline(&self) -> MonotonicTime {
        match self.has_check_capacity(true) {
            true => self.certificate_queue.get_deadline(),
            false => MonotonicTime::MAX,
        }
    }

    /// Returns whether it verified a certificate or delegated its check.
    pub(super) fn verify_queued_certificate(&mut self) -> bool {
        if !self.has_check_capacity(true) {
            return false;
        }
        let own_index = self.config.member_index;
        let Some((sender, certificate)) = self
            .certificate_queue
            .pop_needed(self.now, |queued| is_needed(&self.chain, &self.rules, own_index, queued))
        else {
            return false;
        };
        if self.grid.is_mesh() {
            let is_valid = self.config.committee.verify_vote_certificate(&certificate).is_ok();
            self.apply_certificate_verdict(sender, certificate, is_valid);
            return true;
        }
        let last_deferred_view = View(self.chain.get_finalized_view().0 + MAX_DEFERRED_VIEW_COUNT);
        let is_urgent = !matches!(certificate.vote, Vote::Finalize(_))
            || certificate.vote.get_view() > self.chain.get_tip_view().min(last_deferred_view);
        // A finalization that finds no capacity is dropped: the next one, or catch-up, covers it.
        if self.has_check_capacity(is_urgent)
            && self.certificate_checks.iter().all(|check| check.certificate != certificate)
        {
            self.outputs
                .push(Output::VerifyCertificate { certificate: certificate.clone(), is_urgent });
            self.certificate_checks.push(CertificateCheck { sender, certificate, is_urgent });
        }
        true
    }

    pub(super) fn finish_certificate_check(
        &mut self,
        certificate: VoteCertificate,
        is_valid: bool,
    ) {
        let checks = &mut self.certificate_checks;
        if let Some(index) = checks.iter().position(|check| check.certificate == certificate) {
            let sender = checks.swap_remove(index).sender;
            self.apply_certificate_verdict(sender, certificate, is_valid);
        }
    }

    fn apply_certificate_verdict(
        &mut self,
        sender: MemberIndex,
        certificate: VoteCertificate,
        is_valid: bool,
    ) {
        if is_valid {
            return self.accept_certificate(certificate);
        }
        self.certificate_queue.record_failure(sender, self.now);
        // Only a relay, which is in this node's row, forwards what it has not verified.
        if self.grid.is_mesh() || !self.is_in_own_row(sender) {
            self.peers.ban_member(sender);
        }
    }

    pub(super) fn handle_commit(&mut self, header: BlockHeader, proof: FinalityProof) {
        let epoch = self.config.committee.get_epoch();
        if header.epoch != epoch || proof.certificate.epoch != epoch {
            return;
        }
        self.chain.record_committed(header);
        self.accept_certificate(proof.certificate);
        self.recovery.request_review();
        self.update_term();
    }

    pub(super) fn replay_certificate(&mut self, certificate: VoteCertificate) {
        if certificate.epoch == self.config.committee.get_epoch()
            && self.chain.needs_certificate(&certificate.vote)
        {
            self.insert_certificate(certificate);
        }
    }

    fn insert_certificate(&mut self, certificate: VoteCertificate) {
        let view = certificate.vote.get_view();
        if matches!(certificate.vote, Vote::Finalize(_)) && view > self.chain.get_finalized_view() {
            self.timeouts.record_finalization();
            self.outputs.push(Output::Finalized(certificate.clone()));
        }
        self.rules.record_certificate(view);
        self.chain.insert_certificate(certificate);
    }

    /// `certificate` is verified.
    pub(super) fn accept_certificate(&mut self, certificate: VoteCertificate) {
        let (vote, signers) = (certificate.vote, certificate.signature.get_signers());
        if signers.contains(self.config.member_index) {
            self.check_own_signature(&vote);
        }
        if !self.chain.needs_certificate(&vote) {
            return;
        }
        signers.iter().for_each(|member| self.peers.record_presence(member));
        if let Vote::Finalize(block) = vote
            && let Some(stored) = self.proposals.find_proposal(&block.digest)
        {
            let is_own_block = stored.block.get_header().proposer == self.config.member_index;
            self.view_durations
                .record_duration(self.now.get_us_since(stored.received_at), is_own_block);
        }
        let (previous_view, previous_tip) = (self.get_view(), self.chain.get_tip());
        if vote.get_view() == previous_view {
            self.record_view_duration(&vote);
            self.forward_late_notarization(&certificate);
        }
        self.insert_certificate(certificate);
        self.resolve_tip_header();
        if self.get_view() != previous_view {
            let is_late = self.view_state.has_timed_out && vote.get_view() == previous_view;
            self.enter_view();
            if is_late {
                self.shorten_view_of_late_leader();
            }
        } else if self.chain.get_tip() != previous_tip {
            self.view_state.reviewed_block = None;
            self.view_state.has_requested_block = false;
            self.update_term();
        }
        self.prune_views();
    }

    /// In a mesh, a finalize vote tells the others that its view is notarized. A node that has
    /// abandoned the view casts none, so it sends the certificate. Otherwise Byzantine members that
    /// vote only to this node keep it a view ahead, where it times out before each proposal.
    fn forward_late_notarization(&mut self, certificate: &VoteCertificate) {
        if self.grid.is_mesh()
            && self.is_voting()
            && self.view_state.is_abandoned
            && matches!(certificate.vote, Vote::Notarize(_))
        {
            let content = Broadcast::Certificate(certificate.clone());
            let message = Message::Broadcast { hop: Hop::Direct, content };
            self.send_message(self.list_own_row(), message);
        }
    }

    /// Adapts the timeouts to the way in which the current view ended.
    fn record_view_duration(&mut self, vote: &Vote) {
        match vote {
            Vote::Nullify(_) if self.view_state.has_timed_out && !self.view_state.is_shortened => {
                self.timeouts.record_timeout()
            }
            Vote::Nullify(_) => {}
            Vote::Notarize(block) | Vote::Finalize(block) => {
                let entered_at = self.view_state.entered_at;
                let due_at = entered_at.add_us(self.get_block_interval_us());
                if let Some(stored) = self.proposals.find_proposal(&block.digest) {
                    let started_at = stored.received_at.clamp(entered_at, due_at);
                    self.timeouts.record_round(self.now.get_us_since(started_at));
                }
            }
        }
    }

    fn prune_views(&mut self) {
        let mut pools = std::mem::take(&mut self.pools);
        pools.retain(|(view, _), pool| {
            pool.collection.take_if(|collection| !self.chain.needs_certificate(&collection.vote));
            self.is_in_window(*view)
        });
        self.pools = pools;
        let window_start = self.get_view().0.saturating_sub(self.view_window);
        self.proposals.prune_below(self.chain.get_tip_view().max(View(window_start)));
    }
}
