//! Admits queries to the replica, and routes its responses to their callers.
//!
//! An admitted query holds its cost until the replica answers, even if its connection closes, so
//! reconnecting does not evade the limit. The replica sees the router's own call IDs, because a
//! client may repeat its own.

use std::sync::Arc;

use bexley_replica::{Caller, Input};
use bexley_types::{
    BlockHeight, RequestError,
    client_protocol::{CallError, Query, Response, has_unacked_attempt_marker},
};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use super::{
    Outbox, Throttle,
    throttle::{RequestOutcome, find_wasted_cost},
};
use crate::{LimitSettings, NodeRole, context::NodeContext, disk_space::DiskSpaceMonitor};

/// The `connection_id` of paced reads and of queries from within the process, which have only the node-wide limit.
pub(crate) const LOCAL_CONNECTION_ID: u64 = 0;

/// The further `GetStatus` calls of a connection that share the answer to its pending one.
const MAX_SHARED_PROBE_COUNT: usize = 64;

pub(crate) enum Destination {
    Connection { outbox: Arc<Outbox>, throttle: Arc<Throttle>, call_id: u64, is_request: bool },
    Local(oneshot::Sender<Response>),
}

impl Destination {
    fn send_response(self, response: Response, received_at: Instant, wasted_cost: Option<usize>) {
        match self {
            Self::Connection { outbox, throttle, call_id, is_request } => {
                let outcome = RequestOutcome::new(&response, wasted_cost.is_some());
                match wasted_cost {
                    Some(cost) => {
                        throttle.send_charged_response(
                            &outbox,
                            (call_id, received_at),
                            cost,
                            response,
                        );
                    }
                    None => outbox.push_response(call_id, &response),
                }
                if is_request {
                    throttle.finish_request(outcome);
                }
            }
            // The caller may have stopped waiting.
            Self::Local(sender) => _ = sender.send(response),
        }
    }
}

struct PendingCall {
    destination: Destination,
    cost: usize,
    refusal_cost: usize,
    received_at: Instant,
    /// `PendingQueries::acked_height` at that time.
    acked_height: Option<BlockHeight>,
}

#[derive(Default)]
pub(crate) struct QueryRouter(Mutex<PendingQueries>);

#[derive(Default)]
struct PendingQueries {
    calls: HashMap<u64, PendingCall>,
    /// The highest `log_height` of any ack so far.
    acked_height: Option<BlockHeight>,
    connection_costs: HashMap<u64, usize>,
    /// The client connections with a pending `GetStatus`, and the calls that share its answer.
    shared_probes: HashMap<u64, Vec<Destination>>,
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
        let (mut refusals, received_at) = (Vec::new(), Instant::now());
        if queries.iter().any(|(query, _)| query.get_request().is_some()) {
            context.read_limits.record_trading();
        }
        let mut pending = self.0.lock();
        let is_disk_low = pending.disk_space.is_space_low(&context.config);
        for (query, destination) in queries {
            let cost = estimate_cost(&query);
            let lacks_disk_space = is_disk_low && is_new_order(&query);
            if !pending.is_open {
                let refusal =
                    refuse_query(context, &query, RequestError::Syncing, CallError::Syncing);
                refusals.push((destination, refusal, None));
            } else if query == Query::GetStatus
                && let Some(probes) = pending.shared_probes.get_mut(&connection_id)
                && probes.len() < MAX_SHARED_PROBE_COUNT
            {
                probes.push(destination);
            } else if pending.has_capacity(&context.config.limits, connection_id, &query)
                && (!lacks_disk_space || has_unacked_attempt(&query))
            {
                // The matcher limits such requests once it has checked their signatures.
                if lacks_disk_space && context.config.role == NodeRole::Matcher {
                    inputs.push((Input::DiskSpaceLow, 0));
                }
                if query == Query::GetStatus && connection_id != LOCAL_CONNECTION_ID {
                    pending.shared_probes.insert(connection_id, Vec::new());
                }
                let acked_height = pending.acked_height;
                let refusal_cost = query
                    .get_request()
                    .map_or(cost, |signed| signed.request.estimate_refusal_cost());
                let call =
                    PendingCall { destination, cost, refusal_cost, received_at, acked_height };
                let caller = pending.insert_call(connection_id, call);
                inputs.push((Input::from_call(caller, query), cost));
            } else {
                context.metrics.queries_overloaded.inc();
                let error = if lacks_disk_space {
                    RequestError::DiskSpaceLow
                } else {
                    RequestError::Overloaded
                };
                let refusal = refuse_query(context, &query, error, CallError::Overloaded);
                // An honest client's orders overflow too, and its cancels must not wait for that.
                let wasted_cost = query.get_request().is_none().then_some(cost);
                refusals.push((destination, refusal, wasted_cost));
            }
        }
        drop(pending);
        context.inbox.push_queries(inputs);
        for (destination, refusal, wasted_cost) in refusals {
            destination.send_response(refusal, received_at, wasted_cost);
        }
    }

    pub fn route_responses(&self, context: &NodeContext, responses: Vec<(Caller, Response)>) {
        let mut pending = self.0.lock();
        let deliveries: Vec<_> = (responses.into_iter())
            .filter_map(|(caller, response)| {
                let shared_probes = match response {
                    Response::Status(_) => pending.shared_probes.remove(&caller.connection_id),
                    _ => None,
                };
                if let Response::Request(Ok(ack)) = &response {
                    pending.acked_height = pending.acked_height.max(Some(ack.log_height));
                }
                Some((pending.remove_call(caller)?, response, shared_probes))
            })
            .collect();
        drop(pending);
        for (call, mut response, shared_probes) in deliveries {
            if let Response::Status(status) = &mut response {
                context.status.clear_ready_if_stalled(status);
            }
            for destination in shared_probes.into_iter().flatten() {
                destination.send_response(response.clone(), call.received_at, None);
            }
            let is_request =
                matches!(call.destination, Destination::Connection { is_request: true, .. });
            let wasted_cost =
                find_wasted_cost(&response, is_request, call.refusal_cost, call.acked_height);
            call.destination.send_response(response, call.received_at, wasted_cost);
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
        if *query == Query::GetStatus && self.shared_probes.contains_key(&connection_id) {
            return false;
        }
        let has_headroom =
            query.get_request().is_some_and(|signed| signed.request.is_cancel_only());
        let [total_limit, connection_limit] =
            [limits.max_pending_queries, limits.max_pending_queries_per_connection].map(|limit| {
                limit.saturating_add(if has_headroom { limit.div_ceil(4) } else { 0 })
            });
        let free_cost = total_limit.saturating_sub(self.total_cost);
        let connection_cost = self.connection_costs.get(&connection_id).copied().unwrap_or(0);
        // The connections that hold the most are refused first, so they leave room for the others.
        free_cost > 0
            && (connection_id == LOCAL_CONNECTION_ID
                || connection_cost < connection_limit.min(free_cost.saturating_mul(2)))
    }

    fn insert_call(&mut self, connection_id: u64, call: PendingCall) -> Caller {
        let (call_id, cost) = (self.next_call_id, call.cost);
        self.next_call_id += 1;
        self.total_cost += cost;
        *self.connection_costs.entry(connection_id).or_default() += cost;
        self.calls.insert(call_id, call);
        Caller { connection_id, call_id }
    }

    fn remove_call(&mut self, caller: Caller) -> Option<PendingCall> {
        let call @ PendingCall { cost, .. } = self.calls.remove(&caller.call_id)?;
        self.total_cost -= cost;
        let connection_cost = self.connection_costs.get_mut(&caller.connection_id)?;
        *connection_cost -= cost;
        if *connection_cost == 0 {
            self.connection_costs.remove(&caller.connection_id);
        }
        Some(call)
    }
}

fn is_new_order(query: &Query) -> bool {
    query.get_request().is_some_and(|signed| !signed.request.is_cancel_only())
}

fn has_unacked_attempt(query: &Query) -> bool {
    matches!(query, Query::SubmitRequestAfter { signed, predecessor_ids }
        if has_unacked_attempt_marker(&signed.request, predecessor_ids))
}

/// Weighs a query by its memory and its time on the replica thread, in single-action requests.
fn estimate_cost(query: &Query) -> usize {
    match query {
        Query::SubmitRequest(signed) => 1 + signed.request.get_actions().len() / 16,
        Query::SubmitRequestAfter { signed, predecessor_ids } => {
            1 + signed.request.get_actions().len() / 16 + predecessor_ids.len() / 64
        }
        Query::GetStatus | Query::GetOrder { .. } | Query::GetRequestStatus { .. } => 1,
        Query::GetRequestAck(request) => 1 + request.actions.len() / 16,
        Query::GetFinalHeader { .. }
        | Query::GetIdempotencyRecord { .. }
        | Query::GetNextReceiptSequence { .. }
        | Query::GetStoredHeights { .. }
        | Query::GetOpenOrders { .. }
        | Query::GetLastLedger
        | Query::GetNewestRulesVersion
        | Query::GetAccountSettings { .. } => 2,
        Query::SubmitTransaction(transaction) => 1 + count_kibibytes(transaction),
        Query::SubmitBatch(batch) => 16 + count_kibibytes(batch),
        // A validator scans the writes of its speculative blocks for `GetAccount`.
        Query::GetAccount { .. }
        | Query::GetAccountPage { .. }
        | Query::GetLedger { .. }
        | Query::GetLedgerPage { .. }
        | Query::GetLedgerSettings { .. }
        | Query::GetRegions { .. }
        | Query::GetMarketControls { .. }
        | Query::GetHandovers { .. }
        | Query::GetAddresses
        | Query::GetTradingAccount { .. }
        | Query::GetSessions { .. }
        | Query::GetBalances { .. }
        | Query::GetMarketStatuses { .. }
        | Query::GetAuctionStatus { .. }
        | Query::GetOrderBook { .. } => 16,
        // The response holds a snapshot chunk, or a whole book.
        Query::GetBalanceProof { .. } | Query::GetBookOrders { .. } => 256,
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
        Query::GetStatus => {
            let mut status = context.status.get_status();
            context.status.clear_ready_if_stalled(&mut status);
            Response::Status(Box::new(status))
        }
        Query::SubmitRequest(_) | Query::SubmitRequestAfter { .. } => {
            Response::Request(Err(request_error))
        }
        _ => Response::Error(call_error),
    }
}
