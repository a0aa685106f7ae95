//! The free space under `data_directory`. It runs out when pruning is blocked, and on an archive.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_replica::Input;

use crate::{NodeConfig, context::NodeContext};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn read_available_bytes(config: &NodeConfig) -> Option<u64> {
    let disk = rustix::fs::statvfs(&config.data_directory).ok()?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Tells the replica while space is low. A validator then asks the matchers to refuse orders, and a matcher
/// marks its blocks.
pub(crate) async fn report_low_disk_space(context: Arc<NodeContext>) {
    let mut monitor = DiskSpaceMonitor::default();
    loop {
        if monitor.is_space_low(&context.config) {
            context.inbox.push_completion(Input::DiskSpaceLow);
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[derive(Default)]
pub(crate) struct DiskSpaceMonitor {
    checked_at: Option<Instant>,
    is_low: bool,
}

impl DiskSpaceMonitor {
    /// Returns whether the space was below `min_available_disk_bytes` within the last second.
    pub fn is_space_low(&mut self, config: &NodeConfig) -> bool {
        if self.checked_at.is_none_or(|time| time.elapsed() >= CHECK_INTERVAL) {
            let limit = config.limits.min_available_disk_bytes;
            let low_bytes = read_available_bytes(config).filter(|byte_count| *byte_count < limit);
            if let Some(available_bytes) = low_bytes.filter(|_| !self.is_low) {
                tracing::error!(available_bytes, limit, "available_bytes is below limit");
            }
            (self.checked_at, self.is_low) = (Some(Instant::now()), low_bytes.is_some());
        }
        self.is_low
    }
}
