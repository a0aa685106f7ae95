//! Selects the batches that the ledger executes before their proposal.
//!
//! Their certificates are unchecked, so a batch may be forged. Each sequence gets one attempt, and
//! the final block shows whether that was wasted. Waste is charged to the batch's source and to a
//! common budget, beyond which blocks execute as they would without pre-execution.

use std::collections::BTreeMap;

use bexley_ledger::{LedgerHead, ReplayPosition};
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
    cost_bytes: usize,
}

pub(super) struct Preexecutor {
    /// By `batch_sequence`, until that is final.
    attempts: BTreeMap<u64, Attempt>,
    running_sequence: Option<u64>,
    forged_bytes: Budget<()>,
    penalty_seconds: Budget<BatchSource>,
}

impl Preexecutor {
    pub fn new() -> Self {
        Self {
            attempts: BTreeMap::new(),
            running_sequence: None,
            forged_bytes: Budget::new(FORGED_BYTES_PER_SECOND),
            penalty_seconds: Budget::new(1),
        }
    }

    /// Starts an attempt with the batch that follows `position`, unless one is running.
    pub fn select_batch(
        &mut self,
        now: MonotonicTime,
        pool: &BatchPool,
        tip: &LedgerHead,
        position: ReplayPosition,
    ) -> Option<ReceiptBatch> {
        let sequence = position.next_batch_sequence;
        if self.running_sequence.is_some() || self.attempts.contains_key(&sequence) {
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
        let cost_bytes = batch.count_bytes() + ATTEMPT_OVERHEAD_BYTES;
        let unresolved_bytes: usize = self.attempts.values().map(|it| it.cost_bytes).sum();
        if unresolved_bytes + cost_bytes > MAX_UNRESOLVED_BYTES {
            return None;
        }
        self.attempts.insert(sequence, Attempt { digest: batch.get_digest(), source, cost_bytes });
        self.running_sequence = Some(sequence);
        Some(batch.clone())
    }

    /// Returns whether the batch after the running attempt's has arrived.
    pub fn is_blocked(&self, pool: &BatchPool) -> bool {
        self.running_sequence.is_some_and(|it| pool.list_candidates(it + 1).next().is_some())
    }

    pub fn finish_attempt(&mut self) {
        self.running_sequence = None;
    }

    /// `final_digests` are those of a final block's batches, which end before `next_sequence`.
    pub fn resolve_attempts(
        &mut self,
        now: MonotonicTime,
        final_digests: &[Digest],
        next_sequence: u64,
    ) {
        while let Some(first) = self.attempts.first_entry().filter(|it| *it.key() < next_sequence) {
            let Attempt { digest, source, cost_bytes } = first.remove();
            if !final_digests.contains(&digest) {
                self.forged_bytes.charge_sender(now, (), cost_bytes);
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
