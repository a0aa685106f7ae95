//! Derives the block interval from how long this node's certificate checks take.
//!
//! Each block costs every member the same few checks. A check's elapsed time includes its wait for
//! a core, so it grows with the members per core but, unlike a round, not with their distance.
//! See `journal/pacing.md`.

use std::collections::VecDeque;

const SAMPLE_COUNT: usize = 128;
/// Consensus then takes about half of each core.
const CHECKS_PER_INTERVAL: u64 = 20;

#[derive(Default)]
pub(super) struct Pacer {
    /// Oldest first.
    samples_us: VecDeque<u64>,
}

impl Pacer {
    /// Returns the new interval. It follows the median, so a short burst does not lengthen it.
    pub fn record_check(&mut self, duration_us: u64) -> u64 {
        if self.samples_us.len() == SAMPLE_COUNT {
            self.samples_us.pop_front();
        }
        self.samples_us.push_back(duration_us);
        let mut samples_us = Vec::from(self.samples_us.clone());
        let (_, median_us, _) = samples_us.select_nth_unstable(self.samples_us.len() / 2);
        CHECKS_PER_INTERVAL * *median_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_lasting_contention_but_not_a_burst() {
        let mut pacer = Pacer::default();
        for (check_us, check_count, expected_check_us) in
            [(1_000, 200, 1_000), (50_000, 40, 1_000), (4_000, 100, 4_000), (1_000, 100, 1_000)]
        {
            let intervals_us = (0..check_count).map(|_| pacer.record_check(check_us));
            assert_eq!(intervals_us.last(), Some(CHECKS_PER_INTERVAL * expected_check_us));
        }
    }
}
