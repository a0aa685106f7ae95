//! Blocks that are notarized and do not become final.

use bexley_consensus::Message;
use bexley_types::{MILLISECOND_US, SECOND_US, Tier, Vote};

use crate::{harness::Cluster, near_leaders::create_wide_area_cluster};

fn is_finalize_message(message: &Message) -> bool {
    match message {
        Message::Vote(signed) => matches!(signed.vote, Vote::Finalize(_)),
        Message::VoteSum { vote, .. } => matches!(vote, Vote::Finalize(_)),
        _ => false,
    }
}

/// Runs for `duration_us`, and returns the greatest distance of a proposal from the final block.
fn measure_max_depth(cluster: &mut Cluster, duration_us: u64) -> u64 {
    let measure_step = |_| {
        cluster.run_for_us(50 * MILLISECOND_US);
        let heights = cluster.checker.blocks.values().map(|block| block.get_header().height.0);
        heights.max().unwrap() - cluster.get_height() as u64
    };
    (0..duration_us / (50 * MILLISECOND_US)).map(measure_step).max().unwrap()
}

#[test]
fn a_chain_without_finalize_votes_stops_growing_and_resumes() {
    for mut cluster in [
        Cluster::create_running(Tier::OrderLog, 12, 0),
        Cluster::create_running(Tier::Settlement, 25, 0),
        create_wide_area_cluster(36, 0),
    ] {
        cluster.filter = Box::new(|_, _, message| !is_finalize_message(message));
        let max_depth = measure_max_depth(&mut cluster, 10 * SECOND_US);
        println!("max_depth is {max_depth}");
        assert!((16..40).contains(&max_depth), "max_depth is {max_depth}");
        cluster.filter = Box::new(|_, _, _| true);
        let healed_at_us = cluster.now_us;
        cluster.wait_for_blocks(100);
        println!("100 blocks take {} us", cluster.now_us - healed_at_us);
    }
}

/// The leader and the finalizing root are both near, so the near members alone decide whether a
/// finalization forms.
#[test]
fn near_leaders_that_withhold_finalizations_lose_the_lead() {
    let mut cluster = create_wide_area_cluster(36, 0);
    let (topology, height) = (cluster.topology.clone(), cluster.get_height());
    cluster.filter = Box::new(move |_, recipient, message| {
        !(matches!(message, Message::VoteSum { .. })
            && is_finalize_message(message)
            && topology.regions.is_near_matchers(recipient))
    });
    let max_depth = measure_max_depth(&mut cluster, 30 * SECOND_US);
    cluster.wait_for_blocks(1);
    let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
    println!("max_depth is {max_depth}, gap {gap_ms} ms");
    assert!(max_depth < 40 && gap_ms < 10_000);
}
