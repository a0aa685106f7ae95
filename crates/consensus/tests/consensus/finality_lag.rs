//! Blocks that are notarized and do not become final.

use bexley_consensus::{Broadcast, Message};
use bexley_types::{MILLISECOND_US, SECOND_US, Tier, Vote, VoteCertificate};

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
        cluster.wait_for_blocks(100);
    }
}

/// The leader and the finalizing root are both near, so no finalization forms without the near members.
#[test]
fn near_leaders_that_form_no_finalization_lose_the_lead() {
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
    assert!(max_depth < 40 && gap_ms < 4_000);
}

/// The near leaders hold each finalization, so only the voters' limit stops them.
#[test]
fn near_leaders_that_withhold_finalizations_lose_the_lead() {
    let mut cluster = create_wide_area_cluster(36, 0);
    let topology = cluster.topology.clone();
    let is_near = move |member| topology.regions.is_near_matchers(member);
    let observer = cluster.nodes.iter().position(|node| !is_near(node.member)).unwrap();
    cluster.filter = Box::new(move |sender, recipient, message| {
        let is_finalization = |it: &VoteCertificate| matches!(it.vote, Vote::Finalize(_));
        match message {
            _ if !is_near(sender) || is_near(recipient) => {}
            Message::Broadcast { content: Broadcast::Certificate(certificate), .. } => {
                return !is_finalization(certificate);
            }
            Message::SyncResponse { certificates, .. } => {
                certificates.retain(|it| !is_finalization(it));
            }
            _ => {}
        }
        true
    });
    let measure_lag = |_| {
        cluster.run_for_us(50 * MILLISECOND_US);
        cluster.get_height() - cluster.nodes[observer].disk.committed_height
    };
    let max_lag = (0..400).map(measure_lag).max().unwrap();
    assert!((16..45).contains(&max_lag), "max_lag is {max_lag}");
}
