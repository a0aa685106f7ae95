//! Compares each refund with its withdrawal. The ledger cannot for a withdrawal from before rules
//! version 4, and a difference is then the issuer's fault, so it is only counted. For a later
//! withdrawal it is also a violation.

use std::collections::HashMap;

use bexley_types::{AccountId, Amount, AssetId, BlockHeight, Resolution, SettlementBlock};

use super::{Check, Violation};

struct OpenWithdrawal {
    terms: (AccountId, Amount),
    /// Whether the ledger must refuse a refund with other terms.
    is_recorded: bool,
}

#[derive(Default)]
pub struct RefundTracker {
    /// By asset and `payout_sequence`.
    unresolved: HashMap<(AssetId, u64), OpenWithdrawal>,
    /// Of withdrawals before the first block.
    early_resolutions: Vec<(BlockHeight, Resolution)>,
    pub mismatch_count: u64,
    /// The first that the report does not have yet.
    pub violation: Option<Violation>,
}

impl RefundTracker {
    /// The ledger records the withdrawals from `first_recording_height` on.
    pub fn record_block(
        &mut self,
        block: &SettlementBlock,
        first_recording_height: Option<BlockHeight>,
    ) {
        let height = block.block.get_header().height;
        let is_recorded = first_recording_height.is_some_and(|first| first <= height);
        for executed in block.block.get_transactions() {
            self.unresolved.extend(executed.to_withdrawal().and_then(|it| {
                let withdrawal = OpenWithdrawal { terms: (it.account, it.amount), is_recorded };
                Some(((it.asset, it.payout_sequence?), withdrawal))
            }));
            let unmatched =
                executed.to_resolution().filter(|it| !self.resolve_withdrawal(height, it));
            self.early_resolutions.extend(unmatched.map(|it| (height, it)));
        }
    }

    /// Returns whether the withdrawal is known.
    fn resolve_withdrawal(&mut self, height: BlockHeight, resolution: &Resolution) -> bool {
        let (asset, sequence) = (resolution.asset, resolution.payout_sequence);
        let Some(OpenWithdrawal { terms, is_recorded }) =
            self.unresolved.remove(&(asset, sequence))
        else {
            return false;
        };
        if let Some(refund) = resolution.refund.filter(|refund| *refund != terms) {
            self.mismatch_count += 1;
            if is_recorded && self.violation.is_none() {
                let message = format!(
                    "the refund of payout_sequence {sequence} of asset {asset} states {refund:?}, \
                     not {terms:?}"
                );
                self.violation = Some(Violation::new(Check::Balances, message).with_height(height));
            }
        }
        true
    }

    /// `later` has the blocks that follow those of this tracker.
    pub fn append_range(&mut self, later: Self) {
        for (height, resolution) in &later.early_resolutions {
            self.resolve_withdrawal(*height, resolution);
        }
        self.unresolved.extend(later.unresolved);
        self.mismatch_count += later.mismatch_count;
    }
}
