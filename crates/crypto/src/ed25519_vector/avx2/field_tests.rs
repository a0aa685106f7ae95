//! Compares the field operations with big integers, on limbs up to each operation's stated bound.

#![allow(unsafe_code)]

use num_bigint::BigInt;
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::field::{
    FIRST_BITS, Field, LANE_COUNT, LIMB_COUNT, Limbs, decode_limbs, get_power_of_two,
    raise_for_square_root,
};

type Lanes = [Limbs; LANE_COUNT];

fn get_modulus() -> BigInt {
    (BigInt::from(1) << 255) - 19
}

fn reduce_integer(value: BigInt) -> BigInt {
    (value % get_modulus() + get_modulus()) % get_modulus()
}

fn get_max_limb(index: usize, bound: f64) -> i64 {
    (bound * get_power_of_two(FIRST_BITS[index + 1] - FIRST_BITS[index] - 1)) as i64
}

fn sum_limbs(limbs: &Limbs) -> BigInt {
    (0..LIMB_COUNT).map(|index| BigInt::from(limbs[index]) << FIRST_BITS[index]).sum()
}

/// Lane 0 has every limb near its maximum, with one sign and random low bits, so that the largest
/// columns need rounding. The others mix zeros, both extremes and random limbs.
fn draw_lanes(rng: &mut ChaCha20Rng, get_maximum: impl Fn(usize) -> i64) -> Lanes {
    let common_sign = [1, -1][rng.next_u32() as usize % 2];
    std::array::from_fn(|lane| {
        std::array::from_fn(|index| {
            let (maximum, sign) = (get_maximum(index), [1, -1][rng.next_u32() as usize % 2]);
            match (lane, rng.next_u32() % 4) {
                (0, _) => common_sign * (maximum - i64::from(rng.next_u32() >> 8)),
                (1, 1..) | (2, 1) => sign * maximum,
                (1 | 2, 0) => 0,
                _ => rng.next_u64() as i64 % maximum,
            }
        })
    })
}

#[track_caller]
fn assert_lanes(actual: Field, bound: f64, compute_expected: impl Fn(usize) -> BigInt) {
    for lane in 0..LANE_COUNT {
        let limbs: Limbs = std::array::from_fn(|index| {
            let unit_count = actual.get_limb(index)[lane] / get_power_of_two(FIRST_BITS[index]);
            assert_eq!(unit_count.fract(), 0.0, "limb {index} is no multiple of its unit");
            unit_count as i64
        });
        let expected = reduce_integer(compute_expected(lane));
        assert_eq!(reduce_integer(sum_limbs(&limbs)), expected);
        assert_eq!(sum_limbs(&actual.to_canonical_lanes()[lane]), expected);
        let is_bounded = |index: usize| limbs[index].abs() <= get_max_limb(index, bound);
        assert!((0..LIMB_COUNT).all(is_bounded), "{limbs:?} exceeds the bound {bound}");
    }
}

#[target_feature(enable = "avx2,fma")]
fn draw_field(rng: &mut ChaCha20Rng, bound: f64) -> (Field, [BigInt; LANE_COUNT]) {
    let lanes = draw_lanes(rng, |index| get_max_limb(index, bound));
    (Field::from_lanes(&lanes), lanes.each_ref().map(sum_limbs))
}

#[target_feature(enable = "avx2,fma")]
fn check_arithmetic(rng: &mut ChaCha20Rng) {
    for bound in [1.0, 2.0, 3.16, 5.0, 10.0] {
        let ((left, x), (right, y)) = (draw_field(rng, bound), draw_field(rng, 10.0 / bound));
        let sum_bound = bound + 10.0 / bound;
        assert_lanes(left.multiply(&right), 1.001, |lane| &x[lane] * &y[lane]);
        assert_lanes(left.add(&right), sum_bound, |lane| &x[lane] + &y[lane]);
        assert_lanes(left.subtract(&right), sum_bound, |lane| &x[lane] - &y[lane]);
    }
    let (value, x) = draw_field(rng, 3.1);
    assert_lanes(value.square(), 1.001, |lane| &x[lane] * &x[lane]);
    let wide = draw_lanes(rng, |_| 1 << 52);
    assert_lanes(Field::from_lanes(&wide).reduce(), 1.001, |lane| sum_limbs(&wide[lane]));
    let (wide, x) = draw_field(rng, 256.0);
    assert_lanes(wide, 256.0, |lane| x[lane].clone());
    let exponent = (BigInt::from(1) << 252) - 3;
    let ((first, x), (second, y)) = (draw_field(rng, 1.001), draw_field(rng, 1.001));
    for (power, values) in raise_for_square_root(&[first, second]).into_iter().zip([x, y]) {
        assert_lanes(power, 1.001, |lane| values[lane].modpow(&exponent, &get_modulus()));
    }
}

/// Checks multiples of the modulus and their neighbors, in unreduced and in reduced limbs.
#[target_feature(enable = "avx2,fma")]
fn check_canonical_form(multiple: i64, offset: i64) {
    let modulus = decode_limbs(&get_modulus().to_bytes_le().1.try_into().unwrap());
    let mut limbs = modulus.map(|limb| limb * multiple);
    limbs[0] += offset;
    for value in [Field::splat(limbs), Field::splat(limbs).reduce()] {
        assert_lanes(value, 11.0, |_| offset.into());
        assert_eq!(value.is_zero(), [offset == 0; LANE_COUNT]);
    }
}

#[test]
fn field_operations_match_big_integers_at_the_limb_bounds() {
    if !super::super::InstructionSet::Avx2.is_available() {
        return;
    }
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    // SAFETY: the CPU has the features that the functions enable.
    unsafe {
        (0..1_000).for_each(|_| check_arithmetic(rng));
        for multiple in -5..=5 {
            (-120..=120).for_each(|offset| check_canonical_form(multiple, offset));
        }
    }
}
