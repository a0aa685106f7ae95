//! Evidence that a client verifies from the genesis header.

use crate::{
    AccountId, AggregateCertificate, BatchHeader, BlockHeader, FillId, FinalityProof, MatcherSet,
    merkle::MerklePath, wire_types,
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
    }
}
