//! Applies submissions, responses and timeouts to the pending requests.
//!
//! Whenever a link changes state, all unsent requests are sent in submission order before any new
//! one. `Sequencer` keeps each account's order, and `Router` chooses its matcher.

mod cancels;
mod relays;
mod responses;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::Arc,
    time::Duration,
};

use bexley_types::{MatcherSet, MonotonicTime, RequestError};

use self::relays::HeldOrigins;
use crate::{
    Clocks, Driver, RefusalReason, RequestOutcome, Submission, SubmissionOptions, SubmitError,
    backlog::{Backlogs, OverloadDetector},
    conflicts::{Overtaking, OvertakingRule},
    congestion::Congestion,
    intake::Intake,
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
/// No timeout ends earlier after a request's start, apart from `attempt_timeout` and a schedule's.
const MIN_SCANNED_AGE: Duration = Duration::from_millis(500);
/// A scan takes up to 0.5 µs per request, so this interval limits scans to 5% of the task.
const SCAN_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(10);

/// With this many pending requests, of which one has waited `CONGESTION_DELAY`, the client is congested.
/// A smaller client's cancel takes its few orders past the matcher's queue.
const MIN_CONGESTED_REQUEST_COUNT: usize = 1_024;
const CONGESTION_DELAY: Duration = Duration::from_millis(30);
/// Without any answer for this long, the matchers are stalled and not overloaded.
const STALL_TIMEOUT: Duration = Duration::from_millis(350);
/// In a sustained overload, a backlog holds this fraction of its link's window.
const WINDOWS_PER_BACKLOG_DIVISOR: usize = 4;
/// The most orders of the backlogs that are refused at a time, so that answers and cancels do not wait.
const MAX_SHED_COUNT: usize = 1_024;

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
    intake: Intake<D::Caller>,
    intake_overload: OverloadDetector,
    /// By `call_id`, which is the order of execution, apart from cancels that run ahead.
    requests: BTreeMap<u64, Box<PendingRequest<D::Caller>>>,
    last_call_id: u64,
    /// The requests that each scan visits whatever their age: schedules, and those with an answer.
    watched_call_ids: BTreeSet<u64>,
    next_scan_at: MonotonicTime,
    sequencer: Sequencer,
    probes: ProbeSchedule,
    /// These requests follow their accounts' requests in `requests`.
    backlogs: Backlogs<D::Caller>,
    congestion: Congestion,
    /// The later of the last answer to a request and the last time without a started request.
    served_at: MonotonicTime,
    /// The total time without a usable link or with stalled matchers, up to `outage_seen_at`.
    outage_duration: Duration,
    /// The last check for such an outage, if it found one.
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
            intake: Intake::new(),
            intake_overload: OverloadDetector::default(),
            requests: BTreeMap::new(),
            last_call_id: PROBE_CALL_ID,
            watched_call_ids: BTreeSet::new(),
            next_scan_at: now,
            sequencer: Sequencer::default(),
            probes: ProbeSchedule::new(options.silence_timeout),
            backlogs,
            congestion: Congestion::new(link_count),
            served_at: now,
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

    /// Returns how long the driver should collect submissions after `start_submissions`.
    pub fn get_write_interval(&self) -> Option<Duration> {
        self.congestion.get_write_interval().filter(|_| !self.has_submissions())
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

    fn get_overtaking_rule(&self, now: MonotonicTime) -> OvertakingRule {
        let oldest_started = self.requests.first_key_value().map(|(_, it)| &it.submission);
        let is_delayed = |it: &Submission<_>| now - it.queued_at >= CONGESTION_DELAY;
        let request_count =
            self.requests.len() + self.backlogs.count_requests() + self.intake.count_submissions();
        let is_congested = request_count >= MIN_CONGESTED_REQUEST_COUNT
            && oldest_started.into_iter().chain(self.intake.get_oldest()).any(is_delayed);
        OvertakingRule {
            is_enabled: self.router.options.permits_cancel_overtaking,
            is_congested,
            now,
        }
    }

    /// Each request must have a valid number of actions. Nothing is sent before `start_submissions`.
    pub fn add_submissions(
        &mut self,
        submissions: impl IntoIterator<Item = Submission<D::Caller>>,
    ) {
        submissions.into_iter().for_each(|submission| self.intake.push_submission(submission));
    }

    /// Starts the oldest `STEP_CAPACITY` submissions, and any cancels that may pass the rest. If they
    /// keep arriving faster, that overload refuses orders, as that of a backlog does.
    pub fn start_submissions(&mut self, clocks: Clocks) {
        let (now, max_burst) = (clocks.now, self.get_max_burst(clocks.now));
        let rule = self.get_overtaking_rule(now);
        if self.intake.count_submissions() > STEP_CAPACITY {
            let cancels = self.intake.extract_passing_cancels(rule);
            cancels.into_iter().for_each(|cancel| self.accept_submission(cancel, clocks, rule));
        }
        for _ in 0..STEP_CAPACITY {
            let Some(submission) = self.intake.pop_oldest() else { break };
            let (request, queued_at) = (&submission.request.request, submission.queued_at);
            // The driver may have been unable to run for much of the burst.
            self.intake_overload.start_burst(queued_at);
            if self.intake_overload.should_refuse(request, queued_at, max_burst, now) {
                self.router.driver.report_outcome(submission.caller, request, Err(OVERLOAD_ERROR));
            } else {
                self.accept_submission(submission, clocks, rule);
            }
        }
        if self.intake.is_empty() {
            self.intake_overload.end_burst();
        }
    }

    fn accept_submission(
        &mut self,
        submission: Submission<D::Caller>,
        clocks: Clocks,
        rule: OvertakingRule,
    ) {
        self.has_relayed_requests |= submission.source_id.is_some();
        let mut pending = Box::new(PendingRequest::new(submission, clocks));
        pending.earlier_outage_duration = self.outage_duration;
        self.router.retain_route(&pending);
        self.route_request(pending, rule);
    }

    /// Sends a request that has had no attempt, appends it to its link's backlog, or refuses it.
    fn route_request(&mut self, mut pending: Box<PendingRequest<D::Caller>>, rule: OvertakingRule) {
        let account = pending.get_account();
        let overtaking = rule.classify_submission(&pending.submission);
        if !self.backlogs.permits_overtaking(pending.get_request(), overtaking) {
            let index = (self.backlogs.find_link_index(account))
                .unwrap_or_else(|| self.router.select_pacing_link(account));
            if self.backlogs.has_requests(index) || !self.may_start(index, &pending) {
                let max_length =
                    self.router.links[index].delay_window.get_size() / WINDOWS_PER_BACKLOG_DIVISOR;
                if !pending.is_cancel_only()
                    && self.backlogs.refuses_arrival(index, max_length, rule.now)
                {
                    self.router.links[index].delay_window.record_overload(rule.now);
                    return self.report_outcome(pending, Err(OVERLOAD_ERROR));
                }
                pending.wait_for_window();
                return self.backlogs.push_request(index, pending);
            }
        }
        self.start_request(pending, rule);
    }

    /// While no link is usable, some requests wait for one as started requests.
    fn may_start(&self, link_index: usize, pending: &PendingRequest<D::Caller>) -> bool {
        let link = &self.router.links[link_index];
        // A relay's users must not wait for each other, and the matcher's queue is fair to them.
        let is_paced = pending.has_session() && pending.submission.source_id.is_none();
        let has_capacity = link.has_capacity_for(&pending.submission.request)
            && (!is_paced
                || link.count_unanswered() < link.delay_window.get_size()
                || pending.is_cancel_only());
        let is_beyond_windows = || {
            let usable_links = self.router.links.iter().filter(|link| link.is_usable);
            self.requests.len()
                >= usable_links.map(|link| link.delay_window.get_size()).sum::<usize>()
                    + link.delay_window.get_size()
        };
        match (pending.is_cancel_only(), link.is_usable) {
            (true, is_usable) => !is_usable || has_capacity,
            (false, true) => has_capacity && !self.has_resend_backlog(),
            (false, false) => !((is_paced && is_beyond_windows()) || self.has_resend_backlog()),
        }
    }

    fn has_resend_backlog(&self) -> bool {
        let Some(excess_count) = self.requests.len().checked_sub(MAX_UNSENT_STARTED_COUNT) else {
            return false;
        };
        let usable_links = self.router.links.iter().filter(|link| link.is_usable);
        excess_count >= usable_links.map(Link::count_unanswered).sum()
    }

    fn start_request(&mut self, mut pending: Box<PendingRequest<D::Caller>>, rule: OvertakingRule) {
        let now = rule.now;
        if self.held_origins.contains_origin(&pending, now) {
            return self.report_outcome(pending, Err(HELD_ORIGIN_ERROR));
        }
        self.last_call_id += 1;
        pending.started_at = now;
        if self.has_settlement_backlog {
            pending.backlog_countdown = self.router.thresholds.rejection_count;
        }
        if self.requests.is_empty() {
            self.served_at = now;
        }
        let overtaking = rule.classify_submission(&pending.submission);
        pending.passes_own_orders = overtaking == Overtaking::Sessions;
        self.sequencer.add_request(self.last_call_id, &mut pending, overtaking);
        self.router.offer_request(&mut self.sequencer, self.last_call_id, &mut pending, now);
        if pending.trigger_at.is_some() {
            self.watched_call_ids.insert(self.last_call_id);
        }
        self.requests.insert(self.last_call_id, pending);
    }

    /// Refuses the overdue orders, and starts the requests for which a window has capacity.
    fn drain_backlogs(&mut self, now: MonotonicTime) {
        let (max_burst, rule) = (self.get_max_burst(now), self.get_overtaking_rule(now));
        let is_stalled = !self.requests.is_empty() && now - self.served_at >= STALL_TIMEOUT;
        let is_outage = is_stalled || !self.router.has_usable_link();
        let seen_at = std::mem::replace(&mut self.outage_seen_at, is_outage.then_some(now));
        self.outage_duration += now - seen_at.unwrap_or(now);
        self.backlogs.set_outage(is_outage, now);
        self.backlogs.sample_length(now);
        // A failed link's backlog shares the other links' windows, so the oldest request goes first.
        let get_head = |session: &Self, index| {
            Reverse((session.backlogs.get_oldest(index).map_or(now, |it| it.submitted_at), index))
        };
        let mut shed_count = 0;
        let indexes = 0..self.router.links.len();
        let mut heads: BinaryHeap<_> = indexes.map(|index| get_head(self, index)).collect();
        while let Some(Reverse((_, index))) = heads.pop() {
            if shed_count < MAX_SHED_COUNT
                && let Some(pending) = self.backlogs.pop_overdue(index, max_burst, now)
            {
                shed_count += 1;
                let error = pending.create_expiry_error();
                self.report_outcome(pending, Err(error));
            } else if let Some(oldest) = self.backlogs.get_oldest(index)
                && let link_index = self.router.select_pacing_link(oldest.get_account())
                && self.may_start(link_index, oldest)
            {
                let pending = self.backlogs.pop_oldest(index);
                self.start_request(pending, rule);
            } else {
                continue;
            }
            heads.push(get_head(self, index));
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
        let rule = self.get_overtaking_rule(now);
        unsent.into_iter().for_each(|pending| self.route_request(pending, rule));
    }

    pub fn handle_tick(&mut self, now: MonotonicTime) {
        let is_busy = !self.is_idle();
        let oldest_wait = self.requests.values().next().map(|oldest| now - oldest.submitted_at);
        let oldest_wait = is_busy.then(|| oldest_wait.unwrap_or_default());
        self.router.poll_links(|link| self.probes.get_interval(link, oldest_wait), now);
        let scanned_call_ids = self.start_scan(now);
        let has_moved_account = self.apply_timeouts(&scanned_call_ids, now);
        self.end_blocking_rejections(now);
        self.refuse_held_orders(now);
        self.end_cancelled_orders(now);
        let rule = self.get_overtaking_rule(now);
        for cancel in self.backlogs.advance_cancels(rule) {
            self.start_request(cancel, rule);
        }
        self.release_overdue_cancels(now);
        match has_moved_account || self.router.links.iter().any(|link| link.has_new_failure) {
            true => self.resend_requests(now),
            false => self.resend_selected_requests(scanned_call_ids, now),
        }
        self.drain_backlogs(now);
        if is_busy && !self.router.has_usable_link() {
            self.router.driver.request_ledger_refresh();
        }
    }

    /// Returns, in ascending order, the requests that may have a timeout or a retry due. Under load, most
    /// get their outcome before any scan has visited them.
    fn start_scan(&mut self, now: MonotonicTime) -> Vec<u64> {
        if now < self.next_scan_at {
            return Vec::new();
        }
        let min_age = MIN_SCANNED_AGE.min(self.router.options.attempt_timeout);
        let old_requests =
            self.requests.iter().take_while(|(_, it)| now - it.started_at >= min_age);
        let mut call_ids: Vec<_> = old_requests.map(|(call_id, _)| *call_id).collect();
        call_ids.extend(self.watched_call_ids.range(call_ids.last().map_or(0, |last| last + 1)..));
        self.next_scan_at = now + SCAN_INTERVAL_PER_REQUEST * call_ids.len() as u32;
        call_ids
    }

    /// Returns whether an account has left its link.
    fn apply_timeouts(&mut self, call_ids: &[u64], now: MonotonicTime) -> bool {
        let (mut expired_call_ids, mut slow_routes) = (Vec::new(), BTreeSet::new());
        let log_time = self.log_times.estimate_log_time(now);
        for call_id in call_ids {
            let pending = self.requests.get_mut(call_id).expect("the request is pending");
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
        for &(account, link_index) in &slow_routes {
            self.router.leave_link(account, link_index);
            for call_id in self.sequencer.iter_earlier(account, u64::MAX) {
                let pending = self.requests.get_mut(&call_id).expect("the request is pending");
                self.router.abandon_attempts(pending, Some(link_index));
            }
        }
        for call_id in expired_call_ids {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()), now);
        }
        !slow_routes.is_empty()
    }

    fn resend_requests(&mut self, now: MonotonicTime) {
        self.requests.values_mut().for_each(|pending| self.router.abandon_attempts(pending, None));
        self.end_held_origin_requests(now);
        self.start_resend(&self.sequencer.list_held_call_ids());
        for (call_id, pending) in &mut self.requests {
            self.router.offer_request(&mut self.sequencer, *call_id, pending, now);
        }
        self.sequencer.finish_resend();
        self.router.links.iter_mut().for_each(|link| link.has_new_failure = false);
    }

    /// Offers `call_ids` and the requests of the accounts on hold. While no link changes, those include
    /// every request that lacks its first attempt.
    fn resend_selected_requests(&mut self, mut call_ids: Vec<u64>, now: MonotonicTime) {
        self.end_held_origin_requests(now);
        let held_call_ids = self.sequencer.list_held_call_ids();
        self.start_resend(&held_call_ids);
        call_ids.extend(held_call_ids);
        call_ids.sort();
        call_ids.dedup();
        for call_id in call_ids {
            let Some(pending) = self.requests.get_mut(&call_id) else { continue };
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
        self.watched_call_ids.remove(&call_id);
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
