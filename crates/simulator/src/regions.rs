//! Five regions on three continents. The consensus crate's test harness includes this file too.

use bexley_types::RegionName;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const NAMES: [&str; 5] = ["virginia", "frankfurt", "oregon", "tokyo", "singapore"];
/// The rows and columns are in the order of `NAMES`.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 92, 64, 146, 215],
    [92, 0, 142, 225, 155],
    [64, 142, 0, 97, 165],
    [146, 225, 97, 0, 70],
    [215, 155, 165, 70, 0],
];
const VALIDATOR_PERCENTS: [usize; 5] = [28, 30, 15, 17, 10];

/// An index into `ROUND_TRIPS_MS`. The default is Virginia.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Region(usize);

impl Region {
    #[cfg(test)]
    #[allow(dead_code, reason = "the consensus harness names no region")]
    pub const VIRGINIA: Self = Self(0);
    #[cfg(test)]
    #[allow(dead_code, reason = "the consensus harness names no region")]
    pub const FRANKFURT: Self = Self(1);

    pub fn get_name(self) -> RegionName {
        NAMES[self.0].parse().expect("NAMES are valid")
    }

    /// One way, and 0 within a region.
    pub fn get_delay_us(self, other: Self) -> u64 {
        ROUND_TRIPS_MS[self.0][other.0] * 500
    }
}

/// Returns each member's region, in an order that `seed` determines.
pub fn assign_regions(member_count: usize, seed: u64) -> Vec<Region> {
    let (mut regions, mut total_percent) = (Vec::new(), 0);
    for (index, percent) in VALIDATOR_PERCENTS.into_iter().enumerate() {
        total_percent += percent;
        regions.resize((member_count * total_percent + 50) / 100, Region(index));
    }
    regions.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    regions
}
