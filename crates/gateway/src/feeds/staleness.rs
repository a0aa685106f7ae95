//! Ends the subscriptions of a stale feed, whose silence would otherwise mean "no change".

use std::{sync::Arc, time::Duration};

use super::hub::Content;
use crate::state::SharedState;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub async fn end_stale_subscriptions(state: SharedState) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let [log_error, ledger_error] = [state.check_log_current(), state.check_ledger_current()]
            .map(|result| result.err().map(|error| Content::Error(Arc::new(error))));
        if log_error.is_some() || ledger_error.is_some() {
            state.feeds.hub.publish_to_topics(|topic| match topic.is_of_order_log() {
                true => log_error.clone(),
                false => ledger_error.clone(),
            });
        }
    }
}
