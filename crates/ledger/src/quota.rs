//! The limits on records that any account can add to the ledger.

use imbl::OrdMap;

/// A shared table with this many records accepts only owners of under `RESERVED_COUNT`, so a few
/// accounts cannot exclude the others. It accepts none at twice this size.
const CONTENDED_COUNT: u64 = 1 << 20;
const RESERVED_COUNT: u64 = 16;

/// Returns whether an owner of `own_count` records may add one to a table of `shared_count`.
pub(crate) fn has_shared_capacity(own_count: u64, shared_count: u64) -> bool {
    shared_count < CONTENDED_COUNT
        || (own_count < RESERVED_COUNT && shared_count < 2 * CONTENDED_COUNT)
}

/// The number of records of each owner that has any.
#[derive(Clone)]
pub(crate) struct Counts<K>(OrdMap<K, u64>);

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<K: Ord + Clone> Counts<K> {
    pub fn get_count(&self, owner: &K) -> u64 {
        self.0.get(owner).copied().unwrap_or(0)
    }

    pub fn increment(&mut self, owner: K) {
        *self.0.entry(owner).or_insert(0) += 1;
    }

    pub fn decrement(&mut self, owner: &K) {
        match self.0.get_mut(owner).expect("the owner has a record") {
            1 => drop(self.0.remove(owner)),
            count => *count -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contended_table_accepts_only_small_owners_up_to_its_limit() {
        let cases = [(16, (1 << 20) - 1), (16, 1 << 20), (15, (1 << 21) - 1), (0, 1 << 21)];
        let actual = cases.map(|(own_count, shared)| has_shared_capacity(own_count, shared));
        assert_eq!(actual, [true, false, true, false]);
    }
}
