//! How much an account may add to the chains without paying a fee; see `docs/limits.md`.
//!
//! Each unit of use adds to the account's deficit, which is a duration and drains in real time.
//! Governance can multiply an account's rates. Nodes apply these limits when they admit a request
//! or a transaction, so no execution result depends on them.

use crate::{Action, Request, SECOND_US};

/// The sustained rate of an account whose multiplier is 1. An ordinary action is 1 unit of work.
pub const ALLOWED_WORK_PER_SECOND: u64 = 50;
pub const ALLOWED_TRANSACTIONS_PER_SECOND: u64 = 1;
/// An account with more deficit is refused.
pub const MAX_ALLOWANCE_DEFICIT_US: u64 = 600 * SECOND_US;
pub const MAX_ALLOWANCE_MULTIPLIER: u32 = 1_000_000;
/// The limit on accounts that have a multiplier of their own.
pub const MAX_ALLOWANCE_GRANT_COUNT: usize = 65_536;
/// Every validator executes the receipt of an unlock or a move, and archives keep it, as they do a transaction.
const UNLOCK_WORK: u32 = (ALLOWED_WORK_PER_SECOND / ALLOWED_TRANSACTIONS_PER_SECOND) as u32;

impl Action {
    /// Returns the work that is known before execution.
    pub fn estimate_work(&self) -> u32 {
        if matches!(self, Self::Unlock { .. } | Self::MoveLocked { .. }) { UNLOCK_WORK } else { 1 }
    }
}

impl Request {
    pub fn estimate_work(&self) -> u32 {
        self.get_actions().iter().map(Action::estimate_work).sum()
    }
}
