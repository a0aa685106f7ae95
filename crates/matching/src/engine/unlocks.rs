//! The actions that take locked funds out of an account without a fill. Their atoms stay pending until
//! their receipt resolves, and a move's recipient can spend them only then.

use bexley_types::{AccountId, ActionEffect, ActionError, ActionResult, Amount, AssetId};

use super::MatchingEngine;
use crate::book::MatchEvent;

impl MatchingEngine {
    pub(super) fn issue_unlock(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> ActionResult {
        let receipt_sequence = self.issue_debit((account, None), asset, amount)?;
        Ok(ActionEffect::UnlockIssued { receipt_sequence })
    }

    pub(super) fn issue_move(
        &mut self,
        (account, recipient): (AccountId, AccountId),
        asset: AssetId,
        amount: Amount,
    ) -> ActionResult {
        if recipient == account
            || !self.risk.ledger.get_families().is_same_family(account, recipient)
        {
            return Err(ActionError::RecipientNotInFamily { recipient });
        }
        self.risk.check_lock(recipient).map_err(|_| ActionError::RecipientLockDeadlineTooNear)?;
        let receipt_sequence = self.issue_debit((account, Some(recipient)), asset, amount)?;
        Ok(ActionEffect::MoveIssued { receipt_sequence })
    }

    /// Returns the receipt's sequence.
    fn issue_debit(
        &mut self,
        (account, recipient): (AccountId, Option<AccountId>),
        asset: AssetId,
        amount: Amount,
    ) -> Result<u64, ActionError> {
        if amount == Amount::ZERO {
            return Err(ActionError::InvalidAmount);
        }
        self.risk.check_lock(account)?;
        self.check_without_closed_orders((account, None), |engine| {
            engine.risk.check_funds((account, asset), amount, 0)
        })?;
        self.events.push(MatchEvent::Unlocked { account, recipient, asset, atoms: amount.0 });
        Ok(self.post_trade.batcher.get_next_unlock_sequence())
    }
}
