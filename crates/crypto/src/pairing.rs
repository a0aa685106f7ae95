//! The pairing equation of a BLS signature, as one Miller loop over both pairs.
//!
//! blst's `verify` runs two loops and computes the generator's lines each time. This loop shares
//! its squarings, and reads those lines from a table (journal/state-machine-tuning.md).

#![allow(unsafe_code)]

use std::{
    collections::VecDeque,
    ptr,
    sync::{LazyLock, Mutex},
};

use blst::{
    MultiPoint, blst_fp, blst_fp_add, blst_fp_cneg, blst_fp_mul, blst_fp2_cneg, blst_fp6,
    blst_fp12, blst_fp12_is_one, blst_fp12_mul_by_xy00z0, blst_fp12_sqr, blst_hash_to_g1, blst_p1,
    blst_p1_affine, blst_p1_from_affine, blst_p1_to_affine, blst_p2, blst_p2_add_or_double_affine,
    blst_p2_affine, blst_p2_affine_generator, blst_p2_to_affine, blst_precompute_lines,
    blst_scalar, blst_sign_pk2_in_g2, p2_affines,
};

const LINE_COUNT: usize = 68;
/// The lines of addition steps, which no squaring precedes. The curve parameter fixes them.
const ADDITION_LINE_INDEXES: [usize; 5] = [1, 4, 8, 18, 51];

type Lines = [blst_fp6; LINE_COUNT];

static GENERATOR_LINES: LazyLock<Lines> = LazyLock::new(|| {
    // SAFETY: blst returns a pointer to a constant.
    compute_lines(unsafe { &*blst_p2_affine_generator() })
});

const RECENT_HASH_COUNT: usize = 16;

/// A tag, a message and its hash.
type HashEntry = (&'static [u8], Vec<u8>, blst_p1_affine);

/// The messages that this process signed last, oldest first. A node signs a vote or a batch shortly
/// before it checks its certificate, and hashing is a tenth of that check.
static RECENT_HASHES: Mutex<VecDeque<HashEntry>> = Mutex::new(VecDeque::new());

pub fn sign_message(
    secret_key: &blst_scalar,
    tag: &'static [u8],
    message: &[u8],
) -> blst_p1_affine {
    let hash = hash_message(tag, message);
    let mut entries = RECENT_HASHES.lock().expect("no holder of the lock panics");
    if entries.len() == RECENT_HASH_COUNT {
        entries.pop_front();
    }
    entries.push_back((tag, message.to_vec(), hash));
    drop(entries);
    let (mut point, mut signature) = (blst_p1::default(), blst_p1_affine::default());
    // SAFETY: blst skips the null output, and the other arguments are valid references.
    unsafe {
        blst_p1_from_affine(&mut point, &hash);
        blst_sign_pk2_in_g2(ptr::null_mut(), &mut signature, &point, secret_key);
    }
    signature
}

fn find_recent_hash(tag: &[u8], message: &[u8]) -> Option<blst_p1_affine> {
    let entries = RECENT_HASHES.lock().expect("no holder of the lock panics");
    entries.iter().rfind(|entry| (entry.0, &entry.1[..]) == (tag, message)).map(|entry| entry.2)
}

/// Returns whether `e(signature, generator) = e(hash(message), sum(keys))`, and that sum is not at
/// infinity. The caller has checked that all points are in their subgroups, and that `signature` is
/// not at infinity.
pub fn verify_equation(
    keys: &[blst_p2_affine],
    tag: &[u8],
    message: &[u8],
    signature: &blst_p1_affine,
) -> bool {
    let hash = find_recent_hash(tag, message).unwrap_or_else(|| hash_message(tag, message));
    #[cfg(target_arch = "x86_64")]
    if crate::pairing_ifma::verify_equation(keys, &hash, signature) {
        return true;
    }
    verify_with_blst(keys, &hash, signature)
}

pub fn negate_key(mut key: blst_p2_affine) -> blst_p2_affine {
    // SAFETY: the pointers come from a reference, and the output may alias the input.
    unsafe { blst_fp2_cneg(&raw mut key.y, &raw const key.y, true) };
    key
}

/// Returns the sum of each subset of `keys`. Bit `i` of its index tells whether it holds key `i`.
pub fn compute_subset_sums(keys: &[blst_p2_affine]) -> Vec<blst_p2_affine> {
    let mut sums = vec![blst_p2::default()];
    for key in keys {
        for index in 0..sums.len() {
            let mut sum = blst_p2::default();
            // SAFETY: every argument is a valid reference.
            unsafe { blst_p2_add_or_double_affine(&mut sum, &sums[index], key) };
            sums.push(sum);
        }
    }
    p2_affines::from(&sums).as_slice().to_vec()
}

/// Returns `None` if the sum is at infinity, which blst encodes as zeros.
pub fn sum_keys(keys: &[blst_p2_affine]) -> Option<blst_p2_affine> {
    let mut sum = blst_p2_affine::default();
    // blst panics on an empty slice.
    if !keys.is_empty() {
        // SAFETY: both arguments are valid references.
        unsafe { blst_p2_to_affine(&mut sum, &keys.add()) };
    }
    (sum != blst_p2_affine::default()).then_some(sum)
}

pub fn verify_with_blst(
    keys: &[blst_p2_affine],
    hash: &blst_p1_affine,
    signature: &blst_p1_affine,
) -> bool {
    let Some(key) = sum_keys(keys) else { return false };
    let pairs = [
        (&compute_lines(&key), compute_line_factors(hash, false)),
        (&*GENERATOR_LINES, compute_line_factors(signature, true)),
    ];
    let mut product = blst_fp12::default();
    for index in 0..LINE_COUNT {
        if index > 0 && !ADDITION_LINE_INDEXES.contains(&index) {
            // SAFETY: `product` is valid, and blst allows the output to alias an input.
            unsafe { blst_fp12_sqr(&raw mut product, &raw const product) };
        }
        for (lines, factors) in &pairs {
            multiply_by_line(&mut product, lines[index], factors);
        }
    }
    // The loop's final conjugation inverts the pairing, which does not affect a comparison with 1.
    // SAFETY: the argument is a valid reference.
    unsafe { blst_fp12_is_one(&product.final_exp()) }
}

fn compute_lines(point: &blst_p2_affine) -> Lines {
    let mut lines = [blst_fp6::default(); LINE_COUNT];
    // SAFETY: blst writes `LINE_COUNT` lines.
    unsafe { blst_precompute_lines(lines.as_mut_ptr(), point) };
    lines
}

pub fn hash_message(tag: &[u8], message: &[u8]) -> blst_p1_affine {
    let (mut point, mut affine) = (blst_p1::default(), blst_p1_affine::default());
    let (message_start, tag_start) = (message.as_ptr(), tag.as_ptr());
    // SAFETY: each pointer is valid for the length that follows it.
    unsafe {
        blst_hash_to_g1(
            &mut point,
            message_start,
            message.len(),
            tag_start,
            tag.len(),
            ptr::null(),
            0,
        );
        blst_p1_to_affine(&mut affine, &point);
    }
    affine
}

/// Returns `(-2x, 2y)` of `point` or of its negation, by which blst's lines are evaluated.
fn compute_line_factors(point: &blst_p1_affine, is_negated: bool) -> [blst_fp; 2] {
    [(point.x, true), (point.y, is_negated)].map(|(coordinate, is_negative)| {
        let (mut doubled, mut factor) = (blst_fp::default(), blst_fp::default());
        // SAFETY: every argument is a valid reference.
        unsafe {
            blst_fp_add(&mut doubled, &coordinate, &coordinate);
            blst_fp_cneg(&mut factor, &doubled, is_negative);
        }
        factor
    })
}

fn multiply_by_line(product: *mut blst_fp12, mut line: blst_fp6, factors: &[blst_fp; 2]) {
    for (coefficient, factor) in line.fp2[1..].iter_mut().zip(factors) {
        for component in coefficient.fp.iter_mut().map(ptr::from_mut) {
            // SAFETY: the pointers come from references, and the output may alias an input.
            unsafe { blst_fp_mul(component, component, factor) };
        }
    }
    // SAFETY: as above.
    unsafe { blst_fp12_mul_by_xy00z0(product, product, &line) };
}

#[cfg(test)]
mod tests {
    use blst::min_sig::SecretKey;

    use super::*;

    #[test]
    fn subset_sums_include_opposite_and_equal_keys() {
        let [p, q, r] =
            [1, 2, 3].map(|seed| SecretKey::key_gen(&[seed; 32], b"").unwrap().sk_to_pk().into());
        let keys = [p, q, negate_key(p), q, r, negate_key(r)];
        for (subset, sum) in compute_subset_sums(&keys).into_iter().enumerate() {
            let members = (0..keys.len()).filter(|bit| subset >> bit & 1 == 1).map(|bit| keys[bit]);
            assert_eq!(sum, sum_keys(&members.collect::<Vec<_>>()).unwrap_or_default(), "{subset}");
        }
    }

    #[test]
    fn a_recent_hash_serves_only_its_own_tag_and_message() {
        let secret_key = SecretKey::key_gen(&[1; 32], b"").unwrap();
        let keys = [secret_key.sk_to_pk().into()];
        let signature = sign_message((&secret_key).into(), b"tag", b"message");
        assert_eq!(signature, secret_key.sign(b"message", b"tag", &[]).into());
        assert!(verify_equation(&keys, b"tag", b"message", &signature));
        assert!(!verify_equation(&keys, b"other", b"message", &signature));
        assert!(!verify_equation(&keys, b"tag", b"other", &signature));
        assert!(!verify_equation(&keys, b"tagm", b"essage", &signature));
    }
}
