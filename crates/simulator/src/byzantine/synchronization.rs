//! Peers that send forged blocks, history and snapshots.

use bexley_replica::{ChainMessage, ProvenBlock};
use bexley_types::{
    Block, BlockHeight, Checkpoint, Digest, EpochStatus, FinalityProof, FinalizedBlock,
    MemberIndex, Payload, QuorumSignature, SignerBitmap, Tier, Vote, VoteCertificate, decode_value,
    encode_value,
};

use super::consensus::corrupt_certificate;
use crate::simulation::Simulation;

impl Simulation {
    pub(super) fn tamper_with_synchronization<P: Payload>(
        &mut self,
        message: &mut ChainMessage<P>,
    ) -> Option<&'static str> {
        let is_omission = self.random.draw_bool(30);
        Some(match message {
            ChainMessage::Announcement { block, .. } => {
                self.forge_block(block);
                "byzantine.false_announcement"
            }
            ChainMessage::History { encoded_blocks, tip, .. } if is_omission => {
                encoded_blocks.clear();
                if tip.as_mut().and_then(|tip| self.forge_retired_tip(tip)).is_some() {
                    return Some("byzantine.tip_by_retired_keys");
                }
                "byzantine.withheld_history"
            }
            ChainMessage::History { encoded_blocks, tip, .. } => {
                let index = self.random.draw_index(encoded_blocks.len() + 1);
                match encoded_blocks.get_mut(index) {
                    Some(bytes) => self.forge_encoded_block::<P>(bytes),
                    None => self.forge_block(tip.as_mut()?),
                }
                if encoded_blocks.is_empty() {
                    encoded_blocks.push(Vec::new());
                }
                "byzantine.false_history"
            }
            ChainMessage::Manifest { chunk_digests, .. } => {
                *chunk_digests.last_mut()? = Digest(self.random.draw_bytes());
                "byzantine.false_manifest"
            }
            ChainMessage::Chunks { chunks, .. } => {
                let index = self.random.draw_index(chunks.len().max(1));
                *chunks.get_mut(index)?.last_mut()? ^= 1;
                "byzantine.false_chunk"
            }
            ChainMessage::DurableHeights(heights) => {
                heights.end = BlockHeight(u64::MAX);
                "byzantine.false_durable_end"
            }
            ChainMessage::StoredHeights(runs) => {
                *runs =
                    Vec::from_iter((!is_omission).then_some(BlockHeight(0)..BlockHeight(u64::MAX)));
                "byzantine.false_stored_heights"
            }
            ChainMessage::Ancestors { encoded_blocks, .. } => {
                let index = self.random.draw_index(encoded_blocks.len().max(1));
                self.forge_encoded_block::<P>(encoded_blocks.get_mut(index)?);
                "byzantine.false_ancestors"
            }
            ChainMessage::CurrentView { view, .. } => {
                view.0 = if is_omission { 0 } else { u64::MAX };
                "byzantine.false_view"
            }
            _ => return None,
        })
    }

    /// Makes `tip` a distant order log block of a retired epoch, signed by all its members, that
    /// publishes a snapshot which nobody holds.
    fn forge_retired_tip(&mut self, tip: &mut ProvenBlock) -> Option<()> {
        let mut header = tip.block.get_header().clone();
        let retired = self
            .checkers
            .ledger
            .get_epochs()
            .iter()
            .rfind(|view| view.status != EpochStatus::Active);
        let committee = &self
            .operator
            .get_proposed_set(&retired.filter(|_| header.get_tier() == Tier::OrderLog)?.matcher_set)
            .0;
        (header.epoch, header.height) =
            (committee.set.epoch, BlockHeight(header.height.0 + 1_000_000));
        header.checkpoints.published =
            Some(Checkpoint { height: header.height, root: Digest::ZERO });
        tip.block = Block::new(header, Vec::new());
        let (epoch, vote) = (committee.set.epoch, Vote::Finalize(tip.block.get_reference()));
        let message = vote.create_signing_message(&self.genesis.chain_id, Tier::OrderLog, epoch);
        let mut signers = SignerBitmap::new(committee.node_signers.len());
        (0..committee.node_signers.len() as u16)
            .for_each(|member| signers.insert(MemberIndex(member)));
        let signatures =
            committee.node_signers.iter().map(|signer| signer.sign_message(&message)).collect();
        let certificate = VoteCertificate {
            epoch,
            vote,
            signature: QuorumSignature::List { signers, signatures },
        };
        tip.proof = FinalityProof { descendants: Vec::new(), certificate };
        Some(())
    }

    fn forge_encoded_block<P: Payload>(&mut self, bytes: &mut Vec<u8>) {
        let FinalizedBlock::<P> { block, proof, payloads } =
            decode_value(bytes).expect("a replica stores valid blocks");
        let mut proven = ProvenBlock { block, proof };
        self.forge_block(&mut proven);
        *bytes =
            encode_value(&FinalizedBlock { block: proven.block, proof: proven.proof, payloads });
    }

    /// Keeps the block with a false proof, or replaces it with one to which the proof is linked.
    fn forge_block(&mut self, proven: &mut ProvenBlock) {
        if self.random.draw_bool(30) {
            return corrupt_certificate(&mut proven.proof.certificate, false);
        }
        let mut header = proven.block.get_header().clone();
        header.consensus_data.push(0);
        proven.block = Block::new(header, proven.block.get_transactions().to_vec());
        proven.proof.descendants.clear();
        proven.proof.certificate.vote = Vote::Finalize(proven.block.get_reference());
    }
}
