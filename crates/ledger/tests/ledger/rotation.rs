//! Schedules and seals.

use bexley_ledger::{
    BatchError, BlockError,
    fixtures::{TestChain, assemble_batch},
};
use bexley_types::{
    BatchHeader, BlockHeight, Digest, Epoch, EpochSeal,
    EpochStatus::{Active, Sealed},
    GovernanceOperation, Payload, TransactionError, TransactionOutcome,
    client_protocol::EpochStart,
};

use crate::support::*;

type ModifySeal = fn(&mut EpochSeal);

/// Lets the last epoch's matchers sign `modify` of their seal, and commits it.
fn commit_modified_seal(
    chain: &mut TestChain,
    listed_count: usize,
    modify: impl FnOnce(&mut EpochSeal),
) -> TransactionOutcome {
    let epoch = Epoch(chain.ledger.get_epochs().len() as u64 - 1);
    let matchers = &chain.matchers[&epoch];
    let mut seal =
        matchers.create_seal(&chain.matchers[&epoch.next()].set, &chain.batches, listed_count);
    modify(&mut seal);
    chain.commit_transaction(matchers.sign_seal(&chain.genesis.chain_id, seal))
}

#[test]
fn seal_activates_the_scheduled_set_with_a_handover() {
    let mut chain = create_chain();
    schedule_matchers(&mut chain, 2..9);
    assert_eq!(chain.ledger.get_scheduled_set(), Some(&chain.matchers[&Epoch(1)].set));
    let (final_log_height, final_log_digest) = (BlockHeight(9), Digest([9; 32]));
    let set_log_end = |seal: &mut EpochSeal| {
        (seal.final_log_height, seal.final_log_digest) = (final_log_height, final_log_digest)
    };
    assert_eq!(commit_modified_seal(&mut chain, 0, set_log_end), APPLIED);
    assert_eq!(list_statuses(&chain), [Sealed, Active]);
    assert_eq!(
        chain.ledger.get_epochs()[1].start,
        EpochStart::Handover { final_log_height, final_log_digest }
    );
    assert_eq!(
        (chain.ledger.get_scheduled_set(), chain.header.as_settlement().unwrap().matcher_epoch),
        (None, Epoch(1))
    );
    let batches = create_trade_batches(&mut chain, 1);
    assert_batches_settle(&mut chain, &batches);
}

#[test]
fn replaced_schedule_needs_a_new_seal() {
    let mut chain = create_chain();
    schedule_matchers(&mut chain, 4..8);
    let stale_seal = chain.create_seal(0);
    schedule_matchers(&mut chain, 8..12);
    assert_reason(chain.commit_transaction(stale_seal), "is not that of the scheduled set");
    let seal = chain.create_seal(0);
    assert_eq!(chain.commit_transaction(seal.clone()), APPLIED);
    assert_eq!(
        chain.ledger.get_epochs()[1].matcher_set,
        chain.genesis.create_matchers(Epoch(1), 8..12).set
    );
    assert_reason(chain.commit_transaction(seal), "epoch is not active");
}

#[test]
fn schedule_needs_the_next_epoch_and_fresh_proven_keys() {
    let mut chain = create_chain();
    for epoch in [Epoch(0), Epoch(2)] {
        let set = chain.genesis.create_matchers(epoch, 4..8).set;
        assert_reason(
            run_proposal(&mut chain, GovernanceOperation::ScheduleMatchers(set)),
            "is not the next epoch",
        );
    }
    let set = chain.genesis.create_matchers(Epoch(1), 0..4).set;
    let (mut unproven, mut too_small, mut stale) = (set.clone(), set.clone(), set);
    unproven.members[3].proof_of_possession = unproven.members[0].proof_of_possession;
    too_small.members.pop();
    for set in [unproven, too_small] {
        let result = chain.commit_block(
            0,
            &[chain.create_proposal(GovernanceOperation::ScheduleMatchers(set))],
            &[],
        );
        assert!(matches!(result, Err(BlockError::InvalidTransaction { index: 0, .. })));
    }
    let (member, old_key) = (&mut stale.members[0], &*chain.genesis.matchers.bls_signers[0]);
    let (peer_address, client_address) =
        (member.peer_address.clone(), member.client_address.clone());
    let tier = bexley_types::Tier::OrderLog;
    *member = bexley_crypto::create_member(
        &chain.genesis.chain_id,
        tier,
        Epoch(1),
        member.node_key,
        old_key,
        peer_address,
        client_address,
    );
    assert_reason(
        run_proposal(&mut chain, GovernanceOperation::ScheduleMatchers(stale)),
        "already used in an earlier epoch",
    );
}

/// Returns a chain with five batches, of which two are consumed, and a schedule.
fn create_chain_with_backlog() -> TestChain {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 5);
    assert_batches_settle(&mut chain, &batches[..2]);
    schedule_matchers(&mut chain, 0..4);
    chain
}

#[test]
fn seal_may_list_consumed_batches() {
    for listed_count in 3..=5 {
        let mut chain = create_chain_with_backlog();
        assert_eq!(chain.commit_transaction(chain.create_seal(listed_count)), APPLIED);
        let batches = chain.batches.clone();
        assert_batch_refused(
            &mut chain,
            &batches[1],
            BatchError::SequenceUsed { actual: 1, expected: 2 },
        );
        assert_batches_settle(&mut chain, &batches[2..]);
    }
}

#[test]
fn seal_must_extend_the_ledgers_last_header() {
    let modifications: [(usize, ModifySeal); 8] = [
        (2, |_| {}),
        (0, |_| {}),
        (4, |seal| seal.unresolved_digests[0] = Digest::ZERO),
        (3, |seal| seal.last_header_digest = Digest::ZERO),
        (0, |seal| seal.next_batch_sequence = 1),
        (0, |seal| seal.next_batch_sequence = 2),
        (5, |seal| seal.next_batch_sequence = u64::MAX),
        (5, |seal| seal.unresolved_digests.insert(0, Digest::ZERO)),
    ];
    let mut chain = create_chain_with_backlog();
    for (listed_count, modify) in modifications {
        assert_reason(commit_modified_seal(&mut chain, listed_count, modify), "does not extend");
    }
    assert_eq!(list_statuses(&chain), [Active]);
}

#[test]
fn backlogs_of_consecutive_rotations_settle_in_order() {
    let mut chain = create_chain();
    for (batch_count, listed_count) in [(3, 3), (2, 5), (0, 0), (2, 2), (1, 4)] {
        create_trade_batches(&mut chain, batch_count);
        rotate_matchers(&mut chain, listed_count);
    }
    create_trade_batches(&mut chain, 1);
    assert_eq!(list_statuses(&chain), [Sealed, Sealed, Sealed, Sealed, Sealed, Active]);
    let batches = chain.batches.clone();
    assert_batch_refused(
        &mut chain,
        &batches[8],
        BatchError::SequenceAhead { actual: 8, expected: 0 },
    );
    assert_batches_settle(&mut chain, &batches[..4]);
    rotate_matchers(&mut chain, 9);
    assert_batches_settle(&mut chain, &batches[4..]);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 900_000);
}

#[test]
fn later_seal_can_neither_change_nor_extend_an_earlier_list() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 2);
    rotate_matchers(&mut chain, 2);
    let extension =
        assemble_batch(BatchHeader { epoch: Epoch(0), ..chain.create_batch_header() }, []);
    chain.batches.push(extension.clone());
    schedule_matchers(&mut chain, 0..4);
    assert_reason(
        commit_modified_seal(&mut chain, 3, |seal| seal.unresolved_digests[0] = Digest::ZERO),
        "does not extend",
    );
    let truncate_list = |seal: &mut EpochSeal| {
        (seal.next_batch_sequence, seal.last_header_digest) = (1, batches[0].get_digest())
    };
    assert_reason(commit_modified_seal(&mut chain, 0, truncate_list), "does not extend");
    assert_eq!(chain.commit_transaction(chain.create_seal(3)), APPLIED);
    assert_batches_settle(&mut chain, &batches);
    assert_batch_refused(
        &mut chain,
        &extension,
        BatchError::NotInSeal { epoch: Epoch(0), batch_sequence: 2 },
    );
}

#[test]
fn seal_binds_the_batches_of_its_own_block() {
    let mut chain = create_chain();
    create_trade_batches(&mut chain, 1);
    let transactions = [chain.create_schedule(0..4), chain.create_seal(1)];
    create_trade_batches(&mut chain, 1);
    let (batches, error) =
        (chain.batches.clone(), BatchError::NotInSeal { epoch: Epoch(0), batch_sequence: 1 });
    assert_eq!(
        chain.commit_block(0, &transactions, &batches).err(),
        Some(BlockError::InvalidBatch { index: 1, error })
    );
    assert_eq!(list_statuses(&chain), [Active]);
    assert!(chain.commit_block(0, &transactions, &batches[..1]).is_ok());
    assert_eq!(list_statuses(&chain), [Sealed, Active]);
}

#[test]
fn seal_needs_a_quorum_of_the_sealed_epoch() {
    let mut chain = create_chain();
    schedule_matchers(&mut chain, 0..4);
    let (old_set, new_set) = (&chain.matchers[&Epoch(0)], &chain.matchers[&Epoch(1)]);
    let seal = old_set.create_seal(&new_set.set, &[], 0);
    let message =
        seal.create_signing_message(&chain.genesis.chain_id, &old_set.set.compute_digest());
    for certificate in [old_set.sign_with(&message, 0..2), new_set.sign_message(&message)] {
        let transaction = bexley_types::Transaction::Seal { seal: seal.clone(), certificate };
        let error = TransactionError::InvalidSignature;
        assert_eq!(
            chain.verifier.verify_transaction(&chain.ledger, &transaction),
            Err(error.clone())
        );
        assert_eq!(
            chain.commit_block(0, &[transaction], &[]).err(),
            Some(BlockError::InvalidTransaction { index: 0, error })
        );
    }
}
