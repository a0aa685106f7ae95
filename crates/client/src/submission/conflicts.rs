//! Decides whether a cancel may run ahead of a set of earlier requests.

use std::collections::hash_map::Entry;

use bexley_types::{AccountId, Action, ClientOrderId, Request};
use foldhash::HashMap;

/// `None` counts every request of the account.
type OrderKey = (AccountId, Option<ClientOrderId>);

/// Counts the requests in the set that place or amend each order.
#[derive(Default)]
pub struct ConflictIndex(HashMap<OrderKey, u32>);

fn iter_order_keys(request: &Request) -> impl Iterator<Item = OrderKey> {
    let changes = request.actions.iter().filter(|action| !action.is_cancel());
    let ids = changes.filter_map(Action::get_order_key).map(|(id, _)| Some(id));
    ids.chain([None]).map(|id| (request.account, id))
}

impl ConflictIndex {
    pub fn add_request(&mut self, request: &Request) {
        iter_order_keys(request).for_each(|key| *self.0.entry(key).or_default() += 1);
    }

    pub fn remove_request(&mut self, request: &Request) {
        for key in iter_order_keys(request) {
            if let Entry::Occupied(mut count) = self.0.entry(key) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }

    /// Returns whether `request` only cancels, and can remove no order of a request in the set.
    pub fn permits_overtaking(&self, request: &Request) -> bool {
        request.actions.iter().all(|action| {
            let id = action.get_order_key().map(|(id, _)| id);
            action.is_cancel() && !self.0.contains_key(&(request.account, id))
        })
    }
}
