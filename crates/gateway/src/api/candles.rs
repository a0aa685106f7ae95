//! Candles.

use std::{ops::Range, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{ApiError, ApiResult, Candle, Uint64};
use bexley_types::{MarketId, SECOND_US};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{check_limit, check_time_units},
};
use crate::{
    index::{CandleRecord, Index, select_resolution},
    state::SharedState,
};

/// A candle normally closes within two idle settlement blocks of the end of its interval.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A recent Unix time in nanoseconds.
const NANOSECOND_TIMES: Range<u64> = 10u64.pow(18)..10u64.pow(19);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CandleParameters {
    /// 1 to 15 times 1, 60, 300, 3600 or 86400. Intervals start at multiples of it in Unix time.
    interval_s: u32,
    /// Covers the `limit` intervals that start at or after this time.
    start_time_us: Option<Uint64>,
    /// Exclusive. Without `start_time_us`, covers the `limit` intervals before it, or before now.
    end_time_us: Option<Uint64>,
    /// 1 to 1000; the default is 100.
    limit: Option<u32>,
}

impl CandleParameters {
    fn select_times_s(&self, now_s: u64) -> ApiResult<Range<u64>> {
        let interval_s = self.interval_s;
        select_resolution(interval_s).ok_or_else(|| {
            ApiError::for_argument(format!(
                "interval_s {interval_s} is not 1 to 15 times 1, 60, 300, 3600 or 86400"
            ))
        })?;
        check_time_units([self.start_time_us, self.end_time_us])?;
        // After a `start_time_us`, such an `end_time_us` is merely no limit.
        if let Some(Uint64(time)) = self.start_time_us.or(self.end_time_us)
            && NANOSECOND_TIMES.contains(&time)
        {
            return Err(ApiError::for_argument(format!(
                "time {time} is after the year 33,000; state it in Unix microseconds"
            )));
        }
        let span_s = check_limit(self.limit)? as u64 * u64::from(interval_s);
        let to_seconds = |time_us: Uint64| time_us.0.div_ceil(SECOND_US);
        let default_end_s = if self.start_time_us.is_some() { u64::MAX } else { now_s + 1 };
        let end_s = self.end_time_us.map_or(default_end_s, to_seconds);
        let start_s = self.start_time_us.map_or(end_s.saturating_sub(span_s), to_seconds);
        Ok(start_s..end_s.min(start_s + span_s))
    }
}

/// Candles of settled fills, oldest first. An interval without a fill has no candle
///
/// A candle whose interval has ended is returned only once it is closed.
#[utoipa::path(
    get, path = "/v1/markets/{market}/candles", tag = "markets",
    params(("market" = u16, Path), CandleParameters), responses((status = OK, body = Vec<Candle>))
)]
pub async fn list_candles(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(parameters): Query<CandleParameters>,
) -> JsonResult<Vec<Candle>> {
    let market = state.check_market(market).await?;
    let (interval_s, now_s) =
        (parameters.interval_s, state.backend.get_current_time().0 / SECOND_US);
    // The chains' time can be ahead of this clock.
    let times_s = parameters.select_times_s(now_s.max(state.index.get_newest_candle_s(market)))?;
    let get_end_s = |candle: &Candle| candle.start_time_us.0 / SECOND_US + u64::from(interval_s);
    let is_pending = |candle: &Candle| !candle.is_closed && get_end_s(candle) <= now_s;
    let mut candles = read_candles(&state, market, interval_s, times_s.clone()).await?;
    if let Some(end_s) = candles.iter().find(|candle| is_pending(candle)).map(get_end_s) {
        let _ = timeout(CLOSE_TIMEOUT, state.index.wait_until_closed(end_s)).await;
        candles = read_candles(&state, market, interval_s, times_s).await?;
    }
    candles.truncate(candles.iter().position(is_pending).unwrap_or(usize::MAX));
    Ok(Json(candles))
}

async fn read_candles(
    state: &SharedState,
    market: MarketId,
    interval_s: u32,
    times_s: Range<u64>,
) -> ApiResult<Vec<Candle>> {
    // It precedes the read, which therefore includes every fill before it.
    let closed_time_s = state.index.get_closed_time_s(market);
    if times_s.end.next_multiple_of(interval_s.into()) > closed_time_s {
        state.check_ledger_current()?;
    }
    let read = move |index: &Index| index.list_candles(market, interval_s, times_s);
    let create_candle = |record: CandleRecord| Candle {
        is_closed: record.start_s.saturating_add(interval_s.into()) <= closed_time_s,
        ..record.into()
    };
    Ok(state.read_index(read).await?.into_iter().map(create_candle).collect())
}
