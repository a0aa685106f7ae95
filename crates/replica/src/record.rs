//! The records of the vote log.

use bexley_consensus::VoteRecord;
use bexley_types::{AggregateCertificate, Block, Digest, Epoch, LogPayload, ReceiptBatch};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Settlement(ChainRecord<ReceiptBatch>),
    OrderLog(ChainRecord<LogPayload>),
    BatchCertificate {
        header_digest: Digest,
        certificate: AggregateCertificate,
    },
    /// This vote log was created before the order log of the epoch ended.
    LogPrecedesEnd(Epoch),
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
}
