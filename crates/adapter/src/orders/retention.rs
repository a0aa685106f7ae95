//! Bounds the order database by deleting the orders that closed first. Open orders always stay.

use std::time::Duration;

use bexley_types::SECOND_US;
use tokio::{task::spawn_blocking, time::sleep};

use super::OrderStore;
use crate::{error::ApiResult, state::SharedState, time::get_time_us};

/// A call or a late message may still refer to an order that closed this recently.
const MIN_AGE_US: u64 = 600 * SECOND_US;
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A scan reads every record, so it runs only after this fraction of the limit was added.
const SCANS_PER_TURNOVER: usize = 10;

pub async fn prune_repeatedly(state: SharedState, max_closed_count: usize) {
    loop {
        let next_count = state.orders.get_created_count() + max_closed_count / SCANS_PER_TURNOVER;
        let shared = state.clone();
        let task =
            spawn_blocking(move || shared.orders.prune_records(max_closed_count, get_time_us()));
        if let Ok(Err(error)) = task.await {
            tracing::warn!(%error, "cannot delete old orders");
        }
        while state.orders.get_created_count() <= next_count {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl OrderStore {
    pub(super) fn prune_records(&self, max_closed_count: usize, now_us: u64) -> ApiResult<()> {
        let mut closed = Vec::new();
        for record in self.database.iter_all_records() {
            let record = record?;
            closed.extend((!record.is_open()).then_some((record.updated_us, record.key)));
        }
        closed.sort_unstable();
        closed.truncate(closed.len().saturating_sub(max_closed_count));
        (closed.into_iter().take_while(|(updated_us, _)| updated_us + MIN_AGE_US < now_us))
            .try_for_each(|(updated_us, key)| self.delete_record(key, updated_us))
    }
}
