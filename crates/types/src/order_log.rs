//! The payloads of the order log. The log embeds the settlement blocks that it advances over, so
//! it replays without the settlement chain.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest, FinalizedBlock, HashDomain, Payload, RulesVersion, SettlementBlock, SignedRequest,
    decode_value, hash_bytes,
};

pub const MAX_REQUEST_BATCH_BYTES: usize = 256 << 10;
/// The encoded length of a request with one order and a session header, rounded up.
const USUAL_REQUEST_BYTES: usize = 192;

pub type OrderLogBlock = FinalizedBlock<LogPayload>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogPayload {
    Settlement(Arc<SettlementBlock>),
    Requests(RequestBatch),
}

impl LogPayload {
    pub fn is_settlement(&self) -> bool {
        matches!(self, Self::Settlement(_))
    }

    pub fn get_requests(&self) -> &[SignedRequest] {
        match self {
            Self::Settlement(_) => &[],
            Self::Requests(batch) => batch.get_requests(),
        }
    }
}

impl Payload for LogPayload {
    fn get_digest(&self) -> Digest {
        match self {
            Self::Settlement(settlement) => settlement.block.get_digest(),
            Self::Requests(batch) => batch.0.digest,
        }
    }

    fn count_bytes(&self) -> usize {
        match self {
            Self::Settlement(settlement) => {
                let block_bytes = borsh::object_length(&settlement.block).unwrap_or(usize::MAX);
                block_bytes + settlement.payloads.iter().map(Payload::count_bytes).sum::<usize>()
            }
            Self::Requests(batch) => batch.0.encoded.len(),
        }
    }
}

/// Requests that one matcher accepted, in arrival order. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestBatch(Arc<RequestBatchParts>);

#[derive(Debug, PartialEq, Eq)]
struct RequestBatchParts {
    digest: Digest,
    requests: Vec<SignedRequest>,
    /// `borsh((nonce, requests))`.
    encoded: Vec<u8>,
    /// The next three are computed once, while the requests are in the processor's cache.
    action_count: usize,
    is_cancel_only: bool,
    required_rules_version: RulesVersion,
}

impl RequestBatch {
    /// Returns the batch with which a leader states that the matchers refuse orders for a reason that the
    /// log lacks. Every node knows it, so none sends it.
    pub fn get_refusal_marker() -> &'static Self {
        static MARKER: LazyLock<RequestBatch> = LazyLock::new(|| RequestBatch::new(0, Vec::new()));
        &MARKER
    }

    pub fn is_refusal_marker(&self) -> bool {
        self.get_digest() == Self::get_refusal_marker().get_digest()
    }

    pub fn count_actions(&self) -> usize {
        self.0.action_count
    }

    pub fn is_cancel_only(&self) -> bool {
        self.0.is_cancel_only
    }

    pub fn get_required_rules_version(&self) -> RulesVersion {
        self.0.required_rules_version
    }

    /// `nonce` gives a batch of retries a digest of its own.
    pub fn new(nonce: u128, requests: Vec<SignedRequest>) -> Self {
        let mut encoded = Vec::with_capacity(USUAL_REQUEST_BYTES * (requests.len() + 1));
        (nonce, &requests).serialize(&mut encoded).expect("writing to a Vec cannot fail");
        Self::from_parts(encoded, requests)
    }

    pub(crate) fn get_nonce(&self) -> u128 {
        u128::from_le_bytes(*self.0.encoded.first_chunk().expect("the nonce is encoded first"))
    }

    fn from_parts(encoded: Vec<u8>, requests: Vec<SignedRequest>) -> Self {
        let digest = hash_bytes(HashDomain::RequestBatch, &encoded);
        let iter_requests = || requests.iter().map(|signed| &signed.request);
        let versions = iter_requests().map(|request| request.get_required_rules_version());
        Self(Arc::new(RequestBatchParts {
            action_count: iter_requests().map(|request| request.get_actions().len()).sum(),
            is_cancel_only: iter_requests().all(|request| request.is_cancel_only()),
            required_rules_version: versions.max().unwrap_or(RulesVersion::V1),
            digest,
            requests,
            encoded,
        }))
    }

    pub fn count_bytes(&self) -> usize {
        self.0.encoded.len()
    }

    pub fn get_requests(&self) -> &[SignedRequest] {
        &self.0.requests
    }

    pub fn get_digest(&self) -> Digest {
        self.0.digest
    }
}

pub(crate) fn check_batch_length(length: usize) -> io::Result<()> {
    if length > MAX_REQUEST_BATCH_BYTES {
        let message = format!("batch of {length} bytes exceeds {MAX_REQUEST_BATCH_BYTES}");
        return Err(io::Error::other(message));
    }
    Ok(())
}

impl BorshSerialize for RequestBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.encoded.serialize(writer)
    }
}

impl BorshDeserialize for RequestBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let encoded = Vec::<u8>::deserialize_reader(reader)?;
        check_batch_length(encoded.len())?;
        let (_nonce, requests): (u128, _) = decode_value(&encoded).map_err(io::Error::other)?;
        Ok(Self::from_parts(encoded, requests))
    }
}
