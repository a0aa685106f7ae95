//! Derives the block interval, and whether rounds overlap, from this node's measurements.
//!
//! Each block costs every member the same few checks. A check's elapsed time includes its wait for
//! a core, so it grows with the members per core but, unlike a round, not with their distance.
//! See `journal/pacing.md`.

use std::collections::VecDeque;

use bexley_types::{MonotonicTime, View, Vote};

use crate::ChainConfig;

/// Over a minute, so that neither a burst nor a checkpoint lengthens the interval.
const CHECK_SAMPLE_COUNT: usize = 1_024;
const BLOCK_SAMPLE_COUNT: usize = 64;
/// When rounds overlap, a finalization can follow the next notarizations.
const NOTARIZATION_COUNT: usize = 4;
/// Consensus then takes about a third of each core.
const CHECKS_PER_INTERVAL: u64 = 20;
/// Across regions, the members' work for a block overlaps the propagation of others.
const WIDE_AREA_CHECKS_PER_INTERVAL: u64 = 10;
/// Pipelining gains only while the cores have time to spare, so up to one round, the interval is the square
/// of a check's time over this: 32 ms at 2 ms, and 128 at 4. See `journal/pipelined-blocks.md`.
const CONTENTION_UNIT_US: u64 = 125;
/// A leader on a slow machine exceeds the chain's recent intervals by at most this fraction.
const MAX_EXCESS_DIVISOR: u64 = 10;

/// The median of the newest `SAMPLE_COUNT` samples, or 0 without any.
#[derive(Default)]
struct MovingMedian<const SAMPLE_COUNT: usize> {
    /// Oldest first.
    samples_us: VecDeque<u64>,
    median_us: u64,
}

impl<const SAMPLE_COUNT: usize> MovingMedian<SAMPLE_COUNT> {
    fn record_sample(&mut self, sample_us: u64) {
        if self.samples_us.len() == SAMPLE_COUNT {
            self.samples_us.pop_front();
        }
        self.samples_us.push_back(sample_us);
        let mut samples_us = Vec::from(self.samples_us.clone());
        self.median_us = *samples_us.select_nth_unstable(self.samples_us.len() / 2).1;
    }
}

pub(super) struct Pace {
    /// The least time between two proposals of this node.
    pub block_interval_us: u64,
    /// The longest time that this node, as leader, waits for its parent block to be final.
    pub finality_wait_us: u64,
}

#[derive(Default)]
pub(super) struct Pacer {
    checks: MovingMedian<CHECK_SAMPLE_COUNT>,
    intervals: MovingMedian<BLOCK_SAMPLE_COUNT>,
    /// From a view's notarization to its finalization.
    finalize_rounds: MovingMedian<CHECK_SAMPLE_COUNT>,
    /// The last notarized views, oldest first, and when their certificates arrived.
    notarizations: VecDeque<(View, MonotonicTime)>,
}

impl Pacer {
    pub fn record_check(&mut self, duration_us: u64) {
        self.checks.record_sample(duration_us);
    }

    pub fn record_certificate(&mut self, vote: &Vote, received_at: MonotonicTime) {
        if let Vote::Notarize(block) = vote {
            if self.notarizations.len() == NOTARIZATION_COUNT {
                self.notarizations.pop_front();
            }
            self.notarizations.push_back((block.view, received_at));
        } else if let Vote::Finalize(block) = vote
            && let Some(&(_, notarized_at)) =
                self.notarizations.iter().find(|it| it.0 == block.view)
        {
            self.finalize_rounds.record_sample(received_at.get_us_since(notarized_at));
        }
    }

    /// `interval_us` separates the timestamps of a final block with payloads and its parent.
    pub fn record_block(&mut self, interval_us: u64) {
        self.intervals.record_sample(interval_us);
    }

    /// A mesh has no samples, so it keeps the values of `config`. `wide_area_round_us` is `None` in one site.
    pub fn compute_pace(&self, config: &ChainConfig, wide_area_round_us: Option<u64>) -> Pace {
        let (recent_us, check_us) = (self.intervals.median_us, self.checks.median_us);
        let is_wide_area = wide_area_round_us.is_some();
        let own_us = match wide_area_round_us {
            Some(round_us) => (check_us.saturating_mul(check_us) / CONTENTION_UNIT_US)
                .min(round_us)
                .max(WIDE_AREA_CHECKS_PER_INTERVAL * check_us),
            None => CHECKS_PER_INTERVAL * check_us,
        };
        let own_us = own_us.max(config.min_block_interval_us);
        let limit_us = recent_us.saturating_add(recent_us / MAX_EXCESS_DIVISOR);
        // Nothing else paces the first pipelined blocks.
        let limit_us = if is_wide_area && recent_us == 0 { own_us } else { limit_us };
        let block_interval_us = own_us.min(limit_us).max(config.min_block_interval_us);
        // Such a round waits for the network, so the cores are free for the next block.
        let overlaps_rounds = is_wide_area || self.finalize_rounds.median_us > own_us;
        let finality_wait_us = if overlaps_rounds { 0 } else { config.max_finality_wait_us };
        Pace { block_interval_us, finality_wait_us }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{BlockHeight, BlockReference, Digest};

    use super::*;

    #[test]
    fn the_pace_follows_lasting_contention_and_distance_but_not_a_burst() {
        let (mut pacer, config) = (Pacer::default(), ChainConfig::for_settlement());
        let mut views = (1..).map(View);
        for (name, block_count, [check_us, round_us, chain_interval_us], expected_us) in [
            ("dedicated cores", 1_000, [1_000, 12_000, 30_000], [25_000, 100_000]),
            ("a burst", 300, [50_000, 200_000, 300_000], [25_000, 100_000]),
            ("shared cores", 1_000, [4_000, 27_000, 80_000], [80_000, 100_000]),
            ("one slow machine", 1_000, [9_000, 27_000, 80_000], [88_000, 100_000]),
            ("three regions", 1_000, [1_000, 150_000, 170_000], [25_000, 0]),
        ] {
            for view in views.by_ref().take(block_count) {
                let block = BlockReference { view, height: BlockHeight(0), digest: Digest::ZERO };
                pacer.record_certificate(&Vote::Notarize(block), MonotonicTime(0));
                pacer.record_certificate(&Vote::Finalize(block), MonotonicTime(round_us));
                pacer.record_check(check_us);
                pacer.record_block(chain_interval_us);
            }
            let Pace { block_interval_us, finality_wait_us } = pacer.compute_pace(&config, None);
            assert_eq!([block_interval_us, finality_wait_us], expected_us, "{name}");
        }
    }

    #[test]
    fn a_wide_area_leader_pipelines_only_while_checks_are_fast() {
        for (check_us, expected_us) in
            [(1_500, 25_000), (4_000, 128_000), (8_000, 170_000), (30_000, 300_000)]
        {
            let mut pacer = Pacer::default();
            pacer.record_check(check_us);
            let pace = pacer.compute_pace(&ChainConfig::for_settlement(), Some(170_000));
            assert_eq!([pace.block_interval_us, pace.finality_wait_us], [expected_us, 0]);
        }
    }
}
