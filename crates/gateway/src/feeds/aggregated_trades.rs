//! One message for each market and settlement block with a settled fill, so it is the same on every gateway.

use std::collections::BTreeMap;

use bexley_api::{AggregatedTrades, Level, MessageBody, Topic, Uint64};
use bexley_types::{BlockHeight, Side};

use super::{Feeds, item::Item};
use crate::index::{BlockEntries, FillRecord};

/// `records` are one market's fills in the block `height`, in match order.
pub fn encode_aggregated_trades<'a>(
    BlockHeight(height): BlockHeight,
    records: impl IntoIterator<Item = &'a FillRecord>,
) -> Option<Item> {
    let records = Vec::from_iter(records.into_iter().filter(|record| record.is_settled()));
    let (first, last) = records.first().zip(records.last())?;
    let sum_side = |side| {
        let mut lots_by_price = BTreeMap::<u64, u64>::new();
        for FillRecord { fill, .. } in records.iter().filter(|it| it.fill.taker_side == side) {
            let lots = lots_by_price.entry(fill.price_ticks).or_default();
            *lots = lots.saturating_add(fill.quantity_lots);
        }
        lots_by_price.into_iter().map(|(price_ticks, lots)| Level::new(price_ticks, lots)).collect()
    };
    let trades = AggregatedTrades {
        market: last.id.market.0,
        height: Uint64(height),
        fill_count: records.len() as u32,
        first_time_us: Uint64(first.log_time.0),
        time_us: Uint64(last.log_time.0),
        last_price_ticks: Uint64(last.fill.price_ticks),
        buys: sum_side(Side::Buy),
        sells: sum_side(Side::Sell),
    };
    let topic = Topic::AggregatedTrades(last.id.market);
    Some(Item::for_height(topic, height, MessageBody::AggregatedTrades(trades)))
}

/// The messages wait for their markets' best levels, with which they share a socket write.
pub fn queue_aggregated_trades(feeds: &Feeds, entries: &BlockEntries) {
    let records = entries.fills.iter().map(|it| (Topic::AggregatedTrades(it.id.market), it));
    for (topic, records) in feeds.hub.group_by_topic(records) {
        let market = records[0].id.market;
        if let Some(item) = encode_aggregated_trades(entries.block.height, records) {
            feeds.due_trades.lock().push_value(market, (topic, item));
        }
    }
}
