//! Four lanes, for processors without AVX-512 IFMA.

mod field;
#[cfg(test)]
mod field_tests;
mod point;

use std::array::from_fn;

use self::{
    field::LANE_COUNT,
    point::{Addends, Points, decompress_addends},
};
use super::{SCALAR_BITS, Term, recode_scalars};

#[target_feature(enable = "avx2,fma")]
pub fn has_small_order_sum(terms: &[Term]) -> bool {
    let mut addends = Vec::with_capacity(terms.len() / LANE_COUNT + 2);
    for group in terms.chunks(2 * LANE_COUNT) {
        let encodings =
            from_fn(|half| from_fn(|lane| group[(half * LANE_COUNT + lane) % group.len()].0));
        let Some(decompressed) = decompress_addends(&encodings) else { return false };
        addends.extend(decompressed);
    }
    let width = match terms.len() {
        ..100 => 4,
        100..300 => 5,
        300..800 => 6,
        800..1_200 => 7,
        _ => 8,
    };
    let digits = recode_scalars(terms, width);
    let mut lane_sums = Points::create_identity();
    let group_count = SCALAR_BITS.div_ceil(width * LANE_COUNT);
    for group_index in (0..group_count).rev() {
        if group_index + 1 < group_count {
            lane_sums = lane_sums.double_repeatedly(width * LANE_COUNT);
        }
        let group_digits = digits.iter().map(|digits| digits.as_chunks().0[group_index]);
        lane_sums = lane_sums.add(&sum_windows(group_digits, &addends, width));
    }
    let (lanes, mut sum) = (lane_sums.pack_lanes(), Points::create_identity());
    for lane in (0..LANE_COUNT).rev() {
        sum = sum.double_repeatedly(width).add(&Points::gather(&lanes, [lane; LANE_COUNT]));
    }
    sum.double_repeatedly(3).is_identity()
}

/// Returns in each lane the sum of the points, each times its digit for that lane. Each element of
/// `addends` holds the points of `LANE_COUNT` consecutive terms.
#[target_feature(enable = "avx2,fma")]
fn sum_windows(
    digits: impl Iterator<Item = [i8; LANE_COUNT]>,
    addends: &[Addends],
    width: usize,
) -> Points {
    let (identity, max_magnitude) = (Points::create_identity(), 1 << (width - 1));
    // The buckets of magnitude 0 are never read.
    let mut buckets = vec![identity.pack_lanes()[0]; (max_magnitude + 1) * LANE_COUNT];
    for (index, digits) in digits.enumerate().filter(|(_, digits)| *digits != [0; LANE_COUNT]) {
        let get_index = |lane: usize| usize::from(digits[lane].unsigned_abs()) * LANE_COUNT + lane;
        let (indexes, [a, b, c, d]) =
            ([get_index(0), get_index(1), get_index(2), get_index(3)], digits);
        let addends = addends[index / LANE_COUNT]
            .broadcast_lane(index % LANE_COUNT, [a < 0, b < 0, c < 0, d < 0]);
        Points::gather(&buckets, indexes).add_affine(&addends).scatter(&mut buckets, indexes);
    }
    let (mut suffix_sum, mut sum) = (identity, identity);
    for bucket in buckets[LANE_COUNT..].chunks(LANE_COUNT).rev() {
        suffix_sum = suffix_sum.add(&Points::gather(bucket, [0, 1, 2, 3]));
        sum = sum.add(&suffix_sum);
    }
    sum
}
