//! The three ticker calls.

use axum::{Json, extract::State};
use bexley_api::{Level, Ticker, compute_day_start_s};
use bexley_oms::catalog::{Listing, format_ratio};
use bexley_types::SECOND_US;
use serde_json::{Value, json};

use super::{JsonResult, candles::Statistics, market_data::select_listings_by_status};
use crate::{
    enums::TickerType, error::Code, parameters::Parameters, state::SharedState, time::TimeUnit,
};

/// The fields of the type `FULL` that the type `MINI` lacks.
const FULL_FIELDS: [&str; 7] = [
    "priceChange",
    "priceChangePercent",
    "weightedAvgPrice",
    "bidPrice",
    "bidQty",
    "askPrice",
    "askQty",
];

pub async fn get_day_tickers(
    State(state): State<SharedState>,
    unit: TimeUnit,
    mut parameters: Parameters,
) -> JsonResult {
    let ticker_type = parameters.take_enum("type", Code::InvalidTickerType)?;
    get_tickers(&state, parameters, |ticker, listing| {
        let mut ticker = format_day_ticker(ticker, listing, unit);
        if let (Some(TickerType::Mini), Value::Object(fields)) = (ticker_type, &mut ticker) {
            fields.retain(|name, _| !FULL_FIELDS.contains(&name.as_str()));
        }
        ticker
    })
    .await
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
    format_ticker: impl Fn(&Ticker, &Listing) -> Value,
) -> JsonResult {
    let is_single = parameters.0.contains_key("symbol");
    let listings = select_listings_by_status(state, &mut parameters).await?;
    parameters.finish()?;
    if is_single {
        let ticker =
            state.manager.gateway.get_json(&format!("/markets/{}/ticker", listings[0].id)).await?;
        return Ok(Json(format_ticker(&ticker, &listings[0])));
    }
    let tickers: Vec<Ticker> = state.manager.gateway.get_json("/tickers").await?;
    let values = listings.iter().filter_map(|listing| {
        Some(format_ticker(
            tickers.get(usize::from(listing.id)).filter(|ticker| ticker.market == listing.id)?,
            listing,
        ))
    });
    Ok(Json(values.collect()))
}

fn format_book_ticker(ticker: &Ticker, listing: &Listing) -> Value {
    let [bid, ask] = [ticker.best_bid, ticker.best_ask]
        .map(|level| listing.format_level(level.unwrap_or(Level::new(0, 0))));
    json!({ "symbol": listing.symbol, "bidPrice": bid[0], "bidQty": bid[1], "askPrice": ask[0], "askQty": ask[1] })
}

pub fn format_day_ticker(ticker: &Ticker, listing: &Listing, unit: TimeUnit) -> Value {
    let last_ticks = ticker.last_price_ticks.unwrap_or_default().0;
    let day = ticker.day.as_ref().map_or(Statistics::for_price(last_ticks), Statistics::from);
    let [open, high, low, close] = day.prices_ticks.map(|ticks| listing.format_price(ticks));
    let change_ticks = i128::from(day.prices_ticks[3]) - i128::from(day.prices_ticks[0]);
    let book = format_book_ticker(ticker, listing);
    let open_us = compute_day_start_s(ticker.time_us.0 / SECOND_US) * SECOND_US;
    let [open_time, close_time] = [open_us, ticker.time_us.0].map(|us| unit.convert_time(us));
    json!({
        "symbol": listing.symbol, "priceChange": listing.format_price(change_ticks),
        "priceChangePercent": format_ratio((change_ticks * 100).into(), day.prices_ticks[0].into(), 3),
        "weightedAvgPrice": listing.format_average_price(day.tick_lots, day.lots),
        "bidPrice": book["bidPrice"], "bidQty": book["bidQty"],
        "askPrice": book["askPrice"], "askQty": book["askQty"],
        "openPrice": open, "highPrice": high, "lowPrice": low, "lastPrice": close,
        "volume": listing.format_quantity(day.lots), "quoteVolume": listing.format_quote_amount(day.tick_lots),
        "openTime": open_time, "closeTime": close_time, "count": day.fill_count,
    })
}
