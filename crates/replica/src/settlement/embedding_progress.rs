//! Tells a validator which settlement blocks the order log has embedded, so that it keeps the others.
//!
//! A batch's deadline is the clock of the log's ledger plus `receipt_ttl_us`. With the ledger lease,
//! even an idle log issues batches. See `journal/bugs/progress-needs-an-archive.md`.

use bexley_types::{BlockHeight, LedgerTime, SettlementBlock};

#[derive(Default)]
pub(super) struct EmbeddingProgress {
    /// The log holds every block up to this height. It is 0 after a start, until batches settle.
    pub embedded_height: BlockHeight,
    /// A later block, with the deadline of the batches that close on its ledger.
    candidate: Option<(BlockHeight, LedgerTime)>,
}

impl EmbeddingProgress {
    pub fn record_block(&mut self, finalized: &SettlementBlock, receipt_ttl_us: u64) {
        let header = finalized.block.get_header();
        let Some(content) = header.as_settlement() else { return };
        let newest_deadline = finalized.payloads.last().map(|batch| batch.get_header().deadline);
        if let Some((height, _)) = self.candidate.take_if(|it| newest_deadline > Some(it.1)) {
            self.embedded_height = height;
        }
        self.candidate.get_or_insert((header.height, content.ledger_clock.add_us(receipt_ttl_us)));
    }
}
