//! A root's choice of one relay for each other row.
//!
//! The default is the root's column, to which it has persistent links. A relay that is
//! unreachable, absent, silent or repeatedly wrong is replaced by the next member of its row.

use bexley_types::{MILLISECOND_US, MemberIndex, MonotonicTime, View};

use crate::{Grid, context::Context, peers::Peers};

/// An honest relay forwards one invalid sum for each Byzantine member of its row.
const MAX_REJECTED_SUMS: u8 = 2;
/// Exceeds the round trip to any region. The nearest quorum can be much faster.
pub(super) const MAX_ROUND_TRIP_US: u64 = 400 * MILLISECOND_US;
/// A dial and the first request.
const ROUND_TRIPS_TO_FIRST_ANSWER: u64 = 4;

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

pub(crate) struct RelayTable {
    own_index: MemberIndex,
    routes: Vec<Option<RowRoute>>,
}

impl RelayTable {
    pub fn new(grid: &Grid, own_index: MemberIndex) -> Self {
        Self { own_index, routes: vec![None; grid.list_rows().len()] }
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

    pub fn replace_relay(&mut self, grid: &Grid, peers: &Peers, row_index: usize) -> MemberIndex {
        let row = &grid.list_rows()[row_index];
        let neighbor = row[grid.get_column_index(self.own_index) % row.len()];
        let relay = match self.get_relay(row_index) {
            None if neighbor != self.own_index && peers.is_present(neighbor) => neighbor,
            _ => self.list_substitutes(grid, peers, row_index)[0],
        };
        self.set_relay(row_index, relay);
        relay
    }

    /// Returns the relay of each row. One that is silent for two widening delays is replaced, so
    /// that its row receives broadcasts even if quorums form without that row. Across regions, the
    /// root relays for its own row.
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
        let is_wide_area = context.topology.regions.is_wide_area();
        let own_row_index = is_wide_area.then(|| grid.get_row_index(self.own_index));
        let select_relay = |row_index: usize| match self.routes[row_index].filter(is_usable) {
            _ if Some(row_index) == own_row_index => self.own_index,
            Some(route) => route.relay,
            None => self.replace_relay(grid, peers, row_index),
        };
        (0..grid.list_rows().len()).map(select_relay).collect()
    }

    /// Replaces each relay that has a request outstanding and did not vote in `view` by a member
    /// that did.
    pub fn replace_silent_relays(&mut self, grid: &Grid, peers: &Peers, view: View) {
        let has_voted = |member: &MemberIndex| peers.get_voted_view(*member) >= view;
        for row_index in 0..self.routes.len() {
            if self.routes[row_index]
                .is_some_and(|route| route.unanswered_since.is_some() && !has_voted(&route.relay))
                && let Some(relay) =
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

    pub fn has_answered(&self, grid: &Grid, relay: MemberIndex) -> bool {
        self.routes[grid.get_row_index(relay)]
            .is_some_and(|it| it.relay == relay && it.has_answered)
    }

    pub fn record_rejected_sum(&mut self, context: &Context, relay: MemberIndex) {
        let route = self.find_route(&context.topology.grid, relay);
        if let Some(route) = route.filter(|route| route.ignores_rejections_until <= context.now) {
            route.rejected_sum_count = route.rejected_sum_count.saturating_add(1);
            route.ignores_rejections_until = context.now.add_us(get_max_round_trip_us(context));
        }
    }
}

/// Returns 0 in one site, where the round measures the distance to every relay.
fn get_max_round_trip_us(context: &Context) -> u64 {
    if context.topology.regions.is_wide_area() { MAX_ROUND_TRIP_US } else { 0 }
}
