//! Finds the transactions that this node has forwarded, and that the leaders leave waiting.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{Digest, MILLISECOND_US, MonotonicTime, Transaction};

use super::transaction_pool::TransactionPool;

/// Above the time from any validator to the leader and back.
const MAX_WAIT_US: u64 = 750 * MILLISECOND_US;

#[derive(Default)]
pub(super) struct WaitingTransactions {
    /// The first of the consecutive scans that found each transaction.
    first_scanned_at: BTreeMap<Digest, MonotonicTime>,
}

impl WaitingTransactions {
    /// Returns, oldest first, those that this node would have proposed next for `MAX_WAIT_US`.
    pub fn list_overdue(
        &mut self,
        now: MonotonicTime,
        pool: &TransactionPool,
        ledger: &Ledger,
    ) -> Vec<Transaction> {
        let mut waiting: Vec<_> = pool
            .select_repeated(ledger)
            .filter(|(_, transaction)| ledger.check_transaction(transaction).is_ok())
            .map(|(digest, transaction)| {
                (self.first_scanned_at.get(&digest).copied().unwrap_or(now), digest, transaction)
            })
            .collect();
        self.first_scanned_at = waiting.iter().map(|(at, digest, _)| (*digest, *at)).collect();
        waiting.retain(|(scanned_at, ..)| now.get_us_since(*scanned_at) >= MAX_WAIT_US);
        waiting.sort_by_key(|(scanned_at, ..)| *scanned_at);
        waiting.into_iter().map(|(.., transaction)| transaction.clone()).collect()
    }
}
