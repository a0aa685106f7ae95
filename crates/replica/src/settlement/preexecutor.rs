//! Selects the batches that the ledger executes before their proposal.
//!
//! Their certificates are unchecked, so a batch may be forged. Each sequence gets one attempt, and
//! the final block shows whether that was wasted. Waste is charged to the batch's source and to a
//! common budget, beyond which blocks execute as they would without pre-execution.
//!
//! Attempts queue in the executor, so a backlog does not wait for the replica's thread between two
//! batches. See `journal/memory-for-a-burst.md`.

use std::collections::{BTreeMap, VecDeque};

use bexley_ledger::{LedgerHead, MAX_PREEXECUTED_BATCH_COUNT, ReplayPosition};
use bexley_types::{Digest, MAX_BLOCK_BATCH_BYTES, MonotonicTime, Payload, ReceiptBatch};

use super::batch_pool::{BatchPool, BatchSource};
use crate::budget::Budget;

/// About 4,000 fills, or 0.3% of a core.
const FORGED_BYTES_PER_SECOND: u64 = 64 << 10;
/// Waking the executor costs about as much as executing this many bytes.
const ATTEMPT_OVERHEAD_BYTES: usize = 1_024;
/// For the batches of five pipelined blocks and of their child. See `journal/faults-across-regions.md`.
const MAX_UNRESOLVED_BYTES: usize = 6 * MAX_BLOCK_BATCH_BYTES;
const SOURCE_PENALTY_SECONDS: usize = 60;

struct Attempt {
    digest: Digest,
    source: BatchSource,
    byte_count: usize,
}

impl Attempt {
    fn get_cost_bytes(&self) -> usize {
        self.byte_count + ATTEMPT_OVERHEAD_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptResult {
    Kept,
    Reverted,
    /// The batch no longer followed the ledger's last one. It may get another attempt.
    Skipped,
}

pub(super) struct Preexecutor {
    /// By `batch_sequence`, until that is final.
    attempts: BTreeMap<u64, Attempt>,
    /// The position after each attempt that the executor has not finished, oldest first.
    queued_positions: VecDeque<ReplayPosition>,
    forged_bytes: Budget<()>,
    penalty_seconds: Budget<BatchSource>,
}

impl Preexecutor {
    pub fn new() -> Self {
        Self {
            attempts: BTreeMap::new(),
            queued_positions: VecDeque::new(),
            forged_bytes: Budget::new(FORGED_BYTES_PER_SECOND),
            penalty_seconds: Budget::new(1),
        }
    }

    /// Starts an attempt with the batch that follows `position` and the queued attempts.
    pub fn select_batch(
        &mut self,
        now: MonotonicTime,
        pool: &BatchPool,
        tip: &LedgerHead,
        position: ReplayPosition,
    ) -> Option<ReceiptBatch> {
        let position = (self.queued_positions.back().copied())
            .filter(|queued| queued.next_batch_sequence > position.next_batch_sequence)
            .unwrap_or(position);
        let sequence = position.next_batch_sequence;
        if self.attempts.contains_key(&sequence) {
            return None;
        }
        let (source, batch, _) =
            pool.list_candidates(sequence).find(|(source, batch, is_verified)| {
                batch.get_header().parent_digest == position.last_header_digest
                    && tip.check_batch_header(batch.get_header(), &batch.get_digest()).is_ok()
                    && (*is_verified
                        || (self.forged_bytes.has_allowance(now, &())
                            && self.penalty_seconds.has_allowance(now, source)))
            })?;
        let (digest, byte_count) = (batch.get_digest(), batch.count_bytes());
        let attempt = Attempt { digest, source, byte_count };
        if !self.has_capacity(tip, &attempt) {
            return None;
        }
        self.attempts.insert(sequence, attempt);
        (self.queued_positions).push_back(ReplayPosition {
            next_batch_sequence: sequence + 1,
            last_header_digest: digest,
        });
        Some(batch.clone())
    }

    /// The ledger would refuse a batch beyond one block after `tip`, and that would use up its attempt.
    fn has_capacity(&self, tip: &LedgerHead, attempt: &Attempt) -> bool {
        let unresolved = self.attempts.values().chain([attempt]);
        let after_tip = self.attempts.range(tip.get_replay_position().next_batch_sequence..);
        let after_tip = after_tip.map(|(_, it)| it).chain([attempt]);
        unresolved.map(Attempt::get_cost_bytes).sum::<usize>() <= MAX_UNRESOLVED_BYTES
            && after_tip.clone().count() <= MAX_PREEXECUTED_BATCH_COUNT
            && after_tip.map(|it| it.byte_count).sum::<usize>() <= MAX_BLOCK_BATCH_BYTES
    }

    /// Ends the oldest queued attempt.
    pub fn finish_attempt(&mut self, result: AttemptResult) {
        let position = self.queued_positions.pop_front().expect("each result has an attempt");
        if result == AttemptResult::Skipped {
            self.attempts.remove(&(position.next_batch_sequence - 1));
        }
    }

    /// `final_digests` are those of a final block's batches, which end before `next_sequence`.
    pub fn resolve_attempts(
        &mut self,
        now: MonotonicTime,
        final_digests: &[Digest],
        next_sequence: u64,
    ) {
        while let Some(first) = self.attempts.first_entry().filter(|it| *it.key() < next_sequence) {
            let attempt @ Attempt { digest, source, .. } = first.remove();
            if !final_digests.contains(&digest) {
                self.forged_bytes.charge_sender(now, (), attempt.get_cost_bytes());
                if self.penalty_seconds.has_allowance(now, &source) {
                    self.penalty_seconds.charge_sender(now, source, SOURCE_PENALTY_SECONDS);
                }
            }
        }
    }

    /// For a ledger that skipped the blocks that would resolve them.
    pub fn forget_attempts(&mut self) {
        self.attempts.clear();
    }
}
