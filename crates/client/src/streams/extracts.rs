//! Reduces a whole block to one market's receipts.

use bexley_types::{
    BatchExtract, BlockExtract, MarketId, ProvenReceipt, Receipt, ReceiptBatch, SettlementBlock,
};

pub(super) fn extract_market(block: &SettlementBlock, market: MarketId) -> BlockExtract {
    let extract_batch = |batch: &ReceiptBatch| {
        let tree = batch.get_body().build_tree();
        let receipts = (batch.get_body().iter().zip(0..))
            .filter(|(bytes, _)| Receipt::decode_id(bytes).is_some_and(|id| id.0 == market))
            .map(|(bytes, index)| ProvenReceipt {
                receipt: bytes.into(),
                path: tree.create_path(index),
            });
        BatchExtract { header: *batch.get_header(), receipts: receipts.collect() }
    };
    let batches = block.payloads.iter().map(extract_batch).collect();
    BlockExtract { header: block.block.get_header().clone(), proof: block.proof.clone(), batches }
}
