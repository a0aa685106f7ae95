//! From rules version 3, estimates how old the embedded ledger is, although either chain's time may
//! be ahead after a clock error.
//!
//! It compares only the differences between one chain's timestamps. The constants are consensus
//! rules. See `journal/fills-expire-early-when-settlement-time-is-ahead.md`.

use bexley_types::{SECOND_US, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

/// The log is catching up while settlement time advances this much faster than log time. A chain
/// that is ahead runs at half speed, which accounts for a factor of 2.
const MIN_CATCH_UP_FACTOR: u64 = 4;
/// After this long without a gap or a catch-up, any remaining age is a clock error.
const MIN_STEADY_DURATION_US: u64 = 5 * SECOND_US;

/// Every field is a log time.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LedgerAge {
    /// When the embedded ledger was current.
    pub current_at: Timestamp,
    last_block_at: Timestamp,
    steady_since: Timestamp,
}

impl LedgerAge {
    pub fn new(ledger_timestamp: Timestamp, log_time: Timestamp) -> Self {
        let current_at = ledger_timestamp.min(log_time);
        Self { current_at, last_block_at: log_time, steady_since: log_time }
    }

    /// Records a settlement block whose timestamp is `step_us` after its parent's.
    pub fn record_block(&mut self, step_us: u64, log_time: Timestamp, max_gap_us: u64) {
        self.steady_since = match log_time.get_us_since(self.last_block_at) > max_gap_us {
            true => log_time,
            false => self.steady_since.add_us(step_us / MIN_CATCH_UP_FACTOR).min(log_time),
        };
        self.current_at = self.current_at.add_us(step_us).min(log_time);
        self.last_block_at = log_time;
        if log_time.get_us_since(self.steady_since) >= MIN_STEADY_DURATION_US {
            self.steady_since = Timestamp(log_time.0 - MIN_STEADY_DURATION_US);
            self.current_at = log_time;
        }
    }
}
