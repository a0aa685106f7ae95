//! Hash-chained batches of receipts, and the seal that ends an epoch's chain.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AggregateCertificate, BlockHeight, BookGeneration, ChainId, Digest, Epoch, HashDomain,
    LedgerTime, Payload, SigningDomain, SigningMessage, Timestamp, hash_value,
    merkle::{MerkleTree, hash_leaves},
    wire_types,
};

/// The limit on a batch's length-prefixed receipts: about 15,000 fills.
pub const MAX_BATCH_BODY_BYTES: usize = 256 << 10;
/// The shortest well-formed receipt, with its length. Each receipt costs two hashes, so a body of
/// shorter ones, beyond the allowance, is refused before it is hashed.
const MIN_RECEIPT_BYTES: usize = 10;
const SHORT_RECEIPT_ALLOWANCE: usize = 16;

wire_types! {
    #[derive(Copy)]
    pub struct BatchHeader {
        pub chain_id: ChainId,
        pub epoch: Epoch,
        pub book_generation: BookGeneration,
        /// Counts from 0, across epochs and generations.
        pub batch_sequence: u64,
        /// The previous header's digest; zero for `batch_sequence` 0.
        pub parent_digest: Digest,
        /// The deadline of every receipt in the batch.
        pub deadline: LedgerTime,
        pub receipt_count: u32,
        pub receipts_root: Digest,
        /// The order log block that closed the batch, and that block's timestamp.
        pub log_block_digest: Digest,
        pub log_time: Timestamp,
    }

    /// Ends an epoch. Afterwards, a batch of `epoch` settles only if the seal lists it.
    pub struct EpochSeal {
        pub epoch: Epoch,
        /// The digest of the scheduled `MatcherSet`.
        pub schedule_digest: Digest,
        /// The `batch_sequence` after the last batch.
        pub next_batch_sequence: u64,
        /// The digest of the last batch header; zero if there is none.
        pub last_header_digest: Digest,
        /// The digests of the last `unresolved_digests.len()` batches, oldest first: those that
        /// the matchers had not seen resolved. They may include an earlier epoch's.
        pub unresolved_digests: Vec<Digest>,
        /// The epoch's last order log block. Its hash chain determines the matching state.
        pub final_log_height: BlockHeight,
        pub final_log_digest: Digest,
    }
}

impl BatchHeader {
    pub fn compute_digest(&self) -> Digest {
        hash_value(HashDomain::BatchHeader, self)
    }
}

/// What matchers sign to certify a batch header and, through it, the epoch's earlier headers.
pub fn create_batch_message(
    chain_id: &ChainId,
    matcher_set_digest: &Digest,
    header_digest: &Digest,
) -> SigningMessage {
    SigningMessage::new(SigningDomain::ReceiptBatch, chain_id, &(matcher_set_digest, header_digest))
}

impl EpochSeal {
    pub fn compute_digest(&self) -> Digest {
        hash_value(HashDomain::EpochSeal, self)
    }

    /// `matcher_set_digest` is that of the set of `self.epoch`.
    pub fn create_signing_message(
        &self,
        chain_id: &ChainId,
        matcher_set_digest: &Digest,
    ) -> SigningMessage {
        let payload = (matcher_set_digest, self.compute_digest());
        SigningMessage::new(SigningDomain::EpochSeal, chain_id, &payload)
    }
}

/// Encoded receipts, each after its `u16` length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BatchBody(Vec<u8>);

impl BatchBody {
    /// Returns `false`, changing nothing, if `receipt` does not fit.
    #[must_use]
    pub fn try_append(&mut self, receipt: &[u8]) -> bool {
        let Ok(length) = u16::try_from(receipt.len()) else { return false };
        let does_fit = self.0.len() + 2 + receipt.len() <= MAX_BATCH_BODY_BYTES;
        if does_fit {
            self.0.extend_from_slice(&length.to_le_bytes());
            self.0.extend_from_slice(receipt);
        }
        does_fit
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.0.as_slice();
        std::iter::from_fn(move || {
            let (length, tail) = rest.split_first_chunk()?;
            let receipt;
            (receipt, rest) = tail.split_at_checked(usize::from(u16::from_le_bytes(*length)))?;
            Some(receipt)
        })
    }

    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_leaves(&self.iter().collect::<Vec<_>>()))
    }
}

/// A header with the body that it commits to. Decoding checks the commitment, so equal digests
/// mean equal batches. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptBatch(Arc<BatchParts>);

#[derive(Debug, PartialEq, Eq)]
struct BatchParts {
    header: BatchHeader,
    digest: Digest,
    body: BatchBody,
}

impl ReceiptBatch {
    /// Overwrites `header.receipt_count` and `header.receipts_root` with those of `body`.
    pub fn new(mut header: BatchHeader, body: BatchBody) -> Self {
        header.receipt_count = body.iter().count() as u32;
        header.receipts_root = body.build_tree().get_root();
        Self(Arc::new(BatchParts { digest: header.compute_digest(), header, body }))
    }

    pub fn get_header(&self) -> &BatchHeader {
        &self.0.header
    }

    pub fn get_body(&self) -> &BatchBody {
        &self.0.body
    }
}

impl Payload for ReceiptBatch {
    fn get_digest(&self) -> Digest {
        self.0.digest
    }

    fn count_bytes(&self) -> usize {
        size_of::<BatchHeader>() + self.0.body.0.len()
    }
}

impl BorshSerialize for ReceiptBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.0.header, &self.0.body.0).serialize(writer)
    }
}

impl BorshDeserialize for ReceiptBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, bytes) = <(BatchHeader, Vec<u8>)>::deserialize_reader(reader)?;
        if bytes.len() > MAX_BATCH_BODY_BYTES {
            let length = bytes.len();
            let message = format!("batch body of {length} bytes exceeds {MAX_BATCH_BODY_BYTES}");
            return Err(io::Error::other(message));
        }
        let body = BatchBody(bytes);
        if body.iter().map(|receipt| receipt.len() + 2).sum::<usize>() != body.0.len() {
            return Err(io::Error::other("batch body ends inside a receipt"));
        }
        if body.iter().count() > SHORT_RECEIPT_ALLOWANCE + body.0.len() / MIN_RECEIPT_BYTES {
            return Err(io::Error::other("batch body holds too many receipts for its length"));
        }
        let batch = Self::new(header, body);
        if *batch.get_header() != header {
            return Err(io::Error::other("batch body differs from receipt_count or receipts_root"));
        }
        Ok(batch)
    }
}

/// A batch with a certificate over its own header. Decoding does not verify the certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBatch {
    pub batch: ReceiptBatch,
    pub certificate: AggregateCertificate,
}
