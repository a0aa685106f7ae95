//! Rounds that suddenly take several view timeouts, in five regions.

use bexley_types::{MILLISECOND_US, SECOND_US};

use crate::{harness::Cluster, near_leaders::create_wide_area_cluster};

/// Returns the longest gap between finalizations and the lost views, in the 10 s after `slow_down`.
fn measure_slowdown(seed: u64, slow_down: impl Fn(&mut Cluster)) -> (u64, u64) {
    let mut cluster = create_wide_area_cluster(36, seed);
    let height = cluster.get_height();
    slow_down(&mut cluster);
    cluster.run_for_us(10 * SECOND_US);
    cluster.wait_for_blocks(1);
    let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
    println!("seed {seed}: gap {gap_ms} ms, {} lost views", cluster.count_lost_views(height));
    (gap_ms, cluster.count_lost_views(height))
}

#[test]
fn slow_syncs_at_every_member_cost_no_view() {
    for seed in 0..4 {
        let (gap_ms, lost_count) = measure_slowdown(seed, |it| it.sync_delay_us = SECOND_US);
        assert!(gap_ms < 2_500 && lost_count == 0);
    }
}

/// A round takes about 18 times as long. With the backoff alone, the four gaps total 60 s.
#[test]
fn the_vote_timer_follows_a_sudden_latency() {
    let gaps_ms =
        [0, 1, 2, 3].map(|seed| measure_slowdown(seed, |it| it.latency_us = 400_000..450_000).0);
    assert!(gaps_ms.iter().sum::<u64>() < 40_000, "gaps_ms is {gaps_ms:?}");
}
