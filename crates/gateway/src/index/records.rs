//! The values of the index, and their extraction from blocks and batches.

use std::collections::BTreeMap;

use bexley_types::{
    AccountId, BalanceChange, BlockHeight, BookGeneration, Epoch, FeeRates, Fill, FillId,
    LedgerTime, MarketId, MemberIndex, Receipt, ReceiptBatch, ReceiptBody, ReceiptOutcome,
    RejectionReason, SettlementBlock, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{TransactionRecord, list_transactions};

/// A fill takes at least 7 of a batch's 256 KiB, so its index in the batch fits these bits.
const FILL_INDEX_BITS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillRecord {
    pub id: FillId,
    /// Orders final fills across markets: `batch_sequence`, then the index in the batch, from 1.
    pub position: u64,
    pub fill: Fill,
    pub fee_rates: FeeRates,
    pub epoch: Epoch,
    pub receipt_sequence: u64,
    pub log_time: Timestamp,
    pub state: FillState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillState {
    Certified,
    Final { height: BlockHeight, outcome: ReceiptOutcome },
    Void,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRecord {
    pub height: BlockHeight,
    pub digest: [u8; 32],
    pub timestamp: Timestamp,
    pub ledger_clock: LedgerTime,
    pub proposer: MemberIndex,
    pub signer_bitmap: Vec<u8>,
    pub matcher_epoch: Epoch,
    pub book_generation: BookGeneration,
    pub transaction_count: u32,
    pub receipt_count: u32,
    pub fill_count: u32,
}

/// What one settlement block adds to the index.
#[derive(Default)]
pub struct BlockEntries {
    pub block: BlockRecord,
    pub fills: Vec<FillRecord>,
    /// Fills whose IDs are not new. Before rules version 3, a dishonest matcher quorum could settle
    /// them. Only statements list them, because an ID is also a cursor.
    pub repeated_fills: Vec<FillRecord>,
    pub last_receipt_sequences: BTreeMap<MarketId, u64>,
    pub transactions: Vec<TransactionRecord>,
    /// Those of the settled moves, by account and then in execution order.
    pub move_changes: Vec<BalanceChange>,
}

impl FillRecord {
    pub fn get_batch_sequence(&self) -> u64 {
        self.position >> FILL_INDEX_BITS
    }

    /// Yields the maker and, if it differs, the taker.
    pub fn iter_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let (maker, taker) = (self.fill.maker_account, self.fill.taker_account);
        std::iter::once(maker).chain((taker != maker).then_some(taker))
    }

    /// The fill must be final.
    pub fn get_final_height(&self) -> BlockHeight {
        let FillState::Final { height, .. } = self.state else { panic!("{self:?} is not final") };
        height
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.state, FillState::Final { outcome: ReceiptOutcome::Settled, .. })
    }

    pub fn list_certified(batch: &ReceiptBatch) -> Vec<Self> {
        let (mut records, mut fill_index) = (Vec::new(), 0);
        for receipt in batch.get_body().iter().filter_map(|bytes| Receipt::decode(bytes).ok()) {
            append_fills(&mut records, &mut fill_index, batch, &receipt, FillState::Certified);
        }
        records
    }
}

/// A receipt with an unexpected sequence did not consume its ID, which another receipt owns.
pub fn has_consumed_id(outcome: ReceiptOutcome) -> bool {
    outcome != ReceiptOutcome::Rejected(RejectionReason::UnexpectedSequence)
}

impl BlockEntries {
    pub fn new(finalized: &SettlementBlock) -> Self {
        let height = finalized.block.get_header().height;
        let (mut fills, mut last_receipt_sequences) = (Vec::new(), BTreeMap::new());
        let (mut batch_sequence, mut fill_index) = (None, 0);
        let mut move_changes = Vec::new();
        for (batch, receipt, outcome) in finalized.iter_receipts() {
            let sequence = batch.get_header().batch_sequence;
            if batch_sequence.replace(sequence) != Some(sequence) {
                fill_index = 0;
            }
            if has_consumed_id(outcome) {
                let state = FillState::Final { height, outcome };
                append_fills(&mut fills, &mut fill_index, batch, &receipt, state);
                last_receipt_sequences.insert(receipt.market, receipt.sequence);
            }
            if let (Some(changes), ReceiptOutcome::Settled) =
                (receipt.body.to_move_changes(), outcome)
            {
                move_changes.extend(changes);
            }
        }
        move_changes.sort_by_key(|change| change.account);
        Self {
            move_changes,
            block: BlockRecord::new(finalized, fills.len() as u32),
            fills,
            repeated_fills: Vec::new(),
            last_receipt_sequences,
            transactions: list_transactions(finalized),
        }
    }
}

impl BlockRecord {
    pub(super) fn get_clocks(&self) -> (Timestamp, LedgerTime) {
        (self.timestamp, self.ledger_clock)
    }

    fn new(finalized: &SettlementBlock, fill_count: u32) -> Self {
        let header = finalized.block.get_header();
        let content = header.as_settlement().expect("a settlement block has settlement content");
        let batch_headers = finalized.payloads.iter().map(ReceiptBatch::get_header);
        Self {
            height: header.height,
            digest: finalized.block.get_digest().0,
            timestamp: header.timestamp,
            ledger_clock: content.ledger_clock,
            proposer: header.proposer,
            signer_bitmap: finalized.proof.certificate.signature.get_signers().0.clone(),
            matcher_epoch: content.matcher_epoch,
            book_generation: content.book_generation,
            transaction_count: finalized.block.get_transactions().len() as u32,
            receipt_count: batch_headers.map(|header| header.receipt_count).sum(),
            fill_count,
        }
    }
}

fn append_fills(
    records: &mut Vec<FillRecord>,
    fill_index: &mut u64,
    batch: &ReceiptBatch,
    receipt: &Receipt,
    state: FillState,
) {
    let ReceiptBody::Fills { fee_rates, .. } = receipt.body else { return };
    let header = batch.get_header();
    for (fill_sequence, &fill) in receipt.iter_fills() {
        *fill_index += 1;
        let book_generation = header.book_generation;
        records.push(FillRecord {
            id: FillId { book_generation, market: receipt.market, fill_sequence },
            position: header.batch_sequence << FILL_INDEX_BITS | *fill_index,
            fill,
            fee_rates,
            epoch: header.epoch,
            receipt_sequence: receipt.sequence,
            log_time: header.log_time,
            state,
        });
    }
}
