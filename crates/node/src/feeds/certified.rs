//! Streams the certified batches that no finalized block has resolved.
//!
//! The matchers' `max_unresolved_receipts` bounds the batches held. Subscribers count batches in
//! order of publication, because a new book generation reuses the sequences of void batches.

use std::{collections::VecDeque, sync::Arc};

use bexley_types::{BatchHeader, BookGeneration, CertifiedBatch, MarketId, SettlementBlock};
use tokio::{runtime::Handle, sync::watch};

use super::{Subscriber, encoding::SharedBatch, update_feed};

#[derive(Default)]
pub(super) struct CertifiedFeed(watch::Sender<UnresolvedBatches>);

#[derive(Default)]
struct UnresolvedBatches {
    batches: VecDeque<Arc<SharedBatch>>,
    /// The publication index of `batches[0]`.
    first_index: usize,
    /// Finalized blocks hold every batch below this sequence.
    next_batch_sequence: u64,
    book_generation: BookGeneration,
}

impl UnresolvedBatches {
    fn is_resolved(&self, header: &BatchHeader) -> bool {
        header.batch_sequence < self.next_batch_sequence
            || header.book_generation < self.book_generation
    }

    fn remove_resolved(&mut self, book_generation: BookGeneration) {
        self.book_generation = self.book_generation.max(book_generation);
        while let Some(oldest) = self.batches.front()
            && self.is_resolved(oldest.certified.batch.get_header())
        {
            self.batches.pop_front();
            self.first_index += 1;
        }
    }

    /// Returns the first batch at or after the publication index `index`, with its own index.
    fn find_batch(&self, index: usize) -> Option<(usize, Arc<SharedBatch>)> {
        let index = index.max(self.first_index);
        Some((index, Arc::clone(self.batches.get(index - self.first_index)?)))
    }
}

impl CertifiedFeed {
    pub fn publish_batch(&self, runtime: &Handle, certified: CertifiedBatch) {
        update_feed(runtime, &self.0, |unresolved| {
            let header = certified.batch.get_header();
            unresolved.remove_resolved(header.book_generation);
            if !unresolved.is_resolved(header) {
                unresolved.batches.push_back(Arc::new(SharedBatch::new(certified)));
            }
        });
    }

    pub fn resolve_batches(&self, block: &SettlementBlock) {
        let content = block.block.get_header().as_settlement();
        let book_generation = content.map(|content| content.book_generation).unwrap_or_default();
        self.0.send_if_modified(|unresolved| {
            if let Some(batch) = block.payloads.last() {
                unresolved.next_batch_sequence = batch.get_header().batch_sequence + 1;
            }
            unresolved.remove_resolved(book_generation);
            false
        });
    }

    pub async fn stream_receipts(&self, subscriber: &Subscriber, market: MarketId) -> ! {
        let mut receiver = self.0.subscribe();
        let mut next_index = 0;
        loop {
            subscriber.sender.outbox.wait_for_capacity().await;
            let Some((index, batch)) = receiver.borrow_and_update().find_batch(next_index) else {
                receiver.changed().await.expect("self holds the sender");
                continue;
            };
            if let Some(response) = batch.encode_response(market) {
                subscriber.send_item(response).await;
            }
            next_index = index + 1;
            tokio::task::consume_budget().await;
        }
    }
}
