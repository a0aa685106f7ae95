//! Signed reads: balances, orders and the account's trades.

use axum::{Json, extract::State};
use bexley_types::FEE_RATE_DENOMINATOR;
use serde_json::{Value, json};

use super::{JsonResult, market_data::select_listings};
use crate::{
    catalog::format_ratio,
    error::{ApiError, ApiResult, Code},
    history::TradeQuery,
    orders::{OrderRecord, OwnFill, check_order_name},
    parameters::{Parameters, Signed, describe_malformed},
    state::{SharedState, get_time_ms},
};

const PPM_PER_BASIS_POINT: u32 = 100;

/// Fees differ by market, so it reports the highest rates.
pub async fn get_account(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    let omits_zeros = parameters.take("omitZeroBalances")?.unwrap_or(false);
    parameters.finish()?;
    let mut balances = state.list_balances().await?;
    let is_zero = |text: &str| text.trim_matches(['0', '.']).is_empty();
    balances.retain(|balance| !(omits_zeros && is_zero(&balance.free) && is_zero(&balance.locked)));
    let catalog = state.get_catalog();
    let rates = catalog.listings.values().map(|listing| listing.market.fee_rates);
    let rates_ppm = rates.fold([0, 0], |[maker, taker], rates| {
        [rates.maker_ppm.max(maker), rates.taker_ppm.max(taker)]
    });
    let [maker, taker] =
        rates_ppm.map(|ppm| format_ratio(ppm.into(), FEE_RATE_DENOMINATOR.into(), 8));
    let [maker_bps, taker_bps] = rates_ppm.map(|ppm| ppm.div_ceil(PPM_PER_BASIS_POINT));
    Ok(Json(json!({
        "makerCommission": maker_bps, "takerCommission": taker_bps, "buyerCommission": 0, "sellerCommission": 0,
        "commissionRates": { "maker": maker, "taker": taker, "buyer": "0", "seller": "0" },
        "canTrade": true, "canWithdraw": false, "canDeposit": false, "brokered": false,
        "requireSelfTradePrevention": true, "updateTime": get_time_ms(), "accountType": "SPOT",
        "balances": balances, "permissions": ["SPOT"], "uid": state.account,
    })))
}

/// Finds the order that the parameter `id_key`, or else `name_key`, identifies.
pub fn take_record(
    state: &SharedState,
    market: u16,
    parameters: &mut Parameters,
    [id_key, name_key]: [&str; 2],
) -> ApiResult<Option<OrderRecord>> {
    match (parameters.take(id_key)?, parameters.take::<String>(name_key)?) {
        (Some(order_id), _) => state.orders.find_record((market, order_id)),
        (None, Some(name)) => {
            state.orders.find_named_record(market, &check_order_name(name_key, name)?)
        }
        (None, None) => Err(describe_malformed(id_key)),
    }
}

pub async fn get_order(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    state.check_synced()?;
    let listing = state.take_listing(&mut parameters)?;
    let record =
        take_record(&state, listing.id, &mut parameters, ["orderId", "origClientOrderId"])?;
    parameters.finish()?;
    match record {
        Some(record) if record.is_accepted => Ok(Json(record.format_query_result(&listing))),
        Some(record) if record.is_open() => {
            Err(ApiError::new(Code::Timeout, "The order's execution status is not known yet."))
        }
        _ => Err(ApiError::new(Code::NoSuchOrder, "Order does not exist.")),
    }
}

pub async fn list_open_orders(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    state.check_synced()?;
    let listings = select_listings(&state.get_catalog(), &mut parameters)?;
    parameters.finish()?;
    let records = state.orders.list_open_records()?;
    let orders = records.iter().filter(|record| record.is_accepted).filter_map(|record| {
        let listing = listings.iter().find(|listing| listing.id == record.key.0)?;
        Some(record.format_query_result(listing))
    });
    Ok(Json(orders.collect()))
}

/// Returns the oldest orders from `orderId` or `startTime`, or else the newest.
pub async fn list_all_orders(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    state.check_synced()?;
    let (listing, first_id) = (state.take_listing(&mut parameters)?, parameters.take("orderId")?);
    let ((start_ms, end_ms), limit) = (parameters.take_times()?, parameters.take_limit()?);
    parameters.finish()?;
    let times_ms = start_ms.unwrap_or(0)..=end_ms.unwrap_or(u64::MAX);
    let is_selected =
        |record: &OrderRecord| record.is_accepted && times_ms.contains(&record.created_ms);
    let mut records: Vec<OrderRecord> = tokio::task::block_in_place(|| {
        let records = state.orders.iter_records(listing.id, first_id.unwrap_or(0)..=u64::MAX);
        let records = records.filter(|record| record.as_ref().map_or(true, is_selected));
        match first_id.or(start_ms) {
            Some(_) => records.take(limit).collect::<ApiResult<_>>(),
            None => records.rev().take(limit).collect(),
        }
    })?;
    records.sort_by_key(|record| record.key);
    Ok(Json(records.iter().map(|record| record.format_query_result(&listing)).collect()))
}

pub async fn list_own_trades(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let mut query = TradeQuery::take_parameters(listing.id, &mut parameters)?;
    let order_id = parameters.take("orderId")?;
    parameters.finish()?;
    query.account = Some(state.account);
    if let Some(order_id) = order_id {
        state.check_synced()?;
        let record = state.orders.find_record((listing.id, order_id))?;
        let Some(narrowed) = record.and_then(|record| query.select_order(&record)) else {
            return Ok(Json(json!([])));
        };
        query = narrowed;
    }
    let fills = query.list_fills(&state.gateway).await?;
    let trades = fills.iter().map(|fill| OwnFill::new(fill, state.account).format_trade(&listing));
    Ok(Json(Value::from_iter(trades)))
}
