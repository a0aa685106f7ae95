//! Peer messages of a validator or an unregistered peer, into a live cluster.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::scenario::{CLIENT, Route, Scenario};

static SCENARIO: LazyLock<Scenario> = LazyLock::new(|| Scenario::new(4));

fn is_selected(route: &Route) -> bool {
    route.sender != CLIENT && !(4..9).contains(&route.sender)
}

bexley_fuzz::define_target!(|input| SCENARIO.inject_frames(input, is_selected), || {
    SCENARIO.create_seeds(is_selected)
});
