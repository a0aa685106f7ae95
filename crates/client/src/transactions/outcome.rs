//! What a final block says about a transaction.

use bexley_types::{
    Block, BlockHeight, Epoch, ErrorCode, ExecutedTransaction, IdempotencyKey, LedgerTime, Sender,
    Transaction, TransactionError, TransactionOutcome,
};

use crate::{ClientError, FinalPayment, FinalTransaction};

/// A transaction with its final outcome, from the verified block `height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionRecord {
    pub height: BlockHeight,
    pub ledger_clock: LedgerTime,
    pub transaction: Transaction,
    pub outcome: TransactionOutcome,
}

impl TransactionRecord {
    pub(crate) fn to_payment(&self) -> Result<FinalPayment, ClientError> {
        let digest = self.transaction.compute_digest();
        Ok(FinalPayment { transaction: self.to_result()?, digest })
    }

    pub(crate) fn to_result(&self) -> Result<FinalTransaction, ClientError> {
        create_result(self.height, self.outcome.clone())
    }
}

/// The outcome of a submitted transaction, as of the block `height`.
pub(crate) struct Decision {
    pub height: BlockHeight,
    pub outcome: TransactionOutcome,
    /// The transaction that has used its slot: itself, an equivalent one, or another. It is absent
    /// if the slot is unused, and the transaction can no longer execute.
    pub record: Option<TransactionRecord>,
}

impl Decision {
    /// `record` has used the first slot of `transaction`.
    pub fn new(transaction: &Transaction, record: TransactionRecord) -> Self {
        let height = record.height;
        let outcome = match list_slots(transaction).next() {
            _ if is_equivalent(transaction, &record.transaction) => record.outcome.clone(),
            Some(Slot::Key(..)) => Err(TransactionError::IdempotencyKeyConflict { height }),
            Some(Slot::Sequence(_, sequence) | Slot::Proposal(sequence)) => {
                Err(TransactionError::SequenceUsed { expected: sequence.saturating_add(1) })
            }
            Some(Slot::Seal(_)) | None => Err(TransactionError::SequenceUsed { expected: 1 }),
        };
        Self { height, outcome, record: Some(record) }
    }

    pub fn to_result(&self) -> Result<FinalTransaction, ClientError> {
        create_result(self.height, self.outcome.clone())
    }
}

fn create_result(
    height: BlockHeight,
    outcome: TransactionOutcome,
) -> Result<FinalTransaction, ClientError> {
    (outcome.map(|effect| FinalTransaction { height, effect }))
        .map_err(|error| ClientError::TransactionFailed { height: Some(height), error })
}

/// A value that at most one transaction can use.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Slot {
    Key(Sender, IdempotencyKey),
    /// A nonce or `deposit_sequence`.
    Sequence(Sender, u64),
    Proposal(u64),
    Seal(Epoch),
}

/// The first slot identifies the transaction. A keyed command may also use a sequence.
pub(super) fn list_slots(transaction: &Transaction) -> impl Iterator<Item = Slot> + use<> {
    let key =
        transaction.get_keyed_command().map(|it| Slot::Key(it.get_sender(), it.idempotency_key));
    key.into_iter().chain(get_sequence_slot(transaction))
}

fn get_sequence_slot(transaction: &Transaction) -> Option<Slot> {
    match transaction {
        Transaction::Governance { proposal, .. } => Some(Slot::Proposal(proposal.nonce)),
        Transaction::Seal { seal, .. } => Some(Slot::Seal(seal.epoch)),
        _ => Some(Slot::Sequence(transaction.get_signer()?.0, transaction.get_sender_sequence()?)),
    }
}

/// Returns the first transaction of `block` that used its slots and satisfies `is_match`.
pub(super) fn find_record(
    block: &Block,
    is_match: impl Fn(&Transaction) -> bool,
) -> Option<TransactionRecord> {
    let executed = (block.get_transactions().iter())
        .find(|executed| has_consumed_sequence(executed) && is_match(&executed.transaction))?;
    Some(TransactionRecord {
        height: block.get_header().height,
        ledger_clock: block.get_header().as_settlement()?.ledger_clock,
        transaction: executed.transaction.clone(),
        outcome: executed.outcome.clone(),
    })
}

/// Returns the transaction of `block` that used the first slot of `transaction`.
pub(super) fn find_slot_user(
    transaction: &Transaction,
    block: &Block,
) -> Option<TransactionRecord> {
    let slot = list_slots(transaction).next()?;
    find_record(block, |other| list_slots(other).any(|other| other == slot))
}

/// Returns whether the ledger would still have the key of `transaction` in `block`, had that
/// transaction executed. A later use of the key does not rule out such an execution.
fn is_within_retention(transaction: &Transaction, block: &Block) -> bool {
    (transaction.get_keyed_command())
        .is_none_or(|command| block.get_header().timestamp <= command.retain_until)
}

/// Returns the outcome of `transaction`, if `block` alone decides it.
pub(super) fn find_decision(transaction: &Transaction, block: &Block) -> Option<Decision> {
    is_within_retention(transaction, block).then(|| find_next_decision(transaction, block))?
}

/// Like [`find_decision`], if no earlier block holds `transaction`. The ledger forgets an
/// idempotency key, so its use decides only a command that expires during its retention.
pub(super) fn find_next_decision(transaction: &Transaction, block: &Block) -> Option<Decision> {
    let record = find_slot_user(transaction, block)?;
    let commands = transaction.get_keyed_command().zip(record.transaction.get_keyed_command());
    (commands.is_none_or(|(command, first)| command.expires_at <= first.retain_until))
        .then(|| Decision::new(transaction, record))
}

/// Returns the height of the first outcome, if `block` refused `transaction` for its used key.
pub(super) fn find_first_height(transaction: &Transaction, block: &Block) -> Option<BlockHeight> {
    is_within_retention(transaction, block).then_some(())?;
    let mut copies = block.get_transactions().iter().filter(|it| it.transaction == *transaction);
    copies.find_map(|executed| executed.outcome.as_ref().err()?.get_first_height())
}

/// A leader can include a transaction before it is valid, or again after it has executed. Such a
/// copy fails, and says nothing about the copy that counts.
pub fn has_consumed_sequence(executed: &ExecutedTransaction) -> bool {
    use TransactionError::*;
    let Err(error) = &executed.outcome else { return true };
    match (error, &executed.transaction) {
        (_, Transaction::Keyed { .. }) => executed.is_recorded(),
        (UnknownAccount { account }, Transaction::Owner { command, .. }) => {
            *account != command.account
        }
        (UnknownAsset { .. }, Transaction::Deposit { .. } | Transaction::Issuer { .. })
        | (Unauthorized | SequenceUsed { .. } | SequenceAhead { .. }, _)
        | (Rejected { code: ErrorCode::TransactionExpired }, _)
        | (_, Transaction::Seal { .. }) => false,
        _ => true,
    }
}

/// Returns whether the two need the same nonce or `deposit_sequence`, so that at most one executes.
pub fn has_same_sequence(transaction: &Transaction, other: &Transaction) -> bool {
    get_sequence_slot(transaction).is_some_and(|slot| Some(slot) == get_sequence_slot(other))
}

/// Returns whether the outcome of `executed`, which has the same slot, is that of `transaction`.
/// Signatures do not count: anyone can resubmit a proposal with a subset of its approvals.
fn is_equivalent(transaction: &Transaction, executed: &Transaction) -> bool {
    use Transaction::{Deposit, Governance, Issuer, Keyed, Owner, Pause, Seal};
    match (transaction, executed) {
        (Keyed { command, .. }, Keyed { command: other, .. }) => {
            command == other || command.compute_intent_digest() == other.compute_intent_digest()
        }
        (Deposit { .. } | Issuer { .. }, _) => {
            transaction.get_issuer_operation() == executed.get_issuer_operation()
        }
        // See `Transaction::compute_lookup_digest`.
        (Owner { command, .. }, _) if command.expires_at.is_none() => {
            transaction.get_owner_operation() == executed.get_owner_operation()
        }
        (Owner { command, .. }, Owner { command: other, .. }) => command == other,
        (Governance { proposal, .. }, Governance { proposal: other, .. }) => proposal == other,
        (Pause { command, .. }, Pause { command: other, .. }) => command == other,
        (Seal { seal, .. }, Seal { seal: other, .. }) => seal == other,
        _ => false,
    }
}
