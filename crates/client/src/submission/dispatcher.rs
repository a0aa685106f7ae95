//! Applies submissions, responses and timeouts to the pending requests.
//!
//! Whenever a link changes state, all unsent requests are sent in submission order before any new
//! one. So each matcher receives an account's requests in order, and failover keeps that order.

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
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        directory: &'a Directory,
        events: EventSender,
        free_slot_count: &'a AtomicUsize,
    ) -> Self {
        let router = Router::new(directory, &events, Instant::now());
        let (requests, last_call_id) = (BTreeMap::new(), PROBE_CALL_ID);
        Self { router, events, free_slot_count, requests, last_call_id }
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn add_requests(&mut self, submissions: impl Iterator<Item = Submission>, now: Instant) {
        let wall_time = get_wall_time();
        for submission in submissions {
            let mut pending = PendingRequest::new(submission, wall_time, now);
            self.last_call_id += 1;
            self.router.retain_route(&pending);
            self.router.send_attempts(self.last_call_id, &mut pending, now);
            self.requests.insert(self.last_call_id, pending);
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
        self.router = router;
        self.resend_requests(now);
    }

    pub fn handle_tick(&mut self, now: Instant) {
        let (directory, is_busy) = (self.router.directory, !self.is_idle());
        for link in &mut self.router.links {
            link.poll(directory, &self.events, is_busy, now);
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
                pending.last_refusal = Some(reason);
                pending.delay_retry(now);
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
    }

    fn complete_request(&mut self, call_id: u64, outcome: RequestOutcome) {
        let pending = self.requests.remove(&call_id).expect("the request is pending");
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
