//! A root's choice of one relay for each other row.
//!
//! The default is the root's column, to which it has persistent links. A relay that is
//! unreachable, absent, silent or repeatedly wrong is replaced by the next member of its row.

use bexley_types::{MILLISECOND_US, MemberIndex, MonotonicTime, SECOND_US, View};

use crate::{Grid, context::Context, peers::Peers};

/// An honest relay forwards one invalid sum for each Byzantine member of its row.
const MAX_REJECTED_SUMS: u8 = 2;
/// Exceeds the round trip to any region. The nearest quorum can be much faster.
pub(super) const MAX_ROUND_TRIP_US: u64 = 400 * MILLISECOND_US;
/// A dial and the first request.
const ROUND_TRIPS_TO_FIRST_ANSWER: u64 = 4;
/// For this node's dial of a standby, and then for its dials of the nearer regional roots.
const STANDBY_DIAL_US: u64 = SECOND_US;
/// Below the time after which an idle link closes.
const STANDBY_LIFETIME_US: u64 = 20 * SECOND_US;

#[derive(Clone, Copy)]
struct RowRoute {
    relay: MemberIndex,
    /// The time of the first request that the relay has not answered.
    unanswered_since: Option<MonotonicTime>,
    has_answered: bool,
    rejected_sum_count: u8,
    /// Until then, an invalid sum may have left the relay before it learned of the last rejection.
    ignores_rejections_until: MonotonicTime,
}

/// A member to which this node has opened a link, to relay for its row in this node's next term.
#[derive(Clone, Copy)]
struct Standby {
    member: MemberIndex,
    dialed_at: MonotonicTime,
}

pub(crate) struct RelayTable {
    own_index: MemberIndex,
    routes: Vec<Option<RowRoute>>,
    standbys: Vec<Option<Standby>>,
}

impl RelayTable {
    pub fn new(grid: &Grid, own_index: MemberIndex) -> Self {
        let row_count = grid.list_rows().len();
        Self { own_index, routes: vec![None; row_count], standbys: vec![None; row_count] }
    }

    /// Returns to the persistent links.
    pub fn reset_routes(&mut self) {
        self.routes.fill(None);
    }

    pub fn get_relay(&self, row_index: usize) -> Option<MemberIndex> {
        self.routes[row_index].map(|route| route.relay)
    }

    pub fn set_relay(&mut self, row_index: usize, relay: MemberIndex) {
        if self.get_relay(row_index) != Some(relay) {
            self.routes[row_index] = Some(RowRoute {
                relay,
                unanswered_since: None,
                has_answered: false,
                rejected_sum_count: 0,
                ignores_rejections_until: MonotonicTime(0),
            });
        }
    }

    /// Returns the row's members after its relay, in rotation, the most likely to be live first.
    pub fn list_substitutes(
        &self,
        grid: &Grid,
        peers: &Peers,
        row_index: usize,
    ) -> Vec<MemberIndex> {
        let mut row = grid.list_rows()[row_index].clone();
        let current = self.get_relay(row_index);
        let start = grid.get_column_index(current.unwrap_or(self.own_index)) % row.len();
        row.rotate_left(start);
        row.retain(|member| Some(*member) != current && *member != self.own_index);
        row.sort_by_key(|member| std::cmp::Reverse(peers.get_liveness(*member)));
        row
    }

    fn get_neighbor(&self, grid: &Grid, row_index: usize) -> MemberIndex {
        let row = &grid.list_rows()[row_index];
        row[grid.get_column_index(self.own_index) % row.len()]
    }

    /// Chooses a standby for this node's row, and for each row whose member in its column is absent or
    /// slow. Returns those that are new.
    pub fn select_standbys(&mut self, context: &Context) -> Vec<MemberIndex> {
        let (grid, peers, mut new_standbys) = (&context.topology.grid, &context.peers, Vec::new());
        for row_index in 0..self.standbys.len() {
            let neighbor = self.get_neighbor(grid, row_index);
            if (neighbor == self.own_index || !is_fast(peers, neighbor))
                && self.find_standby(context, row_index).is_none()
                && let Some(member) = (self.list_substitutes(grid, peers, row_index).into_iter())
                    .find(|member| is_fast(peers, *member))
            {
                self.standbys[row_index] = Some(Standby { member, dialed_at: context.now });
                new_standbys.push(member);
            }
        }
        new_standbys
    }

    fn find_standby(&self, context: &Context, row_index: usize) -> Option<Standby> {
        self.standbys[row_index].filter(|standby| {
            context.peers.is_present(standby.member)
                && context.now.get_us_since(standby.dialed_at) < STANDBY_LIFETIME_US
        })
    }

    /// Returns each row's standby, or else its member in this node's column.
    pub fn list_first_relays(&self, context: &Context) -> Vec<MemberIndex> {
        let select_relay = |row_index| match self.find_standby(context, row_index) {
            Some(standby) => standby.member,
            None => self.get_neighbor(&context.topology.grid, row_index),
        };
        (0..self.standbys.len()).map(select_relay).collect()
    }

    pub fn replace_relay(&mut self, context: &Context, row_index: usize) -> MemberIndex {
        let (grid, peers) = (&context.topology.grid, &context.peers);
        let (current, neighbor) = (self.get_relay(row_index), self.get_neighbor(grid, row_index));
        let has_neighbor =
            current.is_none() && neighbor != self.own_index && peers.is_present(neighbor);
        // Any other member of this node's row lacks links to the regional roots.
        let is_own_relay = neighbor == self.own_index && context.topology.regions.is_wide_area();
        // A slow relay is faster than one whose links are still opening.
        let is_preferred = |standby: &Standby| {
            let is_linked = context.now.get_us_since(standby.dialed_at) >= STANDBY_DIAL_US;
            current != Some(standby.member)
                && match has_neighbor {
                    true => is_linked && peers.is_slow(neighbor),
                    false => is_linked || !is_own_relay,
                }
        };
        let relay = match self.find_standby(context, row_index).filter(is_preferred) {
            Some(standby) => standby.member,
            None if has_neighbor || is_own_relay => neighbor,
            None => self.list_substitutes(grid, peers, row_index)[0],
        };
        if self.standbys[row_index].is_some_and(|standby| Some(standby.member) == current) {
            self.standbys[row_index] = None;
        }
        self.set_relay(row_index, relay);
        relay
    }

    /// Returns the relay of each row. One that is silent for two widening delays is replaced, so
    /// that its row receives broadcasts even if quorums form without that row.
    pub fn select_relays(&mut self, context: &Context, widening_delay_us: u64) -> Vec<MemberIndex> {
        let (grid, peers) = (&context.topology.grid, &context.peers);
        let is_usable = |route: &RowRoute| {
            let is_linked = route.has_answered || context.is_neighbor(route.relay);
            let round_trip_count = if is_linked { 1 } else { ROUND_TRIPS_TO_FIRST_ANSWER };
            let max_silence_us =
                (2 * widening_delay_us).max(round_trip_count * get_max_round_trip_us(context));
            peers.is_reachable(route.relay)
                && route.rejected_sum_count < MAX_REJECTED_SUMS
                && (route.unanswered_since)
                    .is_none_or(|time| context.now.get_us_since(time) <= max_silence_us)
        };
        let select_relay = |row_index: usize| match self.routes[row_index].filter(is_usable) {
            Some(route) if route.relay != context.get_own_index() => route.relay,
            _ => self.replace_relay(context, row_index),
        };
        (0..grid.list_rows().len()).map(select_relay).collect()
    }

    /// Replaces each relay that has a request outstanding and did not vote in `view` by a member
    /// that did.
    pub fn replace_silent_relays(&mut self, grid: &Grid, peers: &Peers, view: View) {
        let has_voted = |member: &MemberIndex| peers.get_voted_view(*member) >= view;
        for row_index in 0..self.routes.len() {
            if self.routes[row_index].is_some_and(|route| {
                route.unanswered_since.is_some()
                    && route.relay != self.own_index
                    && !has_voted(&route.relay)
            }) && let Some(relay) =
                self.list_substitutes(grid, peers, row_index).into_iter().find(has_voted)
            {
                self.set_relay(row_index, relay);
            }
        }
    }

    /// Notes that every relay was asked for a sum.
    pub fn record_request(&mut self, now: MonotonicTime) {
        for route in self.routes.iter_mut().flatten() {
            route.unanswered_since.get_or_insert(now);
        }
    }

    fn find_route(&mut self, grid: &Grid, relay: MemberIndex) -> Option<&mut RowRoute> {
        self.routes[grid.get_row_index(relay)].as_mut().filter(|route| route.relay == relay)
    }

    pub fn record_answer(&mut self, grid: &Grid, relay: MemberIndex) {
        if let Some(route) = self.find_route(grid, relay) {
            (route.unanswered_since, route.has_answered) = (None, true);
        }
    }

    pub fn record_rejected_sum(&mut self, context: &Context, relay: MemberIndex) {
        let route = self.find_route(&context.topology.grid, relay);
        if let Some(route) = route.filter(|route| route.ignores_rejections_until <= context.now) {
            route.rejected_sum_count = route.rejected_sum_count.saturating_add(1);
            route.ignores_rejections_until = context.now.add_us(get_max_round_trip_us(context));
        }
    }
}

fn is_fast(peers: &Peers, member: MemberIndex) -> bool {
    peers.is_present(member) && !peers.is_slow(member)
}

/// Returns 0 in one site, where the round measures the distance to every relay.
fn get_max_round_trip_us(context: &Context) -> u64 {
    if context.topology.regions.is_wide_area() { MAX_ROUND_TRIP_US } else { 0 }
}
