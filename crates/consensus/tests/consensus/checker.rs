//! The harness's checks fail on the violations that they exist for.

use bexley_types::{BlockHeight, BlockReference, Digest, MemberIndex, Tier, View, Vote};

use crate::harness::{Checker, Cluster};

fn create_reference(byte: u8) -> BlockReference {
    BlockReference { view: View(1), height: BlockHeight(1), digest: Digest([byte; 32]) }
}

#[test]
#[should_panic(expected = "equivocated")]
fn detects_two_notarize_votes() {
    let mut checker = Checker::default();
    checker.check_vote(MemberIndex(0), Vote::Notarize(create_reference(1)));
    checker.check_vote(MemberIndex(0), Vote::Notarize(create_reference(2)));
}

#[test]
#[should_panic(expected = "both nullified and finalized")]
fn detects_nullify_after_finalize() {
    let mut checker = Checker::default();
    checker.check_vote(MemberIndex(0), Vote::Finalize(create_reference(1)));
    checker.check_vote(MemberIndex(0), Vote::Nullify(View(1)));
}

#[test]
#[should_panic(expected = "two blocks are finalized")]
fn detects_a_fork_from_more_than_f_twins() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 4, 1);
    for index in 0..2 {
        let twin = cluster.add_twin(index);
        cluster.nodes[twin].partition = 1;
    }
    cluster.nodes[2].partition = 1;
    cluster.start_stopped_nodes();
    cluster.wait_until(|_| false);
}

#[test]
#[should_panic(expected = "before its sync")]
fn detects_a_vote_that_is_not_durable() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 4, 1);
    cluster.sync_delay_us = 50_000;
    cluster.reports_sync_early = true;
    cluster.wait_for_blocks(2);
}
