//! Compares each layer with blst. A CPU without AVX-512 IFMA only checks that nothing is accepted.

#![expect(
    clippy::undocumented_unsafe_blocks,
    reason = "each passes references, or follows `is_supported`"
)]

use blst::{
    BLST_ERROR, blst_fp_cneg, blst_fp2_mul, blst_fp6, blst_fp12_cyclotomic_sqr,
    min_sig::{AggregateSignature, PublicKey, SecretKey, Signature},
};
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::*;
use crate::pairing::{hash_message, negate_key, verify_with_blst};

const TAG: &[u8] = b"test";

/// Returns integers below the modulus, many of them with long runs of zeros or ones.
fn create_fp(rng: &mut ChaCha20Rng) -> blst_fp {
    let is_extreme = rng.next_u32().is_multiple_of(2);
    let mut words = [(); 6].map(|()| match rng.next_u32() % 8 {
        0..4 if is_extreme => 0,
        4..7 if is_extreme => u64::MAX,
        7 if is_extreme => 1 << (rng.next_u32() % 64),
        _ => rng.next_u64(),
    });
    words[5] >>= 4;
    let mut value = blst_fp::default();
    unsafe { blst_fp_cneg(&mut value, &blst_fp { l: words }, rng.next_u32().is_multiple_of(2)) };
    value
}

fn create_fp2(rng: &mut ChaCha20Rng) -> blst_fp2 {
    blst_fp2 { fp: [create_fp(rng), create_fp(rng)] }
}

fn create_fp12(rng: &mut ChaCha20Rng) -> blst_fp12 {
    blst_fp12 { fp6: [(); 2].map(|()| blst_fp6 { fp2: [(); 3].map(|()| create_fp2(rng)) }) }
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_largest_coefficients(rng: &mut ChaCha20Rng) {
    let values = [(); 8].map(|()| create_fp2(rng));
    let vector = Fp2::load_exact(values.each_ref());
    assert_eq!(vector.store_exact(), values);
    let (negative, positive) = (vector.scale([-250; _]), vector.scale([250; _]));
    let (left, right) = (negative.to_factor(), positive.to_factor());
    let sums = Fp2::sum_products(&[(&left, &right); 6]).scale([-1; _]).store_exact();
    for (value, actual) in values.iter().zip(sums) {
        let mut expected = create_constant(0, 6 * 250 * 250);
        (0..2).for_each(|_| unsafe { blst_fp2_mul(&raw mut expected, &raw const expected, value) });
        assert_eq!(actual, expected);
    }
    assert_eq!(negative.reduce_partially().store_exact(), negative.store_exact());
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_extension(rng: &mut ChaCha20Rng) {
    let (left, right) = (create_fp12(rng), create_fp12(rng));
    let vector = Fp12::load(&left);
    assert_eq!(vector.multiply(&Fp12::load(&right)).store(), left * right);
    assert_eq!(vector.square().store(), left * left);
    let mut expected = left.final_exp();
    let power = exponentiate(&vector);
    assert_eq!(power.store(), expected);
    unsafe { blst_fp12_cyclotomic_sqr(&raw mut expected, &raw const expected) };
    assert_eq!(power.square_cyclotomic().store(), expected);
}

#[test]
fn field_operations_match_blst() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    for _ in (0..2_000).filter(|_| is_supported()) {
        (0..10).for_each(|_| unsafe { check_largest_coefficients(rng) });
        unsafe { check_extension(rng) };
    }
}

fn sign_with_keys(key_count: usize, message: &[u8]) -> (Vec<blst_p2_affine>, blst_p1_affine) {
    let secret_keys = (0..key_count).map(|index| {
        // Repeated keys make the sum pass through doublings.
        SecretKey::key_gen(&[(index % 16) as u8; 32], message).unwrap()
    });
    let (keys, signatures): (Vec<blst_p2_affine>, Vec<Signature>) = secret_keys
        .map(|key| (blst_p2_affine::from(key.sk_to_pk()), key.sign(message, TAG, &[])))
        .unzip();
    let sum = AggregateSignature::aggregate(&signatures.iter().collect::<Vec<_>>(), false);
    (keys, sum.unwrap().to_signature().into())
}

fn assert_verdict(
    keys: &[blst_p2_affine],
    message: &[u8],
    signature: &blst_p1_affine,
    expected: bool,
) {
    let hash = hash_message(TAG, message);
    assert_eq!(verify_with_blst(keys, &hash, signature), expected);
    assert_eq!(verify_equation(keys, &hash, signature), expected && is_supported());
}

#[test]
fn verdicts_match_blst_for_each_key_count() {
    for key_count in (1..=40).chain([250]) {
        let message = [key_count as u8];
        let (keys, signature) = sign_with_keys(key_count, &message);
        assert_verdict(&keys, &message, &signature, true);
        assert_verdict(&keys, b"other", &signature, false);
        assert_verdict(&keys[1..], &message, &signature, false);
        assert_verdict(&[&keys[..], &keys[..1]].concat(), &message, &signature, false);
    }
}

#[test]
fn keys_at_infinity_add_nothing_and_never_verify() {
    let (keys, signature) = sign_with_keys(2, b"message");
    let (infinity, negated) = (blst_p2_affine::default(), negate_key(keys[0]));
    for padding in 0..10 {
        let infinities = vec![infinity; padding];
        let cancelled = [&keys[..1], &infinities, &[negated]].concat();
        assert_verdict(&[&cancelled[..], &keys].concat(), b"message", &signature, true);
        for signature in [signature, blst_p1_affine::default()] {
            assert_verdict(&cancelled, b"message", &signature, false);
            assert_verdict(&infinities, b"message", &signature, false);
        }
    }
}

/// The reference is blst's own verification, which shares no code with either Miller loop here.
#[test]
fn seeded_key_lists_match_the_library() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let mut accepted_count = 0;
    for round in 0..200u8 {
        let (mut keys, signature) = sign_with_keys(1 + rng.next_u32() as usize % 20, &[round]);
        let (others, _) = sign_with_keys(1 + rng.next_u32() as usize % 3, b"other keys");
        let negated = others.iter().copied().map(negate_key).skip(usize::from(round % 4 == 0));
        let cancelled = keys.iter().copied().map(negate_key).filter(|_| round % 4 == 1).collect();
        for key in [others.clone(), negated.collect(), cancelled].concat() {
            keys.insert(rng.next_u32() as usize % (keys.len() + 1), key);
        }
        let library_keys: Vec<_> = keys.iter().copied().map(PublicKey::from).collect();
        let library_keys: Vec<_> = library_keys.iter().collect();
        let verdict =
            Signature::from(signature).fast_aggregate_verify(true, &[round], TAG, &library_keys);
        assert_verdict(&keys, &[round], &signature, verdict == BLST_ERROR::BLST_SUCCESS);
        accepted_count += usize::from(verdict == BLST_ERROR::BLST_SUCCESS);
    }
    assert_eq!(accepted_count, 100);
}
