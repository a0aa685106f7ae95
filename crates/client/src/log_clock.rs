//! The time from which a request's expiry counts.
//!
//! It is this machine's, unless the order log is ahead of that: after a clock error of the
//! matchers, or if this machine's clock is behind. See `journal/clock-errors.md`.

use std::sync::atomic::AtomicBool;

use bexley_types::{SECOND_US, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::signing::get_wall_time;

/// A smaller lead leaves a request most of its lifetime, and is not worth a read.
const MIN_LEAD_US: u64 = 2 * SECOND_US;

#[derive(Default)]
pub(crate) struct LogClock {
    /// The timestamp of a verified order log header, and when it was read. No node's claim can
    /// raise it, so none can obtain a request that stays valid for long.
    pub header_time: Mutex<Option<(Timestamp, Instant)>>,
    /// Whether the last header, or a matcher's claim since, was ahead of this machine's time.
    pub may_be_ahead: AtomicBool,
}

pub(crate) fn is_ahead(timestamp: Timestamp) -> bool {
    timestamp > get_wall_time().add_us(MIN_LEAD_US)
}

impl LogClock {
    /// A log that is ahead advances at half speed.
    pub fn get_time(&self) -> Timestamp {
        let log_time = (self.header_time.lock())
            .map(|(timestamp, read_at)| timestamp.add_us(read_at.elapsed().as_micros() as u64 / 2));
        get_wall_time().max(log_time.unwrap_or_default())
    }
}
