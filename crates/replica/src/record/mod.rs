//! The records of the vote log.

#[cfg(test)]
mod tests;

use bexley_consensus::VoteRecord;
use bexley_types::{
    AggregateCertificate, Block, DecodeError, Digest, Epoch, LogPayload, ReceiptBatch,
    SignedAddressRecord, Timestamp, View, decode_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// No committee reaches this view, and view arithmetic below it cannot overflow.
const MAX_VIEW: View = View(1 << 62);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Settlement(ChainRecord<ReceiptBatch>),
    OrderLog(ChainRecord<LogPayload>),
    BatchCertificate {
        header_digest: Digest,
        certificate: AggregateCertificate,
    },
    /// This vote log was created before any later matcher epoch was activated.
    LogPrecedesEnd(Epoch),
    /// Precedes a `ReadinessReport` with this `vote_log_nonce`, for validator `epoch`.
    VoteLogNonce {
        epoch: Epoch,
        nonce: u64,
    },
    /// With these, a network whose members have all moved still connects after a power loss.
    Address(SignedAddressRecord),
    /// This vote log was created before a block of validator `epoch`, with `timestamp`, was final.
    LogPrecedesBlock {
        epoch: Epoch,
        timestamp: Timestamp,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChainRecord<P> {
    Consensus {
        epoch: Epoch,
        record: VoteRecord,
    },
    /// Precedes this node's proposal of, or notarize vote for, `block`.
    Block {
        block: Block,
        payloads: Vec<P>,
    },
    /// The records of earlier epochs are deleted, so this node never votes in one again.
    FirstEpoch(Epoch),
}

/// Replay trusts a record's certificates, so this refuses one with an impossible view.
pub(crate) fn decode_record(bytes: &[u8]) -> Result<Record, DecodeError> {
    let decoded = decode_value(bytes)?;
    if let Record::Settlement(ChainRecord::Consensus { record, .. })
    | Record::OrderLog(ChainRecord::Consensus { record, .. }) = &decoded
    {
        let view = match record {
            VoteRecord::Vote(vote) => vote.get_view(),
            VoteRecord::Certificate(certificate) => certificate.vote.get_view(),
            VoteRecord::Header(header) => header.view,
            VoteRecord::Floor(view)
            | VoteRecord::MissingVote(view)
            | VoteRecord::UnverifiedBlock(view) => *view,
            VoteRecord::Gap => View(0),
        };
        if view > MAX_VIEW {
            return Err(DecodeError::new::<Record>(format!("view {view} exceeds {MAX_VIEW}")));
        }
    }
    Ok(decoded)
}
