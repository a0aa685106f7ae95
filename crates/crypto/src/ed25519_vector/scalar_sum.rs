//! Sums of products modulo the group order, reduced once at the end.
//!
//! The library's constant-time operations reduce each product and each sum, which took a seventh of a
//! batch's time.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

const WORD_COUNT: usize = 11;
/// `to_scalar` folds the words from this index into the lower ones.
const FOLD_INDEX: usize = 7;

/// An integer, the least significant word first. It holds 2^32 products, so it is below 2^672.
#[derive(Default)]
pub struct ScalarSum([u64; WORD_COUNT]);

fn decode_words<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    let words = bytes.as_chunks().0;
    std::array::from_fn(|index| words.get(index).map_or(0, |word| u64::from_le_bytes(*word)))
}

/// Adds `left * right` to `sum`, which the result fits.
#[inline(always)]
fn add_product(sum: &mut [u64], left: &[u64], right: &[u64]) {
    for (offset, factor) in left.iter().enumerate() {
        let mut carry = 0;
        for (index, word) in sum[offset..].iter_mut().enumerate() {
            (*word, carry) = factor.carrying_mul_add(*right.get(index).unwrap_or(&0), *word, carry);
        }
        assert_eq!(carry, 0, "the sum overflows");
    }
}

/// Returns whether the little-endian `bytes` are below the group order.
pub fn is_reduced(bytes: &[u8; 32]) -> bool {
    // The order is just above 2^252, so the first test decides for almost every honest signature.
    bytes[31] < 0x10 || Scalar::from_canonical_bytes(*bytes).is_some().into()
}

impl ScalarSum {
    /// `value` is little-endian, and has 32 or 64 bytes.
    #[inline]
    pub fn add_product(&mut self, coefficient: u128, value: &[u8]) {
        let coefficient = decode_words::<2>(&coefficient.to_le_bytes());
        add_product(&mut self.0, &coefficient, &decode_words::<8>(value));
    }

    pub fn to_scalar(&self) -> Scalar {
        /// 2^448 modulo the group order.
        static FOLD_FACTOR: LazyLock<[u64; 4]> = LazyLock::new(|| {
            let power = std::array::from_fn(|index| u8::from(index == 8 * FOLD_INDEX));
            decode_words(Scalar::from_bytes_mod_order_wide(&power).as_bytes())
        });
        // The upper part is below 2^224 and the factor below 2^253, so 512 bits hold the result.
        let (lower, upper) = self.0.split_at(FOLD_INDEX);
        let mut folded = [0; 8];
        folded[..FOLD_INDEX].copy_from_slice(lower);
        add_product(&mut folded, upper, &*FOLD_FACTOR);
        let bytes = folded.map(u64::to_le_bytes);
        Scalar::from_bytes_mod_order_wide(bytes.as_flattened().try_into().expect("8 words"))
    }
}
