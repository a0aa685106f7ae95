//! Under rules with a ledger lease, no order executes on a ledger that lacks a block which became
//! final over one lease earlier. The check reads no batch: it observes when each block became final.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{ActionEffect, BlockHeader, BlockHeight, RequestResult, Timestamp};

use crate::{
    Coverage,
    report::{CheckResult, require},
};

#[derive(Default)]
pub(crate) struct LeaseChecker {
    /// The newest timestamp of a final order log block, or of the rules' first block if that is later.
    log_time: Timestamp,
    /// The `log_time` at which each settlement block became final, from the rules' first block on.
    final_times: BTreeMap<BlockHeight, Timestamp>,
    /// The first settlement height with those rules at which any batch has settled.
    pub first_retained_height: Option<BlockHeight>,
}

/// What an order log block's requests execute on.
pub(super) struct LeaseTerms {
    settlement_height: BlockHeight,
    lease_us: u64,
}

impl LeaseTerms {
    pub fn from_ledger(ledger: &Ledger) -> Option<Self> {
        let lease_us = ledger.get_ledger_lease_us().min(ledger.get_parameters().receipt_ttl_us / 2);
        let terms = Self { settlement_height: ledger.get_height(), lease_us };
        ledger.get_protocol_config().has_ledger_lease.then_some(terms)
    }
}

impl LeaseChecker {
    /// The last block of `ledger` has just become final.
    pub fn record_settlement_block(&mut self, ledger: &Ledger) {
        if ledger.get_protocol_config().has_ledger_lease {
            if self.final_times.is_empty() {
                self.log_time = self.log_time.max(ledger.get_timestamp());
            }
            self.final_times.insert(ledger.get_height(), self.log_time);
            if ledger.get_replay_position().next_batch_sequence > 0 {
                self.first_retained_height.get_or_insert(ledger.get_height());
            }
        }
    }

    /// `results` are those of the requests in the block of `header`.
    pub(super) fn check_log_block(
        &mut self,
        header: &BlockHeader,
        terms: Option<LeaseTerms>,
        results: &[Vec<RequestResult>],
        coverage: &mut Coverage,
    ) -> CheckResult {
        self.log_time = self.log_time.max(header.timestamp);
        let Some(LeaseTerms { settlement_height, lease_us }) = terms else { return Ok(()) };
        let missing_height = settlement_height.next();
        let Some(final_at) = self.final_times.get(&missing_height) else { return Ok(()) };
        let age_us = header.timestamp.get_us_since(*final_at);
        if age_us <= lease_us {
            return Ok(());
        }
        coverage.record_path("lease.log_block_on_old_ledger");
        // A retry's ack has the height of its first execution.
        let acks = results.iter().flatten().flatten().filter(|it| it.log_height == header.height);
        let order = acks.flat_map(|ack| ack.results.iter().flatten()).find(|effect| {
            matches!(
                effect,
                ActionEffect::Order(_)
                    | ActionEffect::OrderWithOptions(_)
                    | ActionEffect::UnlockIssued { .. }
            )
        });
        require!(
            order.is_none(),
            Freshness,
            "order log block {} executes {order:?} without settlement block {missing_height}, which \
             has been final for {age_us} us; the lease is {lease_us} us",
            header.height
        );
        Ok(())
    }
}
