//! The unsent requests that wait for capacity in each link's window.
//!
//! This is controlled delay: a burst may queue, but a queue that never drains only adds latency.
//! No operation visits more requests than it removes, so a long queue does not slow the client.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use bexley_types::{AccountId, Request};
use foldhash::HashMap;
use tokio::time::Instant;

use super::{conflicts::ConflictIndex, pending::PendingRequest};

/// The limit on an order's wait under sustained overload.
pub const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Queue {
    /// Oldest first.
    requests: VecDeque<Box<PendingRequest>>,
    nonempty_since: Option<Instant>,
}

/// All of an account's waiting requests are in one queue, even if the account changes its link.
#[derive(Default)]
pub struct Backlogs {
    /// One per link.
    queues: Vec<Queue>,
    /// Each account's link index and request count.
    accounts: HashMap<AccountId, (usize, usize)>,
    conflicts: ConflictIndex,
}

impl Backlogs {
    /// The backlogs must be empty.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.queues.resize_with(link_count, Queue::default);
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn has_requests(&self, link_index: usize) -> bool {
        !self.queues[link_index].requests.is_empty()
    }

    pub fn find_link_index(&self, account: AccountId) -> Option<usize> {
        self.accounts.get(&account).map(|(link_index, _)| *link_index)
    }

    pub fn permits_overtaking(&self, request: &Request) -> bool {
        self.conflicts.permits_overtaking(request)
    }

    /// `link_index` must equal that of `find_link_index`, if there is one.
    pub fn push_request(&mut self, link_index: usize, pending: Box<PendingRequest>) {
        self.accounts.entry(pending.get_account()).or_insert((link_index, 0)).1 += 1;
        self.conflicts.add_request(&pending.request.request);
        self.queues[link_index].requests.push_back(pending);
    }

    /// Removes the link's oldest request if `predicate` holds for it.
    pub fn pop_oldest_if(
        &mut self,
        link_index: usize,
        predicate: impl FnOnce(&mut PendingRequest) -> bool,
    ) -> Option<Box<PendingRequest>> {
        let pending = self.queues[link_index].requests.pop_front_if(|oldest| predicate(oldest))?;
        self.conflicts.remove_request(&pending.request.request);
        if let Entry::Occupied(mut account) = self.accounts.entry(pending.get_account()) {
            account.get_mut().1 -= 1;
            if account.get().1 == 0 {
                account.remove();
            }
        }
        Some(pending)
    }

    /// Removes the link's oldest request if it must be refused.
    pub fn pop_overdue(
        &mut self,
        link_index: usize,
        max_burst: Duration,
        now: Instant,
    ) -> Option<Box<PendingRequest>> {
        let queue = &mut self.queues[link_index];
        if queue.requests.is_empty() {
            queue.nonempty_since = None;
            return None;
        }
        let is_sustained = now - *queue.nonempty_since.get_or_insert(now) >= max_burst;
        self.pop_oldest_if(link_index, |oldest| {
            oldest.has_waited_too_long(now)
                || (is_sustained
                    && now - oldest.submitted_at >= OVERLOAD_QUEUE_DELAY
                    && !oldest.is_cancel_only())
        })
    }

    /// Empties every queue, and returns the requests in submission order.
    pub fn take_requests(&mut self) -> VecDeque<Box<PendingRequest>> {
        (self.accounts, self.conflicts) = Default::default();
        let queues = self.queues.iter_mut();
        let mut unsent: Vec<_> = queues.flat_map(|queue| queue.requests.drain(..)).collect();
        unsent.sort_by_key(|pending| pending.submitted_at);
        unsent.into()
    }
}
