//! Markets, books and public trades.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Json, extract::State};
use bexley_api::{BookSnapshot, Fill, PriceBands, Side};
use bexley_oms::{
    catalog::{Catalog, Listing, format_atoms, format_ratio},
    history::PairTrade,
    orders::{OrderType, PreventionMode, get_tick_lots},
};
use bexley_types::{FEE_RATE_DENOMINATOR, MarketStatus, client_protocol::MAX_BOOK_LEVEL_COUNT};
use serde_json::{Value, json};

use super::{JsonResult, candles::AVERAGE_PRICE_MINUTES, rate_limits::format_rate_limits};
use crate::{
    enums::SymbolStatus,
    error::{ApiError, ApiResult, Code},
    parameters::{Parameters, describe_malformed},
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

const DEFAULT_DEPTH: u32 = 100;

/// Takes `symbol` or `symbols`. Without either, it returns every listing.
pub fn select_listings(
    catalog: &Catalog,
    parameters: &mut Parameters,
) -> ApiResult<Vec<Arc<Listing>>> {
    if ["symbol", "symbols"].iter().all(|name| parameters.0.contains_key(*name)) {
        let message = "Combination of optional parameters invalid.";
        return Err(ApiError::new(Code::BadParameterCombination, message));
    }
    if let Some(symbol) = parameters.take::<String>("symbol")? {
        return Ok(vec![catalog.find_listing(&symbol)?]);
    }
    let Some(text) = parameters.take::<String>("symbols")? else {
        return Ok(catalog.list_current_listings());
    };
    let symbols: Vec<String> = serde_json::from_str(&text).map_err(|_| {
        ApiError::new(Code::InvalidJson, "JSON sent for parameter 'symbols' is not valid.")
    })?;
    if BTreeSet::from_iter(&symbols).len() < symbols.len() {
        let message = "Symbol is present multiple times in the list.";
        return Err(ApiError::new(Code::DuplicateSymbols, message));
    }
    symbols.iter().map(|symbol| Ok(catalog.find_listing(symbol)?)).collect()
}

/// Like `select_listings`, and takes `symbolStatus`. A single `symbol` must have that status.
pub async fn select_listings_by_status(
    state: &AdapterState,
    parameters: &mut Parameters,
) -> ApiResult<Vec<Arc<Listing>>> {
    let Some(status) = parameters.take_enum("symbolStatus", Code::InvalidSymbolStatus)? else {
        return select_listings(&state.manager.get_catalog(), parameters);
    };
    let is_single = parameters.0.contains_key("symbol");
    let mut listings = select_listings(&*state.manager.refresh_catalog().await?, parameters)?;
    listings.retain(|listing| get_symbol_status(listing) == status);
    if is_single && listings.is_empty() {
        let message = "The symbol's status does not match the requested symbolStatus.";
        return Err(ApiError::new(Code::SymbolStatusMismatch, message));
    }
    Ok(listings)
}

pub async fn get_exchange_info(
    State(state): State<SharedState>,
    unit: TimeUnit,
    mut parameters: Parameters,
) -> JsonResult {
    let catalog = state.manager.refresh_catalog().await?;
    let mut listings = select_listings(&catalog, &mut parameters)?;
    if let Some(status) = parameters.take_enum("symbolStatus", Code::InvalidSymbolStatus)? {
        listings.retain(|listing| get_symbol_status(listing) == status);
    }
    // The value is one permission, or a JSON array of them.
    if let Some(text) = parameters.take::<String>("permissions")? {
        let permissions: Vec<String> = serde_json::from_str(&text).unwrap_or(vec![text]);
        listings.retain(|_| permissions.iter().any(|permission| permission == "SPOT"));
    }
    let shows_permission_sets = parameters.take("showPermissionSets")?.unwrap_or(true);
    parameters.finish()?;
    let get_key_lots = state.manager.read_key_limits().await?;
    let symbols = listings.iter().map(|listing| {
        let key_lots = get_key_lots(listing.id);
        let filters =
            format_filters(listing, key_lots, listing.get_band_ppm(state.manager.is_owner_key));
        format_symbol(listing, filters, shows_permission_sets, catalog.has_order_options())
    });
    Ok(Json(json!({
        "timezone": "UTC", "serverTime": unit.get_current_time(), "rateLimits": format_rate_limits(&catalog),
        "exchangeFilters": [{ "filterType": "EXCHANGE_MAX_NUM_ORDERS", "maxNumOrders": catalog.max_open_order_count }],
        "symbols": Value::from_iter(symbols),
    })))
}

fn get_symbol_status(listing: &Listing) -> SymbolStatus {
    match listing.market.status {
        MarketStatus::Open => SymbolStatus::Trading,
        MarketStatus::CancelOnly => SymbolStatus::CancelOnly,
        MarketStatus::Halted => SymbolStatus::Halt,
    }
}

/// `key_lots` and `band_ppm` are the limits of the adapter's key.
fn format_filters(listing: &Listing, key_lots: u64, band_ppm: Option<u32>) -> Value {
    let market = &listing.market;
    let max_tick_lots = u128::from(market.max_price_ticks) * u128::from(market.max_quantity_lots);
    let max_quantity = listing.format_quantity(market.max_quantity_lots.min(key_lots));
    let min_notional = listing
        .limits
        .map_or(0, |limits| limits.min_notional.0)
        .max(market.quote_atoms_per_tick_lot);
    let (tick_size, lot_size) = (listing.format_price(1), listing.format_quantity(1u8));
    let filters = json!([
        {
            "filterType": "PRICE_FILTER", "minPrice": tick_size, "tickSize": tick_size,
            "maxPrice": listing.format_price(market.max_price_ticks),
        },
        { "filterType": "LOT_SIZE", "minQty": lot_size, "stepSize": lot_size, "maxQty": max_quantity },
        { "filterType": "MARKET_LOT_SIZE", "minQty": lot_size, "stepSize": lot_size, "maxQty": max_quantity },
        {
            "filterType": "NOTIONAL", "minNotional": format_atoms(min_notional, &listing.quote),
            "maxNotional": listing.format_quote_amount(max_tick_lots),
            "applyMinToMarket": true, "applyMaxToMarket": false, "avgPriceMins": 0,
        },
    ]);
    let band_filter = band_ppm.map(|band_ppm| {
        let (one, factor) = (
            u64::from(FEE_RATE_DENOMINATOR),
            u64::from(FEE_RATE_DENOMINATOR) + u64::from(band_ppm),
        );
        json!({
            "filterType": "PERCENT_PRICE_BY_SIDE", "avgPriceMins": AVERAGE_PRICE_MINUTES,
            "bidMultiplierUp": format_ratio(factor.into(), one.into(), 8), "bidMultiplierDown": "0",
            "askMultiplierUp": market.max_price_ticks.to_string(),
            "askMultiplierDown": format_ratio(one.into(), factor.into(), 8),
        })
    });
    filters.as_array().into_iter().flatten().cloned().chain(band_filter).collect()
}

fn format_symbol(
    listing: &Listing,
    filters: Value,
    shows_permission_sets: bool,
    has_stops: bool,
) -> Value {
    use OrderType::*;
    let order_types =
        [Limit, LimitMaker, Market, StopLoss, StopLossLimit, TakeProfit, TakeProfitLimit];
    let order_types =
        Vec::from_iter(order_types.into_iter().filter(|it| has_stops || !it.has_stop_price()));
    let (Listing { base, quote, .. }, quote_precision) = (listing, listing.get_quote_precision());
    let permission_sets = Vec::from_iter(shows_permission_sets.then_some(["SPOT"]));
    json!({
        "symbol": listing.symbol, "status": get_symbol_status(listing), "filters": filters,
        "baseAsset": base.symbol, "baseAssetPrecision": base.decimals,
        "quoteAsset": quote.symbol, "quotePrecision": quote_precision, "quoteAssetPrecision": quote_precision,
        "baseCommissionPrecision": base.decimals, "quoteCommissionPrecision": quote.decimals,
        "orderTypes": order_types,
        "icebergAllowed": false, "ocoAllowed": has_stops, "otoAllowed": false,
        "quoteOrderQtyMarketAllowed": true, "allowTrailingStop": false,
        "cancelReplaceAllowed": true, "amendAllowed": listing.limits.is_some(),
        "isSpotTradingAllowed": true, "isMarginTradingAllowed": false,
        "permissions": ["SPOT"], "permissionSets": permission_sets,
        "defaultSelfTradePreventionMode": PreventionMode::ExpireMaker,
        "allowedSelfTradePreventionModes":
            [PreventionMode::ExpireMaker, PreventionMode::ExpireTaker, PreventionMode::ExpireBoth],
    })
}

/// The center of `PERCENT_PRICE_BY_SIDE`.
pub async fn get_reference_price(
    State(state): State<SharedState>,
    unit: TimeUnit,
    mut parameters: Parameters,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    parameters.finish()?;
    let bands: PriceBands =
        state.manager.gateway.get_json(&format!("/markets/{}/price-bands", listing.id)).await?;
    let price = bands.reference_price_ticks.map(|ticks| listing.format_price(ticks.0));
    Ok(Json(
        json!({ "symbol": listing.symbol, "referencePrice": price, "timestamp": unit.get_current_time() }),
    ))
}

pub async fn get_depth(State(state): State<SharedState>, mut parameters: Parameters) -> JsonResult {
    parameters
        .0
        .contains_key("symbol")
        .then_some(())
        .ok_or_else(|| describe_malformed("symbol"))?;
    let listing = select_listings_by_status(&state, &mut parameters).await?.remove(0);
    let limit = parameters.take("limit")?.unwrap_or(DEFAULT_DEPTH);
    parameters.finish()?;
    let depth = limit.clamp(1, MAX_BOOK_LEVEL_COUNT);
    let (market, log_height) = (listing.id, state.manager.get_min_log_height());
    let path = format!("/markets/{market}/book?depth={depth}&min_log_height={log_height}");
    let book: BookSnapshot = state.manager.gateway.get_json(&path).await?;
    // A client takes a side that is shorter than `limit` for the whole of it.
    if limit > depth && book.bids.len().max(book.asks.len()) == depth as usize {
        let message = format!(
            "The book has {depth} or more levels on a side, and only {depth} are available; \
             send a limit of at most {depth}, not {limit}."
        );
        return Err(ApiError::new(Code::InvalidParameter, message));
    }
    Ok(Json(json!({
        "lastUpdateId": book.sequence.0,
        "bids": listing.format_levels(&book.bids), "asks": listing.format_levels(&book.asks),
    })))
}

pub async fn list_trades(
    State(state): State<SharedState>,
    unit: TimeUnit,
    parameters: Parameters,
) -> JsonResult {
    list_fills(&state, parameters, |PairTrade { id, fill, listing }| {
        json!({
            "id": id, "price": listing.format_price(fill.price_ticks.0),
            "qty": listing.format_quantity(fill.quantity_lots.0),
            "quoteQty": listing.format_quote_amount(get_tick_lots(fill)),
            "time": unit.convert_time(fill.time_us.0), "isBuyerMaker": is_buyer_maker(fill), "isBestMatch": true,
        })
    })
    .await
}

pub async fn list_aggregate_trades(
    State(state): State<SharedState>,
    unit: TimeUnit,
    parameters: Parameters,
) -> JsonResult {
    list_fills(&state, parameters, |PairTrade { id, fill, listing }| {
        format_aggregate_trade(fill, listing, *id, unit)
    })
    .await
}

async fn list_fills(
    state: &SharedState,
    mut parameters: Parameters,
    format_fill: impl Fn(&PairTrade<'_>) -> Value,
) -> JsonResult {
    let listings = state.take_pair_listings(&mut parameters)?;
    let query = parameters.take_trade_query()?;
    parameters.finish()?;
    let fills = query.list_pair_fills(&state.manager, &listings, None).await?;
    Ok(Json(fills.iter().map(format_fill).collect()))
}

/// Each aggregate holds one fill, so that it has the fill's trade ID.
pub fn format_aggregate_trade(fill: &Fill, listing: &Listing, id: u64, unit: TimeUnit) -> Value {
    json!({
        "a": id, "f": id, "l": id, "p": listing.format_price(fill.price_ticks.0),
        "q": listing.format_quantity(fill.quantity_lots.0), "T": unit.convert_time(fill.time_us.0),
        "m": is_buyer_maker(fill), "M": true,
    })
}

fn is_buyer_maker(fill: &Fill) -> bool {
    matches!(fill.taker_side, Side::Sell)
}
