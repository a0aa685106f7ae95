//! One element of `Fp2[w] / (w^6 - 1 - u)`. Lane `k` holds the coefficient of `w^k`, and the last
//! two lanes are ignored.

use blst::{blst_fp6, blst_fp12};

use super::fp2::{Factor, Fp2};

#[derive(Clone, Copy)]
pub struct Fp12(Fp2);

/// The coefficients of an element, and the same times `w^6`.
struct Multiplicand(Factor, Factor);

impl Multiplicand {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn new(element: &Fp12) -> Self {
        Self(element.0.to_factor(), element.0.multiply_by_nonresidue().to_factor())
    }

    /// Multiplies by `w^EXPONENT`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn shift_coefficients<const EXPONENT: i64>(&self) -> Factor {
        let get_source =
            |lane| if lane < EXPONENT { lane + 14 - EXPONENT } else { lane - EXPONENT };
        self.0.select_lanes(&self.1, [0, 1, 2, 3, 4, 5, 5, 5].map(get_source))
    }
}

impl Fp12 {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load(value: &blst_fp12) -> Self {
        Self(Fp2::load_exact(std::array::from_fn(|lane| &value.fp6[lane % 2].fp2[lane / 2 % 3])))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn store(&self) -> blst_fp12 {
        let [a, b, c, d, e, f, ..] = self.0.store_exact();
        blst_fp12 { fp6: [blst_fp6 { fp2: [a, c, e] }, blst_fp6 { fp2: [b, d, f] }] }
    }

    /// Inverts an element of the cyclotomic subgroup.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self(self.0.scale([1, -1, 1, -1, 1, -1, 0, 0]))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (left, right) = (Multiplicand::new(self), other.0.to_factor());
        Self(Fp2::sum_products(&[
            (&left.0, &right.broadcast_lane(0)),
            (&left.shift_coefficients::<1>(), &right.broadcast_lane(1)),
            (&left.shift_coefficients::<2>(), &right.broadcast_lane(2)),
            (&left.shift_coefficients::<3>(), &right.broadcast_lane(3)),
            (&left.shift_coefficients::<4>(), &right.broadcast_lane(4)),
            (&left.shift_coefficients::<5>(), &right.broadcast_lane(5)),
        ]))
    }

    /// Multiplies by `a + b w^2 + c w^3` and `1 + d w^2 + e w^3`, whose coefficients are in lanes 3
    /// to 7 of `lines`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by_lines(&self, lines: &Factor) -> Self {
        let left = Multiplicand::new(self);
        let product = Self(Fp2::sum_products(&[
            (&left.0, &lines.broadcast_lane(3)),
            (&left.shift_coefficients::<2>(), &lines.broadcast_lane(4)),
            (&left.shift_coefficients::<3>(), &lines.broadcast_lane(5)),
        ]));
        let left = Multiplicand::new(&product);
        Self(product.0.add(&Fp2::sum_products(&[
            (&left.shift_coefficients::<2>(), &lines.broadcast_lane(6)),
            (&left.shift_coefficients::<3>(), &lines.broadcast_lane(7)),
        ])))
    }

    /// With `self = a + b w`, the square is `(a + b)(a + b w^2) - a b - a b w^2 + 2 a b w`. The even
    /// lanes compute the first product and the odd lanes `a b`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Self {
        let (value, wrapped) = (&self.0, self.0.multiply_by_nonresidue());
        let swapped = value.permute_lanes([1, 0, 3, 2, 5, 4, 6, 7]);
        let shifted = value.select_lanes(&wrapped, [13, 0, 1, 0, 3, 0, 6, 7]);
        let left = value.add(&swapped).select_lanes(&swapped, [0, 9, 2, 11, 4, 13, 6, 7]);
        let right = value.add(&shifted).select_lanes(value, [0, 9, 2, 11, 4, 13, 6, 7]).to_factor();
        let left = Multiplicand::new(&Self(left));
        let get_pair =
            |lane: i64| right.select_lanes(&right, [0, 1, 0, 1, 0, 1, 0, 1].map(|i| i | lane));
        let products = Fp2::sum_products(&[
            (&left.0, &get_pair(0)),
            (&left.shift_coefficients::<2>(), &get_pair(2)),
            (&left.shift_coefficients::<4>(), &get_pair(4)),
        ]);
        let wrapped = products.multiply_by_nonresidue();
        let cross = products.permute_lanes([1, 1, 3, 3, 5, 5, 6, 7]);
        let shifted_cross = products.select_lanes(&wrapped, [13, 1, 1, 3, 3, 5, 6, 7]);
        Self(
            products
                .add(&cross.add(&shifted_cross).scale([-1, 0, -1, 0, -1, 0, 0, 0]))
                .add(&cross.scale([0, 1, 0, 1, 0, 1, 0, 0])),
        )
    }

    /// Granger and Scott's squaring in the cyclotomic subgroup. It squares the three elements
    /// `a + b w^3` of lanes `k` and `k + 3`, from `(a + b)(a + b w^6)` and `a b`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square_cyclotomic(&self) -> Self {
        let low = self.0.permute_lanes([0, 1, 2, 0, 1, 2, 6, 7]);
        let high = self.0.permute_lanes([3, 4, 5, 3, 4, 5, 6, 7]);
        let halves = [0, 1, 2, 11, 12, 13, 6, 7];
        let left = low.add(&high).select_lanes(&low, halves);
        let right = low.add(&high.multiply_by_nonresidue()).select_lanes(&high, halves);
        let products = left.multiply(&right);
        let wrapped = products.multiply_by_nonresidue();
        let first = products.select_lanes(&wrapped, [0, 13, 1, 3, 2, 4, 6, 7]);
        let cross = products.add(&wrapped).permute_lanes([3, 3, 4, 4, 5, 5, 6, 7]);
        let squares = first.scale([3, 6, 3, 6, 3, 6, 0, 0]);
        let squares = squares.add(&cross.scale([-3, 0, -3, 0, -3, 0, 0, 0]));
        Self(squares.add(&self.0.scale([-2, 2, -2, 2, -2, 2, 0, 0])).reduce_partially())
    }
}
