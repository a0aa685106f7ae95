//! What admission asks the engine about a request that it cannot decide by itself.

use bexley_ledger::KeyRole;
use bexley_matching::MatchingEngine;
use bexley_types::{Action, MILLISECOND_US, Request, RequestAck, RequestError, Timestamp};

use super::cancels::Claim;

/// A request with less time left may expire on its way to the log.
const MIN_SAFE_LIFETIME_US: u64 = 250 * MILLISECOND_US;

pub(crate) struct Inspection {
    /// `Ok` holds the ack of a retry.
    pub(super) verdict: Result<Option<RequestAck>, RequestError>,
    /// Whether the log would record the refused request with failed actions, which ends every copy.
    pub(super) is_refusal_recordable: bool,
    pub(super) may_expire: bool,
    /// Whether each action would remove an order or suspend a key.
    pub(super) removals: Vec<bool>,
    /// Empty unless the request has priority.
    pub(super) claims: Vec<Claim>,
}

impl Inspection {
    pub fn new(engine: &MatchingEngine, request: &Request, now: Timestamp) -> Self {
        let verdict =
            engine.check_request(request, now).map(|()| engine.find_retained_ack(request));
        let is_owner = || {
            engine.get_ledger().authorize_key(request.account, &request.public_key, now)
                == Some(KeyRole::Owner)
        };
        let is_removal = |action: &Action| match action {
            // A stolen key may have used up the account's allowance.
            Action::SuspendKey { .. } => is_owner(),
            _ => engine.is_effective_cancel(request.account, action),
        };
        let actions = if verdict == Ok(None) { request.get_actions() } else { &[] };
        Self {
            is_refusal_recordable: verdict == Err(RequestError::SettlementBacklog)
                && engine.get_ledger().get_protocol_config().records_backlogged_requests,
            verdict,
            may_expire: request.expires_at
                < engine.get_position().log_time.add_us(MIN_SAFE_LIFETIME_US),
            removals: actions.iter().map(is_removal).collect(),
            claims: Vec::new(),
        }
    }
}
