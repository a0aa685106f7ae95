//! The connection to one matcher, and whether requests may use it.
//!
//! A link starts usable, so accounts spread over all matchers before any has answered. After a
//! failure it is usable again once its penalty has passed and a status probe says so.
//!
//! A window bounds the unanswered requests, so that a backlog cannot delay the probes, and a
//! failover resends one window and not the whole backlog. The matcher's limit is shared with its
//! other clients, so each `Overloaded` shrinks the window for orders, and acks restore it. So does time
//! without a refusal, because a matcher that holds all orders gives the same error at any load.

use std::time::Duration;

use bexley_types::{
    Member, MonotonicTime, SignedRequest,
    client_protocol::{Call, ClientFrame, Query},
};

use crate::{
    Driver, LinkTag, compute_backoff, congestion::OVERLOAD_GAP, delay_window::DelayWindow,
};

/// No request has this `call_id`.
pub const PROBE_CALL_ID: u64 = 0;
/// A connection that is silent this long is replaced, because its packets may be dropped.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The windows are within a matcher's limit for one connection. A burst without a session waits better
/// there than here, because the matcher lets a cancel take the order that it names past the queue.
const WINDOW_REQUEST_COUNT: usize = 12_288;
const CANCEL_WINDOW_REQUEST_COUNT: usize = 16_384;
/// The largest window and a probe.
pub const MAX_QUEUED_FRAME_COUNT: usize = CANCEL_WINDOW_REQUEST_COUNT + 1;
const MIN_WINDOW_REQUEST_COUNT: usize = 16;
/// An overloaded matcher refuses about one request for this many acks.
const ACKS_PER_WINDOW_INCREMENT: usize = 32;
/// The window doubles this often once the matcher has refused nothing for `OVERLOAD_GAP`.
const WINDOW_DOUBLING_INTERVAL: Duration = Duration::from_millis(250);
/// Half of what a leader proposes for one matcher while most others are idle.
const MAX_STEERING_REQUEST_COUNT: usize = 1_024;
/// A link that is never idle still gets a probe this often, which reports the log time.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);
const MIN_PENALTY: Duration = Duration::from_millis(20);
const MAX_PENALTY: Duration = Duration::from_secs(2);

pub struct Link {
    pub tag: LinkTag,
    pub is_usable: bool,
    is_connected: bool,
    /// On this connection, with abandoned attempts.
    unanswered_count: usize,
    /// While `has_blocked_request`, it does not fall, so that a new request cannot overtake that one.
    used_window_count: usize,
    pub has_blocked_request: bool,
    /// The window for orders, times `ACKS_PER_WINDOW_INCREMENT`.
    scaled_window: usize,
    window_doubles_at: MonotonicTime,
    /// Limits the unanswered requests for the first attempt of a session's own order.
    pub delay_window: DelayWindow,
    /// Set by each suspension, until the session has resent the link's requests.
    pub has_new_failure: bool,
    /// The later of the last frame and the first request since none was pending.
    idle_since: MonotonicTime,
    /// Set until any frame arrives.
    probed_at: Option<MonotonicTime>,
    last_probe_at: MonotonicTime,
    /// Failures since the last ack.
    failure_count: u32,
    penalty_ends_at: MonotonicTime,
}

impl Link {
    /// The first `poll` dials.
    pub fn new(link_index: usize, now: MonotonicTime) -> Self {
        Self {
            tag: LinkTag { link_index, opened_at: now },
            is_usable: true,
            is_connected: false,
            unanswered_count: 0,
            used_window_count: 0,
            has_blocked_request: false,
            scaled_window: WINDOW_REQUEST_COUNT * ACKS_PER_WINDOW_INCREMENT,
            window_doubles_at: now,
            delay_window: DelayWindow::default(),
            has_new_failure: false,
            idle_since: now,
            probed_at: None,
            last_probe_at: now,
            failure_count: 0,
            penalty_ends_at: now,
        }
    }

    pub fn has_capacity_for(&self, signed: &SignedRequest) -> bool {
        self.used_window_count < self.scaled_window / ACKS_PER_WINDOW_INCREMENT
            || (self.used_window_count < CANCEL_WINDOW_REQUEST_COUNT
                && signed.request.is_cancel_only())
    }

    /// Returns whether the link may take other links' accounts.
    pub fn has_spare_capacity(&self) -> bool {
        self.is_usable
            && self.unanswered_count
                < MAX_STEERING_REQUEST_COUNT.min(self.scaled_window / ACKS_PER_WINDOW_INCREMENT)
    }

    /// The caller then offers every waiting request, oldest first.
    pub fn reopen_window(&mut self) {
        (self.used_window_count, self.has_blocked_request) = (self.unanswered_count, false);
    }

    pub fn count_unanswered(&self) -> usize {
        self.unanswered_count
    }

    pub fn record_request(&mut self, now: MonotonicTime) {
        if self.unanswered_count == 0 {
            self.idle_since = now;
        }
        self.unanswered_count += 1;
        self.used_window_count = self.used_window_count.max(self.unanswered_count);
    }

    pub fn record_frame(&mut self, call_id: u64, now: MonotonicTime) {
        self.unanswered_count =
            self.unanswered_count.saturating_sub((call_id != PROBE_CALL_ID).into());
        if !self.has_blocked_request {
            self.reopen_window();
        }
        (self.idle_since, self.probed_at) = (now, None);
    }

    pub fn record_ack(&mut self, latency: Duration) {
        self.delay_window.record_ack(latency);
        self.failure_count = 0;
        self.grow_window(1);
    }

    fn grow_window(&mut self, scaled_count: usize) {
        let max_window = WINDOW_REQUEST_COUNT * ACKS_PER_WINDOW_INCREMENT;
        self.scaled_window = (self.scaled_window + scaled_count).min(max_window);
    }

    pub fn record_overload(&mut self, now: MonotonicTime) {
        self.window_doubles_at = now + OVERLOAD_GAP;
        self.delay_window.record_overload(now);
        let window = self.unanswered_count.max(MIN_WINDOW_REQUEST_COUNT);
        self.scaled_window = self.scaled_window.min(window * ACKS_PER_WINDOW_INCREMENT);
    }

    /// A full window would make requests wait without an attempt that could time out.
    pub fn try_restore(&mut self, now: MonotonicTime) {
        self.is_usable |= self.is_connected
            && now >= self.penalty_ends_at
            && self.unanswered_count < self.scaled_window / ACKS_PER_WINDOW_INCREMENT;
    }

    /// Keeps the connection, on which a late ack may still arrive.
    pub fn suspend(&mut self, now: MonotonicTime) {
        (self.is_usable, self.has_new_failure) = (false, true);
        self.penalty_ends_at = now + compute_backoff(MIN_PENALTY, self.failure_count, MAX_PENALTY);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    pub fn close(&mut self, driver: &mut impl Driver, now: MonotonicTime) {
        driver.close_connection(self.tag.link_index);
        self.is_connected = false;
        self.suspend(now);
    }

    pub fn has_unanswered_request(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Restores the window, dials, probes, and suspends the link if the matcher is silent.
    pub fn poll(
        &mut self,
        driver: &mut impl Driver,
        matcher: &Member,
        silence_timeout: Duration,
        probe_interval: Duration,
        now: MonotonicTime,
    ) {
        self.delay_window.decay_acks(now);
        if now >= self.window_doubles_at {
            self.window_doubles_at = now + WINDOW_DOUBLING_INTERVAL;
            self.grow_window(self.scaled_window);
        }
        if !self.is_connected {
            if now >= self.penalty_ends_at {
                (self.tag.opened_at, self.unanswered_count, self.is_connected) = (now, 0, true);
                driver.open_connection(self.tag, matcher);
                self.send_probe(driver, now);
            }
        } else if let Some(silence) = self.probed_at.map(|probed_at| now - probed_at) {
            if silence > silence_timeout + REDIAL_TIMEOUT {
                self.close(driver, now);
            } else if silence > silence_timeout && self.is_usable {
                self.suspend(now);
            }
        } else if now - self.idle_since >= probe_interval
            || now - self.last_probe_at >= MAX_PROBE_INTERVAL
        {
            self.send_probe(driver, now);
        }
    }

    fn send_probe(&mut self, driver: &mut impl Driver, now: MonotonicTime) {
        let frame = ClientFrame { call_id: PROBE_CALL_ID, call: Call::Query(Query::GetStatus) };
        driver.send_frame(self.tag.link_index, frame);
        (self.probed_at, self.last_probe_at) = (Some(now), now);
    }
}
