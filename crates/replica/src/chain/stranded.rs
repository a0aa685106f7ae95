//! Moves a closed generation's final blocks from the vote log to the block log. After a power loss, the
//! next generation's state can replace this node's before it has committed them.
//!
//! Invariants:
//! - Such a block stays in the vote log until it is stored, or known not to be in the chain.
//! - No new vote is cast. The last blocks of a closed generation may have been final with a certificate
//!   that no disk holds, so the members repeat their logged finalize votes, and form it again.

use std::collections::BTreeMap;

use bexley_consensus::{Message, SignedVote, VoteRecord, VoteSignature, create_vote_message};
use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{
    BlockHeader, BlockHeight, BlockReference, Digest, Ed25519Signature, Epoch, FinalizedBlock,
    MemberIndex, MonotonicTime, NodeKey, QuorumSignature, SECOND_US, SignerBitmap, Store, Vote,
    VoteCertificate, encode_large_value,
};

use super::{
    Application, ChainCompletion, CompleteBlock,
    backlog::{Backlog, Finality, FinalityRecords},
    history::History,
    state::ChainState,
    voter::Voter,
};
use crate::{ChainMessage, JobPriority, Output, context::Context};

const RETRY_INTERVAL_US: u64 = 2 * SECOND_US;

/// A block's height and digest.
pub(super) type BlockKey = (BlockHeight, Digest);

pub(super) struct StrandedBlocks<A: Application> {
    blocks: BTreeMap<BlockKey, CompleteBlock<A::Payload>>,
    records: FinalityRecords,
    /// The members' signatures of each own vote in `records`.
    signatures: BTreeMap<(Epoch, BlockReference), BTreeMap<MemberIndex, Ed25519Signature>>,
    /// The vote log's length after those votes. A record can survive a crash without being durable.
    required_record_count: u64,
    is_inserting: bool,
    next_attempt_at: MonotonicTime,
}

fn is_in_closed_generation(state: &ChainState, height: BlockHeight) -> bool {
    height < state.get_height().round_down_to_anchor()
}

impl<A: Application> StrandedBlocks<A> {
    pub fn new() -> Self {
        Self {
            blocks: BTreeMap::new(),
            records: FinalityRecords::default(),
            signatures: BTreeMap::new(),
            required_record_count: 0,
            is_inserting: false,
            next_attempt_at: MonotonicTime(0),
        }
    }

    /// Takes what `backlog` has logged of the generations before that of `state`.
    pub fn add_blocks(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        backlog: &Backlog<A>,
    ) {
        let mut records = backlog.get_finality_records().clone();
        let blocks = (backlog.get_pool().iter_logged_blocks())
            .filter(|pooled| is_in_closed_generation(state, pooled.block.get_header().height))
            .filter_map(|pooled| pooled.get_logged_block());
        records.retain_records(|_, height| is_in_closed_generation(state, height));
        self.records.merge_records(records);
        for complete in blocks {
            let header = complete.block.get_header();
            self.records.add_header(header);
            self.blocks.insert((header.height, complete.block.get_digest()), complete);
        }
        self.discard_stored_blocks(context);
        for (epoch, block) in self.records.iter_own_votes() {
            Voter::<A>::append_record(context, epoch, VoteRecord::Vote(Vote::Finalize(block)));
            self.required_record_count = context.environment.appended_record_count;
            context.outputs.push(Output::SyncVoteLog);
        }
        self.next_attempt_at = context.now;
    }

    /// Appends every record that must survive the deletion of the older ones.
    pub fn reappend_records(&self, context: &mut Context<'_>) {
        for complete in self.blocks.values() {
            Voter::<A>::append_block(context, complete.clone());
        }
        for (epoch, record) in self.records.iter_records() {
            Voter::<A>::append_record(context, epoch, record);
        }
    }

    /// Also discards the records that no remaining block needs. Other members may need this node's
    /// votes, or its last finalization of each epoch.
    fn discard_stored_blocks(&mut self, context: &Context<'_>) {
        let runs = context.environment.store.list_block_ranges(A::TIER);
        self.blocks.retain(|(height, _), _| !runs.iter().any(|run| run.contains(height)));
        let votes = (self.records.iter_own_votes().map(|(epoch, block)| (epoch, block.height)))
            .chain(self.records.iter_last_finalizations());
        let headers = self.blocks.values().map(|complete| complete.block.get_header());
        let mut first_heights = BTreeMap::new();
        // An epoch's last block differs from its empty descendants only in its parent.
        for (epoch, height) in
            votes.chain(headers.map(|it| (it.epoch, BlockHeight(it.height.0 - 1))))
        {
            let first_height = first_heights.entry(epoch).or_insert(height);
            *first_height = height.min(*first_height);
        }
        self.records.retain_records(|epoch, height| {
            first_heights.get(&epoch).is_some_and(|it| height >= *it)
        });
    }

    pub fn poll(&mut self, context: &mut Context<'_>, application: &A, history: &History<A>) {
        if (self.blocks.is_empty() && self.records.iter_own_votes().next().is_none())
            || self.is_inserting
            || !context.take_interval(&mut self.next_attempt_at, RETRY_INTERVAL_US)
        {
            return;
        }
        self.repeat_votes(context, application);
        let mut final_blocks = Vec::new();
        for (key, complete) in std::mem::take(&mut self.blocks) {
            let header = complete.block.get_header();
            if history.is_excluded_by_ledger(header) || self.follows_epoch_end(context, header) {
                continue;
            }
            match self.records.prove_finality(header) {
                Finality::Final(proof) => {
                    let CompleteBlock { block, payloads } = complete.clone();
                    final_blocks.push(FinalizedBlock { block, proof, payloads });
                }
                Finality::Unknown if self.may_become_provable(header) => {}
                Finality::Unknown | Finality::Conflicting => continue,
            }
            self.blocks.insert(key, complete);
        }
        self.discard_stored_blocks(context);
        final_blocks.retain(|it| self.blocks.contains_key(&get_block_key(it)));
        if !final_blocks.is_empty() {
            self.is_inserting = true;
            let check_payload = application.create_payload_check();
            context.run_job(JobPriority::Background, move |store| {
                // A payload can fail its check until the node catches up.
                final_blocks.retain(|it| it.payloads.iter().all(&check_payload));
                ChainCompletion::<A>::StrandedBlocksStored(Self::insert_runs(store, &final_blocks))
            });
        }
    }

    /// Each signer of a certificate has a finalize vote, and more than `f` of them also have the block.
    fn may_become_provable(&self, header: &BlockHeader) -> bool {
        (self.records.iter_own_votes())
            .any(|(epoch, block)| epoch == header.epoch && block.height >= header.height)
    }

    /// The empty descendants of an epoch's last block have proofs, but are not in the chain. Such a
    /// block counts as one if its parent is unknown.
    fn follows_epoch_end(&self, context: &Context<'_>, header: &BlockHeader) -> bool {
        header.ends_epoch() && header.parent_view.0 > 0 && {
            let stored = || History::<A>::read_header(context, BlockHeight(header.height.0 - 1));
            (self.records.find_header(&header.parent_digest).map(BlockHeader::ends_epoch))
                .or_else(|| Some(stored()?.ends_epoch()))
                .unwrap_or(true)
        }
    }

    /// `blocks` ascend in height.
    fn insert_runs(store: &dyn Store, blocks: &[FinalizedBlock<A::Payload>]) -> Vec<BlockKey> {
        for run in
            blocks.chunk_by(|left, right| get_block_key(left).0.next() == get_block_key(right).0)
        {
            let encoded_blocks: Vec<_> = run.iter().map(encode_large_value).collect();
            store.insert_blocks(A::TIER, get_block_key(&run[0]).0, &encoded_blocks);
        }
        blocks.iter().map(get_block_key).collect()
    }

    pub fn handle_stored_blocks(&mut self, context: &mut Context<'_>, keys: &[BlockKey]) {
        self.is_inserting = false;
        context.increment_counter("inserted_blocks_total", keys.len() as u64);
        keys.iter().for_each(|key| _ = self.blocks.remove(key));
        self.discard_stored_blocks(context);
    }

    fn repeat_votes(&mut self, context: &mut Context<'_>, application: &A) {
        if context.environment.synced_record_count < self.required_record_count {
            return;
        }
        for (epoch, block) in self.records.iter_own_votes().collect::<Vec<_>>() {
            let Some(committee) = application.get_committee(epoch) else { continue };
            for member in committee.get_members() {
                if !context.environment.is_registered(&member.node_key) {
                    context.register_peer(member.node_key, &member.peer_address, false);
                }
            }
            let (vote, signer) = (Vote::Finalize(block), &context.environment.node_signer);
            let signature = signer.sign_message(&create_vote_message(&committee, &vote));
            self.add_signature(&committee, context.environment.node_key, block, signature);
            let message =
                Message::Vote(SignedVote { vote, signature: VoteSignature::Ed25519(signature) });
            let message = ChainMessage::Consensus { epoch, message };
            A::send_message(context, committee.iter_node_keys(), message);
        }
    }

    /// Takes a member's message of an earlier epoch than the committed block's.
    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        committee: &Committee,
        sender: NodeKey,
        message: Message,
    ) {
        let epoch = committee.get_epoch();
        match message {
            Message::Vote(SignedVote {
                vote: Vote::Finalize(block),
                signature: VoteSignature::Ed25519(signature),
            }) if is_in_closed_generation(state, block.height) => {
                self.add_signature(committee, sender, block, signature);
                let certificate = (self.records.find_certificate((epoch, block.height)).cloned())
                    .or_else(|| {
                        Some(History::<A>::read_block(context, block.height)?.proof.certificate)
                    });
                if let Some(certificate) = certificate {
                    let message =
                        Message::SyncResponse { certificates: vec![certificate], header: None };
                    A::send_message(context, [sender], ChainMessage::Consensus { epoch, message });
                }
            }
            Message::SyncResponse { mut certificates, .. } => {
                // A finalization that this node cannot link to its blocks would only end its votes.
                let is_awaited = |certificate: &VoteCertificate| {
                    let Vote::Finalize(block) = certificate.vote else { return false };
                    let is_known = self.records.find_header(&block.digest).is_some();
                    self.records
                        .iter_own_votes()
                        .any(|own| own == (epoch, block) || (own.0 == epoch && is_known))
                };
                if let Some(certificate) = certificates.pop().filter(is_awaited)
                    && committee.verify_vote_certificate(&certificate).is_ok()
                {
                    self.add_certificate(certificate);
                }
            }
            _ => {}
        }
    }

    /// Ignores `signature` unless it is valid, and this node has the same vote.
    fn add_signature(
        &mut self,
        committee: &Committee,
        signer: NodeKey,
        block: BlockReference,
        signature: Ed25519Signature,
    ) {
        let (epoch, vote) = (committee.get_epoch(), Vote::Finalize(block));
        let message = create_vote_message(committee, &vote);
        let check = Ed25519Check { public_key: signer, message, signature };
        let Some(member) = committee.find_member(&signer).filter(|_| {
            self.records.iter_own_votes().any(|own| own == (epoch, block))
                && committee.get_crypto().verify_ed25519(&check)
        }) else {
            return;
        };
        let signatures = self.signatures.entry((epoch, block)).or_default();
        signatures.insert(member, signature);
        if signatures.len() >= committee.get_quorum_size() {
            let mut signers = SignerBitmap::new(committee.get_members().len());
            signatures.keys().for_each(|member| signers.insert(*member));
            let signatures = signatures.values().copied().collect();
            let signature = QuorumSignature::List { signers, signatures };
            self.add_certificate(VoteCertificate { epoch, vote, signature });
        }
    }

    fn add_certificate(&mut self, certificate: VoteCertificate) {
        self.records.add_record(certificate.epoch, &VoteRecord::Certificate(certificate));
        self.signatures.retain(|key, _| self.records.iter_own_votes().any(|own| own == *key));
        self.next_attempt_at = MonotonicTime(0);
    }
}

fn get_block_key<P>(finalized: &FinalizedBlock<P>) -> BlockKey {
    (finalized.block.get_header().height, finalized.block.get_digest())
}
