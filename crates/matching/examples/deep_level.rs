//! Times the engine with 10,000 to 1,000,000 orders at one price: placing them, cancelling half
//! from the middle, and expiring the rest at one instant, with a read of the depth meanwhile.

mod support;

use std::time::Instant;

use bexley_types::*;
use support::*;

fn main() {
    let chain = create_chain();
    let expires_at = chain.header.timestamp.add_us(1);
    let create_place = |client_order_id| {
        Action::Place(NewOrder {
            client_order_id,
            market: MARKET,
            side: Side::Buy,
            time_in_force: TimeInForce::GoodTillTime { expires_at },
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: 100,
            quantity_lots: 1,
        })
    };
    let create_cancel = |client_order_id| Action::Cancel { client_order_id, market: MARKET };
    for order_count in [10_000, 100_000, 1_000_000] {
        println!("{order_count} orders, {ACTIONS_PER_BLOCK} actions per block");
        let mut driver = Driver::new(&chain);
        let ids: Vec<_> = (0..order_count).collect();
        print_durations(
            "place",
            ids.chunks(ACTIONS_PER_BLOCK).map(|ids| driver.execute_block(ids, create_place)),
        );
        // A prime stride visits distinct orders throughout the queue.
        let ids: Vec<_> = (0..order_count / 2).map(|index| index * 7_919 % order_count).collect();
        print_durations(
            "cancel",
            ids.chunks(ACTIONS_PER_BLOCK).map(|ids| driver.execute_block(ids, create_cancel)),
        );
        driver.header.timestamp = expires_at.add_us(1);
        driver.execute_block(&[], create_cancel);
        let time_read = |_| {
            let started_at = Instant::now();
            let book = driver.engine.get_order_book(MARKET, 20).expect("the market is listed");
            assert!(book.bids.is_empty());
            started_at.elapsed()
        };
        print_durations("read", (0..5).map(time_read));
        print_durations(
            "expire",
            std::iter::from_fn(|| {
                driver.engine.get_next_due_time().map(|_| driver.execute_block(&[], create_cancel))
            }),
        );
    }
}
