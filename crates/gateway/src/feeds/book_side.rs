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
    /// Oldest first, with repeated keys.
    changes: Vec<(u64, u64)>,
    /// The least key that changed since `take_unchanged_depth`.
    best_changed_key: Option<u64>,
}

impl BookSide {
    pub fn new(side: Side) -> Self {
        let (visible, hidden, changes, best_changed_key) = Default::default();
        Self {
            key_mask: if side == Side::Buy { u64::MAX } else { 0 },
            visible,
            hidden,
            changes,
            best_changed_key,
        }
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
        self.best_changed_key = Some(key.min(self.best_changed_key.unwrap_or(key)));
        self.changes.push((key, quantity_lots));
        let excess_count = self.visible.len() as i64 - i64::from(MAX_BOOK_LEVEL_COUNT);
        if excess_count > 0
            && let Some((key, lots)) = self.visible.pop_last()
        {
            self.hidden.insert(key, lots);
            self.changes.push((key, 0));
        } else if excess_count < 0
            && let Some((key, lots)) = self.hidden.pop_first()
        {
            self.visible.insert(key, lots);
            self.changes.push((key, lots));
        }
    }

    /// Best price first.
    pub fn list_levels(&self, max_level_count: usize) -> Vec<Level> {
        let levels = self.visible.iter().take(max_level_count);
        levels.map(|(key, lots)| Level::new(key ^ self.key_mask, *lots)).collect()
    }

    /// Best price first.
    pub fn take_changes(&mut self) -> Vec<Level> {
        let mut changes = std::mem::take(&mut self.changes);
        changes.sort_by_key(|(key, _)| *key);
        let levels = changes.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        levels.map(|(key, lots)| Level::new(key ^ self.key_mask, *lots)).collect()
    }

    pub fn discard_changes(&mut self) {
        (self.changes, self.best_changed_key) = Default::default();
    }

    /// Returns the number of best levels that have not changed since the last call, up to `max_depth`.
    pub fn take_unchanged_depth(&mut self, max_depth: usize) -> usize {
        let count_better = |key| self.visible.range(..key).take(max_depth).count();
        self.best_changed_key.take().map_or(max_depth, count_better)
    }
}
