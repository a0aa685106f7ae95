//! Reads the order log's time for the `LogClock`.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bexley_types::{
    Tier, Timestamp,
    client_protocol::{Query, Response},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Client, ClientError,
    directory::Directory,
    error::match_response,
    log_clock::{LogSample, is_ahead},
};

/// The longest delay of `Client::connect`, and so of a cancel, while the matchers are down.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const ADVANCE_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Reads the time for [`Self::get_log_time`] now. A client otherwise reads it when it connects,
    /// while it differs from this machine's, and after an `Expired` request.
    pub async fn read_log_time(&self) {
        self.directory.read_log_clock().await;
    }
}

impl Directory {
    /// Takes one matcher's `log_time` as a reason to ask the others.
    pub fn report_log_time(&self, log_time: Timestamp) {
        if is_ahead(log_time) && !self.log_clock.may_be_ahead.swap(true, Relaxed) {
            self.refresh_signal.notify_one();
        }
    }

    pub async fn refresh_log_clock(&self) {
        if self.log_clock.is_read_due() {
            self.read_log_clock().await;
        }
    }

    /// Only a log that advances shows that this machine's clock is fast.
    async fn read_log_clock(&self) {
        let read_current_sample = async {
            let first = self.read_log_sample().await?;
            let mut sample = first;
            while sample.is_behind_wall_time() && sample.log_time <= first.log_time {
                sleep(ADVANCE_POLL_INTERVAL).await;
                sample = self.read_log_sample().await?;
            }
            Ok::<_, ClientError>(sample)
        };
        if let Ok(Ok(sample)) = timeout(READ_TIMEOUT, read_current_sample).await {
            *self.log_clock.sample.lock() = Some(sample);
            self.log_clock.may_be_ahead.store(false, Relaxed);
        }
    }

    /// Returns the median of 2f + 1 matchers, which no f that are cut off or Byzantine can move.
    async fn read_log_sample(&self) -> Result<LogSample, ClientError> {
        let parse = |response| {
            let status = match_response!(response, Response::Status(status) => status)?;
            let position = status.log_position.filter(|_| status.accepts_requests);
            let expected = "that of a matcher that accepts requests";
            Ok(position.ok_or(ClientError::UnexpectedResponse { expected })?.log_time)
        };
        let select_median = |times: &mut Vec<Timestamp>, fault_limit| {
            (times.len() > 2 * fault_limit).then(|| *times.select_nth_unstable(fault_limit).1)
        };
        let read = self.read_until_decided(Tier::OrderLog, Query::GetStatus, parse, select_median);
        Ok(LogSample { log_time: read.await?, read_at: Instant::now() })
    }
}
