//! Chooses the matchers of each attempt.
//!
//! An account keeps its link while it has a pending request, unless the link fails, refuses it
//! or is much slower than others. It then moves only after its attempts are answered.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use bexley_types::{
    AccountId, MatcherSet, MonotonicTime,
    client_protocol::{Call, ClientFrame, Query, Response},
    compute_fault_limit,
};
use foldhash::HashMap;

use crate::{
    AttemptEvent, AttemptKind, Driver, RefusalReason, SubmissionOptions,
    cancel_latency::CancelLatencies,
    compute_attempt_timeout, compute_backoff,
    link::Link,
    pending::{PendingRequest, Thresholds},
    sequencer::Sequencer,
    steering::Steering,
};

/// A move for latency pauses its account for one ack. The interval doubles with each, because an
/// account may itself be what slows its link.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MOVE_INTERVAL: Duration = Duration::from_secs(32);
/// An attempt of a scheduled cancel gets this fraction of the time until its trigger.
const ATTEMPTS_PER_TRIGGER: u32 = 4;
const MIN_SCHEDULE_TIMEOUT: Duration = Duration::from_millis(200);

struct Route {
    link_index: Option<usize>,
    pending_count: usize,
    /// The link after the current drain, if that is for latency.
    next_link_index: Option<usize>,
    next_move_at: MonotonicTime,
    move_count: u32,
}

/// The links of one matcher set, and the link of each account with a pending request.
pub struct Router<D> {
    pub driver: D,
    pub options: SubmissionOptions,
    pub links: Vec<Link>,
    pub thresholds: Thresholds,
    pub cancel_latencies: CancelLatencies,
    steering: Steering,
    matchers: Arc<MatcherSet>,
    routes: HashMap<AccountId, Route>,
}

fn compute_thresholds(matchers: &MatcherSet, options: &SubmissionOptions) -> Thresholds {
    let rejection_count = compute_fault_limit(matchers.members.len()) + 1;
    let ack_count = if options.requires_ack_quorum { rejection_count } else { 1 };
    Thresholds { ack_count, rejection_count }
}

impl<D: Driver> Router<D> {
    pub fn new(
        driver: D,
        options: SubmissionOptions,
        matchers: Arc<MatcherSet>,
        now: MonotonicTime,
    ) -> Self {
        let mut router = Self {
            driver,
            options,
            links: Vec::new(),
            thresholds: compute_thresholds(&matchers, &options),
            cancel_latencies: CancelLatencies::new(0),
            steering: Steering::new(0, now),
            matchers: matchers.clone(),
            routes: HashMap::default(),
        };
        router.dial_matchers(matchers, now);
        router
    }

    /// Replaces the links, which must be closed, and forgets every route.
    pub fn dial_matchers(&mut self, matchers: Arc<MatcherSet>, now: MonotonicTime) {
        self.links = (0..matchers.members.len()).map(|index| Link::new(index, now)).collect();
        self.thresholds = compute_thresholds(&matchers, &self.options);
        self.steering = Steering::new(self.links.len(), now);
        self.cancel_latencies = CancelLatencies::new(self.links.len());
        self.matchers = matchers;
        self.routes.clear();
        self.poll_links(|_| Duration::MAX, now);
    }

    pub fn poll_links(
        &mut self,
        get_probe_interval: impl Fn(&Link) -> Duration,
        now: MonotonicTime,
    ) {
        for (link, matcher) in self.links.iter_mut().zip(&self.matchers.members) {
            let probe_interval = get_probe_interval(link);
            let tag = link.tag;
            link.poll(&mut self.driver, matcher, self.options.silence_timeout, probe_interval, now);
            if link.tag != tag {
                self.cancel_latencies.reset_link(tag.link_index);
            }
        }
    }

    pub fn has_usable_link(&self) -> bool {
        self.links.iter().any(|link| link.is_usable)
    }

    pub fn retain_route(&mut self, pending: &PendingRequest<D::Caller>) {
        let create_route = || Route {
            link_index: None,
            pending_count: 0,
            next_link_index: None,
            next_move_at: pending.submitted_at + MIN_MOVE_INTERVAL,
            move_count: 0,
        };
        self.routes.entry(pending.get_account()).or_insert_with(create_route).pending_count += 1;
    }

    pub fn release_route(&mut self, pending: &PendingRequest<D::Caller>) {
        if let Entry::Occupied(mut route) = self.routes.entry(pending.get_request().account) {
            route.get_mut().pending_count -= 1;
            if route.get().pending_count == 0 {
                route.remove();
            }
        }
    }

    pub fn suspend_link(&mut self, link_index: usize, now: MonotonicTime) {
        if self.links[link_index].is_usable {
            self.links[link_index].suspend(now);
        }
    }

    pub fn handle_status(&mut self, link_index: usize, response: &Response, now: MonotonicTime) {
        let Response::Status(status) = response else { return };
        if status.matcher_epoch > self.matchers.epoch {
            self.driver.request_ledger_refresh();
        }
        if status.accepts_requests {
            self.links[link_index].try_restore(now);
        } else {
            self.suspend_link(link_index, now);
        }
    }

    /// Returns the account's link. A failed link's accounts spread over all usable ones.
    pub fn select_link(&mut self, account: AccountId) -> Option<usize> {
        let (links, number) = (&self.links, account.0 as usize);
        let route = self.routes.get_mut(&account).expect("a pending request retains its route");
        let is_usable = |index: &usize| links[*index].is_usable;
        let home_index = Some(number % links.len());
        route.link_index = (route.link_index.filter(is_usable))
            .or_else(|| {
                self.steering.find_faster_link(number).filter(|it| links[*it].has_spare_capacity())
            })
            .or_else(|| home_index.filter(is_usable))
            .or_else(|| {
                let mut usable = (0..links.len()).filter(is_usable);
                usable.nth((number / links.len()).checked_rem(usable.clone().count())?)
            });
        route.link_index
    }

    /// Returns the account's link, or its home link if none is usable.
    pub fn select_pacing_link(&mut self, account: AccountId) -> usize {
        self.select_link(account).unwrap_or(account.0 as usize % self.links.len())
    }

    /// Returns whether the account, which is never idle, should drain and move to a faster link.
    pub fn record_ack(
        &mut self,
        link_index: usize,
        pending: &PendingRequest<D::Caller>,
        now: MonotonicTime,
    ) -> bool {
        self.links[link_index].record_ack(now - pending.started_at);
        self.steering.record_ack(link_index, now - pending.started_at, now);
        let account = pending.get_account();
        let faster_index = self.steering.find_much_faster_link(link_index, account.0 as usize);
        let Some(faster_index) = faster_index.filter(|it| self.links[*it].has_spare_capacity())
        else {
            return false;
        };
        let route = self.routes.get_mut(&account).expect("a pending request retains its route");
        let should_move = route.link_index == Some(link_index) && now >= route.next_move_at;
        if should_move {
            (route.next_link_index, route.move_count) = (Some(faster_index), route.move_count + 1);
            route.next_move_at =
                now + compute_backoff(MIN_MOVE_INTERVAL, route.move_count, MAX_MOVE_INTERVAL);
        }
        should_move
    }

    /// Gives the account the link that `record_ack` chose, or else the next usable one.
    pub fn advance_route(&mut self, account: AccountId) {
        if let Some(Route { link_index: Some(index), next_link_index, .. }) =
            self.routes.get_mut(&account)
        {
            let (links, first_index) = (&self.links, next_link_index.take().unwrap_or(*index + 1));
            let mut candidates = (first_index..).take(links.len()).map(|i| i % links.len());
            *index = candidates.find(|candidate| links[*candidate].is_usable).unwrap_or(*index);
        }
    }

    /// Gives the account the next usable link after `link_index`.
    pub fn leave_link(&mut self, account: AccountId, link_index: usize) {
        if let Some(route) = self.routes.get_mut(&account) {
            route.next_link_index = Some(link_index + 1);
        }
        self.advance_route(account);
    }

    /// Sends the attempts that `pending` lacks. If it is then not on its way to its account's
    /// matcher, that matcher would refuse its successors, so they are blocked.
    pub fn offer_request(
        &mut self,
        sequencer: &mut Sequencer,
        call_id: u64,
        pending: &mut PendingRequest<D::Caller>,
        now: MonotonicTime,
    ) {
        let account = pending.get_account();
        let lacks_attempts = pending.count_missing_attempts(self.thresholds) > 0;
        if !(lacks_attempts || sequencer.is_on_hold(account)) {
            return;
        }
        let Some(route_index) = self.select_link(account) else {
            if pending.last_refusal.is_none() {
                pending.record_refusal(RefusalReason::NoMatcherAvailable);
            }
            return sequencer.block_successors(account);
        };
        if lacks_attempts
            && now >= pending.retry_at
            && !pending.has_waited_too_long(now)
            && sequencer.permits_attempt(pending)
            && let Some(predecessor_ids) = sequencer.list_predecessor_ids(call_id, pending)
        {
            let missing_count = pending.count_missing_attempts(self.thresholds);
            self.send_attempts(
                (route_index, missing_count),
                call_id,
                pending,
                &predecessor_ids,
                now,
            );
            if let Some(index) = self.select_copy_link(route_index, call_id, pending, now) {
                self.send_attempts((index, 1), call_id, pending, &[], now);
            }
        }
        if !(pending.has_ack() || pending.attempts.iter().any(|a| a.link_index == route_index)) {
            sequencer.block_successors(account);
        }
    }

    /// Returns a second link for the first attempt of a session's cancel, if `route_index` is slow. The
    /// account's link still gets the cancel, because its successors name it.
    fn select_copy_link(
        &mut self,
        route_index: usize,
        call_id: u64,
        pending: &PendingRequest<D::Caller>,
        now: MonotonicTime,
    ) -> Option<usize> {
        let is_first_attempt =
            pending.unanswered_count == 1 && pending.results.is_empty() && pending.delay_count == 0;
        (pending.is_unordered_cancel() && is_first_attempt)
            .then(|| self.cancel_latencies.find_faster_link(route_index, call_id, now))?
            .filter(|index| {
                let link = &self.links[*index];
                link.is_usable && link.has_capacity_for(&pending.submission.request)
            })
    }

    fn send_attempts(
        &mut self,
        (first_index, mut missing_count): (usize, usize),
        call_id: u64,
        pending: &mut PendingRequest<D::Caller>,
        predecessor_ids: &[u64],
        now: MonotonicTime,
    ) {
        let timeout =
            compute_attempt_timeout(self.options.attempt_timeout, pending.unanswered_count);
        // A renewal must fail over before the previous schedule fires.
        let schedule_timeout = pending.trigger_at.map(|trigger_at| {
            let initial_timeout =
                ((trigger_at - now) / ATTEMPTS_PER_TRIGGER).max(MIN_SCHEDULE_TIMEOUT);
            compute_backoff(initial_timeout, pending.unanswered_count, timeout)
        });
        // `timeout` suspends a link for every account, so a relayed request cannot shorten it.
        let (timeout, account_timeout) = match schedule_timeout {
            Some(schedule_timeout) if pending.submission.source_id.is_none() => {
                (schedule_timeout, None)
            }
            schedule_timeout => (timeout, schedule_timeout),
        };
        let link_count = self.links.len();
        for link_index in (first_index..).take(link_count).map(|i| i % link_count) {
            let link = &mut self.links[link_index];
            if missing_count == 0 || !link.is_usable || pending.has_used_link(link_index) {
                continue;
            }
            if !link.has_capacity_for(&pending.submission.request) {
                // Another link lacks the request's predecessors.
                link.has_blocked_request = true;
                return pending.wait_for_window();
            }
            let signed = pending.submission.request.clone();
            let query = match predecessor_ids {
                [] => Query::SubmitRequest(signed),
                _ => Query::SubmitRequestAfter { signed, predecessor_ids: predecessor_ids.into() },
            };
            self.driver.send_frame(link_index, ClientFrame { call_id, call: Call::Query(query) });
            link.record_request(now);
            if pending.is_unordered_cancel() {
                self.cancel_latencies.record_cancel(link_index, call_id, now);
            }
            pending.record_attempt(link.tag, now + timeout, account_timeout.map(|it| now + it));
            missing_count -= 1;
            self.report_attempt(pending, link_index, AttemptKind::Sent);
        }
    }

    /// Stops waiting for the attempts on unusable links, and on `slow_link_index`.
    pub fn abandon_attempts(
        &mut self,
        pending: &mut PendingRequest<D::Caller>,
        slow_link_index: Option<usize>,
    ) {
        while let Some(link_index) = (pending.attempts.iter().map(|attempt| attempt.link_index))
            .find(|index| !self.links[*index].is_usable || Some(*index) == slow_link_index)
        {
            pending.abandon_attempt(self.links[link_index].tag);
            self.report_attempt(pending, link_index, AttemptKind::Abandoned);
        }
    }

    pub fn report_attempt(
        &mut self,
        pending: &PendingRequest<D::Caller>,
        link_index: usize,
        kind: AttemptKind,
    ) {
        let matcher = &self.matchers.members[link_index].node_key;
        self.driver.report_attempt(AttemptEvent {
            request: &pending.submission.request,
            matcher,
            kind,
        });
    }
}
