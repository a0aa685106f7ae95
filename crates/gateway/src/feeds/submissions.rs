//! The requests that one WebSocket has submitted, and their answers.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::LazyLock,
    task::{Context, Poll, ready},
};

use bexley_api::{ApiError, ApiResult, ErrorCode, MessageBody, RequestAck, ServerMessage};
use bexley_types::{Request, SignedRequest};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio_tungstenite::tungstenite::Message;

use crate::{
    Backend,
    admission::{ReceivedRequest, describe_unchecked_refusal},
    api::{SignedBytes, get_submission_weight},
    limits::{
        AddressLimits, ByteReservation, MAX_UNCOUNTED_BYTES, RateLimit, RelayPermit,
        SchedulerClient, describe_overload, is_overload,
    },
    request_outcome::create_source_id,
};

const MAX_PENDING_COUNT: usize = 4_096;
const MAX_IDLE_QUEUE_CAPACITY: usize = 4;
/// The memory of a pending request's copies, or of its answer.
const BYTES_PER_REQUEST: usize = 1 << 10;
const BYTES_PER_ACTION: usize = 256;
/// While a connection has less without a reservation, it takes an order, a lookup, and a cancel.
const MAX_UNRESERVED_ORDER_BYTES: usize = MAX_UNCOUNTED_BYTES;
const MAX_UNRESERVED_LOOKUP_BYTES: usize = 2 * MAX_UNCOUNTED_BYTES;
const MAX_UNRESERVED_CANCEL_BYTES: usize = 4 * MAX_UNCOUNTED_BYTES;

/// A request's reservation, or else its bytes in `Submissions::unreserved_bytes`.
type Memory = Result<ByteReservation, usize>;

struct Submission {
    id: u32,
    received: ReceivedRequest,
    source_id: u64,
    memory: Memory,
}

type Admission = (SchedulerClient, Submission, ApiResult<RelayPermit>);

pub struct Submissions<'a> {
    backend: &'a dyn Backend,
    limits: &'a AddressLimits,
    source_id: u64,
    /// The requests that are read but not relayed, behind that of `admission`.
    queue: VecDeque<Submission>,
    /// It holds `scheduler_client`.
    admission: Option<BoxFuture<'a, Admission>>,
    scheduler_client: SchedulerClient,
    /// Set from a refusal for an overload until `queue` is empty. New orders are then refused at once.
    is_overloaded: bool,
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
            queue: VecDeque::new(),
            admission: None,
            scheduler_client: SchedulerClient::default(),
            is_overloaded: false,
            answers: FuturesUnordered::new(),
            unreserved_bytes: 0,
        }
    }

    fn count_pending(&self) -> usize {
        self.queue.len() + usize::from(self.admission.is_some()) + self.answers.len()
    }

    /// Returns `false` while the connection has read ahead of its relays up to its limit.
    pub fn has_capacity(&self) -> bool {
        self.count_pending() < MAX_PENDING_COUNT || self.count_pending() == self.answers.len()
    }

    /// Returns the answer if `bytes` is malformed, or if there is no memory or time even for its lookup.
    pub async fn submit_request(&mut self, id: u32, bytes: SignedBytes) -> Option<Message> {
        let signed = bytes.decode_value::<SignedRequest>();
        let is_excess =
            self.is_overloaded && signed.as_ref().is_ok_and(|it| !it.request.is_cancel_only());
        if is_excess && !self.limits.get_scheduler().has_lookup_capacity() {
            return Some(encode_overload_answer(id));
        }
        let received = signed.map(|signed| {
            ReceivedRequest::new(self.backend, self.limits, signed, self.queue.len())
        });
        // An expired copy only looks an ack up, and must leave the budget to the resends after it.
        let is_expired = (received.as_ref().ok().zip(self.backend.get_status().log_position))
            .is_some_and(|(it, position)| it.signed.request.expires_at < position.log_time);
        let budget = if is_expired { &self.limits.reads } else { &self.limits.submissions };
        let admission = self.admit_request(budget, get_submission_weight(bytes.borsh.len())).await;
        let received = match received {
            Ok(received) => received,
            Err(error) => return Some(encode_answer(id, Err(error))),
        };
        let (memory, memory_admission) = match self.reserve_memory(&received.signed.request) {
            Ok(reserved) => reserved,
            Err(error) => return Some(encode_answer(id, Err(error))),
        };
        // A lookup cannot execute, so it need not wait for the connection's other keys.
        let source_id = if is_expired { create_source_id() } else { self.source_id };
        let submission = Submission { id, received, source_id, memory };
        match admission.and(memory_admission) {
            Ok(()) if is_excess => self.start_relay(submission, Err(describe_overload())),
            Ok(()) => self.queue.push_back(submission),
            Err(error) => self.start_relay(submission, Err(error)),
        }
        None
    }

    fn start_relay(&mut self, submission: Submission, admission: ApiResult<RelayPermit>) {
        let Submission { id, received, source_id, memory } = submission;
        let outcome = received.start_relay(self.backend, self.limits, source_id, admission);
        self.answers.push(outcome.map(move |result| (encode_answer(id, result), memory)).boxed());
    }

    /// Relays or refuses the queued requests in order, until one has to wait.
    fn poll_queue(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            if let Some(admission) = &mut self.admission {
                let (client, submission, result) = ready!(admission.poll_unpin(context));
                (self.admission, self.scheduler_client) = (None, client);
                self.is_overloaded |= result.as_ref().is_err_and(is_overload);
                self.start_relay(submission, result);
            }
            let (backend, limits, count) = (self.backend, self.limits, self.queue.len());
            let Some(submission) = self.queue.pop_front() else {
                self.is_overloaded = false;
                self.queue.shrink_to(MAX_IDLE_QUEUE_CAPACITY);
                return Poll::Ready(());
            };
            let mut client = std::mem::take(&mut self.scheduler_client);
            self.admission = Some(Box::pin(async move {
                let wait =
                    submission.received.wait_for_admission(backend, limits, &mut client, count);
                let result = wait.await;
                (client, submission, result)
            }));
        }
    }

    /// Withdraws the refused orders, and relays the requests that were read before the connection closed.
    pub async fn finish_relays(mut self) {
        poll_fn(|context| {
            let poll = self.poll_queue(context);
            self.answers.clear();
            poll
        })
        .await;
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
            return Err(describe_unchecked_refusal(error));
        };
        let byte_count = byte_count.min(MAX_UNCOUNTED_BYTES);
        self.unreserved_bytes += byte_count;
        Ok((Err(byte_count), admission))
    }

    async fn admit_request(&mut self, budget: &RateLimit, weight: u32) -> ApiResult<()> {
        let admission = if self.count_pending() < MAX_PENDING_COUNT {
            budget.take_weight(weight)
        } else {
            let message =
                format!("a connection has at most {MAX_PENDING_COUNT} unanswered requests");
            Err(ApiError::new(ErrorCode::RateLimited, message))
        };
        if admission.is_err() {
            self.limits.wait_for_lookup(weight).await;
        }
        admission
    }

    /// Relays the queued requests meanwhile. Returns every answer that is ready, with the reservations
    /// to hold until they are written, or `None` if no request is pending. It is cancel-safe.
    /// It also returns, with no answer, once `has_capacity` has become true.
    pub async fn receive_answers(&mut self) -> Option<(Vec<Message>, Vec<Memory>)> {
        let had_capacity = self.has_capacity();
        let poll_answer = |context: &mut Context<'_>| {
            let queue_poll = self.poll_queue(context);
            if !had_capacity && self.has_capacity() {
                return Poll::Ready(Some(Vec::new()));
            }
            match ready!(self.answers.poll_next_unpin(context)) {
                None => queue_poll.map(|()| None),
                Some(answer) => Poll::Ready(Some(vec![answer])),
            }
        };
        let mut answers = poll_fn(poll_answer).await?;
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

/// Most answers of an overload differ only in `id`, so the rest is encoded once.
fn encode_overload_answer(id: u32) -> Message {
    static PARTS: LazyLock<[String; 2]> = LazyLock::new(|| {
        let answer = encode_answer(u32::MAX, Err(describe_unchecked_refusal(describe_overload())));
        let parts = answer.to_text().ok().and_then(|text| text.split_once(&u32::MAX.to_string()));
        <[&str; 2]>::from(parts.expect("an answer has its id")).map(str::to_owned)
    });
    Message::text([&*PARTS[0], &id.to_string(), &PARTS[1]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overload_answer_equals_its_usual_encoding() {
        let expected = encode_answer(7, Err(describe_unchecked_refusal(describe_overload())));
        assert_eq!(encode_overload_answer(7), expected);
    }
}
