//! An archive reads its stored blocks, because the store finds damage only on a read.
//!
//! Invariants:
//! - An archive confirms a block only if it is durable, and this process has written or read it.
//! - A pass over all local blocks starts every `scrub_interval_us`, and is limited to 16 MiB/s.
//! - An unreadable block counts as missing, so `repair` fetches it. It is also read again, because
//!   its history store may return.

use std::ops::Range;

use bexley_types::{BlockHeight, MILLISECOND_US, MonotonicTime, SECOND_US, Store, Tier};
use rangemap::RangeSet;

use crate::{
    JobPriority,
    chain::{Application, ChainCompletion, state::ChainState},
    context::Context,
};

/// Also bounds the time for which a job delays a snapshot.
const BYTES_PER_JOB: usize = 4 << 20;
/// A smaller block is charged as this size, which bounds the reads of one job.
const MIN_BLOCK_COST_BYTES: usize = 4 << 10;
const JOB_INTERVAL_US: u64 = 250 * MILLISECOND_US;
const RETRY_INTERVAL_US: u64 = 5 * SECOND_US;

pub(super) struct Scrubber {
    tier: Tier,
    /// Written or read by this process. A history store can list further blocks at any time.
    checked: RangeSet<BlockHeight>,
    unreadable: RangeSet<BlockHeight>,
    /// The part of `unreadable` that the current retry has yet to read.
    retried: RangeSet<BlockHeight>,
    next_retry_at: MonotonicTime,
    /// A peer waits for these to be read. They go first, and without delay.
    requested: Option<Range<BlockHeight>>,
    /// The rest of the current pass.
    remaining: Range<BlockHeight>,
    next_pass_at: MonotonicTime,
    next_job_at: MonotonicTime,
    is_reading: bool,
}

pub(crate) struct BlocksRead {
    /// The heights that the job covered. It skips those that are not stored.
    heights: Range<BlockHeight>,
    readable_heights: RangeSet<BlockHeight>,
    unreadable_heights: Vec<BlockHeight>,
}

/// Reads a prefix of the stored blocks in `heights`.
fn read_blocks(store: &dyn Store, tier: Tier, mut heights: Range<BlockHeight>) -> BlocksRead {
    let (Range { start, end }, runs) = (heights.clone(), store.list_block_ranges(tier));
    let stored = runs.into_iter().flat_map(|run| run.start.max(start).0..run.end.min(end).0);
    let (mut readable_heights, mut unreadable_heights) = (RangeSet::new(), Vec::new());
    let mut byte_count = 0;
    for height in stored.map(BlockHeight) {
        if byte_count >= BYTES_PER_JOB {
            heights.end = height;
            break;
        }
        let block = store.read_block(tier, height);
        match block {
            Some(_) => readable_heights.insert(height..height.next()),
            None => unreadable_heights.push(height),
        }
        byte_count += block.map_or(0, |block| block.len()).max(MIN_BLOCK_COST_BYTES);
    }
    BlocksRead { heights, readable_heights, unreadable_heights }
}

impl Scrubber {
    pub fn new(tier: Tier) -> Self {
        Self {
            tier,
            checked: RangeSet::new(),
            unreadable: RangeSet::new(),
            retried: RangeSet::new(),
            next_retry_at: MonotonicTime(0),
            requested: None,
            remaining: Range::default(),
            next_pass_at: MonotonicTime(0),
            next_job_at: MonotonicTime(0),
            is_reading: false,
        }
    }

    /// `heights` is not empty.
    pub fn mark_readable(&mut self, heights: Range<BlockHeight>) {
        self.checked.insert(heights.clone());
        self.retried.remove(heights.clone());
        self.unreadable.remove(heights);
    }

    /// Returns the stored heights, without those that are known to be unreadable.
    pub fn list_held_heights(&self, context: &Context<'_>) -> RangeSet<BlockHeight> {
        let runs = context.environment.store.list_block_ranges(self.tier);
        let mut held: RangeSet<_> = runs.into_iter().collect();
        self.unreadable.iter().for_each(|run| held.remove(run.clone()));
        held
    }

    /// Returns the prefix of `heights` that this archive confirms, and starts to read the rest. It
    /// holds `heights` up to `held_end`.
    pub fn confirm_heights(
        &mut self,
        context: &Context<'_>,
        heights: Range<BlockHeight>,
        held_end: BlockHeight,
    ) -> Option<Range<BlockHeight>> {
        let durable_end = context.environment.store.get_durable_end(self.tier);
        let mut end = heights.end.min(held_end).min(durable_end);
        let start = self.checked.get(&heights.start).map_or(heights.start, |run| run.end);
        if start < end {
            self.requested.get_or_insert(start..end);
            end = start;
        }
        (end > heights.start).then_some(heights.start..end)
    }

    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>, state: &ChainState) {
        if !state.config.is_archive || self.is_reading {
            return;
        }
        if self.remaining.is_empty()
            && context.take_interval(&mut self.next_pass_at, state.config.scrub_interval_us)
        {
            let stored_end = context.environment.store.get_durable_end(A::TIER);
            self.remaining = BlockHeight(0)..stored_end.max(state.get_height());
        }
        let moved_end = context.environment.store.get_moved_end(A::TIER);
        self.remaining.start = self.remaining.start.max(moved_end);
        if self.retried.is_empty()
            && !self.unreadable.is_empty()
            && context.take_interval(&mut self.next_retry_at, RETRY_INTERVAL_US)
        {
            self.retried = self.unreadable.clone();
        }
        let heights = self.requested.as_ref().or(self.retried.first()).cloned().or_else(|| {
            let is_due = !self.remaining.is_empty()
                && context.take_interval(&mut self.next_job_at, JOB_INTERVAL_US);
            is_due.then(|| self.remaining.clone())
        });
        let Some(heights) = heights else { return };
        self.is_reading = true;
        context.run_job(JobPriority::Background, move |store| {
            ChainCompletion::<A>::BlocksRead(read_blocks(store, A::TIER, heights))
        });
    }

    /// Returns whether a block has become unreadable.
    pub fn handle_read_blocks(&mut self, context: &mut Context<'_>, read: BlocksRead) -> bool {
        let BlocksRead { heights, readable_heights, unreadable_heights } = read;
        self.is_reading = false;
        for pending in self.requested.iter_mut().chain([&mut self.remaining]) {
            if heights.contains(&pending.start) {
                pending.start = heights.end;
            }
        }
        self.requested.take_if(|requested| requested.is_empty());
        let mut new_heights = unreadable_heights.clone();
        new_heights.retain(|height| !self.unreadable.contains(height));
        self.retried.remove(heights.clone());
        self.unreadable.remove(heights);
        self.checked.extend(readable_heights);
        context.increment_counter("damaged_blocks_total", new_heights.len() as u64);
        if let Some(first_height) = new_heights.first() {
            let block_count = new_heights.len();
            tracing::warn!(tier = ?self.tier, %first_height, block_count, "archived blocks are unreadable");
        }
        self.unreadable.extend(unreadable_heights.iter().map(|it| *it..it.next()));
        !new_heights.is_empty()
    }
}
