//! Finds out which cancels can remove a resting order.
//!
//! An order rests until its first cancel executes, so that cancel claims it, and copies that arrive
//! in the meantime get no priority.

use std::collections::{BTreeSet, VecDeque};

use bexley_types::{
    AccountId, Action, ClientOrderId, MILLISECOND_US, MarketId, MonotonicTime, Request,
};

/// Longer than a cancel's time in a healthy pipeline.
const CLAIM_LIFETIME_US: u64 = 100 * MILLISECOND_US;

/// The orders that one cancel names.
type Claim = (AccountId, Option<MarketId>, Option<ClientOrderId>);

#[derive(Default)]
pub(super) struct CancelClaims {
    claims: BTreeSet<Claim>,
    /// Oldest first.
    claim_times: VecDeque<(MonotonicTime, Claim)>,
}

impl CancelClaims {
    /// Returns how many of the request's cancels remove an order and are the first to claim it.
    pub fn claim_orders(
        &mut self,
        now: MonotonicTime,
        request: &Request,
        removals: &[bool],
    ) -> usize {
        while let Some((_, claim)) =
            self.claim_times.pop_front_if(|(at, _)| now.get_us_since(*at) > CLAIM_LIFETIME_US)
        {
            self.claims.remove(&claim);
        }
        let previous_count = self.claims.len();
        for (action, _) in
            request.actions.iter().zip(removals).filter(|(_, is_removal)| **is_removal)
        {
            let claim = match *action {
                Action::CancelAll { market } => (request.account, market, None),
                _ => (request.account, None, action.get_order_key().map(|(id, _)| id)),
            };
            if self.claims.insert(claim) {
                self.claim_times.push_back((now, claim));
            }
        }
        self.claims.len() - previous_count
    }
}
