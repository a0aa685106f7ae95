//! The root of a tree: asking for votes, and widening.
//!
//! The root alone chooses routes, and each vote returns along the path of its request. Without a
//! quorum, the root asks further relays of each incomplete row after 1, 2 and 4 widening delays,
//! and after 8 it asks every missing member directly. Once half of a region's rows have answered, a
//! silent relay there is more likely dead than slow, so the first step comes early and asks more members.
//! A step waits while votes are still arriving.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_types::{BlockHeader, MILLISECOND_US, MemberIndex, MonotonicTime, View, Vote};

use super::{
    regional::list_root_candidates,
    relay_table::{MAX_ROUND_TRIP_US, RelayTable},
    sum_pools::SumPools,
};
use crate::{
    Broadcast, Grid, Hop, Message, RegionalRoutes,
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

/// A member that answered the root, and the hop at which to address it.
pub(super) type Route = (MemberIndex, Hop);

/// A request for a quorum of `vote`.
struct Collection {
    vote: Vote,
    content: Broadcast,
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
    /// Counts the rows in the region of row `row_index`, whose answers take equally long.
    fn has_most_rows(&self, grid: &Grid, row_index: usize) -> bool {
        let is_in_region =
            |index: &usize| grid.get_row_region(*index) == grid.get_row_region(row_index);
        2 * self.answered_rows.iter().copied().filter(is_in_region).count()
            >= (0..grid.list_rows().len()).filter(is_in_region).count()
    }

    fn record_answer(&mut self, context: &Context, relay: MemberIndex) {
        let grid = &context.topology.grid;
        let row_index = grid.get_row_index(relay);
        let had_most_rows = self.has_most_rows(grid, row_index);
        self.answered_rows.insert(row_index);
        if self.widening_count == 0 && !had_most_rows && self.has_most_rows(grid, row_index) {
            let elapsed_us = context.now.get_us_since(self.started_at);
            let wait_us = (elapsed_us / 2).max(MIN_SILENCE_US);
            self.widen_at = self.widen_at.min(context.now.add_us(wait_us).max(self.expected_at));
        }
    }

    fn add_relays(&self, context: &mut Context, sums: &mut SumPools, relays: Vec<MemberIndex>) {
        sums.add_relays(self.vote, relays.iter().copied());
        context.send_broadcast(relays, Hop::ToRelay, self.content.clone());
    }

    /// Takes the next step, unless votes are still arriving. More routes would then only add load
    /// to machines that are already slow.
    fn take_step(
        &mut self,
        context: &mut Context,
        timeouts: &Timeouts,
        pools: &VotePools,
        sums: &mut SumPools,
        table: &RelayTable,
    ) {
        let (_, signers) = pools.select_disjoint(context, self.vote, sums.list_sums(self.vote));
        let new_count = signers.count_signers().saturating_sub(self.max_signer_count);
        self.max_signer_count += new_count;
        let (now, delay_us) = (context.now, timeouts.get_widening_delay_us());
        if new_count > context.get_member_count() / PROGRESS_DIVISOR {
            self.widen_at = now.add_us(delay_us);
            self.add_substitutes(context, sums, table, |_| 0);
            if now >= self.repeat_at {
                // This keeps the voters from timing out.
                self.repeat_at = now.add_us(timeouts.get_view_timeout_us());
                let relays = sums.iter_sums(self.vote).map(|sum| sum.sender).collect();
                self.add_relays(context, sums, relays);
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
        self.add_substitutes(context, sums, table, |row_index| counts[row_index]);
    }

    /// Asks `get_count(row_index)` new relays in each row, or more in one that alone is silent.
    fn add_substitutes(
        &mut self,
        context: &mut Context,
        sums: &mut SumPools,
        table: &RelayTable,
        get_count: impl Fn(usize) -> usize,
    ) {
        let Context { topology, peers, .. } = &*context;
        let grid = &topology.grid;
        let is_overdue = topology.regions.is_wide_area()
            && context.now.get_us_since(self.started_at) >= MAX_ROUND_TRIP_US;
        let select_members = |row_index| {
            let is_silent = (is_overdue || self.has_most_rows(grid, row_index))
                && !self.answered_rows.contains(&row_index);
            let count = if is_silent { SUBSTITUTES_PER_SILENT_ROW } else { get_count(row_index) };
            let members = table.list_substitutes(grid, peers, row_index).into_iter();
            members.filter(|member| !sums.is_relay(self.vote, *member)).take(count)
        };
        let relays = (0..grid.list_rows().len()).flat_map(select_members).collect();
        self.add_relays(context, sums, relays);
    }
}

pub(super) struct Collector {
    relay_table: RelayTable,
    last_sent_at: MonotonicTime,
    collections: BTreeMap<PoolKey, Collection>,
    pub sums: SumPools,
}

impl Collector {
    pub fn new(context: &Context) -> Self {
        let relay_table = RelayTable::new(&context.topology.grid, context.get_own_index());
        let (collections, sums) = Default::default();
        Self { relay_table, last_sent_at: context.now, collections, sums }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        let widen_times = self.collections.values().map(|collection| collection.widen_at);
        widen_times.min().unwrap_or(MonotonicTime::MAX)
    }

    /// Sends `content` down this node's tree and along `extra_routes`, and collects the vote that
    /// it asks for. Returns the routes of a proposal that crosses regions.
    pub fn send_content(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        content: Broadcast,
        extra_routes: Vec<Route>,
    ) -> Option<Arc<RegionalRoutes>> {
        let (now, timeouts) = (context.now, simplex.get_timeouts());
        if self.has_stale_routes(context, simplex) {
            self.relay_table.reset_routes();
        }
        self.last_sent_at = now;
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
        let relays = self.relay_table.select_relays(context, timeouts.get_widening_delay_us());
        let routes = match &content {
            Broadcast::Proposal(proposal) if context.topology.regions.is_wide_area() => {
                let view = proposal.block.get_header().view;
                Some(Arc::new(RegionalRoutes::new(context, simplex, view, relays.clone())))
            }
            _ => None,
        };
        let (mut relays, mut members) = (BTreeSet::from_iter(relays), BTreeSet::new());
        for (member, hop) in extra_routes {
            if hop == Hop::ToRelay { &mut relays } else { &mut members }.insert(member);
        }
        let relays_own_row = relays.contains(&context.get_own_index());
        members.retain(|member| !(relays_own_row && context.is_in_own_row(*member)));
        let hop = routes.clone().map_or(Hop::ToRelay, Hop::ToRegionalRelay);
        context.send_broadcast(relays.iter().copied(), hop, content.clone());
        context.send_broadcast(members, Hop::Direct, content.clone());
        let vote = content.get_requested_vote();
        let vote = vote.filter(|vote| simplex.get_chain().needs_certificate(vote))?;
        self.relay_table.record_request(now);
        if simplex.is_in_window(vote.get_view()) {
            self.sums.add_relays(vote, relays);
            let mut collection = Collection {
                vote,
                content,
                started_at: now,
                expected_at: now.add_us(timeouts.get_median_round_us() * 5 / 4),
                answered_rows: BTreeSet::new(),
                max_signer_count: 0,
                repeat_at: now.add_us(timeouts.get_view_timeout_us() / 2),
                widening_count: 0,
                widen_at: now.add_us(timeouts.get_widening_delay_us()),
            };
            let senders = self.sums.iter_sums(vote).map(|sum| sum.sender);
            for relay in senders.chain(relays_own_row.then(|| context.get_own_index())) {
                collection.record_answer(context, relay);
            }
            self.collections.insert(get_pool_key(&vote), collection);
        }
        routes
    }

    /// Returns the relay to which this node last sent for its own row. It may be this node.
    pub fn get_own_relay(&self, context: &Context) -> Option<MemberIndex> {
        self.relay_table.get_relay(context.topology.grid.get_row_index(context.get_own_index()))
    }

    /// Routes carry over from collecting nullify votes to leading, but not to a later term.
    fn has_stale_routes(&self, context: &Context, simplex: &Simplex) -> bool {
        context.now.get_us_since(self.last_sent_at) > simplex.get_timeouts().get_view_duration_us()
    }

    pub fn list_relays(&self, context: &Context, simplex: &Simplex) -> Vec<MemberIndex> {
        let has_routes = !self.has_stale_routes(context, simplex);
        let first_relays = self.relay_table.list_first_relays(context).into_iter().enumerate();
        first_relays
            .map(|(row_index, it)| {
                self.relay_table.get_relay(row_index).filter(|_| has_routes).unwrap_or(it)
            })
            .collect()
    }

    /// This node may lead next. A dial across an ocean takes several rounds, so it opens the links of
    /// the members that will replace absent or slow relays, or relay for its own row.
    pub fn prepare_routes(&mut self, context: &mut Context) {
        let new_standbys = self.relay_table.select_standbys(context);
        if !new_standbys.is_empty() {
            let relays = self.relay_table.list_first_relays(context);
            let roots = list_root_candidates(context, &relays).concat();
            context.send_message(new_standbys, Message::PrepareRelay { roots });
        }
    }

    /// Returns whether the sum was requested, and is the largest from its sender.
    pub fn insert_sum(
        &mut self,
        context: &Context,
        simplex: &Simplex,
        vote: Vote,
        sum: Contribution,
    ) -> bool {
        let sender = sum.sender;
        self.relay_table.record_answer(&context.topology.grid, sender);
        let is_accepted = self.sums.insert_sum(context, simplex, vote, sum);
        let collection = self.collections.get_mut(&get_pool_key(&vote));
        if let Some(collection) = collection.filter(|it| is_accepted && it.vote == vote) {
            collection.record_answer(context, sender);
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
        self.sums.reject_sums(context, vote, relays);
        let Some(collection) = self.collections.get_mut(&get_pool_key(&vote)) else { return };
        relays.iter().for_each(|relay| self.relay_table.record_rejected_sum(context, *relay));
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
        let (contributions, _) = pools.select_disjoint(context, vote, self.sums.list_sums(vote));
        for used in contributions.iter().rev() {
            let relays_own_row = context.topology.regions.is_wide_area();
            if used.sender != context.get_own_index()
                && !(relays_own_row && context.is_in_own_row(used.sender))
            {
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
                let (timeouts, table) = (simplex.get_timeouts(), &self.relay_table);
                collection.take_step(context, timeouts, pools, &mut self.sums, table);
            }
        }
    }

    /// Repeats the open requests through another relay if `member` was one.
    pub fn route_around(&mut self, context: &mut Context, member: MemberIndex) {
        let row_index = context.topology.grid.get_row_index(member);
        if self.relay_table.get_relay(row_index) != Some(member) {
            return;
        }
        let relay = self.relay_table.replace_relay(context, row_index);
        for collection in self.collections.values_mut() {
            if !self.sums.is_relay(collection.vote, relay) {
                collection.add_relays(context, &mut self.sums, vec![relay]);
            }
        }
    }

    pub fn prune_views(&mut self, simplex: &Simplex) {
        self.sums.prune_views(simplex);
        self.collections.retain(|(view, _), collection| {
            simplex.is_in_window(*view) && simplex.get_chain().needs_certificate(&collection.vote)
        });
    }
}
