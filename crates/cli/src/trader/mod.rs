//! The commands of a trader. Amounts are in atoms, prices in ticks and quantities in lots.

mod account;
mod destination;
mod issuer;
mod journal;
mod market;
mod old_journals;
mod order;
mod order_schedule;
mod order_session;
mod payment;
mod proof;
mod text;
mod transaction;
mod unlock;

pub use account::AccountCommand;
pub(crate) use destination::DecryptionOptions;
pub use issuer::WithdrawalCommand;
pub use market::{LedgerCommand, MarketCommand};
pub use order::OrderCommand;
pub use proof::{ProofCommand, ProofDocument, ProofFile, VerifiedProof};
pub(crate) use text::format_transaction;
pub use transaction::TransactionCommand;
