//! Signed reads: balances, orders and the account's trades.

use axum::{Json, extract::State};
use bexley_types::FeeRates;
use serde_json::json;

use super::{
    JsonResult,
    fees::{format_rates, get_account_rates},
    market_data::select_listings,
};
use crate::{
    balances::BalanceSheet,
    error::{ApiError, ApiResult, Code},
    history::TradeQuery,
    lock::can_trade,
    orders::{OrderRecord, OwnFill, check_order_name, wait_for_fills},
    parameters::{Parameters, Signed},
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

const PPM_PER_BASIS_POINT: i32 = 100;

/// Fees differ by market, so it reports the highest rates.
pub async fn get_account(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let omits_zeros = parameters.take("omitZeroBalances")?.unwrap_or(false);
    parameters.finish()?;
    let (account, BalanceSheet { mut balances, updated_us }) = state.read_balances().await?;
    let can_trade = can_trade(&state, &account, &state.gateway.get_status().await?);
    let is_zero = |text: &str| text.trim_matches(['0', '.']).is_empty();
    balances.retain(|balance| !(omits_zeros && is_zero(&balance.free) && is_zero(&balance.locked)));
    let catalog = state.get_catalog();
    let rates = catalog.listings.values().map(|listing| get_account_rates(listing, &account));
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
        "balances": balances, "permissions": ["SPOT"], "uid": state.account,
    })))
}

/// An order's ID, its name, or both.
pub struct OrderSelector {
    market: u16,
    order_id: Option<u64>,
    pub name: Option<String>,
}

impl OrderSelector {
    pub fn take_parameters(
        market: u16,
        parameters: &mut Parameters,
        [id_key, name_key]: [&str; 2],
    ) -> ApiResult<Self> {
        let (order_id, name) = (parameters.take(id_key)?, take_order_name(parameters, name_key)?);
        if order_id.is_none() && name.is_none() {
            let message =
                format!("Param '{name_key}' or '{id_key}' must be sent, but both were empty/null!");
            return Err(ApiError::new(Code::MalformedParameter, message));
        }
        Ok(Self { market, order_id, name })
    }

    /// Returns `None` if the order with the ID does not have the name.
    pub fn find_record(&self, state: &AdapterState) -> ApiResult<Option<OrderRecord>> {
        let Some(order_id) = self.order_id else {
            return state
                .orders
                .find_named_record(self.market, self.name.as_deref().unwrap_or_default());
        };
        Ok(state.orders.find_record((self.market, order_id))?.filter(|record| {
            self.name.is_none()
                || record.terms.as_ref().map(|terms| &terms.name) == self.name.as_ref()
        }))
    }
}

/// An empty value counts as absent.
pub fn take_order_name(parameters: &mut Parameters, key: &str) -> ApiResult<Option<String>> {
    let name = parameters.take::<String>(key)?.filter(|name| !name.is_empty());
    name.map(|name| check_order_name(key, name)).transpose()
}

pub async fn get_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.check_synced()?;
    let listing = state.take_listing(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId"];
    let selector = OrderSelector::take_parameters(listing.id, &mut parameters, keys)?;
    parameters.finish()?;
    match selector.find_record(&state)? {
        Some(record) if record.is_accepted => Ok(Json(record.format_query_result(&listing, unit))),
        Some(record) if record.is_open() => {
            Err(ApiError::new(Code::Timeout, "The order's execution status is not known yet."))
        }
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
    state.check_synced()?;
    let listings = select_listings(&state.get_catalog(), &mut parameters)?;
    parameters.finish()?;
    let records = state.orders.list_open_records()?;
    let orders = records.iter().filter(|record| record.is_accepted).filter_map(|record| {
        let listing = listings.iter().find(|listing| listing.id == record.key.0)?;
        Some(record.format_query_result(listing, unit))
    });
    Ok(Json(orders.collect()))
}

/// Returns the oldest orders from `orderId` or `startTime`, or else the newest.
pub async fn list_all_orders(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.check_synced()?;
    let (listing, first_id) = (state.take_listing(&mut parameters)?, parameters.take("orderId")?);
    let ((start_us, end_us), limit) = (parameters.take_times()?, parameters.take_limit()?);
    parameters.finish()?;
    let times_us = start_us.unwrap_or(0)..=end_us.unwrap_or(u64::MAX);
    let is_selected =
        |record: &OrderRecord| record.is_accepted && times_us.contains(&record.created_us);
    let mut records: Vec<OrderRecord> = tokio::task::block_in_place(|| {
        let records = state.orders.iter_records(listing.id, first_id.unwrap_or(0)..=u64::MAX);
        let records = records.filter(|record| record.as_ref().map_or(true, is_selected));
        match first_id.or(start_us) {
            Some(_) => records.take(limit).collect::<ApiResult<_>>(),
            None => records.rev().take(limit).collect(),
        }
    })?;
    records.sort_by_key(|record| record.key);
    Ok(Json(records.iter().map(|record| record.format_query_result(&listing, unit)).collect()))
}

pub async fn list_own_trades(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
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
    // This assigns each of those fills to its order, and waits until its proceeds can be spent.
    wait_for_fills(&state).await?;
    let trades = fills.iter().map(|fill| {
        let order_id = state.orders.get_fill_order_id(fill)?;
        Ok(OwnFill::new(fill, state.account).format_trade(&listing, order_id, unit))
    });
    trades.collect::<ApiResult<_>>().map(Json)
}
