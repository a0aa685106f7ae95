//! Times are Unix microseconds inside the adapter. A client sends either unit, and chooses the
//! unit of the responses.

use bexley_oms::time::{MIN_MICROSECOND_TIME, get_time_us};
use bexley_types::MILLISECOND_US;

use crate::error::{ApiError, ApiResult, Code};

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

/// Returns the first microsecond of `time`, which is in either unit.
pub fn get_first_us(time: u64) -> u64 {
    time * TimeUnit::infer_from(time).get_length_us()
}

/// Returns the last microsecond of `time`, which is in either unit.
pub fn get_last_us(time: u64) -> u64 {
    get_first_us(time) + (TimeUnit::infer_from(time).get_length_us() - 1)
}
