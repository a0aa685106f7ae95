//! Compares the field operations with big integers, on limbs up to each operation's stated bound.

#![allow(unsafe_code)]

use std::arch::x86_64::__m256i;

use num_bigint::BigUint;
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::field::{Field, LANE_COUNT, LIMB_COUNT, Limbs, decode_limbs, raise_for_square_root};

type Lanes = [Limbs; LANE_COUNT];

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn get_max_limb(index: usize, bound: f64) -> u64 {
    (bound * f64::from(1 << (26 - index % 2))) as u64
}

fn to_integer(limbs: &Limbs) -> BigUint {
    let shift_limb = |index: usize| BigUint::from(limbs[index] as u64) << (51 * index).div_ceil(2);
    (0..LIMB_COUNT).map(shift_limb).sum::<BigUint>() % get_modulus()
}

fn to_words(vector: __m256i) -> [i64; LANE_COUNT] {
    // SAFETY: both types are plain integers of one size.
    unsafe { std::mem::transmute(vector) }
}

/// Lane 0 has every limb at its maximum. The others mix zeros, maxima and random limbs.
fn draw_lanes(rng: &mut ChaCha20Rng, get_maximum: impl Fn(usize) -> u64) -> Lanes {
    std::array::from_fn(|lane| {
        std::array::from_fn(|index| match (lane, rng.next_u32() % 4) {
            (0, _) | (1, 1..) | (2, 1) => get_maximum(index),
            (1 | 2, 0) => 0,
            _ => rng.next_u64() % get_maximum(index),
        } as i64)
    })
}

#[track_caller]
fn assert_lanes(actual: Field, bound: f64, compute_expected: impl Fn(usize) -> BigUint) {
    for lane in 0..LANE_COUNT {
        let limbs = actual.0.map(|limb| to_words(limb)[lane]);
        assert_eq!(to_integer(&limbs), compute_expected(lane) % get_modulus());
        let is_bounded = |index: usize| limbs[index] as u64 <= get_max_limb(index, bound);
        assert!((0..LIMB_COUNT).all(is_bounded), "{limbs:?} exceeds the bound {bound}");
    }
}

#[target_feature(enable = "avx2")]
fn check_arithmetic(rng: &mut ChaCha20Rng) {
    let [left, right, small] =
        [5.0, 3.3, 1.99].map(|bound| draw_lanes(rng, |index| get_max_limb(index, bound)));
    let wide = draw_lanes(rng, |_| 63.9f64.exp2() as u64);
    let [x, y, z, w] = [left, right, small, wide].map(|lanes| lanes.each_ref().map(to_integer));
    let [left, right, small, wide] =
        [left, right, small, wide].map(|lanes| Field::from_lanes(&lanes));
    assert_lanes(left.multiply(&right), 1.01, |lane| &x[lane] * &y[lane]);
    assert_lanes(right.square(), 1.01, |lane| &y[lane] * &y[lane]);
    assert_lanes(left.add(&right), 8.3, |lane| &x[lane] + &y[lane]);
    assert_lanes(right.subtract(&small), 5.3, |lane| &y[lane] + get_modulus() - &z[lane]);
    assert_lanes(wide.reduce(), 1.01, |lane| w[lane].clone());
    assert_eq!(to_words(left.get_parity()), x.map(|value| i64::from(value.bit(0))));
    let exponent = (BigUint::from(1u8) << 252) - 3u8;
    let powers = raise_for_square_root(&[right.reduce(), small.reduce()]);
    for (power, values) in powers.into_iter().zip([y, z]) {
        assert_lanes(power, 1.01, |lane| values[lane].modpow(&exponent, &get_modulus()));
    }
}

/// Checks multiples of the modulus and their neighbors, in unreduced limbs.
#[target_feature(enable = "avx2")]
fn check_canonical_form(multiple: i64, offset: i64) {
    let modulus = decode_limbs(&get_modulus().to_bytes_le().try_into().unwrap());
    let mut limbs = modulus.map(|limb| limb * multiple);
    limbs[0] += offset;
    let (value, expected) = (Field::splat(limbs), to_integer(&limbs));
    assert_eq!(to_words(value.is_zero())[0] != 0, offset == 0);
    assert_eq!(to_words(value.get_parity())[0] == 1, expected.bit(0));
}

#[test]
fn field_operations_match_big_integers_at_the_limb_bounds() {
    if !is_x86_feature_detected!("avx2") {
        return;
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    // SAFETY: the CPU has the only feature that the functions enable.
    unsafe {
        (0..1_000).for_each(|_| check_arithmetic(rng));
        for multiple in 1..=5 {
            (-40..=40).for_each(|offset| check_canonical_form(multiple, offset));
        }
    }
}
