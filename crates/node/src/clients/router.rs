//! Admits queries to the replica, and routes its responses to their callers.
//!
//! An admitted query holds its cost until the replica answers, even if its connection closes, so
//! reconnecting does not evade the limit. The replica sees the router's own call IDs, because a
//! client may repeat its own.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use bexley_replica::{Caller, Input};
use bexley_types::{
    RequestError,
    client_protocol::{CallError, Query, Response},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::outbox::Outbox;
use crate::{LimitSettings, context::NodeContext, disk_space::DiskSpaceMonitor};

/// The `connection_id` of paced reads and of queries from within the process, which have only the node-wide limit.
pub(crate) const LOCAL_CONNECTION_ID: u64 = 0;

pub(crate) enum Destination {
    Connection { outbox: Arc<Outbox>, call_id: u64 },
    Local(oneshot::Sender<Response>),
}

impl Destination {
    fn send_response(self, response: Response) {
        match self {
            Self::Connection { outbox, call_id } => outbox.push_response(call_id, &response),
            // The caller may have stopped waiting.
            Self::Local(sender) => _ = sender.send(response),
        }
    }
}

#[derive(Default)]
pub(crate) struct QueryRouter(Mutex<PendingQueries>);

#[derive(Default)]
struct PendingQueries {
    /// The destination and the cost of each call ID.
    calls: HashMap<u64, (Destination, usize)>,
    connection_costs: HashMap<u64, usize>,
    /// The client connections with a pending `GetStatus`.
    probing_connections: HashSet<u64>,
    total_cost: usize,
    next_call_id: u64,
    is_open: bool,
    disk_space: DiskSpaceMonitor,
}

impl QueryRouter {
    /// Passes `queries` to the replica in order, and answers those that it cannot admit.
    pub fn submit_queries(
        &self,
        context: &NodeContext,
        connection_id: u64,
        queries: Vec<(Query, Destination)>,
    ) {
        let mut inputs = Vec::with_capacity(queries.len());
        let mut refusals = Vec::new();
        if queries.iter().any(|(query, _)| query.get_request().is_some()) {
            context.read_limits.record_trading();
        }
        let mut pending = self.0.lock();
        let is_disk_low = pending.disk_space.is_space_low(&context.config);
        for (query, destination) in queries {
            let cost = estimate_cost(&query);
            if !pending.is_open {
                let refusal =
                    refuse_query(context, &query, RequestError::Syncing, CallError::Syncing);
                refusals.push((destination, refusal));
            } else if pending.has_capacity(&context.config.limits, connection_id, &query)
                && !(is_disk_low && is_new_order(&query))
            {
                if query == Query::GetStatus && connection_id != LOCAL_CONNECTION_ID {
                    pending.probing_connections.insert(connection_id);
                }
                let caller = pending.insert_call(connection_id, destination, cost);
                inputs.push((Input::QueryReceived { caller, query }, cost));
            } else {
                context.metrics.queries_overloaded.inc();
                let refusal =
                    refuse_query(context, &query, RequestError::Overloaded, CallError::Overloaded);
                refusals.push((destination, refusal));
            }
        }
        drop(pending);
        context.inbox.push_queries(inputs);
        refusals.into_iter().for_each(|(destination, refusal)| destination.send_response(refusal));
    }

    pub fn route_responses(&self, responses: Vec<(Caller, Response)>) {
        let mut pending = self.0.lock();
        let deliveries: Vec<_> = (responses.into_iter())
            .filter_map(|(caller, response)| {
                if matches!(response, Response::Status(_)) {
                    pending.probing_connections.remove(&caller.connection_id);
                }
                Some((pending.remove_call(caller)?, response))
            })
            .collect();
        drop(pending);
        for (destination, response) in deliveries {
            destination.send_response(response);
        }
    }

    /// Starts to pass queries to the replica.
    pub fn open(&self) {
        self.0.lock().is_open = true;
    }

    /// Drops the pending queries, and refuses further ones.
    pub fn close(&self) {
        *self.0.lock() = PendingQueries::default();
    }

    pub fn get_pending_cost(&self) -> usize {
        self.0.lock().total_cost
    }
}

impl PendingQueries {
    fn has_capacity(&self, limits: &LimitSettings, connection_id: u64, query: &Query) -> bool {
        // A connection's probes need no queue, and must not fill the one that requests use.
        if *query == Query::GetStatus && self.probing_connections.contains(&connection_id) {
            return false;
        }
        let has_headroom =
            query.get_request().is_some_and(|signed| signed.request.is_cancel_only());
        let is_below = |cost: usize, limit: usize| {
            cost < limit.saturating_add(if has_headroom { limit.div_ceil(4) } else { 0 })
        };
        let connection_cost = self.connection_costs.get(&connection_id).copied().unwrap_or(0);
        is_below(self.total_cost, limits.max_pending_queries)
            && (connection_id == LOCAL_CONNECTION_ID
                || is_below(connection_cost, limits.max_pending_queries_per_connection))
    }

    fn insert_call(&mut self, connection_id: u64, destination: Destination, cost: usize) -> Caller {
        let call_id = self.next_call_id;
        self.next_call_id += 1;
        self.total_cost += cost;
        *self.connection_costs.entry(connection_id).or_default() += cost;
        self.calls.insert(call_id, (destination, cost));
        Caller { connection_id, call_id }
    }

    fn remove_call(&mut self, caller: Caller) -> Option<Destination> {
        let (destination, cost) = self.calls.remove(&caller.call_id)?;
        self.total_cost -= cost;
        let connection_cost = self.connection_costs.get_mut(&caller.connection_id)?;
        *connection_cost -= cost;
        if *connection_cost == 0 {
            self.connection_costs.remove(&caller.connection_id);
        }
        Some(destination)
    }
}

fn is_new_order(query: &Query) -> bool {
    query.get_request().is_some_and(|signed| !signed.request.is_cancel_only())
}

/// Weighs a query by its memory and its time on the replica thread, in single-action requests.
fn estimate_cost(query: &Query) -> usize {
    match query {
        Query::SubmitRequest(signed) => 1 + signed.request.actions.len() / 16,
        Query::SubmitRequestAfter { signed, predecessor_ids } => {
            1 + signed.request.actions.len() / 16 + predecessor_ids.len() / 64
        }
        Query::GetStatus | Query::GetOrder { .. } => 1,
        Query::GetFinalHeader { .. } => 2,
        Query::SubmitTransaction(transaction) => 1 + count_kibibytes(transaction),
        Query::SubmitBatch(batch) => 16 + count_kibibytes(batch),
        // A validator scans the writes of its speculative blocks for `GetAccount`.
        Query::GetAccount { .. }
        | Query::GetLedger { .. }
        | Query::GetHandovers { .. }
        | Query::GetTradingAccount { .. }
        | Query::GetOrderBook { .. } => 16,
        // The response holds a snapshot chunk.
        Query::GetBalanceProof { .. } => 256,
    }
}

fn count_kibibytes(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or(0) >> 10
}

/// `GetStatus` is never refused, because clients probe liveness with it.
fn refuse_query(
    context: &NodeContext,
    query: &Query,
    request_error: RequestError,
    call_error: CallError,
) -> Response {
    match query {
        Query::GetStatus => Response::Status(Box::new(context.status.get_status())),
        Query::SubmitRequest(_) | Query::SubmitRequestAfter { .. } => {
            Response::Request(Err(request_error))
        }
        _ => Response::Error(call_error),
    }
}
