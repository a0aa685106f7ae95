//! Parses, sends and reports one new order.

use std::{sync::Arc, time::Duration};

use bexley_client::ClientError;
use bexley_types::{
    Action, ActionEffect, ActionError, MarketId, MarketStatus, NewOrder, OrderEffect,
};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};

use super::{
    account::take_order_name,
    market_order::{find_band_edge, is_within_cap, resolve_market_order},
};
use crate::{
    cancel_switch::wait_for_switch,
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    history::TradeQuery,
    orders::*,
    parameters::Parameters,
    sequencer::Slot,
    state::{AdapterState, SharedState},
    time::TimeUnit,
};

/// How long a response waits for fills to become final.
pub const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct OrderRequest {
    pub listing: Arc<Listing>,
    /// A `MARKET` order has no price until it is placed, and with `quote_tick_lots` no quantity.
    terms: OrderTerms,
    quote_tick_lots: Option<u128>,
    response_type: ResponseType,
}

impl OrderRequest {
    pub fn take_parameters(state: &AdapterState, parameters: &mut Parameters) -> ApiResult<Self> {
        let listing = state.take_listing(parameters)?;
        let side = parameters.require_enum("side", Code::InvalidSide)?;
        let order_type = parameters.require_enum("type", Code::InvalidOrderType)?;
        refuse_unneeded_parameters(parameters, order_type)?;
        let name = take_order_name(parameters, "newClientOrderId")?
            .unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        let quote_quantity: Option<String> = parameters.take("quoteOrderQty")?;
        let quote_tick_lots =
            quote_quantity.as_ref().map(|text| listing.parse_quote_quantity(text)).transpose()?;
        let terms = OrderTerms {
            quote_quantity,
            name,
            side,
            order_type,
            time_in_force: match order_type {
                OrderType::Limit => {
                    parameters.require_enum("timeInForce", Code::InvalidTimeInForce)?
                }
                _ => TimeInForce::Gtc,
            },
            prevention_mode: parameters
                .take_enum("selfTradePreventionMode", Code::InvalidParameter)?
                .unwrap_or(PreventionMode::ExpireMaker),
            quantity_lots: match quote_tick_lots {
                Some(_) => 0,
                None => listing.parse_quantity(&parameters.require::<String>("quantity")?)?,
            },
            price_ticks: match order_type {
                OrderType::Market => 0,
                _ => listing.parse_price(&parameters.require::<String>("price")?)?,
            },
        };
        let default_type = if order_type == OrderType::LimitMaker {
            ResponseType::Ack
        } else {
            ResponseType::Full
        };
        let response_type = parameters
            .take_enum("newOrderRespType", Code::InvalidParameter)?
            .unwrap_or(default_type);
        Ok(Self { listing, terms, quote_tick_lots, response_type })
    }

    pub fn get_name(&self) -> &str {
        &self.terms.name
    }

    /// Applies the filters of `exchangeInfo` that the matchers would, to the current state.
    pub async fn check_filters(&self, state: &AdapterState) -> ApiResult<()> {
        let catalog = state.refresh_catalog().await?;
        let (listing, mut terms) = (&catalog.listings[&self.listing.id], self.terms.clone());
        let market = MarketId(listing.id);
        if listing.market.status != MarketStatus::Open {
            return Err(ActionError::MarketNotOpen { market }.into());
        } else if terms.order_type == OrderType::Market {
            resolve_market_order(state, listing, &mut terms, self.quote_tick_lots).await?;
        }
        let NewOrder { side, price_ticks, quantity_lots, .. } = terms.to_new_order((market.0, 0));
        listing.check_notional(price_ticks, quantity_lots)?;
        let max_quantity_lots = state.read_key_limits().await?(market.0);
        if quantity_lots > max_quantity_lots {
            return Err(ActionError::KeyLimitExceeded { market, max_quantity_lots }.into());
        }
        let book = state.client.get_median_order_book(market, 1).await?;
        match book.and_then(|book| find_band_edge(state, listing, &book, side)) {
            Some(edge_ticks) if !is_within_cap(side, price_ticks, edge_ticks) => {
                Err(ActionError::OutsidePriceBand { edge_ticks }.into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the order's key and the lots that it matched at once.
    pub async fn place_order(
        &self,
        state: &SharedState,
        slot: Slot,
        expires_at_us: u64,
        replaced_key: Option<OrderKey>,
    ) -> ApiResult<(OrderKey, u64)> {
        state.check_synced()?;
        let mut terms = self.terms.clone();
        if terms.order_type == OrderType::Market {
            let lifetime =
                Duration::from_micros(expires_at_us.saturating_sub(state.client.get_log_time().0));
            let resolve = async {
                // Its cap is the last level that it needs, so the book must reflect earlier orders.
                if self.quote_tick_lots.is_some() {
                    slot.wait_for_predecessors().await;
                    wait_for_earlier_orders(state, &slot).await?;
                }
                resolve_market_order(state, &self.listing, &mut terms, self.quote_tick_lots).await
            };
            timeout(lifetime, resolve).await.map_err(|_| ApiError::for_receive_window())??;
        }
        let mut envelope = state.submitter.create_envelope(expires_at_us);
        let placement = Placement {
            market: self.listing.id,
            terms: terms.clone(),
            expires_at_us,
            book_generation: envelope.book_generation,
            has_session: envelope.has_session,
            replaced_key,
        };
        let record = state.orders.insert_order(placement)?;
        let key = record.key;
        state.orders.sync_to_disk().await;
        slot.wait_for_predecessors().await;
        if !record.is_immediate() {
            let trigger_us = wait_for_switch(state, envelope).await;
            let trigger_us = trigger_us.map_err(|error| record_failure(state, key, error))?;
            envelope.requires_switch = trigger_us.is_some();
            // The order must not execute after its switch has fired.
            if let Some(trigger_us) = trigger_us.filter(|time_us| *time_us < expires_at_us) {
                envelope.expires_at_us = trigger_us;
                state.orders.update_record(key, |it| it.lookup_time_us = Some(trigger_us))?;
            }
        }
        let _guard = state.unanswered_orders.read().await;
        let action = Action::Place(terms.to_new_order(key));
        let outcome = state.submitter.submit_action(action, envelope);
        drop(slot);
        let (book_state, matched_lots, log_height) = match outcome.await {
            Ok((log_height, ActionEffect::Order(effect))) => {
                (get_book_state(effect, terms.quantity_lots), effect.filled_lots, log_height)
            }
            Ok(_) => return Err(ClientError::UnexpectedResponse { expected: "an order" }.into()),
            // Binance reports this as an expired order.
            Err(ClientError::Action(ActionError::FokNotFillable)) => (BookState::Ended, 0, 0),
            Err(error) => {
                if matches!(error, ClientError::Action(ActionError::SwitchNotArmed)) {
                    state.switch.record_absent_switch();
                }
                return Err(record_failure(state, key, error.into()));
            }
        };
        state.orders.update_record(key, |record| {
            record.advance_state(book_state, matched_lots, log_height)
        })?;
        Ok((key, matched_lots))
    }

    pub async fn create_response(
        &self,
        state: &AdapterState,
        (key, matched_lots): (OrderKey, u64),
        unit: TimeUnit,
    ) -> ApiResult<Value> {
        let is_ack = self.response_type == ResponseType::Ack;
        let is_ready = |record: &OrderRecord| is_ack || record.totals.final_lots >= matched_lots;
        let record =
            wait_for_record(state, key, Instant::now() + SETTLEMENT_TIMEOUT, is_ready).await?;
        let time = unit.convert_time(record.created_us);
        if is_ack {
            return Ok(json!({
                "symbol": self.listing.symbol, "orderId": key.1, "orderListId": -1,
                "clientOrderId": self.terms.name, "transactTime": time,
            }));
        }
        let mut response =
            record.format_order(&self.listing, unit, json!({ "transactTime": time }));
        // The order has executed, so a failure to read its fills only omits them.
        if self.response_type == ResponseType::Full
            && let Ok(fills) = self.list_fills(state, &record).await
        {
            response["fills"] = fills;
        }
        Ok(response)
    }

    async fn list_fills(&self, state: &AdapterState, record: &OrderRecord) -> ApiResult<Value> {
        let (market, account) = (self.listing.id, state.account);
        let query =
            TradeQuery { market, account: Some(account), limit: usize::MAX, ..Default::default() };
        let Some(query) = query.select_order(record) else { return Ok(json!([])) };
        let mut items = Vec::new();
        for fill in query.list_fills(&state.gateway).await? {
            let trade_id = state.resolve_trade_id(&self.listing, &fill).await?;
            items.push(OwnFill::new(&fill, account).format_order_fill(&self.listing, trade_id));
        }
        Ok(items.into())
    }
}

fn refuse_unneeded_parameters(parameters: &Parameters, order_type: OrderType) -> ApiResult<()> {
    let names: &[&str] = match order_type {
        OrderType::Limit => &["quoteOrderQty"],
        OrderType::LimitMaker => &["timeInForce", "quoteOrderQty"],
        OrderType::Market if parameters.0.contains_key("quantity") => {
            &["timeInForce", "price", "quoteOrderQty"]
        }
        OrderType::Market => &["timeInForce", "price"],
    };
    names.iter().find(|name| parameters.0.contains_key(**name)).map_or(Ok(()), |name| {
        let message = format!("Parameter '{name}' sent when not required.");
        Err(ApiError::new(Code::ParameterNotRequired, message))
    })
}

/// After an ambiguous failure, the record stays open until the tracker resolves it.
fn record_failure(state: &AdapterState, key: OrderKey, error: ApiError) -> ApiError {
    if error.is_ambiguous() {
        return error;
    }
    let update = |record: &mut OrderRecord| record.advance_state(BookState::Rejected, 0, 0);
    state.orders.update_record(key, update).map_or_else(ApiError::from, |()| error)
}

fn get_book_state(effect: OrderEffect, quantity_lots: u64) -> BookState {
    match effect.resting_lots {
        1.. => BookState::Resting,
        0 if effect.filled_lots == quantity_lots => BookState::Ended,
        0 => BookState::Cancelled,
    }
}

/// Returns the record once it is ready or final, or as it is at `deadline`.
pub async fn wait_for_record(
    state: &AdapterState,
    key: OrderKey,
    deadline: Instant,
    is_ready: impl Fn(&OrderRecord) -> bool,
) -> ApiResult<OrderRecord> {
    loop {
        let (record, changes) = state.orders.watch_record(key)?;
        let Some(mut changes) = changes.filter(|_| !is_ready(&record)) else { return Ok(record) };
        if timeout_at(deadline, changes.changed()).await.is_err() {
            return Ok(record);
        }
    }
}

/// Fails once it delays a cancel, because the matchers may refuse those orders until they expire.
async fn wait_for_earlier_orders(state: &AdapterState, slot: &Slot) -> ApiResult<()> {
    const MAX_CANCEL_DELAY: Duration = Duration::from_secs(1);
    let mut guard = std::pin::pin!(state.unanswered_orders.write());
    while timeout(MAX_CANCEL_DELAY, &mut guard).await.is_err() {
        if slot.has_later_cancel() {
            let message =
                "An earlier order is unanswered and a cancel waits, so the order was not sent.";
            return Err(ApiError::new(Code::ServerBusy, message));
        }
    }
    Ok(())
}
