//! The time that a replica believes, and the timestamps that it proposes and accepts.
//!
//! A chain's timestamps never decrease, so a wrong time that reaches a final block cannot be undone.
//! [`WallClock`] keeps a step of the system clock out of the chains until the step is confirmed.
//! [`TimestampTrend`] lets a chain continue if a wrong time got in. See `journal/clock-errors.md`.

use bexley_types::{MILLISECOND_US, MonotonicTime, SECOND_US, Timestamp};

use crate::Now;

/// A smaller change of the system clock against the monotonic clock is no step.
const MAX_DRIFT_US: u64 = 100 * MILLISECOND_US;
/// A step is adopted once it has lasted as long as its size, or this long.
const MAX_STEP_WAIT_US: u64 = 60 * SECOND_US;
/// A proposer stays this far below its trend, because others commit the same blocks a little later.
const PROPOSAL_MARGIN_US: u64 = 250 * MILLISECOND_US;

/// The order log's time may jump by more only if the settlement chain agrees, or is silent this long.
const MAX_JUMP_US: u64 = 5 * SECOND_US;

struct Step {
    /// The system clock minus the monotonic clock.
    offset_us: i128,
    waits_since: MonotonicTime,
}

/// The system clock, without the steps that are not confirmed yet.
pub(crate) struct WallClock {
    /// The believed time minus the monotonic clock.
    offset_us: i128,
    step: Option<Step>,
    reported_step_us: u64,
}

impl WallClock {
    pub fn new(now: Now) -> Self {
        Self {
            offset_us: compute_offset_us(now.wall, now.monotonic),
            step: None,
            reported_step_us: 0,
        }
    }

    pub fn read_time(&mut self, now: Now) -> Timestamp {
        let offset_us = compute_offset_us(now.wall, now.monotonic);
        let is_same_step = |step: &Step| get_distance_us(step.offset_us, offset_us) <= MAX_DRIFT_US;
        let waits_since =
            self.step.take().filter(is_same_step).map_or(now.monotonic, |step| step.waits_since);
        let step_us = get_distance_us(offset_us, self.offset_us);
        let waited_us = now.monotonic.get_us_since(waits_since);
        if step_us <= MAX_DRIFT_US || waited_us >= step_us.min(MAX_STEP_WAIT_US) {
            self.offset_us = offset_us;
        } else {
            self.step = Some(Step { offset_us, waits_since });
        }
        create_timestamp(self.offset_us + i128::from(now.monotonic.0))
    }

    /// Returns the size of the step that is being ignored, or 0, if it differs from the last call's.
    pub fn take_step_change_us(&mut self) -> Option<u64> {
        let step_us =
            self.step.as_ref().map_or(0, |step| get_distance_us(step.offset_us, self.offset_us));
        let has_changed = step_us.abs_diff(self.reported_step_us) > MAX_DRIFT_US;
        has_changed.then(|| {
            self.reported_step_us = step_us;
            step_us
        })
    }

    /// A final `timestamp` that agrees with the system clock confirms its step. One that agrees with
    /// the believed time restarts the wait, if it `is_independent`: from the other tier's clocks.
    pub fn record_final_timestamp(
        &mut self,
        now: MonotonicTime,
        timestamp: Timestamp,
        tolerance_us: u64,
        is_independent: bool,
    ) {
        let Some(step) = &mut self.step else { return };
        let final_offset_us = compute_offset_us(timestamp, now);
        let agrees_with = |offset_us| get_distance_us(final_offset_us, offset_us) <= tolerance_us;
        if agrees_with(step.offset_us) {
            (self.offset_us, self.step) = (step.offset_us, None);
        } else if is_independent && agrees_with(self.offset_us) {
            step.waits_since = now;
        }
    }
}

/// Extrapolates one chain's final timestamps, for when they are ahead of the clocks. Proposals then
/// advance at 1/2 of real time, and voters accept 3/4. Real time thus catches up under any leader,
/// and a timestamp that voters accept never raises their limit.
#[derive(Default)]
pub(crate) struct TimestampTrend {
    last_timestamp: Timestamp,
    last_recorded_at: MonotonicTime,
    /// When `last_timestamp` was the current time. It precedes `last_recorded_at` for a block that
    /// commits late, such as after a pause.
    last_current_at: MonotonicTime,
    /// The values of the two lines at monotonic time 0.
    proposal_origin_us: u64,
    limit_origin_us: u64,
}

impl TimestampTrend {
    pub fn record_final_timestamp(&mut self, now: MonotonicTime, timestamp: Timestamp) {
        // A new book generation starts from the settlement chain's time, which may be earlier.
        if timestamp < self.last_timestamp {
            *self = Self::default();
        }
        let advance_us = timestamp.get_us_since(self.last_timestamp);
        self.last_current_at = now.min(self.last_current_at.add_us(advance_us));
        (self.last_timestamp, self.last_recorded_at) = (timestamp, now);
        let compute_origin_us = |elapsed_us| timestamp.0.saturating_sub(elapsed_us);
        self.proposal_origin_us = self.proposal_origin_us.max(compute_origin_us(now.0 / 2));
        self.limit_origin_us = self.limit_origin_us.max(compute_origin_us(now.0 / 4 * 3));
    }

    /// Returns the earliest timestamp to propose after `parent`.
    pub fn get_min_proposal(&self, now: MonotonicTime, parent: Timestamp) -> Timestamp {
        let origin_us = self.proposal_origin_us.saturating_sub(PROPOSAL_MARGIN_US);
        self.extend_parent(parent, Timestamp(origin_us).add_us(now.0 / 2))
    }

    /// Returns the latest timestamp to accept after `parent` whatever this node's clock says.
    pub fn get_limit(&self, now: MonotonicTime, parent: Timestamp) -> Timestamp {
        self.extend_parent(parent, Timestamp(self.limit_origin_us).add_us(now.0 / 4 * 3))
    }

    /// Returns until when this chain waits to jump from `parent` to a `timestamp` that the `other`
    /// chain contradicts. A node that has just started has no other reason to doubt its clock. The
    /// other chain may be the wrong one, so the wait is no longer than their difference.
    pub fn find_hold_end(
        &self,
        other: &Self,
        parent: Timestamp,
        timestamp: Timestamp,
    ) -> Option<MonotonicTime> {
        let difference_us = timestamp.get_us_since(other.last_timestamp);
        let silent_at = other.last_recorded_at.add_us(MAX_JUMP_US);
        (timestamp.get_us_since(parent).min(difference_us) > MAX_JUMP_US)
            .then(|| silent_at.min(self.last_current_at.add_us(difference_us)))
    }

    fn extend_parent(&self, parent: Timestamp, extrapolated: Timestamp) -> Timestamp {
        if parent < self.last_timestamp { parent } else { parent.max(extrapolated) }
    }
}

fn compute_offset_us(time: Timestamp, now: MonotonicTime) -> i128 {
    i128::from(time.0) - i128::from(now.0)
}

fn get_distance_us(left_us: i128, right_us: i128) -> u64 {
    left_us.abs_diff(right_us).try_into().unwrap_or(u64::MAX)
}

fn create_timestamp(time_us: i128) -> Timestamp {
    Timestamp(time_us.clamp(0, u64::MAX.into()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_S: u64 = 1_000_000;
    const TOLERANCE_US: u64 = 2 * SECOND_US;

    fn create_now(elapsed_s: u64, step_s: u64) -> Now {
        let wall = Timestamp((START_S + elapsed_s + step_s) * SECOND_US);
        Now { wall, monotonic: MonotonicTime(elapsed_s * SECOND_US) }
    }

    #[test]
    fn step_is_adopted_after_its_size_or_a_minute() {
        for (step_s, wait_s) in [(5, 5), (3_600, 60)] {
            let mut clock = WallClock::new(create_now(0, 0));
            for elapsed_s in 100..100 + wait_s {
                let time = clock.read_time(create_now(elapsed_s, step_s));
                assert_eq!(time, create_now(elapsed_s, 0).wall);
            }
            assert_eq!(clock.take_step_change_us(), Some(step_s * SECOND_US));
            assert_eq!(clock.take_step_change_us(), None);
            let now = create_now(100 + wait_s, step_s);
            assert_eq!((clock.read_time(now), clock.take_step_change_us()), (now.wall, Some(0)));
        }
    }

    #[test]
    fn final_block_confirms_the_step_of_a_corrected_clock() {
        let (mut clock, now) = (WallClock::new(create_now(0, 0)), create_now(1, 3_600));
        assert_ne!(clock.read_time(now), now.wall);
        clock.record_final_timestamp(now.monotonic, now.wall, TOLERANCE_US, false);
        assert_eq!(clock.read_time(now), now.wall);
    }

    #[test]
    fn leaders_that_always_propose_the_limit_cannot_keep_a_chain_ahead() {
        let (mut trend, mut timestamp) = (TimestampTrend::default(), create_now(0, 100).wall);
        for elapsed_ms in 0..=400_000 {
            let now = MonotonicTime(elapsed_ms * MILLISECOND_US);
            timestamp = trend.get_limit(now, timestamp);
            trend.record_final_timestamp(now, timestamp);
        }
        assert_eq!(timestamp, create_now(400, 0).wall);
    }

    #[test]
    fn trend_does_not_outlast_a_chain_that_restarts_from_an_earlier_time() {
        let (mut trend, now) = (TimestampTrend::default(), create_now(10, 0));
        trend.record_final_timestamp(MonotonicTime(0), create_now(0, 3_600).wall);
        assert_eq!(trend.get_min_proposal(now.monotonic, now.wall), now.wall);
        trend.record_final_timestamp(now.monotonic, now.wall);
        assert_eq!(trend.get_limit(now.monotonic, now.wall), now.wall);
    }
}
