//! Listings, books, candles and tickers.

use std::ops::Range;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiError, ApiResult, Asset, BookSnapshot, Candle, Market, OrderUnits, Ticker, Uint64, UnitSize,
};
use bexley_client::get_wall_time;
use bexley_types::{BlockHeight, MarketId, SECOND_US};
use futures_util::future::try_join_all;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{check_count, check_limit},
};
use crate::{
    index::{Index, select_resolution},
    state::SharedState,
};

/// The most levels per side that a node returns.
pub const MAX_BOOK_DEPTH: u32 = 5_000;
const DEFAULT_BOOK_DEPTH: u32 = 100;

/// Every asset with its supply
#[utoipa::path(
    get, path = "/v1/assets", tag = "markets", responses((status = OK, body = Vec<Asset>))
)]
pub async fn list_assets(State(state): State<SharedState>) -> JsonResult<Vec<Asset>> {
    let ledger = state.get_ledger().await?;
    Ok(Json((0..).zip(&ledger.assets).map(|(asset, view)| Asset::new(asset, view)).collect()))
}

/// Every market with its units, limits and fees
#[utoipa::path(
    get, path = "/v1/markets", tag = "markets", responses((status = OK, body = Vec<Market>))
)]
pub async fn list_markets(State(state): State<SharedState>) -> JsonResult<Vec<Market>> {
    let ledger = state.get_ledger().await?;
    let create_market = |(market, listing)| Market::new(market, listing, &ledger.assets);
    Ok(Json((0..).zip(&ledger.markets).map(create_market).collect()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UnitParameters {
    /// Quote units per base unit, such as `25.2`.
    price: String,
    /// Base units.
    quantity: String,
}

/// Converts a decimal price and quantity to ticks and lots, without rounding
#[utoipa::path(
    get, path = "/v1/markets/{market}/units", tag = "markets",
    params(("market" = u16, Path), UnitParameters), responses((status = OK, body = OrderUnits))
)]
pub async fn convert_units(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(UnitParameters { price, quantity }): Query<UnitParameters>,
) -> JsonResult<OrderUnits> {
    let index = usize::from(state.check_market(market).await?.0);
    let ledger = state.get_ledger().await?;
    let (tick_size, lot_size) = UnitSize::for_market(&ledger.markets[index], &ledger.assets);
    Ok(Json(OrderUnits {
        price_ticks: Uint64(tick_size.parse_count("price", &price)?),
        quantity_lots: Uint64(lot_size.parse_count("quantity", &quantity)?),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BookParameters {
    /// Levels per side, from 1 to 5000; the default is 100.
    depth: Option<u32>,
    /// Waits up to two seconds for this order log height.
    min_log_height: Option<Uint64>,
}

/// The order book by price level
#[utoipa::path(
    get, path = "/v1/markets/{market}/book", tag = "markets",
    params(("market" = u16, Path), BookParameters), responses((status = OK, body = BookSnapshot))
)]
pub async fn get_book(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(BookParameters { depth, min_log_height }): Query<BookParameters>,
) -> JsonResult<BookSnapshot> {
    let depth = check_count("depth", depth.unwrap_or(DEFAULT_BOOK_DEPTH), MAX_BOOK_DEPTH)?;
    let min_log_height = BlockHeight(min_log_height.unwrap_or_default().0);
    state.get_book(MarketId(market), depth, min_log_height).await.map(Json)
}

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
    fn select_times_s(&self) -> ApiResult<Range<u64>> {
        let interval_s = self.interval_s;
        select_resolution(interval_s).ok_or_else(|| {
            ApiError::for_argument(format!(
                "interval_s {interval_s} is not 1 to 15 times 1, 60, 300, 3600 or 86400"
            ))
        })?;
        let span_s = check_limit(self.limit)? as u64 * u64::from(interval_s);
        let to_seconds = |time_us: Uint64| time_us.0.div_ceil(SECOND_US);
        let end_s = self.end_time_us.map_or(get_wall_time().0 / SECOND_US + 1, to_seconds);
        let start_s = self.start_time_us.map_or(end_s.saturating_sub(span_s), to_seconds);
        Ok(start_s..end_s.min(start_s + span_s))
    }
}

/// Candles of settled fills, oldest first. An interval without a fill has no candle
#[utoipa::path(
    get, path = "/v1/markets/{market}/candles", tag = "markets",
    params(("market" = u16, Path), CandleParameters), responses((status = OK, body = Vec<Candle>))
)]
pub async fn list_candles(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(parameters): Query<CandleParameters>,
) -> JsonResult<Vec<Candle>> {
    let (market, times_s) = (state.check_market(market).await?, parameters.select_times_s()?);
    let read = move |index: &Index| index.list_candles(market, parameters.interval_s, times_s);
    Ok(Json(state.read_index(read).await?.into_iter().map(Candle::from).collect()))
}

/// The best prices and the last 24 hours of one market
#[utoipa::path(
    get, path = "/v1/markets/{market}/ticker", tag = "markets", params(("market" = u16, Path)),
    responses((status = OK, body = Ticker))
)]
pub async fn get_ticker(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
) -> JsonResult<Ticker> {
    Ok(Json(read_tickers(&state, [market]).await?.remove(0)))
}

/// The ticker of every market
#[utoipa::path(
    get, path = "/v1/tickers", tag = "markets", responses((status = OK, body = Vec<Ticker>))
)]
pub async fn list_tickers(State(state): State<SharedState>) -> JsonResult<Vec<Ticker>> {
    let market_count = state.get_ledger().await?.markets.len() as u16;
    read_tickers(&state, 0..market_count).await.map(Json)
}

async fn read_tickers(
    state: &SharedState,
    markets: impl IntoIterator<Item = u16>,
) -> ApiResult<Vec<Ticker>> {
    let get_top = |market| state.get_book(MarketId(market), 1, BlockHeight(0));
    let books = try_join_all(markets.into_iter().map(get_top)).await?;
    let read = move |index: &Index| {
        let now_us = get_wall_time().0;
        let create_ticker = |book: BookSnapshot| {
            let market = MarketId(book.market);
            Ok(Ticker {
                market: book.market,
                time_us: Uint64(now_us),
                best_bid: book.bids.first().copied(),
                best_ask: book.asks.first().copied(),
                last_price_ticks: index.find_last_price(market).map(Uint64),
                day: index.summarize_day(market, now_us / SECOND_US)?.map(Candle::from),
            })
        };
        books.into_iter().map(create_ticker).collect()
    };
    state.read_index(read).await
}
