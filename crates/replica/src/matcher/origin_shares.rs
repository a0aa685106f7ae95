//! Limits each matcher's part of the proposed and unexecuted requests.
//!
//! An honest matcher limits itself by its window. A Byzantine one does not, so a leader gives no
//! origin much more than the origin of rank f + 1 asks for, which is at most an honest matcher's demand.
//! The median would be too low, because a few makers send most actions, and clients avoid slow matchers.

use std::collections::BTreeMap;

use bexley_types::{NodeKey, compute_fault_limit};

/// The share while clients use at most f matchers. It equals the window of a burst.
const MIN_SHARE_ACTION_COUNT: usize = 2_048;
/// The matcher of an account with 10% of all traffic has about twice the others' load.
const DEMAND_MULTIPLIER: usize = 3;

pub(super) struct OriginShares {
    share_action_count: usize,
    used_action_counts: BTreeMap<NodeKey, usize>,
}

impl OriginShares {
    /// `batches` yields the origin and the action count of each unexecuted batch.
    pub fn new(member_count: usize, batches: impl Iterator<Item = (NodeKey, usize)>) -> Self {
        let mut demands = BTreeMap::<_, usize>::new();
        batches
            .for_each(|(origin, action_count)| *demands.entry(origin).or_default() += action_count);
        let mut demands: Vec<_> = demands.into_values().collect();
        demands.sort_unstable();
        let demand = demands.into_iter().nth_back(compute_fault_limit(member_count)).unwrap_or(0);
        let share_action_count = MIN_SHARE_ACTION_COUNT.max(DEMAND_MULTIPLIER * demand);
        Self { share_action_count, used_action_counts: BTreeMap::new() }
    }

    /// Charges a batch to the first of the matchers that claim it whose share is not used up.
    /// Returns `false` if there is none.
    pub fn try_charge(
        &mut self,
        mut origins: impl Iterator<Item = NodeKey>,
        action_count: usize,
    ) -> bool {
        origins.any(|origin| {
            let used_count = self.used_action_counts.entry(origin).or_default();
            let has_share = *used_count < self.share_action_count;
            *used_count += if has_share { action_count.max(1) } else { 0 };
            has_share
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_busy_origins_of_twelve_raise_the_share_and_three_do_not() {
        for (busy_count, expected_count) in [(3, MIN_SHARE_ACTION_COUNT), (4, 15_000)] {
            let create_batch = |index: u8| {
                let mut origin = NodeKey::ZERO;
                origin.0[0] = index;
                (origin, if index < busy_count { 5_000 } else { 100 })
            };
            let shares = OriginShares::new(12, (0..12).map(create_batch));
            assert_eq!(shares.share_action_count, expected_count);
        }
    }

    #[test]
    fn empty_batches_use_up_a_share() {
        let mut shares = OriginShares::new(4, std::iter::empty());
        let mut charge_batch = || shares.try_charge([NodeKey::ZERO].into_iter(), 0);
        assert!((0..MIN_SHARE_ACTION_COUNT).all(|_| charge_batch()));
        assert!(!charge_batch());
    }
}
