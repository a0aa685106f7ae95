//! Eight Edwards points at once. The addition law is complete.

use std::arch::x86_64::*;

use super::field::*;

/// Extended coordinates `[X, Y, Z, T]`.
#[derive(Clone, Copy)]
pub struct Points([Field; 4]);

/// The right operand of an addition: `[Y - X, Y + X, 2dT]`.
pub struct Addends([Field; 3]);

const ROW_COUNT: usize = (4 * LIMB_COUNT).div_ceil(LANE_COUNT);

/// The 20 limbs of one lane, padded with zeros.
pub type PackedPoint = [__m512i; ROW_COUNT];

/// Transposes 8 by 8 words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose_words(rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let mut result = rows;
    for index in [0, 2, 4, 6] {
        result[index] = _mm512_unpacklo_epi64(rows[index], rows[index + 1]);
        result[index + 1] = _mm512_unpackhi_epi64(rows[index], rows[index + 1]);
    }
    for (distance, indexes) in [(2, [0, 1, 4, 5]), (4, [0, 1, 2, 3])] {
        for index in indexes {
            let (left, right) = (result[index], result[index + distance]);
            result[index] = _mm512_shuffle_i64x2::<0x88>(left, right);
            result[index + distance] = _mm512_shuffle_i64x2::<0xdd>(left, right);
        }
    }
    result
}

/// Returns `None` if a lane is not on the curve. As ZIP-215 requires, `y` need not be reduced, and
/// a zero `x` may have either sign.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn decompress_addends(encodings: &[[[u8; 32]; LANE_COUNT]; 2]) -> Option<[Addends; 2]> {
    let (zero, one) = (Field::splat(ZERO), Field::splat(ONE));
    // x^2 = u / v.
    let fractions = encodings.each_ref().map(|lanes| {
        let y = Field::from_lanes(&lanes.each_ref().map(decode_limbs));
        let y_squared = y.square();
        (y, y_squared.subtract(&one), y_squared.multiply(&Field::splat(CURVE_D)).add(&one))
    });
    let powers = raise_for_square_root(&fractions.each_ref().map(|(_, u, v)| u.multiply(v)));
    let create_addends = |index: usize| {
        let (y, u, v) = &fractions[index];
        let root = powers[index].multiply(u);
        let root = Field::select(
            root.square().multiply(v).add(u).find_zero_lanes(),
            &root.multiply(&Field::splat(SQRT_MINUS_ONE)),
            &root,
        );
        let is_on_curve = root.square().multiply(v).subtract(u).find_zero_lanes() == u8::MAX;
        let signs = encodings[index].iter().rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
        let x = Field::select(root.find_odd_lanes() ^ signs, &zero.subtract(&root), &root);
        let product = x.multiply(y).multiply(&Field::splat(CURVE_2D));
        is_on_curve.then_some(Addends([y.subtract(&x), y.add(&x), product]))
    };
    Some([create_addends(0)?, create_addends(1)?])
}

impl Points {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::splat(ZERO), Field::splat(ONE));
        Self([zero, one, one, zero])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn gather(table: &[PackedPoint], indexes: [usize; LANE_COUNT]) -> Self {
        let mut rows = [[_mm512_setzero_si512(); LANE_COUNT]; ROW_COUNT];
        for (row, words) in rows.iter_mut().enumerate() {
            for lane in 0..LANE_COUNT {
                words[lane] = table[indexes[lane]][row];
            }
            *words = transpose_words(*words);
        }
        let mut fields = [Field::splat(ZERO); 4];
        for (field, limbs) in fields.iter_mut().zip(rows.as_flattened().as_chunks().0) {
            *field = Field(*limbs);
        }
        Self(fields)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn scatter(&self, table: &mut [PackedPoint], indexes: [usize; LANE_COUNT]) {
        let mut rows = [[_mm512_setzero_si512(); LANE_COUNT]; ROW_COUNT];
        for (field, limbs) in self.0.iter().zip(rows.as_flattened_mut().as_chunks_mut().0) {
            *limbs = field.0;
        }
        for (row, words) in rows.into_iter().enumerate() {
            let words = transpose_words(words);
            for lane in 0..LANE_COUNT {
                table[indexes[lane]][row] = words[lane];
            }
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn pack_lanes(&self) -> [PackedPoint; LANE_COUNT] {
        let mut table = [[_mm512_setzero_si512(); ROW_COUNT]; LANE_COUNT];
        self.scatter(&mut table, std::array::from_fn(|lane| lane));
        table
    }

    /// Hisil, Wong, Carter and Dawson (2008), section 3.1. `z_product` is `Z1 * Z2`. In the lanes of
    /// `negated_lanes` it subtracts, which exchanges the first two addends and negates the third.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_signed(&self, addends: &Addends, z_product: &Field, negated_lanes: __mmask8) -> Self {
        let exchange = |left: &Field, right: &Field| {
            (Field::select(negated_lanes, right, left), Field::select(negated_lanes, left, right))
        };
        let ([x, y, _, t], [difference, sum, product]) = (&self.0, &addends.0);
        let (difference, sum) = exchange(difference, sum);
        let (a, b) = (y.subtract(x).multiply(&difference), y.add(x).multiply(&sum));
        let (c, d) = (t.multiply(product), z_product.add(z_product));
        let ((f, g), e, h) = (exchange(&d.subtract(&c), &d.add(&c)), b.subtract(&a), b.add(&a));
        Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)])
    }

    /// Adds lane `lane` of `addends`, which have `Z = 1`, to every lane, or subtracts it.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_affine_lane(&self, addends: &Addends, lane: usize, negated_lanes: __mmask8) -> Self {
        let [a, b, c] = &addends.0;
        let addends =
            Addends([a.broadcast_lane(lane), b.broadcast_lane(lane), c.broadcast_lane(lane)]);
        self.add_signed(&addends, &self.0[2], negated_lanes)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, Self([x, y, z, t]): &Self) -> Self {
        let addends = Addends([y.subtract(x), y.add(x), t.multiply(&Field::splat(CURVE_2D))]);
        self.add_signed(&addends, &self.0[2].multiply(z), 0)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double_repeatedly(mut self, count: usize) -> Self {
        for _ in 0..count {
            let [x, y, z, _] = &self.0;
            let (a, b, c) = (x.square(), y.square(), z.square());
            let (g, h) = (a.subtract(&b), a.add(&b));
            let (e, f) = (h.subtract(&x.add(y).square()), c.add(&c).add(&g));
            self = Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)]);
        }
        self
    }

    /// Returns whether every lane is the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn is_identity(&self) -> bool {
        let [x, y, z, _] = &self.0;
        x.find_zero_lanes() & y.subtract(z).find_zero_lanes() & !z.find_zero_lanes() == u8::MAX
    }
}
