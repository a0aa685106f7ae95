//! Measures how long each transaction has been one that this node would propose next.
//!
//! Near leaders may all be Byzantine, so a voter refuses their blocks while they omit such a transaction
//! for `MAX_OMISSION_US`. See `journal/near-leaders.md`.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{Digest, MILLISECOND_US, MonotonicTime, Transaction};

use super::transaction_pool::TransactionPool;

/// Above the time from a relay to any leader and back, and far below the ledger lease.
pub(super) const MAX_OMISSION_US: u64 = 1_000 * MILLISECOND_US;
/// A transaction that has waited this long is overdue, and the other validators learn of it.
const MAX_WAIT_US: u64 = 750 * MILLISECOND_US;
/// Of each list of overdue transactions. The oldest are listed.
pub(crate) const MAX_OVERDUE_TRANSACTION_COUNT: usize = 16;

pub(crate) struct WaitingTransaction {
    pub transaction: Transaction,
    pub digest: Digest,
    pub is_overdue: bool,
    /// Whether this node is the one that sends it to each leader.
    pub is_forwarded: bool,
}

#[derive(Default)]
pub(super) struct WaitingTransactions {
    /// The first of the consecutive scans that found each transaction.
    first_scanned_at: BTreeMap<Digest, MonotonicTime>,
    omitted: Vec<Transaction>,
}

impl WaitingTransactions {
    /// Returns the transactions of this node's next block that wait for no other, oldest first.
    pub fn scan_pool(
        &mut self,
        now: MonotonicTime,
        pool: &TransactionPool,
        ledger: &Ledger,
    ) -> Vec<WaitingTransaction> {
        let mut waiting: Vec<_> = (pool.select_transactions(ledger).into_iter())
            .filter(|transaction| ledger.check_transaction(transaction).is_ok())
            .map(|transaction| {
                let digest = transaction.compute_digest();
                (self.first_scanned_at.get(&digest).copied().unwrap_or(now), digest, transaction)
            })
            .collect();
        waiting.sort_by_key(|(scanned_at, ..)| *scanned_at);
        self.first_scanned_at = waiting.iter().map(|(at, digest, _)| (*digest, *at)).collect();
        let omitted = waiting.iter().filter(|(at, ..)| now.get_us_since(*at) >= MAX_OMISSION_US);
        self.omitted = omitted.take(MAX_OVERDUE_TRANSACTION_COUNT).map(|it| it.2.clone()).collect();
        let describe = |(scanned_at, digest, transaction)| WaitingTransaction {
            is_overdue: now.get_us_since(scanned_at) >= MAX_WAIT_US,
            is_forwarded: pool.is_forwarded(&transaction),
            transaction,
            digest,
        };
        waiting.into_iter().map(describe).collect()
    }

    /// Returns whether the newest block of `ledger` leaves a transaction waiting beyond `MAX_OMISSION_US`.
    pub fn has_omitted_transaction(&self, pool: &TransactionPool, ledger: &Ledger) -> bool {
        !pool.is_empty() && self.omitted.iter().any(|it| ledger.check_transaction(it).is_ok())
    }
}
