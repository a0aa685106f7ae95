//! Forced closure, drains and book generations.

use bexley_ledger::{
    BatchError, BlockError,
    fixtures::{TestChain, assemble_batch},
};
use bexley_types::{
    BatchHeader, BookGeneration, Epoch,
    EpochStatus::{self, Active, Closed, Draining, Sealed},
    client_protocol::EpochStart,
};

use crate::support::*;

#[track_caller]
fn close_epoch(chain: &mut TestChain, epoch: u64, status: EpochStatus, drain_period_us: u64) {
    assert_eq!(
        chain.commit_transaction(create_closure(chain, epoch, status, drain_period_us)),
        APPLIED
    );
}

#[track_caller]
fn assert_state(chain: &TestChain, statuses: &[EpochStatus], generation: u32) {
    let actual_generation = chain.header.as_settlement().unwrap().book_generation;
    assert_eq!(
        (list_statuses(chain).as_slice(), actual_generation),
        (statuses, BookGeneration(generation))
    );
}

/// Asserts that the last block started an epoch with empty books, and that this epoch settles.
#[track_caller]
fn assert_restart(chain: &mut TestChain, generation: u32) {
    let start = EpochStart::EmptyBooks {
        settlement_height: chain.header.height,
        book_generation: BookGeneration(generation),
    };
    assert_eq!(chain.ledger.get_epochs().last().unwrap().start, start);
    chain.batches.truncate(chain.ledger.get_replay_position().next_batch_sequence as usize);
    let receipt = set_first_fill_sequence(create_trade(chain.batches.len() as u64), 1);
    let batch = chain.create_batch(&[receipt]);
    assert_batches_settle(chain, &[batch]);
}

fn create_generation_error(actual: u32) -> BatchError {
    BatchError::WrongGeneration {
        actual: BookGeneration(actual),
        expected: BookGeneration(actual + 1),
    }
}

#[test]
fn closure_without_a_drain_voids_batches_at_once_and_the_schedule() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 1);
    schedule_matchers(&mut chain, 4..8);
    let (closure, error) =
        (create_closure(&chain, 0, Active, 0), BatchError::EpochClosed { epoch: Epoch(0) });
    assert_eq!(
        chain.commit_block(0, &[closure], &batches).err(),
        Some(BlockError::InvalidBatch { index: 0, error })
    );
    close_epoch(&mut chain, 0, Active, 0);
    chain.advance_clock(3 * STEP_US);
    assert_state(&chain, &[Closed], 1);
    assert_batch_refused(&mut chain, &batches[0], create_generation_error(0));
    schedule_matchers(&mut chain, 8..12);
    assert_state(&chain, &[Closed, Active], 1);
    assert_restart(&mut chain, 1);
    let relabelled =
        assemble_batch(BatchHeader { epoch: Epoch(0), ..chain.create_batch_header() }, []);
    assert_batch_refused(&mut chain, &relabelled, BatchError::EpochClosed { epoch: Epoch(0) });
}

#[test]
fn drain_settles_batches_and_accepts_no_seal_until_its_last_block() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 3);
    close_epoch(&mut chain, 0, Active, 2 * STEP_US);
    schedule_matchers(&mut chain, 4..8);
    assert_reason(chain.commit_transaction(chain.create_seal(3)), "epoch is not active");
    chain.advance_clock(2 * STEP_US - 1);
    assert_batches_settle(&mut chain, &batches[..1]);
    assert_state(&chain, &[Draining], 0);
    chain.commit_block(1, &[], &batches[1..2]).unwrap();
    assert_state(&chain, &[Closed, Active], 1);
    assert_batch_refused(&mut chain, &batches[2], create_generation_error(0));
    assert_restart(&mut chain, 1);
}

#[test]
fn closure_checks_its_arguments() {
    let mut chain = create_chain();
    rotate_matchers(&mut chain, 0);
    for (epoch, status, drain_period_us, expected_text) in [
        (0, Active, 0, "epoch is not active"),
        (1, Sealed, 0, "is not sealed"),
        (u64::MAX, Active, 0, "is not active"),
        (1, Draining, 0, "neither active nor sealed"),
        (1, Active, TTL_US + 1, "exceeds receipt_ttl_us"),
    ] {
        assert_reason(
            chain.commit_transaction(create_closure(&chain, epoch, status, drain_period_us)),
            expected_text,
        );
    }
    assert_state(&chain, &[Sealed, Active], 0);
    close_epoch(&mut chain, 1, Active, 0);
    assert_reason(
        chain.commit_transaction(create_closure(&chain, 0, Sealed, 0)),
        "precedes the current book_generation",
    );
    assert_state(&chain, &[Sealed, Closed], 1);
}

/// Returns a chain with two unresolved batches in each of the epochs 0, 1 and 2.
fn create_chain_with_backlogs() -> TestChain {
    let mut chain = create_chain();
    for listed_count in [2, 4] {
        create_trade_batches(&mut chain, 2);
        rotate_matchers(&mut chain, listed_count);
    }
    create_trade_batches(&mut chain, 2);
    chain
}

#[test]
fn earlier_backlog_stays_valid_and_delays_the_next_generation() {
    let mut chain = create_chain_with_backlogs();
    let batches = chain.batches.clone();
    close_epoch(&mut chain, 1, Sealed, 0);
    schedule_matchers(&mut chain, 4..8);
    assert_batches_settle(&mut chain, &batches[..1]);
    assert_state(&chain, &[Sealed, Closed, Closed], 0);
    let error = BatchError::EpochClosed { epoch: Epoch(1) };
    assert_eq!(
        chain.commit_block(0, &[], &batches[1..3]).err(),
        Some(BlockError::InvalidBatch { index: 1, error })
    );
    assert_batches_settle(&mut chain, &batches[1..2]);
    assert_state(&chain, &[Sealed, Closed, Closed, Active], 1);
    assert_restart(&mut chain, 1);
}

#[test]
fn draining_sealed_epoch_keeps_its_list_and_ends_with_it() {
    let mut chain = create_chain_with_backlogs();
    let batches = chain.batches.clone();
    close_epoch(&mut chain, 1, Sealed, TTL_US);
    assert_batches_settle(&mut chain, &batches[..3]);
    assert_state(&chain, &[Sealed, Draining, Closed], 0);
    let unlisted = assemble_batch(BatchHeader { epoch: Epoch(1), ..*batches[4].get_header() }, []);
    assert_batch_refused(
        &mut chain,
        &unlisted,
        BatchError::NotInSeal { epoch: Epoch(1), batch_sequence: 4 },
    );
    assert_batches_settle(&mut chain, &batches[3..4]);
    assert_state(&chain, &[Sealed, Closed, Closed], 1);
}

#[test]
fn second_closure_voids_a_lost_backlog_in_the_same_generation() {
    let mut chain = create_chain_with_backlogs();
    close_epoch(&mut chain, 2, Active, STEP_US);
    chain.advance_clock(TTL_US);
    assert_state(&chain, &[Sealed, Sealed, Closed], 0);
    close_epoch(&mut chain, 0, Sealed, 0);
    assert_state(&chain, &[Closed, Closed, Closed], 1);
    schedule_matchers(&mut chain, 4..8);
    assert_restart(&mut chain, 1);
}

#[test]
fn each_generation_has_one_epoch_with_empty_books() {
    let mut chain = create_chain();
    for generation in 1..=3 {
        close_epoch(&mut chain, u64::from(generation) - 1, Active, 0);
        schedule_matchers(&mut chain, 0..4);
        assert_restart(&mut chain, generation);
        schedule_matchers(&mut chain, 4..8);
        assert_eq!(chain.ledger.get_view().next_epoch, Epoch(u64::from(generation) + 1));
    }
}
