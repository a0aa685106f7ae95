//! The boundaries of klines in a time zone.

use bexley_types::SECOND_US;

use crate::error::{ApiError, ApiResult, Code};

const MINUTE_US: u64 = 60 * SECOND_US;
/// Every time zone's offset is a multiple of the last.
const CANDLE_INTERVALS_MINUTES: [u64; 6] = [720, 240, 120, 60, 30, 15];

/// The interval with index `i` starts at `i * interval_us + phase_us`.
#[derive(Clone, Copy)]
pub struct KlineGrid {
    interval_us: u64,
    phase_us: u64,
}

impl KlineGrid {
    /// `time_zone` is like `8`, `-1:00` or `05:45`. The default is UTC.
    pub fn new(interval_us: u64, time_zone: Option<&str>) -> ApiResult<Self> {
        let offset_minutes = time_zone.map_or(Some(0), parse_offset_minutes).ok_or_else(|| {
            let message =
                "Invalid timeZone: expected a multiple of 15 minutes from -12:00 to +14:00.";
            ApiError::new(Code::InvalidParameter, message)
        })?;
        let phase_us = (-offset_minutes * MINUTE_US as i64).rem_euclid(interval_us as i64) as u64;
        Ok(Self { interval_us, phase_us })
    }

    pub fn get_index(self, time_us: u64) -> u64 {
        time_us.saturating_sub(self.phase_us) / self.interval_us
    }

    /// Returns the first interval that does not start before `time_us`.
    pub fn get_next_index(self, time_us: u64) -> u64 {
        time_us.saturating_sub(self.phase_us).div_ceil(self.interval_us)
    }

    pub fn get_start_us(self, index: u64) -> u64 {
        index.saturating_mul(self.interval_us).saturating_add(self.phase_us)
    }

    /// Returns the length of the UTC candles of which each interval consists.
    pub fn get_candle_interval_us(self) -> u64 {
        let lengths_us = CANDLE_INTERVALS_MINUTES.map(|minutes| minutes * MINUTE_US);
        let is_divisor = |length_us: &u64| {
            [self.interval_us, self.phase_us].iter().all(|us| us.is_multiple_of(*length_us))
        };
        let length_us = [self.interval_us].into_iter().chain(lengths_us).find(is_divisor);
        length_us.expect("each kline interval divides 15 minutes, or is a multiple of it")
    }
}

fn parse_offset_minutes(text: &str) -> Option<i64> {
    // An unescaped `+` in a query arrives as a space.
    let (sign, text) = match text.strip_prefix('-') {
        Some(text) => (-1, text),
        None => (1, text.trim_start()),
    };
    let (hours, minutes) = text.split_once(':').unwrap_or((text, "0"));
    let [hours, minutes] = [hours.parse::<u8>().ok()?, minutes.parse().ok()?].map(i64::from);
    let offset_minutes = sign * (60 * hours + minutes);
    (matches!(minutes, 0 | 15 | 30 | 45) && (-720..=840).contains(&offset_minutes))
        .then_some(offset_minutes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn day_starts_at_local_midnight() {
        for (time_zone, start_minutes, candle_minutes) in
            [("0", 0, 1440), ("+8", 960, 240), ("-1:00", 60, 60), ("05:45", 1095, 15)]
        {
            let grid = KlineGrid::new(1440 * MINUTE_US, Some(time_zone)).unwrap();
            let start_us = (1440 + start_minutes) * MINUTE_US;
            assert_eq!([start_us - 1, start_us].map(|us| grid.get_index(us)), [0, 1]);
            assert_eq!([start_us, start_us + 1].map(|us| grid.get_next_index(us)), [1, 2]);
            assert_eq!(grid.get_start_us(1), start_us);
            assert_eq!(grid.get_candle_interval_us(), candle_minutes * MINUTE_US);
        }
        for time_zone in ["", "14:15", "-13", "1:07", "--1", "UTC"] {
            assert!(KlineGrid::new(MINUTE_US, Some(time_zone)).is_err(), "{time_zone}");
        }
    }
}
