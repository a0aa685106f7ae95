//! The unsent requests that wait for capacity in each link's window.
//!
//! This is controlled delay: a burst may queue, but a queue that keeps growing only adds latency.
//! Only `advance_cancels` visits more requests than it removes, so a long queue does not slow the client.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use bexley_types::{AccountId, Action, MonotonicTime, Request};
use foldhash::{HashMap, HashSet};

use crate::{
    conflicts::{
        ConflictIndex, Overtaking, OvertakingRule, SCAN_INTERVAL_PER_QUEUED_REQUEST,
        extract_passing_cancels,
    },
    pending::PendingRequest,
};

/// The limit on an order's wait under sustained overload.
pub const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Refusals can empty a queue, so an overload ends only once none has been needed for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);

/// The queues' length is compared over this period. A shorter one would take jitter for a trend.
const TREND_PERIOD: Duration = Duration::from_secs(1);
/// The queues count as shrinking if they would be empty after this many periods.
const MAX_DRAIN_PERIOD_COUNT: usize = 16;

/// Tells a burst in one queue from a sustained overload.
#[derive(Default)]
pub struct OverloadDetector {
    nonempty_since: Option<MonotonicTime>,
    overloaded_until: Option<MonotonicTime>,
    /// The part of the burst that preceded its last pause.
    earlier_duration: Duration,
    is_paused: bool,
}

impl OverloadDetector {
    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        self.overloaded_until.is_some_and(|until| now < until)
    }

    /// It has no effect during a burst.
    pub fn start_burst(&mut self, start: MonotonicTime) {
        self.nonempty_since.get_or_insert(start);
    }

    pub fn end_burst(&mut self) {
        // During a pause, a backlog drains into the started requests, not into the matchers.
        if !self.is_paused {
            (self.nonempty_since, self.earlier_duration) = (None, Duration::ZERO);
        }
    }

    /// The queue has become shorter over `duration`, which therefore does not count toward the burst.
    fn discount_duration(&mut self, duration: Duration, now: MonotonicTime) {
        self.nonempty_since = self.nonempty_since.map(|since| (since + duration).min(now));
    }

    fn set_paused(&mut self, is_paused: bool, now: MonotonicTime) {
        if is_paused && !self.is_paused {
            let is_overloaded = self.is_overloaded(now);
            self.earlier_duration =
                if is_overloaded { Duration::MAX } else { self.get_burst_duration(now) };
            self.nonempty_since = None;
        }
        self.is_paused = is_paused;
    }

    fn get_burst_duration(&self, now: MonotonicTime) -> Duration {
        self.earlier_duration.saturating_add(now - self.nonempty_since.unwrap_or(now))
    }

    /// Returns whether the queue's oldest `request` must be refused.
    pub fn should_refuse(
        &mut self,
        request: &Request,
        queued_at: MonotonicTime,
        max_burst: Duration,
        now: MonotonicTime,
    ) -> bool {
        let mut duration = Duration::ZERO;
        if !self.is_paused {
            self.start_burst(now);
            duration = self.get_burst_duration(now);
        }
        let is_sustained = duration >= max_burst || self.is_overloaded(now);
        let is_shed =
            is_sustained && now - queued_at >= OVERLOAD_QUEUE_DELAY && !request.is_cancel_only();
        if is_shed {
            self.overloaded_until = Some(now + OVERLOAD_MEMORY);
        }
        is_shed
    }
}

struct Queue<Caller> {
    /// Oldest first, apart from promoted accounts.
    requests: VecDeque<Box<PendingRequest<Caller>>>,
    overload: OverloadDetector,
}

/// All of an account's waiting requests are in one queue, even if the account changes its link.
pub struct Backlogs<Caller> {
    /// One per link.
    queues: Vec<Queue<Caller>>,
    /// Each account's link index and request count.
    accounts: HashMap<AccountId, (usize, usize)>,
    conflicts: ConflictIndex,
    /// The accounts that have queued a `cancel_all` since the last promotion.
    cancelling_accounts: HashSet<AccountId>,
    session_cancel_count: usize,
    next_scan_at: MonotonicTime,
    sampled_at: MonotonicTime,
    /// The length of all queues at `sampled_at`.
    sampled_length: usize,
}

impl<Caller> Backlogs<Caller> {
    pub fn new() -> Self {
        Self {
            queues: Vec::new(),
            accounts: HashMap::default(),
            conflicts: ConflictIndex::default(),
            cancelling_accounts: HashSet::default(),
            session_cancel_count: 0,
            next_scan_at: MonotonicTime(0),
            sampled_at: MonotonicTime(0),
            sampled_length: 0,
        }
    }

    /// The backlogs must be empty.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.queues.resize_with(link_count, || Queue {
            requests: VecDeque::new(),
            overload: OverloadDetector::default(),
        });
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn has_requests(&self, link_index: usize) -> bool {
        !self.queues[link_index].requests.is_empty()
    }

    pub fn count_requests(&self) -> usize {
        self.queues.iter().map(|queue| queue.requests.len()).sum()
    }

    /// Returns whether a new order must be refused, because the link's overload is sustained and
    /// `max_length` requests already wait.
    pub fn refuses_arrival(
        &mut self,
        link_index: usize,
        max_length: usize,
        now: MonotonicTime,
    ) -> bool {
        let Queue { requests, overload, .. } = &mut self.queues[link_index];
        let is_refused =
            requests.len() >= max_length && !overload.is_paused && overload.is_overloaded(now);
        if is_refused {
            overload.overloaded_until = Some(now + OVERLOAD_MEMORY);
        }
        is_refused
    }

    /// Backlogs that shrink are no overload, however long the stall or the burst that filled them. The
    /// busiest link's may grow until the others are empty, so only their sum counts.
    pub fn sample_length(&mut self, now: MonotonicTime) {
        let (duration, length) = (now - self.sampled_at, self.count_requests());
        if duration < TREND_PERIOD {
            return;
        }
        if length + self.sampled_length / MAX_DRAIN_PERIOD_COUNT < self.sampled_length {
            self.queues.iter_mut().for_each(|it| it.overload.discount_duration(duration, now));
        }
        (self.sampled_at, self.sampled_length) = (now, length);
    }

    pub fn find_link_index(&self, account: AccountId) -> Option<usize> {
        self.accounts.get(&account).map(|(link_index, _)| *link_index)
    }

    pub fn permits_overtaking(&self, request: &Request, overtaking: Overtaking) -> bool {
        self.conflicts.permits_overtaking(request, overtaking)
    }

    /// `link_index` must equal that of `find_link_index`, if there is one.
    pub fn push_request(&mut self, link_index: usize, pending: Box<PendingRequest<Caller>>) {
        self.accounts.entry(pending.get_account()).or_insert((link_index, 0)).1 += 1;
        self.conflicts.add_request(pending.get_request());
        let is_cancel_all = |action: &Action| matches!(action, Action::CancelAll { .. });
        if pending.is_cancel_only() {
            self.session_cancel_count += usize::from(pending.has_session());
            if pending.get_request().get_actions().iter().any(is_cancel_all) {
                self.cancelling_accounts.insert(pending.get_account());
            }
        }
        self.queues[link_index].requests.push_back(pending);
    }

    /// Removes and returns the cancels that may now pass their accounts' requests. Then moves the
    /// requests of each account with a new `cancel_all` to the front, because the account's resting
    /// orders can fill while that waits.
    pub fn advance_cancels(
        &mut self,
        rule: OvertakingRule,
    ) -> VecDeque<Box<PendingRequest<Caller>>> {
        let (mut cancels, now) = (VecDeque::new(), rule.now);
        if now < self.next_scan_at
            || (self.cancelling_accounts.is_empty() && self.session_cancel_count == 0)
        {
            return cancels;
        }
        let (accounts, mut request_count) = (std::mem::take(&mut self.cancelling_accounts), 0);
        for Queue { requests, .. } in &mut self.queues {
            request_count += requests.len() as u32;
            if self.session_cancel_count > 0 {
                cancels.extend(extract_passing_cancels(requests, rule));
            }
            let (mut promoted, mut others): (VecDeque<_>, _) =
                requests.drain(..).partition(|pending| accounts.contains(&pending.get_account()));
            promoted.append(&mut others);
            *requests = promoted;
        }
        self.next_scan_at = now + SCAN_INTERVAL_PER_QUEUED_REQUEST * request_count;
        cancels.iter().for_each(|pending| self.forget_request(pending));
        cancels
    }

    pub fn get_oldest(&self, link_index: usize) -> Option<&PendingRequest<Caller>> {
        self.queues[link_index].requests.front().map(AsRef::as_ref)
    }

    /// The link must have a request.
    pub fn pop_oldest(&mut self, link_index: usize) -> Box<PendingRequest<Caller>> {
        let pending = self.queues[link_index].requests.pop_front().expect("the link has a request");
        self.forget_request(&pending);
        pending
    }

    fn forget_request(&mut self, pending: &PendingRequest<Caller>) {
        self.conflicts.remove_request(pending.get_request());
        self.session_cancel_count -= usize::from(pending.has_session() && pending.is_cancel_only());
        if let Entry::Occupied(mut account) = self.accounts.entry(pending.get_account()) {
            account.get_mut().1 -= 1;
            if account.get().1 == 0 {
                account.remove();
            }
        }
    }

    /// Removes the link's oldest request if it must be refused.
    pub fn pop_overdue(
        &mut self,
        link_index: usize,
        max_burst: Duration,
        now: MonotonicTime,
    ) -> Option<Box<PendingRequest<Caller>>> {
        let queue = &mut self.queues[link_index];
        let Some(oldest) = queue.requests.front() else {
            queue.overload.end_burst();
            return None;
        };
        let request = oldest.get_request();
        let is_shed = queue.overload.should_refuse(request, oldest.submitted_at, max_burst, now);
        (is_shed || oldest.has_waited_too_long(now)).then(|| self.pop_oldest(link_index))
    }

    /// Returns how many links have had to refuse an order recently.
    pub fn count_overloaded_links(&self, now: MonotonicTime) -> usize {
        self.queues.iter().filter(|queue| queue.overload.is_overloaded(now)).count()
    }

    /// An outage is no overload, so its time does not count toward `max_burst`. It ends no burst,
    /// because an overload can time out every link too.
    pub fn set_outage(&mut self, is_outage: bool, now: MonotonicTime) {
        self.queues.iter_mut().for_each(|queue| queue.overload.set_paused(is_outage, now));
    }

    /// Empties every queue, and returns the requests in submission order. They can return to any
    /// queue, so each queue continues the longest burst.
    pub fn take_requests(&mut self) -> VecDeque<Box<PendingRequest<Caller>>> {
        (self.accounts, self.conflicts, self.session_cancel_count) = Default::default();
        let since = self.queues.iter().filter_map(|queue| queue.overload.nonempty_since).min();
        let earlier = self.queues.iter().map(|queue| queue.overload.earlier_duration).max();
        for Queue { overload, .. } in &mut self.queues {
            (overload.nonempty_since, overload.earlier_duration) =
                (since, earlier.unwrap_or_default());
        }
        let queues = self.queues.iter_mut();
        let mut unsent: Vec<_> = queues.flat_map(|queue| queue.requests.drain(..)).collect();
        unsent.sort_by_key(|pending| pending.submitted_at);
        unsent.into()
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{
        Amount, AssetId, BookGeneration, Ed25519PublicKey, Ed25519Signature, SECOND_US,
        SignedRequest, Timestamp,
    };

    use super::*;
    use crate::{Clocks, Submission};

    fn create_order(now: MonotonicTime) -> Box<PendingRequest<()>> {
        let request = Request {
            book_generation: BookGeneration(0),
            account: AccountId(0),
            public_key: Ed25519PublicKey([0; 32]),
            request_id: 0,
            expires_at: Timestamp(60 * SECOND_US),
            actions: vec![Action::Unlock { asset: AssetId(0), amount: Amount(1) }],
        };
        let signed = SignedRequest { request, signature: Ed25519Signature::ZERO };
        let submission =
            Submission { request: signed, source_id: None, caller: (), queued_at: now };
        Box::new(PendingRequest::new(
            submission,
            Clocks { now, wall_time: Timestamp(0), log_time: Timestamp(0) },
        ))
    }

    #[test]
    fn a_cancel_all_moves_its_accounts_requests_to_the_front_in_order() {
        let (mut backlogs, now) = (Backlogs::new(), MonotonicTime(0));
        backlogs.set_link_count(1);
        for (request_id, account) in (0..).zip([1, 2, 1, 2, 2]) {
            let mut submission = create_order(now).submission;
            let request = &mut submission.request.request;
            (request.account, request.request_id) = (AccountId(account), request_id);
            if request_id == 4 {
                request.actions = vec![Action::CancelAll { market: None }];
            }
            let clocks = Clocks { now, wall_time: Timestamp(0), log_time: Timestamp(0) };
            backlogs.push_request(0, Box::new(PendingRequest::new(submission, clocks)));
        }
        backlogs.advance_cancels(OvertakingRule { is_enabled: true, is_congested: false, now });
        let request_ids = [(); 5].map(|()| backlogs.pop_oldest(0).get_request().request_id);
        assert_eq!(request_ids, [1, 3, 4, 0, 2]);
    }

    /// Calls `interrupt`, which returns the order's link index, halfway through a burst.
    fn check_burst_continues(interrupt: impl FnOnce(&mut Backlogs<()>) -> usize) {
        let (mut backlogs, start) = (Backlogs::new(), MonotonicTime(0));
        let max_burst = Duration::from_secs(4);
        backlogs.set_link_count(2);
        backlogs.push_request(0, create_order(start));
        assert!(backlogs.pop_overdue(0, max_burst, start).is_none());
        assert!(backlogs.pop_overdue(0, max_burst, start + max_burst / 2).is_none());
        let link_index = interrupt(&mut backlogs);
        assert!(backlogs.pop_overdue(link_index, max_burst, start + max_burst / 2).is_none());
        let refused = backlogs.pop_overdue(link_index, max_burst, start + max_burst);
        assert!(refused.is_some(), "the order is still queued after max_burst");
    }

    #[test]
    fn a_burst_continues_on_another_link() {
        check_burst_continues(|backlogs| {
            let order = backlogs.take_requests().pop_front().unwrap();
            backlogs.push_request(1, order);
            1
        });
    }

    #[test]
    fn a_burst_continues_after_every_link_times_out() {
        let (mut backlogs, start) = (Backlogs::new(), MonotonicTime(0));
        backlogs.set_link_count(1);
        (0..2).for_each(|_| backlogs.push_request(0, create_order(start)));
        for (time_s, is_outage, is_refused) in [
            (0, false, false),
            (2, true, false),
            (9, true, false),
            (10, false, false),
            (12, false, true),
            (14, true, false),
            (20, false, true),
        ] {
            let now = start + Duration::from_secs(time_s);
            backlogs.set_outage(is_outage, now);
            let refused = backlogs.pop_overdue(0, Duration::from_secs(4), now);
            assert_eq!(refused.is_some(), is_refused, "at {time_s} s");
        }
    }

    #[test]
    fn an_overload_stays_sustained_while_its_refusals_empty_the_queue() {
        let (mut backlogs, mut now) = (Backlogs::new(), MonotonicTime(0));
        let max_burst = Duration::from_secs(4);
        backlogs.set_link_count(1);
        for (wait, is_refused) in
            [(max_burst, true), (OVERLOAD_QUEUE_DELAY, true), (OVERLOAD_MEMORY, false)]
        {
            backlogs.push_request(0, create_order(now));
            assert!(backlogs.pop_overdue(0, max_burst, now).is_none());
            now = now + wait;
            assert_eq!(backlogs.pop_overdue(0, max_burst, now).is_some(), is_refused, "{wait:?}");
            assert!(backlogs.pop_overdue(0, max_burst, now).is_none());
            assert_eq!(backlogs.count_overloaded_links(now), usize::from(is_refused));
        }
    }
}
