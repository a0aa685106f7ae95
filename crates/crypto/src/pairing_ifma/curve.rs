//! Homogeneous points of the twist `y^2 = x^3 + 4(1 + u)`, and the lines of a Miller loop.
//!
//! The formulas are Renes, Costello and Batina's. They have no exceptional case, because the twist
//! has no point of order two.

use blst::{blst_fp2, blst_p2_affine};

use super::{
    field::{LANE_COUNT, Lanes},
    fp2::{Fp2, create_constant},
};

/// One point, with `X`, `Y` and `Z` in the first three lanes.
#[derive(Clone, Copy)]
pub struct Point(Fp2);

/// One point in each lane, as `X`, `Y` and `Z`.
struct Points([Fp2; 3]);

impl Points {
    /// Lanes beyond `points`, and blst's all-zero points, are at infinity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn load(points: &[blst_p2_affine], one: &blst_fp2) -> Self {
        let zero = &blst_fp2::default();
        let is_finite = |point: &&blst_p2_affine| point.y != *zero;
        let coordinates: [_; LANE_COUNT] = std::array::from_fn(|lane| {
            points.get(lane).filter(is_finite).map_or([zero, one, zero], |p| [&p.x, &p.y, one])
        });
        Self([0, 1, 2].map(|axis| Fp2::load_scaled(coordinates.map(|point| point[axis]))))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add(&self, other: &Self) -> Self {
        let ([x1, y1, z1], [x2, y2, z2]) = (&self.0, &other.0);
        let (xx, yy, zz) = (x1.multiply(x2), y1.multiply(y2), z1.multiply(z2));
        let xy = x1.add(y1).multiply(&x2.add(y2)).subtract(&xx.add(&yy)).to_factor();
        let yz = y1.add(z1).multiply(&y2.add(z2)).subtract(&yy.add(&zz));
        let xz = x1.add(z1).multiply(&x2.add(z2)).subtract(&xx.add(&zz));
        let (negated_yz, yz) = (yz.scale([-1; _]).to_factor(), yz.to_factor());
        let (xz, zz) = (multiply_by_3b(&xz).to_factor(), multiply_by_3b(&zz));
        let (sum, difference) = (yy.add(&zz).to_factor(), yy.subtract(&zz).to_factor());
        let xx = xx.scale([3; _]).to_factor();
        Self([
            Fp2::sum_products(&[(&xy, &difference), (&negated_yz, &xz)]),
            Fp2::sum_products(&[(&sum, &difference), (&xx, &xz)]),
            Fp2::sum_products(&[(&yz, &sum), (&xx, &xy)]),
        ])
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn permute_lanes(&self, indexes: Lanes) -> Self {
        Self(self.0.each_ref().map(|coordinate| coordinate.permute_lanes(indexes)))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn get_first(&self) -> Point {
        let [x, y, z] = &self.0;
        Point(x.select_lanes(y, [0, 8, 0, 0, 0, 0, 0, 0]).select_lanes(z, [0, 1, 8, 0, 0, 0, 0, 0]))
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_by_3b(value: &Fp2) -> Fp2 {
    value.multiply_by_nonresidue().scale([12; _])
}

impl Point {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sum_points(points: &[blst_p2_affine]) -> Self {
        let one = create_constant(0, 1);
        let groups = points.chunks(LANE_COUNT).map(|group| Points::load(group, &one));
        let mut sums =
            groups.reduce(|sum, group| sum.add(&group)).unwrap_or_else(|| Points::load(&[], &one));
        for distance in [4, 2, 1].into_iter().filter(|distance| *distance < points.len()) {
            sums = sums
                .add(&sums.permute_lanes([0, 1, 2, 3, 4, 5, 6, 7].map(|i| i ^ distance as i64)));
        }
        sums.get_first()
    }

    /// Doubles the point, and evaluates its tangent. With `E = 3 b Z^2`, that is
    /// `Y^2 - E - 3 X^2 x + 2 Y Z y`, and the double is
    /// `(2 X Y (Y^2 - 3 E), (Y^2 + E)(Y^2 - 3 E) + 8 E Y^2, 8 Y^3 Z)`.
    ///
    /// Lanes 4 to 7 of `arguments` hold `x`, `y` and the factors of lanes 6 and 7 of `other_line`.
    /// The result has the tangent's terms in lanes 3 to 5, and those two products in lanes 6 and 7.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double_point(&mut self, other_line: &Fp2, arguments: &Fp2) -> Fp2 {
        let point = self.0.to_factor();
        // Y^2, X^2, Y Z, X Y and Z^2.
        let products = Fp2::sum_products(&[(
            &point.select_lanes(&point, [1, 0, 1, 0, 2, 0, 0, 0]),
            &point.select_lanes(&point, [1, 0, 2, 1, 2, 0, 0, 0]),
        )]);
        let e = multiply_by_3b(&products.permute_lanes([4; _]));
        let left = products.select_lanes(other_line, [3, 0, 2, 0, 1, 2, 14, 15]);
        let left = left.scale([2, 1, 8, 0, -3, 2, 1, 1]).add(&e.scale([0, 1, 0, 8, 0, 0, 0, 0]));
        let right = products.select_lanes(arguments, [0, 0, 0, 0, 12, 13, 14, 15]);
        let terms = left.multiply(&right.add(&e.scale([-3, -3, 0, 0, 0, 0, 0, 0])));
        self.0 = terms.add(&terms.permute_lanes([3; _]).scale([0, 1, 0, 0, 0, 0, 0, 0]));
        products.subtract(&e).select_lanes(&terms, [0, 0, 0, 0, 12, 13, 14, 15])
    }

    /// Like [`Self::double_point`], for the sum with `other` and the line through both points, which
    /// is their cross product. The point at infinity has a zero line.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_point(&mut self, other: &Self, other_line: &Fp2, arguments: &Fp2) -> Fp2 {
        let left = self.0.permute_lanes([0, 1, 2, 1, 2, 0, 0, 0]);
        let mixed = left.multiply(&other.0.permute_lanes([1, 2, 0, 0, 1, 2, 0, 0]));
        let swapped = mixed.permute_lanes([3, 4, 5, 0, 0, 0, 0, 0]);
        let (line, sums) = (mixed.subtract(&swapped), mixed.add(&swapped));
        let left = self.0.select_lanes(&line, [0, 1, 2, 0, 9, 10, 0, 0]);
        let left = left.select_lanes(other_line, [0, 1, 2, 0, 4, 5, 14, 15]);
        // The names are those of `Points::add`: xx, yy and zz, and in `sums` xy, yz and xz.
        let terms = left.multiply(&other.0.select_lanes(arguments, [0, 1, 2, 0, 12, 13, 14, 15]));
        let scaled = multiply_by_3b(&terms.select_lanes(&sums, [2, 10, 0, 0, 0, 0, 0, 0]));
        let (yy, zz) = (terms.permute_lanes([1; _]), scaled.permute_lanes([0; _]));
        // The difference, the difference and the sum, times xy, the sum and yz.
        let first = yy.add(&zz.scale([-1, -1, 1, 0, 0, 0, 0, 0]));
        let second = sums.select_lanes(&first, [0, 10, 1, 0, 0, 0, 0, 0]);
        // -yz, 3 xx and 3 xx, times xz, xz and xy.
        let third = sums.select_lanes(&terms, [1, 8, 8, 0, 0, 0, 0, 0]);
        let third = third.scale([-1, 3, 3, 0, 0, 0, 0, 0]);
        let fourth = scaled.select_lanes(&sums, [1, 1, 8, 0, 0, 0, 0, 0]);
        self.0 = Fp2::sum_products(&[
            (&first.to_factor(), &second.to_factor()),
            (&third.to_factor(), &fourth.to_factor()),
        ]);
        line.select_lanes(&terms, [0, 0, 0, 0, 12, 13, 14, 15])
    }
}
