//! The object format: a Borsh `Vec<FrameEntry>` as the index, and then the frames.
//!
//! A frame is the Zstandard compression of a Borsh `Vec<Vec<u8>>` of consecutive entries. The name
//! has the index's digest, and the index has each frame's, so one frame can be read and verified alone.

use std::ops::Range;

use bexley_types::{Digest, decode_value, encode_value};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    HistoryError,
    error::Result,
    name::{Content, ObjectName},
};

/// A frame ends with the entry that takes it past this size. See `journal/history-store.md`.
const FRAME_BYTES: usize = 4 << 20;
/// One entry is a block or a chunk, of at most 64 MiB.
const MAX_FRAME_BYTES: u32 = 72 << 20;
/// An object has up to about 25 frames.
pub(crate) const MAX_INDEX_BYTES: u32 = 64 << 10;
const COMPRESSION_LEVEL: i32 = 3;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct FrameEntry {
    entry_count: u32,
    stored_bytes: u32,
    raw_bytes: u32,
    /// Of the stored bytes.
    digest: Digest,
}

pub(crate) struct FrameLocation {
    pub keys: Range<u64>,
    pub offsets: Range<u64>,
    entry: FrameEntry,
}

#[derive(Default)]
pub(crate) struct ObjectBuilder {
    index: Vec<FrameEntry>,
    /// Separate allocations, because a growing buffer would leave twice its size in the heap.
    frames: Vec<Vec<u8>>,
    /// The encoding of the next frame's entries. Its first four bytes will be `pending_count`.
    pending_bytes: Vec<u8>,
    pending_count: u32,
    pub entry_count: u64,
    pub raw_bytes: u64,
}

fn compute_digest(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

impl ObjectBuilder {
    pub fn append_entry(&mut self, entry: Vec<u8>) {
        self.entry_count += 1;
        self.raw_bytes += entry.len() as u64;
        if self.pending_count == 0 {
            self.pending_bytes.clear();
            self.pending_bytes.reserve_exact(FRAME_BYTES + FRAME_BYTES / 8);
            self.pending_bytes.resize(size_of::<u32>(), 0);
        }
        self.pending_count += 1;
        entry.serialize(&mut self.pending_bytes).expect("writing to a Vec cannot fail");
        if self.pending_bytes.len() - size_of::<u32>() >= FRAME_BYTES {
            self.finish_frame();
        }
    }

    fn finish_frame(&mut self) {
        let (raw, entry_count) = (&mut self.pending_bytes, std::mem::take(&mut self.pending_count));
        raw[..size_of::<u32>()].copy_from_slice(&entry_count.to_le_bytes());
        let stored = zstd::bulk::compress(raw, COMPRESSION_LEVEL).expect("any bytes compress");
        self.index.push(FrameEntry {
            entry_count,
            stored_bytes: stored.len() as u32,
            raw_bytes: raw.len() as u32,
            digest: compute_digest(&stored),
        });
        // `stored` has the capacity of `raw`.
        self.frames.push(stored.as_slice().to_vec());
    }

    /// Returns the name, without its tag, and the parts of its bytes. There must be an entry.
    pub fn finish_object(mut self, content: Content, first_key: u64) -> (ObjectName, Vec<Vec<u8>>) {
        if self.pending_count > 0 {
            self.finish_frame();
        }
        let index = encode_value(&self.index);
        let name = ObjectName {
            content,
            first_key,
            end_key: first_key + self.entry_count,
            index_bytes: index.len() as u32,
            index_digest: compute_digest(&index),
            tag: Default::default(),
        };
        self.frames.insert(0, index);
        (name, self.frames)
    }
}

pub(crate) fn describe_damage(name: &ObjectName) -> HistoryError {
    HistoryError::Damaged { path: name.to_string() }
}

/// The frames cover exactly the keys of `name`.
pub(crate) fn decode_index(name: &ObjectName, bytes: &[u8]) -> Result<Vec<FrameLocation>> {
    let entries = decode_value::<Vec<FrameEntry>>(bytes).ok();
    let entries = entries.filter(|_| compute_digest(bytes) == name.index_digest);
    let (mut key, mut offset, mut frames) = (name.first_key, bytes.len() as u64, Vec::new());
    for entry in entries.ok_or_else(|| describe_damage(name))? {
        if entry.stored_bytes.max(entry.raw_bytes) > MAX_FRAME_BYTES {
            return Err(describe_damage(name));
        }
        let keys = key..key.saturating_add(entry.entry_count.into());
        let offsets = offset..offset + u64::from(entry.stored_bytes);
        (key, offset) = (keys.end, offsets.end);
        frames.push(FrameLocation { keys, offsets, entry });
    }
    (key == name.end_key).then_some(frames).ok_or_else(|| describe_damage(name))
}

impl FrameLocation {
    pub fn decode_entries(&self, name: &ObjectName, stored: &[u8]) -> Result<Vec<Vec<u8>>> {
        let FrameEntry { entry_count, raw_bytes, digest, .. } = self.entry;
        (compute_digest(stored) == digest)
            .then(|| zstd::bulk::decompress(stored, raw_bytes as usize).ok())
            .and_then(|raw| decode_value::<Vec<Vec<u8>>>(&raw?).ok())
            .filter(|entries| entries.len() == entry_count as usize)
            .ok_or_else(|| describe_damage(name))
    }
}
