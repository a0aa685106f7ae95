//! Ends the subscriptions of a stale feed, whose silence would otherwise mean "no change".

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{BlockHeight, client_protocol::MAX_BLOCK_AGE_US};

use super::hub::Content;
use crate::state::SharedState;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LAG: Duration = Duration::from_micros(MAX_BLOCK_AGE_US);

/// It also detects a stalled order log, and a stalled index, whose own threads are then blocked.
pub async fn end_stale_subscriptions(state: SharedState) {
    let (mut target_height, mut index_lag) = (BlockHeight(0), Duration::ZERO);
    let (mut log_position, mut log_lag) = (None, Duration::ZERO);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let previous_position =
            std::mem::replace(&mut log_position, state.backend.get_status().log_position);
        log_lag = if previous_position == log_position {
            log_lag + CHECK_INTERVAL
        } else {
            Duration::ZERO
        };
        state.feeds.is_log_stalled.store(log_lag > MAX_LAG, Relaxed);
        index_lag += CHECK_INTERVAL;
        if state.index.get_staged_height() >= target_height || !state.feeds.fills.is_synced() {
            (target_height, index_lag) =
                (state.backend.get_status().settlement.height, Duration::ZERO);
        }
        // A stall ends only once the index has reached the follower.
        if index_lag > MAX_LAG || state.index.get_staged_height() >= target_height {
            state.feeds.is_index_stalled.store(index_lag > MAX_LAG, Relaxed);
        }
        let history_result = state.check_ledger_current().and(state.check_index_progress());
        let [log_error, ledger_error] = [state.check_log_current(), history_result]
            .map(|result| result.err().map(|error| Content::Error(Arc::new(error))));
        if log_error.is_some() || ledger_error.is_some() {
            state.feeds.hub.publish_to_topics(|topic| match topic.is_of_order_log() {
                true => log_error.clone(),
                false => ledger_error.clone(),
            });
        }
    }
}
