//! The three clocks. All count microseconds.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use crate::identifiers::integer_types;

pub const MILLISECOND_US: u64 = 1_000;
pub const SECOND_US: u64 = 1_000_000;

integer_types! {
    /// Wall time since the Unix epoch, as in a block header.
    Timestamp(u64);
    /// The ledger clock, which starts at 0 and pauses while the validators make no blocks.
    LedgerTime(u64);
    /// A node-local clock that never steps. Only timers use it.
    MonotonicTime(u64);
}

macro_rules! time_arithmetic {
    ($($name:ident),*) => {$(
        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            /// Saturates at `MAX`.
            #[must_use]
            #[inline]
            pub const fn add_us(self, duration_us: u64) -> Self {
                Self(self.0.saturating_add(duration_us))
            }

            /// Returns 0 if `earlier` is after `self`.
            #[inline]
            pub const fn get_us_since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    )*};
}

time_arithmetic!(Timestamp, LedgerTime, MonotonicTime);

/// Saturates at `MAX`.
impl Add<Duration> for MonotonicTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        self.add_us(duration.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

/// Saturates at zero.
impl Sub for MonotonicTime {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.get_us_since(earlier))
    }
}
