//! Shares the gateway's connections to the matchers among accounts.
//!
//! All users' requests wait in one SDK window per matcher. An account may hold twice the room that
//! is still free, so one alone gets two thirds of it, and many together always leave some.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::Hash,
    sync::Arc,
};

use bexley_types::{AccountId, Ed25519PublicKey, Request};
use parking_lot::Mutex;

/// In `Request::estimate_refusal_cost`. With 200 minimum shares it is still below the SDK's window,
/// and below the refusals that a matcher allows one address in a second.
const TOTAL_COST: usize = 8_192;
/// An account that holds less is always admitted.
const MIN_SHARE_COST: usize = 16;

/// An account, the signing key, and whether the request only cancels. Anyone can name an account, so
/// one key never takes another's share, and orders never take the share of cancels.
type ShareKey = (AccountId, Ed25519PublicKey, bool);

#[derive(Clone)]
pub struct AccountShares<K = ShareKey>(Arc<Mutex<PendingCosts<K>>>);

impl<K> Default for AccountShares<K> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(PendingCosts { total: 0, by_key: HashMap::new() })))
    }
}

struct PendingCosts<K> {
    total: usize,
    by_key: HashMap<K, usize>,
}

/// Counts against its account's share until it is dropped.
pub struct SharePermit<K: Copy + Eq + Hash = ShareKey> {
    shares: AccountShares<K>,
    key: K,
    cost: usize,
}

impl AccountShares {
    /// The signature of `request` must be valid.
    pub fn acquire_permit(&self, request: &Request) -> Option<SharePermit> {
        self.acquire_cost(
            (request.account, request.public_key, request.is_cancel_only()),
            request.estimate_refusal_cost(),
        )
    }
}

impl<K: Copy + Eq + Hash> AccountShares<K> {
    pub fn acquire_cost(&self, key: K, cost: usize) -> Option<SharePermit<K>> {
        let mut pending = self.0.lock();
        let share = MIN_SHARE_COST.max(2 * TOTAL_COST.saturating_sub(pending.total));
        let held_cost = pending.by_key.entry(key).or_default();
        if *held_cost >= share {
            return None;
        }
        *held_cost += cost;
        pending.total += cost;
        Some(SharePermit { shares: self.clone(), key, cost })
    }
}

impl<K: Copy + Eq + Hash> Drop for SharePermit<K> {
    fn drop(&mut self) {
        let mut pending = self.shares.0.lock();
        pending.total -= self.cost;
        if let Entry::Occupied(mut held_cost) = pending.by_key.entry(self.key) {
            *held_cost.get_mut() -= self.cost;
            if *held_cost.get() == 0 {
                held_cost.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_share(shares: &AccountShares, account: u32, is_cancel_only: bool) -> Vec<SharePermit> {
        let key = (AccountId(account), Ed25519PublicKey::ZERO, is_cancel_only);
        std::iter::from_fn(|| shares.acquire_cost(key, 1)).collect()
    }

    #[test]
    fn another_key_does_not_take_the_share_of_the_owners_cancels() {
        let shares = AccountShares::default();
        let _permits = fill_share(&shares, 0, true);
        let request = Request {
            book_generation: Default::default(),
            account: AccountId(0),
            public_key: Ed25519PublicKey([1; 32]),
            request_id: 0,
            expires_at: Default::default(),
            actions: vec![bexley_types::Action::CancelAll { market: None }],
        };
        assert!(shares.acquire_permit(&request).is_some());
    }

    #[test]
    fn a_hundred_accounts_leave_room_for_another_and_for_their_own_cancels() {
        let shares = AccountShares::default();
        let permits: Vec<_> = (0..100).map(|account| fill_share(&shares, account, false)).collect();
        assert_eq!(permits[0].len(), 5_462);
        assert!(shares.0.lock().total <= TOTAL_COST + 100 * MIN_SHARE_COST);
        assert_eq!(fill_share(&shares, 100, false).len(), MIN_SHARE_COST);
        assert_eq!(fill_share(&shares, 0, true).len(), MIN_SHARE_COST);
        drop(permits);
        let pending = shares.0.lock();
        assert!(pending.total == 0 && pending.by_key.is_empty());
    }
}
