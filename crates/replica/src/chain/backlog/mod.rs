//! The blocks above the committed one: proposals, finality proofs, and the pulls of what they lack.

mod fetch;
mod finality;
mod pool;

use std::{collections::BTreeMap, sync::Arc};

use bexley_consensus::VoteRecord;
use bexley_types::{
    Block, BlockHeader, BlockHeight, Digest, Epoch, FinalityProof, FinalizedBlock, MonotonicTime,
    NodeKey, Payload, SECOND_US, Tier, Vote, VoteCertificate,
};

use self::fetch::Fetcher;
pub(super) use self::{
    fetch::{estimate_transit_us, has_bounded_overhead},
    finality::{Finality, FinalityRecords},
    pool::{BlockPool, BranchError},
};
use super::{Application, Branch, CompleteBlock, state::ChainState, voter::Voter};
use crate::{ProvenBlock, context::Context};

/// Proofs further than this above the committed height are dropped, unless commits stall without a
/// nearer one. Catch-up fetches them again.
const MAX_PROOF_DISTANCE: u64 = 512;
/// A gap of more blocks than this is filled by catch-up rather than one parent at a time.
const MAX_PARENT_FETCH_DISTANCE: u64 = 16;
/// After this long without a commit, parents are fetched at any distance. History holds only
/// committed blocks, and after a power loss everywhere a final block may be only in vote logs.
const CATCH_UP_STALL_US: u64 = 2 * SECOND_US;

/// Returns whether a block of `epoch` can be committed somewhere after `committed`.
fn can_follow(committed: &BlockHeader, epoch: Epoch) -> bool {
    epoch > committed.epoch || (epoch == committed.epoch && !committed.ends_epoch())
}

fn is_stalled(now: MonotonicTime, state: &ChainState) -> bool {
    now.get_us_since(state.committed_at) >= CATCH_UP_STALL_US
}

fn is_distant(state: &ChainState, height: BlockHeight) -> bool {
    height.0.saturating_sub(state.get_height().0) > MAX_PROOF_DISTANCE
}

pub(super) struct Backlog<A: Application> {
    pool: BlockPool<A::Payload>,
    /// The blocks above the committed one that are known to be final.
    proofs: BTreeMap<BlockHeight, (Digest, FinalityProof)>,
    /// The greatest height that is known to be final, with or without a proof here.
    final_height: BlockHeight,
    /// Of the blocks above the committed one. No peer may have committed those.
    finality: FinalityRecords,
    /// The highest block that the vote log proved final at the start.
    restored_height: BlockHeight,
    fetcher: Fetcher,
}

impl<A: Application> Backlog<A> {
    pub fn new() -> Self {
        Self {
            pool: BlockPool::new(),
            proofs: BTreeMap::new(),
            final_height: BlockHeight(0),
            finality: FinalityRecords::default(),
            restored_height: BlockHeight(0),
            fetcher: Fetcher::default(),
        }
    }

    pub fn get_pool(&self) -> &BlockPool<A::Payload> {
        &self.pool
    }

    pub fn get_finality_records(&self) -> &FinalityRecords {
        &self.finality
    }

    /// Takes a consensus record that this node has logged, now or before its start.
    pub fn add_record(&mut self, epoch: Epoch, record: &VoteRecord) {
        self.finality.add_record(epoch, record);
    }

    /// Follows the last record from before the start.
    pub fn finish_restoration(&mut self) {
        self.restored_height = self.finality.get_final_height();
        self.pool.proven_height = self.restored_height;
    }

    /// Returns whether the block at `height` was final before the start, by the vote log alone.
    pub fn is_restored(&self, height: BlockHeight) -> bool {
        height <= self.restored_height
    }

    pub fn get_final_height(&self) -> BlockHeight {
        self.final_height
    }

    pub fn record_final_height(&mut self, height: BlockHeight) {
        self.final_height = self.final_height.max(height);
    }

    /// Forgets a final height that only an untrusted tip claimed.
    pub fn reset_final_height(&mut self, committed_height: BlockHeight) {
        self.final_height = committed_height;
    }

    pub fn get_last_proof_height(&self) -> Option<BlockHeight> {
        self.proofs.last_key_value().map(|(height, _)| *height)
    }

    /// Adds a block, with the payloads that are already here.
    pub fn add_block(&mut self, state: &ChainState, application: &A, block: Block) {
        if block.get_header().height <= state.get_height() {
            return;
        }
        let find_payload =
            |digest| application.find_payload(digest).or_else(|| self.pool.find_payload(digest));
        let payloads: Vec<_> =
            block.get_header().payload_digests.iter().filter_map(find_payload).collect();
        self.pool.insert_block(block, &payloads);
    }

    /// Adds a block that is in the vote log, which keeps it from eviction.
    pub fn add_logged_block(&mut self, block: Block, payloads: &[A::Payload]) {
        self.pool.insert_logged_block(block, payloads);
    }

    /// `proven` is verified. Returns `false` if it cannot be committed soon, or already is.
    pub fn add_final_block(
        &mut self,
        state: &ChainState,
        application: &A,
        sender: NodeKey,
        (ProvenBlock { block, proof }, payloads): &(ProvenBlock, Vec<A::Payload>),
    ) -> bool {
        let height = block.get_header().height;
        let is_kept = self.record_proof(state, height, block.get_digest(), proof.clone());
        if is_kept {
            if payloads.len() < block.get_header().payload_digests.len() {
                self.add_block(state, application, block.clone());
            }
            let pooled = self.pool.insert_block(block.clone(), payloads);
            (pooled.is_final, pooled.holder) = (true, Some(sender));
        }
        is_kept
    }

    /// Returns whether `block` is known to be final, and if so takes its `payloads`.
    pub fn complete_final_block(&mut self, block: &Block, payloads: &[A::Payload]) -> bool {
        let is_known = self.pool.get_block(&block.get_digest()).is_some_and(|it| it.is_final);
        if is_known {
            self.pool.insert_block(block.clone(), payloads);
        }
        is_known
    }

    /// Fills the slots of blocks that wait for `payload`.
    pub fn offer_payload(&mut self, payload: &A::Payload) {
        self.pool.offer_payload(payload);
    }

    /// Returns `block` with its payloads, or starts to pull those that are missing.
    pub fn complete_proposal(
        &mut self,
        state: &ChainState,
        application: &A,
        block: &Block,
    ) -> Option<CompleteBlock<A::Payload>> {
        let digest = block.get_digest();
        if self.pool.get_block(&digest).is_none() {
            self.add_block(state, application, block.clone());
        }
        let complete = self.pool.get_block(&digest).and_then(|pooled| pooled.get_complete_block());
        if complete.is_none() {
            self.fetcher.require_block(digest);
        }
        complete
    }

    /// Returns the blocks up to `parent_digest`, or starts to pull one that is missing.
    pub fn collect_branch(
        &mut self,
        state: &ChainState,
        parent_digest: Digest,
    ) -> Option<Branch<A::Payload>> {
        match self.pool.collect_branch(&state.committed, parent_digest) {
            Ok(branch) => Some(branch),
            Err(BranchError::Incomplete(digest)) => {
                self.fetcher.require_block(digest);
                None
            }
            Err(BranchError::Stale) => None,
        }
    }

    pub fn record_finalization(&mut self, state: &ChainState, certificate: VoteCertificate) {
        if let Vote::Finalize(block) = certificate.vote {
            self.finality.record_reported(&certificate);
            self.pool.proven_height = self.finality.get_final_height();
            let proof = FinalityProof { descendants: Vec::new(), certificate };
            // A matcher whose execution lags would otherwise evict these blocks, and download them again.
            if self.record_proof(state, block.height, block.digest, proof)
                && A::TIER == Tier::OrderLog
            {
                self.pool.mark_final(block.digest);
            }
        }
    }

    /// Returns whether the final block at `height` is here with all its payloads.
    pub fn has_final_block(&mut self, application: &A, height: BlockHeight) -> bool {
        self.pool.find_final_block_mut(height).is_some_and(|pooled| {
            pooled.fill_payloads(|digest| application.find_payload(digest));
            pooled.list_missing_payloads().is_empty()
        })
    }

    /// `proof` is verified. Returns whether it is kept.
    fn record_proof(
        &mut self,
        state: &ChainState,
        height: BlockHeight,
        digest: Digest,
        proof: FinalityProof,
    ) -> bool {
        let committed = state.get_header();
        let epoch = proof.certificate.epoch;
        if height <= committed.height || !can_follow(committed, epoch) {
            return false;
        }
        self.record_final_height(height);
        if is_distant(state, height) {
            return false;
        }
        if self.lacks_proof(height, epoch) {
            self.proofs.insert(height, (digest, proof));
        }
        true
    }

    /// The empty descendants of an epoch's last block share heights with the next epoch.
    fn lacks_proof(&self, height: BlockHeight, epoch: Epoch) -> bool {
        self.proofs.get(&height).is_none_or(|(_, known)| known.certificate.epoch < epoch)
    }

    /// Adds the lowest proof of `finality`.
    fn add_next_finalization(&mut self, now: MonotonicTime, state: &ChainState) {
        if let Some((block, certificate)) = self.finality.find_next_certificate(state.get_header())
            && self.lacks_proof(block.height, certificate.epoch)
            && (!is_distant(state, block.height)
                || (self.proofs.is_empty() && is_stalled(now, state)))
        {
            let proof = FinalityProof { descendants: Vec::new(), certificate: certificate.clone() };
            self.proofs.insert(block.height, (block.digest, proof));
            self.record_final_height(block.height);
        }
    }

    /// Drops the blocks and proofs that cannot descend from `committed`.
    pub fn discard_stale_blocks(&mut self, committed: &BlockHeader) {
        self.pool.discard_stale_blocks(committed);
        self.finality.retain_records(|epoch, height| {
            height > committed.height && can_follow(committed, epoch)
        });
        self.proofs.retain(|height, (_, proof)| {
            *height > committed.height && can_follow(committed, proof.certificate.epoch)
        });
    }

    pub fn record_commit(&mut self, finalized: Arc<FinalizedBlock<A::Payload>>) {
        self.discard_stale_blocks(finalized.block.get_header());
        self.pool.retain_recent_block(finalized);
    }

    /// Derives proofs downward from the lowest one, and notes what must be fetched.
    pub fn find_next_final_block(
        &mut self,
        now: MonotonicTime,
        state: &ChainState,
        application: &A,
    ) -> Option<CompleteBlock<A::Payload>> {
        self.add_next_finalization(now, state);
        let next_height = state.get_height().next();
        loop {
            let (&height, (digest, proof)) = self.proofs.first_key_value()?;
            let Some(pooled) = self.pool.get_block_mut(digest) else {
                if is_stalled(now, state) || height.0 - next_height.0 <= MAX_PARENT_FETCH_DISTANCE {
                    self.fetcher.require_block(*digest);
                }
                return None;
            };
            pooled.is_final = true;
            if height == next_height {
                pooled.fill_payloads(|digest| application.find_payload(digest));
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

    /// Adds its proof to the result of `find_next_final_block`. Returns `None`, and pulls the payload
    /// again, if one is not authentic.
    pub fn take_final_block(
        &mut self,
        application: &A,
        CompleteBlock { block, mut payloads }: CompleteBlock<A::Payload>,
    ) -> Option<FinalizedBlock<A::Payload>> {
        for payload in &mut payloads {
            if !application.authenticate_payload(payload) {
                self.pool.discard_payload(&payload.get_digest());
                self.fetcher.require_block(block.get_digest());
                return None;
            }
        }
        let (_, (_, proof)) = self.proofs.pop_first().expect("the block has the lowest proof");
        Some(FinalizedBlock { block, proof, payloads })
    }

    /// A block that this poll does not require again is no longer pulled.
    pub fn begin_fetch_round(&mut self) {
        self.fetcher.begin_round();
    }

    pub fn send_due_fetches(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        voter: &Voter<A>,
    ) {
        self.fetcher.send_due_requests(context, state, application, voter, &mut self.pool);
    }

    pub fn handle_fetched_block(
        &mut self,
        state: &ChainState,
        application: &A,
        sender: NodeKey,
        block: Block,
    ) {
        let digest = block.get_digest();
        if self.pool.get_block(&digest).is_none() && self.fetcher.restart_fetch(&digest) {
            self.add_block(state, application, block);
            if let Some(pooled) = self.pool.get_block_mut(&digest) {
                pooled.holder = Some(sender);
            }
        }
    }

    pub fn handle_fetched_payloads(&mut self, sender: NodeKey, payloads: &[A::Payload]) {
        self.fetcher.record_response(sender);
        for payload in payloads.iter().filter(|payload| has_bounded_overhead(*payload)) {
            self.pool.offer_payload(payload);
        }
    }
}
