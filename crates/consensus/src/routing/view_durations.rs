//! Tells a leader whether it finalizes blocks more slowly than recent leaders did.
//!
//! A slow machine delays every block of its term, so such a leader ends its term early. See
//! `journal/latency-under-load.md` for a grid, and `journal/order-path-latency.md` for a mesh.

use std::collections::VecDeque;

const SAMPLE_COUNT: usize = 64;
const MIN_OWN_SAMPLE_COUNT: usize = 2;
const MIN_OWN_MEDIAN_SAMPLE_COUNT: usize = 8;

fn compute_median<'a>(samples_us: impl IntoIterator<Item = &'a u64>) -> u64 {
    let mut samples_us: Vec<_> = samples_us.into_iter().copied().collect();
    let middle_index = samples_us.len() / 2;
    *samples_us.select_nth_unstable(middle_index).1
}

/// A grid's samples run from a proposal to its finalization, and a mesh's between notarizations.
#[derive(Default)]
pub(crate) struct ViewDurations {
    /// Of other members' blocks, oldest first.
    other_samples_us: VecDeque<u64>,
    /// Of this node's blocks since the last other one.
    own_samples_us: Vec<u64>,
}

impl ViewDurations {
    pub fn record_duration(&mut self, duration_us: u64, is_own_block: bool) {
        if is_own_block {
            self.own_samples_us.push(duration_us);
            self.own_samples_us.truncate(SAMPLE_COUNT);
            return;
        }
        self.own_samples_us.clear();
        if self.other_samples_us.len() == SAMPLE_COUNT {
            self.other_samples_us.pop_front();
        }
        self.other_samples_us.push_back(duration_us);
    }

    /// Returns whether this node's mean exceeds both `min_duration_us` and `percent` of the others' median.
    pub fn is_slow_leader(&self, min_duration_us: u64, percent: u64) -> bool {
        let own_count = self.own_samples_us.len();
        if own_count < MIN_OWN_SAMPLE_COUNT || self.other_samples_us.len() < SAMPLE_COUNT {
            return false;
        }
        let mean_us = self.own_samples_us.iter().sum::<u64>() / own_count as u64;
        mean_us > min_duration_us.max(compute_median(&self.other_samples_us) * percent / 100)
    }

    /// Returns whether this node's median exceeds the others' by a quarter, which jitter does not.
    pub fn is_much_slower_leader(&self) -> bool {
        self.own_samples_us.len() >= MIN_OWN_MEDIAN_SAMPLE_COUNT
            && self.other_samples_us.len() == SAMPLE_COUNT
            && compute_median(&self.own_samples_us) > compute_median(&self.other_samples_us) * 5 / 4
    }
}
