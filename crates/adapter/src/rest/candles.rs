//! Klines. Binance has one per interval from a market's first trade on; the gateway omits empty ones.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use axum::{Json, extract::State};
use bexley_api::{Candle, ErrorCode, Status};
use bexley_oms::{
    catalog::{Listing, ZERO},
    history::{CandleSearch, TradeQuery},
    time::get_time_us,
};
use bexley_types::SECOND_US;
use serde_json::{Value, json};

use super::{JsonResult, kline_grid::KlineGrid};
use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::{MAX_LIMIT, Parameters},
    state::SharedState,
    time::TimeUnit,
};

pub const AVERAGE_PRICE_MINUTES: u64 = 5;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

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

    fn merge_later(&mut self, later: Self) {
        let ([open, high, low, _], later_ticks) = (self.prices_ticks, later.prices_ticks);
        self.prices_ticks =
            [open, high.max(later_ticks[1]), low.min(later_ticks[2]), later_ticks[3]];
        self.lots = self.lots.saturating_add(later.lots);
        self.tick_lots = self.tick_lots.saturating_add(later.tick_lots);
        self.fill_count = self.fill_count.saturating_add(later.fill_count);
    }

    pub fn format_kline(&self, listing: &Listing, [start_time, end_time]: [u64; 2]) -> Value {
        let [open, high, low, close] = self.prices_ticks.map(|ticks| listing.format_price(ticks));
        let (volume, turnover) =
            (listing.format_quantity(self.lots), listing.format_quote_amount(self.tick_lots));
        json!([
            start_time,
            open,
            high,
            low,
            close,
            volume,
            end_time,
            turnover,
            self.fill_count,
            ZERO,
            ZERO,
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

/// A kline that has ended never changes, so the list stops before one that may still get fills.
pub async fn list_candles(
    State(state): State<SharedState>,
    unit: TimeUnit,
    mut parameters: Parameters,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let interval_us = parse_interval_us(&parameters.require::<String>("interval")?)?;
    let grid = KlineGrid::new(interval_us, parameters.take::<String>("timeZone")?.as_deref())?;
    let ((start_us, end_us), limit) = (parameters.take_times()?, parameters.take_limit()? as u64);
    parameters.finish()?;
    let search = CandleSearch { gateway: &state.manager.gateway, market: listing.id };
    let open_index = find_open_index(&state, grid).await?;
    let first_candle = search.find_first_candle(grid.get_start_us(open_index)).await?;
    let first_index = first_candle.map_or(open_index, |it| grid.get_index(it.start_time_us.0));
    let select_indexes = |last_index: u64| {
        let end_index = last_index.min(grid.get_index(end_us.unwrap_or(u64::MAX))) + 1;
        let start_index = start_us
            .map_or(end_index.saturating_sub(limit), |time_us| grid.get_next_index(time_us));
        let start_index = start_index.max(first_index).min(end_index);
        start_index..end_index.min(start_index + limit)
    };
    let mut indexes = select_indexes(open_index);
    if indexes.is_empty() {
        return Ok(Json(json!([])));
    }
    let mut candles = read_klines(&state, listing.id, grid, &indexes).await?;
    if indexes.contains(&open_index)
        && grid.get_index(state.manager.gateway.get_status().await?.server_time_us.0) > open_index
    {
        indexes = select_indexes(open_index.saturating_sub(1));
        candles = read_klines(&state, listing.id, grid, &indexes).await?;
    }
    let previous_candle = search.find_last_candle(grid.get_start_us(indexes.start)).await?;
    let mut close_ticks = previous_candle.map(|candle| candle.close_ticks.0);
    let klines = indexes.filter_map(|index| {
        let statistics = candles.get(&index).copied().or(close_ticks.map(Statistics::for_price))?;
        close_ticks = Some(statistics.prices_ticks[3]);
        let times_us = [0, interval_us - 1]
            .map(|offset_us| grid.get_start_us(index).saturating_add(offset_us));
        Some(statistics.format_kline(&listing, times_us.map(|time_us| unit.convert_time(time_us))))
    });
    Ok(Json(klines.collect()))
}

/// The mean price of the settled fills of the last five minutes, by volume, or else the last price.
pub async fn get_average_price(
    State(state): State<SharedState>,
    unit: TimeUnit,
    mut parameters: Parameters,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    parameters.finish()?;
    let second_count = AVERAGE_PRICE_MINUTES * 60;
    let now_us =
        get_time_us().max(state.manager.gateway.get_status().await?.candles_closed_before_us.0);
    let start_index = (now_us / SECOND_US).saturating_sub(second_count - 1);
    let candles = read_candles(&state, listing.id, SECOND_US, start_index, second_count).await?;
    let (last_ticks, time_us) = find_last_trade(&state, listing.id).await?.unwrap_or_default();
    let totals = candles.values().map(|candle| (candle.tick_lots, candle.lots));
    let (tick_lots, lots) = totals
        .reduce(|left, right| (left.0 + right.0, left.1 + right.1))
        .unwrap_or((last_ticks.into(), 1));
    Ok(Json(json!({
        "mins": AVERAGE_PRICE_MINUTES, "price": listing.format_average_price(tick_lots, lots),
        "closeTime": unit.convert_time(time_us),
    })))
}

/// Returns the first interval that can still get a fill. It waits briefly for the ended ones.
async fn find_open_index(state: &SharedState, grid: KlineGrid) -> ApiResult<u64> {
    let get_open_index = |status: &Status| grid.get_index(status.candles_closed_before_us.0);
    let current_index = grid.get_index(state.manager.gateway.get_status().await?.server_time_us.0);
    let deadline = Instant::now() + CLOSE_TIMEOUT;
    let is_done = |status: &Status| {
        get_open_index(status) >= current_index
            || status.is_settlement_stale
            || Instant::now() > deadline
    };
    Ok(get_open_index(&state.manager.gateway.wait_for_status(is_done).await?))
}

pub fn parse_interval_us(text: &str) -> ApiResult<u64> {
    let entry = INTERVALS_S.iter().find(|(name, _)| *name == text);
    entry
        .map(|(_, seconds)| seconds * SECOND_US)
        .ok_or_else(|| ApiError::new(Code::BadInterval, "Invalid interval."))
}

/// Returns its price and time. The time of a deleted fill is rounded down to a second.
async fn find_last_trade(state: &SharedState, market: u16) -> ApiResult<Option<(u64, u64)>> {
    let (gateway, query) =
        (&state.manager.gateway, TradeQuery { market, limit: 1, ..Default::default() });
    match query.list_fills(gateway).await {
        Err(error) if error.get_gateway_code() == Some(ErrorCode::FillPruned) => {
            let end_us = gateway.get_status().await?.candles_closed_before_us.0;
            let candle = CandleSearch { gateway, market }.find_last_candle(end_us).await?;
            Ok(candle.map(|candle| (candle.close_ticks.0, candle.start_time_us.0)))
        }
        result => Ok(result?.pop().map(|fill| (fill.price_ticks.0, fill.time_us.0))),
    }
}

/// Like `read_candles`, for the intervals of `grid`.
async fn read_klines(
    state: &SharedState,
    market: u16,
    grid: KlineGrid,
    indexes: &Range<u64>,
) -> ApiResult<BTreeMap<u64, Statistics>> {
    let (candle_us, mut klines) = (grid.get_candle_interval_us(), BTreeMap::<_, Statistics>::new());
    let [start, end] = [indexes.start, indexes.end].map(|it| grid.get_start_us(it) / candle_us);
    for first in (start..end).step_by(MAX_LIMIT) {
        let limit = (end - first).min(MAX_LIMIT as u64);
        for (index, candle) in read_candles(state, market, candle_us, first, limit).await? {
            let entry = klines.entry(grid.get_index(index.saturating_mul(candle_us)));
            entry.and_modify(|kline| kline.merge_later(candle)).or_insert(candle);
        }
    }
    Ok(klines)
}

/// Returns the intervals that have a trade, by their start time divided by `interval_us`.
pub async fn read_candles(
    state: &SharedState,
    market: u16,
    interval_us: u64,
    start_index: u64,
    limit: u64,
) -> ApiResult<BTreeMap<u64, Statistics>> {
    let (interval_s, start_us) = (interval_us / SECOND_US, start_index * interval_us);
    let path = format!(
        "/markets/{market}/candles?interval_s={interval_s}&start_time_us={start_us}&limit={limit}"
    );
    let candles: Vec<Candle> = state.manager.gateway.get_json(&path).await?;
    Ok(candles.iter().map(|candle| (candle.start_time_us.0 / interval_us, candle.into())).collect())
}
