//! Everything that moves a chain's committed block: commits, replays and installations.

use std::sync::Arc;

use bexley_consensus::{VoteRecord, count_failed_views};
use bexley_types::{
    Block, BlockHeader, BlockHeight, FinalityProof, FinalizedBlock, MonotonicTime, Payload, Tier,
    client_protocol::Response,
};

use super::{
    Application, Chain, CommitSource, CompleteBlock, State, backlog::estimate_transit_us,
    state::Lifecycle, sync::MAX_READY_LAG_US, voter::Voter,
};
use crate::{
    ProvenBlock,
    context::Context,
    executor::{Command, ExecutorEvent},
};

impl<A: Application> Chain<A> {
    /// Returns whether blocks may extend the committed one, which no snapshot is about to replace.
    pub(super) fn accepts_blocks(&self) -> bool {
        self.state.is_intact() && !self.synchronizer.is_downloading()
    }

    /// Commits at most one block. Returns whether another is ready.
    pub(super) fn commit_next_block(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
    ) -> bool {
        if std::mem::take(&mut self.resumes_replay) || self.take_replay_retry(context) {
            self.resume_replay(context, application);
        }
        let Some(next) = self.find_next_final_block(context.now, application) else { return false };
        if self.is_executor_full() {
            return true;
        }
        let (header, committed) = (next.block.get_header(), self.state.get_header());
        if header.parent_digest != self.get_committed().get_digest()
            || header.height != committed.height.next()
            || (header.epoch != committed.epoch) != committed.ends_epoch()
        {
            self.mark_diverged("a final block does not extend the committed block");
            return false;
        }
        let Some(finalized) = self.backlog.take_final_block(application, next) else {
            return false;
        };
        self.commit_block(context, application, Arc::new(finalized), CommitSource::Network);
        self.find_next_final_block(context.now, application).is_some()
    }

    fn find_next_final_block(
        &mut self,
        now: MonotonicTime,
        application: &A,
    ) -> Option<CompleteBlock<A::Payload>> {
        self.accepts_blocks()
            .then(|| self.backlog.find_next_final_block(now, &self.state, application))?
    }

    pub(super) fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        finalized: Arc<FinalizedBlock<A::Payload>>,
        source: CommitSource,
    ) {
        let header = finalized.block.get_header();
        assert_eq!(
            (header.height, header.parent_digest),
            (self.get_height().next(), self.get_committed().get_digest()),
            "a committed block is the child of the previous one"
        );
        let proven = ProvenBlock { block: finalized.block.clone(), proof: finalized.proof.clone() };
        if source == CommitSource::Network {
            let is_proposer = self.voter.get_member_index() == Some(header.proposer);
            if is_proposer && A::TIER == Tier::Settlement {
                let duration_us = context.wall_time.get_us_since(header.timestamp);
                context.record_duration("stage_finalize_seconds", duration_us);
            }
            let is_root =
                is_proposer || self.voter.is_root_near_matchers(&finalized.block.get_reference());
            self.server.announce_block(context, &proven, &finalized.payloads, is_root);
            let is_in_vote_log = (self.backlog.get_pool().get_block(&finalized.block.get_digest()))
                .is_some_and(|pooled| pooled.is_logged());
            // A voter acks and signs for the block, and deferral protects it from nothing.
            let is_voter = self.voter.is_voting()
                && self.voter.get_committee().is_some_and(|it| it.get_epoch() == header.epoch);
            let is_trusted = is_in_vote_log || is_voter;
            if is_trusted {
                Self::log_proof(context, &finalized.proof);
            }
            self.resumes_replay =
                !self.history.append_block(context, application, &finalized, is_trusted);
            context.increment_counter(A::METRIC_NAMES.blocks, 1);
            context.increment_counter(A::METRIC_NAMES.skipped_views, count_failed_views(header));
            let interval_us = header.timestamp.get_us_since(self.state.get_header().timestamp);
            if !finalized.payloads.is_empty() {
                self.pacer.record_block(interval_us);
            }
            self.pacer.record_transactions(interval_us, finalized.block.get_transactions().len());
            self.state.pace =
                self.pacer.compute_pace(&self.state.config, self.voter.is_wide_area());
        } else {
            self.history.discard_deferred_blocks();
        }
        self.state.committed = finalized.block.clone();
        (self.state.committed_at, self.state.tip) = (context.now, Some(proven));
        context.record_final_timestamp(A::TIER, header.timestamp);
        let commands = application.commit_block(context, &finalized, source);
        self.run_commands(context, application, commands, source);
        self.check_published_root();
        let payload_bytes: usize = finalized.payloads.iter().map(Payload::count_bytes).sum();
        self.checkpoints.add_payload_bytes(payload_bytes as u64);
        self.state.transit_us = estimate_transit_us(A::TIER, payload_bytes);
        self.capture_due_checkpoint(context, application, source);
        if source == CommitSource::Network {
            self.synchronizer.record_commit(context, &self.state);
        }
        let lag_us = self.synchronizer.compute_block_age_us(context, &self.state);
        if source == CommitSource::Network
            && self.state.lifecycle == Lifecycle::CatchingUp
            && !self.backlog.is_restored(header.height)
            && self.backlog.get_final_height().0 <= header.height.0 + 1
            && lag_us <= MAX_READY_LAG_US + context.environment.config.clock_tolerance_us
        {
            self.state.lifecycle = Lifecycle::Ready;
        }
        let events = self.voter.handle_commit(context, &finalized);
        self.backlog.record_commit(finalized);
        self.handle_voter_events(context, application, events);
    }

    /// The next vote's sync covers these records, seconds before the block log's. They let the node commit
    /// its logged blocks after a power loss.
    fn log_proof(context: &mut Context<'_>, proof: &FinalityProof) {
        let epoch = proof.certificate.epoch;
        // The commit of the child logs the next header.
        if let Some(child) = proof.descendants.first() {
            Voter::<A>::append_record(context, epoch, VoteRecord::Header(child.clone().into()));
        }
        Voter::<A>::append_record(
            context,
            epoch,
            VoteRecord::Certificate(proof.certificate.clone()),
        );
    }

    /// Removes the blocks that the committed one has passed from the backlog.
    pub(super) fn discard_passed_blocks(&mut self, context: &mut Context<'_>) {
        self.stranded.add_blocks(context, &self.state, &self.backlog);
        self.backlog.discard_stale_blocks(self.state.get_header());
    }

    /// Replaces the state, and replays whatever stored blocks follow `header`.
    pub fn install_state(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        header: BlockHeader,
        state: State<A>,
    ) {
        tracing::info!(tier = ?A::TIER, height = %header.height, "installing a state");
        // The events of earlier commands concern the old state.
        self.run_commands(context, application, [], CommitSource::Replay);
        self.history.store_deferred_blocks(context, application);
        self.history.discard_deferred_blocks();
        self.synchronizer.restart_from_committed_block();
        self.state.committed = Block::from_header(header.clone());
        (self.state.committed_at, self.state.tip) = (context.now, None);
        self.state.lifecycle = Lifecycle::CatchingUp;
        self.discard_passed_blocks(context);
        let install = Command::Install(Box::new((header, state)));
        self.run_commands(context, application, [install], CommitSource::Replay);
        self.capture_due_checkpoint(context, application, CommitSource::Replay);
        self.replay_stored_blocks(context, application);
    }

    pub(super) fn install_download(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        restored: Option<(BlockHeader, State<A>)>,
    ) {
        let Some(checkpoint) = self.synchronizer.get_restoring_checkpoint() else {
            return;
        };
        let Some((header, state)) = restored else {
            tracing::error!(tier = ?A::TIER, "a downloaded snapshot does not load");
            return self.synchronizer.restart_from_committed_block();
        };
        self.checkpoints.record_download::<A>(context, checkpoint);
        self.synchronizer.record_installation(context.now, &header);
        self.install_state(context, application, header, state);
    }

    /// Captures the state if the committed block starts a checkpoint, or a local snapshot is due.
    pub(super) fn capture_due_checkpoint(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        source: CommitSource,
    ) {
        if self.state.is_intact()
            && self.checkpoints.begin_capture(context.environment, &self.state)
        {
            let capture = Command::Capture(Box::new(self.state.get_header().clone()));
            self.run_commands(context, application, [capture], source);
        }
    }

    pub(super) fn check_published_root(&mut self) {
        if !self.checkpoints.check_published_root(self.state.get_header()) {
            self.mark_diverged("this node's snapshot differs from the published checkpoint");
        }
    }

    /// Stops answering and notarizing until a published snapshot replaces the state.
    pub fn mark_diverged(&mut self, reason: &str) {
        if self.state.is_intact() {
            tracing::error!(tier = ?A::TIER, height = %self.get_height(), reason, "state diverged");
            self.state.lifecycle = Lifecycle::Diverged;
            self.checkpoints.record_divergence();
        }
    }

    /// Except during `poll_startup`, a replay runs `commands` before it returns.
    fn run_commands(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        commands: impl IntoIterator<Item = Command<A::Machine>>,
        source: CommitSource,
    ) {
        if source == CommitSource::Network || self.is_starting() {
            application.get_executor().submit_commands(context, commands);
        } else {
            application.get_executor().run_commands_now(commands);
            self.handle_executor_events(context, application);
        }
    }

    pub(super) fn handle_executor_events(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
    ) {
        while let Some(event) = application.get_executor_mut().take_event() {
            self.executed_height = application.get_executor().get_finalized_height();
            match event {
                ExecutorEvent::Finished(outcome) => {
                    tracing::trace!(tier = ?A::TIER, "executed");
                    application.apply_outcome(context, outcome);
                }
                ExecutorEvent::Halted(reason) => self.mark_diverged(&reason),
                ExecutorEvent::Captured(header, state) => {
                    if self.state.is_intact()
                        && self.synchronizer.get_restoring_checkpoint().is_none()
                    {
                        self.checkpoints.queue_scan::<A>(context, *header, state);
                    }
                }
                ExecutorEvent::Answered(caller, response) => {
                    // The read may have seen blocks that were committed after its query arrived.
                    let answer =
                        self.check_readable(application, BlockHeight(0)).map(|()| response);
                    context.send_response(caller, answer.unwrap_or_else(Response::Error));
                }
            }
        }
        // An event that precedes the installation of a lower snapshot still has the old height.
        assert!(self.executed_height <= self.get_height(), "only a committed block is finalized");
    }
}
