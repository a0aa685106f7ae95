//! The settlement state machine: accounts, locks, listings, matcher epochs and the replay record.
//!
//! Execution is deterministic. A bad signature, certificate, header chain or epoch invalidates a
//! block as a whole, so no outcome depends on a signature check, and a follower that skips those
//! checks for a finalized block computes the same result. `docs/ledger.md` has the rules.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod account_record;
mod account_row;
mod account_store;
mod allowances;
mod amount_table;
mod asset_sums;
mod chunked_log;
mod epochs;
mod error;
mod execution;
mod extended_state;
mod fee_tiers;
#[cfg(feature = "test-fixtures")]
pub mod fixtures;
mod genesis;
mod idempotency;
mod key_table;
mod ledger;
mod listings;
mod lock_periods;
mod open_withdrawals;
mod owner_index;
mod owner_keys;
mod paged_vector;
mod pauses;
mod payouts;
mod quota;
mod regions;
mod replay_record;
mod rules;
mod safeguards;
mod snapshot;
mod subaccounts;
#[cfg(test)]
mod tests;
mod tracked_map;
mod validators;
mod verifier;
mod views;
mod write_set;

pub use account_record::LockStatus;
pub use allowances::AllowanceMultipliers;
pub use bexley_types::{MAX_ASSET_COUNT, MAX_MARKET_COUNT};
pub use error::{BatchError, BlockError, SnapshotError, UnsupportedRules};
pub use execution::{BlockInput, BlockResult, MAX_PREEXECUTED_BATCH_COUNT};
pub use fee_tiers::FeeTiers;
pub use genesis::GenesisLedgerBuilder;
pub use ledger::{KeyRole, Ledger};
pub use replay_record::{ReplayPosition, ReplayRecord};
pub use safeguards::ScheduleKey;
pub use snapshot::{
    ACCOUNTS_PER_CHUNK, LedgerRestorer, decode_account_from_chunk, find_account_chunk,
    get_account_chunk_index, is_sectioned_snapshot,
};
pub use subaccounts::Families;
pub use validators::ValidatorRegistry;
pub use verifier::{SignatureVerifier, append_signature_checks};
pub use views::{KeyChanges, KeyDirectory, LedgerHead};
