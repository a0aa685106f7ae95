//! Applies submissions, responses and timeouts to the pending requests.
//!
//! Whenever a link changes state, all unsent requests are sent in submission order before any new
//! one. `Sequencer` keeps each account's order, and `Router` chooses its matcher.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{
    AccountId, Action, BookGeneration, RequestError, RequestResult, SignedRequest,
    client_protocol::{CallError, Response, ServerFrame},
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{
    RequestOutcome, Submission,
    backlog::{Backlogs, OVERLOAD_QUEUE_DELAY, OverloadDetector},
    congestion::Congestion,
    link::{EventSender, Link, LinkTag, PROBE_CALL_ID},
    log_time::LogTimeSamples,
    pending::{Origin, PendingRequest},
    probes::ProbeSchedule,
    router::Router,
    sequencer::Sequencer,
};
use crate::{
    AttemptKind, RefusalReason, SubmitError, channel::ChannelEvent, directory::Directory,
    get_wall_time,
};

/// The limit on a cancel's wait behind orders that the matchers refuse.
const MAX_CANCEL_DELAY: Duration = Duration::from_millis(250);
/// While more started requests await a resend, new ones stay in the backlogs. Each resend visits all
/// started requests, so without a limit the client would stop reading answers in an overload. It is
/// above what a gateway admits, so that its users cannot block each other.
const MAX_UNSENT_STARTED_COUNT: usize = 16_384;
/// A scan takes up to 0.5 µs per pending request, so this interval limits scans to 5% of the task.
const SCAN_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(10);

const OVERLOAD_ERROR: SubmitError =
    SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded));
const HELD_KEY_ERROR: SubmitError =
    SubmitError::Refused(RefusalReason::Request(RequestError::PredecessorMissing));

/// What a response means for its request and its link.
enum Answer {
    Result(RequestResult),
    /// Concerns this request; it is retried after a delay.
    RequestRefused(RefusalReason),
    /// An earlier request was not taken; this one is retried after it.
    PredecessorMissing,
    /// Concerns the matcher; all its requests move.
    LinkRefused(RefusalReason),
}

impl From<Response> for Answer {
    fn from(response: Response) -> Self {
        use RequestError::{NoQuorum, NotActiveMatcher, Syncing};
        match response {
            Response::Request(Err(error @ (NoQuorum | NotActiveMatcher | Syncing))) => {
                Self::LinkRefused(RefusalReason::Request(error))
            }
            Response::Request(Err(RequestError::PredecessorMissing)) => Self::PredecessorMissing,
            Response::Request(Err(error)) if error.is_retryable() => {
                Self::RequestRefused(RefusalReason::Request(error))
            }
            Response::Request(result) => Self::Result(result),
            Response::Error(error @ CallError::Overloaded) => {
                Self::RequestRefused(RefusalReason::Call(error))
            }
            Response::Error(error) => Self::LinkRefused(RefusalReason::Call(error)),
            _ => Self::LinkRefused(RefusalReason::NoMatcherAvailable),
        }
    }
}

pub struct Dispatcher<'a> {
    router: Router<'a>,
    events: EventSender,
    free_slot_count: &'a AtomicUsize,
    /// By `call_id`, which is the order of execution, apart from cancels that run ahead.
    requests: BTreeMap<u64, Box<PendingRequest>>,
    last_call_id: u64,
    /// When `requests` were last scanned for timeouts.
    scanned_at: Instant,
    sequencer: Sequencer,
    probes: ProbeSchedule,
    /// These requests follow their accounts' requests in `requests`.
    backlogs: Backlogs,
    /// For the channel from the callers, which grows while this task lacks CPU time.
    channel_overload: OverloadDetector,
    congestion: Congestion,
    /// The total time without a usable link, up to `outage_seen_at`.
    outage_duration: Duration,
    /// The last check of the links, if none was usable.
    outage_seen_at: Option<Instant>,
    log_times: LogTimeSamples,
    /// Whether a matcher has answered `SettlementBacklog` since the last ack of a request without a cancel.
    has_settlement_backlog: bool,
    /// Whether any request has had a `withdrawal`. Other clients skip a scan in each tick.
    has_withdrawable_requests: bool,
    /// The origins of requests that ended as `Timeout` before their expiry, each with that time. Until
    /// then such a request could execute after a later one, so those of its origins are refused.
    /// That applies only within its generation, so one of a future generation blocks no current cancel.
    held_keys: BTreeMap<(AccountId, BookGeneration, Origin), Instant>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        directory: &'a Directory,
        events: EventSender,
        free_slot_count: &'a AtomicUsize,
    ) -> Self {
        let scanned_at = Instant::now();
        let router = Router::new(directory, &events, scanned_at);
        let (requests, last_call_id) = (BTreeMap::new(), PROBE_CALL_ID);
        let (sequencer, mut backlogs) = (Sequencer::default(), Backlogs::default());
        backlogs.set_link_count(router.links.len());
        let probes = ProbeSchedule::new(directory.options.silence_timeout);
        Self {
            congestion: Congestion::new(router.links.len()),
            log_times: LogTimeSamples::new(router.links.len()),
            router,
            probes,
            events,
            free_slot_count,
            requests,
            last_call_id,
            scanned_at,
            sequencer,
            backlogs,
            channel_overload: OverloadDetector::default(),
            outage_duration: Duration::ZERO,
            outage_seen_at: None,
            held_keys: BTreeMap::new(),
            has_settlement_backlog: false,
            has_withdrawable_requests: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.backlogs.is_empty()
    }

    pub fn are_matchers_busy(&self) -> bool {
        self.congestion.is_busy()
    }

    /// A matcher refuses only after it has queued a burst itself, so half of the time remains.
    fn is_overloaded(&self, now: Instant) -> bool {
        self.congestion.is_overloaded(self.router.directory.options.max_burst_duration / 2, now)
            || self.backlogs.count_overloaded_links(now) >= self.router.thresholds.rejection_count
            || self.channel_overload.is_overloaded(now)
    }

    fn get_max_burst(&self, now: Instant) -> Duration {
        match self.is_overloaded(now) {
            true => Duration::ZERO,
            false => self.router.directory.options.max_burst_duration,
        }
    }

    /// Takes each submission with the time at which it entered the channel. No cancel can pass an
    /// order there, so an overload of the channel refuses orders, as that of a backlog does.
    pub fn add_requests(
        &mut self,
        submissions: impl Iterator<Item = (Submission, Instant)>,
        is_channel_drained: bool,
        now: Instant,
    ) {
        let (wall_time, max_burst) = (get_wall_time(), self.get_max_burst(now));
        for (submission, queued_at) in submissions {
            let (SignedRequest { request, .. }, ..) = &submission;
            // This task may have been unable to run for much of the burst.
            self.channel_overload.start_burst(queued_at);
            if self.channel_overload.should_refuse(request, queued_at, max_burst, now) {
                let (.., on_outcome) = submission;
                self.free_slot_count.fetch_add(1, Relaxed);
                on_outcome(Err(OVERLOAD_ERROR));
                continue;
            }
            let mut pending = Box::new(PendingRequest::new(submission, wall_time, now));
            pending.earlier_outage_duration = self.outage_duration;
            self.has_withdrawable_requests |= pending.withdrawal.is_some();
            self.router.retain_route(&pending);
            self.route_request(pending, now);
        }
        if is_channel_drained {
            self.channel_overload.end_burst();
        }
    }

    /// Sends a request that has had no attempt, or appends it to its link's backlog.
    fn route_request(&mut self, mut pending: Box<PendingRequest>, now: Instant) {
        let account = pending.get_account();
        if !self.router.directory.options.permits_cancel_overtaking
            || !self.backlogs.permits_overtaking(&pending.request.request)
        {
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
    fn may_start(&self, link_index: usize, pending: &PendingRequest) -> bool {
        let link = &self.router.links[link_index];
        (!link.is_usable || link.has_capacity_for(&pending.request))
            && (pending.is_cancel_only() || !self.has_resend_backlog())
    }

    fn has_resend_backlog(&self) -> bool {
        let Some(excess_count) = self.requests.len().checked_sub(MAX_UNSENT_STARTED_COUNT) else {
            return false;
        };
        let usable_links = self.router.links.iter().filter(|link| link.is_usable);
        excess_count >= usable_links.map(Link::count_unanswered).sum()
    }

    fn start_request(&mut self, mut pending: Box<PendingRequest>, now: Instant) {
        if self.has_held_origin(&pending, now) {
            return self.report_outcome(pending, Err(HELD_KEY_ERROR));
        }
        self.last_call_id += 1;
        pending.started_at = now;
        if self.has_settlement_backlog {
            pending.backlog_countdown = self.router.thresholds.rejection_count;
        }
        let permits_overtaking = self.router.directory.options.permits_cancel_overtaking;
        self.sequencer.add_request(self.last_call_id, &mut pending, permits_overtaking);
        self.router.offer_request(&mut self.sequencer, self.last_call_id, &mut pending, now);
        self.requests.insert(self.last_call_id, pending);
    }

    /// Refuses the overdue orders, and starts the requests for which a window has capacity.
    fn drain_backlogs(&mut self, now: Instant) {
        let max_burst = self.get_max_burst(now);
        let is_outage = !self.router.links.iter().any(|link| link.is_usable);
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

    /// Moves every request to the directory's new matcher set.
    pub fn replace_links(&mut self, now: Instant) {
        let mut router = Router::new(self.router.directory, &self.events, now);
        self.router.links.iter_mut().for_each(|link| link.close(now));
        for pending in self.requests.values_mut() {
            self.router.abandon_attempts(pending);
            pending.forget_results();
            router.retain_route(pending);
        }
        self.congestion = Congestion::new(router.links.len());
        self.log_times = LogTimeSamples::new(router.links.len());
        self.router = router;
        let unsent = self.backlogs.take_requests();
        self.backlogs.set_link_count(self.router.links.len());
        unsent.iter().for_each(|pending| self.router.retain_route(pending));
        self.resend_requests(now);
        unsent.into_iter().for_each(|pending| self.route_request(pending, now));
    }

    pub fn handle_tick(&mut self, now: Instant) {
        let (directory, is_busy) = (self.router.directory, !self.is_idle());
        let oldest_wait = self.requests.values().next().map(|oldest| now - oldest.submitted_at);
        let oldest_wait = is_busy.then(|| oldest_wait.unwrap_or_default());
        for link in &mut self.router.links {
            link.poll(directory, &self.events, self.probes.get_interval(link, oldest_wait), now);
        }
        let is_scan_due =
            now >= self.scanned_at + SCAN_INTERVAL_PER_REQUEST * self.requests.len() as u32;
        if is_scan_due {
            self.apply_timeouts(now);
        }
        self.end_blocking_rejections();
        self.refuse_held_orders(now);
        self.end_withdrawn_orders();
        self.backlogs.promote_accounts(now);
        match is_scan_due || self.router.links.iter().any(|link| link.has_new_failure) {
            true => self.resend_requests(now),
            false => self.resend_held_requests(now),
        }
        self.drain_backlogs(now);
        if is_busy && !self.router.links.iter().any(|link| link.is_usable) {
            directory.refresh_signal.notify_one();
        }
    }

    fn apply_timeouts(&mut self, now: Instant) {
        self.scanned_at = now;
        let (mut expired_call_ids, mut slow_routes) = (Vec::new(), BTreeSet::new());
        let log_time = self.log_times.estimate_log_time(now);
        for (call_id, pending) in &mut self.requests {
            if let Some(log_time) = log_time {
                pending.extend_deadlines(log_time, now);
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
                self.router.abandon_attempts_on(pending, |index| index == link_index);
            }
        }
        for call_id in expired_call_ids {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()));
        }
    }

    /// Ends each rejected relayed request behind which another key and another source wait, since
    /// any key can name any account. `hold_key` then keeps the order of its own key and source.
    fn end_blocking_rejections(&mut self) {
        let call_ids = self.sequencer.list_held_call_ids();
        let mut later_origins: BTreeMap<_, (BTreeSet<_>, BTreeSet<_>)> = (call_ids.iter())
            .map(|call_id| &self.requests[call_id])
            .filter(|pending| pending.is_rejected_relay())
            .map(|pending| (pending.get_account(), Default::default()))
            .collect();
        if later_origins.is_empty() {
            return;
        }
        for call_id in call_ids.into_iter().rev() {
            let pending = &self.requests[&call_id];
            let Some((keys, source_ids)) = later_origins.get_mut(&pending.get_account()) else {
                continue;
            };
            keys.insert(pending.request.request.public_key);
            source_ids.insert(pending.source_id);
            if pending.is_rejected_relay() && keys.len() > 1 && source_ids.len() > 1 {
                self.complete_request(call_id, Err(pending.create_expiry_error()));
            }
        }
    }

    /// Ends the withdrawn orders that wait for a retry. Their source may have resent them through
    /// another client, whose later cancel does not wait for these copies.
    ///
    /// An order stays while a later request of its account and source does, since that one would
    /// otherwise execute before the resend. One with an open attempt gets the open-copy marker, as if
    /// a cancel waited for it. So this must follow `refuse_held_orders`, which resets `blocks_cancel`.
    fn end_withdrawn_orders(&mut self) {
        if !self.has_withdrawable_requests {
            return;
        }
        let outage = self.outage_seen_at.map(|_| RefusalReason::NoMatcherAvailable);
        let mut remaining_sources = foldhash::HashSet::default();
        for call_id in self.sequencer.list_held_call_ids().into_iter().rev() {
            let pending = self.requests.get_mut(&call_id).expect("the request is pending");
            let account = pending.get_account();
            let Some(reason) = self.sequencer.get_refusal(account).or(outage.as_ref()) else {
                continue;
            };
            let source = (account, pending.source_id);
            let is_withdrawn = !remaining_sources.contains(&source)
                && pending.withdrawal.as_ref().is_some_and(CancellationToken::is_cancelled)
                && !pending.request.request.actions.iter().any(Action::is_cancel)
                && self.backlogs.find_link_index(account).is_none();
            if is_withdrawn && !pending.may_have_executed() {
                self.complete_request(call_id, Err(SubmitError::Refused(reason.clone())));
            } else if is_withdrawn && outage.is_none() {
                pending.blocks_cancel = true;
            } else {
                remaining_sources.insert(source);
            }
        }
    }

    /// Refuses the orders that matchers keep refusing ahead of a cancel that may not pass them.
    /// In a sustained overload a retry would only be refused again, so no held order waits long.
    fn refuse_held_orders(&mut self, now: Instant) {
        let is_overloaded = self.is_overloaded(now);
        let overload = is_overloaded.then_some(RefusalReason::Request(RequestError::Overloaded));
        let mut blocked_accounts = foldhash::HashSet::default();
        // A settlement backlog also admits a request that has a cancel among other actions.
        let mut requoting_accounts = foldhash::HashSet::default();
        let mut refusals = Vec::new();
        for call_id in self.sequencer.list_held_call_ids().iter().rev() {
            let pending = self.requests.get_mut(call_id).expect("the request is pending");
            let account = pending.get_account();
            let has_cancel = pending.request.request.actions.iter().any(Action::is_cancel);
            let passes_backlog = has_cancel
                && (pending.backlog_countdown > 0
                    || (!pending.has_waivable_refusal
                        && self.sequencer.get_refusal(account)
                            == Some(&RefusalReason::Request(RequestError::SettlementBacklog))));
            pending.blocks_cancel = (!passes_backlog && blocked_accounts.contains(&account))
                || (!has_cancel && requoting_accounts.contains(&account));
            let Some(reason) = self.sequencer.get_refusal(account).or(overload.as_ref()) else {
                continue;
            };
            let is_overdue = is_overloaded
                && pending.results.is_empty()
                && now - pending.submitted_at >= OVERLOAD_QUEUE_DELAY;
            let is_delayed = !pending.may_run_ahead && now - pending.started_at >= MAX_CANCEL_DELAY;
            if has_cancel
                && is_delayed
                && *reason == RefusalReason::Request(RequestError::SettlementBacklog)
            {
                requoting_accounts.insert(account);
            }
            if pending.is_cancel_only() {
                if is_delayed {
                    blocked_accounts.insert(account);
                }
            } else if (is_overdue || pending.blocks_cancel) && !pending.may_have_executed() {
                refusals.push((*call_id, SubmitError::Refused(reason.clone())));
            }
        }
        for (call_id, error) in refusals.into_iter().rev() {
            self.complete_request(call_id, Err(error));
        }
    }

    /// Resends at most once, because a resend visits every pending request.
    pub fn handle_events(
        &mut self,
        events: impl Iterator<Item = ChannelEvent<LinkTag>>,
        now: Instant,
    ) {
        let mut has_link_change = false;
        events.for_each(|event| has_link_change |= self.handle_event(event, now));
        if has_link_change {
            self.resend_requests(now);
        }
        self.drain_backlogs(now);
    }

    /// Returns whether the link became usable or unusable.
    fn handle_event(&mut self, (tag, event): ChannelEvent<LinkTag>, now: Instant) -> bool {
        let index = tag.link_index;
        let Some(link) = self.router.links.get_mut(index).filter(|link| link.tag == tag) else {
            return false;
        };
        let was_usable = link.is_usable;
        match event {
            Ok(ServerFrame { call_id, response }) => {
                link.record_frame(call_id, now);
                if let Response::Status(status) = &response
                    && let Some(position) = status.log_position.filter(|_| status.accepts_requests)
                {
                    self.log_times.record_sample(index, position.log_time, now);
                }
                match call_id {
                    PROBE_CALL_ID => self.router.handle_status(index, &response, now),
                    _ => self.handle_response(index, call_id, response, now),
                }
            }
            Err(error) => {
                tracing::debug!(%error, "matcher link closed");
                link.close(now);
            }
        }
        self.router.links[index].is_usable != was_usable
    }

    fn handle_response(&mut self, index: usize, call_id: u64, response: Response, now: Instant) {
        // A matcher can guess the `call_id` of a request that went to another one.
        let pending = self.requests.get_mut(&call_id).filter(|pending| pending.awaits_link(index));
        let Some(pending) = pending else { return };
        self.router.report_attempt(pending, index, AttemptKind::Answered(&response));
        let may_execute = matches!(response, Response::Error(CallError::Unavailable { .. }));
        pending.record_answer(index, may_execute);
        pending.has_waivable_refusal = matches!(
            response,
            Response::Request(Err(RequestError::SettlementBacklog
                | RequestError::AllowanceExceeded { .. }
                | RequestError::Overloaded))
        );
        pending.backlog_countdown = pending.backlog_countdown.saturating_sub(1);
        match response {
            Response::Request(Err(RequestError::SettlementBacklog)) => {
                self.has_settlement_backlog = true
            }
            Response::Request(Ok(_)) if self.has_settlement_backlog => {
                self.has_settlement_backlog =
                    pending.request.request.actions.iter().any(Action::is_cancel);
            }
            _ => {}
        }
        self.probes.record_latency(now - pending.submitted_at);
        let account = pending.get_account();
        let answer = match response {
            // No retry can succeed soon, and waiting would block the account's other requests.
            Response::Request(result @ Err(RequestError::FutureGeneration { .. }))
                if pending.request.request.book_generation
                    > self.router.directory.get_cached_ledger().book_generation =>
            {
                Answer::Result(result)
            }
            // The order that the cancel removes may be a refused predecessor, which is retried.
            Response::Request(Err(RequestError::AllowanceExceeded { .. }))
                if pending.is_cancel_only()
                    && !pending.may_run_ahead
                    && self.sequencer.get_refusal(account).is_some()
                    && self.sequencer.iter_earlier(account, call_id).next().is_some() =>
            {
                Answer::PredecessorMissing
            }
            // Waiting it out would let one account fill a shared client's queue.
            Response::Request(result @ Err(RequestError::AllowanceExceeded { .. }))
                if !pending.may_have_executed() =>
            {
                Answer::Result(result)
            }
            response => Answer::from(response),
        };
        let max_burst = self.router.directory.options.max_burst_duration;
        // Matchers hold orders briefly after each stall, which is no reason to end those that awaited it.
        let outage_duration = self.outage_duration - pending.earlier_outage_duration;
        let may_refuse = (now - pending.submitted_at).saturating_sub(outage_duration) >= max_burst
            && !pending.is_cancel_only()
            && !pending.may_have_executed()
            && pending.results.is_empty();
        match answer {
            Answer::Result(result) => self.handle_result(index, call_id, result, now),
            Answer::PredecessorMissing => {
                let error = RefusalReason::Request(RequestError::PredecessorMissing);
                let reason = self.sequencer.get_refusal(account).cloned().unwrap_or(error);
                pending.last_refusal = Some(reason.clone());
                // Up to f matchers may refuse for a reason of their own, as after a restart.
                if reason == RefusalReason::Request(RequestError::SettlementBacklog) {
                    pending.backlog_countdown = self.router.thresholds.rejection_count;
                }
                self.sequencer.start_draining(account, None);
                if may_refuse && reason == RefusalReason::Request(RequestError::Overloaded) {
                    self.complete_request(call_id, Err(SubmitError::Refused(reason)));
                }
            }
            Answer::RequestRefused(reason) => {
                pending.last_refusal = Some(reason.clone());
                pending.delay_retry(now);
                self.sequencer.start_draining(account, Some(reason.clone()));
                if reason == RefusalReason::Request(RequestError::Overloaded) {
                    self.router.links[index].record_overload(now);
                    self.congestion.record_overload(index, now);
                    let refusal_count = pending.delay_count as usize;
                    if may_refuse && refusal_count >= self.router.thresholds.rejection_count {
                        self.complete_request(call_id, Err(SubmitError::Refused(reason)));
                    }
                }
            }
            Answer::LinkRefused(reason) => {
                if reason == RefusalReason::Request(RequestError::NotActiveMatcher) {
                    self.router.directory.refresh_signal.notify_one();
                }
                pending.last_refusal = Some(reason);
                self.router.suspend_link(index, now);
            }
        }
    }

    fn handle_result(&mut self, index: usize, call_id: u64, result: RequestResult, now: Instant) {
        let pending = self.requests.get_mut(&call_id).expect("the request is pending");
        let (account, may_run_ahead) = (pending.get_account(), pending.may_run_ahead);
        if let Err(RequestError::Expired { log_time }) = result {
            self.router.directory.report_log_time(log_time);
        }
        if let Ok(ack) = &result {
            let Directory { acked_heights, log_height, options, .. } = self.router.directory;
            if !options.requires_ack_quorum {
                acked_heights.record_ack(index, ack.log_height, log_height.get());
            }
            if self.router.record_ack(index, pending, now) {
                self.sequencer.start_draining(account, None);
            }
            self.congestion.record_ack(now - pending.started_at);
        } else if self.sequencer.has_successor(account, call_id) {
            self.sequencer.start_draining(account, None);
        }
        match pending.record_result(index, result, self.router.thresholds, now) {
            Some(outcome) => {
                if outcome.is_ok() && !may_run_ahead && self.sequencer.is_on_hold(account) {
                    self.end_overtaken_requests(account, call_id);
                }
                self.complete_request(call_id, outcome);
            }
            None => self.router.offer_request(&mut self.sequencer, call_id, pending, now),
        }
    }

    /// A request can fail in the log while its successor `call_id` executes. A retry would then
    /// execute out of order, so it gets none.
    fn end_overtaken_requests(&mut self, account: AccountId, call_id: u64) {
        let is_overtaken = |call_id: &u64| {
            let earlier = &self.requests[call_id];
            !earlier.may_have_executed() || (earlier.has_rejection() && !earlier.has_ack())
        };
        let overtaken: Vec<_> =
            self.sequencer.iter_earlier(account, call_id).filter(is_overtaken).collect();
        for call_id in overtaken {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()));
        }
    }

    fn resend_requests(&mut self, now: Instant) {
        self.requests.values_mut().for_each(|pending| self.router.abandon_attempts(pending));
        self.end_held_key_requests(now);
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
    fn resend_held_requests(&mut self, now: Instant) {
        self.end_held_key_requests(now);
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

    fn complete_request(&mut self, call_id: u64, outcome: RequestOutcome) {
        let pending = self.requests.remove(&call_id).expect("the request is pending");
        let has_failed = matches!(outcome, Err(SubmitError::Refused(_) | SubmitError::Rejected(_)));
        self.sequencer.remove_request(call_id, &pending, has_failed);
        if outcome == Err(SubmitError::Timeout) {
            self.hold_key(&pending);
        }
        self.report_outcome(pending, outcome);
    }

    fn has_held_origin(&self, pending: &PendingRequest, now: Instant) -> bool {
        pending.iter_origins().any(|it| self.held_keys.get(&it).is_some_and(|end| now < *end))
    }

    /// Holding the whole account would let anyone stall it through a shared client.
    fn hold_key(&mut self, pending: &PendingRequest) {
        let now = Instant::now();
        // A request that ends for one held origin can still execute, so its other origin is held too.
        let end = (pending.find_open_attempt_end())
            .or(self.has_held_origin(pending, now).then_some(pending.expiry_deadline));
        if let Some(end) = end.filter(|end| now < *end) {
            for origin in pending.iter_origins() {
                let held_end = self.held_keys.entry(origin).or_insert(end);
                *held_end = end.max(*held_end);
            }
        }
    }

    /// Ends the started requests of held keys, which precedes any resend.
    fn end_held_key_requests(&mut self, now: Instant) {
        self.held_keys.retain(|_, end| now < *end);
        let accounts: BTreeSet<_> = self.held_keys.keys().map(|(account, ..)| *account).collect();
        let call_ids: Vec<_> = (accounts.into_iter())
            .flat_map(|account| self.sequencer.iter_earlier(account, u64::MAX))
            .collect();
        // In ascending order, because ending a request can hold the origins of later ones.
        for call_id in call_ids {
            let pending = &self.requests[&call_id];
            // The answer to an attempt in flight is more useful than `Timeout`.
            if self.has_held_origin(pending, now)
                && pending.attempts.is_empty()
                && !pending.has_ack()
            {
                let error =
                    if pending.may_have_executed() { SubmitError::Timeout } else { HELD_KEY_ERROR };
                self.complete_request(call_id, Err(error));
            }
        }
    }

    fn report_outcome(&mut self, pending: Box<PendingRequest>, outcome: RequestOutcome) {
        let directory = self.router.directory;
        match &outcome {
            Ok(ack) if directory.options.requires_ack_quorum => {
                directory.log_height.raise_to(ack.log_height);
            }
            Err(
                SubmitError::OutcomeUnknown { .. }
                | SubmitError::Refused(RefusalReason::Request(RequestError::FutureGeneration {
                    ..
                })),
            ) => directory.refresh_signal.notify_one(),
            _ => {}
        }
        if let Err(SubmitError::Timeout | SubmitError::OutcomeUnknown { .. }) = outcome {
            directory.order_lookups.record_unknown_outcome(&pending.request.request);
        } else if let Ok(ack) = &outcome {
            directory.order_lookups.record_ack(&pending.request.request, ack);
        }
        self.router.release_route(&pending);
        self.free_slot_count.fetch_add(1, Relaxed);
        (pending.on_outcome)(outcome);
    }
}
