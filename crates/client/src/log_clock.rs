//! The time from which sequences, triggers and expiries count.
//!
//! It is this machine's while that is close to the order log's, and otherwise the order log's,
//! extrapolated by the monotonic clock. See `journal/session-identity-and-clocks.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bexley_types::{SECOND_US, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::signing::get_wall_time;

/// A smaller difference between two clocks may be the age of a block, or the latency of a read.
const TOLERANCE_US: u64 = 2 * SECOND_US;

/// A time that an honest matcher's order log had reached at `read_at`.
#[derive(Clone, Copy)]
pub(crate) struct LogSample {
    pub log_time: Timestamp,
    pub read_at: Instant,
}

impl LogSample {
    fn get_elapsed_us(self) -> u64 {
        self.read_at.elapsed().as_micros() as u64
    }

    fn estimate_time(self) -> Timestamp {
        self.log_time.add_us(self.get_elapsed_us())
    }

    /// A log that is ahead of its matchers' clocks advances at half speed.
    fn compute_min_time(self) -> Timestamp {
        self.log_time.add_us(self.get_elapsed_us() / 2)
    }

    /// Either this machine's clock is fast, or the log had stalled.
    pub fn is_behind_wall_time(self) -> bool {
        get_wall_time() > self.estimate_time().add_us(TOLERANCE_US)
    }
}

#[derive(Default)]
pub(crate) struct LogClock {
    /// The last sample of a log that had not stalled.
    pub sample: Mutex<Option<LogSample>>,
    /// Whether a matcher has claimed a time ahead of this machine's since the last read.
    pub may_be_ahead: AtomicBool,
}

pub(crate) fn is_ahead(timestamp: Timestamp) -> bool {
    timestamp > get_wall_time().add_us(TOLERANCE_US)
}

impl LogClock {
    pub fn get_time(&self) -> Timestamp {
        let wall_time = get_wall_time();
        let Some(sample) = *self.sample.lock() else { return wall_time };
        match sample.estimate_time() {
            estimate if wall_time > estimate.add_us(TOLERANCE_US) => estimate,
            _ => wall_time.max(sample.compute_min_time()),
        }
    }

    /// While the two clocks agree, this machine's needs no read.
    pub fn is_read_due(&self) -> bool {
        let is_different = |it: LogSample| it.is_behind_wall_time() || is_ahead(it.estimate_time());
        self.may_be_ahead.load(Relaxed) || self.sample.lock().is_none_or(is_different)
    }
}
