//! Bounded reads of the index. Every list is ascending.

use std::ops::{Bound, Range};

use bexley_types::{AccountId, BlockHeight, BookGeneration, FillId, MarketId};
use fjall::Keyspace;
use serde::de::DeserializeOwned;

use super::{
    BlockRecord, CandleRecord, FillRecord, Index, IndexError, create_account_key,
    create_candle_key, create_fill_key, create_receipt_key, read_value, select_resolution,
};

/// The most fills of one account that a page with a market filter examines.
const MAX_SCAN_COUNT: usize = 2_000;
const DAY_S: u64 = 86_400;
const HOUR_S: u32 = 3_600;
const TICKER_STEP_S: u32 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillScope {
    Market(MarketId),
    /// With an optional filter.
    Account(AccountId, Option<MarketId>),
}

impl FillScope {
    pub fn contains(self, record: &FillRecord) -> bool {
        match self {
            Self::Market(market) => record.id.market == market,
            Self::Account(account, market) => {
                record.iter_accounts().any(|party| party == account)
                    && market.is_none_or(|market| record.id.market == market)
            }
        }
    }
}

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
    fn map_cursor<K>(self, convert: impl FnOnce(C) -> K) -> PageRange<K> {
        match self {
            Self::After(cursor) => PageRange::After(cursor.map(convert)),
            Self::Before(cursor) => PageRange::Before(cursor.map(convert)),
        }
    }

    /// Turns items in scan order into ascending order.
    fn sort_items<T>(&self, mut items: Vec<T>) -> Vec<T> {
        if matches!(self, Self::Before(_)) {
            items.reverse();
        }
        items
    }
}

/// Yields the values from `first_key` to `last_key`, moving away from the cursor.
fn scan_values<T: DeserializeOwned, K: AsRef<[u8]>>(
    keyspace: &Keyspace,
    [first_key, last_key]: [K; 2],
    range: PageRange<K>,
) -> impl Iterator<Item = Result<T, IndexError>> + use<T, K> {
    let to_bound = |cursor: Option<K>, end| cursor.map_or(Bound::Included(end), Bound::Excluded);
    let (bounds, is_ascending) = match range {
        PageRange::After(key) => ((to_bound(key, first_key), Bound::Included(last_key)), true),
        PageRange::Before(key) => ((Bound::Included(first_key), to_bound(key, last_key)), false),
    };
    let mut entries = keyspace.range::<K, _>(bounds);
    std::iter::from_fn(move || if is_ascending { entries.next() } else { entries.next_back() })
        .map(|entry| Ok(postcard::from_bytes(&entry.value()?)?))
}

/// Takes up to `limit` of the `values` that `is_selected` accepts, in scan order.
fn collect_page<T, C>(
    values: impl Iterator<Item = Result<T, IndexError>>,
    limit: usize,
    get_cursor: impl Fn(&T) -> C,
    is_selected: impl Fn(&T) -> bool,
) -> Result<Page<T, C>, IndexError> {
    let (mut items, mut next_cursor) = (Vec::new(), None);
    for (scan_count, value) in values.enumerate() {
        if items.len() == limit || scan_count == MAX_SCAN_COUNT {
            return Ok(Page { items, next_cursor });
        }
        let value = value?;
        next_cursor = Some(get_cursor(&value));
        items.extend(is_selected(&value).then_some(value));
    }
    Ok(Page { items, next_cursor: None })
}

impl Index {
    pub fn find_fill(&self, id: FillId) -> Result<Option<FillRecord>, IndexError> {
        read_value(&self.fills, create_fill_key(id))
    }

    pub fn find_receipt_height(
        &self,
        market: MarketId,
        sequence: u64,
    ) -> Result<Option<BlockHeight>, IndexError> {
        let keys = [sequence, u64::MAX].map(|sequence| create_receipt_key(market, sequence));
        scan_values(&self.receipts, keys, PageRange::After(None)).next().transpose()
    }

    pub fn find_block(&self, height: BlockHeight) -> Result<Option<BlockRecord>, IndexError> {
        read_value(&self.blocks, height.0.to_be_bytes())
    }

    /// The cursor of a market's page must be a fill of that market.
    pub fn list_fills(
        &self,
        scope: FillScope,
        range: PageRange<FillRecord>,
        limit: usize,
    ) -> Result<Page<FillRecord, FillId>, IndexError> {
        let page = match scope {
            FillScope::Market(market) => {
                let ends = [(0, 0), (u32::MAX, u64::MAX)].map(|(generation, fill_sequence)| {
                    let book_generation = BookGeneration(generation);
                    create_fill_key(FillId { book_generation, market, fill_sequence })
                });
                let keys = range.map_cursor(|record| create_fill_key(record.id));
                let records = scan_values(&self.fills, ends, keys);
                collect_page(records, limit, |record: &FillRecord| record.id, |_| true)?
            }
            FillScope::Account(account, market) => {
                let ends = [0, u64::MAX].map(|position| create_account_key(account, position));
                let keys = range.map_cursor(|record| create_account_key(account, record.position));
                let is_selected = |id: &FillId| market.is_none_or(|market| id.market == market);
                let ids = scan_values(&self.account_fills, ends, keys);
                let Page { items, next_cursor } = collect_page(ids, limit, |id| *id, is_selected)?;
                let records = items.into_iter().filter_map(|id| self.find_fill(id).transpose());
                Page { items: records.collect::<Result<_, _>>()?, next_cursor }
            }
        };
        Ok(Page { items: range.sort_items(page.items), ..page })
    }

    pub fn list_blocks(
        &self,
        range: PageRange<BlockHeight>,
        limit: usize,
    ) -> Result<Page<BlockRecord, BlockHeight>, IndexError> {
        let keys = range.map_cursor(|height| height.0.to_be_bytes());
        let records = scan_values(&self.blocks, [0, u64::MAX].map(u64::to_be_bytes), keys);
        let page = collect_page(records, limit, |record: &BlockRecord| record.height, |_| true)?;
        Ok(Page { items: range.sort_items(page.items), ..page })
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
        let Some(open) = self.state.lock().open_candles.find_candle(market, resolution_s) else {
            return Ok(Vec::new());
        };
        // A candle that closes during the scan is taken from `open`.
        let closed_end_s = end_s.min(open.start_s).max(start_s);
        let create_key = |time_s| create_candle_key(market, resolution_s, time_s);
        let mut candles = Vec::<CandleRecord>::new();
        let closed = self.candles.range(create_key(start_s)..create_key(closed_end_s));
        let closed =
            closed.map(|entry| Ok::<_, IndexError>(postcard::from_bytes(&entry.value()?)?));
        for candle in closed.chain((start_s..end_s).contains(&open.start_s).then_some(Ok(open))) {
            let candle = CandleRecord::align_start(candle?, interval_s);
            let earlier = candles.pop_if(|last| last.start_s == candle.start_s);
            candles.push(earlier.map_or(candle, |earlier| earlier.merge_later(candle)));
        }
        Ok(candles)
    }

    /// Merges the 24 hours before `now_s`, from a multiple of five minutes.
    pub fn summarize_day(
        &self,
        market: MarketId,
        now_s: u64,
    ) -> Result<Option<CandleRecord>, IndexError> {
        let start_s = now_s.saturating_sub(DAY_S).next_multiple_of(TICKER_STEP_S.into());
        let first_hour_s = start_s.next_multiple_of(HOUR_S.into());
        let open = self.state.lock().open_candles.find_candle(market, HOUR_S);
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
        Some(self.state.lock().open_candles.find_candle(market, HOUR_S)?.close_ticks)
    }
}
