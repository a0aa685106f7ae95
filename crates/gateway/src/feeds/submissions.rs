//! The requests that one WebSocket has submitted, and their answers.

use bexley_api::{ApiError, ApiResult, ErrorCode, MessageBody, RequestAck, ServerMessage};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio_tungstenite::tungstenite::Message;

use crate::{
    Backend,
    api::{SignedBytes, get_submission_weight},
    limits::AddressLimits,
};

const MAX_PENDING_COUNT: usize = 4_096;

pub struct Submissions<'a> {
    backend: &'a dyn Backend,
    limits: &'a AddressLimits,
    answers: FuturesUnordered<BoxFuture<'a, Message>>,
}

impl<'a> Submissions<'a> {
    pub fn new(backend: &'a dyn Backend, limits: &'a AddressLimits) -> Self {
        Self { backend, limits, answers: FuturesUnordered::new() }
    }

    /// Returns the answer if the gateway refuses the request.
    pub async fn submit_request(&mut self, id: u32, bytes: SignedBytes) -> Option<Message> {
        self.relay_request(id, bytes).await.err().map(|error| encode_answer(id, Err(error)))
    }

    async fn relay_request(&mut self, id: u32, bytes: SignedBytes) -> ApiResult<()> {
        if self.answers.len() == MAX_PENDING_COUNT {
            let message =
                format!("a connection has at most {MAX_PENDING_COUNT} unanswered requests");
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        self.limits.submissions.take_weight(get_submission_weight(bytes.borsh.len()))?;
        let request = bytes.decode_value()?;
        self.backend.wait_for_connection().await?;
        let outcome = self.backend.submit_request(request);
        let answer =
            outcome.map(move |ack| encode_answer(id, ack.map(Into::into).map_err(Into::into)));
        self.answers.push(answer.boxed());
        Ok(())
    }

    /// Returns every answer that is ready, or `None` if no request is pending. It is cancel-safe.
    pub async fn receive_answers(&mut self) -> Option<Vec<Message>> {
        let mut answers = vec![self.answers.next().await?];
        answers.extend(std::iter::from_fn(|| self.answers.next().now_or_never().flatten()));
        Some(answers)
    }
}

fn encode_answer(id: u32, result: ApiResult<RequestAck>) -> Message {
    let body = result.map_or_else(MessageBody::Error, MessageBody::Ack);
    let message = ServerMessage { topic: None, cursor: None, id: Some(id), body };
    Message::text(serde_json::to_string(&message).expect("a message has a JSON form"))
}
