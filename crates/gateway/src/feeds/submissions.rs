//! The requests that one WebSocket has submitted, and their answers.

use bexley_api::{ApiError, ApiResult, ErrorCode, MessageBody, RequestAck, ServerMessage};
use bexley_types::{Request, SignedRequest};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio_tungstenite::tungstenite::Message;

use crate::{
    Backend,
    api::{SignedBytes, get_submission_weight},
    limits::{AddressLimits, ByteReservation, MAX_UNCOUNTED_BYTES, RateLimit},
    request_outcome::{create_source_id, relay_request, resolve_failure},
};

const MAX_PENDING_COUNT: usize = 4_096;
/// The memory of a pending request's copies, or of its answer.
const BYTES_PER_REQUEST: usize = 1 << 10;
const BYTES_PER_ACTION: usize = 256;
/// Orders may take a third of it, so cancels and the lookups of refused requests still have room.
const MAX_UNRESERVED_BYTES: usize = 3 * MAX_UNCOUNTED_BYTES;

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

    /// While it is true, the caller must submit nothing.
    pub fn is_full(&self) -> bool {
        self.unreserved_bytes >= MAX_UNRESERVED_BYTES
    }

    /// Returns the answer if `bytes` is malformed.
    pub async fn submit_request(&mut self, id: u32, bytes: SignedBytes) -> Option<Message> {
        let signed = bytes.decode_value::<SignedRequest>();
        // An expired copy only looks an ack up, and must leave the budget to the resends after it.
        let is_expired = (signed.as_ref().ok().zip(self.backend.get_status().log_position))
            .is_some_and(|(signed, position)| signed.request.expires_at < position.log_time);
        let budget = if is_expired { &self.limits.reads } else { &self.limits.submissions };
        let admission = self.admit_request(budget, get_submission_weight(bytes.borsh.len())).await;
        let signed = match signed {
            Ok(signed) => signed,
            Err(error) => return Some(encode_answer(id, Err(error))),
        };
        let (memory, memory_admission) = self.reserve_memory(&signed.request);
        let admission = match admission.and(memory_admission) {
            Ok(()) => self.limits.acquire_relay_permit(self.backend, &signed.request).await,
            Err(error) => Err(error),
        };
        // A lookup cannot execute, so it need not wait for the connection's other keys.
        let source_id = if is_expired { create_source_id() } else { self.source_id };
        let outcome = match admission {
            Ok(permit) => relay_request(self.backend, signed, source_id, permit),
            Err(error) => resolve_failure(self.backend, signed.request, error).boxed(),
        };
        self.answers.push(outcome.map(move |result| (encode_answer(id, result), memory)).boxed());
        None
    }

    /// A refused request needs memory too, for its lookup.
    fn reserve_memory(&mut self, request: &Request) -> (Memory, ApiResult<()>) {
        let byte_count = BYTES_PER_REQUEST + BYTES_PER_ACTION * request.actions.len();
        let error = match self.limits.reserve_request_bytes(byte_count) {
            Ok(reservation) => return (Ok(reservation), Ok(())),
            Err(error) => error,
        };
        let is_exempt = self.unreserved_bytes < MAX_UNCOUNTED_BYTES || request.is_cancel_only();
        let byte_count = byte_count.min(MAX_UNCOUNTED_BYTES);
        self.unreserved_bytes += byte_count;
        (Err(byte_count), is_exempt.then_some(()).ok_or(error))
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
