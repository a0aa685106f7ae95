//! Compares the sum with `curve25519-dalek`'s, on points and scalars that no signer can reach.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
};
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::{InstructionSet, Term};

fn decompress_point(encoding: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(encoding).decompress()
}

/// Compares each backend whose instructions the processor has.
#[track_caller]
fn assert_verdict(terms: &[Term], expected: bool) {
    let sets = [InstructionSet::Avx2, InstructionSet::Ifma];
    for set in sets.into_iter().filter(|set| set.is_available()) {
        let actual = set.has_small_order_sum(terms);
        assert_eq!(actual, expected, "{set:?}: {} terms, the first {:?}", terms.len(), terms[0]);
    }
}

/// Returns runs of zeros and of ones, which make limbs, carries and digits extreme.
fn draw_extreme_bytes(rng: &mut ChaCha20Rng) -> [u8; 32] {
    let (mut fill, random_percent) = (0, [3, 20, 100][rng.next_u32() as usize % 3]);
    std::array::from_fn(|_| {
        fill ^= if rng.next_u32().is_multiple_of(8) { 0xff } else { 0 };
        if rng.next_u32() % 100 < random_percent { rng.next_u32() as u8 } else { fill }
    })
}

/// Includes every `y` below 256, every `y` above the modulus, and both signs.
fn list_encodings(rng: &mut ChaCha20Rng) -> Vec<[u8; 32]> {
    let near_limits = (0..=u8::MAX).flat_map(|low_byte| {
        [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(fill, high_byte)| {
            let mut bytes = [fill; 32];
            (bytes[0], bytes[31]) = (low_byte, high_byte);
            bytes
        })
    });
    let torsion = EIGHT_TORSION.map(|point| point.compress().0);
    near_limits.chain(torsion).chain((0..2_000).map(|_| draw_extreme_bytes(rng))).collect()
}

#[test]
fn decompresses_exactly_the_encodings_on_the_curve() {
    for encoding in list_encodings(&mut ChaCha20Rng::seed_from_u64(0)) {
        let point = decompress_point(encoding);
        assert_verdict(&[(encoding, Scalar::ZERO)], point.is_some());
        let Some(point) = point else { continue };
        assert_verdict(&[(encoding, Scalar::ONE)], point.is_small_order());
        // The offset keeps an error of sign from cancelling.
        let others = [ED25519_BASEPOINT_POINT, -point - ED25519_BASEPOINT_POINT];
        let [offset, remainder] = others.map(|other| (other.compress().0, Scalar::ONE));
        assert_verdict(&[(encoding, Scalar::ONE), offset, remainder], true);
    }
}

#[test]
fn sums_extreme_terms_at_each_window_width() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mut encodings = list_encodings(rng);
    encodings.retain(|encoding| decompress_point(*encoding).is_some());
    for term_count in (1..40).chain([98, 99, 298, 299, 798, 799, 1_198, 1_199, 2_048]) {
        let draw_term = |index: usize| {
            let encoding = encodings[rng.next_u32() as usize % encodings.len()];
            let scalar = Scalar::from_bytes_mod_order(draw_extreme_bytes(rng));
            (encoding, if index.is_multiple_of(7) { -Scalar::ONE } else { scalar })
        };
        let mut terms: Vec<Term> = (0..term_count).map(draw_term).collect();
        let products = terms.iter().map(|term| decompress_point(term.0).unwrap() * term.1);
        let negated_sum = -products.sum::<EdwardsPoint>() + EIGHT_TORSION[term_count % 8];
        terms.push((negated_sum.compress().0, Scalar::ONE));
        assert_verdict(&terms, true);
        terms[term_count].0 = (negated_sum + ED25519_BASEPOINT_POINT).compress().0;
        assert_verdict(&terms, false);
    }
}
