//! Eight elements of the BLS12-381 base field, in Montgomery form with `R = 2^416`.
//!
//! A value has eight signed limbs of radix 2^52, and is not reduced. A product is within (-p, 2p)
//! and has 52-bit limbs. Any linear combination of products whose coefficients total at most 500 in
//! magnitude thus fits its limbs, and is a valid argument of [`Fp::normalize`].

use std::arch::x86_64::*;

use blst::blst_fp;

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 8;
const LIMB_BITS: u32 = 52;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const MODULUS: [i64; LIMB_COUNT] = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];
/// `-1 / MODULUS` modulo 2^52.
const MODULUS_INVERSE: i64 = 0x3fffcfffcfffd;
/// The multiple of the modulus that makes a linear combination positive.
const OFFSET_MULTIPLE: i64 = 1_000;

/// One integer for each lane.
pub type Lanes = [i64; LANE_COUNT];

#[derive(Clone, Copy)]
pub struct Fp([__m512i; LIMB_COUNT]);

/// A sum of up to six products, before its reduction.
pub struct WideFp([__m512i; 2 * LIMB_COUNT]);

/// Evaluates `$limb` for each `$index`. Unlike `array::from_fn`, it is always inlined.
macro_rules! map_limbs {
    ($index:ident => $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); _];
        for ($index, limb) in limbs.iter_mut().enumerate() {
            *limb = $limb;
        }
        limbs
    }};
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_lanes([a, b, c, d, e, f, g, h]: Lanes) -> __m512i {
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

impl Fp {
    /// Copies the integers. blst has `R = 2^384`, so each value is divided by 2^32.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load_integers(values: [&blst_fp; LANE_COUNT]) -> Self {
        let words: [_; 7] = map_limbs!(index => {
            load_lanes(values.map(|value| value.l.get(index).map_or(0, |word| word.cast_signed())))
        });
        Self(map_limbs!(index => {
            let (word, shift) = (index * 52 / 64, (index * 52 % 64) as i64);
            let low = _mm512_srlv_epi64(words[word], _mm512_set1_epi64(shift));
            let high = _mm512_sllv_epi64(words[word + 1], _mm512_set1_epi64(64 - shift));
            _mm512_and_si512(_mm512_or_si512(low, high), _mm512_set1_epi64(LIMB_MASK))
        }))
    }

    /// Returns the least nonnegative residues of a product's integers.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn store_integers(&self) -> [blst_fp; LANE_COUNT] {
        let mut residue = self.add_modulus(_mm512_set1_epi64(-1));
        for _ in 0..2 {
            let sign = _mm512_srli_epi64::<63>(residue.0[LIMB_COUNT - 1]);
            residue = residue.add_modulus(sign);
        }
        // SAFETY: both types are plain integers of one size.
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = unsafe { std::mem::transmute(residue.0) };
        std::array::from_fn(|lane| {
            let mut words = [0; 7];
            for (index, limb) in limbs.iter().enumerate() {
                let shifted = u128::from(limb[lane]) << (index * 52 % 64);
                words[index * 52 / 64] |= shifted as u64;
                words[index * 52 / 64 + 1] |= (shifted >> 64) as u64;
            }
            blst_fp { l: std::array::from_fn(|index| words[index]) }
        })
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self(map_limbs!(index => _mm512_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(index => _mm512_sub_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn scale(&self, coefficients: Lanes) -> Self {
        Self(map_limbs!(index => _mm512_mullo_epi64(self.0[index], load_lanes(coefficients))))
    }

    /// Indexes 0 to 7 name the lanes of `self`, and 8 to 15 those of `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select_lanes(&self, other: &Self, indexes: Lanes) -> Self {
        let indexes = load_lanes(indexes);
        Self(map_limbs!(index => _mm512_permutex2var_epi64(self.0[index], indexes, other.0[index])))
    }

    /// Returns a positive value below 2^392 with 52-bit limbs, as multiplication needs.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn normalize(&self) -> Self {
        self.add_modulus(_mm512_set1_epi64(OFFSET_MULTIPLE))
    }

    /// Brings a linear combination back into the range of a product.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce_partially(&self) -> Self {
        let reciprocal = _mm512_set1_epi64((1 << 40) / MODULUS[LIMB_COUNT - 1]);
        let quotient =
            _mm512_srai_epi64::<40>(_mm512_mullo_epi64(self.0[LIMB_COUNT - 1], reciprocal));
        self.add_modulus(_mm512_sub_epi64(_mm512_setzero_si512(), quotient))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_modulus(&self, multiples: __m512i) -> Self {
        let addend = map_limbs!(index => {
            _mm512_mullo_epi64(_mm512_set1_epi64(MODULUS[index]), multiples)
        });
        self.add(&Self(addend)).propagate_carries()
    }

    /// Leaves the sign in the last limb.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn propagate_carries(mut self) -> Self {
        for index in 0..LIMB_COUNT - 1 {
            let carry = _mm512_srai_epi64::<LIMB_BITS>(self.0[index]);
            self.0[index + 1] = _mm512_add_epi64(self.0[index + 1], carry);
            self.0[index] = _mm512_and_si512(self.0[index], _mm512_set1_epi64(LIMB_MASK));
        }
        self
    }
}

/// Repeats `$body` with a constant `$index`, so that the limbs stay in registers.
macro_rules! unroll_limbs {
    ($index:ident => $body:block) => {
        unroll_limbs!($index => $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:block, $($value:literal)*) => {
        $({ let $index: usize = $value; $body })*
    };
}

impl WideFp {
    /// Every factor comes from [`Fp::normalize`].
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sum_products<'a>(terms: impl Iterator<Item = (&'a Fp, &'a Fp)>) -> Self {
        let mut sum = Self([_mm512_setzero_si512(); _]);
        for (left, right) in terms {
            unroll_limbs!(index => { sum.add_row(&left.0, right.0[index], index) });
        }
        sum
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_row(&mut self, limbs: &[__m512i; LIMB_COUNT], factor: __m512i, offset: usize) {
        let row = &mut self.0[offset..=offset + LIMB_COUNT];
        unroll_limbs!(index => {
            row[index] = _mm512_madd52lo_epu64(row[index], limbs[index], factor);
        });
        unroll_limbs!(index => {
            row[index + 1] = _mm512_madd52hi_epu64(row[index + 1], limbs[index], factor);
        });
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(map_limbs!(index => _mm512_sub_epi64(self.0[index], other.0[index])))
    }

    /// Divides by `R`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce(mut self) -> Fp {
        let modulus = map_limbs!(index => _mm512_set1_epi64(MODULUS[index]));
        let (zero, inverse) = (_mm512_setzero_si512(), _mm512_set1_epi64(MODULUS_INVERSE));
        unroll_limbs!(index => {
            self.add_row(&modulus, _mm512_madd52lo_epu64(zero, self.0[index], inverse), index);
            let carry = _mm512_srai_epi64::<LIMB_BITS>(self.0[index]);
            self.0[index + 1] = _mm512_add_epi64(self.0[index + 1], carry);
        });
        Fp(map_limbs!(index => self.0[LIMB_COUNT + index])).propagate_carries()
    }
}
