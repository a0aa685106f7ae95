//! Deletes the blocks that are no longer needed.
//!
//! A block is pruned only below a published snapshot that this node holds, and only if
//! `required_archive_count` archives have recently reported that very height as
//! durable. Each run of consecutive
//! blocks is confirmed and pruned by itself, so a run that no archive holds stays and blocks no other.

use std::{collections::BTreeMap, ops::Range};

use bexley_types::{BlockHeight, MonotonicTime, NodeKey, SECOND_US};

use crate::{
    ChainMessage, Output,
    chain::{Application, state::ChainState},
    context::Context,
};

const MAX_PRUNING_INTERVAL_US: u64 = 5 * SECOND_US;
/// An archive may lose its disk after a report. Each round asks every archive again.
const MAX_REPORT_AGE_US: u64 = 5 * SECOND_US;
/// Pruning counts as blocked after this many rounds that leave a prunable block.
const BLOCKED_ROUND_COUNT: u32 = 6;
/// The newest runs, for which one round asks the archives.
const MAX_RUNS_PER_ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Pruner {
    next_round_at: MonotonicTime,
    /// Blocks below this height are covered by a published local snapshot.
    snapshot_end: BlockHeight,
    /// Each archive's report and its arrival time, by the `first_height` of an open query.
    durable_ends: BTreeMap<BlockHeight, BTreeMap<NodeKey, (BlockHeight, MonotonicTime)>>,
    /// Enough archives have confirmed the block before this height.
    archived_end: BlockHeight,
    unconfirmed_round_count: u32,
    /// Whether the last round found a block of a closed generation on a node that is no archive. No
    /// archive is asked for it before this node stores a later checkpoint, which can take any time.
    holds_closed_generation: bool,
}

/// Returns the highest height that `required_archive_count` of the archives' `ends` reach.
pub(super) fn find_confirmed_end(
    state: &ChainState,
    mut ends: Vec<BlockHeight>,
) -> Option<BlockHeight> {
    ends.sort_unstable_by(|left, right| right.cmp(left));
    ends.get(state.config.required_archive_count.max(1) - 1).copied()
}

impl Pruner {
    pub fn is_blocked(&self) -> bool {
        self.unconfirmed_round_count >= BLOCKED_ROUND_COUNT || self.holds_closed_generation
    }

    pub fn get_archived_end(&self) -> BlockHeight {
        self.archived_end
    }

    /// Returns whether a round is due, and if so schedules the next.
    pub fn take_round(&mut self, context: &mut Context<'_>) -> bool {
        if !context.is_due(self.next_round_at) {
            return false;
        }
        let checkpoint_interval_us = context.environment.genesis.parameters.checkpoint_interval_us;
        let interval_us = context.add_jitter(checkpoint_interval_us.min(MAX_PRUNING_INTERVAL_US));
        context.take_interval(&mut self.next_round_at, interval_us.max(1))
    }

    /// `snapshot_height` is that of the published snapshot, if this node stores it.
    pub fn run_round<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        snapshot_height: Option<BlockHeight>,
    ) {
        let mut runs = context.environment.store.list_block_ranges(A::TIER);
        let block_count = runs.iter().map(|run| run.end.0 - run.start.0).sum();
        context.set_gauge(A::METRIC_NAMES.retained_blocks, block_count);
        self.snapshot_end = snapshot_height.unwrap_or(self.snapshot_end);
        let anchor_height = state.get_height().round_down_to_anchor();
        self.holds_closed_generation =
            !state.config.is_archive && runs.iter().any(|run| run.start < anchor_height);
        runs.retain(|run| !state.config.is_archive && run.start < self.snapshot_end);
        self.unconfirmed_round_count =
            if runs.is_empty() { 0 } else { self.unconfirmed_round_count.saturating_add(1) };
        self.durable_ends.retain(|height, _| runs.iter().any(|run| run.start == *height));
        for run in runs.into_iter().rev().take(MAX_RUNS_PER_ROUND) {
            let heights = run.start..run.end.min(self.snapshot_end);
            self.request_confirmation::<A>(context, state, heights);
        }
    }

    pub fn request_confirmation<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        heights: Range<BlockHeight>,
    ) {
        self.durable_ends.entry(heights.start).or_default();
        let request = ChainMessage::GetDurableHeights { heights };
        A::send_message(context, state.list_archive_keys(), request);
    }

    /// `archive` reports that it durably holds `heights`. Returns the heights that this prunes.
    pub fn handle_durable_heights<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        archive: NodeKey,
        heights: Range<BlockHeight>,
        may_prune: bool,
    ) -> Option<Range<BlockHeight>> {
        let archives = state.list_archive_keys();
        let reports = self.durable_ends.get_mut(&heights.start);
        let reports = reports.filter(|_| archives.contains(&archive))?;
        reports.insert(archive, (heights.end, context.now));
        reports.retain(|reporter, (_, received_at)| {
            archives.contains(reporter)
                && context.now.get_us_since(*received_at) <= MAX_REPORT_AGE_US
        });
        let ends = reports.values().map(|(end, _)| *end).collect();
        let confirmed_end = find_confirmed_end(state, ends).filter(|end| *end > heights.start)?;
        self.archived_end = self.archived_end.max(confirmed_end);
        let heights = heights.start..self.snapshot_end.min(confirmed_end);
        if heights.is_empty() || state.config.is_archive || !may_prune {
            return None;
        }
        self.durable_ends.remove(&heights.start);
        if self.durable_ends.is_empty() {
            self.unconfirmed_round_count = 0;
        }
        context.outputs.push(Output::PruneBlocks { tier: A::TIER, heights: heights.clone() });
        Some(heights)
    }
}
