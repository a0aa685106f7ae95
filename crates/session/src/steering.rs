//! Moves accounts from slow or distant matchers to those whose acks arrive soonest.
//!
//! A matcher that gets more than it can serve becomes slow itself, so the load spreads again as it
//! grows. See `journal/client-steering.md`.

use std::time::Duration;

use bexley_types::{MonotonicTime, compute_fault_limit};

/// Each period's mean has half the weight in a link's estimate.
const PERIOD: Duration = Duration::from_millis(250);
/// An estimate is dropped after this many periods without an ack.
const MAX_IDLE_PERIOD_COUNT: u32 = 8;
/// One selection in this many stays on its slow link, which keeps that link's estimate current.
const SELECTIONS_PER_SAMPLE: u64 = 64;

#[derive(Clone, Default)]
struct LinkLatency {
    estimate: Option<Duration>,
    /// That of the newest ack. It shows a queue long before `estimate` does.
    last_latency: Duration,
    period_sum: Duration,
    period_count: u32,
    idle_period_count: u32,
    is_slow: bool,
}

impl LinkLatency {
    fn finish_period(&mut self) {
        let count = std::mem::take(&mut self.period_count);
        match std::mem::take(&mut self.period_sum).checked_div(count) {
            Some(mean) => {
                self.estimate = Some((self.estimate.unwrap_or(mean) + mean) / 2);
                self.idle_period_count = 0;
            }
            None if self.idle_period_count == MAX_IDLE_PERIOD_COUNT => self.estimate = None,
            None => self.idle_period_count += 1,
        }
    }
}

pub struct Steering {
    /// By link index.
    links: Vec<LinkLatency>,
    /// Empty, or more than f, so that Byzantine matchers cannot draw all moved accounts.
    fast_indexes: Vec<usize>,
    period_ends_at: MonotonicTime,
    selection_count: u64,
}

impl Steering {
    pub fn new(link_count: usize, now: MonotonicTime) -> Self {
        let links = vec![LinkLatency::default(); link_count];
        Self { links, fast_indexes: Vec::new(), period_ends_at: now + PERIOD, selection_count: 0 }
    }

    pub fn record_ack(&mut self, link_index: usize, latency: Duration, now: MonotonicTime) {
        let link = &mut self.links[link_index];
        link.last_latency = latency;
        (link.period_sum, link.period_count) = (link.period_sum + latency, link.period_count + 1);
        if now >= self.period_ends_at {
            self.period_ends_at = now + PERIOD;
            self.links.iter_mut().for_each(LinkLatency::finish_period);
            self.classify_links();
        }
    }

    /// A link is slow if it takes an eighth longer than the one of rank f + 1.
    fn classify_links(&mut self) {
        let mut estimates: Vec<_> = self.links.iter().filter_map(|link| link.estimate).collect();
        estimates.sort_unstable();
        let reference = estimates.get(compute_fault_limit(self.links.len()));
        let limit = reference.map(|reference| *reference * 9 / 8);
        self.fast_indexes.clear();
        for (index, link) in self.links.iter_mut().enumerate() {
            let is_slow = link.estimate.zip(limit).map(|(estimate, limit)| estimate > limit);
            link.is_slow = is_slow == Some(true);
            self.fast_indexes.extend((is_slow == Some(false)).then_some(index));
        }
    }

    /// Returns a link for a busy account, if `link_index` takes half as long again as that one.
    pub fn find_much_faster_link(&self, link_index: usize, account_number: usize) -> Option<usize> {
        let fast_index = self.select_fast_link(account_number)?;
        (self.links[link_index].estimate? > self.links[fast_index].estimate? * 3 / 2)
            .then_some(fast_index)
    }

    fn select_fast_link(&self, account_number: usize) -> Option<usize> {
        let index = (account_number / self.links.len()).checked_rem(self.fast_indexes.len())?;
        Some(self.fast_indexes[index])
    }

    /// Returns a link for an account whose home link is slow.
    pub fn find_faster_link(&mut self, account_number: usize) -> Option<usize> {
        self.selection_count += 1;
        let is_sample = self.selection_count.is_multiple_of(SELECTIONS_PER_SAMPLE);
        let home = &self.links[account_number % self.links.len()];
        // All clients choose the same few links, which a burst would otherwise have to pass through.
        let is_still_faster = |index: &usize| self.links[*index].last_latency < home.last_latency;
        (self.select_fast_link(account_number))
            .filter(|index| home.is_slow && !is_sample && is_still_faster(index))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn get_period_start(steering: &Steering) -> MonotonicTime {
        MonotonicTime(steering.period_ends_at.0 - PERIOD.as_micros() as u64)
    }

    /// Records one ack for each link with a latency in `latencies_ms`, and ends the period.
    fn run_period(steering: &mut Steering, latencies_ms: &[u64]) {
        let ends_at = steering.period_ends_at;
        for (index, latency_ms) in latencies_ms.iter().enumerate().rev() {
            let now = if index == 0 { ends_at } else { get_period_start(steering) };
            steering.record_ack(index, Duration::from_millis(*latency_ms), now);
        }
    }

    fn list_targets(steering: &mut Steering, home_index: usize) -> BTreeSet<Option<usize>> {
        (0..128).map(|index| steering.find_faster_link(12 * index + home_index)).collect()
    }

    #[test]
    fn three_fast_matchers_do_not_draw_every_account() {
        let mut steering = Steering::new(12, MonotonicTime(0));
        run_period(&mut steering, &[1, 1, 1, 24, 26, 28, 28, 28, 28, 28, 28, 90]);
        assert_eq!(list_targets(&mut steering, 4), [None].into());
        let expected = [None, Some(0), Some(1), Some(2), Some(3), Some(4)].into();
        assert_eq!(list_targets(&mut steering, 5), expected);
        let busy_targets = [5, 11].map(|index| steering.find_much_faster_link(index, 3 * 12));
        assert_eq!(busy_targets, [None, Some(3)]);
    }

    #[test]
    fn accounts_return_to_a_link_that_recovers_or_has_no_recent_ack() {
        for later_latencies_ms in [&[20; 12][..], &[20; 11]] {
            let mut steering = Steering::new(12, MonotonicTime(0));
            run_period(&mut steering, &[20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 90]);
            assert!(steering.find_faster_link(11).is_some());
            (0..=MAX_IDLE_PERIOD_COUNT).for_each(|_| run_period(&mut steering, later_latencies_ms));
            assert_eq!(list_targets(&mut steering, 11), [None].into());
        }
    }

    #[test]
    fn accounts_stay_home_from_the_first_slow_ack_of_a_fast_link() {
        let mut steering = Steering::new(12, MonotonicTime(0));
        run_period(&mut steering, &[20, 20, 20, 20, 30, 30, 30, 30, 30, 30, 30, 30]);
        let within_period = get_period_start(&steering);
        for index in 0..3 {
            steering.record_ack(index, Duration::from_millis(31), within_period);
        }
        assert_eq!(list_targets(&mut steering, 11), [None, Some(3)].into());
    }

    #[test]
    fn no_account_moves_without_estimates_of_more_than_f_links() {
        let mut steering = Steering::new(12, MonotonicTime(0));
        run_period(&mut steering, &[1, 1, 90]);
        assert_eq!(list_targets(&mut steering, 2), [None].into());
    }
}
