//! Measures the CPU time per member and view, with real signatures and a simulated network.
//!
//! `cargo run --release -p bexley-consensus --example view_cost`

#[expect(dead_code, unused_imports, reason = "the example injects no faults")]
#[path = "../tests/consensus/harness/mod.rs"]
mod harness;

use std::time::Instant;

use bexley_crypto::NativeCrypto;
use bexley_types::Tier;
use harness::Cluster;

fn main() {
    for (tier, member_count, view_count) in
        [(Tier::OrderLog, 12, 300), (Tier::Settlement, 16, 50), (Tier::Settlement, 1_000, 4)]
    {
        let mut cluster = Cluster::new(NativeCrypto::new_shared(), tier, member_count, 1);
        let started_at = Instant::now();
        cluster.start_stopped_nodes();
        cluster.wait_for_voters();
        let start_ms = started_at.elapsed().as_secs_f64() * 1e3 / member_count as f64;
        cluster.wait_for_blocks(1);
        let (started_at, height) = (Instant::now(), cluster.get_height());
        cluster.wait_for_blocks(view_count);
        let member_view_count = member_count * (cluster.get_height() - height);
        let view_ms = started_at.elapsed().as_secs_f64() * 1e3 / member_view_count as f64;
        println!(
            "{tier:?}, {member_count} members: {view_ms:.2} ms per view, {start_ms:.1} ms per start"
        );
    }
}
