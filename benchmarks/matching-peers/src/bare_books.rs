//! The Bexley books alone: no funds, retry record, order records or receipts, and no prefetching.

use bexley_matching::book::{BookListener, Order, OrderBooks};
use bexley_types::{Action, Fill, MarketId, NewOrder, Timestamp, client_protocol::OrderStatus};
use bexley_workload::{GenerateArguments, trace::TraceRow};

use crate::{Replay, get_thread_time};

struct FillList(Vec<(MarketId, Fill)>);

impl BookListener for FillList {
    fn record_fill(&mut self, market: MarketId, fill: Fill) {
        self.0.push((market, fill));
    }
}

/// Collects a cancel for each resting order that closes without filling.
struct CancelList(Vec<Action>);

impl BookListener for CancelList {
    fn record_fill(&mut self, _market: MarketId, _fill: Fill) {}

    fn record_status(&mut self, order: &Order, status: OrderStatus) {
        let NewOrder { client_order_id, market, .. } = order.terms;
        if status == OrderStatus::Cancelled && order.can_rest() {
            self.0.push(Action::Cancel { client_order_id, market });
        }
    }
}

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
        let mut cancels = CancelList(Vec::new());
        execute_row(&mut books, &row, &mut cancels);
        if !row.action.is_cancel() {
            output.extend(cancels.0.into_iter().map(|action| TraceRow { action, ..row }));
        }
        output.push(row);
    }
    output
}

pub fn replay_trace(rows: &[TraceRow], trace: &GenerateArguments) -> Replay {
    let (mut books, mut fills) = (create_books(trace), FillList(Vec::with_capacity(rows.len())));
    let started_at = get_thread_time();
    for row in rows {
        execute_row(&mut books, row, &mut fills);
    }
    Replay { elapsed: get_thread_time() - started_at, fills: fills.0 }
}

fn execute_row(
    books: &mut OrderBooks,
    &TraceRow { account, action, .. }: &TraceRow,
    listener: &mut impl BookListener,
) {
    match action {
        Action::Place(terms) if books.find_slot(account, terms.client_order_id).is_none() => {
            _ = books.place_order(Order::new(account, terms, Timestamp(0)), listener);
        }
        Action::Amend { client_order_id, price_ticks, quantity_lots, .. } => {
            if let Some(slot) = books.find_slot(account, client_order_id) {
                let amended = books.get_order(slot).to_amended(price_ticks, quantity_lots);
                _ = books.amend_order(slot, amended, listener);
            }
        }
        Action::Cancel { client_order_id, .. } => {
            if let Some(slot) = books.find_slot(account, client_order_id) {
                books.close_order(slot, OrderStatus::Cancelled, listener);
            }
        }
        Action::CancelAll { market } => {
            books.close_account_orders(
                (account, market),
                usize::MAX,
                OrderStatus::Cancelled,
                listener,
            );
        }
        _ => {}
    }
}
