//! The fault commands that a scenario sends to a node, and the node's reply.
//!
//! They use the client port, so they reach nodes on any host. A command is the `destination` of an
//! unsigned withdrawal by the zero key, which a production node refuses.

use std::ops::Range;

use anyhow::{Result, bail};
use bexley_types::{
    AccountId, Amount, AssetId, CertifiedBatch, Ed25519PublicKey, Ed25519Signature, Epoch, Fill,
    MarketId, MatcherSet, NodeKey, OwnerCommand, OwnerOperation, RequestBatch, Timestamp,
    Transaction, TransactionError,
    client_protocol::{Query, Response},
    decode_value, encode_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::HandoverStep;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum FaultCommand {
    GetReport,
    /// Drops the deliveries of every batch from this `batch_sequence`. It survives a restart.
    HoldFrom(Option<u64>),
    /// Sends the batch to every validator as this peer's delivery, whatever is held.
    Deliver(CertifiedBatch),
    /// In the handover that ends this epoch.
    CrashAfter(HandoverStep, Epoch),
    Forge(ForgeryPlan),
    Rewrite(RewritePlan),
    /// Sends the batch to these matchers as the node's own, without admitting its requests.
    SendRequests(RequestBatch, Vec<NodeKey>),
    /// Makes a matcher withhold, reorder and duplicate requests until it restarts.
    ReorderRequests,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ForgeryPlan {
    /// Within these wall times, 1% of the node's deliveries are replaced by forgeries.
    pub windows: Vec<Range<Timestamp>>,
    /// Replaces every delivery instead, and floods the validators with further forgeries.
    pub is_flooder: bool,
}

/// Makes the matchers act as a compromised quorum, which adds one receipt to each batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RewritePlan {
    pub matcher_set: MatcherSet,
    /// The ledger's next `batch_sequence`.
    pub first_sequence: u64,
    /// A market without orders in flight, its next receipt `sequence` and `fill_sequence`, and a
    /// fill that is payable in it.
    pub market: MarketId,
    pub market_position: (u64, u64),
    pub payable_fill: Fill,
    /// The added receipt is unpayable if the batch's `log_time` is within one of these.
    pub windows: Vec<Range<Timestamp>>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct FaultReport {
    /// The `batch_sequence` after every batch that the node has certified or tried to deliver.
    pub certified_end: u64,
    pub oldest_unresolved: Option<CertifiedBatch>,
    pub counts: ForgeryCounts,
    pub process: ProcessStart,
}

/// Lets a scenario confirm a restart on another host.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessStart {
    pub started_at: Timestamp,
    /// Whether the process found no vote log record and no settlement block.
    pub had_empty_disk: bool,
}

/// Counted within a `ForgeryPlan`'s windows.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ForgeryCounts {
    pub delivery_count: u64,
    pub replaced_count: u64,
    pub flooded_count: u64,
}

fn decode_hex<T: BorshDeserialize>(text: &str) -> Result<T> {
    Ok(decode_value(&hex::decode(text)?)?)
}

impl FaultCommand {
    pub fn to_query(&self) -> Query {
        let destination = hex::encode(encode_value(self));
        let operation =
            OwnerOperation::Withdraw { asset: AssetId(0), amount: Amount::ZERO, destination };
        Query::SubmitTransaction(Box::new(Transaction::Owner {
            command: OwnerCommand::new(AccountId(0), 0, operation),
            owner_key: Ed25519PublicKey::ZERO,
            signature: Ed25519Signature::ZERO,
        }))
    }

    pub fn from_query(query: &Query) -> Option<Self> {
        if let Query::SubmitTransaction(transaction) = query
            && let Transaction::Owner { command, owner_key: Ed25519PublicKey::ZERO, .. } =
                &**transaction
            && let OwnerOperation::Withdraw { destination, .. } = &command.operation
        {
            return decode_hex(destination).ok();
        }
        None
    }
}

impl FaultReport {
    pub fn to_response(&self) -> Response {
        let error = TransactionError::InvalidArgument { reason: hex::encode(encode_value(self)) };
        Response::Transaction { height: None, outcome: Err(error) }
    }

    pub fn from_response(response: Response) -> Result<Self> {
        match response {
            Response::Transaction {
                outcome: Err(TransactionError::InvalidArgument { reason }),
                ..
            } => decode_hex(&reason),
            other => bail!("the node does not run bexley-scenario: it answered {other:?}"),
        }
    }
}
