//! One-cancels-other lists.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State};
use bexley_oms::{
    catalog::Listing,
    orders::{OrderRecord, OrderSide, OrderType},
    trading::{
        CancelRequest, OrderListRequest, OrderRequest, OrderSelector, find_open_list, list_members,
        run_detached, wait_for_record,
    },
};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    JsonResult,
    account::take_order_name,
    new_order::{NewOrderCall, SETTLEMENT_TIMEOUT, create_random_name},
};
use crate::{
    enums::ResponseType,
    error::{ApiError, ApiResult, Code},
    extractors::Signed,
    parameters::{Parameters, describe_malformed},
    reports::FormatOrder,
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

const SHARED_PARAMETERS: [&str; 4] = ["symbol", "side", "quantity", "selfTradePreventionMode"];
/// The suffix of each parameter after `above` or `below`, and its name in a single order.
const ORDER_PARAMETERS: [(&str, &str); 5] = [
    ("Type", "type"),
    ("ClientOrderId", "newClientOrderId"),
    ("Price", "price"),
    ("StopPrice", "stopPrice"),
    ("TimeInForce", "timeInForce"),
];

fn take_order(
    state: &AdapterState,
    parameters: &mut Parameters,
    prefix: &str,
) -> ApiResult<OrderRequest> {
    let shared = SHARED_PARAMETERS.into_iter().filter_map(|name| parameters.0.get_key_value(name));
    let mut values: BTreeMap<_, _> =
        shared.map(|(name, value)| (name.clone(), value.clone())).collect();
    for (suffix, name) in ORDER_PARAMETERS {
        values
            .extend(parameters.0.remove(&format!("{prefix}{suffix}")).map(|it| (name.into(), it)));
    }
    let mut values = Parameters(values);
    let call =
        NewOrderCall::take_parameters(state, &mut values).map_err(|it| it.add_context(prefix))?;
    values.finish().map(|()| call.request)
}

pub async fn create_list(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let above = take_order(&state, &mut parameters, "above")?;
    let below = take_order(&state, &mut parameters, "below")?;
    let name =
        take_order_name(&mut parameters, "listClientOrderId")?.unwrap_or_else(create_random_name);
    parameters.take_enum::<ResponseType>("newOrderRespType", Code::InvalidParameter)?;
    parameters.0.retain(|name, _| !SHARED_PARAMETERS.contains(&name.as_str()));
    parameters.finish()?;
    let [above_ticks, below_ticks] =
        [&above, &below].map(|it| it.terms.stop_price_ticks.unwrap_or(it.terms.price_ticks));
    let orders = if above.terms.side == OrderSide::Sell { [below, above] } else { [above, below] };
    use OrderType::*;
    if !matches!(
        orders.each_ref().map(|order| order.terms.order_type),
        [StopLoss | StopLossLimit, LimitMaker | TakeProfit | TakeProfitLimit]
    ) {
        let message = "A list needs a STOP_LOSS or STOP_LOSS_LIMIT, below for a SELL and above for a \
                       BUY, and a LIMIT_MAKER, TAKE_PROFIT or TAKE_PROFIT_LIMIT.";
        return Err(ApiError::new(Code::InvalidOrderType, message));
    } else if above_ticks <= below_ticks {
        let message = "The relationship of the prices for the orders is not correct.";
        return Err(ApiError::new(Code::NewOrderRejected, message));
    }
    let slot = state.manager.reserve_slot(Some(&orders[0].terms.name))?;
    slot.add_order_name(&orders[1].terms.name);
    let expires_at_us = state.manager.compute_expiry_us(deadline_us);
    let request = OrderListRequest { name, orders };
    let key =
        run_detached(request.place_orders(state.manager.clone(), slot, expires_at_us)).await?;
    let records = list_members(&state.manager, &state.manager.orders.watch_record(key)?.0)?;
    Ok(Json(format_list(&state, &records, unit, |record, listing| {
        Some(record.format_order(
            listing,
            unit,
            json!({ "transactTime": unit.convert_time(record.created_us) }),
        ))
    })))
}

pub async fn cancel_list(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let listings = state.take_pair_listings(&mut parameters)?;
    let selector = take_list_selector(&mut parameters, "listClientOrderId")?;
    let name = take_order_name(&mut parameters, "newClientOrderId")?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.manager.reserve_cancel_slot()?, state.manager.compute_expiry_us(deadline_us));
    slot.mark_cancel();
    slot.wait_briefly_for_predecessors().await;
    let records = find_members(&state, listings.clone(), &selector)?;
    let open_record = records.iter().find(|record| record.is_open() && !record.is_off_book());
    if open_record.is_none() {
        state.manager.check_started()?;
    }
    let order_id = Some(open_record.ok_or_else(ApiError::for_unknown_order)?.key.1);
    let selector = OrderSelector { listings, order_id, name: None };
    let request = CancelRequest { selector, name, requires_fill: false, requires_no_fill: false };
    request.cancel_order(&state.manager, slot, expires_at_us).await?;
    let (deadline, mut closed_records) = (Instant::now() + SETTLEMENT_TIMEOUT, Vec::new());
    for record in records {
        closed_records
            .push(wait_for_record(&state.manager, record.key, deadline, |_| false).await?);
    }
    Ok(Json(format_list(&state, &closed_records, unit, |it, listing| {
        Some(it.format_cancellation(listing, unit))
    })))
}

pub async fn get_list(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    let selector = take_list_selector(&mut parameters, "origClientOrderId")?;
    parameters.finish()?;
    let listings = state.manager.get_catalog().listings.values().cloned().collect();
    let records = find_members(&state, Vec::clone(&listings), &selector)?;
    if records.iter().any(|record| record.is_open() && !record.is_accepted) {
        return Err(ApiError::new(Code::Timeout, "The list's execution status is not known yet."));
    } else if records.iter().any(|record| record.is_accepted) {
        return Ok(Json(format_list(&state, &records, unit, |_, _| None)));
    }
    Err(match selector {
        ListSelector::Id(list_id) if is_recovered_stop(&state, listings, list_id)? => {
            ApiError::new(
                Code::OrderArchived,
                "The list of this order, if it had one, was lost with the state directory. Query its orders.",
            )
        }
        ListSelector::Id(_) => ApiError::new(Code::NoSuchOrder, "Order list does not exist."),
        ListSelector::Name(_) => ApiError::new(
            Code::OrderArchived,
            "No open list has this name. Query a closed one by its orderListId, or query its orders.",
        ),
    })
}

/// The gateway shows a list only until its first order, a stop, fires or closes.
fn is_recovered_stop(
    state: &AdapterState,
    listings: Vec<Arc<Listing>>,
    order_id: u64,
) -> ApiResult<bool> {
    let selector = OrderSelector { listings, order_id: Some(order_id), name: None };
    let record = selector.find_record(&state.manager)?;
    Ok(record.is_some_and(|(it, _)| !it.is_own && it.native_id == it.key.1 && it.has_stop_price()))
}

pub async fn list_open_lists(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { parameters, .. }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    parameters.finish()?;
    let records = state.manager.orders.list_open_records()?.into_iter().filter(|it| it.is_accepted);
    let records: BTreeMap<_, _> = records.filter_map(|it| Some((it.get_list_id()?, it))).collect();
    let lists = records.values().map(|record| {
        Ok(format_list(&state, &list_members(&state.manager, record)?, unit, |_, _| None))
    });
    lists.collect::<ApiResult<_>>().map(Json)
}

enum ListSelector {
    Id(u64),
    Name(String),
}

fn take_list_selector(parameters: &mut Parameters, name_key: &str) -> ApiResult<ListSelector> {
    let (list_id, name) = (parameters.take("orderListId")?, take_order_name(parameters, name_key)?);
    (list_id.map(ListSelector::Id).or(name.map(ListSelector::Name)))
        .ok_or_else(|| describe_malformed("orderListId"))
}

/// A name finds only an open list.
fn find_members(
    state: &AdapterState,
    listings: Vec<Arc<Listing>>,
    selector: &ListSelector,
) -> ApiResult<Vec<OrderRecord>> {
    let record = match *selector {
        ListSelector::Name(ref name) => find_open_list(&state.manager, name)?
            .filter(|record| listings.iter().any(|listing| listing.id == record.key.0)),
        ListSelector::Id(list_id) => {
            let selector = OrderSelector { listings, order_id: Some(list_id), name: None };
            let record = selector.find_record(&state.manager)?.map(|(record, _)| record);
            record.filter(|record| record.get_list_id() == Some(list_id))
        }
    };
    Ok(record.map(|record| list_members(&state.manager, &record)).transpose()?.unwrap_or_default())
}

/// `records` is not empty. `format_report` returns an item of `orderReports`, if the response has those.
fn format_list(
    state: &AdapterState,
    records: &[OrderRecord],
    unit: TimeUnit,
    format_report: impl Fn(&OrderRecord, &Listing) -> Option<Value>,
) -> Value {
    let listing = &state.manager.get_catalog().listings[&records[0].key.0];
    let (status_type, order_status) = match records.iter().any(OrderRecord::is_open) {
        true => ("EXEC_STARTED", "EXECUTING"),
        false => ("ALL_DONE", "ALL_DONE"),
    };
    let orders = records.iter().map(|record| {
        let name = record.terms.as_ref().map(|terms| &terms.name);
        json!({ "symbol": listing.symbol, "orderId": record.key.1, "clientOrderId": name })
    });
    let updated_us = records.iter().map(|record| record.updated_us).max().unwrap_or(0);
    let mut list = json!({
        "orderListId": records[0].get_list_id(), "contingencyType": "OCO",
        "listStatusType": status_type, "listOrderStatus": order_status,
        "listClientOrderId": records[0].order_list.as_ref().map(|list| &list.name),
        "transactionTime": unit.convert_time(updated_us), "symbol": listing.symbol,
        "orders": Value::from_iter(orders),
    });
    if let Some(reports) =
        records.iter().map(|it| format_report(it, listing)).collect::<Option<Vec<_>>>()
    {
        list["orderReports"] = reports.into();
    }
    list
}
