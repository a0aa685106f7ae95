//! The three ticker calls.

use axum::{Json, extract::State};
use bexley_api::{Level, Ticker};
use serde_json::{Value, json};

use super::{JsonResult, candles::Statistics, market_data::select_listings};
use crate::{
    catalog::{Listing, format_ratio},
    parameters::Parameters,
    state::SharedState,
};

const DAY_MS: u64 = 86_400_000;

pub async fn get_day_tickers(
    State(state): State<SharedState>,
    parameters: Parameters,
) -> JsonResult {
    get_tickers(&state, parameters, format_day_ticker).await
}

pub async fn get_book_tickers(
    State(state): State<SharedState>,
    parameters: Parameters,
) -> JsonResult {
    get_tickers(&state, parameters, format_book_ticker).await
}

pub async fn get_price_tickers(
    State(state): State<SharedState>,
    parameters: Parameters,
) -> JsonResult {
    get_tickers(&state, parameters, |ticker, listing| {
        let price = listing.format_price(ticker.last_price_ticks.unwrap_or_default().0);
        json!({ "symbol": listing.symbol, "price": price })
    })
    .await
}

/// Returns an object for `symbol`, and an array otherwise.
async fn get_tickers(
    state: &SharedState,
    mut parameters: Parameters,
    format_ticker: fn(&Ticker, &Listing) -> Value,
) -> JsonResult {
    let is_single = parameters.0.contains_key("symbol");
    let listings = select_listings(&state.get_catalog(), &mut parameters)?;
    parameters.finish()?;
    if is_single {
        let ticker = state.gateway.get_json(&format!("/markets/{}/ticker", listings[0].id)).await?;
        return Ok(Json(format_ticker(&ticker, &listings[0])));
    }
    let tickers: Vec<Ticker> = state.gateway.get_json("/tickers").await?;
    let values = listings.iter().filter_map(|listing| {
        Some(format_ticker(tickers.iter().find(|ticker| ticker.market == listing.id)?, listing))
    });
    Ok(Json(values.collect()))
}

fn format_book_ticker(ticker: &Ticker, listing: &Listing) -> Value {
    let [bid, ask] = [ticker.best_bid, ticker.best_ask]
        .map(|level| listing.format_level(level.unwrap_or(Level::new(0, 0))));
    json!({ "symbol": listing.symbol, "bidPrice": bid[0], "bidQty": bid[1], "askPrice": ask[0], "askQty": ask[1] })
}

fn format_day_ticker(ticker: &Ticker, listing: &Listing) -> Value {
    let last_ticks = ticker.last_price_ticks.unwrap_or_default().0;
    let day = ticker.day.as_ref().map_or(Statistics::for_price(last_ticks), Statistics::from);
    let [open, high, low, close] = day.prices_ticks.map(|ticks| listing.format_price(ticks));
    let change_ticks = i128::from(day.prices_ticks[3]) - i128::from(day.prices_ticks[0]);
    let (book, time_ms) = (format_book_ticker(ticker, listing), ticker.time_us.0 / 1000);
    json!({
        "symbol": listing.symbol, "priceChange": listing.format_price(change_ticks),
        "priceChangePercent": format_ratio((change_ticks * 100).into(), day.prices_ticks[0].into(), 3),
        "weightedAvgPrice": listing.format_average_price(day.tick_lots, day.lots),
        "bidPrice": book["bidPrice"], "bidQty": book["bidQty"],
        "askPrice": book["askPrice"], "askQty": book["askQty"],
        "openPrice": open, "highPrice": high, "lowPrice": low, "lastPrice": close,
        "volume": listing.format_quantity(day.lots), "quoteVolume": listing.format_quote_amount(day.tick_lots),
        "openTime": time_ms.saturating_sub(DAY_MS), "closeTime": time_ms, "count": day.fill_count,
    })
}
