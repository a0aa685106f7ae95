//! Markets, books and public trades.

use std::sync::Arc;

use axum::{Json, extract::State};
use bexley_api::{BookSnapshot, Fill, Side};
use bexley_types::MarketStatus;
use serde_json::{Value, json};

use super::JsonResult;
use crate::{
    catalog::{Catalog, Listing},
    error::{ApiError, ApiResult, Code},
    history::{TradeQuery, get_fill_time_ms, get_trade_id},
    orders::{OrderType, PreventionMode, get_tick_lots},
    parameters::Parameters,
    state::{SharedState, get_time_ms},
};

const DEFAULT_DEPTH: u32 = 100;
const MAX_DEPTH: u32 = 5000;

/// Takes `symbol` or `symbols`. Without either, it returns every listing.
pub fn select_listings(
    catalog: &Catalog,
    parameters: &mut Parameters,
) -> ApiResult<Vec<Arc<Listing>>> {
    if let Some(symbol) = parameters.take::<String>("symbol")? {
        return Ok(vec![catalog.find_listing(&symbol)?]);
    }
    let Some(text) = parameters.take::<String>("symbols")? else {
        return Ok(catalog.listings.values().cloned().collect());
    };
    let symbols: Vec<String> = serde_json::from_str(&text).map_err(|_| {
        ApiError::new(Code::InvalidJson, "JSON sent for parameter 'symbols' is not valid.")
    })?;
    symbols.iter().map(|symbol| catalog.find_listing(symbol)).collect()
}

pub async fn get_exchange_info(
    State(state): State<SharedState>,
    mut parameters: Parameters,
) -> JsonResult {
    let listings = select_listings(&*state.refresh_catalog().await?, &mut parameters)?;
    parameters.finish()?;
    let max_order_count = state.client.get_genesis().parameters.max_open_orders_per_account;
    Ok(Json(json!({
        "timezone": "UTC", "serverTime": get_time_ms(), "rateLimits": [],
        "exchangeFilters": [{ "filterType": "EXCHANGE_MAX_NUM_ORDERS", "maxNumOrders": max_order_count }],
        "symbols": Value::from_iter(listings.iter().map(|listing| format_symbol(listing))),
    })))
}

fn format_symbol(listing: &Listing) -> Value {
    let Listing { market, base, quote, .. } = listing;
    let status = match market.status {
        MarketStatus::Open => "TRADING",
        MarketStatus::CancelOnly => "BREAK",
        MarketStatus::Halted => "HALT",
    };
    let (tick_size, lot_size) = (listing.format_price(1), listing.format_quantity(1u8));
    let filters = json!([
        {
            "filterType": "PRICE_FILTER", "minPrice": tick_size, "tickSize": tick_size,
            "maxPrice": listing.format_price(market.max_price_ticks),
        },
        {
            "filterType": "LOT_SIZE", "minQty": lot_size, "stepSize": lot_size,
            "maxQty": listing.format_quantity(market.max_quantity_lots),
        },
    ]);
    json!({
        "symbol": listing.symbol, "status": status, "filters": filters,
        "baseAsset": base.symbol, "baseAssetPrecision": base.decimals,
        "quoteAsset": quote.symbol, "quotePrecision": quote.decimals, "quoteAssetPrecision": quote.decimals,
        "baseCommissionPrecision": base.decimals, "quoteCommissionPrecision": quote.decimals,
        "orderTypes": [OrderType::Limit, OrderType::LimitMaker, OrderType::Market],
        "icebergAllowed": false, "ocoAllowed": false, "otoAllowed": false,
        "quoteOrderQtyMarketAllowed": false, "allowTrailingStop": false,
        "cancelReplaceAllowed": true, "amendAllowed": false,
        "isSpotTradingAllowed": true, "isMarginTradingAllowed": false,
        "permissions": ["SPOT"], "permissionSets": [["SPOT"]],
        "defaultSelfTradePreventionMode": PreventionMode::ExpireMaker,
        "allowedSelfTradePreventionModes":
            [PreventionMode::ExpireMaker, PreventionMode::ExpireTaker, PreventionMode::ExpireBoth],
    })
}

pub async fn get_depth(State(state): State<SharedState>, mut parameters: Parameters) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let depth = parameters.take("limit")?.unwrap_or(DEFAULT_DEPTH).clamp(1, MAX_DEPTH);
    parameters.finish()?;
    let (market, log_height) = (listing.id, state.get_min_log_height());
    let path = format!("/markets/{market}/book?depth={depth}&min_log_height={log_height}");
    let book: BookSnapshot = state.gateway.get_json(&path).await?;
    Ok(Json(json!({
        "lastUpdateId": book.sequence.0,
        "bids": listing.format_levels(&book.bids), "asks": listing.format_levels(&book.asks),
    })))
}

pub async fn list_trades(State(state): State<SharedState>, parameters: Parameters) -> JsonResult {
    list_fills(&state, parameters, |fill, listing| {
        json!({
            "id": get_trade_id(fill), "price": listing.format_price(fill.price_ticks.0),
            "qty": listing.format_quantity(fill.quantity_lots.0),
            "quoteQty": listing.format_quote_amount(get_tick_lots(fill)),
            "time": get_fill_time_ms(fill), "isBuyerMaker": is_buyer_maker(fill), "isBestMatch": true,
        })
    })
    .await
}

pub async fn list_aggregate_trades(
    State(state): State<SharedState>,
    parameters: Parameters,
) -> JsonResult {
    list_fills(&state, parameters, format_aggregate_trade).await
}

async fn list_fills(
    state: &SharedState,
    mut parameters: Parameters,
    format_fill: fn(&Fill, &Listing) -> Value,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let query = TradeQuery::take_parameters(listing.id, &mut parameters)?;
    parameters.finish()?;
    let fills = query.list_fills(&state.gateway).await?;
    Ok(Json(fills.iter().map(|fill| format_fill(fill, &listing)).collect()))
}

/// Each aggregate holds one fill, so that it has the fill's trade ID.
pub fn format_aggregate_trade(fill: &Fill, listing: &Listing) -> Value {
    let id = get_trade_id(fill);
    json!({
        "a": id, "f": id, "l": id, "p": listing.format_price(fill.price_ticks.0),
        "q": listing.format_quantity(fill.quantity_lots.0), "T": get_fill_time_ms(fill),
        "m": is_buyer_maker(fill), "M": true,
    })
}

fn is_buyer_maker(fill: &Fill) -> bool {
    matches!(fill.taker_side, Side::Sell)
}
