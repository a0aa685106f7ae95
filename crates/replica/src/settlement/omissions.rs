//! Decides whether the leader of a wide-area committee has omitted something from a valid block.
//!
//! A refusal costs a view, so neither a backlog nor this node's own lag may cause one. Ages count up to
//! the time at which the block was built, and a leader with an old backlog gives up the lead by itself.
//! See `journal/near-leaders.md`.

use bexley_types::{MAX_BLOCK_BATCH_BYTES, MAX_TRANSACTIONS_PER_BLOCK, MILLISECOND_US, SECOND_US};

/// How long a block with room may omit a certified batch or a reported transaction. It is above the time
/// from a relay to any leader and back, and far below the ledger lease.
pub(super) const MAX_OMISSION_US: u64 = SECOND_US;
/// A leader whose oldest batch is older names no region.
pub(super) const MAX_RETAINED_BACKLOG_US: u64 = 2 * SECOND_US;
/// Even a full block may not keep the lead in a region beyond this, or slow ones could run out the lease.
const MAX_FULL_OMISSION_US: u64 = 2 * MAX_RETAINED_BACKLOG_US;
/// A block counts as built at its timestamp, but at most this long before it arrived.
const MAX_TRANSIT_US: u64 = 750 * MILLISECOND_US;

/// A block of a near term, or one that is not the first of its term.
pub(super) struct ReviewedBlock {
    pub is_near: bool,
    pub batch_bytes: usize,
    pub transaction_count: usize,
    /// From its arrival until now.
    pub queued_us: u64,
    /// From its timestamp until now.
    pub age_us: u64,
}

impl ReviewedBlock {
    /// From its timestamp to its arrival.
    pub fn get_lag_us(&self) -> u64 {
        self.age_us.saturating_sub(self.queued_us)
    }

    fn get_time_since_build_us(&self) -> u64 {
        self.queued_us + self.get_lag_us().min(MAX_TRANSIT_US)
    }

    /// Returns how long this node may have held a batch that the block omits, or `None` without a limit.
    pub fn find_max_batch_age_us(&self) -> Option<u64> {
        let limit_us = match self.batch_bytes < MAX_BLOCK_BATCH_BYTES / 2 {
            true => MAX_OMISSION_US,
            false => self.is_near.then_some(MAX_FULL_OMISSION_US)?,
        };
        Some(self.get_time_since_build_us() + limit_us)
    }

    /// The same for a reported transaction, which a leader proposes first.
    pub fn find_max_report_age_us(&self) -> Option<u64> {
        (self.is_near || self.transaction_count < MAX_TRANSACTIONS_PER_BLOCK / 2)
            .then(|| self.get_time_since_build_us() + MAX_OMISSION_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_late_verification_nor_a_backlog_makes_a_batch_overdue() {
        let full_bytes = MAX_BLOCK_BATCH_BYTES - (48 << 10);
        for (name, is_near, batch_bytes, [queued_ms, age_ms], expected_ms) in [
            ("prompt", true, 0, [0, 100], Some(1_100)),
            ("verified late", true, 0, [5_000, 5_100], Some(6_100)),
            ("a timestamp that lags", true, 0, [0, 3_000], Some(1_750)),
            ("a timestamp that leads", true, 0, [200, 0], Some(1_200)),
            ("full", true, full_bytes, [0, 100], Some(4_100)),
            ("full, without a region", false, full_bytes, [0, 100], None),
        ] {
            let [queued_us, age_us] = [queued_ms, age_ms].map(|ms| ms * MILLISECOND_US);
            let block =
                ReviewedBlock { is_near, batch_bytes, transaction_count: 0, queued_us, age_us };
            let actual_ms = block.find_max_batch_age_us().map(|us| us / MILLISECOND_US);
            assert_eq!(actual_ms, expected_ms, "{name}");
        }
    }
}
