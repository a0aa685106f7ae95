//! Parses and reports one new order.

use std::time::Duration;

use bexley_oms::{
    history::TradeQuery,
    orders::{OrderKey, OrderRecord, OrderTerms, OrderType, PreventionMode, TimeInForce},
    trading::{OrderRequest, wait_for_record},
};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::account::take_order_name;
use crate::{
    decimals::{parse_price, parse_quantity, parse_quote_quantity},
    enums::ResponseType,
    error::{ApiError, ApiResult, Code},
    parameters::Parameters,
    reports::{FormatOrder, OwnFill},
    state::AdapterState,
    time::TimeUnit,
};

/// How long a response waits for fills to become final.
pub const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct NewOrderCall {
    pub request: OrderRequest,
    response_type: ResponseType,
}

impl NewOrderCall {
    pub fn take_parameters(state: &AdapterState, parameters: &mut Parameters) -> ApiResult<Self> {
        let listing = state.take_listing(parameters)?;
        let side = parameters.require_enum("side", Code::InvalidSide)?;
        let order_type = parameters.require_enum("type", Code::InvalidOrderType)?;
        refuse_unneeded_parameters(parameters, order_type)?;
        let name = take_order_name(parameters, "newClientOrderId")?
            .unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        let quote_quantity: Option<String> = parameters.take("quoteOrderQty")?;
        let quote_tick_lots =
            quote_quantity.as_ref().map(|text| parse_quote_quantity(&listing, text)).transpose()?;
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
                None => parse_quantity(&listing, &parameters.require::<String>("quantity")?)?,
            },
            price_ticks: match order_type {
                OrderType::Market => 0,
                _ => parse_price(&listing, &parameters.require::<String>("price")?)?,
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
        Ok(Self { request: OrderRequest { listing, terms, quote_tick_lots }, response_type })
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
            wait_for_record(&state.manager, key, Instant::now() + SETTLEMENT_TIMEOUT, is_ready)
                .await?;
        let time = unit.convert_time(record.created_us);
        if is_ack {
            return Ok(json!({
                "symbol": self.request.listing.symbol, "orderId": key.1, "orderListId": -1,
                "clientOrderId": self.request.terms.name, "transactTime": time,
            }));
        }
        let mut response =
            record.format_order(&self.request.listing, unit, json!({ "transactTime": time }));
        // The order has executed, so a failure to read its fills only omits them.
        if self.response_type == ResponseType::Full
            && let Ok(fills) = self.list_fills(state, &record).await
        {
            response["fills"] = fills;
        }
        Ok(response)
    }

    async fn list_fills(&self, state: &AdapterState, record: &OrderRecord) -> ApiResult<Value> {
        let (market, account) = (self.request.listing.id, state.manager.account);
        let query =
            TradeQuery { market, account: Some(account), limit: usize::MAX, ..Default::default() };
        let Some(query) = query.select_order(record) else { return Ok(json!([])) };
        let mut items = Vec::new();
        for fill in query.list_fills(&state.manager.gateway).await? {
            let trade_id = state.manager.resolve_trade_id(&self.request.listing, &fill).await?;
            items.push(
                OwnFill::new(&fill, account).format_order_fill(&self.request.listing, trade_id),
            );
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
