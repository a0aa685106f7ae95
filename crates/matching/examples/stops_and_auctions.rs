//! Times the engine with a million idle stops, with 100,000 that fire together, and with large auctions.

mod support;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use bexley_matching::EngineRestorer;
use bexley_types::*;
use support::*;

fn create_order(
    client_order_id: ClientOrderId,
    side: Side,
    price_ticks: u64,
    quantity_lots: u64,
) -> NewOrder {
    let (time_in_force, self_trade_mode) = (TimeInForce::Gtc, SelfTradeMode::default());
    NewOrder {
        client_order_id,
        market: MARKET,
        side,
        time_in_force,
        self_trade_mode,
        price_ticks,
        quantity_lots,
    }
}

fn create_stop(id: ClientOrderId, price_ticks: u64) -> Action {
    let trigger = Some(Trigger { direction: TriggerDirection::Below, price_ticks });
    let options = OrderOptions { trigger, ..Default::default() };
    Action::PlaceWithOptions { order: create_order(id, Side::Sell, 1, 1), options }
}

/// Even IDs buy, and odd ones sell, so no account has both sides.
fn create_crossing_order(id: ClientOrderId, price_ticks: u64) -> Action {
    Action::Place(create_order(id, [Side::Buy, Side::Sell][id.0 as usize % 2], price_ticks, 1))
}

fn execute_blocks(
    driver: &mut Driver,
    ids: impl Iterator<Item = u64>,
    create_action: impl Fn(ClientOrderId) -> Action,
) -> impl Iterator<Item = Duration> {
    let ids = Vec::from_iter(ids);
    Vec::from_iter(
        ids.chunks(ACTIONS_PER_BLOCK).map(|ids| driver.execute_block(ids, &create_action)),
    )
    .into_iter()
}

fn execute_due_blocks(driver: &mut Driver) -> impl Iterator<Item = Duration> {
    std::iter::from_fn(|| {
        let is_due = driver.engine.get_next_due_time()? <= driver.header.timestamp;
        is_due.then(|| driver.execute_block(&[], |_| unreachable!("the block is empty")))
    })
}

fn iter_odd_ids(indexes: Range<u64>) -> impl Iterator<Item = u64> {
    indexes.map(|index| 2 * index + 1)
}

/// The engines' blocks alternate, so that the machine's load affects both.
fn time_idle_stops() {
    println!("1,000,000 idle stops, {ACTIONS_PER_BLOCK} actions per block");
    let chain = create_chain();
    let mut drivers = [(); 3].map(|()| Driver::new(&chain));
    let create_action = |id: ClientOrderId| create_stop(id, 1 + id.0 * 7_919 % 900);
    print_durations("place", execute_blocks(&mut drivers[1], 0..1_000_000, create_action));
    let create_ask = |id: ClientOrderId| {
        Action::Place(create_order(id, Side::Sell, 1_001 + id.0 * 7_919 % 900, 1))
    };
    print_durations(
        "place as many resting orders",
        execute_blocks(&mut drivers[2], 0..1_000_000, create_ask),
    );
    let durations = Vec::from_iter((1_000..1_500).map(|index| {
        let ids = Vec::from_iter(index * 1_000..(index + 1) * 1_000);
        drivers
            .each_mut()
            .map(|driver| driver.execute_block(&ids, |id| create_crossing_order(id, 1_000)))
    }));
    for (index, name) in ["nothing", "the stops", "the resting orders"].into_iter().enumerate() {
        print_durations(&format!("trade beside {name}"), durations.iter().map(|row| row[index]));
    }
    let started_at = Instant::now();
    let snapshot = drivers[1].engine.capture_snapshot();
    let (capture_time, chunks) = (started_at.elapsed(), Vec::from_iter(snapshot));
    let (started_at, genesis) = (Instant::now(), &chain.genesis);
    let mut restorer = EngineRestorer::new(genesis.header.clone(), genesis.crypto.clone());
    chunks.iter().for_each(|chunk| restorer.add_chunk(chunk).expect("the chunk is valid"));
    let _engine = restorer.finish().expect("the snapshot is valid");
    println!("  capture: {capture_time:.2?}; restore: {:.2?}", started_at.elapsed());
}

fn time_firing(stop_count: u64) {
    println!("{stop_count} stops that one sale triggers");
    let mut driver = Driver::new(&create_chain());
    _ = execute_blocks(&mut driver, iter_odd_ids(2..stop_count + 2), |id| create_stop(id, 950));
    let bid_ids = (1..=stop_count).map(|index| 2 * index);
    _ = execute_blocks(&mut driver, bid_ids, |id| create_crossing_order(id, 800 + id.0 % 99));
    driver.execute_block(&[0, 1], |id| {
        Action::Place(create_order(id, [Side::Buy, Side::Sell][id.0 as usize], 900, stop_count))
    });
    print_durations("fire", execute_due_blocks(&mut driver));
    let book = driver.engine.get_order_book(MARKET, 1).expect("the market is listed");
    assert_eq!((book.next_fill_sequence, book.bids.len()), (stop_count + 2, 0));
}

fn time_auction(order_count: u64) {
    println!("An auction of {order_count} orders at 2,000 prices");
    let mut chain = create_chain();
    let rules = Some(AuctionRules { duration_us: SECOND_US, breaker: None });
    let proposal =
        chain.create_proposal(GovernanceOperation::SetAuctionRules { market: Some(MARKET), rules });
    chain.commit_transaction(proposal).expect("the rules are valid");
    let mut driver = Driver::new(&chain);
    let create_action = |id: ClientOrderId| create_crossing_order(id, 1 + id.0 / 2 * 7_919 % 2_000);
    print_durations("place", execute_blocks(&mut driver, 0..order_count, create_action));
    let started_at = Instant::now();
    let status = driver.engine.get_auction_status(MARKET).expect("the market is listed");
    println!("  search: {:.2?}, {:?}", started_at.elapsed(), status.auction);
    driver.header.timestamp = driver.header.timestamp.add_us(SECOND_US);
    print_durations("uncross", execute_due_blocks(&mut driver));
}

fn main() {
    time_idle_stops();
    time_firing(100_000);
    [1_000, 100_000, 1_000_000].into_iter().for_each(time_auction);
}
