//! Serves subscriptions from the store and the replica's events.
//!
//! Publishing takes constant time on the replica thread, whatever the number of subscribers.

mod certified;
mod chain;
mod encoding;

use std::sync::{Arc, OnceLock};

use bexley_replica::Event;
use bexley_types::{
    Store, Tier,
    client_protocol::{CallError, Subscription},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{broadcast, watch},
};

use self::{
    certified::CertifiedFeed,
    chain::ChainFeed,
    encoding::{BlockPart, SharedBlock},
};
use crate::clients::{PacedSender, ReadLimits};

/// About 30 s of events at the default block intervals.
const LOCAL_EVENT_CAPACITY: usize = 16_384;

/// Which blocks a subscription delivers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    Unbounded,
    /// For a node that is not ready. The first block that it lacks ends the subscription with `Syncing`.
    Stored,
}

/// The receiving end of one subscription.
pub(crate) struct Subscriber {
    pub call_id: u64,
    pub sender: Arc<PacedSender>,
}

impl Subscriber {
    async fn send_item(&self, encoded_response: Bytes) {
        self.sender.send_feed_item(self.call_id, encoded_response).await;
    }
}

pub(crate) struct Feeds {
    runtime: Handle,
    read_limits: Arc<ReadLimits>,
    settlement: ChainFeed,
    order_log: ChainFeed,
    certified: CertifiedFeed,
    /// Allocated by the first subscriber within the process.
    local_events: OnceLock<broadcast::Sender<Event>>,
    /// Holds the events from the node's start on for the first subscriber.
    first_receiver: Mutex<Option<broadcast::Receiver<Event>>>,
}

impl Feeds {
    pub fn new(runtime: Handle, store: &Arc<dyn Store>, read_limits: Arc<ReadLimits>) -> Self {
        Self {
            runtime,
            read_limits,
            settlement: ChainFeed::new(Tier::Settlement, Arc::clone(store)),
            order_log: ChainFeed::new(Tier::OrderLog, Arc::clone(store)),
            certified: CertifiedFeed::default(),
            local_events: OnceLock::new(),
            first_receiver: Mutex::default(),
        }
    }

    /// Makes the next subscriber within the process receive every event from now on.
    pub fn retain_events(&self) {
        let receiver = self.subscribe_events();
        *self.first_receiver.lock() = Some(receiver);
    }

    pub fn publish_event(&self, event: Event) {
        match &event {
            Event::SettlementFinalized(block) => {
                if !block.payloads.is_empty() {
                    self.read_limits.record_trading();
                }
                self.certified.resolve_batches(block);
                let shared_block = SharedBlock::from_settlement(Arc::clone(block));
                let height = block.block.get_header().height;
                self.settlement.publish_block(&self.runtime, height, Some(shared_block));
            }
            Event::BatchCertified(batch) => {
                self.certified.publish_batch(&self.runtime, batch.clone())
            }
            Event::OrderLogExecuted { height, .. } => {
                self.order_log.publish_block(&self.runtime, *height, None);
            }
            Event::OrderLogReplayed { .. } => {}
            Event::CheckpointHashed { .. } => return,
        }
        if let Some(sender) = self.local_events.get() {
            // It fails only if every receiver has been dropped.
            _ = sender.send(event);
        }
    }

    pub fn subscribe_events(&self) -> broadcast::Receiver<Event> {
        let sender = self.local_events.get_or_init(|| broadcast::Sender::new(LOCAL_EVENT_CAPACITY));
        self.first_receiver.lock().take().unwrap_or_else(|| sender.subscribe())
    }

    /// Sends items until the subscription fails.
    pub async fn stream_items(
        &self,
        subscription: Subscription,
        extent: Extent,
        subscriber: &Subscriber,
    ) -> CallError {
        let (feed, from_height, part) = match subscription {
            Subscription::Blocks { from_height } => {
                (&self.settlement, from_height, BlockPart::Whole)
            }
            Subscription::MarketBlocks { market, from_height } => {
                (&self.settlement, from_height, BlockPart::Market(market))
            }
            Subscription::Transactions { from_height } => {
                (&self.settlement, from_height, BlockPart::WithoutBatches)
            }
            Subscription::OrderLog { from_height } => {
                (&self.order_log, from_height, BlockPart::Whole)
            }
            Subscription::CertifiedReceipts { market } => {
                self.certified.stream_receipts(subscriber, market).await
            }
        };
        match feed.stream_blocks(subscriber, from_height, part, extent).await {
            CallError::Pruned { .. } if extent == Extent::Stored => CallError::Syncing,
            error => error,
        }
    }
}

/// Applies `update` now, and leaves the waking of subscribers to a client thread.
fn update_feed<T: Send + Sync + 'static>(
    runtime: &Handle,
    feed: &watch::Sender<T>,
    update: impl FnOnce(&mut T),
) {
    feed.send_if_modified(|state| {
        update(state);
        false
    });
    if feed.receiver_count() > 0 {
        let feed = feed.clone();
        runtime.spawn(async move { feed.send_modify(|_| ()) });
    }
}
