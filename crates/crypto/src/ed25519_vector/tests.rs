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

use super::{InstructionSet, ScalarSum, Term, is_reduced};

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
    for term_count in
        (1..40).chain([98, 99, 198, 199, 298, 299, 598, 599, 798, 799, 1_198, 1_199, 2_048])
    {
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

#[test]
fn sums_extreme_products_like_the_library() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    for (product_count, is_maximal) in
        (0..500).map(|index| (index % 5, false)).chain([(9_000, true)])
    {
        let (mut sum, mut expected) = (ScalarSum::default(), Scalar::ZERO);
        for _ in 0..product_count {
            let [coefficient, low, high] =
                [(); 3].map(|()| if is_maximal { [0xff; 32] } else { draw_extreme_bytes(rng) });
            let coefficient = u128::from_le_bytes(*coefficient.first_chunk().unwrap());
            let wide: [u8; 64] = [low, high].concat().try_into().unwrap();
            sum.add_product(coefficient, &wide);
            sum.add_product(coefficient, &high);
            let value =
                Scalar::from_bytes_mod_order_wide(&wide) + Scalar::from_bytes_mod_order(high);
            expected += Scalar::from(coefficient) * value;
        }
        assert_eq!(sum.to_scalar(), expected);
    }
}

#[test]
fn accepts_exactly_the_reduced_scalars() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let largest = (-Scalar::ONE).to_bytes();
    let mut order = largest;
    order[0] += 1;
    assert!(is_reduced(&largest) && !is_reduced(&order));
    for top_byte in 0..=u8::MAX {
        let mut bytes = draw_extreme_bytes(rng);
        bytes[31] = top_byte;
        assert_eq!(is_reduced(&bytes), Scalar::from_bytes_mod_order(bytes).to_bytes() == bytes);
    }
}
