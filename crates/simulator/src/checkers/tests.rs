//! Shows the checkers failing that no planted bug reaches, because the product refuses first.

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis, create_fill, create_fills_receipt};
use bexley_replica::{ReplicaConfig, Role};
use bexley_types::{
    BlockHeight, BookGeneration, Digest, MarketId, ReceiptOutcome, RequestAck, SnapshotId, Tier,
    client_protocol::{CallError, Query, Response},
};

use super::Checkers;
use crate::{Promise, report::CheckResult};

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
    let results = [(); 2].map(|()| find_violation(checkers.check_response(0, call_id, &response)));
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
        find_violation(checkers.check_response(0, call_id, &response)),
        Some(Promise::AckedFills)
    );
}
