//! Reads the order log's time for the `LogClock`.

use std::sync::atomic::Ordering::Relaxed;

use bexley_types::{BlockHeight, Tier, Timestamp};
use tokio::time::{Instant, timeout};

use crate::{
    Client,
    directory::{Directory, NodeGroup},
    log_clock::is_ahead,
};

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
