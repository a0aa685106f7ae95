//! Keeps the requests of untrusted sources, which can name any account, from blocking each other.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{AccountId, BookGeneration, MonotonicTime};

use super::{ClientSession, HELD_ORIGIN_ERROR};
use crate::{
    Driver, RefusalReason, SubmitError,
    pending::{Origin, PendingRequest, Position},
};

/// The origins of requests that ended as `Timeout` before their expiry. Until then such a request
/// could execute after a later one, so those of its origins are refused, unless both have a session.
/// That applies only within its generation, so one of a future generation blocks no current cancel.
#[derive(Default)]
pub(super) struct HeldOrigins {
    /// By origin, and by whether the request had a session.
    ends: BTreeMap<((AccountId, BookGeneration, Origin), bool), MonotonicTime>,
}

impl HeldOrigins {
    pub fn contains_origin<Caller>(
        &self,
        pending: &PendingRequest<Caller>,
        now: MonotonicTime,
    ) -> bool {
        let is_held = |key| self.ends.get(&key).is_some_and(|end| now < *end);
        !self.ends.is_empty()
            && pending.iter_origins().any(|origin| {
                is_held((origin, false)) || (!pending.has_session() && is_held((origin, true)))
            })
    }

    /// Holding the whole account would let anyone stall it through a shared client.
    pub fn hold_origins<Caller>(&mut self, pending: &PendingRequest<Caller>, now: MonotonicTime) {
        // A request that ends for one held origin can still execute, so its other origin is held too.
        let end = (pending.find_open_attempt_end())
            .or(self.contains_origin(pending, now).then_some(pending.expiry_deadline));
        if let Some(end) = end.filter(|end| now < *end) {
            for origin in pending.iter_origins() {
                let held_end = self.ends.entry((origin, pending.has_session())).or_insert(end);
                *held_end = end.max(*held_end);
            }
        }
    }
}

impl<D: Driver> ClientSession<D> {
    /// Ends each rejected relayed request behind which another key and another source wait, since
    /// any key can name any account. `HeldOrigins` then keeps the order of its own key and source.
    pub(super) fn end_blocking_rejections(&mut self, now: MonotonicTime) {
        if !self.has_relayed_requests {
            return;
        }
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
            keys.insert(pending.get_request().public_key);
            source_ids.insert(pending.submission.source_id);
            if pending.is_rejected_relay() && keys.len() > 1 && source_ids.len() > 1 {
                self.complete_request(call_id, Err(pending.create_expiry_error()), now);
            }
        }
    }

    /// Ends the orders that wait for a retry although their source has left.
    /// It may have resent them through
    /// another client, whose later cancel does not wait for these copies.
    ///
    /// An order stays while a later request of its account and source does, since that one would
    /// otherwise execute before the resend. One with an unanswered attempt asks for the waiver, as if
    /// a cancel waited for it. So this must follow `refuse_held_orders`, which resets `position`.
    pub(super) fn end_cancelled_orders(&mut self, now: MonotonicTime) {
        if !self.has_relayed_requests {
            return;
        }
        let is_disconnected = self.outage_seen_at.is_some() && !self.router.has_usable_link();
        let outage = is_disconnected.then_some(RefusalReason::NoMatcherAvailable);
        let mut remaining_sources = foldhash::HashSet::default();
        for call_id in self.sequencer.list_held_call_ids().into_iter().rev() {
            let pending = self.requests.get_mut(&call_id).expect("the request is pending");
            let account = pending.get_account();
            let Some(reason) = self.sequencer.get_refusal(account).or(outage.as_ref()) else {
                continue;
            };
            let source = (account, pending.submission.source_id);
            let is_cancelled = !remaining_sources.contains(&source)
                && self.router.driver.is_cancelled(&pending.submission.caller)
                && !pending.has_cancel()
                && self.backlogs.find_link_index(account).is_none();
            if is_cancelled && !pending.may_have_executed() {
                self.complete_request(call_id, Err(SubmitError::Refused(reason.clone())), now);
            } else if is_cancelled && outage.is_none() {
                pending.position = pending.position.max(Position::BlockingCancel);
            } else {
                remaining_sources.insert(source);
            }
        }
    }

    /// Ends the started requests of held origins, which precedes any resend.
    pub(super) fn end_held_origin_requests(&mut self, now: MonotonicTime) {
        self.held_origins.ends.retain(|_, end| now < *end);
        let accounts: BTreeSet<_> =
            self.held_origins.ends.keys().map(|((account, ..), _)| *account).collect();
        let call_ids: Vec<_> = (accounts.into_iter())
            .flat_map(|account| self.sequencer.iter_earlier(account, u64::MAX))
            .collect();
        // In ascending order, because ending a request can hold the origins of later ones.
        for call_id in call_ids {
            let pending = &self.requests[&call_id];
            // The answer to an attempt in flight is more useful than `Timeout`.
            if self.held_origins.contains_origin(pending, now)
                && pending.attempts.is_empty()
                && !pending.has_ack()
            {
                let error = if pending.may_have_executed() {
                    SubmitError::Timeout
                } else {
                    HELD_ORIGIN_ERROR
                };
                self.complete_request(call_id, Err(error), now);
            }
        }
    }
}
