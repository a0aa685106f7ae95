//! Feeds the follower's order log blocks to the history, and checks open orders after a gap.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bexley_api::OrderId;
use bexley_replica::Event;
use bexley_types::client_protocol::{Query, Response};
use futures_util::{StreamExt, stream};
use tokio::{
    sync::{
        OwnedSemaphorePermit, Semaphore,
        broadcast::{Receiver, error::RecvError},
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::timeout,
};

use super::writer::{HistoryWriter, LogBlock, Lookups};
use crate::{Backend, index::IndexError};

/// About 300 MB. A writer that is further behind misses blocks.
const MAX_QUEUED_EVENT_COUNT: u32 = 1 << 21;
/// The queued events that one block counts as, at least.
const MIN_BLOCK_WEIGHT: u32 = 16;
const MAX_BATCH_BLOCK_COUNT: usize = 64;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 256;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

type QueuedBlock = (LogBlock, OwnedSemaphorePermit);

/// Returns a task that only queues blocks, and the queue for `write_blocks`.
pub fn create_block_queue(
    events: Receiver<Event>,
) -> (impl Future<Output = ()>, UnboundedReceiver<QueuedBlock>) {
    let (sender, receiver) = unbounded_channel();
    (queue_blocks(events, sender), receiver)
}

async fn queue_blocks(mut events: Receiver<Event>, queue: UnboundedSender<QueuedBlock>) {
    let capacity = Arc::new(Semaphore::new(MAX_QUEUED_EVENT_COUNT as usize));
    let mut is_overloaded = false;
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
        if is_overloaded && capacity.available_permits() < MAX_QUEUED_EVENT_COUNT as usize {
            continue;
        }
        let weight = (book_events.len() as u32).clamp(MIN_BLOCK_WEIGHT, MAX_QUEUED_EVENT_COUNT);
        let permit = capacity.clone().try_acquire_many_owned(weight);
        is_overloaded = permit.is_err();
        match permit {
            Ok(permit) => drop(queue.send(((position, book_events), permit))),
            Err(_) => tracing::warn!(
                log_height = %position.log_height,
                "the disk is too slow for the order history, which gets a gap"
            ),
        }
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
        let (blocks, permits): (Vec<_>, Vec<_>) = queued.drain(..).unzip();
        writer.write_blocks(&blocks)?;
        drop(permits);
        if let Some(lookups) = writer.list_unchecked_orders()
            && let Ok(Some(lookups)) = timeout(LOOKUP_TIMEOUT, read_views(&*backend, lookups)).await
        {
            writer.set_lookups(lookups);
        }
    }
    Ok(())
}

/// Returns `None` if the follower does not answer every query, as while it syncs.
async fn read_views(backend: &dyn Backend, mut lookups: Lookups) -> Option<Lookups> {
    let min_log_height = lookups.max_height;
    let keys = Vec::from_iter(lookups.orders.iter().map(|lookup| lookup.key));
    let queries = stream::iter(keys).map(|(account, client_order_id)| {
        backend.query(Query::GetOrder { account, client_order_id, min_log_height })
    });
    let mut responses = queries.buffered(MAX_CONCURRENT_LOOKUP_COUNT);
    for lookup in &mut lookups.orders {
        let Response::Order { position, order } = responses.next().await? else { return None };
        lookups.max_height = lookups.max_height.max(position.log_height);
        lookup.view = order.map(|order| *order);
    }
    read_order_ids(backend, lookups).await
}

/// An order that changes between its two answers has an event by `max_height`, which overrides both.
async fn read_order_ids(backend: &dyn Backend, mut lookups: Lookups) -> Option<Lookups> {
    let min_log_height = lookups.max_height;
    let mut accounts = Vec::from_iter(lookups.orders.iter().map(|lookup| lookup.key.0));
    accounts.dedup();
    let queries = stream::iter(accounts)
        .map(|account| backend.query(Query::GetSessions { account, min_log_height }));
    let mut responses = queries.buffered(MAX_CONCURRENT_LOOKUP_COUNT);
    for orders in lookups.orders.chunk_by_mut(|left, right| left.key.0 == right.key.0) {
        let Response::Sessions { position, sessions } = responses.next().await? else {
            return None;
        };
        lookups.max_height = lookups.max_height.max(position.log_height);
        let placements = sessions.into_iter().flat_map(|view| view.placements);
        let order_ids: HashMap<_, _> = placements
            .map(|it| {
                (it.client_order_id, OrderId { log_height: it.log_height.0, index: it.index })
            })
            .collect();
        for lookup in orders {
            lookup.order_id = order_ids.get(&lookup.key.1).copied();
        }
    }
    Some(lookups)
}
