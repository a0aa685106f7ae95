//! Tells from the matchers' answers whether they are busy, and whether an overload is sustained.

use std::time::Duration;

use bexley_types::{MonotonicTime, compute_fault_limit};

/// The weight of the past in the mean ack latency, in acks.
const LATENCY_SAMPLE_COUNT: u32 = 64;
/// About twice the ack latency of matchers that are near each other and have spare capacity.
const MIN_BUSY_LATENCY: Duration = Duration::from_millis(50);
/// While the matchers are busy, submissions are taken at most this often. That adds up to 4% to the
/// latency, and saves most packets and wake-ups.
const WRITE_INTERVAL: Duration = Duration::from_millis(1);
/// A matcher's overload has ended once it has refused nothing for this long.
pub const OVERLOAD_GAP: Duration = Duration::from_secs(1);

pub struct Congestion {
    ack_latency: Duration,
    /// By link index, the times of the first and the last refusal of its overload.
    overloads: Vec<Option<(MonotonicTime, MonotonicTime)>>,
}

impl Congestion {
    pub fn new(link_count: usize) -> Self {
        Self { ack_latency: Duration::ZERO, overloads: vec![None; link_count] }
    }

    pub fn record_ack(&mut self, latency: Duration) {
        self.ack_latency =
            (self.ack_latency * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT;
    }

    /// Longer intervals gained nothing on separate machines; see `journal/order-path-model.md`.
    pub fn get_write_interval(&self) -> Option<Duration> {
        (self.ack_latency >= MIN_BUSY_LATENCY).then_some(WRITE_INTERVAL)
    }

    pub fn record_overload(&mut self, link_index: usize, now: MonotonicTime) {
        let overload = &mut self.overloads[link_index];
        let current = overload.filter(|(_, last_at)| now - *last_at < OVERLOAD_GAP);
        *overload = Some((current.map_or(now, |(first_at, _)| first_at), now));
    }

    /// Returns whether more than f matchers, and so an honest one, have been refusing for
    /// `min_duration`.
    pub fn is_overloaded(&self, min_duration: Duration, now: MonotonicTime) -> bool {
        let is_sustained = |(first_at, last_at): &&(MonotonicTime, MonotonicTime)| {
            *last_at - *first_at >= min_duration && now - *last_at < OVERLOAD_GAP
        };
        let sustained_count = self.overloads.iter().flatten().filter(is_sustained).count();
        sustained_count > compute_fault_limit(self.overloads.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overload_needs_more_than_f_matchers_that_keep_refusing() {
        let (mut congestion, start) = (Congestion::new(4), MonotonicTime(0));
        let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut refuse_at = |link_index, milliseconds| {
            congestion.record_overload(link_index, get_time(milliseconds));
            congestion.is_overloaded(Duration::from_secs(1), get_time(milliseconds))
        };
        let refusals = [(0, 0), (1, 0), (0, 900), (1, 900), (0, 1_000), (1, 1_000), (1, 2_000)];
        let verdicts = refusals.map(|(link_index, time)| refuse_at(link_index, time));
        assert_eq!(verdicts, [false, false, false, false, false, true, false]);
    }
}
