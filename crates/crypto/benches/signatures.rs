//! Prints the median wall time of each signature operation on one thread.

#[expect(dead_code, reason = "the benchmark uses part of the tests' fixture")]
#[path = "../tests/crypto/fixture.rs"]
mod fixture;

use std::{hint::black_box, time::Instant};

use bexley_crypto::*;
use blst::min_sig::{AggregatePublicKey, PublicKey};
use fixture::*;

const SAMPLE_COUNT: usize = 15;

fn measure_operation<T>(name: &str, item_count: usize, operation: impl Fn() -> T) {
    let mut samples_us = [(); SAMPLE_COUNT].map(|()| {
        let started_at = Instant::now();
        black_box(operation());
        started_at.elapsed().as_secs_f64() * 1e6 / item_count as f64
    });
    samples_us.sort_by(f64::total_cmp);
    println!("{name:<52} {:>10.2} us", samples_us[SAMPLE_COUNT / 2]);
}

fn measure_ed25519() {
    let sign = |index| {
        let signer = NativeCrypto.create_ed25519_signer(&create_seed(index));
        let (public_key, message) = (signer.get_public_key(), create_message(0));
        Ed25519Check { public_key, signature: signer.sign_message(&message), message }
    };
    let mut checks: Vec<_> = (0..1_024).map(sign).collect();
    let signer = NativeCrypto.create_ed25519_signer(&create_seed(0));
    measure_operation("ed25519 sign", 1, || signer.sign_message(&checks[0].message));
    for size in [1, 3, 8, 32, 128, 256, 1_024] {
        for backend in Ed25519Backend::iter_available() {
            let is_valid = |batch| backend.find_invalid_signatures(batch).is_empty();
            let name = format!("ed25519 verify, {backend:?}, batches of {size}");
            measure_operation(&name, 1_024, || assert!(checks.chunks(size).all(is_valid)));
        }
    }
    for interval in [1_024, 128, 2] {
        checks.iter_mut().step_by(interval).for_each(|check| check.message = create_message(1));
        measure_operation(&format!("ed25519 verify, 1 in {interval} invalid"), 1_024, || {
            assert_eq!(NativeCrypto.find_invalid_ed25519(&checks).len(), 1_024 / interval);
        });
    }
}

fn measure_bls(name: &str, fixture: &Fixture) {
    let (message, committee) = (create_message(0), fixture.create_validators());
    let (size, quorum_size) = (fixture.bls_signers.len(), committee.get_quorum_size());
    let (certificate, mut shares) =
        (fixture.sign_with(&message, 0..quorum_size), fixture.create_shares(&message));
    measure_operation(&format!("{name} sign"), 1, || fixture.bls_signers[0].sign_message(&message));
    measure_operation(&format!("{name} load {size} keys"), 1, || fixture.create_validators());
    measure_operation(&format!("{name} verify {quorum_size} of {size}"), 1, || {
        committee.verify_aggregate(&message, &certificate).unwrap();
    });
    let scattered = (0..quorum_size).map(|index| index * size / quorum_size);
    let certificate = fixture.sign_with(&message, scattered);
    measure_operation(&format!("{name} verify {quorum_size} of {size}, scattered"), 1, || {
        committee.verify_aggregate(&message, &certificate).unwrap();
    });
    for invalid_count in [0, 1] {
        shares[0].1 = fixture.bls_signers[invalid_count].sign_message(&message);
        measure_operation(
            &format!("{name} aggregate {size} shares, {invalid_count} invalid"),
            1,
            || {
                assert_eq!(committee.aggregate_shares(&message, &shares).1.len(), invalid_count);
            },
        );
    }
}

fn measure_key_aggregation(fixture: &Fixture) {
    let keys = fixture.set.members.iter().map(|member| PublicKey::uncompress(&member.bls_key.0));
    let keys: Vec<_> = keys.map(Result::unwrap).collect();
    let signers: Vec<_> = keys[..667].iter().collect();
    measure_operation("add 667 keys one by one", 1, || {
        AggregatePublicKey::aggregate(&signers, false)
    });
    for key_count in [667, 333] {
        let add_keys = || blst::MultiPoint::add(&keys[..key_count]);
        measure_operation(&format!("add {key_count} keys in bulk"), 1, add_keys);
    }
}

fn main() {
    measure_ed25519();
    measure_bls("bls", &Fixture::new(NativeCrypto::new_shared(), 12));
    let validators = Fixture::new(NativeCrypto::new_shared(), 1_000);
    measure_bls("bls", &validators);
    measure_key_aggregation(&validators);
    measure_bls("fake", &Fixture::new(FakeCrypto::new_shared(), 12));
}
