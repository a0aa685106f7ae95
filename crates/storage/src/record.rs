//! The record format of every file.
//!
//! A record is a 32-byte header and a payload, padded to a multiple of 32 bytes. The header holds
//! its file's salt, and its checksum covers the record's offset. A log segment gets a new random
//! salt for each use, so neither an old record of a recycled segment nor bytes chosen by a peer
//! can pass for a record, and a scan can safely resume after damage.

use std::path::Path;

use bexley_types::{decode_value, encode_value};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    StorageError,
    error::Result,
    files::{DiskFile, rename_path},
};

const FORMAT_VERSION: u16 = 1;
pub(crate) const HEADER_BYTES: usize = 32;
const CHECKED_HEADER_BYTES: usize = HEADER_BYTES - size_of::<u32>();
/// Twice the largest peer frame.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;
/// A longer payload is compared with the file's length before its buffer is allocated.
const MAX_UNCHECKED_ALLOCATION_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    /// Opens a segment. Its key identifies the segment.
    SegmentStart = 1,
    Entry = 2,
    Padding = 3,
    /// Closes a segment.
    SegmentEnd = 4,
    /// The offsets of an indexed segment's entries.
    Index = 5,
    /// The only record of a small file.
    Value = 6,
    /// A snapshot's entry as one Zstandard frame, from rules version 4 on.
    CompressedEntry = 7,
}

/// The layout is the same in every format version.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordHeader {
    version: u16,
    kind: u16,
    payload_bytes: u32,
    pub salt: u64,
    /// Its meaning depends on the file and the kind.
    pub key: u64,
    payload_checksum: u32,
}

fn compute_header_checksum(checked_bytes: &[u8], offset: u64) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(checked_bytes);
    hasher.finalize().to_le_bytes()
}

pub(crate) fn get_record_bytes(payload_bytes: usize) -> usize {
    HEADER_BYTES + payload_bytes.next_multiple_of(HEADER_BYTES)
}

impl RecordHeader {
    fn decode_header(bytes: &[u8], offset: u64) -> Option<Self> {
        let (checked_bytes, checksum) = bytes.get(..HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        let header: Self = decode_value(checked_bytes).ok()?;
        let is_valid = header.payload_bytes as usize <= MAX_PAYLOAD_BYTES
            && compute_header_checksum(checked_bytes, offset) == checksum;
        is_valid.then_some(header)
    }

    pub fn has_kind(&self, kind: RecordKind) -> bool {
        self.kind == kind as u16
    }

    pub fn get_record_bytes(&self) -> u64 {
        get_record_bytes(self.payload_bytes as usize) as u64
    }
}

/// Encodes consecutive records of one file.
pub(crate) struct RecordEncoder {
    pub salt: u64,
    /// The file offset of the next record.
    pub offset: u64,
}

impl RecordEncoder {
    pub fn append_record(
        &mut self,
        output: &mut Vec<u8>,
        kind: RecordKind,
        key: u64,
        payload: &[u8],
    ) {
        assert!(payload.len() <= MAX_PAYLOAD_BYTES, "payload_bytes {} is too large", payload.len());
        let header = RecordHeader {
            version: FORMAT_VERSION,
            kind: kind as u16,
            payload_bytes: payload.len() as u32,
            salt: self.salt,
            key,
            payload_checksum: crc32fast::hash(payload),
        };
        let start = output.len();
        header.serialize(output).expect("writing to a Vec cannot fail");
        output.extend_from_slice(&compute_header_checksum(&output[start..], self.offset));
        output.extend_from_slice(payload);
        output.resize(start + get_record_bytes(payload.len()), 0);
        self.offset += header.get_record_bytes();
    }
}

pub(crate) fn read_header(file: &DiskFile, offset: u64) -> Result<RecordHeader> {
    let header = RecordHeader::decode_header(&file.read_bytes(offset, HEADER_BYTES)?, offset)
        .ok_or_else(|| StorageError::for_damage(&file.path, offset))?;
    if header.version != FORMAT_VERSION {
        let (path, expected, actual) = (file.path.clone(), FORMAT_VERSION, header.version);
        return Err(StorageError::UnsupportedVersion { path, expected, actual });
    }
    Ok(header)
}

/// Reads the record at `offset`, which must have `kind`.
pub(crate) fn read_record(
    file: &DiskFile,
    offset: u64,
    kind: RecordKind,
) -> Result<(RecordHeader, Vec<u8>)> {
    read_record_of_kinds(file, offset, &[kind])
}

pub(crate) fn read_record_of_kinds(
    file: &DiskFile,
    offset: u64,
    kinds: &[RecordKind],
) -> Result<(RecordHeader, Vec<u8>)> {
    let header = read_header(file, offset)?;
    if header.payload_bytes as usize > MAX_UNCHECKED_ALLOCATION_BYTES
        && offset + header.get_record_bytes() > file.get_length()?
    {
        return Err(StorageError::for_damage(&file.path, offset));
    }
    let payload = file.read_bytes(offset + HEADER_BYTES as u64, header.payload_bytes as usize)?;
    if !kinds.iter().any(|kind| header.has_kind(*kind))
        || crc32fast::hash(&payload) != header.payload_checksum
    {
        return Err(StorageError::for_damage(&file.path, offset));
    }
    Ok((header, payload))
}

pub(crate) fn read_value<T: BorshDeserialize>(
    file: &DiskFile,
    offset: u64,
    kind: RecordKind,
) -> Result<(RecordHeader, T)> {
    let (header, payload) = read_record(file, offset, kind)?;
    let value = decode_value(&payload).map_err(|_| StorageError::for_damage(&file.path, offset))?;
    Ok((header, value))
}

pub(crate) struct ScannedRecord<'a> {
    pub offset: u64,
    pub header: RecordHeader,
    pub payload: &'a [u8],
}

/// Returns every valid record with `salt` in a file's `content`, and skips damaged regions.
pub(crate) fn scan_records(content: &[u8], salt: u64) -> impl Iterator<Item = ScannedRecord<'_>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        while offset < content.len() {
            let record = decode_record(&content[offset..], offset as u64, salt);
            offset += get_record_bytes(record.as_ref().map_or(0, |record| record.payload.len()));
            if record.is_some() {
                return record;
            }
        }
        None
    })
}

/// Returns the salt of the outermost record that reaches the end of `content`, unless it is torn. A
/// record that a peer forges inside a payload starts after the one that contains it.
pub(crate) fn find_last_salt(content: &[u8]) -> Option<u64> {
    let (offset, header) = (0..content.len()).step_by(HEADER_BYTES).find_map(|offset| {
        let header = RecordHeader::decode_header(&content[offset..], offset as u64)?;
        (offset + header.get_record_bytes() as usize >= content.len()).then_some((offset, header))
    })?;
    decode_record(&content[offset..], offset as u64, header.salt).map(|_| header.salt)
}

fn decode_record(bytes: &[u8], offset: u64, salt: u64) -> Option<ScannedRecord<'_>> {
    // Comparing the salt first makes the scan of a damaged or unused region fast.
    if bytes.get(8..16)? != salt.to_le_bytes() {
        return None;
    }
    let header = RecordHeader::decode_header(bytes, offset)?;
    let payload = bytes[HEADER_BYTES..].get(..header.payload_bytes as usize)?;
    let is_valid = crc32fast::hash(payload) == header.payload_checksum;
    is_valid.then_some(ScannedRecord { offset, header, payload })
}

/// Returns the content of a small file that holds `value`.
pub(crate) fn encode_value_file(value: &impl BorshSerialize) -> Vec<u8> {
    let mut content = Vec::new();
    let mut encoder = RecordEncoder { salt: 0, offset: 0 };
    encoder.append_record(&mut content, RecordKind::Value, 0, &encode_value(value));
    content
}

/// Replaces the file at `path` atomically and durably.
pub(crate) fn write_value_file(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    write_versioned_value_file(path, FORMAT_VERSION, value)
}

/// Like `write_value_file`, with `version` as the record's format version.
pub(crate) fn write_versioned_value_file(
    path: &Path,
    version: u16,
    value: &impl BorshSerialize,
) -> Result<()> {
    let mut content = encode_value_file(value);
    content[..size_of::<u16>()].copy_from_slice(&version.to_le_bytes());
    let checksum = compute_header_checksum(&content[..CHECKED_HEADER_BYTES], 0);
    content[CHECKED_HEADER_BYTES..HEADER_BYTES].copy_from_slice(&checksum);
    let file = DiskFile::create_empty(&path.with_added_extension("tmp"))?;
    file.write_bytes(0, &content)?;
    file.sync_data()?;
    rename_path(&file.path, path)
}

pub(crate) fn read_value_file<T: BorshDeserialize>(path: &Path) -> Result<T> {
    Ok(read_value(&DiskFile::open_for_reading(path)?, 0, RecordKind::Value)?.1)
}

/// Also returns the record's format version, which is at most `max_version`.
pub(crate) fn read_versioned_value_file<T: BorshDeserialize>(
    path: &Path,
    max_version: u16,
) -> Result<(u16, T)> {
    let file = DiskFile::open_for_reading(path)?;
    let content = file.read_content()?;
    let record = decode_record(&content, 0, 0).filter(|it| it.header.has_kind(RecordKind::Value));
    let ScannedRecord { header, payload, .. } =
        record.ok_or_else(|| StorageError::for_damage(path, 0))?;
    if header.version > max_version {
        let (path, expected, actual) = (path.to_owned(), max_version, header.version);
        return Err(StorageError::UnsupportedVersion { path, expected, actual });
    }
    Ok((header.version, decode_value(payload).map_err(|_| StorageError::for_damage(path, 0))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_no_salt_from_the_payload_of_a_torn_record() {
        let (mut payload, mut content) = (Vec::new(), Vec::new());
        let mut inner = RecordEncoder { salt: 1, offset: HEADER_BYTES as u64 };
        inner.append_record(&mut payload, RecordKind::Entry, 0, &[7; 32]);
        payload.extend([0; 32]);
        let mut outer = RecordEncoder { salt: 2, offset: 0 };
        outer.append_record(&mut content, RecordKind::Entry, 0, &payload);
        assert_eq!(find_last_salt(&content), Some(2));
        assert_eq!(find_last_salt(&content[..inner.offset as usize]), None);
    }
}
