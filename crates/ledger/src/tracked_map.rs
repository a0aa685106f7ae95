//! A large map among the globals.
//!
//! Each block clones the globals, so the map is persistent: a clone shares every node that neither
//! copy changes. `state_digest` covers its writes, so no block's work depends on its size.

use std::io;

use bexley_types::sections::{Bodies, decode_items, encode_items};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;

use crate::snapshot::Section;

#[derive(Clone)]
pub(crate) struct TrackedMap<K, V> {
    entries: OrdMap<K, V>,
    /// The current block's writes, each a key and an optional value. It is empty between blocks.
    encoded_writes: Vec<u8>,
}

impl<K, V> Default for TrackedMap<K, V> {
    fn default() -> Self {
        Self { entries: OrdMap::new(), encoded_writes: Vec::new() }
    }
}

impl<K: Ord + Clone + BorshSerialize, V: Clone + BorshSerialize> TrackedMap<K, V> {
    pub fn get_entries(&self) -> &OrdMap<K, V> {
        &self.entries
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    /// `None` removes the entry. Returns the previous value.
    pub fn set(&mut self, key: K, value: Option<V>) -> Option<V> {
        (&key, &value).serialize(&mut self.encoded_writes).expect("writing to a Vec cannot fail");
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        }
    }

    /// Moves the writes since the last call, with their length, to `bytes`.
    pub fn flush_writes(&mut self, bytes: &mut Vec<u8>) {
        let writes = std::mem::take(&mut self.encoded_writes);
        writes.serialize(bytes).expect("writing to a Vec cannot fail");
    }
}

impl<K, V> Section for TrackedMap<K, V>
where
    K: Ord + Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static,
    V: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static,
{
    fn encode_bodies(&self) -> Bodies {
        encode_items(self.entries.clone())
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        for body in bodies {
            for (key, value) in decode_items(body, <(K, V)>::deserialize)? {
                if self.entries.get_max().is_some_and(|(last, _)| *last >= key) {
                    return Err(io::Error::other("the keys of a section do not ascend"));
                }
                self.entries.insert(key, value);
            }
        }
        Ok(())
    }
}
