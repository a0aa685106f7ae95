//! Splits bytes into equal chunks and joins them. The code is systematic: the original chunks come
//! first, and any `original_count` chunks restore the bytes.

use std::collections::BTreeMap;

use bexley_types::MAX_BATCH_BODY_BYTES;
use borsh::{BorshDeserialize, BorshSerialize};

/// With as many recovery chunks, a `u64` has a bit for each chunk.
const MAX_ORIGINAL_COUNT: u8 = 32;
/// Leaves room for the batch header and the certificate.
const MAX_ENCODED_BYTES: usize = MAX_BATCH_BODY_BYTES + (4 << 10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkLayout {
    /// The length of the encoded batch, without padding.
    pub byte_count: u32,
    pub original_count: u8,
    pub recovery_count: u8,
}

impl ChunkLayout {
    /// Chunks hold from `min_chunk_bytes` to twice that, if `byte_count` allows it.
    pub(super) fn new(byte_count: usize, min_chunk_bytes: usize, has_recovery: bool) -> Self {
        let original_count =
            (byte_count / min_chunk_bytes).clamp(1, MAX_ORIGINAL_COUNT.into()) as u8;
        let recovery_count = if has_recovery { original_count.div_ceil(2) } else { 0 };
        Self { byte_count: byte_count as u32, original_count, recovery_count }
    }

    /// The other methods require a valid layout.
    pub(super) fn is_valid(&self) -> bool {
        (1..=MAX_ENCODED_BYTES).contains(&(self.byte_count as usize))
            && (1..=MAX_ORIGINAL_COUNT).contains(&self.original_count)
            && self.recovery_count <= self.original_count
    }

    pub(super) fn count_chunks(&self) -> usize {
        usize::from(self.original_count + self.recovery_count)
    }

    /// The Reed-Solomon symbols have 2 bytes.
    pub(super) fn count_chunk_bytes(&self) -> usize {
        (self.byte_count as usize).div_ceil(self.original_count.into()).next_multiple_of(2)
    }

    fn get_counts(&self) -> (usize, usize) {
        (self.original_count.into(), self.recovery_count.into())
    }

    pub(super) fn encode_chunks(&self, mut bytes: Vec<u8>) -> Vec<Vec<u8>> {
        let (original_count, recovery_count) = self.get_counts();
        bytes.resize(original_count * self.count_chunk_bytes(), 0);
        let mut chunks: Vec<_> = bytes.chunks(self.count_chunk_bytes()).map(Vec::from).collect();
        if recovery_count > 0 {
            let recovery = reed_solomon_simd::encode(original_count, recovery_count, &chunks);
            chunks.extend(recovery.expect("the codec supports every valid layout"));
        }
        chunks
    }

    /// `chunks` maps indexes to chunks of the layout's length. Returns `None` with too few.
    pub(super) fn decode_chunks(&self, chunks: &BTreeMap<usize, &[u8]>) -> Option<Vec<u8>> {
        let (original_count, recovery_count) = self.get_counts();
        let originals = chunks.range(..original_count).map(|(index, bytes)| (*index, bytes));
        let mut restored = BTreeMap::new();
        if originals.clone().count() < original_count {
            let recovery = chunks.range(original_count..);
            let recovery = recovery.map(|(index, bytes)| (index - original_count, bytes));
            restored =
                reed_solomon_simd::decode(original_count, recovery_count, originals, recovery)
                    .ok()?;
        }
        let mut bytes = Vec::with_capacity(original_count * self.count_chunk_bytes());
        for index in 0..original_count {
            let restored_chunk = restored.get(&index).map(Vec::as_slice);
            bytes.extend_from_slice(chunks.get(&index).copied().or(restored_chunk)?);
        }
        bytes.truncate(self.byte_count as usize);
        Some(bytes)
    }
}
