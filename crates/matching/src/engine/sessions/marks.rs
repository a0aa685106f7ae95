//! Each recent session's sequence numbers.
//!
//! An expired entry counts as absent, whenever its memory is freed, so no block does work to expire
//! one. A shard drops its expired entries when it next resizes.

use std::sync::Arc;

use bexley_types::Timestamp;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{SessionKey, compute_retention_end};
use crate::collections::{ShardedTable, UndoLog};

/// The first write to a shard after a checkpoint copies it: 130 KiB at a million sessions.
const SHARD_COUNT: usize = 1_024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionMarks {
    pub key: SessionKey,
    pub floor: u64,
    pub max_sequence: u64,
    /// Those of the newest `ScheduleCancelAll` and `ScheduleSessionCancel`.
    pub schedule_sequences: [u64; 2],
}

impl SessionMarks {
    /// `floor` can be `max_sequence + 1` after a switch has fired, which supersedes no more.
    fn is_live(&self, now: Timestamp) -> bool {
        self.max_sequence > 0 && now <= compute_retention_end(self.max_sequence)
    }
}

type Shard = ShardedTable<SessionMarks, 1>;

#[derive(Clone)]
pub struct MarkTable {
    shards: Box<[Arc<Shard>]>,
    final_time: Timestamp,
    undo_log: UndoLog<SessionMarks>,
}

impl Default for MarkTable {
    fn default() -> Self {
        let shards = vec![Arc::default(); SHARD_COUNT].into();
        Self { shards, final_time: Timestamp(0), undo_log: UndoLog::default() }
    }
}

/// An account's sessions share a shard, so that the snapshot's order depends on no hash.
fn get_shard_index((account, _): SessionKey) -> usize {
    account.0 as usize % SHARD_COUNT
}

impl MarkTable {
    pub fn set_final_time(&mut self, final_time: Timestamp) {
        self.final_time = final_time;
    }

    pub fn prefetch_marks(&self, key: SessionKey) {
        let shard = &self.shards[get_shard_index(key)];
        shard.prefetch_bucket(shard.hash_key(key));
    }

    /// An absent session has only zeros.
    pub fn get_marks(&self, key: SessionKey, now: Timestamp) -> SessionMarks {
        let shard = &self.shards[get_shard_index(key)];
        let marks = shard.find_value(shard.hash_key(key), |marks| marks.key == key).copied();
        marks
            .filter(|marks| marks.is_live(now))
            .unwrap_or(SessionMarks { key, ..Default::default() })
    }

    /// Returns the updated marks.
    pub fn update_marks(
        &mut self,
        key: SessionKey,
        now: Timestamp,
        update: impl FnOnce(&mut SessionMarks),
    ) -> SessionMarks {
        let shard = Arc::make_mut(&mut self.shards[get_shard_index(key)]);
        let absent = SessionMarks { key, ..Default::default() };
        let is_live = |marks: &SessionMarks| marks.is_live(self.final_time);
        let marks =
            shard.find_or_insert(shard.hash_key(key), |marks| marks.key == key, absent, is_live);
        self.undo_log.record_change(|| *marks);
        if !marks.is_live(now) {
            *marks = absent;
        }
        update(marks);
        *marks
    }

    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for previous in self.undo_log.finish_recording(reverts) {
            self.update_marks(previous.key, Timestamp(0), |marks| *marks = previous);
        }
    }

    /// Yields the entries that are live at `now`, by shard and then by key.
    pub fn capture_marks(&self, now: Timestamp) -> impl Iterator<Item = SessionMarks> + use<> {
        self.shards.clone().into_iter().flat_map(move |shard| {
            let mut live: Vec<_> =
                shard.iter_values().filter(|marks| marks.is_live(now)).copied().collect();
            live.sort_unstable_by_key(|marks| marks.key);
            live
        })
    }
}
