//! Eight elements of `Fp[u] / (u^2 + 1)`.

use blst::{blst_fp, blst_fp_from_uint64, blst_fp2};

use super::field::{Fp, LANE_COUNT, Lanes, WideFp};

#[derive(Clone, Copy)]
pub struct Fp2([Fp; 2]);

/// The normalized real part, imaginary part and their sum, for Karatsuba's method.
pub struct Factor([Fp; 3]);

/// Returns `high * 2^64 + low` in blst's form.
pub fn create_constant(high: u64, low: u64) -> blst_fp2 {
    let mut real = blst_fp::default();
    // SAFETY: blst reads six words.
    unsafe { blst_fp_from_uint64(&mut real, [low, high, 0, 0, 0, 0].as_ptr()) };
    blst_fp2 { fp: [real, blst_fp::default()] }
}

impl Fp2 {
    /// Divides each value by 2^32, which changes neither a projective point nor a pairing.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load_scaled(values: [&blst_fp2; LANE_COUNT]) -> Self {
        Self([0, 1].map(|part| Fp::load_integers(values.map(|value| &value.fp[part]))))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load_exact(values: [&blst_fp2; LANE_COUNT]) -> Self {
        Self::load_scaled(values).multiply(&Self::load_scaled([&create_constant(1, 0); _]))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn store_exact(&self) -> [blst_fp2; LANE_COUNT] {
        let scaled = self.multiply(&Self::load_scaled([&create_constant(0, 1); _]));
        let [real, imaginary] = scaled.0.map(|part| part.store_integers());
        std::array::from_fn(|lane| blst_fp2 { fp: [real[lane], imaginary[lane]] })
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self([self.0[0].add(&other.0[0]), self.0[1].add(&other.0[1])])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self([self.0[0].subtract(&other.0[0]), self.0[1].subtract(&other.0[1])])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn scale(&self, coefficients: Lanes) -> Self {
        Self([self.0[0].scale(coefficients), self.0[1].scale(coefficients)])
    }

    /// Multiplies by `1 + u`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by_nonresidue(&self) -> Self {
        Self([self.0[0].subtract(&self.0[1]), self.0[0].add(&self.0[1])])
    }

    /// Indexes 0 to 7 name the lanes of `self`, and 8 to 15 those of `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select_lanes(&self, other: &Self, indexes: Lanes) -> Self {
        let ([a, b], [c, d]) = (&self.0, &other.0);
        Self([a.select_lanes(c, indexes), b.select_lanes(d, indexes)])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn permute_lanes(&self, indexes: Lanes) -> Self {
        self.select_lanes(self, indexes)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce_partially(&self) -> Self {
        Self([self.0[0].reduce_partially(), self.0[1].reduce_partially()])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_factor(self) -> Factor {
        let [real, imaginary] = &self.0;
        Factor([real.normalize(), imaginary.normalize(), real.add(imaginary).normalize()])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        Self::sum_products(&[(&self.to_factor(), &other.to_factor())])
    }

    /// Takes at most six terms.
    #[inline(never)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sum_products(terms: &[(&Factor, &Factor)]) -> Self {
        let get_parts =
            |part: usize| terms.iter().map(move |(left, right)| (&left.0[part], &right.0[part]));
        let real = WideFp::sum_products(get_parts(0));
        let imaginary = WideFp::sum_products(get_parts(1));
        let cross = WideFp::sum_products(get_parts(2)).subtract(&real).subtract(&imaginary);
        Self([real.subtract(&imaginary).reduce(), cross.reduce()])
    }
}

impl Factor {
    /// See [`Fp2::select_lanes`].
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select_lanes(&self, other: &Self, indexes: Lanes) -> Self {
        let ([a, b, c], [d, e, f]) = (&self.0, &other.0);
        Self([a.select_lanes(d, indexes), b.select_lanes(e, indexes), c.select_lanes(f, indexes)])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast_lane(&self, lane: i64) -> Self {
        self.select_lanes(self, [lane; _])
    }
}
