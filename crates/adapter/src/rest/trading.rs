//! The calls that place and cancel orders. A cancel needs no gateway.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bexley_types::{Action, ActionEffect, ClientOrderId, MILLISECOND_US, MarketId};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    JsonResult,
    account::{OrderSelector, take_order_name},
    new_order::{OrderRequest, SETTLEMENT_TIMEOUT, wait_for_record},
    run_detached,
};
use crate::{
    cancel_switch::set_countdown,
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    orders::{BookState, CancelRestriction, OrderKey, OrderRecord, OrderStatus, ReplaceMode},
    parameters::{Parameters, Signed},
    sequencer::Slot,
    state::{AdapterState, SharedState},
    time::{TimeUnit, get_time_us},
};

pub async fn create_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let request = OrderRequest::take_parameters(&state, &mut parameters)?;
    parameters.finish()?;
    let (slot, expires_at_us) = (
        state.sequencer.reserve_slot(Some(request.get_name()))?,
        state.compute_expiry_us(deadline_us),
    );
    let placement = request.place_order(&state, slot, expires_at_us, None).await?;
    request.create_response(&state, placement, unit).await.map(Json)
}

pub async fn test_order(
    State(state): State<SharedState>,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let request = OrderRequest::take_parameters(&state, &mut parameters)?;
    parameters.finish()?;
    request.check_filters(&state).await.map(|()| Json(json!({})))
}

pub async fn cancel_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let listings = state.take_pair_listings(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId", "newClientOrderId"];
    let request = CancelRequest::take_parameters(listings, &mut parameters, keys)?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.sequencer.reserve_slot(None)?, state.compute_expiry_us(deadline_us));
    slot.mark_cancel();
    if !slot.wait_briefly_for_predecessors().await && !request.can_pass_calls(&state, &slot)? {
        slot.wait_for_predecessors().await;
    }
    let (key, action) = request.prepare_action(&state)?;
    let outcome = state.submit_action(action, expires_at_us);
    drop(slot);
    outcome.await?;
    report_cancel(&state, key, unit).await.map(Json)
}

/// Like the call of Binance's futures. Each symbol has a countdown, but it cancels in all of them.
pub async fn set_cancel_countdown(
    State(state): State<SharedState>,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    let duration_ms: u32 = parameters.require("countdownTime")?;
    let symbol = parameters.take::<String>("symbol")?;
    symbol.as_ref().map(|symbol| state.get_catalog().find_listing(symbol)).transpose()?;
    parameters.finish()?;
    let end_us = get_time_us() + u64::from(duration_ms) * MILLISECOND_US;
    let end_us = (duration_ms > 0).then(|| state.compute_log_time_us(end_us));
    let expires_at_us = state.compute_expiry_us(deadline_us);
    run_detached(set_countdown(state, symbol.clone().unwrap_or_default(), end_us, expires_at_us))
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
        (state.sequencer.reserve_slot(None)?, state.compute_expiry_us(deadline_us));
    slot.mark_cancel();
    let (mut keys, mut outcomes) = (BTreeSet::new(), Vec::new());
    let mut submit_cancel = || {
        keys.extend(list_sent_quotes(&state, listing.id)?);
        let action = Action::CancelAll { market: Some(MarketId(listing.id)) };
        outcomes.push(state.submit_action(action, expires_at_us));
        ApiResult::Ok(())
    };
    // The resting orders do not wait for a delayed call. The second request covers that call's order.
    if !slot.wait_briefly_for_predecessors().await {
        submit_cancel()?;
        slot.wait_for_predecessors().await;
    }
    submit_cancel()?;
    drop(slot);
    let (mut has_cancelled, mut last_error) = (false, None);
    for outcome in outcomes {
        let outcome = outcome.await.map_err(ApiError::from);
        has_cancelled |= match &outcome {
            Ok((_, effect)) => *effect != ActionEffect::Cancelled { order_count: 0 },
            Err(error) => error.is_ambiguous(),
        };
        last_error = outcome.err();
    }
    if let Some(error) = last_error {
        // A refusal would deny what the first request may have executed.
        return Err(if has_cancelled { ApiError::new(Code::Timeout, error) } else { error });
    }
    if !has_cancelled {
        return Err(ApiError::for_unknown_order());
    }
    let (deadline, mut reports) = (Instant::now() + SETTLEMENT_TIMEOUT, Vec::new());
    for key in keys {
        let record = wait_for_record(&state, key, deadline, |_| false).await?;
        let is_cancelled = matches!(record.book_state, BookState::Resting | BookState::Cancelled);
        if is_cancelled && record.get_status() != OrderStatus::Filled {
            reports.push(record.format_cancellation(&listing, unit));
        }
    }
    Ok(Json(reports.into()))
}

/// Returns the orders of `market` that rest, or that are submitted and still may.
fn list_sent_quotes(state: &AdapterState, market: u16) -> ApiResult<Vec<OrderKey>> {
    // A call stores its order before it is sent.
    let records = state.orders.list_open_records()?;
    let unsent_names = state.sequencer.list_unsent_names();
    let is_unsent = |record: &OrderRecord| {
        record.book_state == BookState::Unknown
            && record.terms.as_ref().is_some_and(|terms| unsent_names.contains(&terms.name))
    };
    let is_selected = |record: &&OrderRecord| {
        record.key.0 == market
            && !record.is_off_book()
            && !record.is_immediate()
            && !is_unsent(record)
    };
    Ok(records.iter().filter(is_selected).map(|record| record.key).collect())
}

/// It runs as a task, so that a client's disconnection cannot end it between its two requests.
pub async fn replace_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> ApiResult<Response> {
    state.check_synced()?;
    let order = OrderRequest::take_parameters(&state, &mut parameters)?;
    let mode = parameters.require_enum("cancelReplaceMode", Code::InvalidParameter)?;
    let keys = ["cancelOrderId", "cancelOrigClientOrderId", "cancelNewClientOrderId"];
    let listings = state.get_catalog().find_pair_listings(&order.listing.symbol)?;
    let cancel = CancelRequest::take_parameters(listings, &mut parameters, keys)?;
    parameters.finish()?;
    let slot = state.sequencer.reserve_slot(Some(order.get_name()))?;
    let expires_at_us = state.compute_expiry_us(deadline_us);
    run_detached(async move {
        run_replacement(&state, slot, unit, (cancel, order, mode), expires_at_us).await
    })
    .await
}

/// The actions of one request succeed or fail separately, so this sends two requests.
async fn run_replacement(
    state: &SharedState,
    slot: Slot,
    unit: TimeUnit,
    (cancel, order, mode): (CancelRequest, OrderRequest, ReplaceMode),
    expires_at_us: u64,
) -> ApiResult<Response> {
    slot.mark_cancel();
    slot.wait_for_barriers(cancel.selector.name.as_deref()).await;
    let submission = (cancel.prepare_action(state))
        .map(|(key, action)| (key, state.submit_action(action, expires_at_us)));
    slot.let_cancels_pass();
    let submit_cancel = async {
        let (key, outcome) = submission?;
        outcome.await?;
        Ok(key)
    };
    let cancelled_key = raise_ambiguous(submit_cancel.await)?;
    let mut placement = None;
    if cancelled_key.is_ok() || mode == ReplaceMode::AllowFailure {
        let result = order.place_order(state, slot, expires_at_us, cancelled_key.clone().ok());
        placement = Some(match raise_ambiguous(result.await)? {
            Ok(placed) => Ok(order.create_response(state, placed, unit).await?),
            Err(error) => Err(error),
        });
    }
    let cancellation = match cancelled_key {
        Ok(key) => Ok(report_cancel(state, key, unit).await?),
        Err(error) => Err(error),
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

struct CancelRequest {
    selector: OrderSelector,
    /// The `clientOrderId` of the cancel itself.
    name: Option<String>,
    /// From `cancelRestrictions`.
    requires_fill: bool,
}

impl CancelRequest {
    fn take_parameters(
        listings: Vec<Arc<Listing>>,
        parameters: &mut Parameters,
        [id_key, order_name_key, cancel_name_key]: [&str; 3],
    ) -> ApiResult<Self> {
        let selector =
            OrderSelector::take_parameters(listings, parameters, [id_key, order_name_key])?;
        let code = Code::InvalidCancelRestrictions;
        let restriction = parameters.take_enum("cancelRestrictions", code)?;
        if restriction == Some(CancelRestriction::OnlyNew) {
            let message = "Invalid cancelRestrictions: ONLY_NEW is not supported, because the order \
                could fill before the matchers execute the cancel.";
            return Err(ApiError::new(code, message));
        }
        let name = take_order_name(parameters, cancel_name_key)?;
        Ok(Self { selector, name, requires_fill: restriction.is_some() })
    }

    /// Returns whether its order has executed, and no earlier call can place another with its name.
    fn can_pass_calls(&self, state: &AdapterState, slot: &Slot) -> ApiResult<bool> {
        Ok(!slot.is_placed_earlier(self.selector.name.as_deref())
            && self.selector.find_record(state)?.is_some_and(|(record, _)| record.is_accepted))
    }

    /// Call it after any earlier call that may place the order has submitted.
    fn prepare_action(self, state: &AdapterState) -> ApiResult<(OrderKey, Action)> {
        let record = self.selector.find_record(state)?.map(|(record, _)| record);
        // Another client may have reused the native ID of an order that is off the book.
        let record = record.filter(|record| record.is_open() && !record.is_off_book());
        if record.is_none() {
            state.check_started()?;
        }
        let OrderRecord { key, native_id, cancel_name, totals, .. } =
            record.ok_or_else(ApiError::for_unknown_order)?;
        if self.requires_fill && totals.settled_lots == 0 {
            state.check_synced()?;
            let message = "Order was not canceled due to cancel restrictions.";
            return Err(ApiError::new(Code::CancelRejected, message));
        }
        if cancel_name != self.name {
            state.orders.update_record(key, |record| record.cancel_name = self.name)?;
        }
        let (client_order_id, market) = (ClientOrderId(native_id), MarketId(key.0));
        Ok((key, Action::Cancel { client_order_id, market }))
    }
}

/// Waits for the order's earlier fills, so that `executedQty` is final.
async fn report_cancel(state: &AdapterState, key: OrderKey, unit: TimeUnit) -> ApiResult<Value> {
    let record =
        wait_for_record(state, key, Instant::now() + SETTLEMENT_TIMEOUT, |_| false).await?;
    Ok(record.format_cancellation(&state.get_catalog().listings[&key.0], unit))
}
