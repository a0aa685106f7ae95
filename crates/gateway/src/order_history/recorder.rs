//! Feeds the follower's order log blocks to the history, and its open orders after a gap.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_matching::{BookEvent, OrderEvent, OrderEventKind};
use bexley_replica::Event;
use bexley_types::client_protocol::{Query, Response};
use tokio::{
    sync::{
        broadcast::{Receiver, error::RecvError},
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::timeout,
};

use super::writer::{HistoryWriter, LogBlock};
use crate::{Backend, index::IndexError};

/// About 14 s of 150,000 placements a second. A writer that is further behind misses blocks.
pub(super) const MAX_QUEUED_WEIGHT: usize = 1 << 21;
const MIN_BLOCK_WEIGHT: usize = 16;
const MAX_BATCH_BLOCK_COUNT: usize = 64;
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// A block's part of the queue's total weight, until it is dropped.
pub struct QueuedWeight {
    weight: usize,
    total_weight: Arc<AtomicUsize>,
}

impl Drop for QueuedWeight {
    fn drop(&mut self) {
        self.total_weight.fetch_sub(self.weight, Relaxed);
    }
}

type QueuedBlock = (LogBlock, QueuedWeight);

/// Returns a task that only queues blocks, and the queue for `write_blocks`.
pub fn create_block_queue(
    events: Receiver<Event>,
) -> (impl Future<Output = ()>, UnboundedReceiver<QueuedBlock>) {
    let (sender, receiver) = unbounded_channel();
    (queue_blocks(events, sender), receiver)
}

/// A halt, a switch or an auction can close every resting order in one block. An order fires and closes
/// only once, and each fill completes one, so the books bound those events, and they have no weight.
fn has_weight(event: &OrderEvent) -> bool {
    use OrderEventKind::*;
    matches!(event.kind, Placed { .. } | Rejected { .. } | Amended)
}

async fn queue_blocks(mut events: Receiver<Event>, queue: UnboundedSender<QueuedBlock>) {
    let (total_weight, mut is_overloaded) = (Arc::new(AtomicUsize::new(0)), false);
    loop {
        let (position, book_events) = match events.recv().await {
            Ok(
                Event::OrderLogExecuted { position, book_events, .. }
                | Event::OrderLogReplayed { position, book_events },
            ) => (position, book_events),
            // A lost block shows as a gap in the heights.
            Ok(_) | Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        // One long gap is more useful than many short ones, so the queue first empties.
        let max_weight = if is_overloaded { 0 } else { MAX_QUEUED_WEIGHT };
        if total_weight.load(Relaxed) > max_weight {
            if !std::mem::replace(&mut is_overloaded, true) {
                tracing::warn!(
                    log_height = %position.log_height,
                    "the disk is too slow for the order history, which gets a gap"
                );
            }
            continue;
        }
        is_overloaded = false;
        let order_events = Vec::from_iter(book_events.iter().filter_map(|event| match event {
            BookEvent::OrderChanged(event) => Some(*event),
            _ => None,
        }));
        let weight = order_events.iter().filter(|it| has_weight(it)).count().max(MIN_BLOCK_WEIGHT);
        total_weight.fetch_add(weight, Relaxed);
        let weight = QueuedWeight { weight, total_weight: total_weight.clone() };
        _ = queue.send(((position, order_events), weight));
    }
}

/// It blocks its thread.
pub async fn write_blocks(
    backend: Arc<dyn Backend>,
    mut writer: HistoryWriter,
    mut queue: UnboundedReceiver<QueuedBlock>,
) -> Result<(), IndexError> {
    let mut queued = Vec::new();
    while queue.recv_many(&mut queued, MAX_BATCH_BLOCK_COUNT).await > 0 {
        let (blocks, weights): (Vec<_>, Vec<_>) = queued.drain(..).unzip();
        writer.write_blocks(&blocks)?;
        drop((blocks, weights));
        // A follower that is syncing refuses the query, and the next blocks repeat it.
        while let Some(first_account) = writer.find_next_account()
            && let Ok(Response::OpenOrders(page)) =
                timeout(PAGE_TIMEOUT, backend.query(Query::GetOpenOrders { first_account })).await
            && writer.add_open_orders(page)
            && queue.is_empty()
        {}
    }
    Ok(())
}
