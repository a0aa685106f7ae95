//! Lowers an order's quantity and keeps its priority.

use std::time::Duration;

use bexley_client::ClientError;
use bexley_types::{Action, ActionEffect, ActionError, ClientOrderId, MarketId};
use tokio::time::Instant;

use super::{OrderSelector, run_detached, wait_for_record};
use crate::{
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::{OrderKey, OrderRecord, OrderTerms, PendingAmend},
    sequencer::Slot,
};

const ORDER_VIEW_TIMEOUT: Duration = Duration::from_secs(5);

pub struct AmendRequest {
    pub selector: OrderSelector,
    /// The new total, which includes the filled lots.
    pub quantity_lots: u64,
    /// The order's new name.
    pub name: Option<String>,
}

pub struct AmendOutcome {
    pub record: OrderRecord,
    pub previous_name: String,
    /// It is 0 if the amend has cancelled the order.
    pub resting_lots: u64,
    pub log_height: u64,
}

impl AmendRequest {
    pub async fn amend_order(
        self,
        manager: &SharedManager,
        slot: Slot,
        expires_at_us: u64,
    ) -> OrderResult<AmendOutcome> {
        let Self { selector, quantity_lots: lots, name } = self;
        slot.wait_for_predecessors().await;
        let record =
            selector.find_record(manager)?.filter(|(it, _)| it.is_open() && !it.is_off_book());
        let (record, _) = record.ok_or(OrderError::UnknownOrder)?;
        let terms = check_amend(manager, &record, lots, name.as_deref())?;
        // Under earlier rules, an amend must name a price, which another client may have just changed.
        let can_keep_price = manager.get_catalog().rules_version.get_config().has_reducing_amend;
        let action = Action::AmendTotal {
            client_order_id: ClientOrderId(record.native_id),
            market: MarketId(record.key.0),
            price_ticks: if can_keep_price { Action::KEEP_PRICE_TICKS } else { terms.price_ticks },
            total_quantity_lots: lots,
        };
        let amend = PendingAmend { quantity_lots: lots, name, expires_at_us };
        let submission = submit_amend(manager.clone(), slot, record.key, amend, action);
        let (log_height, ActionEffect::Order(effect)) = run_detached(submission).await? else {
            return Err(OrderError::Internal("The amend has an unexpected result.".into()));
        };
        // The ack has no price, which comes with the order's change.
        let has_view = |record: &OrderRecord| record.view_position.0 >= log_height;
        let record =
            wait_for_record(manager, record.key, Instant::now() + ORDER_VIEW_TIMEOUT, has_view)
                .await?;
        Ok(AmendOutcome {
            record,
            previous_name: terms.name.clone(),
            resting_lots: effect.resting_lots,
            log_height,
        })
    }
}

fn convert_amend_error(error: ClientError) -> OrderError {
    match error {
        ClientError::Action(ActionError::InvalidQuantity { max_quantity_lots }) => {
            OrderError::AmendRaisesQuantity { max_quantity_lots: Some(max_quantity_lots) }
        }
        // The ledger activates a rules version before the matchers do.
        ClientError::Action(ActionError::InvalidPrice { .. }) => {
            OrderError::Busy("The matchers have not activated rules version 3 yet.".into())
        }
        error => error.into(),
    }
}

/// After an ambiguous failure or a crash, the amend stays pending until the tracker resolves it.
async fn submit_amend(
    manager: SharedManager,
    slot: Slot,
    key: OrderKey,
    amend: PendingAmend,
    action: Action,
) -> OrderResult<(u64, ActionEffect)> {
    let (mut previous_name, mut check_result) = (None, Ok(()));
    manager.orders.update_record(key, |record| {
        previous_name = record.terms.as_ref().map(|terms| terms.name.clone());
        // A new order may have taken the name since the first check, which held no lock.
        check_result =
            check_amend(&manager, record, amend.quantity_lots, amend.name.as_deref()).map(drop);
        record.pending_amends.extend(check_result.is_ok().then(|| amend.clone()));
    })?;
    check_result?;
    if amend.name.is_some() {
        manager.orders.sync_to_disk().await;
    }
    let outcome = manager.submit_action(action, amend.expires_at_us);
    drop(slot);
    let outcome = outcome.await.map_err(convert_amend_error);
    if outcome.as_ref().is_err_and(OrderError::is_ambiguous) {
        return outcome;
    }
    manager.orders.update_record(key, |record| {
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
    manager: &OrderManager,
    record: &'a OrderRecord,
    lots: u64,
    name: Option<&str>,
) -> OrderResult<&'a OrderTerms> {
    let terms = record.terms.as_ref().expect("an open order has terms");
    let current_lots = terms.quantity_lots;
    let namesake =
        name.map(|name| manager.orders.find_named_record(record.key.0, name)).transpose()?;
    if lots > current_lots {
        Err(OrderError::AmendRaisesQuantity { max_quantity_lots: None })
    } else if lots == current_lots {
        Err(OrderError::AmendKeepsQuantity)
    } else if namesake.flatten().is_some_and(|other| other.is_open() && other.key != record.key) {
        Err(OrderError::AmendDuplicatesName)
    } else if record.pending_amends.iter().any(|amend| amend.quantity_lots <= lots) {
        // If the earlier amend executes, this one would raise the quantity or lose the priority.
        let message = "The outcome of an earlier amend to at most this quantity is not known yet.";
        Err(OrderError::Busy(message.into()))
    } else {
        Ok(terms)
    }
}
