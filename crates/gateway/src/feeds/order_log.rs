//! Turns executed order log blocks into the book and order feeds.

use std::{collections::BTreeMap, time::Duration};

use bexley_api::Topic;
use bexley_matching::BookEvent;
use bexley_replica::Event;
use bexley_types::{MarketId, client_protocol::LogPosition};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::interval,
};

use super::{
    Feeds,
    books::{BookChanges, BookHistory},
    orders::{OrderChange, OrderHistory, encode_changes},
};
use crate::state::SharedState;

/// Each update costs one socket write per subscriber: 200,000 a second for 10,000 clients.
const BOOK_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// Each market has one phase of the interval, so that the writes do not come in one burst.
const PHASE_COUNT: u16 = 10;

pub async fn follow_order_log(state: SharedState, mut events: Receiver<Event>) {
    let mut publisher =
        Publisher { feeds: &state.feeds, position: None, book_changes: BTreeMap::new() };
    let (mut timer, mut phase) = (interval(BOOK_UPDATE_INTERVAL / PHASE_COUNT.into()), 0);
    loop {
        tokio::select! {
            _ = timer.tick() => {
                publisher.publish_book_updates(phase);
                phase = (phase + 1) % PHASE_COUNT;
            }
            event = events.recv() => match event {
                Ok(Event::OrderLogExecuted { position, book_events, .. }) => {
                    publisher.apply_block(position, &book_events);
                }
                // A lost block shows as a gap in the heights.
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            },
        }
    }
}

struct Publisher<'a> {
    feeds: &'a Feeds,
    position: Option<LogPosition>,
    book_changes: BTreeMap<MarketId, BookChanges>,
}

impl Publisher<'_> {
    fn apply_block(&mut self, position: LogPosition, events: &[BookEvent]) {
        let previous = self.position.replace(position);
        if previous.map(|previous| previous.log_height.next()) != Some(position.log_height) {
            self.restart_feeds(position.log_height.0 - 1);
        }
        let mut order_changes = Vec::new();
        for event in events {
            match *event {
                BookEvent::LevelChanged { market, side, price_ticks, quantity_lots } => {
                    (self.book_changes.entry(market))
                        .or_insert_with(|| BookChanges::new(position.log_time))
                        .set_level(side, price_ticks, quantity_lots);
                }
                BookEvent::OrderChanged { account, order } => {
                    order_changes.push(OrderChange { account, position, order });
                }
                BookEvent::Filled { .. } => {}
            }
        }
        self.publish_order_changes(order_changes);
    }

    fn restart_feeds(&mut self, start_height: u64) {
        self.book_changes.clear();
        *self.feeds.books.lock() = BookHistory::new(start_height);
        *self.feeds.orders.lock() = OrderHistory::new(start_height);
        self.feeds.hub.reset_order_log_topics();
    }

    fn publish_order_changes(&self, changes: Vec<OrderChange>) {
        let mut history = self.feeds.orders.lock();
        changes.iter().for_each(|change| history.append_change(*change));
        drop(history);
        let entries = changes.into_iter().map(|change| (Topic::Orders(change.account), change));
        for (topic, changes) in self.feeds.hub.group_by_topic(entries) {
            self.feeds.hub.publish_items(topic, encode_changes(&changes).collect());
        }
    }

    fn publish_book_updates(&mut self, phase: u16) {
        let Some(position) = &self.position else { return };
        let is_due = |market: &MarketId, _: &mut BookChanges| market.0 % PHASE_COUNT == phase;
        for (market, changes) in self.book_changes.extract_if(.., is_due) {
            let item = self.feeds.books.lock().append_update(market, position, changes);
            self.feeds.hub.publish_items(Topic::Book(market), [item].into());
        }
    }
}
