//! Each account's deficit against its allowance. A sub-account uses its parent's.
//!
//! Only executed requests are charged, in log time. So every matcher knows an account's use of all
//! matchers, and a forged or replayed request costs the account that it names nothing. The meter is
//! not replicated: a matcher that restarts forgets both deficits and credits.

use std::sync::Arc;

use bexley_ledger::{AllowanceMultipliers, Families};
use bexley_matching::PayloadUsage;
use bexley_types::{
    ALLOWED_WORK_PER_SECOND, AccountId, MAX_ALLOWANCE_DEFICIT_US, SECOND_US, Timestamp,
    prefetch_address,
};

use super::Lane;

const MICROSECOND_NS: u64 = 1_000;
/// The deficit of one unit of work at a multiplier of 1.
const BASE_WORK_NS: u64 = SECOND_US * MICROSECOND_NS / ALLOWED_WORK_PER_SECOND;
/// An account with more deficit gets only spare capacity. It covers one request of 256 actions.
const MAX_NORMAL_DEFICIT_NS: u64 = 6 * SECOND_US * MICROSECOND_NS;
/// A larger multiplier earns no larger part of a full queue, so no account can fill it.
const MAX_QUEUE_MULTIPLIER: u64 = 16;
/// The limit on the work that an account's fees have paid for in advance.
const MAX_CREDIT: u32 = 1_000_000;

#[derive(Clone, Copy, Default)]
struct AccountUsage {
    /// The log time at which the deficit is 0.
    drained_at_ns: u64,
    credit: u32,
    /// The deficit of one unit of work, or 0 for the default.
    work_ns: u32,
}

/// An account's use of its allowance at one instant.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    deficit_ns: u64,
    credit: u64,
    work_ns: u64,
}

impl Standing {
    /// Returns the lane of an account that is about to cause `work`.
    pub fn select_lane(self, work: usize) -> Lane {
        let deficit_ns = self.deficit_ns + (work as u64).saturating_sub(self.credit) * self.work_ns;
        if deficit_ns > MAX_NORMAL_DEFICIT_NS { Lane::Excess } else { Lane::Normal }
    }

    /// Returns 0 within the allowance, and 1 more each time that the use doubles.
    pub fn compute_level(self, work: usize) -> u32 {
        let work_ns = self.work_ns.max(BASE_WORK_NS / MAX_QUEUE_MULTIPLIER);
        let ratio = (self.deficit_ns + work as u64 * work_ns) / MAX_NORMAL_DEFICIT_NS;
        u64::BITS - ratio.leading_zeros()
    }

    /// Returns how long the account is refused, if it is.
    pub fn find_refusal_us(self) -> Option<u64> {
        (self.deficit_ns / MICROSECOND_NS)
            .checked_sub(MAX_ALLOWANCE_DEFICIT_US)
            .map(|delay_us| delay_us + 1)
    }
}

#[derive(Default)]
pub(super) struct UsageMeter {
    /// By account. It is empty while `multipliers` is `None`.
    accounts: Vec<AccountUsage>,
    multipliers: Option<Arc<AllowanceMultipliers>>,
    families: Families,
    default_work_ns: u32,
    log_time_ns: u64,
}

fn compute_work_ns(multiplier: u32) -> u32 {
    BASE_WORK_NS as u32 / multiplier
}

impl UsageMeter {
    /// Follows the ledger's accounts and multipliers. A changed multiplier clears the deficit.
    pub fn refresh_accounts(
        &mut self,
        account_count: u32,
        multipliers: &Arc<AllowanceMultipliers>,
        families: &Families,
    ) {
        self.families = families.clone();
        let account_count = self.accounts.len().max(account_count as usize);
        self.accounts.resize(account_count, AccountUsage::default());
        let previous = self.multipliers.replace(multipliers.clone());
        if previous.as_ref().is_some_and(|previous| Arc::ptr_eq(previous, multipliers)) {
            return;
        }
        self.default_work_ns = compute_work_ns(multipliers.get_default_multiplier());
        let previous = previous.unwrap_or_default();
        let grants = previous.iter_grants().chain(multipliers.iter_grants());
        let mut accounts: Vec<_> = grants.map(|(account, _)| account).collect();
        if previous.get_default_multiplier() != multipliers.get_default_multiplier() {
            accounts = (0..self.accounts.len() as u32).map(AccountId).collect();
        }
        for account in accounts {
            let usage = &mut self.accounts[account.0 as usize];
            usage.work_ns = 0;
            if multipliers.get_multiplier(account) != previous.get_multiplier(account) {
                usage.drained_at_ns = 0;
            }
        }
        for (account, multiplier) in multipliers.iter_grants() {
            self.accounts[account.0 as usize].work_ns = compute_work_ns(multiplier);
        }
    }

    pub fn prefetch_account(&self, account: AccountId) {
        prefetch_address(self.accounts.as_ptr().wrapping_add(account.0 as usize));
    }

    /// An account without an allowance has unlimited credit.
    pub fn get_standing(&self, account: AccountId) -> Standing {
        match self.accounts.get(self.families.get_root(account).0 as usize) {
            Some(usage) => Standing {
                deficit_ns: usage.drained_at_ns.saturating_sub(self.log_time_ns),
                credit: usage.credit.into(),
                work_ns: if usage.work_ns == 0 { self.default_work_ns } else { usage.work_ns }
                    .into(),
            },
            None => Standing { deficit_ns: 0, credit: u64::MAX, work_ns: BASE_WORK_NS },
        }
    }

    pub fn advance_time(&mut self, log_time: Timestamp) {
        self.log_time_ns = self.log_time_ns.max(log_time.0.saturating_mul(MICROSECOND_NS));
    }

    /// Returns the work of the accounts that were already above their allowance.
    pub fn record_usage(&mut self, usage: &PayloadUsage) -> u64 {
        let accounts = usage.credits.iter().chain(&usage.charges);
        accounts.for_each(|(account, _)| self.prefetch_account(*account));
        for &(account, work) in &usage.credits {
            self.add_work(account, -i64::from(work));
        }
        let charge_account = |&(account, work): &(AccountId, u32)| {
            let is_excess = self.get_standing(account).deficit_ns > MAX_NORMAL_DEFICIT_NS;
            self.add_work(account, work.into());
            if is_excess { u64::from(work) } else { 0 }
        };
        usage.charges.iter().map(charge_account).sum()
    }

    /// A negative `work` pays the deficit first. A positive one spends the credit first.
    fn add_work(&mut self, account: AccountId, work: i64) {
        let account = self.families.get_root(account);
        let Standing { deficit_ns, work_ns, .. } = self.get_standing(account);
        let Some(usage) = self.accounts.get_mut(account.0 as usize) else { return };
        let added_ns = (work - i64::from(usage.credit)) * work_ns as i64;
        let balance_ns = (deficit_ns as i64).saturating_add(added_ns);
        (usage.drained_at_ns, usage.credit) = match u64::try_from(balance_ns) {
            Ok(deficit_ns) => (self.log_time_ns.saturating_add(deficit_ns), 0),
            Err(_) => (0, (balance_ns.unsigned_abs() / work_ns).min(MAX_CREDIT.into()) as u32),
        };
    }
}
