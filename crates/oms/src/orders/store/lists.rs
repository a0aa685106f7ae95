//! Restores the one-cancels-other lists of an adapter whose state directory was lost.

use bexley_api::Order;

use super::OrderStore;
use crate::orders::{OrderList, OrderRecord, StoreResult};

impl OrderStore {
    /// Follows the views of both orders. Only an adapter's orders have their native IDs as order IDs.
    pub(super) fn restore_order_list(&self, view: &Order) -> StoreResult<()> {
        let Some(other_id) = view.oco_with else { return Ok(()) };
        let mut order_ids = [view.client_order_id.0, other_id.0];
        order_ids.sort_unstable();
        let is_recovered = |it: OrderRecord| !it.is_own && it.key.1 == it.native_id;
        for native_id in order_ids {
            if !self.database.find_last_native((view.market, native_id))?.is_some_and(is_recovered)
            {
                return Ok(());
            }
        }
        let list = OrderList { name: format!("native-{}", order_ids[0]), order_ids };
        order_ids.iter().try_for_each(|order_id| {
            self.update_record((view.market, *order_id), |it| it.order_list = Some(list.clone()))
        })
    }
}
