//! Deletes snapshots and blocks that are no longer needed.
//!
//! A block is pruned only below a published snapshot that this node holds, and only if
//! `required_archive_count` archives report that very height as durable. Each run of consecutive
//! blocks is confirmed and pruned by itself, so a run that no archive holds stays and blocks no other.

use std::{collections::BTreeMap, ops::Range};

use bexley_types::{BlockHeight, MonotonicTime, NodeKey, SECOND_US, SnapshotId};

use super::{Application, Chain, ChainCompletion};
use crate::{ChainMessage, JobPriority, Output, context::Context};

const MAX_PRUNING_INTERVAL_US: u64 = 5 * SECOND_US;
/// Pruning counts as blocked after this many rounds that leave a prunable block.
const BLOCKED_ROUND_COUNT: u32 = 6;
/// The newest runs, for which one round asks the archives.
const MAX_RUNS_PER_ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Pruner {
    next_round_at: MonotonicTime,
    /// Blocks below this height are covered by a published local snapshot.
    snapshot_end: BlockHeight,
    /// Each archive's report, by the `first_height` of an open query.
    durable_ends: BTreeMap<BlockHeight, BTreeMap<NodeKey, BlockHeight>>,
    /// Enough archives have confirmed the block before this height.
    pub archived_end: BlockHeight,
    unconfirmed_round_count: u32,
}

impl<A: Application> Chain<A> {
    pub fn is_pruning_blocked(&self) -> bool {
        self.pruner.unconfirmed_round_count >= BLOCKED_ROUND_COUNT
    }

    pub(super) fn poll_pruning(&mut self, context: &mut Context<'_>) {
        if !context.is_due(self.pruner.next_round_at) {
            return;
        }
        let checkpoint_interval_us = context.environment.genesis.parameters.checkpoint_interval_us;
        let interval_us = context.add_jitter(checkpoint_interval_us.min(MAX_PRUNING_INTERVAL_US));
        context.take_interval(&mut self.pruner.next_round_at, interval_us.max(1));
        let mut runs = context.environment.store.list_block_ranges(A::TIER);
        let block_count = runs.iter().map(|run| run.end.0 - run.start.0).sum();
        context.set_gauge(A::METRIC_NAMES.retained_blocks, block_count);
        if let Some(published) = self.committed.get_header().checkpoints.published
            && self.checkpoints.roots.get(&published.height) == Some(&published.root)
        {
            self.delete_snapshots_below(context, published.height);
            self.pruner.snapshot_end = published.height;
        }
        let pruner = &mut self.pruner;
        runs.retain(|run| !self.config.is_archive && run.start < pruner.snapshot_end);
        pruner.unconfirmed_round_count =
            if runs.is_empty() { 0 } else { pruner.unconfirmed_round_count.saturating_add(1) };
        pruner.durable_ends.retain(|height, _| runs.iter().any(|run| run.start == *height));
        for run in runs.into_iter().rev().take(MAX_RUNS_PER_ROUND) {
            self.request_confirmation(context, run.start..run.end.min(self.pruner.snapshot_end));
        }
    }

    pub(super) fn request_confirmation(
        &mut self,
        context: &mut Context<'_>,
        heights: Range<BlockHeight>,
    ) {
        self.pruner.durable_ends.entry(heights.start).or_default();
        let request = ChainMessage::GetDurableHeights { heights };
        Self::send_to(context, self.list_archive_keys(), request);
    }

    fn delete_snapshots_below(&mut self, context: &mut Context<'_>, end_height: BlockHeight) {
        let retained = self.checkpoints.roots.split_off(&end_height);
        let deleted = std::mem::replace(&mut self.checkpoints.roots, retained);
        if !deleted.is_empty() {
            context.run_job(JobPriority::Background, move |store| {
                for height in deleted.into_keys() {
                    store.delete_snapshot(SnapshotId { tier: A::TIER, height });
                }
                ChainCompletion::<A>::SnapshotsDeleted
            });
        }
    }

    /// `archive` reports that it durably holds `heights`.
    pub(super) fn handle_durable_heights(
        &mut self,
        context: &mut Context<'_>,
        archive: NodeKey,
        heights: Range<BlockHeight>,
    ) {
        let (archives, pruner) = (self.list_archive_keys(), &mut self.pruner);
        let reports = pruner.durable_ends.get_mut(&heights.start);
        let Some(reports) = reports.filter(|_| archives.contains(&archive)) else { return };
        reports.insert(archive, heights.end);
        let mut ends: Vec<_> = reports.values().copied().collect();
        ends.sort_unstable_by(|left, right| right.cmp(left));
        let required_count = self.config.required_archive_count.clamp(1, archives.len());
        let Some(&confirmed_end) = ends.get(required_count - 1).filter(|end| **end > heights.start)
        else {
            return;
        };
        pruner.archived_end = pruner.archived_end.max(confirmed_end);
        let end_height = pruner.snapshot_end.min(confirmed_end);
        if end_height > heights.start && !self.config.is_archive {
            pruner.durable_ends.remove(&heights.start);
            if pruner.durable_ends.is_empty() {
                pruner.unconfirmed_round_count = 0;
            }
            let heights = heights.start..end_height;
            context.outputs.push(Output::PruneBlocks { tier: A::TIER, heights });
        }
    }
}
