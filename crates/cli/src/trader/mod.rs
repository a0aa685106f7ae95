//! The commands of a trader. Amounts are in atoms, prices in ticks and quantities in lots.

mod account;
mod issuer;
mod journal;
mod market;
mod old_journals;
mod order;
mod order_schedule;
mod order_session;
mod proof;
mod text;
mod transaction;
mod unlock;

pub use account::AccountCommand;
pub use issuer::{WithdrawalCommand, sign_next_deposit};
pub use market::{LedgerCommand, MarketCommand};
pub use order::OrderCommand;
pub use proof::{ProofCommand, ProofDocument, ProofFile, VerifiedProof};
pub(crate) use text::format_transaction;
pub use transaction::TransactionCommand;
