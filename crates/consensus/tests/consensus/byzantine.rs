//! Clusters with members whose messages are changed or withheld.

use std::collections::BTreeSet;

use bexley_consensus::{Broadcast, Hop, Message, VoteSignature};
use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{harness::Cluster, liveness::SHAPES};

/// Makes `count` members Byzantine, and passes their messages through `tamper`.
fn corrupt_members(
    cluster: &mut Cluster,
    count: usize,
    mut tamper: impl FnMut(MemberIndex, &mut Message) -> bool + 'static,
) {
    let indexes = BTreeSet::from_iter(cluster.select_members(count));
    indexes.iter().for_each(|index| cluster.nodes[*index].is_byzantine = true);
    cluster.filter = Box::new(move |sender, recipient, message| {
        !indexes.contains(&sender.0.into()) || tamper(recipient, message)
    });
}

/// With fake signatures, a change to byte 0 leaves a point on the curve, and one to byte 9 does not.
fn corrupt_vote(message: &mut Message, byte_index: usize) {
    match message {
        Message::Vote(signed) => match &mut signed.signature {
            VoteSignature::Bls(share) => share.0[byte_index] ^= 1,
            VoteSignature::Ed25519(signature) => signature.0[byte_index] ^= 1,
        },
        Message::VoteSum { sum, .. } => sum.0[byte_index] ^= 1,
        _ => {}
    }
}

fn corrupt_certificate(_: MemberIndex, message: &mut Message) -> bool {
    if let Message::Broadcast { content: Broadcast::Certificate(certificate), .. } = message {
        certificate.vote = Vote::Nullify(View(certificate.vote.get_view().0 + 1_000));
    }
    true
}

#[test]
fn one_bad_share_loses_no_view() {
    for (tier, member_count) in SHAPES.into_iter().chain([(Tier::Settlement, 1_000)]) {
        for byte_index in [0, 9] {
            let mut cluster = Cluster::create_running(tier, member_count, 1);
            corrupt_members(&mut cluster, 1, move |_, message| {
                corrupt_vote(message, byte_index);
                true
            });
            let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
            cluster.wait_for_blocks(40);
            let extra_count = (cluster.keys.get_pairing_count() - pairing_count)
                .saturating_sub(82 * member_count as u64);
            assert!(extra_count < 100, "{member_count} members did {extra_count} extra pairings");
            // The faulty member's own term may be lost, since the others ban it.
            assert!(cluster.count_lost_views(height) <= 1);
        }
    }
}

#[test]
fn stays_live_with_f_members_of_each_faulty_behavior() {
    let behaviors: [fn(MemberIndex, &mut Message) -> bool; 5] = [
        |_, message| {
            corrupt_vote(message, 0);
            true
        },
        // Votes, so that it seems healthy, but relays nothing.
        |_, message| matches!(message, Message::Vote(_)),
        // Shows certificates and proposals to a minority.
        |recipient, message| recipient.0 % 4 == 0 || !matches!(message, Message::Broadcast { .. }),
        // Claims signers that overlap those of other sums.
        |_, message| {
            if let Message::VoteSum { signers, .. } = message {
                signers.0.fill(0x0f);
            }
            true
        },
        corrupt_certificate,
    ];
    for (tier, member_count) in SHAPES {
        for (seed, behavior) in (0..).zip(behaviors) {
            let mut cluster = Cluster::create_running(tier, member_count, seed);
            corrupt_members(&mut cluster, compute_fault_limit(member_count), behavior);
            let height = cluster.get_height();
            cluster.wait_for_blocks(200);
            println!(
                "{tier:?} {member_count}, behavior {seed}: gap {} us, median {} us, {} lost views",
                cluster.find_longest_gap_us(height),
                cluster.find_median_latency_us(height),
                cluster.count_lost_views(height)
            );
            assert!(cluster.find_longest_gap_us(height) < 10 * SECOND_US);
        }
    }
}

#[test]
fn direct_requests_suffice_when_no_relay_works() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 100, 2);
    cluster.filter =
        Box::new(|_, _, message| !matches!(message, Message::Broadcast { hop: Hop::ToRelay, .. }));
    let height = cluster.get_height();
    cluster.wait_until(|cluster| cluster.get_height() >= height + 5);
}

#[test]
fn invalid_proposal_is_nullified_without_a_timeout() {
    for (tier, member_count) in SHAPES {
        let mut cluster = Cluster::create_running(tier, member_count, 3);
        cluster.invalid_proposer = Some(MemberIndex(cluster.find_leader() as u16));
        let height = cluster.get_height();
        cluster.wait_for_blocks(10);
        assert_eq!(cluster.count_lost_views(height), 1);
        assert!(cluster.find_longest_gap_us(height) < 100 * MILLISECOND_US);
    }
}

#[test]
fn skip_credit_ends_a_byzantine_run_of_terms() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 19, 4);
    cluster.forced_absent_mask = Some(u32::MAX);
    cluster.wait_for_blocks(32 * 30);
    let proposers =
        BTreeSet::from_iter(cluster.checker.chain.iter().map(|(header, _)| header.proposer));
    assert!(proposers.len() > compute_fault_limit(19));
    assert_eq!(cluster.count_lost_views(0), 0);
}

#[test]
fn mutated_messages_cause_no_panic_and_no_fork() {
    for (tier, member_count) in SHAPES {
        for seed in 0..8 {
            let mut cluster = Cluster::create_stopped(tier, member_count, seed);
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            corrupt_members(&mut cluster, compute_fault_limit(member_count), move |_, message| {
                let mut bytes = encode_value(message);
                let prefix_length = bytes.len().min(1 << random.random_range(1..10));
                let start = random.random_range(0..prefix_length);
                let end = bytes.len().min(start + random.random_range(1..=8));
                if random.random_bool(0.1) {
                    bytes[start..end].fill([0, 1, 0xff][random.random_range(0..3)]);
                }
                decode_value(&bytes).map(|decoded| *message = decoded).is_ok()
            });
            cluster.start_stopped_nodes();
            cluster.wait_for_blocks(50);
        }
    }
}

/// Such a leader's certificates spread only by synchronization, which slows each of its rounds.
#[test]
fn successive_leaders_with_slow_rounds_raise_the_timeout_gradually() {
    for seed in 0..12 {
        let mut cluster = Cluster::create_running(Tier::Settlement, 23, seed);
        corrupt_members(&mut cluster, compute_fault_limit(23), corrupt_certificate);
        let height = cluster.get_height();
        cluster.wait_for_blocks(200);
        assert!(cluster.find_longest_gap_us(height) < 10 * SECOND_US, "seed {seed}");
    }
}

#[test]
fn five_regions_stay_live_with_f_members_that_corrupt_or_withhold() {
    let behaviors: [fn(MemberIndex, &mut Message) -> bool; 4] = [
        |_, message| {
            corrupt_vote(message, 0);
            true
        },
        |_, message| matches!(message, Message::Vote(_)),
        // Gives only some roots a quorum.
        |recipient, message| recipient.0 % 4 == 0 || !matches!(message, Message::VoteSum { .. }),
        corrupt_certificate,
    ];
    for (seed, behavior) in (0..).zip(behaviors) {
        let mut cluster = Cluster::create_stopped(Tier::Settlement, 100, seed);
        cluster.set_five_regions();
        cluster.dial_delay_us = 300 * MILLISECOND_US;
        cluster.start_stopped_nodes();
        cluster.wait_for_blocks(10);
        cluster.wait_for_voters();
        corrupt_members(&mut cluster, compute_fault_limit(100), behavior);
        let height = cluster.get_height();
        cluster.wait_for_blocks(100);
        let (gap_us, latency_us) =
            (cluster.find_longest_gap_us(height), cluster.find_median_latency_us(height));
        println!("behavior {seed}: gap {gap_us} us, median {latency_us} us");
        assert!(gap_us < 15 * SECOND_US && latency_us < SECOND_US);
    }
}
