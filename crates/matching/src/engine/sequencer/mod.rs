//! The first stage: decides whether a request executes, and whether its session has superseded its
//! actions. It records the request's results afterwards.
//!
//! It reads no book and no balance, so it can run ahead of them on another thread.
//!
//! A request executes only while `log_time <= expires_at`, and its result is retained past that,
//! so it executes at most once. A `RequestError` records nothing.

mod pipeline;

use std::cmp::Ordering;

use bexley_ledger::{KeyDirectory, KeyRole};
use bexley_types::{
    ActionResult, BlockHeight, BookGeneration, MAX_ACTIONS_PER_REQUEST, MAX_REQUEST_LIFETIME_US,
    Request, RequestAck, RequestError, RulesVersion, Timestamp,
};
pub use pipeline::{Pipeline, RequestGroup};

use super::{
    records::{KeyPrefix, append_results, decode_results},
    risk::PreTradeRisk,
    sessions::{SessionPosition, SessionSequences, SuspendedKeys},
};
use crate::collections::{RecordHeader, RecordKey, RetentionLog};

pub enum Admission {
    Refused(RequestError),
    Retry(Box<RequestAck>),
    /// A retry with a later `expires_at`. Unless the log extends the result's retention, it could
    /// execute after that retention ends.
    LaterRetry(KeyPrefix, Box<RequestAck>),
    /// `position` is set once a request with a session is sequenced.
    New {
        key_role: KeyRole,
        position: SessionPosition,
    },
}

/// What this stage reads of the others. Within a block, only `suspended_keys` changes.
pub struct SequencerContext {
    keys: KeyDirectory,
    suspended_keys: SuspendedKeys,
    account_count: u32,
    rules_version: RulesVersion,
    book_generation: BookGeneration,
    log_height: BlockHeight,
    log_time: Timestamp,
    /// How long a result outlives its request's `expires_at`.
    retention_us: u64,
}

impl SequencerContext {
    pub fn new(risk: &PreTradeRisk, log_height: BlockHeight) -> Self {
        let ledger = &risk.ledger;
        let retains_late_copies = ledger.get_protocol_config().retains_results_for_late_copies;
        let extension_us = if retains_late_copies { MAX_REQUEST_LIFETIME_US } else { 0 };
        Self {
            keys: ledger.create_key_directory(),
            suspended_keys: risk.sessions.suspensions.get_suspended_keys(),
            account_count: ledger.get_account_count(),
            rules_version: ledger.get_rules_version(),
            book_generation: risk.template.book_generation,
            log_height,
            log_time: risk.get_log_time(),
            retention_us: ledger.get_parameters().result_retention_us.saturating_add(extension_us),
        }
    }

    #[inline]
    fn check_envelope(&self, request: &Request) -> Result<(), RequestError> {
        if !(1..=MAX_ACTIONS_PER_REQUEST).contains(&request.get_actions().len()) {
            let action_count = u32::try_from(request.get_actions().len()).unwrap_or(u32::MAX);
            return Err(RequestError::InvalidActionCount { action_count });
        }
        let required_version = request.get_required_rules_version();
        if required_version > self.rules_version {
            return Err(RequestError::UnsupportedAction { required_version });
        }
        if !request.has_valid_session() {
            return Err(RequestError::InvalidSession);
        }
        let book_generation = self.book_generation;
        match request.book_generation.cmp(&book_generation) {
            Ordering::Less => Err(RequestError::OutcomeUnknown { book_generation }),
            Ordering::Greater => Err(RequestError::FutureGeneration { book_generation }),
            Ordering::Equal if request.account.0 >= self.account_count => {
                Err(RequestError::UnknownAccount { account: request.account })
            }
            Ordering::Equal => Ok(()),
        }
    }

    #[inline]
    fn authorize_key(&self, Request { account, public_key, .. }: &Request) -> Option<KeyRole> {
        self.keys.authorize_key(*account, public_key, self.log_time).filter(|role| {
            *role == KeyRole::Owner || !self.suspended_keys.contains_key(&(*account, *public_key))
        })
    }
}

#[derive(Clone, Default)]
pub struct Sequencer {
    /// The retry record, by account and request ID.
    pub results: RetentionLog,
    pub sessions: SessionSequences,
}

impl Sequencer {
    /// Starts loading what `admit_request` reads.
    #[inline(always)]
    pub fn prefetch_admission(&self, context: &SequencerContext, request: &Request) {
        context.keys.prefetch_account(request.account);
        self.results.prefetch_key(get_record_key(request));
    }

    /// It changes nothing. `now` is at least the log time.
    #[inline]
    pub fn admit_request(
        &self,
        context: &SequencerContext,
        request: &Request,
        now: Timestamp,
    ) -> Admission {
        if let Err(error) = context.check_envelope(request) {
            return Admission::Refused(error);
        }
        let (key_role, log_time) = (context.authorize_key(request), context.log_time);
        let find_result = |time| self.find_result(get_record_key(request), time);
        let is_expiry_too_far = request.expires_at > now.add_us(MAX_REQUEST_LIFETIME_US);
        if let Some((key_prefix, ack)) = find_result(log_time)
            && (key_role.is_some() || key_prefix == get_key_prefix(request))
        {
            if !context.rules_version.get_config().refuses_extended_retries
                || key_role.is_none()
                || find_result(request.expires_at).is_some()
            {
                return Admission::Retry(Box::new(ack));
            }
            if !is_expiry_too_far {
                return Admission::LaterRetry(key_prefix, Box::new(ack));
            }
        }
        Admission::Refused(match key_role {
            _ if request.expires_at < log_time => RequestError::Expired { log_time },
            _ if is_expiry_too_far => RequestError::ExpiryTooFar { log_time: now },
            None => RequestError::UnauthorizedKey { account: request.account },
            Some(key_role) => {
                return Admission::New { key_role, position: SessionPosition::default() };
            }
        })
    }

    #[inline]
    pub fn find_result(&self, key: RecordKey, now: Timestamp) -> Option<(KeyPrefix, RequestAck)> {
        decode_results(self.results.find_record(key, now)?)
    }

    #[inline]
    fn retain_result(
        &mut self,
        context: &SequencerContext,
        request: &Request,
        (key_prefix, log_height): (KeyPrefix, BlockHeight),
        results: &[ActionResult],
    ) {
        let retain_until = request.expires_at.add_us(context.retention_us);
        let header = RecordHeader { key: get_record_key(request), retain_until, log_height };
        self.results.insert_record(header, |it| append_results(it, key_prefix, results));
    }

    pub fn start_speculation(&mut self) {
        let Self { results, sessions } = self;
        results.start_speculation();
        sessions.start_speculation();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        self.results.finish_speculation(reverts);
        self.sessions.finish_speculation(reverts);
    }
}

#[inline(always)]
fn get_record_key(request: &Request) -> RecordKey {
    (request.account, request.request_id)
}

#[inline(always)]
fn get_key_prefix(request: &Request) -> KeyPrefix {
    std::array::from_fn(|index| request.public_key.0[index])
}
