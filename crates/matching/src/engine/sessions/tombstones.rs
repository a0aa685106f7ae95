//! The sequence of each session's newest cancel of a target, for as long as an order that it covers
//! could still arrive.

use bexley_types::{ClientOrderId, MarketId, Timestamp};

use super::{SessionKey, compute_retention_end};
use crate::collections::RetentionLog;

#[derive(Clone, Copy)]
pub enum CancelTarget {
    Order(ClientOrderId, MarketId),
    /// `None` selects every market.
    Orders(Option<MarketId>),
}

#[derive(Clone, Default)]
pub struct Tombstones {
    pub records: RetentionLog,
}

/// The SplitMix64 finalizer, which is a bijection.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// This is a consensus rule. Two targets of one account collide with probability 2^-64. Only that
/// account's keys can force a collision, and they can supersede its orders anyway.
fn compute_record_id((_, session_id): SessionKey, target: CancelTarget) -> u64 {
    let (kind, market, order_id) = match target {
        CancelTarget::Order(id, market) => (1, market.0, id.0),
        CancelTarget::Orders(Some(market)) => (2, market.0, 0),
        CancelTarget::Orders(None) => (3, 0, 0),
    };
    mix_bits(mix_bits(session_id.0) ^ (kind << 16 | u64::from(market))) ^ order_id
}

impl Tombstones {
    pub fn prefetch_target(&self, key: SessionKey, target: CancelTarget) {
        self.records.prefetch_key((key.0, compute_record_id(key, target)));
    }

    /// Returns 0 if there is none.
    pub fn get_sequence(&self, key: SessionKey, target: CancelTarget, now: Timestamp) -> u64 {
        self.records.find_value((key.0, compute_record_id(key, target)), now).unwrap_or(0)
    }

    pub fn set_sequence(&mut self, key: SessionKey, target: CancelTarget, sequence: u64) {
        let record_key = (key.0, compute_record_id(key, target));
        self.records.insert_value(record_key, compute_retention_end(sequence), &sequence);
    }
}
