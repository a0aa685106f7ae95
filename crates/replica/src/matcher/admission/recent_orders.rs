//! The orders that the excess lane has released lately, which an inspection may have missed.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{Action, ClientOrderId, MonotonicTime, SECOND_US};

use super::{FlowKey, WaitingRequest};

/// A matcher whose log stalls for this long answers `NoQuorum`.
const RETENTION_US: u64 = 5 * SECOND_US;

type OrderKey = (FlowKey, ClientOrderId);

#[derive(Default)]
pub(super) struct RecentOrders {
    release_times: BTreeMap<OrderKey, MonotonicTime>,
    /// Oldest first. The excess lane's pace bounds the length.
    releases: VecDeque<(MonotonicTime, OrderKey)>,
}

impl RecentOrders {
    pub fn add_request(&mut self, now: MonotonicTime, waiting: &WaitingRequest) {
        for action in &waiting.signed.request.actions {
            if let Some(order) = action.get_new_order() {
                let key = (waiting.get_flow_key(), order.client_order_id);
                self.release_times.insert(key, now);
                self.releases.push_back((now, key));
            }
        }
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        while let Some((released_at, key)) =
            self.releases.pop_front_if(|(at, _)| now.get_us_since(*at) > RETENTION_US)
        {
            if self.release_times.get(&key) == Some(&released_at) {
                self.release_times.remove(&key);
            }
        }
    }

    /// Returns whether `cancel` names one of its flow's orders.
    pub fn has_target_of(&self, cancel: &WaitingRequest) -> bool {
        let flow = cancel.get_flow_key();
        cancel.signed.request.actions.iter().any(|action| {
            let (first_id, last_id) = match *action {
                Action::Cancel { client_order_id, .. } => (client_order_id, client_order_id),
                Action::CancelAll { .. } => (ClientOrderId(0), ClientOrderId(u64::MAX)),
                _ => return false,
            };
            self.release_times.range((flow, first_id)..=(flow, last_id)).next().is_some()
        })
    }
}
