//! Stages every settlement block in order, and passes it to the fill publisher and to the index's
//! writer.
//!
//! A block that no event supplied comes from the follower's disk, or else from an archive.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bexley_replica::Event;
use bexley_types::{BlockHeight, SettlementBlock, Transaction};
use futures_util::StreamExt;
use tokio::sync::{
    broadcast::{Receiver, error::RecvError},
    mpsc,
};

use super::fill_publisher::{IndexedBlock, get_batch_id};
use crate::{
    index::{BlockEntries, list_relisted_pairs},
    state::{GatewayState, SharedState},
};

/// History calls get `syncing` from a start, or from a greater lag behind the follower, until the
/// index has reached the follower.
const MAX_SYNCED_LAG_BLOCKS: u64 = 200;

/// It blocks on the disk, so it needs its own thread. `writer` gets one message per staged block.
pub async fn follow_settlement(
    state: SharedState,
    mut events: Receiver<Event>,
    publisher: mpsc::Sender<IndexedBlock>,
    writer: mpsc::Sender<()>,
) {
    let indexer = Indexer { state: &state, publisher, writer, knows_markets: false.into() };
    loop {
        match events.recv().await {
            Ok(Event::SettlementFinalized(block)) => indexer.handle_block(&block).await,
            Ok(Event::OrderLogExecuted { .. } | Event::CheckpointHashed { .. }) => {
                indexer.handle_progress().await
            }
            Ok(Event::BatchCertified(_) | Event::OrderLogReplayed { .. })
            | Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

struct Indexer<'a> {
    state: &'a GatewayState,
    publisher: mpsc::Sender<IndexedBlock>,
    writer: mpsc::Sender<()>,
    /// Whether the index has been told of every market that the applied blocks have listed.
    knows_markets: AtomicBool,
}

impl Indexer<'_> {
    async fn handle_block(&self, block: &SettlementBlock) {
        let height = block.block.get_header().height;
        if height > self.state.index.get_staged_height() {
            self.catch_up(height).await;
            self.apply_block(block).await;
        }
        self.update_synced().await;
    }

    /// Closes candles without a fill, and catches up after a start even if the validators make no block.
    async fn handle_progress(&self) {
        let status = self.state.backend.get_status();
        if let Some(position) = status.log_position
            && status.is_ready
            && status.unresolved_receipt_count == 0
        {
            self.state.index.record_idle_log(position);
        }
        if !self.state.feeds.fills.is_synced() {
            self.catch_up(status.settlement.height.next()).await;
            self.update_synced().await;
        }
    }

    async fn update_synced(&self) {
        let (status, index) = (self.state.backend.get_status(), &self.state.index);
        let (height, feed) = (status.settlement.height, &self.state.feeds.fills);
        // `is_ready` needs a recent block of both chains, and either may be halted.
        let is_current = status.is_ready || self.state.check_ledger_current().is_ok();
        if height.0.saturating_sub(index.get_staged_height().0) > MAX_SYNCED_LAG_BLOCKS {
            feed.set_synced(false);
        } else if !feed.is_synced() && is_current && index.get_staged_height() >= height {
            // Candles come from written blocks only, so the writer's queue must empty first.
            drop(self.writer.reserve_many(self.writer.max_capacity()).await);
            feed.set_synced(true);
        }
    }

    /// Applies the blocks below `end_height`.
    async fn catch_up(&self, end_height: BlockHeight) {
        let backend = &self.state.backend;
        if end_height.0.saturating_sub(self.state.index.get_staged_height().0)
            > MAX_SYNCED_LAG_BLOCKS
        {
            self.state.index.set_newest_time(backend.get_status().settlement.timestamp);
        }
        let mut archived_blocks = None;
        for height in (self.state.index.get_staged_height().0 + 1..end_height.0).map(BlockHeight) {
            self.update_synced().await;
            let block = if let Some(block) = backend.read_local_block(height) {
                archived_blocks = None;
                Arc::new(block)
            } else {
                let blocks = archived_blocks
                    .get_or_insert_with(|| backend.stream_archived_range(height..end_height));
                blocks.next().await.expect("the stream reaches end_height")
            };
            self.apply_block(&block).await;
            // Lets the thread see its stop signal.
            tokio::task::yield_now().await;
        }
    }

    /// Makes the index record the runs of each pair with several markets, before it prunes their fills.
    async fn track_pairs(&self, block: &SettlementBlock) {
        let has_governance = (block.block.get_transactions().iter())
            .any(|executed| matches!(executed.transaction, Transaction::Governance { .. }));
        if has_governance || !self.knows_markets.load(Relaxed) {
            let ledger = self.state.get_ledger_from(block.block.get_header().height).await;
            let is_tracked = ledger.is_ok_and(|ledger| {
                let pairs = list_relisted_pairs(&ledger.markets);
                pairs.iter().all(|markets| self.state.index.read_pair_runs(markets).is_ok())
            });
            self.knows_markets.store(is_tracked, Relaxed);
        }
    }

    async fn apply_block(&self, block: &SettlementBlock) {
        self.track_pairs(block).await;
        let entries = self.state.index.stage_block(BlockEntries::new(block));
        if self.state.feeds.fills.is_synced() {
            let now = self.state.backend.get_current_time();
            self.state.feeds.throughput.lock().record_block(&entries, now);
        }
        let last_batch = block.payloads.last().map(get_batch_id);
        // Either task ends only with the node.
        let _ = self.publisher.send(IndexedBlock { entries, last_batch }).await;
        let _ = self.writer.send(()).await;
    }
}
