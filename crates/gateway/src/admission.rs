//! The waits between the arrival of a request and its relay, for both HTTP and the WebSocket.

use std::time::Duration;

use bexley_api::{ApiError, ApiResult, ErrorCode, RequestAck};
use bexley_types::SignedRequest;
use futures_util::{
    FutureExt,
    future::{BoxFuture, ready},
};
use tokio::time::{Instant, timeout_at};

use crate::{
    Backend,
    limits::{AddressLimits, Arrival, Priority, RelayPermit, SchedulerClient},
    request_outcome::{CallDeadline, relay_request, resolve_failure},
};

/// Counts from the arrival, so the waits of pipelined requests overlap. It is below `CallDeadline`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// A request that has been read, and is not relayed yet.
pub struct ReceivedRequest {
    pub signed: SignedRequest,
    deadline: CallDeadline,
    arrival: Arrival,
}

impl ReceivedRequest {
    /// `predecessor_count` requests of the same connection wait for their admission.
    pub fn new(
        backend: &dyn Backend,
        limits: &AddressLimits,
        signed: SignedRequest,
        predecessor_count: usize,
    ) -> Self {
        let deadline = CallDeadline::new(backend, &signed.request);
        Self { signed, deadline, arrival: limits.get_scheduler().record_arrival(predecessor_count) }
    }

    /// `queued_count` is the number of requests that `client` has to relay, with this one.
    pub async fn wait_for_admission(
        &self,
        backend: &dyn Backend,
        limits: &AddressLimits,
        client: &mut SchedulerClient,
        queued_count: usize,
    ) -> ApiResult<RelayPermit> {
        let (request, scheduler) = (&self.signed.request, limits.get_scheduler());
        let priority = if request.is_cancel_only() { Priority::Cancel } else { Priority::Order };
        let admit = async {
            wait_for_connection(backend, self.arrival.time).await?;
            scheduler.wait_for_permit(client, (self.arrival, priority), queued_count).await?;
            limits.acquire_relay_permit(backend, request).await
        };
        timeout_at(self.deadline.0, admit).await.unwrap_or_else(|_| {
            let message = "the gateway did not relay the request before its expires_at";
            Err(ApiError::new(ErrorCode::Unavailable, message))
        })
    }

    /// The call itself queues an admitted request, so requests are relayed in the order of the calls.
    pub fn start_relay<'a>(
        self,
        backend: &'a dyn Backend,
        limits: &AddressLimits,
        source_id: u64,
        admission: ApiResult<RelayPermit>,
    ) -> BoxFuture<'a, ApiResult<RequestAck>> {
        let Self { signed, deadline, .. } = self;
        match admission {
            Ok(permit) => relay_request(backend, signed, source_id, permit, deadline),
            Err(error) if limits.get_scheduler().admit_lookup(&error) => {
                resolve_failure(backend, signed.request, error, deadline).boxed()
            }
            Err(error) => ready(Err(describe_unchecked_refusal(error))).boxed(),
        }
    }
}

/// For a request that is refused without a lookup.
pub fn describe_unchecked_refusal(error: ApiError) -> ApiError {
    let message = ["not relayed, but another copy may have executed: ", &error.message].concat();
    ApiError { code: ErrorCode::OutcomeUnknown, message, ..error }
}

pub async fn wait_for_connection(backend: &dyn Backend, arrived_at: Instant) -> ApiResult<()> {
    let wait = timeout_at(arrived_at + CONNECT_TIMEOUT, backend.wait_for_connection());
    wait.await
        .map_err(|_| ApiError::new(ErrorCode::Unavailable, "the gateway cannot reach the cluster"))
}
