//! Submits ledger transactions.
//!
//! A retry sends the same bytes, which execute at most once. If an attempt got no answer and a
//! retry finds the sequence used, the outcome is taken from verified blocks.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bexley_types::{
    BlockHeight, ExecutedTransaction, Tier, Transaction, TransactionEffect, TransactionError,
    TransactionOutcome,
    client_protocol::{CallError, MAX_CLIENT_FRAME_BYTES, Query, Response},
    encode_value,
};

use crate::{Client, ClientError, NodeConnection, directory::NodeGroup, error::match_response};

/// A transaction that succeeded in the final block `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct FinalTransaction {
    pub height: BlockHeight,
    pub effect: TransactionEffect,
}

/// An outcome, with its block if it has one.
type TransactionAnswer = (Option<BlockHeight>, TransactionOutcome);

impl Client {
    /// Returns once `transaction` is final.
    pub async fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<FinalTransaction, ClientError> {
        check_frame_size(&transaction)?;
        let (min_height, unanswered_count) = (self.directory.settlement_height.get(), 0.into());
        let attempt =
            |node| self.attempt_transaction(node, &transaction, min_height, &unanswered_count);
        let mut answer = self.directory.call_with_failover(NodeGroup::Validators, attempt).await;
        if unanswered_count.into_inner() > 0 {
            let unknown =
                |_| ClientError::TransactionOutcomeUnknown { digest: transaction.compute_digest() };
            if answer.as_ref().is_ok_and(|(_, outcome)| is_repetition_error(outcome)) {
                answer = self.find_outcome(&transaction, min_height).await;
            }
            answer = answer.map_err(unknown);
        }
        let (height, outcome) = answer?;
        let effect = outcome.map_err(|error| ClientError::TransactionFailed { height, error })?;
        let missing_height =
            ClientError::UnexpectedResponse { expected: "a success with a height" };
        Ok(FinalTransaction { height: height.ok_or(missing_height)?, effect })
    }

    async fn attempt_transaction(
        &self,
        node: NodeConnection,
        transaction: &Transaction,
        min_height: BlockHeight,
        unanswered_count: &AtomicU32,
    ) -> Result<TransactionAnswer, ClientError> {
        let options = &self.directory.options;
        // A validator that is behind would refuse a valid nonce or a new account.
        let status = node.run_with_timeout(options.attempt_timeout, node.get_status()).await?;
        if status.settlement.height < min_height {
            return Err(CallError::Behind { height: status.settlement.height }.into());
        }
        let timeout = options.compute_attempt_timeout(unanswered_count.fetch_add(1, Relaxed));
        let query = node.query(Query::SubmitTransaction(Box::new(transaction.clone())));
        let response = node.run_with_timeout(timeout, query).await;
        // After any other error, such as `Unavailable`, the validator may have forwarded it.
        if let Err(ClientError::Call(CallError::Syncing | CallError::Overloaded)) = response {
            unanswered_count.fetch_sub(1, Relaxed);
        }
        let (height, outcome) = match_response!(response?, Response::Transaction { height, outcome } => (height, outcome))?;
        // An answer at a height that the node cannot prove counts as no answer.
        self.directory.confirm_height(&node, Tier::Settlement, height.unwrap_or_default()).await?;
        unanswered_count.fetch_sub(1, Relaxed);
        Ok((height, outcome))
    }

    /// Finds `transaction`, or another that used its sequence, in the blocks after `height`.
    async fn find_outcome(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Result<TransactionAnswer, ClientError> {
        let mut blocks = self.stream_blocks(BlockHeight(height.0.saturating_add(1)));
        let search = async {
            loop {
                let block = blocks.recv().await;
                let mut executed = block.block.get_transactions().iter();
                if let Some(outcome) = executed.find_map(|other| infer_outcome(transaction, other))
                {
                    return (Some(block.block.get_header().height), outcome);
                }
            }
        };
        self.run_with_timeout("the transaction's block".into(), search).await
    }
}

fn check_frame_size(transaction: &Transaction) -> Result<(), CallError> {
    /// The `call_id` and two enum tags.
    const FRAME_OVERHEAD_BYTES: usize = 10;
    let byte_count = (encode_value(transaction).len() + FRAME_OVERHEAD_BYTES) as u64;
    let limit = MAX_CLIENT_FRAME_BYTES as u64;
    if byte_count > limit { Err(CallError::FrameTooLarge { byte_count, limit }) } else { Ok(()) }
}

/// Returns whether `outcome` is what a second copy of an executed transaction gets.
fn is_repetition_error(outcome: &TransactionOutcome) -> bool {
    matches!(outcome, Err(TransactionError::SequenceUsed { .. }))
}

/// Returns the outcome of `transaction`, if `executed` determines it.
fn infer_outcome(
    transaction: &Transaction,
    executed: &ExecutedTransaction,
) -> Option<TransactionOutcome> {
    use Transaction::{Deposit, Governance, Owner};
    if executed.transaction == *transaction {
        let is_inconclusive = is_repetition_error(&executed.outcome)
            || matches!(executed.outcome, Err(TransactionError::SequenceAhead { .. }));
        return (!is_inconclusive).then(|| executed.outcome.clone());
    }
    let (is_same_counter, sequence, used_sequence) = match (transaction, &executed.transaction) {
        (Deposit { deposit, .. }, Deposit { deposit: other, .. }) => {
            (deposit.asset == other.asset, deposit.deposit_sequence, other.deposit_sequence)
        }
        (Owner { command, .. }, Owner { command: other, .. }) => {
            (command.account == other.account, command.nonce, other.nonce)
        }
        (Governance { proposal, .. }, Governance { proposal: other, .. }) => {
            (true, proposal.nonce, other.nonce)
        }
        _ => return None,
    };
    (is_same_counter && sequence == used_sequence && executed.outcome.is_ok())
        .then(|| Err(TransactionError::SequenceUsed { expected: sequence.saturating_add(1) }))
}
