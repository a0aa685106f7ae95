//! Consecutive records of a `RetentionLog`, encoded as a snapshot stores them.

use std::io;

use bexley_types::{AccountId, BlockHeight, Timestamp, encode_value};

use crate::encoding::{append_varint, take_value};

/// With `FULL_BYTES`, it is a consensus rule.
pub const MAX_RECORD_COUNT: usize = 2_048;
/// Each record starts below this offset, which fits a `u16`.
const FULL_BYTES: usize = 56 << 10;
const KEY_BYTES: usize = 12;

pub type RecordKey = (AccountId, u64);

#[derive(Clone, Copy)]
pub struct RecordHeader {
    pub key: RecordKey,
    pub retain_until: Timestamp,
    /// 0 if the log's values need none.
    pub log_height: BlockHeight,
}

/// A record is its key, its `retain_until` and its `log_height` as varint differences from the first
/// record's, and its value.
#[derive(Clone, Default)]
pub struct Segment {
    first_times: (Timestamp, BlockHeight),
    offsets: Vec<u16>,
    bytes: Vec<u8>,
    /// The latest of the records'.
    pub retain_until: Timestamp,
    /// Whether every node starts and ends it with the same records.
    pub is_replicated: bool,
}

/// A difference of either sign has a short varint.
#[inline(always)]
fn encode_difference(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base).cast_signed();
    (difference << 1 ^ difference >> 63).cast_unsigned()
}

fn decode_difference(encoded: u64, base: u64) -> u64 {
    base.wrapping_add(encoded >> 1 ^ (encoded & 1).wrapping_neg())
}

impl Segment {
    #[inline(always)]
    pub fn count_records(&self) -> usize {
        self.offsets.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.offsets[..])
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.offsets.len() == MAX_RECORD_COUNT || self.bytes.len() >= FULL_BYTES
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> Option<RecordKey> {
        let bytes = self.bytes.get(usize::from(*self.offsets.get(index)?)..)?;
        let (account, bytes) = bytes.split_first_chunk()?;
        Some((AccountId(u32::from_le_bytes(*account)), u64::from_le_bytes(*bytes.first_chunk()?)))
    }

    /// Returns the header and the value.
    pub fn get_record(&self, index: usize) -> Option<(RecordHeader, &[u8])> {
        let key = self.get_key(index)?;
        let end = self.offsets.get(index + 1).map_or(self.bytes.len(), |offset| (*offset).into());
        let mut bytes = self.bytes.get(usize::from(self.offsets[index]) + KEY_BYTES..end)?;
        let (first_time, first_height) = self.first_times;
        let retain_until = Timestamp(decode_difference(take_value(&mut bytes)?, first_time.0));
        let log_height = BlockHeight(decode_difference(take_value(&mut bytes)?, first_height.0));
        Some((RecordHeader { key, retain_until, log_height }, bytes))
    }

    /// The segment is not full.
    #[inline(always)]
    pub fn push_record(&mut self, header: RecordHeader, append_value: impl FnOnce(&mut Vec<u8>)) {
        let RecordHeader { key: (account, id), retain_until, log_height } = header;
        if self.offsets.is_empty() {
            self.first_times = (retain_until, log_height);
        }
        self.retain_until = self.retain_until.max(retain_until);
        self.offsets.push(self.bytes.len() as u16);
        let key = u128::from(account.0) | u128::from(id) << u32::BITS;
        self.bytes.extend_from_slice(&key.to_le_bytes()[..KEY_BYTES]);
        append_varint(&mut self.bytes, encode_difference(retain_until.0, self.first_times.0.0));
        append_varint(&mut self.bytes, encode_difference(log_height.0, self.first_times.1.0));
        append_value(&mut self.bytes);
    }

    /// Returns the record's key. `update_retain_until` follows the last call.
    pub fn pop_record(&mut self) -> RecordKey {
        let key = self.get_key(self.offsets.len() - 1).expect("the segment has a record");
        self.bytes.truncate(self.offsets.pop().map_or(0, usize::from));
        key
    }

    /// Returns `None` if a record is malformed.
    pub fn update_retain_until(&mut self) -> Option<()> {
        self.retain_until = (0..self.offsets.len()).try_fold(Timestamp(0), |latest, index| {
            Some(latest.max(self.get_record(index)?.0.retain_until))
        })?;
        Some(())
    }

    /// Keeps the allocations, which stay in the cache.
    pub fn take_records(&mut self) -> Self {
        let taken = self.clone();
        self.offsets.clear();
        self.bytes.clear();
        self.retain_until = Timestamp(0);
        taken
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_value(&(self.first_times, &self.offsets, &self.bytes))
    }

    pub fn decode(body: &[u8]) -> io::Result<Self> {
        let (first_times, offsets, bytes) = borsh::from_slice(body)?;
        let mut segment =
            Self { first_times, offsets, bytes, is_replicated: true, ..Self::default() };
        (segment.update_retain_until())
            .filter(|()| (1..=MAX_RECORD_COUNT).contains(&segment.offsets.len()))
            .ok_or_else(|| {
                io::Error::other("a segment has a malformed record, none or too many")
            })?;
        Ok(segment)
    }
}
