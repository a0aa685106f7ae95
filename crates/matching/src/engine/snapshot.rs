//! Encodes the matching state as canonical chunks: equal logical states give equal bytes.
//!
//! A chunk is a sequence of items followed by one `ChunkKind` byte, and kinds appear in ascending
//! order. Slots, indexes, reservations and expired records are not stored.

use bexley_types::{BlockHeight, BookGeneration, Receipt, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{MatchingEngine, batcher::BatchCursor};

/// A chunk ends with the first item that reaches this length.
const CHUNK_TARGET_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshDeserialize)]
pub enum ChunkKind {
    Ledger,
    /// Exactly one chunk, with one `Summary`.
    Summary,
    Timers,
    /// By ascending priority.
    Orders,
    UnresolvedBatches,
    RetainedResults,
    ClosedOrders,
    /// Exactly one empty chunk, so that a truncated snapshot does not restore.
    End,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub log_height: BlockHeight,
    pub log_time: Timestamp,
    pub book_generation: BookGeneration,
    pub batch_cursor: BatchCursor,
    pub open_receipts: Vec<Vec<u8>>,
}

impl MatchingEngine {
    /// Shares the state's pages and segments with the returned iterator, which does the encoding.
    pub fn capture_snapshot(&self) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
        let clearing = &self.clearing;
        let log_time = clearing.get_log_time();
        let summary = Summary {
            log_height: self.log_height,
            log_time,
            book_generation: clearing.template.book_generation,
            batch_cursor: clearing.batcher.cursor.clone(),
            open_receipts: clearing.batcher.open_receipts.iter().map(Receipt::encode).collect(),
        };
        let ledger = clearing.ledger.clone();
        let timers = clearing.timers.capture_accounts();
        let list_orders = self.books.capture_orders();
        let batches = self.get_unresolved_batches().clone();
        let retained_results = self.retained_results.capture_records(log_time);
        let closed_orders = clearing.closed_orders.capture_records(log_time);
        let encode_chunks = move || {
            // The order pages are written most often, so they are released first.
            let orders = list_orders();
            (ledger.into_chunks().map(|chunk| finish_chunk(ChunkKind::Ledger, chunk)))
                .chain(encode_items(ChunkKind::Summary, [summary]))
                .chain(encode_items(ChunkKind::Timers, timers))
                .chain(encode_items(ChunkKind::Orders, orders))
                .chain(encode_items(ChunkKind::UnresolvedBatches, batches))
                .chain(fill_chunks(ChunkKind::RetainedResults, retained_results))
                .chain(fill_chunks(ChunkKind::ClosedOrders, closed_orders))
                .chain([finish_chunk(ChunkKind::End, Vec::new())])
        };
        Box::new(std::iter::once_with(encode_chunks).flatten())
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
    std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_TARGET_BYTES && append_item(&mut chunk) {}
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
