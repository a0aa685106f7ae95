//! The wall and monotonic clocks.

use std::time::{Instant, SystemTime};

use bexley_replica::Now;
use bexley_types::{MonotonicTime, Timestamp};

pub(super) struct Clock {
    started_at: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { started_at: Instant::now() }
    }

    pub fn get_now(&self) -> Now {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now {
            wall: Timestamp(wall_time.as_micros() as u64),
            monotonic: MonotonicTime(self.started_at.elapsed().as_micros() as u64),
        }
    }
}
