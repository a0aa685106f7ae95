//! Places a one-cancels-other pair, and finds its records.

use bexley_types::{Action, ClientOrderId, MarketId};

use super::{
    OrderRequest,
    place::{record_failure, record_result, select_result},
};
use crate::{
    cancel_switch::prepare_stop,
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::{ListMembership, OrderKey, OrderRecord},
    sequencer::Slot,
};

pub struct OrderListRequest {
    pub name: String,
    /// The first has a trigger. Both have the same market and side.
    pub orders: [OrderRequest; 2],
}

impl OrderListRequest {
    /// Sends both orders in one request, and cancels the first if the second fails. Run it with
    /// [`run_detached`](super::run_detached), so that it cannot end before that cancel.
    pub async fn place_orders(
        self,
        manager: SharedManager,
        slot: Slot,
        expires_at_us: u64,
    ) -> OrderResult<OrderKey> {
        let (manager, [first, second]) = (&manager, &self.orders);
        if find_open_list(manager, &self.name)?.is_some() {
            return Err(OrderError::DuplicateName);
        }
        let join_list =
            |first_order_id| Some(ListMembership { name: self.name.clone(), first_order_id });
        let (first, envelope) =
            first.store_order(manager, &slot, expires_at_us, None, join_list(None)).await?;
        let second = second
            .store_order(manager, &slot, expires_at_us, None, join_list(Some(first.key.1)))
            .await;
        let (second, _) = second.map_err(|error| record_failure(manager, first.key, error))?;
        manager.orders.update_record(first.key, |it| it.order_list = second.order_list.clone())?;
        manager.orders.sync_to_disk().await;
        slot.wait_for_predecessors().await;
        let permit = prepare_stop(manager, first.key.0, expires_at_us).await.map_err(|error| {
            record_failure(manager, first.key, record_failure(manager, second.key, error))
        })?;

        let (client_order_id, market) = (ClientOrderId(first.key.1), MarketId(first.key.0));
        let actions = vec![
            self.orders[0].create_action(&first, None, None),
            self.orders[1].create_action(&second, Some(client_order_id), None),
        ];
        let guard = manager.unanswered_orders.read().await;
        let outcome = manager.submitter.submit_actions(actions, envelope);
        drop((slot, permit));
        let ack = outcome.await;
        drop(guard);
        let first_result = record_result(manager, &first, select_result(&ack, 0));
        let second_result = record_result(manager, &second, select_result(&ack, 1));
        first_result?;
        let Err(error) = second_result else { return Ok(first.key) };
        let cancel = Action::Cancel { client_order_id, market };
        match manager.submit_action(cancel, manager.compute_expiry_us(u64::MAX)).await {
            Ok(_) => Err(error),
            Err(cancel_error) => Err(OrderError::OutcomeUnknown(format!(
                "Order {client_order_id} was placed, but the second order failed ({error}), and so did \
                 the first one's cancel ({cancel_error})."
            ))),
        }
    }
}

/// Returns an open order of the list with `name`.
pub fn find_open_list(manager: &OrderManager, name: &str) -> OrderResult<Option<OrderRecord>> {
    let is_member =
        |record: &OrderRecord| record.order_list.as_ref().is_some_and(|it| it.name == name);
    Ok(manager.orders.list_open_records()?.into_iter().find(is_member))
}

/// Returns the retained records of the list that `record` is in.
pub fn list_members(manager: &OrderManager, record: &OrderRecord) -> OrderResult<Vec<OrderRecord>> {
    let order_ids = record.order_list.iter().flat_map(|list| list.order_ids);
    let records =
        order_ids.filter_map(|id| manager.orders.find_record((record.key.0, id)).transpose());
    Ok(records.collect::<Result<_, _>>()?)
}
