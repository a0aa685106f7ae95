//! The account chunks. Clients decode them in balance proofs, so every rules version has this format.
//!
//! A *group* is `ACCOUNTS_PER_CHUNK` accounts, from a multiple of that number. It is one chunk
//! unless its records exceed `ProtocolConfig::full_account_chunk_bytes`.

use bexley_types::{
    AccountId, DecodeError, LedgerTime, ProtocolConfig, client_protocol::AccountView, decode_value,
    encode_value, prefetch_address,
};
use borsh::BorshDeserialize;

use crate::{
    MAX_ASSET_COUNT,
    account_record::{AccountRecord, BorrowedRecord, EMPTY_RECORD_BYTES},
    account_store::AccountStore,
    account_table::AssetAmount,
};

/// The most accounts in a chunk: about 30 KiB at three assets each, small enough for a balance proof.
pub const ACCOUNTS_PER_CHUNK: u32 = 256;
/// No other chunk starts with it. `first_account` and the records follow.
const PREFIX: &[u8; 9] = b"ledger/1\x02";

/// Excludes trading keys.
pub(super) fn compute_record_bytes(record_count: u64, amount_count: u64) -> u64 {
    record_count * EMPTY_RECORD_BYTES as u64 + amount_count * size_of::<AssetAmount>() as u64
}

/// Encodes a group as one chunk, which `split_genesis_group` takes once the rules are known.
pub(crate) fn encode_genesis_group(first_account: AccountId, records: &[AccountRecord]) -> Vec<u8> {
    encode_value(&(PREFIX, first_account, records))
}

pub(crate) fn split_genesis_group(group: Vec<u8>, config: &ProtocolConfig) -> Vec<Vec<u8>> {
    if group.len() <= config.full_account_chunk_bytes {
        return vec![group];
    }
    let (first_account, records) = decode_chunk(&group).ok().flatten().expect("it is a group");
    let records: Vec<_> = records.iter().map(AccountRecord::as_borrowed).collect();
    split_group(first_account, &records, config).map(encode_chunk).collect()
}

pub(super) fn encode_all(
    mut accounts: AccountStore,
    config: &'static ProtocolConfig,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut first_account = AccountId(0);
    std::iter::from_fn(move || {
        if first_account.0.is_multiple_of(ACCOUNTS_PER_CHUNK) {
            accounts.release_encoded_accounts(first_account);
        }
        let records = collect_group_suffix(&accounts, first_account);
        let part = split_group(first_account, &records, config).next()?;
        first_account.0 += part.1.len() as u32;
        Some(encode_chunk(part))
    })
}

/// Returns the chunk of `encode_all` that holds `account`.
pub(super) fn encode_chunk_of(
    accounts: &AccountStore,
    account: AccountId,
    config: &ProtocolConfig,
) -> Option<Vec<u8>> {
    let first_account = AccountId(account.0 - account.0 % ACCOUNTS_PER_CHUNK);
    let records = collect_group_suffix(accounts, first_account);
    split_group(first_account, &records, config)
        .find(|(first, records)| ((account.0 - first.0) as usize) < records.len())
        .map(encode_chunk)
}

/// Returns the records from `first_account` to the end of its group.
fn collect_group_suffix(
    accounts: &AccountStore,
    first_account: AccountId,
) -> Vec<BorrowedRecord<'_>> {
    let record_count = (ACCOUNTS_PER_CHUNK - first_account.0 % ACCOUNTS_PER_CHUNK) as usize;
    let ids = (first_account.0..accounts.get_count()).take(record_count).map(AccountId);
    let mut records = Vec::with_capacity(record_count);
    records.extend(ids.map_while(|account| accounts.get_record(account)));
    records.iter().for_each(|record| prefetch_address(record.locked.as_ptr()));
    records
}

/// Yields the first account and the records of each chunk.
fn split_group<'a, 'b>(
    mut first_account: AccountId,
    mut records: &'a [BorrowedRecord<'b>],
    config: &ProtocolConfig,
) -> impl Iterator<Item = (AccountId, &'a [BorrowedRecord<'b>])> + use<'a, 'b> {
    let max_bytes = config.full_account_chunk_bytes;
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fitting_records = records.iter().take_while(|record| {
            byte_count += record.count_bytes();
            byte_count <= max_bytes
        });
        let part = (first_account, records.split_off(..fitting_records.count().max(1))?);
        first_account.0 += part.1.len() as u32;
        Some(part)
    })
}

fn encode_chunk((first_account, records): (AccountId, &[BorrowedRecord<'_>])) -> Vec<u8> {
    let mut bytes = encode_value(&(PREFIX, first_account, records.len() as u32));
    bytes.reserve_exact(records.iter().map(BorrowedRecord::count_bytes).sum());
    records.iter().for_each(|record| record.append_encoding(&mut bytes));
    bytes
}

/// Returns `first_account` and the records, or `None` for another kind of chunk.
pub(super) fn decode_chunk(
    chunk: &[u8],
) -> Result<Option<(AccountId, Vec<AccountRecord>)>, DecodeError> {
    chunk.strip_prefix(PREFIX).map(decode_value).transpose()
}

/// Returns the index and the bytes of the chunk that holds `account`, among a ledger's own
/// `chunk_count` chunks. It needs one read if no earlier group is split, and else a binary search.
pub fn find_account_chunk(
    account: AccountId,
    chunk_count: u32,
    mut read_chunk: impl FnMut(u32) -> Option<Vec<u8>>,
) -> Option<(u32, Vec<u8>)> {
    let mut candidates = get_account_chunk_index(account)..chunk_count;
    let mut index = candidates.start;
    while !candidates.is_empty() {
        let chunk = read_chunk(index)?;
        let header = chunk.strip_prefix(PREFIX);
        match header.and_then(|mut bytes| <(u32, u32)>::deserialize(&mut bytes).ok()) {
            Some((first, record_count)) if first <= account.0 => {
                if account.0 - first < record_count {
                    return Some((index, chunk));
                }
                candidates.start = index + 1;
            }
            _ => candidates.end = index,
        }
        index = candidates.start.midpoint(candidates.end);
    }
    None
}

/// Returns the index, among the ledger's own chunks, of the one that holds `account` if no group is
/// split. That is the lowest index that it can have.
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
