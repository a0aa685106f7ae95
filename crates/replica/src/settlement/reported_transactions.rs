//! The transactions that validators have reported as overdue. A leader proposes them before those of
//! its pool, so no backlog explains their omission. See `journal/near-leaders.md`.
//!
//! Each source has its own slot, which holds its last report, so no flood displaces another's.

use std::collections::{BTreeMap, BTreeSet};

use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    Block, Digest, MAX_BLOCK_TRANSACTION_BYTES, MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey,
    SECOND_US, Transaction,
};

const MAX_REPORTED_TRANSACTION_COUNT: usize = 8;
/// It holds the seal of the batches of one ledger lease.
const MAX_REPORT_BYTES: usize = 64 << 10;
/// From a transaction's first report. A later report starts it again.
const ENTRY_LIFETIME_US: u64 = 8 * SECOND_US;

/// `origin` differs from `sender` for a relayed report.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReportSource {
    pub sender: NodeKey,
    pub origin: NodeKey,
}

struct Entry {
    transaction: Transaction,
    digest: Digest,
    reported_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct ReportedTransactions {
    slots: BTreeMap<ReportSource, Vec<Entry>>,
}

fn count_bytes(transaction: &Transaction) -> usize {
    borsh::object_length(transaction).expect("counting bytes cannot fail")
}

/// Returns the first `max_count` of `transactions`, as far as they fit in `max_bytes`.
fn take_within_limits(
    transactions: impl IntoIterator<Item = Transaction>,
    max_count: usize,
    max_bytes: usize,
) -> Vec<Transaction> {
    let mut byte_count = 0;
    let fits = |transaction: &Transaction| {
        byte_count += count_bytes(transaction);
        byte_count <= max_bytes
    };
    transactions.into_iter().take(max_count).take_while(fits).collect()
}

/// Returns the start of `transactions` that one report holds, without any that is too large by itself.
pub(crate) fn limit_report(mut transactions: Vec<Transaction>) -> Vec<Transaction> {
    transactions.retain(|transaction| count_bytes(transaction) <= MAX_REPORT_BYTES);
    take_within_limits(transactions, MAX_REPORTED_TRANSACTION_COUNT, MAX_REPORT_BYTES)
}

impl ReportedTransactions {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Replaces the last report of `source`. Returns the valid `transactions`, which are within the limits.
    pub fn insert_report(
        &mut self,
        now: MonotonicTime,
        (ledger, verifier): (&Ledger, &mut SignatureVerifier),
        source: ReportSource,
        transactions: Vec<Transaction>,
    ) -> Vec<Transaction> {
        let previous = self.slots.remove(&source).unwrap_or_default();
        let mut entries = Vec::new();
        for transaction in transactions {
            let digest = transaction.compute_digest();
            // A known one may be in a speculative block, which a leader can later have reverted.
            if let Some(known) = previous.iter().find(|entry| entry.digest == digest) {
                entries.push(Entry { transaction, digest, reported_at: known.reported_at });
            } else if ledger.check_admission(&transaction).is_ok()
                && ledger.check_transaction(&transaction).is_ok()
            {
                if verifier.verify_transaction(ledger, &transaction).is_err() {
                    break;
                }
                entries.push(Entry { transaction, digest, reported_at: now });
            }
        }
        let valid = entries.iter().map(|entry| entry.transaction.clone()).collect();
        self.slots.extend((!entries.is_empty()).then_some((source, entries)));
        valid
    }

    /// Lists those that could execute next on `ledger`, oldest first.
    fn list_executable(&self, ledger: &Ledger) -> Vec<&Entry> {
        let entries = self.slots.values().flatten();
        let mut entries: Vec<_> =
            entries.filter(|entry| ledger.check_transaction(&entry.transaction).is_ok()).collect();
        entries.sort_by_key(|entry| entry.reported_at);
        entries
    }

    /// Returns the time of the oldest report that the newest block of `ledger` leaves waiting.
    pub fn find_oldest_report(&self, ledger: &Ledger) -> Option<MonotonicTime> {
        self.list_executable(ledger).first().map(|entry| entry.reported_at)
    }

    /// Returns the reported transactions and then the other `pooled` ones, within the limits of a block.
    pub fn prepend_to(&self, ledger: &Ledger, pooled: Vec<Transaction>) -> Vec<Transaction> {
        let (mut reported, mut digests) = (self.list_executable(ledger), BTreeSet::new());
        if reported.is_empty() {
            return pooled;
        }
        reported.retain(|entry| digests.insert(entry.digest));
        let reported = reported.into_iter().map(|entry| entry.transaction.clone());
        let others = pooled.into_iter().filter(|it| !digests.contains(&it.compute_digest()));
        take_within_limits(
            reported.chain(others),
            MAX_TRANSACTIONS_PER_BLOCK,
            MAX_BLOCK_TRANSACTION_BYTES,
        )
    }

    /// Drops those that the final `block` has executed. A leader can include one too early.
    pub fn record_block(&mut self, block: &Block, ledger: &Ledger) {
        if !self.is_empty() {
            let transactions = block.get_transactions().iter();
            let digests: BTreeSet<_> =
                transactions.map(|it| it.transaction.compute_digest()).collect();
            self.retain_entries(|entry| {
                !digests.contains(&entry.digest)
                    || ledger.check_transaction(&entry.transaction).is_ok()
            });
        }
    }

    pub fn expire_entries(&mut self, now: MonotonicTime) {
        self.retain_entries(|entry| now.get_us_since(entry.reported_at) < ENTRY_LIFETIME_US);
    }

    fn retain_entries(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        self.slots.retain(|_, entries| {
            entries.retain(&is_kept);
            !entries.is_empty()
        });
    }
}
