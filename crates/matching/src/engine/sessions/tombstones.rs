//! The sequence of each session's newest cancel of a target, for as long as an order that it covers
//! could still arrive.

use bexley_types::{
    BlockHeight, ClientOrderId, HashDomain, MAX_REQUEST_LIFETIME_US, MarketId, Timestamp,
    hash_bytes,
};

use super::{SessionKey, compute_retention_end};
use crate::{
    book::SignerId,
    collections::{RecordHeader, RetentionLog},
};

#[derive(Clone, Copy)]
pub enum CancelTarget {
    Order(ClientOrderId, MarketId),
    /// `None` selects every market.
    Orders(Option<MarketId>),
}

#[derive(Clone, Default)]
pub struct Tombstones {
    /// A record has no value, because its `retain_until` gives the sequence.
    pub records: RetentionLog,
}

/// The SplitMix64 finalizer, which is a bijection.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// This is a consensus rule. Two targets of one account collide with probability 2^-64. A bound session's
/// ID is a cryptographic hash, because another key could invert `mix_bits` to overwrite its records.
fn compute_record_id((_, session_id, signer): SessionKey, target: CancelTarget) -> u64 {
    let (kind, market, order_id) = match target {
        CancelTarget::Order(id, market) => (1, market.0, id.0),
        CancelTarget::Orders(Some(market)) => (2, market.0, 0),
        CancelTarget::Orders(None) => (3, 0, 0),
    };
    let scope = kind << 16 | u64::from(market);
    if signer == SignerId::UNBOUND {
        return mix_bits(mix_bits(session_id.0) ^ scope) ^ order_id;
    }
    let words = [signer.0, session_id.0, scope, order_id].map(u64::to_le_bytes);
    let digest = hash_bytes(HashDomain::Tombstone, words.as_flattened());
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl Tombstones {
    pub fn prefetch_target(&self, key: SessionKey, target: CancelTarget) {
        self.records.prefetch_key((key.0, compute_record_id(key, target)));
    }

    /// Returns 0 if there is none.
    pub fn get_sequence(&self, key: SessionKey, target: CancelTarget, now: Timestamp) -> u64 {
        let record = self.records.find_record((key.0, compute_record_id(key, target)), now);
        record
            .map_or(0, |(header, _)| header.retain_until.0.saturating_sub(MAX_REQUEST_LIFETIME_US))
    }

    pub fn set_sequence(&mut self, key: SessionKey, target: CancelTarget, sequence: u64) {
        let header = RecordHeader {
            key: (key.0, compute_record_id(key, target)),
            retain_until: compute_retention_end(sequence),
            log_height: BlockHeight(0),
        };
        self.records.insert_record(header, |_| {});
    }
}
