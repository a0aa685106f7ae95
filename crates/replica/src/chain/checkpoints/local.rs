//! When a busy matcher stores a snapshot between two checkpoints, to shorten the replay at a restart.
//!
//! No block publishes such a snapshot, so no peer downloads it and no block is pruned for it. See
//! `journal/matcher-restart.md`.

use bexley_types::{BlockHeader, ChainParameters, Tier, Timestamp};

use crate::ReplicaConfig;

/// The least time between two captures is this fraction of `checkpoint_interval_us`.
const CAPTURES_PER_INTERVAL: u64 = 4;
/// A scan is paced over this fraction of `checkpoint_interval_us`.
const SCANS_PER_INTERVAL: u64 = 10;

pub(super) struct LocalSchedule {
    /// `None` if the node stores no local snapshot.
    min_payload_bytes: Option<u64>,
    /// Since the last capture of either kind.
    payload_bytes: u64,
    captured_at: Timestamp,
}

pub(super) fn get_scan_duration_us(parameters: &ChainParameters) -> u64 {
    parameters.checkpoint_interval_us / SCANS_PER_INTERVAL
}

impl LocalSchedule {
    /// A stride shows that the node shares its disk. The settlement chain has heights at which no
    /// snapshot may be taken, and replays four times as fast.
    pub fn new(tier: Tier, config: &ReplicaConfig) -> Self {
        let has_stride =
            config.settlement.snapshot_stride.max(config.order_log.snapshot_stride) > 1;
        let is_enabled = tier == Tier::OrderLog && !has_stride;
        Self {
            min_payload_bytes: is_enabled.then_some(config.min_local_snapshot_bytes),
            payload_bytes: 0,
            captured_at: Timestamp(0),
        }
    }

    pub fn add_payload_bytes(&mut self, byte_count: u64) {
        self.payload_bytes += byte_count;
    }

    pub fn record_capture(&mut self, header: &BlockHeader) {
        (self.payload_bytes, self.captured_at) = (0, header.timestamp);
    }

    /// None is due while a checkpoint awaits its publication: a node that restarted after that
    /// checkpoint could not compute the root for its vote. Nor is one due just before the next.
    pub fn is_due(&self, parameters: &ChainParameters, header: &BlockHeader) -> bool {
        let (checkpoints, interval_us) = (header.checkpoints, parameters.checkpoint_interval_us);
        let scan_end = header.timestamp.add_us(get_scan_duration_us(parameters));
        self.min_payload_bytes.is_some_and(|min_bytes| self.payload_bytes >= min_bytes)
            && header.timestamp.get_us_since(self.captured_at)
                >= interval_us / CAPTURES_PER_INTERVAL
            && checkpoints.published.is_some_and(|it| it.height == checkpoints.started_height)
            && scan_end.get_us_since(checkpoints.started_at) < interval_us
    }
}
