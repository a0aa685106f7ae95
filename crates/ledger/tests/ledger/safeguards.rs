//! The safeguards that the matchers report, also if they are compromised.

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::*;

use crate::{key_changes::create_key_change, support::*};

fn create_chain(rules_version: RulesVersion) -> (TestChain, Ed25519PublicKey) {
    let mut chain =
        TestChain::new(create_crypto(), TestConfig { rules_version, ..TestConfig::default() });
    let public_key = chain.genesis.create_owner(AccountId(99)).get_public_key();
    let addition = OwnerOperation::AddTradingKey(TradingKey::new(public_key, None));
    assert_eq!(run_command(&mut chain, BUYER, addition), APPLIED);
    (chain, public_key)
}

fn create_batch(chain: &mut TestChain, safeguards: &[(AccountId, Safeguard)]) -> ReceiptBatch {
    let sequences = chain.ledger.get_next_receipt_sequence(MarketId::UNLOCK)..;
    let receipts = safeguards.iter().zip(sequences).map(|(&(account, safeguard), sequence)| {
        let body = ReceiptBody::Safeguard { account, safeguard };
        Receipt { market: MarketId::UNLOCK, sequence, body }
    });
    chain.create_batch(&Vec::from_iter(receipts))
}

fn create_suspension(public_key: Ed25519PublicKey, next_nonce: u64) -> Safeguard {
    Safeguard::Suspension { public_key: public_key.0, next_nonce }
}

fn create_key_schedule(public_key: Ed25519PublicKey) -> Safeguard {
    Safeguard::KeySchedule { public_key: public_key.0, trigger_at_us: 8 }
}

#[test]
fn preexecution_and_a_snapshot_keep_the_safeguards_of_existing_accounts_and_keys() {
    let digests = [false, true].map(|preexecutes| {
        let (mut chain, public_key) = create_chain(RulesVersion::V5);
        let schedule = Safeguard::Schedule { trigger_at_us: 7 };
        let safeguards = [
            (BUYER, create_suspension(public_key, 1)),
            (BUYER, create_suspension(Ed25519PublicKey([1; 32]), 1)),
            (SELLER, create_suspension(public_key, 0)),
            (BUYER, schedule),
            (BUYER, create_key_schedule(public_key)),
            (SELLER, create_key_schedule(public_key)),
            (AccountId(u32::MAX), schedule),
        ];
        let batch = create_batch(&mut chain, &safeguards);
        if preexecutes {
            assert!(chain.ledger.preexecute_batch(&batch));
        }
        chain.commit_block(0, &[], &[batch]).unwrap();
        let ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
        assert_eq!(Vec::from_iter(ledger.iter_recorded_suspensions()), [(BUYER, public_key)]);
        assert_eq!(
            Vec::from_iter(ledger.iter_recorded_triggers()),
            [((BUYER, None), Timestamp(7)), ((BUYER, Some(public_key)), Timestamp(8))]
        );
        ledger.get_view().state_digest
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn each_change_of_a_key_removes_its_suspension() {
    for index in 0..3 {
        let (mut chain, public_key) = create_chain(RulesVersion::V5);
        let batch = create_batch(
            &mut chain,
            &[(BUYER, create_suspension(public_key, 1)), (BUYER, create_key_schedule(public_key))],
        );
        chain.commit_block(0, &[], &[batch]).unwrap();
        assert!(chain.ledger.has_recorded_suspension((BUYER, public_key)));
        let transaction = match index {
            0 => chain.create_command(BUYER, OwnerOperation::RevokeTradingKey { public_key }),
            1 => chain.create_command(
                BUYER,
                OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)),
            ),
            _ => {
                let signer = chain.genesis.create_owner(AccountId(98));
                chain.create_command(BUYER, create_key_change(&chain, BUYER, &*signer))
            }
        };
        assert_eq!(chain.commit_transaction(transaction), APPLIED);
        assert!(!chain.ledger.has_recorded_suspension((BUYER, public_key)));
        // Only the repeated addition keeps the key's schedule.
        assert_eq!(chain.ledger.iter_recorded_triggers().count(), usize::from(index == 1));
    }
}

#[test]
fn a_safeguard_is_malformed_under_rules_version_4() {
    let (mut chain, public_key) = create_chain(RulesVersion::V4);
    let batch = create_batch(&mut chain, &[(BUYER, create_suspension(public_key, 1))]);
    let block = chain.commit_block(0, &[], &[batch]).unwrap();
    let expected = ReceiptOutcome::Rejected(RejectionReason::Malformed);
    assert!(block.iter_receipts().map(|(_, _, outcome)| outcome).eq([expected]));
    assert_eq!(chain.ledger.iter_recorded_suspensions().count(), 0);
}
