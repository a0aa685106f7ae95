//! Signed reads: balances, orders and the account's trades.

use std::sync::Arc;

use axum::{Json, extract::State};
use bexley_oms::{
    balances::BalanceSheet,
    can_trade,
    catalog::Listing,
    history::{PairTrade, limit_items},
    orders::{OrderRecord, StoreResult},
    trading::OrderSelector,
    wait_for_fills,
};
use bexley_types::FeeRates;
use serde_json::json;

use super::{
    JsonResult,
    fees::{format_rates, get_account_rates},
    market_data::select_listings,
};
use crate::{
    error::{ApiError, ApiResult, Code},
    extractors::Signed,
    parameters::Parameters,
    reports::{FormatOrder, OwnFill},
    state::SharedState,
    time::TimeUnit,
};

const MAX_NAME_BYTES: usize = 36;
const PPM_PER_BASIS_POINT: i32 = 100;

/// Fees differ by market, so it reports the highest rates.
pub async fn get_account(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let omits_zeros = parameters.take("omitZeroBalances")?.unwrap_or(false);
    parameters.finish()?;
    let (account, BalanceSheet { mut balances, updated_us }) =
        state.manager.read_balances().await?;
    let can_trade = can_trade(&state.manager, &account, &state.manager.gateway.get_status().await?);
    let is_zero = |text: &str| text.trim_matches(['0', '.']).is_empty();
    balances.retain(|balance| !(omits_zeros && is_zero(&balance.free) && is_zero(&balance.locked)));
    let catalog = state.manager.get_catalog();
    let rates =
        catalog.list_current_listings().into_iter().map(|it| get_account_rates(&it, &account));
    let highest = rates.reduce(|left, right| FeeRates {
        maker_ppm: left.maker_ppm.max(right.maker_ppm),
        taker_ppm: left.taker_ppm.max(right.taker_ppm),
    });
    let highest = highest.unwrap_or_default();
    let [maker_bps, taker_bps] = [highest.maker_ppm, highest.taker_ppm.cast_signed()]
        .map(|ppm| -(-ppm).div_euclid(PPM_PER_BASIS_POINT));
    Ok(Json(json!({
        "makerCommission": maker_bps, "takerCommission": taker_bps, "buyerCommission": 0, "sellerCommission": 0,
        "commissionRates": format_rates(highest),
        "canTrade": can_trade, "canWithdraw": false, "canDeposit": false, "brokered": false,
        "requireSelfTradePrevention": true, "updateTime": unit.convert_time(updated_us), "preventSor": false,
        "accountType": "SPOT",
        "balances": balances, "permissions": ["SPOT"], "uid": state.manager.account,
    })))
}

pub fn take_selector(
    listings: Vec<Arc<Listing>>,
    parameters: &mut Parameters,
    [id_key, name_key]: [&str; 2],
) -> ApiResult<OrderSelector> {
    let (order_id, name) = (parameters.take(id_key)?, take_order_name(parameters, name_key)?);
    if order_id.is_none() && name.is_none() {
        let message =
            format!("Param '{name_key}' or '{id_key}' must be sent, but both were empty/null!");
        return Err(ApiError::new(Code::MalformedParameter, message));
    }
    Ok(OrderSelector { listings, order_id, name })
}

/// An empty value counts as absent.
pub fn take_order_name(parameters: &mut Parameters, key: &str) -> ApiResult<Option<String>> {
    let name = parameters.take::<String>(key)?.filter(|name| !name.is_empty());
    name.map(|name| check_order_name(key, name)).transpose()
}

/// Checks the syntax of the `clientOrderId` in the parameter `key`.
fn check_order_name(key: &str, name: String) -> ApiResult<String> {
    let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._:/-".contains(&byte);
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_legal) {
        return Ok(name);
    }
    let range = format!("^[a-zA-Z0-9._:/-]{{1,{MAX_NAME_BYTES}}}$");
    let message =
        format!("Illegal characters found in parameter '{key}'; legal range is '{range}'.");
    Err(ApiError::new(Code::IllegalCharacters, message))
}

pub async fn get_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    let listings = state.take_pair_listings(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId"];
    let selector = take_selector(listings, &mut parameters, keys)?;
    parameters.finish()?;
    match selector.find_record(&state.manager)? {
        Some((record, listing)) if record.is_accepted => {
            Ok(Json(record.format_query_result(&listing, unit)))
        }
        Some((record, _)) if record.is_open() => {
            Err(ApiError::new(Code::Timeout, "The order's execution status is not known yet."))
        }
        // Its fills prove that it executed, but not its quantity or whether it was filled.
        Some((record, _)) if record.terms.is_none() => Err(ApiError::new(
            Code::OrderArchived,
            "The order has executed, but only its trades are retained; query myTrades with its orderId.",
        )),
        None if selector.order_id.is_some() && selector.name.is_some() => Err(ApiError::new(
            Code::WrongClientOrderId,
            "Client order ID is not correct for this order ID.",
        )),
        _ => Err(ApiError::new(Code::NoSuchOrder, "Order does not exist.")),
    }
}

pub async fn list_open_orders(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    let catalog = state.manager.get_catalog();
    let listings = select_listings(&catalog, &mut parameters)?;
    parameters.finish()?;
    let records = state.manager.orders.list_open_records()?;
    let orders = records.iter().filter(|record| record.is_accepted).filter_map(|record| {
        let listing = catalog.listings.get(&record.key.0)?;
        let is_selected = listings.iter().any(|selected| selected.symbol == listing.symbol);
        is_selected.then(|| record.format_query_result(listing, unit))
    });
    Ok(Json(orders.collect()))
}

/// Returns the oldest orders from `orderId` or `startTime`, or else the newest.
pub async fn list_all_orders(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    let (listings, first_id) =
        (state.take_pair_listings(&mut parameters)?, parameters.take("orderId")?);
    let ((start_us, end_us), limit) = (parameters.take_times()?, parameters.take_limit()?);
    parameters.finish()?;
    let times_us = start_us.unwrap_or(0)..=end_us.unwrap_or(u64::MAX);
    let is_selected =
        |record: &OrderRecord| record.is_accepted && times_us.contains(&record.created_us);
    let (is_forward, mut orders) = (first_id.or(start_us).is_some(), Vec::new());
    for listing in &listings {
        let records: Vec<OrderRecord> = tokio::task::block_in_place(|| {
            let records =
                state.manager.orders.iter_records(listing.id, first_id.unwrap_or(0)..=u64::MAX);
            let records = records.filter(|record| record.as_ref().map_or(true, is_selected));
            match is_forward {
                true => records.take(limit).collect::<StoreResult<_>>(),
                false => records.rev().take(limit).collect(),
            }
        })?;
        orders.extend(records.into_iter().map(|record| (record, listing)));
    }
    orders.sort_by_key(|(record, _)| record.key.1);
    let orders = limit_items(orders, limit, is_forward).into_iter();
    Ok(Json(orders.map(|(record, listing)| record.format_query_result(listing, unit)).collect()))
}

pub async fn list_own_trades(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let listings = state.take_pair_listings(&mut parameters)?;
    let mut query = parameters.take_trade_query()?;
    let (order_id, mut record) = (parameters.take("orderId")?, None);
    parameters.finish()?;
    query.account = Some(state.manager.account);
    if order_id.is_some() {
        state.manager.check_synced()?;
        let selector = OrderSelector { listings: listings.clone(), order_id, name: None };
        let Some((order, _)) = selector.find_record(&state.manager)? else {
            return Ok(Json(json!([])));
        };
        record = Some(order);
    }
    let fills = query.list_pair_fills(&state.manager, &listings, record.as_ref()).await?;
    // This assigns each of those fills to its order, and waits until its proceeds can be spent.
    let height = fills.iter().filter_map(|trade| trade.fill.height).map(|height| height.0).max();
    wait_for_fills(&state.manager, height.unwrap_or(0)).await?;
    let trades = fills.iter().map(|PairTrade { id, fill, listing }| {
        let order_id = state.manager.orders.get_fill_order_id(fill)?;
        let record = state.manager.orders.find_record((fill.market, order_id))?;
        let order_ids = (order_id, record.and_then(|record| record.get_list_id()));
        Ok(OwnFill::new(fill, state.manager.account).format_trade(listing, *id, order_ids, unit))
    });
    trades.collect::<ApiResult<_>>().map(Json)
}
