//! Tests of the ledger through its public API.

mod automatic_locks;
mod blocks;
mod closure;
mod fill_sequences;
mod forgeries;
mod golden;
mod governance;
mod guardian;
mod idempotency;
mod key_changes;
mod limits;
mod model;
mod payouts;
mod preexecution;
mod properties;
mod races;
mod receipts;
mod regions;
mod rotation;
mod rules;
mod settings;
mod snapshots;
mod subaccounts;
mod support;
mod transactions;
mod validators;
