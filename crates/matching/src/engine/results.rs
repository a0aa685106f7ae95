//! The results of one payload's requests.
//!
//! Only the payload's origin answers its requests, so the engine allocates no ack for each of them.

use bexley_types::{ActionResult, BlockHeight, RequestAck, RequestError, RequestResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct AckHeader {
    log_height: BlockHeight,
    action_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadResults {
    requests: Vec<Result<AckHeader, RequestError>>,
    /// Those of all acks, concatenated.
    actions: Vec<ActionResult>,
}

impl PayloadResults {
    pub(super) fn with_capacity(request_count: usize) -> Self {
        Self {
            requests: Vec::with_capacity(request_count),
            actions: Vec::with_capacity(request_count),
        }
    }

    pub(super) fn push_error(&mut self, error: RequestError) {
        self.requests.push(Err(error));
    }

    /// Returns the stored `results`.
    pub(super) fn push_ack(
        &mut self,
        log_height: BlockHeight,
        results: impl IntoIterator<Item = ActionResult>,
    ) -> &[ActionResult] {
        let start_index = self.actions.len();
        self.actions.extend(results);
        let results = &self.actions[start_index..];
        self.requests.push(Ok(AckHeader { log_height, action_count: results.len() }));
        results
    }

    pub(super) fn get_action_results(&self) -> &[ActionResult] {
        &self.actions
    }

    /// Returns one result per request.
    pub fn to_vec(&self) -> Vec<RequestResult> {
        let mut actions = self.actions.iter().copied();
        let mut create_ack = |AckHeader { log_height, action_count }| RequestAck {
            log_height,
            results: actions.by_ref().take(action_count).collect(),
        };
        self.requests.iter().map(|result| result.map(&mut create_ack)).collect()
    }
}
