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

#[derive(Clone, Copy)]
struct Installation {
    /// How far the snapshot was behind the tip.
    lag_us: u64,
    duration_us: u64,
}

#[derive(Default)]
pub(super) struct SyncPolicy {
    wait: Option<Wait>,
    /// On an order log archive, the newest generation whose books have started. It prefers to replay
    /// a later start, which can follow the header's change of generation by any number of blocks.
    started_generation: Option<BookGeneration>,
    download_started_at: MonotonicTime,
    /// The last download, until the node is ready. Another would be as slow.
    installation: Option<Installation>,
}

impl SyncPolicy {
    pub fn require_book_starts_after(&mut self, generation: BookGeneration) {
        self.started_generation = self.started_generation.max(Some(generation));
    }

    pub fn get_started_generation(&self) -> Option<BookGeneration> {
        self.started_generation
    }

    pub fn record_download_start(&mut self, now: MonotonicTime) {
        self.download_started_at = now;
    }

    pub fn record_installation(&mut self, now: MonotonicTime, lag_us: u64) {
        let duration_us = now.get_us_since(self.download_started_at);
        self.installation = Some(Installation { lag_us, duration_us });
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
        let waited_us = now.get_us_since(wait.started_at);
        let is_stalled =
            wait.response_count >= MIN_STALLED_RESPONSE_COUNT && waited_us >= STALL_TIMEOUT_US;
        self.installation.take_if(|_| state.lifecycle == Lifecycle::Ready);
        let skips_book_start = self.started_generation.is_some_and(|started| {
            get_book_generation(tip) > started.min(get_book_generation(committed))
        });
        let needs_blocks = state.config.is_archive || skips_book_start;
        let max_lag_us = (needs_blocks.then_some(MAX_ARCHIVE_REPLAY_LAG_US))
            .max(self.installation.map(|it| it.lag_us.saturating_add(MAX_REPLAY_LAG_US)));
        // Another peer may have the block. The search for it may take as long as a download.
        let has_searched = self.installation.is_none_or(|it| waited_us >= it.duration_us);
        is_stalled
            || tip.timestamp.get_us_since(committed.timestamp)
                > max_lag_us.unwrap_or(MAX_REPLAY_LAG_US)
            || (!needs_blocks && !has_next_block && has_searched)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        chain::history::tests::create_state,
        tests::{Fixture, START},
    };

    #[test]
    fn waits_for_a_pruned_block_as_long_as_the_last_download_took() {
        for (is_archive, expected) in [(false, [false, false, true]), (true, [false; 3])] {
            let mut state = create_state(&Fixture::new(), 0, 0, &[]);
            (state.lifecycle, state.config.is_archive) = (Lifecycle::CatchingUp, is_archive);
            let (mut policy, installed_at) = (SyncPolicy::default(), START.add_us(SECOND_US));
            policy.record_download_start(START);
            policy.record_installation(installed_at, 0);
            let preferences = [0, SECOND_US - 1, SECOND_US].map(|waited_us| {
                policy.prefers_snapshot(
                    installed_at.add_us(waited_us),
                    &state,
                    state.get_header(),
                    false,
                )
            });
            assert_eq!(preferences, expected);
        }
    }
}
