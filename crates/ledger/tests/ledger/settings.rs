//! The encryption keys, the ledger lease and the cancel after a closure.

use bexley_ledger::{
    BlockError,
    fixtures::{TestChain, TestGenesis},
};
use bexley_types::{GovernanceOperation::*, *};

use crate::support::*;

fn create_encrypted(encryption_key: Ed25519PublicKey, byte_count: usize) -> OwnerOperation {
    let encrypted_destination =
        EncryptedDestination { encryption_key, ciphertext: vec![7; byte_count] };
    OwnerOperation::WithdrawEncrypted { asset: BASE, amount: Amount(5), encrypted_destination }
}

fn list_encryption_keys(chain: &TestChain) -> Vec<Option<Ed25519PublicKey>> {
    let restored = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    restored.get_settings_view().encryption_keys
}

#[test]
fn version_3_accepts_no_new_transaction() {
    let mut chain = create_chain_with_rules(RulesVersion::V3);
    let (key, operation) = (chain.genesis.issuer.get_public_key(), create_withdrawal(BASE, 5));
    let keyed = chain.create_keyed_command(1, KeyedOperation::Owner { account: BUYER, operation });
    for transaction in [
        chain.genesis.sign_keyed_command(keyed),
        chain.create_command(BUYER, create_encrypted(key, 48)),
        chain.create_command(BUYER, OwnerOperation::SetCancelAfterClosure { timeout_us: None }),
        create_issuer_command(
            &chain,
            BASE,
            IssuerOperation::SetEncryptionKey { encryption_key: None },
        ),
        create_issuer_command(
            &chain,
            BASE,
            IssuerOperation::DepositToAccount { account: BUYER, amount: Amount(1) },
        ),
        chain.create_proposal(SetLedgerLease { lease_us: 5 * SECOND_US }),
    ] {
        let expected =
            BlockError::InvalidTransaction { index: 0, error: ErrorCode::RulesNotActive.into() };
        assert_eq!(chain.commit_block(0, &[transaction], &[]).err(), Some(expected));
    }
    assert_eq!(chain.ledger.get_settings_view().ledger_lease_us, None);
}

#[test]
fn a_new_asset_has_its_issuers_key_for_encryption_and_an_old_one_has_none() {
    let (mut chain, new_chain) = (create_chain_with_rules(RulesVersion::V3), create_chain());
    let [old_key, new_key] = [0, 1].map(|index| chain.genesis.governors[index].get_public_key());
    assert_eq!(list_encryption_keys(&new_chain), [Some(chain.genesis.issuer.get_public_key()); 3]);
    activate_rules(&mut chain, RulesVersion::V4);
    let asset = Asset { symbol: "NEW".into(), decimals: 2, issuer_key: old_key };
    run_proposal(&mut chain, ListAsset(asset)).unwrap();
    assert_eq!(list_encryption_keys(&chain), [None, None, None, Some(old_key)]);
    for asset in [BASE, AssetId(3)] {
        run_proposal(&mut chain, SetIssuer { asset, issuer_key: Some(new_key) }).unwrap();
    }
    assert_eq!(list_encryption_keys(&chain), [None, None, None, Some(new_key)]);
}

#[test]
fn an_encrypted_withdrawal_needs_the_current_key() {
    let mut chain = create_chain();
    let (old_key, new_key) =
        (chain.genesis.issuer.get_public_key(), chain.genesis.governors[0].get_public_key());
    let set_key = |chain: &mut TestChain, encryption_key| {
        let operation = IssuerOperation::SetEncryptionKey { encryption_key };
        chain.commit_transaction(create_issuer_command(chain, BASE, operation))
    };
    let outcome = set_key(&mut chain, Some(Ed25519PublicKey::ZERO));
    assert_eq!(outcome, Err(ErrorCode::InvalidPublicKey.into()));
    assert_eq!(set_key(&mut chain, Some(new_key)), APPLIED);
    for (operation, code) in [
        (create_encrypted(old_key, 48), ErrorCode::EncryptionKeyMismatch),
        (create_encrypted(new_key, 47), ErrorCode::InvalidCiphertext),
        (create_encrypted(new_key, 257), ErrorCode::InvalidCiphertext),
    ] {
        assert_eq!(run_command(&mut chain, BUYER, operation), Err(code.into()));
    }
    let transaction = chain.create_command(BUYER, create_encrypted(new_key, 48));
    let block = chain.commit_block(0, &[transaction], &[]).unwrap();
    let withdrawal = block.block.get_transactions()[0].to_withdrawal().unwrap();
    let expected = EncryptedDestination { encryption_key: new_key, ciphertext: vec![7; 48] };
    assert_eq!(withdrawal.parse_encrypted_destination(), Some(expected));
    assert!(withdrawal.destination.len() > MAX_WITHDRAWAL_DESTINATION_BYTES);
    assert_eq!(set_key(&mut chain, None), APPLIED);
    let outcome = run_command(&mut chain, BUYER, create_encrypted(new_key, 48));
    assert_eq!(outcome, Err(ErrorCode::EncryptionKeyMismatch.into()));
    assert_eq!(get_atoms(&chain, BUYER, BASE).0, FUNDS - 5);
}

#[test]
fn governance_or_the_genesis_ledger_sets_the_lease() {
    let mut chain = create_chain();
    assert_eq!(chain.ledger.get_ledger_lease_us(), 10 * SECOND_US);
    let outcome = run_proposal(&mut chain, SetLedgerLease { lease_us: MIN_LEDGER_LEASE_US - 1 });
    assert_eq!(outcome, Err(ErrorCode::InvalidLease.into()));
    assert_eq!(run_proposal(&mut chain, SetLedgerLease { lease_us: 30 * SECOND_US }), APPLIED);
    let restored = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    assert_eq!(restored.get_settings_view().ledger_lease_us, Some(30 * SECOND_US));

    let leases = [0, 60 * SECOND_US].map(|lease_us| {
        let mut builder = create_config().create_builder(&create_crypto());
        builder.add_account(chain.genesis.issuer.get_public_key(), LedgerTime(0), &[]);
        builder.set_ledger_lease_us(lease_us);
        let genesis = TestGenesis::from_builder(create_crypto(), create_config(), builder);
        genesis.restore_ledger(&genesis.chunks).ok().map(|ledger| ledger.get_ledger_lease_us())
    });
    assert_eq!(leases, [None, Some(60 * SECOND_US)]);
}

#[test]
fn an_owner_sets_and_removes_the_cancel_after_a_closure() {
    let mut chain = create_chain();
    for (account, timeout_us, expected) in [
        (SELLER, Some(7), APPLIED),
        (BUYER, Some(5), APPLIED),
        (FEE_ACCOUNT, Some(3), APPLIED),
        (FEE_ACCOUNT, None, APPLIED),
        (BUYER, Some(0), Err(ErrorCode::ZeroTimeout.into())),
    ] {
        let operation = OwnerOperation::SetCancelAfterClosure { timeout_us };
        assert_eq!(run_command(&mut chain, account, operation), expected);
    }
    let ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    assert_eq!(Vec::from_iter(ledger.iter_closure_cancels()), [(BUYER, 5), (SELLER, 7)]);
    let timeouts = [0, 1, 99]
        .map(|id| ledger.get_account_settings(AccountId(id)).map(|it| it.cancel_after_closure_us));
    assert_eq!(timeouts, [Some(None), Some(Some(5)), None]);
}
