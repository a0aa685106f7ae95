//! The execution reports that a change of an order record produces.

use bexley_api::Fill;

use super::{OrderRecord, OrderStatus};
use crate::{fill_fields::is_settled, time::get_time_us};

#[derive(Clone, Debug)]
pub enum Execution {
    New,
    Amended { previous_name: String },
    Trade(Fill),
    Closed,
}

#[derive(Clone, Debug)]
pub struct OrderEvent {
    /// Unique and ascending.
    pub execution_id: u64,
    pub execution: Execution,
    pub status: OrderStatus,
    pub record: OrderRecord,
}

/// An order's events are `New`, again when its trigger fires, its amends and settled trades, and `Closed` unless it was filled.
///
/// Execution IDs are microsecond times, so they also ascend across restarts.
pub fn list_events(
    previous: &OrderRecord,
    record: &OrderRecord,
    fill: Option<&Fill>,
    last_execution_id: &mut u64,
) -> Vec<OrderEvent> {
    let mut events = Vec::new();
    if !record.is_accepted {
        return events;
    }
    let mut push_event = |execution, status, record: &OrderRecord| {
        let execution_id = get_time_us().max(*last_execution_id + 1);
        *last_execution_id = execution_id;
        events.push(OrderEvent { execution_id, execution, status, record: record.clone() });
    };
    let is_new = !previous.is_accepted;
    if is_new {
        let totals = if fill.is_some() { &previous.totals } else { &record.totals }.clone();
        let record = OrderRecord { totals, ..record.clone() };
        push_event(Execution::New, record.get_fill_status(), &record);
    }
    if let (Some(old), Some(new), false) = (&previous.terms, &record.terms, is_new)
        && !new.has_quote_limit
        && (old.price_ticks, old.quantity_lots) != (new.price_ticks, new.quantity_lots)
    {
        let execution = Execution::Amended { previous_name: old.name.clone() };
        push_event(execution, record.get_fill_status(), record);
    }
    if !is_new && previous.triggered_us != record.triggered_us {
        push_event(
            Execution::New,
            previous.get_fill_status(),
            &OrderRecord { totals: previous.totals.clone(), ..record.clone() },
        );
    }
    if let Some(fill) = fill.filter(|fill| is_settled(fill)) {
        push_event(Execution::Trade(fill.clone()), record.get_fill_status(), record);
    }
    let status = record.get_status();
    if (is_new || previous.is_open()) && !record.is_open() && status != OrderStatus::Filled {
        push_event(Execution::Closed, status, record);
    }
    events
}
