//! This machine's time and the order log's, in Unix microseconds.

use bexley_client::get_wall_time;

/// September 2001 in microseconds, and the year 33,658 in milliseconds.
pub const MIN_MICROSECOND_TIME: u64 = 10u64.pow(15);

pub fn get_time_us() -> u64 {
    get_wall_time().0
}

/// Converts this machine's `time_us`. A log that is ahead of `now_us` advances at half speed.
pub(crate) fn convert_to_log_time(time_us: u64, now_us: u64, log_now_us: u64) -> u64 {
    if log_now_us <= now_us {
        return time_us.saturating_sub(now_us - log_now_us);
    }
    time_us.max((time_us.saturating_add(2 * log_now_us) - now_us) / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_keeps_its_distance_on_a_fast_clock() {
        assert_eq!(convert_to_log_time(505, 500, 100), 105);
    }

    #[test]
    fn deadline_follows_a_log_that_is_ahead() {
        assert_eq!(convert_to_log_time(110, 100, 100), 110);
        assert_eq!(convert_to_log_time(90, 100, 100), 90);
        assert_eq!(convert_to_log_time(110, 100, 500), 505);
        assert_eq!(convert_to_log_time(90, 100, 500), 495);
        assert_eq!(convert_to_log_time(110, 100, 102), 110);
    }
}
