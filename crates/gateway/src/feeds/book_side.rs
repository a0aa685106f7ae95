//! One side of a book, whose best `MAX_BOOK_LEVEL_COUNT` levels are visible to clients.

use std::collections::BTreeMap;

use bexley_api::Level;
use bexley_types::{Side, client_protocol::MAX_BOOK_LEVEL_COUNT};

/// Quantities by key. Keys ascend from the best price.
type Levels = BTreeMap<u64, u64>;

pub struct BookSide {
    /// A key is a price XOR this mask.
    key_mask: u64,
    visible: Levels,
    /// Each is worse than every visible level.
    hidden: Levels,
    /// The levels that changed, became visible or became hidden since `take_changes`.
    changes: Levels,
}

impl BookSide {
    pub fn new(side: Side) -> Self {
        let (visible, hidden, changes) = Default::default();
        Self { key_mask: if side == Side::Buy { u64::MAX } else { 0 }, visible, hidden, changes }
    }

    /// A `quantity_lots` of 0 removes the level.
    pub fn set_level(&mut self, price_ticks: u64, quantity_lots: u64) {
        let key = price_ticks ^ self.key_mask;
        let is_hidden = self.hidden.first_key_value().is_some_and(|(first, _)| key >= *first);
        let levels = if is_hidden { &mut self.hidden } else { &mut self.visible };
        match quantity_lots {
            0 => levels.remove(&key),
            _ => levels.insert(key, quantity_lots),
        };
        if is_hidden {
            return;
        }
        self.changes.insert(key, quantity_lots);
        let excess_count = self.visible.len() as i64 - i64::from(MAX_BOOK_LEVEL_COUNT);
        if excess_count > 0
            && let Some((key, lots)) = self.visible.pop_last()
        {
            self.hidden.insert(key, lots);
            self.changes.insert(key, 0);
        } else if excess_count < 0
            && let Some((key, lots)) = self.hidden.pop_first()
        {
            self.visible.insert(key, lots);
            self.changes.insert(key, lots);
        }
    }

    /// Best price first.
    pub fn list_levels(&self, max_level_count: usize) -> Vec<Level> {
        self.convert_levels(&self.visible, max_level_count)
    }

    /// Best price first.
    pub fn take_changes(&mut self) -> Vec<Level> {
        let changes = std::mem::take(&mut self.changes);
        self.convert_levels(&changes, usize::MAX)
    }

    fn convert_levels(&self, levels: &Levels, max_level_count: usize) -> Vec<Level> {
        let create_level = |(key, lots): (&u64, &u64)| Level::new(key ^ self.key_mask, *lots);
        levels.iter().take(max_level_count).map(create_level).collect()
    }
}
