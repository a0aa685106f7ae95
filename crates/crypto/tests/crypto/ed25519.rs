//! Compares single and batch verification with `ed25519-zebra`, the ZIP-215 reference.

use bexley_crypto::*;
use bexley_types::*;
use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, traits::Identity};
use ed25519_zebra::{SigningKey, VerificationKey};
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};
use sha2::{Digest as _, Sha512};

use crate::fixture::*;

fn create_check(crypto: &dyn CryptoProvider, index: usize) -> Ed25519Check {
    let (signer, message) =
        (crypto.create_ed25519_signer(&create_seed(index)), create_message(index as u64));
    Ed25519Check {
        public_key: signer.get_public_key(),
        signature: signer.sign_message(&message),
        message,
    }
}

fn assemble_check(key: [u8; 32], r: [u8; 32], s: Scalar) -> Ed25519Check {
    let signature = Ed25519Signature([r, s.to_bytes()].concat().try_into().unwrap());
    Ed25519Check { public_key: Ed25519PublicKey(key), message: create_message(0), signature }
}

fn add_to_s(check: &mut Ed25519Check, addend: Scalar) {
    let s = Scalar::from_bytes_mod_order(check.signature.0[32..].try_into().unwrap());
    check.signature.0[32..].copy_from_slice((s + addend).as_bytes());
}

/// Asserts that all verifiers agree, and returns the number of valid checks.
fn count_valid_checks(checks: &[Ed25519Check]) -> usize {
    let is_valid_for_oracle = |check: &Ed25519Check| {
        VerificationKey::try_from(check.public_key.0).is_ok_and(|key| {
            key.verify(&check.signature.0.into(), check.message.as_bytes()).is_ok()
        })
    };
    let mut invalid_indexes = Vec::new();
    for (index, check) in checks.iter().enumerate() {
        for crypto in list_secure_providers() {
            assert_eq!(crypto.verify_ed25519(check), is_valid_for_oracle(check), "check {index}");
        }
        invalid_indexes.extend((!is_valid_for_oracle(check)).then_some(index));
    }
    for crypto in list_secure_providers() {
        assert_eq!(crypto.find_invalid_ed25519(checks), invalid_indexes);
    }
    for backend in Ed25519Backend::iter_available() {
        assert_eq!(backend.find_invalid_signatures(checks), invalid_indexes, "{backend:?}");
        // The single checks after a failed batch would hide a false rejection.
        assert_eq!(backend.verify_batch(checks), invalid_indexes.is_empty(), "{backend:?}");
        for (index, check) in checks.chunks(1).enumerate() {
            let expected = !invalid_indexes.contains(&index);
            assert_eq!(backend.verify_batch(check), expected, "{backend:?}, check {index}");
        }
    }
    checks.len() - invalid_indexes.len()
}

/// The 8 canonical and 6 non-canonical encodings of points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let above_modulus = [0xed, 0xee].map(|low_byte| {
        let mut bytes = [0xff; 32];
        bytes[0] = low_byte;
        bytes
    });
    let with_signs = |bytes: [u8; 32]| {
        [0, 0x80]
            .map(|sign| [&bytes[..31], &[bytes[31] & 0x7f | sign]].concat().try_into().unwrap())
    };
    let encodings = canonical.chain(above_modulus).flat_map(with_signs);
    std::collections::BTreeSet::from_iter(encodings).into_iter().collect()
}

#[test]
fn signs_plain_rfc_8032_messages() {
    let (check, oracle) = (create_check(&NativeCrypto, 5), SigningKey::from(create_seed(5).0));
    assert_eq!(check.public_key.0, <[u8; 32]>::from(VerificationKey::from(&oracle)));
    assert_eq!(check.signature.0, oracle.sign(check.message.as_bytes()).to_bytes());
}

#[test]
fn accepts_torsion_in_the_key_and_the_nonce() {
    let (secret, nonce) = (Scalar::from(1_234_567u64), Scalar::from(7_654_321u64));
    let sign = |key_torsion: &EdwardsPoint, nonce_torsion: &EdwardsPoint| {
        let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        let r = (EdwardsPoint::mul_base(&nonce) + nonce_torsion).compress().0;
        let hash = Sha512::digest([&r, &key, create_message(0).as_bytes()].concat());
        assemble_check(key, r, nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret)
    };
    let checks = EIGHT_TORSION.iter().flat_map(|key| EIGHT_TORSION.iter().map(|r| sign(key, r)));
    assert_eq!(count_valid_checks(&checks.collect::<Vec<_>>()), 64);
}

#[test]
fn anyone_can_sign_for_a_small_order_key_so_registration_refuses_it() {
    let encodings = list_small_order_encodings();
    let checks = (encodings.iter())
        .flat_map(|key| encodings.iter().map(|r| assemble_check(*key, *r, Scalar::ZERO)));
    assert_eq!(count_valid_checks(&checks.collect::<Vec<_>>()), 196);
    let mut off_curve = EdwardsPoint::identity().compress().0;
    off_curve[0] = 2;
    for key in encodings.into_iter().chain([off_curve]) {
        assert!(!NativeCrypto.is_valid_ed25519_key(&Ed25519PublicKey(key)));
    }
    assert!(NativeCrypto.is_valid_ed25519_key(&create_check(&NativeCrypto, 0).public_key));
}

#[test]
fn batches_of_each_window_width_merge_repeated_keys() {
    let mut checks: Vec<_> = (0..600).map(|index| create_check(&NativeCrypto, index)).collect();
    for (index, check) in checks.iter_mut().enumerate().step_by(3) {
        let signer = NativeCrypto.create_ed25519_signer(&create_seed(index % 7));
        (check.public_key, check.signature) =
            (signer.get_public_key(), signer.sign_message(&check.message));
    }
    for length in [2, 3, 30, 100, 300, 600] {
        for backend in Ed25519Backend::iter_available() {
            assert!(backend.verify_batch(&checks[..length]), "{backend:?}, length {length}");
            add_to_s(&mut checks[length / 2], Scalar::ONE);
            assert!(!backend.verify_batch(&checks[..length]), "{backend:?}, length {length}");
            add_to_s(&mut checks[length / 2], -Scalar::ONE);
        }
    }
}

#[test]
fn rejects_every_flipped_bit() {
    let checks = (0..768).map(|bit| {
        let mut check = create_check(&NativeCrypto, bit);
        let mut bytes = check.signature.0.iter_mut().chain(&mut check.public_key.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        check
    });
    assert_eq!(count_valid_checks(&checks.collect::<Vec<_>>()), 0);
}

#[test]
fn rejects_an_unreduced_scalar() {
    let mut checks: Vec<_> = (0..8).map(|index| create_check(&NativeCrypto, index)).collect();
    // Adds (L - 1) + 1 as an integer.
    let mut carry = 1;
    for (byte, addend) in checks[3].signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    assert_eq!(count_valid_checks(&checks), 7);
}

/// An unweighted sum of the verification equations would hold.
#[test]
fn rejects_errors_that_cancel_in_a_batch() {
    let mut checks: Vec<_> = (0..100).map(|index| create_check(&NativeCrypto, index)).collect();
    add_to_s(&mut checks[10], Scalar::ONE);
    add_to_s(&mut checks[11], -Scalar::ONE);
    assert_eq!(count_valid_checks(&checks), 98);
}

#[test]
fn seeded_batches_with_mixed_defects_match_the_reference() {
    let encodings = list_small_order_encodings();
    for seed in 0..60 {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let mut draw_index = |length: usize| rng.next_u32() as usize % length;
        let length = 2 + draw_index(150);
        // Few distinct keys make the verifier merge their terms.
        let mut checks: Vec<_> =
            (0..length).map(|_| create_check(&NativeCrypto, draw_index(length / 2))).collect();
        for _ in 0..draw_index(6) {
            let [key, r] = [(); 2].map(|()| encodings[draw_index(encodings.len())]);
            checks[draw_index(length)] = assemble_check(key, r, Scalar::ZERO);
        }
        // The errors of up to four signatures sum to zero.
        let errors: Vec<_> =
            (0..seed % 4).map(|_| Scalar::from(draw_index(usize::MAX) as u64)).collect();
        for error in errors.iter().copied().chain([-errors.iter().sum::<Scalar>()]) {
            add_to_s(&mut checks[draw_index(length)], error);
        }
        let valid_count = count_valid_checks(&checks);
        assert!(valid_count + 4 >= length && (valid_count == length || !errors.is_empty()));
    }
}

#[test]
fn locates_invalid_signatures_at_batch_boundaries() {
    let invalid_indexes = [1, 31, 32, 1_023, 1_024, 2_047, 2_049];
    for crypto in list_providers() {
        let mut checks: Vec<_> = (0..2_050).map(|index| create_check(&*crypto, index)).collect();
        assert_eq!(crypto.find_invalid_ed25519(&checks), []);
        invalid_indexes.iter().for_each(|index| checks[*index].message = create_message(u64::MAX));
        for length in [0, 1, 2, 5, 6, 32, 33, 1_024, 1_025, 2_050] {
            let expected: Vec<_> = invalid_indexes.into_iter().filter(|i| *i < length).collect();
            assert_eq!(crypto.find_invalid_ed25519(&checks[..length]), expected);
        }
    }
}

#[test]
fn byte_comparison_finds_every_encoding_of_small_order() {
    let near_limits = (0..=u8::MAX).flat_map(|low_byte| {
        [0, 0xff].map(|fill| std::array::from_fn(|index| if index == 0 { low_byte } else { fill }))
    });
    let mut small_order_keys = std::collections::BTreeSet::new();
    for mut bytes in near_limits.chain(EIGHT_TORSION.map(|point| point.compress().0)) {
        for _ in 0..2 {
            bytes[31] ^= 0x80;
            let point = curve25519_dalek::edwards::CompressedEdwardsY(bytes).decompress();
            let expected = point.is_some_and(|point| point.is_small_order());
            assert_eq!(has_small_order(&Ed25519PublicKey(bytes)), expected, "{bytes:?}");
            small_order_keys.extend(expected.then_some(bytes));
        }
    }
    assert_eq!(small_order_keys.len(), 14);
}
