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
    aggregated_trades::queue_aggregated_trades,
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
    events: broadcast::Receiver<Event>,
    blocks: mpsc::Receiver<IndexedBlock>,
) {
    let publisher =
        Publisher { feeds: &state.feeds, index: &state.index, last_batch: None, book_generation };
    publisher.follow_channels(events, blocks).await;
}

struct Publisher<'a> {
    feeds: &'a Feeds,
    index: &'a Index,
    /// The last batch in a published block.
    last_batch: Option<BatchId>,
    book_generation: BookGeneration,
}

impl Publisher<'_> {
    async fn follow_channels(
        mut self,
        mut events: broadcast::Receiver<Event>,
        mut blocks: mpsc::Receiver<IndexedBlock>,
    ) {
        loop {
            tokio::select! {
                biased;
                event = events.recv() => match event {
                    Ok(event) => self.handle_event(event),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return,
                },
                Some(block) = blocks.recv() => {
                    // The block's batches may have arrived after the poll of `events`.
                    for event in (0..events.len()).flat_map(|_| events.try_recv()) {
                        self.handle_event(event);
                    }
                    self.publish_block(&block);
                }
            }
        }
    }

    fn handle_event(&self, event: Event) {
        match event {
            Event::BatchCertified(certified) => self.publish_batch(&certified.batch),
            Event::SettlementFinalized(block) if !self.feeds.fills.is_synced() => {
                self.discard_resolved_batches(&block);
            }
            _ => {}
        }
    }

    fn publish_block(&mut self, IndexedBlock { entries, last_batch }: &IndexedBlock) {
        let feeds = self.feeds;
        self.last_batch = last_batch.or(self.last_batch);
        let previous_generation = self.book_generation;
        self.book_generation = entries.block.book_generation;
        let mut void_records = feeds.fills.resolve_batches(self.book_generation, self.last_batch);
        // A restarted follower certifies batches again that an earlier process indexed as final.
        void_records
            .retain(|record| matches!(self.index.find_fill(record.id), Ok(FillLookup::Void)));
        publish_fills(feeds, &entries.fills);
        queue_aggregated_trades(feeds, entries);
        publish_fills(feeds, &void_records);
        if self.book_generation > previous_generation {
            feeds.hub.publish_to_topics(|topic| {
                let create_item = || encode_generation_start(topic, self.book_generation);
                matches!(topic, Topic::Trades(_) | Topic::Fills(_))
                    .then(|| Content::Items([create_item()].into()))
            });
        }
        feeds.hub.publish_items(Topic::Blocks, [encode_block(&entries.block)].into());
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
                publish_fills(feeds, &records);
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

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Wake, Waker},
    };

    use bexley_crypto::FakeCrypto;
    use bexley_ledger::fixtures::{TestChain, TestConfig, create_fill, create_fills_receipt};
    use bexley_types::{CertifiedBatch, Epoch, FeeRates, MarketId};

    use super::*;

    /// A waker that sends when the last channel replaces it, which is between the polls of the two.
    struct SendingWaker {
        events: broadcast::Sender<Event>,
        blocks: mpsc::Sender<IndexedBlock>,
        certified: CertifiedBatch,
    }

    impl Wake for SendingWaker {
        fn wake(self: Arc<Self>) {
            unreachable!("nothing is sent before the drop");
        }
    }

    impl Drop for SendingWaker {
        fn drop(&mut self) {
            let last_batch = Some(get_batch_id(&self.certified.batch));
            assert!(self.events.send(Event::BatchCertified(self.certified.clone())).is_ok());
            self.blocks.try_send(IndexedBlock { entries: Arc::default(), last_batch }).unwrap();
        }
    }

    #[test]
    fn a_batch_is_published_although_its_block_is_received_first() {
        let mut chain = TestChain::new(FakeCrypto::new_shared(), TestConfig::default());
        let fills = [create_fill(1, 2, 100, 1)];
        let batch = chain.create_batch(&[create_fills_receipt(
            MarketId(0),
            0,
            FeeRates::default(),
            fills.into(),
        )]);
        let certificate = chain.matchers[&Epoch(0)].certify_batch(&batch);
        let certified = CertifiedBatch { batch, certificate };
        let directory = tempfile::tempdir().unwrap();
        let (feeds, index) = (&Feeds::default(), &Index::open(directory.path(), 0).unwrap());
        let (queue, deliveries) = mpsc::unbounded_channel();
        feeds.hub.add_subscriber(Topic::Trades(MarketId(0)), 0, queue);
        let (events, event_receiver) = broadcast::channel(1);
        let (blocks, block_receiver) = mpsc::channel(1);
        let publisher =
            Publisher { feeds, index, last_batch: None, book_generation: BookGeneration(0) };
        let mut task = pin!(publisher.follow_channels(event_receiver, block_receiver));
        for waker in
            [Arc::new(SendingWaker { events, blocks, certified }).into(), Waker::noop().clone()]
        {
            _ = task.as_mut().poll(&mut Context::from_waker(&waker));
        }
        assert_eq!(deliveries.len(), 1);
    }
}
