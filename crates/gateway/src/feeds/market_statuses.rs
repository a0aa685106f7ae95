//! The topic `markets`. Snapshots and updates come from one copy of the engine's statuses, so they
//! agree even about a status that lasts less than `POLL_INTERVAL`.

use std::time::Duration;

use bexley_api::{ApiResult, MarketStatusEntry, MarketStatuses, MessageBody, Topic, Uint64};
use bexley_types::{
    BlockHeight, MarketStatus,
    client_protocol::{LogPosition, Query, Response},
};

use super::item::Item;
use crate::state::{SharedState, wait_for_height};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct StatusCopy {
    position: LogPosition,
    /// By market.
    statuses: Vec<MarketStatus>,
}

impl StatusCopy {
    /// Lists the markets whose status differs from `previous`.
    fn describe_changes(&self, previous: &[MarketStatus]) -> MarketStatuses {
        let markets = ((0..=u16::MAX).zip(&self.statuses))
            .filter(|(market, status)| previous.get(usize::from(*market)) != Some(status))
            .map(|(market, status)| MarketStatusEntry { market, status: (*status).into() });
        MarketStatuses {
            sequence: Uint64(self.position.log_height.0),
            time_us: Uint64(self.position.log_time.0),
            markets: markets.collect(),
        }
    }

    fn encode_item(&self, body: MessageBody) -> Item {
        Item::for_height(Topic::Markets, self.position.log_height.0, body)
    }
}

pub async fn follow_market_statuses(state: SharedState) {
    loop {
        let response = state.backend.query(Query::GetMarketStatuses).await;
        if let Response::MarketStatuses { position, statuses } = response {
            let mut copy = state.feeds.market_statuses.lock();
            if position.log_height > copy.position.log_height {
                let previous = std::mem::replace(&mut *copy, StatusCopy { position, statuses });
                if previous.statuses != copy.statuses {
                    let body =
                        MessageBody::MarketsUpdate(copy.describe_changes(&previous.statuses));
                    state.feeds.hub.publish_items(Topic::Markets, [copy.encode_item(body)].into());
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn read_market_statuses(
    state: &SharedState,
    min_log_height: BlockHeight,
) -> ApiResult<Item> {
    let position = state.backend.get_status().log_position.unwrap_or_default();
    let (copy, min_height) =
        (&state.feeds.market_statuses, position.log_height.max(BlockHeight(1)));
    wait_for_height(min_height.max(min_log_height), || copy.lock().position.log_height).await?;
    let copy = copy.lock();
    Ok(copy.encode_item(MessageBody::MarketsSnapshot(copy.describe_changes(&[]))))
}
