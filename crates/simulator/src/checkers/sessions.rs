//! The promises of a client's order, checked on the final order log.
//!
//! It reads no session header. A client's order is that of its submissions, so a wrong sequence or
//! floor shows as a wrong execution.

use std::collections::{BTreeMap, BTreeSet};

use bexley_matching::MatchingEngine;
use bexley_session::{RefusalReason, RequestOutcome, SubmitError};
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, ActionResult, BookGeneration, ClientOrderId,
    MarketId, Request, RequestAck, RequestError, SECOND_US, Timestamp,
    client_protocol::OrderStatus,
};

use crate::{
    Coverage,
    report::{CheckResult, require},
};

/// Only the session clients trade with it.
pub(crate) const SESSION_ACCOUNT: AccountId = AccountId(0);

#[derive(Clone, Copy, Debug)]
pub(crate) struct SubmittedRequest {
    pub client_index: usize,
    pub has_session: bool,
    /// Under rules version 1, a settlement backlog can fail a request in the log ahead of its successor.
    pub has_ordered_refusals: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Unsent,
    Sent,
    /// The client has reported that it did not execute.
    Refused,
    Executed,
}

/// One client's request. Its `request_id` rises with each submission.
#[derive(Clone, Copy, Debug)]
struct Origin {
    request_id: u64,
    submitted: SubmittedRequest,
}

/// What one book generation has executed.
#[derive(Default)]
struct Books {
    /// Each cancel, and each order that the engine did not supersede.
    executed: Vec<(Origin, Action)>,
    /// The superseded orders, which raise the floor like any other.
    superseded: Vec<Origin>,
    resting: BTreeMap<ClientOrderId, (Origin, MarketId)>,
    /// The orders that the current block has cancelled.
    cancelled_ids: Vec<ClientOrderId>,
}

#[derive(Default)]
pub(crate) struct SessionChecker {
    /// Set if no matcher can reorder requests or lie about a refusal.
    pub has_honest_matchers: bool,
    pub is_fault_free: bool,
    requests: BTreeMap<u64, (SubmittedRequest, Progress)>,
    /// The requests without an outcome.
    pending_ids: BTreeSet<u64>,
    books: BTreeMap<BookGeneration, Books>,
}

fn is_covered(cancel: &Action, id: ClientOrderId, order_market: MarketId) -> bool {
    match *cancel {
        Action::Cancel { client_order_id, market } => {
            (client_order_id, market) == (id, order_market)
        }
        Action::CancelAll { market } => market.is_none_or(|market| market == order_market),
        _ => false,
    }
}

impl Origin {
    fn is_submitted_before(self, other: Self) -> bool {
        self.submitted.client_index == other.submitted.client_index
            && self.request_id < other.request_id
    }
}

impl SessionChecker {
    pub fn has_pending_requests(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    pub fn record_submission(&mut self, request: &Request, submitted: SubmittedRequest) {
        self.requests.insert(request.request_id, (submitted, Progress::Unsent));
        self.pending_ids.insert(request.request_id);
    }

    pub fn record_attempt(&mut self, request: &Request, coverage: &mut Coverage) {
        let (submitted, progress) =
            self.requests.get_mut(&request.request_id).expect("it was submitted");
        if *progress == Progress::Unsent {
            *progress = Progress::Sent;
        } else if submitted.has_session && !request.is_cancel_only() {
            coverage.record_path("session.order_resent");
        }
    }

    /// Checks what the client reports.
    pub fn check_outcome(
        &mut self,
        request: &Request,
        outcome: &RequestOutcome,
        (wall_time, log_time): (Timestamp, Timestamp),
        coverage: &mut Coverage,
    ) -> CheckResult {
        require!(
            self.pending_ids.remove(&request.request_id),
            Sessions,
            "{request:?} has a second outcome"
        );
        let (submitted, progress) =
            self.requests.get_mut(&request.request_id).expect("it was submitted");
        coverage.record_path(if outcome.is_ok() { "session.ack" } else { "session.no_ack" });
        require!(
            outcome.is_ok() || !self.is_fault_free || !request.is_cancel_only(),
            Sessions,
            "{request:?} ends as {outcome:?} without a fault"
        );
        if let Err(SubmitError::Refused(reason)) = outcome {
            // A step of the matchers' clocks expires a request before the true time does.
            let is_expiring = wall_time.add_us(SECOND_US).max(log_time) >= request.expires_at;
            let is_verdict =
                matches!(reason, RefusalReason::Request(RequestError::AllowanceExceeded { .. }));

            require!(
                !(submitted.has_session && request.is_cancel_only()) || is_expiring || is_verdict,
                Sessions,
                "the client drops the cancel {request:?}: {reason}"
            );
        }
        if self.has_honest_matchers
            && matches!(outcome, Err(SubmitError::Refused(_) | SubmitError::Rejected(_)))
        {
            require!(
                *progress != Progress::Executed,
                Sessions,
                "{request:?} has executed, but ends as {outcome:?}"
            );
            *progress = Progress::Refused;
        }
        Ok(())
    }

    /// Checks the first execution of a request.
    pub fn check_execution(
        &mut self,
        request: &Request,
        ack: &RequestAck,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let request_id = request.request_id;
        let entry =
            self.requests.get_mut(&request_id).filter(|_| request.account == SESSION_ACCOUNT);
        let Some((submitted, progress)) = entry else { return Ok(()) };
        require!(
            *progress != Progress::Refused,
            Sessions,
            "{request:?} executes after the client reported its refusal"
        );
        *progress = Progress::Executed;
        let origin = Origin { request_id, submitted: *submitted };
        for (action, result) in request.get_actions().iter().zip(&ack.results) {
            self.check_action(request.book_generation, (origin, *action), result, coverage)?;
        }
        Ok(())
    }

    fn check_action(
        &mut self,
        generation: BookGeneration,
        (origin, action): (Origin, Action),
        result: &ActionResult,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let books = self.books.entry(generation).or_default();
        let is_superseded = matches!(result, Err(ActionError::Superseded { .. }));
        // Without a session, only honest matchers keep the order.
        let is_promised = |other: Origin| {
            (self.has_honest_matchers && origin.submitted.has_ordered_refusals)
                || (origin.submitted.has_session && other.submitted.has_session)
        };
        if let Action::Place(order) = action {
            let (id, market) = (order.client_order_id, order.market);
            let later =
                || books.executed.iter().filter(|(other, _)| origin.is_submitted_before(*other));
            if is_superseded {
                coverage.record_path("session.order_superseded");
                let has_later_order = later().any(|(_, it)| !it.is_cancel())
                    || books.superseded.iter().any(|other| origin.is_submitted_before(*other));
                let is_abandoned = !self.pending_ids.contains(&origin.request_id);
                let has_cause = later().any(|(_, it)| is_covered(it, id, market))
                    || (!self.is_fault_free && (has_later_order || is_abandoned));
                books.superseded.push(origin);
                require!(
                    has_cause,
                    Sessions,
                    "{action:?} of {origin:?} is superseded without a cause"
                );
                return Ok(());
            }
            let overtaker = later().find(|(other, it)| {
                is_promised(*other) && (!it.is_cancel() || is_covered(it, id, market))
            });
            require!(
                overtaker.is_none() || result.is_err(),
                Sessions,
                "{action:?} of {origin:?} executes after the later {overtaker:?}"
            );
            if matches!(result, Ok(ActionEffect::Order(effect)) if effect.resting_lots > 0) {
                coverage.record_path("session.order_rested");
                books.resting.insert(id, (origin, market));
            }
        } else {
            require!(!is_superseded, Sessions, "the cancel {action:?} of {origin:?} is superseded");
            let mut is_late = false;
            let is_cancelled = |id: &_, (placer, market): &mut (Origin, MarketId)| {
                let is_spared = origin.is_submitted_before(*placer) && is_promised(*placer);
                is_late |= is_spared && is_covered(&action, *id, *market);
                is_covered(&action, *id, *market) && !is_spared
            };
            books
                .cancelled_ids
                .extend(books.resting.extract_if(.., is_cancelled).map(|(id, _)| id));
            coverage.add_count("session.late_cancel_spared_order", is_late.into());
        }
        books.executed.push((origin, action));
        Ok(())
    }

    /// Follows each block: exactly the orders rest that no cancel has covered.
    pub fn check_books(
        &mut self,
        generation: BookGeneration,
        engine: &MatchingEngine,
    ) -> CheckResult {
        let Some(Books { resting, cancelled_ids, .. }) = self.books.get_mut(&generation) else {
            return Ok(());
        };
        let is_resting = |id| {
            engine
                .get_order(SESSION_ACCOUNT, id)
                .is_some_and(|view| view.status == OrderStatus::Resting)
        };
        for id in cancelled_ids.drain(..).filter(|id| !resting.contains_key(id)) {
            require!(!is_resting(id), Sessions, "order {id} rests after its cancel");
        }
        for (id, (origin, _)) in resting {
            require!(
                is_resting(*id),
                Sessions,
                "order {id} of {origin:?} is closed, although no later cancel covers it"
            );
        }
        Ok(())
    }
}
