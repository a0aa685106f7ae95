//! From rules version 4, proves how old the embedded ledger is at most.
//!
//! A batch exists only from its `log_time` on. So the settlement block that consumes it descends from
//! every block that was final before that time. Only log times are compared, so the validators' clocks
//! do not matter. The constants are consensus rules. See `journal/ledger-lease.md`.

use bexley_ledger::Ledger;
use bexley_types::{BookGeneration, SECOND_US, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{MatchingEngine, ledger_age::LedgerAge};

const MAX_RENEWAL_INTERVAL_US: u64 = SECOND_US;
/// Renewals overlap, so that a slow round trip counts once. In an outage they stop after this many.
const MAX_PENDING_RENEWAL_COUNT: u64 = 10;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LedgerLease {
    /// The embedded ledger holds every settlement block that was final before this log time.
    confirmed_at: Timestamp,
}

impl LedgerLease {
    /// Returns the lease of empty books that start from `ledger`.
    pub fn for_book_start(ledger: &Ledger) -> Option<Self> {
        // No block precedes the genesis time. A later start has only the validators' clocks.
        let is_genesis = ledger.get_book_generation() == BookGeneration(0);
        let confirmed_at = if is_genesis { ledger.get_timestamp() } else { Timestamp(0) };
        ledger.get_protocol_config().has_ledger_lease.then_some(Self { confirmed_at })
    }

    /// Takes over the estimate of the older rules, so that their replacement refuses no order.
    pub fn for_activation(ledger: &Ledger, age: Option<LedgerAge>, log_time: Timestamp) -> Self {
        let estimate = age.map_or(log_time, |age| age.current_at);
        Self { confirmed_at: estimate.min(ledger.get_timestamp()) }
    }

    /// The embedded ledger has consumed this log's batch of `log_time`.
    pub fn renew(&mut self, log_time: Timestamp) {
        self.confirmed_at = self.confirmed_at.max(log_time);
    }
}

impl MatchingEngine {
    /// Returns the last log time at which an order can execute without a renewal, or `None` under
    /// rules without a lease.
    pub fn get_lease_end(&self) -> Option<Timestamp> {
        self.ledger_lease.map(|lease| lease.confirmed_at.add_us(self.get_lease_duration_us()))
    }

    /// Returns how long before the lease's end a matcher stops admitting orders, so that those which it
    /// has admitted still execute. It is no consensus rule.
    pub(super) fn get_admission_margin_us(&self) -> u64 {
        self.ledger_lease.map_or(0, |_| self.get_renewal_interval_us())
    }

    fn get_renewal_interval_us(&self) -> u64 {
        (self.get_lease_duration_us() / MAX_PENDING_RENEWAL_COUNT).clamp(1, MAX_RENEWAL_INTERVAL_US)
    }

    fn get_lease_duration_us(&self) -> u64 {
        let ledger = &self.risk.ledger;
        ledger.get_ledger_lease_us().min(ledger.get_parameters().receipt_ttl_us / 2)
    }

    /// Returns the log time from which a block closes a batch even without a receipt.
    pub fn get_renewal_time(&self) -> Option<Timestamp> {
        let (lease, batcher) = (self.ledger_lease?, &self.post_trade.batcher);
        let interval_us = self.get_renewal_interval_us();
        let due_at = batcher.get_last_close_time().max(lease.confirmed_at).add_us(interval_us);
        let oldest_at = batcher.get_unresolved_batches().front().map(|it| it.get_header().log_time);
        oldest_at
            .is_none_or(|time| due_at.get_us_since(time) < MAX_PENDING_RENEWAL_COUNT * interval_us)
            .then_some(due_at)
    }
}
