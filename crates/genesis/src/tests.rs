use std::fs;

use bexley_crypto::NativeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};

use super::{
    cache::{MIN_CACHED_MEMBER_COUNT, verify_with_cache},
    *,
};

fn create_header(validator_count: u64) -> GenesisHeader {
    let config = TestConfig { validator_count, ..TestConfig::default() };
    (*TestGenesis::new(NativeCrypto::new_shared(), config).header).clone()
}

#[test]
fn refuses_each_unsafe_key() {
    let valid = create_header(4);
    assert_eq!(verify_genesis(&NativeCrypto, &valid), Ok(()));
    let assert_refused = |expected_text: &str, modify: fn(&mut GenesisHeader)| {
        let mut genesis = valid.clone();
        modify(&mut genesis);
        let message = verify_genesis(&NativeCrypto, &genesis).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    };
    assert_refused("member 3 has an invalid bls_key", |genesis| {
        genesis.validators[3].bls_key = genesis.matchers.members[0].bls_key;
    });
    assert_refused("the matcher records", |genesis| {
        genesis.matchers.members[1].proof_of_possession = genesis.validators[1].proof_of_possession;
    });
    assert_refused("proof_of_possession", |genesis| genesis.chain_name.push('2'));
    assert_refused("epoch 1", |genesis| genesis.matchers.epoch = Epoch(1));
    assert_refused("threshold 0", |genesis| genesis.governance.threshold = 0);
    assert_refused("not a valid key", |genesis| {
        genesis.governance.keys[0] = Ed25519PublicKey::ZERO
    });
    assert_refused("twice", |genesis| genesis.governance.keys.push(genesis.governance.keys[0]));
}

#[test]
fn caches_only_the_header_that_passed() {
    let (directory, mut genesis) =
        (tempfile::tempdir().unwrap(), create_header(MIN_CACHED_MEMBER_COUNT as u64));
    let verify = |genesis: &GenesisHeader| verify_with_cache(genesis, Some(directory.path()));
    assert_eq!(verify(&genesis), Ok(()));
    genesis.validators[0].proof_of_possession = genesis.validators[1].proof_of_possession;
    assert!(verify(&genesis).is_err() && verify(&genesis).is_err());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    // An entry replaces the check.
    fs::write(directory.path().join(genesis.compute_chain_id().to_string()), []).unwrap();
    assert_eq!(verify(&genesis), Ok(()));
}
