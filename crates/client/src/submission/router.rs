//! Chooses the matchers of each attempt.
//!
//! An account keeps its link while it has a pending request, unless the link fails, refuses it
//! or is much slower than others. It then moves only after its attempts are answered.

use std::{collections::hash_map::Entry, time::Duration};

use bexley_types::{
    AccountId, Action, Epoch,
    client_protocol::{Query, Response},
    compute_fault_limit,
};
use foldhash::HashMap;
use tokio::time::Instant;

use super::{
    link::{EventSender, Link},
    pending::{Attempt, PendingRequest, Thresholds},
    sequencer::Sequencer,
    steering::Steering,
};
use crate::{
    AttemptEvent, AttemptKind, RefusalReason, directory::Directory, options::compute_backoff,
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
    next_move_at: Instant,
    move_count: u32,
}

/// The links of one matcher set, and the link of each account with a pending request.
pub struct Router<'a> {
    pub directory: &'a Directory,
    pub links: Vec<Link>,
    pub thresholds: Thresholds,
    steering: Steering,
    epoch: Epoch,
    routes: HashMap<AccountId, Route>,
}

impl<'a> Router<'a> {
    /// Dials the directory's current set.
    pub fn new(directory: &'a Directory, events: &EventSender, now: Instant) -> Self {
        let set = directory.get_matcher_set();
        let members = set.members.iter().enumerate();
        let mut links: Vec<_> =
            members.map(|(i, member)| Link::new(member.into(), i, now)).collect();
        links.iter_mut().for_each(|link| link.poll(directory, events, Duration::MAX, now));
        let rejection_count = compute_fault_limit(links.len()) + 1;
        let ack_count = if directory.options.requires_ack_quorum { rejection_count } else { 1 };
        let thresholds = Thresholds { ack_count, rejection_count };
        let steering = Steering::new(links.len(), now);
        Self {
            directory,
            links,
            thresholds,
            steering,
            epoch: set.epoch,
            routes: HashMap::default(),
        }
    }

    pub fn retain_route(&mut self, pending: &PendingRequest) {
        let create_route = || Route {
            link_index: None,
            pending_count: 0,
            next_link_index: None,
            next_move_at: pending.submitted_at + MIN_MOVE_INTERVAL,
            move_count: 0,
        };
        self.routes.entry(pending.get_account()).or_insert_with(create_route).pending_count += 1;
    }

    pub fn release_route(&mut self, pending: &PendingRequest) {
        if let Entry::Occupied(mut route) = self.routes.entry(pending.request.request.account) {
            route.get_mut().pending_count -= 1;
            if route.get().pending_count == 0 {
                route.remove();
            }
        }
    }

    pub fn suspend_link(&mut self, link_index: usize, now: Instant) {
        if self.links[link_index].is_usable {
            self.links[link_index].suspend(now);
        }
    }

    pub fn handle_status(&mut self, link_index: usize, response: &Response, now: Instant) {
        let Response::Status(status) = response else { return };
        if status.matcher_epoch > self.epoch {
            self.directory.refresh_signal.notify_one();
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

    /// Returns whether the account, which is never idle, should drain and move to a faster link.
    pub fn record_ack(
        &mut self,
        link_index: usize,
        pending: &PendingRequest,
        now: Instant,
    ) -> bool {
        self.links[link_index].record_ack();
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
        pending: &mut PendingRequest,
        now: Instant,
    ) {
        let account = pending.get_account();
        let lacks_attempts = pending.count_missing_attempts(self.thresholds) > 0;
        if !(lacks_attempts || sequencer.is_on_hold(account)) {
            return;
        }
        let Some(route_index) = self.select_link(account) else {
            pending.last_refusal.get_or_insert(RefusalReason::NoMatcherAvailable);
            return sequencer.block_successors(account);
        };
        if lacks_attempts
            && now >= pending.retry_at
            && !pending.has_waited_too_long(now)
            && sequencer.permits_attempt(pending)
            && let Some(predecessor_ids) = sequencer.list_predecessor_ids(call_id, pending)
        {
            self.send_attempts(route_index, call_id, pending, &predecessor_ids, now);
        }
        if !(pending.has_ack() || pending.attempts.iter().any(|a| a.link_index == route_index)) {
            sequencer.block_successors(account);
        }
    }

    /// A renewal must fail over before the previous schedule fires.
    fn compute_schedule_timeout(
        &self,
        pending: &PendingRequest,
        timeout: Duration,
    ) -> Option<Duration> {
        let trigger_at = pending.request.request.actions.iter().find_map(|action| match action {
            Action::ScheduleCancelAll { trigger_at } => *trigger_at,
            _ => None,
        });
        trigger_at.map(|trigger_at| {
            let remaining_us = trigger_at.get_us_since(self.directory.log_clock.get_time());
            let initial_timeout = Duration::from_micros(remaining_us) / ATTEMPTS_PER_TRIGGER;
            compute_backoff(
                initial_timeout.max(MIN_SCHEDULE_TIMEOUT),
                pending.unanswered_count,
                timeout,
            )
        })
    }

    fn send_attempts(
        &mut self,
        first_index: usize,
        call_id: u64,
        pending: &mut PendingRequest,
        predecessor_ids: &[u64],
        now: Instant,
    ) {
        let mut missing_count = pending.count_missing_attempts(self.thresholds);
        let timeout = self.directory.options.compute_attempt_timeout(pending.unanswered_count);
        // `timeout` suspends a link for every account, so a relayed request cannot shorten it.
        let (timeout, account_timeout) = match self.compute_schedule_timeout(pending, timeout) {
            Some(schedule_timeout) if pending.source_id.is_none() => (schedule_timeout, None),
            schedule_timeout => (timeout, schedule_timeout),
        };
        let link_count = self.links.len();
        for link_index in (first_index..).take(link_count).map(|i| i % link_count) {
            let link = &mut self.links[link_index];
            if missing_count == 0 || !link.is_usable || pending.has_used_link(link_index) {
                continue;
            }
            if !link.has_capacity_for(&pending.request) {
                // Another link lacks the request's predecessors.
                link.has_blocked_request = true;
                return pending.wait_for_window();
            }
            let signed = pending.request.clone();
            let query = match predecessor_ids {
                [] => Query::SubmitRequest(signed),
                _ => Query::SubmitRequestAfter { signed, predecessor_ids: predecessor_ids.into() },
            };
            link.send_request(call_id, query, now);
            pending.record_attempt(link.tag, now + timeout, account_timeout.map(|it| now + it));
            missing_count -= 1;
            self.report_attempt(pending, link_index, AttemptKind::Sent);
        }
    }

    /// Stops waiting for the attempts on unusable links.
    pub fn abandon_attempts(&self, pending: &mut PendingRequest) {
        self.abandon_attempts_on(pending, |link_index| !self.links[link_index].is_usable);
    }

    pub fn abandon_attempts_on(
        &self,
        pending: &mut PendingRequest,
        is_link_selected: impl Fn(usize) -> bool,
    ) {
        let is_lost = |attempt: &&Attempt| is_link_selected(attempt.link_index);
        while let Some(&Attempt { link_index, .. }) = pending.attempts.iter().find(is_lost) {
            pending.abandon_attempt(self.links[link_index].tag);
            self.report_attempt(pending, link_index, AttemptKind::Abandoned);
        }
    }

    pub fn report_attempt(&self, pending: &PendingRequest, link_index: usize, kind: AttemptKind) {
        if let Some(observer) = &self.directory.options.attempt_observer {
            let matcher = &self.links[link_index].endpoint.node_key;
            observer(AttemptEvent { request: &pending.request, matcher, kind });
        }
    }
}
