//! Bounds the work of `fok` and `post_only` checks, which search the book and may change nothing.
//!
//! The constants are consensus rules. A visit is to one price level or one order.

use std::collections::BTreeMap;

use bexley_types::{AccountId, RulesVersion};

use crate::book::SignerId;

/// Any check may make this many visits, and its failure is not counted.
const SHORT_SCAN_LENGTH: usize = 64;
/// The first failed check of an account in a block whose budget others have spent.
const MEDIUM_SCAN_LENGTH: usize = 1_024;
/// The budget of a block, and its longest check. Under rules version 1, it is the budget of each
/// account, and a check has no limit until the budget is spent.
const MAX_FAILED_VISITS_PER_BLOCK: usize = 16_384;

/// The visits of the current block's failed checks.
#[derive(Clone, Default)]
pub struct ScanBudget {
    visits_by_account: BTreeMap<AccountId, usize>,
    total_visit_count: usize,
    /// Those of late cancel-alls, which no other key's search may refuse.
    cancel_visits_by_key: BTreeMap<(AccountId, SignerId), usize>,
}

impl ScanBudget {
    pub fn get_scan_limit(&self, rules_version: RulesVersion, account: AccountId) -> usize {
        let visit_count = self.visits_by_account.get(&account).copied().unwrap_or(0);
        if !rules_version.get_config().shares_scan_budget {
            return if self.has_account_budget(account) { usize::MAX } else { SHORT_SCAN_LENGTH };
        }
        match (self.total_visit_count, visit_count) {
            (..MAX_FAILED_VISITS_PER_BLOCK, _) => MAX_FAILED_VISITS_PER_BLOCK,
            (_, 0) => MEDIUM_SCAN_LENGTH,
            _ => SHORT_SCAN_LENGTH,
        }
    }

    /// Returns whether `account` may start a search of its own orders. No other account can prevent that.
    pub fn has_account_budget(&self, account: AccountId) -> bool {
        self.visits_by_account
            .get(&account)
            .is_none_or(|count| *count < MAX_FAILED_VISITS_PER_BLOCK)
    }

    /// Returns whether a late cancel-all of `key` may search all of its account's orders.
    pub fn has_cancel_budget(&self, key: (AccountId, SignerId)) -> bool {
        self.cancel_visits_by_key.get(&key).is_none_or(|count| *count < MAX_FAILED_VISITS_PER_BLOCK)
    }

    pub fn record_cancel_scan(&mut self, key: (AccountId, SignerId), visit_count: usize) {
        if visit_count > SHORT_SCAN_LENGTH {
            *self.cancel_visits_by_key.entry(key).or_default() += visit_count;
        }
    }

    pub fn record_failed_scan(&mut self, account: AccountId, visit_count: usize) {
        if visit_count > SHORT_SCAN_LENGTH {
            *self.visits_by_account.entry(account).or_default() += visit_count;
            self.total_visit_count += visit_count;
        }
    }
}
