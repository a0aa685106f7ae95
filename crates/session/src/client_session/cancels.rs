//! Keeps a cancel from waiting for long behind the requests of an account on hold.

use bexley_types::{MonotonicTime, RequestError};

use super::ClientSession;
use crate::{
    Driver, RefusalReason, SubmitError,
    backlog::OVERLOAD_QUEUE_DELAY,
    conflicts::{MAX_CANCEL_DELAY, is_overdue_session_request},
    pending::Position,
};

impl<D: Driver> ClientSession<D> {
    /// Lets each overdue cancel of a session drop its predecessors, unless it is on its way.
    ///
    /// The engine cannot order a request without a session. So the cancel stays behind such a request,
    /// and also if a later one has been sent that relies on the cancel's predecessors.
    pub(super) fn release_overdue_cancels(&mut self, now: MonotonicTime) {
        let call_ids = self.sequencer.list_held_call_ids();
        let mut sessionless_accounts: foldhash::HashSet<_> = (call_ids.iter())
            .map(|call_id| &self.requests[call_id])
            .filter(|pending| !pending.has_session() && pending.may_have_executed())
            .map(|pending| pending.get_account())
            .collect();
        let mut released_call_ids = foldhash::HashMap::default();
        for &call_id in &call_ids {
            let pending = self.requests.get_mut(&call_id).expect("the request is pending");
            if !pending.has_session() {
                sessionless_accounts.insert(pending.get_account());
            } else if !pending.is_ahead()
                && pending.attempts.is_empty()
                && is_overdue_session_request(&pending.submission, now)
                && pending.is_cancel_only()
                && !sessionless_accounts.contains(&pending.get_account())
            {
                self.sequencer.move_ahead(call_id, pending);
                released_call_ids.insert(pending.get_account(), call_id);
            }
        }
        for call_id in call_ids.iter().filter(|_| !released_call_ids.is_empty()) {
            let pending = self.requests.get_mut(call_id).expect("the request is pending");
            if !pending.is_cancel_only()
                && Some(call_id) < released_call_ids.get(&pending.get_account())
            {
                pending.position = Position::Overtaken;
            }
        }
    }

    /// Refuses the orders that matchers keep refusing ahead of a cancel that may not pass them.
    /// In a sustained overload a retry would only be refused again, so no held order waits long.
    pub(super) fn refuse_held_orders(&mut self, now: MonotonicTime) {
        let is_overloaded = self.is_overloaded(now);
        let overload = is_overloaded.then_some(RefusalReason::Request(RequestError::Overloaded));
        let mut blocked_accounts = foldhash::HashSet::default();
        // A settlement backlog also admits a request that has a cancel among other actions.
        let mut requoting_accounts = foldhash::HashSet::default();
        let mut refusals = Vec::new();
        for call_id in self.sequencer.list_held_call_ids().iter().rev() {
            let pending = self.requests.get_mut(call_id).expect("the request is pending");
            let account = pending.get_account();
            let has_cancel = pending.has_cancel();
            let passes_backlog = has_cancel
                && (pending.backlog_countdown > 0
                    || (!pending.has_waivable_refusal()
                        && self.sequencer.get_refusal(account)
                            == Some(&RefusalReason::Request(RequestError::SettlementBacklog))));
            let blocks_cancel = (!passes_backlog && blocked_accounts.contains(&account))
                || (!has_cancel && requoting_accounts.contains(&account));
            if matches!(pending.position, Position::InOrder | Position::BlockingCancel) {
                pending.position =
                    if blocks_cancel { Position::BlockingCancel } else { Position::InOrder };
            }
            let Some(reason) = self.sequencer.get_refusal(account).or(overload.as_ref()) else {
                continue;
            };
            let is_overdue = is_overloaded
                && pending.results.is_empty()
                && now - pending.submitted_at >= OVERLOAD_QUEUE_DELAY;
            let is_delayed = !pending.is_ahead() && now - pending.started_at >= MAX_CANCEL_DELAY;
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
            } else if (is_overdue || blocks_cancel) && !pending.may_have_executed() {
                refusals.push((*call_id, SubmitError::Refused(reason.clone())));
            }
        }
        for (call_id, error) in refusals.into_iter().rev() {
            self.complete_request(call_id, Err(error), now);
        }
    }
}
