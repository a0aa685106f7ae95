//! Applies submissions, responses and timeouts to the pending requests.
//!
//! Whenever a link changes state, all unsent requests are sent in submission order before any new
//! one. So each matcher receives an account's requests in order, and failover keeps that order.
//! Only a cancel overtakes the orders in a backlog.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bexley_types::{
    RequestError, RequestResult,
    client_protocol::{CallError, Response, ServerFrame},
};
use tokio::time::Instant;

use super::{
    RequestOutcome, Submission,
    backlog::Backlog,
    link::{EventSender, Link, LinkTag, PROBE_CALL_ID},
    pending::PendingRequest,
    router::Router,
};
use crate::{
    AttemptKind, RefusalReason, SubmitError, channel::ChannelEvent, directory::Directory,
    get_wall_time,
};

/// What a response means for its request and its link.
enum Answer {
    Result(RequestResult),
    /// Concerns this request; it is retried after a delay.
    RequestRefused(RefusalReason),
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
    /// By `call_id`, which is the submission order.
    requests: BTreeMap<u64, PendingRequest>,
    last_call_id: u64,
    /// One per link. These orders are newer than their accounts' orders in `requests`.
    backlogs: Vec<Backlog>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        directory: &'a Directory,
        events: EventSender,
        free_slot_count: &'a AtomicUsize,
    ) -> Self {
        let router = Router::new(directory, &events, Instant::now());
        let (requests, last_call_id) = (BTreeMap::new(), PROBE_CALL_ID);
        let backlogs = router.links.iter().map(|_| Backlog::default()).collect();
        Self { router, events, free_slot_count, requests, last_call_id, backlogs }
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.backlogs.iter().all(|backlog| backlog.requests.is_empty())
    }

    pub fn add_requests(&mut self, submissions: impl Iterator<Item = Submission>, now: Instant) {
        let wall_time = get_wall_time();
        for submission in submissions {
            let pending = PendingRequest::new(submission, wall_time, now);
            self.router.retain_route(&pending);
            self.route_request(pending, now);
        }
    }

    /// Sends a request that has had no attempt, or appends it to its link's backlog.
    fn route_request(&mut self, mut pending: PendingRequest, now: Instant) {
        let signed = &pending.request;
        if !signed.request.is_cancel_only()
            && let Some(index) = self.router.select_link(signed.request.account)
            && let Backlog { requests, .. } = &mut self.backlogs[index]
            && !(requests.is_empty() && self.router.links[index].has_capacity_for(signed))
        {
            pending.wait_for_window();
            return requests.push_back(pending);
        }
        self.start_request(pending, now);
    }

    fn start_request(&mut self, mut pending: PendingRequest, now: Instant) {
        self.last_call_id += 1;
        self.router.send_attempts(self.last_call_id, &mut pending, now);
        self.requests.insert(self.last_call_id, pending);
    }

    /// Refuses the overdue orders, and sends those for which a window has capacity.
    fn drain_backlogs(&mut self, now: Instant) {
        let max_burst = self.router.directory.options.max_burst_duration;
        for index in 0..self.backlogs.len() {
            while let Some(pending) = self.backlogs[index].pop_overdue(max_burst, now) {
                let error = pending.create_expiry_error();
                self.report_outcome(pending, Err(error));
            }
            while let Some(pending) = (self.backlogs[index].requests)
                .pop_front_if(|oldest| self.router.links[index].has_capacity_for(&oldest.request))
            {
                self.start_request(pending, now);
            }
        }
    }

    /// Empties every backlog, and returns the requests in submission order.
    fn take_backlogs(&mut self) -> Vec<PendingRequest> {
        let backlogs = self.backlogs.iter_mut();
        let mut unsent: Vec<_> = backlogs.flat_map(|backlog| backlog.requests.drain(..)).collect();
        unsent.sort_by_key(|pending| pending.submitted_at);
        unsent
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
        self.router = router;
        let unsent = self.take_backlogs();
        self.backlogs.resize_with(self.router.links.len(), Backlog::default);
        unsent.iter().for_each(|pending| self.router.retain_route(pending));
        self.resend_requests(now);
        unsent.into_iter().for_each(|pending| self.route_request(pending, now));
    }

    pub fn handle_tick(&mut self, now: Instant) {
        let (directory, is_busy) = (self.router.directory, !self.is_idle());
        // Probing idle links for every request would multiply a light client's traffic. They are
        // probed once a failover is likely, so that it skips every silent matcher at once.
        let may_fail_over = self.requests.first_key_value().is_some_and(|(_, oldest)| {
            now - oldest.submitted_at >= directory.options.silence_timeout / 2
        });
        for link in &mut self.router.links {
            let is_link_busy = may_fail_over || (is_busy && link.needs_probes());
            link.poll(directory, &self.events, is_link_busy, now);
        }
        let mut expired_call_ids = Vec::new();
        for (call_id, pending) in &self.requests {
            if now >= pending.deadline {
                expired_call_ids.push(*call_id);
            }
            for attempt in pending.attempts.iter().filter(|attempt| now >= attempt.timeout_at) {
                self.router.suspend_link(attempt.link_index, now);
            }
        }
        for call_id in expired_call_ids {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()));
        }
        self.resend_requests(now);
        self.drain_backlogs(now);
        if is_busy && !self.router.links.iter().any(|link| link.is_usable) {
            directory.refresh_signal.notify_one();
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
        match Answer::from(response) {
            Answer::Result(result) => {
                if let Ok(ack) = &result {
                    let Directory { acked_heights, log_height, options, .. } =
                        self.router.directory;
                    if !options.requires_ack_quorum {
                        acked_heights.record_ack(index, ack.log_height, log_height.get());
                    }
                    self.router.links[index].record_ack();
                }
                match pending.record_result(index, result, self.router.thresholds) {
                    Some(outcome) => self.complete_request(call_id, outcome),
                    None => self.router.send_attempts(call_id, pending, now),
                }
            }
            Answer::RequestRefused(reason) => {
                let is_overloaded = reason == RefusalReason::Request(RequestError::Overloaded);
                pending.last_refusal = Some(reason.clone());
                pending.delay_retry(now);
                if is_overloaded {
                    self.router.links[index].record_overload();
                    let max_burst = self.router.directory.options.max_burst_duration;
                    if pending.delay_count as usize >= self.router.thresholds.rejection_count
                        && now - pending.submitted_at >= max_burst
                        && !pending.may_have_executed()
                        && pending.results.is_empty()
                    {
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

    fn resend_requests(&mut self, now: Instant) {
        self.router.links.iter_mut().for_each(Link::reopen_window);
        for (call_id, pending) in &mut self.requests {
            self.router.abandon_attempts(pending);
            self.router.send_attempts(*call_id, pending, now);
        }
        let mut is_misrouted = false;
        for (link, backlog) in self.router.links.iter_mut().zip(&self.backlogs) {
            is_misrouted |=
                std::mem::take(&mut link.has_new_failure) && !backlog.requests.is_empty();
        }
        if is_misrouted {
            self.take_backlogs().into_iter().for_each(|pending| self.route_request(pending, now));
        }
    }

    fn complete_request(&mut self, call_id: u64, outcome: RequestOutcome) {
        let pending = self.requests.remove(&call_id).expect("the request is pending");
        self.report_outcome(pending, outcome);
    }

    fn report_outcome(&mut self, pending: PendingRequest, outcome: RequestOutcome) {
        let directory = self.router.directory;
        match &outcome {
            Ok(ack) if directory.options.requires_ack_quorum => {
                directory.log_height.raise_to(ack.log_height);
            }
            Err(SubmitError::OutcomeUnknown { .. }) => directory.refresh_signal.notify_one(),
            _ => {}
        }
        self.router.release_route(&pending);
        self.free_slot_count.fetch_add(1, Relaxed);
        (pending.on_outcome)(outcome);
    }
}
