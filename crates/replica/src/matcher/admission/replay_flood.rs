//! Detects a flood of requests that reach the log and do not execute, and so cost no allowance.
//!
//! A client that leaves a matcher resends its whole window, so honest replays grow with the throughput.
//! Inspecting every request for those would slow admission, and cause further resends.

use bexley_types::{MonotonicTime, SECOND_US};

/// The tolerated unexecuted actions a second, in addition to a part of the executed ones.
const MIN_ACTIONS_PER_SECOND: u64 = 1_000;
const EXECUTED_ACTIONS_PER_UNEXECUTED: u64 = 4;
const MAX_BACKLOG_US: u64 = 3 * SECOND_US;

#[derive(Default)]
pub(super) struct ReplayFloodDetector {
    /// A leaky bucket of the unexecuted actions.
    drained_at: MonotonicTime,
    /// The executed actions of the current second of activity, and of the previous one.
    executed_counts: [u64; 2],
    period_ends_at: MonotonicTime,
}

impl ReplayFloodDetector {
    pub fn is_flooded(&self, now: MonotonicTime) -> bool {
        self.drained_at.get_us_since(now) > SECOND_US
    }

    pub fn record_actions(
        &mut self,
        now: MonotonicTime,
        executed_count: u64,
        unexecuted_count: u64,
    ) {
        if now >= self.period_ends_at {
            self.executed_counts = [0, self.executed_counts[0]];
            self.period_ends_at = now.add_us(SECOND_US);
        }
        self.executed_counts[0] += executed_count;
        let executed_rate = self.executed_counts[0].max(self.executed_counts[1]);
        let rate = MIN_ACTIONS_PER_SECOND + executed_rate / EXECUTED_ACTIONS_PER_UNEXECUTED;
        let drained_at = now.max(self.drained_at).add_us(unexecuted_count * SECOND_US / rate);
        self.drained_at = drained_at.min(now.add_us(MAX_BACKLOG_US));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resent_window_is_a_flood_only_in_a_quiet_log() {
        for (executed_count, expected) in [(0, true), (10_000, true), (200_000, false)] {
            let (mut detector, now) = (ReplayFloodDetector::default(), MonotonicTime(SECOND_US));
            detector.record_actions(MonotonicTime(0), executed_count, 0);
            detector.record_actions(now, 0, 30_000);
            assert_eq!(detector.is_flooded(now), expected, "{executed_count}");
            assert!(!detector.is_flooded(now.add_us(MAX_BACKLOG_US - SECOND_US)));
        }
    }
}
