//! Takes this matcher's clients' requests to the order log, and their results back.
//!
//! A packet costs far more than its bytes, so a batch is formed while the view's first vote is being
//! synced, and leaves in the same write. Those votes start the next proposal, so an earlier batch
//! would be logged no sooner. See `journal/order-path-latency.md`.

use std::{collections::VecDeque, sync::Arc};

use bexley_ledger::{AllowanceMultipliers, Families};
use bexley_matching::{PayloadResults, PayloadUsage};
use bexley_types::{
    BlockHeader, Digest, MAX_REQUEST_BATCH_BYTES, MILLISECOND_US, MonotonicTime, NodeKey, Request,
    RequestBatch, RequestError, SignedRequest,
    client_protocol::{CallError, Response, has_unacked_attempt_marker},
};
use rand::Rng;

use super::{
    admission::{
        Admission, DeferredRequests, EXPIRY_INTERVAL_US, Inspection, PipelineWork, WaitingRequest,
    },
    backpressure::RateLimit,
    predecessors::BatchedRequests,
    request_pool::{
        CheckState, MAX_BATCH_ACTION_COUNT, RequestPool, find_invalid_signatures, has_orders,
    },
    unacked_attempts::UnackedAttemptLimit,
};
use crate::{
    Caller, JobPriority, MatcherMessage, PeerMessage, budget::Budget,
    completion::MatcherCompletion, context::Context,
};

/// Upper bounds of the encoded sizes. A request's includes a session header.
const REQUEST_BYTES: usize = 160;
const ACTION_BYTES: usize = 48;
/// Each action counts as `ACTION_BYTES`, however short it is.
const _: () = assert!(MAX_REQUEST_BATCH_BYTES / ACTION_BYTES <= MAX_BATCH_ACTION_COUNT);
const RESEND_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// A resend ends with the batch that takes it past this. After a stall, all origins' windows together would
/// take the leader longer to receive than `RESEND_INTERVAL_US`.
const MAX_RESENT_BYTES: usize = 128 << 10;
/// How long a batch with orders may delay the cancels behind it while no block takes orders.
const MAX_HOLD_US: u64 = 1_000 * MILLISECOND_US;
/// The same for a session's cancel without predecessors, whatever delays the orders. It is above a
/// healthy log's latency across regions, because a later order can pass such a cancel.
const MAX_CANCEL_DELAY_US: u64 = 500 * MILLISECOND_US;
/// One bad signature makes its whole group cost four times as much.
const INVALID_SIGNATURES_PER_SECOND: u64 = 20;
/// Checking this many signatures takes about as long as the sync that the replica thread awaits.
const MAX_INLINE_SIGNATURE_COUNT: usize = 64;
/// Each matcher checks a batch on one thread, so a larger one would only add latency.
const MAX_BATCH_REQUEST_COUNT: usize = 256;
const MAX_CHECK_COUNT: usize = 4;
/// The longest wait for a vote to travel with, in block intervals.
const MAX_BATCH_DELAY_INTERVALS: u64 = 6;

struct PendingBatch {
    batch: RequestBatch,
    callers: Vec<Caller>,
    work: PipelineWork,
    /// Whether it enters the log after this matcher's earlier such batches.
    is_chained: bool,
    /// These two are of its first request.
    received_at: MonotonicTime,
    released_at: MonotonicTime,
    created_at: MonotonicTime,
}

pub(crate) struct RequestsChecked {
    sequence: usize,
    requests: Vec<WaitingRequest>,
    invalid_indexes: Vec<usize>,
}

pub(super) struct Ingress {
    /// The requests that await `validate_requests`.
    arrivals: VecDeque<WaitingRequest>,
    deferred: DeferredRequests,
    /// Whether an inspection has finished since the deferred requests were offered.
    may_retry_deferred: bool,
    admission: Admission,
    next_expiry_at: MonotonicTime,
    /// One slot per started check. Batches are created in this order, which is that of arrival.
    checks: VecDeque<Option<RequestsChecked>>,
    finished_check_count: usize,
    next_check_at: MonotonicTime,
    pending: VecDeque<PendingBatch>,
    batched: BatchedRequests,
    /// How many of the newest `pending` batches have not been sent.
    unsent_count: usize,
    next_resend_at: MonotonicTime,
    invalid_signatures: Budget<u64>,
    unacked_attempts: UnackedAttemptLimit,
}

pub(super) fn refuse_request(context: &mut Context<'_>, caller: Caller, error: RequestError) {
    context.increment_counter("requests_refused_total", 1);
    context.send_response(caller, Response::Request(Err(error)));
}

impl Ingress {
    pub fn new() -> Self {
        Self {
            arrivals: VecDeque::new(),
            deferred: DeferredRequests::default(),
            may_retry_deferred: false,
            admission: Admission::default(),
            next_expiry_at: MonotonicTime(0),
            checks: VecDeque::new(),
            finished_check_count: 0,
            next_check_at: MonotonicTime(0),
            pending: VecDeque::new(),
            batched: BatchedRequests::default(),
            unsent_count: 0,
            next_resend_at: MonotonicTime(0),
            invalid_signatures: Budget::new(INVALID_SIGNATURES_PER_SECOND),
            unacked_attempts: UnackedAttemptLimit::new(),
        }
    }

    /// Precedes each order that passes despite low disk space, because it has an unacked attempt.
    pub fn limit_unacked_attempts(&mut self, now: MonotonicTime) {
        self.unacked_attempts.enable_limit(now);
    }

    /// Returns whether low disk space has been reported within the last seconds.
    pub fn has_low_disk_space(&self, now: MonotonicTime) -> bool {
        self.unacked_attempts.is_enabled(now)
    }

    pub fn add_request(
        &mut self,
        now: MonotonicTime,
        caller: Caller,
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    ) -> Result<(), RequestError> {
        if !self.invalid_signatures.has_allowance(now, &caller.connection_id) {
            return Err(RequestError::Overloaded);
        }
        self.admission.prefetch_account(signed.request.account);
        let mut waiting = WaitingRequest::new(now, caller, signed);
        waiting.has_unacked_attempt =
            has_unacked_attempt_marker(&waiting.signed.request, &predecessor_ids);
        waiting.predecessor_ids = predecessor_ids;
        if waiting.has_unacked_attempt {
            waiting.predecessor_ids.pop();
        }
        self.arrivals.push_back(waiting);
        Ok(())
    }

    /// Admits, answers or defers the new requests. The engine must inspect one that fails `is_valid`.
    pub fn validate_requests(
        &mut self,
        context: &mut Context<'_>,
        is_valid: impl Fn(&Request) -> bool,
    ) {
        let Self { arrivals, deferred, admission, .. } = self;
        let now = context.now;
        if std::mem::take(&mut self.may_retry_deferred) {
            deferred.retry_requests(|waiting| admission.add_request(now, waiting));
        }
        for waiting in arrivals.drain(..) {
            let is_valid = is_valid(&waiting.signed.request);
            let undecided = match is_valid && !deferred.has_predecessor(&waiting) {
                true => admission.add_request(now, waiting),
                false => Some(waiting),
            };
            match undecided {
                Some(waiting) if deferred.is_full_for(&waiting) => {
                    refuse_request(context, waiting.caller, RequestError::Overloaded);
                }
                Some(waiting) => {
                    let needs_inspection = !is_valid || admission.needs_inspection(now, &waiting);
                    deferred.push_request(waiting, needs_inspection);
                }
                None => {}
            }
        }
        if admission.has_queue()
            && context.take_interval(&mut self.next_expiry_at, EXPIRY_INTERVAL_US)
        {
            admission.expire_requests(now);
        }
        while admission.find_release_time(now).is_some_and(|time| context.is_due(time)) {
            admission.release_queued(now);
        }
        self.send_answers(context);
    }

    /// Returns the requests to inspect now, whose results go to `record_inspections`.
    pub fn start_inspections(&mut self) -> Option<Vec<(u64, Request)>> {
        self.deferred.start_task()
    }

    pub fn record_inspections(&mut self, results: Vec<(u64, Inspection)>) {
        self.deferred.finish_task(results);
        self.may_retry_deferred = true;
    }

    fn send_answers(&mut self, context: &mut Context<'_>) {
        for (caller, result) in self.admission.answered.drain(..) {
            match result {
                Ok(_) => context.send_response(caller, Response::Request(result)),
                Err(error) => refuse_request(context, caller, error),
            }
        }
    }

    /// Follows the engine's ledger.
    pub fn refresh_accounts(
        &mut self,
        account_count: u32,
        multipliers: &Arc<AllowanceMultipliers>,
        families: &Families,
    ) {
        self.admission.refresh_accounts(account_count, multipliers, families);
    }

    /// See `Admission::record_utilization`.
    pub fn record_utilization(&mut self, now: MonotonicTime, are_processors_busy: bool) {
        self.admission.record_utilization(now, are_processors_busy);
    }

    pub fn set_matcher_count(&mut self, matcher_count: usize) {
        self.admission.set_matcher_count(matcher_count);
    }

    /// See `Admission::set_settlement_backlog`.
    pub fn set_settlement_backlog(&mut self, is_backlogged: bool) {
        self.admission.set_settlement_backlog(is_backlogged);
    }

    pub fn set_rate_limit(&mut self, context: &mut Context<'_>, limit: Option<RateLimit>) {
        context.set_gauge("orders_throttled", self.admission.is_throttled(context.now).into());
        self.admission.set_rate_limit(context.now, limit);
    }

    fn finish_work(&mut self, context: &mut Context<'_>, work: PipelineWork) {
        self.admission.finish_work(context.now, work);
        context.schedule_poll(context.now);
    }

    fn is_batch_due(&mut self, context: &mut Context<'_>, is_vote_syncing: bool) -> bool {
        let interval_us = context.environment.config.order_log.min_block_interval_us;
        let overdue_at = self.next_check_at.add_us((MAX_BATCH_DELAY_INTERVALS - 1) * interval_us);
        let request_count = self.admission.released.len();
        request_count > 0
            && self.checks.len() < MAX_CHECK_COUNT
            && (is_vote_syncing
                || self.pending.is_empty()
                || request_count >= MAX_BATCH_REQUEST_COUNT
                || context.is_due(overdue_at))
            && context.take_interval(&mut self.next_check_at, interval_us)
    }

    /// Checks the signatures of the next batches, in jobs if they are many.
    pub fn start_checks(&mut self, context: &mut Context<'_>, is_vote_syncing: bool) {
        if !self.is_batch_due(context, is_vote_syncing) {
            return;
        }
        while !self.admission.released.is_empty() && self.checks.len() < MAX_CHECK_COUNT {
            let requests = self.take_next_batch(context);
            if requests.is_empty() {
                continue;
            }
            let environment = &context.environment;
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

    /// Refuses the requests of connections that have sent invalid signatures since their arrival.
    fn take_next_batch(&mut self, context: &mut Context<'_>) -> Vec<WaitingRequest> {
        self.admission.advance_cancels();
        let (released, mut byte_count) = (&mut self.admission.released, REQUEST_BYTES);
        let even_count = released.len().div_ceil(released.len().div_ceil(MAX_BATCH_REQUEST_COUNT));
        let request_count = (released.iter().take(even_count))
            .take_while(|waiting| {
                byte_count += REQUEST_BYTES + ACTION_BYTES * waiting.count_actions();
                byte_count <= MAX_REQUEST_BATCH_BYTES
            })
            .count();
        let mut requests: Vec<_> = released.drain(..request_count).collect();
        let (now, budget) = (context.now, &mut self.invalid_signatures);
        let is_refused = |waiting: &mut WaitingRequest| {
            !budget.has_allowance(now, &waiting.caller.connection_id)
        };
        for refused in requests.extract_if(.., is_refused).collect::<Vec<_>>() {
            self.finish_work(context, refused.pipeline_work);
            refuse_request(context, refused.caller, RequestError::Overloaded);
        }
        requests
    }

    pub fn finish_check(&mut self, context: &mut Context<'_>, checked: RequestsChecked) {
        let index = checked.sequence - self.finished_check_count;
        self.checks[index] = Some(checked);
        while let Some(Some(checked)) = self.checks.pop_front_if(|check| check.is_some()) {
            self.finished_check_count += 1;
            self.create_batches(context, checked);
        }
    }

    /// `waiting` has a valid key and signature, so no forgery uses up `unacked_attempts`.
    fn record_as_batched(
        &mut self,
        now: MonotonicTime,
        waiting: &WaitingRequest,
    ) -> Result<(), RequestError> {
        let request = &waiting.signed.request;
        let is_limited = waiting.has_unacked_attempt
            && self.unacked_attempts.is_enabled(now)
            && !request.is_cancel_only();
        if is_limited && !self.unacked_attempts.has_allowance(now, request.account) {
            return Err(RequestError::DiskSpaceLow);
        }
        self.batched.add_request(now, request, &waiting.predecessor_ids)?;
        if is_limited {
            self.unacked_attempts.charge_account(now, request.account, waiting.count_actions());
        }
        Ok(())
    }

    /// Makes a batch of the valid requests. While an earlier batch with orders is overdue, the sessions'
    /// cancels that need not follow it get a batch of their own.
    fn create_batches(&mut self, context: &mut Context<'_>, checked: RequestsChecked) {
        let has_overdue_orders = self
            .find_oldest_orders()
            .is_some_and(|created_at| context.now.get_us_since(created_at) >= MAX_CANCEL_DELAY_US);
        let (mut chained, mut unchained) = (Vec::with_capacity(checked.requests.len()), Vec::new());
        for (index, waiting) in checked.requests.into_iter().enumerate() {
            if checked.invalid_indexes.binary_search(&index).is_ok() {
                self.finish_work(context, waiting.pipeline_work);
                self.invalid_signatures.charge_sender(context.now, waiting.caller.connection_id, 1);
                refuse_request(context, waiting.caller, RequestError::InvalidSignature);
            } else if has_overdue_orders && waiting.is_unordered_cancel() {
                self.batched.add_unchained_request(context.now, &waiting.signed.request);
                unchained.push(waiting);
            } else if let Err(error) = self.record_as_batched(context.now, &waiting) {
                self.finish_work(context, waiting.pipeline_work);
                refuse_request(context, waiting.caller, error);
            } else {
                chained.push(waiting);
            }
        }
        self.push_batch(context, unchained, false);
        self.push_batch(context, chained, true);
    }

    fn push_batch(
        &mut self,
        context: &mut Context<'_>,
        waiting: Vec<WaitingRequest>,
        is_chained: bool,
    ) {
        let Some(&WaitingRequest { received_at, released_at, .. }) = waiting.first() else {
            return;
        };
        context.record_duration("stage_ingress_seconds", context.now.get_us_since(received_at));
        let mut work = PipelineWork::default();
        let take_request = |waiting: WaitingRequest| {
            self.admission.confirm_claims(context.now, &waiting);
            work.add_work(waiting.pipeline_work);
            (waiting.caller, waiting.signed)
        };
        let (callers, requests) = waiting.into_iter().map(take_request).unzip();
        let batch = RequestBatch::new(context.environment.rng.random(), requests);
        let created_at = context.now;
        self.pending.push_back(PendingBatch {
            batch,
            callers,
            work,
            is_chained,
            received_at,
            released_at,
            created_at,
        });
        self.unsent_count += 1;
    }

    /// Returns when the oldest pending batch with an order was created.
    fn find_oldest_orders(&self) -> Option<MonotonicTime> {
        self.pending.iter().find(|pending| has_orders(&pending.batch)).map(|it| it.created_at)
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
        let (batch, is_chained) =
            (self.pending[index].batch.clone(), self.pending[index].is_chained);
        let previous =
            self.pending.range(..index).rfind(|earlier| is_chained && earlier.is_chained);
        let previous = previous.map(|previous| previous.batch.get_digest());
        let node_key = context.environment.node_key;
        pool.add_batch(context.now, node_key, batch.clone(), previous, CheckState::Valid);
        let message = PeerMessage::Matcher(MatcherMessage::Requests { batch, previous });
        context.send_message(recipients.iter().copied(), &message);
    }

    /// Sends the oldest overdue batches to the leader again. The other matchers pull them from it.
    pub fn resend_batches(
        &mut self,
        context: &mut Context<'_>,
        pool: &mut RequestPool,
        leader: NodeKey,
    ) {
        let timeout_us = RESEND_INTERVAL_US + 2 * self.admission.get_delay_increase_us();
        // A committed batch only awaits this matcher's execution.
        let is_uncommitted = |it: &PendingBatch| !pool.is_committed(&it.batch.get_digest());
        let Some(first_index) = self.pending.iter().position(is_uncommitted) else { return };
        if context.is_due(self.pending[first_index].created_at.add_us(timeout_us))
            && context.take_interval(&mut self.next_resend_at, RESEND_INTERVAL_US)
        {
            let mut byte_count = 0;
            for index in first_index..self.pending.len() - self.unsent_count {
                self.send_batch(context, pool, &[leader], index);
                byte_count += self.pending[index].batch.count_bytes();
                if byte_count > MAX_RESENT_BYTES {
                    break;
                }
            }
        }
    }

    /// Charges the allowances for every executed payload, before `complete_batch` releases more.
    pub fn record_usage(
        &mut self,
        now: MonotonicTime,
        header: &BlockHeader,
        usage: &[PayloadUsage],
    ) {
        self.admission.advance_time(header.timestamp);
        for (digest, usage) in header.payload_digests.iter().zip(usage) {
            let is_own = self.pending.iter().any(|pending| pending.batch.get_digest() == *digest);
            self.admission.record_usage(now, usage, is_own);
        }
    }

    /// Responds to the callers of the batch `digest`, if it is this matcher's.
    pub fn complete_batch(
        &mut self,
        context: &mut Context<'_>,
        digest: &Digest,
        results: &PayloadResults,
    ) {
        let index = self.pending.iter().position(|pending| pending.batch.get_digest() == *digest);
        if let Some(pending) = index.and_then(|index| self.pending.remove(index)) {
            let latency_us = context.now.get_us_since(pending.created_at);
            context.record_duration("stage_order_log_seconds", latency_us);
            let pipeline_us = context.now.get_us_since(pending.released_at);
            tracing::trace!(
                requests = pending.callers.len(),
                cancels = (pending.batch.get_requests().iter())
                    .filter(|signed| signed.request.is_cancel_only())
                    .count(),
                queue_us = pending.released_at.get_us_since(pending.received_at),
                batching_us = pipeline_us - latency_us,
                log_us = latency_us,
                "batch acked"
            );
            self.admission.record_batch(context.now, pipeline_us, pending.work);
            self.finish_work(context, pending.work);
            let results = results.to_vec();
            for (signed, result) in pending.batch.get_requests().iter().zip(&results) {
                if result.is_err() {
                    self.batched.remove_request(&signed.request);
                }
            }
            for (caller, result) in pending.callers.into_iter().zip(results) {
                context.send_response(caller, Response::Request(result));
            }
        }
    }

    /// Gives up on the pending batches if one with orders is overdue, because later cancels would have
    /// to follow it.
    pub fn abandon_held_orders(&mut self, context: &mut Context<'_>) {
        if self.find_oldest_orders().is_some_and(|time| context.is_due(time.add_us(MAX_HOLD_US))) {
            self.refuse_all(context, RequestError::LedgerStale);
        }
    }

    /// Answers every request that has no result yet. One that is in a batch may still execute, so it
    /// gets `Unavailable` instead of `error`.
    pub fn refuse_all(&mut self, context: &mut Context<'_>, error: RequestError) {
        self.send_answers(context);
        let deferred = self.deferred.take_requests();
        for waiting in self.admission.take_requests().chain(deferred).chain(self.arrivals.drain(..))
        {
            refuse_request(context, waiting.caller, error);
        }
        self.unsent_count = 0;
        // A later batch does not wait for these.
        self.batched = BatchedRequests::default();
        for pending in std::mem::take(&mut self.pending) {
            self.finish_work(context, pending.work);
            let reason = format!("the request may still execute, but: {error}");
            let response = Response::Error(CallError::Unavailable { reason });
            for caller in pending.callers {
                context.send_response(caller, response.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{AccountId, Action, SessionHeader, SessionId};

    use super::*;
    use crate::{
        matcher::tests::{create_amend, sign_request},
        tests::{Fixture, START},
    };

    #[test]
    fn short_actions_do_not_make_a_batch_invalid() {
        let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
        let signed = sign_request(&fixture, vec![Action::CancelAll { market: None }; 256]);
        let caller = Caller { connection_id: 0, call_id: 0 };
        let create_waiting = || WaitingRequest::new(START, caller, signed.clone());
        ingress.admission.released.resize_with(256, create_waiting);
        let request_count = ingress.take_next_batch(&mut fixture.create_context()).len();
        assert!((1..=MAX_BATCH_ACTION_COUNT / 256).contains(&request_count), "{request_count}");
    }

    #[test]
    fn only_a_sessions_cancel_passes_many_orders_that_await_their_checks() {
        let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
        let cancel = Action::CancelAll { market: None };
        let header = SessionHeader {
            session_id: SessionId(1),
            sequence: 1,
            floor: 0,
            requires_switch: false,
        };
        let [order, sessionless_cancel, session_cancel] =
            [vec![create_amend(0)], vec![cancel], vec![cancel, Action::Session(header)]]
                .map(|actions| sign_request(&fixture, actions));
        for call_id in 0..1_004 {
            let (signed, predecessor_ids) = match call_id {
                1_000 => (&sessionless_cancel, vec![]),
                1_001 => (&session_cancel, vec![1]),
                1 | 1_002.. => (&session_cancel, vec![]),
                _ => (&order, vec![]),
            };
            let caller = Caller { connection_id: 0, call_id };
            ingress.add_request(START, caller, signed.clone(), predecessor_ids).unwrap();
        }
        let context = &mut fixture.create_context();
        ingress.validate_requests(context, |_| true);
        let mut call_ids = Vec::new();
        while !ingress.admission.released.is_empty() {
            call_ids.extend(ingress.take_next_batch(context).iter().map(|it| it.caller.call_id));
        }
        assert!(call_ids.into_iter().eq((1_002..1_004).chain(0..1_002)));
    }

    #[test]
    fn one_account_cannot_use_up_the_limit_on_unacked_attempts() {
        let (fixture, mut ingress) = (Fixture::new(), Ingress::new());
        ingress.limit_unacked_attempts(START);
        let results =
            [(1, 256), (1, 1), (2, 1), (3, 256), (4, 1)].map(|(account, action_count)| {
                let mut signed = sign_request(&fixture, vec![create_amend(0); action_count]);
                signed.request.account = AccountId(account);
                let caller = Caller { connection_id: account.into(), call_id: 0 };
                let mut waiting = WaitingRequest::new(START, caller, signed);
                waiting.has_unacked_attempt = true;
                ingress.record_as_batched(START, &waiting)
            });
        assert_eq!(results.map(|result| result.is_ok()), [true, false, true, true, false]);
    }

    #[test]
    fn only_a_sessions_cancel_passes_an_overdue_order_batch() {
        let (mut fixture, mut ingress, mut pool) =
            (Fixture::new(), Ingress::new(), RequestPool::new());
        let cancel = Action::CancelAll { market: None };
        let header = Action::Session(SessionHeader {
            session_id: SessionId(1),
            sequence: 1,
            floor: 0,
            requires_switch: false,
        });
        for (actions, predecessor_ids, expected_count) in [
            (vec![create_amend(0), header], vec![], 0),
            (vec![cancel], vec![], 0),
            (vec![cancel, header], vec![1], 0),
            (vec![cancel, header], vec![], 1),
            // It follows the orders, and not the cancel that passed them.
            (vec![cancel], vec![], 1),
        ] {
            let (signed, now) = (sign_request(&fixture, actions), fixture.now);
            let (context, caller) =
                (&mut fixture.create_context(), Caller { connection_id: 0, call_id: 0 });
            ingress.add_request(now, caller, signed, predecessor_ids).unwrap();
            ingress.validate_requests(context, |_| true);
            ingress.start_checks(context, true);
            ingress.send_new_batches(context, &mut pool, &[], false);
            let proposable = pool.iter_proposable(Default::default(), 4, |it, _| has_orders(it));
            assert_eq!(proposable.count(), expected_count);
            fixture.now = now.add_us(MAX_CANCEL_DELAY_US);
        }
        assert_eq!(ingress.pending.len(), 5);

        let create_request =
            |request_id, actions| Request { request_id, ..sign_request(&fixture, actions).request };
        ingress
            .batched
            .add_unchained_request(fixture.now, &create_request(2, vec![cancel, header]));
        let results = [vec![cancel], vec![cancel, header]].map(|actions| {
            ingress.batched.add_request(fixture.now, &create_request(3, actions), &[2])
        });
        assert_eq!(results, [Err(RequestError::PredecessorMissing), Ok(())]);
    }

    #[test]
    fn a_committed_batch_is_not_resent() {
        let (mut fixture, mut ingress, mut pool) =
            (Fixture::new(), Ingress::new(), RequestPool::new());
        let (signed, now) = (sign_request(&fixture, vec![create_amend(0)]), fixture.now);
        let context = &mut fixture.create_context();
        let caller = Caller { connection_id: 0, call_id: 0 };
        ingress.add_request(now, caller, signed, Vec::new()).unwrap();
        ingress.validate_requests(context, |_| true);
        ingress.start_checks(context, true);
        ingress.send_new_batches(context, &mut pool, &[], false);
        for is_resent in [true, false] {
            fixture.now = fixture.now.add_us(RESEND_INTERVAL_US);
            let context = &mut fixture.create_context();
            context.outputs.clear();
            ingress.resend_batches(context, &mut pool, NodeKey::ZERO);
            assert_eq!(!context.outputs.is_empty(), is_resent);
            pool.record_commit(now, &[ingress.pending[0].batch.get_digest()]);
        }
    }

    #[test]
    fn a_resend_does_not_repeat_a_whole_window() {
        let (mut fixture, mut ingress, mut pool) =
            (Fixture::new(), Ingress::new(), RequestPool::new());
        let signed = sign_request(&fixture, vec![create_amend(0)]);
        let caller = Caller { connection_id: 0, call_id: 0 };
        let context = &mut fixture.create_context();
        for _ in 0..64 {
            let requests = (0..256).map(|_| WaitingRequest::new(START, caller, signed.clone()));
            ingress.push_batch(context, requests.collect(), true);
        }
        ingress.send_new_batches(context, &mut pool, &[], false);
        fixture.now = fixture.now.add_us(RESEND_INTERVAL_US);
        let context = &mut fixture.create_context();
        context.outputs.clear();
        ingress.resend_batches(context, &mut pool, NodeKey::ZERO);
        let expected_count = MAX_RESENT_BYTES / ingress.pending[0].batch.count_bytes() + 1;
        assert!(expected_count < 16 && context.outputs.len() == expected_count);
    }

    #[test]
    fn a_cancel_does_not_follow_an_order_batch_that_no_block_takes() {
        let (mut fixture, mut ingress, mut pool) =
            (Fixture::new(), Ingress::new(), RequestPool::new());
        for (action, expected_count) in
            [(create_amend(0), 0), (Action::CancelAll { market: None }, 1)]
        {
            let (signed, now) = (sign_request(&fixture, vec![action]), fixture.now);
            let context = &mut fixture.create_context();
            ingress.abandon_held_orders(context);
            ingress
                .add_request(now, Caller { connection_id: 0, call_id: 0 }, signed, Vec::new())
                .unwrap();
            ingress.validate_requests(context, |_| true);
            ingress.start_checks(context, true);
            ingress.send_new_batches(context, &mut pool, &[], false);
            assert_eq!(
                pool.iter_proposable(Default::default(), 4, |it, _| has_orders(it)).count(),
                expected_count
            );
            fixture.now = now.add_us(MAX_HOLD_US);
        }
    }
}
