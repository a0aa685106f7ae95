//! Publishes certified fills, and the fills and summaries of indexed blocks.
//!
//! It runs apart from the index's threads, whose disk accesses would delay it.

use std::sync::Arc;

use bexley_api::{MessageBody, Topic};
use bexley_replica::Event;
use bexley_types::{BookGeneration, ReceiptBatch, SettlementBlock};
use tokio::sync::{
    broadcast::{self, error::RecvError},
    mpsc,
};

use super::{
    Feeds,
    fills::{encode_generation_start, publish_fills},
    hub::Content,
    item::Item,
};
use crate::{
    index::{BlockEntries, BlockRecord, FillLookup, FillRecord, Index},
    state::SharedState,
};

/// A batch's generation and sequence.
pub type BatchId = (BookGeneration, u64);

pub struct IndexedBlock {
    pub entries: Arc<BlockEntries>,
    pub last_batch: Option<BatchId>,
}

pub async fn follow_fills(
    state: SharedState,
    book_generation: BookGeneration,
    mut events: broadcast::Receiver<Event>,
    mut blocks: mpsc::Receiver<IndexedBlock>,
) {
    let mut publisher =
        Publisher { feeds: &state.feeds, index: &state.index, last_batch: None, book_generation };
    loop {
        tokio::select! {
            // A batch that was certified before its block is published before it.
            biased;
            event = events.recv() => match event {
                Ok(Event::BatchCertified(certified)) => publisher.publish_batch(&certified.batch),
                Ok(Event::SettlementFinalized(block)) if !state.feeds.fills.is_synced() => {
                    publisher.discard_resolved_batches(&block);
                }
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            },
            Some(block) = blocks.recv() => publisher.publish_block(&block),
        }
    }
}

struct Publisher<'a> {
    feeds: &'a Feeds,
    index: &'a Index,
    /// The last batch in a published block.
    last_batch: Option<BatchId>,
    book_generation: BookGeneration,
}

impl Publisher<'_> {
    fn publish_block(&mut self, IndexedBlock { entries, last_batch }: &IndexedBlock) {
        let feeds = self.feeds;
        self.last_batch = last_batch.or(self.last_batch);
        let previous_generation = self.book_generation;
        self.book_generation = entries.block.book_generation;
        let mut void_records = feeds.fills.resolve_batches(self.book_generation, self.last_batch);
        // A restarted follower certifies batches again that an earlier process indexed as final.
        void_records
            .retain(|record| matches!(self.index.find_fill(record.id), Ok(FillLookup::Void)));
        publish_fills(&feeds.hub, &entries.fills);
        publish_fills(&feeds.hub, &void_records);
        if self.book_generation > previous_generation {
            feeds.hub.publish_to_topics(|topic| {
                let create_item = || encode_generation_start(topic, self.book_generation);
                matches!(topic, Topic::Trades(_) | Topic::Fills(_))
                    .then(|| Content::Items([create_item()].into()))
            });
        }
        feeds.hub.publish_items(Topic::Blocks, [encode_block(&entries.block)].into());
        if feeds.fills.is_synced() {
            feeds.throughput.lock().record_block(entries);
        }
    }

    /// Bounds the certified fills during a rebuild, which reaches `block` much later.
    fn discard_resolved_batches(&self, block: &SettlementBlock) {
        let last_batch = block.payloads.last().map(get_batch_id);
        self.feeds.fills.resolve_batches(self.book_generation, last_batch);
    }

    fn publish_batch(&self, batch: &ReceiptBatch) {
        let (feeds, id) = (self.feeds, get_batch_id(batch));
        if Some(id) > self.last_batch && id.0 >= self.book_generation {
            let records = FillRecord::list_certified(batch).into();
            if feeds.fills.add_certified_batch(&records) && id.0 == self.book_generation {
                publish_fills(&feeds.hub, &records);
            }
        }
    }
}

pub fn get_batch_id(batch: &ReceiptBatch) -> BatchId {
    (batch.get_header().book_generation, batch.get_header().batch_sequence)
}

pub fn encode_block(record: &BlockRecord) -> Item {
    Item::for_height(Topic::Blocks, record.height.0, MessageBody::Block(record.into()))
}
