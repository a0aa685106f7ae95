//! Per-sender rate limits.

use std::collections::BTreeMap;

use bexley_types::{MonotonicTime, SECOND_US};

/// With this many senders in debt, an unknown sender has no allowance.
const MAX_SENDER_COUNT: usize = 16_384;

/// A leaky bucket per sender. A sender may act while its debt is at most one second of `rate`.
pub(crate) struct Budget<K> {
    units_per_second: u64,
    /// The time at which each sender's debt is repaid.
    repaid_at: BTreeMap<K, MonotonicTime>,
    next_cleanup_at: MonotonicTime,
}

impl<K: Ord> Budget<K> {
    pub fn new(units_per_second: u64) -> Self {
        Self { units_per_second, repaid_at: BTreeMap::new(), next_cleanup_at: MonotonicTime(0) }
    }

    pub fn get_debt_us(&self, now: MonotonicTime, sender: &K) -> u64 {
        self.repaid_at.get(sender).map_or(0, |repaid_at| repaid_at.get_us_since(now))
    }

    pub fn has_allowance(&mut self, now: MonotonicTime, sender: &K) -> bool {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now.add_us(SECOND_US);
            self.repaid_at.retain(|_, repaid_at| *repaid_at > now);
        }
        self.get_debt_us(now, sender) <= SECOND_US
            && (self.repaid_at.len() < MAX_SENDER_COUNT || self.repaid_at.contains_key(sender))
    }

    pub fn charge_sender(&mut self, now: MonotonicTime, sender: K, unit_count: usize) {
        let repaid_at = self.repaid_at.entry(sender).or_default();
        let cost_us = (unit_count as u64 * SECOND_US).div_ceil(self.units_per_second);
        *repaid_at = now.max(*repaid_at).add_us(cost_us);
    }
}
