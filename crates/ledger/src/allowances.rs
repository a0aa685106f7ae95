//! The multipliers by which governance raises accounts' allowances.

use std::collections::BTreeMap;

use bexley_types::{AccountId, ErrorCode, MAX_ALLOWANCE_GRANT_COUNT, MAX_ALLOWANCE_MULTIPLIER};
use borsh::{BorshDeserialize, BorshSerialize};

/// The key `None` applies to every account without an entry of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AllowanceMultipliers(BTreeMap<Option<AccountId>, u32>);

impl AllowanceMultipliers {
    /// Governance cannot raise a maker's allowance before rules version 2, so the upgrade gives every
    /// account 50,000 actions a second until governance lowers the default.
    pub(crate) fn for_upgraded_chain() -> Self {
        Self([(None, 1_000)].into())
    }

    pub fn get_multiplier(&self, account: AccountId) -> u32 {
        self.0.get(&Some(account)).copied().unwrap_or_else(|| self.get_default_multiplier())
    }

    pub fn get_default_multiplier(&self) -> u32 {
        self.0.get(&None).copied().unwrap_or(1)
    }

    /// Yields the accounts that have a multiplier of their own.
    pub fn iter_grants(&self) -> impl Iterator<Item = (AccountId, u32)> {
        self.0.iter().filter_map(|(account, multiplier)| Some(((*account)?, *multiplier)))
    }

    /// A `multiplier` of 0 removes the entry.
    pub fn set_multiplier(
        &mut self,
        account: Option<AccountId>,
        multiplier: u32,
    ) -> Result<(), ErrorCode> {
        if multiplier > MAX_ALLOWANCE_MULTIPLIER {
            return Err(ErrorCode::MultiplierTooHigh);
        }
        if multiplier == 0 {
            self.0.remove(&account);
            return Ok(());
        }
        let grant_count = self.0.len() - usize::from(self.0.contains_key(&None));
        let is_new_grant = account.is_some() && !self.0.contains_key(&account);
        if is_new_grant && grant_count >= MAX_ALLOWANCE_GRANT_COUNT {
            return Err(ErrorCode::AllowanceLimitReached);
        }
        self.0.insert(account, multiplier);
        Ok(())
    }
}
