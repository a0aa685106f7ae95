//! Each owner's list of fills in each block.
//!
//! The runs of the blocks after the checkpoint are in memory. A checkpoint stores them as one key per
//! owner, which ends with the last of its heights. Releases up to 0.3.3 stored one key per owner and
//! block, and those keys are still read.

use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bexley_types::{AccountId, BlockHeight, MarketId};
use fjall::OwnedWriteBatch;

use super::{Index, IndexError, IndexState, create_key};

/// A read decodes a whole value, so a busy owner's next block starts another key.
const MAX_VALUE_ENTRY_COUNT: usize = 256;
/// Distinguishes the first byte of a key with several blocks.
const MERGED_KEY_FLAG: u8 = 0x80;

/// The fill log offset and the market of each of one owner's fills in one block, in match order.
pub type FillRun = Vec<(u64, MarketId)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunOwner {
    Account(AccountId),
    Market(MarketId),
    /// Every account's `BlockEntries::repeated_fills`.
    Repeats,
    /// Its run is one entry, with the market's last receipt sequence in place of an offset.
    Receipts(MarketId),
}

impl RunOwner {
    fn get_prefix(self) -> u64 {
        match self {
            Self::Account(account) => u64::from(account.0),
            Self::Market(market) => 1 << 32 | u64::from(market.0),
            Self::Repeats => 2 << 32,
            Self::Receipts(market) => 3 << 32 | u64::from(market.0),
        }
    }
}

#[derive(Clone, Copy)]
pub struct RunEntry {
    owner_prefix: u64,
    height: BlockHeight,
    value: (u64, MarketId),
}

impl RunEntry {
    pub fn new(owner: RunOwner, height: BlockHeight, value: (u64, MarketId)) -> Self {
        Self { owner_prefix: owner.get_prefix(), height, value }
    }
}

/// The runs of the blocks after the checkpoint.
#[derive(Clone, Default)]
pub struct RecentRuns {
    /// Each block's entries, sorted by owner.
    blocks: VecDeque<Arc<[RunEntry]>>,
    pub entry_count: usize,
}

impl RecentRuns {
    /// `entries` are of one block, with each owner's in match order.
    pub fn add_block(&mut self, mut entries: Vec<RunEntry>) {
        entries.sort_by_key(|entry| entry.owner_prefix);
        self.entry_count += entries.len();
        self.blocks.extend((!entries.is_empty()).then(|| entries.into()));
    }

    fn list_runs(&self, owner: RunOwner, heights: &Range<u64>) -> Vec<(BlockHeight, FillRun)> {
        let blocks = self.blocks.iter().filter(|entries| heights.contains(&entries[0].height.0));
        let find_run = |entries: &Arc<[RunEntry]>| {
            let start = entries.partition_point(|entry| entry.owner_prefix < owner.get_prefix());
            let run =
                entries[start..].iter().take_while(|it| it.owner_prefix == owner.get_prefix());
            let run = FillRun::from_iter(run.map(|entry| entry.value));
            (!run.is_empty()).then_some((entries[0].height, run))
        };
        blocks.filter_map(find_run).collect()
    }
}

fn create_merged_key(owner_prefix: u64, last_height: u64) -> [u8; 13] {
    create_key(u64::from(MERGED_KEY_FLAG) << 32 | owner_prefix, last_height)
}

pub fn parse_run_height(key: &[u8]) -> BlockHeight {
    BlockHeight(u64::from_be_bytes(*key.last_chunk().expect("a run key ends with its height")))
}

/// Appends a run of a merged value: its height less the previous run's, and its entries.
fn encode_run(value: &mut Vec<u8>, previous_height: u64, run: &[RunEntry]) {
    let header = (run[0].height.0 - previous_height, run.len());
    postcard::to_io(&header, &mut *value).expect("writing to a Vec cannot fail");
    for entry in run {
        postcard::to_io(&entry.value, &mut *value).expect("writing to a Vec cannot fail");
    }
}

fn decode_runs(entry: fjall::Guard) -> Result<Vec<(BlockHeight, FillRun)>, IndexError> {
    let (key, value) = entry.into_inner()?;
    if key[0] & MERGED_KEY_FLAG == 0 {
        return Ok(vec![(parse_run_height(&key), postcard::from_bytes(&value)?)]);
    }
    let (mut runs, mut height, mut input) = (Vec::new(), 0u64, &value[..]);
    while !input.is_empty() {
        let ((difference, run), rest) = postcard::take_from_bytes::<(u64, FillRun)>(input)?;
        (height, input) = (height.saturating_add(difference), rest);
        runs.push((BlockHeight(height), run));
    }
    Ok(runs)
}

impl Index {
    /// Sorted keys also share their paths in the memtable.
    pub(super) fn insert_runs(&self, batch: &mut OwnedWriteBatch, runs: RecentRuns) {
        let mut entries = Vec::with_capacity(runs.entry_count);
        runs.blocks.iter().for_each(|block| entries.extend_from_slice(block));
        entries.sort_by_key(|entry| entry.owner_prefix);
        let mut value = Vec::new();
        for owned in entries.chunk_by(|left, right| left.owner_prefix == right.owner_prefix) {
            let mut runs = owned.chunk_by(|left, right| left.height == right.height).peekable();
            while runs.peek().is_some() {
                let (mut height, mut entry_count) = (0, 0);
                while let Some(run) = runs.next_if(|_| entry_count < MAX_VALUE_ENTRY_COUNT) {
                    encode_run(&mut value, height, run);
                    (height, entry_count) = (run[0].height.0, entry_count + run.len());
                }
                let key = create_merged_key(owned[0].owner_prefix, height);
                batch.insert(&self.fill_runs, key, &value[..]);
                value.clear();
            }
        }
    }

    /// Yields the runs in `heights` that `state` has written and retains. Iterate from one end only.
    pub(super) fn scan_runs(
        &self,
        state: &IndexState,
        owner: RunOwner,
        heights: RangeInclusive<BlockHeight>,
    ) -> impl DoubleEndedIterator<Item = Result<(BlockHeight, FillRun), IndexError>> + use<> {
        let first = state.written.segments.get_first_height().max(*heights.start()).0;
        let end = state.written.height.min(*heights.end()).0 + 1;
        let merged_start = self.unmerged_height.0 + 1;
        let recent_start = state.checkpoint_height.0 + 1;
        let unmerged = first..end.min(merged_start);
        let merged = first.max(merged_start)..end.min(recent_start);
        let create_key = |height| create_key::<13>(owner.get_prefix(), height);
        let unmerged_entries = (!unmerged.is_empty())
            .then(|| self.fill_runs.range(create_key(unmerged.start)..create_key(unmerged.end)));
        let merged_entries = self.scan_merged_keys(owner, &merged, recent_start);
        let mut seen_heights = (u64::MAX, 0);
        // After a power loss, keys can be ahead of the checkpoint, and then overlap later ones.
        let is_new = move |run: &Result<(BlockHeight, FillRun), IndexError>| {
            let Ok((BlockHeight(height), _)) = *run else { return true };
            let (low, high) = seen_heights;
            seen_heights = (low.min(height), high.max(height));
            height < low || height > high
        };
        let recent = state.recent_runs.list_runs(owner, &(first..end));
        let stored = flatten_runs(unmerged_entries, unmerged)
            .chain(flatten_runs(merged_entries, merged).filter(is_new));
        stored.chain(recent.into_iter().map(Ok))
    }

    /// The last key can end above `heights`, but no key that `recent_start` follows is needed.
    fn scan_merged_keys(
        &self,
        owner: RunOwner,
        heights: &Range<u64>,
        recent_start: u64,
    ) -> Option<fjall::Iter> {
        let create_key = |height| create_merged_key(owner.get_prefix(), height);
        if heights.is_empty() {
            return None;
        }
        let mut end = recent_start;
        if heights.end < recent_start
            && let Some(entry) = self.fill_runs.range(create_key(heights.end)..create_key(end)).next()
            // The caller's scan then reports the error.
            && let Ok(key) = entry.key()
        {
            end = parse_run_height(&key).0 + 1;
        }
        Some(self.fill_runs.range(create_key(heights.start)..create_key(end)))
    }

    /// Returns the first run of `owner` whose last entry `is_reached` accepts, as it must all later ones.
    pub(super) fn search_runs(
        &self,
        state: &IndexState,
        owner: RunOwner,
        mut is_reached: impl FnMut(BlockHeight, u64) -> Result<bool, IndexError>,
    ) -> Result<Option<(BlockHeight, FillRun)>, IndexError> {
        let (mut low, mut high) = (state.written.segments.get_first_height(), state.written.height);
        let mut found = None;
        while low <= high {
            let middle = BlockHeight(low.0.midpoint(high.0));
            let heights = middle..=state.written.height;
            match self.scan_runs(state, owner, heights).next().transpose()? {
                Some((height, run)) if !is_reached(height, run.last().map_or(0, |it| it.0))? => {
                    low = height.next();
                }
                run => (found, high) = (run, BlockHeight(middle.0 - 1)),
            }
        }
        Ok(found)
    }
}

fn flatten_runs(
    entries: Option<fjall::Iter>,
    heights: Range<u64>,
) -> impl DoubleEndedIterator<Item = Result<(BlockHeight, FillRun), IndexError>> {
    entries.into_iter().flatten().flat_map(move |entry| {
        let (mut runs, error) =
            decode_runs(entry).map_or_else(|error| (Vec::new(), Some(error)), |runs| (runs, None));
        runs.retain(|(height, _)| heights.contains(&height.0));
        runs.into_iter().map(Ok).chain(error.map(Err))
    })
}
