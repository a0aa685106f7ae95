//! Deletes snapshots and blocks that are no longer needed.
//!
//! A block is pruned only below a published snapshot that this node holds, and below what
//! `required_archive_count` archives report as durable. The store finds damage only when it reads,
//! so an archive first reads the blocks in question that an earlier process wrote.

use std::{collections::BTreeMap, ops::Range};

use bexley_types::{
    BlockHeight, BookGeneration, MonotonicTime, NodeKey, SECOND_US, SnapshotId, Store, Tier,
};

use super::{Application, Chain, ChainCompletion, Completion};
use crate::{ChainMessage, JobPriority, Output, context::Context};

const MAX_PRUNING_INTERVAL_US: u64 = 5 * SECOND_US;
/// Pruning counts as blocked after this many rounds without enough confirmations.
const BLOCKED_ROUND_COUNT: u32 = 6;
/// Bounds the time for which a check delays a snapshot.
const CHECKED_BYTES_PER_JOB: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Pruner {
    next_round_at: MonotonicTime,
    /// Blocks below this height are covered by a published local snapshot.
    snapshot_end: BlockHeight,
    pruned_end: BlockHeight,
    /// The reports since `snapshot_end` last changed.
    archived_ends: BTreeMap<NodeKey, BlockHeight>,
    unconfirmed_round_count: u32,
    /// This process has written or read every stored block from this height.
    checked_start: BlockHeight,
    is_checking: bool,
}

impl Pruner {
    /// The replay reads the blocks after `snapshot_height`.
    pub fn new(snapshot_height: BlockHeight) -> Self {
        Self { checked_start: snapshot_height.next(), ..Self::default() }
    }
}

pub(super) struct HistoryChecked {
    first_height: BlockHeight,
    /// `None` if a block is unreadable.
    checked_start: Option<BlockHeight>,
}

/// Reads the stored blocks in `heights`, newest first, and returns the height that it reached.
fn check_blocks(store: &dyn Store, tier: Tier, heights: Range<BlockHeight>) -> Option<BlockHeight> {
    let ranges = store.list_block_ranges(tier).into_iter();
    let stored = ranges.flat_map(|it| it.start.max(heights.start).0..it.end.min(heights.end).0);
    let mut byte_count = 0;
    for height in stored.rev().map(BlockHeight) {
        let Some(block) = store.read_block(tier, height) else {
            tracing::error!(?tier, %height, "an archived block is unreadable");
            return None;
        };
        byte_count += block.len();
        if byte_count >= CHECKED_BYTES_PER_JOB {
            return Some(height);
        }
    }
    Some(heights.start)
}

/// Returns whether the store has every block from the anchor of `height`'s generation to `height`,
/// and no gap in an earlier generation.
pub(super) fn has_history_through(store: &dyn Store, tier: Tier, height: BlockHeight) -> bool {
    let get_anchor = |height| BookGeneration::from_log_height(height).get_anchor_height();
    let mut ranges = store.list_block_ranges(tier);
    ranges.retain(|range| range.start <= height);
    ranges.iter().all(|range| range.start == get_anchor(range.start).next())
        && (height == get_anchor(height) || ranges.last().is_some_and(|last| last.end > height))
}

impl<A: Application> Chain<A> {
    pub fn is_pruning_blocked(&self) -> bool {
        self.pruner.unconfirmed_round_count >= BLOCKED_ROUND_COUNT
    }

    /// Returns the end of the durable blocks, if this node is an archive with a complete history
    /// that is known to be readable from `first_height`. Starts the check if it is not known yet.
    pub(super) fn confirm_history(
        &mut self,
        context: &mut Context<'_>,
        first_height: BlockHeight,
    ) -> Option<BlockHeight> {
        let store = &*context.environment.store;
        if !self.config.is_archive || !has_history_through(store, A::TIER, self.get_height()) {
            return None;
        }
        if self.pruner.checked_start <= first_height.max(BlockHeight(1)) {
            return Some(store.get_durable_end(A::TIER).min(self.get_height().next()));
        }
        if !std::mem::replace(&mut self.pruner.is_checking, true) {
            self.start_history_check(context, first_height);
        }
        None
    }

    fn start_history_check(&self, context: &mut Context<'_>, first_height: BlockHeight) {
        let heights = first_height..self.pruner.checked_start;
        context.run_job(JobPriority::Background, move |store| {
            let checked_start = check_blocks(store, A::TIER, heights);
            let checked = HistoryChecked { first_height, checked_start };
            ChainCompletion::<A>(Completion::HistoryChecked(checked))
        });
    }

    pub(super) fn handle_checked_history(
        &mut self,
        context: &mut Context<'_>,
        checked: HistoryChecked,
    ) {
        self.pruner.checked_start = checked.checked_start.unwrap_or(self.pruner.checked_start);
        self.pruner.is_checking = checked.checked_start > Some(checked.first_height);
        if self.pruner.is_checking {
            self.start_history_check(context, checked.first_height);
        }
    }

    pub(super) fn poll_pruning(&mut self, context: &mut Context<'_>) {
        if !context.is_due(self.pruner.next_round_at) {
            return;
        }
        let checkpoint_interval_us = context.environment.genesis.parameters.checkpoint_interval_us;
        let interval_us = context.add_jitter(checkpoint_interval_us.min(MAX_PRUNING_INTERVAL_US));
        context.take_interval(&mut self.pruner.next_round_at, interval_us.max(1));
        let ranges = context.environment.store.list_block_ranges(A::TIER);
        let block_count = ranges.iter().map(|range| range.end.0 - range.start.0).sum();
        context.set_gauge(A::METRIC_NAMES.retained_blocks, block_count);
        if let Some(published) = self.committed.get_header().checkpoints.published
            && self.checkpoints.roots.get(&published.height) == Some(&published.root)
        {
            self.delete_snapshots_below(context, published.height);
            if self.pruner.snapshot_end != published.height {
                self.pruner.snapshot_end = published.height;
                self.pruner.archived_ends.clear();
            }
        }
        if !self.config.is_archive && self.pruner.pruned_end < self.pruner.snapshot_end {
            self.pruner.unconfirmed_round_count =
                self.pruner.unconfirmed_round_count.saturating_add(1);
            let first_height = ranges.first().map_or(self.pruner.snapshot_end, |first| first.start);
            let request = ChainMessage::GetDurableEnd { first_height };
            Self::send_to(context, self.list_archive_keys(), request);
        }
    }

    fn delete_snapshots_below(&mut self, context: &mut Context<'_>, end_height: BlockHeight) {
        let retained = self.checkpoints.roots.split_off(&end_height);
        let deleted = std::mem::replace(&mut self.checkpoints.roots, retained);
        if !deleted.is_empty() {
            context.run_job(JobPriority::Background, move |store| {
                for height in deleted.into_keys() {
                    store.delete_snapshot(SnapshotId { tier: A::TIER, height });
                }
                ChainCompletion::<A>(Completion::SnapshotsDeleted)
            });
        }
    }

    pub(super) fn handle_durable_end(
        &mut self,
        context: &mut Context<'_>,
        archive: NodeKey,
        archived_end: BlockHeight,
    ) {
        if self.config.is_archive || !self.list_archive_keys().contains(&archive) {
            return;
        }
        self.pruner.archived_ends.insert(archive, archived_end);
        let mut ends: Vec<_> = self.pruner.archived_ends.values().copied().collect();
        ends.sort_unstable_by(|left, right| right.cmp(left));
        let required_count =
            self.config.required_archive_count.clamp(1, self.config.archives.len());
        let Some(confirmed_end) = ends.get(required_count - 1) else { return };
        let end_height = self.pruner.snapshot_end.min(*confirmed_end);
        if end_height > self.pruner.pruned_end {
            self.pruner.pruned_end = end_height;
            self.pruner.unconfirmed_round_count = 0;
            context.outputs.push(Output::PruneBlocks { tier: A::TIER, end_height });
        }
    }
}
