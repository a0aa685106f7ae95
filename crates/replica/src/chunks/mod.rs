//! Chunked and erasure-coded dissemination of receipt batches (journal/dissemination.md).
//!
//! The matcher that splits a batch signs the Merkle root of its chunks. A validator stores and
//! relays only chunks under such a root, so no relay can alter a batch, and the batch pool holds
//! that matcher alone accountable for the result. Resends and the proposer's copy stay whole.

mod assembler;
mod coding;
#[cfg(test)]
mod tests;

use bexley_types::{
    CertifiedBatch, ChainId, Digest, Ed25519Signature, NodeKey, SigningDomain, SigningMessage,
    Timestamp, encode_value,
    merkle::{MerklePath, MerkleTree, hash_leaf},
};
use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use assembler::ChunkAssembler;
pub use coding::ChunkLayout;

use crate::{PeerMessage, context::Context};

/// How a matcher sends a new receipt batch through the grid. Validators accept every mode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dissemination {
    /// One relay per row forwards the whole batch.
    #[default]
    Whole,
    /// Each chunk has its own relay in each row, which shortens a relay's upload but multiplies
    /// the message count. Off until a comparison favors it: see `journal/dissemination.md`.
    Chunked,
    /// Like `Chunked`, with 50% more Reed-Solomon chunks, so that a slow relay delays no batch.
    /// Off for the same reason.
    ErasureCoded,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChunkMessage {
    /// A validator relays it to its grid row if the sender is `header.origin`.
    Chunk(Box<BatchChunk>),
    /// Only from a committee member. Bit `i` of `chunk_mask` requests chunk `i`.
    PullChunks { batch_sequence: u64, origin: NodeKey, chunk_mask: u64 },
}

/// What the origin signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkHeader {
    pub batch_sequence: u64,
    pub origin: NodeKey,
    pub sent_at: Timestamp,
    pub layout: ChunkLayout,
    pub chunks_root: Digest,
}

impl ChunkHeader {
    fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::ChunkHeader, chain_id, self)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchChunk {
    pub header: ChunkHeader,
    pub signature: Ed25519Signature,
    pub path: MerklePath,
    pub bytes: Vec<u8>,
}

impl BatchChunk {
    /// Returns whether `bytes` is the chunk that `header` commits to. Ignores `signature`.
    fn matches_header(&self) -> bool {
        let layout = self.header.layout;
        layout.is_valid()
            && self.bytes.len() == layout.count_chunk_bytes()
            && self.path.leaf_count as usize == layout.count_chunks()
            && self.path.compute_root(&self.bytes) == Some(self.header.chunks_root)
    }
}

/// Returns the signed chunks of `certified`, or `None` if this node sends whole batches.
pub(crate) fn split_batch(
    context: &Context<'_>,
    certified: &CertifiedBatch,
) -> Option<Vec<BatchChunk>> {
    let environment = &*context.environment;
    let has_recovery_chunks = match environment.config.dissemination {
        Dissemination::Whole => return None,
        mode => mode == Dissemination::ErasureCoded,
    };
    let encoded = encode_value(certified);
    let layout =
        ChunkLayout::new(encoded.len(), environment.config.min_chunk_bytes, has_recovery_chunks);
    let chunks = layout.encode_chunks(encoded);
    let tree = MerkleTree::new(chunks.iter().map(|chunk| hash_leaf(chunk)).collect());
    let header = ChunkHeader {
        batch_sequence: certified.batch.get_header().batch_sequence,
        origin: environment.node_key,
        sent_at: context.wall_time,
        layout,
        chunks_root: tree.get_root(),
    };
    let message = header.create_signing_message(&environment.chain_id);
    let signature = environment.node_signer.sign_message(&message);
    let create_chunk =
        |(index, bytes)| BatchChunk { header, signature, path: tree.create_path(index), bytes };
    Some((0..).zip(chunks).map(create_chunk).collect())
}

pub(crate) fn send_chunk(
    context: &mut Context<'_>,
    recipients: impl IntoIterator<Item = NodeKey>,
    chunk: Box<BatchChunk>,
) {
    context.send_message(recipients, &PeerMessage::BatchChunk(ChunkMessage::Chunk(chunk)));
}
