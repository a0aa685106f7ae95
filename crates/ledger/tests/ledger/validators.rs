//! Changes of the validator set, and the history that a light client derives from them.

use std::sync::Arc;

use bexley_crypto::{CertificateError, HandoverError, ValidatorHistory};
use bexley_ledger::{
    BlockError,
    fixtures::{TestChain, TestConfig},
};
use bexley_types::{GovernanceOperation::ScheduleValidators, *};

use crate::support::*;

fn create_history(chain: &TestChain) -> ValidatorHistory {
    ValidatorHistory::new(create_crypto(), &chain.genesis.header).unwrap()
}

fn list_handovers(chain: &TestChain) -> Vec<Arc<ValidatorHandover>> {
    chain.ledger.create_head().get_validators().get_handovers().to_vec()
}

#[test]
fn needs_834_reports_of_1000() {
    assert_eq!([4, 7, 1_000].map(compute_readiness_threshold), [3, 6, 834]);
}

#[test]
fn a_change_keeps_the_indexes_of_other_members() {
    let chain = create_chain();
    let old = chain.validators.set.members.clone();
    let new = chain.create_validator_change(4..6).0.added;
    let moved = Member { peer_address: "moved:1".into(), ..old[2].clone() };
    for (removed, added, expected) in [
        (vec![1], vec![&new[0], &new[1]], Some(vec![&old[0], &new[0], &old[2], &old[3], &new[1]])),
        (vec![1, 0], vec![&moved], Some(vec![&moved, &old[3]])),
        (vec![3, 3], vec![], None),
        (vec![2], vec![&moved], None),
    ] {
        let removed = removed.into_iter().map(|index: usize| old[index].node_key).collect();
        let change = ValidatorChange {
            epoch: Epoch(1),
            removed,
            added: added.into_iter().cloned().collect(),
        };
        let mut set = chain.validators.set.clone();
        let members = change.apply_to(&mut set).ok().map(|()| set.members.iter().collect());
        assert_eq!(members, expected);
    }
}

#[test]
fn refuses_an_invalid_change() {
    let mut chain = create_chain();
    let (valid, _) = chain.create_validator_change(4..5);
    let bls_key = chain.validators.set.members[1].bls_key;
    let changes = [
        (ValidatorChange { epoch: Epoch(2), ..valid.clone() }, ErrorCode::UnexpectedEpoch),
        (ValidatorChange { added: Vec::new(), ..valid.clone() }, ErrorCode::InvalidValidatorSet),
        (
            ValidatorChange { removed: vec![NodeKey::ZERO], ..valid.clone() },
            ErrorCode::InvalidValidatorChange,
        ),
        (
            ValidatorChange { added: vec![Member { bls_key, ..valid.added[0].clone() }], ..valid },
            ErrorCode::InvalidValidatorSet,
        ),
    ];
    for (change, code) in changes {
        assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), Err(code.into()));
    }
}

#[test]
fn counts_each_member_once_and_only_for_its_schedule() {
    let mut chain = create_chain();
    let (change, next) = chain.create_validator_change(4..5);
    assert_eq!(run_proposal(&mut chain, ScheduleValidators(change.clone())), APPLIED);
    let stale = chain.create_readiness_report(&next, 0);
    assert_eq!(chain.commit_transaction(chain.create_readiness_report(&next, 3)), APPLIED);
    assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), APPLIED);
    let reports: Vec<_> = (0..4).map(|index| chain.create_readiness_report(&next, index)).collect();
    let outsider = chain.create_readiness_report(&chain.validators, 0);
    for report in &reports[..2] {
        assert_eq!(chain.commit_transaction(report.clone()), APPLIED);
    }
    for report in [stale, outsider, reports[0].clone()] {
        assert_eq!(chain.commit_transaction(report), Err(ErrorCode::UnexpectedReport.into()));
    }
    let Transaction::Readiness { report, .. } = reports[3] else { panic!() };
    let forged = Transaction::Readiness { report, signature: Ed25519Signature([1; 64]) };
    assert!(chain.commit_block(0, &[forged], &[]).is_err());
    assert!(!chain.header.ends_epoch());

    let last = chain.commit_block(0, &reports[3..], &[]).unwrap();
    assert_eq!(chain.header.get_epoch_end().unwrap().next_set_digest, next.set.compute_digest());
    assert_eq!(decode_value(&encode_value(&last)), Ok(last.clone()));
    let handover = Transaction::Handover(Box::new(HandoverProof::new(&chain.header, &last.proof)));
    assert!(chain.ledger.check_admission(&handover).is_err());
    let deposit = chain.create_deposit(BUYER, QUOTE, Amount(1));
    for transactions in [vec![], vec![deposit, handover.clone()]] {
        assert_eq!(
            chain.commit_block(0, &transactions, &[]).err(),
            Some(BlockError::MissingHandover)
        );
    }
    assert!(chain.commit_block(0, &[handover.clone(), handover.clone()], &[]).is_err());
    assert_eq!(chain.commit_transaction(handover), APPLIED);
    assert_eq!(chain.ledger.get_view().validator_epoch, Epoch(1));
}

#[test]
fn an_empty_change_cancels_the_schedule() {
    let mut chain = create_chain();
    let (change, _) = chain.create_validator_change(4..5);
    let empty = ValidatorChange { epoch: Epoch(1), removed: Vec::new(), added: Vec::new() };
    for (change, is_scheduled) in [(change, true), (empty, false)] {
        assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), APPLIED);
        assert_eq!(chain.ledger.get_view().scheduled_validators.is_some(), is_scheduled);
    }
}

#[test]
fn a_history_verifies_every_epoch_and_bounds_retired_keys() {
    let mut chain = create_chain();
    let (mut history, mut blocks, mut retired) = (create_history(&chain), Vec::new(), Vec::new());
    for index in 0..8 {
        retired.push(chain.validators.clone());
        blocks.extend(chain.rotate_validators(4 + index..5 + index));
        chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    }
    let verify = |history: &ValidatorHistory, block: &SettlementBlock| {
        history.verify_finality(block.block.get_header(), &block.proof)
    };
    let error = CertificateError::UnknownEpoch { epoch: Epoch(1), newest: Epoch(0) };
    assert_eq!(verify(&history, &blocks[2]), Err(error));
    list_handovers(&chain).into_iter().try_for_each(|it| history.verify_handover(it)).unwrap();
    blocks.iter().for_each(|block| verify(&history, block).unwrap());

    for (epoch, height) in [(0, 3), (3, 12), (3, 8), (7, 1_000)] {
        chain.validators = retired[epoch].clone();
        let (epoch, height) = (Epoch(epoch as u64), BlockHeight(height));
        let header = BlockHeader { epoch, height, ..blocks[0].block.get_header().clone() };
        let forged = chain.finalize_block(Block::new(header, Vec::new()), Vec::new());
        assert_eq!(
            verify(&history, &forged),
            Err(CertificateError::OutsideEpoch { epoch, height })
        );
    }
    // The empty descendant of an epoch's last block is no block, even before the handover is known.
    chain.validators = retired[0].clone();
    let header = BlockHeader { height: BlockHeight(3), ..blocks[1].block.get_header().clone() };
    let descendant = chain.finalize_block(Block::new(header, Vec::new()), Vec::new());
    assert!(verify(&create_history(&chain), &descendant).is_err());
}

#[test]
fn a_history_refuses_forged_handovers() {
    let mut chain = create_chain();
    let [ordinary, ..] = chain.rotate_validators(4..5);
    chain.rotate_validators(5..6);
    let handovers = list_handovers(&chain);
    let verify = |modify: &dyn Fn(&mut ValidatorHandover)| {
        let mut handover = ValidatorHandover::clone(&handovers[0]);
        modify(&mut handover);
        create_history(&chain).verify_handover(Arc::new(handover))
    };
    assert_eq!(verify(&|_| {}), Ok(()));
    let other_member = handovers[1].change.added[0].clone();
    assert_eq!(
        verify(&|it| it.change.added[0] = other_member.clone()),
        Err(HandoverError::SetMismatch)
    );
    let ordinary = HandoverProof::new(ordinary.block.get_header(), &ordinary.proof);
    let forgeries: [&dyn Fn(&mut ValidatorHandover); 4] = [
        &|it| it.proof = ordinary.clone(),
        &|it| it.proof.certificate = ordinary.certificate.clone(),
        &|it| it.proof.certificate.signature = ordinary.certificate.signature.clone(),
        &|it| *it = ValidatorHandover::clone(&handovers[1]),
    ];
    for forgery in forgeries {
        assert!(matches!(verify(forgery), Err(HandoverError::InvalidProof(_))));
    }
}

#[test]
fn old_reports_do_not_end_the_epoch_and_cannot_be_replayed() {
    for rules_version in [RulesVersion::V2, RulesVersion::V3] {
        assert_old_reports_expire(rules_version, RulesVersion::V3);
    }
}

/// A known issue. Released rules cannot change.
#[test]
#[should_panic(expected = "obsolete readiness reports ended the epoch")]
fn rules_version_2_discards_old_readiness_reports() {
    assert_old_reports_expire(RulesVersion::V2, RulesVersion::V2);
}

/// The first two reports execute under `rules_version`, and the third under `final_version`.
fn assert_old_reports_expire(rules_version: RulesVersion, final_version: RulesVersion) {
    let mut chain =
        TestChain::new(create_crypto(), TestConfig { rules_version, ..TestConfig::default() });
    let (change, next) = chain.create_validator_change(4..8);
    assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), APPLIED);
    let old_reports = [0, 1].map(|index| chain.create_readiness_report(&next, index));
    chain.commit_block(0, &old_reports, &[]).unwrap();
    chain.advance_clock(11 * SECOND_US);
    let activation = RulesActivation { version: final_version, height: BlockHeight(0) };
    run_proposal(&mut chain, GovernanceOperation::ActivateRules(activation)).unwrap();
    chain.advance_clock(1);
    assert_eq!(chain.commit_transaction(chain.create_readiness_report(&next, 2)), APPLIED);
    assert!(!chain.header.ends_epoch(), "obsolete readiness reports ended the epoch");

    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    for report in old_reports {
        assert_eq!(chain.commit_transaction(report), Err(ErrorCode::UnexpectedReport.into()));
    }
    let reports = [0, 1, 3].map(|index| chain.create_readiness_report(&next, index));
    chain.commit_block(0, &reports[..1], &[]).unwrap();
    chain.advance_clock(10 * SECOND_US);
    chain.commit_block(0, &reports[1..], &[]).unwrap();
    assert!(chain.header.ends_epoch());
}

#[test]
fn reports_in_slow_blocks_end_the_epoch_in_a_later_round() {
    let config = TestConfig { rules_version: RulesVersion::V3, ..TestConfig::default() };
    let mut chain = TestChain::new(create_crypto(), config);
    let (change, next) = chain.create_validator_change(4..8);
    assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), APPLIED);
    assert!((0..10).any(|index| {
        let report = chain.create_readiness_report(&next, index % 3);
        chain.commit_block(30 * SECOND_US, &[report], &[]).unwrap();
        chain.header.ends_epoch()
    }));
}

#[test]
fn reports_from_before_an_outage_do_not_end_the_epoch() {
    check_outages(&[(30 * SECOND_US, false), (9 * SECOND_US, true)]);
}

/// After a restart with survivors, the validators' `StaleReportPolicy` prevents the last block.
#[test]
fn the_limit_on_an_outage_doubles_in_each_round() {
    check_outages(&[false, false, true].map(|ends_epoch| (30 * SECOND_US, ends_epoch)));
}

/// Each outage precedes the last report of a round, and has that report's expected result.
fn check_outages(outages: &[(u64, bool)]) {
    let config = TestConfig { rules_version: RulesVersion::V3, ..TestConfig::default() };
    let mut chain = TestChain::new(create_crypto(), config);
    let (change, next) = chain.create_validator_change(4..8);
    assert_eq!(run_proposal(&mut chain, ScheduleValidators(change)), APPLIED);
    for &(outage_us, ends_epoch) in outages {
        let reports = [0, 1, 2].map(|index| chain.create_readiness_report(&next, index));
        chain.commit_block(0, &reports[..2], &[]).unwrap();
        chain.commit_block(outage_us, &[], &[]).unwrap();
        chain.commit_block(0, &reports[2..], &[]).unwrap();
        assert_eq!(chain.header.ends_epoch(), ends_epoch);
    }
}
