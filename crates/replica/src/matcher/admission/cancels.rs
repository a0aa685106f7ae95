//! Finds out which cancels get priority.
//!
//! An order rests until its first cancel executes, so that cancel claims it, and copies that arrive
//! in the meantime get no priority. Until its signature is verified, a claim binds only its own
//! connection, so a forged cancel takes nothing from the account.

use std::collections::{BTreeSet, VecDeque};

use bexley_types::{AccountId, Action, ClientOrderId, MILLISECOND_US, MarketId, MonotonicTime};

use super::WaitingRequest;

/// Longer than a cancel's time in a healthy pipeline.
pub(super) const CLAIM_LIFETIME_US: u64 = 100 * MILLISECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    Order(ClientOrderId),
    AllOrders(Option<MarketId>),
    /// The account's one request in which fewer than half of the cancels remove an order.
    SparseRemoval,
    /// The account's one request that only schedules a cancel.
    Schedule,
    /// The account's one request that may only supersede an order that is not in the log.
    Tombstone,
    KeySuspension,
}

/// With the connection that it binds, or `None` for all.
type ClaimKey = (AccountId, Claim, Option<u64>);

#[derive(Default)]
pub(super) struct CancelClaims {
    claims: BTreeSet<ClaimKey>,
    /// Oldest first.
    claim_times: VecDeque<(MonotonicTime, ClaimKey)>,
}

impl CancelClaims {
    /// Returns whether an inspected request of only cancels gets priority, and if so stores its
    /// claims in its inspection.
    pub fn claim_priority(&mut self, now: MonotonicTime, waiting: &mut WaitingRequest) -> bool {
        while let Some((_, key)) =
            self.claim_times.pop_front_if(|(at, _)| now.get_us_since(*at) > CLAIM_LIFETIME_US)
        {
            self.claims.remove(&key);
        }
        let (request, connection_id) = (&waiting.signed.request, waiting.caller.connection_id);
        let (actions, may_supersede_order) = (request.get_actions(), waiting.may_supersede_order());
        let Some(inspection) = &mut waiting.inspection else { return false };
        let is_unclaimed = |claim: &Claim| {
            [None, Some(connection_id)]
                .iter()
                .all(|scope| !self.claims.contains(&(request.account, *claim, *scope)))
        };
        let removals = actions.iter().zip(&inspection.removals);
        let mut claims: BTreeSet<_> = (removals.filter(|(_, is_removal)| **is_removal))
            .filter_map(|(action, _)| match *action {
                Action::CancelAll { market } => Some(Claim::AllOrders(market)),
                Action::FenceAccount => Some(Claim::AllOrders(None)),
                Action::SuspendKey { .. } => Some(Claim::KeySuspension),
                _ => action.get_order_key().map(|(id, _)| Claim::Order(id)),
            })
            .filter(is_unclaimed)
            .collect();
        if 2 * claims.len() < actions.len() {
            let claim = match actions {
                [Action::ScheduleCancelAll { .. } | Action::ScheduleSessionCancel { .. }] => {
                    Some(Claim::Schedule)
                }
                _ if !claims.is_empty() => Some(Claim::SparseRemoval),
                _ => may_supersede_order.then_some(Claim::Tombstone),
            };
            let Some(claim) = claim.filter(is_unclaimed) else { return false };
            claims.insert(claim);
        }
        inspection.claims = claims.into_iter().collect();
        self.insert_claims(now, waiting, Some(connection_id));
        true
    }

    /// Extends the claims of a request with a valid signature to every connection.
    pub fn confirm_claims(&mut self, now: MonotonicTime, waiting: &WaitingRequest) {
        self.insert_claims(now, waiting, None);
    }

    fn insert_claims(&mut self, now: MonotonicTime, waiting: &WaitingRequest, scope: Option<u64>) {
        for claim in waiting.inspection.iter().flat_map(|inspection| &inspection.claims) {
            let key = (waiting.signed.request.account, *claim, scope);
            if self.claims.insert(key) {
                self.claim_times.push_back((now, key));
            }
        }
    }
}
