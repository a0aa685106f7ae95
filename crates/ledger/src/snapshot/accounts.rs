//! The account chunks. Clients decode them in balance proofs, so every rules version has this format.

use bexley_types::{
    AccountId, DecodeError, LedgerTime, client_protocol::AccountView, decode_value, encode_value,
    prefetch_address,
};

use crate::{
    MAX_ASSET_COUNT, account_record::AccountRecord, account_store::AccountStore,
    account_table::AssetAmount,
};

/// About 30 KiB at three assets per account, small enough for a balance proof.
pub const ACCOUNTS_PER_CHUNK: u32 = 256;
const EMPTY_RECORD_BYTES: u64 = 61;
/// No other chunk starts with it. `first_account` and the records follow.
const PREFIX: &[u8; 9] = b"ledger/1\x02";

/// Excludes trading keys.
pub(super) fn compute_record_bytes(record_count: u64, amount_count: u64) -> u64 {
    record_count * EMPTY_RECORD_BYTES + amount_count * size_of::<AssetAmount>() as u64
}

pub(crate) fn encode_genesis_accounts(
    first_account: AccountId,
    records: &[AccountRecord],
) -> Vec<u8> {
    encode_value(&(PREFIX, first_account, records))
}

pub(super) fn encode_all(mut accounts: AccountStore) -> impl Iterator<Item = Vec<u8>> + Send {
    let first_accounts = (0..accounts.get_count()).step_by(ACCOUNTS_PER_CHUNK as usize);
    first_accounts.map(AccountId).map(move |first_account| {
        accounts.release_encoded_accounts(first_account);
        encode_chunk(&accounts, first_account)
    })
}

/// Equals `encode_genesis_accounts` of the same records.
pub(super) fn encode_chunk(accounts: &AccountStore, first_account: AccountId) -> Vec<u8> {
    let ids = (first_account.0..).take(ACCOUNTS_PER_CHUNK as usize).map(AccountId);
    let mut records = Vec::with_capacity(ACCOUNTS_PER_CHUNK as usize);
    records.extend(ids.map_while(|account| accounts.get_record(account)));
    records.iter().for_each(|record| prefetch_address(record.locked.as_ptr()));
    let mut bytes = encode_value(&(PREFIX, first_account, records.len() as u32));
    let amount_count: usize = records.iter().map(|it| it.available.len() + it.locked.len()).sum();
    bytes.reserve_exact(compute_record_bytes(records.len() as u64, amount_count as u64) as usize);
    records.iter().for_each(|record| record.append_encoding(&mut bytes));
    bytes
}

/// Returns `first_account` and the records, or `None` for another kind of chunk.
pub(super) fn decode_chunk(
    chunk: &[u8],
) -> Result<Option<(AccountId, Vec<AccountRecord>)>, DecodeError> {
    chunk.strip_prefix(PREFIX).map(decode_value).transpose()
}

/// Returns the index, among the ledger's own chunks, of the one that holds `account`.
pub fn get_account_chunk_index(account: AccountId) -> u32 {
    1 + account.0 / ACCOUNTS_PER_CHUNK
}

/// Returns `None` unless `chunk` is an account chunk that holds `account`.
pub fn decode_account_from_chunk(
    chunk: &[u8],
    account: AccountId,
    ledger_clock: LedgerTime,
) -> Option<AccountView> {
    let (first_account, records) = decode_chunk(chunk).ok()??;
    let record = records.into_iter().nth(account.0.checked_sub(first_account.0)? as usize)?;
    record.is_well_formed(MAX_ASSET_COUNT).then(|| record.into_view(account, ledger_clock))
}
