//! Every account's owner key. A validator moves the oldest to a file, and keeps their fingerprints.
//!
//! A transaction names its signer's key, so only a snapshot or an account's view reads the file. See
//! `journal/owner-keys-on-disk.md`.

use std::{
    hash::{BuildHasher, RandomState},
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
/// A transaction uses its sender's key after the check, and so does its reversal.
const CACHED_KEY_COUNT: usize = 16_384;

/// It never spans two cache lines.
#[derive(Clone)]
#[repr(align(32))]
struct AlignedKey(Ed25519PublicKey);

/// Holds the keys in the order of their accounts. It is only appended to, so clones can share it.
struct KeyFile {
    file: Box<dyn ScratchFile>,
    /// SipHash with a secret key of this process, so another key has the same fingerprint with a
    /// probability of 2^-64 in each attempt, and on no other node.
    hasher: RandomState,
    /// Direct-mapped, with the index of each key.
    cache: Mutex<Vec<Option<(u32, Ed25519PublicKey)>>>,
}

impl KeyFile {
    fn read_keys(&self, indexes: Range<usize>) -> Vec<Ed25519PublicKey> {
        let bytes = self.file.read_bytes(indexes.start * KEY_BYTES..indexes.end * KEY_BYTES);
        bytes.as_chunks().0.iter().copied().map(Ed25519PublicKey).collect()
    }

    /// Caches the result of `load_key`, unless the cache has the key of `index`.
    fn get_cached_key(
        &self,
        index: usize,
        load_key: impl FnOnce() -> Ed25519PublicKey,
    ) -> Ed25519PublicKey {
        let mut cache = self.cache.lock().expect("a failed read stops the process");
        let slot = &mut cache[index % CACHED_KEY_COUNT];
        slot.take_if(|(cached_index, _)| *cached_index as usize != index);
        slot.get_or_insert_with(|| (index as u32, load_key())).1
    }
}

#[derive(Clone, Default)]
pub(crate) struct OwnerKeys {
    /// The elements that have a fingerprint are arbitrary.
    resident: PagedVector<AlignedKey, PAGE_LENGTH>,
    /// One for each key in `file`.
    fingerprints: PagedVector<u64, 4_095>,
    /// Present if `fingerprints` has any.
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
        Some(if index < self.count_moved() { self.read_moved_key(index) } else { resident_key.0 })
    }

    #[cold]
    fn read_moved_key(&self, index: usize) -> Ed25519PublicKey {
        let file = self.get_file();
        let read_key = || file.get_cached_key(index, || file.read_keys(index..index + 1)[0]);
        self.changed.get(&index).copied().unwrap_or_else(read_key)
    }

    /// Returns `None` if `index` does not exist. It reads no file, and after `true`, nor does `get_key`.
    #[inline]
    pub fn has_key(&self, index: usize, key: &Ed25519PublicKey) -> Option<bool> {
        let resident_key = self.resident.get(index)?;
        Some(if index < self.count_moved() {
            self.has_moved_key(index, key)
        } else {
            resident_key.0 == *key
        })
    }

    #[cold]
    fn has_moved_key(&self, index: usize, key: &Ed25519PublicKey) -> bool {
        let file = self.get_file();
        match self.changed.get(&index) {
            Some(changed_key) => changed_key == key,
            None => {
                self.fingerprints[index] == file.hasher.hash_one(key)
                    && file.get_cached_key(index, || *key) == *key
            }
        }
    }

    #[inline]
    fn count_moved(&self) -> usize {
        self.fingerprints.len()
    }

    fn get_file(&self) -> &KeyFile {
        self.file.as_ref().expect("a key has moved")
    }

    /// Returns the keys of `indexes`, which exist, with at most one read.
    pub fn list_keys(&self, indexes: Range<usize>) -> Vec<Ed25519PublicKey> {
        let split_index = self.count_moved().clamp(indexes.start, indexes.end);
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
        } else if index >= self.count_moved() {
            self.resident[index] = AlignedKey(key);
        }
        if index < self.count_moved() {
            self.changed.insert(index, key);
        }
    }

    pub fn remove_last(&mut self) {
        self.resident.remove_last();
    }

    #[inline]
    pub fn prefetch_key(&self, index: usize) {
        self.resident.prefetch_element(index);
        self.fingerprints.prefetch_element(index);
    }

    /// Moves the oldest keys while `resident_count` others remain. Returns `false` if `create_file` or
    /// a write fails, which loses no key.
    pub fn move_keys(
        &mut self,
        resident_count: usize,
        create_file: impl Fn() -> Option<Box<dyn ScratchFile>>,
    ) -> bool {
        while self.len() >= self.count_moved() + MOVED_KEY_COUNT + resident_count {
            if self.file.is_none() {
                let Some(file) = create_file() else { return false };
                let cache = Mutex::new(vec![None; CACHED_KEY_COUNT]);
                self.file = Some(Arc::new(KeyFile { file, hasher: RandomState::new(), cache }));
            }
            let end_index = self.count_moved() + MOVED_KEY_COUNT;
            let keys =
                Vec::from_iter((self.count_moved()..end_index).map(|it| self.resident[it].0.0));
            if !self
                .get_file()
                .file
                .append_bytes(self.count_moved() * KEY_BYTES, keys.as_flattened())
            {
                return false;
            }
            self.resident.release_pages(self.count_moved()..end_index);
            let hasher = self.get_file().hasher.clone();
            keys.into_iter()
                .for_each(|it| self.fingerprints.push(hasher.hash_one(Ed25519PublicKey(it))));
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
            keys.move_keys(5, || Some(Box::<MemoryFile>::default()));
            versions.push((keys, expected));
        }
        assert!(versions.iter().any(|(keys, _)| keys.count_moved() > MOVED_KEY_COUNT));
        assert!(versions.iter().any(|(keys, _)| !keys.changed.is_empty()));
        for (keys, expected) in &versions {
            for (index, pair) in expected.windows(2).enumerate() {
                let results = [1, 0].map(|offset| keys.has_key(index, &pair[offset]));
                assert_eq!(results, [Some(false), Some(true)]);
            }
            assert_eq!(
                keys.has_key(
                    expected.len(),
                    &expected.first().copied().unwrap_or(Ed25519PublicKey::ZERO)
                ),
                None
            );
            assert!((0..).map_while(|index| keys.get_key(index)).eq(expected.iter().copied()));
            for (index, chunk) in (0..).step_by(1_000).zip(expected.chunks(1_000)) {
                assert_eq!(keys.list_keys(index..index + chunk.len()), chunk);
            }
        }
    }
}
