//! The Bexley books alone: no funds, retry record, order records or receipts, and no prefetching.

use bexley_matching::{
    CloseReason,
    book::{MatchEvent, MatchPolicy, Order, OrderBooks},
};
use bexley_types::{Action, NewOrder, Timestamp};
use bexley_workload::{GenerateArguments, trace::TraceRow};

use crate::{Replay, get_thread_time};

struct NoLimits;

impl MatchPolicy for NoLimits {}

fn create_books(trace: &GenerateArguments) -> OrderBooks {
    let mut books = OrderBooks::default();
    books.grow_to(trace.markets.into(), trace.accounts as usize);
    books
}

/// Inserts an explicit cancel wherever self-trade prevention would cancel a resting order, because
/// the peer's rule differs. The fills stay the same.
pub fn remove_self_trades(rows: Vec<TraceRow>, trace: &GenerateArguments) -> Vec<TraceRow> {
    let (mut books, mut output) = (create_books(trace), Vec::new());
    for row in rows {
        let mut events = Vec::new();
        execute_row(&mut books, &row, &mut events);
        for event in events {
            if let MatchEvent::Closed { order, reason: CloseReason::SelfTrade, .. } = event {
                let NewOrder { client_order_id, market, .. } = order.terms;
                output.push(TraceRow { action: Action::Cancel { client_order_id, market }, ..row });
            }
        }
        output.push(row);
    }
    output
}

pub fn replay_trace(rows: &[TraceRow], trace: &GenerateArguments) -> Replay {
    let (mut books, mut fills) = (create_books(trace), Vec::with_capacity(rows.len()));
    let (mut events, started_at) = (Vec::new(), get_thread_time());
    for row in rows {
        execute_row(&mut books, row, &mut events);
        fills.extend(events.drain(..).filter_map(|event| match event {
            MatchEvent::Filled { order, fill, .. } => Some((order.terms.market, fill)),
            _ => None,
        }));
    }
    Replay { elapsed: get_thread_time() - started_at, fills }
}

fn execute_row(
    books: &mut OrderBooks,
    &TraceRow { account, action, .. }: &TraceRow,
    events: &mut Vec<MatchEvent>,
) {
    match action {
        Action::Place(terms) if books.find_slot(account, terms.client_order_id).is_none() => {
            _ = books.place_order(Order::new(account, terms, Timestamp(0)), &mut NoLimits, events);
        }
        Action::Amend { client_order_id, price_ticks, quantity_lots, .. } => {
            if let Some(slot) = books.find_slot(account, client_order_id) {
                let amended = books.get_order(slot).to_amended(price_ticks, quantity_lots);
                _ = books.amend_order(slot, amended, &mut NoLimits, events);
            }
        }
        Action::Cancel { client_order_id, .. } => {
            if let Some(slot) = books.find_slot(account, client_order_id) {
                books.close_order(slot, CloseReason::UserCancel, events);
            }
        }
        Action::CancelAll { market } => {
            books.close_account_orders(
                (account, market),
                usize::MAX,
                CloseReason::UserCancel,
                events,
            );
        }
        _ => {}
    }
}
