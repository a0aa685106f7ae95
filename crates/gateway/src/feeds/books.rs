//! The gateway's copy of every book, from which both REST answers and stream messages come.
//!
//! It merges level changes into one update per market and interval, and retains the recent updates.

use std::collections::{BTreeMap, VecDeque};

use bexley_api::{BookSnapshot, BookUpdate, MessageBody, Topic, Uint64};
use bexley_matching::BookEvent;
use bexley_types::{
    BlockHeight, MarketId, Side, Timestamp,
    client_protocol::{CallError, LogPosition, OrderBookView},
};

use super::{book_side::BookSide, item::Item};

/// Ten seconds of a market that changes in every interval.
const RETAINED_UPDATE_COUNT: usize = 200;

struct Book {
    bids: BookSide,
    asks: BookSide,
    /// Each update with its `previous_sequence`.
    updates: VecDeque<(u64, Item)>,
}

impl Default for Book {
    fn default() -> Self {
        let [bids, asks] = [Side::Buy, Side::Sell].map(BookSide::new);
        Self { bids, asks, updates: VecDeque::new() }
    }
}

#[derive(Default)]
pub struct Books {
    /// The books are complete from this log height on; `None` until they are loaded.
    start_height: Option<BlockHeight>,
    /// `None` below `start_height`.
    position: Option<LogPosition>,
    books: BTreeMap<MarketId, Book>,
    /// The log time of each market's oldest change that no update holds.
    first_change_times: BTreeMap<MarketId, Timestamp>,
}

impl Books {
    /// No view may be of a height above `start_height`. The caller then applies consecutive blocks
    /// from one that is at most one above the oldest view. An event holds a level's new total, so
    /// applying one that a view already includes changes nothing at `start_height`.
    pub fn from_views(start_height: BlockHeight, views: &[OrderBookView]) -> Self {
        let mut books = Self { start_height: Some(start_height), ..Self::default() };
        for view in views {
            let book = books.books.entry(view.market).or_default();
            for (side, levels) in [(&mut book.bids, &view.bids), (&mut book.asks, &view.asks)] {
                levels.iter().for_each(|it| side.set_level(it.price_ticks, it.quantity_lots));
                side.take_changes();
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
            if let BookEvent::LevelChanged { market, side, price_ticks, quantity_lots } = *event {
                let book = self.books.entry(market).or_default();
                let levels = if side == Side::Buy { &mut book.bids } else { &mut book.asks };
                levels.set_level(price_ticks, quantity_lots);
                self.first_change_times.entry(market).or_insert(position.log_time);
            }
        }
        if position.log_height <= start_height {
            for market in std::mem::take(&mut self.first_change_times).into_keys() {
                let book = self.books.entry(market).or_default();
                drop((book.bids.take_changes(), book.asks.take_changes()));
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
        let book = self.books.get(&market);
        Ok(BookSnapshot {
            market: market.0,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            bids: book.map(|book| book.bids.list_levels(max_level_count)).unwrap_or_default(),
            asks: book.map(|book| book.asks.list_levels(max_level_count)).unwrap_or_default(),
        })
    }

    /// Returns an update for each changed market that `is_due` accepts.
    pub fn append_updates(&mut self, is_due: impl Fn(MarketId) -> bool) -> Vec<(MarketId, Item)> {
        let Some((start_height, position)) = self.start_height.zip(self.position) else {
            return Vec::new();
        };
        let append_update = |(market, first_time): (MarketId, Timestamp)| {
            let book = self.books.entry(market).or_default();
            let previous_sequence =
                book.updates.back().map_or(start_height.0, |(_, item)| item.position);
            let body = MessageBody::BookUpdate(BookUpdate {
                market: market.0,
                previous_sequence: Uint64(previous_sequence),
                sequence: Uint64(position.log_height.0),
                first_time_us: Uint64(first_time.0),
                time_us: Uint64(position.log_time.0),
                bids: book.bids.take_changes(),
                asks: book.asks.take_changes(),
            });
            let item = Item::for_height(Topic::Book(market), position.log_height.0, body);
            if book.updates.len() == RETAINED_UPDATE_COUNT {
                book.updates.pop_front();
            }
            book.updates.push_back((previous_sequence, item.clone()));
            (market, item)
        };
        let changed = self.first_change_times.extract_if(.., |market, _| is_due(*market));
        changed.map(append_update).collect()
    }

    /// Returns `None` if an update after `sequence` is not retained, or `sequence` is not reached.
    pub fn list_updates(&self, market: MarketId, sequence: u64) -> Option<Vec<Item>> {
        let updates = || self.books.get(&market).into_iter().flat_map(|book| &book.updates);
        let first_sequence = updates().next().map_or(self.start_height?.0, |update| update.0);
        let items = updates().map(|(_, item)| item).filter(|item| item.position > sequence);
        let is_retained = (first_sequence..=self.position?.log_height.0).contains(&sequence);
        is_retained.then(|| items.cloned().collect())
    }
}
