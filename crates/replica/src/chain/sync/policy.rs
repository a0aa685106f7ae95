//! Chooses between a replay of the missing blocks and a snapshot.
//!
//! Block timestamps say which is shorter. They stop with the chain, so the monotonic clock decides
//! when a replay has failed.

use bexley_types::{BlockHeader, BlockHeight, BookGeneration, MonotonicTime, SECOND_US};

use crate::chain::{
    get_book_generation,
    state::{ChainState, Lifecycle},
};

/// A node further behind than this downloads a snapshot, even if peers have the blocks.
const MAX_REPLAY_LAG_US: u64 = 90 * SECOND_US;
/// The same for an archive, which then has to fetch the blocks that it skipped.
const MAX_ARCHIVE_REPLAY_LAG_US: u64 = 300 * SECOND_US;
/// A replay or a download has stalled after this long without progress.
pub(super) const STALL_TIMEOUT_US: u64 = 5 * SECOND_US;
/// A replay also needs this many responses without progress, so a partition is no stall.
const MIN_STALLED_RESPONSE_COUNT: u32 = 4;

/// The responses with a later tip since the committed height became `height`.
struct Wait {
    height: BlockHeight,
    started_at: MonotonicTime,
    response_count: u32,
}

#[derive(Default)]
pub(super) struct SyncPolicy {
    wait: Option<Wait>,
    /// On an order log archive, the newest generation whose books have started. It prefers to replay
    /// a later start, which can follow the header's change of generation by any number of blocks.
    started_generation: Option<BookGeneration>,
    /// The lag with which the last download ended, until the node is ready. Another would be as slow.
    installed_lag_us: Option<u64>,
}

impl SyncPolicy {
    pub fn require_book_starts_after(&mut self, generation: BookGeneration) {
        self.started_generation = self.started_generation.max(Some(generation));
    }

    pub fn get_started_generation(&self) -> Option<BookGeneration> {
        self.started_generation
    }

    pub fn record_installation(&mut self, lag_us: u64) {
        self.installed_lag_us = Some(lag_us);
    }

    /// Records a response with a trusted `tip`, from a peer that has the next block or lacks it.
    /// Returns whether a snapshot above the committed block is better than a replay.
    pub fn prefers_snapshot(
        &mut self,
        now: MonotonicTime,
        state: &ChainState,
        tip: &BlockHeader,
        has_next_block: bool,
    ) -> bool {
        let (committed, height) = (state.get_header(), state.get_height());
        self.wait.take_if(|wait| wait.height != height);
        let wait = self.wait.get_or_insert(Wait { height, started_at: now, response_count: 0 });
        wait.response_count = wait.response_count.saturating_add(1);
        let is_stalled = wait.response_count >= MIN_STALLED_RESPONSE_COUNT
            && now.get_us_since(wait.started_at) >= STALL_TIMEOUT_US;
        self.installed_lag_us.take_if(|_| state.lifecycle == Lifecycle::Ready);
        let skips_book_start = self.started_generation.is_some_and(|started| {
            get_book_generation(tip) > started.min(get_book_generation(committed))
        });
        let max_lag_us = ((state.config.is_archive || skips_book_start)
            .then_some(MAX_ARCHIVE_REPLAY_LAG_US))
        .max(self.installed_lag_us.map(|lag_us| lag_us.saturating_add(MAX_REPLAY_LAG_US)));
        is_stalled
            || tip.timestamp.get_us_since(committed.timestamp)
                > max_lag_us.unwrap_or(MAX_REPLAY_LAG_US)
            || (max_lag_us.is_none() && !has_next_block)
    }
}
