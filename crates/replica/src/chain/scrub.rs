//! An archive reads its stored blocks, because the store finds damage only on a read.
//!
//! Invariants:
//! - An archive confirms a block only if it is durable, and this process has written or read it.
//! - A pass over all blocks starts every `scrub_interval_us`, and is limited to 16 MiB/s.
//! - An unreadable block counts as missing, so `repair` fetches it.

use std::ops::Range;

use bexley_types::{BlockHeight, MILLISECOND_US, MonotonicTime, Store, Tier};
use rangemap::RangeSet;

use super::{Application, Chain, ChainCompletion};
use crate::{JobPriority, context::Context};

/// Also bounds the time for which a job delays a snapshot.
const BYTES_PER_JOB: usize = 4 << 20;
/// A smaller block is charged as this size, which bounds the reads of one job.
const MIN_BLOCK_COST_BYTES: usize = 4 << 10;
const JOB_INTERVAL_US: u64 = 250 * MILLISECOND_US;

#[derive(Default)]
pub(super) struct Scrubber {
    /// Stored by an earlier process, and not read since.
    unchecked: RangeSet<BlockHeight>,
    unreadable: RangeSet<BlockHeight>,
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
    unreadable_heights: Vec<BlockHeight>,
}

impl Scrubber {
    pub fn new(store: &dyn Store, tier: Tier) -> Self {
        Self { unchecked: store.list_block_ranges(tier).into_iter().collect(), ..Self::default() }
    }

    /// `heights` is not empty.
    pub fn mark_readable(&mut self, heights: Range<BlockHeight>) {
        self.unchecked.remove(heights.clone());
        self.unreadable.remove(heights);
    }
}

/// Reads a prefix of the stored blocks in `heights`.
fn read_blocks(store: &dyn Store, tier: Tier, mut heights: Range<BlockHeight>) -> BlocksRead {
    let (Range { start, end }, runs) = (heights.clone(), store.list_block_ranges(tier));
    let stored = runs.into_iter().flat_map(|run| run.start.max(start).0..run.end.min(end).0);
    let (mut unreadable_heights, mut byte_count) = (Vec::new(), 0);
    for height in stored.map(BlockHeight) {
        if byte_count >= BYTES_PER_JOB {
            heights.end = height;
            break;
        }
        let block = store.read_block(tier, height);
        unreadable_heights.extend(block.is_none().then_some(height));
        byte_count += block.map_or(0, |block| block.len()).max(MIN_BLOCK_COST_BYTES);
    }
    BlocksRead { heights, unreadable_heights }
}

impl<A: Application> Chain<A> {
    /// Returns the stored heights, without those that are known to be unreadable.
    pub(super) fn list_held_heights(&self, context: &Context<'_>) -> RangeSet<BlockHeight> {
        let runs = context.environment.store.list_block_ranges(A::TIER);
        let mut held: RangeSet<_> = runs.into_iter().collect();
        self.scrubber.unreadable.iter().for_each(|run| held.remove(run.clone()));
        held
    }

    /// Returns the prefix of `heights` that this node confirms as an archive, and starts to read
    /// or to fetch the rest.
    pub(super) fn confirm_heights(
        &mut self,
        context: &Context<'_>,
        heights: Range<BlockHeight>,
    ) -> Option<Range<BlockHeight>> {
        if !self.config.is_archive || heights.is_empty() {
            return None;
        }
        let held = self.list_held_heights(context);
        let held_end = held.get(&heights.start).map_or(heights.start, |run| run.end);
        if held_end < heights.end && held_end <= self.get_height() {
            self.repairer.reset_backoff();
        }
        let durable_end = context.environment.store.get_durable_end(A::TIER);
        let mut end = heights.end.min(held_end).min(durable_end);
        let unchecked = self.scrubber.unchecked.overlapping(&heights).next();
        if let Some(start) =
            unchecked.map(|run| run.start.max(heights.start)).filter(|it| *it < end)
        {
            self.scrubber.requested.get_or_insert(start..end);
            end = start;
        }
        (end > heights.start).then_some(heights.start..end)
    }

    pub(super) fn poll_scrub(&mut self, context: &mut Context<'_>) {
        let (height, scrubber) = (self.get_height(), &mut self.scrubber);
        if !self.config.is_archive || scrubber.is_reading {
            return;
        }
        if scrubber.remaining.is_empty()
            && context.take_interval(&mut scrubber.next_pass_at, self.config.scrub_interval_us)
        {
            let stored_end = context.environment.store.get_durable_end(A::TIER);
            scrubber.remaining = BlockHeight(0)..stored_end.max(height);
        }
        let heights = scrubber.requested.clone().or_else(|| {
            let is_due = !scrubber.remaining.is_empty()
                && context.take_interval(&mut scrubber.next_job_at, JOB_INTERVAL_US);
            is_due.then(|| scrubber.remaining.clone())
        });
        let Some(heights) = heights else { return };
        scrubber.is_reading = true;
        context.run_job(JobPriority::Background, move |store| {
            ChainCompletion::<A>::BlocksRead(read_blocks(store, A::TIER, heights))
        });
    }

    pub(super) fn handle_read_blocks(&mut self, context: &mut Context<'_>, read: BlocksRead) {
        let (BlocksRead { heights, unreadable_heights }, scrubber) = (read, &mut self.scrubber);
        scrubber.is_reading = false;
        for pending in scrubber.requested.iter_mut().chain([&mut scrubber.remaining]) {
            if heights.contains(&pending.start) {
                pending.start = heights.end;
            }
        }
        scrubber.requested.take_if(|requested| requested.is_empty());
        scrubber.mark_readable(heights);
        context.increment_counter("damaged_blocks_total", unreadable_heights.len() as u64);
        if let Some(first_height) = unreadable_heights.first() {
            let block_count = unreadable_heights.len();
            tracing::warn!(tier = ?A::TIER, %first_height, block_count, "archived blocks are unreadable");
            self.repairer.reset_backoff();
        }
        scrubber.unreadable.extend(unreadable_heights.into_iter().map(|it| it..it.next()));
    }
}
