//! Each recent session's sequence numbers.
//!
//! An expired entry counts as absent, whenever its memory is freed. Each new entry pays for checking
//! a few others, so the table stays within a third above its most live entries.

use bexley_types::{AccountId, OverlayVector, SessionId, Timestamp};

use super::{SessionKey, compute_retention_end};
use crate::{
    book::SignerId,
    collections::{ShardedTable, UndoLog},
};

const CHECKS_PER_NEW_ENTRY: usize = 4;
/// No account has this ID.
const VACANT_KEY: SessionKey = (AccountId(u32::MAX), SessionId(0), SignerId::UNBOUND);

/// The fields of `SessionMarks` after its key, as a snapshot has them.
pub type MarkValues = (u64, u64, [u64; 2]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionMarks {
    pub key: SessionKey,
    pub floor: u64,
    pub max_sequence: u64,
    /// Those of the newest `ScheduleCancelAll` and `ScheduleSessionCancel`.
    pub schedule_sequences: [u64; 2],
}

impl SessionMarks {
    pub fn from_entry(
        (key, (floor, max_sequence, schedule_sequences)): (SessionKey, MarkValues),
    ) -> Self {
        Self { key, floor, max_sequence, schedule_sequences }
    }

    fn to_entry(self) -> (SessionKey, MarkValues) {
        (self.key, (self.floor, self.max_sequence, self.schedule_sequences))
    }

    fn create_absent(key: SessionKey) -> Self {
        Self { key, ..Self::default() }
    }

    /// `floor` can be `max_sequence + 1` after a switch has fired, which supersedes no more.
    #[inline]
    fn is_live(&self, now: Timestamp) -> bool {
        self.max_sequence > 0 && now <= compute_retention_end(self.max_sequence)
    }
}

/// No result and no snapshot depends on an entry's index.
#[derive(Clone, Default)]
pub struct MarkTable {
    entries: OverlayVector<SessionMarks, 16_384>,
    indexes: ShardedTable<u32, 128>,
    vacant_indexes: Vec<u32>,
    last_checked_index: usize,
    due_check_count: usize,
    undo_log: UndoLog<SessionMarks>,
}

impl MarkTable {
    #[inline(always)]
    pub fn prefetch_index(&self, key: SessionKey) {
        self.indexes.prefetch_bucket(self.indexes.hash_key(key));
    }

    /// Follows `prefetch_index`, and returns the argument of `prefetch_overlay_entry`.
    #[inline(always)]
    pub fn prefetch_entry(&self, key: SessionKey) -> Option<u32> {
        let index = *self.indexes.find_value(self.indexes.hash_key(key), |_| true)?;
        self.entries.prefetch_element(index as usize);
        Some(index)
    }

    /// It has an effect only while a snapshot shares the entry.
    #[inline(always)]
    pub fn prefetch_overlay_entry(&self, index: u32) {
        self.entries.prefetch_overlay_element(index as usize);
    }

    /// `index` is from `prefetch_entry`. The entry may have expired.
    #[inline(always)]
    pub fn get_max_sequence(&self, index: u32) -> u64 {
        self.entries[index as usize].max_sequence
    }

    #[inline(always)]
    fn find_index(&self, key: SessionKey) -> Option<usize> {
        let is_match = |index: &u32| self.entries[*index as usize].key == key;
        self.indexes.find_value(self.indexes.hash_key(key), is_match).map(|index| *index as usize)
    }

    /// An absent session has only zeros.
    pub fn get_marks(&self, key: SessionKey, now: Timestamp) -> SessionMarks {
        (self.find_index(key).map(|index| self.entries[index]))
            .filter(|marks| marks.is_live(now))
            .unwrap_or(SessionMarks::create_absent(key))
    }

    /// Returns the updated marks.
    #[inline]
    pub fn update_marks(
        &mut self,
        key: SessionKey,
        now: Timestamp,
        update: impl FnOnce(&mut SessionMarks),
    ) -> SessionMarks {
        let index = self.find_index(key).unwrap_or_else(|| self.insert_entry(key));
        let marks = &mut self.entries[index];
        self.undo_log.record_change(|| *marks);
        if !marks.is_live(now) {
            *marks = SessionMarks::create_absent(key);
        }
        update(marks);
        *marks
    }

    fn insert_entry(&mut self, key: SessionKey) -> usize {
        let index = self.vacant_indexes.pop().map_or(self.entries.len(), |index| index as usize);
        match index == self.entries.len() {
            true => self.entries.push(SessionMarks::create_absent(key)),
            false => self.entries[index] = SessionMarks::create_absent(key),
        }
        self.indexes.insert_value(self.indexes.hash_key(key), index as u32, |_| true);
        self.due_check_count += CHECKS_PER_NEW_ENTRY;
        index
    }

    /// `final_time` is final, because no speculation restores a freed entry.
    pub fn free_expired_entries(&mut self, final_time: Timestamp) {
        let first_position = self.vacant_indexes.len();
        for _ in 0..std::mem::take(&mut self.due_check_count).min(self.entries.len()) {
            self.last_checked_index = (self.last_checked_index + 1) % self.entries.len();
            let marks = &self.entries[self.last_checked_index];
            if marks.key != VACANT_KEY && !marks.is_live(final_time) {
                self.prefetch_index(marks.key);
                self.vacant_indexes.push(self.last_checked_index as u32);
            }
        }
        for index in &self.vacant_indexes[first_position..] {
            let key = std::mem::replace(&mut self.entries[*index as usize].key, VACANT_KEY);
            self.indexes.remove_value(self.indexes.hash_key(key), |indexed| indexed == index);
        }
    }

    /// Adds items of `capture_marks`.
    pub fn restore_marks(&mut self, restored: &[SessionMarks]) {
        self.indexes.reserve(restored.len());
        for group in restored.chunks(64) {
            group.iter().for_each(|marks| self.prefetch_index(marks.key));
            for marks in group {
                self.update_marks(marks.key, Timestamp(0), |entry| *entry = *marks);
            }
        }
        self.due_check_count = 0;
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for previous in self.undo_log.finish_recording(reverts) {
            self.update_marks(previous.key, Timestamp(0), |marks| *marks = previous);
        }
    }

    /// Yields the bound or the unbound entries that are live at `now`, by key. The first item sorts them.
    pub fn capture_marks(
        &self,
        now: Timestamp,
        is_bound: bool,
    ) -> impl Iterator<Item = (SessionKey, MarkValues)> + use<> {
        let entries = self.entries.clone();
        let list_live_entries = move || {
            let mut live = Vec::from_iter(entries.into_elements().filter(|marks| {
                marks.is_live(now) && is_bound == (marks.key.2 != SignerId::UNBOUND)
            }));
            live.sort_unstable_by_key(|marks| marks.key);
            live
        };
        std::iter::once_with(list_live_entries).flatten().map(SessionMarks::to_entry)
    }

    pub fn estimate_snapshot_bytes(&self) -> u64 {
        ((self.entries.len() - self.vacant_indexes.len()) * size_of::<SessionMarks>()) as u64
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::SECOND_US;

    use super::*;

    #[test]
    fn expired_entries_are_reused_and_live_ones_are_kept() {
        let mut table = MarkTable::default();
        let get_key = |second: u64, account| (AccountId(account), SessionId(second), SignerId::MAX);
        for second in 1..=600 {
            let now = Timestamp(second * SECOND_US);
            table.free_expired_entries(now);
            for account in 0..100 {
                table.update_marks(get_key(second, account), now, |it| it.max_sequence = now.0);
                let oldest = second.saturating_sub(60).max(1);
                let marks = table.get_marks(get_key(oldest, account), now);
                assert_eq!(marks.max_sequence, oldest * SECOND_US);
            }
            assert_eq!(table.capture_marks(now, true).count() as u64, 100 * second.min(61));
        }
        assert!(table.entries.len() <= 6_100 * 3 / 2, "{} entries", table.entries.len());
    }
}
