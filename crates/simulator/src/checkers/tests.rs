//! Shows the checkers failing that no planted bug reaches, because the product refuses first.

use bexley_consensus::{Message, SignedVote};
use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis, create_fill, create_fills_receipt};
use bexley_replica::{ReplicaConfig, Role};
use bexley_types::{
    BlockHeight, BlockReference, BookGeneration, Digest, Epoch, MarketId, ReceiptOutcome,
    RequestAck, SECOND_US, SnapshotId, Tier, Timestamp, View, Vote,
    client_protocol::{CallError, Query, Response},
};

use super::{Checkers, LogClaim, LogHeights, RecordSummary, VoteSender};
use crate::{Promise, cluster::Disk, report::CheckResult};

fn create_checkers() -> Checkers {
    let genesis = TestGenesis::new(FakeCrypto::new_shared(), TestConfig::default());
    Checkers::new(&genesis, &ReplicaConfig::new(Role::Validator))
}

fn find_violation<T>(result: CheckResult<T>) -> Option<Promise> {
    result.err().map(|violation| violation.promise)
}

#[test]
fn reports_a_repeated_or_skipped_receipt() {
    for (second_sequence, expected) in
        [(0, Some(Promise::AtMostOnce)), (1, None), (2, Some(Promise::MatchOrder))]
    {
        let mut receipts = create_checkers().receipts;
        let results = [0, second_sequence].map(|sequence| {
            let receipt = create_fills_receipt(
                MarketId(0),
                sequence,
                Default::default(),
                vec![create_fill(1, 2, 1, 1)],
            );
            find_violation(receipts.check_receipt(
                BookGeneration(0),
                &receipt,
                ReceiptOutcome::Settled,
            ))
        });
        assert_eq!(results, [None, expected]);
    }
}

#[test]
fn reports_a_different_block_or_snapshot() {
    let mut chains = create_checkers().chains;
    let claim = chains.check_claim(0, Tier::Settlement, BlockHeight(0), Digest::ZERO);
    assert_eq!(find_violation(claim), Some(Promise::Agreement));
    let results = [1, 1, 2].map(|byte| {
        find_violation(chains.check_snapshot(0, SnapshotId::GENESIS, vec![Digest([byte; 32])]))
    });
    assert_eq!(results, [None, None, Some(Promise::Agreement)]);
}

#[test]
fn reports_a_process_that_moves_backward() {
    let mut chains = create_checkers().chains;
    let results = [1, 2, 2].map(|height| {
        find_violation(chains.check_progress(0, Tier::Settlement, BlockHeight(height)))
    });
    assert_eq!(results, [None, None, Some(Promise::Finality)]);
}

#[test]
fn reports_a_second_response() {
    let mut checkers = create_checkers();
    let (call_id, response) =
        (checkers.calls.record_call(0, Query::GetStatus), Response::Error(CallError::Syncing));
    let results = [(); 2].map(|()| {
        find_violation(checkers.check_response((0, LogHeights::default()), call_id, &response))
    });
    assert_eq!(results, [None, Some(Promise::OneResponse)]);
}

#[test]
fn reports_an_ack_that_the_order_log_lacks() {
    let mut checkers = create_checkers();
    let signed =
        bexley_types::decode_value(&[0; 124]).expect("zeros encode a request without actions");
    let call_id = checkers.calls.record_call(0, Query::SubmitRequest(signed));
    let response =
        Response::Request(Ok(RequestAck { log_height: BlockHeight(1), results: Vec::new() }));
    assert_eq!(
        find_violation(checkers.check_response((0, LogHeights::default()), call_id, &response)),
        Some(Promise::AckedFills)
    );
}

#[derive(Clone, Copy)]
enum VoterStep {
    Restart,
    Stall,
    AppendVote,
    AppendGap,
    DropRecords,
}

/// A node sends a vote and is rolled back. After `steps`, it sends a conflicting one.
fn check_conflicting_vote(steps: &[VoterStep]) -> Option<Promise> {
    let (mut checkers, disk, epoch) = (create_checkers(), Disk::new_shared(&[]), Epoch(0));
    let committee = checkers.get_committee(Tier::Settlement, epoch);
    let [first_vote, second_vote] = [1, 2].map(|byte| {
        let digest = Digest([byte; 32]);
        Vote::Finalize(BlockReference { view: View(9), height: BlockHeight(9), digest })
    });
    let append_record = |checkers: &Checkers, record, now_us| {
        let contents = &mut *disk.lock_contents();
        let is_exempt =
            checkers.votes.decide_exemption((0, Tier::Settlement), contents, record, now_us);
        let write_count = contents.append_record(Default::default(), record, is_exempt);
        contents.sync_records(write_count);
    };
    let send_vote = |checkers: &mut Checkers, vote, now_us| {
        let key = committee.iter_node_keys().next().unwrap();
        let signature = bexley_types::decode_value(&[0; 65]).unwrap();
        let (sender, message) = (
            VoteSender { node: 0, key, disk: &disk, now_us },
            Message::Vote(SignedVote { vote, signature }),
        );
        find_violation(checkers.votes.check_message(&sender, &committee, &message))
    };
    let mut now_us = 0;
    append_record(&checkers, RecordSummary::Vote(epoch, first_vote), now_us);
    assert_eq!(send_vote(&mut checkers, first_vote, now_us), None);
    checkers.votes.record_disk_loss(0, true);
    disk.lock_contents().discard_vote_log();
    for step in steps {
        match step {
            VoterStep::Restart => checkers.record_start(0, now_us),
            VoterStep::Stall => now_us += 60 * SECOND_US,
            VoterStep::AppendVote => {
                append_record(&checkers, RecordSummary::Vote(epoch, second_vote), now_us);
            }
            VoterStep::AppendGap => append_record(&checkers, RecordSummary::Gap(epoch), now_us),
            VoterStep::DropRecords => disk.lock_contents().discard_vote_log(),
        }
    }
    send_vote(&mut checkers, second_vote, now_us)
}

#[test]
fn exempts_a_vote_from_an_old_log_by_the_time_of_its_record() {
    use VoterStep::*;
    for steps in [&[Stall, AppendVote][..], &[Stall, AppendVote, Restart, AppendVote]] {
        assert_eq!(check_conflicting_vote(steps), None);
    }
    for steps in [
        &[AppendVote][..],
        &[AppendVote, Stall, Restart],
        &[AppendVote, Stall, AppendVote],
        &[Stall, AppendVote, DropRecords, Restart, AppendVote],
        &[Stall, AppendGap, AppendVote],
        &[Stall, AppendVote, AppendGap],
    ] {
        assert_eq!(check_conflicting_vote(steps), Some(Promise::NoConflict));
    }
}

#[test]
fn defers_a_share_only_for_a_block_that_a_nonvoter_committed() {
    for (deferrable, expected) in
        [(0, [Some(Promise::NoConflict), None]), (1, [None, Some(Promise::NoConflict)])]
    {
        let mut checkers = create_checkers();
        let heights = LogHeights { committed: BlockHeight(1), deferrable: BlockHeight(deferrable) };
        let immediate = checkers.check_log_claim(0, heights, LogClaim::BatchShare(Digest::ZERO));
        assert_eq!([immediate, checkers.check_early_claims(true)].map(find_violation), expected);
    }
}

#[test]
fn reports_a_false_expiry_even_if_its_check_is_deferred() {
    for (deferrable, expected) in
        [(0, [Some(Promise::Retries), None]), (1, [None, Some(Promise::Retries)])]
    {
        let mut checkers = create_checkers();
        let heights = LogHeights { committed: BlockHeight(1), deferrable: BlockHeight(deferrable) };
        let immediate = checkers.check_log_claim(0, heights, LogClaim::Expiry(Timestamp(1)));
        assert_eq!([immediate, checkers.check_early_claims(true)].map(find_violation), expected);
    }
}
