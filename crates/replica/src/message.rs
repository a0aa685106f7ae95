//! The messages between nodes. Each frame holds one Borsh `PeerMessage`.

use std::{ops::Range, sync::Arc};

use bexley_types::{
    AggregateCertificate, Block, BlockHeight, BlsShare, CertifiedBatch, Digest, Epoch,
    FinalityProof, LogPayload, NodeKey, Payload, ReceiptBatch, RequestBatch, SignedAddressRecord,
    SignerBitmap, Timestamp, Transaction, ValidatorHandover, View,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    bundles::CompactProposal,
    list_limits::{decode_payloads, decode_shared_list, decode_short_list},
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Settlement(ChainMessage<ReceiptBatch>),
    OrderLog(ChainMessage<LogPayload>),
    /// To a validator.
    ReceiptBatch(BatchDelivery),
    /// To the settlement leader, or from a matcher to any validator.
    Transactions(#[borsh(deserialize_with = "decode_short_list")] Vec<Transaction>),
    Matcher(MatcherMessage),
    /// Asks for the handovers that end validator epoch `first_epoch` and the later ones.
    GetHandovers {
        first_epoch: Epoch,
    },
    Handovers(#[borsh(deserialize_with = "decode_short_list")] Vec<Arc<ValidatorHandover>>),
    /// From the settlement leader, for a node that knows none of the current validators.
    ValidatorEpoch(Epoch),
    Addresses(#[borsh(deserialize_with = "decode_short_list")] Vec<SignedAddressRecord>),
    /// Asks for a `Pong`. Only a chain with regions sends it.
    Ping {
        nonce: u64,
    },
    Pong {
        nonce: u64,
    },
    /// Along the grid of a wide-area committee: the validator `origin` finds that the leaders omit these.
    OverdueTransactions {
        origin: NodeKey,
        #[borsh(deserialize_with = "decode_short_list")]
        transactions: Vec<Transaction>,
    },
    /// Down the tree of a wide-area leader, which is about to propose these.
    TransactionBundle {
        #[borsh(deserialize_with = "decode_shared_list")]
        transactions: Arc<[Transaction]>,
        /// Whether the recipient forwards the bundle to its grid row.
        should_relay: bool,
    },
    CompactProposal(Box<CompactProposal>),
}

impl PeerMessage {
    pub fn is_handovers_frame(frame: &[u8]) -> bool {
        matches!(frame, [6, ..])
    }

    /// Returns whether `frame` starts with the tags of `MatcherMessage::Requests`.
    pub fn is_request_batch_frame(frame: &[u8]) -> bool {
        frame.starts_with(&[4, 0])
    }

    /// Returns whether `frame` starts with the tags of a request, which is all that an unregistered
    /// peer may send. Decoding any other message can hash its payloads.
    pub fn is_request_frame(frame: &[u8]) -> bool {
        matches!(
            frame,
            [0 | 1, 1 | 3 | 5 | 7 | 9 | 11 | 13 | 15 | 17 | 19 | 21, ..]
                | [4, 2 | 7, ..]
                | [5 | 7, ..]
        )
    }
}

/// The messages that both chains share. `P` is the chain's payload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChainMessage<P> {
    Consensus {
        epoch: Epoch,
        message: bexley_consensus::Message,
    },
    GetBlock {
        digest: Digest,
    },
    Block(Block),
    GetPayloads {
        digests: Vec<Digest>,
    },
    Payloads(
        #[borsh(deserialize_with = "decode_payloads", bound(deserialize = "P: Payload"))] Vec<P>,
    ),
    /// Asks for an `Announcement` of each block for the next few seconds.
    Subscribe {
        with_payloads: bool,
    },
    Announcement {
        block: ProvenBlock,
        #[borsh(deserialize_with = "decode_payloads", bound(deserialize = "P: Payload"))]
        payloads: Vec<P>,
        sent_at: Timestamp,
    },
    GetHistory {
        from_height: BlockHeight,
    },
    /// `encoded_blocks` are consecutive `FinalizedBlock`s, and `tip` is the sender's newest.
    History {
        from_height: BlockHeight,
        #[borsh(deserialize_with = "decode_short_list")]
        encoded_blocks: Vec<Vec<u8>>,
        tip: Option<ProvenBlock>,
    },
    GetManifest {
        height: BlockHeight,
    },
    /// `chunk_digests` is empty if the sender lacks the snapshot.
    Manifest {
        height: BlockHeight,
        chunk_digests: Vec<Digest>,
    },
    GetChunks {
        height: BlockHeight,
        first_index: u32,
        chunk_count: u32,
    },
    /// A prefix of the requested chunks.
    Chunks {
        height: BlockHeight,
        first_index: u32,
        #[borsh(deserialize_with = "decode_short_list")]
        chunks: Vec<Vec<u8>>,
    },
    /// An archive answers once it durably holds a readable prefix of `heights`.
    GetDurableHeights {
        heights: Range<BlockHeight>,
    },
    DurableHeights(Range<BlockHeight>),
    GetStoredHeights,
    StoredHeights(#[borsh(deserialize_with = "decode_short_list")] Vec<Range<BlockHeight>>),
    GetAncestors {
        heights: Range<BlockHeight>,
    },
    /// `encoded_blocks` are `FinalizedBlock`s, descending from the height before `end_height`.
    Ancestors {
        end_height: BlockHeight,
        #[borsh(deserialize_with = "decode_short_list")]
        encoded_blocks: Vec<Vec<u8>>,
    },
    /// Only a member that is voting answers.
    GetView {
        nonce: Digest,
    },
    CurrentView {
        epoch: Epoch,
        nonce: Digest,
        view: View,
    },
    /// The response to the sender's next `GetHistory`, `GetChunks`, `GetAncestors` or `GetPayloads`
    /// ends with the item that takes it past `limit_bytes`. It is a message of its own, so that a peer that does
    /// not know it still answers the request.
    LimitResponse {
        limit_bytes: u32,
    },
    /// To a member's neighbors, from rules version 4 on: it has the root of the checkpoint at `height`.
    ScanFinished {
        height: BlockHeight,
    },
    /// Like `ScanFinished`, but only in a grid. Release 0.4.0 drops it.
    RootHolders(RootHolders),
}

/// The members of `epoch` that reported the root of the checkpoint at `height` during `round`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RootHolders {
    pub epoch: Epoch,
    pub height: BlockHeight,
    pub round: u64,
    pub members: SignerBitmap,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenBlock {
    pub block: Block,
    pub proof: FinalityProof,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchDelivery {
    pub certified: CertifiedBatch,
    /// The first sender, as claimed by a relay. It only partitions the relay's budget.
    pub origin: NodeKey,
    /// Whether the recipient forwards the batch to its grid row.
    pub should_relay: bool,
    pub sent_at: Timestamp,
}

/// A matcher ignores further entries of `GetBatches`, and the whole request if it holds the next one.
pub(crate) const MAX_PULLED_BATCH_COUNT: usize = 32;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum MatcherMessage {
    /// An honest leader logs `batch` only after `previous`, the sender's preceding pending batch.
    Requests {
        #[borsh(
            serialize_with = "RequestBatch::serialize_compactly",
            deserialize_with = "RequestBatch::deserialize_compactly"
        )]
        batch: RequestBatch,
        previous: Option<Digest>,
    },
    BatchShare {
        batch_sequence: u64,
        header_digest: Digest,
        share: BlsShare,
    },
    /// Answered, per batch, with the certificate or else with the recipient's share.
    GetCertificates {
        batch_sequences: Vec<u64>,
    },
    BatchCertificate {
        batch_sequence: u64,
        certificate: AggregateCertificate,
    },
    /// The sender is in the scheduled set and has caught up with the order log.
    CaughtUp {
        schedule_digest: Digest,
    },
    /// The sender durably holds the final state and the certificates that the seal covers.
    ReadyForSeal {
        seal_digest: Digest,
    },
    SealShare {
        seal_digest: Digest,
        share: BlsShare,
    },
    /// From the settlement leader. Answered with a `ReceiptBatch` for each certified one.
    /// From a matcher: its delivery window has admitted the batches up to the last one.
    GetBatches {
        batch_sequences: Vec<u64>,
    },
    /// From a validator, every second while its disk is almost full.
    DiskSpaceLow,
    /// From a member to the others, ten times a second. Release 0.4.0 drops it.
    Progress {
        executed_height: BlockHeight,
        is_voting: bool,
    },
}
