//! Cancels and replaces orders. A cancel needs no gateway.

use std::collections::BTreeSet;

use bexley_types::{Action, ActionEffect, ClientOrderId, MarketId};

use super::{
    OrderRequest, OrderSelector,
    place::{record_result, select_result},
};
use crate::{
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::{BookState, OrderKey, OrderRecord, OrderType},
    sequencer::Slot,
    submitter::Envelope,
};

pub struct CancelRequest {
    pub selector: OrderSelector,
    /// The name of the cancel itself.
    pub name: Option<String>,
    /// Whether only an order with a settled fill is cancelled.
    pub requires_fill: bool,
    /// Whether only an order without a matched fill is cancelled. It needs rules version 4.
    pub requires_no_fill: bool,
}

/// The results of a replacement's cancel and order. Neither is ambiguous.
pub struct Replacement {
    pub cancelled_key: OrderResult<OrderKey>,
    /// The result of [`OrderRequest::place_order`], if the order was attempted.
    pub placement: Option<OrderResult<(OrderKey, u64)>>,
}

impl CancelRequest {
    pub async fn cancel_order(
        self,
        manager: &OrderManager,
        slot: Slot,
        expires_at_us: u64,
    ) -> OrderResult<OrderKey> {
        slot.mark_cancel();
        if !slot.wait_briefly_for_predecessors().await && !self.can_pass_calls(manager, &slot)? {
            slot.wait_for_predecessors().await;
        }
        let requires_no_fill = self.requires_no_fill;
        let outcome =
            submit_cancel(manager, &self.find_target(manager)?, requires_no_fill, expires_at_us);
        drop(slot);
        outcome.await
    }

    /// It sends one request if the matchers can replace the order, and otherwise two. Run it with
    /// [`run_detached`](super::run_detached), so that it cannot end between them.
    pub async fn replace_order(
        self,
        manager: &SharedManager,
        slot: Slot,
        order: &OrderRequest,
        stops_on_failure: bool,
        expires_at_us: u64,
    ) -> OrderResult<Replacement> {
        slot.mark_cancel();
        slot.wait_for_barriers(self.selector.name.as_deref()).await;
        let requires_no_fill = self.requires_no_fill;
        let target = self.find_target(manager);
        if let Ok(target) = &target
            && stops_on_failure
            && !requires_no_fill
            && is_replaceable(manager, target, order)
        {
            return replace_atomically(manager, slot, target, order, expires_at_us).await;
        }
        let submission =
            target.map(|target| submit_cancel(manager, &target, requires_no_fill, expires_at_us));
        slot.let_cancels_pass();
        let cancelled_key = raise_ambiguous(async { submission?.await }.await)?;
        let mut placement = None;
        if cancelled_key.is_ok() || !stops_on_failure {
            let result =
                order.place_order(manager, slot, expires_at_us, cancelled_key.clone().ok());
            placement = Some(raise_ambiguous(result.await)?);
        }
        Ok(Replacement { cancelled_key, placement })
    }

    /// Returns whether its order has executed, and no earlier call can place another with its name.
    fn can_pass_calls(&self, manager: &OrderManager, slot: &Slot) -> OrderResult<bool> {
        Ok(!slot.is_placed_earlier(self.selector.name.as_deref())
            && self.selector.find_record(manager)?.is_some_and(|(record, _)| record.is_accepted))
    }

    /// Call it after any earlier call that may place the order has submitted.
    fn find_target(self, manager: &OrderManager) -> OrderResult<OrderRecord> {
        let record = self.selector.find_record(manager)?.map(|(record, _)| record);
        // Another client may have reused the native ID of an order that is off the book.
        let record = record.filter(|record| record.is_open() && !record.is_off_book());
        if record.is_none() {
            manager.check_started()?;
        }
        let record = record.ok_or(OrderError::UnknownOrder)?;
        if self.requires_fill && record.totals.settled_lots == 0 {
            manager.check_synced()?;
            return Err(OrderError::OrderUnfilled);
        }
        if record.cancel_name != self.name {
            manager.orders.update_record(record.key, |record| record.cancel_name = self.name)?;
        }
        Ok(record)
    }
}

/// Yields the cancel of `target`, and then that of the other order in its list.
fn iter_cancels(target: &OrderRecord, requires_no_fill: bool) -> impl Iterator<Item = Action> {
    let members = target.order_list.iter().flat_map(|list| list.order_ids);
    let ids = std::iter::once(target.native_id).chain(members.filter(|id| *id != target.native_id));
    let market = MarketId(target.key.0);
    ids.map(ClientOrderId).map(move |client_order_id| match requires_no_fill {
        true => Action::CancelUnfilled { client_order_id, market },
        false => Action::Cancel { client_order_id, market },
    })
}

fn submit_cancel(
    manager: &OrderManager,
    target: &OrderRecord,
    requires_no_fill: bool,
    expires_at_us: u64,
) -> impl Future<Output = OrderResult<OrderKey>> + use<> {
    let (key, mut envelope) = (target.key, manager.submitter.create_envelope(expires_at_us));
    // Only a cancel in the order's own session supersedes it in transit.
    envelope.outlives_switch = target.is_own && !target.has_session;
    let outcome = manager
        .submitter
        .submit_actions(iter_cancels(target, requires_no_fill).collect(), envelope);
    async move { Ok(select_result(&outcome.await, 0).map(|_| key)?) }
}

/// A market order would delay the cancel by a read of the book. A stop's request has another session
/// than the cancel of an unanswered quote needs.
fn is_replaceable(manager: &OrderManager, target: &OrderRecord, order: &OrderRequest) -> bool {
    manager.get_catalog().has_order_options()
        && target.is_accepted
        && target.key.0 == order.listing.id
        && target.terms.as_ref().is_some_and(|terms| terms.side == order.terms.side)
        && order.terms.order_type != OrderType::Market
}

/// The cancel follows the replacement in its request, so that it also executes if that fails.
async fn replace_atomically(
    manager: &SharedManager,
    slot: Slot,
    target: &OrderRecord,
    order: &OrderRequest,
    expires_at_us: u64,
) -> OrderResult<Replacement> {
    slot.let_cancels_pass();
    let prepared = order.prepare_order(manager, &slot, expires_at_us, Some(target.key)).await;
    let (record, envelope, permit) = match raise_ambiguous(prepared)? {
        Ok(prepared) => prepared,
        Err(error) => {
            let outcome = submit_cancel(manager, target, false, expires_at_us);
            drop(slot);
            let cancelled_key = raise_ambiguous(outcome.await)?;
            let placement = cancelled_key.is_ok().then_some(Err(error));
            return Ok(Replacement { cancelled_key, placement });
        }
    };
    let replacement = order.create_action(&record, None, Some(ClientOrderId(target.native_id)));
    let _guard = manager.unanswered_orders.read().await;
    let actions = std::iter::once(replacement).chain(iter_cancels(target, false)).collect();
    let outcome = manager.submitter.submit_actions(actions, envelope);
    drop((slot, permit));
    let ack = outcome.await;
    let cancel_result = select_result(&ack, 0).or_else(|_| select_result(&ack, 1));
    let placement = raise_ambiguous(record_result(manager, &record, select_result(&ack, 0)))?;
    let cancelled_key = cancel_result.map(|_| target.key).map_err(OrderError::from);
    Ok(Replacement { placement: cancelled_key.is_ok().then_some(placement), cancelled_key })
}

/// Cancels all of the account's orders in `market`. Returns those that may have rested.
pub async fn cancel_market_orders(
    manager: &OrderManager,
    slot: Slot,
    market: u16,
    expires_at_us: u64,
) -> OrderResult<BTreeSet<OrderKey>> {
    slot.mark_cancel();
    let (mut keys, mut outcomes) = (BTreeSet::new(), Vec::new());
    let mut submit_cancel = || {
        keys.extend(list_sent_quotes(manager, market)?);
        let action = Action::CancelAll { market: Some(MarketId(market)) };
        let envelope = manager.submitter.create_envelope(expires_at_us);
        // Each session's cancel supersedes only its own orders in transit.
        let stop_envelope = Envelope { outlives_switch: true, ..envelope };
        let envelopes =
            std::iter::once(envelope).chain(envelope.has_session.then_some(stop_envelope));
        outcomes.push(
            envelopes.map(|it| manager.submitter.submit_action(action, it)).collect::<Vec<_>>(),
        );
        OrderResult::Ok(())
    };
    // The resting orders do not wait for a delayed call. The second request covers that call's order.
    if !slot.wait_briefly_for_predecessors().await {
        submit_cancel()?;
        slot.wait_for_predecessors().await;
    }
    submit_cancel()?;
    drop(slot);
    let (mut has_cancelled, mut last_error) = (false, None);
    for session_outcomes in outcomes {
        last_error = None;
        for outcome in session_outcomes {
            let outcome = outcome.await.map_err(OrderError::from);
            has_cancelled |= match &outcome {
                Ok((_, effect)) => *effect != ActionEffect::Cancelled { order_count: 0 },
                Err(error) => error.is_ambiguous(),
            };
            last_error = outcome.err().or(last_error);
        }
    }
    if let Some(error) = last_error {
        // A refusal would deny what the first request may have executed.
        return Err(if has_cancelled {
            OrderError::OutcomeUnknown(error.to_string())
        } else {
            error
        });
    }
    if !has_cancelled {
        return Err(OrderError::UnknownOrder);
    }
    Ok(keys)
}

/// Returns the orders of `market` that rest, or that are submitted and still may.
fn list_sent_quotes(manager: &OrderManager, market: u16) -> OrderResult<Vec<OrderKey>> {
    // A call stores its order before it is sent.
    let records = manager.orders.list_open_records()?;
    let unsent_names = manager.sequencer.list_unsent_names();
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

/// Moves an error to the outer result if its call may have executed.
fn raise_ambiguous<T>(result: OrderResult<T>) -> OrderResult<OrderResult<T>> {
    match result {
        Err(error) if error.is_ambiguous() => Err(error),
        result => Ok(result),
    }
}
