//! One member's consensus state machine. It only connects its components.
//!
//! Handlers check and store what arrives, and forward what must travel at once.
//! `run_protocol_steps` then derives the next votes from the state alone, so the order of arrival
//! does not matter.

use bexley_types::{
    BlockHeader, BlockReference, Digest, FinalityProof, MemberIndex, MonotonicTime, View, Vote,
    VoteCertificate,
};

use crate::{
    Broadcast, ConsensusConfig, Hop, Input, MAX_CERTIFICATES_PER_MESSAGE, Message, Output,
    RegionIndex, VoteRecord,
    certificate_verifier::{CertificateVerdict, CertificateVerifier},
    context::Context,
    recovery::{Recovery, RecoveryRelay},
    routing::{Formation, Router, create_router},
    simplex::{Event, Simplex},
    synchronizer::{Synchronizer, answer_sync_request},
};

pub struct Consensus {
    context: Context,
    simplex: Simplex,
    router: Box<dyn Router>,
    verifier: CertificateVerifier,
    synchronizer: Synchronizer,
    recovery: Recovery,
    recovery_relay: RecoveryRelay,
    /// The first poll since which the timers were skipped.
    busy_since: Option<MonotonicTime>,
}

impl Consensus {
    /// `records` are this epoch's entries of the vote log. They may hold duplicates.
    pub fn new(config: ConsensusConfig, records: Vec<VoteRecord>, now: MonotonicTime) -> Self {
        let mut context = Context::new(config, now);
        let router = create_router(&context);
        let mut consensus = Self {
            simplex: Simplex::new(&mut context, records),
            verifier: CertificateVerifier::new(router.is_relaying()),
            router,
            synchronizer: Synchronizer::default(),
            recovery: Recovery::new(&context.config.random_seed, now),
            recovery_relay: RecoveryRelay::default(),
            busy_since: None,
            context,
        };
        consensus.dispatch_events();
        consensus
    }

    /// Forwards and queues. Call [`Self::poll`] when the deadline has passed.
    pub fn handle_input(&mut self, now: MonotonicTime, input: Input, outputs: &mut Vec<Output>) {
        let context = &mut self.context;
        context.now = now;
        match input {
            Input::MessageReceived { sender, message } if context.is_peer(sender) => {
                self.handle_message(sender, message);
            }
            Input::LinkChanged { member, is_connected } if context.is_peer(member) => {
                self.handle_link_change(member, is_connected);
            }
            Input::MessageReceived { .. } | Input::LinkChanged { .. } => {}
            Input::BlockBuilt(block) => self.simplex.handle_built_block(context, block),
            Input::BlockLogged(block) => self.simplex.handle_logged_block(context, block),
            Input::BlockVerified { block, is_valid } => {
                self.simplex.handle_verdict(context, block, is_valid);
            }
            Input::CertificateVerified { certificate, is_valid } => {
                if let Some(certificate) =
                    self.verifier.finish_check(context, certificate, is_valid)
                {
                    self.accept_certificate(certificate);
                }
            }
            Input::RecordsSynced { record_count } => self.simplex.record_sync(record_count),
            Input::BlockCommitted { header, proof } => self.handle_commit(header, proof),
            Input::MatcherRegionChanged(region) => self.simplex.set_matcher_region(context, region),
        }
        self.run_protocol_steps();
        outputs.append(&mut self.context.outputs);
    }

    /// Fires due timers and does at most one expensive signature step, so that the caller can
    /// send between steps.
    pub fn poll(&mut self, now: MonotonicTime, outputs: &mut Vec<Output>) {
        self.context.now = now;
        let has_worked = self.router.send_finalization(&mut self.context, &self.simplex)
            || self.router.send_due_sums(&mut self.context)
            || self.simplex.sign_pending_vote(&self.context)
            || self.form_certificate()
            || self.verify_queued_certificate()
            || self.recovery.verify_next_response(&mut self.context);
        self.dispatch_events();
        // Timers wait for queued work, which may make them unnecessary, but not without bound.
        let busy_us = now.get_us_since(*self.busy_since.get_or_insert(now));
        if !has_worked || busy_us > self.simplex.get_timeouts().get_widening_delay_us() {
            self.busy_since = None;
            self.poll_timers();
        }
        self.recovery_relay.poll(&mut self.context, &self.simplex);
        self.run_protocol_steps();
        outputs.append(&mut self.context.outputs);
    }

    /// Returns when to call [`Self::poll`]. It is in the past while work is queued.
    pub fn get_deadline(&self) -> MonotonicTime {
        let Self { context, simplex, verifier, .. } = self;
        if !context.outputs.is_empty() {
            return MonotonicTime(0);
        }
        (simplex.get_deadline(context))
            .min(self.router.get_deadline())
            .min(verifier.get_deadline())
            .min(self.synchronizer.get_deadline())
            .min(self.recovery.get_deadline(context, simplex, verifier))
            .min(self.recovery_relay.get_deadline())
    }

    pub fn get_view(&self) -> View {
        self.simplex.get_view()
    }

    pub fn get_leader(&self) -> MemberIndex {
        self.simplex.get_leader()
    }

    /// Returns the header of the proposal `digest` and its arrival time, while it is stored.
    pub fn find_proposal(&self, digest: &Digest) -> Option<(&BlockHeader, MonotonicTime)> {
        let stored = self.simplex.get_proposals().find_proposal(digest)?;
        Some((stored.block.get_header(), stored.received_at))
    }

    /// Returns the leader of the next term.
    pub fn find_successor(&self) -> Option<MemberIndex> {
        self.simplex.find_successor(1)
    }

    /// Returns the member of each row through which this node's next proposal probably travels. In a mesh,
    /// that is this node.
    pub fn list_relays(&self) -> Vec<MemberIndex> {
        self.router.list_relays(&self.context, &self.simplex)
    }

    pub fn get_matcher_region(&self) -> Option<RegionIndex> {
        self.simplex.get_matcher_region()
    }

    /// Returns the median time from a proposal to its notarization.
    pub fn get_round_us(&self) -> u64 {
        self.simplex.get_timeouts().get_median_round_us()
    }

    /// Returns whether this node finalizes `block` in the matchers' region, without its leader.
    pub fn is_root_near_matchers(&self, block: &BlockReference) -> bool {
        self.router.is_finalizing_root(&self.context, block)
    }

    /// Returns whether recovery is complete.
    pub fn is_voting(&self) -> bool {
        self.simplex.get_rules().is_voting()
    }

    /// Returns `false` while only a quorum of voting members can tell this node where it may sign.
    pub fn is_vote_log_trusted(&self) -> bool {
        self.simplex.get_rules().is_log_trusted()
    }

    /// Returns the members to which this node keeps a link. The relation is symmetric.
    pub fn list_neighbors(&self) -> Vec<MemberIndex> {
        self.context.neighbors.clone()
    }

    /// Returns everything that a restart needs after older records are deleted.
    pub fn export_records(&self) -> Vec<VoteRecord> {
        self.simplex.export_records()
    }

    fn handle_message(&mut self, sender: MemberIndex, message: Message) {
        let Self { context, simplex, router, verifier, recovery, recovery_relay, .. } = self;
        if context.peers.is_banned(sender) {
            return;
        }
        match message {
            Message::Broadcast { hop, content } => self.handle_broadcast(sender, hop, content),
            Message::Vote(signed) => {
                if signed.signature.get_tier() != context.get_committee().get_tier() {
                    return context.peers.ban_member(sender);
                }
                context.peers.record_view_claim(sender, simplex.compute_signer_view(&signed.vote));
                if let Vote::Nullify(view) = signed.vote
                    && context.topology.grid.is_mesh()
                {
                    simplex.contest_view(view);
                }
                router.insert_vote(context, simplex, sender, signed);
            }
            Message::VoteSum { vote, signers, sum } => {
                router.handle_sum(context, simplex, sender, vote, signers, sum);
            }
            Message::SumRejected(vote) => router.handle_rejected_sum(context, sender, vote),
            Message::PrepareRelay { roots } => {
                router.prepare_relay(context, simplex, sender, roots)
            }
            Message::Refusal(view) => simplex.report_refusal(context, view),
            Message::SyncRequest(request) => {
                answer_sync_request(context, simplex, verifier, sender, &request);
            }
            Message::SyncResponse { certificates, header } => {
                for certificate in certificates.iter().take(MAX_CERTIFICATES_PER_MESSAGE) {
                    verifier.queue_certificate(context, simplex, sender, certificate);
                }
                if let Some(header) = header {
                    simplex.offer_header(*header);
                }
            }
            Message::RecoveryQuery { route, nonce } => {
                if recovery_relay.handle_query(context, simplex, sender, route, nonce) {
                    recovery.query_new_peer(context, simplex, sender);
                }
            }
            Message::RecoveryBatch(batch_digest) => {
                RecoveryRelay::answer_batch(context, simplex, sender, batch_digest);
            }
            Message::RecoveryBatchAnswer { batch_digest, answer, certificate } => {
                if context.is_in_own_row(sender) && answer.member == sender {
                    if let Some(certificate) = &certificate {
                        verifier.queue_certificate(context, simplex, sender, certificate);
                    }
                    recovery_relay.add_batch_answer(context, batch_digest, answer);
                }
            }
            Message::RecoveryResponse(response) => {
                if !response.is_within_limits(&context.topology.grid) {
                    return context.peers.ban_member(sender);
                }
                recovery_relay.forward_response(context, simplex, verifier, sender, &response);
                recovery.handle_response(context, simplex, verifier, sender, response);
            }
        }
    }

    fn handle_broadcast(&mut self, sender: MemberIndex, hop: Hop, content: Broadcast) {
        let Self { context, simplex, router, verifier, .. } = self;
        if !router.admit_broadcast(context, simplex, sender, &hop, &content) {
            return;
        }
        let is_accepted = match &content {
            Broadcast::Proposal(proposal) => {
                (hop == Hop::FromRelay || proposal.block.get_header().proposer == sender)
                    && simplex.handle_proposal(context, sender, proposal)
            }
            Broadcast::Certificate(certificate)
            | Broadcast::NullifyRequest { certificate: Some(certificate), .. } => {
                verifier.queue_certificate(context, simplex, sender, certificate)
            }
            Broadcast::NullifyRequest { certificate: None, .. } => true,
        };
        if is_accepted {
            if let Broadcast::NullifyRequest { view, .. } = content {
                simplex.contest_view(view);
            }
            router.relay_broadcast(context, simplex, sender, hop, content);
        }
    }

    fn handle_link_change(&mut self, member: MemberIndex, is_connected: bool) {
        let context = &mut self.context;
        // A link that was dialed on demand also closes when it is idle.
        if context.is_neighbor(member) {
            context.peers.record_link(member, is_connected);
        }
        match is_connected {
            true => self.recovery.query_new_peer(context, &self.simplex, member),
            false => self.router.route_around(context, member),
        }
    }

    fn handle_commit(&mut self, header: BlockHeader, proof: FinalityProof) {
        let epoch = self.context.get_committee().get_epoch();
        if header.epoch == epoch && proof.certificate.epoch == epoch {
            self.simplex.record_commit(header);
            self.accept_certificate(proof.certificate);
            self.recovery.request_review();
        }
    }

    /// Returns whether a vote may have had a quorum.
    fn form_certificate(&mut self) -> bool {
        match self.router.form_certificate(&mut self.context, &self.simplex) {
            Formation::NoCandidate => return false,
            Formation::Failed => {}
            Formation::Formed(certificate) => {
                self.accept_certificate(certificate.clone());
                self.router.publish_certificate(&mut self.context, &self.simplex, certificate);
            }
        }
        true
    }

    /// Returns whether it verified a certificate or delegated its check.
    fn verify_queued_certificate(&mut self) -> bool {
        match self.verifier.verify_next(&mut self.context, &self.simplex) {
            CertificateVerdict::NoneQueued => return false,
            CertificateVerdict::NotAccepted => {}
            CertificateVerdict::Valid(certificate) => self.accept_certificate(certificate),
        }
        true
    }

    /// `certificate` is verified.
    fn accept_certificate(&mut self, certificate: VoteCertificate) {
        let Self { context, simplex, router, recovery, .. } = self;
        let signers = certificate.signature.get_signers();
        if signers.contains(context.get_own_index()) {
            recovery.check_own_signature(context, simplex, &certificate.vote);
        }
        if simplex.get_chain().needs_certificate(&certificate.vote) {
            let view = certificate.vote.get_view();
            signers.iter().for_each(|member| context.peers.record_presence(member, view));
            router.observe_certificate(context, simplex, &certificate);
            simplex.accept_certificate(context, certificate);
        }
    }

    fn poll_timers(&mut self) {
        self.simplex.poll_view_timer(&self.context);
        self.dispatch_events();
        let Self { context, simplex, router, verifier, .. } = self;
        router.poll_timers(context, simplex);
        if self.synchronizer.send_due_request(context, simplex) {
            router.repeat_votes(context, simplex);
        }
        self.recovery.poll(context, simplex, verifier);
    }

    fn run_protocol_steps(&mut self) {
        self.dispatch_events();
        let Self { context, simplex, router, verifier, .. } = self;
        verifier.end_postponement(context, simplex);
        simplex.cast_finalize_vote(context);
        simplex.review_proposals(context);
        if context.now >= simplex.get_proposal_deadline(context) {
            let late_voters = router.list_late_voters(context);
            simplex.request_block(context, router.should_end_term(context), &late_voters);
        }
        if router.has_leader_failed(context, simplex) {
            simplex.abandon_view_without_proposal();
        }
        simplex.cast_nullify_vote(context);
        simplex.release_votes(context);
        self.dispatch_events();
        self.synchronizer.schedule_request(&self.context, &self.simplex);
    }

    fn dispatch_events(&mut self) {
        let Self { context, simplex, router, recovery, .. } = self;
        while let Some(event) = simplex.take_event() {
            match event {
                Event::ViewEntered { has_late_leader } => {
                    recovery.request_review();
                    router.handle_view_entry(context, simplex);
                    // A root that fails during a broadcast would otherwise cost two timeouts.
                    if has_late_leader && router.is_relaying() {
                        simplex.shorten_view(context);
                    }
                }
                Event::ViewAbandoned => router.handle_abandoned_view(context, simplex),
                Event::ChainAdvanced => router.prune_views(simplex),
                Event::ProposalReleased(proposal) => {
                    router.send_proposal(context, simplex, proposal);
                }
                Event::VoteReleased(signed) => {
                    router.send_vote(context, simplex, signed);
                    router.insert_vote(context, simplex, context.get_own_index(), signed);
                }
            }
        }
    }
}
