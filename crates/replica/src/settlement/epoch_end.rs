//! The blocks at the boundary between two validator epochs.
//!
//! The last block of an epoch may be notarized and still miss its finalization. Its descendants in
//! the epoch are then empty, and are never executed: they exist only so that finalizing one of them
//! finalizes it. The next epoch starts from the last block, and opens with the proof of its finality.

use bexley_crypto::ValidatorHistory;
use bexley_types::{
    Block, BlockContent, BlockHeader, ReceiptBatch, SettlementContent, Transaction,
};

use crate::chain::{CompleteBlock, Verdict, apply_checkpoint_suspension};

pub(super) fn is_after_end(parent: &BlockHeader, header: &BlockHeader) -> bool {
    parent.ends_epoch() && parent.epoch == header.epoch
}

/// Completes `header`, for which `is_after_end` holds.
pub(super) fn create_empty_descendant(
    parent: &BlockHeader,
    mut header: BlockHeader,
) -> CompleteBlock<ReceiptBatch> {
    let content = parent.as_settlement().expect("it is a settlement block").clone();
    let (batch_runs, receipt_failures) = Default::default();
    header.content =
        BlockContent::Settlement(SettlementContent { batch_runs, receipt_failures, ..content });
    header.payload_digests.clear();
    header.checkpoints = apply_checkpoint_suspension(parent, &header, header.checkpoints);
    CompleteBlock { block: Block::new(header, Vec::new()), payloads: Vec::new() }
}

pub(super) fn verify_empty_descendant(parent: &BlockHeader, block: &Block) -> Verdict {
    match create_empty_descendant(parent, block.get_header().clone()).block == *block {
        true => Verdict::Valid,
        false => Verdict::Invalid("a block after the epoch's end is not empty".into()),
    }
}

/// Returns the transaction that opens the child of `parent`, if `parent` ends its epoch.
pub(super) fn create_handover(
    history: &ValidatorHistory,
    parent: &BlockHeader,
) -> Option<Transaction> {
    let handover = history.get_handovers(parent.epoch).first().filter(|_| parent.ends_epoch())?;
    Some(Transaction::Handover(Box::new(handover.proof.clone())))
}

/// Checks the certificate of the handover in `block`, if any. The ledger has checked the rest.
pub(super) fn verify_handover(history: &ValidatorHistory, block: &Block) -> Verdict {
    let Some(Transaction::Handover(proof)) =
        block.get_transactions().first().map(|it| &it.transaction)
    else {
        return Verdict::Valid;
    };
    let epoch = proof.header.epoch;
    let is_known = history.get_handovers(epoch).first().is_some_and(|known| known.proof == **proof);
    match is_known
        || history.get_committee(epoch).is_some_and(|it| it.verify_handover_proof(proof).is_ok())
    {
        true => Verdict::Valid,
        false => Verdict::Invalid("the handover's certificate is invalid".into()),
    }
}
