//! Per-sender rate limits.

use std::collections::BTreeMap;

use bexley_types::{MonotonicTime, SECOND_US};

/// With this many nonempty buckets, an unknown sender has no allowance.
const MAX_SENDER_COUNT: usize = 16_384;

/// A leaky bucket per sender. A sender may act while its bucket drains within one second.
pub(crate) struct Budget<K> {
    units_per_second: u64,
    /// The time at which each sender's bucket is empty.
    drained_at: BTreeMap<K, MonotonicTime>,
    next_cleanup_at: MonotonicTime,
}

impl<K: Ord> Budget<K> {
    pub fn new(units_per_second: u64) -> Self {
        Self { units_per_second, drained_at: BTreeMap::new(), next_cleanup_at: MonotonicTime(0) }
    }

    pub fn get_backlog_us(&self, now: MonotonicTime, sender: &K) -> u64 {
        self.drained_at.get(sender).map_or(0, |drained_at| drained_at.get_us_since(now))
    }

    pub fn has_allowance(&mut self, now: MonotonicTime, sender: &K) -> bool {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now.add_us(SECOND_US);
            self.drained_at.retain(|_, drained_at| *drained_at > now);
        }
        self.get_backlog_us(now, sender) <= SECOND_US
            && (self.drained_at.len() < MAX_SENDER_COUNT || self.drained_at.contains_key(sender))
    }

    pub fn charge_sender(&mut self, now: MonotonicTime, sender: K, unit_count: usize) {
        let drained_at = self.drained_at.entry(sender).or_default();
        let cost_us = (unit_count as u64 * SECOND_US).div_ceil(self.units_per_second);
        *drained_at = now.max(*drained_at).add_us(cost_us);
    }
}
