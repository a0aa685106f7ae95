//! The ledger transactions that wait for a block. Every entry has valid signatures.

use std::collections::{BTreeMap, BTreeSet};

use bexley_ledger::{Ledger, SignatureVerifier};
use bexley_types::{
    Block, Digest, MAX_ALLOWANCE_DEFICIT_US, MAX_BLOCK_TRANSACTION_BYTES,
    MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey, SECOND_US, Sender, Transaction,
    TransactionError,
    client_protocol::{CallError, Response},
};

use super::transaction_meter::TransactionMeter;
use crate::Caller;

/// It also bounds what a backlog costs the committee. See `journal/transaction-headroom.md`.
const MAX_ENTRY_COUNT: usize = 8_192;
const MAX_POOL_BYTES: usize = 16 << 20;
const MAX_CALLERS_PER_ENTRY: usize = 16;
/// Limits what one account or issuer can occupy with sequences that are ahead.
const MAX_SEQUENCE_LEAD: u64 = 512;
/// The same for the guardian, whose commands have no allowance and enter a full pool.
const MAX_GUARDIAN_LEAD: usize = 4;
/// Limits what one sender can occupy with commands that have no sequence. It fills two blocks.
const MAX_UNORDERED_COUNT: u64 = 2 * MAX_TRANSACTIONS_PER_BLOCK as u64;
/// At most one of them can execute.
const MAX_ENTRIES_PER_SEQUENCE: usize = 4;
/// An account with more deficit against its allowance gets only spare room in the pool and in a block,
/// apart from its next transaction.
const MAX_NORMAL_DEFICIT_US: u64 = 16 * SECOND_US;
const MAX_EXCESS_TRANSACTIONS_PER_BLOCK: usize = 128;
const REPEAT_DELAY_US: u64 = SECOND_US;
/// Between two copies with `Forwarding::Once`. Validators that disagree on the leader could otherwise loop.
const MIN_RELAY_INTERVAL_US: u64 = SECOND_US / 4;
const ENTRY_LIFETIME_US: u64 = 30 * SECOND_US;
/// A check against speculative state is trusted once it has failed for this many commits, beyond those
/// of the blocks that were speculative at its first failure.
const MAX_FAILED_CHECK_COUNT: usize = 8;

pub(crate) type Responses = Vec<(Caller, Response)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Submitter {
    Client { connection_id: u64 },
    Peer(NodeKey),
}

pub(crate) struct Submission {
    pub transaction: Transaction,
    pub submitter: Submitter,
    pub caller: Option<Caller>,
    pub forwarding: Forwarding,
}

/// How often this node sends a transaction on to the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Forwarding {
    Never,
    /// For another validator, which repeats the transaction itself.
    Once,
    UntilResolved,
}

/// The entries to send to the leader. Each scope includes the earlier ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ForwardingScope {
    #[default]
    New,
    /// Those with `Forwarding::UntilResolved` whose last copy is `REPEAT_DELAY_US` old.
    Overdue,
    Repeated,
    /// For a leader whose term has ended, so that its successor's first blocks are not empty.
    All,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Added,
    /// The transaction with this digest, which has a sender, lacks only the check of its signatures.
    Unverified(Digest),
}

/// The counter that orders a transaction. Seals, reports, pauses and governance sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Counter {
    Seal,
    Readiness(bexley_types::NodeKey),
    Guardian,
    Governance,
    Deposits(bexley_types::AssetId),
    Account(bexley_types::AccountId),
    /// Keyed commands without a sequence. Their idempotency keys take its position in `EntryKey`.
    Unordered(Sender),
}

type EntryKey = (Counter, u128, Digest);

fn create_key(transaction: &Transaction) -> EntryKey {
    let (counter, sequence) = get_position(transaction);
    (counter, sequence, transaction.compute_digest())
}

fn get_position(transaction: &Transaction) -> (Counter, u128) {
    let (counter, sequence) = match transaction {
        Transaction::Seal { seal, .. } => (Counter::Seal, seal.epoch.0),
        Transaction::Handover(proof) => (Counter::Seal, proof.header.epoch.0),
        Transaction::Readiness { report, .. } => {
            (Counter::Readiness(report.node_key), report.governance_nonce)
        }
        Transaction::Governance { proposal, .. } => (Counter::Governance, proposal.nonce),
        Transaction::Pause { command, .. } => (Counter::Guardian, command.nonce),
        Transaction::Deposit { deposit, .. } => {
            (Counter::Deposits(deposit.asset), deposit.deposit_sequence)
        }
        Transaction::Issuer { command, .. } => {
            (Counter::Deposits(command.asset), command.deposit_sequence)
        }
        Transaction::Owner { command, .. } => (Counter::Account(command.account), command.nonce),
        Transaction::Keyed { command, .. } => match (command.get_sender(), command.sequence) {
            (Sender::Issuer(asset), Some(sequence)) => (Counter::Deposits(asset), sequence),
            (Sender::Account(account), Some(nonce)) => (Counter::Account(account), nonce),
            (Sender::Guardian, Some(nonce)) => (Counter::Guardian, nonce),
            (sender, None) => {
                let key = u128::from_be_bytes(command.idempotency_key.0);
                return (Counter::Unordered(sender), key);
            }
        },
    };
    (counter, sequence.into())
}

/// Returns how many transactions must execute before `transaction`, whose counter value is
/// `sequence`, or `None` if that value or its idempotency key is used.
fn check_sequence(
    ledger: &Ledger,
    transaction: &Transaction,
    sequence: u128,
) -> Result<Option<u64>, Response> {
    match ledger.check_transaction(transaction) {
        Ok(()) => Ok(Some(0)),
        // A used sequence may be of a speculative block, so a commit decides.
        Err(TransactionError::SequenceUsed { .. }) => Ok(None),
        Err(TransactionError::SequenceAhead { expected })
            if sequence - u128::from(expected) <= MAX_SEQUENCE_LEAD.into() =>
        {
            Ok(Some(sequence as u64 - expected))
        }
        // So may a used key. Anyone can name it, but only the sender may occupy its counter.
        Err(error) if error.get_first_height().is_some_and(|it| it > ledger.get_height()) => {
            let authorization = ledger.authorize_sender(transaction);
            authorization.map(|_| None).map_err(|_| Response::Error(CallError::Overloaded))
        }
        Err(error) => Err(refuse(error)),
    }
}

fn refuse(error: TransactionError) -> Response {
    Response::Transaction { height: None, outcome: Err(error) }
}

/// Checks whether `transaction` can be next. A proposal was admitted before its predecessors executed.
fn check_next(ledger: &Ledger, transaction: &Transaction) -> Result<(), TransactionError> {
    ledger.check_transaction(transaction)?;
    match transaction {
        Transaction::Governance { .. } => ledger.check_admission(transaction),
        _ => Ok(()),
    }
}

struct Entry {
    transaction: Transaction,
    byte_count: usize,
    callers: Vec<Caller>,
    added_at: MonotonicTime,
    /// Whether this node sends the entry on to each leader.
    is_repeated: bool,
    forwarded_at: MonotonicTime,
    /// While the entry's check fails: the commits after which that is trusted.
    remaining_check_count: Option<usize>,
    /// The error for which no block can hold the transaction.
    invalidity: Option<TransactionError>,
}

#[derive(Default)]
pub(crate) struct TransactionPool {
    entries: BTreeMap<EntryKey, Entry>,
    /// The number of entries of each `Counter::Unordered`.
    unordered_counts: BTreeMap<Sender, u64>,
    total_bytes: usize,
    meter: TransactionMeter,
    /// The entries that `list_for_forwarding` has not returned since their submission. Some may have been removed.
    unforwarded_keys: BTreeSet<EntryKey>,
}

impl TransactionPool {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_unforwarded_entry(&self) -> bool {
        !self.unforwarded_keys.is_empty()
    }

    /// Once it is `Admission::Added`, `caller` gets its response when the transaction is resolved.
    pub fn add_transaction(
        &mut self,
        now: MonotonicTime,
        (ledger, verifier): (&Ledger, &mut SignatureVerifier),
        &Submission { ref transaction, caller, forwarding, .. }: &Submission,
    ) -> Result<Admission, Response> {
        ledger.check_admission(transaction).map_err(refuse)?;
        let key = create_key(transaction);
        if let Some(entry) = self.entries.get_mut(&key) {
            if caller.is_some() && entry.callers.len() == MAX_CALLERS_PER_ENTRY {
                return Err(Response::Error(CallError::Overloaded));
            }
            entry.callers.extend(caller);
            let is_due = match forwarding {
                Forwarding::Never => false,
                Forwarding::Once => now.get_us_since(entry.forwarded_at) >= MIN_RELAY_INTERVAL_US,
                Forwarding::UntilResolved => true,
            };
            if is_due && !entry.is_repeated {
                entry.is_repeated = forwarding == Forwarding::UntilResolved;
                self.unforwarded_keys.insert(key);
            }
            return Ok(Admission::Added);
        }
        let lead = check_sequence(ledger, transaction, key.1)?.map(|lead| match key.0 {
            Counter::Unordered(sender) => self.count_unordered(sender),
            _ => lead,
        });
        let deficit_us = lead.map(|lead| self.compute_deficit_us(ledger, key.0, lead));
        if let Some(retry_after_us @ 1..) =
            deficit_us.map(|us| us.saturating_sub(MAX_ALLOWANCE_DEFICIT_US))
        {
            return Err(refuse(TransactionError::AllowanceExceeded { retry_after_us }));
        }
        // Entries that are not next in sequence may never execute, so they get a part of the pool.
        let is_next = lead == Some(0);
        let capacity_divisor = match deficit_us {
            _ if is_next => 1,
            Some(..=MAX_NORMAL_DEFICIT_US) => 2,
            _ => 8,
        };
        let byte_count = borsh::object_length(transaction).unwrap_or(usize::MAX);
        let is_full = self.entries.len() >= MAX_ENTRY_COUNT / capacity_divisor
            || self.total_bytes >= MAX_POOL_BYTES / capacity_divisor;
        if byte_count > MAX_BLOCK_TRANSACTION_BYTES
            || (is_full && key.0 > Counter::Governance)
            || self.is_counter_full(&key, is_next)
        {
            return Err(Response::Error(CallError::Overloaded));
        }
        if transaction.get_signer().is_none() {
            verifier.verify_transaction(ledger, transaction).map_err(refuse)?;
        } else if !verifier.has_verified_transaction(&key.2) {
            return Ok(Admission::Unverified(key.2));
        }
        self.total_bytes += byte_count;
        if let Counter::Unordered(sender) = key.0 {
            *self.unordered_counts.entry(sender).or_default() += 1;
        }
        self.unforwarded_keys.extend((forwarding != Forwarding::Never).then_some(key));
        let entry = Entry {
            transaction: transaction.clone(),
            byte_count,
            callers: caller.into_iter().collect(),
            added_at: now,
            is_repeated: forwarding == Forwarding::UntilResolved,
            forwarded_at: now,
            remaining_check_count: None,
            invalidity: None,
        };
        self.entries.insert(key, entry);
        Ok(Admission::Added)
    }

    /// Returns the deficit of the counter's account after `lead` more transactions.
    fn compute_deficit_us(&self, ledger: &Ledger, counter: Counter, lead: u64) -> u64 {
        match counter {
            Counter::Account(account) | Counter::Unordered(Sender::Account(account)) => {
                self.meter.compute_deficit_us(ledger, account, lead)
            }
            Counter::Seal
            | Counter::Readiness(_)
            | Counter::Guardian
            | Counter::Governance
            | Counter::Deposits(_)
            | Counter::Unordered(Sender::Issuer(_) | Sender::Guardian) => 0,
        }
    }

    /// Anyone can replay a counter's old transactions, so they never exclude its next one.
    fn is_counter_full(&self, &(counter, sequence, _): &EntryKey, is_next: bool) -> bool {
        let count_entries = |first_sequence, last_sequence| {
            let entries = self.entries.range((counter, first_sequence, Digest::ZERO)..);
            entries.take_while(|(key, _)| (key.0, key.1) <= (counter, last_sequence)).count()
        };
        count_entries(sequence, sequence) >= MAX_ENTRIES_PER_SEQUENCE
            || match counter {
                Counter::Unordered(sender) => self.count_unordered(sender) >= MAX_UNORDERED_COUNT,
                Counter::Guardian => !is_next && count_entries(0, u128::MAX) > MAX_GUARDIAN_LEAD,
                _ => !is_next && count_entries(0, u128::MAX) as u64 > MAX_SEQUENCE_LEAD,
            }
    }

    fn count_unordered(&self, sender: Sender) -> u64 {
        self.unordered_counts.get(&sender).copied().unwrap_or(0)
    }

    /// Returns the entries that can execute now, each with the number of those of its counter that
    /// go before it: each counter's consecutive sequences, and one entry for each idempotency key.
    fn list_candidates(&self, ledger: &Ledger) -> Vec<(usize, &EntryKey, &Entry)> {
        let mut candidates = Vec::new();
        let mut previous: Option<(Counter, u128, usize)> = None;
        for (key @ &(counter, sequence, _), entry) in &self.entries {
            let is_executable = || check_next(ledger, &entry.transaction).is_ok();
            let (is_next, depth) = match previous.filter(|previous| previous.0 == counter) {
                Some((Counter::Seal | Counter::Guardian | Counter::Governance, ..)) => (false, 0),
                Some((Counter::Unordered(_), last, _)) => (sequence != last && is_executable(), 0),
                Some((_, last, depth)) => (sequence == last + 1, depth + 1),
                None => (is_executable(), 0),
            };
            if is_next && entry.invalidity.is_none() {
                candidates.push((depth, key, entry));
                previous = Some((counter, sequence, depth));
            }
        }
        // Keys are random, so a sender's unordered commands go in the order of their arrival.
        for group in candidates.chunk_by_mut(|left, right| left.1.0 == right.1.0) {
            if let Counter::Unordered(_) = group[0].1.0 {
                group.sort_by_key(|(.., entry)| entry.added_at);
                group.iter_mut().enumerate().for_each(|(index, candidate)| candidate.0 = index);
            }
        }
        candidates
    }

    /// If the candidates exceed a block, every counter's first goes before any counter's second,
    /// oldest first. A block takes one proposal, so that the next is checked against its result, and one
    /// command of the guardian.
    pub fn select_transactions(&self, ledger: &Ledger) -> Vec<Transaction> {
        self.select_entries(ledger).map(|(_, entry)| entry.transaction.clone()).collect()
    }

    /// Yields the selected transactions that this node sends on to each leader, with their digests.
    pub fn select_repeated(&self, ledger: &Ledger) -> impl Iterator<Item = (Digest, &Transaction)> {
        // A leader without clients has a large pool, and no need for the selection.
        let has_repeated = self.entries.values().any(|entry| entry.is_repeated);
        let selected = has_repeated.then(|| self.select_entries(ledger)).into_iter().flatten();
        selected
            .filter(|(_, entry)| entry.is_repeated)
            .map(|(key, entry)| (key.2, &entry.transaction))
    }

    fn select_entries(&self, ledger: &Ledger) -> impl Iterator<Item = (&EntryKey, &Entry)> {
        let mut candidates = self.list_candidates(ledger);
        candidates.sort_by_key(|(depth, key, entry)| {
            (key.0 > Counter::Governance, *depth, entry.added_at)
        });
        let (mut byte_count, mut excess_count) = (0, 0);
        // Deficit grows with depth, so a skipped transaction's successors are skipped too.
        candidates.retain(|&(depth, key, _)| {
            let is_excess = depth > 0
                && self.compute_deficit_us(ledger, key.0, depth as u64) > MAX_NORMAL_DEFICIT_US;
            excess_count += usize::from(is_excess);
            !is_excess || excess_count <= MAX_EXCESS_TRANSACTIONS_PER_BLOCK
        });
        let mut selected: Vec<_> = (candidates.into_iter().take(MAX_TRANSACTIONS_PER_BLOCK))
            .take_while(|(.., entry)| {
                byte_count += entry.byte_count;
                byte_count <= MAX_BLOCK_TRANSACTION_BYTES
            })
            .collect();
        selected.sort_by_key(|(depth, key, _)| (key.0, *depth));
        selected.into_iter().map(|(_, key, entry)| (key, entry))
    }

    pub fn mark_invalid(&mut self, transaction: &Transaction, error: TransactionError) {
        if let Some(entry) = self.entries.get_mut(&create_key(transaction)) {
            entry.invalidity = Some(error);
        }
    }

    /// Returns the responses for the transactions in `block`, and of those that can no longer execute.
    /// `speculative_depth` counts the speculative blocks up to the last one that holds a transaction.
    pub fn resolve_transactions(
        &mut self,
        block: &Block,
        ledger: &Ledger,
        speculative_depth: usize,
    ) -> Responses {
        self.meter.record_block(ledger, block);
        let mut responses = Vec::new();
        if self.entries.is_empty() {
            return responses;
        }
        // A leader can include a transaction too early. It may then execute later, even in `block`.
        let is_early = |outcome: &_| matches!(outcome, Err(TransactionError::SequenceAhead { .. }));
        for executed in block.get_transactions().iter().filter(|it| !is_early(&it.outcome)) {
            if let Some(key) = self.find_key(&executed.transaction) {
                let height = Some(block.get_header().height);
                let response = Response::Transaction { height, outcome: executed.outcome.clone() };
                self.remove_entry(&mut responses, &key, &response);
            }
        }
        let mut failures = Vec::new();
        for (key, entry) in &mut self.entries {
            let error = check_next(ledger, &entry.transaction).err();
            let error =
                error.filter(|error| !matches!(error, TransactionError::SequenceAhead { .. }));
            let check_count =
                entry.remaining_check_count.unwrap_or(MAX_FAILED_CHECK_COUNT + speculative_depth);
            entry.remaining_check_count = error.as_ref().map(|_| check_count.saturating_sub(1));
            let is_definite = match error.as_ref().and_then(TransactionError::get_first_height) {
                Some(first_height) => first_height <= ledger.get_height(),
                None => speculative_depth == 0 || entry.remaining_check_count == Some(0),
            };
            let error = entry.invalidity.clone().or(error.filter(|_| is_definite));
            failures.extend(error.map(|error| (*key, error)));
        }
        for (key, error) in failures {
            self.remove_entry(&mut responses, &key, &refuse(error));
        }
        responses
    }

    /// It computes no digest, because it runs for each transaction of each block.
    fn find_key(&self, transaction: &Transaction) -> Option<EntryKey> {
        let position @ (counter, sequence) = get_position(transaction);
        let entries = self.entries.range((counter, sequence, Digest::ZERO)..);
        let mut entries = entries.take_while(|(key, _)| (key.0, key.1) == position);
        entries.find(|(_, entry)| entry.transaction == *transaction).map(|(key, _)| *key)
    }

    fn remove_entry(&mut self, responses: &mut Responses, key: &EntryKey, response: &Response) {
        if let Some(entry) = self.entries.remove(key) {
            self.total_bytes -= entry.byte_count;
            if let Counter::Unordered(sender) = key.0 {
                match self.unordered_counts.get_mut(&sender).expect("the entry was counted") {
                    1 => drop(self.unordered_counts.remove(&sender)),
                    count => *count -= 1,
                }
            }
            assert_eq!(self.entries.is_empty(), self.total_bytes == 0, "total_bytes is wrong");
            for caller in entry.callers {
                responses.push((caller, response.clone()));
            }
        }
    }

    /// Returns the transactions for the leader. A busy leader drops the last ones, so every counter's first
    /// goes before any counter's second. It omits those whose sequence or key a speculative block has used.
    pub fn list_for_forwarding(
        &mut self,
        now: MonotonicTime,
        ledger: &Ledger,
        scope: ForwardingScope,
    ) -> Vec<Transaction> {
        let mut keys = std::mem::take(&mut self.unforwarded_keys);
        if scope > ForwardingScope::New {
            let get_min_scope = |entry: &Entry| match now.get_us_since(entry.forwarded_at) {
                _ if !entry.is_repeated => ForwardingScope::All,
                ..REPEAT_DELAY_US => ForwardingScope::Repeated,
                _ => ForwardingScope::Overdue,
            };
            let entries = self.entries.iter().filter(|(_, entry)| get_min_scope(entry) <= scope);
            keys.extend(entries.map(|(key, _)| *key));
        }
        let (mut listed, mut last_counter, mut depth) = (Vec::new(), None, 0);
        for key in keys {
            if let Some(entry) = self.entries.get_mut(&key)
                && !matches!(check_sequence(ledger, &entry.transaction, key.1), Ok(None))
            {
                depth = if last_counter.replace(key.0) == Some(key.0) { depth + 1 } else { 0 };
                entry.forwarded_at = now;
                listed.push((depth, entry.transaction.clone()));
            }
        }
        listed.sort_by_cached_key(|(depth, _)| *depth);
        listed.into_iter().map(|(_, transaction)| transaction).collect()
    }

    pub fn expire_entries(&mut self, now: MonotonicTime) -> Responses {
        let expired_keys: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| now.get_us_since(entry.added_at) > ENTRY_LIFETIME_US)
            .map(|(key, _)| *key)
            .collect();
        let reason = "the transaction was not final within 30 s; it may still execute".to_owned();
        let (response, mut responses) =
            (Response::Error(CallError::Unavailable { reason }), Vec::new());
        for key in expired_keys {
            self.remove_entry(&mut responses, &key, &response);
        }
        responses
    }
}
