//! Executes the requests that the `Sequencer` admits, and applies settlement's backpressure to them.

use std::{cmp::Ordering, ops::Range};

use bexley_ledger::{KeyDirectory, KeyRole};
use bexley_types::{
    Action, ActionError, BlockHeight, BookGeneration, LogPayload, MAX_ACTIONS_PER_REQUEST,
    MAX_REQUEST_LIFETIME_US, Request, RequestAck, RequestError, RequestIdentity, RequestStatus,
    RulesVersion, SECOND_US, Timestamp, client_protocol::LogPosition,
};

use super::{
    MatchingEngine, PayloadResults, PayloadUsage,
    prefetch::Prefetcher,
    risk::order_limits::RequestKey,
    sequencer::{Admission, Pipeline, RequestGroup},
    sessions::{RequestSession, SessionPosition},
};

/// Admission allows for a matcher's clock that is this far ahead of the next block's timestamp.
const MAX_CLOCK_LEAD_US: u64 = 5 * SECOND_US;

/// What [`MatchingEngine::check_request`] needs to pass an ordinary request, apart from a ledger.
#[derive(Clone, Copy)]
pub struct AdmissionRule {
    book_generation: BookGeneration,
    rules_version: RulesVersion,
    log_time: Timestamp,
    settlement_height: BlockHeight,
    /// `None` if settlement is backlogged at any time.
    backlogged_after: Option<Timestamp>,
}

/// Returns whether the next block could find `expires_at` too far. The request would then fail in the
/// log, and pass on a retry after its successors.
fn is_expiry_undecided(request: &Request, log_time: Timestamp, now: Timestamp) -> bool {
    request.expires_at > log_time.add_us(MAX_REQUEST_LIFETIME_US)
        && request.expires_at > now.add_us(MAX_REQUEST_LIFETIME_US - MAX_CLOCK_LEAD_US)
}

impl AdmissionRule {
    /// Returns `false` while settlement is backlogged, or is about to be.
    pub fn admits_orders(&self, now: Timestamp) -> bool {
        Some(now.max(self.log_time)) <= self.backlogged_after
    }

    /// `true` implies that `check_request` passes, unless the engine's ledger is ahead of `keys`.
    /// A key that the engine lacks would fail in the log, and pass on a retry after its successors.
    pub fn admits_request(&self, keys: &KeyDirectory, request: &Request, now: Timestamp) -> bool {
        let now = now.max(self.log_time);
        request.book_generation == self.book_generation
            && request.get_required_rules_version() <= self.rules_version
            && (1..=MAX_ACTIONS_PER_REQUEST).contains(&request.get_actions().len())
            && request.has_valid_session()
            && (self.log_time..=now.add_us(MAX_REQUEST_LIFETIME_US)).contains(&request.expires_at)
            && !is_expiry_undecided(request, self.log_time, now)
            && (self.admits_orders(now) || request.is_cancel_only())
            && keys.is_unchanged_since(request.account, self.settlement_height)
            && keys.authorize_key(request.account, &request.public_key, self.log_time).is_some()
    }
}

impl MatchingEngine {
    pub fn get_admission_rule(&self) -> AdmissionRule {
        AdmissionRule {
            book_generation: self.risk.template.book_generation,
            rules_version: self.risk.ledger.get_rules_version(),
            log_time: self.risk.get_log_time(),
            settlement_height: self.risk.ledger.get_height(),
            backlogged_after: self.get_admission_end(),
        }
    }

    /// The ingress check. It verifies no signature and changes nothing. A retry with a retained
    /// result passes. Only log time expires a request, a result or a key, because a block with an
    /// earlier timestamp than `now` may still become final.
    pub fn check_request(&self, request: &Request, now: Timestamp) -> Result<(), RequestError> {
        let (log_time, config) = (self.risk.get_log_time(), self.risk.ledger.get_protocol_config());
        match self.admit_request(request, now.max(log_time)) {
            Admission::Refused(error) => Err(error),
            // Only the log can end a superseded request for a client that has an unanswered attempt.
            Admission::New { .. }
                if Some(now.max(log_time)) > self.get_admission_end()
                    && !has_cancel(request)
                    && !self
                        .get_sequencer()
                        .sessions
                        .is_request_superseded(request, (log_time, config)) =>
            {
                Err(RequestError::SettlementBacklog)
            }
            Admission::New { .. } if is_expiry_undecided(request, log_time, now) => {
                Err(RequestError::ExpiryUndecided)
            }
            _ => Ok(()),
        }
    }

    /// Returns the ack that `request` would get from the log as a retry, unless the log must record it.
    pub fn find_retained_ack(&self, request: &Request) -> Option<RequestAck> {
        match self.admit_request(request, self.risk.get_log_time()) {
            Admission::Retry(ack) => Some(*ack),
            _ => None,
        }
    }

    pub fn get_request_status(&self, request: &RequestIdentity) -> RequestStatus {
        let LogPosition { log_time, book_generation, .. } = self.get_position();
        let retention_us = self.risk.ledger.get_parameters().result_retention_us;
        let result =
            self.get_sequencer().find_result((request.account, request.request_id), log_time);
        match (request.book_generation.cmp(&book_generation), result) {
            (Ordering::Less, _) => RequestStatus::Unknown,
            (Ordering::Greater, _) => RequestStatus::Pending,
            (_, Some((_, ack))) => RequestStatus::Executed(ack),
            _ if log_time <= request.expires_at => RequestStatus::Pending,
            _ if log_time < request.expires_at.add_us(retention_us) => RequestStatus::NeverExecuted,
            _ => RequestStatus::Unknown,
        }
    }

    fn admit_request(&self, request: &Request, now: Timestamp) -> Admission {
        self.get_sequencer().admit_request(&self.create_sequencer_context(), request, now)
    }

    /// Returns the results and the usage of each payload.
    pub(super) fn execute_payloads(
        &mut self,
        payloads: &[LogPayload],
    ) -> (Vec<PayloadResults>, Vec<PayloadUsage>) {
        let batches = payloads.iter().filter_map(|payload| match payload {
            LogPayload::Requests(batch) => Some(batch.clone()),
            LogPayload::Settlement(_) => None,
        });
        let sequencer = self.sequencer.take().expect("no block is in progress");
        let mut pipeline = Pipeline::new(sequencer, self.create_sequencer_context(), batches);
        let requests: Vec<_> =
            payloads.iter().flat_map(LogPayload::get_requests).map(|s| &s.request).collect();
        let (mut index, mut prefetcher) = (0, Prefetcher::default());
        let execute_payload = |payload: &LogPayload| {
            let request_count = payload.get_requests().len();
            let (mut results, end_index) =
                (PayloadResults::with_capacity(request_count), index + request_count);
            self.post_trade.usage = PayloadUsage::with_capacity(request_count);
            while index < end_index {
                let mut group = pipeline.take_group(&mut self.risk.sessions, &mut self.worker);
                let indexes = index..index + group.admissions.len();
                index = indexes.end;
                self.execute_group((&requests, indexes), &mut group, &mut prefetcher, &mut results);
                pipeline.submit_group(group);
            }
            let usage = std::mem::take(&mut self.post_trade.usage);
            self.close_due_orders();
            (results, usage)
        };
        let outputs = payloads.iter().map(execute_payload).unzip();
        self.sequencer = Some(pipeline.finish_block());
        outputs
    }

    /// `requests` are the whole block's, so that prefetching continues across its small batches.
    fn execute_group(
        &mut self,
        (requests, indexes): (&[&Request], Range<usize>),
        group: &mut RequestGroup,
        prefetcher: &mut Prefetcher,
        results: &mut PayloadResults,
    ) {
        let first_result_index = results.get_action_results().len();
        let mut superseded_flags = group.superseded_flags.iter().copied();
        for (index, admission) in indexes.zip(&mut group.admissions) {
            self.prefetch_requests(requests, index, prefetcher);
            let request = requests[index];
            let is_backlogged = Some(self.risk.get_log_time()) > self.get_backlog_time();
            // From version 2, a request in the log is recorded with failed actions instead. Otherwise
            // another copy could execute after its account's later requests.
            if is_backlogged
                && !self.risk.ledger.get_protocol_config().records_backlogged_requests
                && matches!(admission, Admission::New { .. })
                && !has_cancel(request)
            {
                *admission = Admission::Refused(RequestError::SettlementBacklog);
            }
            match admission {
                Admission::New { key_role, position } => {
                    let session = (*position, &mut superseded_flags);
                    self.execute_request(request, *key_role, session, is_backlogged, results);
                    continue;
                }
                Admission::Retry(ack) | Admission::LaterRetry(_, ack) => {
                    results.push_ack(ack.log_height, ack.results.iter().copied());
                }
                Admission::Refused(error) => results.push_error(*error),
            }
            self.post_trade.usage.unexecuted_action_count += request.get_actions().len();
        }
        group.results = results.get_action_results()[first_result_index..].to_vec();
    }

    #[inline]
    fn execute_request(
        &mut self,
        request: &Request,
        key_role: KeyRole,
        (position, superseded_flags): (SessionPosition, &mut impl Iterator<Item = bool>),
        is_backlogged: bool,
        payload_results: &mut PayloadResults,
    ) {
        let log_height = self.log_height;
        self.close_all_due_orders(request.account);
        self.request_expires_at = request.expires_at;
        self.request_session =
            RequestSession::new(request, position, self.risk.ledger.get_protocol_config());
        if let Some(session) = &self.request_session {
            self.risk.sessions.switches.bind_switch(session.key);
        }
        let key = RequestKey { role: key_role, public_key: &request.public_key };
        let execute_action = |action: &Action| {
            self.risk.fill_capacity = self.post_trade.batcher.compute_fill_capacity();
            let result = match self.admit_action(action, superseded_flags, is_backlogged) {
                Ok(()) => self.execute_action(request.account, key, action),
                Err(error) => {
                    self.record_rejection(request.account, action, error);
                    Err(error)
                }
            };
            self.process_events();
            self.placement.index += u32::from(action.get_new_order().is_some());
            result
        };
        let results =
            payload_results.push_ack(log_height, request.get_actions().iter().map(execute_action));
        self.post_trade.usage.record_request(request, results);
        (self.request_expires_at, self.request_session) = (Timestamp(0), None);
    }

    /// `Superseded` comes first, because a client may repeat an action after `SettlementBacklog`.
    #[inline]
    fn admit_action(
        &self,
        action: &Action,
        superseded_flags: &mut impl Iterator<Item = bool>,
        is_backlogged: bool,
    ) -> Result<(), ActionError> {
        if let Some(session) = &self.request_session
            && superseded_flags.next().expect("each action of a session has a flag")
        {
            return Err(ActionError::Superseded { floor: session.floor });
        }
        match (is_backlogged || self.risk.fill_capacity == 0) && !action.is_cancel() {
            true => Err(ActionError::SettlementBacklog),
            false => Ok(()),
        }
    }

    /// Returns the time after which settlement counts as backlogged, or `None` if it already does.
    pub(super) fn get_backlog_time(&self) -> Option<Timestamp> {
        let (batcher, ledger) = (&self.post_trade.batcher, &self.risk.ledger);
        let parameters = ledger.get_parameters();
        let half_ttl_us = parameters.receipt_ttl_us / 2;
        let oldest_batch = batcher.get_unresolved_batches().front();
        let is_backlogged = batcher.count_unresolved_receipts()
            > parameters.max_unresolved_receipts
            || !self.has_settlement_capacity()
            || oldest_batch.is_some_and(|batch| {
                batch.get_header().deadline.get_us_since(ledger.get_clock()) <= half_ttl_us
            });
        let current_at = self.ledger_age.map_or(ledger.get_timestamp(), |age| age.current_at);
        (!is_backlogged).then(|| self.get_lease_end().unwrap_or(current_at.add_us(half_ttl_us)))
    }

    fn get_admission_end(&self) -> Option<Timestamp> {
        let margin_us = self.get_admission_margin_us();
        self.get_backlog_time().map(|time| Timestamp(time.0.saturating_sub(margin_us)))
    }

    fn has_settlement_capacity(&self) -> bool {
        self.post_trade.batcher.compute_fill_capacity() > 0
    }
}

fn has_cancel(request: &Request) -> bool {
    request.actions.iter().any(Action::is_cancel)
}
