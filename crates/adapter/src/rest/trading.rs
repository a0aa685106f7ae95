//! The calls that place and cancel orders. A cancel needs no gateway.

use std::sync::Arc;

use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bexley_oms::{
    catalog::Listing,
    orders::{BookState, OrderKey, OrderStatus},
    set_countdown,
    time::get_time_us,
    trading::{CancelRequest, Replacement, cancel_market_orders, run_detached, wait_for_record},
};
use bexley_types::MILLISECOND_US;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    JsonResult,
    account::{take_order_name, take_selector},
    new_order::{NewOrderCall, SETTLEMENT_TIMEOUT},
};
use crate::{
    enums::{CancelRestriction, ReplaceMode},
    error::{ApiError, ApiResult, Code},
    extractors::Signed,
    parameters::Parameters,
    reports::FormatOrder,
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

pub async fn create_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let call = NewOrderCall::take_parameters(&state, &mut parameters)?;
    parameters.finish()?;
    let (slot, expires_at_us) = (
        state.manager.reserve_slot(Some(&call.request.terms.name))?,
        state.manager.compute_expiry_us(deadline_us),
    );
    let placement = call.request.place_order(&state.manager, slot, expires_at_us, None).await?;
    call.create_response(&state, placement, unit).await.map(Json)
}

pub async fn test_order(
    State(state): State<SharedState>,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let call = NewOrderCall::take_parameters(&state, &mut parameters)?;
    parameters.finish()?;
    call.request.check_filters(&state.manager).await?;
    Ok(Json(json!({})))
}

pub async fn cancel_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let listings = state.take_pair_listings(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId", "newClientOrderId"];
    let request = take_cancel(&state, listings, &mut parameters, keys)?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.manager.reserve_cancel_slot()?, state.manager.compute_expiry_us(deadline_us));
    let key = request.cancel_order(&state.manager, slot, expires_at_us).await?;
    report_cancel(&state, key, unit).await.map(Json)
}

/// Like the call of Binance's futures. A countdown without a symbol cancels in all of them.
pub async fn set_cancel_countdown(
    State(state): State<SharedState>,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let duration_ms: u32 = parameters.require("countdownTime")?;
    let symbol = parameters.take::<String>("symbol")?;
    symbol.as_ref().map(|symbol| state.manager.get_catalog().find_listing(symbol)).transpose()?;
    parameters.finish()?;
    let end_us = get_time_us() + u64::from(duration_ms) * MILLISECOND_US;
    let end_us = (duration_ms > 0).then(|| state.manager.compute_log_time_us(end_us));
    let expires_at_us = state.manager.compute_expiry_us(deadline_us);
    run_detached(set_countdown(
        state.manager.clone(),
        symbol.clone().unwrap_or_default(),
        end_us,
        expires_at_us,
    ))
    .await?;
    let mut response = json!({ "countdownTime": duration_ms.to_string() });
    symbol.inspect(|symbol| response["symbol"] = json!(symbol));
    Ok(Json(response))
}

pub async fn cancel_open_orders(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.manager.reserve_cancel_slot()?, state.manager.compute_expiry_us(deadline_us));
    let keys = cancel_market_orders(&state.manager, slot, listing.id, expires_at_us).await?;
    let (deadline, mut reports) = (Instant::now() + SETTLEMENT_TIMEOUT, Vec::new());
    for key in keys {
        let record = wait_for_record(&state.manager, key, deadline, |_| false).await?;
        let is_cancelled = matches!(record.book_state, BookState::Resting | BookState::Cancelled);
        if is_cancelled && record.get_status() != OrderStatus::Filled {
            reports.push(record.format_cancellation(&listing, unit));
        }
    }
    Ok(Json(reports.into()))
}

pub async fn replace_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> ApiResult<Response> {
    state.manager.check_synced()?;
    let order = NewOrderCall::take_parameters(&state, &mut parameters)?;
    let mode: ReplaceMode = parameters.require_enum("cancelReplaceMode", Code::InvalidParameter)?;
    let keys = ["cancelOrderId", "cancelOrigClientOrderId", "cancelNewClientOrderId"];
    let listings = state.manager.get_catalog().find_pair_listings(&order.request.listing.symbol)?;
    let cancel = take_cancel(&state, listings, &mut parameters, keys)?;
    parameters.finish()?;
    let slot = state.manager.reserve_slot(Some(&order.request.terms.name))?;
    let expires_at_us = state.manager.compute_expiry_us(deadline_us);
    let (manager, request) = (state.manager.clone(), order.request.clone());
    let stops_on_failure = mode == ReplaceMode::StopOnFailure;
    let Replacement { cancelled_key, placement } = run_detached(async move {
        cancel.replace_order(&manager, slot, &request, stops_on_failure, expires_at_us).await
    })
    .await?;
    let placement = match placement {
        Some(Ok(placed)) => Some(Ok(order.create_response(&state, placed, unit).await?)),
        Some(Err(error)) => Some(Err(error.into())),
        None => None,
    };
    let cancellation = match cancelled_key {
        Ok(key) => Ok(report_cancel(&state, key, unit).await?),
        Err(error) => Err(error.into()),
    };
    Ok(format_replacement(cancellation, placement))
}

fn format_replacement(
    cancellation: ApiResult<Value>,
    placement: Option<ApiResult<Value>>,
) -> Response {
    let successes = (cancellation.is_ok(), matches!(placement, Some(Ok(_))));
    let describe = |result: ApiResult<Value>| match result {
        Ok(response) => ("SUCCESS", response),
        Err(error) => ("FAILURE", json!(error)),
    };
    let (cancel_result, cancel_response) = describe(cancellation);
    let (order_result, order_response) = placement.map_or(("NOT_ATTEMPTED", Value::Null), describe);
    let data = json!({
        "cancelResult": cancel_result, "cancelResponse": cancel_response,
        "newOrderResult": order_result, "newOrderResponse": order_response,
    });
    let (status, code, message) = match successes {
        (true, true) => return Json(data).into_response(),
        (false, false) => (StatusCode::BAD_REQUEST, -2022, "Order cancel-replace failed."),
        _ => (StatusCode::CONFLICT, -2021, "Order cancel-replace partially failed."),
    };
    (status, Json(json!({ "code": code, "msg": message, "data": data }))).into_response()
}

fn take_cancel(
    state: &AdapterState,
    listings: Vec<Arc<Listing>>,
    parameters: &mut Parameters,
    [id_key, order_name_key, cancel_name_key]: [&str; 3],
) -> ApiResult<CancelRequest> {
    let selector = take_selector(listings, parameters, [id_key, order_name_key])?;
    let code = Code::InvalidCancelRestrictions;
    let restriction = parameters.take_enum("cancelRestrictions", code)?;
    let requires_no_fill = restriction == Some(CancelRestriction::OnlyNew);
    if requires_no_fill && !state.manager.get_catalog().has_order_options() {
        let message = "Invalid cancelRestrictions: ONLY_NEW needs rules version 4.";
        return Err(ApiError::new(code, message));
    }
    let name = take_order_name(parameters, cancel_name_key)?;
    let requires_fill = restriction.is_some() && !requires_no_fill;
    Ok(CancelRequest { selector, name, requires_fill, requires_no_fill })
}

/// Waits for the order's earlier fills, so that `executedQty` is final.
async fn report_cancel(state: &AdapterState, key: OrderKey, unit: TimeUnit) -> ApiResult<Value> {
    let record =
        wait_for_record(&state.manager, key, Instant::now() + SETTLEMENT_TIMEOUT, |_| false)
            .await?;
    Ok(record.format_cancellation(&state.manager.get_catalog().listings[&key.0], unit))
}
