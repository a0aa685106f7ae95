//! Compares each refund with its withdrawal. The ledger cannot for a withdrawal from before rules
//! version 4, and a difference is then the issuer's fault, so it is counted and is no violation.

use std::collections::HashMap;

use bexley_types::{AccountId, Amount, AssetId, Resolution, SettlementBlock};

#[derive(Default)]
pub struct RefundTracker {
    /// By asset and `payout_sequence`.
    unresolved: HashMap<(AssetId, u64), (AccountId, Amount)>,
    /// Of withdrawals before the first block.
    early_resolutions: Vec<Resolution>,
    pub mismatch_count: u64,
}

impl RefundTracker {
    pub fn record_block(&mut self, block: &SettlementBlock) {
        for executed in block.block.get_transactions() {
            self.unresolved.extend(
                executed.to_withdrawal().and_then(|it| {
                    Some(((it.asset, it.payout_sequence?), (it.account, it.amount)))
                }),
            );
            let unmatched = executed.to_resolution().filter(|it| !self.resolve_withdrawal(it));
            self.early_resolutions.extend(unmatched);
        }
    }

    /// Returns whether the withdrawal is known.
    fn resolve_withdrawal(&mut self, resolution: &Resolution) -> bool {
        let expected = self.unresolved.remove(&(resolution.asset, resolution.payout_sequence));
        let is_mismatch =
            resolution.refund.zip(expected).is_some_and(|(left, right)| left != right);
        self.mismatch_count += u64::from(is_mismatch);
        expected.is_some()
    }

    /// `later` has the blocks that follow those of this tracker.
    pub fn append_range(&mut self, later: Self) {
        for resolution in &later.early_resolutions {
            self.resolve_withdrawal(resolution);
        }
        self.unresolved.extend(later.unresolved);
        self.mismatch_count += later.mismatch_count;
    }
}
