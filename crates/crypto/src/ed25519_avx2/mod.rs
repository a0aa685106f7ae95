//! ZIP-215 batch verification with AVX2, for x86-64 CPUs without AVX-512 IFMA.
//!
//! It decompresses four points at once, and runs Pippenger's method on four windows at once, so
//! that no two lanes share a bucket. It handles only public data, and is not constant-time. It
//! never rejects a signature by itself: after a failed batch, the library checks each one. See
//! `journal/matcher-throughput.md`.

mod field;
#[cfg(test)]
mod field_tests;
mod point;
#[cfg(test)]
mod tests;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand_chacha::{ChaCha20Rng, rand_core::Rng};
use sha2::{Digest, Sha512};

use self::{
    field::LANE_COUNT,
    point::{Addends, PackedPoint, Points, decompress_addends},
};
use crate::Ed25519Check;

/// A scalar is below 2^253, and its signed digits need one more bit.
const SCALAR_BITS: usize = 254;
/// Enough for the narrowest window.
const MAX_DIGIT_COUNT: usize = 64;

/// A compressed point and its multiplier.
type Term = ([u8; 32], Scalar);

/// Returns `false` without AVX2.
pub fn verify_batch(checks: &[Ed25519Check], rng: ChaCha20Rng) -> bool {
    #[allow(unsafe_code)]
    // SAFETY: the CPU has the only feature that the function enables.
    let is_valid = |terms: Vec<Term>| unsafe { has_small_order_sum(&terms) };
    is_x86_feature_detected!("avx2") && list_terms(checks, rng).is_some_and(is_valid)
}

/// Returns the terms of `sum(z * (R + h * A - s * B))`, with one for each distinct key, or `None`
/// if an `s` is not reduced.
fn list_terms(checks: &[Ed25519Check], mut rng: ChaCha20Rng) -> Option<Vec<Term>> {
    let mut checks: Vec<_> = checks.iter().collect();
    checks.sort_by_key(|check| &check.public_key.0);
    let (mut terms, mut base_scalar) = (Vec::with_capacity(2 * checks.len() + 1), Scalar::ZERO);
    for group in checks.chunk_by(|left, right| left.public_key == right.public_key) {
        let (key, mut key_scalar) = (group[0].public_key.0, Scalar::ZERO);
        for Ed25519Check { message, signature, .. } in group {
            let (r, s) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let hash =
                Sha512::new_with_prefix(r).chain_update(key).chain_update(message.as_bytes());
            let z = Scalar::from(u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64()));
            key_scalar += z * Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
            base_scalar -= z * Scalar::from_canonical_bytes(s).into_option()?;
            terms.push((r, z));
        }
        terms.push((key, key_scalar));
    }
    terms.push((ED25519_BASEPOINT_COMPRESSED.0, base_scalar));
    Some(terms)
}

/// Returns digits from `-2^(width - 1)` to `2^(width - 1) - 1`, the least significant first.
fn recode_scalar(scalar: &Scalar, width: usize) -> [i8; MAX_DIGIT_COUNT] {
    let (mut bytes, mut digits, mut carry) = ([0; 34], [0; MAX_DIGIT_COUNT], 0);
    bytes[..32].copy_from_slice(scalar.as_bytes());
    for (digit, bit) in digits.iter_mut().zip((0..=SCALAR_BITS).step_by(width)) {
        let word = i32::from(u16::from_le_bytes([bytes[bit / 8], bytes[bit / 8 + 1]]));
        let value = (word >> (bit % 8) & ((1 << width) - 1)) + carry;
        carry = (value + (1 << (width - 1))) >> width;
        *digit = (value - (carry << width)) as i8;
    }
    digits
}

/// Returns `false` if a point is not on the curve.
#[target_feature(enable = "avx2")]
fn has_small_order_sum(terms: &[Term]) -> bool {
    let mut addends = Vec::with_capacity(terms.len() + LANE_COUNT);
    for group in terms.chunks(LANE_COUNT) {
        let encodings = std::array::from_fn(|lane| group[lane % group.len()].0);
        let Some(decompressed) = decompress_addends(&encodings) else { return false };
        addends.extend(decompressed);
    }
    let width = match terms.len() {
        ..100 => 4,
        100..300 => 5,
        300..800 => 6,
        _ => 7,
    };
    let digits: Vec<_> = terms.iter().map(|(_, scalar)| recode_scalar(scalar, width)).collect();
    let mut lane_sums = Points::create_identity();
    let group_count = SCALAR_BITS.div_ceil(width * LANE_COUNT);
    for group_index in (0..group_count).rev() {
        if group_index + 1 < group_count {
            lane_sums = lane_sums.double_repeatedly(width * LANE_COUNT);
        }
        let group_digits = digits.iter().map(|digits| digits.as_chunks().0[group_index]);
        lane_sums = lane_sums.add(&sum_windows(group_digits.zip(&addends), width));
    }
    let (lanes, mut sum) = (lane_sums.pack_lanes(), Points::create_identity());
    for lane in (0..LANE_COUNT).rev() {
        sum = sum.double_repeatedly(width).add(&Points::gather(&lanes, [lane; LANE_COUNT]));
    }
    sum.double_repeatedly(3).is_identity()
}

/// Returns in each lane the sum of the points, each times its digit for that lane.
#[target_feature(enable = "avx2")]
fn sum_windows<'a>(
    terms: impl Iterator<Item = ([i8; LANE_COUNT], &'a [PackedPoint; 2])>,
    width: usize,
) -> Points {
    let (identity, max_magnitude) = (Points::create_identity(), 1 << (width - 1));
    // The buckets of magnitude 0 are never read.
    let mut buckets = vec![identity.pack_lanes()[0]; (max_magnitude + 1) * LANE_COUNT];
    for (digits, addend) in terms.filter(|(digits, _)| *digits != [0; LANE_COUNT]) {
        let get_index = |lane: usize| usize::from(digits[lane].unsigned_abs()) * LANE_COUNT + lane;
        let indexes = std::array::from_fn(get_index);
        let addends = Addends::gather(digits.map(|digit| &addend[usize::from(digit < 0)]));
        Points::gather(&buckets, indexes).add_affine(&addends).scatter(&mut buckets, indexes);
    }
    let (mut suffix_sum, mut sum) = (identity, identity);
    for bucket in buckets[LANE_COUNT..].chunks(LANE_COUNT).rev() {
        suffix_sum = suffix_sum.add(&Points::gather(bucket, [0, 1, 2, 3]));
        sum = sum.add(&suffix_sum);
    }
    sum
}
