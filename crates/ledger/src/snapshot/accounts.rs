//! The account chunks. Clients decode them in balance proofs, so every rules version has this format.
//!
//! A *group* is `ACCOUNTS_PER_CHUNK` accounts, from a multiple of that number. It is one chunk
//! unless its records exceed `ProtocolConfig::full_account_chunk_bytes`.

use std::ops::Range;

use bexley_types::{
    AccountId, DecodeError, LedgerTime, ProtocolConfig, client_protocol::AccountView, decode_value,
    encode_value,
};
use borsh::BorshDeserialize;

use crate::{
    MAX_ASSET_COUNT,
    account_record::{AMOUNT_BYTES, AccountRecord, EMPTY_RECORD_BYTES},
    account_store::AccountStore,
};

/// The most accounts in a chunk: about 30 KiB at three assets each, small enough for a balance proof.
pub const ACCOUNTS_PER_CHUNK: u32 = 256;
/// No other chunk starts with it. `first_account`, the record count and the records follow.
const PREFIX: &[u8; 9] = b"ledger/1\x02";
const HEADER_BYTES: usize = PREFIX.len() + 2 * size_of::<u32>();

/// Excludes trading keys.
pub(super) fn compute_record_bytes(record_count: u64, amount_count: u64) -> u64 {
    record_count * EMPTY_RECORD_BYTES as u64 + amount_count * AMOUNT_BYTES as u64
}

/// An account chunk whose records are not yet decoded.
pub(crate) struct AccountChunk<'a> {
    pub first_account: AccountId,
    pub record_count: u32,
    pub record_bytes: &'a [u8],
}

impl<'a> AccountChunk<'a> {
    /// Returns `None` for another kind of chunk.
    pub fn open(chunk: &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let Some(mut record_bytes) = chunk.strip_prefix(PREFIX) else { return Ok(None) };
        let (first_account, record_count) = BorshDeserialize::deserialize(&mut record_bytes)
            .map_err(DecodeError::new::<AccountRecord>)?;
        Ok(Some(Self { first_account, record_count, record_bytes }))
    }

    /// Calls `visit` with each record in order, and requires that no byte follows the last.
    #[inline]
    pub fn visit_records<E: From<DecodeError>>(
        mut self,
        mut visit: impl FnMut(&AccountRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut record = AccountRecord::default();
        for _ in 0..self.record_count {
            (record.read_encoding(&mut self.record_bytes))
                .map_err(DecodeError::new::<AccountRecord>)?;
            visit(&record)?;
        }
        Ok(decode_value::<()>(self.record_bytes)?)
    }

    /// Returns these records, which are a valid group, as the chunks of `config`.
    pub fn split_group(mut self, config: &ProtocolConfig) -> Vec<Vec<u8>> {
        let mut ids = self.first_account.0..self.first_account.0 + self.record_count;
        if self.record_bytes.len() <= config.full_account_chunk_bytes {
            return vec![[&encode_header(&ids), self.record_bytes].concat()];
        }
        let mut record = AccountRecord::default();
        let records: Vec<_> = (ids.clone())
            .map(|_| {
                let start = self.record_bytes;
                record.read_encoding(&mut self.record_bytes).expect("the group is valid");
                &start[..start.len() - self.record_bytes.len()]
            })
            .collect();
        let append_record = |account: AccountId, chunk: &mut Vec<u8>| {
            chunk.extend_from_slice(records[(account.0 - self.first_account.0) as usize]);
        };
        std::iter::from_fn(|| encode_next_chunk(&mut ids, config, append_record)).collect()
    }
}

fn encode_header(ids: &Range<u32>) -> Vec<u8> {
    encode_value(&(PREFIX, ids.start, ids.end - ids.start))
}

/// Encodes the chunk that starts at `ids.start`, and removes its accounts from `ids`.
#[inline]
fn encode_next_chunk(
    ids: &mut Range<u32>,
    config: &ProtocolConfig,
    mut append_record: impl FnMut(AccountId, &mut Vec<u8>),
) -> Option<Vec<u8>> {
    let first = ids.start;
    let mut chunk = Vec::with_capacity(ids.len().min(ACCOUNTS_PER_CHUNK as usize) * 128);
    chunk.resize(HEADER_BYTES, 0);
    for id in ids.clone().take((ACCOUNTS_PER_CHUNK - first % ACCOUNTS_PER_CHUNK) as usize) {
        let length = chunk.len();
        append_record(AccountId(id), &mut chunk);
        if id > first && chunk.len() - HEADER_BYTES > config.full_account_chunk_bytes {
            chunk.truncate(length);
            break;
        }
        ids.start += 1;
    }
    chunk[..HEADER_BYTES].copy_from_slice(&encode_header(&(first..ids.start)));
    (ids.start > first).then_some(chunk)
}

fn encode_stored_chunk(
    accounts: &AccountStore,
    ids: &mut Range<u32>,
    config: &ProtocolConfig,
) -> Option<Vec<u8>> {
    let (start_id, end_id) = (ids.start, ids.end.min(ids.start.saturating_add(ACCOUNTS_PER_CHUNK)));
    if start_id >= end_id {
        return None;
    }
    (start_id..end_id)
        .filter_map(|id| accounts.get_row(AccountId(id)))
        .for_each(|row| row.prefetch_table());
    let owner_keys = accounts.get_keys().owner_keys.list_keys(start_id as usize..end_id as usize);
    let mut record = AccountRecord::default();
    encode_next_chunk(ids, config, |account, chunk| {
        accounts.copy_record(account, owner_keys[(account.0 - start_id) as usize], &mut record);
        record.append_encoding(chunk);
    })
}

pub(super) fn encode_all(
    mut accounts: AccountStore,
    config: &'static ProtocolConfig,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut ids = 0..accounts.get_count();
    std::iter::from_fn(move || {
        accounts.release_encoded_accounts(AccountId(ids.start));
        encode_stored_chunk(&accounts, &mut ids, config)
    })
}

/// Returns the chunk of `encode_all` that holds `account`.
pub(super) fn encode_chunk_of(
    accounts: &AccountStore,
    account: AccountId,
    config: &ProtocolConfig,
) -> Option<Vec<u8>> {
    let mut ids = account.0 - account.0 % ACCOUNTS_PER_CHUNK..accounts.get_count();
    loop {
        let chunk = encode_stored_chunk(accounts, &mut ids, config)?;
        if account.0 < ids.start {
            return Some(chunk);
        }
    }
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
        match AccountChunk::open(&chunk).ok()? {
            Some(AccountChunk { first_account, record_count, .. }) if first_account <= account => {
                if account.0 - first_account.0 < record_count {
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
    let chunk = AccountChunk::open(chunk).ok()??;
    let (position, mut index, mut found) = (account.0.checked_sub(chunk.first_account.0)?, 0, None);
    let select_record = |record: &AccountRecord| {
        if index == position {
            found = Some(record.clone());
        }
        index += 1;
        Ok::<_, DecodeError>(())
    };
    chunk.visit_records(select_record).ok()?;
    let record = found.filter(|record| record.is_well_formed(MAX_ASSET_COUNT))?;
    Some(record.into_view(account, ledger_clock))
}
