//! Stores and sends one new order.

use std::{sync::Arc, time::Duration};

use bexley_client::ClientError;
use bexley_types::{
    Action, ActionEffect, ActionError, Amount, ClientOrderId, MarketId, MarketStatus, NewOrder,
    OrderEffect, OrderOptions, RequestAck,
};
use tokio::time::timeout;

use super::market_order::{find_band_edge, has_quote_limit, is_within_cap, resolve_market_order};
use crate::{
    cancel_switch::{
        QuotePermit, acquire_quote_permit, prepare_stop, wait_for_ended_countdowns, wait_for_switch,
    },
    catalog::Listing,
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::{BookState, ListMembership, OrderKey, OrderRecord, OrderTerms, OrderType, Placement},
    sequencer::Slot,
    submitter::Envelope,
};

#[derive(Clone)]
pub struct OrderRequest {
    pub listing: Arc<Listing>,
    /// A market order has no price until it is placed, and with `quote_tick_lots` no quantity.
    pub terms: OrderTerms,
    pub quote_tick_lots: Option<u128>,
}

impl OrderRequest {
    /// Applies the limits that the matchers would, to the current state.
    pub async fn check_filters(&self, manager: &OrderManager) -> OrderResult<()> {
        let catalog = manager.refresh_catalog().await?;
        let (listing, mut terms) = (&catalog.listings[&self.listing.id], self.terms.clone());
        let market = MarketId(listing.id);
        if listing.market.status != MarketStatus::Open {
            return Err(ActionError::MarketNotOpen { market }.into());
        } else if terms.order_type == OrderType::Market {
            resolve_market_order(manager, listing, &mut terms, self.quote_tick_lots).await?;
        }
        let NewOrder { side, price_ticks, quantity_lots, .. } = terms.to_new_order((market.0, 0));
        listing.check_notional(price_ticks, quantity_lots)?;
        let max_quantity_lots = manager.read_key_limits().await?(market.0);
        if quantity_lots > max_quantity_lots {
            return Err(ActionError::KeyLimitExceeded { market, max_quantity_lots }.into());
        }
        let book = manager.client.get_median_order_book(market, 1).await?;
        match book.and_then(|book| find_band_edge(manager, listing, &book, side)) {
            Some(edge_ticks)
                if terms.stop_price_ticks.is_none()
                    && !is_within_cap(side, price_ticks, edge_ticks) =>
            {
                Err(ActionError::OutsidePriceBand { edge_ticks }.into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the order's key and the lots that it matched at once.
    pub async fn place_order(
        &self,
        manager: &SharedManager,
        slot: Slot,
        expires_at_us: u64,
        replaced_key: Option<OrderKey>,
    ) -> OrderResult<(OrderKey, u64)> {
        let (record, envelope, permit) =
            self.prepare_order(manager, &slot, expires_at_us, replaced_key).await?;
        let _guard = manager.unanswered_orders.read().await;
        let outcome =
            manager.submitter.submit_action(self.create_action(&record, None, None), envelope);
        drop((slot, permit));
        record_result(manager, &record, outcome.await)
    }

    /// Stores the order, and waits until it may be sent.
    pub(super) async fn prepare_order<'a>(
        &self,
        manager: &'a SharedManager,
        slot: &Slot,
        expires_at_us: u64,
        replaced_key: Option<OrderKey>,
    ) -> OrderResult<(OrderRecord, Envelope, Option<QuotePermit<'a>>)> {
        let (record, mut envelope) =
            self.store_order(manager, slot, expires_at_us, replaced_key, None).await?;
        let key = record.key;
        manager.orders.sync_to_disk().await;
        slot.wait_for_predecessors().await;
        let mut permit = None;
        if record.is_own_quote() {
            let trigger_us = wait_for_switch(manager, envelope).await;
            let trigger_us = trigger_us.map_err(|error| record_failure(manager, key, error))?;
            let acquired = acquire_quote_permit(manager, key.0).await;
            permit = Some(acquired.map_err(|error| record_failure(manager, key, error))?);
            envelope.requires_switch = trigger_us.is_some();
            // The order must not execute after its switch has fired.
            if let Some(trigger_us) = trigger_us.filter(|time_us| *time_us < expires_at_us) {
                envelope.expires_at_us = trigger_us;
                manager.orders.update_record(key, |it| it.lookup_time_us = Some(trigger_us))?;
            }
        } else if record.is_own_stop() {
            let prepared = prepare_stop(manager, key.0, expires_at_us).await;
            permit = Some(prepared.map_err(|error| record_failure(manager, key, error))?);
        }
        Ok((record, envelope, permit))
    }

    /// A stop or an order of a list must outlive the adapter, so it is in a session that only a countdown arms.
    pub(super) async fn store_order(
        &self,
        manager: &SharedManager,
        slot: &Slot,
        expires_at_us: u64,
        replaced_key: Option<OrderKey>,
        list: Option<ListMembership>,
    ) -> OrderResult<(OrderRecord, Envelope)> {
        manager.check_synced()?;
        let mut terms = self.terms.clone();
        if terms.order_type == OrderType::Market {
            let lifetime = Duration::from_micros(
                expires_at_us.saturating_sub(manager.client.get_log_time().0),
            );
            let resolve = async {
                // Its cap is the last level that it needs, so the book must reflect earlier orders.
                if self.quote_tick_lots.is_some() && !has_quote_limit(manager, terms.side) {
                    slot.wait_for_predecessors().await;
                    wait_for_earlier_orders(manager, slot).await?;
                }
                resolve_market_order(manager, &self.listing, &mut terms, self.quote_tick_lots).await
            };
            timeout(lifetime, resolve).await.map_err(|_| OrderError::Expired)??;
        }
        let mut envelope = manager.submitter.create_envelope(expires_at_us);
        envelope.outlives_switch = terms.stop_price_ticks.is_some() || list.is_some();
        if envelope.outlives_switch {
            wait_for_ended_countdowns(manager, expires_at_us).await?;
        }
        let placement = Placement {
            market: self.listing.id,
            terms,
            expires_at_us,
            book_generation: envelope.book_generation,
            has_session: envelope.has_session && !envelope.outlives_switch,
            replaced_key,
            list,
        };
        Ok((manager.orders.insert_order(placement)?, envelope))
    }

    pub(super) fn create_action(
        &self,
        record: &OrderRecord,
        oco_with: Option<ClientOrderId>,
        replaces: Option<ClientOrderId>,
    ) -> Action {
        let terms = record.terms.as_ref().expect("store_order stored the terms");
        let atoms_per_tick_lot = self.listing.market.quote_atoms_per_tick_lot;
        let max_quote_atoms = (self.quote_tick_lots.filter(|_| terms.has_quote_limit))
            .map(|tick_lots| Amount(tick_lots as u64 * atoms_per_tick_lot));
        let options =
            OrderOptions { trigger: terms.get_trigger(), oco_with, replaces, max_quote_atoms };
        Action::create_placement(terms.to_new_order(record.key), options)
    }
}

/// Returns the order log height and the effect of the action at `index`.
pub(super) fn select_result(
    ack: &Result<RequestAck, ClientError>,
    index: usize,
) -> Result<(u64, ActionEffect), ClientError> {
    let ack = ack.as_ref().map_err(Clone::clone)?;
    Ok((ack.log_height.0, ack.results[index]?))
}

/// Returns the order's key and the lots that it matched at once.
pub(super) fn record_result(
    manager: &OrderManager,
    OrderRecord { key, terms, .. }: &OrderRecord,
    outcome: Result<(u64, ActionEffect), ClientError>,
) -> OrderResult<(OrderKey, u64)> {
    let (book_state, matched_lots, log_height) = match outcome {
        Ok((log_height, effect)) => {
            let (effect, terms) = (effect.get_order_effect().zip(terms.as_ref()))
                .ok_or(ClientError::UnexpectedResponse { expected: "an order" })?;
            (get_book_state(effect, terms), effect.filled_lots, log_height)
        }
        // It counts as an order that expired unfilled.
        Err(ClientError::Action(ActionError::FokNotFillable)) => (BookState::Ended, 0, 0),
        Err(error) => {
            if matches!(error, ClientError::Action(ActionError::SwitchNotArmed)) {
                manager.switch.record_absent_switch();
            }
            return Err(record_failure(manager, *key, error.into()));
        }
    };
    manager
        .orders
        .update_record(*key, |it| it.advance_state(book_state, matched_lots, log_height))?;
    Ok((*key, matched_lots))
}

/// After an ambiguous failure, the record stays open until the tracker resolves it.
pub(super) fn record_failure(
    manager: &OrderManager,
    key: OrderKey,
    error: OrderError,
) -> OrderError {
    if error.is_ambiguous() {
        return error;
    }
    let update = |record: &mut OrderRecord| record.advance_state(BookState::Rejected, 0, 0);
    manager.orders.update_record(key, update).map_or_else(OrderError::from, |()| error)
}

fn get_book_state(effect: OrderEffect, terms: &OrderTerms) -> BookState {
    match effect.resting_lots {
        1.. => BookState::Resting,
        0 if effect.filled_lots == terms.quantity_lots => BookState::Ended,
        // Only its view has its final quantity.
        0 if terms.has_quote_limit => BookState::Resting,
        0 => BookState::Cancelled,
    }
}

/// Fails once it delays a cancel, because the matchers may refuse those orders until they expire.
async fn wait_for_earlier_orders(manager: &OrderManager, slot: &Slot) -> OrderResult<()> {
    const MAX_CANCEL_DELAY: Duration = Duration::from_secs(1);
    let mut guard = std::pin::pin!(manager.unanswered_orders.write());
    while timeout(MAX_CANCEL_DELAY, &mut guard).await.is_err() {
        if slot.has_later_cancel() {
            let message =
                "An earlier order is unanswered and a cancel waits, so the order was not sent.";
            return Err(OrderError::Busy(message.into()));
        }
    }
    Ok(())
}
