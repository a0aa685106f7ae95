//! Tells a leader whether it finalizes blocks more slowly than recent leaders did.
//!
//! Every vote passes through the leader, so a slow machine delays every block of its term. Such a
//! leader ends its term early (journal/latency-under-load.md).

use std::collections::VecDeque;

const SAMPLE_COUNT: usize = 64;
const MIN_OWN_SAMPLE_COUNT: usize = 2;

/// Each sample is the time from a proposal to its finalization.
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

    /// Returns whether this node's mean exceeds both the others' median and `min_duration_us`.
    pub fn is_slow_leader(&self, min_duration_us: u64) -> bool {
        let own_count = self.own_samples_us.len();
        if own_count < MIN_OWN_SAMPLE_COUNT || self.other_samples_us.len() < SAMPLE_COUNT {
            return false;
        }
        let mut other_samples_us = Vec::from(self.other_samples_us.clone());
        let (_, median_us, _) = other_samples_us.select_nth_unstable(SAMPLE_COUNT / 2);
        let mean_us = self.own_samples_us.iter().sum::<u64>() / own_count as u64;
        mean_us > min_duration_us.max(*median_us)
    }
}
