//! The transactions that validators have reported as overdue. A leader proposes them before those of
//! its pool, so no backlog explains their omission. See `journal/near-leaders.md`.
//!
//! Each source has its own slot, so no flood displaces another's. It holds the last report, and as many of
//! the earlier transactions again, so that a later report neither restarts their age nor hides them from a leader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    Block, Digest, MAX_BLOCK_TRANSACTION_BYTES, MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey,
    SECOND_US, Transaction, TransactionError,
};

const MAX_REPORTED_TRANSACTION_COUNT: usize = 8;
/// It holds the seal of the batches of one ledger lease.
const MAX_REPORT_BYTES: usize = 64 << 10;
/// With `MAX_EVICTED_TRANSACTION_BYTES`, it bounds the evicted entries to 1 MiB.
const MAX_EVICTED_COUNT: usize = 1_024;
const MAX_EVICTED_TRANSACTION_BYTES: usize = 1 << 10;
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

pub(crate) struct CheckedReport {
    pub source: ReportSource,
    /// The valid ones, up to the first with an invalid signature.
    pub transactions: Vec<Transaction>,
    pub has_invalid_signature: bool,
}

#[derive(Default)]
pub(super) struct ReportedTransactions {
    slots: BTreeMap<ReportSource, Vec<Entry>>,
    /// Entries that later reports have evicted from `slots`, oldest first. This node proposes them,
    /// because other voters' slots may still hold them, but it expects them of no leader.
    evicted: VecDeque<Entry>,
}

fn count_bytes(transaction: &Transaction) -> usize {
    borsh::object_length(transaction).expect("counting bytes cannot fail")
}

fn is_executable(ledger: &Ledger, transaction: &Transaction) -> bool {
    ledger.check_transaction(transaction).is_ok() && ledger.check_admission(transaction).is_ok()
}

/// Returns digests of transactions that `blocks` have answered, including all such `entries`. A leader can
/// include one too early.
///
/// It runs for every block, so it hashes only a transaction with the sender and sequence of an entry.
fn collect_answered_digests<'a, 'b>(
    entries: impl Iterator<Item = &'a Entry>,
    blocks: impl IntoIterator<Item = &'b Block>,
) -> BTreeSet<Digest> {
    let get_position =
        |it: &Transaction| (it.get_signer().map(|(sender, _)| sender), it.get_sender_sequence());
    let positions: foldhash::HashSet<_> = entries.map(|it| get_position(&it.transaction)).collect();
    if positions.is_empty() {
        return BTreeSet::new();
    }
    (blocks.into_iter().flat_map(Block::get_transactions))
        .filter(|it| positions.contains(&get_position(&it.transaction)))
        .filter(|it| !matches!(it.outcome, Err(TransactionError::SequenceAhead { .. })))
        .map(|it| it.transaction.compute_digest())
        .collect()
}

/// Returns whether `transaction` has succeeded, if it is in one of `blocks`.
fn find_success<'a>(
    blocks: impl Iterator<Item = &'a Block>,
    transaction: &Transaction,
) -> Option<bool> {
    let executed = blocks.flat_map(Block::get_transactions);
    executed.filter(|it| it.transaction == *transaction).map(|it| it.outcome.is_ok()).max()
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

/// Lists the `entries` that could execute next on `ledger`, and are in none of its `speculative` blocks, oldest first.
fn list_waiting<'a, 'b>(
    entries: impl Iterator<Item = &'a Entry>,
    ledger: &Ledger,
    speculative: impl Iterator<Item = &'b Block>,
) -> Vec<&'a Entry> {
    let mut entries: Vec<_> = entries.filter(|it| is_executable(ledger, &it.transaction)).collect();
    let answered = collect_answered_digests(entries.iter().copied(), speculative);
    entries.retain(|entry| !answered.contains(&entry.digest));
    entries.sort_by_key(|entry| entry.reported_at);
    entries
}

impl ReportedTransactions {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.evicted.is_empty()
    }

    /// `transactions` are within the limits.
    pub fn insert_report<'a>(
        &mut self,
        now: MonotonicTime,
        (ledger, verifier): (&Ledger, &mut SignatureVerifier),
        speculative: impl Iterator<Item = &'a Block> + Clone,
        source: ReportSource,
        transactions: Vec<Transaction>,
    ) -> CheckedReport {
        let mut previous = self.slots.remove(&source).unwrap_or_default();
        let (mut entries, mut has_invalid_signature) = (Vec::new(), false);
        for transaction in transactions {
            let digest = transaction.compute_digest();
            // A known one may be in a speculative block, which a leader can later have reverted.
            if let Some(known) = previous.iter().find(|entry| entry.digest == digest) {
                entries.push(Entry { transaction, digest, reported_at: known.reported_at });
            } else if is_executable(ledger, &transaction) {
                has_invalid_signature = verifier.verify_transaction(ledger, &transaction).is_err();
                if has_invalid_signature {
                    break;
                }
                entries.push(Entry { transaction, digest, reported_at: now });
            } else if let Some(has_succeeded) = find_success(speculative.clone(), &transaction)
                && (has_succeeded || verifier.verify_transaction(ledger, &transaction).is_ok())
            {
                // A failure can use its nonce too. If the block is reverted, voters that lacked it expect it.
                entries.push(Entry { transaction, digest, reported_at: now });
            }
        }
        let transactions = entries.iter().map(|entry| entry.transaction.clone()).collect();
        previous.retain(|old| entries.iter().all(|entry| entry.digest != old.digest));
        previous.sort_by_cached_key(|it| (!is_executable(ledger, &it.transaction), it.reported_at));
        let kept = previous.iter().map(|entry| entry.transaction.clone()).collect();
        let mut evicted = previous.split_off(limit_report(kept).len());
        evicted.retain(|entry| count_bytes(&entry.transaction) <= MAX_EVICTED_TRANSACTION_BYTES);
        self.evicted.extend(evicted);
        self.evicted.drain(..self.evicted.len().saturating_sub(MAX_EVICTED_COUNT));
        entries.append(&mut previous);
        self.slots.extend((!entries.is_empty()).then_some((source, entries)));
        CheckedReport { source, transactions, has_invalid_signature }
    }

    /// Returns the oldest waiting transaction and the time of its report. A block can hold it: it names
    /// its signer's key, so its signature stays valid, and `is_executable` covers the rest.
    pub fn find_oldest<'a>(
        &self,
        ledger: &Ledger,
        speculative: impl Iterator<Item = &'a Block>,
    ) -> Option<(&Transaction, MonotonicTime)> {
        let oldest = *list_waiting(self.slots.values().flatten(), ledger, speculative).first()?;
        Some((&oldest.transaction, oldest.reported_at))
    }

    /// Returns the waiting transactions and then the other `pooled` ones, within the limits of a block.
    pub fn prepend_to<'a>(
        &self,
        ledger: &Ledger,
        speculative: impl Iterator<Item = &'a Block> + Clone,
        pooled: Vec<Transaction>,
    ) -> Vec<Transaction> {
        let mut reported = list_waiting(self.slots.values().flatten(), ledger, speculative.clone());
        reported.extend(list_waiting(self.evicted.iter(), ledger, speculative));
        let mut digests = BTreeSet::new();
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

    /// Drops those that the final `block` has answered, even with a failure that leaves them executable.
    pub fn record_block(&mut self, block: &Block) {
        let entries = self.slots.values().flatten().chain(&self.evicted);
        let answered = collect_answered_digests(entries, [block]);
        self.retain_entries(|entry| !answered.contains(&entry.digest));
    }

    pub fn expire_entries(&mut self, now: MonotonicTime) {
        self.retain_entries(|entry| now.get_us_since(entry.reported_at) < ENTRY_LIFETIME_US);
    }

    fn retain_entries(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        self.evicted.retain(&is_kept);
        self.slots.retain(|_, entries| {
            entries.retain(&is_kept);
            !entries.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use bexley_ledger::fixtures::TestChain;
    use bexley_types::{
        AccountId, Amount, AssetId, Deposit, ErrorCode, ExecutedTransaction, GovernanceOperation,
        OwnerCommand, OwnerOperation,
    };

    use super::*;
    use crate::tests::Fixture;

    /// Returns a chain, and its deposit with `deposit_sequence` 0 as the only reported transaction.
    fn report_deposit() -> (TestChain, ReportedTransactions, Transaction) {
        let chain = TestChain::from_genesis(Fixture::new().genesis);
        let genesis = &chain.genesis;
        let mut verifier = SignatureVerifier::new(genesis.crypto.clone(), genesis.chain_id);
        let owner_key = genesis.create_owner(AccountId(1)).get_public_key();
        let deposit = genesis.sign_deposit(Deposit {
            asset: AssetId(0),
            deposit_sequence: 0,
            owner_key,
            amount: Amount(1),
        });
        let (mut reported, sender) = (ReportedTransactions::default(), NodeKey::ZERO);
        let (state, source) =
            ((&chain.ledger, &mut verifier), ReportSource { sender, origin: sender });
        reported.insert_report(MonotonicTime(0), state, [].iter(), source, vec![deposit.clone()]);
        let omitted = reported.find_oldest(&chain.ledger, [].iter());
        assert_eq!(omitted, Some((&deposit, MonotonicTime(0))));
        (chain, reported, deposit)
    }

    #[test]
    fn a_reported_transaction_displaces_the_last_of_a_full_block() {
        let (chain, reported, deposit) = report_deposit();
        let other = chain
            .create_proposal(GovernanceOperation::SetAllowance { account: None, multiplier: 1 });
        let selected =
            reported.prepend_to(&chain.ledger, [].iter(), vec![other; MAX_TRANSACTIONS_PER_BLOCK]);
        assert_eq!((selected.len(), &selected[0]), (MAX_TRANSACTIONS_PER_BLOCK, &deposit));
    }

    #[test]
    fn a_later_report_of_the_same_source_keeps_a_waiting_transaction() {
        let (chain, mut reported, deposit) = report_deposit();
        let genesis = &chain.genesis;
        let mut verifier = SignatureVerifier::new(genesis.crypto.clone(), genesis.chain_id);
        let source = ReportSource { sender: NodeKey::ZERO, origin: NodeKey::ZERO };
        for multiplier in 1..30 {
            let operation = GovernanceOperation::SetAllowance { account: None, multiplier };
            let (now, report) = (MonotonicTime(1), vec![chain.create_proposal(operation)]);
            reported.insert_report(now, (&chain.ledger, &mut verifier), [].iter(), source, report);
        }
        let oldest = reported.find_oldest(&chain.ledger, [].iter());
        assert_eq!(oldest, Some((&deposit, MonotonicTime(0))));
        assert_eq!(reported.slots[&source].len(), 1 + MAX_REPORTED_TRANSACTION_COUNT);
        assert_eq!(reported.prepend_to(&chain.ledger, [].iter(), Vec::new()).len(), 30);
    }

    #[test]
    fn a_report_that_arrives_during_a_speculative_block_outlasts_its_reversion() {
        let (mut chain, _, deposit) = report_deposit();
        let reverted_ledger = chain.ledger.clone();
        let block = chain.commit_block(1, std::slice::from_ref(&deposit), &[]).unwrap().block;
        let genesis = &chain.genesis;
        let mut verifier = SignatureVerifier::new(genesis.crypto.clone(), genesis.chain_id);
        let (mut reported, sender) = (ReportedTransactions::default(), NodeKey::ZERO);
        let (state, source) =
            ((&chain.ledger, &mut verifier), ReportSource { sender, origin: sender });
        let (now, speculative) = (MonotonicTime(0), [block]);
        reported.insert_report(now, state, speculative.iter(), source, vec![deposit.clone()]);
        assert_eq!(reported.find_oldest(&chain.ledger, speculative.iter()), None);
        assert_eq!(reported.prepend_to(&reverted_ledger, [].iter(), Vec::new()), [deposit]);
    }

    #[test]
    fn a_report_that_arrives_after_its_speculative_failure_outlasts_the_reversion() {
        let mut chain = TestChain::from_genesis(Fixture::new().genesis);
        let operation = OwnerOperation::Transfer {
            recipient: AccountId(0),
            asset: AssetId(0),
            amount: Amount(u64::MAX / 2),
        };
        let transfer = chain.genesis.sign_command(OwnerCommand::new(AccountId(1), 0, operation));
        let reverted_ledger = chain.ledger.clone();
        let block = chain.commit_block(1, std::slice::from_ref(&transfer), &[]).unwrap().block;
        assert!(block.get_transactions()[0].outcome.is_err());
        let genesis = &chain.genesis;
        let mut verifier = SignatureVerifier::new(genesis.crypto.clone(), genesis.chain_id);
        let (mut reported, sender) = (ReportedTransactions::default(), NodeKey::ZERO);
        let (state, source) =
            ((&chain.ledger, &mut verifier), ReportSource { sender, origin: sender });
        let report = vec![transfer.clone()];
        reported.insert_report(MonotonicTime(0), state, [block].iter(), source, report);
        assert_eq!(reported.prepend_to(&reverted_ledger, [].iter(), Vec::new()), [transfer]);
    }

    #[test]
    fn a_transaction_of_a_replaced_key_is_neither_omitted_nor_proposed() {
        let (mut chain, reported, _) = report_deposit();
        let operation = GovernanceOperation::SetIssuer {
            asset: AssetId(0),
            issuer_key: Some(chain.genesis.create_owner(AccountId(2)).get_public_key()),
        };
        chain.commit_transaction(chain.create_proposal(operation)).unwrap();
        assert_eq!(reported.find_oldest(&chain.ledger, [].iter()), None);
        assert!(reported.prepend_to(&chain.ledger, [].iter(), Vec::new()).is_empty());
    }

    #[test]
    fn a_failure_that_leaves_a_transaction_executable_answers_it_unless_it_was_early() {
        let early = TransactionError::SequenceAhead { expected: 0 };
        for (error, is_answered) in [(early, false), (ErrorCode::TransactionExpired.into(), true)] {
            let (chain, mut reported, transaction) = report_deposit();
            let executed = vec![ExecutedTransaction { transaction, outcome: Err(error) }];
            let block = Block::new(chain.header.clone(), executed);
            let omitted = reported.find_oldest(&chain.ledger, [&block].into_iter());
            assert_eq!(omitted.is_none(), is_answered);
            reported.record_block(&block);
            assert_eq!(reported.is_empty(), is_answered);
        }
    }

    #[test]
    fn only_a_transaction_with_a_reported_sender_and_sequence_is_hashed() {
        let (chain, mut reported, deposit) = report_deposit();
        let owner_key = chain.genesis.create_owner(AccountId(2)).get_public_key();
        let [rival, successor] = [0, 1].map(|deposit_sequence| {
            let (asset, amount) = (AssetId(0), Amount(2));
            chain.genesis.sign_deposit(Deposit { asset, deposit_sequence, owner_key, amount })
        });
        let expected = BTreeSet::from([rival.compute_digest()]);
        let executed = [rival, successor].map(|transaction| ExecutedTransaction {
            transaction,
            outcome: Err(TransactionError::Unauthorized),
        });
        let block = Block::new(chain.header.clone(), executed.into());
        assert_eq!(collect_answered_digests(reported.slots.values().flatten(), [&block]), expected);
        reported.record_block(&block);
        let omitted = reported.find_oldest(&chain.ledger, [&block].into_iter());
        assert_eq!(omitted, Some((&deposit, MonotonicTime(0))));
    }
}
