//! ZIP-215 batch verification with x86-64 vector instructions.
//!
//! Each backend decompresses one point per lane, and runs Pippenger's method on one window per lane,
//! so that no two lanes share a bucket. It handles only public data, and is not constant-time. It
//! never rejects a signature by itself: after a failed batch, the library checks each one. See
//! `journal/matcher-throughput.md` and `journal/ed25519-ifma.md`.

mod avx2;
mod ifma;
mod scalar_sum;
#[cfg(test)]
mod tests;

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand_chacha::{ChaCha20Rng, rand_core::Rng};

use self::scalar_sum::{ScalarSum, is_reduced};
use crate::Ed25519Check;

/// A scalar is below 2^253, and its signed digits need one more bit.
const SCALAR_BITS: usize = 254;
/// Enough for the narrowest window.
const MAX_DIGIT_COUNT: usize = 64;

/// A compressed point and its multiplier.
type Term = ([u8; 32], Scalar);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InstructionSet {
    Avx2,
    Ifma,
}

impl InstructionSet {
    pub fn is_available(self) -> bool {
        match self {
            Self::Avx2 => is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"),
            Self::Ifma => {
                is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
            }
        }
    }

    /// Returns `false` if the processor lacks the instructions.
    pub fn verify_batch(self, checks: &[Ed25519Check], rng: ChaCha20Rng) -> bool {
        list_terms(checks, rng).is_some_and(|terms| self.has_small_order_sum(&terms))
    }

    /// Returns `false` if a point is not on the curve.
    #[allow(unsafe_code)]
    fn has_small_order_sum(self, terms: &[Term]) -> bool {
        // SAFETY: the processor has the features that the selected function enables.
        self.is_available()
            && unsafe {
                match self {
                    Self::Avx2 => avx2::has_small_order_sum(terms),
                    Self::Ifma => ifma::has_small_order_sum(terms),
                }
            }
    }
}

/// Returns the terms of `sum(z * (R + h * A - s * B))`, with one for each distinct key, or `None`
/// if an `s` is not reduced.
fn list_terms(checks: &[Ed25519Check], mut rng: ChaCha20Rng) -> Option<Vec<Term>> {
    let create_challenge = |Ed25519Check { public_key, message, signature }: &Ed25519Check| {
        [&signature.0[..32], &public_key.0, message.as_bytes()].concat()
    };
    let challenges: Vec<_> = checks.iter().map(create_challenge).collect();
    let mut checks: Vec<_> =
        checks.iter().zip(Sha512::hash_many(&challenges, &Sequential)).collect();
    // Keys that share this prefix may stay apart, which only adds terms.
    checks.sort_by_cached_key(|(check, _)| {
        check.public_key.0.first_chunk().map(|prefix| u64::from_le_bytes(*prefix))
    });
    let mut terms = Vec::with_capacity(2 * checks.len() + 1);
    let mut base_sum = ScalarSum::default();
    for group in checks.chunk_by(|left, right| left.0.public_key == right.0.public_key) {
        let mut key_sum = ScalarSum::default();
        for (Ed25519Check { signature, .. }, hash) in group {
            let (r, s) = (*signature.0.first_chunk()?, signature.0.last_chunk()?);
            if !is_reduced(s) {
                return None;
            }
            // With a 128th bit, half of the coefficients would carry into a further group of windows.
            let z = u128::from(rng.next_u64() >> 1) << 64 | u128::from(rng.next_u64());
            key_sum.add_product(z, &hash.0);
            base_sum.add_product(z, s);
            terms.push((r, Scalar::from(z)));
        }
        terms.push((group[0].0.public_key.0, key_sum.to_scalar()));
    }
    terms.push((ED25519_BASEPOINT_COMPRESSED.0, -base_sum.to_scalar()));
    Some(terms)
}

/// `width` is from 4 to 8.
fn recode_scalars(terms: &[Term], width: usize) -> Vec<[i8; MAX_DIGIT_COUNT]> {
    let recode = [
        recode_scalar::<4>,
        recode_scalar::<5>,
        recode_scalar::<6>,
        recode_scalar::<7>,
        recode_scalar::<8>,
    ][width - 4];
    terms.iter().map(|(_, scalar)| recode(scalar)).collect()
}

/// Returns digits from `-2^(WIDTH - 1)` to `2^(WIDTH - 1) - 1`, the least significant first.
fn recode_scalar<const WIDTH: usize>(scalar: &Scalar) -> [i8; MAX_DIGIT_COUNT] {
    let (mut bytes, mut digits, mut carry) = ([0; 34], [0; MAX_DIGIT_COUNT], 0);
    bytes[..32].copy_from_slice(scalar.as_bytes());
    for (index, digit) in digits[..=SCALAR_BITS / WIDTH].iter_mut().enumerate() {
        let bit = index * WIDTH;
        let word = i32::from(u16::from_le_bytes([bytes[bit / 8], bytes[bit / 8 + 1]]));
        let value = (word >> (bit % 8) & ((1 << WIDTH) - 1)) + carry;
        carry = (value + (1 << (WIDTH - 1))) >> WIDTH;
        *digit = (value - (carry << WIDTH)) as i8;
    }
    digits
}
