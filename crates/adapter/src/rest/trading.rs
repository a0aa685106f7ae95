//! The calls that place and cancel orders. A cancel needs no gateway.

use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bexley_types::{Action, ActionEffect, ClientOrderId, MarketId};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    JsonResult,
    account::take_record,
    new_order::{OrderRequest, SETTLEMENT_TIMEOUT, wait_for_record},
};
use crate::{
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    orders::{OrderKey, OrderRecord, OrderStatus, ReplaceMode},
    parameters::Signed,
    state::{AdapterState, SharedState},
};

pub async fn create_order(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    let request = OrderRequest::take_parameters(&state, &mut parameters).await?;
    parameters.finish()?;
    request.place_order(&state).await.map(Json)
}

pub async fn test_order(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    OrderRequest::take_parameters(&state, &mut parameters).await?;
    parameters.finish().map(|()| Json(json!({})))
}

pub async fn cancel_order(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    let record =
        take_record(&state, listing.id, &mut parameters, ["orderId", "origClientOrderId"])?;
    parameters.finish()?;
    let key = submit_cancel(&state, record).await?;
    report_cancel(&state, &listing, key).await.map(Json)
}

pub async fn cancel_open_orders(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> JsonResult {
    let listing = state.take_listing(&mut parameters)?;
    parameters.finish()?;
    let mut records = state.orders.list_open_records()?;
    records
        .retain(|record| record.key.0 == listing.id && record.is_accepted && !record.is_off_book());
    let signed =
        state.trader.sign_actions(vec![Action::CancelAll { market: Some(MarketId(listing.id)) }]);
    if let (_, ActionEffect::Cancelled { order_count: 0 }) = state.submit_request(signed).await? {
        return Err(ApiError::for_unknown_order());
    }
    let (deadline, mut reports) = (Instant::now() + SETTLEMENT_TIMEOUT, Vec::new());
    for OrderRecord { key, .. } in records {
        let record = wait_for_record(&state, key, deadline, |_| false).await?;
        if record.get_status() != OrderStatus::Filled {
            reports.push(record.format_cancellation(&listing));
        }
    }
    Ok(Json(reports.into()))
}

/// The actions of one request succeed or fail separately, so this sends two requests.
pub async fn replace_order(
    State(state): State<SharedState>,
    Signed(mut parameters): Signed,
) -> ApiResult<Response> {
    state.check_synced()?;
    let request = OrderRequest::take_parameters(&state, &mut parameters).await?;
    let mode: ReplaceMode = parameters.require_enum("cancelReplaceMode", Code::InvalidParameter)?;
    let keys = ["cancelOrderId", "cancelOrigClientOrderId"];
    let record = take_record(&state, request.listing.id, &mut parameters, keys)?;
    parameters.finish()?;
    let cancellation = match raise_ambiguous(submit_cancel(&state, record).await)? {
        Ok(key) => Ok(report_cancel(&state, &request.listing, key).await?),
        Err(error) => Err(error),
    };
    let placement = match cancellation.is_ok() || mode == ReplaceMode::AllowFailure {
        true => Some(raise_ambiguous(request.place_order(&state).await)?),
        false => None,
    };
    Ok(format_replacement(cancellation, placement))
}

/// Moves an error to the outer result if its call may have executed.
fn raise_ambiguous<T>(result: ApiResult<T>) -> ApiResult<ApiResult<T>> {
    match result {
        Err(error) if error.is_ambiguous() => Err(error),
        result => Ok(result),
    }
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

async fn submit_cancel(state: &AdapterState, record: Option<OrderRecord>) -> ApiResult<OrderKey> {
    let key = record.filter(OrderRecord::is_open).ok_or_else(ApiError::for_unknown_order)?.key;
    let action = Action::Cancel { client_order_id: ClientOrderId(key.1), market: MarketId(key.0) };
    state.submit_request(state.trader.sign_actions(vec![action])).await?;
    Ok(key)
}

/// Waits for the order's earlier fills, so that `executedQty` is final.
async fn report_cancel(state: &AdapterState, listing: &Listing, key: OrderKey) -> ApiResult<Value> {
    let record =
        wait_for_record(state, key, Instant::now() + SETTLEMENT_TIMEOUT, |_| false).await?;
    Ok(record.format_cancellation(listing))
}
