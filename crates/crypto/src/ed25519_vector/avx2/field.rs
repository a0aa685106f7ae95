//! Four elements of GF(2^255 - 19) at once, each the sum of six signed `f64` limbs.
//!
//! Limb `i` is a multiple of `2^FIRST_BITS[i]`. An element's *bound* is the largest ratio of a limb
//! to `2^(FIRST_BITS[i + 1] - 1)`. Products and `reduce` have bound 1.001, and a sum or a
//! difference adds the bounds. Within the stated bounds, every result is exact. See
//! `journal/ed25519-fma.md`.

use std::{arch::x86_64::*, array::from_fn, hint::black_box};

pub const LANE_COUNT: usize = 4;
pub const LIMB_COUNT: usize = 6;
/// `ceil(42.5 * i)`, so a product of limbs `i` and `j` is a multiple of limb `i + j`'s unit.
pub const FIRST_BITS: [i32; LIMB_COUNT + 1] = [0, 43, 85, 128, 170, 213, 255];
/// One element, with each limb as a count of its unit. Unsigned limbs have bound 2.
pub type Limbs = [i64; LIMB_COUNT];

pub const ZERO: Limbs = [0; LIMB_COUNT];
pub const ONE: Limbs = [1, 0, 0, 0, 0, 0];
pub const CURVE_D: Limbs =
    [6365466163363, 253762649449, 15037786634, 521695520920, 4396383678928, 2817958310235];
pub const CURVE_2D: Limbs =
    [3934839304537, 507525298899, 30075573268, 1043391041840, 8792767357856, 1237870109366];
pub const SQRT_MINUS_ONE: Limbs =
    [3467281080496, 2184244141507, 1623912887657, 658169911207, 514369180480, 1495070409342];

/// Repeats `$body` for each limb, so that every index in it is a constant.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => { for_each_limb!($index => $body; 0 1 2 3 4 5) };
    ($index:ident => $body:expr; $($value:literal)*) => {{ $({ let $index: usize = $value; $body; })* }};
}

#[derive(Clone, Copy)]
pub struct Field(pub [__m256d; LIMB_COUNT]);

pub const fn get_power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

const fn get_limb_bits(index: usize) -> i32 {
    FIRST_BITS[index + 1] - FIRST_BITS[index]
}

/// Ignores the top bit, and accepts a value above the modulus.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    from_fn(|index| {
        let first_byte = (FIRST_BITS[index] / 8).min(24);
        let word = bytes[first_byte as usize..].first_chunk().expect("first_byte is at most 24");
        let limb = u64::from_le_bytes(*word) >> (FIRST_BITS[index] - 8 * first_byte);
        (limb & ((1 << get_limb_bits(index)) - 1)) as i64
    })
}

/// Returns the representative below the modulus. The bound of `limbs` is at most 256.
fn make_canonical(mut limbs: Limbs) -> Limbs {
    // The first pass leaves a value within 19 * 129 of `0..2^255`, and the second one inside it.
    for _ in 0..2 {
        let mut carry = 0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let sum = *limb + carry;
            (carry, *limb) = (sum >> get_limb_bits(index), sum & ((1 << get_limb_bits(index)) - 1));
        }
        limbs[0] += 19 * carry;
    }
    let excess = limbs[0] + 19 - (1 << get_limb_bits(0));
    let is_maximal = |index: usize| limbs[index] == (1 << get_limb_bits(index)) - 1;
    if excess >= 0 && (1..LIMB_COUNT).all(is_maximal) { [excess, 0, 0, 0, 0, 0] } else { limbs }
}

/// Adding this rounds a value to a multiple of limb `index + 1`'s unit, if it is below 2^51 of them.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn get_rounding_offset(index: usize) -> __m256d {
    _mm256_set1_pd(3.0 * get_power_of_two(51 + FIRST_BITS[index + 1]))
}

/// Applies `2^255 = 19`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn wrap_limb(limb: __m256d) -> __m256d {
    _mm256_mul_pd(limb, _mm256_set1_pd(19.0 * get_power_of_two(-255)))
}

/// An exact sum of products, as a rounded sum and the sum of the rounding errors.
#[derive(Clone, Copy)]
struct Column {
    /// Includes the rounding offset.
    high: __m256d,
    low: __m256d,
}

impl Column {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn create_all() -> [Self; LIMB_COUNT] {
        // The compiler omits an addition of -0.
        let mut columns = [Self { high: _mm256_setzero_pd(), low: _mm256_set1_pd(-0.0) }; _];
        for_each_limb!(i => columns[i].high = get_rounding_offset(i));
        columns
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, left: __m256d, right: __m256d) {
        let high = _mm256_fmadd_pd(left, right, self.high);
        let error = _mm256_fmadd_pd(left, right, _mm256_sub_pd(self.high, high));
        *self = Self { high, low: _mm256_add_pd(self.low, error) };
    }
}

/// Adds each of `carries` to the next limb.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_carries(mut limbs: Field, carries: &Field) -> Field {
    let factor = _mm256_set1_pd(19.0 * get_power_of_two(-255));
    limbs.0[0] = _mm256_fmadd_pd(carries.0[LIMB_COUNT - 1], factor, limbs.0[0]);
    for_each_limb!(i => limbs.0[i] = _mm256_add_pd(limbs.0[i], carries.0[i - 1]); 1 2 3 4 5);
    limbs
}

/// A function of this size is not inlined, and passes the columns through memory.
macro_rules! reduce_columns {
    ($columns:ident) => {{
        let mut limbs = Field([_mm256_setzero_pd(); LIMB_COUNT]);
        let mut carries = limbs;
        for_each_limb!(i => {
            limbs.0[i] = $columns[i].low;
            carries.0[i] = _mm256_sub_pd($columns[i].high, get_rounding_offset(i));
        });
        add_carries(limbs, &carries).reduce()
    }};
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn from_lanes([a, b, c, d]: &[Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm256_setzero_pd(); LIMB_COUNT];
        for_each_limb!(i => {
            let counts = _mm256_setr_pd(a[i] as f64, b[i] as f64, c[i] as f64, d[i] as f64);
            limbs[i] = _mm256_mul_pd(counts, _mm256_set1_pd(get_power_of_two(FIRST_BITS[i])));
        });
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self::from_lanes(&[limbs; LANE_COUNT])
    }

    /// Returns limb `index` of each lane.
    #[inline]
    #[allow(unsafe_code)]
    pub fn get_limb(&self, index: usize) -> &[f64; LANE_COUNT] {
        // SAFETY: the vector consists of four `f64`, and has a stricter alignment.
        unsafe { &*(&raw const self.0[index]).cast() }
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let mut result = *self;
        for_each_limb!(i => result.0[i] = _mm256_set1_pd(self.get_limb(i)[lane]));
        result
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, right: &Self) -> Self {
        let mut sum = *self;
        for_each_limb!(i => sum.0[i] = _mm256_add_pd(self.0[i], right.0[i]));
        sum
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn subtract(&self, right: &Self) -> Self {
        let mut difference = *self;
        for_each_limb!(i => difference.0[i] = _mm256_sub_pd(self.0[i], right.0[i]));
        difference
    }

    /// The product of the bounds is at most 10, and each is at most 10. A product of limbs is then
    /// at most `10 * 2^41` units of the next column. A column has one and five times 19 of them,
    /// which is 960 of the 1,024 times 2^41 that the rounding offset allows.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply(&self, right: &Self) -> Self {
        let (mut wrapped, mut columns) = (Self::splat(ZERO), Column::create_all());
        for_each_limb!(j => wrapped.0[j] = wrap_limb(right.0[j]); 1 2 3 4 5);
        for_each_limb!(i => {
            // Memory operands leave 12 of the 16 registers to the columns.
            let (right, wrapped) = (black_box(right), black_box(&wrapped));
            for_each_limb!(j => columns[(i + j) % LIMB_COUNT].add_product(
                self.0[i],
                if i + j < LIMB_COUNT { right.0[j] } else { wrapped.0[j] },
            ))
        });
        reduce_columns!(columns)
    }

    /// The bound of `self` is at most 3.1.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn square(&self) -> Self {
        let (doubled, mut wrapped, mut columns) = (self.add(self), *self, Column::create_all());
        for_each_limb!(j => wrapped.0[j] = wrap_limb(self.0[j]); 3 4 5);
        for_each_limb!(k => for_each_limb!(i => {
            let j = (k + LIMB_COUNT - i) % LIMB_COUNT;
            if j >= i {
                columns[k].add_product(
                    if i == j { self.0[i] } else { doubled.0[i] },
                    if i + j < LIMB_COUNT { self.0[j] } else { wrapped.0[j] },
                );
            }
        }));
        reduce_columns!(columns)
    }

    /// Accepts limbs below 2^52 of their units.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn reduce(self) -> Self {
        let mut carries = self;
        for_each_limb!(i => {
            let offset = get_rounding_offset(i);
            carries.0[i] = _mm256_sub_pd(_mm256_add_pd(self.0[i], offset), offset);
        });
        add_carries(self.subtract(&carries), &carries)
    }

    /// Returns each lane's representative below the modulus.
    pub fn to_canonical_lanes(self) -> [Limbs; LANE_COUNT] {
        let count_units = |lane: usize, i: usize| {
            (self.get_limb(i)[lane] * get_power_of_two(-FIRST_BITS[i])) as i64
        };
        from_fn(|lane| make_canonical(from_fn(|i| count_units(lane, i))))
    }

    pub fn is_zero(&self) -> [bool; LANE_COUNT] {
        self.to_canonical_lanes().map(|limbs| limbs == ZERO)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn select(conditions: [bool; LANE_COUNT], if_true: &Self, mut if_false: Self) -> Self {
        let [a, b, c, d] = conditions;
        let bytes = _mm_cvtsi32_si128(i32::from_le_bytes([a as u8, b as u8, c as u8, d as u8]));
        let mask = _mm256_castsi256_pd(_mm256_slli_epi64(_mm256_cvtepu8_epi64(bytes), 63));
        for_each_limb!(i => if_false.0[i] = _mm256_blendv_pd(if_false.0[i], if_true.0[i], mask));
        if_false
    }
}

/// Returns `value^(2^count) * factor` for two vectors, whose squarings hide each other's latency.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_and_multiply(values: &[Field; 2], count: usize, factors: &[Field; 2]) -> [Field; 2] {
    let [mut first, mut second] = *values;
    for _ in 0..count {
        first = first.square();
        second = second.square();
    }
    [first.multiply(&factors[0]), second.multiply(&factors[1])]
}

/// Returns `value^(2^252 - 3)`. `ones_k` is `value^(2^k - 1)`.
#[target_feature(enable = "avx2,fma")]
pub fn raise_for_square_root(values: &[Field; 2]) -> [Field; 2] {
    let ones_2 = square_and_multiply(values, 1, values);
    let ones_5 = square_and_multiply(&square_and_multiply(&ones_2, 2, &ones_2), 1, values);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_25 = square_and_multiply(&square_and_multiply(&ones_10, 10, &ones_10), 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_125 = square_and_multiply(&square_and_multiply(&ones_50, 50, &ones_50), 25, &ones_25);
    square_and_multiply(&square_and_multiply(&ones_125, 125, &ones_125), 2, values)
}
