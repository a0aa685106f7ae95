//! Applies the matchers' answer to a lookup to the order's record.

use bexley_api::OrderLookup;
use bexley_types::MAX_REQUEST_LIFETIME_US;

use super::{BLOCK_END_INDEX, BookState, OrderRecord, get_generation};

impl OrderRecord {
    /// `retention_us` is the chain's `result_retention_us`.
    pub(crate) fn apply_lookup(&mut self, lookup: &OrderLookup, retention_us: u64) {
        let (log_height, time_us) = (lookup.sequence.0, lookup.time_us.0);
        // The matchers of a closed generation may run on, and know no order of a later one.
        if log_height < self.log_height || get_generation(log_height) < self.book_generation {
            return;
        }
        let was_off_book = self.is_off_book();
        let is_of_generation = self.is_own || get_generation(log_height) == self.get_generation();
        let view = lookup.order.as_ref().filter(|it| it.market == self.key.0 && is_of_generation);
        if let Some(view) = view.filter(|_| !was_off_book) {
            self.apply_view(view, (log_height, BLOCK_END_INDEX));
        }
        // A resting order would have been found, whenever it was placed.
        let is_definite = self.book_state == BookState::Resting
            || self.lookup_time_us.is_some_and(|expiry_us| expiry_us < time_us);
        // Only the rejection of a later order with its ID remains of an accepted order.
        let is_absent = view.is_none_or(|it| BookState::from(it.status) == BookState::Rejected);
        if is_absent && is_definite && !self.is_off_book() {
            let expiry_us = self.lookup_time_us.unwrap_or(0);
            let first_execution_us = expiry_us.saturating_sub(MAX_REQUEST_LIFETIME_US);
            let is_covered = time_us <= expiry_us.saturating_add(retention_us)
                || lookup.absent_after_us.is_some_and(|it| it.0 < first_execution_us);
            self.mark_missing(log_height, !is_covered);
        }
        self.pending_amends.retain(|amend| amend.expires_at_us >= time_us);
        // The time at which it was cancelled or expired is lost, so this is an upper bound.
        let lots = self.terms.as_ref().map(|terms| terms.quantity_lots);
        if !was_off_book && self.is_off_book() && lots != Some(self.matched_lots) {
            self.updated_us = self.updated_us.max(time_us);
        }
    }
}
