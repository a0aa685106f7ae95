//! The topic `markets`. Snapshots and updates come from one copy of the engine's statuses, so they
//! agree even about a status that lasts less than `POLL_INTERVAL`.

use std::{collections::BTreeMap, time::Duration};

use bexley_api::{ApiResult, MarketStatusEntry, MarketStatuses, MessageBody, Topic, Uint64};
use bexley_types::{
    AuctionView, BlockHeight, MarketId, MarketStatus,
    client_protocol::{LogPosition, Query, Response},
};

use super::item::Item;
use crate::state::{SharedState, wait_for_height};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// An indicative price takes a search of the crossed orders, during which the follower executes no block.
const POLLS_PER_PRICE: u32 = 10;

#[derive(Default)]
pub struct StatusCopy {
    position: LogPosition,
    /// By market.
    statuses: Vec<MarketStatus>,
    pub auctions: BTreeMap<MarketId, AuctionView>,
}

impl StatusCopy {
    fn find_state(&self, market: MarketId) -> Option<(MarketStatus, Option<AuctionView>)> {
        Some((*self.statuses.get(usize::from(market.0))?, self.auctions.get(&market).copied()))
    }

    /// Lists the markets whose status or auction differs from `previous`.
    fn describe_changes(&self, previous: &Self) -> MarketStatuses {
        let markets = (0..self.statuses.len() as u16).map(MarketId).filter_map(|market| {
            let (status, auction) =
                self.find_state(market).filter(|it| previous.find_state(market) != Some(*it))?;
            let status = bexley_api::MarketStatus::new(status, auction.is_some());
            Some(MarketStatusEntry { market: market.0, status, auction: auction.map(Into::into) })
        });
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

async fn read_copy(state: &SharedState, includes_auction_prices: bool) -> Option<StatusCopy> {
    match state.backend.query(Query::GetMarketStatuses { includes_auction_prices }).await {
        Response::MarketStatuses { position, statuses, auctions } => {
            Some(StatusCopy { position, statuses, auctions: auctions.into_iter().collect() })
        }
        _ => None,
    }
}

/// Keeps the previous indicative prices, unless `refreshes_prices` or an auction is new.
async fn read_next_copy(state: &SharedState, refreshes_prices: bool) -> Option<StatusCopy> {
    if !refreshes_prices {
        let (mut next, previous) =
            (read_copy(state, false).await?, state.feeds.market_statuses.lock());
        let keep_price = |(market, auction): (_, &mut AuctionView)| {
            let known = previous.auctions.get(market).filter(|it| it.ends_at == auction.ends_at);
            known.map(|known| *auction = *known).is_some()
        };
        if next.auctions.iter_mut().all(keep_price) {
            return Some(next);
        }
    }
    read_copy(state, true).await
}

pub async fn follow_market_statuses(state: SharedState) {
    for poll_index in (0..POLLS_PER_PRICE).cycle() {
        if let Some(next) = read_next_copy(&state, poll_index == 0).await {
            let mut copy = state.feeds.market_statuses.lock();
            if next.position.log_height > copy.position.log_height {
                let previous = std::mem::replace(&mut *copy, next);
                if (&previous.statuses, &previous.auctions) != (&copy.statuses, &copy.auctions) {
                    let body = MessageBody::MarketsUpdate(copy.describe_changes(&previous));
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
    Ok(copy
        .encode_item(MessageBody::MarketsSnapshot(copy.describe_changes(&StatusCopy::default()))))
}
