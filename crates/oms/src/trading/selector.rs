//! Finds the order that a call names.

use std::sync::Arc;

use crate::{
    catalog::Listing,
    error::OrderResult,
    manager::OrderManager,
    orders::{OrderRecord, StoreResult},
};

/// An order's ID, its name, or both.
pub struct OrderSelector {
    pub listings: Vec<Arc<Listing>>,
    pub order_id: Option<u64>,
    pub name: Option<String>,
}

impl OrderSelector {
    /// Returns `None` if the order with the ID does not have the name.
    pub fn find_record(
        &self,
        manager: &OrderManager,
    ) -> OrderResult<Option<(OrderRecord, Arc<Listing>)>> {
        let mut orders = Vec::new();
        for listing in &self.listings {
            orders
                .extend(self.find_in_market(manager, listing.id)?.map(|it| (it, listing.clone())));
        }
        // A rejected retry does not hide the order that executed in an earlier market.
        Ok(orders.into_iter().max_by_key(|(it, _)| (it.is_accepted || it.is_open(), it.key.1)))
    }

    fn find_in_market(
        &self,
        manager: &OrderManager,
        market: u16,
    ) -> StoreResult<Option<OrderRecord>> {
        let Some(order_id) = self.order_id else {
            return manager
                .orders
                .find_named_record(market, self.name.as_deref().unwrap_or_default());
        };
        Ok(manager.orders.find_record((market, order_id))?.filter(|record| {
            self.name.is_none()
                || record.terms.as_ref().map(|terms| &terms.name) == self.name.as_ref()
                || record.iter_pending_names().any(|name| Some(name) == self.name.as_ref())
        }))
    }
}
