//! Eight elements of GF(2^255 - 19) at once, each in five limbs of radix 2^51.
//!
//! Every operation takes and returns limbs below 2^51 + 2^18, so they fit IFMA's 52-bit operands.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
pub const LIMB_COUNT: usize = 5;
const LIMB_MASK: i64 = (1 << 51) - 1;
pub type Limbs = [i64; LIMB_COUNT];

pub const ZERO: Limbs = [0; LIMB_COUNT];
pub const ONE: Limbs = [1, 0, 0, 0, 0];
pub const CURVE_D: Limbs =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
pub const CURVE_2D: Limbs =
    [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
pub const SQRT_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Repeats `$body` for each limb, so that every index in it is a constant.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => { for_each_limb!($index => $body; 0 1 2 3 4) };
    ($index:ident => $body:expr; $($value:literal)*) => {{ $({ let $index: usize = $value; $body; })* }};
}

/// The limbs of a product, before its upper half is folded.
type Columns = [__m512i; 2 * LIMB_COUNT];

#[derive(Clone, Copy)]
pub struct Field(pub [__m512i; LIMB_COUNT]);

/// Ignores the top bit, and accepts a value above the modulus.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    std::array::from_fn(|index| {
        let first_byte = (51 * index / 8).min(24);
        let word = bytes[first_byte..].first_chunk().expect("first_byte is at most 24");
        (u64::from_le_bytes(*word) >> (51 * index - 8 * first_byte)).cast_signed() & LIMB_MASK
    })
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn load_lanes([a, b, c, d, e, f, g, h]: [i64; LANE_COUNT]) -> __m512i {
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

/// Returns `left + 2 * right`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_doubled(left: __m512i, right: __m512i) -> __m512i {
    _mm512_add_epi64(left, _mm512_add_epi64(right, right))
}

/// Returns `sum + 19 * carry`. `carry` is below 2^47.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_wrapped_carry(sum: __m512i, carry: __m512i) -> __m512i {
    _mm512_madd52lo_epu64(sum, carry, _mm512_set1_epi64(19))
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_lanes(lanes: &[Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for_each_limb!(i => limbs[i] = load_lanes(lanes.map(|limbs| limbs[i])));
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn splat(value: Limbs) -> Self {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for_each_limb!(i => limbs[i] = _mm512_set1_epi64(value[i]));
        Self(limbs)
    }

    /// Returns lane `lane` in every lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let (mut result, indexes) = (*self, _mm512_set1_epi64(lane as i64));
        for_each_limb!(i => result.0[i] = _mm512_permutexvar_epi64(indexes, self.0[i]));
        result
    }

    /// Accepts any unsigned limbs. Each carry is below 2^13.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce(self) -> Self {
        let (mut carries, mut result) = (self.0, self);
        for_each_limb!(i => carries[i] = result.take_carry(i));
        result.0[0] = add_wrapped_carry(result.0[0], carries[4]);
        for_each_limb!(i => result.0[i] = _mm512_add_epi64(result.0[i], carries[i - 1]); 1 2 3 4);
        result
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, right: &Self) -> Self {
        let mut sum = *self;
        for_each_limb!(i => sum.0[i] = _mm512_add_epi64(self.0[i], right.0[i]));
        sum.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, right: &Self) -> Self {
        let mut negated = *right;
        for_each_limb!(i => {
            negated.0[i] = _mm512_sub_epi64(_mm512_set1_epi64(2 * MODULUS[i]), right.0[i])
        });
        self.add(&negated)
    }

    /// The high half of a limb product has weight 2^52, so it counts twice in the next column. A
    /// column is thus below 15 * 2^52, and with 19 times another one it is below 2^61.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn fold_columns(singles: &Columns, doubles: &Columns) -> Self {
        let mut result = Self::splat(ZERO);
        for_each_limb!(i => {
            let upper = add_doubled(singles[i + LIMB_COUNT], doubles[i + LIMB_COUNT]);
            let wrapped = _mm512_mullo_epi64(upper, _mm512_set1_epi64(19));
            result.0[i] = _mm512_add_epi64(add_doubled(singles[i], doubles[i]), wrapped)
        });
        result.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, right: &Self) -> Self {
        let [mut low, mut high]: [Columns; 2] = [[_mm512_setzero_si512(); _]; 2];
        for_each_limb!(i => for_each_limb!(j => {
            low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], right.0[j]);
            high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], right.0[j]);
        }));
        Self::fold_columns(&low, &high)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Self {
        let [mut singles, mut doubles]: [Columns; 2] = [[_mm512_setzero_si512(); _]; 2];
        let limbs = &self.0;
        // The product of two different limbs occurs twice.
        for_each_limb!(i => for_each_limb!(j => if i < j {
            doubles[i + j + 1] = _mm512_madd52hi_epu64(doubles[i + j + 1], limbs[i], limbs[j]);
        }));
        for_each_limb!(i => doubles[i] = _mm512_add_epi64(doubles[i], doubles[i]); 2 3 4 5 6 7 8);
        for_each_limb!(i => for_each_limb!(j => if i < j {
            doubles[i + j] = _mm512_madd52lo_epu64(doubles[i + j], limbs[i], limbs[j]);
        }));
        for_each_limb!(i => {
            singles[2 * i] = _mm512_madd52lo_epu64(singles[2 * i], limbs[i], limbs[i]);
            doubles[2 * i + 1] = _mm512_madd52hi_epu64(doubles[2 * i + 1], limbs[i], limbs[i]);
        });
        Self::fold_columns(&singles, &doubles)
    }

    /// Removes and returns what limb `index` holds beyond its radix.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn take_carry(&mut self, index: usize) -> __m512i {
        let limb = self.0[index];
        self.0[index] = _mm512_and_si512(limb, _mm512_set1_epi64(LIMB_MASK));
        _mm512_srli_epi64::<51>(limb)
    }

    /// Adds `19 * multiple`, and returns the sum below 2^255 with the bits above.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_and_truncate(mut self, multiple: __m512i) -> (Self, __m512i) {
        let mut carry = add_wrapped_carry(_mm512_setzero_si512(), multiple);
        for_each_limb!(i => {
            self.0[i] = _mm512_add_epi64(self.0[i], carry);
            carry = self.take_carry(i);
        });
        (self, carry)
    }

    /// Returns the representative below the modulus.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_canonical(self) -> Self {
        // The value is below twice the modulus, and reaches it if adding 19 carries into bit 255.
        let (_, quotient) = self.add_and_truncate(_mm512_set1_epi64(1));
        self.add_and_truncate(quotient).0
    }

    /// Returns the mask of the lanes that are zero.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(&self) -> __mmask8 {
        let (value, mut bits) = (self.to_canonical(), _mm512_setzero_si512());
        for_each_limb!(i => bits = _mm512_or_si512(bits, value.0[i]));
        _mm512_testn_epi64_mask(bits, bits)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_odd_lanes(&self) -> __mmask8 {
        _mm512_test_epi64_mask(self.to_canonical().0[0], _mm512_set1_epi64(1))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select(mask: __mmask8, if_set: &Self, if_clear: &Self) -> Self {
        let mut result = *if_clear;
        for_each_limb!(i => result.0[i] = _mm512_mask_blend_epi64(mask, if_clear.0[i], if_set.0[i]));
        result
    }
}

/// Returns `value^(2^count) * factor` for two vectors, whose squarings hide each other's latency.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn square_and_multiply(values: &[Field; 2], count: usize, factors: &[Field; 2]) -> [Field; 2] {
    let [mut first, mut second] = *values;
    for _ in 0..count {
        (first, second) = (first.square(), second.square());
    }
    [first.multiply(&factors[0]), second.multiply(&factors[1])]
}

/// Returns `value^(2^252 - 3)`. `ones_k` is `value^(2^k - 1)`.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn raise_for_square_root(values: &[Field; 2]) -> [Field; 2] {
    let ones_2 = square_and_multiply(values, 1, values);
    let ones_5 = square_and_multiply(&square_and_multiply(&ones_2, 2, &ones_2), 1, values);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_25 = square_and_multiply(&square_and_multiply(&ones_10, 10, &ones_10), 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_125 = square_and_multiply(&square_and_multiply(&ones_50, 50, &ones_50), 25, &ones_25);
    square_and_multiply(&square_and_multiply(&ones_125, 125, &ones_125), 2, values)
}
