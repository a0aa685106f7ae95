//! The unsent orders that wait for capacity in one link's window.
//!
//! This is controlled delay: a burst may queue, but a queue that never drains only adds latency.
//! No operation visits more requests than it removes, so a long queue does not slow the client.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::pending::PendingRequest;

/// The limit on an order's wait under sustained overload.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Backlog {
    /// Oldest first.
    pub requests: VecDeque<PendingRequest>,
    nonempty_since: Option<Instant>,
}

impl Backlog {
    /// Removes the oldest request if it must be refused.
    pub fn pop_overdue(&mut self, max_burst: Duration, now: Instant) -> Option<PendingRequest> {
        if self.requests.is_empty() {
            self.nonempty_since = None;
            return None;
        }
        let is_sustained = now - *self.nonempty_since.get_or_insert(now) >= max_burst;
        self.requests.pop_front_if(|oldest| {
            oldest.has_waited_too_long(now)
                || (is_sustained && now - oldest.submitted_at >= OVERLOAD_QUEUE_DELAY)
        })
    }
}
