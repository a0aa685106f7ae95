//! Decides whether a cancel may run ahead of a set of earlier requests.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use bexley_types::{AccountId, Action, ClientOrderId, MonotonicTime, Request};
use foldhash::{HashMap, HashSet};

use crate::{Submission, pending::PendingRequest};

/// How long a cancel stays behind the orders that it removes, so that both normally succeed.
pub const MAX_CANCEL_DELAY: Duration = Duration::from_millis(250);
/// A scan takes about 0.1 µs per queued request, so this limits scans to 10% of the task.
pub const SCAN_INTERVAL_PER_QUEUED_REQUEST: Duration = Duration::from_micros(1);

/// Which requests of its own account a request may pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Overtaking {
    None,
    /// Those that place or amend no order that it removes.
    Unrelated,
    /// Also every request with a session header. The engine keeps the cancel's effect on those.
    Sessions,
}

/// Decides each request's `Overtaking` at one instant.
#[derive(Clone, Copy)]
pub struct OvertakingRule {
    pub is_enabled: bool,
    /// Whether many requests are queued, so that no cancel of a session waits for its orders.
    pub is_congested: bool,
    pub now: MonotonicTime,
}

impl OvertakingRule {
    pub fn classify_submission<Caller>(self, submission: &Submission<Caller>) -> Overtaking {
        let request = &submission.request.request;
        if !(self.is_enabled && request.is_cancel_only()) {
            Overtaking::None
        } else if (self.is_congested && request.get_session().is_some())
            || is_overdue_session_request(submission, self.now)
        {
            Overtaking::Sessions
        } else {
            Overtaking::Unrelated
        }
    }
}

pub fn is_overdue_session_request<Caller>(
    submission: &Submission<Caller>,
    now: MonotonicTime,
) -> bool {
    submission.request.request.get_session().is_some()
        && now - submission.queued_at >= MAX_CANCEL_DELAY
}

/// `None` counts every request of the account.
type OrderKey = (AccountId, Option<ClientOrderId>);

#[derive(Default)]
struct RequestCounts {
    total_count: u32,
    sessionless_count: u32,
}

/// Counts the requests in the set that place, amend, replace or pair with each order.
#[derive(Default)]
pub struct ConflictIndex(HashMap<OrderKey, RequestCounts>);

fn iter_order_keys(request: &Request) -> impl Iterator<Item = OrderKey> {
    let changes = request.get_actions().iter().filter(|action| !action.is_cancel());
    let ids = changes.flat_map(Action::iter_order_ids).map(Some);
    ids.chain([None]).map(|id| (request.account, id))
}

impl ConflictIndex {
    pub fn add_request(&mut self, request: &Request) {
        for key in iter_order_keys(request) {
            let counts = self.0.entry(key).or_default();
            counts.total_count += 1;
            counts.sessionless_count += u32::from(request.get_session().is_none());
        }
    }

    pub fn remove_request(&mut self, request: &Request) {
        for key in iter_order_keys(request) {
            if let Entry::Occupied(mut entry) = self.0.entry(key) {
                let counts = entry.get_mut();
                counts.total_count -= 1;
                counts.sessionless_count -= u32::from(request.get_session().is_none());
                if counts.total_count == 0 {
                    entry.remove();
                }
            }
        }
    }

    /// Returns whether `request` may pass every request of its account in the set.
    pub fn permits_overtaking(&self, request: &Request, overtaking: Overtaking) -> bool {
        overtaking != Overtaking::None
            && request.get_actions().iter().all(|action| {
                let id = action.get_order_key().map(|(id, _)| id);
                self.0.get(&(request.account, id)).is_none_or(|counts| {
                    overtaking == Overtaking::Sessions && counts.sessionless_count == 0
                })
            })
    }
}

/// Removes and returns the cancels that may pass all that precedes them in `queue`. One without a
/// session passes only other accounts' requests here.
pub fn extract_passing_cancels<Caller>(
    queue: &mut VecDeque<Box<PendingRequest<Caller>>>,
    rule: OvertakingRule,
) -> VecDeque<Box<PendingRequest<Caller>>> {
    let accounts: HashSet<_> =
        queue.iter().filter(|it| it.is_cancel_only()).map(|it| it.get_account()).collect();
    if accounts.is_empty() {
        return VecDeque::new();
    }
    let mut earlier = ConflictIndex::default();
    let (cancels, others) = queue.drain(..).partition(|pending| {
        let submission = &pending.submission;
        let request = &submission.request.request;
        if !accounts.contains(&request.account) {
            return false;
        }
        let may_pass = request.is_cancel_only()
            && (!earlier.0.contains_key(&(request.account, None))
                || (request.get_session().is_some()
                    && earlier.permits_overtaking(request, rule.classify_submission(submission))));
        if !may_pass {
            earlier.add_request(request);
        }
        may_pass
    });
    *queue = others;
    cancels
}
