//! Turns executed order log blocks into the book and order feeds.

use bexley_api::{ApiResult, MessageBody, Topic};
use bexley_matching::{BookEvent, OrderEvent};
use bexley_replica::Event;
use bexley_types::{
    BlockHeight, MarketId,
    client_protocol::{LogPosition, Query, Response},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::interval,
};

use super::{
    book_orders::publish_queue_changes,
    books::Books,
    hub::Content,
    item::Item,
    orders::{OrderChange, RecentOrders, encode_changes},
    phases::{PHASE_COUNT, PHASE_DURATION},
};
use crate::{
    order_history::convert_close_reason,
    state::{GatewayState, SharedState, query_follower},
};

const MAX_CONCURRENT_BOOK_QUERIES: usize = 256;

pub async fn follow_order_log(state: SharedState, mut events: Receiver<Event>) {
    let mut publisher = Publisher { state: &state, log_height: None };
    let (mut timer, mut phase) = (interval(PHASE_DURATION), 0);
    loop {
        tokio::select! {
            _ = timer.tick() => {
                publisher.publish_phase(phase);
                phase = (phase + 1) % PHASE_COUNT;
            }
            event = events.recv() => match event {
                Ok(Event::OrderLogExecuted { position, book_events, .. }) => {
                    publisher.apply_block(position, &book_events).await;
                }
                // A lost block shows as a gap in the heights.
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            },
        }
    }
}

struct Publisher<'a> {
    state: &'a GatewayState,
    log_height: Option<BlockHeight>,
}

impl Publisher<'_> {
    async fn apply_block(&mut self, position: LogPosition, events: &[BookEvent]) {
        let feeds = &self.state.feeds;
        let previous_height = self.log_height.replace(position.log_height);
        if previous_height.map(BlockHeight::next) != Some(position.log_height) {
            self.restart_feeds(position.log_height.0 - 1);
        }
        publish_queue_changes(&feeds.hub, position, events);
        self.publish_order_changes(position, events);
        let is_loaded = feeds.books.lock().is_loaded();
        // A follower that is syncing refuses the queries, and the next block repeats them.
        if !is_loaded && let Ok(books) = load_books(self.state, position.log_height).await {
            *feeds.books.lock() = books;
        }
        let book_height = feeds.books.lock().apply_block(position, events);
        feeds.book_height.send_replace(book_height);
    }

    fn restart_feeds(&self, start_height: u64) {
        let feeds = &self.state.feeds;
        feeds.book_height.send_replace(None);
        *feeds.books.lock() = Books::default();
        *feeds.orders.lock() = RecentOrders::new(start_height);
        feeds.hub.publish_to_topics(|topic| topic.is_of_order_log().then_some(Content::Reset));
    }

    fn publish_order_changes(&self, position: LogPosition, events: &[BookEvent]) {
        let feeds = &self.state.feeds;
        let (mut history, mut entries) = (feeds.orders.lock(), Vec::new());
        for event in events {
            if let BookEvent::OrderChanged(event @ OrderEvent { account, order, .. }) = *event
                && !event.is_rejected_repeat()
            {
                let (height, time) = (position.log_height, position.log_time);
                let close_reason = event.close_reason.map(convert_close_reason);
                let change = OrderChange { account, height, time, order, close_reason };
                entries.extend(
                    history.append_change(change).then_some((Topic::Orders(account), change)),
                );
            }
        }
        history.last_height = position.log_height;
        drop(history);
        for (topic, changes) in feeds.hub.group_by_topic(entries.into_iter()) {
            feeds.hub.publish_items(topic, encode_changes(&changes).collect());
        }
    }

    fn publish_phase(&self, phase: usize) {
        let (feeds, hub) = (&self.state.feeds, &self.state.feeds.hub);
        let (updates, tops) = {
            let mut books = feeds.books.lock();
            // A whole book has two updates in each cycle.
            let updates = [phase, phase + PHASE_COUNT / 2].map(|it| books.append_updates(it));
            (updates, books.take_changed_tops(phase, |topic| hub.is_subscribed(topic)))
        };
        for update in updates.iter().flatten().filter(|it| hub.is_subscribed(it.get_topic())) {
            hub.publish_items(update.get_topic(), [update.encode_item()].into());
        }
        let tops = tops.into_iter().map(|(topic, book)| {
            (topic, Item::for_height(topic, book.sequence.0, MessageBody::BookSnapshot(book)))
        });
        let mut items = feeds.due_trades.lock().take_values(phase);
        items.extend(tops);
        items.sort_by_key(|(topic, _)| topic.get_subject());
        for group in items.chunk_by(|left, right| left.0 == right.0) {
            hub.publish_items(group[0].0, group.iter().map(|(_, item)| item.clone()).collect());
        }
    }
}

async fn load_books(state: &GatewayState, min_log_height: BlockHeight) -> ApiResult<Books> {
    let read_book = |market| async move {
        let query = Query::GetOrderBook { market, max_level_count: u32::MAX, min_log_height };
        ApiResult::Ok(query_follower!(state, query, Response::OrderBook { position, book } => {
            (position.log_height, book.map(|book| *book))
        }))
    };
    let (mut start_height, mut views) = (min_log_height, Vec::new());
    // Markets are numbered from 0, and the first one that is not listed has no book.
    let reads = stream::iter((0..=u16::MAX).map(MarketId)).map(read_book);
    let mut reads = reads.buffered(MAX_CONCURRENT_BOOK_QUERIES);
    while let Some((height, Some(view))) = reads.try_next().await? {
        start_height = start_height.max(height);
        views.push(view);
    }
    Ok(Books::from_views(start_height, &views))
}
