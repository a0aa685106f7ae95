//! Compares the base field's operations with big integers, up to the stated coefficient bound.

#![expect(clippy::undocumented_unsafe_blocks, reason = "the call follows `is_supported`")]

use blst::blst_fp;
use num_bigint::{BigInt, Sign};
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::{
    field::{Fp, LANE_COUNT, WideFp},
    is_supported,
};

const MAX_COEFFICIENT: i64 = 500;

type Integers = [BigInt; LANE_COUNT];

fn get_modulus() -> BigInt {
    let digits = b"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f624\
                   1eabfffeb153ffffb9feffffffffaaab";
    BigInt::parse_bytes(digits, 16).unwrap()
}

/// Returns a value below twice the modulus, which is the range of a product.
fn draw_integer(rng: &mut ChaCha20Rng) -> BigInt {
    let (modulus, mut bytes) = (get_modulus(), [0; 48]);
    rng.fill_bytes(&mut bytes);
    let limb_radix = BigInt::from(1) << (52 * (1 + rng.next_u32() % 7));
    match rng.next_u32() % 6 {
        0 => BigInt::from(rng.next_u32() % 3),
        1 => modulus + rng.next_u32() % 3 - 1,
        2 => modulus * 2 - 1,
        3 => limb_radix - rng.next_u32() % 2,
        _ => BigInt::from_bytes_le(Sign::Plus, &bytes) % (modulus * 2),
    }
}

fn to_words(value: &BigInt) -> blst_fp {
    let mut words = value.iter_u64_digits();
    blst_fp { l: [(); 6].map(|()| words.next().unwrap_or(0)) }
}

/// Returns `a * x - b * y` with `|a| + |b| = MAX_COEFFICIENT`, as a vector and as integers.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn draw_combination(rng: &mut ChaCha20Rng) -> (Fp, Integers) {
    let [x, y]: [Integers; 2] = [(); 2].map(|()| std::array::from_fn(|_| draw_integer(rng)));
    let a = [500, -500, 250, -250, 499, -1, 0, i64::from(rng.next_u32() % 500)];
    let b = a.map(|a| (MAX_COEFFICIENT - a.abs()) * [1, -1][rng.next_u32() as usize % 2]);
    let [left, right] =
        [&x, &y].map(|values| Fp::load_integers(values.each_ref().map(to_words).each_ref()));
    let integers = std::array::from_fn(|lane| a[lane] * &x[lane] - b[lane] * &y[lane]);
    (left.scale(a).subtract(&right.scale(b)), integers)
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn assert_residues(actual: &Fp, expected: Integers) {
    let modulus = get_modulus();
    let residues = expected.map(|value| to_words(&((value % &modulus + &modulus) % &modulus)));
    assert_eq!(actual.store_integers(), residues);
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_arithmetic(rng: &mut ChaCha20Rng, radix_inverse: &BigInt) {
    let factors = [(); 12].map(|()| draw_combination(rng));
    assert_residues(&factors[0].0.reduce_partially(), factors[0].1.clone());
    let normalized = factors.each_ref().map(|(vector, _)| vector.normalize());
    let sum_pairs = |count: usize| {
        WideFp::sum_products(normalized.chunks(2).take(count).map(|pair| (&pair[0], &pair[1])))
    };
    let compute_sum = |count: usize, lane: usize| {
        let products =
            factors.chunks(2).take(count).map(|pair| &pair[0].1[lane] * &pair[1].1[lane]);
        products.sum::<BigInt>() * radix_inverse
    };
    assert_residues(&sum_pairs(6).reduce(), std::array::from_fn(|lane| compute_sum(6, lane)));
    let difference = std::array::from_fn(|lane| compute_sum(1, lane) - compute_sum(6, lane));
    assert_residues(&sum_pairs(1).subtract(&sum_pairs(6)).reduce(), difference);
}

#[test]
fn field_operations_match_big_integers_at_the_coefficient_bound() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let radix_inverse = (BigInt::from(1) << 416u32).modinv(&get_modulus()).unwrap();
    for _ in (0..2_000).filter(|_| is_supported()) {
        unsafe { check_arithmetic(rng, &radix_inverse) };
    }
}
