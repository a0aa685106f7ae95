//! Fits the size of a response with blocks or chunks to the bandwidth of this node's link.
//!
//! A response that outlasts its timeout is requested again, and the copies then fill the link.

use bexley_types::{NodeKey, SECOND_US};

use super::Application;
use crate::{ChainMessage, context::Context};

/// A response ends with the item that takes it past its limit.
pub(super) const MAX_LIMIT_BYTES: usize = 2 << 20;
/// The latency of a shorter response says nothing about the link's bandwidth.
const MIN_LIMIT_BYTES: usize = 16 << 10;
const MAX_GROWTH_FACTOR: usize = 8;
const TARGET_LATENCY_US: u64 = 3 * SECOND_US;

pub(super) struct ResponseLimit {
    limit_bytes: usize,
}

impl Default for ResponseLimit {
    fn default() -> Self {
        Self { limit_bytes: MAX_GROWTH_FACTOR * MIN_LIMIT_BYTES }
    }
}

impl ResponseLimit {
    /// Applies the limit to the next request to `peer`.
    pub fn send_limit<A: Application>(&self, context: &mut Context<'_>, peer: NodeKey) {
        if self.limit_bytes < MAX_LIMIT_BYTES {
            let limit_bytes = self.limit_bytes as u32;
            A::send_message(context, [peer], ChainMessage::LimitResponse { limit_bytes });
        }
    }

    pub fn record_timeout(&mut self) {
        self.limit_bytes = MIN_LIMIT_BYTES.max(self.limit_bytes / 2);
    }

    /// Returns the expected latency of the next response, unless `byte_count` is too small to tell.
    pub fn record_response(&mut self, byte_count: usize, latency_us: u64) -> Option<u64> {
        if byte_count < MIN_LIMIT_BYTES {
            return None;
        }
        let fitting_bytes = (byte_count as u64 * TARGET_LATENCY_US / latency_us.max(1)) as usize;
        let grown_bytes = MAX_GROWTH_FACTOR * byte_count;
        self.limit_bytes = (fitting_bytes.min(self.limit_bytes.max(grown_bytes)))
            .clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        // One item can exceed the limit, and a peer of release 0.3.0 ignores it.
        let expected_bytes = self.limit_bytes.clamp(byte_count, grown_bytes);
        Some(latency_us * expected_bytes as u64 / byte_count as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_bandwidth_and_not_the_round_trip_time() {
        for (bytes_per_second, round_trip_us, expected_bytes) in
            [(20_000, 0, 60_000), (100_000, 0, 300_000), (1 << 30, SECOND_US, MAX_LIMIT_BYTES)]
        {
            let mut limit = ResponseLimit::default();
            for _ in 0..3 {
                let transfer_us = limit.limit_bytes as u64 * SECOND_US / bytes_per_second;
                limit.record_response(limit.limit_bytes, round_trip_us + transfer_us);
            }
            assert_eq!(limit.limit_bytes, expected_bytes);
        }
    }
}
