//! Finds the links whose matcher acks cancels late, so that a faster one gets a copy of each.
//!
//! A matcher acks only what it has executed itself, so a slow machine delays all its acks. An account leaves
//! it only after seconds, and a timeout would come too late. See `journal/cancel-copies.md`.

use std::time::Duration;

use bexley_types::{MonotonicTime, compute_fault_limit};

/// The links are compared at most this often.
const RANKING_INTERVAL: Duration = Duration::from_millis(4);
/// An older sample says nothing about the current load.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);
/// A link is slow if it takes a quarter and this much longer than the median one.
const MIN_EXCESS: Duration = Duration::from_millis(5);

/// One cancel at a time is timed on each link.
#[derive(Clone, Default)]
struct LinkSamples {
    /// Its `call_id`, and when it was sent.
    timed_cancel: Option<(u64, MonotonicTime)>,
    /// The last latency, and the time of its answer.
    last_sample: Option<(Duration, MonotonicTime)>,
    is_slow: bool,
}

impl LinkSamples {
    fn estimate_latency(&self, now: MonotonicTime) -> Option<Duration> {
        let (latency, _) = self.last_sample.filter(|(_, at)| now - *at < MAX_SAMPLE_AGE)?;
        Some(latency.max(self.get_wait(now)))
    }

    fn get_wait(&self, now: MonotonicTime) -> Duration {
        self.timed_cancel.map_or(Duration::ZERO, |(_, sent_at)| now - sent_at)
    }
}

pub struct CancelLatencies {
    /// By link index.
    links: Vec<LinkSamples>,
    /// Empty, or more than f, so that Byzantine matchers cannot draw all copies.
    fast_indexes: Vec<usize>,
    next_ranking_at: MonotonicTime,
}

impl CancelLatencies {
    pub fn new(link_count: usize) -> Self {
        let links = vec![LinkSamples::default(); link_count];
        Self { links, fast_indexes: Vec::new(), next_ranking_at: MonotonicTime(0) }
    }

    pub fn record_cancel(&mut self, link_index: usize, call_id: u64, now: MonotonicTime) {
        self.links[link_index].timed_cancel.get_or_insert((call_id, now));
    }

    /// The request may already have its outcome from another link. Only an ack is a sample.
    pub fn record_answer(
        &mut self,
        link_index: usize,
        call_id: u64,
        is_ack: bool,
        now: MonotonicTime,
    ) {
        let link = &mut self.links[link_index];
        if let Some((_, sent_at)) = link.timed_cancel.take_if(|(timed_id, _)| *timed_id == call_id)
        {
            link.last_sample = is_ack.then_some((now - sent_at, now));
        }
    }

    /// The link's connection has ended, and delivers no more answers.
    pub fn reset_link(&mut self, link_index: usize) {
        self.links[link_index] = LinkSamples::default();
    }

    /// Returns the link that gets a copy of the cancel `call_id`, if `link_index` is slow.
    pub fn find_faster_link(
        &mut self,
        link_index: usize,
        call_id: u64,
        now: MonotonicTime,
    ) -> Option<usize> {
        if now >= self.next_ranking_at {
            self.next_ranking_at = now + RANKING_INTERVAL;
            self.rank_links(now);
        }
        let index = (call_id as usize).checked_rem(self.fast_indexes.len())?;
        self.links[link_index].is_slow.then(|| self.fast_indexes[index])
    }

    fn rank_links(&mut self, now: MonotonicTime) {
        let links = self.links.iter().enumerate();
        let mut estimates: Vec<_> =
            links.filter_map(|(index, link)| Some((link.estimate_latency(now)?, index))).collect();
        estimates.sort_unstable();
        let rank = (estimates.len() / 2).max(compute_fault_limit(self.links.len()));
        self.fast_indexes.clear();
        let Some(&(median, _)) = estimates.get(rank) else { return };
        self.fast_indexes.extend(estimates[..=rank].iter().map(|(_, index)| index));
        let limit = median * 5 / 4 + MIN_EXCESS;
        for link in &mut self.links {
            link.is_slow = link.estimate_latency(now).unwrap_or(link.get_wait(now)) > limit;
        }
    }
}
