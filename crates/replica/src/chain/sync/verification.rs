//! The jobs that verify received blocks, so that no unchecked certificate is stored or served.

use std::sync::Arc;

use bexley_crypto::Committee;
use bexley_types::{BlockHeight, Epoch, FinalizedBlock, NodeKey, Payload, Timestamp, decode_value};

use crate::{ProvenBlock, chain::backlog::has_bounded_overhead};

pub(crate) struct VerifiedBlocks<P> {
    pub(super) sender: NodeKey,
    pub(super) origin: BlockOrigin,
    /// The valid prefix of what the sender supplied.
    pub(super) blocks: Vec<(ProvenBlock, Vec<P>)>,
    pub(super) has_invalid_proof: bool,
}

pub(super) enum BlockOrigin {
    Announcement { block: ProvenBlock, sent_at: Timestamp },
    History { from_height: BlockHeight, received_count: usize, tip: Option<ProvenBlock> },
}

pub(in crate::chain) struct Announcement<P> {
    pub block: ProvenBlock,
    pub payloads: Vec<P>,
    pub sent_at: Timestamp,
}

/// A peer's answer to `GetHistory`.
pub(in crate::chain) struct ReceivedHistory {
    pub from_height: BlockHeight,
    pub encoded_blocks: Vec<Vec<u8>>,
    pub tip: Option<ProvenBlock>,
}

pub(super) fn verify_announcement<P>(
    committee: &Committee,
    sender: NodeKey,
    Announcement { block, payloads, sent_at }: Announcement<P>,
) -> VerifiedBlocks<P> {
    let is_valid = is_proof_valid(committee, &block);
    VerifiedBlocks {
        sender,
        blocks: is_valid.then(|| (block.clone(), payloads)).into_iter().collect(),
        origin: BlockOrigin::Announcement { block, sent_at },
        has_invalid_proof: !is_valid,
    }
}

fn is_proof_valid(committee: &Committee, proven: &ProvenBlock) -> bool {
    committee.verify_finality(proven.block.get_header(), &proven.proof).is_ok()
}

/// Stops at the first block that is invalid, or whose committee is unknown.
pub(super) fn verify_history<P: Payload>(
    find_committee: impl Fn(Epoch) -> Option<Arc<Committee>>,
    sender: NodeKey,
    ReceivedHistory { from_height, encoded_blocks, tip }: ReceivedHistory,
) -> VerifiedBlocks<P> {
    let mut has_invalid_proof = false;
    let mut verify_block = |proven: &ProvenBlock| {
        find_committee(proven.block.get_header().epoch).is_some_and(|committee| {
            let is_valid = is_proof_valid(&committee, proven);
            has_invalid_proof |= !is_valid;
            is_valid
        })
    };
    let blocks = (encoded_blocks.iter().zip(from_height.0..=u64::MAX))
        .map_while(|(bytes, height)| {
            let FinalizedBlock::<P> { block, proof, payloads } = decode_value(bytes).ok()?;
            let proven = ProvenBlock { block, proof };
            let is_valid = proven.block.get_header().height.0 == height
                && payloads.iter().all(has_bounded_overhead)
                && verify_block(&proven);
            is_valid.then_some((proven, payloads))
        })
        .collect();
    let tip = tip.filter(verify_block);
    let origin = BlockOrigin::History { from_height, received_count: encoded_blocks.len(), tip };
    VerifiedBlocks { sender, origin, blocks, has_invalid_proof }
}
