//! The order-level feed. The gateway keeps no copy: a snapshot comes from the follower's engine, and
//! each event has the engine's running checksum. See `journal/order-level-feed.md`.

use bexley_api::{
    ApiError, ApiResult, BookOrders, BookOrdersUpdate, ErrorCode, MessageBody, QueueChange, Topic,
    Uint64,
};
use bexley_matching::{BookEvent, QueueEvent};
use bexley_types::{
    BlockHeight, MarketId, Side,
    client_protocol::{LogPosition, MAX_BOOK_ORDER_COUNT, Query, Response},
};

use super::{hub::Hub, item::Item};
use crate::{
    limits::AddressLimits,
    state::{SharedState, query_follower},
};

/// The follower executes no block while it copies the orders.
const COPIED_ORDERS_PER_WEIGHT: usize = 100;

fn describe_change(side: Side, price_ticks: u64, event: QueueEvent) -> QueueChange {
    let (priority, lots) = (Uint64(event.order.priority), Uint64(event.order.lots));
    match (event.previous_lots, event.order.lots) {
        (_, 0) => QueueChange::Remove { priority },
        (0, _) => QueueChange::Add {
            side: side.into(),
            price_ticks: Uint64(price_ticks),
            priority,
            account: event.order.account.0,
            client_order_id: Uint64(event.order.client_order_id.0),
            lots,
        },
        _ => QueueChange::Reduce { priority, lots },
    }
}

pub fn publish_queue_changes(hub: &Hub, position: LogPosition, events: &[BookEvent]) {
    let entries = events.iter().filter_map(|event| match *event {
        BookEvent::LevelChanged { market, side, price_ticks, queue, .. } => {
            Some((Topic::BookOrders(market), (side, price_ticks, queue)))
        }
        _ => None,
    });
    for (topic, entries) in hub.group_by_topic(entries) {
        let (.., last) = entries.last().expect("no group is empty");
        let body = MessageBody::BookOrdersUpdate(BookOrdersUpdate {
            market: topic.get_subject() as u16,
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            changes: entries.iter().map(|it| describe_change(it.0, it.1, it.2)).collect(),
            checksum: Uint64(last.checksum),
        });
        hub.publish_items(topic, [Item::for_height(topic, position.log_height.0, body)].into());
    }
}

pub async fn read_book_orders(
    state: &SharedState,
    limits: &AddressLimits,
    market: MarketId,
    min_log_height: BlockHeight,
) -> ApiResult<Item> {
    state.check_market(market.0).await?;
    let query = Query::GetBookOrders { market, min_log_height };
    let (position, book) =
        query_follower!(state, query, Response::BookOrders { position, book } => (position, book));
    let levels = book.iter().flat_map(|book| book.bids.iter().chain(&book.asks));
    let order_count = levels.map(|level| level.orders.len()).sum();
    let order_count = if book.is_some() { order_count } else { MAX_BOOK_ORDER_COUNT };
    limits.reads.add_weight((order_count / COPIED_ORDERS_PER_WEIGHT) as u32);
    let book = book.ok_or_else(|| {
        let message =
            format!("market {market} has over {order_count} resting orders; use book:{market}");
        ApiError::new(ErrorCode::BodyTooLarge, message)
    })?;
    let encode_item = move |_: &_| {
        let body = MessageBody::BookOrdersSnapshot(BookOrders::new(market, position, &book));
        Item::for_height(Topic::BookOrders(market), position.log_height.0, body)
    };
    state.run_blocking(encode_item).await
}
