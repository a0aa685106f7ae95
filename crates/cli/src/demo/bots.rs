//! Bots that keep the demo's markets moving: one quotes around a random walk, and one takes.

use std::{collections::VecDeque, time::Duration};

use bexley_client::Trader;
use bexley_types::{Action, ClientOrderId, MarketId, NewOrder, SelfTradeMode, Side, TimeInForce};
use futures_util::future::join_all;
use rand::{random, random_bool, random_range};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const RESTING_ORDER_COUNT: usize = 80;
const QUOTES_PER_STEP: usize = 8;
const TAKE_PROBABILITY: f64 = 0.7;
/// Quotes are on multiples of this, up to `LEVEL_COUNT` from the middle.
const LEVEL_TICKS: u64 = 10;
const LEVEL_COUNT: u64 = 30;
/// The walk stays within this many levels of its first price.
const MAX_DRIFT_LEVELS: u64 = 1_000;

/// Trades market `m` around `first_prices_ticks[m]` until it is dropped.
pub async fn run_bots(maker: &Trader, taker: &Trader, first_prices_ticks: &[u64]) {
    let markets = (0..).map(MarketId).zip(first_prices_ticks);
    join_all(
        markets.map(|(market, ticks)| trade_market(maker, taker, market, ticks / LEVEL_TICKS)),
    )
    .await;
}

async fn trade_market(maker: &Trader, taker: &Trader, market: MarketId, first_level: u64) {
    let (mut middle_level, mut order_ids) = (first_level, VecDeque::new());
    loop {
        middle_level = (middle_level + random_range(0..=4) - 2)
            .clamp(first_level - MAX_DRIFT_LEVELS, first_level + MAX_DRIFT_LEVELS);
        let quotes = [(); QUOTES_PER_STEP].map(|()| create_order(market, middle_level, false));
        order_ids.extend(quotes.map(|order| order.client_order_id));
        let oldest_ids = order_ids.drain(..order_ids.len().saturating_sub(RESTING_ORDER_COUNT));
        let cancels = oldest_ids.map(|client_order_id| Action::Cancel { client_order_id, market });
        // A step may fail while a visitor stops nodes or rotates the matchers; the next one retries.
        let _ = maker.submit_actions(cancels.chain(quotes.map(Action::Place)).collect()).await;
        if random_bool(TAKE_PROBABILITY) {
            let _ = taker.place_order(create_order(market, middle_level, true)).await;
        }
        tokio::time::sleep(STEP_INTERVAL).await;
    }
}

fn create_order(market: MarketId, middle_level: u64, is_taker: bool) -> NewOrder {
    let (side, distance) =
        (if random() { Side::Buy } else { Side::Sell }, random_range(1..=LEVEL_COUNT));
    let is_above = (side == Side::Buy) == is_taker;
    let level = if is_above { middle_level + distance } else { middle_level - distance };
    NewOrder {
        client_order_id: ClientOrderId(random()),
        market,
        side,
        time_in_force: if is_taker { TimeInForce::Ioc } else { TimeInForce::Gtc },
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: level * LEVEL_TICKS,
        quantity_lots: random_range(50..5_000),
    }
}
