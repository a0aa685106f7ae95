//! A copy of one book's levels, from which the `bookTicker` stream takes the best prices.

use std::collections::BTreeMap;

use bexley_api::{Level, MessageBody};

/// Lots by price in ticks.
#[derive(Default)]
pub struct BookCopy {
    bids: BTreeMap<u64, u64>,
    asks: BTreeMap<u64, u64>,
}

impl BookCopy {
    /// Returns the best bid and the best ask. An empty side is 0 lots at 0 ticks.
    pub fn get_best_levels(&self) -> [(u64, u64); 2] {
        [self.bids.last_key_value(), self.asks.first_key_value()]
            .map(|level| level.map_or((0, 0), |(ticks, lots)| (*ticks, *lots)))
    }

    /// A topic has one snapshot, before its updates. Returns whether the best levels changed.
    pub fn apply_message(&mut self, body: &MessageBody) -> bool {
        let (bids, asks) = match body {
            MessageBody::BookSnapshot(book) => (&book.bids, &book.asks),
            MessageBody::BookUpdate(update) => (&update.bids, &update.asks),
            _ => return false,
        };
        let previous_levels = self.get_best_levels();
        for (side, levels) in [(&mut self.bids, bids), (&mut self.asks, asks)] {
            for Level([ticks, lots]) in levels {
                _ = if lots.0 == 0 { side.remove(&ticks.0) } else { side.insert(ticks.0, lots.0) };
            }
        }
        self.get_best_levels() != previous_levels
    }
}
