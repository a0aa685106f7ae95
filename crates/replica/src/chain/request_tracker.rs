//! One request for blocks at a time, whose response also counts after the timeout.

use std::collections::VecDeque;

use bexley_types::{MonotonicTime, SECOND_US};

use super::response_limit::ResponseLimit;
use crate::context::Context;

const MAX_EXPIRED_COUNT: usize = 16;
const MAX_TIMEOUT_US: u64 = 8 * SECOND_US;
const MAX_BACKOFF_TIMEOUT_US: u64 = 32 * SECOND_US;
/// The link may have changed since an older measurement.
const MAX_MEASUREMENT_AGE_US: u64 = 60 * SECOND_US;

pub(super) struct RequestTracker<R> {
    /// Each request has the time at which it was sent.
    pending: Option<(R, MonotonicTime)>,
    expired: VecDeque<(R, MonotonicTime)>,
    /// Follows the last large response, so that requests do not queue up on a slow link.
    measured_timeout_us: u64,
    measured_at: MonotonicTime,
    /// The time at which the request of that response was sent.
    measured_request_time: MonotonicTime,
    limit: ResponseLimit,
    /// The time at which the last answered request was sent.
    answered_request_time: MonotonicTime,
}

impl<R> Default for RequestTracker<R> {
    fn default() -> Self {
        Self {
            pending: None,
            expired: VecDeque::new(),
            measured_timeout_us: 0,
            measured_at: MonotonicTime(0),
            measured_request_time: MonotonicTime(0),
            limit: ResponseLimit::default(),
            answered_request_time: MonotonicTime(0),
        }
    }
}

impl<R: Clone> RequestTracker<R> {
    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn get_pending(&self) -> Option<&R> {
        self.pending.as_ref().map(|(request, _)| request)
    }

    pub fn get_answered_request_time(&self) -> MonotonicTime {
        self.answered_request_time
    }

    /// Returns the limit for the response to `request`.
    pub fn record_request(&mut self, now: MonotonicTime, request: R) -> &ResponseLimit {
        if now.get_us_since(self.measured_at) > MAX_MEASUREMENT_AGE_US {
            (self.measured_timeout_us, self.measured_at) = (0, now);
            self.limit = ResponseLimit::default();
        }
        self.pending = Some((request, now));
        &self.limit
    }

    pub fn cancel_request(&mut self, is_cancelled: impl FnOnce(&R) -> bool) {
        self.pending.take_if(|(request, _)| is_cancelled(request));
    }

    /// Returns the pending request if it has timed out.
    pub fn expire_request(&mut self, context: &mut Context<'_>, min_timeout_us: u64) -> Option<R> {
        let timeout_us = self.measured_timeout_us.max(min_timeout_us);
        let expired = self.pending.take_if(|(_, at)| context.is_due(at.add_us(timeout_us)))?;
        // On a link that is not known to be slow, a silent peer is the likelier cause.
        if self.measured_timeout_us > min_timeout_us {
            self.measured_timeout_us = MAX_BACKOFF_TIMEOUT_US.min(2 * timeout_us);
        }
        self.limit.record_timeout();
        self.expired.drain(..self.expired.len().saturating_sub(MAX_EXPIRED_COUNT - 1));
        self.expired.push_back(expired.clone());
        Some(expired.0)
    }

    /// Returns the pending or expired request that `encoded_blocks` answers, and ends it.
    pub fn take_request(
        &mut self,
        now: MonotonicTime,
        encoded_blocks: &[Vec<u8>],
        is_match: impl Fn(&R) -> bool,
    ) -> Option<R> {
        let (request, sent_at) = self
            .pending
            .take_if(|it| is_match(&it.0))
            .or_else(|| self.expired.remove(self.expired.iter().position(|it| is_match(&it.0))?))?;
        self.answered_request_time = sent_at;
        let byte_count = encoded_blocks.iter().map(Vec::len).sum();
        let latency_us = now.get_us_since(sent_at);
        // The response may be to an earlier, equal request, and would then overstate the bandwidth.
        let is_ambiguous = self.expired.iter().any(|it| is_match(&it.0) && it.1 < sent_at);
        // If a later request's large response came first, this latency is the peer's, not the link's.
        if !is_ambiguous
            && sent_at >= self.measured_request_time
            && let Some(expected_us) = self.limit.record_response(byte_count, latency_us)
        {
            self.measured_request_time = sent_at;
            (self.measured_timeout_us, self.measured_at) = (2 * expected_us, now);
        }
        self.measured_timeout_us = self.measured_timeout_us.min(MAX_TIMEOUT_US);
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::Fixture;

    const RESPONSE_BYTES: usize = 256 << 10;

    #[test]
    fn accepts_a_late_response_once_and_then_waits_longer() {
        let (mut fixture, mut tracker) = (Fixture::new(), RequestTracker::default());
        let blocks = [vec![0; RESPONSE_BYTES]];
        tracker.record_request(fixture.now, 1);
        fixture.now = fixture.now.add_us(3 * SECOND_US);
        assert_eq!(tracker.expire_request(&mut fixture.create_context(), SECOND_US), Some(1));
        tracker.record_request(fixture.now, 2);
        for expected in [Some(1), None] {
            assert_eq!(tracker.take_request(fixture.now, &blocks, |it| *it == 1), expected);
        }
        for expected in [None, Some(2)] {
            fixture.now = fixture.now.add_us(3 * SECOND_US);
            assert_eq!(tracker.expire_request(&mut fixture.create_context(), SECOND_US), expected);
        }
    }

    #[test]
    fn a_late_response_does_not_replace_the_measurement_of_a_later_request() {
        let (mut fixture, mut tracker) = (Fixture::new(), RequestTracker::default());
        let blocks = [vec![0; RESPONSE_BYTES]];
        tracker.record_request(fixture.now, 1);
        fixture.now = fixture.now.add_us(SECOND_US);
        assert_eq!(tracker.expire_request(&mut fixture.create_context(), SECOND_US), Some(1));
        tracker.record_request(fixture.now, 2);
        for (request, duration_us) in [(2, 1_000), (1, 10 * SECOND_US)] {
            fixture.now = fixture.now.add_us(duration_us);
            assert!(tracker.take_request(fixture.now, &blocks, |it| *it == request).is_some());
        }
        tracker.record_request(fixture.now, 3);
        fixture.now = fixture.now.add_us(SECOND_US);
        assert_eq!(tracker.expire_request(&mut fixture.create_context(), SECOND_US), Some(3));
    }

    #[test]
    fn a_response_to_one_of_two_equal_requests_is_not_measured() {
        let (mut fixture, mut tracker) = (Fixture::new(), RequestTracker::default());
        tracker.record_request(fixture.now, 1);
        fixture.now = fixture.now.add_us(3 * SECOND_US);
        assert_eq!(tracker.expire_request(&mut fixture.create_context(), SECOND_US), Some(1));
        tracker.record_request(fixture.now, 1);
        let blocks = [vec![0; RESPONSE_BYTES]];
        assert_eq!(tracker.take_request(fixture.now.add_us(1_000), &blocks, |_| true), Some(1));
        assert_eq!(tracker.measured_timeout_us, 0);
    }

    #[test]
    fn a_slow_link_gets_no_more_requests_than_it_can_answer() {
        let (mut fixture, mut tracker) = (Fixture::new(), RequestTracker::default());
        tracker.record_request(fixture.now, 1);
        fixture.now = fixture.now.add_us(3 * SECOND_US);
        tracker.take_request(fixture.now, &[vec![0; RESPONSE_BYTES]], |_| true);
        let expired = [(2, 7), (3, 2)].map(|(request, duration_s)| {
            tracker.record_request(fixture.now, request);
            fixture.now = fixture.now.add_us(duration_s * SECOND_US);
            tracker.expire_request(&mut fixture.create_context(), SECOND_US)
        });
        assert!(expired[1].is_none(), "a request expires before the link can deliver its response");
    }
}
