//! An append-only sequence in chunks of one size, which it reuses.
//!
//! Growth copies nothing, and maps no memory while spare chunks last. On a virtual machine, the first
//! write to a page can cost more than the fills that it logs. See `journal/memory-for-a-burst.md`.

/// 256 fills. A batch and a block each leave one chunk partly used.
const CHUNK_BYTES: usize = 16 << 10;
/// The limit on the spare chunks of one log.
const MAX_SPARE_BYTES: usize = 16 << 20;

/// A part of a log, oldest first. Its owner returns it with `ChunkedLog::recycle_chunks`.
pub(crate) type Chunks<T> = Vec<Vec<T>>;

pub(crate) struct ChunkedLog<T> {
    earlier_chunks: Chunks<T>,
    /// The total length of `earlier_chunks`.
    earlier_length: usize,
    last_chunk: Vec<T>,
    /// Empty. The last is reused first, because a cache is the most likely to hold it.
    spare_chunks: Chunks<T>,
}

impl<T> Default for ChunkedLog<T> {
    fn default() -> Self {
        let (earlier_chunks, last_chunk, spare_chunks) = Default::default();
        Self { earlier_chunks, earlier_length: 0, last_chunk, spare_chunks }
    }
}

/// Omits the spare chunks.
impl<T: Clone> Clone for ChunkedLog<T> {
    fn clone(&self) -> Self {
        Self {
            earlier_chunks: self.earlier_chunks.clone(),
            earlier_length: self.earlier_length,
            last_chunk: self.last_chunk.clone(),
            spare_chunks: Vec::new(),
        }
    }
}

impl<T> ChunkedLog<T> {
    const CHUNK_LENGTH: usize = CHUNK_BYTES / size_of::<T>();

    #[inline]
    pub fn len(&self) -> usize {
        self.earlier_length + self.last_chunk.len()
    }

    /// Returns the last chunk, for the caller to append about `length` elements.
    #[inline(always)]
    pub fn reserve_space(&mut self, length: usize) -> &mut Vec<T> {
        if self.last_chunk.capacity() - self.last_chunk.len() < length {
            self.start_chunk();
        }
        &mut self.last_chunk
    }

    #[cold]
    fn start_chunk(&mut self) {
        self.finish_chunk();
        self.last_chunk =
            self.spare_chunks.pop().unwrap_or_else(|| Vec::with_capacity(Self::CHUNK_LENGTH));
    }

    fn finish_chunk(&mut self) {
        let chunk = std::mem::take(&mut self.last_chunk);
        if chunk.is_empty() {
            return self.recycle_chunks([chunk]);
        }
        self.earlier_length += chunk.len();
        self.earlier_chunks.push(chunk);
    }

    pub fn append_chunks(&mut self, chunks: Chunks<T>) {
        for chunk in chunks {
            self.finish_chunk();
            self.last_chunk = chunk;
        }
    }

    /// Removes the elements after the first `length`, and passes them to `consume`, newest first.
    pub fn truncate_with(&mut self, length: usize, mut consume: impl FnMut(T)) {
        loop {
            let start = length.saturating_sub(self.earlier_length);
            self.last_chunk.drain(start..).rev().for_each(&mut consume);
            if length >= self.earlier_length {
                return;
            }
            self.finish_chunk();
            self.last_chunk = self.earlier_chunks.pop().expect("earlier_length is positive");
            self.earlier_length -= self.last_chunk.len();
        }
    }

    /// Leaves the log empty.
    pub fn take_chunks(&mut self) -> Chunks<T> {
        self.finish_chunk();
        self.earlier_length = 0;
        std::mem::take(&mut self.earlier_chunks)
    }

    /// Drops the elements of `chunks`, and frees any chunk that has grown or is a clone.
    pub fn recycle_chunks(&mut self, chunks: impl IntoIterator<Item = Vec<T>>) {
        for mut chunk in chunks {
            if chunk.capacity() == Self::CHUNK_LENGTH
                && self.spare_chunks.len() < MAX_SPARE_BYTES / CHUNK_BYTES
            {
                chunk.clear();
                self.spare_chunks.push(chunk);
            }
        }
    }

    /// Raises the spare chunks to `byte_count`, and maps the new ones by filling them with `element`.
    pub fn map_spare_chunks(&mut self, byte_count: usize, element: &T)
    where
        T: Clone,
    {
        let missing_count = (byte_count / CHUNK_BYTES).saturating_sub(self.spare_chunks.len());
        let create_chunk = |_| std::hint::black_box(vec![element.clone(); Self::CHUNK_LENGTH]);
        self.recycle_chunks((0..missing_count).map(create_chunk));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_log_equals_a_vector_after_random_operations() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let (mut log, mut expected) = (ChunkedLog::<u64>::default(), Vec::new());
        for _ in 0..2_000 {
            let elements: Vec<u64> =
                (0..random.random_range(0..3_000)).map(|_| random.random()).collect();
            match random.random_range(0..5) {
                0 => {
                    elements.iter().for_each(|it| log.reserve_space(1).push(*it));
                    expected.extend(elements);
                }
                1 => {
                    log.append_chunks(elements.chunks(700).map(<[_]>::to_vec).collect());
                    expected.extend(elements);
                }
                2 => {
                    log.reserve_space(8).extend(&elements);
                    expected.extend(elements);
                }
                3 => {
                    let (length, mut removed) = (random.random_range(0..=log.len()), Vec::new());
                    log.truncate_with(length, |it| removed.push(it));
                    assert!(removed.into_iter().eq(expected.drain(length..).rev()));
                }
                _ => {
                    let chunks = log.take_chunks();
                    assert_eq!(chunks.concat(), std::mem::take(&mut expected));
                    log.recycle_chunks(chunks);
                }
            }
            assert_eq!(log.len(), expected.len());
        }
    }

    #[test]
    fn a_log_within_its_mapped_size_uses_only_the_mapped_chunks() {
        let mut log = ChunkedLog::<u8>::default();
        log.map_spare_chunks(4 * CHUNK_BYTES, &1);
        let list_addresses = |chunks: &Chunks<u8>| {
            std::collections::BTreeSet::from_iter(chunks.iter().map(Vec::as_ptr))
        };
        let mapped_addresses = list_addresses(&log.spare_chunks);
        for _ in 0..2 {
            (0..4 * CHUNK_BYTES).for_each(|_| log.reserve_space(1).push(0));
            let chunks = log.take_chunks();
            assert_eq!(list_addresses(&chunks), mapped_addresses);
            log.recycle_chunks(chunks);
        }
    }
}
