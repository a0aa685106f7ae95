//! Under rules version 3, estimates how old the embedded ledger is, although either chain's time may
//! be ahead after a clock error.
//!
//! A chain that is ahead runs at half speed. So the estimate follows the steps of settlement time,
//! and is corrected only after a window in which both chains ran at plausible speeds. The constants
//! are consensus rules. See `journal/bugs/fills-expire-early-when-settlement-time-is-ahead.md`.

use std::ops::RangeInclusive;

use bexley_types::{SECOND_US, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

const MAX_WINDOW_US: u64 = 5 * SECOND_US;
const MIN_WINDOWS_PER_RECEIPT_TTL: u64 = 4;
/// The speed of settlement time, in percent of log time, while the log neither stalls nor catches up.
const STEADY_SPEED_PERCENT: RangeInclusive<u64> = 33..=300;
/// The same while only log time is ahead.
const LOG_AHEAD_SPEED_PERCENT: RangeInclusive<u64> = 150..=250;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LedgerAge {
    /// The log time at which the embedded ledger was current.
    pub current_at: Timestamp,
    ledger_timestamp: Timestamp,
    /// The ledger's timestamp and the log time.
    window_start: (Timestamp, Timestamp),
}

impl LedgerAge {
    pub fn new(ledger_timestamp: Timestamp, log_time: Timestamp) -> Self {
        let current_at = ledger_timestamp.min(log_time);
        Self { current_at, ledger_timestamp, window_start: (ledger_timestamp, log_time) }
    }

    /// Records the next settlement block.
    pub fn record_block(&mut self, timestamp: Timestamp, log_time: Timestamp, receipt_ttl_us: u64) {
        let step_us = timestamp.get_us_since(self.ledger_timestamp);
        self.current_at = self.current_at.add_us(step_us).min(log_time);
        self.ledger_timestamp = timestamp;
        // Windows start at multiples of the period, so they do not depend on older blocks.
        let period_us = (receipt_ttl_us / MIN_WINDOWS_PER_RECEIPT_TTL).clamp(1, MAX_WINDOW_US);
        let (start_timestamp, started_at) = self.window_start;
        if log_time.0 / period_us == started_at.0 / period_us {
            return;
        }
        self.window_start = (timestamp, log_time);
        let window_us = log_time.get_us_since(started_at);
        if window_us <= period_us / 2 {
            return;
        }
        let speed_percent = timestamp.get_us_since(start_timestamp).saturating_mul(100) / window_us;
        if LOG_AHEAD_SPEED_PERCENT.contains(&speed_percent) {
            self.current_at = log_time;
        } else if STEADY_SPEED_PERCENT.contains(&speed_percent) {
            self.current_at = self.current_at.max(timestamp.min(log_time));
        }
    }
}
