//! Switches between variants by wall time, so that one run compares them without drift.
#![allow(clippy::disallowed_methods, dead_code)]

use std::{sync::LazyLock, time::{SystemTime, UNIX_EPOCH}};

pub const SLOT_US: u64 = 330_000;

static MASKS: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let text = std::env::var("BEXLEY_VARIANTS").unwrap_or("0".into());
    text.split(',').map(|mask| mask.parse().expect("a mask is an integer")).collect()
});

pub fn get_mask(wall_time_us: u64) -> u64 {
    MASKS[(wall_time_us / SLOT_US) as usize % MASKS.len()]
}

pub fn is_enabled(bit: u64) -> bool {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970");
    get_mask(now.as_micros() as u64) & bit != 0
}
