//! Lowers an order's quantity and keeps its priority.

use std::time::Duration;

use axum::{Json, extract::State};
use bexley_client::ClientError;
use bexley_types::{Action, ActionEffect, ActionError, ClientOrderId, MarketId};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    JsonResult,
    account::{OrderSelector, take_order_name},
    new_order::wait_for_record,
    run_detached,
};
use crate::{
    catalog::{Listing, ZERO},
    error::{ApiError, ApiResult, Code},
    orders::{OrderKey, OrderRecord, OrderStatus, OrderTerms, PendingAmend},
    parameters::Signed,
    sequencer::Slot,
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

const ORDER_VIEW_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn amend_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    state.check_synced()?;
    let listing = state.take_listing(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId"];
    let selector = OrderSelector::take_parameters(vec![listing.clone()], &mut parameters, keys)?;
    let name = take_order_name(&mut parameters, "newClientOrderId")?;
    let lots = listing.parse_quantity(&parameters.require::<String>("newQty")?)?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.sequencer.reserve_slot(None)?, state.compute_expiry_us(deadline_us));
    slot.wait_for_predecessors().await;
    let record = selector.find_record(&state)?.filter(|(it, _)| it.is_open() && !it.is_off_book());
    let (record, _) = record.ok_or_else(ApiError::for_unknown_order)?;
    let terms = check_amend(&state, &record, lots, name.as_deref())?;
    // Under earlier rules, an amend must name a price, which another client may have just changed.
    let can_keep_price = state.get_catalog().rules_version.get_config().has_reducing_amend;
    let action = Action::AmendTotal {
        client_order_id: ClientOrderId(record.native_id),
        market: MarketId(listing.id),
        price_ticks: if can_keep_price { Action::KEEP_PRICE_TICKS } else { terms.price_ticks },
        total_quantity_lots: lots,
    };
    let amend = PendingAmend { quantity_lots: lots, name, expires_at_us };
    let submission = submit_amend(state.clone(), slot, record.key, amend, action);
    let (log_height, ActionEffect::Order(effect)) = run_detached(submission).await? else {
        return Err(ApiError::new(Code::Unknown, "The amend has an unexpected result."));
    };
    // The ack has no price, which comes with the order's change.
    let has_view = |record: &OrderRecord| record.view_position.0 >= log_height;
    let record =
        wait_for_record(&state, record.key, Instant::now() + ORDER_VIEW_TIMEOUT, has_view).await?;
    let mut order = format_amended_order(&record, &listing, unit);
    order["origClientOrderId"] = json!(terms.name);
    if effect.resting_lots == 0 && record.is_open() {
        order["status"] = json!(OrderStatus::PendingCancel);
    }
    Ok(Json(
        json!({ "transactTime": unit.get_current_time(), "executionId": log_height, "amendedOrder": order }),
    ))
}

fn convert_amend_error(error: ClientError) -> ApiError {
    match error {
        ClientError::Action(ActionError::InvalidQuantity { max_quantity_lots }) => {
            let message = format!(
                "Order amend (quantity increase) is not supported. newQty exceeds {max_quantity_lots} lots."
            );
            ApiError::new(Code::AmendRejected, message)
        }
        // The ledger activates a rules version before the matchers do.
        ClientError::Action(ActionError::InvalidPrice { .. }) => {
            ApiError::new(Code::ServerBusy, "The matchers have not activated rules version 3 yet.")
        }
        error => error.into(),
    }
}

/// After an ambiguous failure or a crash, the amend stays pending until the tracker resolves it.
async fn submit_amend(
    state: SharedState,
    slot: Slot,
    key: OrderKey,
    amend: PendingAmend,
    action: Action,
) -> ApiResult<(u64, ActionEffect)> {
    let (mut previous_name, mut check_result) = (None, Ok(()));
    state.orders.update_record(key, |record| {
        previous_name = record.terms.as_ref().map(|terms| terms.name.clone());
        // A new order may have taken the name since the first check, which held no lock.
        check_result =
            check_amend(&state, record, amend.quantity_lots, amend.name.as_deref()).map(drop);
        record.pending_amends.extend(check_result.is_ok().then(|| amend.clone()));
    })?;
    check_result?;
    if amend.name.is_some() {
        state.orders.sync_to_disk().await;
    }
    let outcome = state.submit_action(action, amend.expires_at_us);
    drop(slot);
    let outcome = outcome.await.map_err(convert_amend_error);
    if outcome.as_ref().is_err_and(ApiError::is_ambiguous) {
        return outcome;
    }
    state.orders.update_record(key, |record| {
        if let Ok((log_height, ActionEffect::Order(effect))) = outcome
            && effect.resting_lots > 0
        {
            record.apply_amend_ack(amend.quantity_lots, effect.resting_lots, log_height);
        }
        // Another client's reduction looks like the execution of this amend, and applies its name.
        if outcome.is_err()
            && let (Some(terms), Some(name)) = (&mut record.terms, previous_name)
            && amend.name.as_ref() == Some(&terms.name)
        {
            terms.name = name;
        }
        record.pending_amends.retain(|pending| *pending != amend);
    })?;
    outcome
}

fn check_amend<'a>(
    state: &AdapterState,
    record: &'a OrderRecord,
    lots: u64,
    name: Option<&str>,
) -> ApiResult<&'a OrderTerms> {
    let terms = record.terms.as_ref().expect("an open order has terms");
    let current_lots = terms.quantity_lots;
    let namesake =
        name.map(|name| state.orders.find_named_record(record.key.0, name)).transpose()?;
    let message = if lots > current_lots {
        "Order amend (quantity increase) is not supported."
    } else if lots == current_lots {
        "The requested action would change no state; rejecting"
    } else if namesake.flatten().is_some_and(|other| other.is_open() && other.key != record.key) {
        "Duplicate order sent."
    } else if record.pending_amends.iter().any(|amend| amend.quantity_lots <= lots) {
        // If the earlier amend executes, this one would raise the quantity or lose the priority.
        let message = "The outcome of an earlier amend to at most newQty is not known yet.";
        return Err(ApiError::new(Code::ServerBusy, message));
    } else {
        return Ok(terms);
    };
    Err(ApiError::new(Code::AmendRejected, message))
}

/// Binance gives three fields other names here.
fn format_amended_order(record: &OrderRecord, listing: &Listing, unit: TimeUnit) -> Value {
    let order = record.format_order(listing, unit, Value::Null);
    let fields = json!({
        "qty": order["origQty"], "quoteOrderQty": ZERO, "preventedQty": ZERO,
        "cumulativeQuoteQty": order["cummulativeQuoteQty"],
    });
    record.format_order(listing, unit, fields)
}
