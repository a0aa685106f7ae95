//! The request batches that wait for an order log block, and the checks of their signatures.
//!
//! The pool fills while this node is behind, so the cost of a commit must not depend on its size.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_crypto::{CryptoProvider, Ed25519Check};
use bexley_types::{
    Action, ChainId, Digest, MAX_ACTIONS_PER_REQUEST, MAX_REQUEST_LIFETIME_US, MonotonicTime,
    NodeKey, RequestBatch, SignedRequest,
};

use super::origin_shares::OriginShares;
use crate::{JobPriority, budget::Budget, completion::MatcherCompletion, context::Context};

/// About three times what an honest matcher has in flight.
const MAX_BYTES_PER_ORIGIN: usize = 16 << 20;
/// The same while this node's execution lags: about 4 s of a busy origin. It would have to download again
/// what it drops. See `journal/lagging-matchers.md`.
const MAX_LAGGING_BYTES_PER_ORIGIN: usize = 128 << 20;
/// That limit applies only below this count of all origins' entries.
const MAX_LAGGING_ENTRY_COUNT: usize = 32_768;
/// Limits an origin to 8,192 entries, because each proposal visits them all.
const MIN_ENTRY_BYTES: usize = 2 << 10;
/// Digests stay known this long after their commit, to recognize late copies and predecessors.
const COMMITTED_DIGEST_COUNT: usize = 16_384;
/// A signature costs a third less in a group of this size than in one of 256. With one more batch, the
/// group is still verified at once.
const JOB_SIGNATURE_TARGET: usize = 1_792;
/// A view's batches arrive together, and a proposal waits for them. Each further job needs a longer
/// queue.
const BASE_JOB_COUNT: usize = 6;
/// A signature costs a third more in a group of 64, and twice as much in one of 16. So smaller groups
/// wait for a running job, unless a vote or a proposal waits for them.
const MIN_PARALLEL_SIGNATURE_COUNT: usize = 256;
const QUEUED_SIGNATURES_PER_EXTRA_JOB: usize = 2_048;
const MAX_JOB_COUNT: usize = 8;
pub(super) const MAX_BATCH_ACTION_COUNT: usize = 8_192;
const INVALID_BATCHES_PER_SECOND: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CheckState {
    Queued,
    Running,
    Valid,
    Invalid,
}

struct Entry {
    /// Counts arrivals.
    sequence: u64,
    batch: RequestBatch,
    byte_count: usize,
    state: CheckState,
    /// `None` for a batch that was only pulled for a vote; this node does not propose it.
    origin: Option<NodeKey>,
    previous: Option<Digest>,
    action_count: usize,
    /// The other matchers that claim the batch. If there is one, `previous` may be false.
    contenders: BTreeSet<NodeKey>,
    received_at: MonotonicTime,
    /// When a matcher last sent it.
    offered_at: MonotonicTime,
}

impl Entry {
    fn iter_origins(&self) -> impl Iterator<Item = NodeKey> {
        self.origin.into_iter().chain(self.contenders.iter().copied())
    }
}

/// Each batch's digest, and whether all its requests are valid.
pub(crate) struct BatchesChecked(Vec<(Digest, bool)>);

pub(super) struct RequestPool {
    entries: BTreeMap<Digest, Entry>,
    /// By `Entry::sequence`, like `check_queue`.
    arrival_order: BTreeMap<u64, Digest>,
    next_sequence: u64,
    bytes_by_origin: BTreeMap<Option<NodeKey>, usize>,
    committed: BTreeSet<Digest>,
    commit_order: VecDeque<Digest>,
    check_queue: BTreeMap<u64, Digest>,
    queued_signature_count: usize,
    is_check_urgent: bool,
    job_count: usize,
    /// Whether final blocks await their commit, which will take their batches from here.
    pub is_lagging: bool,
    invalid_batches: Budget<NodeKey>,
}

/// Returns the indexes of the requests whose signature is invalid.
pub(super) fn find_invalid_signatures<'a>(
    crypto: &dyn CryptoProvider,
    chain_id: &ChainId,
    requests: impl Iterator<Item = &'a SignedRequest>,
) -> Vec<usize> {
    let create_check = |signed: &SignedRequest| Ed25519Check {
        public_key: signed.request.public_key,
        message: signed.request.create_signing_message(chain_id),
        signature: signed.signature,
    };
    crypto.find_invalid_ed25519(&requests.map(create_check).collect::<Vec<_>>())
}

/// Returns whether `batch` holds a request that does more than cancel.
pub(super) fn has_orders(batch: &RequestBatch) -> bool {
    !batch.is_cancel_only()
}

/// A decoded action can be 24 times as large as its encoding.
fn count_decoded_bytes(batch: &RequestBatch) -> usize {
    let requests = batch.get_requests();
    // Each request may also have a session header.
    let action_bytes = (batch.count_actions() + requests.len()) * size_of::<Action>();
    batch.count_bytes() + size_of_val(requests) + action_bytes
}

impl RequestPool {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            arrival_order: BTreeMap::new(),
            next_sequence: 0,
            bytes_by_origin: BTreeMap::new(),
            committed: BTreeSet::new(),
            commit_order: VecDeque::new(),
            check_queue: BTreeMap::new(),
            queued_signature_count: 0,
            is_check_urgent: false,
            job_count: 0,
            is_lagging: false,
            invalid_batches: Budget::new(INVALID_BATCHES_PER_SECOND),
        }
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&RequestBatch> {
        self.entries.get(digest).map(|entry| &entry.batch)
    }

    pub fn is_valid(&self, digest: &Digest) -> bool {
        self.entries.get(digest).is_some_and(|entry| entry.state == CheckState::Valid)
    }

    pub fn is_committed(&self, digest: &Digest) -> bool {
        self.committed.contains(digest)
    }

    /// Adds a batch from its origin. `state` is `Valid` for this node's own, and else `Queued`.
    pub fn add_batch(
        &mut self,
        now: MonotonicTime,
        origin: NodeKey,
        batch: RequestBatch,
        previous: Option<Digest>,
        state: CheckState,
    ) {
        let digest = batch.get_digest();
        let origin_bytes = self.bytes_by_origin.get(&Some(origin)).copied().unwrap_or_default();
        let max_bytes = match self.is_lagging && self.entries.len() < MAX_LAGGING_ENTRY_COUNT {
            true => MAX_LAGGING_BYTES_PER_ORIGIN,
            false => MAX_BYTES_PER_ORIGIN,
        };
        if self.committed.contains(&digest)
            || origin_bytes >= max_bytes
            || !self.invalid_batches.has_allowance(now, &origin)
        {
            return;
        }
        let mut entry = self.entries.get_mut(&digest);
        entry.iter_mut().for_each(|entry| entry.offered_at = now);
        match entry {
            Some(entry) if entry.origin == Some(origin) => entry.previous = previous,
            Some(entry) if entry.origin.is_none() => {
                (entry.origin, entry.previous) = (Some(origin), previous);
                *self.bytes_by_origin.entry(None).or_default() -= entry.byte_count;
                *self.bytes_by_origin.entry(Some(origin)).or_default() += entry.byte_count;
            }
            Some(entry) => _ = entry.contenders.insert(origin),
            None => self.insert_entry(now, Some(origin), batch, previous, state),
        }
    }

    fn insert_entry(
        &mut self,
        received_at: MonotonicTime,
        origin: Option<NodeKey>,
        batch: RequestBatch,
        previous: Option<Digest>,
        state: CheckState,
    ) {
        let digest = batch.get_digest();
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let byte_count = count_decoded_bytes(&batch).max(MIN_ENTRY_BYTES);
        *self.bytes_by_origin.entry(origin).or_default() += byte_count;
        if state == CheckState::Queued {
            self.check_queue.insert(sequence, digest);
            self.queued_signature_count += batch.get_requests().len();
        }
        self.arrival_order.insert(sequence, digest);
        let (action_count, contenders) = (batch.count_actions(), BTreeSet::new());
        self.entries.insert(
            digest,
            Entry {
                sequence,
                batch,
                byte_count,
                state,
                origin,
                previous,
                action_count,
                contenders,
                received_at,
                offered_at: received_at,
            },
        );
    }

    fn remove_entry(&mut self, digest: &Digest) {
        if let Some(entry) = self.entries.remove(digest) {
            *self.bytes_by_origin.entry(entry.origin).or_default() -= entry.byte_count;
            self.arrival_order.remove(&entry.sequence);
            if self.check_queue.remove(&entry.sequence).is_some() {
                self.queued_signature_count -= entry.batch.get_requests().len();
            }
        }
    }

    /// Keeps only the newest `MAX_BYTES_PER_ORIGIN` of each origin. A snapshot may have skipped the blocks
    /// of the older batches, which this node would otherwise check and propose again.
    pub fn trim_origins(&mut self) {
        for digest in Vec::from_iter(self.arrival_order.values().copied()) {
            if self.bytes_by_origin[&self.entries[&digest].origin] > MAX_BYTES_PER_ORIGIN {
                self.remove_entry(&digest);
            }
        }
    }

    /// Returns the state of a batch that a vote needs, and prioritizes its check.
    pub fn require_check(&mut self, now: MonotonicTime, batch: &RequestBatch) -> CheckState {
        let digest = batch.get_digest();
        if !self.entries.contains_key(&digest) {
            if self.bytes_by_origin.get(&None).is_some_and(|bytes| *bytes > MAX_BYTES_PER_ORIGIN) {
                let pulled = self.entries.iter().filter(|(_, entry)| entry.origin.is_none());
                for stale in pulled.map(|(digest, _)| *digest).collect::<Vec<_>>() {
                    self.remove_entry(&stale);
                }
            }
            self.insert_entry(now, None, batch.clone(), None, CheckState::Queued);
        }
        let state = self.entries[&digest].state;
        self.is_check_urgent |= state == CheckState::Queued;
        state
    }

    /// Yields the valid batches outside `included`, each after its origin's previous one, and within
    /// its origin's share of a set of `member_count` matchers. It omits those that `is_held` selects
    /// by their content and `offered_at`, and their successors.
    pub fn iter_proposable(
        &self,
        mut included: BTreeSet<Digest>,
        member_count: usize,
        is_held: impl Fn(&RequestBatch, MonotonicTime) -> bool,
    ) -> impl Iterator<Item = &RequestBatch> {
        let demands =
            self.entries.values().filter_map(|entry| Some((entry.origin?, entry.action_count)));
        let mut shares = OriginShares::new(member_count, demands);
        for entry in included.iter().filter_map(|digest| self.entries.get(digest)) {
            shares.try_charge(entry.iter_origins(), entry.action_count);
        }
        self.arrival_order.values().filter_map(move |digest| {
            let entry = self.entries.get(digest)?;
            let is_next = !entry.contenders.is_empty()
                || (entry.previous).is_none_or(|previous| {
                    included.contains(&previous) || self.committed.contains(&previous)
                });
            let is_ready = entry.state == CheckState::Valid
                && is_next
                && !included.contains(digest)
                && !is_held(&entry.batch, entry.offered_at)
                && shares.try_charge(entry.iter_origins(), entry.action_count);
            (is_ready && included.insert(*digest)).then_some(&entry.batch)
        })
    }

    pub fn record_commit(&mut self, now: MonotonicTime, digests: &[Digest]) {
        for digest in digests {
            self.remove_entry(digest);
            if self.committed.insert(*digest) {
                self.commit_order.push_back(*digest);
            }
        }
        let excess_count = self.commit_order.len().saturating_sub(COMMITTED_DIGEST_COUNT);
        for digest in self.commit_order.drain(..excess_count) {
            self.committed.remove(&digest);
        }
        while let Some((_, &digest)) = self.arrival_order.first_key_value()
            && now.get_us_since(self.entries[&digest].received_at) > MAX_REQUEST_LIFETIME_US
        {
            self.remove_entry(&digest);
        }
        let is_charged = self.bytes_by_origin.values().any(|byte_count| *byte_count > 0);
        assert_eq!(is_charged, !self.entries.is_empty(), "bytes_by_origin is wrong");
    }

    pub fn is_check_urgent(&self) -> bool {
        self.is_check_urgent
    }

    /// Returns whether batches wait because every signature job is running.
    pub fn are_checks_saturated(&self) -> bool {
        !self.check_queue.is_empty() && self.job_count >= BASE_JOB_COUNT
    }

    /// Returns whether a batch that arrived by `time` still awaits its check.
    pub fn has_unchecked_batch(&self, time: MonotonicTime) -> bool {
        let is_unchecked =
            |entry: &Entry| matches!(entry.state, CheckState::Queued | CheckState::Running);
        self.entries.values().any(|entry| entry.received_at <= time && is_unchecked(entry))
    }

    /// Divides the queue among the free jobs. Groups grow by themselves when the jobs are slow.
    pub fn start_checks(&mut self, context: &mut Context<'_>, is_leader: bool) {
        let min_count =
            if is_leader || self.is_check_urgent { 0 } else { MIN_PARALLEL_SIGNATURE_COUNT };
        while !self.check_queue.is_empty()
            && self.job_count < self.get_job_limit()
            && (self.job_count == 0 || self.queued_signature_count >= min_count)
        {
            let batches = self.take_queued_batches(min_count);
            self.job_count += 1;
            let (crypto, chain_id) =
                (context.environment.crypto.clone(), context.environment.chain_id);
            context.run_job(JobPriority::Critical, move |_| {
                MatcherCompletion::BatchesChecked(check_batches(&*crypto, &chain_id, &batches))
            });
        }
        self.is_check_urgent &= !self.check_queue.is_empty();
    }

    fn get_job_limit(&self) -> usize {
        let extra_count = self.queued_signature_count / QUEUED_SIGNATURES_PER_EXTRA_JOB;
        (BASE_JOB_COUNT + extra_count).min(MAX_JOB_COUNT)
    }

    fn take_queued_batches(&mut self, min_count: usize) -> Vec<RequestBatch> {
        let (mut batches, mut signature_count) = (Vec::new(), 0);
        let even_count = self.queued_signature_count / (self.get_job_limit() - self.job_count);
        while signature_count < even_count.clamp(min_count.max(1), JOB_SIGNATURE_TARGET)
            && let Some((_, digest)) = self.check_queue.pop_first()
        {
            let entry = self.entries.get_mut(&digest).expect("a queued batch has an entry");
            entry.state = CheckState::Running;
            signature_count += entry.batch.get_requests().len();
            batches.push(entry.batch.clone());
        }
        self.queued_signature_count -= signature_count;
        batches
    }

    pub fn finish_checks(&mut self, now: MonotonicTime, BatchesChecked(verdicts): BatchesChecked) {
        self.job_count -= 1;
        for (digest, is_valid) in verdicts {
            let entry = self.entries.get_mut(&digest);
            let Some(entry) = entry.filter(|entry| entry.state == CheckState::Running) else {
                continue;
            };
            entry.state = if is_valid { CheckState::Valid } else { CheckState::Invalid };
            if let Some(origin) = entry.origin.filter(|_| !is_valid) {
                self.invalid_batches.charge_sender(now, origin, 1);
            }
        }
    }
}

fn check_batches(
    crypto: &dyn CryptoProvider,
    chain_id: &ChainId,
    batches: &[RequestBatch],
) -> BatchesChecked {
    let requests = batches.iter().flat_map(RequestBatch::get_requests);
    let invalid_indexes = find_invalid_signatures(crypto, chain_id, requests);
    let mut end_index = 0;
    let verdicts = batches.iter().map(|batch| {
        let requests = batch.get_requests();
        let indexes = end_index..end_index + requests.len();
        end_index = indexes.end;
        let has_valid_count = |signed: &SignedRequest| {
            (1..=MAX_ACTIONS_PER_REQUEST).contains(&signed.request.get_actions().len())
        };
        let is_valid = requests.iter().all(has_valid_count)
            && batch.count_actions() <= MAX_BATCH_ACTION_COUNT
            && !invalid_indexes.iter().any(|index| indexes.contains(index));
        (batch.get_digest(), is_valid)
    });
    BatchesChecked(verdicts.collect())
}
