//! Hashes, and optionally writes, a captured state in short background jobs.
//!
//! The jobs are spread evenly over most of `checkpoint_delay_us`, so that a checkpoint adds a small
//! constant load instead of a burst on every node at once. Pacing affects no result. A state
//! smaller than one slice, and a checkpoint that is already due, wait for no timer. See
//! `journal/checkpoint-pacing.md`.

use bexley_types::{
    Digest, MILLISECOND_US, MonotonicTime, SnapshotId, SnapshotWriter, Store,
    merkle::{MerkleTree, hash_leaf},
};

use crate::{context::Context, executor::CapturedState};

/// The rest of the delay is slack for a node that lacks CPU time. A voter without the root
/// withholds its vote for the block that publishes it.
const SCAN_PERCENT_OF_DELAY: u64 = 80;
/// Lets a state of under 20 MiB finish early.
const MAX_SLICE_INTERVAL_US: u64 = 400 * MILLISECOND_US;
/// A late scan does this many slices per job.
const MAX_SLICES_PER_JOB: u64 = 16;

/// While the disk is congested, a stored checkpoint's scan is this many times slower. It still ends
/// before a leader stops waiting for it.
const CONGESTION_SLOWDOWN: u64 = 3;

/// What a slice's job borrows.
pub(crate) struct SnapshotScan {
    id: SnapshotId,
    chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    is_stored: bool,
    /// Created by the first slice, because that blocks.
    writer: Option<Box<dyn SnapshotWriter>>,
    /// Unused if `is_stored`, because the writer hashes.
    manifest: Vec<Digest>,
    pub scanned_bytes: u64,
}

pub(crate) enum SliceResult {
    Unfinished(SnapshotScan),
    Finished { root: Digest, is_stored: bool },
}

impl SnapshotScan {
    pub fn new(id: SnapshotId, state: CapturedState, is_stored: bool) -> Self {
        let chunks = state.chunks;
        Self { id, chunks, is_stored, writer: None, manifest: Vec::new(), scanned_bytes: 0 }
    }

    /// Scans chunks until `scanned_bytes` reaches `end_bytes`.
    pub fn run_slice(mut self, store: &dyn Store, end_bytes: u64) -> SliceResult {
        if self.is_stored && self.writer.is_none() {
            self.writer = Some(store.create_snapshot_writer(self.id));
        }
        while self.scanned_bytes < end_bytes {
            let Some(chunk) = self.chunks.next() else {
                let manifest = self.writer.map_or(self.manifest, |it| it.finish_snapshot(store));
                let root = MerkleTree::new(manifest).get_root();
                return SliceResult::Finished { root, is_stored: self.is_stored };
            };
            self.scanned_bytes += chunk.len() as u64;
            match &mut self.writer {
                Some(writer) => writer.append_chunk(chunk),
                None => self.manifest.push(hash_leaf(&chunk)),
            }
        }
        SliceResult::Unfinished(self)
    }
}

/// When each byte of a scan is due.
pub(in crate::chain) struct ScanSchedule {
    /// It advances by the time that the scan has yielded.
    started_at: MonotonicTime,
    polled_at: MonotonicTime,
    yields_to_votes: bool,
    /// Zero if the whole scan is due.
    duration_us: u64,
    slice_bytes: u64,
    slice_interval_us: u64,
    next_slice_at: MonotonicTime,
}

impl ScanSchedule {
    /// `elapsed_us` of `delay_us` have passed at `now`.
    pub fn new(
        now: MonotonicTime,
        (elapsed_us, delay_us): (u64, u64),
        estimated_bytes: u64,
        slice_bytes: u64,
    ) -> Self {
        let duration_us = (delay_us / 100 * SCAN_PERCENT_OF_DELAY).saturating_sub(elapsed_us);
        // The margin keeps a low estimate from ending in a burst.
        let slice_count = (estimated_bytes + estimated_bytes / 8) / slice_bytes + 1;
        let slice_interval_us = (duration_us / slice_count).clamp(1, MAX_SLICE_INTERVAL_US);
        Self {
            started_at: now,
            polled_at: now,
            yields_to_votes: false,
            duration_us,
            slice_bytes,
            slice_interval_us,
            next_slice_at: now,
        }
    }

    /// Slows the scan down while the disk is congested.
    pub fn set_yields_to_votes(&mut self, yields_to_votes: bool) {
        self.yields_to_votes = yields_to_votes;
    }

    pub fn stop_pacing(&mut self) {
        self.duration_us = 0;
    }

    /// Returns where the next job ends, if one is due.
    pub fn poll_slice(&mut self, context: &mut Context<'_>, scanned_bytes: u64) -> Option<u64> {
        let is_yielding = self.yields_to_votes && context.environment.disk_latency.is_congested();
        let slowdown = if is_yielding { CONGESTION_SLOWDOWN } else { 1 };
        let passed_us = context.now.get_us_since(self.polled_at);
        self.started_at = self.started_at.add_us(passed_us - passed_us.div_ceil(slowdown));
        self.polled_at = context.now;
        let end_bytes = self.compute_job_end(context.now, scanned_bytes);
        let is_late = end_bytes - scanned_bytes == MAX_SLICES_PER_JOB * self.slice_bytes;
        if !is_late && !context.is_due(self.next_slice_at) {
            return None;
        }
        // Jitter keeps the nodes of one machine out of phase.
        let interval_us = match scanned_bytes {
            0 => self.slice_interval_us,
            _ => context.add_jitter(self.slice_interval_us),
        };
        self.next_slice_at = context.now.add_us(slowdown * interval_us);
        Some(end_bytes)
    }

    /// The first slice is due at the start. The result is at least `scanned_bytes`.
    fn compute_job_end(&self, now: MonotonicTime, scanned_bytes: u64) -> u64 {
        let max_bytes = scanned_bytes + MAX_SLICES_PER_JOB * self.slice_bytes;
        let elapsed_us = now.get_us_since(self.started_at);
        if elapsed_us >= self.duration_us {
            return max_bytes;
        }
        let due_bytes = elapsed_us.saturating_mul(self.slice_bytes) / self.slice_interval_us;
        due_bytes.saturating_add(self.slice_bytes).clamp(scanned_bytes, max_bytes)
    }
}
