//! A root's choice of one relay for each other row.
//!
//! The default is the root's column, to which it has persistent links. A relay that is
//! unreachable, absent, silent or repeatedly wrong is replaced by the next member of its row.

use bexley_types::{MemberIndex, MonotonicTime, View};

use crate::{Grid, peers::Peers};

/// An honest relay forwards one invalid sum for each Byzantine member of its row.
const MAX_REJECTED_SUMS: u8 = 2;

#[derive(Clone, Copy)]
struct RowRoute {
    relay: MemberIndex,
    /// The time of the first request that the relay has not answered.
    unanswered_since: Option<MonotonicTime>,
    rejected_sum_count: u8,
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
            self.routes[row_index] =
                Some(RowRoute { relay, unanswered_since: None, rejected_sum_count: 0 });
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

    /// Returns the relay of each row. One that is silent since before `silence_limit` is
    /// replaced, so that its row receives broadcasts even if quorums form without that row.
    pub fn select_relays(
        &mut self,
        grid: &Grid,
        peers: &Peers,
        silence_limit: MonotonicTime,
    ) -> Vec<MemberIndex> {
        let is_usable = |route: &RowRoute| {
            peers.is_reachable(route.relay)
                && route.rejected_sum_count < MAX_REJECTED_SUMS
                && route.unanswered_since.is_none_or(|time| time >= silence_limit)
        };
        let select_relay = |row_index: usize| match self.routes[row_index].filter(is_usable) {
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
            route.unanswered_since = None;
        }
    }

    pub fn record_rejected_sum(&mut self, grid: &Grid, relay: MemberIndex) {
        if let Some(route) = self.find_route(grid, relay) {
            route.rejected_sum_count = route.rejected_sum_count.saturating_add(1);
        }
    }
}
