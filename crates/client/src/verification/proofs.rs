//! Proofs of fills, withdrawals and balances.

use std::slice;

use bexley_ledger::decode_account_from_chunk;
use bexley_types::{
    BalanceProof, BatchHeader, BlockExtract, BlockHeight, Checkpoint, CheckpointHeader, Digest,
    Epoch, Fill, FillId, FillProof, LedgerTime, Receipt, ReceiptOutcome, RejectionReason,
    Timestamp, Withdrawal, WithdrawalProof, client_protocol::AccountView, encode_value,
    hash_transactions,
};

use super::{VerificationError, Verifier, check_version};

/// What a [`FillProof`] proves. The fill moved funds only if `outcome` is `Settled`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct VerifiedFill {
    pub fill_id: FillId,
    pub fill: Fill,
    pub outcome: ReceiptOutcome,
    pub height: BlockHeight,
    pub block_digest: Digest,
    pub timestamp: Timestamp,
    /// The receipt's ID is `(epoch, fill_id.market, receipt_sequence)`.
    pub epoch: Epoch,
    pub receipt_sequence: u64,
    pub batch_sequence: u64,
    /// The matchers that certified the receipt.
    pub signer_count: usize,
    /// The validators that finalized the block.
    pub validator_signer_count: usize,
    /// The epoch of those validators.
    pub validator_epoch: Epoch,
    /// If so, the proof also trusts that no quorum of their keys has signed since.
    pub are_validators_retired: bool,
}

/// What a [`BalanceProof`] proves.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct VerifiedBalance {
    /// The checkpoint's height.
    pub height: BlockHeight,
    /// If `lock_deadline` had passed at the checkpoint, it shows the refund.
    pub account: AccountView,
}

/// What a [`WithdrawalProof`] proves.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct VerifiedWithdrawal {
    #[serde(flatten)]
    pub withdrawal: Withdrawal,
    /// Of the transaction.
    pub digest: Digest,
    pub height: BlockHeight,
    pub timestamp: Timestamp,
    pub validator_epoch: Epoch,
    /// If so, the proof also trusts that no quorum of that epoch's keys has signed since.
    pub are_validators_retired: bool,
}

pub(crate) struct FinalReceipt<'a> {
    pub batch_index: usize,
    pub batch: &'a BatchHeader,
    /// The index in the batch extract's `receipts`.
    pub extract_index: usize,
    pub receipt: Receipt,
    pub outcome: ReceiptOutcome,
}

/// Yields the decodable receipts of `block` that consumed their market's sequence.
pub(crate) fn iter_final_receipts(block: &BlockExtract) -> impl Iterator<Item = FinalReceipt<'_>> {
    const NOT_CONSUMED: ReceiptOutcome =
        ReceiptOutcome::Rejected(RejectionReason::UnexpectedSequence);
    block.batches.iter().enumerate().flat_map(move |(batch_index, extract)| {
        extract.receipts.iter().enumerate().filter_map(move |(extract_index, proven)| {
            let content = block.header.as_settlement()?;
            let outcome = content.get_receipt_outcome(batch_index as u32, proven.path.leaf_index);
            let receipt =
                Receipt::decode(&proven.receipt).ok().filter(|_| outcome != NOT_CONSUMED)?;
            let batch = &extract.header;
            Some(FinalReceipt { batch_index, batch, extract_index, receipt, outcome })
        })
    })
}

impl FinalReceipt<'_> {
    pub fn find_fill(&self, fill_id: &FillId) -> Option<Fill> {
        let is_same_book = self.batch.book_generation == fill_id.book_generation
            && self.receipt.market == fill_id.market;
        let mut fills = self.receipt.iter_fills().filter(|_| is_same_book);
        fills.find(|(sequence, _)| *sequence == fill_id.fill_sequence).map(|(_, fill)| *fill)
    }
}

impl Verifier {
    pub fn verify_fill_proof(&self, proof: &FillProof) -> Result<VerifiedFill, VerificationError> {
        let FillProof { protocol_version, fill_id, ref block, ref matcher_set } = *proof;
        check_version(protocol_version)?;
        let runs = self.verify_extract_header(block)?;
        let (fill, found) = iter_final_receipts(block)
            .find_map(|receipt| Some((receipt.find_fill(&fill_id)?, receipt)))
            .ok_or(VerificationError::MissingFill(fill_id))?;
        self.check_batch_age(&block.header, found.batch)?;
        let run = &runs[runs.partition_point(|run| run.end_index <= found.batch_index)];
        self.verify_run(run, slice::from_ref(matcher_set))?;
        Ok(VerifiedFill {
            fill_id,
            fill,
            outcome: found.outcome,
            height: block.header.height,
            block_digest: block.header.compute_digest(),
            timestamp: block.header.timestamp,
            epoch: found.batch.epoch,
            receipt_sequence: found.receipt.sequence,
            batch_sequence: found.batch.batch_sequence,
            signer_count: run.run.certificate.signers.count_signers(),
            validator_epoch: block.header.epoch,
            are_validators_retired: self.is_retired_height(block.header.height),
            validator_signer_count: block.proof.certificate.signature.get_signers().count_signers(),
        })
    }

    pub fn verify_withdrawal_proof(
        &self,
        proof: &WithdrawalProof,
    ) -> Result<VerifiedWithdrawal, VerificationError> {
        let WithdrawalProof { header, transactions, transaction_index, .. } = proof;
        check_version(proof.protocol_version)?;
        self.verify_finality(header, &proof.proof)?;
        if hash_transactions(transactions) != header.transactions_digest {
            return Err(VerificationError::TransactionListMismatch);
        }
        let (executed, withdrawal) = (transactions.get(*transaction_index as usize))
            .and_then(|executed| Some((executed, executed.to_withdrawal()?)))
            .ok_or(VerificationError::MissingWithdrawal(*transaction_index))?;
        Ok(VerifiedWithdrawal {
            withdrawal,
            digest: executed.transaction.compute_digest(),
            height: header.height,
            timestamp: header.timestamp,
            validator_epoch: header.epoch,
            are_validators_retired: self.is_retired_height(header.height),
        })
    }

    pub fn verify_balance_proof(
        &self,
        proof: &BalanceProof,
    ) -> Result<VerifiedBalance, VerificationError> {
        check_version(proof.protocol_version)?;
        self.verify_finality(&proof.header, &proof.proof)?;
        let checkpoint = (proof.header.checkpoints.published)
            .filter(|checkpoint| proof.path.compute_root(&proof.chunk) == Some(checkpoint.root))
            .ok_or(VerificationError::InvalidChunkPath)?;
        // The publishing header's clock would not do: the lock may have been extended since.
        let clock = get_checkpoint_clock(checkpoint, proof.checkpoint_header.as_ref())
            .ok_or(VerificationError::InvalidChunkPath)?;
        let account = decode_account_from_chunk(&proof.chunk, proof.account, clock)
            .ok_or(VerificationError::MissingAccount(proof.account))?;
        Ok(VerifiedBalance { height: checkpoint.height, account })
    }
}

/// Returns `None` unless `proven` is chunk 0 of `checkpoint`.
fn get_checkpoint_clock(
    checkpoint: Checkpoint,
    proven: Option<&CheckpointHeader>,
) -> Option<LedgerTime> {
    let Some(CheckpointHeader { header, path }) = proven else {
        return (checkpoint.height == BlockHeight(0)).then_some(LedgerTime(0));
    };
    let is_first_chunk = path.leaf_index == 0
        && header.height == checkpoint.height
        && path.compute_root(&encode_value(header)) == Some(checkpoint.root);
    header.as_settlement().filter(|_| is_first_chunk).map(|content| content.ledger_clock)
}
