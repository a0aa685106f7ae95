//! Listings, books, candles and tickers.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiResult, Asset, AuctionStatus, BookSnapshot, Candle, Market, OrderUnits, PriceBands, Ticker,
    Uint64, UnitSize,
};
use bexley_types::{
    BlockHeight, MarketId, SECOND_US,
    client_protocol::{CallError, IdRange, MAX_BOOK_LEVEL_COUNT, Query as NodeQuery, Response},
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{ListParameters, check_count},
    settings::read_ledger_settings,
};
use crate::{
    index::Index,
    state::{SharedState, query_follower},
};

const DEFAULT_BOOK_DEPTH: u32 = 100;

/// Every asset with its supply
#[utoipa::path(
    get, path = "/v1/assets", tag = "markets", params(ListParameters),
    responses((status = OK, body = Vec<Asset>))
)]
pub async fn list_assets(
    State(state): State<SharedState>,
    Query(list): Query<ListParameters>,
) -> JsonResult<Vec<Asset>> {
    state.check_ledger_current()?;
    let ledger = state.get_ledger().await?;
    let assets = list.select_page((0..u16::MAX).zip(&ledger.assets))?;
    let keys = read_ledger_settings(&state, IdRange::ALL, ledger.height).await?.encryption_keys;
    Ok(Json(
        assets.map(|(asset, view)| Asset::new(asset, view, keys[usize::from(asset)])).collect(),
    ))
}

/// Every market with its units, limits and fees
#[utoipa::path(
    get, path = "/v1/markets", tag = "markets", params(ListParameters),
    responses((status = OK, body = Vec<Market>))
)]
pub async fn list_markets(
    State(state): State<SharedState>,
    Query(list): Query<ListParameters>,
) -> JsonResult<Vec<Market>> {
    state.check_ledger_current()?;
    let ledger = state.get_ledger().await?;
    let auctions = state.feeds.market_statuses.lock().auctions.clone();
    let create_market = |(market, listing)| {
        Market::new(market, listing, &ledger, auctions.contains_key(&MarketId(market)))
    };
    Ok(Json(list.select_page((0..u16::MAX).zip(&ledger.markets))?.map(create_market).collect()))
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
    let depth = check_count("depth", depth.unwrap_or(DEFAULT_BOOK_DEPTH), MAX_BOOK_LEVEL_COUNT)?;
    let min_log_height = BlockHeight(min_log_height.unwrap_or_default().0);
    state.get_book(market, depth, min_log_height).await.map(Json)
}

/// The prices at which an order is accepted now
#[utoipa::path(
    get, path = "/v1/markets/{market}/price-bands", tag = "markets",
    params(("market" = u16, Path)), responses((status = OK, body = PriceBands))
)]
pub async fn get_price_bands(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
) -> JsonResult<PriceBands> {
    state.check_log_current()?;
    let (height, price_ticks) =
        state.get_reference_price(state.check_market(market).await?).await?;
    let ledger = state.get_ledger().await?;
    let limits = ledger.market_limits.get(usize::from(market));
    let has_auction = state.feeds.market_statuses.lock().auctions.contains_key(&MarketId(market));
    let mut auction_move_ppm = 0;
    if let Some(limits) = limits.filter(|_| has_auction) {
        let query =
            NodeQuery::GetAuctionStatus { market: MarketId(market), min_log_height: height };
        let status =
            query_follower!(state, query, Response::AuctionStatus { status, .. } => status);
        let (config, rules) = (ledger.rules_version.get_config(), status.and_then(|it| it.rules));
        auction_move_ppm = bexley_types::compute_auction_move_ppm(config, limits, rules);
    }
    Ok(Json(PriceBands::new(market, height.0, price_ticks, limits, auction_move_ppm)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuctionParameters {
    /// Waits up to two seconds for this order log height.
    min_log_height: Option<Uint64>,
}

/// The auction's indicative price, or the prices that the circuit breaker permits
#[utoipa::path(
    get, path = "/v1/markets/{market}/auction", tag = "markets",
    params(("market" = u16, Path), AuctionParameters), responses((status = OK, body = AuctionStatus))
)]
pub async fn get_auction(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(AuctionParameters { min_log_height }): Query<AuctionParameters>,
) -> JsonResult<AuctionStatus> {
    state.check_log_current()?;
    let min_log_height = BlockHeight(min_log_height.unwrap_or_default().0);
    let query =
        NodeQuery::GetAuctionStatus { market: state.check_market(market).await?, min_log_height };
    let (position, status) = query_follower!(state, query, Response::AuctionStatus { position, status } => (position, status));
    // The ledger has listed it, and the order log has yet to.
    let status = status.ok_or(CallError::Behind { height: position.log_height })?;
    Ok(Json(AuctionStatus::new(market, position, *status)))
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
    state.check_market(market).await?;
    Ok(Json(read_tickers(&state, [market]).await?.remove(0)))
}

/// The ticker of every market
#[utoipa::path(
    get, path = "/v1/tickers", tag = "markets", params(ListParameters),
    responses((status = OK, body = Vec<Ticker>))
)]
pub async fn list_tickers(
    State(state): State<SharedState>,
    Query(list): Query<ListParameters>,
) -> JsonResult<Vec<Ticker>> {
    let market_count = state.get_ledger().await?.markets.len() as u16;
    read_tickers(&state, list.select_page(0..market_count)?).await.map(Json)
}

async fn read_tickers(
    state: &SharedState,
    markets: impl IntoIterator<Item = u16>,
) -> ApiResult<Vec<Ticker>> {
    state.wait_for_books(BlockHeight(0)).await?;
    state.check_ledger_current()?;
    // The lock is taken for each market, so that a long list does not delay the feeds.
    let read_book = |market| state.feeds.books.lock().create_snapshot(MarketId(market), 1);
    let books = markets.into_iter().map(read_book).collect::<Result<Vec<_>, _>>()?;
    let read = move |index: &Index| {
        let create_ticker = |book: BookSnapshot| {
            let market = MarketId(book.market);
            Ok(Ticker {
                market: book.market,
                sequence: book.sequence,
                time_us: book.time_us,
                best_bid: book.bids.first().copied(),
                best_ask: book.asks.first().copied(),
                last_price_ticks: index.find_last_price(market).map(Uint64),
                day: index.summarize_day(market, book.time_us.0 / SECOND_US)?.map(Candle::from),
            })
        };
        books.into_iter().map(create_ticker).collect()
    };
    state.read_index(read).await
}
