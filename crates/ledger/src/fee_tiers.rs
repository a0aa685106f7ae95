//! The fee tiers that governance has defined, and their members.

use std::collections::BTreeMap;

use bexley_types::{AccountId, ErrorCode, FeeRates, FeeTier, MAX_TIERED_ACCOUNT_COUNT};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeTiers {
    rates: BTreeMap<u8, FeeRates>,
    members: BTreeMap<AccountId, u8>,
}

impl FeeTiers {
    pub fn find_account_tier(&self, account: AccountId) -> Option<FeeTier> {
        let tier = *self.members.get(&account)?;
        Some(FeeTier { tier, fee_rates: *self.rates.get(&tier)? })
    }

    #[inline]
    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub(crate) fn iter_members(&self) -> impl Iterator<Item = AccountId> {
        self.members.keys().copied()
    }

    pub(crate) fn list_tiers(&self) -> Vec<FeeTier> {
        self.rates.iter().map(|(&tier, &fee_rates)| FeeTier { tier, fee_rates }).collect()
    }

    pub(crate) fn set_tier(&mut self, FeeTier { tier, fee_rates }: FeeTier) {
        self.rates.insert(tier, fee_rates);
    }

    /// On `Err` nothing changed.
    pub(crate) fn assign_tier(
        &mut self,
        tier: Option<u8>,
        accounts: &[AccountId],
    ) -> Result<(), ErrorCode> {
        let Some(tier) = tier else {
            accounts.iter().for_each(|account| _ = self.members.remove(account));
            return Ok(());
        };
        if !self.rates.contains_key(&tier) {
            return Err(ErrorCode::UnknownFeeTier);
        }
        let mut members = self.members.clone();
        members.extend(accounts.iter().map(|account| (*account, tier)));
        if members.len() > MAX_TIERED_ACCOUNT_COUNT {
            return Err(ErrorCode::TieredAccountLimitReached);
        }
        self.members = members;
        Ok(())
    }
}
