//! Ends the subscriptions of a stale feed, whose silence would otherwise mean "no change".

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bexley_types::{
    BlockHeight,
    client_protocol::{LogPosition, MAX_BLOCK_AGE_US},
};

use super::hub::Content;
use crate::state::{GatewayState, SharedState};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LAG: Duration = Duration::from_micros(MAX_BLOCK_AGE_US);
/// A stage that is further behind the follower makes the gateway not ready.
const MAX_READY_LAG: Duration = Duration::from_secs(2);

/// How long a stage of the gateway takes to reach a height that the follower had.
#[derive(Default)]
struct StageLag {
    target_height: BlockHeight,
    duration: Duration,
    /// For the previous `target_height`.
    last_duration: Duration,
}

impl StageLag {
    /// `height` is `None` while the stage is syncing, which has its own errors.
    fn measure_lag(
        &mut self,
        height: Option<BlockHeight>,
        follower_height: BlockHeight,
    ) -> Duration {
        self.duration += CHECK_INTERVAL;
        if height.is_none_or(|height| height >= self.target_height) {
            let has_caught_up = height.is_none_or(|height| height >= follower_height);
            let last_duration = if has_caught_up { Duration::ZERO } else { self.duration };
            *self =
                Self { target_height: follower_height, duration: Duration::ZERO, last_duration };
        }
        self.duration.max(self.last_duration)
    }
}

/// For how long the follower's order log, and the matchers' copy of the ledger, have not advanced.
#[derive(Default)]
struct LogStalls {
    position: Option<LogPosition>,
    log_duration: Duration,
    ledger_duration: Duration,
}

impl LogStalls {
    fn update_flags(&mut self, state: &GatewayState) {
        let status = state.backend.get_status();
        let previous = std::mem::replace(&mut self.position, status.log_position);
        let [previous_height, height] =
            [previous, self.position].map(|it| it.unwrap_or_default().settlement_height);
        let is_ledger_stalled = height == previous_height && height < status.settlement.height;
        for (is_stalled, duration) in [
            (previous == self.position, &mut self.log_duration),
            (is_ledger_stalled, &mut self.ledger_duration),
        ] {
            *duration = if is_stalled { *duration + CHECK_INTERVAL } else { Duration::ZERO };
        }
        state.feeds.is_log_stalled.store(self.log_duration > MAX_LAG, Relaxed);
        *state.feeds.stalled_log_ledger_height.lock() =
            (self.ledger_duration > MAX_LAG).then_some(height);
    }
}

/// It also detects a stalled order log, and a stalled index, whose own threads are then blocked.
pub async fn end_stale_subscriptions(state: SharedState) {
    let (mut index_lag, mut book_lag) = (StageLag::default(), StageLag::default());
    let mut log_stalls = LogStalls::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        log_stalls.update_flags(&state);
        let (feeds, status) = (&state.feeds, state.backend.get_status());
        let index_height = feeds.fills.is_synced().then(|| state.index.get_staged_height());
        let index_lag = index_lag.measure_lag(index_height, status.settlement.height);
        feeds.is_index_stalled.store(index_lag > MAX_LAG, Relaxed);
        let log_height = status.log_position.unwrap_or_default().log_height;
        let book_lag = book_lag.measure_lag(*feeds.book_height.borrow(), log_height);
        {
            let mut flags = feeds.lag_flags.lock();
            flags.is_index_behind = index_lag > MAX_READY_LAG;
            flags.are_books_behind = book_lag > MAX_READY_LAG;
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
