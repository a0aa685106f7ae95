//! When a busy matcher stores a snapshot between two checkpoints, to shorten the replay at a restart.
//!
//! No block publishes such a snapshot, so no peer downloads it and no block is pruned for it. See
//! `journal/matcher-restart.md`.

use bexley_types::{BlockHeader, ChainParameters, Tier, Timestamp};

use crate::ReplicaConfig;

/// The least time between two captures is this fraction of `checkpoint_interval_us`.
const CAPTURES_PER_INTERVAL: u64 = 4;
/// A scan is paced over at least this fraction of `checkpoint_interval_us`.
const SCANS_PER_INTERVAL: u64 = 10;
/// A state that exceeds this rate gets slower scans, down to two in each interval. See
/// `journal/snapshot-disk-load.md`.
const MAX_SCANNED_BYTES_PER_US: u64 = 150;

pub(super) struct LocalSchedule {
    /// `None` if the node stores no local snapshot.
    min_payload_bytes: Option<u64>,
    /// Since the last capture of either kind.
    payload_bytes: u64,
    captured_at: Timestamp,
    /// The estimate for the last captured state.
    pub snapshot_bytes: u64,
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
            snapshot_bytes: 0,
        }
    }

    pub fn compute_scan_duration_us(&self, parameters: &ChainParameters) -> u64 {
        let interval_us = parameters.checkpoint_interval_us;
        (self.snapshot_bytes / MAX_SCANNED_BYTES_PER_US)
            .clamp(interval_us / SCANS_PER_INTERVAL, interval_us / CAPTURES_PER_INTERVAL)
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
        let scan_duration_us = self.compute_scan_duration_us(parameters);
        let scan_end = header.timestamp.add_us(scan_duration_us);
        self.min_payload_bytes.is_some_and(|min_bytes| self.payload_bytes >= min_bytes)
            && header.timestamp.get_us_since(self.captured_at)
                >= (interval_us / CAPTURES_PER_INTERVAL).max(scan_duration_us * 4 / 3)
            && checkpoints.published.is_some_and(|it| it.height == checkpoints.started_height)
            && scan_end.get_us_since(checkpoints.started_at) < interval_us
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{Checkpoint, Digest, SECOND_US};

    use super::*;
    use crate::{Role, tests::Fixture};

    #[test]
    fn a_large_state_gets_two_local_snapshots_in_each_interval() {
        let genesis = Fixture::new().genesis.header;
        let mut parameters = genesis.parameters;
        parameters.checkpoint_interval_us = 60 * SECOND_US;
        for (snapshot_bytes, expected_seconds) in
            [(1 << 29, vec![20, 35, 50]), (9 << 30, vec![20, 40])]
        {
            let config = ReplicaConfig::new(Role::Matcher);
            let mut schedule =
                LocalSchedule { snapshot_bytes, ..LocalSchedule::new(Tier::OrderLog, &config) };
            let mut header = BlockHeader::from_genesis(&genesis);
            let height = header.checkpoints.started_height;
            header.checkpoints.started_at = header.timestamp;
            header.checkpoints.published = Some(Checkpoint { height, root: Digest::ZERO });
            schedule.record_capture(&header);
            let capture_seconds = (20..60).filter(|second| {
                header.timestamp = header.checkpoints.started_at.add_us(second * SECOND_US);
                schedule.add_payload_bytes(config.min_local_snapshot_bytes);
                schedule
                    .is_due(&parameters, &header)
                    .then(|| schedule.record_capture(&header))
                    .is_some()
            });
            assert_eq!(Vec::from_iter(capture_seconds), expected_seconds);
        }
    }
}
