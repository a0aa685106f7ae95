//! Passes a chain's messages, completions and polls to its components, and acts on their events.

use bexley_consensus::VoteRecord;
use bexley_types::{FinalizedBlock, MonotonicTime, NodeKey, Tier, Vote};

use super::{
    Application, Chain, ChainCompletion,
    proposer::{BuildRequest, ProposalInputs, VerificationRequest, has_scan_reports},
    server::ServedData,
    state::Lifecycle,
    sync::{Announcement, ReceivedHistory, SyncEvent},
    voter::{Voter, VoterEvent},
};
use crate::{ChainMessage, ProvenBlock, context::Context};

impl<A: Application> Chain<A> {
    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        sender: NodeKey,
        message: ChainMessage<A::Payload>,
    ) {
        if let ChainMessage::GetManifest { height } | ChainMessage::GetChunks { height, .. } =
            message
        {
            self.checkpoints.record_read(context.now, height);
        }
        let Self { state, backlog, voter, synchronizer, history, server, .. } = self;
        match message {
            ChainMessage::Consensus { epoch, message }
                if A::TIER == Tier::OrderLog && epoch < state.get_header().epoch =>
            {
                if let Some(committee) = application.get_committee(epoch)
                    && committee.find_member(&sender).is_some()
                    && server.admit_requests(context, &sender, 1)
                {
                    self.stranded.handle_message(context, state, &committee, sender, message);
                }
            }
            ChainMessage::Consensus { epoch, message } => {
                let events = voter.handle_message(context, state, sender, epoch, message);
                self.handle_voter_events(context, application, events);
            }
            ChainMessage::Block(block) => {
                backlog.handle_fetched_block(state, application, sender, block);
            }
            ChainMessage::Payloads(payloads) => backlog.handle_fetched_payloads(sender, &payloads),
            ChainMessage::Announcement { block, payloads, sent_at } => {
                let announced = Announcement { block, payloads, sent_at };
                synchronizer.handle_announcement(
                    context,
                    state,
                    application,
                    backlog,
                    sender,
                    announced,
                );
            }
            ChainMessage::History { from_height, encoded_blocks, tip } => {
                let received = ReceivedHistory { from_height, encoded_blocks, tip };
                synchronizer.handle_history(context, state, application, sender, received);
            }
            ChainMessage::Manifest { height, chunk_digests } => {
                if let Some(download) = synchronizer.get_download_mut() {
                    download.handle_manifest(context.now, sender, height, chunk_digests);
                }
            }
            ChainMessage::Chunks { height, first_index, chunks } => {
                if let Some(download) = synchronizer.get_download_mut() {
                    download.handle_chunks(context.now, sender, height, first_index, chunks);
                }
            }
            ChainMessage::DurableHeights(heights) => {
                history.handle_durable_heights(context, state, sender, heights);
            }
            ChainMessage::StoredHeights(runs) => history.handle_stored_heights(sender, runs),
            ChainMessage::Ancestors { end_height, encoded_blocks: blocks } => {
                history.handle_ancestors(context, state, application, sender, end_height, blocks);
            }
            ChainMessage::ScanFinished { height } => {
                if let Some(committee) = voter.get_committee()
                    && let Some(member) = committee.find_member(&sender)
                {
                    let reports = self.checkpoints.get_reports_mut();
                    reports.record_report(committee.get_epoch(), member, height);
                }
            }
            ChainMessage::RootHolders(gossip) => {
                let is_neighbor = voter.get_neighbors().is_some_and(|it| it.contains(&sender));
                if is_neighbor && voter.is_in_grid() {
                    self.checkpoints.get_reports_mut().record_gossip(&gossip);
                }
            }
            // The matcher role takes the answers to its own query.
            ChainMessage::CurrentView { .. } => {}
            request => {
                let data =
                    ServedData { state, application, pool: backlog.get_pool(), voter, history };
                server.serve_request(context, data, sender, request);
            }
        }
    }

    pub fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        peer: &NodeKey,
        is_connected: bool,
    ) {
        let events = self.voter.handle_link_change(context, peer, is_connected);
        self.handle_voter_events(context, application, events);
        if !is_connected {
            self.synchronizer.handle_link_loss(peer);
        }
    }

    pub fn handle_vote_log_sync(&mut self, context: &mut Context<'_>, application: &A) {
        let events = self.voter.handle_vote_log_sync(context);
        self.handle_voter_events(context, application, events);
    }

    pub fn handle_completion(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        completion: ChainCompletion<A>,
    ) {
        match completion {
            ChainCompletion::ExecutorAdvanced { .. } => {
                self.handle_executor_events(context, application)
            }
            ChainCompletion::CertificateVerified {
                certificate,
                is_valid,
                is_urgent,
                requested_at,
            } => {
                if is_valid {
                    self.pacer.record_certificate(&certificate.vote, requested_at);
                    self.record_block_latency(&certificate.vote, requested_at);
                }
                if is_valid && is_urgent {
                    self.pacer.record_check(context.now.get_us_since(requested_at));
                }
                let events = self.voter.handle_certificate_verdict(context, certificate, is_valid);
                self.handle_voter_events(context, application, events);
            }
            ChainCompletion::BlocksVerified(verified) => {
                let events = (self.synchronizer).handle_verified_blocks(
                    context,
                    &self.state,
                    application,
                    *verified,
                );
                events.into_iter().for_each(|event| self.handle_sync_event(application, event));
            }
            ChainCompletion::ResponseRead { peer, response } => {
                self.server.send_read_response(context, peer, response);
            }
            ChainCompletion::SliceScanned(result) => {
                if self.checkpoints.handle_scanned_slice(context, result) {
                    self.check_published_root();
                }
                self.checkpoints.poll::<A>(context);
            }
            ChainCompletion::ChunksWritten(job) => {
                if let Some(download) = self.synchronizer.get_download_mut() {
                    download.handle_written_chunks(job);
                }
            }
            ChainCompletion::DownloadStored => {
                tracing::info!(tier = ?A::TIER, "downloaded a snapshot");
                self.synchronizer.restore_stored_snapshot(context);
            }
            ChainCompletion::SnapshotRestored(restored) => {
                self.install_download(context, application, restored.map(|boxed| *boxed));
            }
            ChainCompletion::SnapshotsReloaded(reload) => {
                self.install_reloaded_snapshot(context, application, *reload);
            }
            ChainCompletion::BlocksRead(read) => self.history.handle_read_blocks(context, read),
            ChainCompletion::BlocksInserted(inserted) => {
                self.history.handle_inserted_blocks(context, inserted);
            }
            ChainCompletion::BlocksRelisted { has_new_blocks } => {
                self.history.handle_relisted_blocks(context, &self.state, has_new_blocks);
                if has_new_blocks {
                    self.resumes_replay = true;
                    self.checkpoints.reconsider_snapshots();
                }
            }
            ChainCompletion::StrandedBlocksStored(keys) => {
                self.stranded.handle_stored_blocks(context, &keys);
            }
            ChainCompletion::SnapshotsDeleted => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>, application: &mut A) {
        let (events, yields) = self.voter.poll(context);
        self.handle_voter_events(context, application, events);
        if yields {
            return context.schedule_poll(context.now);
        }
        if self.synchronizer.discard_untrusted_tip(application) {
            self.backlog.reset_final_height(self.get_height());
        }
        self.stranded.poll(context, application, &self.history);
        self.history.poll_repair(context, &self.state, application);
        self.synchronizer.poll_continuation(context, &self.state, |height| {
            self.backlog.has_final_block(application, height)
        });
        self.backlog.begin_fetch_round();
        let is_follower = self.voter.get_committee().is_none();
        let is_in_bulk_transfer =
            self.synchronizer.poll_bulk_transfer(context.now, &self.state, is_follower);
        if !self.commit_next_block(context, application) {
            self.poll_proposals(context, application);
            if !is_in_bulk_transfer {
                self.backlog.send_due_fetches(context, &self.state, application, &self.voter);
            }
            self.synchronizer.poll_catch_up(context, &self.state, self.backlog.get_final_height());
        } else if !self.is_executor_full() {
            context.schedule_poll(context.now);
        }
        if is_follower && !is_in_bulk_transfer {
            self.synchronizer.poll_subscription(context, &self.state);
            self.synchronizer.poll_tip_probe(context, &self.state, self.backlog.get_final_height());
        }
        self.checkpoints.poll::<A>(context);
        let has_reports = has_scan_reports(application);
        self.checkpoints.poll_reports(context, self.state.get_header(), &self.voter, has_reports);
        self.log_stall(context);
        self.poll_download(context, application);
        if self.accepts_blocks() {
            let max_generation = self.synchronizer.get_started_generation();
            self.checkpoints.poll_reload::<A>(context, &self.state, max_generation);
        }
        self.history.poll(context, &self.state, &mut self.checkpoints);
    }

    /// Votes on the current proposal, and builds this node's, as far as their inputs are here.
    fn poll_proposals(&mut self, context: &mut Context<'_>, application: &mut A) {
        let Some(view) = self.voter.get_view().filter(|_| self.accepts_blocks()) else { return };
        let Self { state, checkpoints, backlog, voter, proposer, .. } = self;
        let inputs = ProposalInputs { state, checkpoints, backlog, application };
        if let Some(review) = proposer.poll_verification(context, inputs, view) {
            if let Some(proposal) = review.unlogged {
                backlog.add_logged_block(proposal.block.clone(), &proposal.payloads);
                Voter::<A>::append_block(context, proposal);
            }
            let events = match review.is_valid {
                Some(is_valid) => voter.handle_verdict(context, review.block, is_valid),
                None => voter.log_vote(context, review.block),
            };
            self.handle_voter_events(context, application, events);
        }

        let Self { state, checkpoints, backlog, voter, proposer, .. } = self;
        let inputs = ProposalInputs { state, checkpoints, backlog, application };
        let view = voter.get_view().unwrap_or(view);
        if let Some(proposal) = proposer.poll_build(context, inputs, view) {
            checkpoints.get_reports_mut().record_proposal(proposal.block.get_header());
            backlog.add_logged_block(proposal.block.clone(), &proposal.payloads);
            let events = voter.propose_block(context, proposal);
            self.handle_voter_events(context, application, events);
        }
    }

    pub(super) fn handle_voter_events(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        events: Vec<VoterEvent>,
    ) {
        let epoch = self.voter.get_committee().map(|committee| committee.get_epoch());
        let Some((epoch, proposer)) = epoch.zip(self.voter.get_member_index()) else { return };
        for event in events {
            context.schedule_poll(context.now);
            match event {
                VoterEvent::BuildRequested { view, parent, consensus_data, max_wait_us } => {
                    let requested_at = context.now;
                    // In one site, the wait for the parent's finality paces a term's first block.
                    let term_ended_at = parent
                        .filter(|parent| self.voter.is_wide_area() && parent.view.next() == view)
                        .and_then(|parent| self.voter.find_proposal(&parent.digest))
                        .filter(|(header, _)| header.proposer != proposer)
                        .map(|(_, arrived_at)| arrived_at);
                    let request = BuildRequest {
                        epoch,
                        view,
                        proposer,
                        parent,
                        consensus_data,
                        requested_at,
                        term_ended_at,
                        due_at: requested_at.add_us(max_wait_us),
                    };
                    self.proposer.request_build(request);
                }
                VoterEvent::BlockReceived(block) => {
                    self.backlog.add_block(&self.state, application, block);
                }
                VoterEvent::VerificationRequested { block, arrived_at } => {
                    let received_at = context.wall_time;
                    self.checkpoints.get_reports_mut().record_proposal(block.get_header());
                    self.proposer.request_verification(VerificationRequest {
                        block,
                        received_at,
                        arrived_at,
                    });
                }
                VoterEvent::FinalizeVoteLogged(vote) => {
                    self.backlog.add_record(epoch, &VoteRecord::Vote(vote));
                }
                VoterEvent::Finalized(certificate) => {
                    // A root has formed it, and requested no check.
                    self.record_block_latency(&certificate.vote, context.now);
                    self.backlog.record_finalization(&self.state, certificate);
                }
            }
        }
    }

    /// Paces a grid by the blocks with payloads. `vote` is that of a valid certificate.
    fn record_block_latency(&mut self, vote: &Vote, received_at: MonotonicTime) {
        if let Vote::Finalize(block) = vote
            && self.voter.find_grid_round_us().is_some()
            && let Some((header, arrived_at)) = self.voter.find_proposal(&block.digest)
            && !header.payload_digests.is_empty()
        {
            self.pacer.record_latency(block.view, received_at.get_us_since(arrived_at));
        }
    }

    fn handle_sync_event(&mut self, application: &mut A, event: SyncEvent<A::Payload>) {
        match event {
            SyncEvent::TipSeen(height) => self.backlog.record_final_height(height),
            SyncEvent::FellBehind => {
                if self.is_ready() {
                    self.state.lifecycle = Lifecycle::CatchingUp;
                }
            }
            SyncEvent::BlockVerified { sender, block, is_old_history } => {
                let is_new = self.backlog.add_final_block(&self.state, application, sender, &block);
                let (ProvenBlock { block, proof }, payloads) = *block;
                if !is_new && is_old_history && block.get_header().height <= self.get_height() {
                    application.handle_old_block(FinalizedBlock { block, proof, payloads });
                }
            }
        }
    }

    fn poll_download(&mut self, context: &mut Context<'_>, application: &mut A) {
        if self.synchronizer.poll_download(context, &self.state) {
            self.checkpoints.cancel_scans();
            // The new state reuses the memory of the old one. Until now, a replay could need that.
            if self.state.lifecycle != Lifecycle::Discarded && application.discard_state(context) {
                self.state.lifecycle = Lifecycle::Discarded;
            }
        }
    }
}
