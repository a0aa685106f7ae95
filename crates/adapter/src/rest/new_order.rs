//! Parses, sends and reports one new order.

use std::{sync::Arc, time::Duration};

use bexley_client::ClientError;
use bexley_types::{Action, ActionEffect, ActionError, MarketId, OrderEffect};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};

use super::account::take_order_name;
use crate::{
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    history::TradeQuery,
    orders::*,
    parameters::Parameters,
    sequencer::Slot,
    state::AdapterState,
    time::{TimeUnit, get_time_us},
};

/// How long a response waits for fills to become final.
pub const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const BASIS_POINTS_PER_UNIT: u128 = 10_000;

pub struct OrderRequest {
    pub listing: Arc<Listing>,
    /// A `MARKET` order has no price until it is placed.
    terms: OrderTerms,
    response_type: ResponseType,
}

impl OrderRequest {
    pub fn take_parameters(state: &AdapterState, parameters: &mut Parameters) -> ApiResult<Self> {
        let listing = state.take_listing(parameters)?;
        let side = parameters.require_enum("side", Code::InvalidSide)?;
        let order_type = parameters.require_enum("type", Code::InvalidOrderType)?;
        if parameters.0.contains_key("quoteOrderQty") {
            let message = "Quote order qty market orders are not support for this symbol.";
            return Err(ApiError::new(Code::NewOrderRejected, message));
        }
        refuse_unneeded_parameters(parameters, order_type)?;
        let name = take_order_name(parameters, "newClientOrderId")?
            .unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        let terms = OrderTerms {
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
            quantity_lots: listing.parse_quantity(&parameters.require::<String>("quantity")?)?,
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
        Ok(Self { listing, terms, response_type })
    }

    /// Returns the order's key and the lots that it matched at once.
    pub async fn place_order(
        &self,
        state: &AdapterState,
        slot: Slot,
        expires_at_us: u64,
        replaced_key: Option<OrderKey>,
    ) -> ApiResult<(OrderKey, u64)> {
        state.check_synced()?;
        let mut terms = self.terms.clone();
        if terms.order_type == OrderType::Market {
            let lifetime = Duration::from_micros(expires_at_us.saturating_sub(get_time_us()));
            let price_cap = timeout(lifetime, compute_price_cap(state, &self.listing, terms.side));
            terms.price_ticks = price_cap.await.map_err(|_| ApiError::for_receive_window())??;
        }
        let (market, book_generation) = (self.listing.id, state.client.get_book_generation());
        let placement = Placement {
            market,
            terms: terms.clone(),
            expires_at_us,
            book_generation,
            replaced_key,
        };
        let key = state.orders.insert_order(placement)?.key;
        state.orders.sync_to_disk().await?;
        slot.wait_for_predecessors().await;
        let outcome = state.submit_action(Action::Place(terms.to_new_order(key)), expires_at_us);
        drop(slot);
        let (book_state, matched_lots, log_height) = match outcome.await {
            Ok((log_height, ActionEffect::Order(effect))) => {
                (self.get_book_state(effect), effect.filled_lots, log_height)
            }
            Ok(_) => return Err(ClientError::UnexpectedResponse { expected: "an order" }.into()),
            // Binance reports this as an expired order.
            Err(ClientError::Action(ActionError::FokNotFillable)) => (BookState::Ended, 0, 0),
            Err(error) => return Err(record_failure(state, key, error.into())),
        };
        state.orders.update_record(key, |record| {
            record.advance_state(book_state, matched_lots, log_height)
        })?;
        Ok((key, matched_lots))
    }

    fn get_book_state(&self, effect: OrderEffect) -> BookState {
        match effect.resting_lots {
            1.. => BookState::Resting,
            0 if effect.filled_lots == self.terms.quantity_lots => BookState::Ended,
            0 => BookState::Cancelled,
        }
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
        let fills = query.list_fills(&state.gateway).await?;
        Ok(fills
            .iter()
            .map(|fill| OwnFill::new(fill, account).format_order_fill(&self.listing))
            .collect())
    }
}

fn refuse_unneeded_parameters(parameters: &Parameters, order_type: OrderType) -> ApiResult<()> {
    let names: &[&str] = match order_type {
        OrderType::Limit => &[],
        OrderType::LimitMaker => &["timeInForce"],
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
    state.orders.update_record(key, update).err().unwrap_or(error)
}

async fn compute_price_cap(
    state: &AdapterState,
    listing: &Listing,
    side: OrderSide,
) -> ApiResult<u64> {
    let (_, book) = state.client.get_order_book(MarketId(listing.id), 1).await?;
    let level = book.and_then(|book| {
        if side == OrderSide::Buy { book.asks } else { book.bids }.first().copied()
    });
    let best_ticks = level
        .ok_or_else(|| ApiError::new(Code::NoDepth, "No orders on book for symbol."))?
        .price_ticks;
    let slippage =
        u128::from(best_ticks) * u128::from(state.max_slippage_bps) / BASIS_POINTS_PER_UNIT;
    let slippage_ticks = u64::try_from(slippage).unwrap_or(u64::MAX);
    Ok(match side {
        OrderSide::Buy => {
            best_ticks.saturating_add(slippage_ticks).min(listing.market.max_price_ticks)
        }
        OrderSide::Sell => best_ticks.saturating_sub(slippage_ticks).max(1),
    })
}

/// Returns the record once it is ready or final, or as it is at `deadline`.
pub async fn wait_for_record(
    state: &AdapterState,
    key: OrderKey,
    deadline: Instant,
    is_ready: impl Fn(&OrderRecord) -> bool,
) -> ApiResult<OrderRecord> {
    let mut changes = state.orders.changes.subscribe();
    loop {
        let record = state.orders.find_record(key)?.expect("a record is never deleted");
        if is_ready(&record)
            || !record.is_open()
            || timeout_at(deadline, changes.changed()).await.is_err()
        {
            return Ok(record);
        }
    }
}
