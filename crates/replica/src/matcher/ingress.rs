//! Takes this matcher's clients' requests to the order log, and their results back.
//!
//! A packet costs far more than its bytes, so a batch is formed while a vote is being synced, and
//! leaves in the same write as that vote.

use std::collections::VecDeque;

use bexley_types::{
    Digest, MAX_REQUEST_BATCH_BYTES, MILLISECOND_US, MonotonicTime, NodeKey, Request, RequestBatch,
    RequestError, RequestResult, SignedRequest,
    client_protocol::{CallError, Response},
};
use rand::Rng;

use super::{
    admission::{Admission, WaitingRequest},
    request_pool::{CheckState, RequestPool, find_invalid_signatures},
};
use crate::{
    Caller, JobPriority, MatcherMessage, PeerMessage, budget::Budget,
    completion::MatcherCompletion, context::Context,
};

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
/// Checking this many signatures takes about as long as the sync that the replica thread awaits.
const MAX_INLINE_SIGNATURE_COUNT: usize = 64;
/// Each matcher checks a batch on one thread, so a larger one would only add latency.
const MAX_BATCH_REQUEST_COUNT: usize = 256;
const MAX_CHECK_COUNT: usize = 4;
/// The longest wait for a vote to travel with, in block intervals.
const MAX_BATCH_DELAY_INTERVALS: u64 = 3;

struct PendingBatch {
    batch: RequestBatch,
    callers: Vec<Caller>,
    released_at: MonotonicTime,
    created_at: MonotonicTime,
}

impl PendingBatch {
    fn count_actions(&self) -> usize {
        self.batch.get_requests().iter().map(|signed| signed.request.actions.len()).sum()
    }
}

struct Arrival {
    waiting: WaitingRequest,
    /// `None` until it is decided.
    verdict: Option<Result<(), RequestError>>,
}

pub(crate) struct RequestsChecked {
    sequence: usize,
    requests: Vec<WaitingRequest>,
    invalid_indexes: Vec<usize>,
}

pub(super) struct Ingress {
    /// The requests that await `validate_requests`.
    arrivals: VecDeque<Arrival>,
    /// The sequence of the first of `arrivals`.
    first_arrival_sequence: u64,
    /// How many of the newest `arrivals` `validate_requests` has not seen.
    new_arrival_count: usize,
    admission: Admission,
    /// One slot per started check. Batches are created in this order, which is that of arrival.
    checks: VecDeque<Option<RequestsChecked>>,
    finished_check_count: usize,
    next_check_at: MonotonicTime,
    pending: VecDeque<PendingBatch>,
    /// How many of the newest `pending` batches have not been sent.
    unsent_count: usize,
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
            arrivals: VecDeque::new(),
            first_arrival_sequence: 0,
            new_arrival_count: 0,
            admission: Admission::default(),
            checks: VecDeque::new(),
            finished_check_count: 0,
            next_check_at: MonotonicTime(0),
            pending: VecDeque::new(),
            unsent_count: 0,
            actions_in_flight: 0,
            next_resend_at: MonotonicTime(0),
            invalid_signatures: Budget::new(INVALID_SIGNATURES_PER_SECOND),
        }
    }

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
        let waiting = WaitingRequest { caller, signed, received_at: now, released_at: now };
        self.arrivals.push_back(Arrival { waiting, verdict: None });
        self.new_arrival_count += 1;
        Ok(())
    }

    /// Admits or refuses the requests in order of arrival. Returns the new ones that are not
    /// `is_admissible`, with their sequences. These and all later ones wait for `record_verdicts`.
    pub fn validate_requests(
        &mut self,
        context: &mut Context<'_>,
        is_admissible: impl Fn(&Request) -> bool,
    ) -> Vec<(u64, Request)> {
        let mut undecided = Vec::new();
        let first_index = self.arrivals.len() - std::mem::take(&mut self.new_arrival_count);
        let sequences = self.first_arrival_sequence + first_index as u64..;
        for (arrival, sequence) in self.arrivals.range_mut(first_index..).zip(sequences) {
            let request = &arrival.waiting.signed.request;
            match is_admissible(request) {
                true => arrival.verdict = Some(Ok(())),
                false => undecided.push((sequence, request.clone())),
            }
        }
        while let Some(Arrival { waiting, verdict: Some(verdict) }) =
            self.arrivals.pop_front_if(|oldest| oldest.verdict.is_some())
        {
            self.first_arrival_sequence += 1;
            match verdict {
                Ok(()) => self.admission.add_request(context.now, waiting),
                Err(error) => self.refuse_waiting(context, waiting, error),
            }
        }
        undecided
    }

    /// Ignores the verdict of a request that `refuse_all` has answered.
    pub fn record_verdicts(&mut self, verdicts: Vec<(u64, Result<(), RequestError>)>) {
        for (sequence, verdict) in verdicts {
            if let Some(index) = sequence.checked_sub(self.first_arrival_sequence) {
                self.arrivals[index as usize].verdict = Some(verdict);
            }
        }
    }

    fn refuse_waiting(
        &mut self,
        context: &mut Context<'_>,
        waiting: WaitingRequest,
        error: RequestError,
    ) {
        self.actions_in_flight -= waiting.count_actions();
        refuse_request(context, waiting.caller, error);
    }

    fn is_batch_due(&mut self, context: &mut Context<'_>, is_vote_syncing: bool) -> bool {
        let interval_us = context.environment.config.order_log.min_block_interval_us;
        let overdue_at = self.next_check_at.add_us((MAX_BATCH_DELAY_INTERVALS - 1) * interval_us);
        !self.admission.released.is_empty()
            && self.checks.len() < MAX_CHECK_COUNT
            && (is_vote_syncing || self.pending.is_empty() || context.is_due(overdue_at))
            && context.take_interval(&mut self.next_check_at, interval_us)
    }

    /// Checks the signatures of the next batches, in jobs if they are many.
    pub fn start_checks(&mut self, context: &mut Context<'_>, is_vote_syncing: bool) {
        if !self.is_batch_due(context, is_vote_syncing) {
            return;
        }
        while !self.admission.released.is_empty() && self.checks.len() < MAX_CHECK_COUNT {
            let (requests, environment) = (self.take_next_batch(), &context.environment);
            let (crypto, chain_id) = (environment.crypto.clone(), environment.chain_id);
            let is_inline = requests.len() <= MAX_INLINE_SIGNATURE_COUNT && self.checks.is_empty();
            let sequence = self.finished_check_count + self.checks.len();
            let check_signatures = move || {
                let signed_requests = requests.iter().map(|waiting| &waiting.signed);
                let invalid_indexes = find_invalid_signatures(&*crypto, &chain_id, signed_requests);
                RequestsChecked { sequence, requests, invalid_indexes }
            };
            self.checks.push_back(None);
            match is_inline {
                true => self.finish_check(context, check_signatures()),
                false => context.run_job(JobPriority::Critical, |_| {
                    MatcherCompletion::RequestsChecked(check_signatures())
                }),
            }
        }
    }

    fn take_next_batch(&mut self) -> Vec<WaitingRequest> {
        let (released, mut byte_count) = (&mut self.admission.released, REQUEST_BYTES);
        let even_count = released.len().div_ceil(released.len().div_ceil(MAX_BATCH_REQUEST_COUNT));
        let request_count = (released.iter().take(even_count))
            .take_while(|waiting| {
                byte_count += REQUEST_BYTES + ACTION_BYTES * waiting.count_actions();
                byte_count <= MAX_REQUEST_BATCH_BYTES
            })
            .count();
        released.drain(..request_count).collect()
    }

    pub fn finish_check(&mut self, context: &mut Context<'_>, checked: RequestsChecked) {
        let index = checked.sequence - self.finished_check_count;
        self.checks[index] = Some(checked);
        while let Some(Some(checked)) = self.checks.pop_front_if(|check| check.is_some()) {
            self.finished_check_count += 1;
            self.create_batch(context, checked);
        }
    }

    /// Makes one batch of the valid requests.
    fn create_batch(&mut self, context: &mut Context<'_>, checked: RequestsChecked) {
        let WaitingRequest { received_at: oldest_at, released_at, .. } = checked.requests[0];
        let (mut callers, mut requests) = (Vec::new(), Vec::new());
        for (index, waiting) in checked.requests.into_iter().enumerate() {
            if checked.invalid_indexes.binary_search(&index).is_ok() {
                self.admission.finish_actions(context.now, waiting.count_actions());
                self.invalid_signatures.charge_sender(context.now, waiting.caller.connection_id, 1);
                self.refuse_waiting(context, waiting, RequestError::InvalidSignature);
            } else {
                callers.push(waiting.caller);
                requests.push(waiting.signed);
            }
        }
        if requests.is_empty() {
            return context.schedule_poll(context.now);
        }
        context.record_duration("stage_ingress_seconds", context.now.get_us_since(oldest_at));
        let batch = RequestBatch::new(context.environment.rng.random(), requests);
        self.pending.push_back(PendingBatch {
            batch,
            callers,
            released_at,
            created_at: context.now,
        });
        self.unsent_count += 1;
    }

    /// Sends the new batches to `matchers`, unless a vote is about to leave.
    pub fn send_new_batches(
        &mut self,
        context: &mut Context<'_>,
        pool: &mut RequestPool,
        matchers: &[NodeKey],
        is_vote_syncing: bool,
    ) {
        let indexes = self.pending.len() - self.unsent_count..self.pending.len();
        let Some(oldest) = self.pending.get(indexes.start) else { return };
        let interval_us = context.environment.config.order_log.min_block_interval_us;
        let overdue_at = oldest.created_at.add_us(MAX_BATCH_DELAY_INTERVALS * interval_us);
        if !is_vote_syncing || context.is_due(overdue_at) {
            self.unsent_count = 0;
            indexes.for_each(|index| self.send_batch(context, pool, matchers, index));
        }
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
            for index in 0..self.pending.len() - self.unsent_count {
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
            let latency_us = context.now.get_us_since(pending.created_at);
            context.record_duration("stage_order_log_seconds", latency_us);
            let pipeline_us = context.now.get_us_since(pending.released_at);
            self.admission.record_batch(context.now, pipeline_us, pending.count_actions());
            self.release_actions(context.now, &pending);
            for (caller, result) in pending.callers.into_iter().zip(results) {
                context.send_response(caller, Response::Request(result));
            }
        }
    }

    /// Answers every request that has no result yet. One that is in a batch may still execute, so it
    /// gets `Unavailable` and no refusal.
    pub fn refuse_all(&mut self, context: &mut Context<'_>, error: RequestError) {
        self.first_arrival_sequence += self.arrivals.len() as u64;
        self.new_arrival_count = 0;
        let arrivals = std::mem::take(&mut self.arrivals).into_iter().map(|it| it.waiting);
        for waiting in self.admission.take_requests().into_iter().chain(arrivals) {
            self.refuse_waiting(context, waiting, error);
        }
        self.unsent_count = 0;
        for pending in std::mem::take(&mut self.pending) {
            self.release_actions(context.now, &pending);
            let reason = format!("the request may still execute, but: {error}");
            let response = Response::Error(CallError::Unavailable { reason });
            for caller in pending.callers {
                context.send_response(caller, response.clone());
            }
        }
    }

    fn release_actions(&mut self, now: MonotonicTime, pending: &PendingBatch) {
        let action_count = pending.count_actions();
        self.actions_in_flight -= action_count;
        self.admission.finish_actions(now, action_count);
    }
}
