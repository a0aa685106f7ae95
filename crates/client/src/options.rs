//! A client's settings.

use std::{sync::Arc, time::Duration};

use bexley_types::{NodeKey, SignedRequest, client_protocol::Response};

use crate::{Anchor, DAY, DEFAULT_MAX_ANCHOR_AGE_DAYS};

#[derive(Clone)]
pub struct ClientOptions {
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
    /// How often the client asks a node for its status, which tells an idle client of a rotation.
    pub status_interval: Duration,
    /// Sees every attempt of every request. It runs on the submission task, so it must not block.
    pub attempt_observer: Option<AttemptObserver>,
    /// The result of an earlier `Client::get_anchor`. With `None`, the client trusts the validators
    /// of genesis, whatever their age.
    pub anchor: Option<Anchor>,
    /// Gets the anchor after each periodic read of the ledger, so that a long-running program can
    /// store it. It runs on the submission task, so it must not block.
    pub anchor_observer: Option<Arc<dyn Fn(Anchor) + Send + Sync>>,
    /// An older `anchor` is refused, because its validators may have retired and lost their keys.
    pub max_anchor_age: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            requires_ack_quorum: false,
            permits_cancel_overtaking: true,
            // About 4 s of the 60,000/s peak.
            max_pending_request_count: 1 << 18,
            max_burst_duration: Duration::from_secs(4),
            silence_timeout: Duration::from_millis(500),
            attempt_timeout: Duration::from_secs(2),
            operation_timeout: Duration::from_secs(30),
            ledger_refresh_interval: Duration::from_secs(5),
            status_interval: Duration::from_secs(1),
            attempt_observer: None,
            anchor: None,
            anchor_observer: None,
            max_anchor_age: DAY * DEFAULT_MAX_ANCHOR_AGE_DAYS,
        }
    }
}

pub type AttemptObserver = Arc<dyn Fn(AttemptEvent<'_>) + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub struct AttemptEvent<'a> {
    pub request: &'a SignedRequest,
    pub matcher: &'a NodeKey,
    pub kind: AttemptKind<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum AttemptKind<'a> {
    Sent,
    /// Responses that arrive after the request's outcome are not reported.
    Answered(&'a Response),
    /// The client stopped waiting for this matcher. The attempt may still execute.
    Abandoned,
}

/// Returns `initial_delay` doubled `failure_count` times, but at most `max_delay`.
pub(crate) fn compute_backoff(
    initial_delay: Duration,
    failure_count: u32,
    max_delay: Duration,
) -> Duration {
    initial_delay.saturating_mul(1 << failure_count.min(16)).min(max_delay)
}

/// Returns the delay before trying another node, after `failure_count` consecutive failures.
pub(crate) fn compute_failover_delay(failure_count: u32) -> Duration {
    compute_backoff(Duration::from_millis(1), failure_count, Duration::from_millis(100))
}

impl ClientOptions {
    pub(crate) fn compute_attempt_timeout(&self, retry_count: u32) -> Duration {
        compute_backoff(self.attempt_timeout, retry_count, self.attempt_timeout.saturating_mul(8))
    }
}
