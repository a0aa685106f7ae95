//! Four elements of GF(2^255 - 19) at once, each in ten limbs of alternately 26 and 25 bits.
//!
//! An element's *bound* is the largest ratio of a limb to its radix. Products and `reduce` have
//! bound 1.01. A sum adds the bounds, and a difference adds 2 to the left bound.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 4;
pub const LIMB_COUNT: usize = 10;
pub type Limbs = [i64; LIMB_COUNT];

pub const ZERO: Limbs = [0; LIMB_COUNT];
pub const ONE: Limbs = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0];
pub const CURVE_D: Limbs = [
    56195235, 13857412, 51736253, 6949390, 114729, 24766616, 60832955, 30306712, 48412415, 21499315,
];
pub const CURVE_2D: Limbs = [
    45281625, 27714825, 36363642, 13898781, 229458, 15978800, 54557047, 27058993, 29715967, 9444199,
];
pub const SQRT_MINUS_ONE: Limbs = [
    34513072, 25610706, 9377949, 3500415, 12389472, 33281959, 41962654, 31548777, 326685, 11406482,
];
const MODULUS: Limbs = [
    67108845, 33554431, 67108863, 33554431, 67108863, 33554431, 67108863, 33554431, 67108863,
    33554431,
];

/// Repeats `$body` for each limb, so that every index in it is a constant.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => { for_each_limb!($index => $body; 0 1 2 3 4 5 6 7 8 9) };
    ($index:ident => $body:expr; $($value:literal)*) => {{ $({ let $index: usize = $value; $body; })* }};
}

#[derive(Clone, Copy)]
pub struct Field(pub [__m256i; LIMB_COUNT]);

const fn get_limb_bits(index: usize) -> usize {
    26 - index % 2
}

/// Ignores the top bit, and accepts a value above the modulus.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    std::array::from_fn(|index| {
        let first_bit = (51 * index).div_ceil(2);
        let word = bytes[first_bit / 8..].first_chunk().expect("the last limb starts at byte 28");
        i64::from(u32::from_le_bytes(*word) >> (first_bit % 8)) & ((1 << get_limb_bits(index)) - 1)
    })
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_by_19(limb: __m256i) -> __m256i {
    _mm256_mul_epu32(limb, _mm256_set1_epi64x(19))
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_product(sum: &mut __m256i, left: __m256i, right: __m256i) {
    *sum = _mm256_add_epi64(*sum, _mm256_mul_epu32(left, right));
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_lanes([a, b, c, d]: &[Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for_each_limb!(i => limbs[i] = _mm256_setr_epi64x(a[i], b[i], c[i], d[i]));
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn splat(limbs: Limbs) -> Self {
        Self::from_lanes(&[limbs; LANE_COUNT])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, right: &Self) -> Self {
        let mut sum = *self;
        for_each_limb!(i => sum.0[i] = _mm256_add_epi64(self.0[i], right.0[i]));
        sum
    }

    /// The bound of `right` is below 1.99.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, right: &Self) -> Self {
        let modulus = Self::splat(MODULUS);
        let mut difference = self.add(&modulus.add(&modulus));
        for_each_limb!(i => difference.0[i] = _mm256_sub_epi64(difference.0[i], right.0[i]));
        difference
    }

    /// The bounds are at most 5 for `self` and 3.3 for `right`. Then 19 times a limb of `right`
    /// fits in 32 bits, and a column, below 125 * 2^52 times both bounds, fits in 64.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply(&self, right: &Self) -> Self {
        let (mut wrapped, mut product) = (Self::splat(ZERO), Self::splat(ZERO));
        for_each_limb!(j => wrapped.0[j] = multiply_by_19(right.0[j]));
        // Memory operands leave the 16 registers to the ten sums.
        let wrapped = std::hint::black_box(&wrapped);
        for_each_limb!(i => {
            let (left, right) = (self.0[i], std::hint::black_box(right));
            let doubled = _mm256_add_epi32(left, left);
            for_each_limb!(j => add_product(
                &mut product.0[(i + j) % LIMB_COUNT],
                if i & j & 1 == 1 { doubled } else { left },
                if i + j < LIMB_COUNT { right.0[j] } else { wrapped.0[j] },
            ))
        });
        product.reduce()
    }

    /// The bound of `self` is at most 3.3.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Self {
        let mut result = *self;
        result.square_in_place();
        result
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn square_in_place(&mut self) {
        let (mut wrapped, mut product) = (Self::splat(ZERO), Self::splat(ZERO));
        for_each_limb!(j => wrapped.0[j] = multiply_by_19(self.0[j]); 5 6 7 8 9);
        for_each_limb!(i => {
            let doubled = _mm256_add_epi32(self.0[i], self.0[i]);
            let multiples = [self.0[i], doubled, _mm256_add_epi32(doubled, doubled)];
            for_each_limb!(j => if j >= i {
                add_product(
                    &mut product.0[(i + j) % LIMB_COUNT],
                    multiples[usize::from(i != j) + (i & j & 1)],
                    if i + j < LIMB_COUNT { self.0[j] } else { wrapped.0[j] },
                );
            })
        });
        *self = product.reduce();
    }

    /// Removes and returns what limb `index` holds beyond its radix.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn take_carry(&mut self, index: usize) -> __m256i {
        let (limb, bit_count) = (self.0[index], get_limb_bits(index) as i64);
        self.0[index] = _mm256_and_si256(limb, _mm256_set1_epi64x((1 << bit_count) - 1));
        _mm256_srlv_epi64(limb, _mm256_set1_epi64x(bit_count))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn propagate_carry(&mut self, index: usize) {
        let carry = self.take_carry(index);
        self.0[index + 1] = _mm256_add_epi64(self.0[index + 1], carry);
    }

    /// Accepts any limbs below 2^63.9.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn reduce(mut self) -> Self {
        // Two chains halve the latency.
        for_each_limb!(i => self.propagate_carry(i); 0 4 1 5 2 6 3 7 4 8);
        // This carry can exceed 32 bits, so it is multiplied by 19 = 16 + 2 + 1 with shifts.
        let carry = self.take_carry(9);
        let shifted = _mm256_add_epi64(_mm256_slli_epi64(carry, 4), _mm256_slli_epi64(carry, 1));
        self.0[0] = _mm256_add_epi64(_mm256_add_epi64(self.0[0], carry), shifted);
        self.propagate_carry(0);
        self
    }

    /// Returns the representative below the modulus.
    #[target_feature(enable = "avx2")]
    fn to_canonical(self) -> Self {
        let mut value = self.reduce();
        // The value is below twice the modulus, and reaches it if adding 19 carries into bit 255.
        let mut probe = value;
        probe.0[0] = _mm256_add_epi64(probe.0[0], _mm256_set1_epi64x(19));
        for_each_limb!(i => probe.propagate_carry(i); 0 1 2 3 4 5 6 7 8);
        value.0[0] = _mm256_add_epi64(value.0[0], multiply_by_19(probe.take_carry(9)));
        for_each_limb!(i => value.propagate_carry(i); 0 1 2 3 4 5 6 7 8);
        value.take_carry(9);
        value
    }

    /// Returns a mask, which has all bits set in the lanes that are zero.
    #[target_feature(enable = "avx2")]
    pub fn is_zero(&self) -> __m256i {
        let (value, mut bits) = (self.to_canonical(), _mm256_setzero_si256());
        for_each_limb!(i => bits = _mm256_or_si256(bits, value.0[i]));
        _mm256_cmpeq_epi64(bits, _mm256_setzero_si256())
    }

    /// Returns 0 or 1 in each lane.
    #[target_feature(enable = "avx2")]
    pub fn get_parity(&self) -> __m256i {
        _mm256_and_si256(self.to_canonical().0[0], _mm256_set1_epi64x(1))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn select(mask: __m256i, if_set: &Self, mut if_clear: Self) -> Self {
        for_each_limb!(i => if_clear.0[i] = _mm256_blendv_epi8(if_clear.0[i], if_set.0[i], mask));
        if_clear
    }
}

/// Returns `value^(2^count) * factor` for two vectors, whose squarings hide each other's latency.
#[target_feature(enable = "avx2")]
fn square_and_multiply(values: &[Field; 2], count: usize, factors: &[Field; 2]) -> [Field; 2] {
    let [mut first, mut second] = *values;
    for _ in 0..count {
        first.square_in_place();
        second.square_in_place();
    }
    [first.multiply(&factors[0]), second.multiply(&factors[1])]
}

/// Returns `value^(2^252 - 3)`. `ones_k` is `value^(2^k - 1)`.
#[target_feature(enable = "avx2")]
pub fn raise_for_square_root(values: &[Field; 2]) -> [Field; 2] {
    let ones_2 = square_and_multiply(values, 1, values);
    let ones_5 = square_and_multiply(&square_and_multiply(&ones_2, 2, &ones_2), 1, values);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_25 = square_and_multiply(&square_and_multiply(&ones_10, 10, &ones_10), 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_125 = square_and_multiply(&square_and_multiply(&ones_50, 50, &ones_50), 25, &ones_25);
    square_and_multiply(&square_and_multiply(&ones_125, 125, &ones_125), 2, values)
}
