//! Recognizes the steps of a handover in a replica's outputs.

use bexley_replica::{Event, MatcherMessage, Output, PeerMessage};
use bexley_types::{Epoch, OrderLogBlock, Tier, Transaction, decode_value};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HandoverStep {
    /// A new member reports that it has caught up.
    CaughtUp,
    /// A matcher commits the last block of the epoch's log.
    LogEnded,
    /// A new member reports that it durably holds the final state.
    ReadyForSeal,
    /// An old member sends its share of the seal.
    SealSigned,
    /// A node sends the certified seal to a validator.
    SealSubmitted,
    /// A node commits the settlement block with the seal.
    SealFinalized,
}

/// Returns the step if it belongs to the handover that ends `epoch`. A restarted node first repeats
/// the steps of earlier handovers. `node_epoch` is the active epoch in the node's ledger.
pub fn find_step(output: &Output, epoch: Epoch, node_epoch: Epoch) -> Option<HandoverStep> {
    let is_seal = |transaction: &Transaction| matches!(transaction, Transaction::Seal { seal, .. } if seal.epoch == epoch);
    match output {
        Output::SendFrame { frame, .. } => match decode_value(frame).ok()? {
            PeerMessage::Matcher(_) if node_epoch < epoch => None,
            PeerMessage::Matcher(MatcherMessage::CaughtUp { .. }) => Some(HandoverStep::CaughtUp),
            PeerMessage::Matcher(MatcherMessage::ReadyForSeal { .. }) => {
                Some(HandoverStep::ReadyForSeal)
            }
            PeerMessage::Matcher(MatcherMessage::SealShare { .. }) => {
                Some(HandoverStep::SealSigned)
            }
            PeerMessage::Transactions(transactions) => {
                transactions.iter().any(is_seal).then_some(HandoverStep::SealSubmitted)
            }
            _ => None,
        },
        Output::AppendBlock { tier: Tier::OrderLog, encoded_block, .. } => {
            let finalized: OrderLogBlock = decode_value(encoded_block).ok()?;
            let header = finalized.block.get_header();
            (header.ends_epoch() && header.epoch == epoch).then_some(HandoverStep::LogEnded)
        }
        Output::Publish(Event::SettlementFinalized(finalized)) => {
            let mut executed = finalized.block.get_transactions().iter();
            let has_seal =
                executed.any(|entry| is_seal(&entry.transaction) && entry.outcome.is_ok());
            has_seal.then_some(HandoverStep::SealFinalized)
        }
        _ => None,
    }
}

/// Ends the process as `kill -9` does, without a destructor or a flush.
pub fn kill_own_process() {
    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL)
        .expect("a process may signal itself");
}
