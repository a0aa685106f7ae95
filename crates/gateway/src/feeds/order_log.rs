//! Turns executed order log blocks into the book and order feeds.

use std::time::Duration;

use bexley_api::{ApiResult, Topic};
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
    books::Books,
    hub::Content,
    orders::{OrderChange, RecentOrders, encode_changes},
};
use crate::{
    order_history::convert_close_reason,
    state::{GatewayState, SharedState, query_follower},
};

/// Each update costs one socket write per subscriber: 200,000 a second for 10,000 clients.
const BOOK_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// Each market has one phase of the interval, so that the writes do not come in one burst.
const PHASE_COUNT: u16 = 10;
const MAX_CONCURRENT_BOOK_QUERIES: usize = 256;

pub async fn follow_order_log(state: SharedState, mut events: Receiver<Event>) {
    let mut publisher = Publisher { state: &state, log_height: None };
    let (mut timer, mut phase) = (interval(BOOK_UPDATE_INTERVAL / u32::from(PHASE_COUNT)), 0);
    loop {
        tokio::select! {
            _ = timer.tick() => {
                publisher.publish_book_updates(phase);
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
        drop(history);
        for (topic, changes) in feeds.hub.group_by_topic(entries.into_iter()) {
            feeds.hub.publish_items(topic, encode_changes(&changes).collect());
        }
    }

    fn publish_book_updates(&self, phase: u16) {
        let feeds = &self.state.feeds;
        let updates = feeds.books.lock().append_updates(|market| market.0 % PHASE_COUNT == phase);
        for (market, item) in updates {
            feeds.hub.publish_items(Topic::Book(market), [item].into());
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
