//! The gateway's copy of every book, from which both REST answers and stream messages come.
//!
//! It merges level changes into one update per market and interval, and retains the recent updates.
//! A market without a change costs no time.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use bexley_api::{BOOK_DEPTHS, BookSnapshot, BookUpdate, MessageBody, Topic, Uint64};
use bexley_matching::BookEvent;
use bexley_types::{
    BlockHeight, MarketId, Side, Timestamp,
    client_protocol::{CallError, LogPosition, OrderBookView},
};

use super::{book_side::BookSide, item::Item, phases::PhaseQueue};

/// Ten seconds of a market that changes in every interval.
const MAX_MARKET_UPDATE_COUNT: usize = 200;
/// Of all markets, in about 100 MB.
const MAX_TOTAL_UPDATE_COUNT: usize = 1 << 18;

/// It is encoded only if a client needs it.
pub struct RetainedUpdate {
    update: BookUpdate,
    item: OnceLock<Item>,
}

impl RetainedUpdate {
    pub fn get_topic(&self) -> Topic {
        Topic::Book(MarketId(self.update.market))
    }

    pub fn encode_item(&self) -> Item {
        let body = || MessageBody::BookUpdate(self.update.clone());
        let encode = || Item::for_height(self.get_topic(), self.update.sequence.0, body());
        self.item.get_or_init(encode).clone()
    }
}

struct Book {
    bids: BookSide,
    asks: BookSide,
    updates: VecDeque<Arc<RetainedUpdate>>,
    /// Of the last update, or 0.
    last_sequence: u64,
    /// The log time of the oldest change that no update holds.
    first_update_time: Option<Timestamp>,
    /// The same for the snapshots of the best levels.
    first_top_time: Option<Timestamp>,
}

impl Default for Book {
    fn default() -> Self {
        let [bids, asks] = [Side::Buy, Side::Sell].map(BookSide::new);
        let (updates, last_sequence, first_update_time, first_top_time) = Default::default();
        Self { bids, asks, updates, last_sequence, first_update_time, first_top_time }
    }
}

#[derive(Default)]
pub struct Books {
    /// The books are complete from this log height on; `None` until they are loaded.
    start_height: Option<BlockHeight>,
    /// `None` below `start_height`.
    position: Option<LogPosition>,
    /// By market.
    books: Vec<Book>,
    /// The markets with a `first_update_time`.
    due_updates: PhaseQueue<MarketId>,
    /// The markets with a `first_top_time`.
    due_tops: PhaseQueue<MarketId>,
    /// The market and the sequence of each of the last updates.
    update_order: VecDeque<(MarketId, Uint64)>,
}

fn get_book_mut(books: &mut Vec<Book>, MarketId(market): MarketId) -> &mut Book {
    books.resize_with(books.len().max(usize::from(market) + 1), Book::default);
    &mut books[usize::from(market)]
}

impl Books {
    /// No view may be of a height above `start_height`. The caller then applies consecutive blocks
    /// from one that is at most one above the oldest view. An event holds a level's new total, so
    /// applying one that a view already includes changes nothing at `start_height`.
    pub fn from_views(start_height: BlockHeight, views: &[OrderBookView]) -> Self {
        let mut books = Self { start_height: Some(start_height), ..Self::default() };
        for view in views {
            let book = get_book_mut(&mut books.books, view.market);
            for (side, levels) in [(&mut book.bids, &view.bids), (&mut book.asks, &view.asks)] {
                levels.iter().for_each(|it| side.set_level(it.price_ticks, it.quantity_lots));
                side.discard_changes();
            }
        }
        books
    }

    pub fn is_loaded(&self) -> bool {
        self.start_height.is_some()
    }

    /// Returns the height at which the books are readable, if they are.
    pub fn apply_block(
        &mut self,
        position: LogPosition,
        events: &[BookEvent],
    ) -> Option<BlockHeight> {
        let start_height = self.start_height?;
        for event in events {
            if let BookEvent::LevelChanged { market, side, price_ticks, quantity_lots, .. } = *event
            {
                let book = get_book_mut(&mut self.books, market);
                let levels = if side == Side::Buy { &mut book.bids } else { &mut book.asks };
                levels.set_level(price_ticks, quantity_lots);
                if position.log_height <= start_height {
                    levels.discard_changes();
                    continue;
                }
                for (first_time, queue) in [
                    (&mut book.first_update_time, &mut self.due_updates),
                    (&mut book.first_top_time, &mut self.due_tops),
                ] {
                    if first_time.is_none() {
                        *first_time = Some(position.log_time);
                        queue.push_value(market, market);
                    }
                }
            }
        }
        self.position = (position.log_height >= start_height).then_some(position);
        self.position.map(|position| position.log_height)
    }

    pub fn create_snapshot(
        &self,
        market: MarketId,
        max_level_count: usize,
    ) -> Result<BookSnapshot, CallError> {
        let position = self.position.ok_or(CallError::Syncing)?;
        let book = self.books.get(usize::from(market.0));
        Ok(BookSnapshot {
            market: market.0,
            sequence: Uint64(position.log_height.0),
            first_time_us: None,
            time_us: Uint64(position.log_time.0),
            bids: book.map(|book| book.bids.list_levels(max_level_count)).unwrap_or_default(),
            asks: book.map(|book| book.asks.list_levels(max_level_count)).unwrap_or_default(),
        })
    }

    /// Returns an update for each changed market of `phase`.
    pub fn append_updates(&mut self, phase: usize) -> Vec<Arc<RetainedUpdate>> {
        let Some((start_height, position)) = self.start_height.zip(self.position) else {
            return Vec::new();
        };
        let (sequence, mut updates) = (Uint64(position.log_height.0), Vec::new());
        for market in self.due_updates.take_values(phase) {
            let book = get_book_mut(&mut self.books, market);
            let last_sequence = std::mem::replace(&mut book.last_sequence, sequence.0);
            let update = BookUpdate {
                market: market.0,
                previous_sequence: Uint64(last_sequence.max(start_height.0)),
                sequence,
                first_time_us: Uint64(book.first_update_time.take().unwrap_or_default().0),
                time_us: Uint64(position.log_time.0),
                bids: book.bids.take_changes(),
                asks: book.asks.take_changes(),
            };
            let update = Arc::new(RetainedUpdate { update, item: OnceLock::new() });
            if book.updates.len() == MAX_MARKET_UPDATE_COUNT {
                book.updates.pop_front();
            }
            book.updates.push_back(update.clone());
            updates.push(update);
            self.update_order.push_back((market, sequence));
        }
        let excess_count = self.update_order.len().saturating_sub(MAX_TOTAL_UPDATE_COUNT);
        for (market, sequence) in self.update_order.drain(..excess_count) {
            let updates = &mut get_book_mut(&mut self.books, market).updates;
            updates.pop_front_if(|oldest| oldest.update.sequence.0 == sequence.0);
        }
        updates
    }

    /// Returns a snapshot for each `Topic::BookTop` of `phase` that has changed and `is_subscribed`.
    pub fn take_changed_tops(
        &mut self,
        phase: usize,
        is_subscribed: impl Fn(Topic) -> bool,
    ) -> Vec<(Topic, BookSnapshot)> {
        let mut snapshots = Vec::new();
        for market in self.due_tops.take_values(phase) {
            let depths =
                BOOK_DEPTHS.map(|it| is_subscribed(Topic::BookTop(market, it)).then_some(it));
            let max_depth = depths.into_iter().flatten().max().unwrap_or(0).into();
            let book = get_book_mut(&mut self.books, market);
            let first_time_us = book.first_top_time.take().map(|time| Uint64(time.0));
            let unchanged_depth = (book.bids.take_unchanged_depth(max_depth))
                .min(book.asks.take_unchanged_depth(max_depth));
            for depth in
                depths.into_iter().flatten().filter(|it| usize::from(*it) > unchanged_depth)
            {
                let snapshot = self.create_snapshot(market, depth.into());
                let snapshot = snapshot.map(|snapshot| BookSnapshot { first_time_us, ..snapshot });
                snapshots
                    .extend(snapshot.map(|snapshot| (Topic::BookTop(market, depth), snapshot)));
            }
        }
        snapshots
    }

    /// Returns `None` if an update after `sequence` is not retained, or `sequence` is not reached.
    pub fn list_updates(
        &self,
        market: MarketId,
        sequence: u64,
    ) -> Option<Vec<Arc<RetainedUpdate>>> {
        let empty_book = Book::default();
        let book = self.books.get(usize::from(market.0)).unwrap_or(&empty_book);
        let first_sequence = match book.updates.front() {
            Some(oldest) => oldest.update.previous_sequence.0,
            None => book.last_sequence.max(self.start_height?.0),
        };
        let updates = book.updates.iter().filter(|it| it.update.sequence.0 > sequence);
        let is_retained = (first_sequence..=self.position?.log_height.0).contains(&sequence);
        is_retained.then(|| updates.cloned().collect())
    }
}
