//! Remembers which requests this matcher has put in a batch, so that none passes a predecessor.
//!
//! Its batches enter the log in order. Whatever admission refuses or reorders, a request that
//! passes this check therefore executes after its predecessors. Forgetting only causes a retry.

use bexley_types::{AccountId, MonotonicTime, Request, RequestError, SECOND_US};
use foldhash::HashMap;

/// A request is remembered for at least this long, in which its client normally gets the result.
const GENERATION_US: u64 = 2 * SECOND_US;

#[derive(Default)]
pub(super) struct BatchedRequests {
    /// By account and `request_id`; the current generation, and then the previous one. A value
    /// says whether later batches follow the request's.
    generations: [HashMap<(AccountId, u64), bool>; 2],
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
        self.advance_generation(now);
        let is_batched = |id: &u64| {
            let mut values =
                self.generations.iter().filter_map(|keys| keys.get(&(request.account, *id)));
            values.any(|is_chained| *is_chained || request.get_session().is_some())
        };
        if !predecessor_ids.iter().all(is_batched) {
            return Err(RequestError::PredecessorMissing);
        }
        self.generations[0].insert((request.account, request.request_id), true);
        Ok(())
    }

    /// Records a cancel that a later batch can pass. Only a request with a session is safe from it then.
    pub fn add_unchained_request(&mut self, now: MonotonicTime, request: &Request) {
        self.advance_generation(now);
        self.generations[0].entry((request.account, request.request_id)).or_insert(false);
    }

    fn advance_generation(&mut self, now: MonotonicTime) {
        if now >= self.generation_ends_at {
            self.generations.swap(0, 1);
            let capacity = 2 * self.generations[1].len();
            self.generations[0].clear();
            self.generations[0].shrink_to(capacity);
            self.generation_ends_at = now.add_us(GENERATION_US);
        }
    }

    /// Forgets a request that reached the log and did not execute.
    pub fn remove_request(&mut self, request: &Request) {
        let key = (request.account, request.request_id);
        self.generations.iter_mut().for_each(|keys| _ = keys.remove(&key));
    }
}
