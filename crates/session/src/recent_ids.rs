//! Recognizes a request whose ID a matcher may already have put in a batch for an earlier copy.

use std::time::Duration;

use bexley_types::{AccountId, MonotonicTime};
use foldhash::HashSet;

/// A matcher under load remembers an ID for at most this long.
const GENERATION_DURATION: Duration = Duration::from_secs(4);

/// An account and a `request_id`.
pub type RequestKey = (AccountId, u64);

#[derive(Default)]
pub struct RecentIds {
    /// The current generation, and then the previous one.
    generations: [HashSet<RequestKey>; 2],
    generation_ends_at: Option<MonotonicTime>,
}

impl RecentIds {
    /// Returns whether `key` is new. `pending_keys` are those that must not be forgotten yet.
    pub fn insert_key(
        &mut self,
        key: RequestKey,
        pending_keys: impl Iterator<Item = RequestKey>,
        now: MonotonicTime,
    ) -> bool {
        if self.generation_ends_at.is_none_or(|end| now >= end) {
            self.generation_ends_at = Some(now + GENERATION_DURATION);
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.generations[0].extend(pending_keys);
        }
        self.generations[0].insert(key) && !self.generations[1].contains(&key)
    }

    pub fn remove_key(&mut self, key: RequestKey) {
        self.generations.iter_mut().for_each(|keys| _ = keys.remove(&key));
    }
}
