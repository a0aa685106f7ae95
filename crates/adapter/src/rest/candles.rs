//! Klines. Binance has one per interval from a market's first trade on; the gateway omits empty ones.

use std::collections::BTreeMap;

use axum::{Json, extract::State};
use bexley_api::{Candle, Fill};
use serde_json::{Value, json};

use super::JsonResult;
use crate::{
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    history::{TradeQuery, get_fill_time_ms},
    parameters::Parameters,
    state::{SharedState, get_time_ms},
};

/// `1w` and `1M` are absent: they do not start at multiples of their length in Unix time.
const INTERVALS_S: [(&str, u64); 14] = [
    ("1s", 1),
    ("1m", 60),
    ("3m", 180),
    ("5m", 300),
    ("15m", 900),
    ("30m", 1800),
    ("1h", 3600),
    ("2h", 7200),
    ("4h", 14_400),
    ("6h", 21_600),
    ("8h", 28_800),
    ("12h", 43_200),
    ("1d", 86_400),
    ("3d", 259_200),
];

#[derive(Clone, Copy)]
pub struct Statistics {
    /// Open, high, low and close.
    pub prices_ticks: [u64; 4],
    pub lots: u128,
    pub tick_lots: u128,
    pub fill_count: u64,
}

impl Statistics {
    /// An interval without a trade.
    pub fn for_price(ticks: u64) -> Self {
        Self { prices_ticks: [ticks; 4], lots: 0, tick_lots: 0, fill_count: 0 }
    }

    fn format_kline(&self, listing: &Listing, start_ms: u64, interval_ms: u64) -> Value {
        let [open, high, low, close] = self.prices_ticks.map(|ticks| listing.format_price(ticks));
        let (volume, turnover) =
            (listing.format_quantity(self.lots), listing.format_quote_amount(self.tick_lots));
        let end_ms = start_ms + interval_ms - 1;
        json!([
            start_ms,
            open,
            high,
            low,
            close,
            volume,
            end_ms,
            turnover,
            self.fill_count,
            "0",
            "0",
            "0"
        ])
    }
}

impl From<&Candle> for Statistics {
    fn from(candle: &Candle) -> Self {
        let prices = [candle.open_ticks, candle.high_ticks, candle.low_ticks, candle.close_ticks];
        Self {
            prices_ticks: prices.map(|ticks| ticks.0),
            lots: candle.volume_lots.parse().unwrap_or_default(),
            tick_lots: candle.turnover_tick_lots.parse().unwrap_or_default(),
            fill_count: candle.fill_count.0,
        }
    }
}

pub async fn list_candles(
    State(state): State<SharedState>,
    mut parameters: Parameters,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let interval_ms = parse_interval_ms(&parameters.require::<String>("interval")?)?;
    let ((start_ms, end_ms), limit) = (parameters.take_times()?, parameters.take_limit()? as u64);
    parameters.finish()?;
    let create_query = || TradeQuery { market: listing.id, limit: 1, ..Default::default() };
    let first_query = TradeQuery { first_trade_id: Some(0), ..create_query() };
    let Some(first_fill) = find_fill(&state, first_query).await? else {
        return Ok(Json(json!([])));
    };
    // An interval's index is its start time divided by its length.
    let end_index = end_ms.unwrap_or(u64::MAX).min(get_time_ms()) / interval_ms + 1;
    let start_index =
        start_ms.map_or(end_index.saturating_sub(limit), |time| time.div_ceil(interval_ms));
    let start_index = start_index.max(get_fill_time_ms(&first_fill) / interval_ms).min(end_index);
    let candles = read_candles(&state, listing.id, interval_ms, start_index, limit).await?;
    let end_time_ms = Some((start_index * interval_ms).saturating_sub(1));
    let previous_fill = find_fill(&state, TradeQuery { end_time_ms, ..create_query() }).await?;
    let mut close_ticks = previous_fill.unwrap_or(first_fill).price_ticks.0;
    let klines = (start_index..end_index.min(start_index + limit)).map(|index| {
        let statistics = candles.get(&index).copied().unwrap_or(Statistics::for_price(close_ticks));
        close_ticks = statistics.prices_ticks[3];
        statistics.format_kline(&listing, index * interval_ms, interval_ms)
    });
    Ok(Json(klines.collect()))
}

fn parse_interval_ms(text: &str) -> ApiResult<u64> {
    let entry = INTERVALS_S.iter().find(|(name, _)| *name == text);
    entry
        .map(|(_, seconds)| seconds * 1000)
        .ok_or_else(|| ApiError::new(Code::BadInterval, "Invalid interval."))
}

async fn find_fill(state: &SharedState, query: TradeQuery) -> ApiResult<Option<Fill>> {
    Ok(query.list_fills(&state.gateway).await?.pop())
}

/// Returns the intervals that have a trade, by index.
async fn read_candles(
    state: &SharedState,
    market: u16,
    interval_ms: u64,
    start_index: u64,
    limit: u64,
) -> ApiResult<BTreeMap<u64, Statistics>> {
    let (interval_s, interval_us) = (interval_ms / 1000, interval_ms * 1000);
    let start_us = start_index * interval_us;
    let path = format!(
        "/markets/{market}/candles?interval_s={interval_s}&start_time_us={start_us}&limit={limit}"
    );
    let candles: Vec<Candle> = state.gateway.get_json(&path).await?;
    Ok(candles.iter().map(|candle| (candle.start_time_us.0 / interval_us, candle.into())).collect())
}
