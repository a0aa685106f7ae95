//! Every account's owner key. A validator needs one only for a transaction or a snapshot, so it moves
//! the oldest to a file. No result depends on where a key is. See `journal/owner-keys-on-disk.md`.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use bexley_types::{Ed25519PublicKey, SCRATCH_BLOCK_BYTES, ScratchFile};
use imbl::OrdMap;

use crate::paged_vector::PagedVector;

const KEY_BYTES: usize = size_of::<Ed25519PublicKey>();
/// A page is 32 KiB with its reference count and the allocator's padding for the alignment.
const PAGE_LENGTH: usize = 1_022;
/// Keys move in whole pages and whole blocks of the file.
const MOVED_KEY_COUNT: usize = PAGE_LENGTH * (SCRATCH_BLOCK_BYTES / KEY_BYTES);
/// A transaction reads its sender's key several times within about a second.
const CACHED_KEY_COUNT: usize = 16_384;

/// It never spans two cache lines.
#[derive(Clone)]
#[repr(align(32))]
struct AlignedKey(Ed25519PublicKey);

/// Holds the keys in the order of their accounts. It is only appended to, so clones can share it.
struct KeyFile {
    file: Box<dyn ScratchFile>,
    /// Direct-mapped, with the index of each key.
    cache: Mutex<Vec<Option<(u32, Ed25519PublicKey)>>>,
}

impl KeyFile {
    fn read_keys(&self, indexes: Range<usize>) -> Vec<Ed25519PublicKey> {
        let bytes = self.file.read_bytes(indexes.start * KEY_BYTES..indexes.end * KEY_BYTES);
        bytes.as_chunks().0.iter().copied().map(Ed25519PublicKey).collect()
    }

    fn read_cached_key(&self, index: usize) -> Ed25519PublicKey {
        let mut cache = self.cache.lock().expect("a failed read stops the process");
        let slot = &mut cache[index % CACHED_KEY_COUNT];
        slot.take_if(|(cached_index, _)| *cached_index as usize != index);
        slot.get_or_insert_with(|| (index as u32, self.read_keys(index..index + 1)[0])).1
    }
}

#[derive(Clone, Default)]
pub(crate) struct OwnerKeys {
    /// The elements below `moved_count` are arbitrary.
    resident: PagedVector<AlignedKey, PAGE_LENGTH>,
    moved_count: usize,
    /// Present if `moved_count` is not 0.
    file: Option<Arc<KeyFile>>,
    /// The keys that replace moved ones.
    changed: OrdMap<usize, Ed25519PublicKey>,
}

impl OwnerKeys {
    pub fn len(&self) -> usize {
        self.resident.len()
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> Option<Ed25519PublicKey> {
        let resident_key = self.resident.get(index)?;
        Some(if index < self.moved_count { self.read_moved_key(index) } else { resident_key.0 })
    }

    #[cold]
    fn read_moved_key(&self, index: usize) -> Ed25519PublicKey {
        self.changed.get(&index).copied().unwrap_or_else(|| self.get_file().read_cached_key(index))
    }

    fn get_file(&self) -> &KeyFile {
        self.file.as_ref().expect("moved_count is not 0")
    }

    /// Returns the keys of `indexes`, which exist, with at most one read.
    pub fn list_keys(&self, indexes: Range<usize>) -> Vec<Ed25519PublicKey> {
        let split_index = self.moved_count.clamp(indexes.start, indexes.end);
        let mut keys = Vec::new();
        if indexes.start < split_index {
            keys = self.get_file().read_keys(indexes.start..split_index);
            for (index, key) in self.changed.range(indexes.start..split_index) {
                keys[index - indexes.start] = *key;
            }
        }
        keys.extend((split_index..indexes.end).map(|index| self.resident[index].0));
        keys
    }

    /// `index` is at most `len`.
    #[inline]
    pub fn set_key(&mut self, index: usize, key: Ed25519PublicKey) {
        if index == self.len() {
            self.resident.push(AlignedKey(key));
        } else if index >= self.moved_count {
            self.resident[index] = AlignedKey(key);
        }
        if index < self.moved_count {
            self.changed.insert(index, key);
        }
    }

    pub fn remove_last(&mut self) {
        self.resident.remove_last();
    }

    #[inline]
    pub fn prefetch_key(&self, index: usize) {
        self.resident.prefetch_element(index);
    }

    /// Moves the oldest keys while `resident_count` others remain. Returns `false` if `create_file` or
    /// a write fails, which loses no key.
    pub fn move_keys(
        &mut self,
        resident_count: usize,
        create_file: impl Fn() -> Option<Box<dyn ScratchFile>>,
    ) -> bool {
        while self.len() >= self.moved_count + MOVED_KEY_COUNT + resident_count {
            if self.file.is_none() {
                let Some(file) = create_file() else { return false };
                let cache = Mutex::new(vec![None; CACHED_KEY_COUNT]);
                self.file = Some(Arc::new(KeyFile { file, cache }));
            }
            let end_index = self.moved_count + MOVED_KEY_COUNT;
            let keys =
                Vec::from_iter((self.moved_count..end_index).map(|it| self.resident[it].0.0));
            if !self.get_file().file.append_bytes(self.moved_count * KEY_BYTES, keys.as_flattened())
            {
                return false;
            }
            self.resident.release_pages(self.moved_count..end_index);
            self.moved_count = end_index;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::fixtures::MemoryFile;

    #[test]
    fn moved_keys_equal_a_vector_in_every_clone() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut versions = vec![(OwnerKeys::default(), Vec::new())];
        for _ in 0..12 {
            let (mut keys, mut expected) = versions[rng.random_range(..versions.len())].clone();
            for _ in 0..rng.random_range(..expected.len().min(MOVED_KEY_COUNT) + 1) / 2 {
                keys.remove_last();
                expected.pop();
            }
            for step in 0..MOVED_KEY_COUNT {
                let (key, length) = (Ed25519PublicKey(rng.random()), expected.len());
                let index = if step % 100 == 99 { rng.random_range(..length) } else { length };
                keys.set_key(index, key);
                expected.splice(index..length.min(index + 1), [key]);
            }
            // It fails for a clone whose file another has extended.
            keys.move_keys(5, MemoryFile::create);
            versions.push((keys, expected));
        }
        assert!(versions.iter().any(|(keys, _)| keys.moved_count > MOVED_KEY_COUNT));
        assert!(versions.iter().any(|(keys, _)| !keys.changed.is_empty()));
        for (keys, expected) in &versions {
            assert!((0..).map_while(|index| keys.get_key(index)).eq(expected.iter().copied()));
            for (index, chunk) in (0..).step_by(1_000).zip(expected.chunks(1_000)) {
                assert_eq!(keys.list_keys(index..index + chunk.len()), chunk);
            }
        }
    }
}
