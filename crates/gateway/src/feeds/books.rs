//! Merges level changes into one update per market and interval, and retains the recent updates.

use std::collections::{BTreeMap, VecDeque};

use bexley_api::{BookUpdate, Level, MessageBody, Topic, Uint64};
use bexley_types::{MarketId, Side, Timestamp, client_protocol::LogPosition};

use super::item::Item;

/// Ten seconds of a market that changes in every interval.
const RETAINED_UPDATE_COUNT: usize = 200;

/// One market's changes since its last update.
pub struct BookChanges {
    first_time: Timestamp,
    bids: BTreeMap<u64, u64>,
    asks: BTreeMap<u64, u64>,
}

impl BookChanges {
    pub fn new(first_time: Timestamp) -> Self {
        Self { first_time, bids: BTreeMap::new(), asks: BTreeMap::new() }
    }

    pub fn set_level(&mut self, side: Side, price_ticks: u64, quantity_lots: u64) {
        let levels = if side == Side::Buy { &mut self.bids } else { &mut self.asks };
        levels.insert(price_ticks, quantity_lots);
    }
}

#[derive(Default)]
pub struct BookHistory {
    /// The log height after which every change was seen; `None` before the first block.
    start_height: Option<u64>,
    /// Each update with its `previous_sequence`.
    updates: BTreeMap<MarketId, VecDeque<(u64, Item)>>,
}

impl BookHistory {
    pub fn new(start_height: u64) -> Self {
        Self { start_height: Some(start_height), updates: BTreeMap::new() }
    }

    pub fn append_update(
        &mut self,
        market: MarketId,
        position: &LogPosition,
        changes: BookChanges,
    ) -> Item {
        let updates = self.updates.entry(market).or_default();
        let last_sequence = updates.back().map(|(_, item)| item.position).or(self.start_height);
        let previous_sequence = last_sequence.expect("the first block sets start_height");
        let create_level = |(price_ticks, lots)| Level::new(price_ticks, lots);
        let body = MessageBody::BookUpdate(BookUpdate {
            market: market.0,
            previous_sequence: Uint64(previous_sequence),
            sequence: Uint64(position.log_height.0),
            first_time_us: Uint64(changes.first_time.0),
            time_us: Uint64(position.log_time.0),
            bids: changes.bids.into_iter().rev().map(create_level).collect(),
            asks: changes.asks.into_iter().map(create_level).collect(),
        });
        let item = Item::for_height(Topic::Book(market), position.log_height.0, body);
        if updates.len() == RETAINED_UPDATE_COUNT {
            updates.pop_front();
        }
        updates.push_back((previous_sequence, item.clone()));
        item
    }

    /// Returns `None` if an update after `sequence` is not retained.
    pub fn list_updates(&self, market: MarketId, sequence: u64) -> Option<Vec<Item>> {
        let updates = || self.updates.get(&market).into_iter().flatten();
        let first_sequence =
            updates().next().map(|(previous, _)| *previous).or(self.start_height)?;
        let items = updates().map(|(_, item)| item).filter(|item| item.position > sequence);
        (first_sequence <= sequence).then(|| items.cloned().collect())
    }
}
