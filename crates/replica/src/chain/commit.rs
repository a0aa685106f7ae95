//! Turns finality proofs into committed blocks, in height order.

use std::sync::Arc;

use bexley_types::{
    BlockHeader, BlockHeight, Digest, Epoch, FinalityProof, FinalizedBlock, MonotonicTime, Payload,
    SECOND_US, Tier, Vote, VoteCertificate, decode_value, encode_value,
};

use super::{Application, Chain, CommitSource, CompleteBlock, ancestors::decode_header};
use crate::{Output, ProvenBlock, context::Context};

/// Proofs further than this above the committed height are dropped; catch-up fetches them again.
const MAX_PROOF_DISTANCE: u64 = 512;
/// A gap of more blocks than this is filled by catch-up rather than one parent at a time.
const MAX_PARENT_FETCH_DISTANCE: u64 = 16;
/// After this long without a commit, parents are fetched at any distance. History holds only
/// committed blocks, and after a power loss everywhere a final block may be only in vote logs.
const CATCH_UP_STALL_US: u64 = 2 * SECOND_US;
/// A node whose newest block is this much older than a final block, or than its clock, is syncing.
pub(super) const MAX_READY_LAG_US: u64 = 5 * SECOND_US;

/// Returns whether a block of `epoch` can be committed somewhere after `committed`.
fn can_follow(committed: &BlockHeader, epoch: Epoch) -> bool {
    epoch > committed.epoch || (epoch == committed.epoch && !committed.ends_epoch())
}

impl<A: Application> Chain<A> {
    pub(super) fn record_finalization(&mut self, certificate: VoteCertificate) {
        if let Vote::Finalize(block) = certificate.vote {
            let proof = FinalityProof { descendants: Vec::new(), certificate };
            self.record_proof(block.height, block.digest, proof);
        }
    }

    /// `proof` is verified. Returns whether it is kept.
    pub(super) fn record_proof(
        &mut self,
        height: BlockHeight,
        digest: Digest,
        proof: FinalityProof,
    ) -> bool {
        let committed = self.committed.get_header();
        let epoch = proof.certificate.epoch;
        if height <= committed.height || !can_follow(committed, epoch) {
            return false;
        }
        self.catch_up.record_final_height(height);
        if height.0 - committed.height.0 > MAX_PROOF_DISTANCE {
            return false;
        }
        // The empty descendants of an epoch's last block share heights with the next epoch.
        let known = self.proofs.get(&height);
        if known.is_none_or(|(_, known_proof)| known_proof.certificate.epoch < epoch) {
            self.proofs.insert(height, (digest, proof));
        }
        true
    }

    pub(super) fn discard_stale_proofs(&mut self) {
        let committed = self.committed.get_header();
        self.proofs.retain(|height, (_, proof)| {
            *height > committed.height && can_follow(committed, proof.certificate.epoch)
        });
    }

    /// Commits at most one block. Returns whether another is ready.
    pub(super) fn commit_next_block(&mut self, context: &mut Context<'_>) -> bool {
        if std::mem::take(&mut self.resumes_replay) {
            self.replay_stored_blocks(context);
        }
        let Some(mut complete) = self.find_next_final_block(context.now) else { return false };
        if self.is_executor_full() {
            return true;
        }
        let header = complete.block.get_header();
        let committed = self.committed.get_header();
        if header.parent_digest != self.committed.get_digest()
            || (header.epoch != committed.epoch) != committed.ends_epoch()
        {
            self.mark_diverged("a final block does not extend the committed block");
            return false;
        }
        for payload in &mut complete.payloads {
            if !self.application.authenticate_payload(payload) {
                self.pool.discard_payload(&payload.get_digest());
                self.fetcher.require_block(complete.block.get_digest());
                return false;
            }
        }
        let (_, proof) = self.proofs.remove(&header.height).expect("the block has a proof");
        let finalized =
            FinalizedBlock { block: complete.block, proof, payloads: complete.payloads };
        self.commit_block(context, Arc::new(finalized), CommitSource::Network);
        self.find_next_final_block(context.now).is_some()
    }

    /// Derives proofs downward from the lowest one, and notes what must be fetched.
    fn find_next_final_block(&mut self, now: MonotonicTime) -> Option<CompleteBlock<A::Payload>> {
        if self.is_diverged || self.state_sync.is_some() {
            return None;
        }
        let next_height = self.get_height().next();
        loop {
            let (&height, (digest, proof)) = self.proofs.first_key_value()?;
            let Some(pooled) = self.pool.get_block_mut(digest) else {
                let is_stalled = now.get_us_since(self.committed_at) >= CATCH_UP_STALL_US;
                if is_stalled || height.0 - next_height.0 <= MAX_PARENT_FETCH_DISTANCE {
                    self.fetcher.require_block(*digest);
                }
                return None;
            };
            pooled.is_final = true;
            if height == next_height {
                pooled.fill_payloads(|digest| self.application.find_payload(digest));
                let complete = pooled.get_complete_block();
                if complete.is_none() {
                    self.fetcher.require_block(*digest);
                }
                return complete;
            }
            let header = pooled.block.get_header();
            if header.parent_view.0 == 0 {
                // The parent is of an earlier epoch, and needs that epoch's certificate.
                return None;
            }
            let mut parent_proof = proof.clone();
            parent_proof.descendants.insert(0, header.clone());
            self.proofs.insert(BlockHeight(height.0 - 1), (header.parent_digest, parent_proof));
        }
    }

    pub(super) fn replay_stored_blocks(&mut self, context: &mut Context<'_>) {
        self.checkpoints.skips_published = A::TIER == Tier::Settlement && !self.config.is_archive;
        while !self.is_diverged {
            let encoded = context.environment.store.read_block(A::TIER, self.get_height().next());
            let finalized = encoded
                .and_then(|bytes| decode_value::<FinalizedBlock<A::Payload>>(&bytes).ok())
                .filter(|next| {
                    next.block.get_header().parent_digest == self.committed.get_digest()
                });
            let Some(finalized) = finalized else { break };
            self.commit_block(context, Arc::new(finalized), CommitSource::Replay);
        }
        self.checkpoints.skips_published = false;
        self.poll_snapshot_scan(context);
    }

    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        finalized: Arc<FinalizedBlock<A::Payload>>,
        source: CommitSource,
    ) {
        let header = finalized.block.get_header();
        let proven = ProvenBlock { block: finalized.block.clone(), proof: finalized.proof.clone() };
        if source == CommitSource::Network {
            self.announce_block(context, &proven, &finalized.payloads);
            self.append_block(context, &finalized);
            context.increment_counter(A::METRIC_NAMES.blocks, 1);
            let skipped_view_count =
                header.view.0.saturating_sub(header.parent_view.0).saturating_sub(1);
            context.increment_counter(A::METRIC_NAMES.skipped_views, skipped_view_count);
        }
        let commands = self.application.commit_block(context, &finalized, source);
        self.run_commands(context, commands, source);
        if self.is_diverged {
            return;
        }
        self.committed = finalized.block.clone();
        self.committed_at = context.now;
        self.tip = Some(proven);
        self.discard_stale_proofs();
        self.check_published_checkpoint();
        self.start_due_checkpoint(context, source);
        self.notify_commit(context, &finalized);
        let lag_us = context.wall_time.get_us_since(header.timestamp);
        self.has_caught_up |= source == CommitSource::Network
            && self.catch_up.get_final_height().0 <= header.height.0 + 1
            && lag_us <= MAX_READY_LAG_US + context.environment.config.clock_tolerance_us;
        self.pool.record_commit(finalized);
    }

    /// An append discards the blocks above it, of which an archive may hold the only copies. An
    /// archive thus leaves a gap to `repair`, and appends there only in place of a different block.
    fn append_block(&mut self, context: &mut Context<'_>, finalized: &FinalizedBlock<A::Payload>) {
        let (header, store) = (finalized.block.get_header(), &context.environment.store);
        let height = header.height;
        self.resumes_replay = height < self.stored_end
            && (store.read_block(A::TIER, height))
                .is_none_or(|bytes| decode_header::<A::Payload>(&bytes).as_ref() == Some(header));
        if self.resumes_replay {
            return self.repairer.reset_backoff();
        }
        self.stored_end = BlockHeight(0);
        let encoded_block = encode_value(finalized);
        context.outputs.push(Output::AppendBlock { tier: A::TIER, height, encoded_block });
    }

    /// Stops answering and notarizing until a published snapshot replaces the state.
    pub fn mark_diverged(&mut self, reason: &str) {
        if !self.is_diverged {
            tracing::error!(tier = ?A::TIER, height = %self.get_height(), reason, "state diverged");
        }
        self.is_diverged = true;
    }
}
