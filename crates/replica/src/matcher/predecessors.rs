//! Remembers which requests this matcher has put in a batch, so that none passes a predecessor.
//!
//! Its batches enter the log in order. Whatever admission refuses or reorders, a request that
//! passes this check therefore executes after its predecessors. Forgetting only causes a retry.

use std::collections::BTreeSet;

use bexley_types::{AccountId, MonotonicTime, Request, RequestError, SECOND_US};

/// A request is remembered for at least this long, in which its client normally gets the result.
const GENERATION_US: u64 = 2 * SECOND_US;

#[derive(Default)]
pub(super) struct BatchedRequests {
    /// By account and `request_id`; the current generation, and then the previous one.
    generations: [BTreeSet<(AccountId, u64)>; 2],
    generation_ends_at: MonotonicTime,
}

impl BatchedRequests {
    /// Records `request` as batched, unless one of `predecessor_ids` is not.
    pub fn add_request(
        &mut self,
        now: MonotonicTime,
        request: &Request,
        predecessor_ids: &[u64],
    ) -> Result<(), RequestError> {
        if now >= self.generation_ends_at {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.generation_ends_at = now.add_us(GENERATION_US);
        }
        let is_batched =
            |id: &u64| self.generations.iter().any(|keys| keys.contains(&(request.account, *id)));
        if !predecessor_ids.iter().all(is_batched) {
            return Err(RequestError::PredecessorMissing);
        }
        self.generations[0].insert((request.account, request.request_id));
        Ok(())
    }

    /// Forgets a request that reached the log and did not execute.
    pub fn remove_request(&mut self, request: &Request) {
        let key = (request.account, request.request_id);
        self.generations.iter_mut().for_each(|keys| _ = keys.remove(&key));
    }
}
