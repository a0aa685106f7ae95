//! Applies the matchers' frames to the links and the pending requests.

use bexley_types::{
    MonotonicTime, RequestError, RequestResult, RulesVersion,
    client_protocol::{CallError, Response, ServerFrame},
};

use super::ClientSession;
use crate::{
    AttemptKind, Driver, LinkTag, RefusalReason, SubmitError,
    conflicts::is_overdue_session_request, link::PROBE_CALL_ID, pending::PendingRequest,
};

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

/// Returns whether `pending` is a session's cancel that may remove an order without an outcome. One
/// of this client that ran ahead at once removes none.
fn may_cover_pending_order<Caller>(pending: &PendingRequest<Caller>, now: MonotonicTime) -> bool {
    let submission = &pending.submission;
    pending.is_cancel_only()
        && pending.get_request().get_session().is_some_and(|header| header.floor < header.sequence)
        && (submission.source_id.is_some()
            || !pending.is_ahead()
            || pending.passes_own_orders
            || is_overdue_session_request(submission, now))
}

impl<D: Driver> ClientSession<D> {
    /// `None` ends its connection. It resends at most once, because that visits every request.
    pub fn handle_frames(
        &mut self,
        frames: impl IntoIterator<Item = (LinkTag, Option<ServerFrame>)>,
        now: MonotonicTime,
    ) {
        let mut has_link_change = false;
        for (tag, frame) in frames {
            has_link_change |= self.handle_frame(tag, frame, now);
        }
        if has_link_change {
            self.resend_requests(now);
        }
        self.drain_backlogs(now);
    }

    /// Returns whether the link became usable or unusable.
    fn handle_frame(
        &mut self,
        tag: LinkTag,
        frame: Option<ServerFrame>,
        now: MonotonicTime,
    ) -> bool {
        let index = tag.link_index;
        let Some(link) = self.router.links.get_mut(index).filter(|link| link.tag == tag) else {
            return false;
        };
        let was_usable = link.is_usable;
        match frame {
            Some(ServerFrame { call_id, response }) => {
                link.record_frame(call_id, now);
                let is_ack = matches!(response, Response::Request(Ok(_)));
                self.router.cancel_latencies.record_answer(index, call_id, is_ack, now);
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
            None => link.close(&mut self.router.driver, now),
        }
        self.router.links[index].is_usable != was_usable
    }

    fn handle_response(
        &mut self,
        index: usize,
        call_id: u64,
        response: Response,
        now: MonotonicTime,
    ) {
        // A matcher can guess the `call_id` of a request that went to another one.
        let pending = self.requests.get_mut(&call_id).filter(|pending| pending.awaits_link(index));
        let Some(pending) = pending else { return };
        self.router.report_attempt(pending, index, AttemptKind::Answered(&response));
        let may_execute = matches!(response, Response::Error(CallError::Unavailable { .. }));
        pending.record_answer(index, may_execute);
        pending.backlog_countdown = pending.backlog_countdown.saturating_sub(1);
        match response {
            Response::Request(Err(RequestError::SettlementBacklog)) => {
                self.has_settlement_backlog = true
            }
            Response::Request(Ok(_)) if self.has_settlement_backlog => {
                self.has_settlement_backlog = pending.has_cancel();
            }
            _ => {}
        }
        self.probes.record_latency(now - pending.submitted_at);
        let answer = self.classify_response(call_id, response, now);
        if !matches!(answer, Answer::LinkRefused(_)) {
            self.served_at = now;
        }
        match answer {
            Answer::Result(result) => self.handle_result(index, call_id, result, now),
            Answer::PredecessorMissing => self.handle_missing_predecessor(call_id, now),
            Answer::RequestRefused(reason) => self.handle_refusal(index, call_id, reason, now),
            Answer::LinkRefused(reason) => {
                if reason == RefusalReason::Request(RequestError::NotActiveMatcher) {
                    self.router.driver.request_ledger_refresh();
                }
                let pending = self.requests.get_mut(&call_id).expect("the request is pending");
                pending.record_refusal(reason);
                self.router.suspend_link(index, now);
            }
        }
        if self.requests.contains_key(&call_id) {
            self.watched_call_ids.insert(call_id);
        }
    }

    fn classify_response(&self, call_id: u64, response: Response, now: MonotonicTime) -> Answer {
        let Response::Request(Err(error)) = response else { return response.into() };
        let (pending, driver) = (&self.requests[&call_id], &self.router.driver);
        let (request, account) = (pending.get_request(), pending.get_account());
        match error {
            // No retry can succeed soon, and waiting would block the account's other requests.
            RequestError::FutureGeneration { .. }
                if request.book_generation > driver.get_book_generation() =>
            {
                Answer::Result(Err(error))
            }
            // This matcher has not executed the activation yet.
            RequestError::UnsupportedAction { required_version: RulesVersion::V4 }
                if driver.has_sessions() =>
            {
                Answer::RequestRefused(RefusalReason::Request(error))
            }
            // The order that the cancel removes may be a refused predecessor, which is retried.
            RequestError::AllowanceExceeded { .. }
                if pending.is_cancel_only()
                    && !pending.is_ahead()
                    && self.sequencer.get_refusal(account).is_some()
                    && self.sequencer.iter_earlier(account, call_id).next().is_some() =>
            {
                Answer::PredecessorMissing
            }
            // Matchers take a cancel for an order that has not arrived, but only at a low rate.
            RequestError::AllowanceExceeded { .. } if may_cover_pending_order(pending, now) => {
                response.into()
            }
            // Waiting it out would let one account fill a shared client's queue.
            RequestError::AllowanceExceeded { .. } if !pending.may_have_executed() => {
                Answer::Result(Err(error))
            }
            _ => response.into(),
        }
    }

    /// Returns whether `pending` is an order that has met `reason` for longer than a burst lasts.
    fn is_burst_over(
        &self,
        pending: &PendingRequest<D::Caller>,
        reason: &RefusalReason,
        now: MonotonicTime,
    ) -> bool {
        // Matchers hold orders briefly after each stall, which is no reason to end those that awaited it.
        let outage_duration = self.outage_duration - pending.earlier_outage_duration;
        let wait = (now - pending.submitted_at).saturating_sub(outage_duration);
        matches!(
            reason,
            RefusalReason::Request(RequestError::Overloaded | RequestError::DiskSpaceLow)
        ) && wait >= self.router.options.max_burst_duration
            && !pending.is_cancel_only()
            && !pending.may_have_executed()
            && pending.results.is_empty()
    }

    fn handle_missing_predecessor(&mut self, call_id: u64, now: MonotonicTime) {
        let pending = self.requests.get_mut(&call_id).expect("the request is pending");
        let error = RefusalReason::Request(RequestError::PredecessorMissing);
        let reason = self.sequencer.get_refusal(pending.get_account()).cloned().unwrap_or(error);
        pending.record_refusal(reason.clone());
        // Up to f matchers may refuse for a reason of their own, as after a restart.
        if reason == RefusalReason::Request(RequestError::SettlementBacklog) {
            pending.backlog_countdown = self.router.thresholds.rejection_count;
        }
        self.sequencer.start_draining(pending.get_account(), None);
        if self.is_burst_over(&self.requests[&call_id], &reason, now) {
            self.complete_request(call_id, Err(SubmitError::Refused(reason)), now);
        }
    }

    fn handle_refusal(
        &mut self,
        index: usize,
        call_id: u64,
        reason: RefusalReason,
        now: MonotonicTime,
    ) {
        let pending = self.requests.get_mut(&call_id).expect("the request is pending");
        pending.delay_retry(reason.clone(), now);
        self.sequencer.start_draining(pending.get_account(), Some(reason.clone()));
        if reason == RefusalReason::Request(RequestError::Overloaded) {
            self.router.links[index].record_overload(now);
            self.congestion.record_overload(index, now);
        }
        if pending.delay_count as usize >= self.router.thresholds.rejection_count
            && self.is_burst_over(&self.requests[&call_id], &reason, now)
        {
            self.complete_request(call_id, Err(SubmitError::Refused(reason)), now);
        }
    }

    fn handle_result(
        &mut self,
        index: usize,
        call_id: u64,
        result: RequestResult,
        now: MonotonicTime,
    ) {
        let pending = self.requests.get_mut(&call_id).expect("the request is pending");
        let (account, may_run_ahead) = (pending.get_account(), pending.is_ahead());
        if let Err(RequestError::Expired { log_time }) = result {
            self.router.driver.report_log_time(log_time);
        }
        if let Ok(ack) = &result {
            self.router.driver.report_ack_height(index, ack.log_height);
            let delay_window = &mut self.router.links[index].delay_window;
            delay_window.record_height(ack.log_height, now - pending.started_at, now);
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
                    self.end_overtaken_requests(call_id, now);
                }
                self.complete_request(call_id, outcome, now);
            }
            None => self.router.offer_request(&mut self.sequencer, call_id, pending, now),
        }
    }

    /// A request can fail in the log while its successor `call_id` executes. A retry would then
    /// execute out of order, so it gets none. A session's cancel is retried, because the ack and a
    /// rejection may be a Byzantine matcher's. If it runs late, it spares a successor of its own session.
    fn end_overtaken_requests(&mut self, call_id: u64, now: MonotonicTime) {
        let account = self.requests[&call_id].get_account();
        let is_overtaken = |call_id: &u64| {
            let earlier = &self.requests[call_id];
            let is_session_cancel =
                earlier.get_request().get_session().is_some() && earlier.has_cancel();
            !is_session_cancel
                && (!earlier.may_have_executed() || (earlier.has_rejection() && !earlier.has_ack()))
        };
        let overtaken: Vec<_> =
            self.sequencer.iter_earlier(account, call_id).filter(is_overtaken).collect();
        for call_id in overtaken {
            self.complete_request(call_id, Err(self.requests[&call_id].create_expiry_error()), now);
        }
    }
}
