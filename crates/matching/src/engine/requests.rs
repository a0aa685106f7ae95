//! Request admission, backpressure and the retry record.
//!
//! A request executes only while `log_time <= expires_at`, and its result is retained past that,
//! so it executes at most once. A `RequestError` records nothing.

use std::{cmp::Ordering, ops::Range};

use bexley_ledger::{KeyDirectory, KeyRole};
use bexley_types::{
    Action, ActionError, ActionResult, BlockHeight, BookGeneration, MAX_ACTIONS_PER_REQUEST,
    MAX_REQUEST_LIFETIME_US, Request, RequestAck, RequestError, RequestIdentity, RequestStatus,
    RulesVersion, SECOND_US, Timestamp, client_protocol::LogPosition,
};

use super::{
    MatchingEngine, PayloadResults,
    prefetch::Prefetcher,
    records::{KeyPrefix, append_results, decode_results},
    risk::order_limits::RequestKey,
};
use crate::collections::{RecordHeader, RecordKey};

/// Admission allows for a matcher's clock that is this far ahead of the next block's timestamp.
const MAX_CLOCK_LEAD_US: u64 = 5 * SECOND_US;

enum Admission {
    Retry(RequestAck),
    /// A retry with a later `expires_at`. Unless the log extends the result's retention, it could
    /// execute after that retention ends.
    LaterRetry(KeyPrefix, RequestAck),
    New {
        key_role: KeyRole,
        is_backlogged: bool,
    },
}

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
            && (Some(now) <= self.backlogged_after || request.is_cancel_only())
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
            backlogged_after: self.get_backlog_time(),
        }
    }

    /// The ingress check. It verifies no signature and changes nothing. A retry with a retained
    /// result passes. Only log time expires a request, a result or a key, because a block with an
    /// earlier timestamp than `now` may still become final.
    pub fn check_request(&self, request: &Request, now: Timestamp) -> Result<(), RequestError> {
        let log_time = self.risk.get_log_time();
        match self.admit_request(request, now.max(log_time))? {
            // Only the log can end a superseded request for a client that has an unanswered attempt.
            Admission::New { is_backlogged: true, .. }
                if !has_cancel(request)
                    && !self.risk.sessions.is_request_superseded(request, log_time) =>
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
            Ok(Admission::Retry(ack)) => Some(ack),
            _ => None,
        }
    }

    pub fn get_request_status(&self, request: &RequestIdentity) -> RequestStatus {
        let LogPosition { log_time, book_generation, .. } = self.get_position();
        let retention_us = self.risk.ledger.get_parameters().result_retention_us;
        let result = self.find_result((request.account, request.request_id), log_time);
        match (request.book_generation.cmp(&book_generation), result) {
            (Ordering::Less, _) => RequestStatus::Unknown,
            (Ordering::Greater, _) => RequestStatus::Pending,
            (_, Some((_, ack))) => RequestStatus::Executed(ack),
            _ if log_time <= request.expires_at => RequestStatus::Pending,
            _ if log_time < request.expires_at.add_us(retention_us) => RequestStatus::NeverExecuted,
            _ => RequestStatus::Unknown,
        }
    }

    /// `requests` are the whole block's, so that prefetching continues across its small batches.
    pub(super) fn execute_requests(
        &mut self,
        requests: &[&Request],
        indexes: Range<usize>,
        prefetcher: &mut Prefetcher,
    ) -> PayloadResults {
        let mut results = PayloadResults::with_capacity(indexes.len());
        for index in indexes {
            self.prefetch_requests(requests, index, prefetcher);
            let request = requests[index];
            match self.admit_request(request, self.risk.get_log_time()) {
                Ok(Admission::New { key_role, is_backlogged }) => {
                    self.execute_request(request, key_role, is_backlogged, &mut results);
                    continue;
                }
                Ok(Admission::Retry(ack)) => _ = results.push_ack(ack.log_height, ack.results),
                Ok(Admission::LaterRetry(key_prefix, ack)) => {
                    self.retain_result(request, key_prefix, ack.log_height, &ack.results);
                    results.push_ack(ack.log_height, ack.results);
                }
                Err(error) => results.push_error(error),
            }
            self.post_trade.usage.unexecuted_action_count += request.get_actions().len();
        }
        results
    }

    fn execute_request(
        &mut self,
        request: &Request,
        key_role: KeyRole,
        is_backlogged: bool,
        payload_results: &mut PayloadResults,
    ) {
        let log_height = self.log_height;
        self.close_all_due_orders(request.account);
        self.request_expires_at = request.expires_at;
        let log_time = self.risk.get_log_time();
        self.request_session = (request.get_session())
            .map(|header| self.risk.sessions.start_request(request.account, *header, log_time));
        let key = RequestKey { role: key_role, public_key: &request.public_key };
        let execute_action = |action: &Action| {
            self.risk.fill_capacity = self.post_trade.batcher.compute_fill_capacity();
            let result = match self.admit_action(action, is_backlogged) {
                Ok(()) => self.execute_action(request.account, key, action),
                Err(error) => {
                    self.record_rejection(request.account, action, error);
                    Err(error)
                }
            };
            self.process_events();
            self.placement.index += u32::from(matches!(action, Action::Place(_)));
            result
        };
        let results =
            payload_results.push_ack(log_height, request.get_actions().iter().map(execute_action));
        self.post_trade.usage.record_request(request, results);
        (self.request_expires_at, self.request_session) = (Timestamp(0), None);
        self.retain_result(request, get_key_prefix(request), log_height, results);
    }

    #[inline]
    fn find_result(&self, key: RecordKey, now: Timestamp) -> Option<(KeyPrefix, RequestAck)> {
        decode_results(self.retained_results.find_record(key, now)?)
    }

    fn retain_result(
        &mut self,
        request: &Request,
        key_prefix: KeyPrefix,
        log_height: BlockHeight,
        results: &[ActionResult],
    ) {
        let key = (request.account, request.request_id);
        let header =
            RecordHeader { key, retain_until: self.compute_retention_end(request), log_height };
        self.retained_results.insert_record(header, |it| append_results(it, key_prefix, results));
    }

    /// `Superseded` comes first, because a client may repeat an action after `SettlementBacklog`.
    fn admit_action(&mut self, action: &Action, is_backlogged: bool) -> Result<(), ActionError> {
        if let Some(session) = &self.request_session {
            self.risk.sessions.sequence_action(session, action, self.risk.template.log_time)?;
        }
        match (is_backlogged || self.risk.fill_capacity == 0) && !action.is_cancel() {
            true => Err(ActionError::SettlementBacklog),
            false => Ok(()),
        }
    }

    fn compute_retention_end(&self, request: &Request) -> Timestamp {
        let ledger = &self.risk.ledger;
        let end = request.expires_at.add_us(ledger.get_parameters().result_retention_us);
        match ledger.get_protocol_config().retains_results_for_late_copies {
            true => end.add_us(MAX_REQUEST_LIFETIME_US),
            false => end,
        }
    }

    fn admit_request(&self, request: &Request, now: Timestamp) -> Result<Admission, RequestError> {
        self.check_envelope(request)?;
        let (account, ledger) = (request.account, &self.risk.ledger);
        let log_time = self.risk.get_log_time();
        let key_role =
            ledger.authorize_key(account, &request.public_key, log_time).filter(|role| {
                *role == KeyRole::Owner
                    || !self.risk.sessions.suspensions.is_suspended((account, request.public_key))
            });
        let find_result = |time| self.find_result((account, request.request_id), time);
        let is_expiry_too_far = request.expires_at > now.add_us(MAX_REQUEST_LIFETIME_US);
        if let Some((key_prefix, ack)) = find_result(log_time)
            && (key_role.is_some() || key_prefix == get_key_prefix(request))
        {
            if !ledger.get_protocol_config().refuses_extended_retries
                || key_role.is_none()
                || find_result(request.expires_at).is_some()
            {
                return Ok(Admission::Retry(ack));
            }
            if !is_expiry_too_far {
                return Ok(Admission::LaterRetry(key_prefix, ack));
            }
        }
        if request.expires_at < log_time {
            return Err(RequestError::Expired { log_time });
        }
        if is_expiry_too_far {
            return Err(RequestError::ExpiryTooFar { log_time: now });
        }
        let key_role = key_role.ok_or(RequestError::UnauthorizedKey { account })?;
        let is_backlogged = Some(now) > self.get_backlog_time();
        // From version 2, a request in the log is recorded with failed actions instead. Otherwise
        // another copy could execute after its account's later requests.
        if is_backlogged
            && !has_cancel(request)
            && !ledger.get_protocol_config().records_backlogged_requests
        {
            return Err(RequestError::SettlementBacklog);
        }
        Ok(Admission::New { key_role, is_backlogged })
    }

    fn check_envelope(&self, request: &Request) -> Result<(), RequestError> {
        if !(1..=MAX_ACTIONS_PER_REQUEST).contains(&request.get_actions().len()) {
            let action_count = u32::try_from(request.get_actions().len()).unwrap_or(u32::MAX);
            return Err(RequestError::InvalidActionCount { action_count });
        }
        let required_version = request.get_required_rules_version();
        if required_version > self.risk.ledger.get_rules_version() {
            return Err(RequestError::UnsupportedAction { required_version });
        }
        if !request.has_valid_session() {
            return Err(RequestError::InvalidSession);
        }
        let book_generation = self.risk.template.book_generation;
        match request.book_generation.cmp(&book_generation) {
            Ordering::Less => Err(RequestError::OutcomeUnknown { book_generation }),
            Ordering::Greater => Err(RequestError::FutureGeneration { book_generation }),
            Ordering::Equal if request.account.0 >= self.risk.ledger.get_account_count() => {
                Err(RequestError::UnknownAccount { account: request.account })
            }
            Ordering::Equal => Ok(()),
        }
    }

    /// Returns the time after which settlement counts as backlogged, or `None` if it already does.
    fn get_backlog_time(&self) -> Option<Timestamp> {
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

    fn has_settlement_capacity(&self) -> bool {
        self.post_trade.batcher.compute_fill_capacity() > 0
    }
}

fn has_cancel(request: &Request) -> bool {
    request.actions.iter().any(Action::is_cancel)
}

fn get_key_prefix(request: &Request) -> KeyPrefix {
    std::array::from_fn(|index| request.public_key.0[index])
}
