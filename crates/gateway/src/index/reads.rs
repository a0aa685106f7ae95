//! Pages, and bounded reads of blocks, receipts and candles. Every list is ascending.

use std::ops::{Bound, Range, RangeInclusive};

use bexley_api::{TICKER_STEP_S, compute_day_start_s};
use bexley_types::{BlockHeight, MarketId};
use fjall::Keyspace;
use serde::de::DeserializeOwned;

use super::{
    BlockRecord, CandleRecord, Index, IndexError, RunOwner, create_candle_key, create_receipt_key,
    read_value, select_resolution,
};

/// The most fills of one account that a page with a market filter examines.
const MAX_SCAN_COUNT: usize = 2_000;
const HOUR_S: u32 = 3_600;

/// Both cursors are exclusive.
#[derive(Clone, Copy, Debug)]
pub enum PageRange<C> {
    /// The oldest items after the cursor, or from the start.
    After(Option<C>),
    /// The newest items before the cursor, or of all.
    Before(Option<C>),
}

/// The part of a market's last 24 hours that is before its open hour, and so cannot change.
pub struct ClosedDay {
    times_s: Range<u64>,
    candle: Option<CandleRecord>,
}

pub struct Page<T, C> {
    pub items: Vec<T>,
    /// Continues in the same direction. `None` if there is no further item now.
    pub next_cursor: Option<C>,
}

impl<C> PageRange<C> {
    pub(super) fn map_cursor<K>(self, convert: impl FnOnce(C) -> K) -> PageRange<K> {
        match self {
            Self::After(cursor) => PageRange::After(cursor.map(convert)),
            Self::Before(cursor) => PageRange::Before(cursor.map(convert)),
        }
    }

    pub(crate) fn contains(&self, value: &C) -> bool
    where
        C: Ord,
    {
        match self {
            Self::After(cursor) => cursor.as_ref().is_none_or(|cursor| value > cursor),
            Self::Before(cursor) => cursor.as_ref().is_none_or(|cursor| value < cursor),
        }
    }
}

pub(super) fn find_first_value<T: DeserializeOwned, K: AsRef<[u8]>>(
    keyspace: &Keyspace,
    keys: RangeInclusive<K>,
) -> Result<Option<T>, IndexError> {
    keyspace.range(keys).next().map(decode_entry).transpose()
}

fn decode_entry<T: DeserializeOwned>(entry: fjall::Guard) -> Result<T, IndexError> {
    Ok(postcard::from_bytes(&entry.value()?)?)
}

/// Takes up to `limit` of the ascending `values` that `is_selected` accepts, from the end that is
/// next to the cursor of `range`.
pub(super) fn collect_page<T, C, R>(
    mut values: impl DoubleEndedIterator<Item = Result<T, IndexError>>,
    range: &PageRange<R>,
    limit: usize,
    get_cursor: impl Fn(&T) -> C,
    is_selected: impl Fn(&T) -> bool,
) -> Result<Page<T, C>, IndexError> {
    let is_ascending = matches!(range, PageRange::After(_));
    let scan = std::iter::from_fn(|| if is_ascending { values.next() } else { values.next_back() });
    let (mut page, mut last_cursor) = (Page { items: Vec::new(), next_cursor: None }, None);
    for (scan_count, value) in scan.enumerate() {
        if page.items.len() == limit || scan_count == MAX_SCAN_COUNT {
            page.next_cursor = last_cursor;
            break;
        }
        let value = value?;
        last_cursor = Some(get_cursor(&value));
        page.items.extend(is_selected(&value).then_some(value));
    }
    if !is_ascending {
        page.items.reverse();
    }
    Ok(page)
}

impl Index {
    /// Returns the first block with a receipt of `market` from `sequence` on.
    pub fn find_receipt_height(
        &self,
        market: MarketId,
        sequence: u64,
    ) -> Result<Option<BlockHeight>, IndexError> {
        let keys = create_receipt_key(market, sequence)..=create_receipt_key(market, u64::MAX);
        let unmerged = find_first_value(&self.receipts, keys)?;
        if let Some(height) = unmerged.filter(|height| *height <= self.unmerged_height) {
            return Ok(Some(height));
        }
        let state = self.get_state();
        let staged = state.staged.iter().find(|entries| {
            entries.last_receipt_sequences.get(&market).is_some_and(|last| *last >= sequence)
        });
        let is_reached = |_, last_sequence| Ok(last_sequence >= sequence);
        let written = self.search_runs(&state, RunOwner::Receipts(market), is_reached)?;
        Ok(written.map(|(height, _)| height).or(staged.map(|entries| entries.block.height)))
    }

    pub fn find_block(&self, height: BlockHeight) -> Result<Option<BlockRecord>, IndexError> {
        match self.get_state().staged.iter().find(|entries| entries.block.height == height) {
            Some(entries) => Ok(Some(entries.block.clone())),
            None => read_value(&self.blocks, height.0.to_be_bytes()),
        }
    }

    pub fn list_blocks(
        &self,
        range: PageRange<BlockHeight>,
        limit: usize,
    ) -> Result<Page<BlockRecord, BlockHeight>, IndexError> {
        let state = self.get_state();
        let (last_height, end_height) = (state.written.height, state.written.height.next());
        let [after_height, before_height] = match range {
            PageRange::After(cursor) => [cursor.unwrap_or_default().min(last_height), end_height],
            PageRange::Before(cursor) => {
                [BlockHeight(0), cursor.unwrap_or(end_height).clamp(BlockHeight(1), end_height)]
            }
        };
        let create_bound = |height: BlockHeight| Bound::Excluded(height.0.to_be_bytes());
        let keys = (create_bound(after_height), create_bound(before_height));
        let written = self.blocks.range::<[u8; 8], _>(keys).map(decode_entry);
        let staged = state.staged.iter().map(|entries| &entries.block);
        let staged = staged.filter(|block| range.contains(&block.height)).cloned().map(Ok);
        collect_page(written.chain(staged), &range, limit, |block| block.height, |_| true)
    }

    /// Returns the candles of `interval_s` that start in `times_s`, without empty intervals.
    /// `select_resolution` must accept `interval_s`.
    pub fn list_candles(
        &self,
        market: MarketId,
        interval_s: u32,
        times_s: Range<u64>,
    ) -> Result<Vec<CandleRecord>, IndexError> {
        let resolution_s = select_resolution(interval_s).expect("the caller checks interval_s");
        let [start_s, end_s] = [times_s.start, times_s.end]
            .map(|time_s| time_s.checked_next_multiple_of(interval_s.into()).unwrap_or(u64::MAX));
        let Some(open) = self.state.lock().written.open_candles.find_candle(market, resolution_s)
        else {
            return Ok(Vec::new());
        };
        // A candle that closes during the scan is taken from `open`.
        let closed_end_s = end_s.min(open.start_s).max(start_s);
        let create_key = |time_s| create_candle_key(market, resolution_s, time_s);
        let mut candles = Vec::<CandleRecord>::new();
        let closed = self.candles.range(create_key(start_s)..create_key(closed_end_s));
        let closed = closed.map(decode_entry);
        for candle in closed.chain((start_s..end_s).contains(&open.start_s).then_some(Ok(open))) {
            let candle = CandleRecord::align_start(candle?, interval_s);
            let earlier = candles.pop_if(|last| last.start_s == candle.start_s);
            candles.push(earlier.map_or(candle, |earlier| earlier.merge_later(candle)));
        }
        Ok(candles)
    }

    /// Returns the first second from `start_s` on in which `market` has a settled fill.
    pub(super) fn find_trade_second(
        &self,
        market: MarketId,
        start_s: u64,
    ) -> Result<Option<u64>, IndexError> {
        let keys = create_candle_key(market, 1, start_s)..=create_candle_key(market, 1, u64::MAX);
        let open = self.state.lock().written.open_candles.find_candle(market, 1);
        let candle = find_first_value(&self.candles, keys)?.or(open);
        Ok(candle.map(|candle| candle.start_s).filter(|time_s| *time_s >= start_s))
    }

    /// Merges the 24 hours before `now_s`, from a multiple of five minutes.
    pub fn summarize_day(
        &self,
        market: MarketId,
        now_s: u64,
    ) -> Result<Option<CandleRecord>, IndexError> {
        let start_s = compute_day_start_s(now_s);
        let first_hour_s = start_s.next_multiple_of(HOUR_S.into());
        let open = self.state.lock().written.open_candles.find_candle(market, HOUR_S);
        let Some(open) = open.filter(|open| open.start_s >= first_hour_s) else {
            return self.merge_candles(market, TICKER_STEP_S, start_s..first_hour_s);
        };
        let times_s = start_s..open.start_s;
        let cached = self
            .day_cache
            .lock()
            .get(&market)
            .filter(|day| day.times_s == times_s)
            .map(|day| day.candle);
        let closed = if let Some(candle) = cached {
            candle
        } else {
            let first_part = self.merge_candles(market, TICKER_STEP_S, start_s..first_hour_s)?;
            let hours = self.merge_candles(market, HOUR_S, first_hour_s..open.start_s)?;
            let candle = first_part.into_iter().chain(hours).reduce(CandleRecord::merge_later);
            self.day_cache.lock().insert(market, ClosedDay { times_s, candle });
            candle
        };
        Ok(Some(closed.map_or(open, |closed| closed.merge_later(open))))
    }

    fn merge_candles(
        &self,
        market: MarketId,
        interval_s: u32,
        times_s: Range<u64>,
    ) -> Result<Option<CandleRecord>, IndexError> {
        let candles = self.list_candles(market, interval_s, times_s)?;
        Ok(candles.into_iter().reduce(CandleRecord::merge_later))
    }

    pub fn find_last_price(&self, market: MarketId) -> Option<u64> {
        Some(self.state.lock().written.open_candles.find_candle(market, HOUR_S)?.close_ticks)
    }
}
