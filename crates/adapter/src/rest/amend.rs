//! Lowers an order's quantity and keeps its priority.

use axum::{Json, extract::State};
use bexley_oms::{
    catalog::{Listing, ZERO},
    orders::{OrderRecord, OrderStatus},
    trading::{AmendOutcome, AmendRequest},
};
use serde_json::{Value, json};

use super::{
    JsonResult,
    account::{take_order_name, take_selector},
};
use crate::{
    decimals::parse_quantity, extractors::Signed, reports::FormatOrder, state::SharedState,
    time::TimeUnit,
};

pub async fn amend_order(
    State(state): State<SharedState>,
    unit: TimeUnit,
    Signed { mut parameters, deadline_us }: Signed,
) -> JsonResult {
    state.manager.check_synced()?;
    let listing = state.take_listing(&mut parameters)?;
    let keys = ["orderId", "origClientOrderId"];
    let selector = take_selector(vec![listing.clone()], &mut parameters, keys)?;
    let name = take_order_name(&mut parameters, "newClientOrderId")?;
    let lots = parse_quantity(&listing, &parameters.require::<String>("newQty")?)?;
    parameters.finish()?;
    let (slot, expires_at_us) =
        (state.manager.reserve_slot(None)?, state.manager.compute_expiry_us(deadline_us));
    let AmendOutcome { record, previous_name, resting_lots, log_height } =
        AmendRequest { selector, quantity_lots: lots, name }
            .amend_order(&state.manager, slot, expires_at_us)
            .await?;
    let mut order = format_amended_order(&record, &listing, unit);
    order["origClientOrderId"] = json!(previous_name);
    if resting_lots == 0 && record.is_open() {
        order["status"] = json!(OrderStatus::PendingCancel);
    }
    Ok(Json(
        json!({ "transactTime": unit.get_current_time(), "executionId": log_height, "amendedOrder": order }),
    ))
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
