//! A client's settings.

use std::{path::PathBuf, sync::Arc, time::Duration};

pub(crate) use bexley_session::compute_backoff;
use bexley_session::{AttemptEvent, SubmissionOptions, compute_attempt_timeout};
use bexley_types::SessionId;

use crate::anchor::{Anchor, DAY, DEFAULT_MAX_ANCHOR_AGE_DAYS};

#[derive(Clone)]
pub struct ClientOptions {
    /// The session of the client's traders, which is otherwise random. With a fixed one, a program's
    /// orders and switch stay its own across restarts.
    pub session_id: Option<SessionId>,
    /// Set it if other running processes use `session_id`. The engine then keeps orders from
    /// executing after their cancels, but not after later orders.
    pub shares_session: bool,
    /// Requires equal acks from f + 1 matchers, so that no Byzantine matcher can invent one. It is
    /// off because it multiplies each request's load by f + 1; turn it on to act on an ack without
    /// waiting for the fill stream (journal/client-failover.md).
    pub requires_ack_quorum: bool,
    /// Lets a cancel run ahead of earlier requests for other orders. An earlier order may then rest
    /// although it would have crossed the cancelled one, or lacked its funds.
    pub permits_cancel_overtaking: bool,
    /// Further requests are refused with `QueueFull`. For one that only cancels, the limit is twice this.
    pub max_pending_request_count: usize,
    /// Orders queue in the client while their matcher is at its limit. If that lasts longer than
    /// this, the overload is sustained, and orders that have waited 100 ms are refused.
    pub max_burst_duration: Duration,
    /// A node that sends nothing for this long after a status probe is treated as down.
    pub silence_timeout: Duration,
    /// A live node gets this long to answer a call or to send the next block. It doubles with
    /// each retry of a request or a transaction.
    pub attempt_timeout: Duration,
    /// The limit on a query, a transaction or a proof, with all its retries. A search of old blocks
    /// continues until none has arrived for this long.
    pub operation_timeout: Duration,
    /// How often the client reads the ledger when no node reports a change. It bounds the time for
    /// which one node can hide a rotation.
    pub ledger_refresh_interval: Duration,
    /// Whether the client takes the last ledger of a node that is syncing or has no peer. Set it only
    /// to read history, which proves itself: `Client::get_ledger` can then be of any age.
    pub accepts_stale_ledger: bool,
    /// How often the client asks a node for its status, which tells an idle client of a rotation.
    pub status_interval: Duration,
    /// Sees every attempt of every request. It runs on the submission task, so it must not block.
    pub attempt_observer: Option<AttemptObserver>,
    /// The result of an earlier `Client::get_anchor`. With `None`, the client uses `anchor_directory`.
    pub anchor: Option<Anchor>,
    /// Where a client without an `anchor` keeps its own, from the validators' first change on. Until
    /// it has one, it trusts the validators of genesis, whatever their age.
    pub anchor_directory: Option<PathBuf>,
    /// Gets the anchor after each periodic read of the ledger, so that a long-running program can
    /// store it. It runs on the submission task, so it must not block.
    pub anchor_observer: Option<Arc<dyn Fn(Anchor) + Send + Sync>>,
    /// An older anchor is refused, because its validators may have retired and lost their keys.
    pub max_anchor_age: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let submission = SubmissionOptions::default();
        Self {
            session_id: None,
            shares_session: false,
            requires_ack_quorum: submission.requires_ack_quorum,
            permits_cancel_overtaking: submission.permits_cancel_overtaking,
            // About 4 s of the 60,000/s peak.
            max_pending_request_count: 1 << 18,
            max_burst_duration: submission.max_burst_duration,
            silence_timeout: submission.silence_timeout,
            attempt_timeout: submission.attempt_timeout,
            operation_timeout: Duration::from_secs(30),
            ledger_refresh_interval: Duration::from_secs(5),
            accepts_stale_ledger: false,
            status_interval: Duration::from_secs(1),
            attempt_observer: None,
            anchor: None,
            anchor_directory: dirs::data_local_dir().map(|it| it.join("bexley/anchors")),
            anchor_observer: None,
            max_anchor_age: DAY * DEFAULT_MAX_ANCHOR_AGE_DAYS,
        }
    }
}

pub type AttemptObserver = Arc<dyn Fn(AttemptEvent<'_>) + Send + Sync>;

/// Returns the delay before trying another node, after `failure_count` consecutive failures.
pub(crate) fn compute_failover_delay(failure_count: u32) -> Duration {
    compute_backoff(Duration::from_millis(1), failure_count, Duration::from_millis(100))
}

impl ClientOptions {
    pub(crate) fn compute_attempt_timeout(&self, retry_count: u32) -> Duration {
        compute_attempt_timeout(self.attempt_timeout, retry_count)
    }

    pub(crate) fn to_submission_options(&self) -> SubmissionOptions {
        SubmissionOptions {
            requires_ack_quorum: self.requires_ack_quorum,
            permits_cancel_overtaking: self.permits_cancel_overtaking,
            max_burst_duration: self.max_burst_duration,
            silence_timeout: self.silence_timeout,
            attempt_timeout: self.attempt_timeout,
        }
    }
}
