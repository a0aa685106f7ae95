//! Takes this matcher's clients' requests to the order log, and their results back.

use std::collections::VecDeque;

use bexley_types::{
    Digest, MAX_REQUEST_BATCH_BYTES, MILLISECOND_US, MonotonicTime, NodeKey, RequestBatch,
    RequestError, RequestResult, SignedRequest,
    client_protocol::{CallError, Response},
};
use rand::Rng;

use super::request_pool::{CheckState, RequestPool, find_invalid_signatures};
use crate::{Caller, JobPriority, MatcherMessage, PeerMessage, budget::Budget, context::Context};

/// The limits on actions between arrival and commit. Cancels get the larger one, and the smaller
/// one bounds the queue that they wait in.
const MAX_ACTIONS_IN_FLIGHT: usize = 4_096;
const MAX_ACTIONS_IN_FLIGHT_FOR_CANCELS: usize = 16_384;
/// Upper bounds of the encoded sizes.
const REQUEST_BYTES: usize = 128;
const ACTION_BYTES: usize = 40;
const RESEND_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// One bad signature makes its whole group cost four times as much.
const INVALID_SIGNATURES_PER_SECOND: u64 = 20;

struct WaitingRequest {
    caller: Caller,
    signed: SignedRequest,
    received_at: MonotonicTime,
}

struct PendingBatch {
    batch: RequestBatch,
    callers: Vec<Caller>,
    created_at: MonotonicTime,
}

pub(super) struct RequestsChecked {
    requests: Vec<WaitingRequest>,
    invalid_indexes: Vec<usize>,
}

pub(super) struct Ingress {
    waiting: VecDeque<WaitingRequest>,
    /// One job at a time keeps the requests in arrival order.
    is_checking: bool,
    next_check_at: MonotonicTime,
    pending: VecDeque<PendingBatch>,
    actions_in_flight: usize,
    next_resend_at: MonotonicTime,
    invalid_signatures: Budget<u64>,
}

pub(super) fn refuse_request(context: &mut Context<'_>, caller: Caller, error: RequestError) {
    context.increment_counter("requests_refused_total", 1);
    context.send_response(caller, Response::Request(Err(error)));
}

impl Ingress {
    pub fn new() -> Self {
        Self {
            waiting: VecDeque::new(),
            is_checking: false,
            next_check_at: MonotonicTime(0),
            pending: VecDeque::new(),
            actions_in_flight: 0,
            next_resend_at: MonotonicTime(0),
            invalid_signatures: Budget::new(INVALID_SIGNATURES_PER_SECOND),
        }
    }

    /// `signed` has passed the engine's checks.
    pub fn add_request(
        &mut self,
        now: MonotonicTime,
        caller: Caller,
        signed: SignedRequest,
    ) -> Result<(), RequestError> {
        let limit = match signed.request.is_cancel_only() {
            true => MAX_ACTIONS_IN_FLIGHT_FOR_CANCELS,
            false => MAX_ACTIONS_IN_FLIGHT,
        };
        if self.actions_in_flight >= limit
            || !self.invalid_signatures.has_allowance(now, &caller.connection_id)
        {
            return Err(RequestError::Overloaded);
        }
        self.actions_in_flight += signed.request.actions.len();
        self.waiting.push_back(WaitingRequest { caller, signed, received_at: now });
        Ok(())
    }

    /// Starts the signature check of the next batch.
    pub fn start_check(&mut self, context: &mut Context<'_>) {
        let batch_interval_us = context.environment.config.order_log.min_block_interval_us;
        if self.waiting.is_empty()
            || self.is_checking
            || !context.take_interval(&mut self.next_check_at, batch_interval_us)
        {
            return;
        }
        let mut byte_count = REQUEST_BYTES;
        let request_count = (self.waiting.iter())
            .take_while(|waiting| {
                byte_count += REQUEST_BYTES + ACTION_BYTES * waiting.signed.request.actions.len();
                byte_count <= MAX_REQUEST_BATCH_BYTES
            })
            .count();
        let requests: Vec<_> = self.waiting.drain(..request_count).collect();
        let (crypto, chain_id) = (context.environment.crypto.clone(), context.environment.chain_id);
        self.is_checking = true;
        context.run_job(JobPriority::Critical, move |_| {
            let signed_requests = requests.iter().map(|waiting| &waiting.signed);
            let invalid_indexes = find_invalid_signatures(&*crypto, &chain_id, signed_requests);
            RequestsChecked { requests, invalid_indexes }
        });
    }

    /// Sends the valid requests to `matchers` as one batch.
    pub fn finish_check(
        &mut self,
        context: &mut Context<'_>,
        pool: &mut RequestPool,
        matchers: &[NodeKey],
        checked: RequestsChecked,
    ) {
        self.is_checking = false;
        let oldest_at = checked.requests.first().map_or(context.now, |first| first.received_at);
        let (mut callers, mut requests) = (Vec::new(), Vec::new());
        for (index, WaitingRequest { caller, signed, .. }) in
            checked.requests.into_iter().enumerate()
        {
            if checked.invalid_indexes.binary_search(&index).is_ok() {
                self.actions_in_flight -= signed.request.actions.len();
                self.invalid_signatures.charge_sender(context.now, caller.connection_id, 1);
                refuse_request(context, caller, RequestError::InvalidSignature);
            } else {
                callers.push(caller);
                requests.push(signed);
            }
        }
        if requests.is_empty() {
            return;
        }
        context.record_duration("stage_ingress_seconds", context.now.get_us_since(oldest_at));
        let batch = RequestBatch::new(context.environment.rng.random(), requests);
        self.pending.push_back(PendingBatch { batch, callers, created_at: context.now });
        self.send_batch(context, pool, matchers, self.pending.len() - 1);
    }

    fn send_batch(
        &self,
        context: &mut Context<'_>,
        pool: &mut RequestPool,
        recipients: &[NodeKey],
        index: usize,
    ) {
        let batch = self.pending[index].batch.clone();
        let previous =
            index.checked_sub(1).map(|previous| self.pending[previous].batch.get_digest());
        let node_key = context.environment.node_key;
        pool.add_batch(context.now, node_key, batch.clone(), previous, CheckState::Valid);
        let message = PeerMessage::Matcher(MatcherMessage::Requests { batch, previous });
        context.send_message(recipients.iter().copied(), &message);
    }

    /// Sends overdue batches to the leader again. The other matchers pull them from it.
    pub fn resend_batches(
        &mut self,
        context: &mut Context<'_>,
        pool: &mut RequestPool,
        leader: NodeKey,
    ) {
        let Some(oldest) = self.pending.front() else { return };
        if context.is_due(oldest.created_at.add_us(RESEND_INTERVAL_US))
            && context.take_interval(&mut self.next_resend_at, RESEND_INTERVAL_US)
        {
            for index in 0..self.pending.len() {
                self.send_batch(context, pool, &[leader], index);
            }
        }
    }

    /// Responds to the callers of the batch `digest`, if it is this matcher's.
    pub fn complete_batch(
        &mut self,
        context: &mut Context<'_>,
        digest: &Digest,
        results: Vec<RequestResult>,
    ) {
        let index = self.pending.iter().position(|pending| pending.batch.get_digest() == *digest);
        if let Some(pending) = index.and_then(|index| self.pending.remove(index)) {
            context.record_duration(
                "stage_order_log_seconds",
                context.now.get_us_since(pending.created_at),
            );
            self.release_actions(pending.batch.get_requests());
            for (caller, result) in pending.callers.into_iter().zip(results) {
                context.send_response(caller, Response::Request(result));
            }
        }
    }

    /// Answers every request that has no result yet. One that is in a batch may still execute, so it
    /// gets `Unavailable` and no refusal.
    pub fn refuse_all(&mut self, context: &mut Context<'_>, error: RequestError) {
        for pending in std::mem::take(&mut self.pending) {
            self.release_actions(pending.batch.get_requests());
            let reason = format!("the request may still execute, but: {error}");
            let response = Response::Error(CallError::Unavailable { reason });
            for caller in pending.callers {
                context.send_response(caller, response.clone());
            }
        }
        for waiting in std::mem::take(&mut self.waiting) {
            self.release_actions(std::slice::from_ref(&waiting.signed));
            refuse_request(context, waiting.caller, error);
        }
    }

    fn release_actions(&mut self, requests: &[SignedRequest]) {
        self.actions_in_flight -=
            requests.iter().map(|signed| signed.request.actions.len()).sum::<usize>();
    }
}
