//! The pairing equation of a BLS signature with AVX-512 IFMA.
//!
//! It handles only public data, and is not constant-time. It never rejects a signature by itself:
//! after a failure, blst decides. blst also decodes and checks the points, and hashes the message.
//! See `journal/vector-pairing.md`.

#![allow(unsafe_code)]

mod curve;
mod field;
#[cfg(test)]
mod field_tests;
mod fp12;
mod fp2;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use blst::{
    blst_fp, blst_fp2, blst_fp2_inverse, blst_fp12, blst_fp12_frobenius_map, blst_fp12_inverse,
    blst_fp12_is_one, blst_p1_affine, blst_p2_affine, blst_p2_affine_generator,
};

use self::{
    curve::Point,
    fp2::{Fp2, create_constant},
    fp12::Fp12,
};

/// The magnitude of the curve's negative parameter `z`.
const PARAMETER: u64 = 0xd201_0000_0001_0000;

static GENERATOR_LINES: OnceLock<Vec<Fp2>> = OnceLock::new();

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// Returns whether `e(signature, generator) = e(hash, sum(keys))`. Returns `false` if that sum is at
/// infinity, and without AVX-512 IFMA. Every point is in its subgroup.
pub fn verify_equation(
    keys: &[blst_p2_affine],
    hash: &blst_p1_affine,
    signature: &blst_p1_affine,
) -> bool {
    // SAFETY: the CPU has the features that the functions enable, and the reference is valid.
    is_supported()
        && unsafe {
            blst_fp12_is_one(&exponentiate(&run_miller_loop(keys, hash, signature)).store())
        }
}

/// Yields the bits of `PARAMETER` below its highest, in descending order.
fn iter_parameter_bits() -> impl Iterator<Item = bool> {
    (0..PARAMETER.ilog2()).rev().map(|index| PARAMETER >> index & 1 == 1)
}

/// Yields whether each step of the Miller loop is a doubling, and not an addition.
fn iter_steps() -> impl Iterator<Item = bool> {
    iter_parameter_bits().flat_map(|is_set| [true, false].into_iter().take(1 + usize::from(is_set)))
}

/// Divides each line by its constant term, which saves a third of a multiplication by it. The other
/// two coefficients are in lanes 6 and 7.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_generator_lines() -> Vec<Fp2> {
    // SAFETY: blst returns a pointer to a constant.
    let generator = Point::sum_points(&[unsafe { *blst_p2_affine_generator() }]);
    let (mut multiple, ones) = (generator, Fp2::load_exact([&create_constant(0, 1); _]));
    let compute_line = |is_doubling| {
        let line = match is_doubling {
            true => multiple.double_point(&ones, &ones),
            false => multiple.add_point(&generator, &ones, &ones),
        };
        let mut inverse = blst_fp2::default();
        // SAFETY: both arguments are valid references.
        unsafe { blst_fp2_inverse(&mut inverse, &line.store_exact()[3]) };
        line.permute_lanes([0, 0, 0, 0, 0, 0, 4, 5]).multiply(&Fp2::load_exact([&inverse; _]))
    };
    iter_steps().map(compute_line).collect()
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn run_miller_loop(
    keys: &[blst_p2_affine],
    hash: &blst_p1_affine,
    signature: &blst_p1_affine,
) -> Fp12 {
    let [a, b, c, d] = [hash.x, hash.y, signature.x, signature.y]
        .map(|coordinate| blst_fp2 { fp: [coordinate, blst_fp::default()] });
    let arguments =
        Fp2::load_exact([&a, &a, &a, &a, &a, &b, &c, &d]).scale([0, 0, 0, 0, 1, 1, 1, -1]);
    let key = Point::sum_points(keys);
    let (mut multiple, mut product) = (key, Fp12::load(&blst_fp12::default()));
    let generator_lines = GENERATOR_LINES.get_or_init(|| compute_generator_lines());
    for (is_doubling, generator_line) in iter_steps().zip(generator_lines) {
        let lines = if is_doubling {
            product = product.square();
            multiple.double_point(generator_line, &arguments)
        } else {
            multiple.add_point(&key, generator_line, &arguments)
        };
        product = product.multiply_by_lines(&lines.to_factor());
    }
    product
}

/// The final exponentiation, to the power `3 (p^12 - 1) / r`. After the first two steps, the
/// remaining exponent is `(z - 1)^2 (z + p)(z^2 + p^2 - 1) + 3`. Zero stays zero.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn exponentiate(value: &Fp12) -> Fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: both arguments are valid references.
    unsafe { blst_fp12_inverse(&mut inverse, &value.store()) };
    let base = value.conjugate().multiply(&Fp12::load(&inverse));
    let base = apply_frobenius(&base, 2).multiply(&base);
    let power = raise_to_parameter(&base).multiply(&base.conjugate());
    let power = raise_to_parameter(&power).multiply(&power.conjugate());
    let power = raise_to_parameter(&power).multiply(&apply_frobenius(&power, 1));
    let power = raise_to_parameter(&raise_to_parameter(&power))
        .multiply(&apply_frobenius(&power, 2))
        .multiply(&power.conjugate());
    power.multiply(&base.square_cyclotomic()).multiply(&base)
}

/// Raises `value` to `p^exponent`.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn apply_frobenius(value: &Fp12, exponent: usize) -> Fp12 {
    let mut image = blst_fp12::default();
    // SAFETY: both arguments are valid references, and callers pass an `exponent` of 1 or 2.
    unsafe { blst_fp12_frobenius_map(&mut image, &value.store(), exponent) };
    Fp12::load(&image)
}

/// `base` is in the cyclotomic subgroup.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn raise_to_parameter(base: &Fp12) -> Fp12 {
    let mut power = *base;
    for is_set in iter_parameter_bits() {
        power = power.square_cyclotomic();
        if is_set {
            power = power.multiply(base);
        }
    }
    power.conjugate()
}
