//! Detects that running nodes cannot serve a final block, as during an outage of the history stores.

use std::time::Duration;

use bexley_types::{BlockHeight, client_protocol::CallError};
use tokio::{sync::watch, time::Instant};

use crate::ClientError;

/// A pause of the client or of the whole cluster fails fewer reads.
const MIN_FAILURE_COUNT: u32 = 3;

/// Holds `BlockUnavailable` during an outage.
pub type OutageSender = watch::Sender<Option<ClientError>>;

#[derive(Default)]
pub struct OutageDetector {
    pub sender: OutageSender,
    /// Since the last block: the time of the first failure, the most specific error, and the count.
    failures: Option<(Instant, ClientError, u32)>,
}

impl OutageDetector {
    /// `error` is from a node that has answered a status query.
    pub fn record_failure(&mut self, height: BlockHeight, error: &ClientError, timeout: Duration) {
        let (first_at, cause, count) =
            self.failures.get_or_insert_with(|| (Instant::now(), error.clone(), 0));
        *count = count.saturating_add(1);
        if !matches!(error, ClientError::Call(CallError::Pruned { .. })) {
            *cause = error.clone();
        }
        if first_at.elapsed() >= timeout && *count >= MIN_FAILURE_COUNT {
            let last_error = Box::new(cause.clone());
            self.sender.send_replace(Some(ClientError::BlockUnavailable { height, last_error }));
        }
    }

    pub fn record_progress(&mut self) {
        if self.failures.take().is_some() {
            self.sender.send_replace(None);
        }
    }
}
