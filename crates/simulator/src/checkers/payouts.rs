//! A model of the withdrawals that an issuer can resolve.

use bexley_types::{AccountId, Amount, AssetId, ProtocolConfig};

use super::ASSET_COUNT;

#[derive(Clone, Copy)]
pub(crate) struct Payout {
    pub account: AccountId,
    pub amount: Amount,
    /// Whether its rules require a refund to state `account` and `amount`.
    is_refund_checked: bool,
    is_resolved: bool,
}

/// Indexed by asset, and by `payout_sequence - 1`.
#[derive(Default)]
pub(crate) struct PayoutModel([Vec<Payout>; ASSET_COUNT]);

impl PayoutModel {
    pub fn get_payouts(&self, asset: AssetId) -> &[Payout] {
        &self.0[usize::from(asset.0)]
    }

    pub fn add_withdrawal(
        &mut self,
        asset: AssetId,
        (account, amount): (AccountId, Amount),
        config: &ProtocolConfig,
    ) {
        let is_refund_checked = config.records_open_withdrawals;
        let payout = Payout { account, amount, is_refund_checked, is_resolved: false };
        self.0[usize::from(asset.0)].extend(config.has_issuer_commands.then_some(payout));
    }

    /// `refund` is `None` for a payment. The error is a coverage path.
    pub fn resolve_withdrawal(
        &mut self,
        asset: AssetId,
        payout_sequence: u64,
        refund: Option<(AccountId, Amount)>,
    ) -> Result<(), &'static str> {
        let payout = (self.0[usize::from(asset.0)].get_mut(payout_sequence as usize - 1))
            .filter(|payout| !payout.is_resolved)
            .ok_or("ledger.withdrawal_not_open")?;
        if payout.is_refund_checked
            && refund.is_some_and(|it| it != (payout.account, payout.amount))
        {
            return Err("ledger.refund_mismatch");
        }
        payout.is_resolved = true;
        Ok(())
    }
}
