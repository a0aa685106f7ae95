//! The root of a tree: asking for votes, and widening.
//!
//! The root alone chooses routes, and each vote returns along the path of its request. Without a
//! quorum, the root asks further relays of each incomplete row after 1, 2 and 4 widening delays,
//! and after 8 it asks every missing member directly. Once half of the rows have answered, a silent
//! relay is more likely dead than slow, so the first step comes early and asks more members.
//! A step waits while votes are still arriving.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    BlockHeader, BlsShare, MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, View, Vote,
};

use super::relay_table::RelayTable;
use crate::{
    Broadcast, Grid, Hop, Message,
    context::Context,
    routing::vote_pools::{Contribution, PoolKey, VotePools, get_pool_key},
    simplex::{Simplex, Timeouts},
};

const RELAY_WIDENING_COUNT: u32 = 3;
/// The least time by which a relay may trail half of the others before it is replaced.
const MIN_SILENCE_US: u64 = 15 * MILLISECOND_US;
/// With three in ten members dead, this many substitutes leave one row in 37 without a relay.
const SUBSTITUTES_PER_SILENT_ROW: usize = 3;
/// New votes from more than one in this many members postpone a step, so at most this many do.
const PROGRESS_DIVISOR: usize = 16;
/// Allows for sums that were in flight when the relay learned of the first rejection.
const MAX_REJECTIONS_PER_RELAY: u8 = 3;

/// A member that answered the root, and the hop at which to address it.
pub(super) type Route = (MemberIndex, Hop);

/// A request for a quorum of `vote`.
struct Collection {
    vote: Vote,
    content: Broadcast,
    /// The members that were asked to relay, with the number of their sums that were invalid.
    relays: BTreeMap<MemberIndex, u8>,
    sums: BTreeMap<MemberIndex, Contribution>,
    started_at: MonotonicTime,
    /// When a quorum has usually formed. Until then, a silent relay may only be distant.
    expected_at: MonotonicTime,
    answered_rows: BTreeSet<usize>,
    /// The most signers that any step has seen.
    max_signer_count: usize,
    /// From then on, a step that finds new votes repeats the request along the working routes.
    repeat_at: MonotonicTime,
    widening_count: u32,
    widen_at: MonotonicTime,
}

impl Collection {
    fn has_most_rows(&self, grid: &Grid) -> bool {
        2 * self.answered_rows.len() >= grid.list_rows().len()
    }

    fn record_answer(&mut self, context: &Context, relay: MemberIndex) {
        let had_most_rows = self.has_most_rows(&context.topology.grid);
        self.answered_rows.insert(context.topology.grid.get_row_index(relay));
        if self.widening_count == 0 && !had_most_rows && self.has_most_rows(&context.topology.grid)
        {
            let elapsed_us = context.now.get_us_since(self.started_at);
            let wait_us = (elapsed_us / 2).max(MIN_SILENCE_US);
            self.widen_at = self.widen_at.min(context.now.add_us(wait_us).max(self.expected_at));
        }
    }

    fn add_relays(&mut self, context: &mut Context, relays: Vec<MemberIndex>) {
        for relay in &relays {
            self.relays.entry(*relay).or_default();
        }
        context.send_broadcast(relays, Hop::ToRelay, self.content.clone());
    }

    /// Takes the next step, unless votes are still arriving. More routes would then only add load
    /// to machines that are already slow.
    fn take_step(
        &mut self,
        context: &mut Context,
        timeouts: &Timeouts,
        pools: &VotePools,
        table: &RelayTable,
    ) {
        let sums = self.sums.values().cloned().collect();
        let (_, signers) = pools.select_disjoint(context, self.vote, sums);
        let new_count = signers.count_signers().saturating_sub(self.max_signer_count);
        self.max_signer_count += new_count;
        let (now, delay_us) = (context.now, timeouts.get_widening_delay_us());
        if new_count > context.get_member_count() / PROGRESS_DIVISOR {
            self.widen_at = now.add_us(delay_us);
            self.add_substitutes(context, table, |_| 0);
            if now >= self.repeat_at {
                // This keeps the voters from timing out.
                self.repeat_at = now.add_us(timeouts.get_view_timeout_us());
                self.add_relays(context, self.sums.keys().copied().collect());
            }
            return;
        }
        let step = self.widening_count;
        self.widening_count += 1;
        let is_missing = |member: &MemberIndex| !signers.contains(*member);
        let Context { topology, peers, .. } = &*context;
        let grid = &topology.grid;
        if step >= RELAY_WIDENING_COUNT {
            self.widen_at = MonotonicTime::MAX;
            let members = grid.list_rows().iter().flatten().copied();
            let missing: Vec<_> = members.filter(is_missing).collect();
            return context.send_broadcast(missing, Hop::Direct, self.content.clone());
        }
        self.widen_at = now.add_us(delay_us << step);
        // The first step tries only the rows whose relay seems to have failed.
        let count_substitutes = |row: &Vec<MemberIndex>| {
            let mut missing = row.iter().copied().filter(is_missing);
            let is_incomplete = 2 * missing.clone().count() > row.len()
                || step > 0 && missing.any(|member| peers.is_present(member));
            if is_incomplete { step as usize + 1 } else { 0 }
        };
        let counts: Vec<_> = grid.list_rows().iter().map(count_substitutes).collect();
        self.add_substitutes(context, table, |row_index| counts[row_index]);
    }

    /// Asks `get_count(row_index)` new relays in each row, or more in one that alone is silent.
    fn add_substitutes(
        &mut self,
        context: &mut Context,
        table: &RelayTable,
        get_count: impl Fn(usize) -> usize,
    ) {
        let Context { topology, peers, .. } = &*context;
        let grid = &topology.grid;
        let select_members = |row_index| {
            let is_silent = self.has_most_rows(grid) && !self.answered_rows.contains(&row_index);
            let count = if is_silent { SUBSTITUTES_PER_SILENT_ROW } else { get_count(row_index) };
            let members = table.list_substitutes(grid, peers, row_index).into_iter();
            members.filter(|member| !self.relays.contains_key(member)).take(count)
        };
        let relays = (0..grid.list_rows().len()).flat_map(select_members).collect();
        self.add_relays(context, relays);
    }
}

pub(super) struct Collector {
    relay_table: RelayTable,
    last_sent_at: MonotonicTime,
    collections: BTreeMap<PoolKey, Collection>,
}

impl Collector {
    pub fn new(context: &Context) -> Self {
        let relay_table = RelayTable::new(&context.topology.grid, context.get_own_index());
        Self { relay_table, last_sent_at: context.now, collections: BTreeMap::new() }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        let widen_times = self.collections.values().map(|collection| collection.widen_at);
        widen_times.min().unwrap_or(MonotonicTime::MAX)
    }

    /// Sends `content` down this node's tree and along `extra_routes`, and collects the vote that
    /// it asks for.
    pub fn send_content(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        content: Broadcast,
        extra_routes: Vec<Route>,
    ) {
        let (now, timeouts) = (context.now, simplex.get_timeouts());
        // Routes carry over from collecting nullify votes to leading, but not to a later term.
        if now.get_us_since(std::mem::replace(&mut self.last_sent_at, now))
            > timeouts.get_view_duration_us()
        {
            self.relay_table.reset_routes();
        }
        if let Broadcast::Proposal(proposal) = &content
            && let BlockHeader { view, parent_view, .. } = *proposal.block.get_header()
            && view > parent_view.next()
        {
            // The nullification's signers are live, whichever root collected them.
            self.relay_table.replace_silent_relays(
                &context.topology.grid,
                &context.peers,
                View(view.0 - 1),
            );
        }
        let silence_limit =
            MonotonicTime(now.0.saturating_sub(2 * timeouts.get_widening_delay_us()));
        let relays =
            self.relay_table.select_relays(&context.topology.grid, &context.peers, silence_limit);
        let (mut relays, mut members) = (BTreeSet::from_iter(relays), BTreeSet::new());
        for (member, hop) in extra_routes {
            if hop == Hop::ToRelay { &mut relays } else { &mut members }.insert(member);
        }
        context.send_broadcast(relays.iter().copied(), Hop::ToRelay, content.clone());
        context.send_broadcast(members, Hop::Direct, content.clone());
        let vote = content.get_requested_vote();
        let Some(vote) = vote.filter(|vote| simplex.get_chain().needs_certificate(vote)) else {
            return;
        };
        self.relay_table.record_request(now);
        if simplex.is_in_window(vote.get_view()) {
            let collection = Collection {
                vote,
                content,
                relays: relays.into_iter().map(|relay| (relay, 0)).collect(),
                sums: BTreeMap::new(),
                started_at: now,
                expected_at: now.add_us(timeouts.get_median_round_us() * 5 / 4),
                answered_rows: BTreeSet::new(),
                max_signer_count: 0,
                repeat_at: now.add_us(timeouts.get_view_timeout_us() / 2),
                widening_count: 0,
                widen_at: now.add_us(timeouts.get_widening_delay_us()),
            };
            self.collections.insert(get_pool_key(&vote), collection);
        }
    }

    fn iter_sums(&self, vote: Vote) -> impl Iterator<Item = &Contribution> {
        let collection = self.collections.get(&get_pool_key(&vote));
        let collection = collection.filter(|collection| collection.vote == vote);
        collection.into_iter().flat_map(|collection| collection.sums.values())
    }

    pub fn list_sums(&self, vote: Vote) -> Vec<Contribution> {
        self.iter_sums(vote).cloned().collect()
    }

    /// Counts a member once for each sum that holds it.
    pub fn count_summed_signers(&self, vote: Vote) -> usize {
        self.iter_sums(vote).map(|sum| sum.signers.count_signers()).sum()
    }

    /// Returns whether the sum was requested, and is the largest from `sender`.
    pub fn insert_sum(
        &mut self,
        context: &mut Context,
        sender: MemberIndex,
        vote: Vote,
        signers: SignerBitmap,
        share: BlsShare,
    ) -> bool {
        let row = context.topology.grid.get_row(sender);
        let signer_count = row.iter().filter(|member| signers.contains(**member)).count();
        if !signers.is_well_formed(context.get_member_count())
            || signer_count == 0
            || signer_count != signers.count_signers()
        {
            context.peers.ban_member(sender);
            return false;
        }
        self.relay_table.record_answer(&context.topology.grid, sender);
        let Some(collection) = self.collections.get_mut(&get_pool_key(&vote)) else { return false };
        let is_accepted = collection.vote == vote
            && collection
                .relays
                .get(&sender)
                .is_some_and(|count| *count < MAX_REJECTIONS_PER_RELAY)
            && (collection.sums.get(&sender))
                .is_none_or(|held| held.signers.count_signers() < signer_count);
        if is_accepted {
            collection.record_answer(context, sender);
            collection.sums.insert(sender, Contribution { sender, signers, share, is_sum: true });
        }
        is_accepted
    }

    /// Drops the invalid sums of `relays`, and has them check their shares.
    pub fn reject_sums(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        vote: Vote,
        relays: &[MemberIndex],
    ) {
        context.send_message(relays.iter().copied(), Message::SumRejected(vote));
        let Some(collection) = self.collections.get_mut(&get_pool_key(&vote)) else { return };
        for relay in relays {
            collection.sums.remove(relay);
            collection.relays.entry(*relay).and_modify(|count| *count += 1);
            self.relay_table.record_rejected_sum(&context.topology.grid, *relay);
        }
        // A false sum may have hidden members from the last widening step.
        let retry_at = context.now.add_us(simplex.get_timeouts().get_widening_delay_us());
        collection.widen_at = collection.widen_at.min(retry_at);
    }

    /// Makes the sender of each row's largest contribution its relay. Returns the routes of all
    /// contributions.
    pub fn adopt_working_routes(
        &mut self,
        context: &Context,
        pools: &VotePools,
        vote: Vote,
    ) -> Vec<Route> {
        let (contributions, _) = pools.select_disjoint(context, vote, self.list_sums(vote));
        for used in contributions.iter().rev() {
            if used.sender != context.get_own_index() {
                self.relay_table
                    .set_relay(context.topology.grid.get_row_index(used.sender), used.sender);
            }
        }
        let get_route = |used: Contribution| {
            (used.sender, if used.is_sum { Hop::ToRelay } else { Hop::Direct })
        };
        contributions.into_iter().map(get_route).collect()
    }

    pub fn widen_due_collections(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        pools: &VotePools,
    ) {
        for collection in self.collections.values_mut() {
            if collection.widen_at <= context.now {
                collection.take_step(context, simplex.get_timeouts(), pools, &self.relay_table);
            }
        }
    }

    /// Repeats the open requests through another relay if `member` was one.
    pub fn route_around(&mut self, context: &mut Context, member: MemberIndex) {
        let row_index = context.topology.grid.get_row_index(member);
        if self.relay_table.get_relay(row_index) != Some(member) {
            return;
        }
        let relay =
            self.relay_table.replace_relay(&context.topology.grid, &context.peers, row_index);
        for collection in self.collections.values_mut() {
            if !collection.relays.contains_key(&relay) {
                collection.add_relays(context, vec![relay]);
            }
        }
    }

    pub fn prune_views(&mut self, simplex: &Simplex) {
        self.collections.retain(|(view, _), collection| {
            simplex.is_in_window(*view) && simplex.get_chain().needs_certificate(&collection.vote)
        });
    }
}
