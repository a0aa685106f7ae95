//! Parses and reports one new order.

use std::time::Duration;

use bexley_oms::{
    history::TradeQuery,
    orders::{OrderKey, OrderRecord, OrderTerms, OrderType, PreventionMode, TimeInForce},
    trading::{OrderRequest, compute_stop_cap, wait_for_record},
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
        let order_type: OrderType = parameters.require_enum("type", Code::InvalidOrderType)?;
        refuse_unneeded_parameters(parameters, order_type)?;
        let name =
            take_order_name(parameters, "newClientOrderId")?.unwrap_or_else(create_random_name);
        let stop_price =
            order_type.has_stop_price().then(|| parameters.require::<String>("stopPrice"));
        let stop_price_ticks = stop_price.map(|text| parse_price(&listing, &text?)).transpose()?;
        let quote_quantity: Option<String> = parameters.take("quoteOrderQty")?;
        let quote_tick_lots =
            quote_quantity.as_ref().map(|text| parse_quote_quantity(&listing, text)).transpose()?;
        let terms = OrderTerms {
            quote_quantity,
            has_quote_limit: false,
            stop_price_ticks,
            name,
            side,
            order_type,
            time_in_force: match order_type {
                OrderType::Limit | OrderType::StopLossLimit | OrderType::TakeProfitLimit => {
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
            price_ticks: match order_type.is_market() {
                true => stop_price_ticks.map_or(0, |ticks| compute_stop_cap(&listing, side, ticks)),
                false => parse_price(&listing, &parameters.require::<String>("price")?)?,
            },
        };
        if order_type.has_stop_price() && terms.time_in_force == TimeInForce::Fok {
            return Err(ApiError::new(
                Code::InvalidTimeInForce,
                "Invalid timeInForce: FOK with a stopPrice.",
            ));
        }
        let default_type = match order_type {
            OrderType::Limit | OrderType::Market => ResponseType::Full,
            _ => ResponseType::Ack,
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
        let is_ready = |record: &OrderRecord| {
            // An order for a quote amount has its quantity only once it has closed.
            let has_quantity = !record.terms.as_ref().is_some_and(|terms| terms.has_quote_limit);
            is_ack || (has_quantity && record.totals.final_lots >= matched_lots)
        };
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

pub fn create_random_name() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

fn refuse_unneeded_parameters(parameters: &Parameters, order_type: OrderType) -> ApiResult<()> {
    let names: &[&str] = match order_type {
        OrderType::Limit | OrderType::StopLossLimit | OrderType::TakeProfitLimit => {
            &["quoteOrderQty"]
        }
        OrderType::StopLoss | OrderType::TakeProfit => &["timeInForce", "price", "quoteOrderQty"],
        OrderType::LimitMaker => &["timeInForce", "quoteOrderQty"],
        OrderType::Market if parameters.0.contains_key("quantity") => {
            &["timeInForce", "price", "quoteOrderQty"]
        }
        OrderType::Market => &["timeInForce", "price"],
    };
    let stop_price = (!order_type.has_stop_price()).then_some(&"stopPrice");
    names.iter().chain(stop_price).find(|name| parameters.0.contains_key(**name)).map_or(
        Ok(()),
        |name| {
            let message = format!("Parameter '{name}' sent when not required.");
            Err(ApiError::new(Code::ParameterNotRequired, message))
        },
    )
}
