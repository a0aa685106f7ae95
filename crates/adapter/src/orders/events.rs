//! The execution reports that a change of an order record produces.

use bexley_api::Fill;

use super::{OrderRecord, OrderStatus};
use crate::history::is_settled;

#[derive(Clone, Debug)]
pub enum Execution {
    New,
    Amended { previous_name: String },
    Trade(Fill),
    Closed,
}

#[derive(Clone, Debug)]
pub struct OrderEvent {
    pub execution: Execution,
    pub status: OrderStatus,
    pub record: OrderRecord,
}

/// An order's events are `New`, its amends and settled trades, and `Closed` unless it was filled.
pub fn list_events(
    previous: &OrderRecord,
    record: &OrderRecord,
    fill: Option<&Fill>,
) -> Vec<OrderEvent> {
    let mut events = Vec::new();
    if !record.is_accepted {
        return events;
    }
    let is_new = !previous.is_accepted;
    if is_new {
        let totals = if fill.is_some() { &previous.totals } else { &record.totals }.clone();
        let record = OrderRecord { totals, ..record.clone() };
        events.push(OrderEvent {
            execution: Execution::New,
            status: record.get_fill_status(),
            record,
        });
    }
    if let (Some(old), Some(new), false) = (&previous.terms, &record.terms, is_new)
        && (old.price_ticks, old.quantity_lots) != (new.price_ticks, new.quantity_lots)
    {
        let execution = Execution::Amended { previous_name: old.name.clone() };
        events.push(OrderEvent {
            execution,
            status: record.get_fill_status(),
            record: record.clone(),
        });
    }
    if let Some(fill) = fill.filter(|fill| is_settled(fill)) {
        let (execution, status) = (Execution::Trade(fill.clone()), record.get_fill_status());
        events.push(OrderEvent { execution, status, record: record.clone() });
    }
    let status = record.get_status();
    if (is_new || previous.is_open()) && !record.is_open() && status != OrderStatus::Filled {
        events.push(OrderEvent { execution: Execution::Closed, status, record: record.clone() });
    }
    events
}
