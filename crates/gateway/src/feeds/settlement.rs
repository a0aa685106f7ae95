//! Indexes every settlement block in order, and publishes fills and blocks.
//!
//! A block that no event supplied comes from the follower's disk, or else from an archive.

use std::sync::Arc;

use bexley_replica::Event;
use bexley_types::{BlockHeight, BookGeneration, ReceiptBatch, SettlementBlock};
use futures_util::StreamExt;
use tokio::sync::broadcast::{Receiver, error::RecvError};

use super::{
    fills::publish_fills,
    protocol::{Item, MessageBody, Topic},
};
use crate::{
    index::{BlockEntries, BlockRecord, FillRecord, IndexError},
    state::GatewayState,
};

/// History calls get `syncing` while the index is further behind the follower.
const MAX_SYNCED_LAG_BLOCKS: u64 = 200;

/// It blocks on the disk, so it needs its own thread.
pub async fn follow_settlement(
    state: &GatewayState,
    mut events: Receiver<Event>,
) -> Result<(), IndexError> {
    let mut indexer = Indexer { state, last_batch: None, book_generation: BookGeneration(0) };
    loop {
        match events.recv().await {
            Ok(Event::SettlementFinalized(block)) => indexer.handle_block(&block).await?,
            Ok(Event::BatchCertified(certified)) => indexer.handle_batch(&certified.batch),
            Ok(Event::OrderLogExecuted { .. }) => indexer.handle_progress().await?,
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return Ok(()),
        }
    }
}

struct Indexer<'a> {
    state: &'a GatewayState,
    /// The generation and sequence of the last batch in a block.
    last_batch: Option<(BookGeneration, u64)>,
    book_generation: BookGeneration,
}

impl Indexer<'_> {
    async fn handle_block(&mut self, block: &SettlementBlock) -> Result<(), IndexError> {
        let height = block.block.get_header().height;
        if height > self.state.index.get_height() {
            self.catch_up(height).await?;
            self.apply_block(block)?;
        }
        self.update_synced();
        Ok(())
    }

    /// Catches up after a start even if the validators make no block.
    async fn handle_progress(&mut self) -> Result<(), IndexError> {
        if !self.state.feeds.fills.is_synced() {
            self.catch_up(self.state.backend.get_status().settlement.height.next()).await?;
            self.update_synced();
        }
        Ok(())
    }

    fn update_synced(&self) {
        let status = self.state.backend.get_status();
        let lag = status.settlement.height.0.saturating_sub(self.state.index.get_height().0);
        let feed = &self.state.feeds.fills;
        feed.set_synced(lag <= MAX_SYNCED_LAG_BLOCKS && (status.is_ready || feed.is_synced()));
    }

    /// Applies the blocks below `end_height`.
    async fn catch_up(&mut self, end_height: BlockHeight) -> Result<(), IndexError> {
        let backend = &self.state.backend;
        let mut archived_blocks = None;
        for height in (self.state.index.get_height().0 + 1..end_height.0).map(BlockHeight) {
            self.update_synced();
            let block = if let Some(block) = backend.read_local_block(height) {
                archived_blocks = None;
                Arc::new(block)
            } else {
                let blocks =
                    archived_blocks.get_or_insert_with(|| backend.stream_archived_blocks(height));
                blocks.next().await.expect("the stream of archived blocks never ends")
            };
            self.apply_block(&block)?;
            // Lets the thread see its stop signal.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn apply_block(&mut self, block: &SettlementBlock) -> Result<(), IndexError> {
        let (entries, feeds) = (BlockEntries::new(block), &self.state.feeds);
        self.state.index.append_block(&entries)?;
        self.last_batch = block.payloads.last().map(get_batch_id).or(self.last_batch);
        self.book_generation = entries.block.book_generation;
        let void_records = feeds.fills.resolve_batches(self.book_generation, self.last_batch);
        publish_fills(&feeds.hub, &entries.fills);
        publish_fills(&feeds.hub, &void_records);
        feeds.hub.publish_items(Topic::Blocks, [encode_block(&entries.block)].into());
        if feeds.fills.is_synced() {
            feeds.throughput.lock().record_fills(&entries.fills);
        }
        Ok(())
    }

    fn handle_batch(&self, batch: &ReceiptBatch) {
        let (feeds, id) = (&self.state.feeds, get_batch_id(batch));
        if feeds.fills.is_synced() && Some(id) > self.last_batch && id.0 >= self.book_generation {
            let records = FillRecord::list_certified(batch).into();
            if feeds.fills.add_certified_batch(&records) {
                publish_fills(&feeds.hub, &records);
            }
        }
    }
}

fn get_batch_id(batch: &ReceiptBatch) -> (BookGeneration, u64) {
    (batch.get_header().book_generation, batch.get_header().batch_sequence)
}

pub fn encode_block(record: &BlockRecord) -> Item {
    Item::for_height(Topic::Blocks, record.height.0, MessageBody::Block(record.into()))
}
