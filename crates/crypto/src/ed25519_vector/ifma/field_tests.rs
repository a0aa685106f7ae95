//! Compares the field operations with big integers, on limbs up to the stated bound.

#![allow(unsafe_code)]

use num_bigint::BigUint;
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::field::{Field, LANE_COUNT, Limbs, decode_limbs, raise_for_square_root};
use crate::ed25519_vector::InstructionSet;

const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn to_integer(limbs: &Limbs) -> BigUint {
    let shift_limb = |(index, limb): (usize, &i64)| BigUint::from(*limb as u64) << (51 * index);
    limbs.iter().enumerate().map(shift_limb).sum::<BigUint>() % get_modulus()
}

/// Lane 0 has every limb at `maximum`. The others mix zeros, maxima and random limbs.
fn draw_lanes(rng: &mut ChaCha20Rng, maximum: u64) -> [Limbs; LANE_COUNT] {
    std::array::from_fn(|lane| {
        std::array::from_fn(|_| match (lane, rng.next_u32() % 4) {
            (0, _) | (1, 1..) | (2..5, 1) => maximum,
            (1..5, 0) => 0,
            _ => rng.next_u64() % maximum,
        } as i64)
    })
}

#[track_caller]
fn assert_lanes(actual: Field, compute_expected: impl Fn(usize) -> BigUint) {
    // SAFETY: both types are plain integers of one size.
    let words: [[i64; LANE_COUNT]; 5] = unsafe { std::mem::transmute(actual.0) };
    for lane in 0..LANE_COUNT {
        let limbs = words.map(|limb| limb[lane]);
        assert_eq!(to_integer(&limbs), compute_expected(lane) % get_modulus());
        assert!(limbs.iter().all(|limb| *limb as u64 <= MAX_LIMB), "{limbs:?} exceeds the bound");
    }
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_arithmetic(rng: &mut ChaCha20Rng) {
    let lanes = [MAX_LIMB, MAX_LIMB, u64::MAX].map(|maximum| draw_lanes(rng, maximum));
    let [x, y, w] = lanes.map(|lanes| lanes.each_ref().map(to_integer));
    let [left, right, wide] = lanes.map(|lanes| Field::from_lanes(&lanes));
    assert_lanes(left.multiply(&right), |lane| &x[lane] * &y[lane]);
    assert_lanes(left.square(), |lane| &x[lane] * &x[lane]);
    assert_lanes(left.add(&right), |lane| &x[lane] + &y[lane]);
    assert_lanes(left.subtract(&right), |lane| &x[lane] + get_modulus() - &y[lane]);
    assert_lanes(wide.reduce(), |lane| w[lane].clone());
    assert!((0..8).all(|lane| x[lane].bit(0) == (left.find_odd_lanes() >> lane & 1 == 1)));
    let exponent = (BigUint::from(1u8) << 252) - 3u8;
    for (power, values) in raise_for_square_root(&[left, right]).into_iter().zip([x, y]) {
        assert_lanes(power, |lane| values[lane].modpow(&exponent, &get_modulus()));
    }
}

/// Checks zero, the modulus and their neighbors.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_canonical_form(multiple: i64, offset: i64) {
    let modulus = decode_limbs(&get_modulus().to_bytes_le().try_into().unwrap());
    let mut limbs = modulus.map(|limb| limb * multiple);
    limbs[0] += offset;
    let (value, expected) = (Field::splat(limbs), to_integer(&limbs));
    assert_eq!(value.find_zero_lanes() != 0, offset == 0);
    assert_eq!(value.find_odd_lanes() != 0, expected.bit(0));
}

#[test]
fn field_operations_match_big_integers_at_the_limb_bound() {
    if !InstructionSet::Ifma.is_available() {
        return;
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    // SAFETY: the processor has the features that the functions enable.
    unsafe {
        (0..300).for_each(|_| check_arithmetic(rng));
        (0..=40).for_each(|offset| check_canonical_form(0, offset));
        (-40..=40).for_each(|offset| check_canonical_form(1, offset));
    }
}
