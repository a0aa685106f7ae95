//! Which checkpoints a node stores. It hashes the others without writing them.

use bexley_types::{ChainParameters, MemberIndex, Timestamp};

use super::rules::compute_period_us;
use crate::ChainConfig;

/// In a large committee, about this many members or more store each checkpoint.
const MIN_MEMBERS_PER_PHASE: u64 = 25;
const MAX_DERIVED_STRIDE: u64 = 4;

/// A node stores the checkpoints of one `phase` in `stride`.
#[derive(Clone, Copy)]
pub(in crate::chain) struct SnapshotStride {
    stride: u64,
    phase: u64,
}

impl SnapshotStride {
    /// `membership` is this node's index in its committee, and the committee's size. Unless `config`
    /// sets a stride, a large committee divides the checkpoints by index: if 1,000 validators all
    /// wrote each snapshot, the writes would delay their vote syncs for seconds.
    pub fn new(config: &ChainConfig, membership: Option<(MemberIndex, usize)>) -> Self {
        match membership.filter(|_| config.snapshot_stride == 1 && !config.is_archive) {
            Some((index, member_count)) => {
                let stride =
                    (member_count as u64 / MIN_MEMBERS_PER_PHASE).clamp(1, MAX_DERIVED_STRIDE);
                Self { stride, phase: u64::from(index.0) % stride }
            }
            None => Self { stride: config.snapshot_stride, phase: config.snapshot_phase },
        }
    }

    /// A checkpoint's phase depends only on the chain, so all nodes agree on it, also after a
    /// restart. Consecutive checkpoints usually have consecutive phases.
    pub fn stores_checkpoint(self, parameters: &ChainParameters, started_at: Timestamp) -> bool {
        started_at.0 / compute_period_us(parameters) % self.stride == self.phase
    }
}

impl ChainConfig {
    /// Returns whether a node outside the chain's committee only hashes the checkpoint.
    pub(crate) fn skips_checkpoint(
        &self,
        parameters: &ChainParameters,
        started_at: Timestamp,
    ) -> bool {
        !SnapshotStride::new(self, None).stores_checkpoint(parameters, started_at)
    }
}
