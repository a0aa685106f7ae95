//! Verifies the certificates that peers send, in order of priority and within limits.

use std::collections::BTreeMap;

use bexley_types::{
    MemberIndex, MonotonicTime, QuorumSignature, Tier, View, Vote, VoteCertificate,
};

use crate::{Output, certificate_queue::CertificateQueue, context::Context, simplex::Simplex};

/// The limits on delegated checks in progress.
const MAX_URGENT_CHECK_COUNT: usize = 2;
const MAX_DEFERRED_CHECK_COUNT: usize = 1;
/// A finalization further above the finalized view is urgent, so that a node that is short of CPU
/// does not vote on new blocks ahead of applying final ones. The lookahead adds to it.
const MAX_DEFERRED_VIEW_COUNT: u64 = 2;

/// The least view timeout, divided by this, bounds a postponement. It exceeds a finalize round.
const POSTPONEMENT_DIVISOR: u64 = 3;

/// A notarization that arrived before this node had verified its block. A quorum is faster, so the
/// finalization normally replaces it, and a node that is short of CPU saves a check and a vote.
/// Across regions, the nearest quorum needs that vote.
struct PostponedCheck {
    sender: MemberIndex,
    certificate: VoteCertificate,
    due_at: MonotonicTime,
}

struct DelegatedCheck {
    sender: MemberIndex,
    certificate: VoteCertificate,
    is_urgent: bool,
    /// By sender: other roots' certificates of the same vote, which matter if this one is invalid.
    alternatives: BTreeMap<MemberIndex, VoteCertificate>,
}

pub(crate) enum CertificateVerdict {
    NoneQueued,
    /// The certificate was invalid, dropped, or passed to another thread.
    NotAccepted,
    Valid(VoteCertificate),
}

pub(crate) struct CertificateVerifier {
    /// Whether members relay. A node then delegates its checks, so that it keeps relaying, and the
    /// members of its row forward certificates that they have not verified.
    is_relaying: bool,
    queue: CertificateQueue,
    checks: Vec<DelegatedCheck>,
    postponed: Option<PostponedCheck>,
    /// The highest finalization that found no capacity, with its sender.
    waiting: Option<(MemberIndex, VoteCertificate)>,
}

impl CertificateVerifier {
    pub fn new(is_relaying: bool) -> Self {
        Self {
            is_relaying,
            queue: CertificateQueue::default(),
            checks: Vec::new(),
            postponed: None,
            waiting: None,
        }
    }

    /// Returns `false`, and bans `sender`, if `certificate` is malformed.
    pub fn queue_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        certificate: &VoteCertificate,
    ) -> bool {
        if !is_well_formed(context, certificate) {
            context.peers.ban_member(sender);
            return false;
        }
        let is_postponed = self.postponed.as_ref().is_some_and(|it| it.certificate == *certificate);
        if is_postponed || !is_needed(context, simplex, certificate) {
            return true;
        }
        let certificate = certificate.clone();
        if self.is_relaying
            && !context.topology.regions.is_wide_area()
            && self.postponed.is_none()
            && simplex.is_verifying_block_of(&certificate.vote)
            && !shows_missing_vote(context, simplex, &certificate)
        {
            let delay_us = context.config.min_view_timeout_us / POSTPONEMENT_DIVISOR;
            let due_at = context.now.add_us(delay_us);
            self.postponed = Some(PostponedCheck { sender, certificate, due_at });
        } else {
            self.queue.push(sender, certificate);
        }
        true
    }

    /// Queues the postponed notarization once it is due, or its block is no longer being verified.
    pub fn end_postponement(&mut self, context: &Context, simplex: &Simplex) {
        let has_ended = |check: &mut PostponedCheck| {
            context.now >= check.due_at || !simplex.is_verifying_block_of(&check.certificate.vote)
        };
        if let Some(PostponedCheck { sender, certificate, .. }) = self.postponed.take_if(has_ended)
        {
            self.queue.push(sender, certificate);
        }
    }

    /// Returns whether a certificate of a sender that is not throttled awaits its check.
    pub fn has_queued_certificate(&self) -> bool {
        self.queue.get_deadline() == MonotonicTime(0)
    }

    /// Returns whether a delegated check may prove that the vote log is old.
    pub fn is_checking_own_signature(&self, context: &Context, simplex: &Simplex) -> bool {
        self.checks.iter().any(|check| shows_missing_vote(context, simplex, &check.certificate))
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        let due_at = self.postponed.as_ref().map_or(MonotonicTime::MAX, |check| check.due_at);
        if self.has_check_capacity(true) { self.queue.get_deadline().min(due_at) } else { due_at }
    }

    pub fn verify_next(&mut self, context: &mut Context, simplex: &Simplex) -> CertificateVerdict {
        if !self.has_check_capacity(true) {
            return CertificateVerdict::NoneQueued;
        }
        let Some((sender, certificate)) =
            self.queue.pop_needed(context.now, |queued| is_needed(context, simplex, queued))
        else {
            return CertificateVerdict::NoneQueued;
        };
        if self.is_relaying {
            self.delegate_check(context, simplex, sender, certificate);
        } else if context.get_committee().verify_vote_certificate(&certificate).is_ok() {
            return CertificateVerdict::Valid(certificate);
        } else {
            self.record_failure(context, sender);
        }
        CertificateVerdict::NotAccepted
    }

    /// Ends a delegated check. Returns `certificate` if it is valid.
    pub fn finish_check(
        &mut self,
        context: &mut Context,
        certificate: VoteCertificate,
        is_valid: bool,
    ) -> Option<VoteCertificate> {
        let index = self.checks.iter().position(|check| check.certificate == certificate)?;
        let DelegatedCheck { sender, is_urgent, alternatives, .. } = self.checks.swap_remove(index);
        if let Some((sender, certificate)) = self.waiting.take_if(|_| !is_urgent) {
            self.queue.push(sender, certificate);
        }
        if !is_valid {
            alternatives.into_iter().for_each(|(sender, other)| self.queue.push(sender, other));
            self.record_failure(context, sender);
        }
        is_valid.then_some(certificate)
    }

    fn has_check_capacity(&self, is_urgent: bool) -> bool {
        let limit = if is_urgent { MAX_URGENT_CHECK_COUNT } else { MAX_DEFERRED_CHECK_COUNT };
        self.checks.iter().filter(|check| check.is_urgent == is_urgent).count() < limit
    }

    fn delegate_check(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        certificate: VoteCertificate,
    ) {
        let chain = simplex.get_chain();
        let view_count = MAX_DEFERRED_VIEW_COUNT + context.topology.lookahead;
        let last_deferred_view = View(chain.get_finalized_view().0 + view_count);
        let is_urgent = !matches!(certificate.vote, Vote::Finalize(_))
            || certificate.vote.get_view() > chain.get_tip_view().min(last_deferred_view);
        if self.checks.iter().any(|check| check.certificate == certificate) {
            return;
        }
        if let Some(check) =
            self.checks.iter_mut().find(|it| it.certificate.vote == certificate.vote)
            && !shows_missing_vote(context, simplex, &certificate)
        {
            check.alternatives.insert(sender, certificate);
            return;
        }
        let view = certificate.vote.get_view();
        if self.has_check_capacity(is_urgent) {
            let request = Output::VerifyCertificate { certificate: certificate.clone(), is_urgent };
            context.outputs.push(request);
            self.checks.push(DelegatedCheck {
                sender,
                certificate,
                is_urgent,
                alternatives: BTreeMap::new(),
            });
        } else if self.waiting.as_ref().is_none_or(|(_, other)| other.vote.get_view() < view) {
            self.waiting = Some((sender, certificate));
        }
    }

    fn record_failure(&mut self, context: &mut Context, sender: MemberIndex) {
        self.queue.record_failure(sender, context.now);
        if !(self.is_relaying && context.is_in_own_row(sender)) {
            context.peers.ban_member(sender);
        }
    }
}

fn is_well_formed(context: &Context, certificate: &VoteCertificate) -> bool {
    let committee = context.get_committee();
    let has_signature_count = match &certificate.signature {
        QuorumSignature::Aggregate(_) => true,
        QuorumSignature::List { signers, signatures } => {
            committee.get_tier() == Tier::OrderLog && signatures.len() == signers.count_signers()
        }
    };
    has_signature_count && committee.check_signers(certificate.signature.get_signers()).is_ok()
}

/// Returns whether `certificate` advances the chain, or proves that the vote log is old.
fn is_needed(context: &Context, simplex: &Simplex, certificate: &VoteCertificate) -> bool {
    simplex.get_chain().needs_certificate(&certificate.vote)
        || shows_missing_vote(context, simplex, certificate)
}

fn shows_missing_vote(context: &Context, simplex: &Simplex, certificate: &VoteCertificate) -> bool {
    certificate.signature.get_signers().contains(context.get_own_index())
        && simplex.is_vote_missing(&certificate.vote)
}
