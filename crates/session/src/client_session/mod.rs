//! Applies submissions, responses and timeouts to the pending requests.
//!
//! Whenever a link changes state, all unsent requests are sent in submission order before any new
//! one. `Sequencer` keeps each account's order, and `Router` chooses its matcher.

mod cancels;
mod relays;
mod responses;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bexley_types::{MatcherSet, MonotonicTime, RequestError};

use self::relays::HeldOrigins;
use crate::{
    Clocks, Driver, RefusalReason, RequestOutcome, Submission, SubmissionOptions, SubmitError,
    backlog::{Backlogs, OverloadDetector},
    conflicts::{Overtaking, SCAN_INTERVAL_PER_QUEUED_REQUEST, extract_passing_cancels},
    congestion::Congestion,
    link::{Link, PROBE_CALL_ID},
    log_time::LogTimeSamples,
    pending::PendingRequest,
    probes::ProbeSchedule,
    router::Router,
    sequencer::Sequencer,
};

/// The interval of `handle_tick`, and so the resolution of every timeout and retry delay.
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The most submissions that one call of `start_submissions` takes in order.
pub const STEP_CAPACITY: usize = 4_096;
/// While more started requests await a resend, new ones stay in the backlogs. Each resend visits all
/// started requests, so without a limit the client would stop reading answers in an overload. It is
/// above what a gateway admits, so that its users cannot block each other.
const MAX_UNSENT_STARTED_COUNT: usize = 16_384;
/// A scan takes up to 0.5 µs per pending request, so this interval limits scans to 5% of the task.
const SCAN_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(10);

const OVERLOAD_ERROR: SubmitError =
    SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded));
const HELD_ORIGIN_ERROR: SubmitError =
    SubmitError::Refused(RefusalReason::Request(RequestError::PredecessorMissing));

/// Takes signed requests to the matchers, and gives each exactly one outcome.
///
/// A request waits in `intake` for CPU time, in `backlogs` for a matcher's window, and in `requests`
/// for an answer. A cancel can pass the other requests in each.
pub struct ClientSession<D: Driver> {
    router: Router<D>,
    intake: VecDeque<Submission<D::Caller>>,
    intake_overload: OverloadDetector,
    next_intake_scan_at: MonotonicTime,
    /// By `call_id`, which is the order of execution, apart from cancels that run ahead.
    requests: BTreeMap<u64, Box<PendingRequest<D::Caller>>>,
    last_call_id: u64,
    /// When `requests` were last scanned for timeouts.
    scanned_at: MonotonicTime,
    sequencer: Sequencer,
    probes: ProbeSchedule,
    /// These requests follow their accounts' requests in `requests`.
    backlogs: Backlogs<D::Caller>,
    congestion: Congestion,
    /// The total time without a usable link, up to `outage_seen_at`.
    outage_duration: Duration,
    /// The last check of the links, if none was usable.
    outage_seen_at: Option<MonotonicTime>,
    log_times: LogTimeSamples,
    /// Whether a matcher has answered `SettlementBacklog` since the last ack of a request without a cancel.
    has_settlement_backlog: bool,
    /// Whether any request has had a `source_id`. Other clients skip a scan in each tick.
    has_relayed_requests: bool,
    held_origins: HeldOrigins,
}

impl<D: Driver> ClientSession<D> {
    /// Dials every member of `matchers`.
    pub fn new(
        driver: D,
        options: SubmissionOptions,
        matchers: Arc<MatcherSet>,
        now: MonotonicTime,
    ) -> Self {
        let (link_count, mut backlogs) = (matchers.members.len(), Backlogs::new());
        backlogs.set_link_count(link_count);
        Self {
            router: Router::new(driver, options, matchers, now),
            intake: VecDeque::new(),
            intake_overload: OverloadDetector::default(),
            next_intake_scan_at: now,
            requests: BTreeMap::new(),
            last_call_id: PROBE_CALL_ID,
            scanned_at: now,
            sequencer: Sequencer::default(),
            probes: ProbeSchedule::new(options.silence_timeout),
            backlogs,
            congestion: Congestion::new(link_count),
            outage_duration: Duration::ZERO,
            outage_seen_at: None,
            log_times: LogTimeSamples::new(link_count),
            has_settlement_backlog: false,
            has_relayed_requests: false,
            held_origins: HeldOrigins::default(),
        }
    }

    pub fn get_driver_mut(&mut self) -> &mut D {
        &mut self.router.driver
    }

    /// Returns whether every submission has its outcome.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.backlogs.is_empty() && self.intake.is_empty()
    }

    /// Returns whether `start_submissions` has work.
    pub fn has_submissions(&self) -> bool {
        !self.intake.is_empty()
    }

    pub fn are_matchers_busy(&self) -> bool {
        self.congestion.is_busy()
    }

    /// A matcher refuses only after it has queued a burst itself, so half of the time remains.
    fn is_overloaded(&self, now: MonotonicTime) -> bool {
        self.congestion.is_overloaded(self.router.options.max_burst_duration / 2, now)
            || self.backlogs.count_overloaded_links(now) >= self.router.thresholds.rejection_count
            || self.intake_overload.is_overloaded(now)
    }

    fn get_max_burst(&self, now: MonotonicTime) -> Duration {
        match self.is_overloaded(now) {
            true => Duration::ZERO,
            false => self.router.options.max_burst_duration,
        }
    }

    /// Each request must have a valid number of actions. Nothing is sent before `start_submissions`.
    pub fn add_submissions(
        &mut self,
        submissions: impl IntoIterator<Item = Submission<D::Caller>>,
    ) {
        self.intake.extend(submissions);
    }

    /// Starts the oldest `STEP_CAPACITY` submissions, and any cancels that may pass the rest. If they
    /// keep arriving faster, that overload refuses orders, as that of a backlog does.
    pub fn start_submissions(&mut self, clocks: Clocks) {
        let (now, max_burst) = (clocks.now, self.get_max_burst(clocks.now));
        if self.intake.len() > STEP_CAPACITY && now >= self.next_intake_scan_at {
            self.next_intake_scan_at =
                now + SCAN_INTERVAL_PER_QUEUED_REQUEST * self.intake.len() as u32;
            let cancels =
                extract_passing_cancels(&mut self.intake, |it| it, &self.router.options, now);
            cancels.into_iter().for_each(|cancel| self.accept_submission(cancel, clocks));
        }
        for _ in 0..STEP_CAPACITY {
            let Some(submission) = self.intake.pop_front() else { break };
            let (request, queued_at) = (&submission.request.request, submission.queued_at);
            // The driver may have been unable to run for much of the burst.
            self.intake_overload.start_burst(queued_at);
            if self.intake_overload.should_refuse(request, queued_at, max_burst, now) {
                self.router.driver.report_outcome(submission.caller, request, Err(OVERLOAD_ERROR));
            } else {
                self.accept_submission(submission, clocks);
            }
        }
        if self.intake.is_empty() {
            self.intake_overload.end_burst();
        }
    }

    fn accept_submission(&mut self, submission: Submission<D::Caller>, clocks: Clocks) {
        self.has_relayed_requests |= submission.source_id.is_some();
        let mut pending = Box::new(PendingRequest::new(submission, clocks));
        pending.earlier_outage_duration = self.outage_duration;
        self.router.retain_route(&pending);
        self.route_request(pending, clocks.now);
    }

    /// Sends a request that has had no attempt, or appends it to its link's backlog.
    fn route_request(&mut self, mut pending: Box<PendingRequest<D::Caller>>, now: MonotonicTime) {
        let account = pending.get_account();
        let overtaking = Overtaking::new(&pending.submission, &self.router.options, now);
        if !self.backlogs.permits_overtaking(pending.get_request(), overtaking) {
            let index = (self.backlogs.find_link_index(account))
                .or_else(|| self.router.select_link(account))
                .unwrap_or(account.0 as usize % self.router.links.len());
            if self.backlogs.has_requests(index) || !self.may_start(index, &pending) {
                pending.wait_for_window();
                return self.backlogs.push_request(index, pending);
            }
        }
        self.start_request(pending, now);
    }

    /// The requests of an unusable link start on another one, or wait for one as started requests.
    fn may_start(&self, link_index: usize, pending: &PendingRequest<D::Caller>) -> bool {
        let link = &self.router.links[link_index];
        (!link.is_usable || link.has_capacity_for(&pending.submission.request))
            && (pending.is_cancel_only() || !self.has_resend_backlog())
    }

    fn has_resend_backlog(&self) -> bool {
        let Some(excess_count) = self.requests.len().checked_sub(MAX_UNSENT_STARTED_COUNT) else {
            return false;
        };
        let usable_links = self.router.links.iter().filter(|link| link.is_usable);
        excess_count >= usable_links.map(Link::count_unanswered).sum()
    }

    fn start_request(&mut self, mut pending: Box<PendingRequest<D::Caller>>, now: MonotonicTime) {
        if self.held_origins.contains_origin(&pending, now) {
            return self.report_outcome(pending, Err(HELD_ORIGIN_ERROR));
        }
        self.last_call_id += 1;
        pending.started_at = now;
        if self.has_settlement_backlog {
            pending.backlog_countdown = self.router.thresholds.rejection_count;
        }
        let overtaking = Overtaking::new(&pending.submission, &self.router.options, now);
        self.sequencer.add_request(self.last_call_id, &mut pending, overtaking);
        self.router.offer_request(&mut self.sequencer, self.last_call_id, &mut pending, now);
        self.requests.insert(self.last_call_id, pending);
    }

    /// Refuses the overdue orders, and starts the requests for which a window has capacity.
    fn drain_backlogs(&mut self, now: MonotonicTime) {
        let max_burst = self.get_max_burst(now);
        let is_outage = !self.router.has_usable_link();
        let seen_at = std::mem::replace(&mut self.outage_seen_at, is_outage.then_some(now));
        self.outage_duration += now - seen_at.unwrap_or(now);
        self.backlogs.set_outage(is_outage, now);
        for index in 0..self.router.links.len() {
            loop {
                if let Some(pending) = self.backlogs.pop_overdue(index, max_burst, now) {
                    let error = pending.create_expiry_error();
                    self.report_outcome(pending, Err(error));
                } else if self
                    .backlogs
                    .get_oldest(index)
                    .is_some_and(|it| self.may_start(index, it))
                {
                    let pending = self.backlogs.pop_oldest(index);
                    self.start_request(pending, now);
                } else {
                    break;
                }
            }
        }
    }

    /// Moves every request to a new matcher set.
    pub fn replace_matchers(&mut self, matchers: Arc<MatcherSet>, now: MonotonicTime) {
        let Router { links, driver, .. } = &mut self.router;
        links.iter_mut().for_each(|link| link.close(driver, now));
        for pending in self.requests.values_mut() {
            self.router.abandon_attempts(pending, None);
            pending.forget_results();
        }
        self.congestion = Congestion::new(matchers.members.len());
        self.log_times = LogTimeSamples::new(matchers.members.len());
        self.router.dial_matchers(matchers, now);
        self.requests.values().for_each(|pending| self.router.retain_route(pending));
        let unsent = self.backlogs.take_requests();
        self.backlogs.set_link_count(self.router.links.len());
        unsent.iter().for_each(|pending| self.router.retain_route(pending));
        self.resend_requests(now);
        unsent.into_iter().for_each(|pending| self.route_request(pending, now));
    }

    pub fn handle_tick(&mut self, now: MonotonicTime) {
        let is_busy = !self.is_idle();
        let oldest_wait = self.requests.values().next().map(|oldest| now - oldest.submitted_at);
        let oldest_wait = is_busy.then(|| oldest_wait.unwrap_or_default());
        self.router.poll_links(|link| self.probes.get_interval(link, oldest_wait), now);
        let is_scan_due =
            now >= self.scanned_at + SCAN_INTERVAL_PER_REQUEST * self.requests.len() as u32;
        if is_scan_due {
            self.apply_timeouts(now);
        }
        self.end_blocking_rejections(now);
        self.refuse_held_orders(now);
        self.end_cancelled_orders(now);
        for cancel in self.backlogs.advance_cancels(&self.router.options, now) {
            self.start_request(cancel, now);
        }
        self.release_overdue_cancels(now);
        match is_scan_due || self.router.links.iter().any(|link| link.has_new_failure) {
            true => self.resend_requests(now),
            false => self.resend_held_requests(now),
        }
        self.drain_backlogs(now);
        if is_busy && !self.router.has_usable_link() {
            self.router.driver.request_ledger_refresh();
        }
    }

    fn apply_timeouts(&mut self, now: MonotonicTime) {
        self.scanned_at = now;
        let (mut expired_call_ids, mut slow_routes) = (Vec::new(), BTreeSet::new());
        let log_time = self.log_times.estimate_log_time(now);
        for (call_id, pending) in &mut self.requests {
            if let Some(log_time) = log_time {
                pending.follow_log_time(log_time, now);
            }
            if now >= pending.deadline || pending.has_waited_too_long(now) {
                expired_call_ids.push(*call_id);
            }
            for attempt in &pending.attempts {
                if now >= attempt.timeout_at {
                    self.router.suspend_link(attempt.link_index, now);
                } else if attempt.account_timeout_at.is_some_and(|time| now >= time) {
                    slow_routes.insert((pending.get_account(), attempt.link_index));
                }
            }
        }
        for (account, link_index) in slow_routes {
            self.router.leave_link(account, link_index);
            for call_id in self.sequencer.iter_earlier(account, u64::MAX) {
                let pending = self.requests.get_mut(&call_id).expect("the request is pending");
                self.router.abandon_attempts(pending, Some(link_index));
            }
        }
        for call_id in expired_call_ids {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()), now);
        }
    }

    fn resend_requests(&mut self, now: MonotonicTime) {
        self.requests.values_mut().for_each(|pending| self.router.abandon_attempts(pending, None));
        self.end_held_origin_requests(now);
        self.start_resend(&self.sequencer.list_held_call_ids());
        for (call_id, pending) in &mut self.requests {
            self.router.offer_request(&mut self.sequencer, *call_id, pending, now);
        }
        self.sequencer.finish_resend();
        let mut is_misrouted = false;
        for (index, link) in self.router.links.iter_mut().enumerate() {
            is_misrouted |=
                std::mem::take(&mut link.has_new_failure) && self.backlogs.has_requests(index);
        }
        if is_misrouted {
            let unsent = self.backlogs.take_requests();
            unsent.into_iter().for_each(|pending| self.route_request(pending, now));
        }
    }

    /// While no link changes, a request that lacks its first attempt has its account on hold.
    fn resend_held_requests(&mut self, now: MonotonicTime) {
        self.end_held_origin_requests(now);
        let call_ids = self.sequencer.list_held_call_ids();
        self.start_resend(&call_ids);
        for call_id in call_ids {
            let pending = self.requests.get_mut(&call_id).expect("the request is pending");
            self.router.offer_request(&mut self.sequencer, call_id, pending, now);
        }
        self.sequencer.finish_resend();
    }

    fn start_resend(&mut self, held_call_ids: &[u64]) {
        self.router.links.iter_mut().for_each(Link::reopen_window);
        let held_requests = held_call_ids.iter().map(|call_id| &*self.requests[call_id]);
        for account in self.sequencer.start_resend(held_requests) {
            self.router.advance_route(account);
        }
    }

    fn complete_request(&mut self, call_id: u64, outcome: RequestOutcome, now: MonotonicTime) {
        let pending = self.requests.remove(&call_id).expect("the request is pending");
        let has_failed = matches!(outcome, Err(SubmitError::Refused(_) | SubmitError::Rejected(_)));
        self.sequencer.remove_request(call_id, &pending, has_failed);
        if outcome == Err(SubmitError::Timeout) {
            self.held_origins.hold_origins(&pending, now);
        }
        self.report_outcome(pending, outcome);
    }

    fn report_outcome(&mut self, pending: Box<PendingRequest<D::Caller>>, outcome: RequestOutcome) {
        self.router.release_route(&pending);
        if let Err(
            SubmitError::OutcomeUnknown { .. }
            | SubmitError::Refused(RefusalReason::Request(RequestError::FutureGeneration { .. })),
        ) = outcome
        {
            self.router.driver.request_ledger_refresh();
        }
        let Submission { request, caller, .. } = pending.submission;
        self.router.driver.report_outcome(caller, &request.request, outcome);
    }
}
