//! Derives the block interval, and whether rounds overlap, from this node's measurements.
//!
//! Each block costs every member the same few checks. A check's elapsed time includes its wait for
//! a core, so it grows with the members per core but, unlike a round, not with their distance.
//! Across regions, the quorum's slowest machines set the latency, and a leader's checks do not show
//! their load. The interval then follows the blocks' queueing delay. See `journal/pacing.md`.

use std::collections::VecDeque;

use bexley_types::{MAX_TRANSACTIONS_PER_BLOCK, MILLISECOND_US, MonotonicTime, View, Vote};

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
/// For one server, the sum of half an interval and the queueing delay is least at a ratio of 3.4. But a lasting
/// load also raises the base latency, which hides a part of the delay. See `journal/delay-based-pacing.md`.
const QUEUEING_DELAYS_PER_INTERVAL: u64 = 7;
/// Several terms, so that the base latency does not depend on one leader.
const LATENCY_SAMPLE_COUNT: usize = 256;
/// Above 0, because a paused node receives proposals and their finalizations together.
const BASE_LATENCY_PERCENTILE: usize = 5;
/// The interval's range, of the base latency. Noise keeps 1,000 validators at the upper limit, so that is their
/// measured optimum. See `journal/transaction-headroom.md`.
const INTERVAL_PERCENTS: [u64; 2] = [12, 55];
/// Each block moves the interval by this fraction of its distance from the target.
const SMOOTHING_DIVISOR: u64 = 32;
/// A queueing delay below this fraction of the interval counts as none.
const UNDELAYED_DIVISOR: u64 = 16;
/// Each block in a row with no delay, or with one above the interval, doubles the step up to this many
/// times. The interval thus follows the start or the end of a burst within ten blocks.
const MAX_STREAK_COUNT: u32 = 4;
/// Below this percentile of the recent intervals, steps do not double: under a lasting load, the interval
/// would oscillate across its range. A burst of up to 192 blocks does not raise it.
const USUAL_INTERVAL_PERCENTILE: usize = 25;
const INTERVAL_SAMPLE_COUNT: usize = 256;
/// A leader on a slow machine exceeds the chain's recent intervals by at most this fraction.
const MAX_EXCESS_DIVISOR: u64 = 10;
/// At the recent rate of transactions, an interval collects at most this many.
const TARGET_TRANSACTION_COUNT: u64 = MAX_TRANSACTIONS_PER_BLOCK as u64 * 5 / 8;
const RATE_SAMPLE_COUNT: usize = 8;
/// Transactions shorten the interval to this at most: 16,000 a second drain a stall's backlog in half of the
/// stall's time, and a flood still leaves the members time for fills. See `journal/transaction-headroom.md`.
const BACKLOG_INTERVAL_US: u64 = 64 * MILLISECOND_US;

/// A percentile of the newest `SAMPLE_COUNT` samples, or 0 without any.
#[derive(Default)]
struct MovingPercentile<const SAMPLE_COUNT: usize, const PERCENTILE: usize> {
    /// Oldest first.
    samples_us: VecDeque<u64>,
    value_us: u64,
}

type MovingMedian<const SAMPLE_COUNT: usize> = MovingPercentile<SAMPLE_COUNT, 50>;

impl<const SAMPLE_COUNT: usize, const PERCENTILE: usize>
    MovingPercentile<SAMPLE_COUNT, PERCENTILE>
{
    fn record_sample(&mut self, sample_us: u64) {
        if self.samples_us.len() == SAMPLE_COUNT {
            self.samples_us.pop_front();
        }
        self.samples_us.push_back(sample_us);
        let mut samples_us = Vec::from(self.samples_us.clone());
        let index = samples_us.len() * PERCENTILE / 100;
        self.value_us = *samples_us.select_nth_unstable(index).1;
    }
}

/// Derives an interval from the time between each proposal and its finalization. The excess over the
/// fastest recent blocks is the queueing delay of the whole committee, which every member observes.
///
/// Faulty members can delay blocks, but the interval stays below the base latency, so they can
/// at most turn pipelining off.
#[derive(Default)]
struct DelayController {
    last_view: View,
    base_latency: MovingPercentile<LATENCY_SAMPLE_COUNT, BASE_LATENCY_PERCENTILE>,
    interval_us: u64,
    usual_interval: MovingPercentile<INTERVAL_SAMPLE_COUNT, USUAL_INTERVAL_PERCENTILE>,
    /// The blocks in a row that had no queueing delay, and that had a long one.
    streak_counts: [u32; 2],
}

impl DelayController {
    fn record_latency(&mut self, latency_us: u64) {
        self.base_latency.record_sample(latency_us);
        let base_us = self.base_latency.value_us;
        let [min_us, max_us] = INTERVAL_PERCENTS.map(|percent| base_us * percent / 100);
        let (interval_us, delay_us) = (self.interval_us, latency_us.saturating_sub(base_us));
        let extends_streaks = [delay_us * UNDELAYED_DIVISOR <= interval_us, delay_us > interval_us];
        for (count, extends_streak) in self.streak_counts.iter_mut().zip(extends_streaks) {
            *count = if extends_streak { (*count + 1).min(MAX_STREAK_COUNT) } else { 0 };
        }
        let target_us =
            (QUEUEING_DELAYS_PER_INTERVAL * delay_us).clamp(interval_us / 2, 2 * interval_us);
        let step_toward_target = |divisor| (interval_us * (divisor - 1) + target_us) / divisor;
        let floor_us = match self.usual_interval.samples_us.len() {
            INTERVAL_SAMPLE_COUNT => {
                step_toward_target(SMOOTHING_DIVISOR).min(self.usual_interval.value_us)
            }
            _ => 0,
        };
        let divisor = SMOOTHING_DIVISOR >> self.streak_counts.iter().sum::<u32>();
        self.interval_us = step_toward_target(divisor).max(floor_us).clamp(min_us, max_us);
        self.usual_interval.record_sample(self.interval_us);
    }
}

pub(super) struct Pace {
    /// The least time between two proposals of this node.
    pub block_interval_us: u64,
    /// The longest time that this node, as leader, waits for its parent block to be final.
    pub finality_wait_us: u64,
}

impl Pace {
    /// Returns the interval that follows a block with `transaction_count` transactions.
    pub fn get_interval_after_us(&self, transaction_count: usize) -> u64 {
        match transaction_count {
            MAX_TRANSACTIONS_PER_BLOCK => (self.block_interval_us / 2).min(BACKLOG_INTERVAL_US),
            _ => self.block_interval_us,
        }
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    checks: MovingMedian<CHECK_SAMPLE_COUNT>,
    intervals: MovingMedian<BLOCK_SAMPLE_COUNT>,
    /// From a view's notarization to its finalization.
    finalize_rounds: MovingMedian<CHECK_SAMPLE_COUNT>,
    /// The last notarized views, oldest first, and when their certificates arrived.
    notarizations: VecDeque<(View, MonotonicTime)>,
    delays: DelayController,
    /// The interval and the transaction count of the last final blocks, oldest first.
    transaction_samples: VecDeque<(u64, u64)>,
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

    /// `latency_us` separates the arrivals of the proposal of `view` and of its finalization. Only a
    /// view's first call counts.
    pub fn record_latency(&mut self, view: View, latency_us: u64) {
        if view > self.delays.last_view {
            self.delays.last_view = view;
            self.delays.record_latency(latency_us);
        }
    }

    /// Another epoch has other routes, and so another base latency.
    pub fn start_epoch(&mut self) {
        self.delays = DelayController::default();
    }

    /// `interval_us` separates the timestamps of a final block with payloads and its parent.
    pub fn record_block(&mut self, interval_us: u64) {
        self.intervals.record_sample(interval_us);
    }

    /// `interval_us` separates the timestamps of a final block and its parent.
    pub fn record_transactions(&mut self, interval_us: u64, transaction_count: usize) {
        if self.transaction_samples.len() == RATE_SAMPLE_COUNT {
            self.transaction_samples.pop_front();
        }
        self.transaction_samples.push_back((interval_us, transaction_count as u64));
    }

    /// Returns the longest interval that leaves a block room for a rise in the rate of transactions.
    fn compute_max_interval_us(&self) -> u64 {
        let samples = self.transaction_samples.iter();
        let duration_us = samples.clone().fold(0, |sum_us: u64, it| sum_us.saturating_add(it.0));
        let transaction_count = samples.map(|it| it.1).sum();
        (duration_us.saturating_mul(TARGET_TRANSACTION_COUNT).checked_div(transaction_count))
            .map_or(u64::MAX, |interval_us| interval_us.max(BACKLOG_INTERVAL_US))
    }

    /// A mesh has no samples, so it keeps the values of `config`.
    pub fn compute_pace(&self, config: &ChainConfig, is_wide_area: bool) -> Pace {
        let max_us = self.compute_max_interval_us();
        let (recent_us, check_us) = (self.intervals.value_us, self.checks.value_us);
        if is_wide_area {
            let block_interval_us = (self.delays.interval_us)
                .max(WIDE_AREA_CHECKS_PER_INTERVAL * check_us)
                .min(max_us)
                .max(config.min_block_interval_us);
            return Pace { block_interval_us, finality_wait_us: 0 };
        }
        let own_us = (CHECKS_PER_INTERVAL * check_us).max(config.min_block_interval_us);
        let limit_us = recent_us.saturating_add(recent_us / MAX_EXCESS_DIVISOR);
        let block_interval_us = own_us.min(limit_us).min(max_us).max(config.min_block_interval_us);
        // Such a round waits for the network, so the cores are free for the next block.
        let overlaps_rounds = self.finalize_rounds.value_us > own_us;
        let finality_wait_us = if overlaps_rounds { 0 } else { config.max_finality_wait_us };
        Pace { block_interval_us, finality_wait_us }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{BlockHeight, BlockReference, Digest, MILLISECOND_US};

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
            let Pace { block_interval_us, finality_wait_us } = pacer.compute_pace(&config, false);
            assert_eq!([block_interval_us, finality_wait_us], expected_us, "{name}");
        }
    }

    /// Feeds the pacer the latency of each block, from its index and the interval five blocks before.
    /// Returns the range of the intervals in the second half, in ms.
    fn run_wide_area_blocks(compute_latency_us: impl Fn(u64, u64) -> u64) -> [u64; 2] {
        let (mut pacer, config) = (Pacer::default(), ChainConfig::for_settlement());
        pacer.record_check(1_500);
        let mut intervals_us = vec![100_000; 5];
        for index in 0..2_000 {
            pacer.record_latency(
                View(index + 1),
                compute_latency_us(index, intervals_us[index as usize]),
            );
            intervals_us.push(pacer.compute_pace(&config, true).block_interval_us);
        }
        let steady_us = intervals_us.split_off(1_000).into_iter();
        [steady_us.clone().min(), steady_us.max()].map(|us| us.unwrap() / MILLISECOND_US)
    }

    /// The mean queueing delay is that of one server that needs `service_us` for a block.
    fn compute_loaded_latency_us(index: u64, interval_us: u64, service_us: u64) -> u64 {
        let mean_delay_us = service_us.pow(2) / interval_us.saturating_sub(service_us).max(5_000);
        170_000 + mean_delay_us * (index * 7 % 11) / 5
    }

    #[test]
    fn the_wide_area_interval_follows_the_committees_load_and_not_the_leaders() {
        // The least mean latency is at 2.4 times `service_us`. These intervals add at most 4 ms to it.
        for (service_us, expected_ms) in [(5_000, 25..=25), (20_000, 56..=68), (45_000, 92..=93)] {
            let range_ms = run_wide_area_blocks(|index, interval_us| {
                compute_loaded_latency_us(index, interval_us, service_us)
            });
            assert!(
                range_ms.iter().all(|it| expected_ms.contains(it)),
                "{service_us} {range_ms:?}"
            );
        }
    }

    #[test]
    fn the_wide_area_interval_follows_a_burst_within_ten_blocks() {
        let (mut pacer, config) = (Pacer::default(), ChainConfig::for_settlement());
        let mut views = (1..).map(View);
        for (block_count, latency_us, expected_us) in [
            (1, 2_000_000, 240_000),
            (20, 170_000, 25_000),
            (10, 400_000, 93_500),
            (10, 170_000, 25_000),
        ] {
            views.by_ref().take(block_count).for_each(|it| pacer.record_latency(it, latency_us));
            assert_eq!(pacer.compute_pace(&config, true).block_interval_us, expected_us);
        }
    }

    #[test]
    fn a_few_undelayed_blocks_do_not_collapse_the_interval_of_a_loaded_committee() {
        let [min_ms, max_ms] = run_wide_area_blocks(|index, interval_us| match index % 20 {
            0..5 => 170_000,
            _ => compute_loaded_latency_us(index, interval_us, 30_000),
        });
        assert!(max_ms < min_ms * 3 / 2, "min_ms {min_ms}, max_ms {max_ms}");
    }

    #[test]
    fn transactions_shorten_a_long_interval_until_a_block_has_room() {
        let (mut pacer, config) = (Pacer::default(), ChainConfig::for_settlement());
        for view in 1..100 {
            pacer.record_latency(View(view), if view % 10 == 1 { 400_000 } else { 700_000 });
        }
        for (transactions_per_second, expected_us) in
            [(0, 220_000), (2_000, 220_000), (5_000, 128_000), (20_000, 64_000), (0, 220_000)]
        {
            (0..RATE_SAMPLE_COUNT)
                .for_each(|_| pacer.record_transactions(50_000, transactions_per_second / 20));
            let pace = pacer.compute_pace(&config, true);
            assert_eq!(pace.get_interval_after_us(MAX_TRANSACTIONS_PER_BLOCK - 1), expected_us);
            assert!(pace.get_interval_after_us(MAX_TRANSACTIONS_PER_BLOCK) <= 64_000);
        }
    }

    #[test]
    fn outliers_hardly_move_the_wide_area_interval() {
        let range_ms = run_wide_area_blocks(|index, _| match index % 50 {
            0 => 0,
            5 | 15 | 25 | 35 | 45 => 5_000_000,
            _ => 170_000,
        });
        assert_eq!(range_ms, [25, 25]);
    }

    #[test]
    fn delayed_blocks_lengthen_the_interval_only_up_to_its_limit() {
        let range_ms =
            run_wide_area_blocks(|index, _| if index % 10 == 0 { 170_000 } else { 5_000_000 });
        assert!(range_ms[0] > 88 && range_ms[1] == 93, "{range_ms:?}");
    }
}
