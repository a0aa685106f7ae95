//! Four Edwards points at once. The addition law is complete.

use std::{arch::x86_64::*, array::from_fn};

use super::field::*;

/// Extended coordinates `[X, Y, Z, T]`, each with bound 1.001.
#[derive(Clone, Copy)]
pub struct Points([Field; 4]);

/// The right operand of an addition: `[Y - X, Y + X, 2dT]`, with bounds up to 2.002.
pub struct Addends([Field; 3]);

/// One lane of `Points`. Each element holds one limb of the four coordinates.
pub type PackedPoint = [__m256d; LIMB_COUNT];

#[inline]
#[target_feature(enable = "avx2,fma")]
fn transpose_words([a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
    let (even_ab, odd_ab) = (_mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
    let (even_cd, odd_cd) = (_mm256_unpacklo_pd(c, d), _mm256_unpackhi_pd(c, d));
    [
        _mm256_permute2f128_pd(even_ab, even_cd, 0x20),
        _mm256_permute2f128_pd(odd_ab, odd_cd, 0x20),
        _mm256_permute2f128_pd(even_ab, even_cd, 0x31),
        _mm256_permute2f128_pd(odd_ab, odd_cd, 0x31),
    ]
}

/// Returns `None` if a point is not on the curve. As ZIP-215 requires, `y` need not be reduced,
/// and a zero `x` may have either sign.
#[target_feature(enable = "avx2,fma")]
pub fn decompress_addends(encodings: &[[[u8; 32]; LANE_COUNT]; 2]) -> Option<[Addends; 2]> {
    let one = Field::splat(ONE);
    // x^2 = u / v.
    let fractions = encodings.each_ref().map(|lanes| {
        let y = Field::from_lanes(&lanes.each_ref().map(decode_limbs)).reduce();
        let y_squared = y.square();
        [y, y_squared.subtract(&one), y_squared.multiply(&Field::splat(CURVE_D)).add(&one)]
    });
    let powers = raise_for_square_root(&fractions.each_ref().map(|[_, u, v]| u.multiply(v)));
    let create =
        |index: usize| create_addends(&encodings[index], &fractions[index], &powers[index]);
    Some([create(0)?, create(1)?])
}

/// `power` is `raise_for_square_root` of `u * v`.
#[target_feature(enable = "avx2,fma")]
fn create_addends(
    encodings: &[[u8; 32]; LANE_COUNT],
    [y, u, v]: &[Field; 3],
    power: &Field,
) -> Option<Addends> {
    let root = power.multiply(u);
    let root = Field::select(
        root.square().multiply(v).add(u).is_zero(),
        &root.multiply(&Field::splat(SQRT_MINUS_ONE)),
        root,
    );
    if root.square().multiply(v).subtract(u).is_zero() != [true; LANE_COUNT] {
        return None;
    }
    let roots = root.to_canonical_lanes();
    let has_sign = from_fn(|lane| roots[lane][0] & 1 == i64::from(encodings[lane][31] >> 7));
    let x = Field::select(has_sign, &root, Field::splat(ZERO).subtract(&root));
    Some(Addends([y.subtract(&x), y.add(&x), x.multiply(y).multiply(&Field::splat(CURVE_2D))]))
}

impl Addends {
    /// Returns the point of `lane` in every lane, negated where `is_negated` says so.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn broadcast_lane(&self, lane: usize, is_negated: [bool; LANE_COUNT]) -> Self {
        let [difference, sum, product] = &self.0;
        let (difference, sum) = (difference.broadcast_lane(lane), sum.broadcast_lane(lane));
        let product = product.broadcast_lane(lane);
        Self([
            Field::select(is_negated, &sum, difference),
            Field::select(is_negated, &difference, sum),
            Field::select(is_negated, &Field::splat(ZERO).subtract(&product), product),
        ])
    }
}

impl Points {
    #[target_feature(enable = "avx2,fma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::splat(ZERO), Field::splat(ONE));
        Self([zero, one, one, zero])
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn gather(table: &[PackedPoint], [a, b, c, d]: [usize; LANE_COUNT]) -> Self {
        let (a, b, c, d) = (&table[a], &table[b], &table[c], &table[d]);
        let mut fields = [Field::splat(ZERO); 4];
        for index in 0..LIMB_COUNT {
            let limbs = transpose_words([a[index], b[index], c[index], d[index]]);
            for (field, limb) in fields.iter_mut().zip(limbs) {
                field.0[index] = limb;
            }
        }
        Self(fields)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn scatter(&self, table: &mut [PackedPoint], indexes: [usize; LANE_COUNT]) {
        let [x, y, z, t] = &self.0;
        for (limb, &x_limb) in x.0.iter().enumerate() {
            let lanes = transpose_words([x_limb, y.0[limb], z.0[limb], t.0[limb]]);
            for (index, words) in indexes.into_iter().zip(lanes) {
                table[index][limb] = words;
            }
        }
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn pack_lanes(&self) -> [PackedPoint; LANE_COUNT] {
        let mut table = [[_mm256_setzero_pd(); LIMB_COUNT]; LANE_COUNT];
        self.scatter(&mut table, [0, 1, 2, 3]);
        table
    }

    /// Hisil, Wong, Carter and Dawson (2008), section 3.1. `z_product` is `Z1 * Z2`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_with_z_product(&self, Addends(addend): &Addends, z_product: &Field) -> Self {
        let [x, y, _, t] = &self.0;
        let (a, b) = (y.subtract(x).multiply(&addend[0]), y.add(x).multiply(&addend[1]));
        let (c, d) = (t.multiply(&addend[2]), z_product.add(z_product));
        // The bounds are 2, 3, 3 and 2, so no product of two exceeds 10.
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        Self([e.multiply(&f), g.multiply(&h), g.multiply(&f), e.multiply(&h)])
    }

    /// `addends` have `Z = 1`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_affine(&self, addends: &Addends) -> Self {
        self.add_with_z_product(addends, &self.0[2])
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, Self([x, y, z, t]): &Self) -> Self {
        let addends = Addends([y.subtract(x), y.add(x), t.multiply(&Field::splat(CURVE_2D))]);
        self.add_with_z_product(&addends, &self.0[2].multiply(z))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn double_repeatedly(mut self, count: usize) -> Self {
        for _ in 0..count {
            let [x, y, z, _] = &self.0;
            let (a, b, c) = (x.square(), y.square(), z.square());
            // The bounds of `e` to `h` are 1, 4, 2 and 2, so no product of two exceeds 10.
            let (g, h) = (a.subtract(&b), a.add(&b));
            let (e, f) = (x.multiply(&Field::splat(ZERO).subtract(&y.add(y))), c.add(&c).add(&g));
            self = Self([e.multiply(&f), g.multiply(&h), g.multiply(&f), e.multiply(&h)]);
        }
        self
    }

    /// Returns whether every lane is the identity.
    #[target_feature(enable = "avx2,fma")]
    pub fn is_identity(&self) -> bool {
        let [x, y, z, _] = &self.0;
        [x.is_zero(), y.subtract(z).is_zero(), z.is_zero()]
            == [true, true, false].map(|is_zero| [is_zero; LANE_COUNT])
    }
}
