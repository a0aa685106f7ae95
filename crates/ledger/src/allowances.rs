//! The multipliers by which governance raises accounts' allowances.

use std::{collections::BTreeMap, sync::Arc};

use bexley_types::{
    AccountId, ErrorCode, LedgerTime, MAX_ALLOWANCE_GRANT_COUNT, MAX_ALLOWANCE_MULTIPLIER,
    SECOND_US,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// How long an upgraded chain keeps its high default.
const UPGRADE_GRACE_US: u64 = 24 * 3_600 * SECOND_US;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AllowanceMultipliers {
    /// The key `None` applies to every account without an entry of its own.
    entries: BTreeMap<Option<AccountId>, u32>,
    /// When the default returns to 1, unless governance sets it first.
    default_expires_at: Option<LedgerTime>,
}

impl AllowanceMultipliers {
    /// Governance cannot raise a maker's allowance before rules version 2, so the upgrade gives every
    /// account 50,000 actions a second for `UPGRADE_GRACE_US`.
    pub(crate) fn for_upgraded_chain(clock: LedgerTime) -> Self {
        let default_expires_at = Some(clock.add_us(UPGRADE_GRACE_US));
        Self { entries: [(None, 1_000)].into(), default_expires_at }
    }

    pub(crate) fn expire_default(self: &mut Arc<Self>, clock: LedgerTime) {
        if self.default_expires_at.is_some_and(|expires_at| expires_at <= clock) {
            Arc::make_mut(self).set_multiplier(None, 0).expect("a multiplier of 0 is valid");
        }
    }

    pub fn get_multiplier(&self, account: AccountId) -> u32 {
        self.entries.get(&Some(account)).copied().unwrap_or_else(|| self.get_default_multiplier())
    }

    pub fn get_default_multiplier(&self) -> u32 {
        self.entries.get(&None).copied().unwrap_or(1)
    }

    /// Yields the accounts that have a multiplier of their own.
    pub fn iter_grants(&self) -> impl Iterator<Item = (AccountId, u32)> {
        self.entries.iter().filter_map(|(account, multiplier)| Some(((*account)?, *multiplier)))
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
        if account.is_none() {
            self.default_expires_at = None;
        }
        if multiplier == 0 {
            self.entries.remove(&account);
            return Ok(());
        }
        let grant_count = self.entries.len() - usize::from(self.entries.contains_key(&None));
        let is_new_grant = account.is_some() && !self.entries.contains_key(&account);
        if is_new_grant && grant_count >= MAX_ALLOWANCE_GRANT_COUNT {
            return Err(ErrorCode::AllowanceLimitReached);
        }
        self.entries.insert(account, multiplier);
        Ok(())
    }
}
