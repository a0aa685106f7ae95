//! A book generation, a market and a `fill_sequence` identify one fill.

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::{ReceiptOutcome::*, *};

use crate::support::*;

const UNEXPECTED: ReceiptOutcome = Rejected(RejectionReason::UnexpectedSequence);

fn create_numbered_trade(sequence: u64, fill_sequence: u64) -> Receipt {
    set_first_fill_sequence(create_trade(sequence), fill_sequence)
}

#[test]
fn a_settled_or_expired_fill_sequence_is_never_reused() {
    assert_unique_fill_sequences(RulesVersion::NEWEST);
}

/// A known issue. Released rules cannot change.
#[test]
#[should_panic(expected = "a receipt reuses or skips a fill_sequence")]
fn rules_version_2_never_reuses_a_fill_sequence() {
    assert_unique_fill_sequences(RulesVersion::V2);
}

fn assert_unique_fill_sequences(rules_version: RulesVersion) {
    let mut chain =
        TestChain::new(create_crypto(), TestConfig { rules_version, ..create_config() });
    assert_eq!(settle_receipts(&mut chain, &[create_trade(0)]), [Settled]);
    let batch = chain.create_batch(&[create_trade(1)]);
    chain.advance_clock(TTL_US + 1);
    assert_eq!(list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap()), [Expired]);
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let receipts = [0, 1, 2, 4, u64::MAX].map(|first| create_numbered_trade(2, first));
    let outcomes = settle_receipts(&mut chain, &receipts);
    assert_eq!(outcomes, [UNEXPECTED; 5], "a receipt reuses or skips a fill_sequence");
    assert_eq!(settle_receipts(&mut chain, &[create_trade(2)]), [Settled]);
}

#[test]
fn the_first_receipt_after_an_upgrade_initializes_the_counter() {
    for rules_version in [RulesVersion::V1, RulesVersion::V2] {
        let mut chain =
            TestChain::new(create_crypto(), TestConfig { rules_version, ..create_config() });
        let receipts = [0, 1].map(|sequence| create_numbered_trade(sequence, 7));
        assert_eq!(settle_receipts(&mut chain, &receipts), [Settled; 2]);
        let activation = RulesActivation { version: RulesVersion::V3, height: BlockHeight(0) };
        run_proposal(&mut chain, GovernanceOperation::ActivateRules(activation)).unwrap();
        let receipts = [(2, u64::MAX), (2, 8), (3, 8), (3, 9)]
            .map(|(sequence, first)| create_numbered_trade(sequence, first));
        assert_eq!(
            settle_receipts(&mut chain, &receipts),
            [UNEXPECTED, Settled, UNEXPECTED, Settled]
        );
    }
}

#[test]
fn preexecution_advances_the_counter_and_does_not_outlive_a_closure() {
    let mut chain = create_chain();
    let batch = chain.create_batch(&[create_trade(0)]);
    assert!(chain.ledger.preexecute_batch(&batch));
    assert_batches_settle(&mut chain, &[batch]);
    chain.commit_transaction(create_closure(&chain, 0, EpochStatus::Active, STEP_US)).unwrap();
    schedule_matchers(&mut chain, 0..4);
    let header = BatchHeader {
        epoch: Epoch(1),
        book_generation: BookGeneration(1),
        ..chain.create_batch_header()
    };
    let batch = bexley_ledger::fixtures::assemble_batch(header, [create_trade(1).encode()]);
    assert!(chain.ledger.preexecute_batch(&batch));
    chain.advance_clock(STEP_US);
    assert_eq!(list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap()), [UNEXPECTED]);
}
