//! `bexley export`: the stored chains as CSV. Withdrawals and statements come from verified blocks.

mod actions;
mod fills;
mod statement;
mod table;
#[cfg(test)]
mod tests;
mod withdrawals;

pub use actions::export_actions;
pub use fills::export_fills;
pub use statement::{Period, StatementSummary, export_statement};
pub use withdrawals::{ProofHandler, WithdrawalFilter, export_withdrawals};
