//! The time from which a request's expiry counts.
//!
//! It is this machine's, unless the order log is ahead of that: after a clock error of the
//! matchers, or if this machine's clock is behind. See `journal/clock-errors.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bexley_types::{BlockHeight, SECOND_US, Tier, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Client,
    directory::{Directory, NodeGroup},
    get_wall_time,
};

/// A smaller lead leaves a request most of its lifetime, and is not worth a read.
const MIN_LEAD_US: u64 = 2 * SECOND_US;

#[derive(Default)]
pub(crate) struct LogClock {
    /// The timestamp of a verified order log header, and when it was read. No node's claim can
    /// raise it, so none can obtain a request that stays valid for long.
    header_time: Mutex<Option<(Timestamp, Instant)>>,
    /// Whether the last header, or a matcher's claim since, was ahead of this machine's time.
    may_be_ahead: AtomicBool,
}

fn is_ahead(timestamp: Timestamp) -> bool {
    timestamp > get_wall_time().add_us(MIN_LEAD_US)
}

impl LogClock {
    /// A log that is ahead advances at half speed.
    pub fn get_time(&self) -> Timestamp {
        let log_time = (self.header_time.lock())
            .map(|(timestamp, read_at)| timestamp.add_us(read_at.elapsed().as_micros() as u64 / 2));
        get_wall_time().max(log_time.unwrap_or_default())
    }
}

impl Client {
    /// Reads the time for [`Self::get_log_time`] now. If only the order log is ahead, a client
    /// otherwise learns of that from its first `Expired` request.
    pub async fn read_log_time(&self) {
        // A silent matcher must not delay a cancel for long.
        let duration = self.directory.options.silence_timeout.saturating_mul(2);
        timeout(duration, self.directory.read_log_clock()).await.ok();
    }
}

impl Directory {
    /// Takes a matcher's unverified `log_time` as a reason to read a header.
    pub fn report_log_time(&self, log_time: Timestamp) {
        if is_ahead(log_time) && !self.log_clock.may_be_ahead.swap(true, Relaxed) {
            self.refresh_signal.notify_one();
        }
    }

    /// Reads the order log's time if either chain may be ahead of this machine's.
    pub async fn refresh_log_clock(&self) {
        if is_ahead(self.get_cached_ledger().timestamp) || self.log_clock.may_be_ahead.load(Relaxed)
        {
            self.read_log_clock().await;
        } else {
            *self.log_clock.header_time.lock() = None;
        }
    }

    async fn read_log_clock(&self) {
        let attempt = |node| async move {
            self.fetch_final_header(&node, Tier::OrderLog, BlockHeight(0)).await
        };
        let read = self.call_with_failover(NodeGroup::Matchers, attempt);
        // One silent node takes an `attempt_timeout` by itself.
        if let Ok(Ok(header)) = timeout(self.options.attempt_timeout.saturating_mul(2), read).await
        {
            *self.log_clock.header_time.lock() = Some((header.timestamp, Instant::now()));
            self.log_clock.may_be_ahead.store(is_ahead(header.timestamp), Relaxed);
        }
    }
}
