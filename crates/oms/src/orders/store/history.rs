//! Applies entries of the gateway's order history to the records.

use std::cmp::Ordering;

use bexley_api as api;

use super::{OrderStore, Summary};
use crate::orders::{BookState, OrderRecord, StoreResult, get_generation, placements::HistoryView};

impl OrderStore {
    /// Entries of one native ID must arrive oldest first, and may repeat. Without `can_create`, it
    /// only updates a known order.
    pub fn apply_history_entry(
        &self,
        entry: &api::OrderRecord,
        can_create: bool,
    ) -> StoreResult<()> {
        let (view, key) = (HistoryView::new(entry), (entry.market, entry.client_order_id.0));
        let mut summary = self.summary.lock();
        let mut previous = self.database.find_last_native(key)?;
        let is_rejected = BookState::from(view.order.status) == BookState::Rejected;
        if is_rejected
            && (entry.is_repeat || previous.as_ref().is_none_or(|it| !it.is_own || it.is_accepted))
        {
            return Ok(());
        }
        match previous.as_ref().map(|record| view.compare_order(record)) {
            Some(Ordering::Less) => return Ok(()),
            Some(Ordering::Greater) => self.close_replaced_order(&mut summary, previous.take())?,
            Some(Ordering::Equal) | None => {}
        }
        let mut record = match previous.clone() {
            _ if !can_create && previous.as_ref().is_none_or(|it| it.terms.is_none()) => {
                return Ok(());
            }
            Some(record) => record,
            None => {
                let time_us = entry.created_us.unwrap_or(entry.updated_us).0;
                self.create_native_record(
                    &mut summary,
                    key,
                    (get_generation(view.position.0), time_us),
                )?
            }
        };
        if record.is_open() || !record.is_accepted {
            record.updated_us = record.updated_us.max(entry.updated_us.0);
        }
        record.placement = view.placement.filter(|_| !is_rejected).or(record.placement);
        record.apply_view(&view.order, view.position);
        record.record_trigger(&view.order, entry.updated_us.0);
        if view.is_missing && !record.is_off_book() {
            record.matched_lots = record.matched_lots.max(entry.filled_lots.0);
            record.mark_missing(record.log_height, false);
        }
        self.commit_change(&mut summary, previous.as_ref(), &record, None)
    }

    /// A later order has its native ID, so it has left the book, though no record may show how.
    fn close_replaced_order(
        &self,
        summary: &mut Summary,
        previous: Option<OrderRecord>,
    ) -> StoreResult<()> {
        let Some(previous) = previous.filter(|it| it.book_state == BookState::Resting) else {
            return Ok(());
        };
        let mut record = previous.clone();
        record.mark_missing(record.log_height, false);
        self.commit_change(summary, Some(&previous), &record, None)
    }
}
