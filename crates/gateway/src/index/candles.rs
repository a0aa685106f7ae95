//! Candles of settled fills, by the log time of their batches.
//!
//! Each market has one open candle per stored resolution. It is written when a later one opens.

use std::sync::Arc;

use bexley_types::{MarketId, SECOND_US};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::FillRecord;

pub const RESOLUTIONS_S: [u32; 5] = [1, 60, 300, 3_600, 86_400];
/// Bounds the stored candles that make one returned candle.
const MAX_MERGE_COUNT: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CandleRecord {
    pub start_s: u64,
    pub open_ticks: u64,
    pub high_ticks: u64,
    pub low_ticks: u64,
    pub close_ticks: u64,
    pub volume_lots: u128,
    pub turnover_tick_lots: u128,
    pub fill_count: u64,
}

impl CandleRecord {
    fn from_fill(record: &FillRecord) -> Self {
        let (price_ticks, lots) = (record.fill.price_ticks, u128::from(record.fill.quantity_lots));
        Self {
            start_s: record.log_time.0 / SECOND_US,
            open_ticks: price_ticks,
            high_ticks: price_ticks,
            low_ticks: price_ticks,
            close_ticks: price_ticks,
            volume_lots: lots,
            turnover_tick_lots: lots * u128::from(price_ticks),
            fill_count: 1,
        }
    }

    #[must_use]
    pub fn align_start(self, interval_s: u32) -> Self {
        Self { start_s: self.start_s - self.start_s % u64::from(interval_s), ..self }
    }

    #[must_use]
    pub fn merge_later(self, later: Self) -> Self {
        Self {
            high_ticks: self.high_ticks.max(later.high_ticks),
            low_ticks: self.low_ticks.min(later.low_ticks),
            close_ticks: later.close_ticks,
            volume_lots: self.volume_lots.saturating_add(later.volume_lots),
            turnover_tick_lots: self.turnover_tick_lots.saturating_add(later.turnover_tick_lots),
            fill_count: self.fill_count.saturating_add(later.fill_count),
            ..self
        }
    }
}

/// Returns the stored resolution from which candles of `interval_s` are merged.
pub fn select_resolution(interval_s: u32) -> Option<u32> {
    let resolution_s = RESOLUTIONS_S.into_iter().rfind(|size| interval_s.is_multiple_of(*size))?;
    (1..=MAX_MERGE_COUNT).contains(&(interval_s / resolution_s)).then_some(resolution_s)
}

pub type MarketCandles = [CandleRecord; RESOLUTIONS_S.len()];

#[derive(Clone, Default)]
pub struct OpenCandles(pub OrdMap<MarketId, Arc<MarketCandles>>);

impl OpenCandles {
    pub fn get_newest_start_s(&self) -> u64 {
        self.0.values().map(|candles| candles[0].start_s).max().unwrap_or(0)
    }

    pub fn find_candle(&self, market: MarketId, resolution_s: u32) -> Option<CandleRecord> {
        let index = RESOLUTIONS_S.iter().position(|size| *size == resolution_s)?;
        Some(self.0.get(&market)?[index])
    }

    /// Calls `on_close` with the resolution of each candle that `record` closes. A fill whose time
    /// is before the open candle, as after a forced rotation, counts in the open one.
    pub fn add_fill(&mut self, record: &FillRecord, mut on_close: impl FnMut(u32, &CandleRecord)) {
        let added = RESOLUTIONS_S.map(|size| CandleRecord::from_fill(record).align_start(size));
        let Some(candles) = self.0.get_mut(&record.id.market) else {
            self.0.insert(record.id.market, added.into());
            return;
        };
        let candles = Arc::make_mut(candles);
        for ((candle, added), resolution_s) in candles.iter_mut().zip(added).zip(RESOLUTIONS_S) {
            if added.start_s > candle.start_s {
                on_close(resolution_s, candle);
                *candle = added;
            } else {
                *candle = candle.merge_later(added);
            }
        }
    }
}
