//! `orderbook-rs`, with one book per market. Its self-trade prevention is off, which favors it:
//! its `CancelMaker` scans whole levels and cancels orders that the taker does not reach.

use std::sync::{Arc, Mutex};

use bexley_types::{AccountId, Action, ClientOrderId, Fill, MarketId, NewOrder, Side, TimeInForce};
use bexley_workload::trace::TraceRow;
use orderbook_rs::{DefaultOrderBook, TradeResult};
use pricelevel::{Hash32, Id, OrderUpdate, Price, Quantity};

use crate::{Replay, get_thread_time};

/// A trace's client order IDs count up within an account, so 40 bits hold them.
const CLIENT_ORDER_ID_BITS: u32 = 40;

fn encode_id(account: AccountId, id: ClientOrderId) -> Id {
    assert!(id.0 >> CLIENT_ORDER_ID_BITS == 0 && account.0 >> (64 - CLIENT_ORDER_ID_BITS) == 0);
    Id::sequential(u64::from(account.0) << CLIENT_ORDER_ID_BITS | id.0)
}

fn decode_id(id: Id) -> (AccountId, ClientOrderId) {
    let id = id.as_u64().expect("every ID is sequential");
    (
        AccountId((id >> CLIENT_ORDER_ID_BITS) as u32),
        ClientOrderId(id % (1 << CLIENT_ORDER_ID_BITS)),
    )
}

/// The peer reserves the zero hash.
fn encode_user(account: AccountId) -> Hash32 {
    let mut bytes = [1; 32];
    bytes[..4].copy_from_slice(&account.0.to_le_bytes());
    Hash32::new(bytes)
}

pub fn replay_trace(rows: &[TraceRow], market_count: u16) -> Replay {
    let fills = Arc::new(Mutex::new(Vec::with_capacity(rows.len())));
    let create_book = |market: MarketId| {
        let fills = fills.clone();
        let record_trades = move |result: &TradeResult| {
            let trades = result.match_result.trades().as_vec().iter();
            fills.lock().unwrap().extend(trades.map(|trade| (market, convert_trade(trade))));
        };
        DefaultOrderBook::with_trade_listener(&market.to_string(), Arc::new(record_trades))
    };
    let books: Vec<_> = (0..market_count).map(MarketId).map(create_book).collect();
    let started_at = get_thread_time();
    rows.iter().for_each(|row| execute_row(&books, row));
    Replay {
        elapsed: get_thread_time() - started_at,
        fills: std::mem::take(&mut fills.lock().unwrap()),
    }
}

fn convert_trade(trade: &pricelevel::Trade) -> Fill {
    let (maker_account, maker_client_order_id) = decode_id(trade.maker_order_id());
    let (taker_account, taker_client_order_id) = decode_id(trade.taker_order_id());
    Fill {
        maker_account,
        maker_client_order_id,
        taker_account,
        taker_client_order_id,
        taker_side: if trade.taker_side() == pricelevel::Side::Buy {
            Side::Buy
        } else {
            Side::Sell
        },
        price_ticks: trade.price().as_u128() as u64,
        quantity_lots: trade.quantity().as_u64(),
    }
}

/// An `Err` from the peer is an ordinary rejection; the comparison of fills detects any other.
fn execute_row(books: &[DefaultOrderBook], &TraceRow { account, action, .. }: &TraceRow) {
    let get_book = |market: MarketId| &books[usize::from(market.0)];
    match action {
        Action::Place(order) => place_order(get_book(order.market), account, order),
        Action::Amend { client_order_id, market, price_ticks, quantity_lots } => {
            amend_order(
                get_book(market),
                encode_id(account, client_order_id),
                price_ticks,
                quantity_lots,
            );
        }
        Action::Cancel { client_order_id, market } => {
            _ = get_book(market).cancel_order(encode_id(account, client_order_id));
        }
        Action::CancelAll { market: Some(market) } => {
            _ = get_book(market).cancel_orders_by_user(encode_user(account));
        }
        _ => unreachable!("a trace cannot express {action:?}"),
    }
}

fn place_order(book: &DefaultOrderBook, account: AccountId, order: NewOrder) {
    let side = if order.side == Side::Buy { pricelevel::Side::Buy } else { pricelevel::Side::Sell };
    let time_in_force = match order.time_in_force {
        TimeInForce::Ioc => pricelevel::TimeInForce::Ioc,
        TimeInForce::Fok => pricelevel::TimeInForce::Fok,
        _ => pricelevel::TimeInForce::Gtc,
    };
    let add_order = match order.time_in_force {
        TimeInForce::PostOnly => DefaultOrderBook::add_post_only_order_with_user,
        _ => DefaultOrderBook::add_limit_order_with_user,
    };
    let (id, user) = (encode_id(account, order.client_order_id), encode_user(account));
    _ = add_order(
        book,
        id,
        order.price_ticks.into(),
        order.quantity_lots,
        side,
        time_in_force,
        user,
        None,
    );
}

fn amend_order(book: &DefaultOrderBook, order_id: Id, price_ticks: u64, quantity_lots: u64) {
    let Some(order) = book.get_order(order_id) else { return };
    let (new_price, new_quantity) = (Price::new(price_ticks.into()), Quantity::new(quantity_lots));
    _ = book.update_order(
        if order.price() == new_price && new_quantity < order.visible_quantity() {
            OrderUpdate::UpdateQuantity { order_id, new_quantity }
        } else {
            OrderUpdate::UpdatePriceAndQuantity { order_id, new_price, new_quantity }
        },
    );
}
