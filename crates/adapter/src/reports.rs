//! Orders and the account's trades in Binance's JSON.

use bexley_api::{Fill, Side};
use bexley_oms::{
    catalog::{Listing, ZERO, format_atoms},
    orders::{BookState, Execution, OrderEvent, OrderRecord, OrderStatus, get_tick_lots},
};
use bexley_types::FeeRates;
use serde_json::{Value, json};

use crate::{error::ApiResult, state::AdapterState, time::TimeUnit};

/// The account's side of a fill.
pub struct OwnFill<'a> {
    fill: &'a Fill,
    is_maker: bool,
    is_buyer: bool,
}

impl<'a> OwnFill<'a> {
    pub fn new(fill: &'a Fill, account: u32) -> Self {
        let is_maker = fill.maker_account == account;
        let is_buyer = matches!(fill.taker_side, Side::Buy) != is_maker;
        Self { fill, is_maker, is_buyer }
    }

    /// Returns the fee and its asset, which is the one that the account receives. A rebate is
    /// negative, and in the asset that the account pays.
    fn format_commission<'b>(&self, listing: &'b Listing) -> (String, &'b str) {
        let Fill { price_ticks, quantity_lots, maker_fee_ppm, taker_fee_ppm, .. } = *self.fill;
        let base = (&listing.base, listing.market.compute_base_amount(quantity_lots.0));
        let quote =
            (&listing.quote, listing.market.compute_quote_amount(price_ticks.0, quantity_lots.0));
        let (to_maker, to_taker) =
            if self.is_buyer == self.is_maker { (base, quote) } else { (quote, base) };
        let fees = FeeRates { maker_ppm: maker_fee_ppm, taker_ppm: taker_fee_ppm }
            .compute_fees(to_maker.1.unwrap_or_default(), to_taker.1.unwrap_or_default());
        let (sign, amount, asset) = match self.is_maker {
            false => ("", fees.taker_fee, to_taker.0),
            true if fees.maker_rebate.0 > 0 => ("-", fees.maker_rebate, to_taker.0),
            true => ("", fees.maker_fee, to_maker.0),
        };
        (format!("{sign}{}", format_atoms(amount.0, asset)), &asset.symbol)
    }

    /// An item of a `FULL` order response's `fills`.
    pub fn format_order_fill(&self, listing: &Listing, trade_id: u64) -> Value {
        let (commission, asset) = self.format_commission(listing);
        json!({
            "price": listing.format_price(self.fill.price_ticks.0),
            "qty": listing.format_quantity(self.fill.quantity_lots.0),
            "commission": commission, "commissionAsset": asset, "tradeId": trade_id,
        })
    }

    /// An item of `myTrades`.
    pub fn format_trade(
        &self,
        listing: &Listing,
        trade_id: u64,
        (order_id, list_id): (u64, Option<u64>),
        unit: TimeUnit,
    ) -> Value {
        let (commission, asset) = self.format_commission(listing);
        json!({
            "symbol": listing.symbol, "id": trade_id, "orderId": order_id,
            "orderListId": format_list_id(list_id), "price": listing.format_price(self.fill.price_ticks.0),
            "qty": listing.format_quantity(self.fill.quantity_lots.0),
            "quoteQty": listing.format_quote_amount(get_tick_lots(self.fill)),
            "commission": commission, "commissionAsset": asset, "time": unit.convert_time(self.fill.time_us.0),
            "isBuyer": self.is_buyer, "isMaker": self.is_maker, "isBestMatch": true,
        })
    }
}

pub trait FormatOrder {
    /// The fields that every order response has, and then `extra_fields`.
    fn format_order(&self, listing: &Listing, unit: TimeUnit, extra_fields: Value) -> Value;

    /// The form of `GET /order`, `/openOrders` and `/allOrders`.
    fn format_query_result(&self, listing: &Listing, unit: TimeUnit) -> Value;

    /// The response to an executed cancel. Earlier fills of an open order are not final yet.
    fn format_cancellation(&self, listing: &Listing, unit: TimeUnit) -> Value;
}

impl FormatOrder for OrderRecord {
    fn format_order(&self, listing: &Listing, unit: TimeUnit, extra_fields: Value) -> Value {
        let Some(terms) = &self.terms else { return Value::Null };
        let price_ticks = if terms.order_type.is_market() { 0 } else { terms.price_ticks };
        let mut order = json!({
            "symbol": listing.symbol, "orderId": self.key.1, "orderListId": format_list_id(self.get_list_id()),
            "clientOrderId": terms.name, "price": listing.format_price(price_ticks),
            "origQty": listing.format_quantity(terms.quantity_lots),
            "executedQty": listing.format_quantity(self.totals.settled_lots),
            "cummulativeQuoteQty": listing.format_quote_amount(self.totals.settled_tick_lots),
            "origQuoteOrderQty": terms.quote_quantity.as_deref().unwrap_or(ZERO),
            "status": self.get_status(), "timeInForce": terms.time_in_force,
            "type": terms.order_type, "side": terms.side, "workingTime": self.get_working_us().map_or(json!(-1), |time| json!(unit.convert_time(time))),
            "selfTradePreventionMode": terms.prevention_mode,
        });
        terms
            .stop_price_ticks
            .inspect(|ticks| order["stopPrice"] = json!(listing.format_price(*ticks)));
        merge_objects(order, extra_fields)
    }

    fn format_query_result(&self, listing: &Listing, unit: TimeUnit) -> Value {
        let fields = json!({
            "icebergQty": ZERO, "time": unit.convert_time(self.created_us),
            "updateTime": unit.convert_time(self.updated_us), "isWorking": self.get_working_us().is_some(),
        });
        merge_objects(json!({ "stopPrice": ZERO }), self.format_order(listing, unit, fields))
    }

    fn format_cancellation(&self, listing: &Listing, unit: TimeUnit) -> Value {
        let status = if self.is_open() { OrderStatus::PendingCancel } else { self.get_status() };
        let name = self.terms.as_ref().map(|terms| &terms.name);
        let fields = json!({
            "origClientOrderId": name, "clientOrderId": self.cancel_name.as_ref().or(name),
            "transactTime": unit.convert_time(self.updated_us), "status": status,
        });
        self.format_order(listing, unit, fields)
    }
}

pub async fn format_execution_report(
    event: &OrderEvent,
    listing: &Listing,
    state: &AdapterState,
    unit: TimeUnit,
) -> ApiResult<Value> {
    let OrderEvent { execution_id, execution, status, record } = event;
    let order = record.format_order(listing, unit, Value::Null);
    let [created, updated] =
        [record.created_us, record.updated_us].map(|time| unit.convert_time(time));
    let working_us = record.get_working_us();
    let report = json!({
        "e": "executionReport", "E": unit.get_current_time(), "T": updated, "s": listing.symbol,
        "c": order["clientOrderId"], "C": "", "S": order["side"], "o": order["type"],
        "f": order["timeInForce"], "q": order["origQty"], "p": order["price"], "P": order["stopPrice"].as_str().unwrap_or(ZERO), "F": ZERO,
        "g": order["orderListId"], "X": status, "r": "NONE", "i": record.key.1, "z": order["executedQty"],
        "Z": order["cummulativeQuoteQty"], "l": ZERO, "L": ZERO, "Y": ZERO, "n": "0", "N": null,
        "t": -1, "I": execution_id, "w": record.book_state == BookState::Resting && working_us.is_some(), "m": false, "M": false,
        "O": created, "W": order["workingTime"], "Q": order["origQuoteOrderQty"],
        "V": order["selfTradePreventionMode"],
    });
    let fields = match execution {
        Execution::New => {
            json!({ "x": "NEW", "T": working_us.map_or(created, |time| unit.convert_time(time)) })
        }
        Execution::Amended { previous_name } => json!({ "x": "REPLACED", "C": previous_name }),
        Execution::Closed if *status == OrderStatus::Canceled => {
            let cancellation = record.format_cancellation(listing, unit);
            json!({ "x": status, "c": cancellation["clientOrderId"], "C": order["clientOrderId"] })
        }
        Execution::Closed => json!({ "x": status }),
        Execution::Trade(fill) => {
            let trade_id = state.manager.resolve_trade_id(listing, fill).await?;
            let trade = OwnFill::new(fill, state.manager.account).format_trade(
                listing,
                trade_id,
                (record.key.1, record.get_list_id()),
                unit,
            );
            json!({
                "x": "TRADE", "l": trade["qty"], "L": trade["price"], "Y": trade["quoteQty"],
                "n": trade["commission"], "N": trade["commissionAsset"], "t": trade["id"],
                "T": trade["time"], "m": trade["isMaker"],
            })
        }
    };
    Ok(merge_objects(report, fields))
}

fn format_list_id(list_id: Option<u64>) -> Value {
    list_id.map_or(json!(-1), Value::from)
}

fn merge_objects(mut object: Value, overrides: Value) -> Value {
    if let (Value::Object(fields), Value::Object(overrides)) = (&mut object, overrides) {
        fields.extend(overrides);
    }
    object
}
