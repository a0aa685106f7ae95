//! The account and amount of each unresolved withdrawal since rules version 4, which its refund
//! must state.

use std::io;

use bexley_types::{
    AccountId, Amount, AssetId, ErrorCode, MAX_OPEN_WITHDRAWAL_COUNT, sections::Bodies,
};

use crate::{
    quota::{Counts, has_shared_capacity},
    snapshot::Section,
    tracked_map::TrackedMap,
};

#[derive(Clone, Default)]
pub(crate) struct OpenWithdrawals {
    /// By asset and `payout_sequence`.
    records: TrackedMap<(AssetId, u64), (AccountId, Amount)>,
    // These are derived. Both are by asset, so an issuer that stops blocks no other asset.
    account_counts: Counts<(AssetId, AccountId)>,
    asset_counts: Counts<AssetId>,
}

impl OpenWithdrawals {
    pub fn get_count(&self) -> usize {
        self.records.get_entries().len()
    }

    pub fn check_capacity(
        &self,
        asset: AssetId,
        account: AccountId,
        multiplier: u64,
    ) -> Result<(), ErrorCode> {
        let own_count = self.account_counts.get_count(&(asset, account));
        let has_capacity = own_count < MAX_OPEN_WITHDRAWAL_COUNT * multiplier
            && has_shared_capacity(own_count, self.asset_counts.get_count(&asset));
        has_capacity.then_some(()).ok_or(ErrorCode::OpenWithdrawalLimitReached)
    }

    pub fn add_withdrawal(&mut self, id: (AssetId, u64), account: AccountId, amount: Amount) {
        self.records.set(id, Some((account, amount)));
        self.count_withdrawal(id.0, account);
    }

    fn count_withdrawal(&mut self, asset: AssetId, account: AccountId) {
        self.account_counts.increment((asset, account));
        self.asset_counts.increment(asset);
    }

    /// The withdrawal `id` had a record. `refund` is `None` for a payment. On `Err` nothing changed.
    pub fn resolve_withdrawal(
        &mut self,
        id: (AssetId, u64),
        refund: Option<(AccountId, Amount)>,
    ) -> Result<(), ErrorCode> {
        let record = *self.records.get(&id).ok_or(ErrorCode::WithdrawalResolved)?;
        if refund.is_some_and(|refund| refund != record) {
            return Err(ErrorCode::RefundMismatch);
        }
        self.records.set(id, None);
        self.account_counts.decrement(&(id.0, record.0));
        self.asset_counts.decrement(&id.0);
        Ok(())
    }

    pub fn flush_writes(&mut self, bytes: &mut Vec<u8>) {
        self.records.flush_writes(bytes);
    }
}

impl Section for OpenWithdrawals {
    fn encode_bodies(&self) -> Bodies {
        self.records.encode_bodies()
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        self.records.restore_bodies(bodies)?;
        for ((asset, _), (account, _)) in &self.records.get_entries().clone() {
            self.count_withdrawal(*asset, *account);
        }
        Ok(())
    }
}
