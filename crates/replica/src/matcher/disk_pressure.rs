//! Refuses new orders while the validators' disks are about to fill.
//!
//! It takes reports from more than `f` validators: fewer can be Byzantine, and the chain survives
//! their loss. Cancels, transactions and the receipts that exist are not affected.

use std::collections::BTreeMap;

use bexley_crypto::Committee;
use bexley_types::{MonotonicTime, NodeKey, SECOND_US, compute_fault_limit};

use crate::context::Context;

/// A validator repeats its report every second.
const REPORT_LIFETIME_US: u64 = 3 * SECOND_US;

#[derive(Default)]
pub(super) struct DiskPressure {
    expiry_times: BTreeMap<NodeKey, MonotonicTime>,
    /// More than `f` reports are valid before this time.
    refuses_until: MonotonicTime,
}

impl DiskPressure {
    pub fn add_report(&mut self, context: &Context<'_>, validators: &Committee, sender: NodeKey) {
        if validators.find_member(&sender).is_none() {
            return;
        }
        self.expiry_times.insert(sender, context.now.add_us(REPORT_LIFETIME_US));
        let fault_limit = compute_fault_limit(validators.get_members().len());
        if self.expiry_times.len() > fault_limit {
            let mut times: Vec<_> = self.expiry_times.values().copied().collect();
            let expires_at = *times.select_nth_unstable_by(fault_limit, |a, b| b.cmp(a)).1;
            if !self.refuses_orders(context.now) && expires_at > context.now {
                tracing::warn!(
                    fault_limit,
                    "over fault_limit validators are low on disk space; refusing new orders"
                );
            }
            self.refuses_until = expires_at;
        }
    }

    pub fn refuses_orders(&self, now: MonotonicTime) -> bool {
        now < self.refuses_until
    }
}
