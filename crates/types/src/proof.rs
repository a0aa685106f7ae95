//! Evidence that a client verifies from the genesis header.

use crate::{
    AccountId, AggregateCertificate, BatchHeader, BlockHeader, ExecutedTransaction, FillId,
    FinalityProof, MatcherSet, PROOF_FORMAT_VERSION, SettlementBlock, merkle::MerklePath,
    wire_types,
};

wire_types! {
    /// An encoded receipt with its path to its batch's `receipts_root`.
    pub struct ProvenReceipt {
        #[serde(with = "hex")]
        pub receipt: Vec<u8>,
        pub path: MerklePath,
    }

    /// A batch header with a selection of its receipts, in batch order.
    pub struct BatchExtract {
        pub header: BatchHeader,
        pub receipts: Vec<ProvenReceipt>,
    }

    pub struct CertifiedExtract {
        pub batch: BatchExtract,
        pub certificate: AggregateCertificate,
    }

    /// A settlement block with all its batch headers and a selection of its receipts.
    pub struct BlockExtract {
        pub header: BlockHeader,
        pub proof: FinalityProof,
        /// One per `payload_digests` entry.
        pub batches: Vec<BatchExtract>,
    }

    /// Proves a fill's receipt, that receipt's certificate and its final outcome.
    pub struct FillProof {
        pub protocol_version: u16,
        pub fill_id: FillId,
        pub block: BlockExtract,
        /// The preimage of the `matcher_set_digest` of the receipt's batch run.
        pub matcher_set: MatcherSet,
    }

    /// Proves an account's balances at the checkpoint that `header` publishes.
    pub struct BalanceProof {
        pub protocol_version: u16,
        pub account: AccountId,
        pub header: BlockHeader,
        pub proof: FinalityProof,
        /// The snapshot chunk that holds the account.
        #[serde(with = "hex")]
        pub chunk: Vec<u8>,
        pub path: MerklePath,
        /// Gives the checkpoint's ledger clock. It is `None` only at height 0, where the clock is 0.
        pub checkpoint_header: Option<CheckpointHeader>,
    }

    /// Chunk 0 of a checkpoint: the header of the block at the checkpoint's height.
    pub struct CheckpointHeader {
        pub header: BlockHeader,
        pub path: MerklePath,
    }

    /// Proves that `transactions[transaction_index]` is a withdrawal that took effect.
    pub struct WithdrawalProof {
        pub protocol_version: u16,
        pub header: BlockHeader,
        /// The preimage of the header's `transactions_digest`.
        pub transactions: Vec<ExecutedTransaction>,
        pub proof: FinalityProof,
        pub transaction_index: u32,
    }

    /// Proves that a chain has reached `header`.
    pub struct FinalHeader {
        pub header: BlockHeader,
        pub proof: FinalityProof,
    }
}

impl WithdrawalProof {
    pub fn new(finalized: &SettlementBlock, transaction_index: u32) -> Self {
        Self {
            protocol_version: PROOF_FORMAT_VERSION,
            header: finalized.block.get_header().clone(),
            transactions: finalized.block.get_transactions().to_vec(),
            proof: finalized.proof.clone(),
            transaction_index,
        }
    }
}
