//! Traces: timed trader actions in CSV, and the funds that replaying them needs.
//!
//! Traces reach tens of millions of rows, so everything here streams.

mod funding;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use bexley_types::{AccountId, Action};
pub use funding::{TraceFunding, compute_trace_funding};
pub use reader::TraceReader;
pub use writer::{TraceWriter, format_side};

const COLUMN_NAMES: [&str; 9] = [
    "time_us",
    "account",
    "action",
    "client_order_id",
    "market",
    "side",
    "time_in_force",
    "price_ticks",
    "quantity_lots",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceRow {
    /// The scheduled send time, from the start of the replay. It never decreases.
    pub time_us: u64,
    pub account: AccountId,
    pub action: Action,
}
