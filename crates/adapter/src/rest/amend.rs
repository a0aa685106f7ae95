//! Lowers an order's quantity and keeps its priority.

use axum::{Json, extract::State};
use bexley_types::{Action, ActionEffect, ClientOrderId, MarketId};
use serde_json::{Value, json};

use super::{
    JsonResult,
    account::{OrderSelector, take_order_name},
};
use crate::{
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    orders::{BookState, OrderRecord, OrderStatus, OrderTerms},
    parameters::Signed,
    state::{AdapterState, SharedState, compute_expiry_us},
    time::TimeUnit,
};

pub async fn amend_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    state.check_synced()?;
    let listing = state.take_listing(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId"];
    let selector = OrderSelector::take_parameters(listing.id, &mut parameters, keys)?;
    let name = take_order_name(&mut parameters, "newClientOrderId")?;
    let lots = listing.parse_quantity(&parameters.require::<String>("newQty")?)?;
    parameters.finish()?;
    let slot = state.sequencer.reserve_slot(None)?;
    slot.wait_for_predecessors().await;
    let record = selector.find_record(&state)?.filter(|it| it.is_open() && !it.is_off_book());
    let record = record.ok_or_else(ApiError::for_unknown_order)?;
    let terms = check_amend(&state, &record, lots, name.as_deref())?;
    state.orders.update_record(record.key, |record| record.amended_lots = Some(lots))?;
    let action = Action::AmendTotal {
        client_order_id: ClientOrderId(record.native_id),
        market: MarketId(listing.id),
        price_ticks: terms.price_ticks,
        total_quantity_lots: lots,
    };
    let outcome = state.submit_action(action, compute_expiry_us(deadline_us));
    drop(slot);
    let outcome = outcome.await;
    state.orders.update_record(record.key, |record| {
        record.amended_lots.take_if(|pending_lots| *pending_lots == lots);
        if let (Ok((log_height, ActionEffect::Order(effect))), Some(terms)) =
            (&outcome, &mut record.terms)
            && effect.resting_lots > 0
        {
            terms.name = name.unwrap_or(terms.name.clone());
            if *log_height >= record.log_height {
                terms.quantity_lots = terms.quantity_lots.min(lots);
                record.advance_state(BookState::Resting, lots - effect.resting_lots, *log_height);
            }
        }
    })?;
    let (log_height, ActionEffect::Order(effect)) = outcome? else {
        return Err(ApiError::new(Code::Unknown, "The amend has an unexpected result."));
    };
    let (record, _) = state.orders.watch_record(record.key)?;
    let mut order = format_amended_order(&record, &listing, unit);
    order["origClientOrderId"] = json!(terms.name);
    if effect.resting_lots == 0 && record.is_open() {
        order["status"] = json!(OrderStatus::PendingCancel);
    }
    Ok(Json(
        json!({ "transactTime": unit.get_current_time(), "executionId": log_height, "amendedOrder": order }),
    ))
}

fn check_amend<'a>(
    state: &AdapterState,
    record: &'a OrderRecord,
    lots: u64,
    name: Option<&str>,
) -> ApiResult<&'a OrderTerms> {
    let terms = record.terms.as_ref().expect("an open order has terms");
    let current_lots = record.amended_lots.unwrap_or(u64::MAX).min(terms.quantity_lots);
    let namesake =
        name.map(|name| state.orders.find_named_record(record.key.0, name)).transpose()?;
    let message = if lots > current_lots {
        "Order amend (quantity increase) is not supported."
    } else if lots == current_lots {
        "The requested action would change no state; rejecting"
    } else if namesake.flatten().is_some_and(|other| other.is_open() && other.key != record.key) {
        "Duplicate order sent."
    } else {
        return Ok(terms);
    };
    Err(ApiError::new(Code::AmendRejected, message))
}

/// Binance gives three fields other names here.
fn format_amended_order(record: &OrderRecord, listing: &Listing, unit: TimeUnit) -> Value {
    let order = record.format_order(listing, unit, Value::Null);
    let fields = json!({
        "qty": order["origQty"], "quoteOrderQty": "0", "preventedQty": "0",
        "cumulativeQuoteQty": order["cummulativeQuoteQty"],
    });
    record.format_order(listing, unit, fields)
}
