//! The relays' sums that this node holds as a root.
//!
//! A sum counts only once its sender is a relay of this node for that vote. Across regions, it can
//! arrive before the proposal that names the relays. A relay whose sum was invalid is a *suspect*:
//! its next sums are verified one by one, so that it cannot cause a bisection in every view.

use std::collections::BTreeMap;

use bexley_types::{MemberIndex, Vote};

use crate::{
    Message,
    context::Context,
    create_vote_message,
    routing::vote_pools::{Contribution, PoolKey, get_pool_key, verify_total},
    simplex::Simplex,
};

/// Allows for sums that were in flight when the relay learned of the first rejection.
const MAX_REJECTIONS_PER_RELAY: u8 = 3;
/// Each invalid sum doubles the number of valid ones that a relay must send to end the suspicion.
const MAX_SUSPICION_EXPONENT: u32 = 8;

struct HeldSum {
    vote: Vote,
    contribution: Contribution,
    is_verified: bool,
}

#[derive(Default)]
struct SumPool {
    /// The members that were asked to relay, with the number of their sums that were invalid.
    relays: BTreeMap<MemberIndex, u8>,
    sums: BTreeMap<MemberIndex, HeldSum>,
}

#[derive(Default)]
struct Suspicion {
    exponent: u32,
    remaining_check_count: u32,
}

#[derive(Default)]
pub(super) struct SumPools {
    pools: BTreeMap<PoolKey, SumPool>,
    suspicions: BTreeMap<MemberIndex, Suspicion>,
}

impl SumPools {
    pub fn add_relays(&mut self, vote: Vote, relays: impl IntoIterator<Item = MemberIndex>) {
        let pool = self.pools.entry(get_pool_key(&vote)).or_default();
        for relay in relays {
            pool.relays.entry(relay).or_default();
        }
    }

    pub fn is_relay(&self, vote: Vote, member: MemberIndex) -> bool {
        self.pools.get(&get_pool_key(&vote)).is_some_and(|pool| pool.relays.contains_key(&member))
    }

    pub fn iter_sums(&self, vote: Vote) -> impl Iterator<Item = &Contribution> {
        let pool = self.pools.get(&get_pool_key(&vote));
        pool.into_iter().flat_map(move |pool| {
            let sums = pool.sums.iter();
            sums.filter(move |(sender, held)| held.vote == vote && pool.relays.contains_key(sender))
                .map(|(_, held)| &held.contribution)
        })
    }

    pub fn list_sums(&self, vote: Vote) -> Vec<Contribution> {
        self.iter_sums(vote).cloned().collect()
    }

    /// Counts a member once for each sum that holds it.
    pub fn count_signers(&self, vote: Vote) -> usize {
        self.iter_sums(vote).map(|sum| sum.signers.count_signers()).sum()
    }

    /// Returns whether the sum counts now, and is the largest from its sender.
    pub fn insert_sum(
        &mut self,
        context: &Context,
        simplex: &Simplex,
        vote: Vote,
        contribution: Contribution,
    ) -> bool {
        let (sender, signer_count) = (contribution.sender, contribution.signers.count_signers());
        let is_relay = self.is_relay(vote, sender);
        if !(is_relay || context.topology.regions.is_wide_area())
            || !simplex.is_in_window(vote.get_view())
            || !simplex.get_chain().needs_certificate(&vote)
        {
            return false;
        }
        let pool = self.pools.entry(get_pool_key(&vote)).or_default();
        let is_accepted = pool.relays.get(&sender).is_none_or(|it| *it < MAX_REJECTIONS_PER_RELAY)
            && pool.sums.get(&sender).is_none_or(|held| {
                held.vote != vote || held.contribution.signers.count_signers() < signer_count
            });
        if is_accepted {
            pool.sums.insert(sender, HeldSum { vote, contribution, is_verified: false });
        }
        is_accepted && is_relay
    }

    /// Returns the suspects whose sum of `vote` is invalid. It verifies each sum only once.
    pub fn find_invalid_suspects(&mut self, context: &Context, vote: Vote) -> Vec<MemberIndex> {
        let Some(pool) = self.pools.get_mut(&get_pool_key(&vote)) else { return Vec::new() };
        let (committee, mut invalid) = (context.get_committee(), Vec::new());
        for (relay, suspicion) in &mut self.suspicions {
            if suspicion.remaining_check_count > 0
                && pool.relays.contains_key(relay)
                && let Some(held) = pool.sums.get_mut(relay)
                && held.vote == vote
                && !held.is_verified
            {
                let message = create_vote_message(committee, &vote);
                let sums = std::slice::from_ref(&held.contribution);
                held.is_verified = verify_total(committee, &message, sums).is_some();
                suspicion.remaining_check_count -= 1;
                invalid.extend((!held.is_verified).then_some(*relay));
            }
        }
        invalid
    }

    /// Drops the invalid sums of `relays`, and has them check their shares.
    pub fn reject_sums(&mut self, context: &mut Context, vote: Vote, relays: &[MemberIndex]) {
        context.send_message(relays.iter().copied(), Message::SumRejected(vote));
        let Some(pool) = self.pools.get_mut(&get_pool_key(&vote)) else { return };
        for relay in relays {
            pool.sums.remove(relay);
            pool.relays.entry(*relay).and_modify(|count| *count += 1);
            let suspicion = self.suspicions.entry(*relay).or_default();
            suspicion.exponent = (suspicion.exponent + 1).min(MAX_SUSPICION_EXPONENT);
            suspicion.remaining_check_count = 1 << suspicion.exponent;
        }
    }

    pub fn prune_views(&mut self, simplex: &Simplex) {
        self.pools.retain(|(view, _), _| simplex.is_in_window(*view));
    }
}
