//! The ledger as a sequence of chunks: one that opens it, the account chunks,
//! and then the state outside the accounts.
//!
//! The state's own rules version selects the format: `sections` from version 4 on, and `legacy`
//! before. Both have the same account chunks, which balance proofs expose.
//!
//! The encoding is canonical: it depends on the state, not on the layout in memory. Each chunk
//! opens with a magic. A block header opens with an epoch, which never reaches a magic's value.

mod account_loader;
mod accounts;
pub(crate) mod legacy;
mod restore;
mod sections;

use bexley_types::{AccountId, ChainId, ScratchFile};

pub(crate) use self::{accounts::AccountChunk, sections::Section};
pub use self::{
    accounts::{
        ACCOUNTS_PER_CHUNK, decode_account_from_chunk, find_account_chunk, get_account_chunk_index,
    },
    restore::LedgerRestorer,
    sections::is_sectioned_snapshot,
};
use crate::{
    Ledger, account_store::AccountStore, idempotency::IdempotencyKeys, ledger::Globals,
    lock_periods::OpenPeriod,
};

/// That of a successful transfer.
const IDEMPOTENCY_RECORD_BYTES: u64 = 56;
const OPEN_WITHDRAWAL_BYTES: u64 = 22;

impl Ledger {
    /// Returns about the total length of `into_chunks`, without trading keys and small globals.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        let (record_count, amount_count) =
            (self.accounts.get_count().into(), self.accounts.get_amount_count());
        accounts::compute_record_bytes(record_count, amount_count)
            + self.idempotency_keys.get_count() * IDEMPOTENCY_RECORD_BYTES
            + self.globals.open_withdrawals.get_count() as u64 * OPEN_WITHDRAWAL_BYTES
    }

    /// Encodes the finalized state, and releases the accounts as it goes. All the work, including
    /// that of reverting speculative blocks, is done by the returned iterator.
    pub fn into_chunks(mut self) -> impl Iterator<Item = Vec<u8>> + Send {
        let create_chunks = move || {
            self.revert_speculative_blocks();
            let open_period = OpenPeriod::capture_members(&self.accounts);
            let account_chunks =
                accounts::encode_all(self.accounts, self.globals.get_protocol_config());
            encode_chunks(
                Some(self.chain.chain_id),
                self.globals,
                self.idempotency_keys,
                open_period,
                account_chunks,
            )
        };
        std::iter::once_with(create_chunks).flatten()
    }

    /// Returns the chunk of `into_chunks` that holds `account`. The ledger has no speculative block.
    pub fn encode_account_chunk(&self, account: AccountId) -> Option<Vec<u8>> {
        accounts::encode_chunk_of(&self.accounts, account, self.get_protocol_config())
    }

    /// Moves the oldest owner keys to a file, while `resident_count` others remain in memory. No result
    /// depends on it. Returns `false` if `create_file` or a write fails, which loses no key.
    pub fn move_owner_keys(
        &mut self,
        resident_count: usize,
        create_file: impl Fn() -> Option<Box<dyn ScratchFile>>,
    ) -> bool {
        self.accounts.get_owner_keys_mut().move_keys(resident_count, create_file)
    }

    /// Frees the accounts of a ledger that a snapshot will replace. Afterwards no account exists,
    /// and no block may be executed, reverted or finalized.
    pub fn discard_accounts(&mut self) {
        (self.accounts, self.preexecuted) = (AccountStore::default(), Default::default());
    }
}

/// `chain_id` is `None` for a genesis ledger, from whose chunks the chain ID derives.
pub(crate) fn encode_chunks(
    chain_id: Option<ChainId>,
    globals: Globals,
    idempotency_keys: IdempotencyKeys,
    open_period: OpenPeriod,
    account_chunks: impl Iterator<Item = Vec<u8>> + Send,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut chunks: Box<dyn Iterator<Item = Vec<u8>> + Send> =
        if globals.get_protocol_config().has_snapshot_sections {
            Box::new(sections::encode_globals(chain_id, globals, idempotency_keys, open_period))
        } else {
            Box::new(legacy::encode_globals(chain_id, &globals).into_iter())
        };
    chunks.next().into_iter().chain(account_chunks).chain(chunks)
}
