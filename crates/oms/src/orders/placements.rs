//! Relates an entry of the gateway's order history to a stored record with the same native ID.

use std::cmp::Ordering;

use bexley_api as api;

use super::{BLOCK_END_INDEX, LogPlacement, OrderRecord, ViewPosition};

/// An entry of the order history, as a view of its order.
pub(super) struct HistoryView {
    pub order: api::Order,
    pub position: ViewPosition,
    /// `None` if it was placed in a gap of the history.
    pub placement: Option<LogPlacement>,
    /// Whether it left the book in a gap, in which it may have filled more.
    pub is_missing: bool,
}

impl HistoryView {
    /// An entry without a status shows the order as it rested before a gap.
    pub fn new(entry: &api::OrderRecord) -> Self {
        let order = api::Order {
            client_order_id: entry.client_order_id,
            market: entry.market,
            side: entry.side,
            time_in_force: entry.time_in_force,
            expires_at_us: entry.expires_at_us,
            self_trade_mode: entry.self_trade_mode,
            price_ticks: entry.price_ticks,
            quantity_lots: entry.quantity_lots,
            filled_lots: entry.filled_lots,
            resting_lots: entry.resting_lots,
            status: entry.status.unwrap_or(match entry.trigger {
                Some(_) => api::OrderStatus::Untriggered,
                None => api::OrderStatus::Resting,
            }),
            close_reason: entry.close_reason,
            trigger: entry.trigger,
            oco_with: entry.oco_with,
        };
        let position = match entry.status {
            Some(_) => (entry.sequence.0, BLOCK_END_INDEX),
            None => (entry.order_id.log_height, 0),
        };
        let placement = (entry.created_us)
            .map(|time_us| LogPlacement { venue_id: entry.order_id, time_us: time_us.0 });
        let is_missing = entry.status.is_none() && entry.close_reason.is_some();
        Self { order, position, placement, is_missing }
    }

    /// Returns whether its order is earlier than `record`'s, the same, or later.
    pub fn compare_order(&self, record: &OrderRecord) -> Ordering {
        let is_later = match (self.placement, record.placement) {
            (Some(placement), Some(other)) => return placement.venue_id.cmp(&other.venue_id),
            (None, _) => record.is_superseded_by(&self.order, self.position),
            // Only its fills are known.
            (Some(placement), None) if record.terms.is_none() => {
                placement.time_us > record.updated_us
                    || record.is_superseded_by(&self.order, self.position)
            }
            (Some(placement), None) => {
                record.has_log_position() && placement.venue_id.log_height > record.log_height
            }
        };
        if is_later { Ordering::Greater } else { Ordering::Equal }
    }
}
