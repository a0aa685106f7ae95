//! A block with its payloads and its proof of finality: the unit of storage and synchronization.

use std::{fmt::Debug, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Block, BlockHeader, Digest, Receipt, ReceiptBatch, ReceiptOutcome, SettlementContent, Vote,
    VoteCertificate, wire_types,
};

/// Data that travels ahead of consensus, and that a block references by digest.
pub trait Payload:
    Clone + Debug + BorshSerialize + BorshDeserialize + Send + Sync + 'static
{
    fn get_digest(&self) -> Digest;

    /// The approximate encoded length, identical on every node.
    fn count_bytes(&self) -> usize;
}

wire_types! {
    pub struct FinalityProof {
        /// The headers after the block, up to the one that `certificate` finalizes.
        pub descendants: Vec<BlockHeader>,
        pub certificate: VoteCertificate,
    }
}

impl FinalityProof {
    /// Returns whether the hash chain leads from `header` to a finalize vote of the same epoch.
    /// It checks no signature.
    pub fn is_linked_to(&self, header: &BlockHeader) -> bool {
        let mut digest = header.compute_digest();
        for descendant in &self.descendants {
            if descendant.parent_digest != digest {
                return false;
            }
            digest = descendant.compute_digest();
        }
        self.certificate.epoch == header.epoch
            && matches!(self.certificate.vote, Vote::Finalize(block) if block.digest == digest)
    }
}

/// Decoding checks that `payloads` are those of the header. It does not check `proof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct FinalizedBlock<P> {
    pub block: Block,
    pub proof: FinalityProof,
    pub payloads: Vec<P>,
}

impl<P: Payload> BorshDeserialize for FinalizedBlock<P> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (block, proof, payloads) =
            <(Block, FinalityProof, Vec<P>)>::deserialize_reader(reader)?;
        let expected_digests = block.get_header().payload_digests.iter().copied();
        if !payloads.iter().map(P::get_digest).eq(expected_digests) {
            return Err(io::Error::other("payloads differ from payload_digests"));
        }
        Ok(Self { block, proof, payloads })
    }
}

/// A `FinalizedBlock` without its payloads, whose encoding is a prefix of that block's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockTransactions {
    pub block: Block,
    pub proof: FinalityProof,
}

impl<P> From<&FinalizedBlock<P>> for BlockTransactions {
    fn from(finalized: &FinalizedBlock<P>) -> Self {
        Self { block: finalized.block.clone(), proof: finalized.proof.clone() }
    }
}

pub type SettlementBlock = FinalizedBlock<ReceiptBatch>;

impl SettlementBlock {
    /// Yields each decodable receipt with its batch and its outcome, in execution order.
    pub fn iter_receipts(&self) -> impl Iterator<Item = (&ReceiptBatch, Receipt, ReceiptOutcome)> {
        let content: Option<&SettlementContent> = self.block.get_header().as_settlement();
        self.payloads.iter().zip(0..).flat_map(move |(batch, batch_index)| {
            batch.get_body().iter().zip(0..).filter_map(move |(bytes, receipt_index)| {
                let outcome = content?.get_receipt_outcome(batch_index, receipt_index);
                Some((batch, Receipt::decode(bytes).ok()?, outcome))
            })
        })
    }
}
