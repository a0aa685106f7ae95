//! The subscriptions of one connection. Each is a task, which ends with the connection.

use std::{collections::HashMap, sync::Arc};

use bexley_types::client_protocol::{CallError, Response, Subscription};
use tokio::task::AbortHandle;

use super::{ClientService, PacedSender};
use crate::{
    NodeRole,
    context::NodeContext,
    feeds::{Extent, Subscriber},
};

#[derive(Default)]
pub(super) struct Subscriptions {
    tasks: HashMap<u64, AbortHandle>,
}

impl Subscriptions {
    /// Replaces any subscription with the same `call_id`.
    pub fn start_subscription(
        &mut self,
        service: &ClientService,
        sender: &Arc<PacedSender>,
        call_id: u64,
        subscription: Subscription,
    ) -> Result<(), CallError> {
        self.end_subscription(call_id);
        let context = Arc::clone(&service.context);
        let extent = check_availability(&context, &subscription)?;
        self.check_capacity(context.config.limits.max_subscriptions_per_connection)?;
        let permit = Arc::clone(&service.subscription_permits).try_acquire_owned();
        let permit = permit.map_err(|_| CallError::Overloaded)?;
        let subscriber = Subscriber { call_id, sender: Arc::clone(sender) };
        let task = tokio::spawn(async move {
            let error = context.feeds.stream_items(subscription, extent, &subscriber).await;
            drop(permit);
            subscriber.sender.outbox.push_response(call_id, &Response::Error(error));
        });
        self.tasks.insert(call_id, task.abort_handle());
        Ok(())
    }

    pub fn end_subscription(&mut self, call_id: u64) {
        if let Some(task) = self.tasks.remove(&call_id) {
            task.abort();
        }
    }

    fn check_capacity(&mut self, limit: usize) -> Result<(), CallError> {
        if self.tasks.len() >= limit {
            self.tasks.retain(|_, task| !task.is_finished());
        }
        if self.tasks.len() < limit { Ok(()) } else { Err(CallError::Overloaded) }
    }
}

impl Drop for Subscriptions {
    fn drop(&mut self) {
        self.tasks.values().for_each(AbortHandle::abort);
    }
}

fn check_availability(
    context: &NodeContext,
    subscription: &Subscription,
) -> Result<Extent, CallError> {
    let needs_order_log = matches!(
        subscription,
        Subscription::CertifiedReceipts { .. } | Subscription::OrderLog { .. }
    );
    if needs_order_log && context.config.role == NodeRole::Validator {
        return Err(CallError::Unsupported);
    }
    let readiness = context.status.get_readiness();
    let is_ready =
        if needs_order_log { readiness.is_log_ready } else { readiness.is_settlement_ready };
    match subscription {
        _ if is_ready => Ok(Extent::Unbounded),
        // Each extract proves itself. `Blocks` stays refused, because clients probe readiness with it.
        Subscription::MarketBlocks { .. } => Ok(Extent::Stored),
        _ => Err(CallError::Syncing),
    }
}
