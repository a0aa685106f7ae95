//! Times are Unix microseconds inside the adapter. A client sends either unit, and chooses the
//! unit of the responses.

use bexley_client::get_wall_time;
use bexley_types::MILLISECOND_US;

use crate::error::{ApiError, ApiResult, Code};

/// September 2001 in microseconds, and the year 33,658 in milliseconds.
pub const MIN_MICROSECOND_TIME: u64 = 10u64.pow(15);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum TimeUnit {
    #[default]
    Millisecond,
    Microsecond,
}

impl TimeUnit {
    /// Parses `X-MBX-TIME-UNIT` or `timeUnit`.
    pub fn parse(text: Option<&[u8]>) -> ApiResult<Self> {
        match text.map(<[u8]>::to_ascii_uppercase).as_deref() {
            None | Some(b"MILLISECOND") => Ok(Self::Millisecond),
            Some(b"MICROSECOND") => Ok(Self::Microsecond),
            Some(_) => Err(ApiError::new(
                Code::InvalidTimeUnit,
                "Invalid value for time unit; expected either MICROSECOND or MILLISECOND.",
            )),
        }
    }

    /// Returns the unit of a time that a client sent.
    pub fn infer_from(time: u64) -> Self {
        if time < MIN_MICROSECOND_TIME { Self::Millisecond } else { Self::Microsecond }
    }

    fn get_length_us(self) -> u64 {
        match self {
            Self::Millisecond => MILLISECOND_US,
            Self::Microsecond => 1,
        }
    }

    pub fn convert_time(self, time_us: u64) -> u64 {
        time_us / self.get_length_us()
    }

    pub fn get_current_time(self) -> u64 {
        self.convert_time(get_time_us())
    }
}

pub fn get_time_us() -> u64 {
    get_wall_time().0
}

/// Returns the first microsecond of `time`, which is in either unit.
pub fn get_first_us(time: u64) -> u64 {
    time * TimeUnit::infer_from(time).get_length_us()
}

/// Returns the last microsecond of `time`, which is in either unit.
pub fn get_last_us(time: u64) -> u64 {
    get_first_us(time) + (TimeUnit::infer_from(time).get_length_us() - 1)
}

/// Converts this machine's `time_us`. A log that is ahead of `now_us` advances at half speed.
pub fn convert_to_log_time(time_us: u64, now_us: u64, log_now_us: u64) -> u64 {
    if log_now_us <= now_us {
        return time_us;
    }
    time_us.max((time_us.saturating_add(2 * log_now_us) - now_us) / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_follows_a_log_that_is_ahead() {
        assert_eq!(convert_to_log_time(110, 100, 100), 110);
        assert_eq!(convert_to_log_time(90, 100, 100), 90);
        assert_eq!(convert_to_log_time(110, 100, 500), 505);
        assert_eq!(convert_to_log_time(90, 100, 500), 495);
        assert_eq!(convert_to_log_time(110, 100, 102), 110);
    }
}
