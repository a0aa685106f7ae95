//! Checks the failure of a relayed request against the follower's order log.
//!
//! A failure describes one copy of the request. The same bytes may have executed through an earlier
//! call or another gateway.

use std::time::Duration;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bexley_api::{ApiError, ApiResult, ErrorCode, RequestAck};
use bexley_client::{ClientError, SubmitError};
use bexley_types::{
    Request, RequestError, SignedRequest, Timestamp,
    client_protocol::{Query, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use tokio::time::{sleep, timeout};

use crate::{Backend, limits::RelayPermit, state::CATCH_UP_TIMEOUT};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(256);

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

/// Returns a log time that no block which is final now exceeds, once the follower has reached it or
/// is stale. A follower that is not stale can still lack seconds of blocks.
async fn wait_for_current_log(backend: &dyn Backend) -> Timestamp {
    let get_log_time = || backend.get_status().log_position.map(|position| position.log_time);
    let (log_time, now) = (get_log_time(), backend.get_current_time());
    // If the log is ahead of this machine's clock, only a new block shows that it is followed.
    let min_log_time = log_time.filter(|time| *time > now).map_or(now, |time| time.add_us(1));
    let mut poll_interval = MIN_POLL_INTERVAL;
    while get_log_time().is_some_and(|time| time < min_log_time)
        && !backend.get_staleness().is_log_stale
    {
        sleep(poll_interval).await;
        poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
    }
    min_log_time
}

/// `Absent` and `Expired` need a log that has reached `min_log_time`: `request` may be an expired
/// copy that looks up one with a later `expires_at`.
async fn find_evidence(
    backend: &dyn Backend,
    request: Request,
    min_log_time: Timestamp,
) -> LogEvidence {
    let (expires_at, book_generation) = (request.expires_at, request.book_generation);
    let response = timeout(CATCH_UP_TIMEOUT, backend.query(Query::GetRequestAck(request))).await;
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
    let min_log_time = wait_for_current_log(backend).await;
    match find_evidence(backend, request, min_log_time).await {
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
) -> ApiResult<RequestAck> {
    use ErrorCode::{OutcomeUnknown, RequestRefused, RequestRejected};
    let min_log_time = wait_for_current_log(backend).await;
    let (code, conclusion) = match find_evidence(backend, request, min_log_time).await {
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
) -> BoxFuture<'_, ApiResult<RequestAck>> {
    let request = signed.request.clone();
    let outcome = backend.submit_request(signed, source_id);
    let resolve_outcome = async move {
        let outcome = outcome.await;
        permit.release_share();
        match outcome {
            Ok(ack) => Ok(ack.into()),
            // No copy of these bytes can execute.
            Err(
                error @ ClientError::Submit(SubmitError::Rejected(
                    RequestError::InvalidSignature | RequestError::InvalidActionCount { .. },
                )),
            ) => Err(error.into()),
            Err(error) => resolve_failure(backend, request, error.into()).await,
        }
    };
    resolve_outcome.boxed()
}
