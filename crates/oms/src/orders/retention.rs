//! Bounds the order database by deleting the orders that closed first. Open orders always stay.
//! It also syncs the changes that no call has synced.

use std::{sync::Arc, time::Duration};

use bexley_types::SECOND_US;
use tokio::{task::spawn_blocking, time::sleep};

use super::{OrderStore, StoreResult};
use crate::time::get_time_us;

/// A call or a late message may still refer to an order that closed this recently.
const MIN_AGE_US: u64 = 600 * SECOND_US;
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// A scan reads every record, so it runs only after this fraction of the limit was added.
const SCANS_PER_TURNOVER: usize = 10;

pub async fn sync_repeatedly(orders: Arc<OrderStore>) {
    let mut changes = orders.changes.subscribe();
    loop {
        orders.record_synced_batches().await;
        sleep(MIN_SYNC_INTERVAL).await;
        _ = changes.changed().await;
    }
}

pub async fn prune_repeatedly(orders: Arc<OrderStore>, max_closed_count: usize) {
    loop {
        let next_count = orders.get_created_count() + max_closed_count / SCANS_PER_TURNOVER;
        let shared = orders.clone();
        let task = spawn_blocking(move || shared.prune_records(max_closed_count, get_time_us()));
        match task.await {
            Ok(Err(error)) => tracing::warn!(%error, "cannot delete old orders"),
            Ok(Ok(1..)) => {
                sleep(Duration::from_micros(MIN_AGE_US)).await;
                continue;
            }
            _ => {}
        }
        while orders.get_created_count() <= next_count {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl OrderStore {
    /// Returns the number of excess records that are still too recent to delete.
    pub(super) fn prune_records(&self, max_closed_count: usize, now_us: u64) -> StoreResult<usize> {
        let mut closed = Vec::new();
        for record in self.database.iter_all_records() {
            let record = record?;
            closed.extend((!record.is_open()).then_some((record.updated_us, record.key)));
        }
        closed.sort_unstable();
        closed.truncate(closed.len().saturating_sub(max_closed_count));
        let old_count = closed.partition_point(|(updated_us, _)| updated_us + MIN_AGE_US < now_us);
        closed
            .drain(..old_count)
            .try_for_each(|(time_us, key)| self.delete_record(key, time_us))?;
        Ok(closed.len())
    }
}
