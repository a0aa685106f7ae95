//! One request without an outcome, and the rules that give it one.
//!
//! A rejection needs f + 1 matchers, because one may be behind or Byzantine. A request with an
//! unanswered attempt is never reported as refused, because that attempt may have executed.

use std::{mem::discriminant, time::Duration};

use bexley_types::{
    AccountId, Action, BookGeneration, Ed25519PublicKey, MonotonicTime, Request, RequestError,
    RequestResult, Timestamp,
};

use crate::{
    Clocks, LinkTag, RefusalReason, RequestOutcome, Submission, SubmitError, compute_backoff,
};

/// The time after `expires_at` in which a last ack may arrive.
const EXPIRY_GRACE: Duration = Duration::from_secs(1);
/// The time before the deadline that a refused request's last retry leaves for its answers. Without
/// them, its outcome would be unknown.
const LAST_RETRY_MARGIN: Duration = Duration::from_millis(750);
/// Above the longest valid lifetime, which the matchers enforce.
const MAX_LIFETIME: Duration = Duration::from_secs(120);
/// Under sustained overload the oldest waiting request is about to expire. Sending it would leave
/// no capacity for requests that can still execute.
const MIN_LIFETIME_AFTER_WAITING: Duration = Duration::from_millis(500);
/// How long a relayed request that is rejected waits for the answer to an earlier attempt, which may
/// still execute. A request of another key and source ends the wait earlier.
const MAX_OPEN_ATTEMPT_WAIT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The number of matchers that must give equal results.
#[derive(Clone, Copy)]
pub struct Thresholds {
    pub ack_count: usize,
    pub rejection_count: usize,
}

pub struct Attempt {
    pub link_index: usize,
    pub timeout_at: MonotonicTime,
    /// When only its account leaves the link.
    pub account_timeout_at: Option<MonotonicTime>,
}

/// What requests of one account can have in common, so that one party sent them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Key(Ed25519PublicKey),
    Source(u64),
}

/// Where a request stands among those of its account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Position {
    /// It is in a backlog, and has had no attempt.
    Queued,
    /// Its attempts name its predecessors.
    InOrder,
    /// Like `InOrder`, and an overdue cancel waits for it.
    BlockingCancel,
    /// Like `BlockingCancel`, but the cancel has passed it. It needs a result all the same, because
    /// its successors wait for it.
    Overtaken,
    /// A cancel whose attempts name no predecessor.
    Ahead,
}

/// What the answers so far say about the request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Validity {
    Presumed,
    /// f + 1 matchers have rejected it for a reason that can pass.
    NotYetValid,
}

/// The last reason for which the request was not taken.
pub struct Refusal {
    pub reason: RefusalReason,
    /// Whether the last answer was a refusal that matchers waive for an unacknowledged attempt.
    pub is_waivable: bool,
}

pub struct PendingRequest<Caller> {
    pub submission: Submission<Caller>,
    /// These three spare a scan the cache miss of reading the actions.
    has_session: bool,
    has_cancel: bool,
    is_cancel_only: bool,
    pub position: Position,
    /// Whether it is a cancel that was allowed to pass the orders that it removes.
    pub passes_own_orders: bool,
    validity: Validity,
    pub submitted_at: MonotonicTime,
    /// The session's `outage_duration` at `submitted_at`.
    pub earlier_outage_duration: Duration,
    /// When it left the backlog.
    pub started_at: MonotonicTime,
    pub deadline: MonotonicTime,
    /// The first value of `deadline`, which a rejection can advance.
    pub expiry_deadline: MonotonicTime,
    /// The least value of `expiry_deadline`, from the local clock.
    local_deadline: MonotonicTime,
    /// Set once it has waited for a window. It is refused if no matcher has taken it by then.
    send_deadline: MonotonicTime,
    /// When the cancel that it schedules is due.
    pub trigger_at: Option<MonotonicTime>,
    pub retry_at: MonotonicTime,
    /// The attempts that await an answer.
    pub attempts: Vec<Attempt>,
    /// Each link's ack or rejection.
    pub results: Vec<(usize, RequestResult)>,
    /// Attempts sent minus answers received.
    pub unanswered_count: u32,
    /// The connection of each abandoned attempt that has no answer yet.
    abandoned_links: Vec<LinkTag>,
    pub delay_count: u32,
    /// After this many other answers, a settlement backlog no longer counts as the reason for its wait.
    pub backlog_countdown: usize,
    pub last_refusal: Option<Refusal>,
}

fn are_results_equal(left: &RequestResult, right: &RequestResult) -> bool {
    match (left, right) {
        // An error's fields hold the answering matcher's log time.
        (Err(left), Err(right)) => discriminant(left) == discriminant(right),
        _ => left == right,
    }
}

/// An open attempt may reach the log after the account, the key or the time is right.
fn can_become_valid(error: &RequestError) -> bool {
    use RequestError::{ExpiryTooFar, UnauthorizedKey, UnknownAccount};
    matches!(error, UnknownAccount { .. } | UnauthorizedKey { .. } | ExpiryTooFar { .. })
}

impl<Caller> PendingRequest<Caller> {
    pub fn new(submission: Submission<Caller>, clocks: Clocks) -> Self {
        let (request, now) = (&submission.request.request, clocks.now);
        let lifetime = Duration::from_micros(request.expires_at.get_us_since(clocks.wall_time));
        let deadline = now + lifetime.min(MAX_LIFETIME) + EXPIRY_GRACE;
        let trigger_at = request.get_actions().iter().find_map(|action| match action {
            Action::ScheduleCancelAll { trigger_at }
            | Action::ScheduleSessionCancel { trigger_at } => *trigger_at,
            _ => None,
        });
        Self {
            has_session: request.get_session().is_some(),
            has_cancel: request.get_actions().iter().any(Action::is_cancel),
            is_cancel_only: request.is_cancel_only(),
            submission,
            position: Position::Queued,
            passes_own_orders: false,
            validity: Validity::Presumed,
            submitted_at: now,
            earlier_outage_duration: Duration::ZERO,
            started_at: now,
            deadline,
            expiry_deadline: deadline,
            local_deadline: deadline,
            send_deadline: MonotonicTime::MAX,
            trigger_at: trigger_at.map(|time| now.add_us(time.get_us_since(clocks.log_time))),
            retry_at: now,
            attempts: Vec::new(),
            results: Vec::new(),
            unanswered_count: 0,
            abandoned_links: Vec::new(),
            delay_count: 0,
            backlog_countdown: 0,
            last_refusal: None,
        }
    }

    pub fn get_request(&self) -> &Request {
        &self.submission.request.request
    }

    pub fn has_session(&self) -> bool {
        self.has_session
    }

    pub fn has_cancel(&self) -> bool {
        self.has_cancel
    }

    pub fn is_ahead(&self) -> bool {
        self.position == Position::Ahead
    }

    /// Returns whether it is a session's cancel that names no predecessor, which any matcher takes at once.
    pub fn is_unordered_cancel(&self) -> bool {
        self.is_ahead() && self.has_session
    }

    pub fn has_waivable_refusal(&self) -> bool {
        self.last_refusal.as_ref().is_some_and(|refusal| refusal.is_waivable)
    }

    pub fn get_account(&self) -> AccountId {
        self.get_request().account
    }

    pub fn iter_origins(&self) -> impl Iterator<Item = (AccountId, BookGeneration, Origin)> {
        let origins = [
            Some(Origin::Key(self.get_request().public_key)),
            self.submission.source_id.map(Origin::Source),
        ];
        origins
            .into_iter()
            .flatten()
            .map(|origin| (self.get_account(), self.get_request().book_generation, origin))
    }

    pub fn is_cancel_only(&self) -> bool {
        self.is_cancel_only
    }

    pub fn has_ack(&self) -> bool {
        self.results.iter().any(|(_, result)| result.is_ok())
    }

    pub fn has_rejection(&self) -> bool {
        self.results.iter().any(|(_, result)| result.is_err())
    }

    pub fn has_used_link(&self, link_index: usize) -> bool {
        self.attempts.iter().any(|attempt| attempt.link_index == link_index)
            || self.results.iter().any(|(index, _)| *index == link_index)
    }

    /// Returns how many more matchers must give `result`.
    fn count_missing_results(&self, result: &RequestResult, thresholds: Thresholds) -> usize {
        let threshold =
            if result.is_ok() { thresholds.ack_count } else { thresholds.rejection_count };
        let equal = self.results.iter().filter(|(_, other)| are_results_equal(result, other));
        threshold.saturating_sub(equal.count())
    }

    /// Returns the fewest further attempts that could decide the outcome.
    pub fn count_missing_attempts(&self, thresholds: Thresholds) -> usize {
        let missing_counts =
            self.results.iter().map(|(_, result)| self.count_missing_results(result, thresholds));
        missing_counts.fold(thresholds.ack_count, usize::min).saturating_sub(self.attempts.len())
    }

    pub fn awaits_link(&self, link_index: usize) -> bool {
        self.attempts.iter().any(|attempt| attempt.link_index == link_index)
            || self.abandoned_links.iter().any(|tag| tag.link_index == link_index)
    }

    pub fn record_attempt(
        &mut self,
        tag: LinkTag,
        timeout_at: MonotonicTime,
        account_timeout_at: Option<MonotonicTime>,
    ) {
        // A replaced connection delivers no answer.
        self.abandoned_links.retain(|other| other.link_index != tag.link_index || *other == tag);
        self.attempts.push(Attempt { link_index: tag.link_index, timeout_at, account_timeout_at });
        self.unanswered_count += 1;
    }

    pub fn abandon_attempt(&mut self, tag: LinkTag) {
        self.attempts.retain(|attempt| attempt.link_index != tag.link_index);
        self.abandoned_links.push(tag);
    }

    /// An answer with `may_execute` ends the attempt, but leaves its outcome open.
    pub fn record_answer(&mut self, link_index: usize, may_execute: bool) {
        if let Some(index) = self.attempts.iter().position(|it| it.link_index == link_index) {
            self.attempts.swap_remove(index);
        } else if let Some(index) =
            self.abandoned_links.iter().position(|tag| tag.link_index == link_index)
        {
            self.abandoned_links.swap_remove(index);
        }
        self.unanswered_count -= u32::from(!may_execute);
        self.last_refusal.iter_mut().for_each(|refusal| refusal.is_waivable = false);
    }

    /// Discards results, whose link indexes belong to a replaced set.
    pub fn forget_results(&mut self) {
        let ack_count = self.results.drain(..).filter(|(_, result)| result.is_ok()).count();
        self.unanswered_count += ack_count as u32;
        self.abandoned_links.clear();
    }

    pub fn wait_for_window(&mut self) {
        let margin_us = (MIN_LIFETIME_AFTER_WAITING + EXPIRY_GRACE).as_micros() as u64;
        self.send_deadline = MonotonicTime(self.deadline.0.saturating_sub(margin_us));
        self.record_refusal(RefusalReason::Request(RequestError::Overloaded));
    }

    pub fn has_waited_too_long(&self, now: MonotonicTime) -> bool {
        now > self.send_deadline && !self.may_have_executed()
    }

    /// Moves the deadlines to the expiry in `log_time`, but not before that by the local clock. If that
    /// clock is ahead, an open attempt could execute after the request's successors. They move back
    /// too, because the time of a stalled log jumps forward when it resumes.
    pub fn follow_log_time(&mut self, log_time: Timestamp, now: MonotonicTime) {
        if self.may_have_executed() {
            let grace_end = self.get_request().expires_at.add_us(EXPIRY_GRACE.as_micros() as u64);
            let end = (now.add_us(grace_end.get_us_since(log_time)))
                .min(self.submitted_at + MAX_LIFETIME + EXPIRY_GRACE)
                .max(self.local_deadline);
            self.deadline =
                if self.deadline == self.expiry_deadline { end } else { self.deadline.min(end) };
            self.expiry_deadline = end;
        }
    }

    pub fn record_refusal(&mut self, reason: RefusalReason) {
        self.last_refusal = Some(Refusal { reason, is_waivable: self.has_waivable_refusal() });
    }

    /// Records a matcher's refusal of this request, which is retried after a delay.
    pub fn delay_retry(&mut self, reason: RefusalReason, now: MonotonicTime) {
        use RequestError::{AllowanceExceeded, DiskSpaceLow, Overloaded, SettlementBacklog};
        let is_waivable = matches!(
            reason,
            RefusalReason::Request(
                SettlementBacklog | AllowanceExceeded { .. } | Overloaded | DiskSpaceLow
            )
        );
        self.last_refusal = Some(Refusal { reason, is_waivable });
        self.retry_at = now + compute_backoff(MIN_RETRY_DELAY, self.delay_count, MAX_RETRY_DELAY);
        let last_retry_at =
            MonotonicTime(self.deadline.0.saturating_sub(LAST_RETRY_MARGIN.as_micros() as u64));
        if now < last_retry_at {
            self.retry_at = self.retry_at.min(last_retry_at);
        }
        self.delay_count = self.delay_count.saturating_add(1);
    }

    /// Records an ack or a rejection. Returns the outcome once enough matchers agree.
    pub fn record_result(
        &mut self,
        link_index: usize,
        result: RequestResult,
        thresholds: Thresholds,
        now: MonotonicTime,
    ) -> Option<RequestOutcome> {
        if self.results.iter().any(|(index, other)| *index == link_index && other.is_ok()) {
            // The answer to a link's second attempt neither confirms nor revokes its ack.
            return None;
        }
        self.results.retain(|(index, _)| *index != link_index);
        let is_agreed = self.count_missing_results(&result, thresholds) <= 1;
        let is_temporary_rejection = is_agreed && result.as_ref().is_err_and(can_become_valid);
        if is_temporary_rejection {
            self.validity = Validity::NotYetValid;
        }
        // The client's own request blocks its successors for as long as an attempt can execute.
        let is_relayed = self.submission.source_id.is_some();
        let awaits_answer = !(self.attempts.is_empty() && self.abandoned_links.is_empty());
        let awaits_attempt =
            is_temporary_rejection && (awaits_answer || (!is_relayed && self.unanswered_count > 0));
        if awaits_attempt && is_relayed {
            self.deadline = self.deadline.min(now + MAX_OPEN_ATTEMPT_WAIT);
        }
        if !is_agreed || awaits_attempt {
            self.results.push((link_index, result));
            return None;
        }
        Some(result.map_err(|error| match error {
            RequestError::OutcomeUnknown { book_generation } => {
                SubmitError::OutcomeUnknown { book_generation }
            }
            RequestError::Expired { .. }
                if self.last_refusal.is_some() || self.may_have_executed() =>
            {
                self.create_expiry_error()
            }
            _ if can_become_valid(&error) && self.may_have_executed() => SubmitError::Timeout,
            // The matchers that answered may be those of a closed generation.
            RequestError::FutureGeneration { .. } if self.may_have_executed() => {
                self.validity = Validity::NotYetValid;
                SubmitError::Timeout
            }
            RequestError::AllowanceExceeded { .. } | RequestError::FutureGeneration { .. } => {
                SubmitError::Refused(RefusalReason::Request(error))
            }
            _ => SubmitError::Rejected(error),
        }))
    }

    /// Returns the time until which an open attempt can execute, if matchers have rejected the
    /// request for a reason that can pass.
    pub fn find_open_attempt_end(&self) -> Option<MonotonicTime> {
        (self.validity == Validity::NotYetValid && self.may_have_executed())
            .then_some(self.expiry_deadline)
    }

    /// Returns whether a relayed request is rejected, and awaits only abandoned attempts.
    pub fn is_rejected_relay(&self) -> bool {
        self.submission.source_id.is_some()
            && self.validity == Validity::NotYetValid
            && self.attempts.is_empty()
            && !self.has_ack()
    }

    pub fn may_have_executed(&self) -> bool {
        self.unanswered_count > 0 || self.has_ack()
    }

    pub fn create_expiry_error(&self) -> SubmitError {
        if self.may_have_executed() {
            return SubmitError::Timeout;
        }
        let rejection = self.results.iter().find_map(|(_, result)| result.as_ref().err().copied());
        let reason = self
            .last_refusal
            .as_ref()
            .map(|it| it.reason.clone())
            .or(rejection.map(RefusalReason::Request));
        SubmitError::Refused(reason.unwrap_or(RefusalReason::NoMatcherAvailable))
    }
}
