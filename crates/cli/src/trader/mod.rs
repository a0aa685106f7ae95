//! The commands of a trader. Amounts are in atoms, prices in ticks and quantities in lots.

mod account;
mod market;
mod order;
mod proof;
mod text;

pub use account::{AccountCommand, deposit_funds};
pub use market::{LedgerCommand, MarketCommand};
pub use order::OrderCommand;
pub use proof::{ProofCommand, VerifiedProof};
pub(crate) use text::format_transaction;
