//! Encodes the matching state as canonical chunks: equal histories give equal bytes.
//!
//! A chunk is a sequence of items followed by one `ChunkKind` byte, and kinds appear in ascending
//! order. Indexes, reservations and expired records are not stored.

use bexley_types::{BlockHeight, BookGeneration, Receipt, Timestamp, encode_value};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{MatchingEngine, batcher::BatchCursor};
use crate::book::SlotCursor;

/// A chunk ends with the first item that reaches this length.
const CHUNK_TARGET_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshDeserialize)]
pub enum ChunkKind {
    Ledger,
    /// Exactly one chunk, with one `Summary` and then, unless they are empty, the `ReferencePrices`.
    Summary,
    Timers,
    /// Every slot, vacant ones included, in ascending order.
    Orders,
    UnresolvedBatches,
    RetainedResults,
    ClosedOrders,
    /// Exactly one empty chunk, so that a truncated snapshot does not restore.
    End,
    /// It precedes `End`, as the later kinds do.
    Closures,
    EarlierStatuses,
    HaltClosures,
    LedgerAge,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub log_height: BlockHeight,
    pub log_time: Timestamp,
    pub book_generation: BookGeneration,
    pub batch_cursor: BatchCursor,
    pub slot_cursor: SlotCursor,
    pub open_receipts: Vec<Vec<u8>>,
}

impl MatchingEngine {
    /// Returns about the total length of `capture_snapshot`, without timers and batches.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        self.clearing.ledger.estimate_snapshot_bytes()
            + self.books.slots.estimate_snapshot_bytes()
            + self.retained_results.estimate_snapshot_bytes()
            + self.clearing.closed_orders.estimate_snapshot_bytes()
    }

    /// Shares the state's segments with the returned iterator, which does the encoding.
    pub fn capture_snapshot(&self) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
        self.assert_final();
        let clearing = &self.clearing;
        let log_time = clearing.get_log_time();
        let summary = Summary {
            log_height: self.log_height,
            log_time,
            book_generation: clearing.template.book_generation,
            batch_cursor: clearing.batcher.cursor.clone(),
            slot_cursor: self.books.slots.cursor,
            open_receipts: clearing.batcher.open_receipts.iter().map(Receipt::encode).collect(),
        };
        let mut summary = encode_value(&summary);
        if !clearing.reference_prices.is_empty() {
            summary.extend(encode_value(&clearing.reference_prices));
        }
        let ledger = clearing.ledger.clone();
        let timers = clearing.timers.capture_accounts();
        let orders = self.books.slots.capture_entries();
        let batches = self.get_unresolved_batches().clone();
        let retained_results = self.retained_results.capture_records(log_time);
        let closed_orders = clearing.closed_orders.capture_records(log_time);
        let closures = self.books.capture_closures();
        let chunks = (ledger.into_chunks().map(|chunk| finish_chunk(ChunkKind::Ledger, chunk)))
            .chain([finish_chunk(ChunkKind::Summary, summary)])
            .chain(encode_items(ChunkKind::Timers, timers))
            .chain(encode_items(ChunkKind::Orders, orders))
            .chain(encode_items(ChunkKind::UnresolvedBatches, batches))
            .chain(fill_chunks(ChunkKind::RetainedResults, retained_results))
            .chain(fill_chunks(ChunkKind::ClosedOrders, closed_orders))
            .chain(encode_items(ChunkKind::Closures, closures))
            .chain(encode_items(ChunkKind::EarlierStatuses, self.books.earlier_statuses.clone()))
            .chain(encode_items(ChunkKind::HaltClosures, clearing.halt_closures.clone()))
            .chain(encode_items(ChunkKind::LedgerAge, self.ledger_age))
            .chain([finish_chunk(ChunkKind::End, Vec::new())]);
        Box::new(chunks)
    }
}

fn finish_chunk(kind: ChunkKind, mut chunk: Vec<u8>) -> Vec<u8> {
    chunk.push(kind as u8);
    chunk
}

/// `append_item` returns `false` when it has no more items.
fn fill_chunks(
    kind: ChunkKind,
    mut append_item: impl FnMut(&mut Vec<u8>) -> bool,
) -> impl Iterator<Item = Vec<u8>> {
    let mut capacity = 0;
    std::iter::from_fn(move || {
        let mut chunk = Vec::with_capacity(std::mem::take(&mut capacity));
        while chunk.len() < CHUNK_TARGET_BYTES && append_item(&mut chunk) {}
        // Only a full chunk has a successor.
        capacity = if chunk.len() < CHUNK_TARGET_BYTES { 0 } else { CHUNK_TARGET_BYTES + 4_096 };
        (!chunk.is_empty()).then(|| finish_chunk(kind, chunk))
    })
}

fn encode_items(
    kind: ChunkKind,
    items: impl IntoIterator<Item: BorshSerialize>,
) -> impl Iterator<Item = Vec<u8>> {
    let mut items = items.into_iter().fuse();
    fill_chunks(kind, move |chunk| {
        items.next().map(|item| item.serialize(chunk).expect("a Vec is unbounded")).is_some()
    })
}
