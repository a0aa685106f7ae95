//! Checks the failure of a relayed request against the follower's order log.
//!
//! A failure describes one copy of the request. The same bytes may have executed through an earlier
//! call or another gateway.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, ErrorCode, RequestAck};
use bexley_client::{ClientError, SubmitError};
use bexley_types::{
    MAX_REQUEST_LIFETIME_US, Request, RequestError, SignedRequest,
    client_protocol::{Query, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Backend, limits::RelayPermit, state::CATCH_UP_TIMEOUT};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(256);
/// How long after `expires_at` a call waits for the matchers and for the follower's order log.
const MAX_WAIT_AFTER_EXPIRY: Duration = Duration::from_millis(4_400);
/// With `MAX_WAIT_AFTER_EXPIRY`, it is below the 5 s that the manual promises.
const LAST_LOOKUP_TIMEOUT: Duration = Duration::from_millis(400);

/// The end of all the waits of one call, which would otherwise add up. Only one lookup follows it.
#[derive(Clone, Copy)]
pub struct CallDeadline(pub Instant);

impl CallDeadline {
    /// Call it when `request` arrives.
    pub fn new(backend: &dyn Backend, request: &Request) -> Self {
        let lifetime_us = request.expires_at.get_us_since(backend.get_max_log_time());
        let lifetime = Duration::from_micros(lifetime_us.min(MAX_REQUEST_LIFETIME_US));
        Self(Instant::now() + lifetime + MAX_WAIT_AFTER_EXPIRY)
    }
}

/// What the follower's order log shows about a request.
enum LogEvidence {
    Executed(RequestAck),
    /// It has not executed, and has not expired.
    Absent,
    /// It expired without executing.
    Expired,
    /// The log is behind or unreadable, or no longer retains the request's result.
    Inconclusive,
}

/// Waits until the follower has every block that is final now, or is stale. A follower that is not
/// stale can still lack seconds of blocks. `Absent` and `Expired` need those: `request` may be an
/// expired copy that looks up one with a later `expires_at`.
async fn find_evidence(
    backend: &dyn Backend,
    request: Request,
    CallDeadline(deadline): CallDeadline,
) -> LogEvidence {
    let get_log_time = || backend.get_status().log_position.map(|position| position.log_time);
    let (log_time, now) = (get_log_time(), backend.get_max_log_time());
    // If the log is ahead of this machine's clock, only a new block shows that it is followed.
    let min_log_time = log_time.filter(|time| *time > now).map_or(now, |time| time.add_us(1));
    let wait_for_log = async {
        let mut poll_interval = MIN_POLL_INTERVAL;
        while get_log_time().is_some_and(|time| time < min_log_time)
            && !backend.get_staleness().is_log_stale
        {
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    };
    _ = timeout_at(deadline, wait_for_log).await;
    let (expires_at, book_generation) = (request.expires_at, request.book_generation);
    let now = Instant::now();
    let lookup_deadline = (now + CATCH_UP_TIMEOUT).min(deadline.max(now) + LAST_LOOKUP_TIMEOUT);
    let response = timeout_at(lookup_deadline, backend.query(Query::GetRequestAck(request))).await;
    let Ok(Response::RequestAck { position, ack }) = response else {
        return LogEvidence::Inconclusive;
    };
    let retention_end = expires_at.add_us(backend.get_genesis().parameters.result_retention_us);
    if let Some(ack) = ack {
        LogEvidence::Executed(ack.into())
    } else if position.book_generation > book_generation
        || !(min_log_time..retention_end).contains(&position.log_time)
    {
        LogEvidence::Inconclusive
    } else if position.book_generation == book_generation && position.log_time > expires_at {
        LogEvidence::Expired
    } else if backend.get_staleness().is_log_stale {
        LogEvidence::Inconclusive
    } else {
        LogEvidence::Absent
    }
}

/// Returns whether a current log shows that `request` has executed or ended, so that anyone may have
/// read it there. A log that cannot tell gives `None` if it is stale, and otherwise `Some(true)`.
pub async fn may_be_replay(backend: &dyn Backend, request: Request) -> Option<bool> {
    let deadline = CallDeadline::new(backend, &request);
    match find_evidence(backend, request, deadline).await {
        LogEvidence::Absent => Some(false),
        LogEvidence::Inconclusive => (!backend.get_staleness().is_log_stale).then_some(true),
        LogEvidence::Executed(_) | LogEvidence::Expired => Some(true),
    }
}

/// Returns the first ack if `request` has executed, and a definite error only if it has not.
pub async fn resolve_failure(
    backend: &dyn Backend,
    request: Request,
    error: ApiError,
    deadline: CallDeadline,
) -> ApiResult<RequestAck> {
    use ErrorCode::{OutcomeUnknown, RequestRefused, RequestRejected};
    let (code, conclusion) = match find_evidence(backend, request, deadline).await {
        LogEvidence::Executed(ack) => return Ok(ack),
        LogEvidence::Expired if error.code != RequestRejected => {
            (RequestRefused, "the request expired without executing")
        }
        LogEvidence::Inconclusive if error.code != OutcomeUnknown => {
            (OutcomeUnknown, "another copy of the request may have executed")
        }
        _ => return Err(error),
    };
    let cause = if error.code == OutcomeUnknown { "no matcher answered" } else { &error.message };
    Err(ApiError { code, message: format!("{conclusion}; this call failed: {cause}"), ..error })
}

/// Returns a new `source_id`, for one WebSocket or one HTTP call.
pub fn create_source_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_ID.fetch_add(1, Relaxed)
}

/// The call itself queues `signed`, so requests are relayed in the order of the calls.
pub fn relay_request(
    backend: &dyn Backend,
    signed: SignedRequest,
    source_id: u64,
    permit: RelayPermit,
    deadline: CallDeadline,
) -> BoxFuture<'_, ApiResult<RequestAck>> {
    let request = signed.request.clone();
    let outcome = backend.submit_request(signed, source_id);
    let resolve_outcome = async move {
        // The SDK waits for the expiry in log time, which can be seconds behind.
        let outcome = timeout_at(deadline.0, outcome).await.inspect(|_| permit.release_share());
        let outcome = outcome.unwrap_or(Err(SubmitError::Timeout.into()));
        match outcome {
            Ok(ack) => Ok(ack.into()),
            // No copy of these bytes can execute.
            Err(
                error @ ClientError::Submit(SubmitError::Rejected(
                    RequestError::InvalidSignature | RequestError::InvalidActionCount { .. },
                )),
            ) => Err(error.into()),
            Err(error) => resolve_failure(backend, request, error.into(), deadline).await,
        }
    };
    resolve_outcome.boxed()
}
