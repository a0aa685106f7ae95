//! Four Edwards points at once. The addition law is complete.

use std::arch::x86_64::*;

use super::field::*;

/// Extended coordinates `[X, Y, Z, T]`, each with bound 1.01.
#[derive(Clone, Copy)]
pub struct Points([Field; 4]);

/// The right operand of an addition: `[Y - X, Y + X, 2dT]`, with bounds up to 3.1.
pub struct Addends([Field; 3]);

/// The coordinates of one lane, with two limbs in each 64-bit word.
pub type PackedPoint = [__m256i; LIMB_COUNT / 2];

#[inline]
#[target_feature(enable = "avx2")]
fn transpose_words([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256(even_ab, even_cd, 0x20),
        _mm256_permute2x128_si256(odd_ab, odd_cd, 0x20),
        _mm256_permute2x128_si256(even_ab, even_cd, 0x31),
        _mm256_permute2x128_si256(odd_ab, odd_cd, 0x31),
    ]
}

/// Passes each lane, the index of a row of its `PackedPoint`, and that row to `store_row`.
#[inline]
#[target_feature(enable = "avx2")]
fn pack_fields(fields: [&Field; 4], mut store_row: impl FnMut(usize, usize, __m256i)) {
    for row in 0..LIMB_COUNT / 2 {
        let mut words = [_mm256_setzero_si256(); 4];
        for (word, Field(limbs)) in words.iter_mut().zip(fields) {
            *word = _mm256_or_si256(limbs[2 * row], _mm256_slli_epi64(limbs[2 * row + 1], 32));
        }
        for (lane, words) in transpose_words(words).into_iter().enumerate() {
            store_row(lane, row, words);
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn unpack_fields<const COUNT: usize>([a, b, c, d]: [&PackedPoint; LANE_COUNT]) -> [Field; COUNT] {
    let mut fields = [Field::splat(ZERO); COUNT];
    for row in 0..LIMB_COUNT / 2 {
        let words = transpose_words([a[row], b[row], c[row], d[row]]);
        for (Field(limbs), word) in fields.iter_mut().zip(words) {
            limbs[2 * row] = _mm256_and_si256(word, _mm256_set1_epi64x(u32::MAX.into()));
            limbs[2 * row + 1] = _mm256_srli_epi64(word, 32);
        }
    }
    fields
}

#[inline]
#[target_feature(enable = "avx2")]
fn are_all_set(mask: __m256i) -> bool {
    _mm256_movemask_epi8(mask) == -1
}

/// Returns each point's packed addend and its negation, or `None` if a point is not on the curve.
/// As ZIP-215 requires, `y` need not be reduced, and a zero `x` may have either sign.
#[target_feature(enable = "avx2")]
pub fn decompress_addends(
    encodings: &[[[u8; 32]; LANE_COUNT]; 2],
) -> Option<[[[PackedPoint; 2]; LANE_COUNT]; 2]> {
    let one = Field::splat(ONE);
    // x^2 = u / v.
    let fractions = encodings.each_ref().map(|lanes| {
        let y = Field::from_lanes(&lanes.each_ref().map(decode_limbs));
        let y_squared = y.square();
        let u = y_squared.subtract(&one).reduce();
        [y, u, y_squared.multiply(&Field::splat(CURVE_D)).add(&one)]
    });
    let powers = raise_for_square_root(&fractions.each_ref().map(|[_, u, v]| u.multiply(v)));
    let create =
        |index: usize| create_addends(&encodings[index], &fractions[index], &powers[index]);
    Some([create(0)?, create(1)?])
}

/// `power` is `raise_for_square_root` of `u * v`.
#[target_feature(enable = "avx2")]
fn create_addends(
    encodings: &[[u8; 32]; LANE_COUNT],
    [y, u, v]: &[Field; 3],
    power: &Field,
) -> Option<[[PackedPoint; 2]; LANE_COUNT]> {
    let (zero, root) = (Field::splat(ZERO), power.multiply(u));
    let root = Field::select(
        root.square().multiply(v).add(u).is_zero(),
        &root.multiply(&Field::splat(SQRT_MINUS_ONE)),
        root,
    );
    if !are_all_set(root.square().multiply(v).subtract(u).is_zero()) {
        return None;
    }
    let [a, b, c, d] = encodings.map(|encoding| i64::from(encoding[31] >> 7));
    let has_sign = _mm256_cmpeq_epi64(root.get_parity(), _mm256_setr_epi64x(a, b, c, d));
    let x = Field::select(has_sign, &root, zero.subtract(&root).reduce());
    let (difference, sum) = (y.subtract(&x), y.add(&x));
    let product = x.multiply(y).multiply(&Field::splat(CURVE_2D));
    let mut packed = [[[_mm256_setzero_si256(); LIMB_COUNT / 2]; 2]; LANE_COUNT];
    let negated = zero.subtract(&product);
    pack_fields([&difference, &sum, &product, &zero], |lane, row, words| {
        packed[lane][0][row] = words;
    });
    pack_fields([&sum, &difference, &negated, &zero], |lane, row, words| {
        packed[lane][1][row] = words;
    });
    Some(packed)
}

impl Addends {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn gather(lanes: [&PackedPoint; LANE_COUNT]) -> Self {
        Self(unpack_fields(lanes))
    }
}

impl Points {
    #[target_feature(enable = "avx2")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::splat(ZERO), Field::splat(ONE));
        Self([zero, one, one, zero])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn gather(table: &[PackedPoint], [a, b, c, d]: [usize; LANE_COUNT]) -> Self {
        Self(unpack_fields([&table[a], &table[b], &table[c], &table[d]]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn scatter(&self, table: &mut [PackedPoint], indexes: [usize; LANE_COUNT]) {
        pack_fields(self.0.each_ref(), |lane, row, words| table[indexes[lane]][row] = words);
    }

    #[target_feature(enable = "avx2")]
    pub fn pack_lanes(&self) -> [PackedPoint; LANE_COUNT] {
        let mut table = [[_mm256_setzero_si256(); LIMB_COUNT / 2]; LANE_COUNT];
        self.scatter(&mut table, [0, 1, 2, 3]);
        table
    }

    /// Hisil, Wong, Carter and Dawson (2008), section 3.1. `z_product` is `Z1 * Z2`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_with_z_product(&self, Addends(addend): &Addends, z_product: &Field) -> Self {
        let [x, y, _, t] = &self.0;
        let (a, b) = (y.subtract(x).multiply(&addend[0]), y.add(x).multiply(&addend[1]));
        let (c, d) = (t.multiply(&addend[2]), z_product.add(z_product));
        // Only `f` exceeds bound 3.1, so it is never a right operand.
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        Self([f.multiply(&e), g.multiply(&h), f.multiply(&g), e.multiply(&h)])
    }

    /// `addends` have `Z = 1`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_affine(&self, addends: &Addends) -> Self {
        self.add_with_z_product(addends, &self.0[2])
    }

    #[target_feature(enable = "avx2")]
    pub fn add(&self, Self([x, y, z, t]): &Self) -> Self {
        let addends = Addends([y.subtract(x), y.add(x), t.multiply(&Field::splat(CURVE_2D))]);
        self.add_with_z_product(&addends, &self.0[2].multiply(z))
    }

    #[target_feature(enable = "avx2")]
    pub fn double_repeatedly(mut self, count: usize) -> Self {
        for _ in 0..count {
            let [x, y, z, _] = &self.0;
            let (a, b, c) = (x.square(), y.square(), z.square());
            let (g, h) = (a.subtract(&b).reduce(), a.add(&b));
            let (e, f) = (h.subtract(&x.add(y).square()), c.add(&c).add(&g));
            // Only `e` exceeds bound 3.1.
            self = Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)]);
        }
        self
    }

    /// Returns whether every lane is the identity.
    #[target_feature(enable = "avx2")]
    pub fn is_identity(&self) -> bool {
        let [x, y, z, _] = &self.0;
        let is_projective_identity = _mm256_and_si256(x.is_zero(), y.subtract(z).is_zero());
        are_all_set(_mm256_andnot_si256(z.is_zero(), is_projective_identity))
    }
}
