//! Builds this node's proposals and verifies other leaders', when consensus asks.

use bexley_types::{
    Block, BlockHeader, BlockReference, Digest, Epoch, MAX_BLOCK_BATCH_BYTES, MemberIndex,
    MonotonicTime, Payload, RulesVersion, Timestamp, View,
};

use super::{
    Application, Build, CompleteBlock, Verdict,
    backlog::Backlog,
    checkpoints::{
        Checkpoints, advance_checkpoints, advance_suspended_checkpoints,
        apply_checkpoint_suspension, is_book_start,
    },
    state::ChainState,
};
use crate::context::Context;

const CLOCK_STEP: &str = "the confirmation of a clock step";

pub(super) struct BuildRequest {
    pub epoch: Epoch,
    pub view: View,
    pub proposer: MemberIndex,
    pub parent: Option<BlockReference>,
    pub consensus_data: Vec<u8>,
    pub requested_at: MonotonicTime,
    /// When the previous leader's last proposal arrived, if the block interval counts from it.
    pub term_ended_at: Option<MonotonicTime>,
    /// From then on, the block waits neither for content nor for its parent's finality.
    pub due_at: MonotonicTime,
}

pub(super) struct VerificationRequest {
    pub block: Block,
    pub received_at: Timestamp,
    /// Of the proposal. With pipelining, the request can follow much later.
    pub arrived_at: MonotonicTime,
}

/// A step in the verification of a proposal.
pub(super) struct Review<P> {
    pub block: BlockReference,
    /// Present once for each block that is or may be valid. It belongs in the vote log.
    pub unlogged: Option<CompleteBlock<P>>,
    /// `None` while the executor checks the block.
    pub is_valid: Option<bool>,
}

/// What a proposal is built from and checked against.
pub(super) struct ProposalInputs<'a, A: Application> {
    pub state: &'a ChainState,
    pub checkpoints: &'a Checkpoints,
    pub backlog: &'a mut Backlog<A>,
    pub application: &'a mut A,
}

/// Holds the newest request of each kind, until it is answered or its view has passed.
#[derive(Default)]
pub(super) struct Proposer {
    build_request: Option<BuildRequest>,
    /// When the executor began the requested block.
    build_started_at: Option<MonotonicTime>,
    /// When the last proposal was begun.
    proposed_at: MonotonicTime,
    /// Whether that proposal left batches waiting, which halves the next block interval.
    was_full: bool,
    /// Of that proposal.
    transaction_count: usize,
    verification_request: Option<VerificationRequest>,
    /// Whether a `Review` has held the requested block.
    is_request_logged: bool,
    /// What the requested block's verification last waited for.
    awaited_input: Option<&'static str>,
}

impl Proposer {
    pub fn request_build(&mut self, request: BuildRequest) {
        (self.build_request, self.build_started_at) = (Some(request), None);
    }

    pub fn request_verification(&mut self, request: VerificationRequest) {
        (self.verification_request, self.is_request_logged) = (Some(request), false);
    }

    pub fn get_awaited_input(&self) -> Option<&'static str> {
        let verification = self.verification_request.as_ref().and(self.awaited_input);
        verification.or(self.build_request.as_ref().map(|_| "this node's proposal"))
    }

    pub fn cancel_requests(&mut self) {
        (self.build_request, self.verification_request) = (None, None);
    }

    /// Returns the requested block once it is built.
    pub fn poll_build<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        mut inputs: ProposalInputs<'_, A>,
        current_view: View,
    ) -> Option<CompleteBlock<A::Payload>> {
        // After the block that ends the epoch is committed, the epoch needs no more blocks.
        let committed = inputs.state.get_header();
        self.build_request.take_if(|request| {
            request.view < current_view
                || (committed.ends_epoch() && committed.epoch == request.epoch)
        });
        let request = self.build_request.as_ref()?;
        let ChainState { config, pace, .. } = inputs.state;
        let previous_at = request.term_ended_at.unwrap_or(self.proposed_at);
        let interval_us = (pace.block_interval_us / if self.was_full { 2 } else { 1 })
            .min(pace.get_interval_after_us(self.transaction_count));
        let paced_at = previous_at.add_us(interval_us).min(request.due_at);
        if !context.is_due(paced_at.max(self.proposed_at.add_us(config.min_block_interval_us))) {
            return None;
        }
        match inputs.build_block(context, request)? {
            Build::Finished(complete) => {
                self.proposed_at = self.build_started_at.unwrap_or(context.now);
                (self.build_request, self.was_full) = (None, is_full(&complete));
                self.transaction_count = complete.block.get_transactions().len();
                return Some(complete);
            }
            Build::Running => _ = self.build_started_at.get_or_insert(context.now),
            Build::Waiting => self.build_started_at = None,
        }
        None
    }

    /// Returns a step when the requested block's execution starts, and one with its verdict.
    pub fn poll_verification<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        mut inputs: ProposalInputs<'_, A>,
        current_view: View,
    ) -> Option<Review<A::Payload>> {
        self.verification_request.take_if(|request| request.block.get_header().view < current_view);
        let request = self.verification_request.as_ref()?;
        let verdict = inputs.verify_proposal(context, request);
        self.awaited_input = match verdict {
            Verdict::Pending(awaited_input) => Some(awaited_input),
            _ => Some("the proposal's execution"),
        };
        let is_valid = match verdict {
            Verdict::Pending(_) => return None,
            Verdict::Executing if self.is_request_logged => return None,
            Verdict::Executing => None,
            Verdict::Valid => Some(true),
            Verdict::Invalid(reason) => {
                let BlockHeader { view, proposer, .. } = request.block.get_header();
                tracing::warn!(tier = ?A::TIER, %view, %proposer, reason, "invalid proposal");
                Some(false)
            }
        };
        let (block, mut unlogged) = (request.block.get_reference(), None);
        if is_valid != Some(false) && !self.is_request_logged {
            let ProposalInputs { state, backlog, application, .. } = inputs;
            unlogged = Some(backlog.complete_proposal(state, application, &request.block)?);
            self.is_request_logged = true;
        }
        self.verification_request.take_if(|_| is_valid.is_some());
        Some(Review { block, unlogged, is_valid })
    }
}

/// Releases before rules version 4 report no finished scans.
pub(super) fn has_scan_reports(application: &impl Application) -> bool {
    application.get_rules_version() >= RulesVersion::V4
}

/// A batch can take a quarter of a block.
fn is_full<P: Payload>(CompleteBlock { block, payloads }: &CompleteBlock<P>) -> bool {
    let payload_bytes: usize = payloads.iter().map(Payload::count_bytes).sum();
    block.get_header().as_settlement().is_some() && payload_bytes > MAX_BLOCK_BATCH_BYTES * 3 / 4
}

fn get_parent_view(parent: &BlockHeader, epoch: Epoch) -> View {
    if parent.epoch == epoch { parent.view } else { View(0) }
}

/// Returns `None` unless a proposal arrived after its `deadline`. It stays pending if an unconfirmed
/// step of the system clock would make it timely: the final block that confirmed the step to the leader
/// is about to arrive, and a split vote costs a whole view timeout.
fn check_timestamp_lag(
    deadline: Timestamp,
    received_at: Timestamp,
    earliest_wall_time: Timestamp,
) -> Option<Verdict> {
    (received_at > deadline).then(|| match earliest_wall_time <= deadline {
        true => Verdict::Pending(CLOCK_STEP),
        false => Verdict::Invalid("timestamp lags this node's clock".into()),
    })
}

impl<A: Application> ProposalInputs<'_, A> {
    /// Returns `None` until the block is due and its ancestors are here.
    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        request: &BuildRequest,
    ) -> Option<Build<A::Payload>> {
        let parent_digest = request.parent.map_or(self.state.committed.get_digest(), |p| p.digest);
        let branch = self.backlog.collect_branch(self.state, parent_digest)?;
        let wait_us =
            self.state.pace.finality_wait_us.min(self.state.config.idle_block_interval_us / 2);
        if !branch.ancestors.is_empty()
            && !context.is_due(request.requested_at.add_us(wait_us).min(request.due_at))
        {
            return None;
        }
        // The announcement of a block that this poll committed leaves before the build.
        if !context.is_due(self.state.committed_at.add_us(1)) {
            return None;
        }
        let (parent, epoch) = (branch.parent.get_header(), request.epoch);
        let parent_view = get_parent_view(parent, epoch);
        if parent_view != request.parent.map_or(View(0), |parent| parent.view) {
            return None;
        }
        let trend = context.get_timestamp_trend(A::TIER);
        let timestamp =
            context.wall_time.max(trend.get_min_proposal(context.now, parent.timestamp));
        if context.is_jump_contradicted(A::TIER, parent.timestamp, timestamp) {
            return None;
        }
        let height = parent.height.next();
        let parameters = &context.environment.genesis.parameters;
        // The previous view may have failed for a root that its voters lacked, or for the optional
        // step, which voters of release 0.3.0 refuse.
        let is_next_view = request.view == parent_view.next();
        let root = match is_book_start(parent) {
            true => self.checkpoints.get_root(parent.checkpoints.started_height),
            false => (self.checkpoints)
                .find_publishable_root(parent, has_scan_reports(self.application))
                .filter(|_| is_next_view),
        };
        let checkpoints = match is_next_view && self.application.precedes_book_start(parent) {
            true => advance_suspended_checkpoints(parameters, parent, timestamp, root),
            false => advance_checkpoints(parameters, parent, timestamp, root),
        };
        let header = BlockHeader {
            epoch,
            view: request.view,
            height,
            parent_view,
            parent_digest,
            proposer: request.proposer,
            timestamp,
            consensus_data: request.consensus_data.clone(),
            checkpoints,
            payload_digests: Vec::new(),
            transactions_digest: Digest::ZERO,
            content: parent.content.clone(),
        };
        let allows_empty = context.is_due(request.due_at);
        Some(self.application.build_block(context, &branch, header, allows_empty))
    }

    pub fn verify_proposal(
        &mut self,
        context: &mut Context<'_>,
        request: &VerificationRequest,
    ) -> Verdict {
        let header = request.block.get_header();
        let tolerance_us = context.environment.config.clock_tolerance_us;
        if A::REFUSES_LAGGING_TIMESTAMP
            && let Some(verdict) = check_timestamp_lag(
                header.timestamp.add_us(tolerance_us),
                request.received_at.min(context.wall_time),
                context.earliest_wall_time,
            )
        {
            return verdict;
        }
        // Ancestors are trusted, because consensus accepts only a notarized parent. It has no
        // certificate for the parent of an epoch's first block.
        if header.parent_view == View(0)
            && header.parent_digest != self.state.committed.get_digest()
        {
            return Verdict::Invalid("parent_view is 0, but the parent is not committed".into());
        }
        let complete = self.backlog.complete_proposal(self.state, self.application, &request.block);
        let Some(branch) = self.backlog.collect_branch(self.state, header.parent_digest) else {
            return Verdict::Pending("the proposal's ancestors");
        };
        let parent_timestamp = branch.parent.get_header().timestamp;
        let trend_limit =
            context.get_timestamp_trend(A::TIER).get_limit(context.now, parent_timestamp);
        if header.timestamp > request.received_at.add_us(tolerance_us).max(trend_limit) {
            return Verdict::Invalid("timestamp is ahead of this node's clock".into());
        }
        if context.is_jump_contradicted(A::TIER, parent_timestamp, header.timestamp) {
            return Verdict::Pending(CLOCK_STEP);
        }
        let verdict = self.verify_header(context, branch.parent.get_header(), header);
        if !matches!(verdict, Verdict::Valid) {
            return verdict;
        }
        let Some(complete) = complete else { return Verdict::Pending("the proposal's payloads") };
        tracing::trace!(tier = ?A::TIER, "fetched {}", header.view);
        match self.application.verify_block(context, &branch, &complete) {
            Verdict::Valid => {
                (self.application.find_omission(context, &complete, request.arrived_at)).map_or(
                    Verdict::Valid,
                    |reason| {
                        context.increment_counter("omitting_blocks_refused_total", 1);
                        Verdict::Invalid(reason.into())
                    },
                )
            }
            verdict => verdict,
        }
    }

    fn verify_header(
        &self,
        context: &Context<'_>,
        parent: &BlockHeader,
        header: &BlockHeader,
    ) -> Verdict {
        if header.get_tier() != A::TIER
            || header.height != parent.height.next()
            || header.parent_view != get_parent_view(parent, header.epoch)
            || header.timestamp < parent.timestamp
        {
            return Verdict::Invalid("tier, height, parent_view or timestamp is wrong".into());
        }
        let publishes = header.checkpoints.published != parent.checkpoints.published;
        let claimed_root = header.checkpoints.published.filter(|_| publishes).map(|new| new.root);
        let parameters = &context.environment.genesis.parameters;
        let has_changed = header.checkpoints != parent.checkpoints;
        let advanced = match has_changed && self.application.precedes_book_start(parent) {
            true => {
                advance_suspended_checkpoints(parameters, parent, header.timestamp, claimed_root)
            }
            false => advance_checkpoints(parameters, parent, header.timestamp, claimed_root),
        };
        if header.checkpoints != apply_checkpoint_suspension(parent, header, advanced) {
            return Verdict::Invalid("checkpoints do not follow from the parent's".into());
        }
        if is_book_start(parent) && !publishes {
            return Verdict::Invalid("the first block after a book start publishes no root".into());
        }
        match (claimed_root, self.checkpoints.get_root(parent.checkpoints.started_height)) {
            (Some(_), None) => Verdict::Pending("this node's checkpoint scan"),
            (Some(claimed), Some(own)) if claimed != own => {
                Verdict::Invalid(format!("checkpoint root {claimed} differs from {own}"))
            }
            _ => Verdict::Valid,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lagging_proposal_is_pending_while_the_system_clock_agrees_with_it() {
        let check_lag = |received_at, earliest_wall_time| {
            check_timestamp_lag(
                Timestamp(10),
                Timestamp(received_at),
                Timestamp(earliest_wall_time),
            )
        };
        assert!(check_lag(10, 10).is_none());
        assert!(check_lag(10, 40).is_none());
        assert!(matches!(check_lag(40, 10), Some(Verdict::Pending(_))));
        assert!(matches!(check_lag(40, 11), Some(Verdict::Invalid(_))));
    }
}
