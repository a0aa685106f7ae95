//! The encodings of the retry record's results and of closed orders.
//!
//! They are in snapshots from rules version 4 on, so they are consensus rules.

use bexley_types::{
    ActionEffect, ActionResult, ClientOrderId, MarketId, NewOrder, OrderEffect, RequestAck,
    SelfTradeMode, Side, TimeInForce,
    client_protocol::{OrderStatus, OrderView},
};

use crate::{
    collections::RecordHeader,
    encoding::{append_value, append_varint, take_value},
};

/// Lets a retry pass after its key is revoked. It guards no secret: the order log is public.
pub type KeyPrefix = [u8; 4];

// The first byte of an action's result.
const RESTED_TAG: u8 = 0;
const FILLED_TAG: u8 = 1;
const CANCELLED_ONE_TAG: u8 = 2;
/// The Postcard encoding follows.
const OTHER_TAG: u8 = 3;

#[inline]
pub fn append_results(output: &mut Vec<u8>, key_prefix: KeyPrefix, results: &[ActionResult]) {
    output.extend_from_slice(&key_prefix);
    for result in results {
        match *result {
            Ok(ActionEffect::Order(effect)) => {
                let OrderEffect { filled_lots, resting_lots, first_fill_sequence, fill_count } =
                    effect;
                let has_fills = filled_lots | first_fill_sequence | u64::from(fill_count) != 0;
                output.push(if has_fills { FILLED_TAG } else { RESTED_TAG });
                append_varint(output, resting_lots);
                if has_fills {
                    append_varint(output, filled_lots);
                    append_varint(output, first_fill_sequence);
                    append_varint(output, fill_count.into());
                }
            }
            Ok(ActionEffect::Cancelled { order_count: 1 }) => output.push(CANCELLED_ONE_TAG),
            _ => {
                output.push(OTHER_TAG);
                append_value(output, result);
            }
        }
    }
}

pub fn decode_results(
    (header, mut input): (RecordHeader, &[u8]),
) -> Option<(KeyPrefix, RequestAck)> {
    let (key_prefix, mut results) = (take_value(&mut input)?, Vec::new());
    while let Some(&tag) = input.split_off_first() {
        results.push(match tag {
            RESTED_TAG | FILLED_TAG => {
                let resting_lots = take_value(&mut input)?;
                let (filled_lots, first_fill_sequence, fill_count) =
                    if tag == FILLED_TAG { take_value(&mut input)? } else { (0, 0, 0) };
                let effect =
                    OrderEffect { filled_lots, resting_lots, first_fill_sequence, fill_count };
                Ok(ActionEffect::Order(effect))
            }
            CANCELLED_ONE_TAG => Ok(ActionEffect::Cancelled { order_count: 1 }),
            _ => take_value(&mut input)?,
        });
    }
    Some((key_prefix, RequestAck { log_height: header.log_height, results }))
}

/// The record's key has the `client_order_id`. `view.status` is not open.
#[inline]
pub fn append_closed_order(output: &mut Vec<u8>, view: &OrderView) {
    let NewOrder { market, side, time_in_force, self_trade_mode, .. } = view.order;
    let time_in_force_index = match time_in_force {
        TimeInForce::Gtc => 0,
        TimeInForce::Ioc => 1,
        TimeInForce::Fok => 2,
        TimeInForce::PostOnly => 3,
        TimeInForce::GoodTillTime { .. } => 4,
    };
    let status_bits = match view.status {
        OrderStatus::Filled => 1,
        OrderStatus::Cancelled => 2,
        OrderStatus::Expired => 3,
        _ => 0,
    };
    output.push(
        side as u8 | (self_trade_mode as u8) << 1 | status_bits << 3 | time_in_force_index << 5,
    );
    append_varint(output, market.0.into());
    append_varint(output, view.order.price_ticks);
    append_varint(output, view.order.quantity_lots);
    append_varint(output, view.filled_lots);
    if let TimeInForce::GoodTillTime { expires_at } = time_in_force {
        append_varint(output, expires_at.0);
    }
}

pub fn decode_closed_order((header, mut input): (RecordHeader, &[u8])) -> Option<OrderView> {
    use {OrderStatus::*, SelfTradeMode::*, TimeInForce::*};
    let (flags, market, price_ticks, quantity_lots, filled_lots): (u8, _, _, _, _) =
        take_value(&mut input)?;
    let flags = usize::from(flags);
    let time_in_force = match [Gtc, Ioc, Fok, PostOnly].get(flags >> 5) {
        Some(time_in_force) => *time_in_force,
        None => GoodTillTime { expires_at: take_value(&mut input)? },
    };
    let order = NewOrder {
        client_order_id: ClientOrderId(header.key.1),
        market: MarketId(market),
        side: [Side::Buy, Side::Sell][flags % 2],
        time_in_force,
        self_trade_mode: *[CancelMaker, CancelTaker, CancelBoth].get((flags >> 1) % 4)?,
        price_ticks,
        quantity_lots,
    };
    let status = [Rejected, Filled, Cancelled, Expired][(flags >> 3) % 4];
    Some(OrderView { order, status, filled_lots, resting_lots: 0 })
}
