//! Builds this node's proposals and verifies other leaders'.

use bexley_consensus as consensus;
use bexley_types::{
    Block, BlockHeader, BlockReference, Digest, Epoch, MonotonicTime, Timestamp, View,
};

use super::{
    Application, Branch, Build, Chain, CompleteBlock, Verdict,
    checkpoint::{advance_checkpoints, apply_checkpoint_suspension},
    pool::BranchError,
};
use crate::{ChainRecord, context::Context};

pub(super) struct BuildRequest {
    pub view: View,
    pub parent: Option<BlockReference>,
    pub consensus_data: Vec<u8>,
    pub requested_at: MonotonicTime,
    /// When the executor began the block. The next block interval counts from then.
    pub started_at: Option<MonotonicTime>,
}

#[derive(Clone)]
pub(super) struct VerificationRequest {
    pub block: Block,
    pub received_at: Timestamp,
}

fn get_parent_view(parent: &BlockHeader, epoch: Epoch) -> View {
    if parent.epoch == epoch { parent.view } else { View(0) }
}

impl<A: Application> Chain<A> {
    /// Adds a block to the pool, with the payloads that are already here.
    pub(super) fn add_block(&mut self, block: Block) {
        if block.get_header().height <= self.get_height() {
            return;
        }
        let digests = block.get_header().payload_digests.iter();
        let payloads: Vec<_> = digests.filter_map(|digest| self.find_payload(digest)).collect();
        self.pool.insert_block(block, &payloads);
    }

    pub(super) fn find_payload(&self, digest: &Digest) -> Option<A::Payload> {
        self.application.find_payload(digest).or_else(|| self.pool.find_payload(digest))
    }

    fn collect_branch(&mut self, parent_digest: Digest) -> Option<Branch<A::Payload>> {
        if self.is_diverged || self.state_sync.is_some() {
            return None;
        }
        match self.pool.collect_branch(&self.committed, parent_digest) {
            Ok(branch) => Some(branch),
            Err(BranchError::Incomplete(digest)) => {
                self.fetcher.require_block(digest);
                None
            }
            Err(BranchError::Stale) => None,
        }
    }

    pub(super) fn poll_proposal(&mut self, context: &mut Context<'_>) {
        let current_view = self.voting.get_view();
        let Some(voter) = &mut self.voting.voter else { return };
        let Some(mut request) = voter.build_request.take() else { return };
        // After the block that ends the epoch is committed, the epoch needs no more blocks.
        let committed = self.committed.get_header();
        let has_ended = committed.ends_epoch() && committed.epoch == voter.committee.get_epoch();
        if Some(request.view) < current_view || has_ended {
            return;
        }
        match self.build_block(context, &request) {
            Some(Build::Finished(complete)) => {
                self.voting.proposed_at = request.started_at.unwrap_or(context.now);
                self.log_block(context, &complete);
                return self.drive_consensus(context, consensus::Input::BlockBuilt(complete.block));
            }
            Some(Build::Running) => _ = request.started_at.get_or_insert(context.now),
            Some(Build::Waiting) | None => request.started_at = None,
        }
        if let Some(voter) = &mut self.voting.voter {
            voter.build_request = Some(request);
        }
    }

    /// Returns `None` until the block is due and its ancestors are here.
    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        request: &BuildRequest,
    ) -> Option<Build<A::Payload>> {
        if !context.is_due(self.voting.proposed_at.add_us(self.config.min_block_interval_us)) {
            return None;
        }
        let parent_digest = request.parent.map_or(self.committed.get_digest(), |p| p.digest);
        let branch = self.collect_branch(parent_digest)?;
        let wait_us = self.config.max_finality_wait_us.min(self.config.idle_block_interval_us / 2);
        if !branch.ancestors.is_empty() && !context.is_due(request.requested_at.add_us(wait_us)) {
            return None;
        }
        // The announcement of a block that this poll committed leaves before the build.
        if !context.is_due(self.committed_at.add_us(1)) {
            return None;
        }
        let voter = self.voting.voter.as_ref()?;
        let (parent, epoch) = (branch.parent.get_header(), voter.committee.get_epoch());
        let parent_view = get_parent_view(parent, epoch);
        if parent_view != request.parent.map_or(View(0), |parent| parent.view) {
            return None;
        }
        let (height, timestamp) = (parent.height.next(), context.wall_time.max(parent.timestamp));
        let root = self.checkpoints.get_root(parent.checkpoints.started_height);
        let parameters = &context.environment.genesis.parameters;
        let header = BlockHeader {
            epoch,
            view: request.view,
            height,
            parent_view,
            parent_digest,
            proposer: voter.member_index,
            timestamp,
            consensus_data: request.consensus_data.clone(),
            checkpoints: advance_checkpoints(parameters, parent, timestamp, root),
            payload_digests: Vec::new(),
            transactions_digest: Digest::ZERO,
            content: parent.content.clone(),
        };
        let allows_empty =
            context.is_due(request.requested_at.add_us(self.config.idle_block_interval_us));
        Some(self.application.build_block(context, &branch, header, allows_empty))
    }

    pub(super) fn poll_verification(&mut self, context: &mut Context<'_>) {
        let current_view = self.voting.get_view();
        let Some(voter) = &mut self.voting.voter else { return };
        (voter.verification_request)
            .take_if(|request| Some(request.block.get_header().view) < current_view);
        let Some(request) = voter.verification_request.clone() else { return };
        let is_valid = match self.verify_proposal(context, &request) {
            Verdict::Pending => return,
            Verdict::Valid => true,
            Verdict::Invalid(reason) => {
                let BlockHeader { view, proposer, .. } = request.block.get_header();
                tracing::warn!(tier = ?A::TIER, %view, %proposer, reason, "invalid proposal");
                false
            }
        };
        if let Some(voter) = &mut self.voting.voter {
            voter.verification_request = None;
        }
        let block = request.block.get_reference();
        self.drive_consensus(context, consensus::Input::BlockVerified { block, is_valid });
    }

    pub(super) fn verify_proposal(
        &mut self,
        context: &mut Context<'_>,
        request: &VerificationRequest,
    ) -> Verdict {
        let (digest, header) = (request.block.get_digest(), request.block.get_header());
        let tolerance_us = context.environment.config.clock_tolerance_us;
        if header.timestamp > request.received_at.add_us(tolerance_us) {
            return Verdict::Invalid("timestamp is ahead of this node's clock".into());
        }
        if A::REFUSES_LAGGING_TIMESTAMP
            && header.timestamp.add_us(tolerance_us) < request.received_at
        {
            return Verdict::Invalid("timestamp lags this node's clock".into());
        }
        // Ancestors are trusted, because consensus accepts only a notarized parent. It has no
        // certificate for the parent of an epoch's first block.
        if header.parent_view == View(0) && header.parent_digest != self.committed.get_digest() {
            return Verdict::Invalid("parent_view is 0, but the parent is not committed".into());
        }
        if self.pool.get_block(&digest).is_none() {
            self.add_block(request.block.clone());
        }
        let complete = self.pool.get_block(&digest).and_then(|pooled| pooled.get_complete_block());
        if complete.is_none() {
            self.fetcher.require_block(digest);
        }
        let Some(branch) = self.collect_branch(header.parent_digest) else {
            return Verdict::Pending;
        };
        let verdict = self.verify_header(context, branch.parent.get_header(), header);
        if !matches!(verdict, Verdict::Valid) {
            return verdict;
        }
        let Some(complete) = complete else { return Verdict::Pending };
        let verdict = self.application.verify_block(context, &branch, &complete);
        if matches!(verdict, Verdict::Valid) {
            self.log_block(context, &complete);
        }
        verdict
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
        let advanced = advance_checkpoints(parameters, parent, header.timestamp, claimed_root);
        if header.checkpoints != apply_checkpoint_suspension(parent, header, advanced) {
            return Verdict::Invalid("checkpoints do not follow from the parent's".into());
        }
        match (claimed_root, self.checkpoints.get_root(parent.checkpoints.started_height)) {
            (Some(_), None) => Verdict::Pending,
            (Some(claimed), Some(own)) if claimed != own => {
                Verdict::Invalid(format!("checkpoint root {claimed} differs from {own}"))
            }
            _ => Verdict::Valid,
        }
    }

    /// The sync of the vote that follows covers this record.
    fn log_block(&mut self, context: &mut Context<'_>, complete: &CompleteBlock<A::Payload>) {
        let CompleteBlock { block, payloads } = complete.clone();
        self.pool.insert_block(block.clone(), &payloads).is_in_vote_log = true;
        context.append_record(&A::wrap_record(ChainRecord::Block { block, payloads }));
    }
}
