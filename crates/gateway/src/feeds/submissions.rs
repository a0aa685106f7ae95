//! The requests that one WebSocket has submitted, and their answers.

use bexley_api::{ApiError, ApiResult, ErrorCode, MessageBody, RequestAck, ServerMessage};
use bexley_types::{Request, SignedRequest};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio_tungstenite::tungstenite::Message;

use crate::{
    Backend,
    api::{SignedBytes, get_submission_weight},
    limits::{AddressLimits, ByteReservation, MAX_UNCOUNTED_BYTES, RateLimit},
    request_outcome::{CallDeadline, create_source_id, relay_request, resolve_failure},
};

const MAX_PENDING_COUNT: usize = 4_096;
/// The memory of a pending request's copies, or of its answer.
const BYTES_PER_REQUEST: usize = 1 << 10;
const BYTES_PER_ACTION: usize = 256;
/// While a connection has less without a reservation, it takes an order, a lookup, and a cancel.
const MAX_UNRESERVED_ORDER_BYTES: usize = MAX_UNCOUNTED_BYTES;
const MAX_UNRESERVED_LOOKUP_BYTES: usize = 2 * MAX_UNCOUNTED_BYTES;
const MAX_UNRESERVED_CANCEL_BYTES: usize = 4 * MAX_UNCOUNTED_BYTES;

/// A request's reservation, or else its bytes in `Submissions::unreserved_bytes`.
type Memory = Result<ByteReservation, usize>;

pub struct Submissions<'a> {
    backend: &'a dyn Backend,
    limits: &'a AddressLimits,
    source_id: u64,
    answers: FuturesUnordered<BoxFuture<'a, (Message, Memory)>>,
    /// Of the pending requests for which the address or the gateway had no bytes left.
    unreserved_bytes: usize,
}

impl<'a> Submissions<'a> {
    pub fn new(backend: &'a dyn Backend, limits: &'a AddressLimits) -> Self {
        Self {
            backend,
            limits,
            source_id: create_source_id(),
            answers: FuturesUnordered::new(),
            unreserved_bytes: 0,
        }
    }

    /// Returns the answer if `bytes` is malformed, or if there is no memory even for its lookup.
    pub async fn submit_request(&mut self, id: u32, bytes: SignedBytes) -> Option<Message> {
        let signed = bytes.decode_value::<SignedRequest>();
        let call = signed.map(|signed| (CallDeadline::new(self.backend, &signed.request), signed));
        // An expired copy only looks an ack up, and must leave the budget to the resends after it.
        let is_expired = (call.as_ref().ok().zip(self.backend.get_status().log_position))
            .is_some_and(|((_, signed), position)| signed.request.expires_at < position.log_time);
        let budget = if is_expired { &self.limits.reads } else { &self.limits.submissions };
        let admission = self.admit_request(budget, get_submission_weight(bytes.borsh.len())).await;
        let (deadline, signed) = match call {
            Ok(call) => call,
            Err(error) => return Some(encode_answer(id, Err(error))),
        };
        let (memory, memory_admission) = match self.reserve_memory(&signed.request) {
            Ok(reserved) => reserved,
            Err(error) => return Some(encode_answer(id, Err(error))),
        };
        let admission = match admission.and(memory_admission) {
            Ok(()) => self.limits.acquire_relay_permit(self.backend, &signed.request).await,
            Err(error) => Err(error),
        };
        // A lookup cannot execute, so it need not wait for the connection's other keys.
        let source_id = if is_expired { create_source_id() } else { self.source_id };
        let outcome = match admission {
            Ok(permit) => relay_request(self.backend, signed, source_id, permit, deadline),
            Err(error) => resolve_failure(self.backend, signed.request, error, deadline).boxed(),
        };
        self.answers.push(outcome.map(move |result| (encode_answer(id, result), memory)).boxed());
        None
    }

    /// Returns the memory, and whether `request` may be relayed. A refused one needs memory too, for
    /// its lookup. Waiting for that instead would stop the connection's pings and cancels.
    fn reserve_memory(&mut self, request: &Request) -> ApiResult<(Memory, ApiResult<()>)> {
        let byte_count = BYTES_PER_REQUEST + BYTES_PER_ACTION * request.actions.len();
        let error = match self.limits.reserve_request_bytes(byte_count) {
            Ok(reservation) => return Ok((Ok(reservation), Ok(()))),
            Err(error) => error,
        };
        let max_relay_bytes = match request.is_cancel_only() {
            true => MAX_UNRESERVED_CANCEL_BYTES,
            false => MAX_UNRESERVED_ORDER_BYTES,
        };
        let admission = if self.unreserved_bytes < max_relay_bytes {
            Ok(())
        } else if self.unreserved_bytes < MAX_UNRESERVED_LOOKUP_BYTES {
            Err(error)
        } else {
            let message = format!(
                "this call was not relayed, but another copy may have executed: {}",
                error.message
            );
            return Err(ApiError { code: ErrorCode::OutcomeUnknown, message, ..error });
        };
        let byte_count = byte_count.min(MAX_UNCOUNTED_BYTES);
        self.unreserved_bytes += byte_count;
        Ok((Err(byte_count), admission))
    }

    async fn admit_request(&mut self, budget: &RateLimit, weight: u32) -> ApiResult<()> {
        let admission = if self.answers.len() < MAX_PENDING_COUNT {
            budget.take_weight(weight)
        } else {
            let message =
                format!("a connection has at most {MAX_PENDING_COUNT} unanswered requests");
            Err(ApiError::new(ErrorCode::RateLimited, message))
        };
        if admission.is_err() {
            self.limits.wait_for_lookup(weight).await;
            return admission;
        }
        Ok(self.backend.wait_for_connection().await?)
    }

    /// Returns every answer that is ready, with the reservations to hold until they are written, or
    /// `None` if no request is pending. It is cancel-safe.
    pub async fn receive_answers(&mut self) -> Option<(Vec<Message>, Vec<Memory>)> {
        let mut answers = vec![self.answers.next().await?];
        answers.extend(std::iter::from_fn(|| self.answers.next().now_or_never().flatten()));
        self.unreserved_bytes -=
            answers.iter().filter_map(|(_, it)| it.as_ref().err()).sum::<usize>();
        Some(answers.into_iter().unzip())
    }
}

fn encode_answer(id: u32, result: ApiResult<RequestAck>) -> Message {
    let body = result.map_or_else(MessageBody::Error, MessageBody::Ack);
    let message = ServerMessage { topic: None, cursor: None, id: Some(id), body };
    Message::text(serde_json::to_string(&message).expect("a message has a JSON form"))
}
