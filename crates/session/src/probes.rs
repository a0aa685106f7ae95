//! How long a link may be silent before it gets a status probe.
//!
//! A probe costs as many packets as a request. With fixed intervals, 10,000 connections would
//! multiply their traffic exactly when acks are late, and so make them later.

use std::time::Duration;

use crate::link::Link;

/// Also the interval of a link that is unusable, so that it returns soon.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// An answer is overdue after this many times the average latency.
const OVERDUE_FACTOR: u32 = 3;
/// The reciprocal of a new sample's weight in the average.
const SMOOTHING_FACTOR: u32 = 8;

pub struct ProbeSchedule {
    silence_timeout: Duration,
    average_latency: Duration,
}

impl ProbeSchedule {
    pub fn new(silence_timeout: Duration) -> Self {
        Self { silence_timeout, average_latency: Duration::ZERO }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let sample = latency.min(self.silence_timeout);
        self.average_latency =
            (self.average_latency * (SMOOTHING_FACTOR - 1) + sample) / SMOOTHING_FACTOR;
    }

    /// `oldest_wait` is that of the client's oldest request, if it has one.
    pub fn get_interval(&self, link: &Link, oldest_wait: Option<Duration>) -> Duration {
        match oldest_wait {
            Some(_) if !link.is_usable => MIN_INTERVAL,
            Some(_) if link.has_unanswered_request() => (self.average_latency * OVERDUE_FACTOR)
                .min(self.silence_timeout / 2)
                .max(MIN_INTERVAL),
            // A failover is likely, and should skip every silent matcher at once.
            Some(wait) if wait >= self.silence_timeout / 2 => self.silence_timeout / 2,
            _ => IDLE_INTERVAL,
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::MonotonicTime;

    use super::*;

    #[test]
    fn late_acks_make_probes_rarer() {
        let [idle, mut busy] = [0, 1].map(|index| Link::new(index, MonotonicTime(0)));
        busy.record_request(MonotonicTime(0));
        let mut schedule = ProbeSchedule::new(Duration::from_millis(500));
        for (latency_ms, expected_ms) in [(10, [1_000, 50]), (60, [1_000, 179]), (900, [250, 250])]
        {
            let latency = Duration::from_millis(latency_ms);
            (0..100).for_each(|_| schedule.record_latency(latency));
            let get_interval_ms = |link| schedule.get_interval(link, Some(latency)).as_millis();
            assert_eq!([&idle, &busy].map(get_interval_ms), expected_ms);
        }
    }
}
