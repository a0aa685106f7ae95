//! Limits the orders that pass despite low disk space because an earlier attempt has no answer.
//!
//! Only a client without a session needs this, and any client can claim it; see
//! `compute_unacked_attempt_marker`.

use bexley_types::{
    AccountId, MonotonicTime, SECOND_US, client_protocol::UNACKED_ATTEMPT_ACTIONS_PER_SECOND,
};

use crate::budget::Budget;

/// Above a request's longest wait for admission.
const LIMIT_DURATION_US: u64 = 3 * SECOND_US;
/// An account below this rate may also use `UnackedAttemptLimit::reserve`.
const RESERVE_ACTIONS_PER_SECOND_PER_ACCOUNT: u64 = UNACKED_ATTEMPT_ACTIONS_PER_SECOND / 8;

pub(super) struct UnackedAttemptLimit {
    enabled_until: MonotonicTime,
    shared: Budget<()>,
    /// Used while `shared` is exhausted, so that one account cannot block the others.
    reserve: Budget<()>,
    accounts: Budget<AccountId>,
}

impl UnackedAttemptLimit {
    pub fn new() -> Self {
        Self {
            enabled_until: MonotonicTime(0),
            shared: Budget::new(UNACKED_ATTEMPT_ACTIONS_PER_SECOND),
            reserve: Budget::new(UNACKED_ATTEMPT_ACTIONS_PER_SECOND),
            accounts: Budget::new(RESERVE_ACTIONS_PER_SECOND_PER_ACCOUNT),
        }
    }

    pub fn enable_limit(&mut self, now: MonotonicTime) {
        self.enabled_until = now.add_us(LIMIT_DURATION_US);
    }

    pub fn is_enabled(&self, now: MonotonicTime) -> bool {
        now < self.enabled_until
    }

    pub fn has_allowance(&mut self, now: MonotonicTime, account: AccountId) -> bool {
        let may_use_reserve = self.accounts.has_allowance(now, &account);
        self.shared.has_allowance(now, &())
            || (may_use_reserve && self.reserve.has_allowance(now, &()))
    }

    pub fn charge_account(&mut self, now: MonotonicTime, account: AccountId, action_count: usize) {
        let is_shared = self.shared.has_allowance(now, &());
        let budget = if is_shared { &mut self.shared } else { &mut self.reserve };
        budget.charge_sender(now, (), action_count);
        self.accounts.charge_sender(now, account, action_count);
    }
}
