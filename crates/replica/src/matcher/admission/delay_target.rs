//! How much queueing delay the window permits in the order log.
//!
//! The log's throughput approaches its capacity only at a multiple of its latency without load. Where
//! that latency is high or uneven, as on shared hosts, a fixed target leaves processors idle while orders
//! are refused. See `journal/adaptive-delay-target.md`.

use bexley_types::{MILLISECOND_US, MonotonicTime};

/// Near the capacity of a fast log, blocks are large and take this much longer than small ones.
const MIN_TARGET_US: u64 = 60 * MILLISECOND_US;
/// Three full blocks take about as long at 300,000 actions/s, so a larger pipeline adds no throughput.
const MAX_TARGET_US: u64 = 320 * MILLISECOND_US;
/// A shorter backlog is a burst, whose cancels need small blocks.
const LASTING_BACKLOG_US: u64 = 500 * MILLISECOND_US;
/// The target's change in each ms of a lasting backlog. They balance at a utilization of 75%.
/// At 90%, the cancels of an overload took half as long again.
const IDLE_RISE_NS_PER_MS: u64 = 630_000;
const BUSY_FALL_NS_PER_MS: u64 = 210_000;
/// The same without such a backlog.
const CALM_FALL_NS_PER_MS: u64 = 40_000;

/// What a matcher's orders wait for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Bottleneck {
    /// No order waits, or the log is stalled.
    #[default]
    None,
    /// This matcher's execution, its signature checks or a rate limit. A larger window would only add latency.
    Processors,
    /// The network or the other matchers, which carry more in larger blocks.
    Window,
}

#[derive(Default)]
pub(super) struct DelayTarget {
    /// Since `updated_at`.
    bottleneck: Bottleneck,
    updated_at: MonotonicTime,
    /// The time with waiting orders, less half of the time without. A block's results can empty the queue
    /// for a moment while the clients still have a backlog.
    backlog_us: u64,
    /// The excess over `MIN_TARGET_US`.
    increase_ns: u64,
}

impl DelayTarget {
    pub fn get_delay_us(&self) -> u64 {
        MIN_TARGET_US + self.get_increase_us()
    }

    pub fn get_increase_us(&self) -> u64 {
        self.increase_ns / 1_000
    }

    pub fn is_backlog_lasting(&self) -> bool {
        self.backlog_us >= LASTING_BACKLOG_US
    }

    pub fn record_bottleneck(&mut self, now: MonotonicTime, bottleneck: Bottleneck) {
        let elapsed_us = now.get_us_since(std::mem::replace(&mut self.updated_at, now));
        let previous = std::mem::replace(&mut self.bottleneck, bottleneck);
        let (rise_ns_per_ms, fall_ns_per_ms) = match (previous, self.is_backlog_lasting()) {
            (Bottleneck::Window, true) => (IDLE_RISE_NS_PER_MS, 0),
            (Bottleneck::Processors, true) => (0, BUSY_FALL_NS_PER_MS),
            _ => (0, CALM_FALL_NS_PER_MS),
        };
        let scale_rate = |ns_per_ms: u64| elapsed_us.saturating_mul(ns_per_ms) / MILLISECOND_US;
        self.increase_ns = (self.increase_ns + scale_rate(rise_ns_per_ms))
            .saturating_sub(scale_rate(fall_ns_per_ms))
            .min(1_000 * (MAX_TARGET_US - MIN_TARGET_US));
        self.backlog_us = match previous {
            Bottleneck::None => self.backlog_us.saturating_sub(elapsed_us / 2),
            _ => (self.backlog_us + elapsed_us).min(LASTING_BACKLOG_US * 3 / 2),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::{Bottleneck::*, *};

    /// Repeats `cycle`, with 1 ms for each element. Returns the target in ms.
    fn run_cycles(target: &mut DelayTarget, duration_ms: usize, cycle: &[Bottleneck]) -> u64 {
        for bottleneck in cycle.iter().cycle().take(duration_ms) {
            target.record_bottleneck(target.updated_at.add_us(MILLISECOND_US), *bottleneck);
        }
        target.get_delay_us() / MILLISECOND_US
    }

    #[test]
    fn the_target_rises_only_for_a_lasting_backlog_with_idle_processors() {
        let target = &mut DelayTarget::default();
        assert_eq!(run_cycles(target, 450, &[Window]), 60);
        assert_eq!(run_cycles(target, 1_000, &[None]), 60);
        assert_eq!(run_cycles(target, 5_000, &[Processors]), 60);
        assert_eq!(run_cycles(target, 600, &[Window, Processors, None]), 136);
        assert_eq!(run_cycles(target, 1_000, &[Window]), 320);
        assert_eq!(run_cycles(target, 4_000, &[Processors]), 60);
        assert_eq!(run_cycles(target, 1_000, &[Window]), 320);
        assert_eq!(run_cycles(target, 6_600, &[None]), 60);
    }
}
