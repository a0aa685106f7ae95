//! The time from which a request's expiry counts.
//!
//! It is this machine's, unless both chains are ahead of that: after a clock error of both
//! committees, or if this machine's clock is behind. See `journal/clock-errors.md`.

use bexley_types::{BlockHeight, SECOND_US, Tier, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    directory::{Directory, NodeGroup},
    get_wall_time,
};

/// A smaller lead leaves a request most of its lifetime, and is not worth a read.
const MIN_LEAD_US: u64 = 2 * SECOND_US;

/// The timestamp of a verified order log header, and when it was read. No node's claim can raise
/// it, so none can obtain a request that stays valid for long.
#[derive(Default)]
pub(crate) struct LogClock(Mutex<Option<(Timestamp, Instant)>>);

impl LogClock {
    /// A log that is ahead advances at half speed.
    pub fn get_time(&self) -> Timestamp {
        let log_time = (self.0.lock())
            .map(|(timestamp, read_at)| timestamp.add_us(read_at.elapsed().as_micros() as u64 / 2));
        get_wall_time().max(log_time.unwrap_or_default())
    }
}

impl Directory {
    /// Reads the order log's time if the newest ledger's is ahead of this machine's.
    pub async fn refresh_log_clock(&self) {
        if self.get_cached_ledger().timestamp <= get_wall_time().add_us(MIN_LEAD_US) {
            *self.log_clock.0.lock() = None;
            return;
        }
        let attempt = |node| async move {
            self.fetch_final_header(&node, Tier::OrderLog, BlockHeight(0)).await
        };
        let read = self.call_with_failover(NodeGroup::Matchers, attempt);
        // One silent node takes an `attempt_timeout` by itself.
        if let Ok(Ok(header)) = timeout(self.options.attempt_timeout.saturating_mul(2), read).await
        {
            *self.log_clock.0.lock() = Some((header.timestamp, Instant::now()));
        }
    }
}
