//! Streams one chain's blocks.
//!
//! Each subscriber owns its next height, and pulls that block from the recent blocks or else from
//! the store. There is no switch from history to live blocks, so none can cause a gap or a
//! duplicate. A block is in the store before it is published.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bexley_types::{BlockHeight, Store, Tier, client_protocol::CallError};
use tokio::{
    runtime::Handle,
    sync::{OnceCell, watch},
};

use super::{
    Extent, Subscriber,
    encoding::{BlockPart, SharedBlock},
    update_feed,
};

/// A subscriber that is further behind reads the store. Without subscribers, none is kept.
const RECENT_BLOCK_COUNT: usize = 32;

/// An order log event has no block, so its first subscriber loads it.
type RecentBlock = (BlockHeight, Arc<OnceCell<Option<SharedBlock>>>);

pub(super) struct ChainFeed {
    tier: Tier,
    store: Arc<dyn Store>,
    recent_blocks: watch::Sender<VecDeque<RecentBlock>>,
}

enum BlockLocation {
    Recent(Arc<OnceCell<Option<SharedBlock>>>),
    Stored,
    Future,
    /// Also after this node's last block of a closed generation, because other nodes may hold more.
    Pruned {
        first_height: BlockHeight,
    },
}

impl ChainFeed {
    pub fn new(tier: Tier, store: Arc<dyn Store>) -> Self {
        Self { tier, store, recent_blocks: watch::Sender::default() }
    }

    pub fn publish_block(&self, runtime: &Handle, height: BlockHeight, block: Option<SharedBlock>) {
        let has_subscribers = self.recent_blocks.receiver_count() > 0;
        update_feed(runtime, &self.recent_blocks, |blocks| {
            if !has_subscribers {
                return blocks.clear();
            } else if blocks.len() == RECENT_BLOCK_COUNT {
                blocks.pop_front();
            }
            blocks.push_back((height, Arc::new(OnceCell::new_with(block.map(Some)))));
        });
    }

    /// Sends each block from `from_height`, until one is absent.
    pub async fn stream_blocks(
        &self,
        subscriber: &Subscriber,
        from_height: BlockHeight,
        part: BlockPart,
        extent: Extent,
    ) -> CallError {
        let mut receiver = self.recent_blocks.subscribe();
        let is_anchor = from_height == from_height.round_down_to_anchor();
        let mut height = if is_anchor { from_height.next() } else { from_height };
        loop {
            subscriber.sender.outbox.wait_for_capacity().await;
            let recent_location = locate_recent_block(&receiver.borrow_and_update(), height);
            let is_sent = match recent_location.unwrap_or_else(|| self.locate_stored_block(height))
            {
                BlockLocation::Recent(cell) => {
                    let load = || self.load_block(height, SharedBlock::decode);
                    let block = cell.get_or_init(load).await;
                    if let Some(block) = block {
                        subscriber.send_item(block.encode_response(part)).await;
                    }
                    block.is_some()
                }
                BlockLocation::Stored => self.send_stored_block(subscriber, height, part).await,
                BlockLocation::Future if extent == Extent::Stored => return CallError::Syncing,
                BlockLocation::Future => {
                    receiver.changed().await.expect("self holds the sender");
                    continue;
                }
                BlockLocation::Pruned { first_height } => {
                    return CallError::Pruned { first_height };
                }
            };
            if !is_sent {
                return self.describe_unreadable_block(height);
            }
            height = height.next();
            tokio::task::consume_budget().await;
        }
    }

    async fn send_stored_block(
        &self,
        subscriber: &Subscriber,
        height: BlockHeight,
        part: BlockPart,
    ) -> bool {
        let encode =
            move |tier, bytes: &[u8]| Some((bytes.len(), part.encode_stored_block(tier, bytes)?));
        let load = self.load_block(height, encode);
        let is_moved = height < self.store.get_moved_end(self.tier);
        subscriber
            .sender
            .send_loaded_item(subscriber.call_id, Duration::ZERO, is_moved, load)
            .await
            .is_some()
    }

    /// Reads and converts a block off the reactor.
    async fn load_block<T: Send + 'static>(
        &self,
        height: BlockHeight,
        convert_block: impl FnOnce(Tier, &[u8]) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (tier, store) = (self.tier, Arc::clone(&self.store));
        let load = move || convert_block(tier, &store.read_block(tier, height)?);
        tokio::task::spawn_blocking(load).await.ok()?
    }

    fn locate_stored_block(&self, height: BlockHeight) -> BlockLocation {
        let ranges = self.store.list_block_ranges(self.tier);
        let Some(range) = ranges.iter().find(|range| height < range.end) else {
            return BlockLocation::Future;
        };
        if range.contains(&height) {
            BlockLocation::Stored
        } else {
            BlockLocation::Pruned { first_height: range.start }
        }
    }

    /// The block was pruned after it was located, it fails its checksum, or the history store is down.
    fn describe_unreadable_block(&self, height: BlockHeight) -> CallError {
        match self.locate_stored_block(height) {
            BlockLocation::Pruned { first_height } => CallError::Pruned { first_height },
            _ if height < self.store.get_moved_end(self.tier) => {
                let reason = format!("the history store did not supply block {height}; retry");
                CallError::Unavailable { reason }
            }
            _ => CallError::Pruned { first_height: height.next() },
        }
    }
}

fn locate_recent_block(
    blocks: &VecDeque<RecentBlock>,
    height: BlockHeight,
) -> Option<BlockLocation> {
    if blocks.back()?.0.next() == height {
        return Some(BlockLocation::Future);
    }
    let (_, cell) = blocks.iter().rfind(|(block_height, _)| *block_height == height)?;
    Some(BlockLocation::Recent(Arc::clone(cell)))
}
