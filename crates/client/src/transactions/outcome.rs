//! What a final block says about a transaction.

use bexley_types::{
    Block, BlockHeight, ErrorCode, ExecutedTransaction, Transaction, TransactionError,
    TransactionOutcome,
};

/// An outcome, after the height of the block that determined it.
pub type FinalOutcome = (BlockHeight, TransactionOutcome);

/// Returns the outcome of `transaction`, if `block` consumed its sequence.
pub fn find_outcome(transaction: &Transaction, block: &Block) -> Option<FinalOutcome> {
    let mut consumers = block.get_transactions().iter().filter(|it| has_consumed_sequence(it));
    let outcome = consumers.find_map(|executed| infer_outcome(transaction, executed))?;
    Some((block.get_header().height, outcome))
}

/// A leader can include a transaction before it is valid, or again after it has executed. Such a
/// copy fails, and says nothing about the copy that counts.
pub fn has_consumed_sequence(executed: &ExecutedTransaction) -> bool {
    use TransactionError::*;
    let Err(error) = &executed.outcome else { return true };
    match (error, &executed.transaction) {
        (UnknownAccount { account }, Transaction::Owner { command, .. }) => {
            *account != command.account
        }
        (Unauthorized | SequenceUsed { .. } | SequenceAhead { .. }, _)
        | (Rejected { code: ErrorCode::TransactionExpired }, _)
        | (UnknownAsset { .. }, Transaction::Deposit { .. } | Transaction::Issuer { .. })
        | (_, Transaction::Seal { .. }) => false,
        _ => true,
    }
}

/// Returns whether the two need the same nonce or `deposit_sequence`, so that at most one executes.
pub fn has_same_sequence(transaction: &Transaction, other: &Transaction) -> bool {
    use Transaction::{Governance, Owner};
    match (transaction, other) {
        (Owner { command, .. }, Owner { command: other, .. }) => {
            (command.account, command.nonce) == (other.account, other.nonce)
        }
        (Governance { proposal, .. }, Governance { proposal: other, .. }) => {
            proposal.nonce == other.nonce
        }
        _ => (transaction.get_issuer_authorization().zip(other.get_issuer_authorization()))
            .is_some_and(|(a, b)| (a.asset, a.deposit_sequence) == (b.asset, b.deposit_sequence)),
    }
}

/// Signatures do not count: anyone can resubmit a proposal with a subset of its approvals.
fn infer_outcome(
    transaction: &Transaction,
    executed: &ExecutedTransaction,
) -> Option<TransactionOutcome> {
    use Transaction::{Deposit, Governance, Issuer, Owner, Seal};
    let (is_equal, sequence) = match (transaction, &executed.transaction) {
        (Deposit { .. } | Issuer { .. }, other) => {
            let (command, other) = (transaction.to_issuer_command()?, other.to_issuer_command()?);
            (command == other, command.deposit_sequence)
        }
        (Owner { command, .. }, Owner { command: other, .. }) => (
            // See `Transaction::compute_lookup_digest`.
            (command.account, command.nonce, &command.operation)
                == (other.account, other.nonce, &other.operation)
                && command.expires_at.is_none_or(|time| other.expires_at == Some(time)),
            command.nonce,
        ),
        (Governance { proposal, .. }, Governance { proposal: other, .. }) => {
            (proposal == other, proposal.nonce)
        }
        (Seal { seal, .. }, Seal { seal: other, .. }) => (seal == other, 0),
        _ => return None,
    };
    if is_equal {
        return Some(executed.outcome.clone());
    }
    let error = TransactionError::SequenceUsed { expected: sequence.saturating_add(1) };
    has_same_sequence(transaction, &executed.transaction).then_some(Err(error))
}
